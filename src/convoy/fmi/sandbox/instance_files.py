"""Gives an instance a folder of pristine files that is its own.

It shares no inode with any other, unless it is in a **circle**. Those have one library between them, so that
its code is in memory, and in the CPU's caches, only once. Only a runner's guard can keep that from changing.
See journal/cold-runners.md.
"""

import fcntl
import os
import shutil
from collections import deque
from contextlib import suppress
from pathlib import Path

from convoy.fmi.package import checksums
from convoy.fmi.package.model import File, Model

_FICLONE = 0x40049409
_left: deque[tuple[str, str, Path]] = deque(maxlen=64)  # with their models' folders and their circles


def leave(model: Model, folder: Path, circle: str) -> None:
    """An ended instance has neither changed nor looked at that folder, which holds `fmu/`."""
    _left.appendleft((model.folder, circle, folder))


def take_over(model: Model, folder: Path, circle: str) -> bool:
    """Moves such a one there, unless all are gone. That is far cheaper than making one and removing one."""
    for each in [each for each in _left.copy() if each[:2] == (model.folder, circle)]:
        with suppress(ValueError, FileNotFoundError):  # another thread was first, or the agent
            _left.remove(each)
            os.rename(each[2], folder)
            if all(checksums.is_pristine(f"{folder}/fmu/{file.path}", file) for file in model.stock.files):
                return True
            shutil.rmtree(folder)
            break
    return False


def lay_out(model: Model, folder: Path, circle: str = "") -> None:
    """Fills a new folder with verified copies. Raises pristine.Damaged."""
    folder.mkdir()
    for name in model.stock.folders:
        os.mkdir(f"{folder}/{name}")
    for file in model.stock.files:
        path = f"{folder}/{file.path}"
        shared = (
            f"{model.folder}/.convoy-circle-{circle}" if circle and file.path == model.binary.path else None
        )
        if shared and _link(shared, file, path):
            continue
        if not _place(model, file, path):
            checksums.mend(model, file)
            if not _place(model, file, path):
                raise checksums.Damaged(f"{model.folder}/{file.path} cannot be copied without damage")
        if shared:
            with suppress(OSError):  # another instance was first, or the file system has no links
                os.link(path, shared)


def _link(shared: str, file: File, path: str) -> bool:
    """False if the circle has no pristine library yet."""
    try:
        os.link(shared, path)
    except OSError:
        return False
    if checksums.is_pristine(path, file):
        return True
    os.unlink(path)
    Path(shared).unlink(missing_ok=True)
    return False


def _place(model: Model, file: File, path: str) -> bool:
    """False if the unpacked file is not pristine. The copy is verified, as the original may yet change."""
    try:
        copy_file(f"{model.folder}/{file.path}", path)
    except (FileNotFoundError, PermissionError):
        return False
    return checksums.is_pristine(path, file)


def copy_file(original: str, path: str) -> None:
    with open(original, "rb", buffering=0) as source, open(path, "wb") as copy:
        try:
            fcntl.ioctl(copy, _FICLONE, source.fileno())  # where it works, the copy takes no room
        except OSError:
            shutil.copyfileobj(source, copy)
    checksums.stamp(path)
