"""A batch with too many runs to list. Each is judged once after its end and counted, and some are kept."""

import bisect
import itertools
import threading
import time
from collections import Counter
from collections.abc import Iterable, Sequence

from convoy.client.api import Client
from convoy.client.reports.report import assemble
from convoy.client.reports.verdict import RunReport, Verdict
from convoy.wire.messages.status import ENDED, RunStatus

LISTED_RUNS = 10_000  # a batch with more is large
_KEPT_RUNS = 3000  # of those that passed with no warning, and as many of the others
_PAGE_RUNS = 1000
_RETRIED_RUNS = 100  # in one request
_MOST = 0.9
_LOOK_S = 3.0  # for so long one request goes on to further pages


class Tally:
    """What the ended runs of one batch have come to, as far as they have been looked at."""

    def __init__(self, ids: Sequence[str]) -> None:
        self.size = len(ids)  # the batch's runs. Once one is deleted, the tally is begun again
        self.verdicts: Counter[Verdict] = Counter()
        self.unchecked = self.recoveries = 0
        self.ended_at = 0.0
        self._paused: list[tuple[float, float, float]] = []  # see `_lives`
        self._busy: list[tuple[float, float]] = []  # see `_joined`
        self._kept: dict[bool, list[str]] = {True: [], False: []}  # by whether all is well with them
        self._uncounted = dict.fromkeys(ids)
        self._place = 0  # among those, where the search for ended runs goes on...
        self._goal = 0  # ...until so many are counted
        self._provisional: dict[str, Verdict] = {}  # how those are counted whose judging gave an error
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

    def uncounted(self, runs: Iterable[RunStatus]) -> list[RunStatus]:
        return [run for run in runs if run.id in self._uncounted]

    def counts(self, reports: Iterable[RunReport]) -> Counter[Verdict]:
        """With those of the `reports` that have broken a limit before their end."""
        with self._lock:
            early = (each.verdict for each in reports if each.id in self._uncounted)
            return self.verdicts + Counter[Verdict](each for each in early if each == "broke a limit")

    def advance(self, client: Client, ended: int) -> None:
        """Searches until it has counted as many runs as have `ended`. They may lie anywhere in the batch."""
        with self._lock:
            until_s = time.monotonic() + _LOOK_S
            if retried := list(itertools.islice(self._provisional, _RETRIED_RUNS)):
                self._judge(client, _ended(client, retried))
            if not self._place:
                self._goal = ended
            while self.verdicts.total() < self._goal and self._place < len(self._uncounted):
                page = list(itertools.islice(self._uncounted, self._place, self._place + _PAGE_RUNS))
                self._count(client, found := _ended(client, page))
                self._place += len(page) - len(found)
                if time.monotonic() >= until_s:
                    break
            if self.verdicts.total() >= self._goal or self._place >= len(self._uncounted):
                self._place = 0

    def _judge(self, client: Client, ended: Sequence[RunStatus]) -> dict[str, RunReport]:
        """Counts their verdicts, in place of any provisional ones. If it raises, it counts none."""
        with_rows = [run for run in ended if run.served_step is not None and run.served_step >= 0]
        judgements = client.judge(with_rows, brief=True)
        judged = {each.id: each for each in assemble(with_rows, judgements.get).runs}
        for run in ended:
            report = judged.get(run.id)
            if earlier := self._provisional.pop(run.id, None):
                self.verdicts[earlier] -= 1
            self.verdicts[report.verdict if report else "did not finish"] += 1
            self.unchecked += bool(report and report.is_unchecked)
            if report and judgements[run.id].error and not judgements[run.id].refused:
                self._provisional[run.id] = report.verdict
        return judged

    def _count(self, client: Client, ended: Sequence[RunStatus]) -> None:
        judged = self._judge(client, ended)
        self._paused += _lives(ended)
        self._busy = _joined(self._busy, ended)
        for run in ended:
            report = judged.get(run.id)
            del self._uncounted[run.id]
            self.recoveries += len(run.recoveries)
            self.ended_at = max(self.ended_at, run.ended_at or 0.0)
            kept = self._kept[bool(report and report.passed and not run.warnings)]
            if len(kept) < _KEPT_RUNS and (run.started_at or run.state == "failed"):
                kept.append(run.id)


def _ended(client: Client, ids: Sequence[str]) -> list[RunStatus]:
    return [run for run in client.statuses(ids, brief=True).runs if run.state in ENDED]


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
