"""Saved rows as they are stored and sent to customers. This format is public: archives hold it.

A block is little-endian: its format (1 byte), first step (8), rows (4) and cells a row (4), and then, under
Zstandard, bytes of the shape `[8][cells][rows]`. These give each cell a 64-bit code for each row. The change
`(code >> 1) ^ -(code & 1)` is the first row's bits, and after that their second difference, as wrapping
integers that start with no slope.

Format 2 adds a last code to each cell, `(F - 1) << 32 | (P - 1)`. The others are then for the block's rows
0, F, F + P and so on, and the rows between repeat them.
"""

import struct
from collections.abc import Sequence
from typing import NamedTuple

import zstandard

from convoy.scenario.model.interface import CELL_BYTES

try:
    from convoy.wire._native import shuffle, unshuffle
except ModuleNotFoundError:  # a client alone, which packs nothing
    from convoy.wire.formats.planes import unshuffle

_HEADER = struct.Struct("<BQII")  # format, first step, rows, cells a row
_PLAIN, _WITH_BEATS = 1, 2  # the formats
_compressor = zstandard.ZstdCompressor(level=1, write_content_size=False)


class Block(NamedTuple):
    """A range of rows, unpacked."""

    first_step: int
    count: int  # type: ignore[assignment]
    cells: int
    rows: bytes


def pack(first_step: int, count: int, cells: int, rows: bytes, with_beats: bool = False) -> bytes:
    """`with_beats`, a slow unit's columns hold only its own steps."""
    header = _HEADER.pack(_WITH_BEATS if with_beats else _PLAIN, first_step, count, cells)
    return header + _compressor.compress(shuffle(count, cells, rows, with_beats))


def unpack(data: bytes, only: Sequence[int] | None = None) -> Block:
    """`only` names cells, in rising order. Rows then consist of those, and the others cost less to skip."""
    version, first_step, count, cells = _HEADER.unpack_from(data)
    if version not in (_PLAIN, _WITH_BEATS):
        raise ValueError(f"these rows are stored in format {version}, which needs a newer Convoy")
    codes = count + (with_beats := version == _WITH_BEATS)
    planes = zstandard.decompress(data[_HEADER.size :], max_output_size=codes * cells * CELL_BYTES + 1)
    if only is not None and len(only) < cells:
        starts = [(plane * cells + cell) * codes for plane in range(CELL_BYTES) for cell in only]
        planes, cells = b"".join([planes[start : start + codes] for start in starts]), len(only)
    return Block(first_step, count, cells, unshuffle(count, cells, planes, with_beats))


def steps(data: bytes) -> range:
    _, first_step, count, _ = _HEADER.unpack_from(data)
    return range(first_step, first_step + count)


def cut(data: bytes, last_step: int, first_step: int = 0) -> bytes:
    """Without the rows outside these steps."""
    held = steps(data)
    kept = range(max(held.start, first_step), min(held.stop, last_step + 1))
    if kept == held:
        return data
    _, _, cells, rows = unpack(data)
    start, end = ((step - held.start) * cells * CELL_BYTES for step in (kept.start, kept.stop))
    return pack(kept.start, len(kept), cells, rows[start:end], data[0] == _WITH_BEATS)
