"""Runs' verdicts and figures, and what changed against a baseline. `report` and `compare` decide both."""

import threading
import time
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, NamedTuple

import msgspec
from msgspec import Struct

from convoy.client.api import Client
from convoy.client.reports import report_columns
from convoy.client.reports.report import Report, assemble
from convoy.client.reports.verdict import RunReport, Verdict, counts
from convoy.web.large_batch import Tally
from convoy.wire.formats.cache import Cache
from convoy.wire.formats.records import Job
from convoy.wire.messages.status import ENDED, RunStatus
from convoy.wire.messages.verdicts import Judgement

if TYPE_CHECKING:
    from convoy.client.compare.comparison import Comparison

_CACHE_BYTES = 32 << 20
_SHOWN_VALUES = 400_000  # of figures, and as many of parameters, in a batch's table
_LEAST_COLUMNS = 40
_SHOWN_DIFFERENCES = 50
# A run that is under way is judged again only after a few times what that took, and within these bounds.
_REST = 5
_LEAST_REST_S, _MOST_REST_S = 1.0, 30.0


class Row(Struct, omit_defaults=True):
    """One run's verdict and values."""

    verdict: Verdict
    reason: str | None
    broken: list[str]  # the names of checks
    values: list[object]  # the figures, then the parameters
    is_unchecked: bool = False


class Sheet(Struct):
    """The table of a batch's verdicts."""

    figures: list[str]  # headings; a check's worst value counts as a figure
    parameters: list[str]
    left_out: int  # columns
    runs: dict[str, Row]
    counts: dict[Verdict, int]
    unchecked: int  # of the runs that passed
    ended: int  # runs
    unjudged: int  # the runs of a large batch that `counts` lacks so far


class _Judged(NamedTuple):
    """A run's cached judgement."""

    step: int | None  # the last that was judged
    good_until_s: float  # though more rows are saved
    data: bytes
    is_error: bool  # which may pass, as when the broker that was asked had not yet heard of the run
    reads_rows: bool  # otherwise it has only the run's settings, which never change


class Verdicts:
    """It is given statuses that the user has just been allowed to see, so its caches leak nothing."""

    def __init__(self) -> None:
        self._judgements: Cache[str, _Judged] = Cache(_CACHE_BYTES)
        self._comparisons: Cache[tuple[object, ...], Comparison] = Cache(_CACHE_BYTES // 4)
        self._outside: Cache[tuple[str, int], dict[str, list[str]]] = Cache(_CACHE_BYTES // 16)

    def report(self, client: Client, runs: Sequence[RunStatus]) -> Report:
        known = {run.id: each for run in runs if (each := self._judgements.get(run.id))}
        began_s = time.monotonic()
        due = {run.id: run for run in runs if _is_due(run, known.get(run.id), began_s)}
        fresh = client.judge(list(due.values()))
        now_s = time.monotonic()
        until_s = now_s + min(max(_REST * (now_s - began_s), _LEAST_REST_S), _MOST_REST_S)
        for id, judgement in fresh.items():
            data = msgspec.msgpack.encode(judgement)
            reads_rows = bool(judgement.checks or judgement.figures or judgement.error)
            known[id] = _Judged(due[id].served_step, until_s, data, bool(judgement.error), reads_rows)
            self._judgements.put(id, known[id], len(known[id].data))
        return assemble(
            runs, {id: msgspec.msgpack.decode(e.data, type=Judgement) for id, e in known.items()}.get
        )

    def sheet(self, client: Client, runs: Sequence[RunStatus], tally: Tally | None = None) -> Sheet:
        """A large batch's counts are its `tally`'s."""
        report = self.report(client, runs)
        worst = report_columns.worst(report.runs)
        all_figures = [*report_columns.figures(report.runs), *worst]
        all_parameters = report_columns.parameters(report.runs) if len(runs) > 1 else []
        most = max(_SHOWN_VALUES // max(len(runs), 1), _LEAST_COLUMNS)
        figures, parameters = all_figures[:most], all_parameters[:most]
        rows = {
            run.id: Row(
                run.verdict,
                run.reason,
                [check.name for check in run.checks if check.passed is False],
                [column.values[index] for column in (*figures, *parameters)],
                run.is_unchecked,
            )
            for index, run in enumerate(report.runs)
        }
        counted = dict(tally.counts(report.runs)) if tally else counts(report.runs)
        return Sheet(
            [column.heading for column in figures],
            [column.heading for column in parameters],
            len(all_figures[most:]) + len(all_parameters[most:]),
            rows,
            counted,
            tally.unchecked if tally else sum(run.is_unchecked for run in report.runs),
            tally.verdicts.total() if tally else sum(run.state in ENDED for run in runs),
            tally.size - sum(counted.values()) if tally else 0,
        )

    def outside(self, client: Client, run: RunReport, job: Callable[[], Job]) -> dict[str, list[str]]:
        """For each check that has broken its limit, the signals to plot."""
        steps = {check.name: check.first_step for check in run.checks if check.first_step is not None}
        if not steps:
            return {}
        if (found := self._outside.get((run.id, len(steps)))) is None:
            from convoy.web.breaches import signals_outside  # and with it numpy

            found = signals_outside(job().plan, client.blocks_of(run.id), steps)
            self._outside.put((run.id, len(steps)), found, 4 * len(msgspec.msgpack.encode(found)))
        return found

    def comparison(
        self, client: Client, before: RunStatus, after: RunStatus, reading: threading.Semaphore
    ) -> dict[str, object]:
        is_final = {before.state, after.state} <= ENDED
        key = tuple((run.id, run.state, run.served_step) for run in (before, after))  # a restore changes ends
        if (found := self._comparisons.get(key)) is None:
            with reading:
                (found,) = client.compare(before, after)
            if is_final:
                self._comparisons.put(key, found, 4 * len(msgspec.msgpack.encode(found)))
        shown = msgspec.structs.replace(found, differences=found.differences[:_SHOWN_DIFFERENCES])
        return {
            "comparison": shown,
            "signals": len(found.differences),
            "furthest": found.furthest,
            "final": is_final,
        }


def _is_due(run: RunStatus, judged: _Judged | None, now_s: float) -> bool:
    if judged and judged.is_error and judged.good_until_s < now_s:
        return True
    if judged and not judged.reads_rows:
        return False
    if run.state in ENDED:
        return judged is None or judged.step != run.served_step
    if run.saved_step is None or run.saved_step < 0:
        return False
    return judged is None or (judged.step != run.served_step and judged.good_until_s < now_s)
