"""Reads a library's dynamic symbols without loading it."""

import struct
from collections.abc import Iterator
from typing import NamedTuple

_MAGIC = b"\x7fELF\2\1"  # 64 bits, little-endian
_DYNAMIC_SYMBOLS, _WEAK_BINDING, _UNIQUE_BINDING = 11, 2, 10
_DYNAMIC, _LOADS = 6, (1, 0x7FFFFFFD, 0x7FFFFFFF)  # DT_NEEDED, DT_AUXILIARY and DT_FILTER
_ENTRY = struct.Struct("<qQ")  # tag, value
_SECTION = struct.Struct("<4xI16xQQI20x")  # type, offset, size, linked section
_SYMBOL = struct.Struct("<IBxH16x")  # name, binding and type, section


class Symbol(NamedTuple):
    """An entry of the dynamic symbol table."""

    name: bytes
    offset: int  # of the entry, in the file
    is_unique: bool  # the loader merges it across libraries
    is_defined: bool


def machine(header: bytes) -> int | None:
    return int.from_bytes(header[18:20], "little") if header.startswith(_MAGIC) else None


def symbols(elf: bytes) -> Iterator[Symbol]:
    """Raises ValueError if the library is damaged."""
    try:
        for offset, names in _entries(elf, _DYNAMIC_SYMBOLS, _SYMBOL.size):
            name, info, section = _SYMBOL.unpack_from(elf, offset)
            text = elf[names + name : elf.index(0, names + name)]
            yield Symbol(text, offset, info >> 4 == _UNIQUE_BINDING, section != 0)
    except (struct.error, IndexError) as error:
        raise ValueError(error) from error


def needed(elf: bytes) -> Iterator[str]:
    """The libraries that are loaded with this one. Raises ValueError if it is damaged."""
    try:
        for offset, names in _entries(elf, _DYNAMIC, _ENTRY.size):
            tag, name = _ENTRY.unpack_from(elf, offset)
            if tag in _LOADS:
                yield elf[names + name : elf.index(0, names + name)].decode(errors="replace")
    except (struct.error, IndexError) as error:
        raise ValueError(error) from error


def _entries(elf: bytes, kind: int, size_bytes: int) -> Iterator[tuple[int, int]]:
    """Where each entry of such sections lies, and where their names begin."""
    table, count = struct.unpack_from("<40xQ12xH", elf)
    sections = [_SECTION.unpack_from(elf, table + index * _SECTION.size) for index in range(count)]
    for its_kind, start, size, link in sections:
        if its_kind == kind:
            yield from ((offset, sections[link][1]) for offset in range(start, start + size, size_bytes))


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
