"""Which heads a start must read, and the shelves that stand for all others. See `log.shelves`.

These are rows of the store's table `broker`:

    logs                  how many heads the store has
    index                 the stamp of the last commit that kept the rows below up to date
    index awake LOG       the log is on no shelf
    index shelves NAME N  the shelves of that section

A store whose rows do not add up is read whole, and gets new ones. So does one that an older release wrote.
"""

from collections.abc import Iterable
from typing import Self

from msgspec import msgpack

from convoy.log.model import Batch, Section, Shelf

ROWS = "index *"
_AWAKE, _SHELVES = "index awake ", "index shelves "
_decode_shelves = msgpack.Decoder(tuple[Shelf, ...]).decode


def _count(shelves: Iterable[Shelf]) -> int:
    return sum(shelf.bits.bit_count() for shelf in shelves)


class HeadIndex:
    """The index as of the last commit. It does no I/O."""

    def __init__(self, awake: Iterable[str] = ()) -> None:
        self.awake = set(awake)
        self.shelves: dict[Section, tuple[Shelf, ...]] = {}
        self.is_stored = False
        self._count = len(self.awake)

    @classmethod
    def read(cls, rows: dict[str, bytes]) -> Self | None:
        """From the table's intact rows. None unless they are current and complete."""
        if "index" not in rows or rows["index"] != rows.get("stamp"):
            return None
        index = cls(name.removeprefix(_AWAKE) for name in rows if name.startswith(_AWAKE))
        for shelves in (_decode_shelves(data) for name, data in rows.items() if name.startswith(_SHELVES)):
            index.shelves[shelves[0].family, shelves[0].first] = shelves
            index._count += _count(shelves)
        index.is_stored = True
        return index if index.is_complete(rows) else None

    def is_complete(self, rows: dict[str, bytes]) -> bool:
        """Whether it has as many logs as the store should."""
        return rows.get("logs") == b"%d" % self._count

    def changes(self, batch: Batch, stamp: bytes) -> tuple[dict[str, bytes], list[str]]:
        """The rows to put with the batch, and those to remove. Unless it `is_stored`, all old ones go."""
        woken, gone, count = self._effects(batch)
        listed = woken if self.is_stored else (self.awake | woken) - gone
        rows = {"logs": b"%d" % count, "index": stamp} | {_AWAKE + log: b"1" for log in listed}
        dropped = [_AWAKE + log for log in gone]
        for (family, first), shelves in batch.shelves.items():
            if shelves:
                rows[f"{_SHELVES}{family} {first}"] = msgpack.encode(shelves)
            else:
                dropped.append(f"{_SHELVES}{family} {first}")
        return rows, dropped

    def committed(self, batch: Batch) -> None:
        woken, gone, self._count = self._effects(batch)
        self.awake |= woken
        self.awake -= gone
        for section, shelves in batch.shelves.items():
            self.shelves[section] = shelves
            if not shelves:
                del self.shelves[section]
        self.is_stored = True

    def _effects(self, batch: Batch) -> tuple[set[str], set[str], int]:
        """The logs that become awake, those that cease to be, and how many logs there are then."""
        woken = {log for log, head in batch.heads.items() if head and log not in self.awake}
        gone = self.awake.intersection([*batch.shelved, *(log for log, h in batch.heads.items() if not h)])
        shelved = sum(_count(new) - _count(self.shelves.get(at, ())) for at, new in batch.shelves.items())
        return woken, gone, self._count + len(woken) - len(gone) + shelved
