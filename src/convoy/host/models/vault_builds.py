"""The builds that a host offers, kept in the vault, so that a host that never had one can still take over.

models/NAME-SHA256/...     the file; NAME is a hash
models-in-use/NAME-SHA256  its terms, signed, and written again every few minutes while a host needs it
vouched/NAME-SHA256/TAG    empty; a host with the secret that gives this tag has had the build

Nothing here says what to load. A host asks for a hash that one of its supplier's hosts offered and a run
then pinned, and takes only a file that has it and is vouched for, as an operator can enrol a host too.
"""

import hashlib
import re
import secrets
from collections.abc import Callable, Collection
from functools import partial
from pathlib import Path

import msgspec

from convoy.host.models.pins import Key
from convoy.host.owner.config import HostConfig
from convoy.host.snapshots.open_vault import Storage
from convoy.vault.access import VaultDown, in_thread
from convoy.vault.series import Series, Version, series_name
from convoy.wire.messages.access_policy import Terms

MARK_EVERY_S = 600
EXPIRE_EVERY_S = 900  # so that a host that needs a build marks it between two looks
_KIND = "models"
_MARKS = "models-in-use"
_VOUCHERS = "vouched"
_LABEL = re.compile(r"[0-9a-f]{32}-[0-9a-f]{64}")
_CLAIM_S = 60  # that an upload may show no progress, before another host makes its own


def sha256_of(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def _label(name: str, sha256: str) -> str:
    return f"{series_name(name)}-{sha256}"


class VaultBuilds:
    """Methods raise VaultDown, and OSError for local files."""

    def __init__(self, config: HostConfig) -> None:
        self._name = config.name
        self._storage = Storage(config)
        self._vault = self._storage.vault
        self._share = self._storage.share(weight=2)
        self._keep_s = config.keep_replaced_s + MARK_EVERY_S
        self._read_back: dict[str, set[object]] = {}  # by build: its objects, when they last gave the file
        self._unwanted: set[tuple[str, float]] = set()  # at the last look: builds, and their last writes

    def _series(self, label: str) -> Series:
        return Series(self._vault, _KIND, label, borrows=False)

    async def mark(self, name: str, sha256: str, terms: tuple[Terms, ...]) -> None:
        """Says that this host needs the build, and on what terms it has it."""
        key = f"{_MARKS}/{_label(name, sha256)}"
        signed = await in_thread(partial(self._storage.signer.sign, key, msgspec.msgpack.encode(terms)))
        await self._vault.put(key, signed)

    async def terms(self, name: str, sha256: str) -> tuple[Terms, ...] | None:
        """Those that a host of this supplier last marked the build with."""
        key = f"{_MARKS}/{_label(name, sha256)}"
        content = await in_thread(partial(self._storage.signer.proven, key, await self._vault.get(key)))
        return None if content is None else msgspec.msgpack.decode(content, type=tuple[Terms, ...])

    async def keep(self, name: str, sha256: str, fmu: Path, scratch: Path | None = None) -> bool:
        """Uploads the build unless the vault has it. False if another host is at that.

        Given a `scratch` file, it believes in no copy that it has not read back since it was last written to.
        """
        label = _label(name, sha256)
        series = self._series(label)
        if await self._vault.get(voucher := (await self._vouchers(label))[0]) is None:
            await self._vault.put(voucher, b"")
        versions = await series.versions()
        if versions and (scratch is None or await self._is_intact(label, sha256, versions, scratch)):
            return True
        if await in_thread(partial(sha256_of, fmu)) != sha256:
            raise OSError(f"{fmu} is damaged")
        claim = f"{_KIND}/{label}/{self._name}.claim"
        try:
            if not await self._is_first(label, claim):
                return False
            await series.write(versions[0].step + 1 if versions else 0, fmu, self._share)
            await series.clean()
            return True
        finally:
            await self._vault.delete([claim])

    async def _vouchers(self, label: str) -> list[str]:
        tags = await in_thread(partial(self._storage.signer.tags, f"convoy build {label}".encode()))
        return [f"{_VOUCHERS}/{label}/{tag.hex()}" for tag in tags]

    async def count_vouchers(self) -> tuple[int, int]:
        """How many in the vault were made with this host's secrets, and how many with others."""
        found = {each.key for each in await self._vault.list(_VOUCHERS) if not each.key.endswith(".draft")}
        labels = {key.split("/")[1] for key in found}
        own = {key for label in filter(_LABEL.fullmatch, labels) for key in await self._vouchers(label)}
        return len(found & own), len(found - own)

    async def _is_vouched_for(self, name: str, sha256: str) -> bool:
        """A mark will do, but each host writes over the others', which may have other secrets."""
        if _label(name, sha256) in await self._storage.inherited():
            return True
        found = [await self._vault.get(key) for key in await self._vouchers(_label(name, sha256))]
        return any(each is not None for each in found) or await self.terms(name, sha256) is not None

    async def _is_intact(self, label: str, sha256: str, versions: list[Version], scratch: Path) -> bool:
        objects: set[object] = {*await self._series(label).entries()}
        if objects != self._read_back.get(label):
            if not await self._read(label, sha256, versions, scratch):
                return False
            self._read_back[label] = objects
        return True

    async def _is_first(self, label: str, claim: str) -> bool:
        """Whether no other host has lately claimed the upload, or sent a part of it."""
        await self._vault.put(claim, b"")
        written_s = {entry.key: entry.modified_s for entry in await self._series(label).entries()}
        if claim not in written_s:  # a host that has just finished has cleaned up
            return False
        own = written_s[claim], claim
        return not any(
            abs(own[0] - at_s) < _CLAIM_S and ((at_s, key) < own or not key.endswith(".claim"))
            for key, at_s in written_s.items()
            if key.endswith(".claim") or key.startswith(f"{_KIND}-chunks/")
        )

    async def fetch(self, name: str, sha256: str, to: Path) -> bool:
        """A copy that seems damaged stays: it may be the only one, and the fault may have been the read's."""
        label = _label(name, sha256)
        if not await self._is_vouched_for(name, sha256):
            return False
        return await self._read(label, sha256, await self._series(label).versions(), to)

    async def _read(self, label: str, sha256: str, versions: list[Version], to: Path) -> bool:
        for version in versions:
            if (
                await self._storage.read(self._series(label), version, to)
                and await in_thread(partial(sha256_of, to)) == sha256
            ):
                return True
        return False

    async def expire(self, needed: Callable[[], Collection[Key] | None]) -> None:
        """Removes builds that nobody needs. Call it every EXPIRE_EVERY_S.

        `needed` gives those that this host or any run needs, or None unless every broker has told. A build
        must be old by the vault's clock, and must also have lain untouched and unneeded since the last call.
        """
        before, self._unwanted = self._unwanted, set()
        written_s: dict[str, float] = {}
        for entry in (*await self._vault.list(_MARKS), *await self._vault.list(_KIND)):
            label = entry.key.split("/")[1]
            written_s[label] = max(entry.modified_s, written_s.get(label, 0))
        self._read_back = {label: each for label, each in self._read_back.items() if label in written_s}
        now_s = await self._now_s() if written_s else 0
        for label, at_s in written_s.items():
            if not _LABEL.fullmatch(label) or now_s - at_s <= self._keep_s:
                continue
            if (keys := needed()) is None or any(label.endswith(key[1]) for key in keys):
                continue
            if (label, at_s) in before:
                await self._series(label).remove()
                vouchers = await self._vault.list(f"{_VOUCHERS}/{label}")
                await self._vault.delete([*(each.key for each in vouchers), f"{_MARKS}/{label}"])
            else:
                self._unwanted.add((label, at_s))

    async def _now_s(self) -> float:
        """By the vault's clock."""
        key = f"clock/{secrets.token_hex(8)}"
        await self._vault.put(key, b"")
        entries = await self._vault.list("clock")
        await self._vault.delete([key])
        for entry in entries:
            if entry.key == key:
                return entry.modified_s
        raise VaultDown("the vault does not list an object that was just written to it")
