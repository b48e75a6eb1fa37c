"""Gives an instance a folder of pristine files that is its own, without copying the large ones.

Small files are copied. Libraries and large files are hard links to the unpacked ones, and a model can write
through those. So a process calls `check` before any result leaves it, and ends if one was changed.
From then on each instance of that model gets a copy of that file. Where the links are many, leases spare
`check` a look at each.
"""

import fcntl
import os
import shutil
from collections.abc import Collection
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from convoy.errors import ConvoyError
from convoy.fmi import _native, pristine
from convoy.fmi.leases import Leases
from convoy.fmi.model import File, Model

COPIED_BYTES = 1 << 20  # of an instance's smallest files together
_FEW_LINKS = 100  # more need a process to hold leases, so more is copied to avoid them...
_MOST_COPIED_BYTES = 32 << 20  # ...up to this
_ALWAYS_REREAD_BYTES = 4 << 20
_MOST_WRITTEN = 3  # a model that has written to so many linked files gets copies of all that are not code
_WRITTEN = ".convoy-written"  # in the unpacked folder: a mark for each such file
_FICLONE = 0x40049409


class Disturbed(ConvoyError):
    """A file changed under an instance, so nothing that this process has computed since may be used."""


class _Link(NamedTuple):
    """A large file that an instance shares by a hard link."""

    model: Model
    file: File
    original: str
    path: str
    seen: os.stat_result  # before its content was last verified


_Key = tuple[int, int]  # a device and an inode
_links: dict[_Key, _Link] = {}
_unleased: set[_Key] = set()
_leases: list[Leases[_Key]] = []
_stamps: dict[bytes, bytes] = {}  # of the originals, from before the last check that they passed

glance = partial(_native.have_stamps, _stamps)
"""True only if `check` would find nothing. It runs no Python, and says False wherever there are leases."""


def is_library(path: str) -> bool:
    return path.endswith(".so") or ".so." in os.path.basename(path)


def lay_out(model: Model, folder: Path, copied: Collection[str] = ()) -> None:
    """Fills a new folder with verified files. Those in `copied` are not linked. Raises pristine.Damaged."""
    folder.mkdir()
    for name in model.stock.folders:
        os.mkdir(f"{folder}/{name}")
    try:
        written = os.listdir(f"{model.folder}/{_WRITTEN}")
    except FileNotFoundError:
        written = []
    data_bytes = 0
    for index, file in enumerate(model.stock.files):  # smallest first
        links = file.path not in copied and _mark(file) not in written
        if not is_library(file.path):
            data_bytes += file.size_bytes
            many = len(model.stock.files) - index > _FEW_LINKS
            links &= data_bytes > (_MOST_COPIED_BYTES if many else COPIED_BYTES)
            links &= len(written) < _MOST_WRITTEN
        if not _place(model, file, f"{folder}/{file.path}", links):
            pristine.mend(model, file)
            if not _place(model, file, f"{folder}/{file.path}", links=False):
                raise pristine.Damaged(f"{model.folder}/{file.path} cannot be copied without damage")


def _mark(file: File) -> str:
    return f"{file.checksum:016x}"


def _place(model: Model, file: File, path: str, links: bool) -> bool:
    """False, with nothing at `path`, if the unpacked file is not pristine."""
    original = f"{model.folder}/{file.path}"
    try:
        if links and _link(original, path):
            seen = os.stat(path)
            key = seen.st_dev, seen.st_ino
            if pristine.is_stamped(seen, file) and (key in _links or pristine.is_pristine(path, file)):
                if key not in _links:
                    _links[key] = _Link(model, file, original, path, seen)
                    _unleased.add(key)
                    _stamps[os.fsencode(original)] = b""
                return True
        else:
            _copy(original, path)
            if pristine.is_pristine(path, file):
                return True
    except (FileNotFoundError, PermissionError):
        pass
    Path(path).unlink(missing_ok=True)
    return False


def _link(original: str, path: str) -> bool:
    """Not every file system has links, and none has them to another."""
    with suppress(OSError):
        os.link(original, path)
        return True
    return False


def _copy(original: str, path: str) -> None:
    with open(original, "rb", buffering=0) as source, open(path, "wb") as copy:
        try:
            fcntl.ioctl(copy, _FICLONE, source.fileno())  # where it works, the copy takes no room
        except OSError:
            shutil.copyfileobj(source, copy)
    pristine.stamp(path)


def check() -> None:
    """Raises Disturbed if a file that an instance in this process is linked to has changed.

    The kernel changes a file's times before its content, so whatever was computed before this call returned
    came from pristine files.
    """
    if glance():
        return
    if len(_unleased) > _FEW_LINKS:
        with suppress(OSError):
            _leases.append(Leases({key: _links[key].original for key in _unleased}))
            _unleased.clear()
    originals = () if _leases else (os.fsencode(_links[key].original) for key in _unleased)
    stamps = {original: _native.stamp_of(original) for original in originals}
    doubted = _unleased.union(*(leases.doubted() for leases in _leases))
    if changed := [key for key in doubted if key in _links and not _is_unchanged(key, _links[key])]:
        _unleased.difference_update(changed)
        links = [_links.pop(key) for key in changed]
        for link in links:
            _note_if_written(link)
        raise Disturbed(f"{links[0].original} changed while it was in use")
    if not _leases:
        _stamps.clear()
        _stamps.update(stamps)


def _is_unchanged(key: _Key, link: _Link) -> bool:
    try:
        now = os.stat(link.original)
    except FileNotFoundError:
        return False
    if (now.st_dev, now.st_ino) != key or not pristine.is_stamped(now, link.file):
        return False
    if now.st_ctime_ns == link.seen.st_ctime_ns:
        return True
    _links[key] = link._replace(seen=now)
    # Instances that come and go change that time as well, and a large file cannot be read again for each.
    if now.st_nlink != link.seen.st_nlink and link.file.size_bytes > _ALWAYS_REREAD_BYTES:
        return True
    return pristine.is_pristine(link.original, link.file)


def _note_if_written(link: _Link) -> None:
    with suppress(FileNotFoundError):
        if pristine.is_stamped(os.stat(link.path), link.file):
            return
    with suppress(FileNotFoundError):  # the model may have been removed
        Path(link.model.folder, _WRITTEN).mkdir(exist_ok=True)
        Path(link.model.folder, _WRITTEN, _mark(link.file)).touch()
