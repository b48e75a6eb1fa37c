"""Finds or builds a model's library, and inspects it without loading it. Problems raise ValueError."""

import os
import struct
from collections.abc import Iterator
from pathlib import Path

from convoy.fmi import sources
from convoy.fmi.description import Description
from convoy.fmi.model import Binary

_MACHINE = os.uname().machine
_FOLDERS = [f"{_MACHINE}-linux", "linux64"]
_ELF_MACHINES = {"x86_64": 62, "aarch64": 183}
_DYNAMIC_SYMBOLS, _UNIQUE_BINDING = 11, 10
_SECTION = struct.Struct("<4xI16xQQI20x")  # type, offset, size, linked section
_SYMBOL = struct.Struct("<IBxH16x")  # name, binding and type, section
_DO_STEP = (b"fmi2DoStep", b"fmi3DoStep")
_RANDOM = {b"rand", b"srand", b"random", b"srandom"}
_RANDOM48 = {b"drand48", b"lrand48", b"mrand48", b"srand48"}


def find(folder: Path, description: Description) -> Binary:
    identifier = description.identifier
    paths = [folder / "binaries" / name / f"{identifier}.so" for name in _FOLDERS]
    for path in paths:
        if path.is_file() and _runs_here(path):
            return _inspect(folder, path)
    if (configuration := sources.configuration(folder, description)) is not None:
        sources.build(folder, configuration, paths[0])
        return _inspect(folder, paths[0])
    for path in paths:
        if misnamed := sorted(other.name for other in path.parent.glob("*.so") if _runs_here(other)):
            raise ValueError(
                f"its description asks for {path.name}, but binaries/{path.parent.name} has only "
                f"{', '.join(misnamed)}; export it again, and do not rename its library"
            )
    others = sorted(path.name for path in folder.glob("binaries/*/") if path.is_dir())
    raise ValueError(
        f"it has no {identifier}.so for {_MACHINE} Linux (it has: {', '.join(others) or 'no binaries'}); "
        "export it for this platform, or with its C sources"
    )


def _runs_here(path: Path) -> bool:
    with path.open("rb") as file:
        header = file.read(20)
    return (
        header.startswith(b"\x7fELF\2\1") and int.from_bytes(header[18:], "little") == _ELF_MACHINES[_MACHINE]
    )


def _inspect(folder: Path, path: Path) -> Binary:
    try:
        symbols = list(_symbols(path.read_bytes()))
    except (struct.error, IndexError, ValueError) as error:
        raise ValueError(f"its library {path.name} is damaged; export or copy it again") from error
    imported = {name for name, _, _, defined in symbols if not defined}
    libraries = {other.name.split(".so")[0] for other in path.parent.rglob("*.so*") if other != path}
    do_steps = [name for name, _, _, defined in symbols if defined and name.endswith(_DO_STEP)]
    return Binary(
        path=str(path.relative_to(folder)),
        prefix=min(do_steps, key=len, default=b"")[: -len(_DO_STEP[0])].decode(errors="replace"),
        exclusive=tuple(sorted(libraries | ({"rand48"} if imported & _RANDOM48 else set()))),
        draws_random=bool(imported & _RANDOM),
        unique_symbols=tuple(offset for _, offset, binding, _ in symbols if binding == _UNIQUE_BINDING),
    )


def _symbols(elf: bytes) -> Iterator[tuple[bytes, int, int, bool]]:
    """Each dynamic symbol's name, the offset of its binding, that binding, and whether it is defined here."""
    table, count = struct.unpack_from("<40xQ12xH", elf)
    sections = [_SECTION.unpack_from(elf, table + index * _SECTION.size) for index in range(count)]
    for kind, start, size, link in sections:
        if kind == _DYNAMIC_SYMBOLS:
            for offset in range(start, start + size, _SYMBOL.size):
                name, info, section = _SYMBOL.unpack_from(elf, offset)
                name += sections[link][1]
                yield elf[name : elf.index(0, name)], offset + 4, info >> 4, section != 0
