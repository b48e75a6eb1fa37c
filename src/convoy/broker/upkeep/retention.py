"""Deleting batches that have been held long enough since their end. No wall clock can have that done early.

The directory keeps the cluster's *running time*, and what that was when each batch was seen to have ended.
Its master adds to it lap by lap, as much as most machines have measured on their monotonic clocks. Laps never
overlap, and time that is in no saved lap counts as none, so every error makes a deletion later.
"""

import math
import statistics
from typing import NamedTuple

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.batches import Batch
from convoy.broker.directory.entries import Counted, Deleted
from convoy.broker.runs.status import Surveyor
from convoy.wire.messages.peers import ReadStopwatch, Stopwatch
from convoy.wire.messages.requests import Act
from convoy.wire.messages.status import ENDED

EXPIRE_S = 5.0
BY_RETENTION = "the retention setting"  # who has deleted a batch that expired. Directories store it
_LAPS = 100  # at least, in one period of retention
_LONGEST_LAP_S = 3600.0  # each is an entry of the directory; a change of master loses the one under way
_READING_S = 1.0  # a broker that takes longer to read its stopwatch has measured nothing
_DAY_S = 86_400


class _Lap(NamedTuple):
    """How things stood when a lap began."""

    epoch: int
    follows: int  # the version of the running time
    began_s: float
    stopwatches: dict[str, Stopwatch]  # by broker


class Retention:
    """Call `review` every EXPIRE_S. Only the directory's master does anything."""

    def __init__(self, cluster: Cluster, surveyor: Surveyor) -> None:
        self._cluster = cluster
        self._directory = cluster.directory
        self._surveyor = surveyor
        self._lap: _Lap | None = None

    async def review(self) -> None:
        if (epoch := self._cluster.directory_log.epoch) is None:
            return
        await self._count(epoch)
        directory = self._directory
        due = [batch for batch in directory.batches.values() if self._is_due(batch, directory.retention_days)]
        for batch in due:
            ended_unix_s = await self.ended_unix_s(batch)
            if self._is_due(batch, directory.retention_days, ended_unix_s):  # which may have changed
                act = Act(BY_RETENTION, self._cluster.unix_s())
                entry = Deleted(batch.id, None, act, directory.retention_days, spares_successors=True)
                if not directory.has_waiting_successor(batch.id):
                    await self._cluster.directory_log.propose(entry)

    def rows_due(self, batch: Batch, ended_unix_s: float) -> float | None:
        """The setting by which its rows are to go now, if any."""
        days = self._directory.rows_days
        return days if self._is_due(batch, days, ended_unix_s) else None

    def _is_due(self, batch: Batch, days: float | None, ended_unix_s: float = 0.0) -> bool:
        """By the running time, and by the date."""
        cluster, directory = self._cluster, self._directory
        if days is None or batch.id in directory.kept or not directory.retention_in_force:
            return False
        held_s = self._directory.running_time.held_s(batch.id)
        return min(held_s, cluster.unix_s() - max(batch.submitted_at, ended_unix_s)) >= days * _DAY_S

    async def _count(self, epoch: int) -> None:
        """The next lap begins after the ends were seen, so no batch is credited with time before its end."""
        cluster, directory, lap = self._cluster, self._directory, self._lap
        if lap and (lap.epoch, lap.follows) == (epoch, directory.running_time.version):
            days = directory.rows_days or directory.retention_days or math.inf
            lap_s = min(days * _DAY_S / _LAPS, _LONGEST_LAP_S)
            if cluster.tasks.now_s < lap.began_s + lap_s:
                return
            total_s = directory.running_time.total_s
            ended = await self._newly_ended()
            total_s += self._measured_s(lap.stopwatches, await self._read_stopwatches())
            if ended or directory.running_time.has_batches:
                await cluster.directory_log.propose(Counted(total_s, ended, lap.follows))
        follows = directory.running_time.version
        self._lap = _Lap(epoch, follows, cluster.tasks.now_s, await self._read_stopwatches())

    async def _newly_ended(self) -> tuple[str, ...]:
        time = self._directory.running_time
        unseen = [b for b in self._directory.batches.values() if b.packed and not time.has_ended(b.id)]
        return tuple([batch.id for batch in unseen if await self.ended_unix_s(batch) < math.inf])

    async def ended_unix_s(self, batch: Batch) -> float:
        """The latest stamp of its runs' saved ends, or infinity unless all are known."""
        if seal := self._directory.seals.get(batch.id):
            return seal.ended_at
        if (backlog := self._directory.backlogs.get(batch.id)) and not backlog.is_over:
            return math.inf
        statuses = await self._surveyor.outcomes(self._directory.runs_of(batch))
        return max(((s.ended_at or 0.0) if s.state in ENDED else math.inf for s in statuses), default=0.0)

    async def _read_stopwatches(self) -> dict[str, Stopwatch]:
        cluster = self._cluster
        asked = {
            name: cluster.tasks.spawn(cluster.peers.ask(name, ReadStopwatch(), Stopwatch, _READING_S))
            for name in cluster.clock.machines()
            if self._directory.running_time.has_batches
        }
        return {name: reading for name, answer in asked.items() if (reading := await answer)}

    def _measured_s(self, lap_began: dict[str, Stopwatch], lap_ended: dict[str, Stopwatch]) -> float:
        """The most that a majority of the machines has measured of the lap."""
        machines = self._cluster.clock.machines()
        measured_s = dict.fromkeys(machines.values(), 0.0)
        for name, machine in machines.items():
            began, ended = lap_began.get(name), lap_ended.get(name)
            if began and ended and began.start == ended.start:
                measured_s[machine] = max(measured_s[machine], ended.running_s - began.running_s)
        return statistics.median_low(measured_s.values())
