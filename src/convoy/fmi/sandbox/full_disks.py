"""Ends an open instance while a disk on which it may write has no blocks or inodes left.

Nothing sees the calls of a model's programs, of Wine, or of code that passes libc by. So native/full_disks.c
looks at the disks themselves, and does not ask who filled one or who uses it. It looks before each answer.
A model that needs more than is free may tidy up before that, and would do so in both copies. So it also looks
before the model deletes or truncates a file, and from a thread in between. See journal/hosts-trouble.md.
"""

import os
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from convoy.fmi import _native
from convoy.fmi.sandbox import mounts, namespaces


def watch(folder: Path, shared_paths: Iterable[str]) -> None:
    """Over where this process's instance may write. Legal once. It starts a thread. Raises OSError."""
    _native.watch_disks(b"".join(path + b"\0" for path in _writable(folder, shared_paths)))


def check() -> None:
    """Call it before an answer leaves. If a watched disk is full, it ends this process as trouble.py says."""
    _native.check_disks()


def is_any_full(folder: Path, shared_paths: Iterable[str]) -> bool:
    """The same look, for an instance that has ended. Raises OSError."""
    return any(map(_native.disk_lack, _writable(folder, shared_paths)))


def _writable(folder: Path, shared_paths: Iterable[str]) -> Iterator[bytes]:
    """Those paths and what is mounted in the shared ones, but for any that is read-only from the start."""
    shared = [os.path.realpath(path) for path in shared_paths]
    points = [each.point for each in mounts.of("self") if each.kind != "autofs"]  # a look would mount those
    within = [point for point in points if namespaces.is_within(point, shared)]
    for path in dict.fromkeys([os.path.abspath(folder), *shared, *within]):
        with suppress(OSError):
            if not os.statvfs(path).f_flag & os.ST_RDONLY:
                yield os.fsencode(path)
