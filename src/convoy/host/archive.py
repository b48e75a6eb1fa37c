"""The FMUs that runs are using, kept in the vault, so that a host that never had one can still take over.

models/NAME-SHA256/...     the file, as a series of one version
models-in-use/NAME-SHA256  written again every few minutes while a run uses it; NAME is a hash
"""

import hashlib
import re
import time
from collections.abc import Collection
from pathlib import Path

from convoy.host.config import HostConfig
from convoy.host.storage import Storage
from convoy.vault.access import in_thread
from convoy.vault.series import Series, series_name

_MARKS = "models-in-use"
_MARK = re.compile(r"([0-9a-f]{32})-([0-9a-f]{64})")
_MARK_EVERY_S = 600
_CLAIM_S = 500


def _sha256(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


class Archive:
    """Methods raise VaultDown, and OSError for local files."""

    def __init__(self, config: HostConfig) -> None:
        self._name = config.name
        self._storage = Storage(config)
        self._share = self._storage.share(weight=2)
        self._keep_s = config.keep_replaced_s + _MARK_EVERY_S
        self._marked_s: dict[tuple[str, str], float] = {}

    def _series(self, mark: str) -> Series:
        return Series(self._storage.vault, "models", mark)

    def due(self, name: str, sha256: str) -> bool:
        """Whether `keep` should be called for this version, if it is in use."""
        return time.monotonic() >= self._marked_s.get((name, sha256), -_MARK_EVERY_S) + _MARK_EVERY_S

    async def keep(self, name: str, sha256: str, fmu: Path) -> None:
        """Marks the version as in use, and uploads it unless another host has, or has lately begun to."""
        mark = f"{series_name(name)}-{sha256}"
        vault = self._storage.vault
        await vault.put(f"{_MARKS}/{mark}", b"")
        series = self._series(mark)
        if not await series.versions():
            claim = f"models/{mark}/{self._name}.claim"
            await vault.put(claim, b"")
            claims = sorted(
                (entry.modified_s, entry.key)
                for entry in await vault.list(f"models/{mark}")
                if entry.key.endswith(".claim")
            )
            # The first of those who came lately uploads. If it dies, the next round has another first.
            if next((key for at_s, key in claims if at_s > claims[-1][0] - _CLAIM_S), claim) == claim:
                await series.write(0, fmu, self._share)
                await series.clean()
        self._marked_s[name, sha256] = time.monotonic()

    async def in_use(self, names: Collection[str]) -> list[tuple[str, str]]:
        """The versions of these models that any host has used lately. It removes those that none has."""
        by_hash = {series_name(name): name for name in names}
        versions = []
        for entry in await self._storage.vault.list(_MARKS):
            match = _MARK.fullmatch(entry.name)
            if match and time.time() - entry.modified_s > self._keep_s:
                await self._series(entry.name).remove()
                await self._storage.vault.delete([entry.key])
            elif match and match[1] in by_hash:
                versions.append((by_hash[match[1]], match[2]))
        return versions

    async def fetch(self, name: str, sha256: str, to: Path) -> bool:
        series = self._series(f"{series_name(name)}-{sha256}")
        versions = await series.versions()
        for version in versions:
            if (
                await self._storage.read(series, version, to)
                and await in_thread(lambda: _sha256(to)) == sha256
            ):
                return True
        if versions:
            await series.remove()  # damaged: a host that uses it uploads it again
        return False
