"""Gives an instance a folder of pristine files that is its own: it shares no inode with any other."""

import fcntl
import os
import shutil
from collections import deque
from contextlib import suppress
from pathlib import Path

from convoy.fmi.package import checksums
from convoy.fmi.package.model import File, Model

_FICLONE = 0x40049409
_left: deque[tuple[str, Path]] = deque(maxlen=64)  # with their models' folders


def leave(model: Model, folder: Path) -> None:
    """An ended instance has neither changed nor looked at that folder, which holds `fmu/`."""
    _left.appendleft((model.folder, folder))


def take_over(model: Model, folder: Path) -> bool:
    """Moves such a one there, unless all are gone. That is far cheaper than making one and removing one."""
    for each in [each for each in _left.copy() if each[0] == model.folder]:
        with suppress(ValueError, FileNotFoundError):  # another thread was first, or the agent
            _left.remove(each)
            os.rename(each[1], folder)
            if all(checksums.is_pristine(f"{folder}/fmu/{file.path}", file) for file in model.stock.files):
                return True
            shutil.rmtree(folder)
            break
    return False


def lay_out(model: Model, folder: Path) -> None:
    """Fills a new folder with verified copies. Raises pristine.Damaged."""
    folder.mkdir()
    for name in model.stock.folders:
        os.mkdir(f"{folder}/{name}")
    for file in model.stock.files:
        if not _place(model, file, f"{folder}/{file.path}"):
            checksums.mend(model, file)
            if not _place(model, file, f"{folder}/{file.path}"):
                raise checksums.Damaged(f"{model.folder}/{file.path} cannot be copied without damage")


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
