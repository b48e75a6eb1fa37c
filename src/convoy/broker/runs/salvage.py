"""Refills a log that an accepted loss has left empty, from a store that was set aside.

Such a store may hold the last copy of a run. A run's job and rows are the same in every history that has the
run, so those can be taken. They are appended as new records: no member, epoch or deletion comes with them.
"""

import logging
from collections.abc import Callable, Sequence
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
    """Both sides: the broker that has such stores, and the master of an empty log."""

    def __init__(self, cluster: Cluster, stores: Callable[[], Sequence[OldStore]]) -> None:
        self._cluster = cluster
        self._stores = stores

    def read(self, question: ReadUndone) -> Page:
        pages = (_read_page(store, question) for store in self._stores())
        return max(pages, key=lambda page: page.rank, default=Page())

    def directory_positions(self) -> list[Position]:
        """Of its last saved record in each store."""
        heads = [head for store in self._stores() if (head := _head(store, DIRECTORY)).saved]
        return [(max(epoch for epoch, first in h.epochs if first <= h.saved), h.saved) for h in heads]

    async def refill(self, log: str, is_ours: Callable[[], bool]) -> bool:
        """Whether any broker had a copy. If the copying breaks off, the run computes the rest."""
        cluster, logs = self._cluster, self._cluster.logs
        asked = {
            name: cluster.tasks.spawn(self._ask(name, log, 1, is_ours)) for name in sorted(self._brokers())
        }
        firsts = [(await page, name) for name, page in asked.items()]
        with_job = [each for each in firsts if each[0].records and each[0].records[0].kind == Kind.JOB]
        if not with_job:
            return False
        page, source = max(with_job, key=lambda each: each[0].rank)
        logger.warning("a run is taken from a store that was set aside", extra={"run": log, "peer": source})
        rank = page.rank
        while is_ours() and page.rank == rank:  # or else that store is gone, and this page is another's
            indexes = [logs.append(log, r.kind, r.mark, r.data) for r in page.records if self._stands(log, r)]
            while is_ours() and logs.saved_index(log) < max(indexes, default=0):
                await cluster.tasks.sleep(_POLL_S)
            if page.next_index is None:
                break
            page = await self._ask(source, log, page.next_index, is_ours)
        return True

    def _brokers(self) -> set[str]:
        return {*self._cluster.machines(), *self._cluster.peers.beats}

    async def _ask(self, name: str, log: str, first_index: int, is_ours: Callable[[], bool]) -> Page:
        """No run is given up on a broker's silence."""
        while is_ours() and name in self._brokers():
            page: Page | None = await self._cluster.peers.ask(
                name, ReadUndone(log, first_index), Page, _READ_S
            )
            if page:
                return page
            await self._cluster.tasks.sleep(_RETRY_S)
        return Page()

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
    return page
