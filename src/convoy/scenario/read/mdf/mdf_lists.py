"""Finishes the lists of data in an MDF 4 file whose records were not counted.

No count could show that a record is missing, so every block of records in the file must be accounted for.
"""

import struct
from itertools import pairwise
from typing import Any, NamedTuple

from asammdf.blocks.utils import all_blocks_addresses

from convoy.errors import Refused

HEADER_AT = 64
_HEAD = struct.Struct("<4s4xQQ")
ALIGNMENT = 8
_RECORDS = (b"##DT", b"##DZ")


class _Block(NamedTuple):
    """What its head says, and how far off the next block is."""

    kind: bytes
    size_bytes: int
    room_bytes: int
    links: tuple[int, ...]


def finish(file: Any, lacks_last_length: bool) -> None:
    """It writes to the file."""
    kinds, _, starts = all_blocks_addresses(file)
    blocks = _linked(file, dict(pairwise([HEADER_AT, *starts, file.seek(0, 2)])))
    _require(all(at in blocks for at, kind in kinds.items() if kind in _RECORDS))
    _require(all(each.size_bytes <= each.room_bytes for each in blocks.values() if each.kind != b"##DT"))
    unlisted = dict(blocks)
    for group in (each for each in blocks.values() if each.kind == b"##DG" and each.links[2]):
        places = _listed(file, unlisted, group.links[2])
        for at in places:
            _require(at in unlisted and unlisted.pop(at).kind in _RECORDS)
            kind, size_bytes, room_bytes, _ = blocks[at]
            if not 0 <= room_bytes - size_bytes < ALIGNMENT:
                _require(lacks_last_length and at == places[-1] and kind == b"##DT")
                file.seek(at)
                file.write(_HEAD.pack(kind, room_bytes, 0))


def _linked(file: Any, ends: dict[int, int]) -> dict[int, _Block]:
    """All that the header leads to, by their places."""
    blocks, waiting = dict[int, _Block](), [HEADER_AT]
    while waiting:
        if (at := waiting.pop()) and at not in blocks:
            _require((room_bytes := ends.get(at, at) - at) >= _HEAD.size)
            file.seek(at)
            kind, size_bytes, count = _HEAD.unpack(file.read(_HEAD.size))
            _require(_HEAD.size + 8 * count <= room_bytes)
            links = struct.unpack(f"<{count}Q", file.read(8 * count))
            blocks[at] = _Block(kind, size_bytes, room_bytes, links)
            waiting += links
    return blocks


def _listed(file: Any, unlisted: dict[int, _Block], at: int) -> list[int]:
    """The places of a data group's blocks. Each of its lists gets its count, and leaves `unlisted`."""
    _require(at in unlisted)
    if unlisted[at].kind in _RECORDS:
        return [at]
    if unlisted[at].kind == b"##HL":
        at = unlisted[at].links[0]
    places = []
    while at:
        _require(at in unlisted and unlisted[at].kind == b"##DL")
        following, *links = unlisted.pop(at).links
        filled = links[: len(links) - links.count(0)]  # a logger leaves room for more
        file.seek(at + _HEAD.size + 8 * (1 + len(links)) + 4)
        file.write(struct.pack("<I", len(filled)))
        places += filled
        at = following
    return places


def _require(is_clear: bool) -> None:
    if not is_clear:
        raise Refused(
            "its logger has not finalised it, and its lists do not tell where all its records are; "
            "have the logger's tool finalise it"
        )
