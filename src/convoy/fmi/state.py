"""A group's state in a file: a header, then the loop's part and each unit's, with sizes and checksums."""

import os
import struct
import zlib
from pathlib import Path
from typing import BinaryIO

import msgspec

from convoy.errors import Refused
from convoy.fmi._native import Loop
from convoy.scenario.plan import GroupSpec

_MAGIC = b"convoy-state-1\0\0"
_PART = struct.Struct("<QI4x")  # size, CRC-32


def save(loop: Loop, spec: GroupSpec, path: Path) -> None:
    with path.open("wb") as file:
        file.write(_MAGIC)
        _write(file, _identity(spec))
        _write(file, loop.get_state())
        for index in range(len(spec.units)):
            _write(file, loop.serialize(index))


def restore(loop: Loop, spec: GroupSpec, path: Path) -> None:
    """Checks the whole file before any model sees a byte of it."""
    with path.open("rb") as file:
        if file.read(len(_MAGIC)) != _MAGIC or _read(file, path) != _identity(spec):
            raise Refused(f"{path}: this is not a saved state of this group")
        own, *units = (_read(file, path) for _ in range(1 + len(spec.units)))
    if len(own) != len(loop.get_state()):
        raise Refused(f"{path}: this state was saved by a release that kept less of it")
    for index, state in enumerate(units):
        loop.deserialize(index, state)
    loop.set_state(own)


def _identity(spec: GroupSpec) -> bytes:
    return msgspec.msgpack.encode(spec, order="deterministic")


def _write(file: BinaryIO, part: bytes) -> None:
    file.write(_PART.pack(len(part), zlib.crc32(part)))
    file.write(part)


def _read(file: BinaryIO, path: Path) -> bytes:
    header = file.read(_PART.size)
    if len(header) == _PART.size:
        size, checksum = _PART.unpack(header)
        if size <= os.fstat(file.fileno()).st_size - file.tell():
            part = file.read(size)
            if zlib.crc32(part) == checksum:
                return part
    raise Refused(f"{path}: the saved state is damaged")
