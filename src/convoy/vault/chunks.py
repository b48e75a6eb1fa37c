"""Cutting a file into chunks, and the compressed, checksummed form of an object."""

import contextlib
import hashlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import zstandard

MIN_BYTES = 96 * 1024
MAX_BYTES = 512 * 1024
_ANCHOR = b"\x9d\x5b"  # once in 64 KiB of random bytes; data without it compresses instead
_CHECKSUM_BYTES = 32


class Cut(NamedTuple):
    """Where one chunk lies in its file."""

    offset: int
    size_bytes: int
    digest: bytes


def digest(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def split(file: Path) -> Iterator[bytes]:
    """Chunks that end at an anchor in the content, so that bytes inserted early do not change later ones."""
    with file.open("rb") as stream:
        window = stream.read(MAX_BYTES)
        while window:
            anchor = window.find(_ANCHOR, MIN_BYTES)
            size = len(window) if anchor < 0 else anchor
            yield window[:size]
            window = window[size:] + stream.read(size)


def cut(file: Path) -> list[Cut]:
    cuts = []
    offset = 0
    for chunk in split(file):
        cuts.append(Cut(offset, len(chunk), digest(chunk)))
        offset += len(chunk)
    return cuts


def split_if_readable(file: Path | None) -> Iterator[bytes]:
    with contextlib.suppress(OSError):
        yield from split(file) if file else ()


def sealed_bytes(file: Path, without: Path | None) -> int:
    """The size in the vault of a file's chunks, apart from those that another file has."""
    known = set(map(digest, split_if_readable(without)))
    size_bytes = _CHECKSUM_BYTES
    for chunk in split_if_readable(file):
        if (name := digest(chunk)) not in known:
            known.add(name)
            size_bytes += len(seal(chunk))
    return size_bytes


def seal(data: bytes) -> bytes:
    packed = zstandard.compress(data, 3)
    return digest(packed) + packed


def unseal(sealed: bytes | None, most_bytes: int = MAX_BYTES) -> bytes | None:
    """None for an object that is missing, damaged or too large. Anyone can give junk a right checksum."""
    if sealed is None or digest(sealed[_CHECKSUM_BYTES:]) != sealed[:_CHECKSUM_BYTES]:
        return None
    packed = sealed[_CHECKSUM_BYTES:]
    try:
        return (
            zstandard.decompress(packed) if 0 <= zstandard.frame_content_size(packed) <= most_bytes else None
        )
    except zstandard.ZstdError:
        return None
