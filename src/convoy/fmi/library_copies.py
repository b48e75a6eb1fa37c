"""Edits a unit's copies of its libraries so that the loader shares nothing between them and another unit's.

The loader knows a library by its name, and merges some C++ symbols across all libraries. So a library whose
name is taken gets a second one of the same length, which replaces the first in every library of that unit.
"""

import re
from collections.abc import Collection
from itertools import product
from pathlib import Path
from string import ascii_letters, digits

from convoy.fmi import elf

_ALLOCATOR = re.compile(
    rb"(m|c|re|v|pv|aligned_)alloc|(posix_)?memalign|free|reallocarray|malloc_usable_size"
)
_beginnings = map("".join, product(digits + ascii_letters, repeat=3))


def set_apart(libraries: Collection[Path], taken: Collection[str]) -> None:
    """`taken` are those of their names that another unit has brought."""
    names = set(taken) - _from_the_system(taken) if taken else set()
    new_names = {name: next(_beginnings) + name.encode()[3:].decode(errors="replace") for name in names}
    for library in libraries:
        content = original = library.read_bytes()
        for name, new_name in new_names.items():
            content = _mention(name).sub(new_name.encode() + b"\0", content)
        edited = bytearray(content)
        for symbol in elf.definitions(content):
            if symbol.is_unique:
                elf.weaken(edited, symbol)
        if edited != original:
            library.write_bytes(edited)
        if library.name in new_names:
            library.with_name(new_names[library.name]).hardlink_to(library)


def drop_allocator(library: Path) -> None:
    """Makes it use libc's `malloc`. Its own `free` could not take what libc's `strdup` or `getline` give."""
    edited = bytearray(content := library.read_bytes())
    for symbol in elf.definitions(content):
        if _ALLOCATOR.fullmatch(symbol.name):
            elf.undefine(edited, symbol)
    library.write_bytes(edited)


def can_rename(libraries: Collection[Path], taken: Collection[str]) -> bool:
    """Not if a name is put together as the model runs: then no other library spells it out."""
    unmentioned = set(taken)
    for library in libraries:
        content = library.read_bytes() if unmentioned - {library.name} else b""
        unmentioned = {name for name in unmentioned if name == library.name or name.encode() not in content}
    return not unmentioned


def _mention(name: str) -> re.Pattern[bytes]:
    spelt = re.escape(name.encode())
    return re.compile(spelt + rb"\x00(?<![\w.+-]" + spelt + rb"\x00)")


def _from_the_system(names: Collection[str]) -> set[str]:
    """Those for which the loader took the system's library, as it would for a unit that is alone."""
    paths = Path("/proc/self/maps").read_text(errors="replace").splitlines()
    stems = {Path(path).name.split(".so")[0] for path in paths if ".so" in path and "/fmu/" not in path}
    return {name for name in names if name.split(".so")[0] in stems}
