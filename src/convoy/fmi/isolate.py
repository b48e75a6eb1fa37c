"""Gives each unit of a process its own files and folders, and a library whose globals are its own.

Each unit loads its own copies of its libraries. Those of later units are edited, so that the loader keeps
them apart; see library_copies.py. Where that cannot work, a unit gets a loader namespace instead, of which
glibc has about ten.
"""

import os
import resource
import shutil
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from convoy.fmi import _native, instance_files, library_copies, python_modules
from convoy.fmi.model import Model

HOME_TEMPLATE = "CONVOY_MODEL_HOME"  # names a folder of which each unit's home is a copy

_MOST_NAMESPACES = 8
_SHARED_FOLDERS = ("PWD", "XDG_CACHE_HOME", "XDG_CONFIG_HOME", "XDG_DATA_HOME", "XDG_STATE_HOME")
_loaded: set[str] = set()
_taken: set[str] = set()  # the names of the libraries that units have brought
_namespaces: list[Path] = []


class Quarters(NamedTuple):
    """Where one unit's own files lie."""

    folder: Path  # holds work/, home/, tmp/ and fmu/
    resources: Path
    library: Path
    own_namespace: bool


def dedicate_process() -> None:
    """From now on the working folder, HOME and TMPDIR are those of the unit that ran last.

    Every process that runs models calls this first.
    """
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))  # one for each unit
    for name in _SHARED_FOLDERS:
        os.environ.pop(name, None)
    # Python models read Python's copy of the environment, which does not follow the units. This path does.
    os.environ.update(dict.fromkeys(("HOME", "TMPDIR", "TMP", "TEMP"), f"/proc/{os.getpid()}/cwd"))
    tempfile.tempdir = None
    os.environ.setdefault(
        "TZ", ":/etc/localtime"
    )  # or localtime() looks at that file each time, as no scout may
    time.tzset()
    _native.follow_units()


def quarters(model: Model, work_dir: Path) -> Quarters:
    """All that one more unit needs on the disk, in a new folder. Raises pristine.Damaged and OSError."""
    folder = work_dir.absolute() / f"unit-{os.urandom(4).hex()}"
    for each in (folder, folder / "work", folder / "home", folder / "tmp"):
        each.mkdir(0o700)
    if template := os.environ.get(HOME_TEMPLATE):
        shutil.copytree(template, folder / "home", dirs_exist_ok=True)
    root, libraries = folder / "fmu", _libraries(model)
    library = root / model.binary.path
    brought = {os.path.basename(path) for path in libraries - {model.binary.path}}
    taken = brought & _taken
    clashes = _loaded and (model.folder in _loaded or model.binary.has_unique_symbols or taken)
    instance_files.lay_out(model, root)
    for path in model.binary.allocators:
        library_copies.drop_allocator(root / path)
    copies = [root / path for path in libraries] if clashes else []
    if own_namespace := len(_namespaces) < _MOST_NAMESPACES and not library_copies.can_rename(copies, taken):
        _namespaces.append(library)
    elif copies:
        library_copies.set_apart(copies, taken)
    _loaded.add(model.folder)
    _taken.update(brought)
    return Quarters(folder, root / "resources", library, own_namespace)


def _libraries(model: Model) -> set[str]:
    """Those that a unit loads for itself."""
    libraries = {file.path for file in model.stock.files if instance_files.is_library(file.path)}
    if python_modules.is_python_model(Path(model.folder, "resources")):  # compiled packages are loaded once
        return {path for path in libraries if path.startswith("binaries/")}
    return libraries
