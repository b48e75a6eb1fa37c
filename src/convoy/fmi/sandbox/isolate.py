"""Gives each unit of a process its own files and folders, and a library whose globals are its own."""

import os
import resource
import shutil
import tempfile
import time
from itertools import count
from pathlib import Path
from typing import NamedTuple

from convoy.fmi import _native
from convoy.fmi.package import library_copies
from convoy.fmi.package.model import Model
from convoy.fmi.sandbox import instance_files, namespaces

HOME_TEMPLATE = "CONVOY_MODEL_HOME"  # names a folder of which each unit's home is a copy

_SHARED_FOLDERS = ("PWD", "XDG_CACHE_HOME", "XDG_CONFIG_HOME", "XDG_DATA_HOME", "XDG_STATE_HOME")
_NAMED_FOLDERS = {"home": ("HOME",), "tmp": ("TMPDIR", "TMP", "TEMP")}
OWN_FOLDERS = {name for names in _NAMED_FOLDERS.values() for name in names}  # variables that each unit has
_numbers = count(1)  # none comes twice, as the loader knows a library by its path
_loaded: set[str] = set()
_newest: dict[str, int] = {}  # a descriptor for each of those folders, of the unit that was made last


class UnitFiles(NamedTuple):
    """Where one unit's own files lie."""

    folder: Path  # holds work/, home/, tmp/ and fmu/
    resources: Path
    library: Path
    has_resources: bool


def dedicate_process() -> None:
    """From now on the working folder, HOME and TMPDIR are those of the unit that ran last.

    Every process that runs models calls this first.
    """
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))  # one for each unit
    for name in _SHARED_FOLDERS:
        os.environ.pop(name, None)
    # A Python model reads Python's copy of the environment, which does not follow the units. It is alone in
    # its process, so these paths lead to its folders. They are short, as those of socket files must be.
    for folder, names in _NAMED_FOLDERS.items():
        _newest[folder] = os.open(".", os.O_PATH)
        os.environ.update(dict.fromkeys(names, f"/proc/{os.getpid()}/fd/{_newest[folder]}"))
    tempfile.tempdir = None
    os.environ.setdefault(
        "TZ", ":/etc/localtime"
    )  # or localtime() looks at that file each time, as no scout may
    time.tzset()
    _native.follow_units()


def unit_files(model: Model, work_dir: Path) -> UnitFiles:
    """All that one more unit needs on the disk, in a new folder. Raises pristine.Damaged and OSError."""
    folder = next(each for n in _numbers if not (each := work_dir.absolute() / f"unit-{n}").exists())
    own = lay_out_unit(model, folder, has_company=bool(_loaded))
    _loaded.add(model.folder)
    for name, fd in _newest.items():
        os.dup2(opened := os.open(folder / name, os.O_PATH), fd, inheritable=False)
        os.close(opened)
    if work_dir == Path(namespaces.UNITS_FOLDER):  # it is alone there, and these are the same on every host
        os.environ.update(
            {name: str(folder / own) for own, names in _NAMED_FOLDERS.items() for name in names}
        )
    return own


def lay_out_unit(model: Model, folder: Path, has_company: bool, circle: str = "") -> UnitFiles:
    """Makes that folder. A unit `has_company` if its process has loaded another already."""
    root = folder / "fmu"
    if not instance_files.take_over(model, folder, circle):
        for each in (folder, folder / "work", folder / "home", folder / "tmp"):
            each.mkdir(0o700)
        if template := os.environ.get(HOME_TEMPLATE):
            shutil.copytree(template, folder / "home", dirs_exist_ok=True)
        instance_files.lay_out(model, root, circle)
    for path in model.binary.allocators:
        library_copies.drop_allocator(root / path)
    if model.binary.has_unique_symbols and has_company:
        library_copies.set_apart(root / model.binary.path)
    return UnitFiles(folder, root / "resources", root / model.binary.path, (root / "resources").is_dir())
