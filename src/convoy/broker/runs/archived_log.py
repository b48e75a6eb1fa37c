"""An archived run's exchange and rows, for code that reads a log and cannot wait for an archive."""

from collections.abc import Callable
from typing import TypeVar

from convoy.broker.archive.reader import Archive
from convoy.errors import Refused
from convoy.wire.formats import blocks
from convoy.wire.formats.records import Kind
from convoy.wire.messages.peers import LAST_SPAN

_PAGE_BYTES = 256 << 10

T = TypeVar("T")


class _Unfetched(Exception):
    """Its arguments are a record's kind and mark."""


class ArchivedLog:
    """It keeps all that it has fetched, so make one for each question."""

    def __init__(self, archive: Archive, run: str) -> None:
        self._archive, self._run = archive, run
        self._fetched: dict[tuple[int, int], list[tuple[int, bytes]]] = {}

    async def serve(self, work: Callable[[], T]) -> T:
        """Calls `work` until it has all that it reads. Only within this may the log be read."""
        while True:
            try:
                return work()
            except _Unfetched as unfetched:
                kind, mark = unfetched.args
            self._fetched[kind, mark] = await self._fetch(kind, mark)

    async def _fetch(self, kind: int, mark: int) -> list[tuple[int, bytes]]:
        if kind == Kind.ROWS:
            page = await self._archive.rows(self._run, mark, _PAGE_BYTES)
            return [(blocks.steps(block)[-1], block) for block in page.blocks]
        if kind == Kind.ACCEPTED:
            span = await self._archive.exchange(self._run, LAST_SPAN)
            return [] if span is None else [(mark, span)]
        data = await self._archive.exchange(self._run, 0 if kind == Kind.EXCHANGE else mark + 1)
        if data is None and (await self._archive.rows(self._run, 0, 1)).blocks:
            raise Refused("the archive lacks the run's initial values, which earlier releases did not keep")
        return [] if data is None else [(mark, data)]

    def last(self, kind: int) -> tuple[int, bytes] | None:
        """Of a kind of which an archive has one record at most."""
        return next(iter(self.read(kind, 0, 1)), None)

    def read(self, kind: int, from_mark: int, limit_bytes: int) -> list[tuple[int, bytes]]:
        if (kind, from_mark) not in self._fetched:
            raise _Unfetched(kind, from_mark)
        return self._fetched[kind, from_mark]
