"""Judging one run, from its notes where they suffice and from its rows where they do not.

Rows are taken in chunks that start at fixed steps, so a sum has the same bits whatever records the rows were
saved in, and however often judging was interrupted.
"""

import itertools
import math
from collections.abc import Callable, Collection, Iterable, Sequence
from functools import partial
from typing import Any

import numpy as np

from convoy.judge.arithmetic import values_of
from convoy.judge.notes import Notes
from convoy.judge.reader import Reader, numbers
from convoy.judge.tally import Envelope, Summary, Tally, Values, limits_of, summarise
from convoy.scenario.model.expressions import Cells
from convoy.scenario.model.plan import Plan
from convoy.scenario.model.rules import Check, Figure
from convoy.scenario.resolve import checks
from convoy.scenario.resolve.checks import Probe, Watch
from convoy.scenario.resolve.implied_units import implied_by
from convoy.scenario.resolve.settings import basis, settings
from convoy.scenario.semantics.table_sampling import all_rows
from convoy.wire.messages.verdicts import JUDGE_VERSION, Case, CheckResult, FigureResult, Judgement, Plot

CHUNK_ROWS = 4096
_PLOT_POINTS = 400
# A row comes whole, so up to these sizes its other signals are summarised too, as they may be checked next.
_SPARE_CELLS = 256
_SPARE_SUMMARIES = 20_000
_UNUSED_NOTES = 64  # of each kind, that are kept from earlier rules

Blocks = Callable[[int, Sequence[int]], Iterable[tuple[int, int, bytes]]]
"""As the reader's, but the rows have only the cells that are named."""


def judge(case: Case, plan: Plan, blocks: Blocks, notes: Notes) -> Judgement:
    """Adds to the notes, which stay right if it is interrupted."""
    rules = plan.rules if case.rules is None else case.rules
    limits, figures, refusal = checks.resolve_each(plan, rules)
    found = Judgement(plan.step_s, settings(plan), basis=basis(plan), judge=JUDGE_VERSION)
    if case.rules is not None:
        found.implied = implied_by(plan, rules)
    if refusal:  # a limit that is broken stays so, whatever is wrong with another rule
        found.error, found.refused = str(refusal), True
    if case.survey:
        with np.errstate(all="ignore"):
            _Evaluation(plan, blocks, notes, case.last_step + 1, []).survey()
    if limits or figures:
        evaluation = _Evaluation(
            plan, blocks, notes, case.last_step + 1, [*limits.values(), *figures.values()]
        )
        with np.errstate(all="ignore"):  # an infinity is a value like any other
            evaluation.tally()
            found.checks = [evaluation.check(n, rules.checks[n], w, case.plots) for n, w in limits.items()]
        found.figures = [evaluation.figure(n, rules.figures[n], w, plan.step_s) for n, w in figures.items()]
    return found


class _Evaluation:
    """One pass over a run's checks and figures."""

    def __init__(self, plan: Plan, blocks: Blocks, notes: Notes, end: int, watches: list[Watch]) -> None:
        self._notes = notes
        self._end = end
        self._watches = list(dict.fromkeys(watches))
        watched, spare = [watch.probe for watch in watches], _spare_probes(plan)
        _keep(notes.summaries, dict.fromkeys([*watched, *spare]))
        unnoted = [
            probe for probe in spare if sum(each.rows for each in notes.summaries.get(probe, ())) < end
        ]
        self._probes = list(dict.fromkeys([*watched, *unnoted]))
        signals = (cells for probe in self._probes for cells in probe.reads)
        cells = sorted({each.first + index for each in signals for index in range(each.count)})
        self._lines = {cell: line for line, cell in enumerate(cells)}
        saved = [cell for cell in cells if cell < plan.row_cells]
        self._reader = Reader(lambda step: blocks(step, saved), len(saved), partial(all_rows, plan))
        # Where those cells lie in the reader's narrower rows, which the tables' cells follow.
        self._cells = [
            *range(len(saved)),
            *(cell - plan.row_cells + len(saved) for cell in cells[len(saved) :]),
        ]
        self._chunk: tuple[int, Any] = (-1, None)  # its first step, and its lines
        plotted = dict.fromkeys(watch.probe for watch in watches if watch.take is None)
        _keep(notes.tallies, self._watches)
        _keep(notes.envelopes, plotted)
        stride = plan.steps // _PLOT_POINTS + 1
        self._envelopes = {probe: notes.envelopes.setdefault(probe, Envelope(stride)) for probe in plotted}

    def tally(self) -> None:
        tallies = self._notes.tallies
        for watch in self._watches:
            step = tallies.setdefault(watch, Tally()).next_step
            if step != self._end and (step > self._end or step % CHUNK_ROWS):
                tallies[watch] = Tally()
        open_tallies = [(watch, tallies[watch]) for watch in self._watches]
        for base in range(min(tally.next_step for _, tally in open_tallies), self._end, CHUNK_ROWS):
            for watch, tally in open_tallies:
                if tally.next_step == base:
                    read = partial(self._values, watch.probe, base)
                    tally.take(watch, self._summary(watch.probe, base), read)

    def survey(self) -> None:
        for base, probe in itertools.product(range(0, self._end, CHUNK_ROWS), self._probes):
            self._summary(probe, base)

    def check(self, name: str, stated: Check, watch: Watch, plot: bool) -> CheckResult:
        tally = self._notes.tallies[watch]
        worst, worst_step = tally.worst(watch)
        broken = tally.first_step is not None
        return CheckResult(
            name, not broken, worst, tally.first_step, worst_step, stated.subject, watch.unit,
            watch.low, watch.high, self._plot(watch.probe) if plot and broken else None, watch.display,
        )  # fmt: skip

    def figure(self, name: str, stated: Figure, watch: Watch, step_s: float) -> FigureResult:
        tally = self._notes.tallies[watch]
        value = tally.figure(watch, step_s)
        if not (limit := watch.limit):
            return FigureResult(name, value, watch.unit)
        worst = math.inf if value is None and tally.seen else value  # a crossing that never comes
        (low, high), step = limits_of(limit), min(watch.last_step, self._end - 1)
        passed = worst is None or low <= worst <= high
        check = CheckResult(
            name, passed, worst, None if passed else step, None if worst is None else step, stated.subject,
            watch.unit, limit.low, limit.high, None, limit.display, watch.take,
        )  # fmt: skip
        return FigureResult(name, value, watch.unit, check)

    def _plot(self, probe: Probe) -> Plot:
        """The notes' envelope is spaced for the planned steps, so a run far short of them gets its own."""
        envelope, stride = self._envelopes[probe], (self._end - 1) // _PLOT_POINTS + 1
        if envelope.stride > 2 * stride or envelope.next_step > self._end:
            envelope = Envelope(stride)
        while envelope.next_step < self._end:
            base = envelope.next_step - envelope.next_step % CHUNK_ROWS
            envelope.take(base, self._values(probe, base))
        return Plot(envelope.stride, self._end - 1, list(envelope.low), list(envelope.high))

    def _summary(self, probe: Probe, base: int) -> Summary:
        known, index = self._notes.summaries.get(probe, []), base // CHUNK_ROWS
        if index < len(known) and known[index].rows == min(CHUNK_ROWS, self._end - base):
            return known[index]
        return summarise(base, self._values(probe, base))

    def _values(self, probe: Probe, base: int) -> Values:
        if self._chunk[0] != base:
            self._chunk = base, self._reader.read(base, min(base + CHUNK_ROWS, self._end), self._cells)
            self._take_notes(base)
        return values_of(probe, self._numbers)

    def _numbers(self, cells: Cells) -> Values:
        line = self._lines[cells.first]
        return numbers(self._chunk[1][line : line + cells.count], cells.type)

    def _take_notes(self, base: int) -> None:
        """Of the chunk that has just been read."""
        stop = min(base + CHUNK_ROWS, self._end)
        for probe in self._probes:
            known = self._notes.summaries.setdefault(probe, [])
            if known and base <= (len(known) - 1) * CHUNK_ROWS + known[-1].rows < stop:
                known[base // CHUNK_ROWS :] = [summarise(base, self._values(probe, base))]
            elif not known and not base:
                known.append(summarise(base, self._values(probe, base)))
        for probe, envelope in self._envelopes.items():
            if base <= envelope.next_step < stop:
                envelope.take(base, self._values(probe, base))


def _spare_probes(plan: Plan) -> list[Probe]:
    variables = [(c.cell, c.variable) for c in plan.columns if c.variable.type not in ("String", "Binary")]
    probes = [Probe(Cells(cell, each.cells, each.type)) for cell, each in variables if each.cells]
    too_wide = sum(probe.signal.count for probe in probes) > _SPARE_CELLS
    return [] if too_wide or len(probes) * (plan.steps // CHUNK_ROWS) > _SPARE_SUMMARIES else probes


def _keep(notes: dict[Any, Any], used: Collection[Any]) -> None:
    """Forgets all but the newest of the notes that are not used."""
    current = {key: notes.pop(key) for key in used if key in notes}
    for key in list(itertools.islice(notes, max(len(notes) - _UNUSED_NOTES, 0))):
        del notes[key]
    notes.update(current)
