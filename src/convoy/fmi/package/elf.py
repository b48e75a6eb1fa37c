"""Reads a library's dynamic symbols, relocations and code without loading it."""

import re
import struct
from collections.abc import Iterator
from typing import NamedTuple

_MAGIC = b"\x7fELF\2\1"  # 64 bits, little-endian
_DYNAMIC_SYMBOLS, _WEAK_BINDING, _UNIQUE_BINDING = 11, 2, 10
_DYNAMIC, _LOADS = 6, (1, 0x7FFFFFFD, 0x7FFFFFFF)  # DT_NEEDED, DT_AUXILIARY and DT_FILTER
_ENTRY = struct.Struct("<qQ")  # tag, value
_SECTION = struct.Struct("<4xIQ8xQQI20x")  # type, flags, offset, size, linked section
_SYMBOL = struct.Struct("<IBxH8xQ")  # name, binding and type, section, size
_FUNCTIONS = (2, 10)  # STT_FUNC and STT_GNU_IFUNC
_VERSIONS, _NO_CONTENT = 0x6FFFFFFF, 8  # types of section
_UNVERSIONED, _OLD_VERSION = 1, 0x8000  # the highest such index, and a flag of one
_RELOCATION = struct.Struct("<8xII8x")  # type, symbol
_RELOCATIONS, _EXECUTABLE = 4, 4  # a section's type, and a flag of one
_LOADER = 3  # PT_INTERP
_X86_64, _AARCH64 = 62, 183
_THREAD_OFFSET = {_X86_64: 18, _AARCH64: 1030}  # R_X86_64_TPOFF64 and R_AARCH64_TLS_TPREL
# `syscall` or `int 0x80`, and `svc 0`. No sensible instruction begins with 00 00 or ff ff, so what comes
# before those is the low half of a nearby address.
_SYSTEM_CALL = {
    _X86_64: re.compile(rb"(\x0f\x05|\xcd\x80)(?!\x00\x00|\xff\xff)"),
    _AARCH64: re.compile(rb"\x01\x00\x00\xd4"),
}


class Symbol(NamedTuple):
    """An entry of the dynamic symbol table."""

    name: bytes
    offset: int  # of the entry, in the file
    is_unique: bool  # the loader merges it across libraries
    is_defined: bool
    is_weak: bool
    is_function: bool
    size_bytes: int
    has_version: bool
    is_obsolete: bool  # only programs that were linked long ago get it


def machine(header: bytes) -> int | None:
    return int.from_bytes(header[18:20], "little") if header.startswith(_MAGIC) else None


def symbols(elf: bytes) -> Iterator[Symbol]:
    """Raises ValueError if the library is damaged."""
    try:
        versions = (int.from_bytes(elf[at : at + 2], "little") for at, _ in _entries(elf, _VERSIONS, 2))
        for offset, names in _entries(elf, _DYNAMIC_SYMBOLS, _SYMBOL.size):
            name, info, section, size_bytes = _SYMBOL.unpack_from(elf, offset)
            binding, version = info >> 4, next(versions, _UNVERSIONED)
            text = elf[names + name : elf.index(0, names + name)]
            yield Symbol(
                text, offset, binding == _UNIQUE_BINDING, section != 0, binding == _WEAK_BINDING,
                info & 0xF in _FUNCTIONS, size_bytes, version > _UNVERSIONED, version >= _OLD_VERSION,
            )  # fmt: skip
    except (struct.error, IndexError) as error:
        raise ValueError(error) from error


def looked_up(elf: bytes) -> set[bytes]:
    """The names that the loader seeks for it with no version. Raises ValueError if it is damaged."""
    used = {symbol for _, symbol in _relocations(elf)}
    return {each.name for index, each in enumerate(symbols(elf)) if index in used and not each.has_version}


def starts_at_zero(elf: bytes, variable: Symbol) -> bool:
    """Whether it lies in the section that compilers keep for such variables."""
    section = _SYMBOL.unpack_from(elf, variable.offset)[2]
    return any(kind == _NO_CONTENT for kind, *_ in _sections(elf)[section : section + 1])


def needed(elf: bytes) -> Iterator[str]:
    """The libraries that are loaded with this one. Raises ValueError if it is damaged."""
    try:
        for offset, names in _entries(elf, _DYNAMIC, _ENTRY.size):
            tag, name = _ENTRY.unpack_from(elf, offset)
            if tag in _LOADS:
                yield elf[names + name : elf.index(0, names + name)].decode(errors="replace")
    except (struct.error, IndexError) as error:
        raise ValueError(error) from error


def is_program(elf: bytes) -> bool:
    """Whether it names a loader. A few libraries do too. Raises ValueError if it is damaged."""
    try:
        table, size_bytes, count = struct.unpack_from("<32xQ14xHH", elf)
        return any(struct.unpack_from("<I", elf, table + n * size_bytes)[0] == _LOADER for n in range(count))
    except struct.error as error:
        raise ValueError(error) from error


def has_static_tls(elf: bytes) -> bool:
    """Whether its thread-local data must fit in the small block that a process reserves at its start."""
    wanted = _THREAD_OFFSET[machine(elf) or 0]
    return any(kind == wanted for kind, _ in _relocations(elf))


def _relocations(elf: bytes) -> Iterator[tuple[int, ...]]:
    try:
        for offset, _ in _entries(elf, _RELOCATIONS, _RELOCATION.size):
            yield _RELOCATION.unpack_from(elf, offset)
    except (struct.error, IndexError) as error:
        raise ValueError(error) from error


def may_call_kernel(elf: bytes) -> bool:
    """Whether its code holds the bytes of a system call, though they may be part of another instruction."""
    return code_has(elf, _SYSTEM_CALL[machine(elf) or 0])


def code_has(elf: bytes, pattern: re.Pattern[bytes]) -> bool:
    code = (elf[start : start + size] for _, flags, start, size, _ in _sections(elf) if flags & _EXECUTABLE)
    return any(map(pattern.search, code))


def _sections(elf: bytes) -> list[tuple[int, ...]]:
    table, count = struct.unpack_from("<40xQ12xH", elf)
    return [_SECTION.unpack_from(elf, table + index * _SECTION.size) for index in range(count)]


def _entries(elf: bytes, kind: int, size_bytes: int) -> Iterator[tuple[int, int]]:
    """Where each entry of such sections lies, and where their names begin."""
    sections = _sections(elf)
    for its_kind, _, start, size, link in sections:
        if its_kind == kind:
            yield from ((offset, sections[link][2]) for offset in range(start, start + size, size_bytes))


def definitions(content: bytes) -> list[Symbol]:
    """A file that only has a library's name has none."""
    try:
        return [each for each in symbols(content) if each.is_defined] if machine(content) else []
    except ValueError:
        return []


def weaken(content: bytearray, symbol: Symbol) -> None:
    content[symbol.offset + 4] = _WEAK_BINDING << 4 | content[symbol.offset + 4] & 0xF


def undefine(content: bytearray, symbol: Symbol) -> None:
    """With no section and no address, it is imported."""
    content[symbol.offset + 6 : symbol.offset + 16] = bytes(10)
