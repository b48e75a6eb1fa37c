"""The versions of one file in the vault, such as a group's snapshots, numbered by step.

    KIND/SERIES/STEP-ID.whole    a small version, in one object
    KIND/SERIES/STEP-ID.parts    a large version's manifest, written BEFORE its chunks
    KIND/SERIES/STEP-ID.done     written after them: the version now exists
    KIND/SERIES/STEP-ID.STEP-ID.delta    a version, as its changes since the second one named
    KIND-chunks/SERIES/ID-N      a chunk, named after the upload that brought it

A delta's version may later be written in full too, under the same ID. That ends the chain which led to it.
In a series with a signer, wholes, manifests and deltas are signed. A manifest has the hash of each chunk.

A zombie host and its successor may write and clean one series at once, with no lock, because:

- no name is ever used twice, so a deletion that arrives late cannot hit a newer object;
- a writer borrows chunks from an older version only if that is still there after its own manifest is;
- a cleaner lists the chunks first, reads the manifests last, and deletes only what none of them names.
"""

import asyncio
import contextlib
import hashlib
import os
import re
import secrets
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from pathlib import Path
from typing import Annotated, NamedTuple, TypeVar

import msgspec

from convoy import spare_room
from convoy.objects.store import MOST_OBJECT_BYTES, Entry
from convoy.vault import chunks, deltas
from convoy.vault.access import Vault, VaultDown, discard, in_thread
from convoy.vault.proof import Signer
from convoy.vault.share import Share

T = TypeVar("T")

KEPT_VERSIONS = 2
WHOLE_BYTES = chunks.MAX_BYTES  # a file up to this size is one object
_UPLOADS_AT_ONCE = 4
_MOST_DELTA_BYTES = 16 << 20  # before it is compressed
_VERSION_NAME = re.compile(r"(\d{1,20})-[0-9a-f]{16}\.(whole|parts|done|(\d{1,20}-[0-9a-f]{16})\.delta)")


class Part(msgspec.Struct, array_like=True, frozen=True):
    """One chunk, as a manifest lists it."""

    name: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{16}-[0-9]{1,10}\Z")]
    offset: int
    digest: bytes


class Version(NamedTuple):
    """The file as it was at one step."""

    step: int
    key: str  # of the whole, or of the manifest
    complete: bool
    deltas: tuple[str, ...] = ()  # the keys of those that lead from there to this step

    @property
    def name(self) -> str:
        return _name((self.key, *self.deltas)[-1])


def _name(key: str) -> str:
    """STEP-ID."""
    return key.rpartition("/")[2].partition(".")[0]


def _step(key: str) -> int:
    return int(_name(key).partition("-")[0])


def new_name(step: int) -> str:
    return f"{step:012d}-{secrets.token_hex(8)}"


def series_name(text: str) -> str:
    """Names come from the network, so only their hash becomes part of a key."""
    return hashlib.sha256(text.encode(errors="backslashreplace")).hexdigest()[:32]


def _done_key(manifest_key: str) -> str:
    return manifest_key.removesuffix(".parts") + ".done"


def _versions(entries: Iterable[Entry]) -> list[Version]:
    """Newest first."""
    keys = {entry.key for entry in entries}
    matches = {key: match for key in keys if (match := _VERSION_NAME.fullmatch(key.rpartition("/")[2]))}
    versions = [
        Version(_step(key), key, match[2] == "whole" or _done_key(key) in keys)
        for key, match in matches.items()
        if match[2] in ("whole", "parts")
    ]
    complete = {version.name: version for version in versions if version.complete}
    for key in sorted(matches, key=_step):
        if (before := complete.get(matches[key][3])) and _name(key) not in complete:
            complete[_name(key)] = Version(_step(key), before.key, True, (*before.deltas, key))
            versions.append(complete[_name(key)])
    return sorted(versions, reverse=True)


def complete_versions(listing: Iterable[Entry]) -> list[Version]:
    """Newest first."""
    return [version for version in _versions(listing) if version.complete]


async def _all(action: Callable[[T], Awaitable[bool]], items: Sequence[T], at_once: int) -> bool:
    """Whether the action succeeds for every item. The first failure stops the rest."""
    waiting = list(reversed(items))

    async def work() -> bool:
        while waiting:
            if not await action(waiting.pop()):
                waiting.clear()
                return False
        return True

    tasks = [asyncio.ensure_future(work()) for _ in range(min(at_once, len(items)))]
    try:
        return all(await asyncio.gather(*tasks))
    finally:
        for task in tasks:
            task.cancel()


def _read_sealed(file: Path, cut: chunks.Cut) -> bytes:
    with file.open("rb") as stream:
        return chunks.seal(os.pread(stream.fileno(), cut.size_bytes, cut.offset))


async def create_empty(file: Path) -> None:
    """If this is cancelled, no file stays, even if the thread makes it only afterwards."""
    created = asyncio.ensure_future(in_thread(partial(file.write_bytes, b"")))
    try:
        await asyncio.shield(created)
    except asyncio.CancelledError:
        created.add_done_callback(lambda _: discard(file))
        raise


def _write_at(file: Path, offsets: Iterable[int], data: bytes) -> None:
    with file.open("r+b") as stream:
        for offset in offsets:
            stream.seek(offset)
            spare_room.require(stream.fileno(), len(data))
            stream.write(data)


def _write_checked(file: Path, places: Sequence[Part], sealed: bytes | None) -> bool:
    data = chunks.unseal(sealed)
    if data is None or chunks.digest(data) != places[0].digest:
        return False
    _write_at(file, [part.offset for part in places], data)
    return True


def _write_known(file: Path, parts: Sequence[Part], origin: Path | None) -> list[list[Part]]:
    """Writes the parts that `origin` has too, and gives the places of each other chunk."""
    places: dict[bytes, list[Part]] = {}
    for part in parts:
        places.setdefault(part.digest, []).append(part)
    for chunk in chunks.split_if_readable(origin):
        if known := places.pop(chunks.digest(chunk), None):
            _write_at(file, [part.offset for part in known], chunk)
    return list(places.values())


def _write_whole(file: Path, sealed: bytes | None) -> bool:
    data = chunks.unseal(sealed)
    if data is not None:
        _write_at(file, [0], data)
    return data is not None


def _decode_parts(sealed: bytes | None) -> list[Part] | None:
    try:
        parts = msgspec.msgpack.decode(chunks.unseal(sealed, MOST_OBJECT_BYTES) or b"", type=list[Part])
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
    has_no_holes = all(0 <= part.offset <= index * chunks.MAX_BYTES for index, part in enumerate(parts))
    return parts if has_no_holes else None


class Series:
    """Methods raise VaultDown, and OSError for the local file."""

    def __init__(
        self, vault: Vault | Share, kind: str, name: str, signer: Signer | None = None, borrows: bool = True
    ) -> None:
        """With no `signer`, the caller must prove what it reads. Versions share chunks if it `borrows`."""
        self._vault = vault
        self._signer = signer
        self._borrows = borrows
        self._folder = f"{kind}/{name}"
        self._chunks = f"{kind}-chunks/{name}"
        self.read_bytes = 0  # of all that `read` has fetched

    async def versions(self) -> list[Version]:
        """The complete ones, newest first."""
        return complete_versions(await self.listing())

    async def listing(self) -> Sequence[Entry]:
        return await self._vault.list(self._folder)

    async def entries(self) -> list[Entry]:
        """All its objects."""
        return [*await self._vault.list(self._folder), *await self._vault.list(self._chunks)]

    def _sealed(self, key: str, data: bytes) -> bytes:
        return self._signer.sign(key, chunks.seal(data)) if self._signer else chunks.seal(data)

    def _proven(self, key: str, stored: bytes | None) -> bytes | None:
        return self._signer.proven(key, stored) if self._signer else stored

    async def write_delta(
        self, name: str, file: Path, before: str, before_file: Path, share: Share, most_bytes: int
    ) -> Entry | None:
        """None if it would take more than that in the vault."""
        key = f"{self._folder}/{name}.{before}.delta"

        def make() -> bytes | None:
            delta = deltas.make(before_file, file, min(2 * most_bytes, _MOST_DELTA_BYTES))
            return delta and self._sealed(key, delta)

        if not (sealed := await in_thread(make)) or len(sealed) > most_bytes:
            return None
        await share.put(key, sealed)
        return Entry(key, len(sealed), 0.0)

    async def write(self, step: int, file: Path, share: Share, name: str | None = None) -> None:
        name = name or new_name(step)
        stem, upload = f"{self._folder}/{name}", name.partition("-")[2]
        if (await in_thread(file.stat)).st_size <= WHOLE_BYTES:
            key = f"{stem}.whole"
            await share.put(key, await in_thread(lambda: self._sealed(key, file.read_bytes())))
            return
        cuts = await in_thread(partial(chunks.cut, file))
        base_key, borrowed = await self._base() if self._borrows else (None, {})
        new = await self._announce(stem, upload, cuts, borrowed, share)
        if base_key and base_key not in (version.key for version in await self.versions()):
            new = await self._announce(stem, upload, cuts, {}, share)

        async def send(name: str) -> bool:
            await share.put(f"{self._chunks}/{name}", await in_thread(partial(_read_sealed, file, new[name])))
            return True

        await _all(send, list(new), _UPLOADS_AT_ONCE)
        await share.put(f"{stem}.done", b"")

    async def _base(self) -> tuple[str | None, dict[bytes, str]]:
        """The newest large version, and the names of those of its chunks that are still there."""
        key = next((found.key for found in await self.versions() if found.key.endswith(".parts")), None)
        if key is None:
            return None, {}
        present = {entry.name for entry in await self._vault.list(self._chunks)}
        return key, {part.digest: part.name for part in await self._parts(key) or () if part.name in present}

    async def _announce(
        self, stem: str, upload: str, cuts: list[chunks.Cut], borrowed: dict[bytes, str], share: Share
    ) -> dict[str, chunks.Cut]:
        """Writes the manifest, and returns the chunks that are still to be sent."""
        names = dict(borrowed)
        new = {}
        for index, cut in enumerate(cuts):
            if cut.digest not in names:
                names[cut.digest] = f"{upload}-{index}"
                new[names[cut.digest]] = cut
        parts = [Part(names[cut.digest], cut.offset, cut.digest) for cut in cuts]
        key = f"{stem}.parts"
        await share.put(key, await in_thread(partial(self._sealed, key, msgspec.msgpack.encode(parts))))
        return new

    async def _parts(self, key: str) -> list[Part] | None:
        stored = await self._vault.get(key)
        return await in_thread(lambda: _decode_parts(self._proven(key, stored)))

    async def read(
        self,
        version: Version,
        to: Path,
        downloads: asyncio.Semaphore,
        at_once: int,
        origin: Path | None = None,
    ) -> bool:
        """False if any of it is missing, damaged or unproven. `downloads` is shared by the host's reads."""
        get = partial(self._download, downloads)

        async def receive(places: list[Part]) -> bool:
            key = f"{self._chunks}/{places[0].name}"
            if await in_thread(partial(_write_checked, to, places, await get(key))):
                return True
            if self._borrows:  # or the next version would borrow the damage
                await self._vault.delete([key])
            return False

        stored = await get(version.key)
        await create_empty(to)
        if version.key.endswith(".whole"):
            return await in_thread(lambda: _write_whole(to, self._proven(version.key, stored)))
        if (parts := await in_thread(lambda: _decode_parts(self._proven(version.key, stored)))) is None:
            return False
        return await _all(receive, await in_thread(partial(_write_known, to, parts, origin)), at_once)

    async def _download(self, downloads: asyncio.Semaphore, key: str) -> bytes | None:
        async with downloads:
            stored = await self._vault.get(key)
        self.read_bytes += len(stored or b"")
        return stored

    async def read_deltas(self, version: Version, to: Path, downloads: asyncio.Semaphore) -> Version | None:
        """After `read`. Gives the version that `to` then has: an earlier one, if a delta is not sound."""
        if not version.deltas:
            return version

        get = partial(self._download, downloads)

        def apply(stored: list[bytes | None]) -> Version | None:
            reached = Version(_step(version.key), version.key, True)
            for key, each in zip(version.deltas, stored, strict=True):
                if (delta := chunks.unseal(self._proven(key, each), MOST_OBJECT_BYTES)) is None:
                    break
                if not deltas.apply(to, delta):
                    return None
                reached = Version(_step(key), version.key, True, (*reached.deltas, key))
            return reached

        return await in_thread(partial(apply, await asyncio.gather(*map(get, version.deltas))))

    async def clean(self, listing: Sequence[Entry] = ()) -> None:
        """Keeps the newest complete versions, and uploads that would be among them when they finish."""
        entries = listing or await self.listing()
        versions = _versions(entries)
        complete = [version for version in versions if version.complete][:KEPT_VERSIONS]
        oldest_step = min(_step(each.key) for each in complete) if len(complete) == KEPT_VERSIONS else -1
        kept = complete + [found for found in versions if not found.complete and found.step > oldest_step]
        wanted = {key for version in kept for key in (version.key, _done_key(version.key), *version.deltas)}
        old = [entry.key for entry in entries if entry.key not in wanted and not entry.key.endswith(".draft")]
        await self._vault.delete(old)
        if any(not key.endswith((".whole", ".delta")) for key in old):
            await self._drop_unused_chunks()

    async def _drop_unused_chunks(self) -> None:
        unused = {entry.name for entry in await self._vault.list(self._chunks)}
        for version in _versions(await self._vault.list(self._folder)):
            if version.key.endswith(".parts") and not version.deltas:
                parts = await self._parts(version.key)
                if parts is None:  # another cleaner is at work, and the listing may be out of date
                    return
                unused -= {part.name for part in parts}
        await self._vault.delete([f"{self._chunks}/{name}" for name in unused if not name.endswith(".draft")])

    async def is_of_own_cluster(self) -> bool:
        """Whether a host of the signer's cluster seems to have written its newest version."""
        if not (self._signer and (versions := _versions(await self.listing()))):
            return False
        return bool(await in_thread(partial(self._signer.key_of, await self._vault.get(versions[0].key))))

    async def remove(self) -> None:
        for folder in (self._folder, self._chunks):
            await self._vault.delete([entry.key for entry in await self._vault.list(folder)])


async def sweep(vault: Vault, kind: str, idle_s: float, every_s: float) -> None:
    """Removes the series that nobody has written to for `idle_s`: those whose hosts died holding them.

    It does nothing if another host has swept within `every_s`.
    """
    mark = f"{kind}-sweeps/{secrets.token_hex(8)}"
    with contextlib.suppress(VaultDown):  # a full vault needs the sweep most
        await vault.put(mark, b"")
    marks = {entry.key: entry.modified_s for entry in await vault.list(f"{kind}-sweeps")}
    now_s = marks.pop(mark, None)
    if now_s is not None:
        if any(0 < now_s - swept_s < every_s for swept_s in marks.values()):
            await vault.delete([mark])
            return
        await vault.delete(list(marks))
    series: dict[str, list[Entry]] = {}
    for entry in (listing := [*await vault.list(kind), *await vault.list(f"{kind}-chunks")]):
        series.setdefault(entry.key.split("/")[1], []).append(entry)
    if now_s is None:  # the vault's clock has come at least this far
        now_s = max([0.0, *marks.values(), *(entry.modified_s for entry in listing)])
    for entries in series.values():
        if all(now_s - entry.modified_s > idle_s for entry in entries):
            await vault.delete([entry.key for entry in entries])
