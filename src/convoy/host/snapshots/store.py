"""The agent's view of the vault. A vault that is down, slow or damaged costs time and raises nothing."""

import asyncio
import logging
import random
import time
from collections.abc import Coroutine, Iterable
from pathlib import Path
from typing import Any, NamedTuple

from convoy.host.owner.config import HostConfig
from convoy.host.snapshots.open_vault import Storage
from convoy.vault import chunks
from convoy.vault.access import discard, in_thread
from convoy.vault.series import WHOLE_BYTES, Series, Version, series_name, sweep
from convoy.vault.share import Share
from convoy.vault.store import VaultDown
from convoy.wire.link.background import Background
from convoy.wire.trust.revocation import Revocation

logger = logging.getLogger(__name__)

KIND = "snapshots"
ORPHAN_AGE_S = 3 * 24 * 3600  # a run that stalls over a weekend keeps its snapshots
_SWEEP_EVERY_S = 3600
_LINK_EFFICIENCY = 0.9
_ROUND_TRIPS_S = 0.25  # the listing, the manifest and the first chunk
_COMPLAIN_EVERY_S = 60


class Fetched(NamedTuple):
    """A snapshot that has been downloaded."""

    step: int
    size_bytes: int  # that came over the link


class Snapshots:
    """Use it on one event loop."""

    def __init__(self, config: HostConfig) -> None:
        self._storage = Storage(config)
        self._small = self._storage.share(weight=1), asyncio.Semaphore(16)
        # Large ones go one at a time, so that the first is usable while the last still waits.
        self._large = self._storage.share(weight=8), asyncio.Semaphore(1)
        self._removals = asyncio.Semaphore(4)
        self._uploads: dict[tuple[str, int], asyncio.Task[bool]] = {}
        self._tasks = Background()
        self._next_sweep_s = time.monotonic() + random.uniform(0, _SWEEP_EVERY_S)
        self._next_complaint_s = 0.0

    async def fetch(
        self, run: str, group: int, at_most_step: int, to: Path, origin: Path | None = None
    ) -> Fetched | None:
        """Writes the newest intact and proven snapshot that is not past `at_most_step` to `to`.

        Chunks that the file `origin` has too are taken from there.
        """
        series = self._series(run, group)
        try:
            for version in await self._versions(series, at_most_step):
                if await self._storage.read(series, version, to, origin):
                    return Fetched(version.step, series.read_bytes)
                logger.warning(
                    "run %r: the snapshot of step %d is damaged, or is not signed by a host of ours",
                    run,
                    version.step,
                )
        except (VaultDown, OSError) as error:
            self._complain(error)
        discard(to)
        return None

    async def newest_step(self, run: str, group: int, at_most_step: int) -> int | None:
        """Of the snapshots that `fetch` would try. 0 if there is none, and None if the vault is down."""
        try:
            versions = await self._versions(self._series(run, group), at_most_step)
        except VaultDown:
            return None
        return versions[0].step if versions else 0

    async def _versions(self, series: Series, at_most_step: int) -> list[Version]:
        async with self._storage.downloads:
            return [version for version in await series.versions() if version.step <= at_most_step]

    async def store(
        self, run: str, group: int, step: int, file: Path, origin: Path | None = None
    ) -> int | None:
        """Uploads a snapshot within the link share, and deletes `file`.

        It gives how many bytes a fetch with this origin will take, or None if the snapshot was not stored.
        Call it only once `step` is saved, as all but the newest two snapshots are deleted. It stores
        nothing while the group is `busy`.
        """
        try:
            if self.busy(run, group):
                return None
            upload = self._uploads[run, group] = self._start(self._upload(run, group, step, file))
            try:
                await asyncio.wait([upload])
            finally:
                upload.cancel()
                del self._uploads[run, group]
            if upload.cancelled() or not upload.result():
                return None
            return await in_thread(lambda: chunks.sealed_bytes(file, without=origin))
        finally:
            discard(file)

    def busy(self, run: str, group: int) -> bool:
        """Whether a snapshot of this group is still waiting or on its way to the vault."""
        return (run, group) in self._uploads

    def transfer_s(self, size_bytes: int) -> float:
        """How long fetching this much should take, if it has the link to itself."""
        return _ROUND_TRIPS_S + size_bytes / (self._storage.link_bytes_s * _LINK_EFFICIENCY)

    def forget(self, run: str, group: int) -> None:
        """Deletes a group's snapshots, whichever host made them. Only for a run that is over."""
        if upload := self._uploads.get((run, group)):
            upload.cancel()
        self._start(self._remove(run, group))

    async def idle(self) -> None:
        """Returns once no upload or deletion is left."""
        await self._tasks.idle()

    def distrust(self, revoked: Iterable[Revocation]) -> None:
        """No snapshot that these hosts signed is loaded any more, whenever it seems to have been made."""
        self._storage.signer.revoked |= frozenset(revoked)

    def close(self) -> None:
        self._tasks.cancel()

    def _series(self, run: str, group: int, share: Share | None = None) -> Series:
        return Series(share or self._storage.vault, KIND, series_name(f"{run}/{group}"), self._storage.signer)

    async def _upload(self, run: str, group: int, step: int, file: Path) -> None:
        share, slots = self._small if (await in_thread(file.stat)).st_size <= WHOLE_BYTES else self._large
        series = self._series(run, group, share)  # for a small state, tidying up sends more than storing it
        async with slots:
            await series.write(step, file, share)
            await series.clean()
        if time.monotonic() > self._next_sweep_s:
            self._next_sweep_s = time.monotonic() + _SWEEP_EVERY_S
            self._start(sweep(self._storage.vault, KIND, ORPHAN_AGE_S, _SWEEP_EVERY_S))

    async def _remove(self, run: str, group: int) -> None:
        async with self._removals:
            await self._series(run, group).remove()

    def _start(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[bool]:
        async def attempt() -> bool:
            try:
                await work
            except (VaultDown, OSError) as error:
                self._complain(error)
                return False
            return True

        task = self._tasks.start(attempt())
        task.add_done_callback(lambda _: work.close())  # if it was cancelled before it began
        return task

    def _complain(self, error: Exception) -> None:
        if time.monotonic() >= self._next_complaint_s:
            self._next_complaint_s = time.monotonic() + _COMPLAIN_EVERY_S
            logger.warning("no snapshots for now, so units recover by replay: %s", error)
