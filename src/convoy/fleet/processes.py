"""Starting, finding and signalling a node's processes, and never any others.

A node's main process leads a session of its own. Its processes are that session and their descendants.
A program that a model has detached is neither, and is found by its host's mark.
"""

import contextlib
import os
import resource
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from convoy.errors import ConvoyError
from convoy.file_io import write_whole
from convoy.host.workers import orphans

LOG_FILE = "log.txt"
_LEADER_FILE = "process.json"
_MARK = "CONVOY_FLEET_NODE"
_SIGNAL_LIMIT_S = 60.0
# The numerical libraries would start a thread for each core, in each of hundreds of processes.
_ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1", "PYTHONUNBUFFERED": "1"}

_children: list[subprocess.Popen[bytes]] = []  # kept so that they are reaped


class _Leader(msgspec.Struct):
    """The note by which a node's main process is found again."""

    pid: int
    start_ticks: int  # tells the process from a later one with the same pid
    home: str  # tells the folder from a copy of it, and this boot from others


class Process(NamedTuple):
    """A process, as /proc shows it."""

    pid: int
    parent: int
    group: int
    session: int
    start_ticks: int
    alive: bool
    state: str  # a letter, as `ps` shows it


def _read(pid: int) -> Process | None:
    try:
        with open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
            fields = file.read(4096).rpartition(b")")[2].split()
    except (FileNotFoundError, ProcessLookupError, PermissionError):
        return None
    if not fields:
        return None
    # A zombie's other threads may still hold its port and its locks.
    alive = fields[0] not in b"ZX" or int(fields[17]) > 1
    parent, group, session = map(int, fields[1:4])
    return Process(pid, parent, group, session, int(fields[19]), alive, fields[0].decode())


def _home(folder: Path) -> str:
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    status = folder.stat()
    return f"{boot}:{status.st_dev}:{status.st_ino}"


def _leader(folder: Path) -> _Leader | None:
    try:
        leader = msgspec.json.decode((folder / _LEADER_FILE).read_bytes(), type=_Leader)
    except (FileNotFoundError, msgspec.MsgspecError):
        return None
    return leader if leader.home == _home(folder) else None


def _is_marked(pid: int, home: str) -> bool:
    try:
        return f"{_MARK}={home}".encode() in Path(f"/proc/{pid}/environ").read_bytes().split(b"\0")
    except OSError:
        return False


def start(folder: Path, *arguments: str) -> None:
    """Runs `python -m ARGUMENTS` in the background, with its output added to the folder's log."""
    home = _home(folder)
    with (folder / LOG_FILE).open("ab") as log:
        child = subprocess.Popen(
            [sys.executable, "-m", *arguments],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            cwd=folder,
            env=os.environ | _ENVIRONMENT | {_MARK: home},
            start_new_session=True,
        )
    process = _read(child.pid)
    assert process, "a child is listed until it is reaped"
    _children.append(child)
    leader = _Leader(child.pid, process.start_ticks, home)
    write_whole(folder / _LEADER_FILE, msgspec.json.encode(leader), durable=False)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    with contextlib.suppress(ProcessLookupError):
        resource.prlimit(child.pid, resource.RLIMIT_NOFILE, (most_files, most_files))


def is_running(folder: Path) -> bool:
    """Whether the main process lives."""
    leader = _leader(folder)
    process = _read(leader.pid) if leader else None
    return bool(leader and process and process.alive and process.start_ticks == leader.start_ticks)


def find(folders: Sequence[Path]) -> list[list[Process]]:
    """Each folder's live processes, the main one first, from one look at the process table."""
    _children[:] = [child for child in _children if child.poll() is None]
    table = {p.pid: p for name in os.listdir("/proc") if name.isdigit() and (p := _read(int(name)))}
    by_session, by_parent = defaultdict(list), defaultdict(list)
    for process in table.values():
        by_session[process.session].append(process)
        by_parent[process.parent].append(process)

    def members(leader: _Leader) -> list[Process]:
        found = by_session[leader.pid]
        if main := table.get(leader.pid):
            found = found if main.start_ticks == leader.start_ticks else []
        elif not any(_is_marked(process.pid, leader.home) for process in found):
            found = []  # the pid has since led someone else's session
        found = sorted(found, key=lambda process: (process.pid != leader.pid, process.start_ticks))
        for process in found:  # grows as it goes
            found.extend(child for child in by_parent[process.pid] if child.session != leader.pid)
        return [process for process in found if process.alive]

    return [members(leader) if (leader := _leader(folder)) else [] for folder in folders]


def send(folders: Sequence[Path], number: signal.Signals) -> None:
    """Sends SIGKILL, SIGSTOP or SIGCONT to all the folders' processes, and waits until it has told."""
    deadline_s = time.monotonic() + _SIGNAL_LIMIT_S
    signalled = False
    while True:
        left = [process for found in find(folders) for process in found]
        if number == signal.SIGSTOP and signalled:
            # One that sleeps in the kernel, as a parent does during vfork(), stops when it comes out.
            left = [process for process in left if process.state not in "TtD"]
        if not left:
            break
        if time.monotonic() > deadline_s:
            raise ConvoyError(f"process {left[0].pid} has ignored {number.name} for {_SIGNAL_LIMIT_S:g} s")
        for group in dict.fromkeys(process.group for process in left):  # no fork can slip past a group
            with contextlib.suppress(ProcessLookupError):
                os.killpg(group, number)
        if number == signal.SIGCONT:
            return
        signalled = True
        time.sleep(0.005)
    for folder in folders if number == signal.SIGKILL else ():
        orphans.end(folder / "data")
