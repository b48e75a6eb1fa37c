"""The brokers' receipts that a host keeps, in memory and over a restart. See `wire.receipts`."""

from contextlib import suppress
from pathlib import Path

import msgspec

from convoy.wire.identity import write_secret
from convoy.wire.receipts import MOST_RECEIPTS, Receipt, Receipts

_FILE = "receipts"


class KeptReceipts:
    """The newest receipt of each of the latest series."""

    def __init__(self) -> None:
        self.changed = False
        self._by_series: dict[int, Receipt] = {}

    def keep(self, receipt: Receipt) -> None:
        self._by_series.pop(receipt.series, None)
        self._by_series[receipt.series] = receipt
        if len(self._by_series) > MOST_RECEIPTS:
            del self._by_series[next(iter(self._by_series))]
        self.changed = True

    def all(self) -> Receipts:
        return Receipts(list(self._by_series.values()))


def read(data: Path) -> list[Receipt]:
    """None from a missing or damaged file: the other hosts have theirs."""
    with suppress(OSError, msgspec.DecodeError):
        return msgspec.msgpack.decode((data / _FILE).read_bytes(), type=Receipts).kept
    return []


def write(data: Path, receipts: Receipts) -> None:
    with suppress(OSError):
        write_secret(data / _FILE, msgspec.msgpack.encode(receipts))
