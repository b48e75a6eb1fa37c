"""Reads the folder in which a host's owner keeps the FMUs."""

import os
from pathlib import Path

from convoy.host.models.vault_builds import sha256_of
from convoy.host.models.version import Stamp, Version

_UNREADABLE: Stamp = (-1, -1, -1, -1)
TWINS: Stamp = (-2, -2, -2, -2)  # of two files whose names differ only as in `.fmu` and `.FMU`

Files = dict[str, tuple[Path, Stamp]]  # by model


def stamp_of(file: os.PathLike[str] | str) -> Stamp:
    stat = os.stat(file)
    return stat.st_size, stat.st_ino, stat.st_mtime_ns, stat.st_ctime_ns


def scan(folder: Path) -> Files:
    """The FMUs by model name. Hidden files are those of copying tools.

    One that cannot be looked at passes for a changed file, so that preparing it tells what is wrong.
    """
    found = {}
    with os.scandir(folder) as files:
        for file in files:
            if file.name.lower().endswith(".fmu") and not file.name.startswith("."):
                try:
                    stamp = stamp_of(file)
                except FileNotFoundError:
                    continue
                except OSError:
                    stamp = _UNREADABLE
                name = os.fsencode(file.name[:-4]).decode(errors="backslashreplace")
                found[name] = Path(file.path), TWINS if name in found else stamp
    return found


def is_alike(one: Stamp, other: Stamp) -> bool:
    """Whether they differ at most as a `chmod` makes them."""
    return one[:3] == other[:3]


def is_copied_anew(files: Files, version: Version) -> bool:
    """Whether the owner's file has another stamp than this version's, but the same bytes."""
    if not version.stamp or version.name not in files or is_in(files, version):
        return False
    path, stamp = files[version.name]
    try:
        return stamp[0] == version.stamp[0] and sha256_of(path) == version.sha256
    except OSError:
        return False


def is_in(files: Files, version: Version) -> bool:
    """Whether the owner's file is still this version."""
    return version.name in files and version.stamp == files[version.name][1]
