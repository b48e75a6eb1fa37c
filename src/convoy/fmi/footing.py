"""What one model takes from its host, and the platform that follows from that. See `scenario.platforms`."""

import hashlib
import os
import re
import subprocess
import sysconfig
import zlib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from msgspec import Struct

import convoy
from convoy.fmi import elf, layout, pristine
from convoy.fmi.model import Model, Stamp
from convoy.scenario.interface import CELL_BYTES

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


class Conduct(Struct, frozen=True):
    """A model's first steps in a probe."""

    rows: tuple[int, ...]  # their checksums; none if another probe might find others
    libraries: dict[str, int]  # the checksums of those that it had loaded by then, by path

    def loads_like(self, other: "Conduct") -> bool:
        return sorted(self.libraries.values()) == sorted(other.libraries.values())


class Footing(Struct, frozen=True):
    """A model's platform on this host, and what shows that it must be found again."""

    platform: str
    libraries: dict[str, Stamp]
    setting: str | None  # None if nothing in it can reach the model

    def holds(self, setting: str) -> bool:
        """Raises OSError."""
        return not _changed(self.libraries) and self.setting in (None, setting)


@contextmanager
def loading(models: Iterable[Model]) -> Iterator[None]:
    """Raises pristine.Damaged if the models that are loaded within may not be on their platforms."""
    stamps = {path: stamp for model in models for path, stamp in model.host_libraries.items()}
    _require_none(_changed(stamps))
    try:
        yield
    finally:  # also after a failure to load. Confinement may have hidden some of the files.
        _require_none(list(filter(os.path.exists, _changed(stamps))))


def _require_none(changed: list[str]) -> None:
    if changed:
        raise pristine.Damaged(f"{changed[0]} has changed since a model that depends on it was probed")


def _changed(stamps: dict[str, Stamp]) -> list[str]:
    return [path for path, stamp in stamps.items() if _stamp(path) != stamp]


def _rivals(path: str) -> list[str]:
    """The files whose coming or change may make the loader take another library in place of this one."""
    names = [Path(path).name]
    while shorter := re.fullmatch(r"(.+\.so(\.\d+)*)\.\d+", names[-1]):  # a model may ask for any of these
        names.append(shorter[1])
    folders = filter(os.path.isabs, os.environ.get("LD_LIBRARY_PATH", "").split(":"))
    return [_LOADERS_LIST, *(os.path.join(folder, name) for folder in folders for name in names)]


def find(model: Model, machine: str, setting: str, conduct: Conduct | None) -> Footing:
    """`machine` is the host's `platform_id`. Raises OSError."""
    linked, lacks_one = _linked(model)
    later = {path: each for path, each in conduct.libraries.items() if path not in linked} if conduct else {}
    stamps = {path: _stamp(path) for each in (*linked.values(), *later) for path in (each, *_rivals(each))}
    # Customers lack the archive, so they cannot try guesses at hidden outputs against a digest.
    secret = pristine.checksum(model.stock.archive)
    parts = [machine, _digest(secret, sorted(map(pristine.checksum, linked.values())))]
    if later:
        parts.append(_digest(secret, sorted(later.values())))
    if conduct and conduct.rows:
        parts.append(_digest(secret, conduct.rows))
    elif lacks_one and not later:  # runs accepted now must find the host once its owner has installed that
        parts.pop()
    symbols = elf.symbols(Path(model.folder, model.binary.path).read_bytes())
    is_open = model.own_process or any(each.name == _READS_ENVIRONMENT for each in symbols)
    return Footing("/".join(parts), stamps, setting if is_open else None)


def row_checksum(row: bytes) -> int:
    """Without zeros, so that the room that a host gives to texts changes no platform."""
    return zlib.crc32(row.replace(b"\0", b""))


def output_checksums(model: Model, rows: list[bytes]) -> dict[str, int]:
    """By name, from rows that hold all the model's outputs."""
    found = {}
    for variable, cell in layout.place(model.outputs, 0)[0]:
        part = slice(cell * CELL_BYTES, (cell + variable.cells) * CELL_BYTES)
        found[variable.name] = zlib.crc32(b"".join(row[part] for row in rows))
    return found


def mapped() -> set[str]:
    """The files whose code this process has loaded."""
    lines = (line.split(maxsplit=5) for line in Path("/proc/self/maps").read_bytes().splitlines())
    return {os.fsdecode(line[5]) for line in lines if b"x" in line[1] and line[-1].startswith(b"/")}


def checksums(paths: Iterable[str], own_folders: Iterable[Path | str]) -> dict[str, int]:
    """Of those libraries that are neither the model's own, nor Convoy's or Python's."""
    python = Path(sysconfig.get_path("stdlib"), "lib-dynload")
    folders = [Path(each).resolve() for each in (*own_folders, *convoy.__path__, python)]
    found = {}
    for path in paths:
        if _is_foreign(path, folders):
            with suppress(FileNotFoundError):  # it was deleted once it was loaded
                found[path] = pristine.checksum(path)
    return found


def _is_foreign(path: str, own_folders: Iterable[Path]) -> bool:
    return not (_RUNTIME.fullmatch(Path(path).name) or any(map(Path(path).is_relative_to, own_folders)))


def _linked(model: Model) -> tuple[dict[str, str], bool]:
    """The paths at which the loader finds the host's libraries, by real path; and whether it misses any."""
    folder = Path(model.folder).resolve()
    binary = folder / model.binary.path
    loader = next(path for path in sorted(mapped()) if Path(path).name.startswith("ld-"))
    search = ":".join(filter(None, [".", os.environ.get("LD_LIBRARY_PATH")]))
    tracing = {"LD_TRACE_LOADED_OBJECTS": "1", "LD_LIBRARY_PATH": search}  # it lists them, and runs none
    listed = subprocess.run([loader, binary], env=tracing, cwd=binary.parent, capture_output=True).stdout
    paths = map(os.fsdecode, re.findall(rb"^\t(?:.+ => )?(/.+) \(0x\w+\)$", listed, re.MULTILINE))
    found = {real: path for path in paths if _is_foreign(real := os.path.realpath(path), [folder])}
    return found, b"=> not found" in listed


def _stamp(path: str) -> Stamp:
    try:
        found = os.stat(path)
    except (FileNotFoundError, NotADirectoryError, PermissionError):  # the loader passes over these too
        return None
    return found.st_ino, found.st_size, found.st_mtime_ns


def present_setting() -> str:
    """Digests the environment, and the state of the loader's list of libraries."""
    variables = sorted(each for each in os.environ.items() if not _FLEETING.fullmatch(each[0]))
    return _digest(variables, _stamp(_LOADERS_LIST))


def _digest(*values: object) -> str:
    return hashlib.sha256(ascii(values).encode()).hexdigest()[:8]
