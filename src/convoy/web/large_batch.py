"""A batch with too many runs to list. Each is judged once after its end and counted, and some are kept."""

import bisect
import itertools
import threading
import time
from collections import Counter
from collections.abc import Iterable, Sequence

from convoy.client.api import Client
from convoy.client.reports.verdict import Verdict
from convoy.wire.messages.status import ENDED, RunStatus

LISTED_RUNS = 10_000  # a batch with more is large
_KEPT_RUNS = 3000  # of those that passed with no warning, and as many of the others
_PAGE_RUNS = 1000
_MOST = 0.9
_LOOK_S = 3.0  # for so long one request goes on to further pages


class Tally:
    """What the ended runs of one batch have come to, as far as they have been looked at."""

    def __init__(self, size: int, edition: str) -> None:
        self.size = size  # the batch's runs. Once one is deleted, the tally is begun again
        self.edition = edition  # likewise once this changes: see `RunIds`
        self.verdicts: Counter[Verdict] = Counter()
        self.unchecked = self.recoveries = 0
        self.ended_at = 0.0
        self._paused: list[tuple[float, float, float]] = []  # see `_lives`
        self._busy: list[tuple[float, float]] = []  # see `_joined`
        self._kept: dict[bool, list[str]] = {True: [], False: []}  # by whether all is well with them
        self._looked = 0  # at so many of the first runs...
        self._open: list[str] = []  # ...of which these had not ended
        self._lock = threading.Lock()

    @property
    def kept(self) -> list[str]:
        return self._kept[True] + self._kept[False]

    def paused_s(self, others: Iterable[RunStatus]) -> float:
        """The batch's pauses: the largest sum over runs whose lives do not overlap, and so share none."""
        ends, sums_s = [0.0], [0.0]
        for ended_at, started_at, own_s in sorted(self._paused + _lives(others)):
            sums_s.append(max(sums_s[-1], own_s + sums_s[bisect.bisect(ends, started_at) - 1]))
            ends.append(ended_at)
        return sums_s[-1]

    def idle_s(self, others: Iterable[RunStatus], ended: int) -> float:
        """The time between its runs, when none was there to record a pause. It takes most of the `ended`."""
        spans = _joined(self._busy, others) if self.verdicts.total() >= _MOST * ended else []
        return sum(later[0] - earlier[1] for earlier, later in itertools.pairwise(spans))

    def advance(self, client: Client, ids: Sequence[str]) -> None:
        """Runs are admitted in order, so it looks no further once a page's worth is queued."""
        with self._lock:
            until_s = time.monotonic() + _LOOK_S
            self._open, waits = self._count(client, self._open)
            while self._looked < len(ids) and waits < _PAGE_RUNS and time.monotonic() < until_s:
                still_open, queued = self._count(client, ids[self._looked : self._looked + _PAGE_RUNS])
                self._open += still_open
                self._looked += _PAGE_RUNS
                waits += queued

    def _count(self, client: Client, ids: Sequence[str]) -> tuple[list[str], int]:
        """Gives those that have not ended, and how many of them are queued. If it raises, it counts none."""
        runs = client.statuses(ids, brief=True).runs if ids else []
        ended = [run for run in runs if run.state in ENDED]
        with_rows = [run for run in ended if run.served_step is not None and run.served_step >= 0]
        judged = {each.id: each for each in client.verdicts(with_rows).runs}
        self._paused += _lives(ended)
        self._busy = _joined(self._busy, ended)
        for run in ended:
            report = judged.get(run.id)
            self.verdicts[report.verdict if report else "did not finish"] += 1
            self.unchecked += bool(report and report.is_unchecked)
            self.recoveries += len(run.recoveries)
            self.ended_at = max(self.ended_at, run.ended_at or 0.0)
            kept = self._kept[bool(report and report.passed and not run.warnings)]
            if len(kept) < _KEPT_RUNS and (run.started_at or run.state == "failed"):
                kept.append(run.id)
        return [run.id for run in runs if run.state not in ENDED], sum(run.state == "queued" for run in runs)


def _lives(runs: Iterable[RunStatus]) -> list[tuple[float, float, float]]:
    """The end, the start and the paused time of those that were paused."""
    return [
        (r.ended_at or float("inf"), r.started_at, r.paused_s) for r in runs if r.started_at and r.paused_s
    ]


def _joined(spans: list[tuple[float, float]], runs: Iterable[RunStatus]) -> list[tuple[float, float]]:
    """The spans in which any run was under way, apart and in order."""
    lives = [
        (r.started_at, max(r.ended_at or 0.0, r.started_at) if r.state in ENDED else float("inf"))
        for r in runs
        if r.started_at
    ]
    joined: list[tuple[float, float]] = []
    for start, end in sorted(spans + lives):
        if joined and start <= joined[-1][1]:
            joined[-1] = joined[-1][0], max(joined[-1][1], end)
        else:
            joined.append((start, end))
    return joined
