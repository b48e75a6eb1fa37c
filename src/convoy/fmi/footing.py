"""What one model takes from its host, and the platform that follows from that. See `scenario.platforms`."""

import hashlib
import os
import re
import subprocess
import sysconfig
import zlib
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

import convoy
from convoy.fmi import elf, pristine
from convoy.fmi.model import Model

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

Stamp = tuple[int, int, int] | None  # of a file, if it is there


class Conduct(Struct, frozen=True):
    """A model's first steps in a probe."""

    rows: tuple[int, ...]  # their checksums
    libraries: dict[str, int]  # the checksums of those that it had loaded by then, by path

    def is_like(self, other: "Conduct") -> bool:
        return self.rows == other.rows and sorted(self.libraries.values()) == sorted(other.libraries.values())


class Footing(Struct, frozen=True):
    """A model's platform on this host, and what shows that it must be found again."""

    platform: str
    libraries: dict[str, Stamp]
    setting: str | None  # None if nothing in it can reach the model

    def holds(self, setting: str) -> bool:
        """Raises OSError."""
        unchanged = all(_stamp(path) == stamp for path, stamp in self.libraries.items())
        return unchanged and self.setting in (None, setting)


def find(model: Model, machine: str, setting: str, conduct: Conduct | None) -> Footing:
    """`machine` is the host's `platform_id`. Raises OSError."""
    linked, lacks_one = _linked(model)
    later = {path: each for path, each in conduct.libraries.items() if path not in linked} if conduct else {}
    stamps = {path: _stamp(path) for path in (*linked.values(), *later)}
    # Customers lack the archive, so they cannot try guesses at hidden outputs against a digest.
    secret = pristine.checksum(model.stock.archive)
    parts = [machine, _digest(secret, sorted(map(pristine.checksum, linked.values())))]
    if conduct:
        parts.append(_digest(secret, conduct.rows, sorted(later.values())))
    elif lacks_one:  # runs that are accepted now must find the host once its owner has installed that
        parts.pop()
    symbols = elf.symbols(Path(model.folder, model.binary.path).read_bytes())
    is_open = model.own_process or any(each.name == _READS_ENVIRONMENT for each in symbols)
    return Footing("/".join(parts), stamps, setting if is_open else None)


def row_checksum(row: bytes) -> int:
    """Without zeros, so that the room that a host gives to texts changes no platform."""
    return zlib.crc32(row.replace(b"\0", b""))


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
    except FileNotFoundError:
        return None
    return found.st_ino, found.st_size, found.st_mtime_ns


def present_setting() -> str:
    """Digests the environment, and the state of the loader's list of libraries."""
    variables = sorted(each for each in os.environ.items() if not _FLEETING.fullmatch(each[0]))
    return _digest(variables, _stamp("/etc/ld.so.cache"))


def _digest(*values: object) -> str:
    return hashlib.sha256(ascii(values).encode()).hexdigest()[:8]
