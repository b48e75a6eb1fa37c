"""What one surviving replica of a log is good for, when no majority is left to say what was saved.

All its records count, also the last few that it does not know to be saved. A master appended each of them,
and would have saved them had it lived, so they are a history that the run could have had. Clients may even
have seen them, since a replica is the last to hear that its records are saved.
"""

from bisect import bisect_left
from collections.abc import Callable, Iterator

from msgspec import msgpack

from convoy.log.model import FIRST_USER_KIND, Head, Record
from convoy.master.runlog import RunLog, confirmed_step, saved_places
from convoy.wire.formats import blocks
from convoy.wire.formats.records import Kind
from convoy.wire.messages.status import RunStatus

Content = tuple[int, int, bytes]
"""A record's kind, mark and data."""

_RESULT = Kind.JOB, Kind.ROWS, Kind.END  # all that a reader needs of a run that has ended


def placeless(log: RunLog, unix_s: float) -> bytes:
    """The PLACES record of a run that has given up its copies, so that its next master places it afresh."""
    record = saved_places(log)
    if record.paused_at is None:
        record.paused_at = unix_s
    return msgpack.encode(record)


class LogCopy:
    """The usable records of one replica of a run's log, or a table's. It reads them all, and keeps none.

    Damage ends the copy, unless the run has ended and its result is whole without the damaged records.
    """

    def __init__(self, head: Head, read: Callable[[int], Record | None]) -> None:
        """`read` takes an index, and gives None for a damaged record."""
        self._read = read
        self._places: dict[int, list[tuple[int, int]]] = {}  # by kind: each record's mark and index
        own = {head.rest, *(first for _, first in head.epochs), *(index for index, _ in head.members)}
        damaged, next_step = [], 0
        for index in range(1, (head.end or head.length) + 1):
            if (record := read(index)) is None:
                damaged += [index] * (index not in own)
            elif record.kind >= FIRST_USER_KIND:
                if record.kind == Kind.ROWS:
                    if damaged and blocks.steps(record.data).start != next_step:
                        continue
                    next_step = record.mark + 1
                self._places.setdefault(record.kind, []).append((record.mark, index))
        self.is_cut_short = False
        if damaged and (end := self.end) and (end.served_step or 0) < next_step:
            self._places = {kind: self._places.get(kind, []) for kind in _RESULT}
        elif damaged:
            self.is_cut_short = True
            for places in self._places.values():
                places[:] = [(mark, index) for mark, index in places if index < damaged[0]]

    @property
    def job(self) -> bytes | None:
        """For a table or a part of a batch's waiting jobs, its only record."""
        last = self.last(Kind.JOB)
        return last and last[1]

    @property
    def end(self) -> RunStatus | None:
        last = self.last(Kind.END)
        return msgpack.decode(last[1], type=RunStatus) if last and last[1] else None

    @property
    def served_step(self) -> int:
        """The last row that a broker would serve from it, or -1."""
        rows, limit = self._places.get(Kind.ROWS), confirmed_step(self)
        last_step = rows[-1][0] if rows else -1
        return last_step if limit is None else min(limit, last_step)

    def contents(self, unix_s: float) -> Iterator[Content]:
        """The records of a run's new log."""
        places = ((index, kind, mark) for kind, each in self._places.items() for mark, index in each)
        for index, kind, mark in sorted(places):
            yield kind, mark, self._data(index)
        if not self._places.get(Kind.END) and any(map(self._places.get, (Kind.PLACES, Kind.ROWS))):
            yield Kind.PLACES, 0, placeless(self, unix_s)

    def _data(self, index: int) -> bytes:
        if (record := self._read(index)) is None:
            raise OSError("a record that was intact a moment ago cannot be read now")
        return record.data

    # As a RunLog

    def last(self, kind: int) -> tuple[int, bytes] | None:
        places = self._places.get(kind)
        return (places[-1][0], self._data(places[-1][1])) if places else None

    def read(self, kind: int, from_mark: int, limit_bytes: int) -> list[tuple[int, bytes]]:
        places = self._places.get(kind, [])
        first = bisect_left(places, (from_mark, 0))
        return [(mark, self._data(index)) for mark, index in places[first : first + 1]]

    def append(self, kind: int, mark: int, data: bytes) -> int:
        raise TypeError("a surviving copy is only read")
