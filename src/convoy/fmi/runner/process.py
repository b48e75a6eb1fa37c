"""Starts a runner, passes it commands, and guards it while it works on them. runner.c is the other end."""

import ctypes
import os
import select
import signal
import socket
from collections.abc import Callable
from importlib.machinery import EXTENSION_SUFFIXES
from pathlib import Path

from convoy.fmi.runner import faults, guard, owner, purity, script
from convoy.fmi.runner.calls import Unwatchable
from convoy.fmi.runner.channel import WORD, Channel
from convoy.fmi.sandbox import python_models
from convoy.fmi.sandbox.isolate import OWN_FOLDERS

PROGRAM = Path(__file__).with_name("_runner" + EXTENSION_SUFFIXES[0])

_LIBC = ctypes.CDLL(None, use_errno=True)
_MFD_CLOEXEC = 1
_SIGNALS = signal.valid_signals()


def memory_file(name: bytes) -> int:
    """Pythons built against an old glibc, as conda's are, have no `os.memfd_create`."""
    fd: int = _LIBC.memfd_create(name, _MFD_CLOEXEC)
    if fd < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return fd


def _real(folder: Path) -> Path:
    """As `resolve`, which takes a call for each part."""
    fd = os.open(folder, os.O_PATH)
    try:
        return Path(os.readlink(f"/proc/self/fd/{fd}"))
    finally:
        os.close(fd)


def start(folder: Path, is_for_watching: bool = False) -> "Runner":
    """A new runner. Its environment gets into its images, so the vault's keys are left out.

    One that `is_for_watching` must load no model. Its memory is the same on all like hosts.
    """
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("AWS_") and name not in OWN_FOLDERS
    }
    plan, identity = script.Script(purity.BLANKS_FILTER * is_for_watching + guard.FILTER), None
    faults.set_traps(plan, has_cpuid=not is_for_watching)
    if is_for_watching:
        environment, identity = purity.environment(), guard.identity_here(purity.THREAD_ID, is_watched=True)
    arguments = [*map(os.fsdecode, python_models.EXCEPTED_NAMES)]
    return Runner(folder, script.to_start(plan, arguments, environment), identity)


class Runner(Channel):
    """A child of this process. Whatever waits for it can raise Died or guard.Uncontained, which end it."""

    def __init__(
        self, folder: Path, planned: bytes, identity: guard.Identity | None = None, is_watched: bool = False
    ) -> None:
        """`planned` is a finished script. Raises OSError if the kernel refuses a line of it."""
        super().__init__()
        self.folder = _real(folder)
        self._is_watched = is_watched  # see purity.py
        self._owner = owner.CURRENT.get()
        self.inherited = dict(enumerate(map(os.fstat, self._owner.output_fds), 1))
        self._guard: guard.Guard | None = None
        self._on_call: Callable[[], None] | None = None
        with self.ending_on_error():
            with self._theirs:
                self._spawn(planned, self._theirs)
            self._owner.add(self)
            identity = identity or guard.identity_here(self.pid, is_watched)
            first, listeners, _, _ = socket.recv_fds(self._socket, 1, 1)
            for listener in listeners:
                os.set_inheritable(listener, False)
                self._guard = guard.Guard(listener, self.pid, self.folder, identity)
                self._events.register(listener, select.POLLIN)
            (self.entry,) = WORD.unpack(self._reply(b"" if listeners else first))  # for a restore
            assert self._guard
            self._guard.numbers.restore(identity.file_numbers)
            self.purity = self._guard.purity
            if is_watched:
                self.purity.begin()

    def _spawn(self, planned: bytes, control: socket.socket) -> None:
        with open(memory_file(b"convoy-script"), "wb", len(planned)) as file:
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

    def brief(self, is_hidden: Callable[[str], bool], date: int | None) -> None:
        """From now on it finds nothing at those of the host's paths, and what it writes has that date."""
        assert self._guard, "it has ended"
        self._guard.is_hidden, self._guard.date = is_hidden, date

    def ask(self, command: bytes, *fds: int) -> bytes:
        assert self._guard, "it has ended"
        self._guard.shares_memory = bool(fds)
        return super().ask(command, *fds)

    def attend(self, command: bytes, bell_fd: int, on_call: Callable[[], None]) -> bytes:
        """For the command that has a descriptor and runs models. `on_call` precedes the guard's answers."""
        assert self._guard, "it has ended"
        self._guard.shares_memory, self._on_call = False, on_call
        try:
            return super().ask(command, bell_fd)
        finally:
            self._on_call = None

    def _await_reply(self) -> None:
        while self._guard and self._socket.fileno() not in (ready := dict(self._events.poll())):
            if ready[self._guard.listener] & select.POLLIN:
                if self._on_call:
                    self._on_call()
                self._guard.answer()
            elif ready[self._guard.listener] & select.POLLHUP:
                break

    def _ending(self, exit_code: int) -> Exception:
        if self._is_watched and exit_code == -signal.SIGSEGV:  # if that is its own fault, it shows again
            return Unwatchable("it meets a trap while it blocks SIGSEGV, or crashes")
        return super()._ending(exit_code)

    def close(self) -> None:
        self._owner.remove(self)
        super().close()
        if self._guard:
            self._guard.close()
        self._guard = None
