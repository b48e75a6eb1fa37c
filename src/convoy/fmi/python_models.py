"""Makes the libraries of a PythonFMU model use their own functions and variables.

Python loads a library so that the process's symbols come first: a library's own `gamma` would be libm's.
Only a library with such a clash is loaded as other models' are (native/loader.c), just before Python loads
it. The rest may rely on Python's way. Each such unit has a process of its own.
"""

import ctypes
import os
import re
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

from convoy.fmi import _native, elf, library_copies

_NEVER_OWN = re.compile(rb"_.*|Py.*|environ")  # the toolchain's names, and those that stay the process's
_FILE_ARGUMENT = {"ctypes.dlopen": 0, "import": 1}  # of the audit events that precede a dlopen


class _Library(NamedTuple):
    path: Path
    defines: list[bytes]
    needs: set[str]


def is_python_model(resources: Path) -> bool:
    return (resources / "slavemodule.txt").is_file()


def prepare(resources: Path) -> None:
    """Call it before a unit is instantiated. It does nothing for other exporters' models."""
    libraries = list(_libraries(resources)) if is_python_model(resources) else []
    clashing = {each.path: each for each in libraries if any(map(_is_global, each.defines))}
    if not clashing:
        return
    while more := _dependants(libraries, clashing):
        clashing |= more
    for each in libraries:
        library_copies.drop_allocator(each.path)
    free = {name for each in clashing.values() for name in each.defines if not _is_global(name)}

    def load_first(event: str, arguments: tuple[Any, ...]) -> None:
        file = arguments[_FILE_ARGUMENT[event]] if event in _FILE_ARGUMENT else None
        if file and (library := clashing.pop(Path(os.fsdecode(file)).resolve(), None)):
            if taken := [name for name in library.defines if name in free and _is_global(name)]:
                problem = (
                    f"{library.path.name} defines names that the process has, and also {taken[0].decode()}, "
                    "which a library loaded with RTLD_GLOBAL has; rename the former, or hide them"
                )
                print(problem, file=sys.stderr, flush=True)  # PythonFMU does not log why it could not start
                raise OSError(problem)
            _native.load_library(os.fsencode(library.path))
            free.difference_update(library.defines)

    sys.addaudithook(load_first)


def _libraries(resources: Path) -> Iterator[_Library]:
    for path in resources.resolve().rglob("*"):
        content = path.read_bytes() if library_copies.is_own_library(path) else b""
        if names := [each.name for each in elf.definitions(content)]:
            own = [n for n in names if not (_NEVER_OWN.fullmatch(n) or library_copies.ALLOCATOR.fullmatch(n))]
            yield _Library(path, own, {os.path.basename(name) for name in elf.needed(content)})


def _dependants(libraries: list[_Library], known: dict[Path, _Library]) -> dict[Path, _Library]:
    names = {path.name for path in known}
    return {each.path: each for each in libraries if each.needs & names and each.path not in known}


@cache
def _libcs_names() -> set[bytes]:
    """Also obsolete ones, such as `step`, which the loader binds although `dlsym` does not find them."""
    paths = set(re.findall(r"/.*/lib[cm][.-].*", Path("/proc/self/maps").read_text()))
    return {
        each.name
        for path in paths
        if os.path.exists(path)
        for each in elf.definitions(Path(path).read_bytes())
    }


def _is_global(name: bytes) -> bool:
    try:
        ctypes.pythonapi[name]  # type: ignore[index]
    except AttributeError:
        return name in _libcs_names()
    return True
