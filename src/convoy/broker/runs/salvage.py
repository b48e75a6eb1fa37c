"""Refills a log that an accepted loss has left empty, from a store that was set aside.

Such a store may hold the last copy of a run. A run's job and rows are the same in every history that has the
run, so those can be taken. They are appended as new records: no member, epoch or deletion comes with them.
If the master fails meanwhile, the next one goes on.
"""

import logging
from collections.abc import Callable, Iterator, Sequence
from typing import Protocol

from msgspec import Struct, msgpack

from convoy.broker.cluster.context import Cluster
from convoy.log.model import DIRECTORY, FIRST_USER_KIND, Head, Position, Record
from convoy.wire.formats.records import Kind
from convoy.wire.messages.peers import ReadUndone
from convoy.wire.messages.status import RunStatus

logger = logging.getLogger(__name__)

_PAGE_BYTES, _PAGE_RECORDS = 1 << 20, 64
_READ_S = 10.0  # for a page, which waits behind the logs' traffic
_RETRY_S = 0.5
_POLL_S = 0.05


class OldStore(Protocol):
    """A store that was set aside. Each call gives None for what is missing or damaged."""

    def head(self, log: str) -> bytes | None: ...

    def record(self, log: str, index: int) -> Record | None: ...


class Page(Struct, array_like=True):
    """Saved records of one copy of a log, without the log's own."""

    rank: tuple[bool, int] = (False, 0)  # whether that copy has ended, and its length
    records: list[Record] = []
    next_index: int | None = None  # None after the last record, or before a damaged one


class Salvage:
    """Both sides: the broker that has such stores, and the master of such a log."""

    def __init__(self, cluster: Cluster, stores: Callable[[], Sequence[OldStore]]) -> None:
        self._cluster = cluster
        self._stores = stores
        self.has_stores = bool(stores())

    def read(self, question: ReadUndone) -> Page:
        pages = (_read_page(store, question) for store in self._stores())
        return max(pages, key=lambda page: page.rank, default=Page())

    def directory_positions(self) -> list[Position]:
        """Of its last saved record in each store."""
        heads = [head for store in self._stores() if (head := _head(store, DIRECTORY)).saved]
        return [(max(epoch for epoch, first in h.epochs if first <= h.saved), h.saved) for h in heads]

    def holders(self) -> set[str]:
        """The brokers that are up, and have such stores."""
        return {name for name, beat in self._cluster.peers.beats.items() if beat.has_undone_stores}

    def everyone(self) -> set[str]:
        """For a log that would otherwise be given up, which no broker's silence may bring about."""
        return {*self._cluster.machines(), *self._cluster.peers.beats}

    async def refill(self, log: str, brokers: Callable[[], set[str]], is_ours: Callable[[], bool]) -> None:
        """Saves the rest of the best copy that those brokers have set aside, if the log is its start."""
        tasks, peers, logs = self._cluster.tasks, self._cluster.peers, self._cluster.logs

        async def ask(name: str, first_index: int) -> Page:
            while is_ours() and name in brokers():
                page: Page | None = await peers.ask(name, ReadUndone(log, first_index), Page, _READ_S)
                if page:
                    return page
                await tasks.sleep(_RETRY_S)
            return Page()

        asked = {name: tasks.spawn(ask(name, 1)) for name in sorted(brokers())}
        firsts = [(first, name) for name, answer in asked.items() if (first := await answer).records]
        page, source = max(firsts, key=lambda each: each[0].rank, default=(Page(), ""))
        rank, own = page.rank, self._contents(log)
        while is_ours() and page.rank == rank:  # or else that store is gone, and this page is another's
            index = 0
            for record in page.records:
                content = record.kind, record.mark, record.data
                if (held := next(own, None)) not in (None, content):
                    return
                if held is None and self._stands(log, record):
                    index = logs.append(log, *content)
            while is_ours() and logs.saved_index(log) < index:
                await tasks.sleep(_POLL_S)
            if page.next_index is None:
                if index:
                    logger.warning("run copied from a store that was set aside", extra={"run": log})
                return
            page = await ask(source, page.next_index)

    def _contents(self, log: str) -> Iterator[tuple[int, int, bytes]]:
        """Of the records that the log has. A damaged one equals no other."""
        logs, index = self._cluster.logs, 1
        last_index = max(logs.last_index(log, kind) for kind in Kind)
        while index <= last_index:
            [record, *_] = logs.read_from(log, index, 1) or [Record(index, 0, 0, 0, b"")]
            yield record.kind, record.mark, record.data
            index = record.index + 1

    def _stands(self, log: str, record: Record) -> bool:
        """All but a cancellation that was undone."""
        if record.kind != Kind.END or not record.data or self._cluster.directory.cancellation(log):
            return True
        return msgpack.decode(record.data, type=RunStatus).state != "cancelled"


def _head(store: OldStore, log: str) -> Head:
    return msgpack.decode(data, type=Head) if (data := store.head(log)) else Head()


def _read_page(store: OldStore, question: ReadUndone) -> Page:
    head = _head(store, question.log)
    page, size_bytes = Page((0 < head.end <= head.saved, head.saved)), 0
    for index in range(question.first_index, head.saved + 1):
        if size_bytes >= _PAGE_BYTES or len(page.records) >= _PAGE_RECORDS:
            page.next_index = index
            break
        if (record := store.record(question.log, index)) is None:
            break
        if record.kind >= FIRST_USER_KIND:
            page.records.append(record)
            size_bytes += len(record.data)
    was_lost = question.first_index == 1 and page.records and page.records[0].kind != Kind.JOB
    return Page() if was_lost else page
