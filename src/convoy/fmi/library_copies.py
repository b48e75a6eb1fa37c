"""Edits a unit's copies of its libraries before they are loaded."""

import re
from pathlib import Path

from convoy.fmi import elf

_ALLOCATOR = re.compile(
    rb"(m|c|re|v|pv|aligned_)alloc|(posix_)?memalign|free|reallocarray|malloc_usable_size"
)


def set_apart(library: Path) -> None:
    """The loader would merge its unique C++ symbols, such as singletons, with another unit's."""
    edited = bytearray(content := library.read_bytes())
    for symbol in elf.definitions(content):
        if symbol.is_unique:
            elf.weaken(edited, symbol)
    library.write_bytes(edited)


def drop_allocator(library: Path) -> None:
    """Makes it use libc's `malloc`. Its own `free` could not take what libc's `strdup` or `getline` give."""
    edited = bytearray(content := library.read_bytes())
    for symbol in elf.definitions(content):
        if _ALLOCATOR.fullmatch(symbol.name):
            elf.undefine(edited, symbol)
    library.write_bytes(edited)
