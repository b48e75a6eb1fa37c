"""Room that a broker keeps on its disk for the directory. Deleting a run takes a write too."""

import errno
import os
import tempfile
from contextlib import ExitStack
from pathlib import Path

RESERVE_BYTES = 64 << 20  # the store may yet have to copy 16 MiB from its write-ahead log
_LEAST_PARTS = 8  # a small disk gives up only one part in so many
NO_ROOM = (errno.ENOSPC, errno.EDQUOT)


class Reserve:
    """Runs leave `size_bytes` free. As much again is held in a file, for when others fill the disk.

    That file has no name, so it is in no backup, and a broker that starts again finds its room free.
    """

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        disk = os.statvfs(folder)
        self._folder_fd = os.open(folder, os.O_RDONLY)
        self.size_bytes = min(RESERVE_BYTES, disk.f_blocks * disk.f_frsize // _LEAST_PARTS)
        self._file = ExitStack()
        self.held = False
        self.lacks_room = False  # that is why the last `take` failed
        self.take()

    def take(self) -> None:
        """Does nothing unless the margin is left too. A quota shows only when the room is asked for."""
        if self.held:
            return
        try:
            self.lacks_room = self._free_bytes() < 2 * self.size_bytes
            if self.lacks_room:
                return
            with ExitStack() as attempt:
                file = attempt.enter_context(tempfile.TemporaryFile(dir=self._folder))
                os.posix_fallocate(file.fileno(), 0, 2 * self.size_bytes)
                file.truncate(self.size_bytes)
                self._file, self.held = attempt.pop_all(), True
        except OSError as error:
            self.lacks_room = error.errno in NO_ROOM
            # A file system that cannot hold room has the margin only.
            self.held = not self.lacks_room and error.errno != errno.EIO

    def release(self) -> None:
        self._file.close()
        self.held = False

    def close(self) -> None:
        self.release()
        os.close(self._folder_fd)

    def room_bytes(self, unused_bytes: int) -> int:
        """What runs may still write, given the store's unused pages. Below zero, the disk counts as full."""
        return unused_bytes + (self._free_bytes() if self.held else 0) - self.size_bytes

    def _free_bytes(self) -> int:
        disk = os.fstatvfs(self._folder_fd)
        return disk.f_bavail * disk.f_frsize
