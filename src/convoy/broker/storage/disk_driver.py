"""Runs the logs under asyncio: their clock, and group commits in a thread of their own."""

import asyncio
import logging
import secrets
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from convoy.broker.storage.commit_count import CommitCount
from convoy.broker.storage.disk_reserve import NO_ROOM, Reserve
from convoy.broker.storage.sqlite_store import Disk
from convoy.broker.storage.witness import Witness
from convoy.log.engine import TICK_S
from convoy.log.logs import Events, Logs
from convoy.log.messages import Envelope
from convoy.log.model import Batch

WRITE_AGAIN_S = 1.0
# A commit and the frames that follow it cost about the same for one run as for many. So they are spaced out,
# but only after more in a row than a lone run needs.
_COMMIT_GAP_S, _BURST_COMMITS = 0.025, 20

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
        credentials: Path | None = None,
        has_run: bool = False,
        cluster: str = "",
        is_recovered: bool = False,
    ) -> None:
        """What must outlive a restore of `data` is kept in the folder `credentials`."""
        count = CommitCount(credentials, least=int(has_run)) if credentials else None
        self._name = name
        self._error: OSError | None = None  # why the disk takes no writes just now
        self._said_full = False
        owner = f"{name}-{cluster}" if is_recovered else name  # the old cluster's witness may still be there
        self._disk = Disk(
            name, data, Witness(witness, owner) if witness else None, count, cluster, is_recovered
        )
        try:
            stored = self._disk.open()
            self._reserve = Reserve(data)
        except BaseException:
            self._disk.close()
            raise
        self._thread = ThreadPoolExecutor(1, "disk")
        self._woken = asyncio.Event()
        self._is_gathering = False  # changes, for a commit that is not due yet
        self._batches: asyncio.Queue[Batch] = asyncio.Queue(1)
        self.logs = Logs(name, stored, self._disk, send, events, self._woken.set, secrets.randbits(128))

    async def run(self) -> None:
        """Runs until it is cancelled, or raises `Damaged`: the store must be closed and opened again."""
        tasks = [
            asyncio.create_task(job()) for job in (self._tick, self._flush, self._write, self._keep_reserve)
        ]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()

    def close(self) -> None:
        """Call it once `run` has been cancelled."""
        self._thread.shutdown()
        self._reserve.close()
        self._disk.close()

    @property
    def trouble(self) -> str | None:
        """Why this broker holds no more steps just now."""
        if self._name not in self.logs.alive():
            return str(self._error or "the disk hangs")
        return "the disk is full" if self.logs.is_full() else None

    @property
    def lacks_room(self) -> bool:
        """Whether deleting runs would help. The logs count as full after any failed write, too."""
        return self._error.errno in NO_ROOM if self._error else self._said_full

    def free_bytes(self) -> int:
        with suppress(OSError):
            return max(self._room_bytes(), 0)
        return 0

    def _room_bytes(self) -> int:
        return self._reserve.room_bytes(self._disk.unused_bytes())

    def _review_room(self) -> None:
        full = self.logs.is_full()
        with suppress(OSError):  # a disk that cannot be read fails its next write too
            least_bytes = self._reserve.size_bytes // 2 if full else 0
            # Asking the store is dear, and needless while the disk has room enough without its unused pages.
            full = self._reserve.room_bytes(0) < least_bytes and self._room_bytes() < least_bytes
        # Any failed write gives up the reserve, which then leaves no room though the disk may have plenty.
        is_shown = full and (self._reserve.held or self._reserve.lacks_room)
        if is_shown and not self._said_full:
            logger.error("the disk is full, so this broker holds no more steps until some runs are deleted")
        self._said_full = full and (is_shown or self._said_full)
        self.logs.set_full(full)

    async def _keep_reserve(self) -> None:
        while True:
            await asyncio.sleep(WRITE_AGAIN_S)
            if not (self._reserve.held or self._error):
                await asyncio.get_running_loop().run_in_executor(self._thread, self._reserve.take)

    async def _tick(self) -> None:
        while self._disk.damage is None:
            self._review_room()
            self.logs.tick(time.monotonic())
            await asyncio.sleep(TICK_S)
        raise self._disk.damage

    async def _flush(self) -> None:
        while await self._woken.wait():
            self._woken.clear()
            self.logs.flush()
            if not self._is_gathering and (batch := self.logs.take_batch()):
                self._batches.put_nowait(batch)
            await asyncio.sleep(0)

    async def _write(self) -> None:
        due_s = 0.0
        while True:
            if self._disk.litter and self._batches.empty():
                await self._commit(self.logs.own_batch())
                self.logs.note_own_commit()
            else:
                await self._commit(await self._batches.get())
                self.logs.written()
                now_s = time.monotonic()
                due_s = max(due_s, now_s - _BURST_COMMITS * _COMMIT_GAP_S) + _COMMIT_GAP_S
                if due_s > now_s:
                    self._is_gathering = True
                    await asyncio.sleep(due_s - now_s)
                    self._is_gathering = False
                    self._woken.set()

    async def _commit(self, batch: Batch) -> None:
        while True:
            try:
                await asyncio.get_running_loop().run_in_executor(self._thread, self._disk.commit, batch)
            except OSError as error:
                if self._reserve.held:
                    self._reserve.release()
                    self._review_room()
                    continue
                if self._error is None:
                    logger.error("the disk takes no writes, so this replica stops until it does: %s", error)
                self._error = error
                self.logs.write_failed()
                await asyncio.sleep(WRITE_AGAIN_S)
            else:
                self._error = None
                return
