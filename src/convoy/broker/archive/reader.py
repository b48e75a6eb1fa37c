"""Serves an archived batch's statuses, jobs, tables and rows, as its logs did. Any broker can."""

import logging
from bisect import bisect_left
from collections.abc import AsyncIterator, Iterable
from contextlib import suppress
from itertools import groupby
from typing import Any

from convoy.broker.archive import files
from convoy.broker.archive.files import Index, Key, Members, Part
from convoy.broker.archive.settings import Place
from convoy.broker.archive.stores import NO_ARCHIVE, Missing, Stores
from convoy.broker.base.peers import Peers
from convoy.broker.base.tasks import Future, Tasks
from convoy.broker.directory.state import Directory
from convoy.errors import Refused, Unavailable
from convoy.wire.formats.cache import Cache
from convoy.wire.messages.peers import ReadArchived
from convoy.wire.messages.requests import Rows

log = logging.getLogger(__name__)

_CACHED_BYTES = 128 << 20
_READ_S = 15.0  # the file is still fetched, and is at hand for the next try
_STATUS_S = 5.0  # without news
_BATCHES_AT_ONCE = 8


def _split(run: str) -> tuple[str, int]:
    batch, _, number = run.rpartition("-")
    return batch, int(number)


def rows_are_gone(run: str) -> Refused:
    return Refused(f"the retention has removed the rows of {run}; its status and its own report remain")


def was_lost(name: str) -> Refused:
    return Refused(f"{name} was lost with its brokers' data, as an operator accepted")


class Archive:
    """Its errors are for customers, and so name no place."""

    def __init__(self, tasks: Tasks, directory: Directory, peers: Peers) -> None:
        self.stores = Stores(tasks)
        self.places: list[Place] = []  # the shell sets them
        self._peers = peers
        self._tasks = tasks
        self._directory = directory
        self._cache = Cache[tuple[str, str], Index | Members](_CACHED_BYTES)
        self._fetching: dict[tuple[str, str], Future[Index | Members | Unavailable]] = {}

    async def load(self, batch: str, file: str) -> Any:
        """An Index, or Members, which the caller must not change. It raises what `Stores` does."""
        if (contents := self._cache.get((batch, file))) is None:
            data = await (self.stores.get(batch, file) if self.stores.all else self._borrow(batch, file))
            contents, size_bytes = await self.stores.offload(lambda: files.unpack(file, data))
            self._cache.put((batch, file), contents, size_bytes)
        return contents

    async def _borrow(self, batch: str, file: str) -> bytes:
        """Brokers get their archive one at a time, and batches move once most have it."""
        for peer in sorted(self._peers.software):
            beat = self._peers.beats.get(peer)
            is_able = beat and beat.has_archive
            if is_able and (data := await self._peers.ask(peer, ReadArchived(batch, file), bytes, _READ_S)):
                return bytes(data)
        raise Unavailable(NO_ARCHIVE)

    async def lend(self, question: ReadArchived) -> bytes | None:
        with suppress(Unavailable):
            return await self.stores.get(question.batch, question.file)
        return None

    async def members(self, index: Index, part: Part, number: int) -> AsyncIterator[tuple[Key, bytes]]:
        """Those of one run or table, by any index. It raises what `Stores` does."""
        pieces = index.pieces.get(part, [])
        at = bisect_left(pieces, (number, 0), key=lambda piece: piece.last)
        while at < len(pieces) and number in pieces[at].numbers:
            members: Members = await self.load(index.batch, pieces[at].file)
            for key in members if part in ("rows", "exchange") else members.keys() & {(number, 0)}:
                if key[0] == number:
                    yield key, members[key]
            at += 1

    async def has_rows(self, run: str) -> bool:
        """False for an archived run that has its figures in their place."""
        batch, number = _split(run)
        if (seal := self._directory.seals.get(batch)) is None:
            return True
        return seal.has_rows and (number, 0) not in (await self._piece(batch, "figures", (number, 0)))[0]

    async def _fetch(self, batch: str, file: str) -> Any:
        try:
            return await self.load(batch, file)
        except Unavailable as error:
            log.warning("the archive cannot be read: %s", error)
            return error
        finally:
            del self._fetching[batch, file]

    async def _read(self, batch: str, file: str) -> Any:
        if (contents := self._cache.get((batch, file))) is not None:
            return contents
        if (batch, file) not in self._fetching:
            self._fetching[batch, file] = self._tasks.spawn(self._fetch(batch, file))
        fetched = await self._tasks.within(self._fetching[batch, file], _READ_S)
        if fetched is None or isinstance(fetched, Unavailable):
            why = "has a missing or damaged file" if isinstance(fetched, Missing) else "cannot be read now"
            raise Unavailable(f"the archive of {batch} {why}; tell the brokers' operator")
        return fetched

    async def _piece(self, batch: str, part: Part, key: Key) -> tuple[Members, bool]:
        """The one in which the key would lie, and whether the next goes on with the same run."""
        if (seal := self._directory.seals.get(batch)) is None:
            raise Unavailable(f"{batch} has just left the archive")
        index: Index = await self._read(batch, seal.index)
        pieces = index.pieces.get(part, [])
        at = bisect_left(pieces, key, key=lambda piece: piece.last)
        if at == len(pieces) or pieces[at].first[0] > key[0]:
            return {}, False
        goes_on = at + 1 < len(pieces) and pieces[at + 1].first[0] == key[0]
        return await self._read(batch, pieces[at].file), goes_on

    async def member(self, part: Part, name: str) -> bytes:
        """By the id of a run, or of a table's log."""
        batch, number = _split(name)
        members, _ = await self._piece(batch, part, (number, 0))
        if (number, 0) not in members:
            raise was_lost(name)
        return members[number, 0]

    async def exchange(self, run: str, place: int) -> bytes | None:
        """As for `ReadExchange`."""
        batch, number = _split(run)
        return (await self._piece(batch, "exchange", (number, place)))[0].get((number, place))

    async def rows(self, run: str, first_step: int, limit_bytes: int) -> Rows:
        (batch, number), page = _split(run), Rows([], first_step, ended=False)
        if not await self.has_rows(run):
            raise rows_are_gone(run)
        members, goes_on = await self._piece(batch, "rows", (number, first_step))
        for (owner, last_step), block in members.items():
            if owner == number and last_step >= first_step:
                if (limit_bytes := limit_bytes - len(block)) < 0 and page.blocks:
                    return page
                page.blocks.append(block)
                page.next_step = last_step + 1
        page.ended = not goes_on
        return page

    async def statuses(self, runs: Iterable[str], limit_bytes: int) -> dict[str, bytes]:
        """Those that can be had, but of each batch only up to the one that passes the limit."""
        found: dict[str, bytes] = {}
        waiting = [list(own) for _, own in groupby(runs, lambda run: _split(run)[0])][::-1]

        async def read() -> None:
            while waiting:
                room_bytes = limit_bytes
                with suppress(Unavailable):
                    for run in waiting.pop():
                        with suppress(Refused):  # it has just been deleted
                            found[run] = await self.member("status", run)
                            if (room_bytes := room_bytes - len(found[run])) < 0:
                                break

        for reader in [self._tasks.spawn(read()) for _ in waiting[:_BATCHES_AT_ONCE]]:
            while not reader.done:
                count = len(found)
                await self._tasks.within(reader, _STATUS_S)
                if not reader.done and count == len(found):
                    waiting.clear()
                    return dict(found)
        return found
