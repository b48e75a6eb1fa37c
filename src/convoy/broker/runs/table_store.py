"""Fetching a batch's shared tables and the parts with its waiting jobs, from whichever broker holds one.

Each has a log of its own, with one record that never changes. So any one replica can serve it.
"""

from bisect import bisect_right

import msgspec

from convoy.broker.base.tasks import Future
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory import batches
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.wire.formats import packed_batch
from convoy.wire.formats.cache import Cache
from convoy.wire.formats.records import Job, Kind
from convoy.wire.formats.shared_tables import CACHED_BYTES, Numbers, with_numbers
from convoy.wire.messages.peers import ReadTable

_READ_S = 10.0

_Stored = Numbers | list[msgspec.Raw]


class Missing(Unavailable):
    """No replica of a table can be reached now."""

    def __init__(self, brokers: list[str]) -> None:
        super().__init__(f"a table of the batch cannot be read now; waiting for {', '.join(brokers)}")
        self.brokers = brokers


class TableStore:
    """One broker's way to the shared tables. Its runs share one copy of each in memory."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._cache: Cache[str, _Stored] = Cache(CACHED_BYTES)
        self._parts: Cache[str, _Stored] = Cache(4 * packed_batch.PART_BYTES)
        self._fetching: dict[str, Future[_Stored | ConvoyError]] = {}

    async def complete(self, job: Job) -> Job:
        """The job with all its tables' numbers. Raises what `numbers` does."""
        return with_numbers(job, {name: await self.numbers(job.batch, n) for name, n in job.shared.items()})

    async def numbers(self, batch_id: str, number: int) -> Numbers:
        """Raises Missing while it cannot be had, and Refused if it never can."""
        batch = self._cluster.directory.batches.get(batch_id)
        if batch is None or not batch.packed or not 0 <= number < batch.tables:
            raise Refused(f"batch {batch_id} has no such table")
        numbers = await self._get(batches.run_id(batch.id, batch.runs + number), self._cache)
        assert isinstance(numbers, Numbers)
        return numbers

    async def first_job(self, run: str) -> bytes:
        """Of a committed run that had to wait for admission. Raises what `numbers` does."""
        part, place = self.part_of(run)
        jobs = await self._get(part, self._parts)
        assert isinstance(jobs, list)
        return bytes(jobs[place])

    def part_of(self, run: str) -> tuple[str, int]:
        """The log that holds such a run's job, and the job's index in it, counted from the end."""
        batch_id, index = batches.split(run)
        batch = self._cluster.directory.batches[batch_id]
        ends, place = batch.details.later.part_ends, (index or 0) - (batch.runs - batch.later)
        part = bisect_right(ends, place)
        return batches.run_id(batch.id, batch.runs + batch.tables + part), place - ends[part]

    async def _get(self, name: str, cache: Cache[str, _Stored]) -> _Stored:
        if stored := cache.get(name):
            return stored
        if name not in self._fetching:
            members = self._cluster.directory.slot(name)[1].members
            self._fetching[name] = self._cluster.tasks.spawn(self._fetch(name, members, cache))
            self._fetching[name].when_done(lambda: self._forget(name))
        if isinstance(outcome := await self._fetching[name], ConvoyError):
            raise outcome
        return outcome

    def _forget(self, name: str) -> None:
        del self._fetching[name]

    async def _fetch(
        self, name: str, members: tuple[str, ...], cache: Cache[str, _Stored]
    ) -> _Stored | ConvoyError:
        cluster, without, is_given_up = self._cluster, set(), False
        # Any other broker may hold it by now, if a replica has been replaced.
        for peer in dict.fromkeys([cluster.name, *members, *cluster.peers.beats]):
            data = await cluster.peers.ask(peer, ReadTable(name), bytes | bool, _READ_S)
            if not data and cache is self._cache and cluster.directory.seal_of(name):
                try:
                    data = await cluster.archive.member("table", name)
                except ConvoyError as error:
                    return error
            if data:
                if cache is self._parts:
                    jobs = packed_batch.unpack_part(data)
                    cache.put(name, jobs, min(sum(map(len, jobs)), packed_batch.PART_BYTES))
                    return jobs
                numbers = msgspec.msgpack.decode(data, type=Numbers)
                cache.put(name, numbers, numbers.size_bytes)
                return numbers
            if data is not None:
                without.add(peer)
            is_given_up |= data is False
        unheard = cluster.directory.brokers.keys() - without - cluster.directory.lost
        # A run without its job would hold up the removal of the dead broker that it waited for.
        if is_given_up and (not unheard or cache is self._parts):
            what = "its plan" if cache is self._parts else "an input table"
            return Refused(f"{what} was lost with its brokers' data, as an operator accepted")
        return Missing(sorted(unheard.intersection(members) or unheard or members))

    def read(self, question: ReadTable) -> bytes | bool | None:
        logs = self._cluster.logs
        if not logs.holds(question.log):
            return b"" if logs.caught_up() else None
        if records := logs.read(question.log, Kind.JOB, 0, 1):
            return records[0].data
        return False if logs.ended(question.log) and not logs.last_index(question.log, Kind.JOB) else None
