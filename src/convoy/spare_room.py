"""Keeps snapshots, which are optional, from taking the last of a disk. Models and logs need that."""

import errno
import io
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, BinaryIO

_RESERVE_BYTES = 256 << 20
_SMALL_DISKS_PARTS = 8  # of which one is the reserve, if that is less
_BUFFER_BYTES = 64 << 10
_is_waived = False


def waive() -> None:
    """For this process. What a probe finds must not depend on the reserve."""
    global _is_waived
    _is_waived = True


def require(where: Path | int, size_bytes: int) -> None:
    """Call it before writing so much to the disk of that path or descriptor. Raises OSError."""
    disk = os.statvfs(where)
    reserve_bytes = min(_RESERVE_BYTES, disk.f_blocks * disk.f_frsize // _SMALL_DISKS_PARTS)
    if reserve_bytes and not _is_waived and disk.f_bavail * disk.f_frsize - size_bytes < reserve_bytes:
        raise OSError(errno.ENOSPC, f"it would leave its disk less than {reserve_bytes / 2**20:,.0f} MiB")


class _File(io.FileIO):
    def write(self, data: Any) -> int:
        require(self.fileno(), len(data))
        return super().write(data)


@contextmanager
def new_file(path: Path) -> Iterator[BinaryIO]:
    """Each write leaves the reserve, or raises OSError. A file that is not finished is deleted at once."""
    try:
        with io.BufferedWriter(_File(path, "w"), _BUFFER_BYTES) as file:
            yield file
    except BaseException:
        if path.is_file():
            path.unlink()
        raise
