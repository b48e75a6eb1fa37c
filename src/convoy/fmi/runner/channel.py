"""Passes commands to a child process that has a block loop. channel.c is the other end."""

import os
import select
import signal
import socket
import struct
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from convoy.errors import ConvoyError
from convoy.fmi.runner import calls

WORD = struct.Struct("q")
_READ_BYTES = 64 << 10


class Died(ConvoyError):
    """A runner has ended: its model crashed or exited, or it was killed."""

    def __init__(self, exit_code: int) -> None:
        super().__init__(f"its process ended with status {exit_code}")
        self.exit_code = exit_code  # a signal's number is negative


class Channel(ABC):
    """Whatever waits for the child can raise Died. Any error ends it."""

    def __init__(self) -> None:
        self.pid = 0
        self._socket, self._theirs = socket.socketpair()
        self._events = select.poll()
        self._events.register(self._socket, select.POLLIN)

    def ask(self, command: bytes, *fds: int) -> bytes:
        message = WORD.pack(len(command)) + command
        try:  # as this is each step's path, it has no context managers
            try:
                sent = socket.send_fds(self._socket, [message], fds) if fds else 0
                if sent < len(message):
                    self._socket.sendall(message[sent:])
            except ConnectionError:
                pass
            return self._reply()
        except BaseException:
            self.close()
            raise

    def _reply(self, first: bytes = b"") -> bytes:
        data, size = bytearray(first), 0
        while len(data) < WORD.size + size:
            data += self._receive(max(_READ_BYTES, size - len(data)))
            if len(data) >= WORD.size and (size := WORD.unpack_from(data)[0]) < 0:
                _, number, result = struct.unpack("3q", data)
                raise OSError(
                    -result, f"a runner could not call {calls.name_of(number)}: {os.strerror(-result)}"
                )
        return bytes(memoryview(data)[WORD.size :])

    @abstractmethod
    def _await_reply(self) -> None:
        """Until reading the socket would not block."""

    def _receive(self, most_bytes: int) -> bytes:
        self._await_reply()
        with suppress(ConnectionError):
            if part := self._socket.recv(most_bytes):
                return part
        pid, self.pid = self.pid, 0
        raise self._ending(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))

    def _ending(self, exit_code: int) -> Exception:
        return Died(exit_code)

    @contextmanager
    def ending_on_error(self) -> Iterator[None]:
        try:
            yield
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        if self.pid:
            os.kill(self.pid, signal.SIGKILL)
            os.waitpid(self.pid, 0)
        self._socket.close()
        self.pid = 0
