"""What the master of a run's empty log does: it writes the job, or reports that the job has been lost."""

import logging
from collections.abc import Callable

from convoy.broker.base.tasks import Future
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.backlog import Stage
from convoy.broker.runs import successors
from convoy.broker.runs.table_store import TableStore
from convoy.errors import Refused, Unavailable
from convoy.wire.formats.records import Kind

log = logging.getLogger(__name__)

_RETRY_S = 0.5
_GATHERING_S = 0.03  # so that runs which were admitted together put one question to the directory's master


class EmptyLogs:
    def __init__(self, cluster: Cluster, tables: TableStore, fail: Callable[[str, str], None]) -> None:
        """`fail` ends a run that has no job, with the given error."""
        self.filling: set[str] = set()  # logs that are given a first record in this epoch
        self._cluster, self._tables, self._fail = cluster, tables, fail
        self._logs, self._tasks, self._directory_log = cluster.logs, cluster.tasks, cluster.directory_log
        self._gathering: Future[None] | None = None

    async def fill(self, run: str, is_ours: Callable[[], bool]) -> None:
        """Only a current directory can say that the log has never had its job."""
        directory = self._cluster.directory
        while is_ours() and directory.stage(run) < Stage.OPEN:
            if self._gathering is None or self._gathering.done:
                self._gathering = self._tasks.sleep(_GATHERING_S)
            await self._gathering
            try:
                await self._directory_log.catch_up()
                if is_ours() and directory.stage(run) < Stage.ADMITTED:  # the directory has lost that
                    self.filling.discard(run)
                    return
                if is_ours() and directory.stage(run) is Stage.ADMITTED:
                    job = await successors.first_job(self._cluster, self._tables, run)
                    if is_ours():
                        self._logs.append(run, Kind.JOB, 0, job)
                    return
            except Unavailable:
                await self._tasks.sleep(_RETRY_S)
            except Refused as error:
                if is_ours():
                    self._fail(run, f"{error}; submit the run again")
                return
        await self._end_lost(run, is_ours)

    async def _end_lost(self, run: str, is_ours: Callable[[], bool]) -> None:
        """Its log is empty, though its job was saved. Only giving up its brokers excuses that."""
        while is_ours():
            try:
                await self._directory_log.catch_up()
                break
            except Unavailable:
                await self._tasks.sleep(_RETRY_S)
        if is_ours() and self._logs.was_rebuilt(run):
            self._fail(run, "the run was lost with its brokers, as an operator accepted; submit it again")
        elif is_ours():
            log.error("a run was accepted, and its brokers have lost it", extra={"run": run})
            self._logs.note_loss(
                f"run {run} was accepted, and the brokers have lost it", self._logs.members(run)
            )
