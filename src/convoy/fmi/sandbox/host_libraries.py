"""What one model takes from its host, and the platform that follows. See `scenario.model.platforms`."""

import functools
import os
import re
import sysconfig
import zlib
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

import convoy
from convoy.fmi import _native
from convoy.fmi.package import cell_layout, elf, symbols, windows
from convoy.fmi.package import checksums as pristine
from convoy.fmi.package.model import Model, Stamp
from convoy.fmi.sandbox import confinement, namespaces, trouble
from convoy.scenario.model import platforms
from convoy.scenario.model.interface import CELL_BYTES

COMPARED_STEPS = 4  # that every probe takes, however slow its model

# These count by their versions and by what they answer, so that a security update changes no platform.
_RUNTIME = re.compile(
    r"(lib(c|m|mvec|dl|rt|util|pthread|resolv|nss_\w+|gcc_s|stdc\+\+|python[\d.]+)|ld-linux[\w-]*|ld)"
    r"(-[\d.]+)?\.so[\d.]*"
)
# Shells and service managers set these anew at each start.
_FLEETING = re.compile(
    r"_|(OLD)?PWD|SHLVL|TERM|INVOCATION_ID|JOURNAL_STREAM|(SYSTEMD|WATCHDOG|SSH|SUDO|XDG_SESSION)_\w+"
)
_READS_ENVIRONMENT = b"getenv"
_LOADERS_LIST = "/etc/ld.so.cache"
_NO_LIBRARY = "convoy-no-such-library.so"


class Conduct(Struct, frozen=True):
    """A model's first steps in a probe."""

    outputs: dict[str, int]  # the checksum of each, by name; none if another probe might find others
    libraries: dict[str, int]  # the checksums of those that it had loaded by then, by path

    def loads_like(self, other: "Conduct") -> bool:
        return sorted(self.libraries.values()) == sorted(other.libraries.values())


class HostLibraries(Struct, frozen=True):
    """What a model's platform on this host is made of, and what shows that it must be found again."""

    stem: str  # of the platform: the machine and the libraries
    outputs: dict[str, int]  # see Conduct
    secret: int  # customers lack it, so they cannot try guesses against a digest
    libraries: dict[str, Stamp]  # and the places in which the loader would find others
    setting: str | None  # None if nothing in it can reach the model

    def platform(self, published: Iterable[str]) -> str:
        """An output that no run can read, such as a licence's remaining days, sets no host apart."""
        if not (names := sorted(self.outputs.keys() & published)):
            return self.stem
        rows = _digest(self.secret, [self.outputs[name] for name in names])
        return platforms.with_rows(self.stem, _digest(names), rows)

    def holds(self, setting: str) -> bool:
        """Raises OSError."""
        return not _changed(self.libraries) and self.setting in (None, setting)


class Watch:
    """Raises pristine.Damaged once this process may have loaded a library that no probe of its models saw."""

    def __init__(self, models: Iterable[Model], count_loads: Callable[[], int] = _native.count_loads) -> None:
        self._stamps = {path: stamp for model in models for path, stamp in model.host_libraries.items()}
        self._count_loads = count_loads
        self._loads = count_loads()

    def check_before_confinement(self) -> None:
        """That may hide files, so only now does it tell that one is gone."""
        _require_none(_changed(self._stamps))

    def check(self, has_failed: bool) -> None:
        """After calls of the models, and before anyone hears what came of them."""
        if self._stamps and ((loads := self._count_loads()) != self._loads or has_failed):
            self._loads = loads
            _require_none(list(filter(os.path.isfile, _changed(self._stamps))))


def _require_none(changed: list[str]) -> None:
    if changed:
        raise pristine.Damaged(f"{changed[0]} has changed since a model that depends on it was probed")


def _changed(stamps: dict[str, Stamp]) -> list[str]:
    """A file that was written again with the same content is not."""
    touched = (path for path, stamp in stamps.items() if _state(path) != (stamp and stamp[0]))
    return [path for path in touched if _content(_stamp(path)) != _content(stamps[path])]


def _content(stamp: Stamp) -> int | None:
    return stamp[1] if stamp else None


def _watched(libraries: set[str], searched: set[str]) -> set[str]:
    """These, and all whose coming or change may make the loader take other libraries in their place."""
    if not libraries:
        return set()
    names = set()
    for name in map(os.path.basename, libraries):
        names.add(name)
        while shorter := re.fullmatch(r"(.+\.so(\.\d+)*)\.\d+", name):  # a model may ask for any of these
            names.add(name := shorter[1])
    absent = {folder for folder in searched if not os.path.isdir(folder)}
    rivals = (os.path.join(folder, name) for folder in searched - absent for name in names)
    return {
        *libraries,
        *rivals,
        *(each for each in absent if os.path.dirname(each) not in absent),
        _LOADERS_LIST,
    }


def find(model: Model, machine: str, setting: str, conduct: Conduct | None) -> HostLibraries:
    """`machine` is the host's `platform_id`. Raises OSError."""
    linked, searched, lacks_one = _trace(model)
    conduct = conduct or Conduct({}, {})
    later = {path: each for path, each in conduct.libraries.items() if path not in linked}
    is_private = confinement.privacy(model)
    the_hosts = (path for path in later if os.path.exists(path) and not is_private(path))
    watched = _watched({*linked.values(), *the_hosts}, searched)
    stamps = {path: _stamp(path) for path in sorted(watched)}
    secret = pristine.checksum(model.stock.archive)
    # From the stamps, lest a library that has changed since the probe pass for the one before.
    parts = [machine, _digest(secret, sorted(_content(stamps[path]) or 0 for path in linked.values()))]
    if model.binary.is_for_windows:
        parts[-1] = f"wine-{parts[-1]}"
    if later:
        parts.append(_digest(secret, sorted(_content(stamps.get(path)) or later[path] for path in later)))
    elif lacks_one and not conduct.outputs:  # runs accepted now must find the host once that is installed
        parts.pop()
    library = Path(model.folder, model.binary.path)
    is_open = model.own_process or _READS_ENVIRONMENT in (s.name for s in elf.symbols(library.read_bytes()))
    return HostLibraries("/".join(parts), conduct.outputs, secret, stamps, setting if is_open else None)


def output_checksums(model: Model, rows: list[bytes]) -> dict[str, int]:
    """By name, from rows that hold all the model's outputs.

    Without zeros, so that the room that a host gives to texts changes no platform.
    """
    found = {}
    for variable, cell in cell_layout.place(model.outputs, 0)[0]:
        part = slice(cell * CELL_BYTES, (cell + variable.cells) * CELL_BYTES)
        found[variable.name] = zlib.crc32(b"\0".join(row[part].replace(b"\0", b"") for row in rows))
    return found


def foreign(paths: Iterable[str], own_folders: Iterable[Path | str]) -> list[str]:
    """Those libraries that are neither the model's own, nor Convoy's or Python's."""
    python = Path(sysconfig.get_path("stdlib"), "lib-dynload")
    folders = [Path(each).resolve() for each in (*own_folders, *convoy.__path__, python)]
    return [path for path in paths if _is_foreign(path, folders)]


def checksums(paths: Iterable[str], own_folders: Iterable[Path | str]) -> dict[str, int]:
    """Of the foreign ones."""
    found = {}
    for path in foreign(paths, own_folders):
        with suppress(FileNotFoundError):  # it was deleted once it was loaded
            found[path] = pristine.checksum(path)
    return found


def _is_foreign(path: str, own_folders: Iterable[Path]) -> bool:
    return not (_RUNTIME.fullmatch(Path(path).name) or any(map(Path(path).is_relative_to, own_folders)))


def _trace(model: Model) -> tuple[dict[str, str], set[str], bool]:
    """The paths at which the loader finds the host's libraries, by real path; the host's folders in which
    it looks; and whether it misses any library.
    """
    if model.binary.is_for_windows:
        return {path: path for path in windows.deciding_files()}, set(), False
    folder = Path(model.folder).resolve()
    # It seeks the preloaded library wherever the model's own `dlopen` would.
    done = symbols.trace(folder / model.binary.path, LD_DEBUG="libs", LD_PRELOAD=_NO_LIBRARY)
    paths = filter(os.path.isabs, symbols.listed(done))
    found = {real: path for path in paths if _is_foreign(real := os.path.realpath(path), [folder])}
    tried = map(os.fsdecode, set(re.findall(rb"trying file=(/.+)/", done.stderr)))
    searched = {each for each in tried if not Path(each).is_relative_to(folder)}
    return found, searched, b"=> not found" in done.stdout


def _state(path: str) -> tuple[int, int, int] | None:
    try:
        found = os.stat(path)
    except (FileNotFoundError, NotADirectoryError, PermissionError):  # the loader passes over these too
        return None
    return found.st_ino, found.st_size, found.st_mtime_ns


def _stamp(path: str) -> Stamp:
    if state := _state(path):
        with suppress(FileNotFoundError, PermissionError):
            return state, _checksum(path, state) if os.path.isfile(path) else 0
    return None


@functools.lru_cache(maxsize=4096)
def _checksum(path: str, state: tuple[int, int, int]) -> int:
    return pristine.checksum(path)


def present_setting() -> str:
    """Digests the environment, the state of the loader's list of libraries, and what the machine refuses."""
    variables = sorted(each for each in os.environ.items() if not _FLEETING.fullmatch(each[0]))
    return _digest(variables, _state(_LOADERS_LIST), trouble.obstacle() or namespaces.refusal())


def _digest(*values: object) -> str:
    import hashlib  # not in a worker, whose model would get its libcrypto in place of one that it brings

    return hashlib.sha256(ascii(values).encode()).hexdigest()[:8]
