"""The inode numbers that a runner is told of its own files.

True ones differ between hosts, and change at a restore. These count the files in the order in which they were
first asked about. Each follows its file through renames, images and scouts, and none is given twice.
"""

import ctypes
import os
import stat
import struct
from collections.abc import Iterator
from contextlib import suppress

from msgspec import Struct

from convoy.fmi.runner.calls import NUMBERS
from convoy.fmi.runner.script import FOLDER_FD, PAGE_BYTES
from convoy.fmi.sandbox.namespaces import call

_FOLDER = b"%d" % FOLDER_FD
_ENTRY = struct.Struct("QqHB")  # then a name; see getdents64(2)


def _names(folder: str) -> Iterator[str]:
    """In the kernel's order. `os.listdir` would not tell where "." and ".." lie: on ext4, anywhere."""
    fd, entries = os.open(folder, os.O_RDONLY), ctypes.create_string_buffer(PAGE_BYTES)
    try:
        while size := call("syscall", NUMBERS["getdents64"], fd, ctypes.addressof(entries), PAGE_BYTES):
            left = entries.raw[:size]
            while left:
                yield os.fsdecode(left[_ENTRY.size :].partition(b"\0")[0])
                left = left[_ENTRY.unpack_from(left)[2] :]
    finally:
        os.close(fd)


class SavedNumbers(Struct, array_like=True):
    """They hold on any host."""

    last: int = 0
    by_path: dict[bytes, int] = {}  # below /proc/PID/fd, where an open file that has no name is found too


class FileNumbers:
    """Those of one runner. It makes no call while one of these methods runs."""

    def __init__(self, pid: int) -> None:
        self.last = 0
        self._root = b"/proc/%d/fd/" % pid
        self._by_inode: dict[int, int] = {}
        self._made: str | None = None
        self._listings: dict[str, list[bytes]] = {}  # the last that each descriptor began

    def of(self, inode: int) -> int:
        if not self.known(inode):
            self._by_inode[inode] = self.last = self.last + 1
        return self._by_inode[inode]

    def known(self, inode: int) -> int:
        """Or 0."""
        self.settle()
        return self._by_inode.get(inode, 0)

    def entries(self, folder: str, position: int, room_bytes: int) -> bytes:
        """As many as fit from that position on, as Linux lays them out.

        They are those of when the listing began, or files that come and go would shift the others.
        """
        if not position or folder not in self._listings:
            self._listings[folder] = list(self._list(folder))
        entries = bytearray()
        for entry in self._listings[folder][position:]:
            if len(entries) + len(entry) > room_bytes:
                break
            entries += entry
        return bytes(entries)

    def _list(self, folder: str) -> Iterator[bytes]:
        for position, name in enumerate(_names(folder), 1):
            found, text = os.stat(f"{folder}/{name}"), os.fsencode(name)
            size = (_ENTRY.size + len(text) + 8) & -8
            head = _ENTRY.pack(self.of(found.st_ino), position, size, stat.S_IFMT(found.st_mode) >> 12)
            yield (head + text).ljust(size, b"\0")

    def expect(self, path: str) -> None:
        """Before a call that may make a file, to which the kernel may give a deleted one's true number."""
        self._made = None if os.path.exists(path) else path

    def settle(self) -> None:
        """After that call, and before any other that can rename or delete the file."""
        path, self._made = self._made, None
        if path:
            with suppress(OSError):
                self._by_inode.pop(os.stat(path).st_ino, None)

    def save(self) -> SavedNumbers:
        if not self.last:
            return SavedNumbers()
        numbers = ((path, self.known(os.stat(self._root + path).st_ino)) for path in self._paths())
        return SavedNumbers(self.last, {path: number for path, number in numbers if number})

    def restore(self, saved: SavedNumbers) -> None:
        self.last = saved.last
        self._by_inode = {os.stat(self._root + path).st_ino: each for path, each in saved.by_path.items()}

    def _paths(self) -> Iterator[bytes]:
        for fd in os.listdir(self._root):
            if os.readlink(self._root + fd).startswith(os.readlink(self._root + _FOLDER) + b"/"):
                yield fd
        for folder, _, files in os.walk(self._root + _FOLDER):
            yield (folder := folder.removeprefix(self._root))
            yield from (folder + b"/" + name for name in files)
