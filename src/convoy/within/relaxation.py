"""The rounds of one span.

In a round, each unit that is asked goes over a window of guessed inputs. The steps in which all units took
inputs within their bands are then accepted. The next guesses come from linear models of the units, which are
fitted to how their passes differed. A round ends only when all its answers are there, in whatever order.

A costly unit is asked only in some rounds, and its answer belongs to a later one, however early it comes.
The others go on with its linear model meanwhile, and the front stands still.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from convoy.scenario.model.plan import Plan
from convoy.scenario.model.widening import form_of
from convoy.scenario.model.within import CHANGE_ROWS, Coupled
from convoy.scenario.semantics.table_sampling import table_rows
from convoy.within._native import Span

Cells = NDArray[np.uint64]
Extents = NDArray[np.float64]
"""Two rows: each signal's least and largest finite value so far. They mean something only for Float64s."""

# These decide results, like all in native/.
_MOST_WINDOW_STEPS, _LEAST_WINDOW_STEPS = 2048, 16
_DEPTH, _COSTLY_DEPTH = 12, 16  # a window is at most so many rounds' worth of steps...
_REACH_STEPS = 160  # ...and grows at most so far past its calm rows
_FIRST_PACE, _PACE_ROUNDS = 128.0, 12
_COSTLY_ROUNDS = 3  # a costly unit goes in one of so many...
_COSTLY_LAG = 1  # ...its answer is used so many rounds later...
_COSTLY_PERCENT = 60  # ...and it takes only so much of the window, as the rest will change again
_MOST_ROUNDS = 160  # then a span ends early, so that a slow loop too saves often and repeats little...
_SLOW_PACE = 12  # ...if it has made fewer steps a round than this, as a new span needs many rounds to start
_SHY_STEPS = 32  # it ends so far before a row that has run wild


class Accepted(NamedTuple):
    """What came of a span."""

    first_step: int
    signals: Cells  # a row for each step, with the plan's coupled signals
    inputs: Cells  # a row for each step, with its banded inputs. After a failure, also one for that step
    failing: int | None  # the group whose model fails in the step after the last, on that step's exact inputs
    error: str | None = None  # of a run that must end here, as its rounds could not go on

    @property
    def last_step(self) -> int:
        return self.first_step - 1 + len(self.signals)


class Question(NamedTuple):
    """What a group is asked."""

    changed_step: int  # the first that its last pass does not answer
    end_step: int
    inputs: bytes  # its rows after the front, up to that one


class Unrepeatable(Exception):
    """A unit gave other rows for the same inputs than it had in an earlier round."""

    def __init__(self, group: int) -> None:
        self.group = group


def history_rows(plan: Plan) -> int:
    """How many rows a span needs, up to the one before its first step."""
    assert plan.coupled
    sources = (source for group in plan.groups[: plan.coupled.groups] for source in group.sources)
    return max([CHANGE_ROWS, *(source.schedule.history_steps for source in sources)]) + 1


def widened_extents(extents: Extents | None, signals: Cells) -> Extents:
    values = signals.view(np.float64)
    is_finite = np.isfinite(values)
    low, high = (np.inf, -np.inf) if extents is None else extents
    low = np.minimum(low, values.min(0, initial=np.inf, where=is_finite))
    high = np.maximum(high, values.max(0, initial=-np.inf, where=is_finite))
    widened: Extents = np.array([low, high]) + 0.0  # machines differ in which zero is the lesser
    return widened


def moved_limits(coupled: Coupled, first_step: int, count: int) -> dict[int, NDArray[np.float64]]:
    """By place in `banded`, if events move its limits in these steps: a row for each, NaN if exact."""
    found = {}
    for each in coupled.moved:
        if (first := max(each.first_step - first_step, 0)) < (end := min(each.end_step - first_step, count)):
            if each.place not in found:
                found[each.place] = np.tile(coupled.limits[each.place], (count, 1))
            found[each.place][first:end] = each.limits or np.nan
    return found


class Relaxation:
    """Give `take` an answer for each of the `asked` groups, until there is an `outcome`."""

    def __init__(self, plan: Plan, done_step: int, history: Cells, extents: Extents | None) -> None:
        """The span follows `done_step`. `history` has the signals' last `history_rows`, if there are so many.

        The first span needs no `extents`.
        """
        assert plan.coupled
        self._coupled = plan.coupled
        self.first_step = done_step + 1
        self._last_step = min(plan.coupled.span_end(done_step), plan.steps)
        self._span = _new_span(plan, done_step, self._last_step, history, extents)
        self._pace = _FIRST_PACE
        self._input_cells = [len(group.sources) for group in plan.groups]
        self._costly = set(plan.coupled.costly)
        self.rounds = 0
        self.end_step = done_step  # of the window
        self.asked: dict[int, Question] = {}  # by group, until it has answered
        self._early: dict[int, tuple[Question, int, bytes]] = {}  # costly groups' answers...
        self._due_round = 0  # ...and the round at whose end they are used
        self._is_idle = False  # the last passes answer this round's window too
        self.outcome: Accepted | None = None
        self._begin_round(done_step, self._last_step)

    @property
    def front(self) -> int:
        """The last accepted step."""
        return self._span.front

    def accepted_inputs(self, group: int, first_step: int) -> bytes:
        """Its input rows, from any step of the span up to the front."""
        return self._span.inputs(group, first_step, self.front)

    def take(self, group: int, count: int, signals: bytes) -> None:
        """The group's signals after the front. Only a failure of its own model may cut them short."""
        answer = self.asked.pop(group), count, signals
        if group in self._costly:
            self._early[group] = answer
        elif not self._span.take(group, *answer, False):
            raise Unrepeatable(group)
        while not self.outcome and self.asked.keys() <= self._excused():
            self._end_round()

    def _excused(self) -> set[int]:
        return self._costly if self.rounds < self._due_round else set()

    def given_up(self, error: str) -> Accepted:
        """The steps so far, which no later round would have changed."""
        return self._accepted(None)._replace(error=error)

    def _end_round(self) -> None:
        before, may_accept = self.front, not self._excused()
        while may_accept and self._early:
            group = min(self._early)
            if not self._span.take(group, *self._early.pop(group), True):
                raise Unrepeatable(group)
        failing, calm, tame, limit = self._span.judge(may_accept)
        assert not self._is_idle or failing >= 0 or self.front > before
        is_slow = 0 < self.front + 1 - self.first_step < _SLOW_PACE * self.rounds
        is_overdue = may_accept and self.rounds >= _MOST_ROUNDS and is_slow
        if failing >= 0 or self.front == self._last_step or is_overdue:
            self.outcome = self._accepted(failing if failing >= 0 else None)
            return
        self._pace += (self.front - before - self._pace) / _PACE_ROUNDS
        if tame < self.end_step:
            self.end_step = max(tame - _SHY_STEPS, self.front + 1)
        self._begin_round(max(min(calm, self.end_step), self.front), limit)

    def _begin_round(self, calm: int, limit: int) -> None:
        depth = _COSTLY_DEPTH if self._costly else _DEPTH
        most_steps = min(_LEAST_WINDOW_STEPS + int(depth * self._pace), _MOST_WINDOW_STEPS)
        wanted = max(calm + _REACH_STEPS, min(self.end_step, calm + 2 * _REACH_STEPS))
        self.end_step = end = min(wanted, self.front + most_steps, limit)
        self.rounds += 1
        self._ask({group: step for group, step in enumerate(self._span.guess(end)) if step <= end})

    def _ask(self, changed: dict[int, int]) -> None:
        """`changed` has the groups whose last passes do not answer the window, and from which step on."""
        is_under_way = self.rounds <= self._due_round  # a costly pass
        self._is_idle = not (changed or is_under_way)
        ends = dict.fromkeys(changed.keys() - self._costly, self.end_step)
        costly = set() if is_under_way else changed.keys() & self._costly
        if not ends:  # there is nothing to do meanwhile
            self._due_round, ends = self.rounds, dict.fromkeys(costly, self.end_step)
        elif costly and self.rounds % _COSTLY_ROUNDS == 1:
            self._due_round = self.rounds + _COSTLY_LAG
            percent = 100 if self.end_step == self._last_step else _COSTLY_PERCENT
            near = self.front + (self.end_step - self.front) * percent // 100
            ends |= {group: max(near, changed[group]) for group in costly}
        for group, end in sorted(ends.items()):
            self.asked[group] = Question(changed[group], end, self._span.inputs(group, self.front + 1, end))

    def _accepted(self, failing: int | None) -> Accepted:
        coupled, count = self._coupled, self.front + 1 - self.first_step
        inputs = np.zeros((count + (failing is not None), len(coupled.banded)), np.uint64)
        for group, (columns, cells) in coupled.banded_by_group().items():
            steps = count + (failing is not None and group <= failing)
            rows = self._span.inputs(group, self.first_step, self.first_step - 1 + steps)
            given = np.frombuffer(rows, np.uint64).reshape(steps, self._input_cells[group])
            inputs[:steps, columns] = given[:, cells]
        signals = np.frombuffer(self._span.rows(), np.uint64).reshape(count, len(coupled.signals))
        return Accepted(self.first_step, signals, inputs, failing)


def _new_span(plan: Plan, done_step: int, last_step: int, history: Cells, extents: Extents | None) -> Span:
    coupled = plan.coupled
    assert coupled
    base, groups = done_step + 1 - len(history), plan.groups[: coupled.groups]
    places = {(signal.group, signal.cell): at for at, signal in enumerate(coupled.signals)}
    signals = []
    for signal, extent in zip(coupled.signals, widened_extents(extents, history).T.tolist(), strict=True):
        low, high = extent if signal.type == "Float64" else (np.inf, -np.inf)
        signals.append((form_of(signal.type), signal.nominal, low, high))
    columns = [np.pad(history, ((0, last_step - done_step), (0, 0)))]
    read = {(source.producer, source.cell) for group in groups for source in group.sources}
    for producer, table in enumerate(plan.tables, len(plan.groups)):
        if cells := [cell for cell in range(len(table.columns)) if (producer, cell) in read]:
            rows = np.frombuffer(table_rows(table, plan.step_s, base, last_step + 1 - base), np.uint64)
            columns.append(rows.reshape(-1, len(table.columns))[:, cells])
            places |= {(producer, cell): at for at, cell in enumerate(cells, len(places))}
            signals += [(form_of("Int64"), 1.0, 0.0, 0.0)] * len(cells)  # no model sees them
    limits = dict(zip(coupled.banded, coupled.limits, strict=True))
    tables = moved_limits(coupled, done_step + 1, last_step - done_step)
    moved = {coupled.banded[place]: table.tobytes() for place, table in tables.items()}
    members = [
        (
            sum(signal.group == index for signal in coupled.signals),
            group.spec.units[0].stride,
            [
                (
                    places[source.producer, source.cell],
                    (index, cell) in limits,
                    limits.get((index, cell), (0.0, 0.0)),
                    moved.get((index, cell), b""),
                    *source.reading,
                )
                for cell, source in enumerate(group.sources)
            ],
        )
        for index, group in enumerate(groups)
    ]
    steps, band = (base, done_step, last_step), (coupled.within.share, coupled.within.change_share)
    return Span(signals, len(coupled.signals), members, steps, np.hstack(columns).tobytes(), *band)
