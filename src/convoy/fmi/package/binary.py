"""Finds or builds a model's library, and inspects it without loading it. Problems raise ValueError."""

import os
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from convoy.fmi.package import elf, library_copies, sources, symbols, windows
from convoy.fmi.package.exports import DO_STEP, SET_TIME, prefixes, with_exports
from convoy.fmi.package.model import Binary
from convoy.scenario.model.description import Description
from convoy.wire.messages.unoffered import NEEDS_WINE, NO_LIBRARY, Unfit

_MACHINE = os.uname().machine
_FOLDERS = [f"{_MACHINE}-linux", "linux64"]
_ELF_MACHINES = {"x86_64": 62, "aarch64": 183}


def find(folder: Path, description: Description, wine: bool) -> Binary:
    """One for Windows is the last choice, and only with `wine`."""
    try:
        path = _for_linux(folder, description)
    except ValueError as error:
        if not (library := windows.library(folder, description.identifier)):
            raise
        if not wine:
            raise Unfit(
                f"{error}. Or, to run its Windows library, add `wine = true` to host.toml", NEEDS_WINE
            ) from error
        return windows.prepare(folder, library)
    return _inspect(folder, path)


def _for_linux(folder: Path, description: Description) -> Path:
    identifier = description.identifier
    paths = [folder / "binaries" / name / f"{identifier}.so" for name in _FOLDERS]
    for path in paths:
        if path.is_file() and _runs_here(path):
            return path
    if (configuration := sources.configuration(folder, description)) is not None:
        # Exporters that keep their solver's code to themselves ship the rest beside a whole library.
        has_other = bool(windows.library(folder, identifier))
        sources.build(folder, configuration, paths[0], must_be_whole=has_other)
        if has_other and not _has_steps(paths[0], description):
            paths[0].unlink()
            raise ValueError(f"its sources lack FMI's functions; export it with a binary for {_FOLDERS[0]}")
        return paths[0]
    for path in paths:
        if misnamed := sorted(other.name for other in path.parent.glob("*.so") if _runs_here(other)):
            raise ValueError(
                f"its description asks for {path.name}, but binaries/{path.parent.name} has only "
                f"{', '.join(misnamed)}; export it again, and do not rename its library"
            )
    others = sorted(path.name for path in folder.glob("binaries/*/") if path.is_dir())
    raise Unfit(
        f"it has no {identifier}.so for {_MACHINE} Linux (it has: {', '.join(others) or 'no binaries'}); "
        "export it for this platform, or with its C sources",
        NO_LIBRARY,
    )


def _runs_here(path: Path) -> bool:
    with path.open("rb") as file:
        return elf.machine(file.read(20)) == _ELF_MACHINES[_MACHINE]


def _exports(entries: Iterable[elf.Symbol]) -> str:
    return "\n".join(each.name.decode(errors="replace") for each in entries if each.is_defined)


def _has_steps(path: Path, description: Description) -> bool:
    own_solver = description.interface.tag == "CoSimulation"
    return bool(prefixes(_exports(elf.symbols(path.read_bytes())), DO_STEP if own_solver else SET_TIME))


def _inspect(folder: Path, path: Path) -> Binary:
    try:
        entries = list(elf.symbols(path.read_bytes()))
    except ValueError as error:
        raise ValueError(f"its library {path.name} is damaged; export or copy it again") from error
    symbols.check(folder, path)
    return replace(
        with_exports(str(path.relative_to(folder)), _exports(entries)),
        has_unique_symbols=any(each.is_unique for each in entries),
        allocators=tuple(
            str(each.relative_to(folder)) for each in sorted(path.parent.rglob("*")) if _has_allocator(each)
        ),
    )


def _has_allocator(file: Path) -> bool:
    if not (library_copies.is_own_library(file) and _runs_here(file)):
        return False
    content = file.read_bytes()
    if not any(each.name == b"malloc" for each in elf.definitions(content)):
        return False
    return ".so" in file.name or not elf.is_program(content)  # in a program, libc itself uses that `malloc`
