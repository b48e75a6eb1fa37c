"""A host's dealings with the vault over builds: what it deposits, what it fetches, and when."""

import contextlib
import logging
import tempfile
from collections.abc import Awaitable, Callable, Collection, Hashable, Iterable, Mapping
from functools import partial
from pathlib import Path
from typing import NamedTuple

from convoy.host.models import vault_builds
from convoy.host.models.pins import Key, Pinned
from convoy.host.models.schedule import FIRST_RETRY_S, Schedule
from convoy.host.models.vault_builds import VaultBuilds
from convoy.host.owner.config import HostConfig
from convoy.text import printable
from convoy.vault.access import VaultDown, discard, in_thread
from convoy.wire.link.background import Background
from convoy.wire.messages.access_policy import Terms

logger = logging.getLogger(__name__)

_CHECK_PINNED_EVERY_S = 60  # that the vault still has a build
_CHECK_OTHERS_EVERY_S = 600
_LONGEST_RETRY_S = 30
_FETCHES_AT_ONCE = 4

TakeIn = Callable[[Key, tuple[Terms, ...] | None, Path], Awaitable[bool]]
"""Prepares a fetched build, with the terms that the vault has for it. False if it could not."""


class Build(NamedTuple):
    """A build that this host has and needs."""

    key: Key
    fmu: Path
    terms: tuple[Terms, ...] | None
    is_current: bool
    is_open: bool  # to any customer


class VaultSync:
    """Call `tend` every few seconds. All its work is in the background, and what fails is tried again."""

    def __init__(self, config: HostConfig, pinned: Pinned, take_in: TakeIn) -> None:
        self._data = config.data
        self._builds = VaultBuilds(config)
        self._pinned = pinned
        self._take_in = take_in
        self._schedule = Schedule()
        self._tasks = Background()
        self._busy: set[Hashable] = set()
        self._stock: list[Build] = []
        self._marked: dict[Key, tuple[Terms, ...] | None] = {}
        self._fetching: set[Key] = set()

    def tend(self, stock: Iterable[Build], lacking: Mapping[Key, Path]) -> None:
        """`lacking` are the pinned builds that this host should have, with the owner's file of each model."""
        self._stock = sorted(stock, key=lambda each: each.key not in self._pinned.builds)
        self._start("mark", self._mark)
        self._start("deposit", self._deposit)
        if self._pinned.is_complete:
            self._start("expire", self._expire, vault_builds.EXPIRE_EVERY_S)
        for key, own in lacking.items():
            fetch = partial(self._fetch, key, own)
            if len(self._fetching) < _FETCHES_AT_ONCE and self._start(key, fetch, FIRST_RETRY_S):
                self._fetching.add(key)

    def close(self) -> None:
        self._tasks.cancel()

    def _start(self, name: Hashable, work: Callable[[], Awaitable[None]], every_s: float = 0.0) -> bool:
        async def attempt() -> None:
            try:
                await work()
                self._schedule.done(name, every_s)
            except (VaultDown, OSError) as error:
                logger.debug("work on the vault's builds must wait: %s", error)
                self._schedule.failed(name, _LONGEST_RETRY_S)
            finally:
                self._busy.remove(name)

        if name in self._busy or not self._schedule.is_due(name):
            return False
        self._busy.add(name)
        self._tasks.start(attempt())
        return True

    async def _mark(self) -> None:
        self._marked = {each.key: self._marked.get(each.key) for each in self._stock}
        for key, _, terms, *_ in self._stock:
            if terms and (terms != self._marked.get(key) or self._schedule.is_due(("mark", key))):
                await self._builds.mark(*key, terms)
                self._marked[key] = terms
                self._schedule.done(("mark", key), vault_builds.MARK_EVERY_S)

    async def _deposit(self) -> None:
        """A run may be accepted while every host is down, so an open build cannot wait to be pinned."""
        while due := next((each for each in self._stock if self._is_due(each)), None):
            work, pinned = self._deposit_of(due), due.key in self._pinned.builds
            try:
                if await self._keep(due):
                    self._schedule.done(work, _CHECK_PINNED_EVERY_S if pinned else _CHECK_OTHERS_EVERY_S)
                    continue
            except (VaultDown, OSError) as error:
                if pinned:
                    logger.warning("%s cannot be copied to the vault yet: %s", _named(due.key), error)
            self._schedule.failed(work, _LONGEST_RETRY_S)

    def _deposit_of(self, stock: Build) -> Hashable:
        """It is due afresh once a run pins the build, and once the owner replaces it."""
        return "deposit", stock.key, stock.is_current, stock.key in self._pinned.builds

    def _is_due(self, stock: Build) -> bool:
        wanted = stock.is_open or stock.key in self._pinned.builds
        return wanted and self._schedule.is_due(self._deposit_of(stock))

    async def _keep(self, stock: Build) -> bool:
        """Only a replaced build is read back, as the owner's file cannot stand in for a damaged copy."""
        if stock.is_current:
            return await self._builds.keep(*stock.key, stock.fmu)
        scratch = await self._scratch()
        try:
            return await self._builds.keep(*stock.key, stock.fmu, scratch)
        finally:
            discard(scratch.parent)

    async def _scratch(self) -> Path:
        return Path(
            await in_thread(partial(tempfile.mkdtemp, prefix="adopted-", dir=self._data)), "model.fmu"
        )

    async def _fetch(self, key: Key, own: Path) -> None:
        fmu = None
        try:
            with contextlib.suppress(OSError):
                if await in_thread(partial(vault_builds.sha256_of, own)) == key[1]:
                    return  # it is on its way in from the folder
            fmu = await self._scratch()
            if not await self._builds.fetch(*key, fmu):
                raise VaultDown(
                    "the vault has no intact copy under this vault_secret; "
                    "put its file back into the folder of models"
                )
            if not await self._take_in(key, await self._builds.terms(*key), fmu):
                raise OSError("it could not be prepared")
        except (VaultDown, OSError) as error:
            logger.warning("a run needs %s, which this host lacks: %s", _named(key), error)
            raise
        finally:
            self._fetching.discard(key)
            if fmu:
                discard(fmu.parent)

    async def _expire(self) -> None:
        def needed() -> Collection[Key] | None:
            own = (each.key for each in self._stock)
            return {*own, *self._pinned.builds} if self._pinned.is_complete else None

        await self._builds.expire(needed)


def _named(key: Key) -> str:
    return f"version {key[1][:12]} of {printable(key[0])}"
