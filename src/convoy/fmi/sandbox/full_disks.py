"""Tells whether a full disk could have reached an instance unseen: in its programs, in Wine, or past libc.

native/full_disks.c keeps looking at the disks. See journal/hosts-trouble.md.
"""

import errno
import os
import re
import stat
import time
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path

from convoy.fmi import _native
from convoy.fmi.sandbox import namespaces

_MOST_ENTRIES = 1000  # that are looked at under one path, as that is done for each block while it is full
_paths: list[str] = []
_began_ns = 0
_printed: os.stat_result
_clear_ns: dict[str, int] = {}  # when `check` first found that each had not been full


def watch(folder: Path, shared_paths: tuple[str, ...]) -> None:
    """Over where this process's instance may write. Legal once. It starts a thread. Raises OSError."""
    global _began_ns, _printed
    shared = [os.path.realpath(path) for path in shared_paths]
    within = [point for point in _mount_points() if namespaces.is_within(point, shared)] if shared else []
    for path in dict.fromkeys([os.path.abspath(folder), *shared, *within]):
        with suppress(OSError):
            if not os.statvfs(path).f_flag & os.ST_RDONLY:
                _paths.append(path)
    _began_ns, _printed = time.time_ns(), os.fstat(2)
    _native.watch_disks(b"".join(os.fsencode(path) + b"\0" for path in _paths))


def _mount_points() -> list[str]:
    """But for those that a look would mount."""
    escaped = re.findall(rb"(?m)^\S+ (\S+) (?!autofs)", Path("/proc/self/mounts").read_bytes())
    return [os.fsdecode(each.decode("unicode_escape").encode("latin-1")) for each in escaped]


def check() -> None:
    """Raises OSError if a disk has been full since the last check, and the instance may write there.

    Call it once the model is loaded, so that its own files count as unchanged, and before each answer leaves.
    """
    full = _native.take_full_disks()
    for index, path in enumerate(_paths):
        if not full >> index & 1:
            _clear_ns.setdefault(path, time.time_ns())
        elif _may_have_changed(path):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), path)


def _may_have_changed(path: str) -> bool:
    """A tree that is too large to tell has, unless its disk was full all along: that would stall for good."""
    times_ns = list(islice(_change_times_ns(path), _MOST_ENTRIES))
    if len(times_ns) == _MOST_ENTRIES and path in _clear_ns:
        return True
    return max(times_ns, default=0) >= _clear_ns.get(path, _began_ns)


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
                        paths += (entry.path for entry in islice(entries, _MOST_ENTRIES - len(paths)))
