"""Deleting batches that ended long enough ago. No one clock can have that done early.

Where the brokers that are up share one machine, there is no second clock to compare the date with. A batch
must then also have been seen to age, on the monotonic clock. That misses the time in which the brokers were
off, so it only ever makes a deletion later.
"""

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.batches import Batch
from convoy.broker.directory.entries import Counted, Deleted
from convoy.broker.runs.status import Surveyor
from convoy.wire.messages.requests import Act
from convoy.wire.messages.status import ENDED

EXPIRE_S = 10.0
_DAY_S = 86_400
_LONGEST_STEP_S = 6 * EXPIRE_S  # more may be a jump, as when a virtual machine is resumed
_SAVES = 100  # of the count, in one period of retention
_LONGEST_UNSAVED_S = 3600.0


class Retention:
    """Call `expire` every EXPIRE_S. Only the directory's master does anything."""

    def __init__(self, cluster: Cluster, surveyor: Surveyor) -> None:
        self._cluster = cluster
        self._directory = cluster.directory
        self._surveyor = surveyor
        self._count_epoch: int | None = None  # in which this broker has been counting
        self._count_s = self._counted_at_s = 0.0

    async def expire(self) -> None:
        if (period_s := self._period_s()) is None or not self._cluster.clock.is_lone():
            self._count_epoch = None
        else:
            await self._count(period_s)
        for batch in self._batches():
            if (limit := self._expiry_unix_s(batch)) is None or batch.submitted_at > limit:
                continue
            ended_unix_s = await self._ended_unix_s(batch)
            limit = self._expiry_unix_s(batch)  # the operator may have thought again meanwhile
            if limit is not None and ended_unix_s is not None and ended_unix_s <= limit:
                act = Act("the retention setting", self._cluster.unix_s())
                entry = Deleted(batch.id, None, act, self._directory.retention_days)
                await self._cluster.directory_log.propose(entry)

    def _batches(self) -> list[Batch]:
        return [batch for batch in self._directory.batches.values() if batch.packed]

    def _period_s(self) -> float | None:
        days = self._directory.retention_in_force(self._cluster.logs.overrides)
        return None if days is None or self._cluster.directory_log.epoch is None else days * _DAY_S

    async def _ended_unix_s(self, batch: Batch) -> float | None:
        """Of its last run. None unless all are known to have ended."""
        statuses = await self._surveyor.outcomes(self._directory.runs_of(batch))
        if any(status.state not in ENDED for status in statuses):
            return None
        return max((status.ended_at or 0.0 for status in statuses), default=0.0)

    def _expiry_unix_s(self, batch: Batch) -> float | None:
        clock, directory = self._cluster.clock, self._directory
        period_s, passed_unix_s = self._period_s(), clock.passed_unix_s()
        if period_s is None or passed_unix_s is None:
            return None
        aged_s = directory.counted_s - directory.ended_by_count_s.get(batch.id, directory.counted_s)
        return None if clock.is_lone() and aged_s < period_s else passed_unix_s - period_s

    async def _count(self, period_s: float) -> None:
        directory, epoch = self._directory, self._cluster.directory_log.epoch
        is_first = epoch != self._count_epoch
        if is_first:
            self._count_epoch, self._count_s = epoch, directory.counted_s
            self._counted_at_s = self._cluster.tasks.now_s
        is_due = self._advance() - directory.counted_s >= min(period_s / _SAVES, _LONGEST_UNSAVED_S)
        if (is_first or is_due) and (batches := self._batches()):
            unmarked = [batch for batch in batches if batch.id not in directory.ended_by_count_s]
            ended = [batch.id for batch in unmarked if await self._ended_unix_s(batch) is not None]
            await self._cluster.directory_log.propose(Counted(self._advance(), tuple(ended)))

    def _advance(self) -> float:
        now_s = self._cluster.tasks.now_s
        self._count_s += min(now_s - self._counted_at_s, _LONGEST_STEP_S)
        self._counted_at_s = now_s
        return self._count_s
