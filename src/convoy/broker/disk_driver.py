"""Runs the logs under asyncio: their clock, and group commits in a thread of their own."""

import asyncio
import logging
import secrets
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from convoy.broker.disk import Disk
from convoy.broker.witness import Witness
from convoy.log.engine import TICK_S
from convoy.log.logs import Events, Logs
from convoy.log.messages import Envelope
from convoy.log.model import Batch

WRITE_AGAIN_S = 1.0

logger = logging.getLogger(__name__)


class DiskDriver:
    """A broker's `logs`, on a real disk. They work while `run` does."""

    def __init__(
        self,
        name: str,
        data: Path,
        witness: Path | None,
        send: Callable[[str, Envelope], None],
        events: Events,
    ) -> None:
        self.trouble: str | None = None  # why the disk takes no writes just now
        self._disk = Disk(name, data, Witness(witness, name) if witness else None)
        try:
            stored = self._disk.open()
        except BaseException:
            self._disk.close()
            raise
        self._thread = ThreadPoolExecutor(1, "disk")
        self._woken = asyncio.Event()
        self._batches: asyncio.Queue[Batch] = asyncio.Queue(1)
        self.logs = Logs(name, stored, self._disk, send, events, self._woken.set, secrets.randbits(128))

    async def run(self) -> None:
        """Runs until it is cancelled, or raises `Damaged`."""
        tasks = [asyncio.create_task(job()) for job in (self._tick, self._flush, self._write)]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()

    def close(self) -> None:
        """Call it once `run` has been cancelled."""
        self._thread.shutdown()
        self._disk.close()

    def free_bytes(self) -> int:
        return self._disk.free_bytes()

    async def _tick(self) -> None:
        while self._disk.damage is None:
            self.logs.tick(time.monotonic())
            await asyncio.sleep(TICK_S)
        raise self._disk.damage

    async def _flush(self) -> None:
        while await self._woken.wait():
            self._woken.clear()
            self.logs.flush()
            if batch := self.logs.take_batch():
                self._batches.put_nowait(batch)
            await asyncio.sleep(0)

    async def _write(self) -> None:
        while True:
            if self._disk.litter and self._batches.empty():
                await self._commit(Batch([], {}, None))
            else:
                await self._commit(await self._batches.get())
                self.logs.written()

    async def _commit(self, batch: Batch) -> None:
        while True:
            try:
                await asyncio.get_running_loop().run_in_executor(self._thread, self._disk.commit, batch)
            except OSError as error:
                if self.trouble is None:
                    logger.error("the disk takes no writes, so this replica stops until it does: %s", error)
                self.trouble = str(error)
                self.logs.write_failed()
                await asyncio.sleep(WRITE_AGAIN_S)
            else:
                self.trouble = None
                return
