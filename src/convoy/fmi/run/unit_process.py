"""Gives a process of its own to each unit that may not share one, and steps it from this process.

Only one of all these processes runs at a time. If a unit ends its process, this one ends in the same way, so
whoever watches it sees what they would if the unit had been here.
"""

import ctypes
import os
import pickle
import resource
import signal
import socket
import struct
import time
import traceback
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NoReturn

from convoy.errors import ConvoyError
from convoy.fmi.package.model import Model
from convoy.fmi.run import progress
from convoy.fmi.run.contained import ContainedGroup
from convoy.fmi.run.group import Group, ModelError, Rows
from convoy.fmi.runner.channel import Died
from convoy.fmi.sandbox import confinement, full_disks, isolate, network, trouble
from convoy.scenario.model.plan import GroupSpec
from convoy.scenario.semantics.initialisation import Care, Gaps

_LIBC = ctypes.CDLL(None)
_PR_SET_PDEATHSIG = 1
_LENGTH = struct.Struct("<Q")
_READ_BYTES = 64 << 10
_LOOK_EVERY = struct.pack("ll", 0, 100_000)  # a program that a dead unit started may keep its socket open
_CPU_CLOCK = 2  # as clock_getcpuclockid makes it


class UnitProcesses:
    """This process, and its children that have one unit each."""

    def __init__(self, is_driven: bool = False) -> None:
        """One that `is_driven` has only a thread of this process, and all its groups are contained."""
        self._is_driven = is_driven
        self._own_bytes = 0 if is_driven else progress.private_bytes(os.getpid())
        self.is_bare, self.line = False, 0  # see ContainedGroup
        self._forked: dict[int, Remote] = {}
        self._contained: list[ContainedGroup] = []
        self.under_wine: list[int] = []  # the pids of those runners
        self._vacant: dict[tuple[str, str], list[Remote]] = {}
        self._callers: list[tuple[str, Model, int]] = []

    @property
    def pids(self) -> list[int]:
        return [*self._forked, *self.under_wine, *(group.pid for group in self._contained if group.pid)]

    @property
    def stepping_pids(self) -> list[int]:
        """A driver's threads keep their priority, as one that waits for a core can hold up the others."""
        return self.pids if self._is_driven else [os.getpid(), *self.pids]

    def housing(self) -> dict[int, int]:
        """Those that hold models, each with the memory that it had before."""
        in_python = self._forked.keys() | ({os.getpid()} if self._own_bytes else set())
        return dict.fromkeys(self.pids, 0) | dict.fromkeys(in_python, self._own_bytes)

    def settle(self, folder: Path, models: Sequence[Model]) -> None:
        """Forks the children, which confine themselves. `models` has one for each unit.

        Call it before any model is loaded, and while there is one thread. Raises OSError.
        """
        for model in models:
            if model.own_process and not model.is_contained:
                remote = Remote(folder / f"process-{len(self._forked)}", model)
                self._vacant.setdefault((model.name, model.sha256), []).append(remote)
                self._forked[remote.pid] = remote

    def contained(
        self,
        spec: GroupSpec,
        models: Sequence[Model],
        folder: Path,
        progress_fd: int,
        care: Care,
        index: int = 0,
    ) -> ContainedGroup:
        """A group in a runner. Its units show from `index` on."""
        group = ContainedGroup(spec, models, folder, progress_fd, care, index, self.is_bare, self.line)
        self._contained.append(group)
        return group

    def alone(
        self,
        spec: GroupSpec,
        models: Sequence[Model],
        folder: Path,
        progress_fd: int,
        care: Care,
        index: int = 0,
    ) -> "Group | Remote":
        """A group of one unit, which shows under `index`."""
        (model,) = models
        if model.is_contained:
            return self.contained(spec, models, folder, progress_fd, care, index)
        if not model.own_process:
            return Group(spec, models, folder, progress_fd, care, index)
        remote = self._vacant[model.name, model.sha256].pop()
        if (pid := remote.create(spec, progress_fd, care, index)) != remote.pid:
            self.under_wine.append(pid)
        self.watch_calls(spec.units[0].name, model, remote.pid)
        return remote

    def watch_calls(self, unit: str, model: Model, pid: int) -> None:
        """Legal once that process has confined itself."""
        if confinement.is_confined(model):
            self._callers.append((unit, model, pid))

    def missed_server(self, step: int) -> ModelError | None:
        """Ask before giving out the rows from `step` on: a model may go on without its server."""
        errors = []
        for unit, model, pid in self._callers:
            if found := network.missed_server() if pid == os.getpid() else self._forked[pid].missed_server():
                advice = confinement.missed_server_advice(model.name, found[1])
                errors.append(ModelError(unit, max(step, found[0]), "server", advice))
        return min(errors, key=lambda error: error.step, default=None)

    def cpu_s(self) -> float:
        """Of all its processes."""
        total_s = time.thread_time() if self._is_driven else time.process_time()
        for pid in self.pids:
            total_s += time.clock_gettime(~pid << 3 | _CPU_CLOCK)
        return total_s

    def savers_cpu_s(self) -> float:
        """Of the copies of this process that have been asked for states."""
        return 0.0 if self._is_driven else sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    def bury_scouts(self) -> None:
        """Those of runners, which would otherwise last as long as this process."""
        for group in self._contained:
            group.bury_scouts()


class Remote:
    """Stands for a Group in a child process, and has its methods."""

    def __init__(self, folder: Path, model: Model) -> None:
        self.folder = folder  # both processes can write here
        self.failure: ModelError | None = None
        self.has_ended = False
        self.warned: dict[int, int] = {}
        self._progress_fd = -1  # until `create`
        folder.mkdir()
        self._socket, theirs = socket.socketpair()
        parent = os.getpid()
        with theirs:
            self.pid = os.fork()
            if not self.pid:
                _become_child(theirs, parent, folder, model)
        for timeout in socket.SO_RCVTIMEO, socket.SO_SNDTIMEO:
            self._socket.setsockopt(socket.SOL_SOCKET, timeout, _LOOK_EVERY)

    def create(self, spec: GroupSpec, progress_fd: int, care: Care, index: int) -> int:
        """Gives the group's `pid`."""
        self._progress_fd = progress_fd
        with suppress(ConnectionError):
            socket.send_fds(self._socket, [b"\0"], [progress_fd])
        return self._call("create", spec, care, index)  # type: ignore[no-any-return]

    def read(self) -> tuple[bytes, bool]:
        return self._call("read")  # type: ignore[no-any-return]

    def doubts(self) -> tuple[tuple[int, ...], tuple[int, ...]]:
        return self._call("doubts")  # type: ignore[no-any-return]

    def warning_texts(self) -> list[tuple[int, int, str]]:
        return self._call("warning_texts")  # type: ignore[no-any-return]

    def set(self, inputs: Rows, gaps: Gaps | None = None) -> None:
        self._call("set", bytes(inputs), gaps)

    def start(self) -> bytes:
        return self._call("start")  # type: ignore[no-any-return]

    def advance(self, inputs: Rows, count: int, budget_s: float) -> tuple[int, bytes]:
        return self._call("advance", bytes(inputs), count, budget_s)  # type: ignore[no-any-return]

    def save(self, path: Path) -> int:
        return self._call("save", path)  # type: ignore[no-any-return]

    def restore(self, path: Path) -> None:
        self._call("restore", path)

    def missed_server(self) -> tuple[int, str] | None:
        return self._call("missed_server")  # type: ignore[no-any-return]

    def close(self) -> None:
        self._call("close")

    def _call(self, *call: object) -> Any:
        unsent = memoryview(_frame(call))
        with suppress(ConnectionError):
            while unsent:
                try:
                    unsent = unsent[self._socket.send(unsent) :]
                except BlockingIOError:
                    if not self._look():
                        break
        result, self.failure, self.has_ended, self.warned = _receive(self._chunks())
        if isinstance(result, Exception):
            raise result
        return result

    def _chunks(self) -> Iterator[bytes]:
        while True:
            try:
                if chunk := self._socket.recv(_READ_BYTES):
                    yield chunk
                    continue
            except BlockingIOError:
                if self._look():
                    continue
            except ConnectionError:
                pass
            end_with(os.waitstatus_to_exitcode(os.waitpid(self.pid, 0)[1]))

    def _look(self) -> bool:
        """At a child that keeps this process waiting. False if it has ended."""
        if progress.is_process_stopped(self.pid):
            progress.sign(self._progress_fd, self.pid)  # it cannot, and the host looks at the signer
        return not os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)


def _frame(message: object) -> bytes:
    data = pickle.dumps(message)
    return _LENGTH.pack(len(data)) + data


def _receive(chunks: Iterator[bytes]) -> Any:
    """The two ends take turns, so nothing follows a message. Raises EOFError."""
    data = bytearray()
    for chunk in chunks:
        data += chunk
        if len(data) >= _LENGTH.size and len(data) == _LENGTH.size + _LENGTH.unpack_from(data)[0]:
            return pickle.loads(data[_LENGTH.size :])
    raise EOFError


def end_with(exit_code: int) -> NoReturn:
    if exit_code < 0:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        with suppress(OSError):  # SIGKILL has no handler
            signal.signal(-exit_code, signal.SIG_DFL)
        signal.raise_signal(-exit_code)
    os._exit(exit_code)


def _become_child(channel: socket.socket, parent: int, folder: Path, model: Model) -> NoReturn:
    try:
        _LIBC.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        for name in os.listdir("/proc/self/fd"):
            if int(name) > 2 and int(name) != channel.fileno():
                with suppress(OSError):  # the listing's own
                    os.close(int(name))
        if os.getppid() == parent:
            os.chdir(folder)
            _serve(channel, folder, model)
    except (EOFError, ConnectionError):
        pass
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)


def _serve(channel: socket.socket, folder: Path, model: Model) -> None:
    fds = socket.recv_fds(channel, 1, 1)[1]
    chunks = iter(lambda: channel.recv(_READ_BYTES), b"")
    group: Group | None = None
    while True:
        method, *arguments = _receive(chunks)
        progress.sign(fds[0])  # so that a wait for a core is not taken for a hang
        result: object = None
        try:
            if method == "create":
                with progress.noting_full_disk(fds[0]):
                    work_dir = confinement.confine(folder, model)
                isolate.dedicate_process()
                trouble.watch_instance(folder, model)
                spec, care, index = arguments
                group = Group(spec, [model], work_dir, fds[0], care, index)
                result = group.pid
            elif method == "missed_server":
                result = network.missed_server()
            else:
                result = getattr(group, method)(*arguments)
        except Died as died:
            end_with(died.exit_code)
        except (ConvoyError, OSError) as error:
            result = error
        if not group or group.failure or method == "close":
            _LIBC.fflush(None)  # what the model has printed
        if method != "close":
            full_disks.check()
        progress.sign(fds[0], os.getppid())
        state = (group.failure, group.has_ended, group.warned) if group else (None, False, {})
        channel.sendall(_frame((result, *state)))
