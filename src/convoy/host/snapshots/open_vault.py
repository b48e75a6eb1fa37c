"""Opens the vault that a host's configuration names, and sizes its use to the supplier's link."""

import asyncio
import math
from functools import partial
from pathlib import Path

from convoy.host.owner.config import INHERITED_FILE, HostConfig
from convoy.objects.store import DirectoryStore, Store
from convoy.vault.access import Vault, in_thread
from convoy.vault.proof import Signer
from convoy.vault.series import Series, Version
from convoy.vault.share import Share
from convoy.wire.trust.key_files import lasting_secret, write_secret

_PATIENCE_S = 3.0
_SURVEYED_OBJECTS = 1000  # the newest, whose signers an upgraded host goes on trusting
_PAYLOAD_SHARE = 0.95  # the rest is packet headers
_TYPICAL_CHUNK_BYTES = 160_000
_LONGEST_ROUND_TRIP_S = 0.15  # that the downloads in flight must cover


def open_store(config: HostConfig) -> Store:
    """Each supplier has a folder of its own, should several be given the same vault."""
    if not config.vault_is_s3:
        return DirectoryStore(Path(config.vault) / config.supplier)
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
        self._inherited_file = config.credentials / INHERITED_FILE
        self._inheriting, self._has_inherited = asyncio.Lock(), False

    async def inherited(self) -> frozenset[str]:
        """The builds' labels and the signers' keys that an upgraded host first found. They need no secret."""
        async with self._inheriting:
            if not self._has_inherited:
                if not await in_thread((file := self._inherited_file).exists):
                    text = "\n".join(sorted(await self._survey()))
                    await in_thread(partial(write_secret, file, text.encode(errors="replace")))
                text = await in_thread(partial(file.read_text, errors="replace"))
                self.signer.inherited, self._has_inherited = frozenset(text.split()), True
        return self.signer.inherited

    async def _survey(self) -> set[str]:
        async def signer_of(key: str) -> str:
            async with self.downloads:
                return await in_thread(partial(self.signer.key_of, await self.vault.get(key)))

        builds = {entry.key.split("/")[1] for entry in await self.vault.list("models")}
        newest = sorted(await self.vault.list("snapshots"), key=lambda entry: -entry.modified_s)
        return builds.union(
            await asyncio.gather(*(signer_of(each.key) for each in newest[:_SURVEYED_OBJECTS]))
        )

    def share(self, weight: int) -> Share:
        return Share(self.vault, self._upload_bytes_s, weight)

    async def read(self, series: Series, version: Version, to: Path, origin: Path | None = None) -> bool:
        return await series.read(version, to, self.downloads, self._at_once, origin)
