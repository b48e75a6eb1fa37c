"""Tells, at a cost that does not grow with their number, that nobody can have written to some files.

Linux makes whoever opens a leased file for writing, or truncates it, wait until the lease is given up. The
writer may be a model in this very process, so another one holds the leases; see lease_holder.py.
"""

import os
import socket
import subprocess
import sys
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path
from typing import Generic, TypeVar

_Key = TypeVar("_Key")
_READ_BYTES = 4096
_HOLDER = Path(__file__).with_name("lease_holder.py")


class Leases(Generic[_Key]):
    """Leases on some files, and the process that holds them."""

    def __init__(self, paths: dict[_Key, str]) -> None:
        """Raises OSError."""
        self._keys = list(paths)
        self._unheld: set[_Key] = set()
        self._socket, theirs = socket.socketpair()
        self._news = b""
        with theirs:
            self.holder = subprocess.Popen([sys.executable, "-IS", _HOLDER], stdin=theirs.fileno())
        data = b"\0".join(map(os.fsencode, paths.values()))
        self._socket.sendall(b"%d\n%s" % (len(data), data))
        self._stat = os.open(f"/proc/{self.holder.pid}/stat", os.O_RDONLY)
        while b"\n\n" not in b"\n" + self._news:
            if not (data := self._socket.recv(_READ_BYTES)):
                raise ConnectionResetError("the holder of the leases ended")
            self._news += data

    def doubted(self) -> Collection[_Key]:
        """Those that may have been written since the last call. The first call gives all."""
        # A holder that is awake or stopped may have news yet to tell, and a writer waits only so long.
        asleep = self._is_asleep()
        with suppress(OSError):
            self._news += self._socket.recv(_READ_BYTES, socket.MSG_DONTWAIT)
        if asleep and not self._news:
            return self._unheld
        *lines, self._news = self._news.split(b"\n")
        self._unheld |= {self._keys[int(line)] for line in lines if line}
        return self._keys

    def _is_asleep(self) -> bool:
        try:
            return os.pread(self._stat, _READ_BYTES, 0).rpartition(b") ")[2].startswith(b"S")
        except OSError:
            return False
