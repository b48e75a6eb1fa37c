"""Gives each unit of a process a library whose globals are its own.

The first unit of a model loads the unpacked file itself, so that thousands of workers share its pages.
Later ones load a copy. A copy would still share the libraries that it brings, which the loader knows by
name, so a unit that would share one gets a loader namespace instead. glibc has about ten of those.
"""

import os
from pathlib import Path

from convoy.fmi.model import Model

_WEAK_BINDING = 2
_loaded: set[Path] = set()
_taken: set[str] = set()  # of Binary.exclusive


def private_library(model: Model, work_dir: Path) -> tuple[Path, bool]:
    """The file for one more unit to load, and whether to load it in a namespace of its own."""
    binary = model.binary
    original = Path(model.folder, binary.path)
    if _taken.intersection(binary.exclusive):
        return original, True
    first_of_process, first_of_model = not _loaded, original not in _loaded
    _loaded.add(original)
    _taken.update(binary.exclusive)
    if first_of_process or (first_of_model and not binary.unique_symbols):
        return original, False
    return _copy(model, work_dir.absolute() / f"library-{os.urandom(8).hex()}"), False


def _copy(model: Model, folder: Path) -> Path:
    original = Path(model.folder, model.binary.path)
    content = bytearray(original.read_bytes())
    for offset in model.binary.unique_symbols:
        content[offset] = _WEAK_BINDING << 4 | content[offset] & 0xF
    copy = folder / model.binary.path
    copy.parent.mkdir(parents=True)
    copy.write_bytes(content)
    # A library may find its neighbours and its resources from its own path.
    for neighbour in original.parent.iterdir():
        if neighbour != original:
            (copy.parent / neighbour.name).symlink_to(neighbour)
    (folder / "resources").symlink_to(Path(model.folder, "resources"))
    return copy
