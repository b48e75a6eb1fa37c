"""Refuses a model if a name that it shares with libc or libm cannot be bound for certain. Nothing is loaded.

native/libc_names.c binds such names. These rules find what that would leave in doubt. It applies
them itself to a library that a model opens later.
"""

import functools
import os
import re
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from convoy.fmi import _native
from convoy.fmi.package import elf, library_copies

# Of a process that met such a doubt only while loading. Its last line says which.
UNBOUND_STATUS = _native.UNBOUND_STATUS

_LIBC = re.compile(r"lib([cm])(-[\d.]+)?\.so[\d.]*")
_GLIBC = re.compile(
    r"(lib(c|m|mvec|dl|rt|util|pthread|resolv|nsl|anl)|ld-linux[\w-]*|ld)(-[\d.]+)?\.so[\d.]*"
)
_LOADS_MORE = re.compile(rb"dlm?open|Py.*")

# The next three are as in libc_names.c.
_LEFT_TO_PROGRAMS = re.compile(rb"([jy][01n]|gamma|drem|exp10|pow10|finite|scalb|significand)[fl]?")
_STANDARD = re.compile(rb"(str|stp|mem|wcs|pthread_|getopt).*|.*printf|bzero|bcopy")
_SETTERS = {  # of libc's variables, each with its size in bytes
    rb"(__)?l?gamma[fl]?(_finite)?": {b"signgam": 4},
    rb"(__posix_)?getopt(_long|_long_only)?|argp_parse": {
        b"optarg": 8,
        b"optind": 4,
        b"opterr": 4,
        b"optopt": 4,
    },
    rb"tzset|mktime|(local|c)time(_r)?": {b"tzname": 16, b"timezone": 8, b"daylight": 4},
}


class _Library:
    """What one library has in common with libc and libm."""

    def __init__(self, path: Path, folder: Path) -> None:
        self.path = path
        self.is_brought = path.is_relative_to(folder)
        self.title = f"its {path.relative_to(folder)}" if self.is_brought else f"the host's {path}"
        self.names: set[bytes] = set()  # that it defines or imports
        self.clashes: dict[bytes, elf.Symbol] = {}  # its definitions that could take the place of theirs
        self.loads_more = False
        with suppress(ValueError):  # a damaged library cannot be loaded either
            for each in elf.symbols(path.read_bytes()):
                self.loads_more |= not each.is_defined and bool(_LOADS_MORE.fullmatch(each.name))
                if each.name in _libc()[0]:
                    self.names.add(each.name)
                    if each.is_defined and not (each.has_version or each.name.startswith(b"_")):
                        self.clashes[each.name] = each
        if b"malloc" in self.clashes:  # all of an allocator stays libc's
            allocators = library_copies.ALLOCATOR, library_copies.ALLOCATING
            self.clashes = {
                k: v for k, v in self.clashes.items() if not any(a.fullmatch(k) for a in allocators)
            }

    @functools.cached_property
    def looked_up(self) -> set[bytes]:
        with suppress(ValueError):
            return elf.looked_up(self.path.read_bytes()) & self.names
        return set()


def check(folder: Path, binary: Path) -> None:
    """The FMU is unpacked in `folder`. Raises ValueError, which says what to change."""
    folder, binary = folder.resolve(), binary.resolve()
    order = [binary, *(Path(binary.parent, path).resolve() for path in listed(trace(binary)))]
    brought = (each for each in folder.rglob("*") if not each.name.startswith(".convoy-"))
    paths = dict.fromkeys([*order, *filter(_is_library, sorted(brought))])
    libraries = [_Library(path, folder) for path in paths if not _GLIBC.fullmatch(path.name)]
    for library in libraries:
        for name, doubt in _doubts(library, libraries, order):
            if any(name in each.names and name in each.looked_up for each in libraries):
                raise ValueError(f'{library.title} defines "{name.decode()}", as libc or libm does, {doubt}')


def _is_library(file: Path) -> bool:
    """A program that the model starts has a process of its own, where nothing is rebound."""
    with suppress(ValueError):
        return library_copies.is_own_library(file) and (
            ".so" in file.name or not elf.is_program(file.read_bytes())
        )
    return False


def _doubts(library: _Library, libraries: list[_Library], order: list[Path]) -> Iterator[tuple[bytes, str]]:
    """`order` has the libraries that are loaded with the model, as the loader searches them."""
    ahead = order[: order.index(library.path)] if library.path in order and not library.is_brought else []
    for name, own in library.clashes.items():
        theirs, is_maths = _libc()[0][name], name in _libc()[1]
        if theirs.is_obsolete or theirs.is_function != own.is_function:
            continue  # theirs cannot be meant
        is_standard = not _LEFT_TO_PROGRAMS.fullmatch(name) if is_maths else _STANDARD.fullmatch(name)
        if own.is_weak and own.is_function:
            if not is_standard:
                yield name, "but weakly, so either may be meant; rename it, or remove it if it is a stand-in"
        elif any(_part_of_libc(each) == "cm"[is_maths] for each in ahead):
            if not _LEFT_TO_PROGRAMS.fullmatch(name):
                advice = "put that library in the FMU, link the model to it ahead of libm, or rename it"
                yield name, f"and is loaded after them, so either may be meant; {advice}"
        elif _may_be_set_later(library, own, libraries, order):
            yield name, "and a library that is loaded later may set theirs; declare it extern, or rename it"


def _may_be_set_later(
    library: _Library, own: elf.Symbol, libraries: list[_Library], order: list[Path]
) -> bool:
    """A variable that may lack only an `extern` is bound once, by the functions that are in use by then."""
    setters = next((each for each, sizes in _SETTERS.items() if sizes.get(own.name) == own.size_bytes), None)
    if not (setters and any(each.loads_more for each in libraries)):
        return False
    present = {
        *order,
        library.path,
        *(Path(library.path.parent, p).resolve() for p in listed(trace(library.path))),
    }
    in_use = (
        name
        for each in libraries
        if each.path in present and (each.is_brought or each is library)
        for name in each.names
    )
    is_settled = any(re.fullmatch(setters, name) for name in in_use)
    return not is_settled and elf.starts_at_zero(library.path.read_bytes(), own)


def trace(library: Path, **settings: str) -> subprocess.CompletedProcess[bytes]:
    """Has the loader list what it would load with this library. It runs none of them."""
    loader = next(path for path in _installed() if path.name.startswith("ld-"))
    search = ":".join(filter(None, [".", os.environ.get("LD_LIBRARY_PATH")]))
    settings |= {"LD_TRACE_LOADED_OBJECTS": "1", "LD_LIBRARY_PATH": search}
    return subprocess.run([loader, library], env=settings, cwd=library.parent, capture_output=True)


def listed(traced: subprocess.CompletedProcess[bytes]) -> list[str]:
    """Their paths, in the order of search. Some may be relative to the library's folder."""
    found = re.findall(rb"^\t(?:.+ => )?(.*/.+) \(0x\w+\)$", traced.stdout, re.MULTILINE)
    return list(map(os.fsdecode, found))


def mapped(pid: int | str = "self") -> set[str]:
    """The files whose code a process has loaded."""
    lines = (line.split(maxsplit=5) for line in Path(f"/proc/{pid}/maps").read_bytes().splitlines())
    return {os.fsdecode(line[5]) for line in lines if b"x" in line[1] and line[-1].startswith(b"/")}


def _installed() -> list[Path]:
    """Those files, or the ones that an update has put in their place."""
    return [Path(each.removesuffix(" (deleted)")) for each in sorted(mapped())]


def _part_of_libc(path: Path) -> str:
    """Gives "c" for libc, and "m" for libm."""
    match = _LIBC.fullmatch(path.name)
    return match[1] if match else ""


@functools.cache
def _libc() -> tuple[dict[bytes, elf.Symbol], set[bytes]]:
    """The newest definition of each name in libc and libm, and which of them are libm's."""
    files = {_part_of_libc(path): path for path in _installed()}
    libc, libm = (elf.definitions(files[part].read_bytes()) for part in "cm")
    oldest_first = sorted(libc + libm, key=lambda each: not each.is_obsolete)
    return {each.name: each for each in oldest_first}, {each.name for each in libm}
