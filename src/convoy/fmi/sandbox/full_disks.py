"""Tells whether a full disk could have reached an instance unseen: in its programs, in Wine, or past libc.

native/full_disks.c keeps looking at the disks. See journal/hosts-trouble.md.
"""

import errno
import os
import stat
import time
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from convoy.fmi import _native
from convoy.fmi.sandbox import mounts, namespaces

_paths: list[str] = []
_began_ns = 0
_earlier_writes: int | None = None
_printed: os.stat_result
_clear_ns: dict[str, int] = {}  # when `check` first found that each had not been full


def watch(folder: Path, shared_paths: tuple[str, ...]) -> None:
    """Over where this process's instance may write. Legal once. It starts a thread. Raises OSError."""
    global _began_ns, _printed, _earlier_writes
    shared = [os.path.realpath(path) for path in shared_paths]
    points = [each.point for each in mounts.of("self") if each.kind != "autofs"]  # a look would mount those
    within = [point for point in points if namespaces.is_within(point, shared)]
    for path in dict.fromkeys([os.path.abspath(folder), *shared, *within]):
        with suppress(OSError):
            if not os.statvfs(path).f_flag & os.ST_RDONLY:
                _paths.append(path)
    _began_ns, _printed, _earlier_writes = time.time_ns(), os.fstat(2), _unseen_writes()
    _native.watch_disks(b"".join(os.fsencode(path) + b"\0" for path in _paths))


def check() -> None:
    """Raises OSError if a disk has been full since the last check, and the instance may write there.

    Call it once the model is loaded, so that its own files count as unchanged, and before each answer leaves.
    """
    for index, path in enumerate(_paths):
        if not _native.take_full_disk(index):
            _clear_ns.setdefault(path, time.time_ns())
        elif _may_write_unseen() and _has_changed(path):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), path)


def _may_write_unseen() -> bool:
    return _native.may_have_had_child() or _earlier_writes is None or _unseen_writes() != _earlier_writes


def _unseen_writes() -> int | None:
    """Those that the kernel has counted, and libc has not. None if unknown."""
    with suppress(OSError, IndexError):
        seen = _native.libc_writes()
        return int(Path("/proc/self/io").read_bytes().partition(b"syscw:")[2].split()[0]) - seen
    return None


def _has_changed(path: str) -> bool:
    since_ns = _clear_ns.get(path, _began_ns)
    return any(each >= since_ns for each in _change_times_ns(path))


def _change_times_ns(top: str) -> Iterator[int]:
    """Of the files on its disk, from the top down, but for what is printed. A failed write sets one too."""
    disk, paths = None, deque([top])
    while paths:
        with suppress(OSError):  # it may be gone, or another user's
            found = os.lstat(path := paths.popleft())
            disk = disk or found.st_dev
            if found.st_dev == disk and not os.path.samestat(found, _printed):
                yield found.st_ctime_ns
                if stat.S_ISDIR(found.st_mode):
                    with os.scandir(path) as entries:
                        paths += (entry.path for entry in entries)
