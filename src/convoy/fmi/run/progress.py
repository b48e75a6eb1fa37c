"""Where a worker is, in shared memory, so that its agent can name a crash and see a hang."""

import errno
import os
import struct
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from convoy.fmi._native import MAILBOX_OFFSET
from convoy.fmi.runner.process import memory_file

_LAYOUT = struct.Struct("<qqq")
_DISK_FULL_AT = _LAYOUT.size + 8  # after the signature
_WORKER_AT = _DISK_FULL_AT + 8
_UNITS_CPU_AT = _WORKER_AT + 40  # see SharedPage in native/unit_timing.h
_TIMED_UNITS = 500


class Progress(NamedTuple):
    """One reading of where a worker is."""

    unit_index: int  # of the unit whose code is running, or -1
    step: int  # the one being computed, or last computed; 0 during initialisation
    calls: int  # grows whenever a unit's code is entered


def create(file: Path | None = None) -> int:
    """A file descriptor to pass to a Group: of memory, or of a new file. Close it after the group."""
    fd = os.open(file, os.O_RDWR | os.O_CREAT | os.O_EXCL) if file else memory_file(b"convoy-progress")
    os.write(fd, _LAYOUT.pack(-1, 0, 0).ljust(_UNITS_CPU_AT + 8 * _TIMED_UNITS, b"\0"))
    return fd


def read(fd: int) -> Progress:
    return Progress(*_LAYOUT.unpack(os.pread(fd, _LAYOUT.size, 0)))


def cpu_shares(fd: int, units: int) -> list[float]:
    """Each unit's part of the CPU that they have used together. Empty if that is not known."""
    if units > _TIMED_UNITS:
        return []
    spent_ns = struct.unpack(f"<{units}q", os.pread(fd, 8 * units, _UNITS_CPU_AT))
    return [round(each / total_ns, 6) for each in spent_ns] if (total_ns := sum(spent_ns)) else []


def leave_call(fd: int) -> None:
    """For a process that has ended in one."""
    os.pwrite(fd, _LAYOUT.pack(*read(fd)._replace(unit_index=-1)), 0)


def sign(fd: int, pid: int = 0) -> None:
    """Notes that process, or else the calling thread, as the one that is at work."""
    os.pwrite(fd, (pid or threading.get_native_id()).to_bytes(8), _LAYOUT.size)


def sign_as_worker(fd: int) -> None:
    """Notes the calling thread as at work, and as the one for which any later signer works."""
    sign(fd)
    os.pwrite(fd, threading.get_native_id().to_bytes(8), _WORKER_AT)


@contextmanager
def noting_full_disk(fd: int) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if fd >= 0 and error.errno in (errno.ENOSPC, errno.EDQUOT):
            os.pwrite(fd, b"\1", _DISK_FULL_AT)
        raise


def disturb_mailbox(fd: int) -> None:
    """Its runner is to leave after the present step, and keep that step's row. See native/mailbox.h."""
    os.pwrite(fd, b"\1", MAILBOX_OFFSET)


def met_full_disk(fd: int) -> bool:
    return os.pread(fd, 1, _DISK_FULL_AT) == b"\1"


def runnable_cpu_s(fd: int) -> float | None:
    """The CPU time of the signer and its worker, if any of their threads has a core or waits for one."""
    with suppress(OSError):  # it may have ended, or not have signed yet
        tasks = [_task(each) for each in _at_work(fd)]
        if any(_stat(thread)[0] == b"R" for _, threads in tasks for thread in threads):
            return sum(int(ticks) for task, _ in tasks for ticks in _stat(task)[11:13]) / os.sysconf(
                "SC_CLK_TCK"
            )
    return None


def private_bytes(pid: int) -> int:
    """The memory of a process that no file backs. 0 if it has ended."""
    with suppress(OSError):
        _, resident, shared, *_ = map(int, _contents(f"/proc/{pid}/statm").split())
        return (resident - shared) * os.sysconf("SC_PAGESIZE")
    return 0


def _task(signer: int) -> tuple[str, list[str]]:
    """A process and its threads. A driver's thread stands alone, as the others work for other copies."""
    process = f"/proc/{signer}"
    if b"\nTgid:\t%d\n" % signer in _contents(f"{process}/status"):
        return process, [f"{process}/task/{each}" for each in os.listdir(f"{process}/task")]
    return f"{process}/task/{signer}", [f"{process}/task/{signer}"]


def is_held_up(fd: int) -> bool:
    """Whether either waits for one of the kernel's locks, or for a disk."""
    return b"D" in map(_state, _at_work(fd))


def is_stopped(fd: int) -> bool:
    return any(map(is_process_stopped, _at_work(fd)))


def is_process_stopped(pid: int) -> bool:
    """By a signal or a debugger."""
    return _state(pid) in (b"T", b"t")


def _state(pid: int) -> bytes:
    with suppress(OSError):
        return _stat(f"/proc/{pid}")[0]
    return b""


def _at_work(fd: int) -> set[int]:
    signed = (int.from_bytes(os.pread(fd, 8, at)) for at in (_LAYOUT.size, _WORKER_AT))
    return {each for each in signed if each and os.path.exists(f"/proc/{each}")}


def _stat(task: str) -> list[bytes]:
    """The fields of proc_pid_stat(5), from the state on."""
    return _contents(f"{task}/stat").rpartition(b")")[2].split()


def _contents(path: str) -> bytes:
    """Its first page. A busy host reads thousands a second, and `Path` would take most of that time."""
    fd = os.open(path, os.O_RDONLY)
    try:
        return os.read(fd, 4096)
    finally:
        os.close(fd)


def read_file(file: Path) -> Progress:
    """A file that is still being created reads as outside any call."""
    data = file.read_bytes()
    return Progress(*_LAYOUT.unpack_from(data)) if data else Progress(-1, 0, 0)
