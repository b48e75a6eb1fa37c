"""Stops a process's calls that name a socket's address or a System V key, for another process to answer.

See seccomp_unotify(2). The filter is inherited by all that the process starts.
"""

import ctypes
import errno
import fcntl
import os
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from convoy.fmi.sandbox import namespaces
from convoy.fmi.sandbox.namespaces import call
from convoy.fmi.sandbox.sockets import Descriptor, Hidden

# The number of seccomp(2), and for 64 and 32 bits the architecture's code and its numbers of calls.
_SECCOMP, _WIDE, _NARROW = {
    "x86_64": (
        317,
        (
            0xC000003E,
            {49: "bind", 42: "connect", 44: "sendto", 46: "sendmsg", 307: "sendmmsg"}
            | {29: "shmget", 64: "semget", 68: "msgget"},
        ),
        (
            0x40000003,
            {361: "bind", 362: "connect", 102: "socketcall"}
            | {395: "shmget", 393: "semget", 399: "msgget", 117: "ipc"},
        ),
    ),
    "aarch64": (
        277,
        (
            0xC00000B7,
            {200: "bind", 203: "connect", 206: "sendto", 211: "sendmsg", 269: "sendmmsg"}
            | {194: "shmget", 190: "semget", 186: "msgget"},
        ),
        (0x40000028, {282: "bind", 283: "connect", 307: "shmget", 299: "semget", 303: "msgget"}),
    ),
}[os.uname().machine]
_KINDS = dict((_WIDE, _NARROW))
_SOCKETCALLS = {2: "bind", 3: "connect"}  # by its first argument. The second points to their arguments.
_KEYED = {23: "shmget", 2: "semget", 13: "msgget"}  # by the first argument of `ipc`. Their own follow.
UNSEEN = socket.MSG_PEEK | socket.MSG_WAITALL  # as the flags of a `sendmsg`, where they mean nothing

_NO_NEW_PRIVILEGES, _SET_FILTER = 38, 1
_KEEP_SPECULATION, _NEW_LISTENER, _ONLY_KILLS_INTERRUPT = 4, 8, 32
_LOAD, _IF, _RETURN = 0x20, 0x15, 0x06
_Rule = tuple[int, int, int, int]  # an _IF has the numbers of rules to skip if it holds, and if not
_NOTIFY, _ALLOW = (_RETURN, 0, 0, 0x7FC00000), (_RETURN, 0, 0, 0x7FFF0000)
_NUMBER_AT, _ARCHITECTURE_AT, _ARGUMENTS_AT = 0, 4, 16  # in what a filter is given
_RECEIVE, _SEND, _IS_VALID, _CONTINUE = 0xC0502100, 0xC0182101, 0x80082102, 1
_SET_FLAGS, _WAKE_HERE = 0x40082104, 1
_NOTICE = struct.Struct("<QI4xiI8x6Q")  # id, thread, call, architecture and arguments
_RESPONSE = struct.Struct("<QqiI")  # id, result, negated errno, flags
_NAME = struct.Struct("<QI")  # how a msghdr begins
_SOCKETCALL = struct.Struct("<3I")
_MANY_HEADER_BYTES, _MOST_MESSAGES, _SOCKADDR_BYTES = 64, 1024, 128


def _by(offset: int, cases: dict[int, list[_Rule]], otherwise: _Rule = _ALLOW) -> list[_Rule]:
    """Rules that choose by one word of a call."""
    rules = [(_LOAD, 0, 0, offset)]
    for value, case in cases.items():
        rules += [(_IF, 0, len(case), value), *case]
    return [*rules, otherwise]


def _rules(sees_datagrams: bool, sees_keys: bool) -> list[_Rule]:
    kinds = {"bind": [_NOTIFY], "connect": [_NOTIFY]}
    kinds["socketcall"] = _by(_ARGUMENTS_AT, {number: [_NOTIFY] for number in _SOCKETCALLS})
    if sees_datagrams:
        name_at = _ARGUMENTS_AT + 4 * 8  # `send` is a `sendto` with a null pointer there
        kinds["sendto"] = _by(name_at, {0: _by(name_at + 4, {0: [_ALLOW]}, _NOTIFY)}, _NOTIFY)
        kinds["sendmsg"] = _by(_ARGUMENTS_AT + 2 * 8, {UNSEEN: [_ALLOW]}, _NOTIFY)
        kinds["sendmmsg"] = [_NOTIFY]
    if sees_keys:  # 0 is IPC_PRIVATE
        kinds |= dict.fromkeys(_KEYED.values(), _by(_ARGUMENTS_AT, {0: [_ALLOW]}, _NOTIFY))
        kinds["ipc"] = _by(
            _ARGUMENTS_AT, dict.fromkeys(_KEYED, _by(_ARGUMENTS_AT + 8, {0: [_ALLOW]}, _NOTIFY))
        )
    architectures = {
        code: _by(_NUMBER_AT, {number: kinds[kind] for number, kind in numbers.items() if kind in kinds})
        for code, numbers in _KINDS.items()
    }
    return _by(_ARCHITECTURE_AT, architectures)


def install_filter(sees_datagrams: bool, sees_keys: bool = False) -> int:
    """Gives the descriptor from which calls are received. Raises OSError where that is refused."""
    rules = _rules(sees_datagrams, sees_keys)
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
    program = struct.pack("HP", len(rules), ctypes.addressof(code))
    call("prctl", _NO_NEW_PRIVILEGES, 1, 0, 0, 0)
    flags = _KEEP_SPECULATION | _NEW_LISTENER
    try:  # a signal can still interrupt a call until it is received: see native/steady.h
        return call("syscall", _SECCOMP, _SET_FILTER, flags | _ONLY_KILLS_INTERRUPT, program)
    except OSError:  # that flag needs Linux 5.19
        return call("syscall", _SECCOMP, _SET_FILTER, flags, program)


def wake_on_one_core(listener: int) -> None:
    """A caller and its answerer take turns, and waking another core takes longer than the answer."""
    with suppress(OSError):  # it needs Linux 6.6
        fcntl.ioctl(listener, _SET_FLAGS, _WAKE_HERE)


def shortfall() -> str | None:
    """What this machine refuses, in words for its owner."""
    with ThreadPoolExecutor(1) as pool:  # a filter binds only its thread
        try:
            os.close(pool.submit(install_filter, False).result())
        except OSError:
            keys = ", and instances share System V memory" if namespaces.refusal() else ""
            return (
                "seccomp's notifications are refused here, so only a port that a probe listens at is "
                f"guarded{keys}"
            )
    return None


class Call:
    """One that waits for its answer. Raises OSError if its caller has ended."""

    def __init__(self, listener: int) -> None:
        fcntl.ioctl(listener, _RECEIVE, notice := bytearray(_NOTICE.size))
        self._listener = listener
        self.since_s = time.monotonic()
        self._id, self.thread, number, architecture, *self._arguments = _NOTICE.unpack(notice)
        self._kind = _KINDS[architecture][number]
        if self._kind == "ipc":
            self._kind = _KEYED[self._arguments.pop(0) & 0xFFFFFFFF]
        self.has_key = self._kind in _KEYED.values()
        self.binds = self._kind == "bind" or (
            self._kind == "socketcall" and _SOCKETCALLS.get(self._arguments[0]) == "bind"
        )
        self.is_notice = self._arguments[0] & 0xFFFFFFFF == 0xFFFFFFFF  # of a datagram: see native/steady.h

    def sockaddrs(self) -> list[bytes]:
        """Only `sendmmsg` has several. There is none if a pointer is bad. Raises Hidden."""
        try:
            return [
                self._read(start, min(size_bytes & 0xFFFFFFFF, _SOCKADDR_BYTES))
                for start, size_bytes in self._places()
                if start
            ]
        except OSError as error:
            if isinstance(error, PermissionError) and self.is_waiting():  # one that has ended refuses too
                raise Hidden from error
            if error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM):  # this process's own trouble
                raise
            return []

    def keyed(self) -> tuple[str, int, list[int], int]:
        """Of one that `has_key`: its name, the key, the size if it takes one, and the flags."""
        key, *sizes, flags = self._arguments[: 2 if self._kind == "msgget" else 3]
        return self._kind, key & 0xFFFFFFFF, sizes, flags

    def process(self) -> int:
        """The one that its thread belongs to. Raises OSError."""
        with open(f"/proc/{self.thread}/status", "rb") as status:
            return next(int(line.split()[1]) for line in status if line.startswith(b"Tgid:"))

    def descriptor(self) -> Descriptor | None:
        """The one that it acts on, if that can be seen."""
        if self._kind != "socketcall":
            with suppress(OSError):
                path = f"/proc/{self.thread}/fd/{self._arguments[0] & 0xFFFFFFFF}"
                return Descriptor(path, os.readlink(path))
        return None

    def is_waiting(self) -> bool:
        """If so, its thread's number has not gone to another."""
        try:
            fcntl.ioctl(self._listener, _IS_VALID, struct.pack("Q", self._id))
        except OSError:
            return False
        return True

    def answer(self, error: int) -> None:
        """With 0, the kernel carries it out."""
        self._respond(0, error, 0 if error else _CONTINUE)

    def give(self, result: int) -> bool:
        """In the kernel's place. False if its caller waits no longer."""
        return self._respond(result, 0, 0)

    def _respond(self, result: int, error: int, flags: int) -> bool:
        try:
            fcntl.ioctl(self._listener, _SEND, _RESPONSE.pack(self._id, result, -error, flags))
        except OSError:
            return False
        return True

    def _places(self) -> list[tuple[int, ...]]:
        """The start and size of each address, in the caller's memory."""
        _, start, count, _, name, name_bytes = self._arguments
        if self._kind in ("bind", "connect"):
            return [(start, count)]
        if self._kind == "socketcall":
            return [_SOCKETCALL.unpack(self._read(start, _SOCKETCALL.size))[1:]]
        if self._kind == "sendto":
            return [(name, name_bytes)]
        count = 1 if self._kind == "sendmsg" else min(count & 0xFFFFFFFF, _MOST_MESSAGES)
        starts = (start + index * _MANY_HEADER_BYTES for index in range(count))
        return [_NAME.unpack(self._read(each, _NAME.size)) for each in starts]

    def _read(self, start: int, size_bytes: int) -> bytes:
        if start < 1 << 63:
            memory = os.open(f"/proc/{self.thread}/mem", os.O_RDONLY)
            try:
                if len(data := os.pread(memory, size_bytes, start)) == size_bytes:
                    return data
            finally:
                os.close(memory)
        raise OSError(errno.EFAULT, "a bad pointer")
