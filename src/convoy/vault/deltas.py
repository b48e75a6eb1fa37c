"""The words by which a large file differs from the one before it.

A model that changes a few scattered values touches every page within seconds, but few of its words.
Pages may have moved by whole pages, as when the heap before them has grown.
"""

import mmap
import os
from collections.abc import Iterator
from functools import cache
from pathlib import Path

from msgspec import DecodeError, Struct, msgpack

from convoy import spare_room
from convoy.vault._native import changes, patch

_PAGE_BYTES, _BLOCK_BYTES = 4096, 128 << 10
_KEY_BYTES = 64  # a page is looked for by its beginning
_NOWHERE = -1


class _Delta(Struct, array_like=True):
    """First the moves are made, and then the changes."""

    words_bytes: int  # the file's size in whole words
    tail: bytes  # what follows those
    moves: list[tuple[int, int, int]]  # to where, from where, and how much. From _NOWHERE come zeros
    changes: list[tuple[int, bytes]]


def _matches(old: int, new: int, size_bytes: int) -> Iterator[tuple[int, int, int, bytes]]:
    """For each part of the new file: its place, its likeliest place in the old, its size and its changes."""
    old_bytes, shift = os.fstat(old).st_size // 8 * 8, 0

    @cache
    def pages() -> dict[bytes, int]:
        return {os.pread(old, _KEY_BYTES, at): at for at in range(0, old_bytes, _PAGE_BYTES)}

    def since(part: bytes, source: int) -> bytes:
        return changes(part, os.pread(old, len(part), source) if source >= 0 else bytes(len(part)))

    for first in range(0, size_bytes, _BLOCK_BYTES):
        block = os.pread(new, min(_BLOCK_BYTES, size_bytes - first), first)
        if 0 <= first + shift <= old_bytes - len(block):
            changed = since(block, first + shift)
            if len(changed) <= _BLOCK_BYTES // 16:
                yield first, first + shift, len(block), changed
                continue
        for at in range(first, first + len(block), _PAGE_BYTES):
            page = block[at - first : at - first + _PAGE_BYTES]
            likely = at + shift, pages().get(page[:_KEY_BYTES], _NOWHERE)
            sources = [each for each in likely if 0 <= each <= old_bytes - len(page)] + [_NOWHERE]
            tried = {source: since(page, source) for source in sources}
            source = min(tried, key=lambda source: len(tried[source]))
            shift = source - at if source >= 0 else shift
            yield at, source, len(page), tried[source]


def make(old_file: Path, new_file: Path, most_bytes: int) -> bytes | None:
    """None if the changes would take more than that."""
    with old_file.open("rb") as old, new_file.open("rb") as new:
        words_bytes = os.fstat(new.fileno()).st_size // 8 * 8
        delta = _Delta(words_bytes, os.pread(new.fileno(), 8, words_bytes), [], [])
        for at, source, size_bytes, changed in _matches(old.fileno(), new.fileno(), words_bytes):
            to, origin, moved = delta.moves[-1] if delta.moves else (0, 0, 0)
            if moved and to + moved == at and source == (origin + moved if origin >= 0 else origin):
                delta.moves[-1] = to, origin, moved + size_bytes
            elif source != at:
                delta.moves.append((at, source, size_bytes))
            if (most_bytes := most_bytes - len(changed)) < 0:
                return None
            if changed:
                delta.changes.append((at, changed))
    return msgpack.encode(delta)


def apply(file: Path, data: bytes) -> bool:
    """In place, in a time that follows what has changed or moved. If it is False, the file is spoilt."""
    try:
        delta = msgpack.decode(data, type=_Delta)
        with file.open("r+b") as stream:
            fd = stream.fileno()
            spare_room.require(fd, delta.words_bytes - os.fstat(fd).st_size)
            moved = [(to, os.pread(fd, size, at) if at >= 0 else bytes(size)) for to, at, size in delta.moves]
            stream.truncate(delta.words_bytes)
            for to, part in *moved, (delta.words_bytes, delta.tail):
                stream.seek(to)
                stream.write(part)
            stream.flush()
            with mmap.mmap(fd, 0) as memory:
                for at, changed in delta.changes:
                    patch(memory, at, changed)
    except (DecodeError, ValueError):
        return False
    return True
