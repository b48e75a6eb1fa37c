"""Writes logs into the empty stores of a new cluster, as if its brokers had saved them."""

from collections.abc import Callable, Iterable, Mapping
from itertools import chain

from msgspec import msgpack

from convoy.broker.base.replica_placement import Placer
from convoy.broker.cluster import founding
from convoy.broker.directory.directory_log import ENTRY_KIND
from convoy.broker.directory.entries import Effect, Location, topology_of
from convoy.broker.runs.log_copy import Content
from convoy.log.model import DIRECTORY, Batch, Head, Members, OwnKind, Put, Record
from convoy.wire.formats.records import Kind

_COMMIT_BYTES = 16 << 20  # in memory at once, for all the stores together
_RECORD_BYTES = 500  # what each counts besides its data

Commit = Callable[[Batch], None]
"""Makes changes durable in one store."""


class NewStores:
    """Call `finish` last. Until then the stores are of no use."""

    def __init__(
        self, founders: Mapping[str, Location], replicas: int, commits: Mapping[str, Commit], epoch: int
    ) -> None:
        """`commits` has each founder's. `epoch` must be random, as it tells this founding from any other."""
        self._commits = commits
        self._epoch = epoch
        self._first_members = tuple(founding.first_members(founders, replicas, ()))
        self._placer = Placer(topology_of(founders, replicas), dict.fromkeys(founders, 0), founders, {}, {})
        self._pending: dict[str, Batch] = {}
        self._pending_bytes = 0

    def place(self, log: str) -> tuple[str, ...]:
        return self._placer.place(log, 0)

    def write(self, log: str, members: tuple[str, ...], contents: Iterable[Content]) -> None:
        self._write(log, members, contents, members)

    def finish(self, entries: Iterable[Effect]) -> None:
        """Writes the directory, which every broker follows."""
        contents = ((ENTRY_KIND, 0, msgpack.encode(entry)) for entry in entries)
        self._write(DIRECTORY, self._first_members, contents, tuple(self._commits))
        self._commit()

    def _write(
        self, log: str, members: tuple[str, ...], contents: Iterable[Content], holders: tuple[str, ...]
    ) -> None:
        epoch, opening = self._epoch, (OwnKind.MEMBERS, 0, msgpack.encode(Members(members)))
        head = Head(promised=epoch, epochs=((epoch, 1),), members=((0, Members(members)),), involved=members)

        def append(kind: int, mark: int, data: bytes) -> int:
            head.saved = head.length = head.length + 1
            for name in holders:
                self._batch_of(name).changes.append(Put(log, Record(head.length, epoch, kind, mark, data)))
            self._pending_bytes += len(data) + _RECORD_BYTES * len(holders)
            if self._pending_bytes > _COMMIT_BYTES:
                self._commit()
            return head.length

        for kind, mark, data in chain([opening], contents):
            index = append(kind, mark, data)
            if kind == Kind.END:
                head.end, head.rest = index, append(OwnKind.REST, 0, b"")
        for name in holders:
            self._batch_of(name).heads[log] = msgpack.encode(head)

    def _batch_of(self, broker: str) -> Batch:
        return self._pending.setdefault(broker, Batch([], {}, None))

    def _commit(self) -> None:
        for name, batch in self._pending.items():
            self._commits[name](batch)
        self._pending, self._pending_bytes = {}, 0
