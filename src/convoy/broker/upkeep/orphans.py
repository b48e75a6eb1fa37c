"""Logs and hosts' copies whose batches the directory has deleted, or never had."""

from functools import cache

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.backlog import Stage
from convoy.broker.directory.batches import split
from convoy.broker.directory.entries import Abandoned
from convoy.broker.runs.local_runs import LocalRuns
from convoy.log.model import DIRECTORY
from convoy.wire.formats.records import Kind

ORPHAN_S = 120.0  # well beyond the time that a submission may take from its first log to its commit
_LOOKUPS_A_SLICE = 2000


class Sweeper:
    """Call `sweep` now and then."""

    def __init__(self, cluster: Cluster, held: LocalRuns) -> None:
        self._held = held
        self._logs = cluster.logs
        self._directory = cluster.directory
        self._directory_log = cluster.directory_log
        self._tasks = cluster.tasks
        self._undecided_since_s: dict[str, float] = {}  # by batch

    def is_over(self, run: str) -> bool:
        """Of a run that a host has a copy of."""
        return self._logs.ended(run) or self._directory.log_fate(run) == "gone"

    def _is_whole(self, batch: str) -> bool:
        """Whether every run of the batch should have a log, so that none of those need be looked at."""
        directory = self._directory
        stages = directory.backlogs[batch].stages if batch in directory.backlogs else b""
        lacks_logs = Stage.WAITING in stages or Stage.DROPPED in stages or directory.deleted_runs(batch)
        return directory.log_fate(batch) == "committed" and not lacks_logs

    async def sweep(self) -> None:
        """Free the logs of deleted runs, and of submissions whose broker died before the commit."""
        self._logs.fold_deletions(cache(lambda batch: self._directory.log_fate(batch) == "gone"))
        undecided: dict[str, float] = {}
        begun: dict[str, str] = {}  # a run of each such batch that has saved more than its job
        unadmitted: list[str] = []

        def judge(run: str) -> None:
            fate = self._directory.log_fate(run)
            if fate == "gone":
                self._held.discard([run])
            elif fate == "undecided" and run != DIRECTORY:
                batch = split(run)[0]
                undecided[batch] = self._undecided_since_s.get(batch, self._tasks.now_s)
                if self._logs.ended(run) or self._logs.last_mark(run, Kind.ROWS) >= 0:
                    begun[batch] = run
            elif self._directory.stage(run) < Stage.ADMITTED:
                unadmitted.append(run)

        is_whole = cache(self._is_whole)
        logs = self._logs.names(lambda shelf: not is_whole(shelf.family))
        await self._tasks.sliced(logs, _LOOKUPS_A_SLICE, judge)
        if begun:
            # A run begins only once the directory has saved its batch.
            await self._directory_log.catch_up()
            for run in begun.values():
                if self._directory.log_fate(run) == "undecided":
                    self._logs.note_loss(f"run {run} was accepted, and the directory has lost it")
        if unadmitted:
            await self._directory_log.catch_up()
            for run in (run for run in unadmitted if self._directory.stage(run) < Stage.ADMITTED):
                self._logs.note_loss(f"run {run} was admitted, and the directory has lost that")
        self._undecided_since_s = undecided
        for batch, since_s in undecided.items():
            if self._tasks.now_s - since_s > ORPHAN_S:
                await self._directory_log.propose(Abandoned(batch))
