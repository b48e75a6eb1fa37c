"""Gives an instance a folder of pristine files that is its own: it shares no inode with any other."""

import fcntl
import os
import shutil
from pathlib import Path

from convoy.fmi.package import checksums
from convoy.fmi.package.model import File, Model

_FICLONE = 0x40049409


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
