"""The brokers' receipts that a host keeps, in memory and over a restart. See `wire.messages.receipts`."""

import asyncio
import contextlib
import logging
from functools import partial
from pathlib import Path

import msgspec

from convoy.vault.access import in_thread
from convoy.wire.messages import receipt_file
from convoy.wire.messages.receipts import MOST_RECEIPTS, Receipt, Receipts
from convoy.wire.trust.identity import Credentials

log = logging.getLogger(__name__)

_WRITE_S, _AGAIN_S = 0.5, 2.0


class KeptReceipts:
    """The newest receipt of each of the latest series."""

    def __init__(self) -> None:
        self.changed = asyncio.Event()
        self.has_gap = False  # until the next receipt, which brokers that may be restored do not give
        self._by_series: dict[int, Receipt] = {}

    def keep(self, receipt: Receipt) -> None:
        self._by_series.pop(receipt.series, None)
        self._by_series[receipt.series] = receipt
        if len(self._by_series) > MOST_RECEIPTS:
            del self._by_series[next(iter(self._by_series))]
        self.has_gap = False
        self.changed.set()

    def all(self) -> Receipts:
        return Receipts(list(self._by_series.values()), self.has_gap)


class ReceiptFile:
    """Keeps them beside the credentials. Dialling without them would vouch for restored brokers."""

    def __init__(self, kept: KeptReceipts, credentials: Credentials, data: Path) -> None:
        self._kept = kept
        self._path = receipt_file.path_of(credentials)
        self._earlier = data / "receipts"  # where releases before 0.5.0 kept them
        self._stale = data / "receipts-stale"  # exists while the file lacks some, as a write has failed
        self._failing = False

    async def load(self) -> None:
        """Returns once the file is read, or is known to be missing or damaged."""
        while True:
            try:
                found = await in_thread(self._read)
            except OSError as error:
                await self._fail("read", error)
            else:
                break
        for receipt in found.kept:
            self._kept.keep(receipt)
        self._kept.has_gap = found.has_gap

    def _read(self) -> Receipts:
        try:
            found = receipt_file.read(self._path)
            found = found if found.kept else receipt_file.read(self._earlier)
        except msgspec.DecodeError:
            log.error("the brokers' receipts in %s are damaged; new ones will replace them", self._path)
            return Receipts([])
        found.has_gap |= self._stale.exists()
        try:
            if found.kept:
                self._write(found)
        except OSError:
            found.has_gap = True  # it may have been so before this start
        return found

    def _write(self, receipts: Receipts) -> None:
        try:
            receipt_file.write(self._path, receipts)
        except OSError:
            with contextlib.suppress(OSError):
                self._stale.touch()  # an empty file fits on most full disks
            raise
        self._stale.unlink(missing_ok=True)

    async def follow(self) -> None:
        """Writes every change, for ever."""
        while await self._kept.changed.wait():
            self._kept.changed.clear()
            try:
                await in_thread(partial(self._write, self._kept.all()))
                self._failing = False
            except OSError as error:
                self._kept.changed.set()
                await self._fail("write", error)
            await asyncio.sleep(_WRITE_S)

    async def _fail(self, verb: str, error: OSError) -> None:
        if not self._failing:
            log.error("cannot %s the brokers' receipts in %s: %s", verb, self._path, error.strerror)
        self._failing = True
        await asyncio.sleep(_AGAIN_S)
