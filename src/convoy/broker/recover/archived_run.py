"""An archived run, read back into the records of a log."""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from functools import lru_cache

from msgspec import msgpack, structs

from convoy.broker.archive import contents, files
from convoy.broker.archive.contents import Found
from convoy.broker.archive.files import Members, Part
from convoy.broker.archive.shelf import Shelf
from convoy.broker.runs.log_copy import Content
from convoy.wire.formats.records import Kind
from convoy.wire.messages.peers import LAST_SPAN

_CACHED_FILES = 8  # neighbouring runs share a file of each part


class ArchivedBatch:
    """The files of one index."""

    def __init__(self, shelves: Sequence[Shelf], found: Found) -> None:
        self.found = found
        self._shelves = shelves
        self._load = lru_cache(_CACHED_FILES)(self._fetch)

    def _fetch(self, file: str) -> Members | None:
        data = contents.fetch(self._shelves, self.found.batch.id, file)
        return None if data is None else files.unpack_members(data)

    def members(self, part: Part, number: int) -> Iterator[tuple[int, bytes] | None]:
        """A run's or a table's, each with its step or place. They end with None at a damaged file."""
        pieces = self.found.index.pieces.get(part, [])
        at = bisect_left(pieces, (number, 0), key=lambda piece: piece.last)
        while at < len(pieces) and number in pieces[at].numbers:
            if (members := self._load(pieces[at].file)) is None:
                yield None
                return
            yield from ((step, data) for (owner, step), data in members.items() if owner == number)
            at += 1

    def only(self, part: Part, number: int) -> bytes | None:
        member = next(self.members(part, number), None)
        return member and member[1]


class ArchivedRun:
    """If some of its rows are intact nowhere, it has failed, and keeps those before them."""

    def __init__(self, batch: ArchivedBatch, number: int) -> None:
        self._batch, self._number = batch, number
        self.job = batch.only("job", number)
        self.served_step = max((each[0] for each in batch.members("rows", number) if each), default=-1)
        self.end = end = batch.found.statuses[number]
        self.is_cut_short = self.served_step < (-1 if end.served_step is None else end.served_step)
        if self.is_cut_short:
            error = f"its rows from step {self.served_step + 1:,} on were not recovered; submit it again"
            self.end = structs.replace(
                end, state="failed", error=error, saved_step=self.served_step, confirmed_step=None
            )

    def contents(self, unix_s: float) -> Iterator[Content]:
        assert self.job is not None
        yield Kind.JOB, 0, self.job
        exchange = list(self._batch.members("exchange", self._number))
        if exchange and None not in exchange:
            (_, head), *parts = filter(None, exchange)
            for place, data in parts:
                yield (
                    (Kind.ACCEPTED, 0, data) if place == LAST_SPAN else (Kind.EXCHANGE_PART, place - 1, data)
                )
            yield Kind.EXCHANGE, 0, head
        last_step = -1
        for last_step, block in filter(None, self._batch.members("rows", self._number)):
            yield Kind.ROWS, last_step, block
        if last_step != self.served_step:
            raise contents.unsteady(self._batch.found.batch.id)
        yield Kind.END, 0, msgpack.encode(self.end)
