"""Gives an instance System V memory, semaphores and queues of its own, where no namespace can.

Only the calls that take a key are answered here, with an object under another key. All others take its id.
"""

import ctypes
import errno
import os
from contextlib import suppress
from pathlib import Path

from convoy.fmi.sandbox import namespaces
from convoy.fmi.sandbox.calls import Call

_CREATE, _EXCLUSIVE = 0o1000, 0o2000
_CONTROLS = {"shmget": "shmctl", "semget": "semctl", "msgget": "msgctl"}
_FEW = 1024
_ASKS_CREATOR = 0xC0DEC0DE00000000  # as the size of a `shmget` whose key is an id and 1: see native/steady.h
_STAT, _STAT_BYTES = 2, 112


def _find(kind: str, key: int) -> int | None:
    with suppress(OSError):
        return namespaces.call(kind, key, 0, 0)
    return None


def _remove(kind: str, key: int) -> None:
    if (found := _find(kind, key)) is not None:
        with suppress(OSError):  # the instance may have removed it just now
            namespaces.call(_CONTROLS[kind], found, 0, 0)  # IPC_RMID is 0


def remove_left(register: Path) -> None:
    """The objects that a process had made when it was killed. They would stay until the machine restarts."""
    for entry in register.glob("*get-*"):
        kind, _, key = entry.name.partition("-")
        _remove(kind, int(key))
        with suppress(OSError):
            entry.unlink()


class _Creators:
    """The process that had each segment made, by the segment's id."""

    def __init__(self) -> None:
        self.pids: dict[int, int] = {}
        self._most = _FEW

    def note(self, segment: int, pid: int) -> None:
        """The first that is given an id has had it made."""
        if len(self.pids) >= self._most:
            self.pids = {each: creator for each, creator in self.pids.items() if _is_there(each)}
            self._most = _FEW + 2 * len(self.pids)
        self.pids.setdefault(segment, pid)


def _is_there(segment: int) -> bool:
    """One that is removed has no key, but stays while it is attached."""
    about = ctypes.create_string_buffer(_STAT_BYTES)
    with suppress(OSError):
        return not namespaces.call("shmctl", segment, _STAT, ctypes.addressof(about))
    return False


class Keys:
    """Those of one instance and its programs. No key has an object at first, as in a new namespace."""

    def __init__(self, register: Path | None) -> None:
        """In the folder `register`, each object has a file, for `remove_left`."""
        self._register = register
        self._real: dict[tuple[str, int], int] = {}  # by the kind of call and the instance's key
        self._creators = _Creators()
        self._most = _FEW
        self._pid = os.getpid()

    def answer(self, call: Call) -> None:
        kind, key, sizes, flags = call.keyed()
        try:
            if sizes == [_ASKS_CREATOR]:
                call.give(self._creators.pids.get(key - 1, 0))
            elif real := self._real.get((kind, key)):
                self._give(call, kind, namespaces.call(kind, real, *sizes, flags))
            elif not flags & _CREATE:
                call.answer(errno.ENOENT)
            elif not self._give(call, kind, self._create(kind, key, sizes, flags)):
                self._drop(kind, key)  # before Linux 5.19, a signal makes it call again
        except OSError as error:
            call.answer(error.errno or errno.EINVAL)

    def close(self) -> None:
        """Removes the objects, unless this process is only a fork of the one that made them."""
        if os.getpid() == self._pid:
            for kind, key in list(self._real):
                self._drop(kind, key)

    def _give(self, call: Call, kind: str, found: int) -> bool:
        if kind == "shmget":
            with suppress(OSError):  # its caller has ended
                self._creators.note(found, call.process())
        return call.give(found)

    def _create(self, kind: str, key: int, sizes: list[int], flags: int) -> int:
        """Gives its id. Raises OSError."""
        self._forget_removed()
        while _find(kind, real := int.from_bytes(os.urandom(4)) >> 1 or 1) is not None:
            pass
        made = namespaces.call(kind, real, *sizes, flags | _EXCLUSIVE)
        self._real[kind, key] = real
        if self._register:
            with suppress(OSError):  # a full disk must not change what the model is told
                self._register.mkdir(exist_ok=True)
                (self._register / f"{kind}-{real}").touch()
        return made

    def _drop(self, kind: str, key: int) -> None:
        _remove(kind, real := self._real.pop((kind, key)))
        if self._register:
            with suppress(OSError):
                (self._register / f"{kind}-{real}").unlink()

    def _forget_removed(self) -> None:
        """The kernel limits the others."""
        if len(self._real) >= self._most:
            for (kind, key), real in list(self._real.items()):
                if _find(kind, real) is None:
                    self._drop(kind, key)
            self._most = _FEW + 2 * len(self._real)
