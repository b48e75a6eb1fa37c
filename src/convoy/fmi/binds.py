"""Sees each address that a trial, or any program that it starts, tries to bind or connect to.

See seccomp_unotify(2).
A list of listening sockets would not do: it lacks the very address that another instance has taken.
"""

import ctypes
import errno
import fcntl
import os
import select
import socket
import struct
import threading
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import TypeVar

from convoy.fmi import addresses
from convoy.fmi.namespaces import call

T = TypeVar("T")

_ARCHITECTURE, _SECCOMP, _BIND, _CONNECT = {
    "x86_64": (0xC000003E, 317, 49, 42),
    "aarch64": (0xC00000B7, 277, 200, 203),
}[os.uname().machine]
_NO_NEW_PRIVILEGES, _SET_FILTER, _NEW_LISTENER = 38, 1, 8
_LOAD, _SKIP_UNLESS, _RETURN, _NOTIFY, _ALLOW = 0x20, 0x15, 0x06, 0x7FC00000, 0x7FFF0000
_RULES = (
    (_LOAD, 0, 0, 4),
    (_SKIP_UNLESS, 0, 4, _ARCHITECTURE),
    (_LOAD, 0, 0, 0),
    (_SKIP_UNLESS, 1, 0, _BIND),  # if it is, it skips the next
    (_SKIP_UNLESS, 0, 1, _CONNECT),
    (_RETURN, 0, 0, _NOTIFY),
    (_RETURN, 0, 0, _ALLOW),
)
_RECEIVE, _SEND, _CONTINUE = 0xC0502100, 0xC0182101, 1
_NOTICE = struct.Struct("<QI4xi20xQI28x")  # id, thread, call, and the address and size of its sockaddr
_RESPONSE = struct.Struct("<Q8xiI")  # id, negated errno, flags
_SOCKADDR_BYTES = 128


class Binds:
    """One trial's. It gets a fixed address only in its turn, and once no other instance has it."""

    def __init__(self) -> None:
        self.fixed: set[str] = set()
        self.dialled: set[str] = set()  # that it has connected to, on any machine
        self.has_bound_another = False  # than those that are `refused`
        self.awaited: str | None = None
        self._refused: Collection[str] = ()
        self._has_turn = False
        self._locks: dict[str, socket.socket] = {}
        self._closed = threading.Event()
        self._thread: threading.Thread | None = None

    def watch(self, start: Callable[[], T]) -> T:
        """`start` starts the process. It runs in a new thread, whose filter only its children inherit."""

        def filtered() -> T:
            with suppress(OSError):  # this kernel or container tells of no calls, so nothing is seen
                self._thread = threading.Thread(target=self._serve, args=(_install_filter(),))
            return start()

        with ThreadPoolExecutor(1) as pool:
            started = pool.submit(filtered).result()
        if self._thread:
            self._thread.start()
        return started

    def give_turn(self, refused: Collection[str]) -> None:
        """It will be told that the `refused` addresses are in use."""
        self._refused, self._has_turn = refused, True

    def close(self) -> None:
        """Call it once the trial's processes have been ended."""
        self._closed.set()
        if self._thread:
            self._thread.join()
        for held in self._locks.values():
            held.close()

    def _serve(self, listener: int) -> None:
        ready = select.poll()
        ready.register(listener, select.POLLIN)
        while not self._closed.is_set():
            events = sum(each for _, each in ready.poll(1000 * addresses.LOOK_S))
            if events & select.POLLIN:
                with suppress(OSError):  # its caller has ended, or a signal makes it call again
                    fcntl.ioctl(listener, _RECEIVE, notice := bytearray(_NOTICE.size))
                    number, thread, called, *where = _NOTICE.unpack(notice)
                    allows = self._allows_bind if called == _BIND else self._allows_connect
                    answer = (0, _CONTINUE) if allows(_read(thread, *where)) else (-errno.EADDRINUSE, 0)
                    fcntl.ioctl(listener, _SEND, _RESPONSE.pack(number, *answer))
            elif events:  # no process is left
                break
        os.close(listener)

    def _allows_bind(self, sockaddr: bytes) -> bool:
        if (address := addresses.fixed(sockaddr)) and (not self._take(address) or address in self._refused):
            return False
        self.has_bound_another |= not self.fixed.isdisjoint(self._refused)
        return True

    def _allows_connect(self, sockaddr: bytes) -> bool:
        """Where another instance has the address, it is that one's solver which would answer."""
        if address := addresses.fixed(sockaddr):
            self.dialled.add(address)
            if addresses.is_here(sockaddr) and addresses.is_locked(address):
                return self._take(address)
        return True

    def _take(self, address: str) -> bool:
        """Waits for its lock. False if the trial ends first."""
        self.fixed.add(address)
        while address not in self._locks:
            if self._has_turn and (held := addresses.lock(address)):
                self._locks[address], self.awaited = held, None
            else:
                self.awaited = address
                if self._closed.wait(addresses.LOOK_S):
                    return False
        return True


def _install_filter() -> int:
    rules = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in _RULES))
    program = struct.pack("HP", len(_RULES), ctypes.addressof(rules))
    call("prctl", _NO_NEW_PRIVILEGES, 1, 0, 0, 0)
    return call("syscall", _SECCOMP, _SET_FILTER, _NEW_LISTENER, program)


def _read(thread: int, start: int, size_bytes: int) -> bytes:
    """Nothing, if the pointer is bad or the program forbids a look."""
    try:
        with open(f"/proc/{thread}/mem", "rb", buffering=0) as memory:
            return os.pread(memory.fileno(), min(size_bytes, _SOCKADDR_BYTES), start)
    except (OSError, OverflowError):
        return b""
