"""The states that a supplier keeps for later runs. Like any snapshot, one that is missing only costs time.

Each is a series of one version, whose name begins with its customer's. No other customer's run can name it.
States go once they are older than `kept_days`. Beyond a customer's `kept_bytes` the oldest go sooner, and
first those that nobody asked for, which last a day at most. Marks beside a state name its host and models, so
that `images = false` finds it.
"""

import asyncio
import secrets
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote, unquote

from msgspec import Struct

from convoy.host.base.io_interface import StateName
from convoy.host.owner.config import HostConfig
from convoy.host.snapshots.open_vault import Storage
from convoy.objects.store import Entry
from convoy.scenario.model.interface import DAY_S
from convoy.vault.access import VaultDown
from convoy.vault.series import Series, complete_versions, series_name
from convoy.vault.share import Share

KIND = "kept"
FOLDERS = KIND, f"{KIND}-chunks"
_UNASKED_S = DAY_S
_POLL_S, _LONGEST_POLL_S = 0.1, 2.0
_ANNOUNCING_S = 1.0
_RENEW_S = 2.0  # a host renews its announcement so often until the upload has ended...
_SILENT_S = 6.0  # ...so after this long it is dead
_STALLED_S = 10.0  # an upload that has added nothing for so long is given up
_SWEEP_EVERY_S = 3600.0
_LEAST_GAP_S, _SWEEP_SHARE = 2.0, 0.02  # after an upload, sweeps take at most this share of the time


class _State(NamedTuple):
    """One that the vault has, or some of it. They sort in the order in which they make room."""

    is_asked_for: bool
    modified_s: float
    size_bytes: int
    keys: list[str]


class KeptUsage(Struct):
    """What the vault holds for one customer."""

    customer: str
    states: int
    size_bytes: int


def _folder(name: StateName) -> str:
    words = quote(name.customer, safe=""), series_name(f"{name.copy}/{name.step}")
    return "+".join([*words, "asked" if name.is_asked_for else "unasked"])


def _by_customer(listing: Sequence[Entry]) -> dict[str, list[_State]]:
    series, found = defaultdict(list), defaultdict(list)
    for entry in listing:
        series[entry.key.split("/")[1]].append(entry)
    for name, entries in sorted(series.items()):
        customer, *_, kind = name.split("+")
        sizes = max(each.modified_s for each in entries), sum(each.size_bytes for each in entries)
        found[unquote(customer)].append(_State(kind != "unasked", *sizes, [each.key for each in entries]))
    return found


def usage(listing: Sequence[Entry]) -> list[KeptUsage]:
    """From a listing of the FOLDERS."""
    by_customer = _by_customer(listing).items()
    return [KeptUsage(name, len(own), sum(each.size_bytes for each in own)) for name, own in by_customer]


class KeptStates:
    """Its coroutines raise VaultDown, and OSError for a local file."""

    def __init__(self, config: HostConfig, storage: Storage) -> None:
        self._config, self._storage = config, storage
        self._every_s = min(_SWEEP_EVERY_S, max(config.kept_days * DAY_S / 2, _LEAST_GAP_S))
        self._every_s = self._every_s if config.kept_days else _SWEEP_EVERY_S
        self._rested_s = self._due_s = time.monotonic() + _LEAST_GAP_S  # its owner may have lowered a limit
        self._mark_start = f"of-{series_name(config.name)}-"
        self._swept_under = self._bars()

    def _mark(self, model: str) -> str:
        return self._mark_start + series_name(model)

    def _bars(self) -> dict[str | None, bool | None]:
        """What the policy says of `images`: by model, and under None for all others."""
        said = ((model, own.images) for model, own in self._config.policy.items() if own.images is not None)
        return {None: self._config.defaults.images, **dict(said)}

    def _barred(self, states: list[_State]) -> list[_State]:
        """This host's, of the models that may have no images."""
        allows = {model and self._mark(model): images is not False for model, images in self._bars().items()}

        def is_barred(mark: str) -> bool:
            return mark.startswith(self._mark_start) and not allows.get(mark, allows[None])

        return [each for each in states if any(is_barred(key.rpartition("/")[2]) for key in each.keys)]

    def _series(self, name: StateName, share: Share | None = None) -> Series:
        return Series(share or self._storage.vault, KIND, _folder(name), self._storage.signer, borrows=False)

    async def announce(self, name: StateName) -> None:
        """At once, so that a run which needs the state waits for its upload."""
        await self._storage.vault.put(f"{KIND}/{_folder(name)}/coming", b"")

    async def keep_announcing(self, name: StateName) -> None:
        """Until it is cancelled. A run waits for the upload only while this goes on."""
        while True:
            await asyncio.sleep(_RENEW_S)
            with suppress(VaultDown):
                await self.announce(name)

    async def store(self, name: StateName, file: Path, models: set[str], share: Share) -> None:
        async def mark() -> None:
            for model in sorted(models):
                await self._storage.vault.put(f"{KIND}/{_folder(name)}/{self._mark(model)}", b"")

        await mark()
        await self._series(name).write(name.step, file, share)
        await mark()  # a sweep may have taken them meanwhile
        self._due_s = min(self._due_s, self._rested_s)

    async def fetch(self, name: StateName, patience_s: float, to: Path) -> int | None:
        """Gives its size. It waits so long while a live host announces it, and longer while it grows."""
        await self._storage.inherited()
        series, began_s, poll_s = self._series(name), time.monotonic(), _POLL_S
        deadline_s, limit_s = began_s + min(patience_s, _ANNOUNCING_S), began_s + patience_s
        seen: set[tuple[str, float]] = set()
        while True:
            async with self._storage.downloads:
                entries = await series.entries()
            if versions := complete_versions(entries):
                return series.read_bytes if await self._storage.read(series, versions[0], to) else None
            now_s, signs = time.monotonic(), {(each.key, each.modified_s) for each in entries}
            if patience_s and signs != seen:
                limit_s = max(limit_s, now_s + _STALLED_S) if len(signs) > len(seen) else limit_s
                seen, deadline_s = signs, min(now_s + _SILENT_S, limit_s)
            if now_s >= deadline_s:
                return None
            await asyncio.sleep(poll_s := min(1.2 * poll_s, _LONGEST_POLL_S))

    def take_due_sweep(self) -> bool:
        """Whether to call `sweep` now."""
        if is_due := time.monotonic() >= self._due_s or self._bars() != self._swept_under:
            self._swept_under = self._bars()
            self._rested_s = self._due_s = time.monotonic() + self._every_s
        return is_due

    async def sweep(self) -> None:
        vault, began_s = self._storage.vault, time.monotonic()
        try:
            if listing := [entry for folder in FOLDERS for entry in await vault.list(folder)]:
                now_s = await self._vaults_time_s(max(entry.modified_s for entry in listing))
                surplus = (self._surplus(own, now_s) for own in _by_customer(listing).values())
                await vault.delete([key for states in surplus for each in states for key in each.keys])
        finally:
            now_s = time.monotonic()
            self._rested_s = now_s + max((now_s - began_s) / _SWEEP_SHARE, _LEAST_GAP_S)

    async def _vaults_time_s(self, at_least_s: float) -> float:
        """States age by the clock that dated them. A full vault takes no mark, and needs its sweep most."""
        vault, folder = self._storage.vault, f"{KIND}-clock"
        try:
            await vault.put(f"{folder}/{secrets.token_hex(8)}", b"")
        except VaultDown:
            return at_least_s
        marks = await vault.list(folder)
        await vault.delete([each.key for each in marks])
        return max([at_least_s, *(each.modified_s for each in marks)])

    def _surplus(self, states: list[_State], now_s: float) -> list[_State]:
        room_bytes, most_s = self._config.kept_bytes, self._config.kept_days * DAY_S
        found = self._barred(states)
        for each in sorted((each for each in states if each not in found), reverse=True):
            is_young = now_s - each.modified_s < (most_s if each.is_asked_for else min(most_s, _UNASKED_S))
            if is_young and each.size_bytes <= room_bytes:
                room_bytes -= each.size_bytes
            else:
                found.append(each)
        return found
