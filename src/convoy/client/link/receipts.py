"""The newest receipt that a client has had from the brokers. See `wire.messages.receipts`."""

from contextlib import suppress

import msgspec

from convoy.wire.messages import receipt_file
from convoy.wire.messages.receipts import Receipt, Receipts, Saved
from convoy.wire.trust.identity import Credentials


def _rank(receipt: Receipt) -> tuple[int, list[tuple[int, int]]]:
    saved = msgspec.msgpack.decode(receipt.saved, type=Saved)
    return saved.overrides, list(saved.positions.values())


class NewestReceipt:
    """Programs that share the credentials share it. Those that cannot write there keep it until they exit."""

    def __init__(self, credentials: Credentials) -> None:
        self._path = receipt_file.path_of(credentials)
        self._kept: list[Receipt] = []

    def shown(self) -> Receipts:
        with suppress(OSError, msgspec.DecodeError):
            self._kept = sorted([*self._kept, *receipt_file.read(self._path).kept], key=_rank)[-1:]
        return Receipts(self._kept)

    def keep(self, receipt: Receipt) -> None:
        if all(_rank(receipt) > _rank(each) for each in self.shown().kept):
            self._kept = [receipt]
            with suppress(OSError):
                receipt_file.write(self._path, Receipts(self._kept))
