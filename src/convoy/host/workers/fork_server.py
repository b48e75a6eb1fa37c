"""The lean process that forks an agent's workers and drivers, so that they share its memory.

It reads orders from the socket that is its standard input, and reports there how each worker ended. It
ends with its agent, and its workers end with it. What a worker's models started ends with that worker.
"""

import ctypes
import errno
import gc
import os
import select
import signal
import socket
import sys
import traceback
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from convoy.fmi.run.unit_process import UnitProcesses, end_with
from convoy.fmi.sandbox import child_programs, isolate, namespaces
from convoy.host.workers import driver, worker
from convoy.host.workers.orders import Ending, Order, receive

_PR_SET_PDEATHSIG = 1
_NICENESS = 5  # heartbeats come before steps
_prctl = ctypes.CDLL(None).prctl


def _fork(family: int, drivers: driver.Drivers, live: Callable[[], int]) -> int:
    """The child ends with the exit code that `live` gives."""
    parent = os.getpid()
    if pid := os.fork():
        return pid
    exit_code = 1
    try:
        _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        signal.signal(signal.SIGINT, signal.SIG_DFL)  # or the programs that models start would ignore it too
        for each in drivers.by_pid.values():
            each.line.close()
        if os.getppid() == parent:
            child_programs.join(family)
            os.nice(_NICENESS)
            os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
            exit_code = live()
    except BaseException:
        traceback.print_exc()
    finally:
        end_with(exit_code)


def _work(folder: Path, socket_fd: int, progress_fd: int) -> int:
    output = worker.make_folder(folder, progress_fd)
    os.chdir(folder)
    os.dup2(output, 1)
    os.dup2(output, 2)
    isolate.dedicate_process()
    return worker.run(
        socket.socket(fileno=socket_fd), progress_fd, folder, sys.stderr, UnitProcesses(), lambda: None
    )


class _Server:
    """Its children are workers and drivers."""

    def __init__(self, family: int) -> None:
        self._family = family
        self._agent = socket.socket(fileno=sys.stdin.fileno())
        self._orders: dict[int, Order] = {}  # of workers, by pid
        self._endings: dict[Ending, set[int]] = {}  # the processes killed with each
        self._drivers = driver.Drivers(self._fork_driver)

    def _fork_driver(self, line: socket.socket) -> int:
        def live() -> int:
            os.closerange(3, line.fileno())  # such as those of the order for which it is started
            os.closerange(line.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
            driver.serve(line)
            return 0

        return _fork(self._family, self._drivers, live)

    def serve(self) -> None:
        woken, wake = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is the agent's to handle
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.set_wakeup_fd(wake, warn_on_full_buffer=False)
        namespaces.refusal()  # once for all workers
        child_programs.adopt_orphans()
        gc.freeze()  # or a collection would copy every shared page into each worker
        while True:
            drivers = {each.line.fileno(): each for each in self._drivers.living}
            ready = select.select([self._agent.fileno(), woken, *drivers], [], [], driver.IDLE_S)[0]
            for fd in drivers.keys() & ready:
                self._endings |= {ending: set() for ending in drivers[fd].endings()}
            if woken in ready:
                os.read(woken, 4096)
                self._reap()
            # Only then may the agent hear of it, and start another that needs the same licence.
            for ending, killed in list(self._endings.items()):
                if child_programs.are_gone(self._family, killed):
                    self._agent.send(msgspec.msgpack.encode(ending))
                    del self._endings[ending]
            self._drivers.end_spare()
            if self._agent.fileno() in ready:
                if not (received := receive(self._agent)):
                    return
                self._obey(*received)

    def end_all(self) -> None:
        child_programs.end(self._family, folders=[Path(order.folder) for order in self._orders.values()])

    def _reap(self) -> None:
        ended: dict[int, list[Ending]] = {}
        folders = []
        with suppress(ChildProcessError):
            while (found := os.waitpid(-1, os.WNOHANG))[0]:  # it may be an orphan
                pid, exit_code = found[0], os.waitstatus_to_exitcode(found[1])
                if order := self._orders.pop(pid, None):
                    ended[pid] = [Ending(order.number, exit_code)]
                    folders.append(Path(order.folder))
                elif gone := self._drivers.by_pid.pop(pid, None):
                    ended[pid] = [*gone.endings(), *(Ending(number, None) for number in gone.numbers)]
                    gone.line.close()
        if ended:
            killed = child_programs.end(self._family, ended, folders)
            self._endings |= {each: killed for endings in ended.values() for each in endings}

    def _obey(self, order: Order, fds: list[int]) -> None:
        if not order.folder:
            for pid in [pid for pid, known in self._orders.items() if known.number == order.number]:
                os.kill(pid, signal.SIGKILL)
            for each in self._drivers.living:
                if order.number in each.numbers:
                    each.kill_copy(order.number)
            return
        try:
            if len(fds) < 2 + order.is_contained:
                raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))
            if order.is_contained:
                self._drivers.choose().send(order, fds)
            else:
                work = partial(_work, Path(order.folder), *fds)
                self._orders[_fork(self._family, self._drivers, work)] = order
        except OSError as error:  # a limit on processes, files or memory must not cost the other workers
            print(f"cannot start a worker: {error}", file=sys.stderr)
            self._agent.send(msgspec.msgpack.encode(Ending(order.number, None)))
        for fd in fds:
            os.close(fd)


def main() -> None:
    server = _Server(int(sys.argv[1]))
    try:
        server.serve()
    finally:
        server.end_all()


if __name__ == "__main__":
    main()
