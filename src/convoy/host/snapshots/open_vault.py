"""Opens the vault that a host's configuration names, and sizes its use to the supplier's link."""

import asyncio
import math
from contextlib import suppress
from functools import partial
from pathlib import Path

from convoy import spare_room
from convoy.host.base.worker_messages import TRANSIT
from convoy.host.owner.config import DEPLOYED_FILE, INHERITED_FILE, HostConfig
from convoy.objects.store import DirectoryStore, Store
from convoy.vault.access import Vault, in_thread
from convoy.vault.proof import Signer
from convoy.vault.series import Series, Version
from convoy.vault.share import Share
from convoy.wire.trust.key_files import lasting_secret, write_secret

_PATIENCE_S = 3.0
_MARK_BYTES = 4096  # a smaller object may be what lets others be deleted
_SURVEYED_OBJECTS = 1000  # the newest, whose signers an upgraded host goes on trusting
_EMPTY = "empty-folder-"  # and its inode: a folder that had nothing to inherit
_PAYLOAD_SHARE = 0.95  # the rest is packet headers
_TYPICAL_CHUNK_BYTES = 160_000
_LONGEST_ROUND_TRIP_S = 0.15  # that the downloads in flight must cover


class _SparingStore(DirectoryStore):
    """It may share its disk with the host's models."""

    def put(self, key: str, data: bytes) -> None:
        if len(data) > _MARK_BYTES:
            with suppress(FileNotFoundError):  # the first object makes the folder
                spare_room.require(self._root, len(data))
        super().put(key, data)


def open_store(config: HostConfig) -> Store:
    """Each supplier has a folder of its own, should several be given the same vault."""
    if not config.vault_is_s3:
        return _SparingStore(Path(config.vault) / config.supplier)
    from convoy.objects.s3 import S3Store

    bucket, _, prefix = config.vault.removeprefix("s3://").partition("/")
    return S3Store(
        bucket,
        f"{prefix}/{config.supplier}".replace("//", "/").strip("/"),
        endpoint=config.s3.endpoint,
        region=config.s3.region,
        keys=config.s3.keys(),
        proxy=config.proxy if config.vault_proxy is None else config.vault_proxy,
        ca_file=config.ca_file,
    )


def _secrets(config: HostConfig) -> list[str]:
    """A host that is given none makes its own, and still believes that once it is given one."""
    own = config.credentials / "vault-secret"
    given = [config.vault_secret] if config.vault_secret else []
    return [*given, lasting_secret(own)] if own.exists() or not given else given


def disinherit_if_rebuilt(config: HostConfig) -> None:
    """A deployed host is an upgraded one only where an agent has run. Call it before this one does."""
    if (config.credentials / DEPLOYED_FILE).exists() and not (config.data / TRANSIT).exists():
        with suppress(FileExistsError):
            (config.credentials / INHERITED_FILE).touch(0o600, exist_ok=False)


def _awaits_mount(inherited: frozenset[str]) -> bool:
    return bool(inherited) and all(each.startswith(_EMPTY) for each in inherited)


class Storage:
    """A host's open vault."""

    def __init__(self, config: HostConfig) -> None:
        self.link_bytes_s = config.link_mbit_s * 1e6 / 8
        self._upload_bytes_s = self.link_bytes_s * config.upload_share * _PAYLOAD_SHARE
        in_flight = math.ceil(self.link_bytes_s * _LONGEST_ROUND_TRIP_S / _TYPICAL_CHUNK_BYTES)
        self._at_once = min(max(in_flight, 8), 32)
        self.downloads = asyncio.Semaphore(self._at_once)
        queued_s = self._at_once * _TYPICAL_CHUNK_BYTES / self.link_bytes_s
        self.signer = Signer(config.load_credentials, partial(_secrets, config))
        self.vault = Vault(lambda: open_store(config), _PATIENCE_S + queued_s)
        self._folder = None if config.vault_is_s3 else Path(config.vault)
        self._inherited_file = config.credentials / INHERITED_FILE
        self._inheriting, self._has_inherited = asyncio.Lock(), False

    async def inherited(self) -> frozenset[str]:
        """The builds' labels and the signers' keys that an upgraded host first found. They need no secret."""
        if self._inheriting.locked() and self.signer.inherited:  # many recoveries need not each look in turn
            return self.signer.inherited
        async with self._inheriting:
            if not self._has_inherited:
                self.signer.inherited = await self._inherit()
                self._has_inherited = not _awaits_mount(self.signer.inherited)
        return self.signer.inherited

    async def _inherit(self) -> frozenset[str]:
        """An empty folder may be a mount point, so another that takes its place is surveyed too."""
        file, found = self._inherited_file, frozenset[str]()
        if has_looked := await in_thread(file.exists):
            found = frozenset((await in_thread(partial(file.read_text, errors="replace"))).split())
            if not _awaits_mount(found):
                return found
        folder = await self.vault.look(partial(self._folder_marks, make=not has_looked))
        if not (has_looked and folder <= found):
            found = frozenset(await self._survey()) or found | folder
            await in_thread(partial(write_secret, file, "\n".join(sorted(found)).encode(errors="replace")))
        return found

    def _folder_marks(self, make: bool) -> set[str]:
        """One, if the vault is a folder that exists."""
        if self._folder and make:
            self._folder.mkdir(parents=True, exist_ok=True)
        return {f"{_EMPTY}{self._folder.stat().st_ino}"} if self._folder and self._folder.exists() else set()

    async def _survey(self) -> set[str]:
        async def signer_of(key: str) -> str:
            async with self.downloads:
                return await in_thread(partial(self.signer.key_of, await self.vault.get(key)))

        builds = {entry.key.split("/")[1] for entry in await self.vault.list("models")}
        newest = sorted(await self.vault.list("snapshots"), key=lambda entry: -entry.modified_s)
        signers = await asyncio.gather(*(signer_of(each.key) for each in newest[:_SURVEYED_OBJECTS]))
        return builds.union(filter(None, signers))

    def share(self, weight: int) -> Share:
        return Share(self.vault, self._upload_bytes_s, weight)

    async def read(self, series: Series, version: Version, to: Path, origin: Path | None = None) -> bool:
        return await series.read(version, to, self.downloads, self._at_once, origin)
