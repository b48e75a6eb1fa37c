"""Gives each unit of a process a library whose globals are its own.

The first unit of a model loads the unpacked file itself, so that thousands of workers share its pages.
Later ones load a copy. A copy would still share the libraries that it brings, which the loader knows by
name, so such a model gets a loader namespace instead.
"""

import os
from pathlib import Path

from convoy.fmi.model import Model

_WEAK_BINDING = 2
_loaded: set[Path] = set()


def private_library(model: Model, work_dir: Path) -> tuple[Path, bool]:
    """The file for one more unit to load, and whether to load it in a namespace of its own."""
    binary = model.binary
    original = Path(model.folder, binary.path)
    first_of_process, first_of_model = not _loaded, original not in _loaded
    _loaded.add(original)
    if binary.needs_namespace:
        return original, not first_of_process
    if first_of_process or (first_of_model and not binary.unique_symbols):
        return original, False
    return _copy(model, work_dir.absolute() / f"library-{os.urandom(8).hex()}"), False


def _copy(model: Model, folder: Path) -> Path:
    content = bytearray(Path(model.folder, model.binary.path).read_bytes())
    for offset in model.binary.unique_symbols:
        content[offset] = _WEAK_BINDING << 4 | content[offset] & 0xF
    copy = folder / model.binary.path
    copy.parent.mkdir(parents=True)
    copy.write_bytes(content)
    # Some libraries find their resources from their own path.
    (folder / "resources").symlink_to(Path(model.folder, "resources"))
    return copy
