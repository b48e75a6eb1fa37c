"""Ended runs' verdicts and figures, and what changed against a baseline."""

import threading
from collections.abc import Sequence
from typing import TYPE_CHECKING

import msgspec
from msgspec import Struct

from convoy.client import report_columns
from convoy.client.api import Client
from convoy.client.report import Report, assemble
from convoy.client.verdict import Verdict
from convoy.wire.cache import Cache
from convoy.wire.status import ENDED, RunStatus
from convoy.wire.verdicts import Judgement

if TYPE_CHECKING:
    from convoy.client.comparison import Comparison

_CACHE_BYTES = 32 << 20
_SHOWN_COLUMNS = 40
_SHOWN_DIFFERENCES = 50


class Row(Struct, omit_defaults=True):
    """One run's verdict and values."""

    verdict: Verdict
    reason: str | None
    broken: list[str]  # the names of checks
    values: list[object]  # the figures, then the parameters


class Sheet(Struct):
    """The table of a batch's verdicts."""

    figures: list[str]  # headings; a check's worst value counts as a figure
    parameters: list[str]
    runs: dict[str, Row]  # those that have ended, and have checks or figures
    ended: int  # all that have


class Verdicts:
    """It is given statuses that the user has just been allowed to see, so its caches leak nothing."""

    def __init__(self) -> None:
        self._judgements: Cache[str, bytes] = Cache(_CACHE_BYTES)
        self._comparisons: Cache[tuple[str, str], Comparison] = Cache(_CACHE_BYTES // 4)

    def report(self, client: Client, runs: Sequence[RunStatus]) -> Report:
        ended = [run for run in runs if run.state in ENDED]
        known = {run.id: self._judgements.get(run.id) for run in ended}
        for id, judgement in client.judge([run for run in ended if not known[run.id]], brief=True).items():
            known[id] = data = msgspec.msgpack.encode(judgement)
            self._judgements.put(id, data, len(data))
        judged = {id: msgspec.msgpack.decode(data, type=Judgement) for id, data in known.items() if data}
        return assemble([run for run in ended if run.id in judged and judged[run.id].settings], judged.get)

    def sheet(self, client: Client, runs: Sequence[RunStatus]) -> Sheet:
        report = self.report(client, runs)
        worst = [column for column in report_columns.checks(report.runs) if column.name.endswith(".worst")]
        figures = [*report_columns.figures(report.runs), *worst][:_SHOWN_COLUMNS]
        parameters = report_columns.parameters(report.runs)[:_SHOWN_COLUMNS] if len(report.runs) > 1 else []
        rows = {
            run.id: Row(
                run.verdict,
                run.reason,
                [check.name for check in run.checks if check.passed is False],
                [column.values[index] for column in (*figures, *parameters)],
            )
            for index, run in enumerate(report.runs)
        }
        return Sheet(
            [column.heading for column in figures],
            [column.heading for column in parameters],
            rows,
            sum(run.state in ENDED for run in runs),
        )

    def comparison(
        self, client: Client, before: RunStatus, after: RunStatus, reading: threading.Semaphore
    ) -> dict[str, object]:
        if (found := self._comparisons.get((before.id, after.id))) is None:
            with reading:
                (found,) = client.compare(before, after)
            if {before.state, after.state} <= ENDED:
                self._comparisons.put((before.id, after.id), found, 4 * len(msgspec.msgpack.encode(found)))
        shown = msgspec.structs.replace(found, differences=found.differences[:_SHOWN_DIFFERENCES])
        return {"comparison": shown, "signals": len(found.differences), "furthest": found.furthest}
