"""The lean process that forks an agent's workers, so that each starts in a millisecond and shares its memory.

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
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec

from convoy.fmi.run import progress
from convoy.fmi.sandbox import child_programs, namespaces, network
from convoy.host.base.worker_messages import OUTPUT
from convoy.host.workers import worker

_PR_SET_PDEATHSIG = 1
_NICENESS = 5  # heartbeats come before steps
_prctl = ctypes.CDLL(None).prctl


def _become_worker(folder: Path, socket_fd: int, progress_fd: int, parent: int, family: int) -> NoReturn:
    status = 1
    try:
        _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        signal.signal(signal.SIGINT, signal.SIG_DFL)  # or the programs that models start would ignore it too
        if os.getppid() == parent:
            child_programs.join(family)
            progress.sign(progress_fd)
            os.nice(_NICENESS)
            with progress.noting_full_disk(progress_fd):
                folder.mkdir(parents=True)
                os.chdir(folder)
                output = os.open(OUTPUT, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
            for target, source in enumerate((os.open(os.devnull, os.O_RDONLY), output, output)):
                os.dup2(source, target)
            worker.run(socket.socket(fileno=socket_fd), progress_fd, folder)
            status = 0
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(status)


def _serve(family: int) -> None:
    agent = socket.socket(fileno=sys.stdin.fileno())
    woken, wake = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is the agent's to handle
    signal.signal(signal.SIGCHLD, lambda *_: None)
    signal.set_wakeup_fd(wake, warn_on_full_buffer=False)
    numbers: dict[int, int] = {}  # by pid
    endings: dict[tuple[int, int], set[int]] = {}  # by number and exit code: the processes killed with it
    me = os.getpid()
    namespaces.refusal()  # once for all workers
    network.machine()  # likewise
    child_programs.adopt_orphans()
    gc.freeze()  # or a collection would copy every shared page into each worker
    while True:
        ready = select.select([agent.fileno(), woken], [], [])[0]
        ended: dict[int, int] = {}
        if woken in ready:
            os.read(woken, 4096)
            with suppress(ChildProcessError):
                while (found := os.waitpid(-1, os.WNOHANG))[0]:
                    if found[0] in numbers:  # and no orphan
                        ended[found[0]] = os.waitstatus_to_exitcode(found[1])
        if ended:
            killed = child_programs.end(family, ended)
            for pid, exit_code in ended.items():
                endings[numbers.pop(pid), exit_code] = killed
        # Only then may the agent hear of it, and start another that needs the same licence.
        for ending in [each for each, killed in endings.items() if child_programs.are_gone(family, killed)]:
            agent.send(msgspec.msgpack.encode(ending))
            del endings[ending]
        if agent.fileno() not in ready:
            continue
        data, fds, _, _ = socket.recv_fds(agent, 8192, 2)
        if not data:
            return
        number, folder = msgspec.msgpack.decode(data, type=tuple[int, str | None])
        if folder is None:
            for pid in [pid for pid, known in numbers.items() if known == number]:
                os.kill(pid, signal.SIGKILL)
            continue
        try:
            if len(fds) < 2:
                raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))
            pid = os.fork()
        except OSError as error:  # a limit on processes, files or memory must not cost the other workers
            print(f"cannot start a worker: {error}", file=sys.stderr)
            agent.send(msgspec.msgpack.encode((number, None)))
        else:
            if not pid:
                _become_worker(Path(folder), fds[0], fds[1], me, family)
            numbers[pid] = number
        for fd in fds:
            os.close(fd)


def main() -> None:
    family = int(sys.argv[1])
    try:
        _serve(family)
    finally:
        child_programs.end(family)


if __name__ == "__main__":
    main()
