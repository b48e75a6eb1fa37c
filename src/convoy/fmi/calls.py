"""Stops a process's calls that name a socket's address, and lets another process look at them and answer.

See seccomp_unotify(2). The filter is inherited by all that the process starts.
"""

import ctypes
import errno
import fcntl
import os
import re
import socket
import struct
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from convoy.fmi.namespaces import call

_ARCHITECTURE, _SECCOMP, BIND, CONNECT, _SENDTO, _SENDMSG, _SENDMMSG = {
    "x86_64": (0xC000003E, 317, 49, 42, 44, 46, 307),
    "aarch64": (0xC00000B7, 277, 200, 203, 206, 211, 269),
}[os.uname().machine]
UNSEEN = socket.MSG_PEEK | socket.MSG_WAITALL  # as the flags of a `sendmsg`, where they mean nothing

_PIDFD_GETFD = 438
_NO_NEW_PRIVILEGES, _SET_FILTER = 38, 1
_KEEP_SPECULATION, _NEW_LISTENER, _ONLY_KILLS_INTERRUPT = 4, 8, 32
_LOAD, _IF, _RETURN, _NOTIFY, _ALLOW = 0x20, 0x15, 0x06, 0x7FC00000, 0x7FFF0000
_RULES = (  # each _IF has the numbers of rules to skip if it holds, and if not
    (_LOAD, 0, 0, 4),
    (_IF, 0, 13, _ARCHITECTURE),
    (_LOAD, 0, 0, 0),
    (_IF, 10, 0, BIND),
    (_IF, 9, 0, CONNECT),
    (_IF, 8, 0, _SENDMMSG),
    (_IF, 0, 2, _SENDMSG),
    (_LOAD, 0, 0, 32),
    (_IF, 6, 5, UNSEEN),
    (_IF, 0, 5, _SENDTO),
    (_LOAD, 0, 0, 48),  # `send` is a `sendto` with a null pointer for an address
    (_IF, 0, 2, 0),
    (_LOAD, 0, 0, 52),
    (_IF, 1, 0, 0),
    (_RETURN, 0, 0, _NOTIFY),
    (_RETURN, 0, 0, _ALLOW),
)
_RECEIVE, _SEND, _IS_VALID, _CONTINUE = 0xC0502100, 0xC0182101, 0x80082102, 1
_SET_FLAGS, _WAKE_HERE = 0x40082104, 1
_NOTICE = struct.Struct("<QI4xi12x6Q")  # id, thread, call and arguments
_RESPONSE = struct.Struct("<QqiI")  # id, result, negated errno, flags
_HEADER = struct.Struct("<QI4x4Q8x")  # a msghdr: where its name, parts and control data are, and how many
_SPAN = struct.Struct("<2Q")
_MANY_HEADER_BYTES, _MOST_PARTS = 64, 1024
_SOCKADDR_BYTES, _MESSAGE_BYTES = 128, 16 << 20


def install_filter() -> int:
    """Gives the descriptor from which calls are received. Raises OSError where that is refused."""
    rules = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in _RULES))
    program = struct.pack("HP", len(_RULES), ctypes.addressof(rules))
    call("prctl", _NO_NEW_PRIVILEGES, 1, 0, 0, 0)
    flags = _KEEP_SPECULATION | _NEW_LISTENER
    try:  # or a signal could make it repeat a call that has been made for it
        return call("syscall", _SECCOMP, _SET_FILTER, flags | _ONLY_KILLS_INTERRUPT, program)
    except OSError:  # that flag needs Linux 5.19
        return call("syscall", _SECCOMP, _SET_FILTER, flags, program)


def wake_on_one_core(listener: int) -> None:
    """A caller and its answerer take turns, and waking another core takes longer than the answer."""
    with suppress(OSError):  # it needs Linux 6.6
        fcntl.ioctl(listener, _SET_FLAGS, _WAKE_HERE)


@contextmanager
def borrowed(thread: int, fd: int) -> Iterator[socket.socket]:
    """Another process's socket. Raises OSError."""
    try:
        process = os.pidfd_open(thread)
    except OSError:  # it is not its process's first thread
        status = Path(f"/proc/{thread}/status").read_bytes()
        process = os.pidfd_open(int(re.findall(rb"\nTgid:\s*(\d+)", status)[0]))
    try:
        copy = call("syscall", _PIDFD_GETFD, process, fd, 0)
    finally:
        os.close(process)
    try:
        found = socket.socket(fileno=copy)
    except OSError:
        os.close(copy)
        raise
    with found:
        yield found


def can_borrow_from(pid: int) -> bool:
    """Most containers refuse it."""
    try:
        with borrowed(pid, -1):
            return True
    except OSError as error:
        return error.errno == errno.EBADF


def shortfall() -> str | None:
    """What this machine refuses, in words for its owner."""
    with ThreadPoolExecutor(1) as pool:  # a filter binds only its thread
        try:
            os.close(pool.submit(install_filter).result())
        except OSError:
            return (
                "seccomp's notifications are refused here, so only a port that a probe listens at is guarded"
            )
    if not can_borrow_from(os.getpid()):
        return "pidfd_getfd is refused here, so instances that bind one fixed port take turns"
    return None


class Message(NamedTuple):
    """What a call names, and where in its caller's memory the rest lies."""

    sockaddr: bytes
    parts: tuple[int, int] = (0, 0)  # an array of spans, and their number
    control: tuple[int, int] = (0, 0)


class Call:
    """One that waits for its answer. Each method raises OSError if its caller has ended."""

    def __init__(self, listener: int) -> None:
        fcntl.ioctl(listener, _RECEIVE, notice := bytearray(_NOTICE.size))
        self._listener = listener
        self._id, self.thread, self.kind, *self._arguments = _NOTICE.unpack(notice)
        self.fd = ctypes.c_int(self._arguments[0]).value
        self.flags: int = self._arguments[2 if self.kind == _SENDMSG else 3] & 0x7FFFFFFF  # if it sends

    def messages(self) -> list[Message]:
        """Only `sendmmsg` has several. There is none if a pointer is bad, or the program forbids a look."""
        _, start, count, _, name, name_bytes = self._arguments
        try:
            if self.kind in (BIND, CONNECT):
                return [Message(self._sockaddr(start, count))]
            if self.kind == _SENDTO:
                return [Message(self._sockaddr(name, name_bytes))]
            count = 1 if self.kind == _SENDMSG else min(count & 0xFFFFFFFF, _MOST_PARTS)
            starts = (start + index * _MANY_HEADER_BYTES for index in range(count))
            headers = [_HEADER.unpack(self._read(each, _HEADER.size)) for each in starts]
            return [Message(self._sockaddr(*each[:2]), each[2:4], each[4:]) for each in headers]
        except OSError:
            return []

    def send(self, through: socket.socket, message: Message, sockaddr: bytes) -> int:
        """Sends it to `sockaddr` in its caller's stead, without waiting. Gives its size."""
        if self.kind == _SENDTO:
            spans = [(self._arguments[1], self._arguments[2])]
        else:
            spans = list(_SPAN.iter_unpack(self._read(message.parts[0], message.parts[1] * _SPAN.size)))
        if sum(size for _, size in spans) > _MESSAGE_BYTES:
            raise OSError(errno.EMSGSIZE, "too long")
        if message.control[1] and through.family == socket.AF_UNIX:
            raise OSError(errno.EOPNOTSUPP, "it would pass this process's files")
        pieces = sockaddr, b"".join(self._read(*span) for span in spans), self._read(*message.control)
        buffers = [ctypes.create_string_buffer(each, len(each)) for each in pieces]
        name, data, control = ((ctypes.addressof(each), len(each)) for each in buffers)
        part = ctypes.create_string_buffer(_SPAN.pack(*data))
        header = _HEADER.pack(*name, ctypes.addressof(part), 1, *control)
        flags = self.flags | socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL
        return call("sendmsg", through.fileno(), header, flags)

    def answer_sent(self, sizes: list[int]) -> None:
        if self.kind != _SENDMMSG:
            self.answer(sizes[0])
            return
        with open(f"/proc/{self.thread}/mem", "r+b", buffering=0) as memory:
            self.check()
            for index, size in enumerate(sizes):
                place = self._arguments[1] + index * _MANY_HEADER_BYTES + _HEADER.size
                os.pwrite(memory.fileno(), struct.pack("I", size), place)
        self.answer(len(sizes))

    def check(self) -> None:
        """That it still waits, and so that its thread's number has not gone to another."""
        fcntl.ioctl(self._listener, _IS_VALID, struct.pack("Q", self._id))

    def answer(self, result: int = 0, error: int = 0) -> None:
        fcntl.ioctl(self._listener, _SEND, _RESPONSE.pack(self._id, result, -error, 0))

    def let_go_on(self) -> None:
        fcntl.ioctl(self._listener, _SEND, _RESPONSE.pack(self._id, 0, 0, _CONTINUE))

    def _sockaddr(self, start: int, size_bytes: int) -> bytes:
        return self._read(start, min(size_bytes & 0xFFFFFFFF, _SOCKADDR_BYTES)) if start else b""

    def _read(self, start: int, size_bytes: int) -> bytes:
        if not size_bytes:
            return b""
        if size_bytes <= _MESSAGE_BYTES and start < 1 << 63:
            memory = os.open(f"/proc/{self.thread}/mem", os.O_RDONLY)
            try:
                if len(data := os.pread(memory, size_bytes, start)) == size_bytes:
                    return data
            finally:
                os.close(memory)
        raise OSError(errno.EFAULT, "a bad pointer")
