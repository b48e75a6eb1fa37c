"""A driver: a long-lived process that is the worker of many contained copies, so that none costs a fork.

Their models live in runners, and never here. Each copy has a thread, so none waits for another's model, disk
or master. The fork server starts drivers, passes them its orders, and hears from them how each copy ended.
"""

import os
import signal
import socket
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from convoy.fmi.run import progress
from convoy.fmi.run.unit_process import UnitProcesses
from convoy.fmi.runner.owner import Owner
from convoy.fmi.sandbox import isolate
from convoy.host.workers import worker
from convoy.host.workers.orders import Ending, Order, receive

IDLE_S = 30.0  # then a spare driver ends
_COPIES_PER_SIBLING = 4  # so 300 copies have 9 drivers, and 3,000 have 28
_HEAD_START_S = 0.01  # of each copy over the next. Threads that start together fight for the interpreter
_OF_THIS_THREAD = 0x60000000  # __WALL and __WNOTHREAD


def serve(line: socket.socket) -> None:
    """A driver's life."""
    with suppress(OSError):
        Path("/proc/self/comm").write_text("convoy-driver")  # for `ps`
    isolate.dedicate_process()
    owners: dict[int, Owner] = {}

    def drive(order: Order, fds: list[int], started: threading.Event) -> None:
        exit_code = None
        try:
            exit_code = _drive(owners[order.number], Path(order.folder), started.set, *fds)
        finally:
            started.set()
            del owners[order.number]
            line.send(msgspec.msgpack.encode(Ending(order.number, exit_code)))

    while received := receive(line):
        order, fds = received
        with suppress(ChildProcessError):  # a scout whose runner died in forking it outlives its thread
            while os.waitpid(-1, os.WNOHANG | _OF_THIS_THREAD)[0]:
                pass
        if not order.folder:
            owners.get(order.number, Owner()).kill()
            continue
        owners[order.number], started = Owner(), threading.Event()
        try:
            threading.Thread(target=drive, args=(order, fds, started), daemon=True).start()
            started.wait(_HEAD_START_S)
        except RuntimeError:  # a limit on processes must not cost the other copies
            for fd in fds:
                os.close(fd)
            del owners[order.number]
            line.send(msgspec.msgpack.encode(Ending(order.number, None)))


def _drive(owner: Owner, folder: Path, started: Callable[[], None], *fds: int) -> int:
    """Gives the exit code that a worker of its own would have had."""
    with ExitStack() as stack:
        for fd in fds[1:]:
            stack.callback(os.close, fd)
        agent, (progress_fd, bell_fd) = stack.enter_context(socket.socket(fileno=fds[0])), fds[1:]
        try:
            output = stack.enter_context(open(worker.make_folder(folder, progress_fd), "w", buffering=1))
        except OSError:
            return 1
        try:
            with owner.owning(output.fileno()):
                processes = UnitProcesses(is_driven=True)
                return worker.run(agent, progress_fd, folder, output, processes, started, bell_fd)
        except Exception:
            with suppress(OSError):
                traceback.print_exc(file=output)
            return 1


@dataclass(eq=False)
class Driver:
    """The fork server's end of one."""

    pid: int
    line: socket.socket
    numbers: set[int] = field(default_factory=set)  # of its copies
    idle_since_s: float = 0.0
    is_ending: bool = False

    def send(self, order: Order, fds: list[int]) -> None:
        """Raises OSError."""
        socket.send_fds(self.line, [msgspec.msgpack.encode(order)], fds)
        self.numbers.add(order.number)

    def endings(self) -> Iterator[Ending]:
        with suppress(BlockingIOError, ConnectionError):
            while data := self.line.recv(64):
                ending = msgspec.msgpack.decode(data, type=Ending)
                self.numbers.remove(ending.number)
                self.idle_since_s = time.monotonic()
                yield ending
            self.is_ending = True

    def kill_copy(self, number: int) -> None:
        """If it cannot obey, it ends with all its copies, which stand still as well."""
        with suppress(OSError):
            if not progress.is_process_stopped(self.pid):
                self.send(Order(number), [])
                return
        self.end()

    def end(self) -> None:
        self.is_ending = True
        os.kill(self.pid, signal.SIGKILL)


class Drivers:
    """Their number is about the root of the copies', so both their memory and one's loss stay small."""

    def __init__(self, fork: Callable[[socket.socket], int]) -> None:
        """`fork` starts one with that end of its line, and gives its pid."""
        self.by_pid: dict[int, Driver] = {}
        self._fork = fork

    @property
    def living(self) -> list[Driver]:
        return [each for each in self.by_pid.values() if not each.is_ending]

    def choose(self) -> Driver:
        """Raises OSError."""
        living = sorted(self.living, key=lambda each: len(each.numbers))
        for each in living:
            has_room = len(each.numbers) < _COPIES_PER_SIBLING * len(living)
            if has_room and not progress.is_process_stopped(each.pid):
                return each
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            pid = self._fork(theirs)
        ours.setblocking(False)
        self.by_pid[pid] = Driver(pid, ours)
        return self.by_pid[pid]

    def end_spare(self) -> None:
        for each in self.living[1:]:
            if not each.numbers and time.monotonic() > each.idle_since_s + IDLE_S:
                each.end()
