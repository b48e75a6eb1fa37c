"""A host's small files: one value in each, after a checksum by which damage shows."""

from pathlib import Path
from typing import TypeVar

import msgspec
import xxhash

from convoy.file_io import write_whole

T = TypeVar("T")
_CHECKSUM_BYTES = 8


def write(path: Path, value: object) -> None:
    """Replaces the file at once, and durably."""
    data = msgspec.msgpack.encode(value)
    write_whole(path, xxhash.xxh3_64_digest(data) + data)


def read(path: Path, schema: type[T]) -> T | None:
    """None if the file is missing, damaged or from another release: all that is read so can be made again."""
    try:
        return read_surely(path, schema)
    except OSError:
        return None


def read_surely(path: Path, schema: type[T]) -> T | None:
    """Likewise, but raises OSError if the file may be there."""
    try:
        return decode(path.read_bytes(), schema)
    except FileNotFoundError:
        return None


def decode(stored: bytes, schema: type[T]) -> T | None:
    """Of what `write` wrote. None if it is damaged or from another release."""
    data = stored[_CHECKSUM_BYTES:]
    try:
        intact = stored[:_CHECKSUM_BYTES] == xxhash.xxh3_64_digest(data)
        return msgspec.msgpack.decode(data, type=schema) if intact else None
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
