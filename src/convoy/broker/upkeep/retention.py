"""Deleting batches that have been held long enough since their end. No wall clock can have that done early.

The directory keeps the cluster's *running time*, and what that was when each batch was seen to have ended.
Its master adds to it lap by lap, as much as most machines have measured on their monotonic clocks. Laps never
overlap, and time that is in no saved lap counts as none, so every error makes a deletion later.
"""

import math
import statistics

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.batches import Batch
from convoy.broker.directory.entries import Counted, Deleted
from convoy.broker.runs.status import Surveyor
from convoy.wire.messages.peers import ReadStopwatch, Stopwatch
from convoy.wire.messages.requests import Act
from convoy.wire.messages.status import ENDED

EXPIRE_S = 5.0
_LONGEST_LAP_S = 60.0  # an end is seen this late, and a lap in which most machines restart is lost
_READING_S = 1.0  # a broker that takes longer to read its stopwatch has measured nothing
_LONGEST_UNSAVED_S = 3600.0  # a change of master loses this much; the directory grows by an entry this often
_SAVES = 100  # and laps, at least, in one period of retention
_DAY_S = 86_400


class Retention:
    """Call `review` every EXPIRE_S. Only the directory's master does anything."""

    def __init__(self, cluster: Cluster, surveyor: Surveyor) -> None:
        self._cluster = cluster
        self._directory = cluster.directory
        self._surveyor = surveyor
        self._basis = (0, 0)  # the epoch, and the entry of the running time, on which the next two build
        self._lap_began: dict[str, Stopwatch] = {}  # by broker
        self._unsaved_s = 0.0
        self._counted_at_s = cluster.tasks.now_s
        self._unended: dict[str, str] = {}  # by batch: a run that had not ended when it was last looked at

    async def review(self) -> None:
        if (epoch := self._cluster.directory_log.epoch) is None:
            return
        grain_s = (self._directory.retention_days or math.inf) * _DAY_S / _SAVES
        if self._cluster.tasks.now_s >= self._counted_at_s + min(grain_s, _LONGEST_LAP_S):
            self._counted_at_s = self._cluster.tasks.now_s
            await self._count(epoch, min(grain_s, _LONGEST_UNSAVED_S))
        for batch in [batch for batch in self._directory.batches.values() if self._is_due(batch)]:
            statuses = await self._surveyor.outcomes(self._directory.runs_of(batch))
            stamps = [(each.ended_at or 0.0) if each.state in ENDED else math.inf for each in statuses]
            if self._is_due(batch, max(stamps, default=0.0)):  # the setting may have changed meanwhile, too
                act = Act("the retention setting", self._cluster.unix_s())
                entry = Deleted(batch.id, None, act, self._directory.retention_days)
                await self._cluster.directory_log.propose(entry)

    def _is_due(self, batch: Batch, ended_unix_s: float = 0.0) -> bool:
        """By the running time, and by the date."""
        cluster = self._cluster
        if (days := self._directory.retention_in_force(cluster.logs.overrides)) is None:
            return False
        held_s = self._directory.running_time.held_s(batch.id, cluster.logs.waivers)
        return min(held_s, cluster.unix_s() - max(batch.submitted_at, ended_unix_s)) >= days * _DAY_S

    async def _count(self, epoch: int, save_after_s: float) -> None:
        """The ends are looked for before the lap closes, so no batch is credited with time before its end."""
        directory, waivers = self._directory, self._cluster.logs.waivers
        ended = await self._newly_ended()
        lap_s = self._measured_s(await self._read_stopwatches())
        saved = directory.running_time
        self._unsaved_s = self._unsaved_s + lap_s if self._basis == (epoch, saved.version) else 0.0
        self._basis, self._lap_began = (epoch, saved.version), {}
        if ended or (saved.has_batches and self._unsaved_s >= save_after_s):
            entry = Counted(saved.total_s + self._unsaved_s, ended, saved.version, waivers)
            await self._cluster.directory_log.propose(entry)
            self._basis, self._unsaved_s = (epoch, directory.running_time.version), 0.0
        self._lap_began = await self._read_stopwatches()

    async def _newly_ended(self) -> tuple[str, ...]:
        """Of a batch under way it asks for one run only, until that has ended."""
        directory, waivers = self._directory, self._cluster.logs.waivers
        watched = await self._surveyor.outcomes(list(self._unended.values()))
        going = {status.id for status in watched if status.state not in ENDED}
        self._unended = {batch: run for batch, run in self._unended.items() if run in going}
        ended = []
        for batch in [each for each in directory.batches.values() if each.packed]:
            if batch.id in self._unended or directory.running_time.has_ended(batch.id, waivers):
                continue
            statuses = await self._surveyor.outcomes(directory.runs_of(batch))
            if unended := [status.id for status in statuses if status.state not in ENDED]:
                self._unended[batch.id] = unended[-1]
            else:
                ended.append(batch.id)
        return tuple(ended)

    async def _read_stopwatches(self) -> dict[str, Stopwatch]:
        cluster = self._cluster
        asked = {
            name: cluster.tasks.spawn(cluster.peers.ask(name, ReadStopwatch(), Stopwatch, _READING_S))
            for name in cluster.clock.machines()
            if self._directory.running_time.has_batches
        }
        return {name: reading for name, answer in asked.items() if (reading := await answer)}

    def _measured_s(self, lap_ended: dict[str, Stopwatch]) -> float:
        """The most that a majority of the machines has measured of the lap."""
        machines = self._cluster.clock.machines()
        measured_s = dict.fromkeys(machines.values(), 0.0)
        for name, machine in machines.items():
            began, ended = self._lap_began.get(name), lap_ended.get(name)
            if began and ended and began.start == ended.start:
                measured_s[machine] = max(measured_s[machine], ended.running_s - began.running_s)
        return statistics.median_low(measured_s.values())
