"""Fetching the tables that a batch's runs share, from whichever broker holds one.

Each has a log of its own, with one record that never changes. So any one replica can serve it.
"""

import msgspec

from convoy.broker.base.tasks import Future
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory import batches
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.wire.formats.cache import Cache
from convoy.wire.formats.records import Job, Kind
from convoy.wire.formats.shared_tables import CACHED_BYTES, Numbers, with_numbers
from convoy.wire.messages.peers import ReadTable

_READ_S = 10.0


class Missing(Unavailable):
    """No replica of a table can be reached now."""

    def __init__(self, brokers: list[str]) -> None:
        super().__init__(f"an input table of the batch cannot be read now; waiting for {', '.join(brokers)}")
        self.brokers = brokers


class TableStore:
    """One broker's way to the shared tables. Its runs share one copy of each in memory."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._cache: Cache[str, Numbers] = Cache(CACHED_BYTES)
        self._fetching: dict[str, Future[Numbers | ConvoyError]] = {}

    async def complete(self, job: Job) -> Job:
        """The job with all its tables' numbers. Raises what `numbers` does."""
        return with_numbers(job, {name: await self.numbers(job.batch, n) for name, n in job.shared.items()})

    async def numbers(self, batch_id: str, number: int) -> Numbers:
        """Raises Missing while it cannot be had, and Refused if it never can."""
        batch = self._cluster.directory.batches.get(batch_id)
        if batch is None or not batch.packed or not 0 <= number < batch.tables:
            raise Refused(f"batch {batch_id} has no such table")
        name = batches.run_id(batch.id, batch.runs + number)
        if numbers := self._cache.get(name):
            return numbers
        if name not in self._fetching:
            members = self._cluster.directory.slot(name)[1].members
            self._fetching[name] = self._cluster.tasks.spawn(self._fetch(name, members))
            self._fetching[name].when_done(lambda: self._forget(name))
        if isinstance(outcome := await self._fetching[name], ConvoyError):
            raise outcome
        return outcome

    def _forget(self, name: str) -> None:
        del self._fetching[name]

    async def _fetch(self, name: str, members: tuple[str, ...]) -> Numbers | ConvoyError:
        cluster, without, is_given_up = self._cluster, set(), False
        # Any other broker may hold it by now, if a replica has been replaced.
        for peer in dict.fromkeys([cluster.name, *members, *cluster.peers.beats]):
            if data := await cluster.peers.ask(peer, ReadTable(name), bytes | bool, _READ_S):
                numbers = msgspec.msgpack.decode(data, type=Numbers)
                self._cache.put(name, numbers, numbers.size_bytes)
                return numbers
            if data is not None:
                without.add(peer)
            is_given_up |= data is False
        written_off = cluster.logs.written_off()
        unheard = cluster.directory.brokers.keys() - without - written_off
        if not unheard and (written_off or is_given_up):
            return Refused("an input table was lost with its brokers' data, as an operator accepted")
        return Missing(sorted(unheard.intersection(members) or unheard or members))

    def read(self, question: ReadTable) -> bytes | bool | None:
        logs = self._cluster.logs
        if not logs.holds(question.log):
            return b"" if logs.caught_up() else None
        if records := logs.read(question.log, Kind.JOB, 0, 1):
            return records[0].data
        return False if logs.ended(question.log) and not logs.last_index(question.log, Kind.JOB) else None
