"""A group's state in a file: a header, then the loop's parts and each unit's, with sizes and checksums."""

import importlib
import os
import struct
import sys
import zlib
from collections.abc import Sequence
from io import BufferedReader
from pathlib import Path
from typing import BinaryIO

import msgspec

from convoy import spare_room
from convoy.errors import ConvoyError, Refused
from convoy.fmi.run.loop import Loop
from convoy.scenario.model.plan import GroupSpec
from convoy.wire.formats.trails import Trail

_MAGIC = b"convoy-state-2\0\0"
_MAGIC_OF_PARTS = b"convoy-parts-1\0\0"
_PART = struct.Struct("<QI4x")  # size, CRC-32
_STEP = struct.Struct("<q")
_decode_trail = msgspec.msgpack.Decoder(Trail).decode

_RandomState = tuple[int, tuple[int, ...], float | None]
_Generators = list[tuple[bytes, _RandomState | None]]  # each unit's drand48, and its Python `random`


class Unsaved(ConvoyError):
    """A unit did not give its state. The message may quote its log, so it is for the model's owner alone."""


def save(loop: Loop, spec: GroupSpec, in_python: bool, trail: Trail, path: Path) -> None:
    """A unit that runs `in_python` is alone in its process, so the `random` module is its own."""
    random = sys.modules.get("random") if in_python else None
    generators = [(loop.get_random48(at), random and random.getstate()) for at in range(len(spec.units))]
    with spare_room.new_file(path) as file:
        file.write(_MAGIC)
        _write(file, identity(spec))
        _write(file, loop.get_state())
        for index, unit in enumerate(spec.units):
            try:
                _write(file, loop.serialize(index))
            except ValueError as error:
                raise Unsaved(f"{unit.name} gave no state at step {loop.step}: {error}") from None
        _write(file, msgspec.msgpack.encode(generators))
        _write(file, msgspec.msgpack.encode([loop.ask("get_errno", at)[0] for at in range(len(spec.units))]))
        _write(file, msgspec.msgpack.encode(trail))


def restore(loop: Loop, spec: GroupSpec, path: Path) -> Trail:
    """Checks the whole file before any model sees a byte of it."""
    with path.open("rb") as file:
        _require_identity(_read_identity(file, path, _MAGIC), path, spec)
        own, *units = (_read(file, path) for _ in range(1 + len(spec.units)))
        generators = msgspec.msgpack.decode(_read(file, path), type=_Generators)
        errnos = msgspec.msgpack.decode(_read(file, path), type=list[int]) if file.peek(1) else []  # if older
        trail = _read_trail(file, path)
    if len(own) != len(loop.get_state()):
        raise Refused(f"{path}: this state was saved by a release that kept less of it")
    for index, state in enumerate(units):
        loop.deserialize(index, state)
    loop.set_state(own)
    for index, (random48, random) in enumerate(generators):
        loop.set_random48(index, random48)
        if random:
            importlib.import_module("random").setstate(random)
    for index, number in enumerate(errnos):
        loop.ask("set_errno", index, number)
    return trail


def save_parts(spec: GroupSpec, step: int, parts: Sequence[bytes], trail: Trail, path: Path) -> None:
    """For a group whose units each save their own state."""
    with spare_room.new_file(path) as file:
        file.write(_MAGIC_OF_PARTS)
        first = _STEP.pack(step) + parts[0]
        for part in identity(spec.up_to(step)), first, *parts[1:], msgspec.msgpack.encode(trail):
            _write(file, part)


def load_parts(spec: GroupSpec, count: int, path: Path) -> tuple[int, list[bytes], Trail]:
    with path.open("rb") as file:
        found = _read_identity(file, path, _MAGIC_OF_PARTS)
        first = _read(file, path)
        (step,) = _STEP.unpack_from(first)
        _require_identity(found, path, spec.up_to(step), spec)  # older files name their later events too
        parts = [first[_STEP.size :], *(_read(file, path) for _ in range(count - 1))]
        return step, parts, _read_trail(file, path)


def _read_trail(file: BufferedReader, path: Path) -> Trail:
    """Files of 0.6.0 end before it."""
    return _decode_trail(_read(file, path)) if file.peek(1) else ()


def _read_identity(file: BinaryIO, path: Path, magic: bytes) -> bytes:
    if file.read(len(magic)) != magic:
        raise Refused(f"{path}: this is not a saved state of this group")
    return _plain(_read(file, path))


def _require_identity(found: bytes, path: Path, *specs: GroupSpec) -> None:
    if not any(found == _plain(identity(spec)) for spec in specs):
        raise Refused(f"{path}: this is not a saved state of this group")


def _plain(encoded: bytes) -> bytes:
    """msgspec sizes a struct's header by all its fields, so the same values have other bytes as it grows."""
    return msgspec.msgpack.encode(msgspec.msgpack.decode(encoded))


def identity(spec: GroupSpec) -> bytes:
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
