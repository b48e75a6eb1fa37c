"""Starts a runner, passes it commands, and guards it while it works on them. runner.c is the other end."""

import ctypes
import os
import select
import signal
import socket
import struct
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from importlib.machinery import EXTENSION_SUFFIXES
from pathlib import Path

from convoy.errors import ConvoyError
from convoy.fmi.runner import calls, guard, owner, script
from convoy.fmi.sandbox import python_models
from convoy.fmi.sandbox.isolate import OWN_FOLDERS

PROGRAM = Path(__file__).with_name("_runner" + EXTENSION_SUFFIXES[0])

_LIBC = ctypes.CDLL(None, use_errno=True)
_WORD = struct.Struct("q")
_READ_BYTES = 64 << 10
_MFD_CLOEXEC = 1
_SIGNALS = signal.valid_signals()


class Died(ConvoyError):
    """A runner has ended: its model crashed or exited, or it was killed."""

    def __init__(self, exit_code: int) -> None:
        super().__init__(f"the runner ended with {exit_code}")
        self.exit_code = exit_code  # a signal's number is negative


def memory_file(name: bytes) -> int:
    """Pythons built against an old glibc, as conda's are, have no `os.memfd_create`."""
    fd: int = _LIBC.memfd_create(name, _MFD_CLOEXEC)
    if fd < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return fd


def start(folder: Path) -> "Runner":
    """A new runner. Its environment gets into its images, so the vault's keys are left out."""
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("AWS_") and name not in OWN_FOLDERS
    }
    return Runner(
        folder, script.to_start(guard.FILTER, [*map(os.fsdecode, python_models.EXCEPTED_NAMES)], environment)
    )


class Runner:
    """A child of this process. Whatever waits for it can raise Died or guard.Uncontained, which end it."""

    def __init__(
        self, folder: Path, planned: bytes, identity: guard.Identity | None = None, is_watched: bool = False
    ) -> None:
        """`planned` is a finished script. Raises OSError if the kernel refuses a line of it."""
        self.folder = folder.resolve()
        self.pid = 0
        self._is_watched = is_watched  # see purity.py
        self.has_traps = is_watched or identity is not None  # see faults.py
        self._owner = owner.CURRENT.get()
        self.inherited = dict(enumerate(map(os.fstat, self._owner.output_fds), 1))
        self._guard: guard.Guard | None = None
        self._events = select.poll()
        self._socket, theirs = socket.socketpair()
        self._events.register(self._socket, select.POLLIN)
        with self.ending_on_error():
            with theirs:
                self._spawn(planned, theirs)
            self._owner.add(self)
            identity = identity or guard.identity_here(self.pid)
            first, listeners, _, _ = socket.recv_fds(self._socket, 1, 1)
            for listener in listeners:
                os.set_inheritable(listener, False)
                self._guard = guard.Guard(listener, self.pid, self.folder, identity)
                self._events.register(listener, select.POLLIN)
            (self.entry,) = _WORD.unpack(self._reply(b"" if listeners else first))  # for a restore
            assert self._guard
            self._guard.numbers.restore(identity.file_numbers)
            self.purity = self._guard.purity
            if is_watched:
                self.purity.begin()

    def _spawn(self, planned: bytes, control: socket.socket) -> None:
        with open(memory_file(b"convoy-script"), "wb") as file:
            file.write(planned)
            file.flush()
            files = [
                *((os.POSIX_SPAWN_DUP2, fd, to) for to, fd in enumerate(self._owner.output_fds, 1)),
                (os.POSIX_SPAWN_DUP2, file.fileno(), 0),  # in a driver, it may have the number of the next
                (os.POSIX_SPAWN_DUP2, control.fileno(), script.CONTROL_FD),
                (os.POSIX_SPAWN_DUP2, 0, script.SCRIPT_FD),
                (os.POSIX_SPAWN_OPEN, script.FOLDER_FD, self.folder, os.O_PATH, 0),
                (os.POSIX_SPAWN_OPEN, script.PROGRAM_FD, PROGRAM, os.O_PATH, 0),
                (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
            ]
            self.pid = os.posix_spawn(
                script.LOADER,
                ["convoy-runner"],
                {},
                file_actions=files,
                setsigdef=_SIGNALS,
                setsigmask=(),
            )

    @property
    def identity(self) -> guard.Identity:
        """With all else that its guard must know after a restore. Legal between two commands."""
        assert self._guard, "it has ended"
        return self._guard.identity()

    @property
    def opened_files(self) -> int:
        """How often it has opened one of the host's."""
        return self._guard.opened_files if self._guard else 0

    def hide(self, is_hidden: Callable[[str], bool]) -> None:
        """From now on it finds nothing at those of the host's paths."""
        assert self._guard, "it has ended"
        self._guard.is_hidden = is_hidden

    def shown(self, path: Path) -> Path:
        """The name by which the runner knows something in its folder."""
        return Path(script.FOLDER + str(path).removeprefix(str(self.folder)))

    def ask(self, command: bytes, *fds: int) -> bytes:
        assert self._guard, "it has ended"
        self._guard.shares_memory = bool(fds)
        message = _WORD.pack(len(command)) + command
        try:  # as this is each step's path, it has no context managers
            try:
                sent = socket.send_fds(self._socket, [message], fds) if fds else 0
                self._socket.sendall(message[sent:])
            except ConnectionError:
                pass
            return self._reply()
        except BaseException:
            self.close()
            raise

    def _reply(self, first: bytes = b"") -> bytes:
        data, size = bytearray(first), 0
        while len(data) < _WORD.size + size:
            data += self._receive(max(_READ_BYTES, size - len(data)))
            if len(data) >= _WORD.size and (size := _WORD.unpack_from(data)[0]) < 0:
                _, number, result = struct.unpack("3q", data)
                raise OSError(
                    -result, f"a runner could not call {calls.name_of(number)}: {os.strerror(-result)}"
                )
        return bytes(memoryview(data)[_WORD.size :])

    def _receive(self, most_bytes: int) -> bytes:
        while self._guard and self._socket.fileno() not in (ready := dict(self._events.poll())):
            if ready[self._guard.listener] & select.POLLIN:
                self._guard.answer()
            elif ready[self._guard.listener] & select.POLLHUP:
                break
        with suppress(ConnectionError):
            if part := self._socket.recv(most_bytes):
                return part
        pid, self.pid = self.pid, 0
        exit_code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        if self._is_watched and exit_code == -signal.SIGSEGV:  # if that is its own fault, it shows again
            raise guard.Uncontained("it uses rdtsc or cpuid, or crashes")
        raise Died(exit_code)

    @contextmanager
    def ending_on_error(self) -> Iterator[None]:
        try:
            yield
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        self._owner.remove(self)
        if self.pid:
            os.kill(self.pid, signal.SIGKILL)
            os.waitpid(self.pid, 0)
        if self._guard:
            os.close(self._guard.listener)
        self._socket.close()
        self.pid, self._guard = 0, None
