"""Edits a unit's copies of its libraries before they are loaded."""

import re
from pathlib import Path

from convoy.fmi.package import elf
from convoy.fmi.package.checksums import MODE

ALLOCATOR = re.compile(rb"(m|c|re|v|pv|aligned_)alloc|(posix_)?memalign|free|reallocarray|malloc_usable_size")
# An allocator may define these too, on its own blocks. In any other library they stay its own.
ALLOCATING = re.compile(rb"(__)?strn?dup|wcsdup|realpath|v?asprintf|cfree")


def set_apart(library: Path) -> None:
    """The loader would merge its unique C++ symbols, such as singletons, with another unit's."""
    edited = bytearray(content := library.read_bytes())
    for symbol in elf.definitions(content):
        if symbol.is_unique:
            elf.weaken(edited, symbol)
    _replace(library, edited)


def is_own_library(file: Path) -> bool:
    """A copy of libc, which a model may bring for its programs, is none."""
    if not file.is_file() or file.name.startswith(("libc.so", "ld-")):
        return False
    with file.open("rb") as opened:
        return elf.machine(opened.read(20)) is not None


def drop_allocator(library: Path) -> None:
    """Makes it use libc's `malloc`. Its own `free` could not take what libc's `strdup` or `getline` give."""
    edited = bytearray(content := library.read_bytes())
    for symbol in elf.definitions(content):
        if ALLOCATOR.fullmatch(symbol.name) or ALLOCATING.fullmatch(symbol.name):
            elf.undefine(edited, symbol)
    if edited != content:
        _replace(library, edited)


def _replace(library: Path, content: bytearray) -> None:
    """By a new file, as other instances may share the old one."""
    library.unlink()
    library.write_bytes(content)
    library.chmod(MODE)
