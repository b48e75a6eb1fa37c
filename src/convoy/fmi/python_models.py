"""Makes the libraries of a PythonFMU model use their own functions and variables.

Python loads a library so that the process's symbols come first: a library's own `gamma` would be libm's.
Only a library with such a clash is loaded as other models' are (native/loader.c), just before Python loads
it. The rest may rely on Python's way. Each such unit has a process of its own.
"""

import ctypes
import os
import re
import sys
from functools import cache, cached_property
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

from convoy.fmi import _native, elf, library_copies

_NEVER_OWN = re.compile(rb"_.*|Py.*|environ")  # the toolchain's names, and those that stay the process's
_FILE_ARGUMENT = {"ctypes.dlopen": 0, "import": 1}  # of the audit events that precede a dlopen


class _Library(NamedTuple):
    defines: set[bytes]
    uses: set[bytes]  # through the loader, its own among them
    needs: list[str]


def is_python_model(resources: Path) -> bool:
    return (resources / "slavemodule.txt").is_file()


def prepare(resources: Path) -> None:
    """Call it before a unit is instantiated. It does nothing for other exporters' models."""
    if is_python_model(resources):
        sys.addaudithook(_Binder(resources.parent.resolve()).note)


class _Binder:
    """Sees each file that Python is about to load for one unit."""

    def __init__(self, root: Path) -> None:
        self._root = root
        self._loaded_before = _mapped()
        self._own: dict[Path, _Library] = {}  # all that it has seen, with what they need

    @cached_property
    def _by_name(self) -> dict[str, Path]:
        return {path.name: path for path in self._root.rglob("*")}

    def note(self, event: str, arguments: tuple[Any, ...]) -> None:
        file = arguments[_FILE_ARGUMENT[event]] if event in _FILE_ARGUMENT else None
        if isinstance(file, str | bytes | os.PathLike) and os.sep in (name := os.fsdecode(file)):
            path = Path(name).resolve()
            if self._is_own(path) and path not in _mapped():
                self._load_if_it_clashes(path)

    def _is_own(self, path: Path) -> bool:
        is_systems = any(map(path.is_relative_to, (sys.prefix, sys.base_prefix, "/usr/lib", "/lib")))
        is_models = path.is_relative_to(self._root) or not (is_systems or path in self._loaded_before)
        return is_models and library_copies.is_own_library(path)

    def _load_if_it_clashes(self, path: Path) -> None:
        scope = self._scope(path)
        new = set(scope) - _mapped()
        definers = {name: each for each in reversed(scope) for name in self._own[each].defines}
        used = sorted({name for each in new for name in self._own[each].uses} & definers.keys())
        owners = {name: _global_owner(name) for name in used}
        strays = [name for name in used if owners[name] not in (None, definers[name])]
        clashes = [name for name in strays if owners[name] not in self._own]
        if clashes and (overridden := [name for name in strays if name not in clashes]):
            _refuse(
                f"{path.name} needs its own {clashes[0].decode()}, which the process has too, but also the "
                f"{overridden[0].decode()} of a library loaded with RTLD_GLOBAL; rename the first, or hide it"
            )
        if clashes:
            for each in new:
                self._drop_allocator(each)
            _native.load_library(os.fsencode(path))

    def _drop_allocator(self, library: Path) -> None:
        """Only the unit's own copies may be edited."""
        if library.is_relative_to(self._root.parent):
            library_copies.drop_allocator(library)
        elif any(each.name == b"malloc" for each in elf.definitions(library.read_bytes())):
            _refuse(f"{library} has its own malloc, and names that the process has too; put it into the FMU")

    def _scope(self, path: Path) -> list[Path]:
        """The library and those of the model that it needs, in the order of the loader's search."""
        scope = [path]
        for each in scope:
            if each not in self._own:
                self._own[each] = _read(each)
            for name in self._own[each].needs:
                beside = each.with_name(name)
                found = (beside if beside.exists() else self._by_name.get(name, beside)).resolve()
                if found not in scope and self._is_own(found):
                    scope.append(found)
        return scope


def _refuse(problem: str) -> NoReturn:
    print(problem, file=sys.stderr, flush=True)  # PythonFMU does not log why it could not start
    raise OSError(problem)


def _read(path: Path) -> _Library:
    content = path.read_bytes()
    names = (each.name for each in elf.definitions(content))
    own = {
        name for name in names if not (_NEVER_OWN.fullmatch(name) or library_copies.ALLOCATOR.fullmatch(name))
    }
    try:
        return _Library(own, elf.relocated(content), [os.path.basename(name) for name in elf.needed(content)])
    except ValueError:  # the loader will say what is wrong with it
        return _Library(set(), set(), [])


def _mapped() -> set[Path]:
    return {Path(name) for name in re.findall(r"/.*", Path("/proc/self/maps").read_text(errors="replace"))}


@cache
def _libcs_names() -> dict[bytes, Path]:
    """Also obsolete ones, such as `step`, which the loader binds although `dlsym` does not find them."""
    paths = (path for path in _mapped() if re.match(r"lib[cm][.-]", path.name) and path.exists())
    return {each.name: path for path in paths for each in elf.definitions(path.read_bytes())}


def _global_owner(name: bytes) -> Path | None:
    """The file whose definition a library gets if it is loaded in Python's way."""
    if name in _libcs_names():
        return _libcs_names()[name]
    try:
        address = ctypes.pythonapi[name]  # type: ignore[index]
    except AttributeError:
        return None
    info = (ctypes.c_char_p * 4)()  # a Dl_info, which begins with the file's name
    ctypes.pythonapi["dladdr"](address, info)
    return Path(os.fsdecode(info[0] or b"")).resolve()
