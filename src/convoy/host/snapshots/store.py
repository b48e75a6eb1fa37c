"""The agent's view of the vault. A vault that is down, slow or damaged costs time and raises nothing."""

import asyncio
import logging
import os
import random
import secrets
import shutil
import time
from collections.abc import Coroutine, Iterable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from convoy.host.base.io_interface import StateName
from convoy.host.owner.config import FORMER_CLUSTERS, HostConfig
from convoy.host.snapshots.kept import KeptStates
from convoy.host.snapshots.open_vault import Storage
from convoy.host.snapshots.schedule import LARGE_BYTES
from convoy.vault import chunks
from convoy.vault.access import VaultDown, discard, in_thread
from convoy.vault.series import Series, Version, complete_versions, new_name, series_name, sweep
from convoy.vault.share import Share
from convoy.wire.link.background import Background
from convoy.wire.trust.revocation import Revocation

logger = logging.getLogger(__name__)

KIND = "snapshots"
ORPHAN_AGE_S = 3 * 24 * 3600  # a run that stalls over a weekend keeps its snapshots
_SWEEP_EVERY_S = 3600
_LINK_EFFICIENCY = 0.9
_ROUND_TRIPS_S = 0.25  # the listing, the manifest and the first chunk
_COMPLAIN_EVERY_S = 60
_INHERIT_AGAIN_S = 5
_DELETE_AGAIN_S = 5
_MOST_DELETIONS = 10_000  # that wait. The oldest are left to the sweep for orphans
_MOST_DELTAS = 64  # then a chain gets a new base, as it does once they are half its base's size
_SLIGHT_BYTES = 8 << 10  # a delta up to this size is not built upon, so a chain grows only with real change
_LEAST_BASE_BYTES = 4 << 10  # a delta would be little smaller, with its signature
_CHAIN_IDLE_S = 600
_MOST_KEEPING_BYTES = 2 << 30


class Fetched(NamedTuple):
    """A snapshot that has been downloaded."""

    step: int
    size_bytes: int  # that came over the link


class Stored(NamedTuple):
    """A snapshot that has been uploaded."""

    fetch_bytes: int  # for a copy with the same origin
    is_delta: bool


@dataclass
class _Chain:
    """A group's snapshot that has passed through this host, from which the next is sent as a delta."""

    name: str
    file: Path
    base_bytes: int
    sizes_bytes: list[int]  # of the deltas since that base
    used_s: float
    rebasing: asyncio.Task[bool] | None = None


async def _link(file: Path) -> Path:
    """Another name for it, which outlives the first."""
    name = file.with_name(f"snapshot-{secrets.token_hex(8)}")
    try:
        await in_thread(partial(os.link, file, name))
    except PermissionError:  # the file system has no hard links
        await in_thread(partial(shutil.copyfile, file, name))
    return name


class Snapshots:
    """Use it on one event loop."""

    def __init__(self, config: HostConfig) -> None:
        self._storage = Storage(config)
        self._cluster = ""  # its id, once that has been read
        self._former_clusters = [each.name for each in (config.credentials / FORMER_CLUSTERS).glob("*")]
        self._small = self._storage.share(weight=1), asyncio.Semaphore(16)
        self._large = self._storage.share(weight=8), asyncio.Semaphore(1)
        self._kept = KeptStates(config, self._storage)
        self._keeping: dict[Path, int] = {}  # the sizes of those that wait for their upload
        self._removals = asyncio.Semaphore(4)
        self._uploads: dict[tuple[str, int], asyncio.Task[bool]] = {}
        self._chains: dict[tuple[str, int], _Chain] = {}
        self._tasks = Background()
        self._next_sweep_s = time.monotonic() + random.uniform(0, _SWEEP_EVERY_S)
        self._next_complaint_s = self._next_deletion_s = 0.0
        self.to_delete: dict[tuple[str, int], None] = {}  # forgotten runs and groups that the vault may have
        self._has_failed_deletions = False
        self._inheriting: asyncio.Task[None] | None = None

    async def fetch(
        self, run: str, group: int, at_most_step: int, to: Path, origin: Path | None = None
    ) -> Fetched | None:
        """Writes the newest intact and proven snapshot that is not past `at_most_step` to `to`.

        Chunks that the file `origin` has too are taken from there.
        """
        try:
            await self._storage.inherited()
            tried = set()
            series, versions = await self._versions(run, group, at_most_step)
            for version in versions:
                if version.key in tried:
                    continue
                tried.add(version.key)
                if await self._storage.read(series, version, to, origin):
                    base_bytes = series.read_bytes
                    if reached := await series.read_deltas(version, to, self._storage.downloads):
                        if not self.busy(run, group):
                            count = len(reached.deltas)
                            sizes_bytes = [(series.read_bytes - base_bytes) // max(count, 1)] * count
                            await self._hold((run, group), reached.name, to, base_bytes, sizes_bytes)
                        return Fetched(reached.step, series.read_bytes)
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
            _, versions = await self._versions(run, group, at_most_step)
        except (VaultDown, OSError):
            return None
        return versions[0].step if versions else 0

    async def _versions(self, run: str, group: int, at_most_step: int) -> tuple[Series, list[Version]]:
        async with self._storage.downloads:
            for series in await self._series(run, group), self._old_series(run, group):
                if versions := [each for each in await series.versions() if each.step <= at_most_step]:
                    break
        return series, versions

    async def store(
        self, run: str, group: int, step: int, file: Path, origin: Path | None = None
    ) -> Stored | None:
        """Uploads a snapshot within the link share, and deletes `file`.

        It gives None if the snapshot was not stored.
        Call it only once `step` is saved, as all but the newest two snapshots are deleted. It stores
        nothing while the group is `busy`.
        """
        stored: list[Stored] = []
        try:
            if self.busy(run, group):
                return None
            upload = self._uploads[run, group] = self._start(
                self._upload(run, group, step, file, origin, stored)
            )
            try:
                await asyncio.wait([upload])
            finally:
                upload.cancel()
                del self._uploads[run, group]
            return None if upload.cancelled() or not upload.result() else stored[0]
        finally:
            discard(file)

    def keep(self, name: StateName, file: Path, models: set[str]) -> None:
        """Uploads a state for later runs, unless too many wait on the disk for that. It deletes `file`."""

        async def upload() -> None:
            size_bytes = (await in_thread(file.stat)).st_size
            if self._keeping and sum(self._keeping.values()) + size_bytes > _MOST_KEEPING_BYTES:
                raise OSError("states to keep come faster than they can be uploaded")
            self._keeping[file] = size_bytes
            await self._kept.announce(name)
            share, slots = self._large if size_bytes > LARGE_BYTES else self._small
            announcing = self._start(self._kept.keep_announcing(name))
            try:
                async with slots:
                    await self._kept.store(name, file, models, share)
            finally:
                announcing.cancel()

        def forget_file(_: object) -> None:
            self._keeping.pop(file, None)
            discard(file)

        self._start(upload()).add_done_callback(forget_file)

    async def fetch_kept(self, name: StateName, patience_s: float, to: Path) -> Fetched | None:
        try:
            if (size_bytes := await self._kept.fetch(name, patience_s, to)) is not None:
                return Fetched(name.step, size_bytes)
        except (VaultDown, OSError) as error:
            self._complain(error)
        discard(to)
        return None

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
        self._drop_chain((run, group))
        self.to_delete[run, group] = None
        if len(self.to_delete) > _MOST_DELETIONS:
            del self.to_delete[next(iter(self.to_delete))]
        self._start(self._remove(run, group))

    async def idle(self) -> None:
        """Returns once no upload or deletion is left."""
        await self._tasks.idle()

    def distrust(self, revoked: Iterable[Revocation]) -> None:
        """No snapshot that these hosts signed is loaded any more, whenever it seems to have been made."""
        self._storage.signer.revoked |= frozenset(revoked)

    def close(self) -> None:
        self._tasks.cancel()
        if self._inheriting:
            self._inheriting.cancel()
        for key in list(self._chains):
            self._drop_chain(key)

    async def _series(self, run: str, group: int, share: Share | None = None, cluster: str = "") -> Series:
        """A recovered cluster has the same runs, and perhaps the same vault. Raises OSError."""
        signer = self._storage.signer
        self._cluster = self._cluster or await in_thread(lambda: signer.cluster)
        name = series_name(f"{cluster or self._cluster}/{run}/{group}")
        return Series(share or self._storage.vault, KIND, name, signer)

    def _old_series(self, run: str, group: int) -> Series:
        """As releases up to 0.7.0 named it."""
        return Series(self._storage.vault, KIND, series_name(f"{run}/{group}"), self._storage.signer)

    async def _hold(
        self, key: tuple[str, int], name: str, file: Path, base_bytes: int, sizes_bytes: list[int]
    ) -> None:
        """Begins a chain. A group that has left this host loses its own at a later call."""
        now_s = time.monotonic()
        for each in [
            key,
            *(at for at, chain in self._chains.items() if chain.used_s < now_s - _CHAIN_IDLE_S),
        ]:
            self._drop_chain(each)
        if base_bytes > _LEAST_BASE_BYTES:
            self._chains[key] = _Chain(name, await _link(file), base_bytes, sizes_bytes, now_s)

    def _drop_chain(self, key: tuple[str, int]) -> None:
        if chain := self._chains.pop(key, None):
            discard(chain.file)
            if chain.rebasing:
                chain.rebasing.cancel()

    async def _extend(
        self, chain: _Chain, series: Series, share: Share, step: int, file: Path, origin: Path | None
    ) -> Stored | None:
        """None if no delta would do. One waits for no other upload, but has the same share."""
        listing, name = await series.listing(), new_name(step)
        before = next((each for each in complete_versions(listing) if each.name == chain.name), None)
        if before is None or before.step >= step or len(before.deltas) >= 2 * _MOST_DELTAS:
            return None
        delta = await series.write_delta(name, file, chain.name, chain.file, share, chain.base_bytes // 4)
        if delta is None:
            return None
        chain.used_s = time.monotonic()
        chain.sizes_bytes = chain.sizes_bytes[-len(before.deltas) :] if before.deltas else []
        stored = Stored(chain.base_bytes + sum(chain.sizes_bytes) + delta.size_bytes, True)
        if delta.size_bytes <= _SLIGHT_BYTES:
            await series.clean([*listing, delta])
            return stored
        old, chain.file = chain.file, await _link(file)
        discard(old)
        chain.name, chain.sizes_bytes = name, [*chain.sizes_bytes, delta.size_bytes]
        is_long = len(chain.sizes_bytes) >= _MOST_DELTAS or sum(chain.sizes_bytes) > chain.base_bytes // 2
        if is_long and (chain.rebasing is None or chain.rebasing.done()):
            base = await _link(file)
            chain.rebasing = self._start(self._rebase(chain, series, step, name, base, origin))
            chain.rebasing.add_done_callback(lambda _: discard(base))
        await series.clean()
        return stored

    async def _rebase(
        self, chain: _Chain, series: Series, step: int, name: str, file: Path, origin: Path | None
    ) -> None:
        """Deltas go on meanwhile, so the newest snapshot does not age."""
        share, slots = self._large
        async with slots:
            await series.write(step, file, share, name)
        chain.base_bytes = await in_thread(partial(chunks.sealed_bytes, file, origin))

    async def _upload(
        self, run: str, group: int, step: int, file: Path, origin: Path | None, stored: list[Stored]
    ) -> None:
        is_large = (await in_thread(file.stat)).st_size > LARGE_BYTES
        share, slots = self._large if is_large else self._small
        if self._large[1].locked():  # the host then has a large share, in which small states go first
            share = self._large[0]
        # For a small state, tidying up sends more than storing it.
        series = await self._series(run, group, share)
        chain = self._chains.get((run, group))
        if chain and (extended := await self._extend(chain, series, share, step, file, origin)):
            stored.append(extended)
        else:
            self._drop_chain((run, group))
            async with slots:
                await series.write(step, file, share, name := new_name(step))
            stored.append(Stored(await in_thread(partial(chunks.sealed_bytes, file, origin)), False))
            await self._hold((run, group), name, file, stored[0].fetch_bytes, [])
            await series.clean()
        self.tend(0.0)

    def inherit(self) -> None:
        """Call it at the start, so that an upgraded host trusts nothing that is put in the vault later."""

        async def insist() -> None:
            while True:
                with suppress(VaultDown, OSError):
                    await self._storage.inherited()  # again, as the vault may be mounted late
                await asyncio.sleep(_INHERIT_AGAIN_S)

        self._inheriting = asyncio.create_task(insist())

    def tend(self, late_s: float = _SWEEP_EVERY_S) -> None:
        """Sweeps orphans away, if that has been due for so long. A host that uploads nothing must too.

        It also tries failed deletions again.
        """
        if self._has_failed_deletions and time.monotonic() >= self._next_deletion_s:
            self._has_failed_deletions, self._next_deletion_s = False, time.monotonic() + _DELETE_AGAIN_S
            self._start(self._remove_rest())
        if self._kept.take_due_sweep():
            self._start(self._kept.sweep())
        if time.monotonic() > self._next_sweep_s + late_s:
            self._next_sweep_s = time.monotonic() + _SWEEP_EVERY_S
            self._start(sweep(self._storage.vault, KIND, ORPHAN_AGE_S, _SWEEP_EVERY_S))

    async def _remove(self, run: str, group: int) -> None:
        async with self._removals:
            try:
                for cluster in "", *self._former_clusters:
                    await (await self._series(run, group, cluster=cluster)).remove()
                if await (old := self._old_series(run, group)).is_of_own_cluster():
                    await old.remove()
            except VaultDown:
                self._has_failed_deletions = True
                raise
        self.to_delete.pop((run, group), None)

    async def _remove_rest(self) -> None:
        """It stops at a failure. The order is random, so that one that always fails holds up no other."""
        for key in random.sample(list(self.to_delete), len(self.to_delete)):
            if key in self.to_delete:
                await self._remove(*key)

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
