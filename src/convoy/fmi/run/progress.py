"""Where a worker is, in shared memory, so that its agent can name a crash and see a hang."""

import errno
import os
import struct
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from convoy.fmi.runner.process import memory_file

_LAYOUT = struct.Struct("<qqq")
_DISK_FULL_AT = _LAYOUT.size + 8  # after the signature
_WORKER_AT = _DISK_FULL_AT + 8


class Progress(NamedTuple):
    """One reading of where a worker is."""

    unit_index: int  # of the unit whose code is running, or -1
    step: int  # the one being computed, or last computed; 0 during initialisation
    calls: int  # grows whenever a unit's code is entered


def create(file: Path | None = None) -> int:
    """A file descriptor to pass to a Group: of memory, or of a new file. The caller closes it."""
    fd = os.open(file, os.O_RDWR | os.O_CREAT | os.O_EXCL) if file else memory_file(b"convoy-progress")
    os.write(fd, _LAYOUT.pack(-1, 0, 0))
    return fd


def read(fd: int) -> Progress:
    return Progress(*_LAYOUT.unpack(os.pread(fd, _LAYOUT.size, 0)))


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


def met_full_disk(fd: int) -> bool:
    return os.pread(fd, 1, _DISK_FULL_AT) == b"\1"


def runnable_cpu_s(fd: int) -> float | None:
    """The CPU time of the worker that signed, if any of its threads has a core or waits for one."""
    with suppress(OSError):  # it may have ended, or not have signed yet
        process = Path(f"/proc/{(signer := _signer(fd))}")
        if _is_a_lone_thread(signer):
            threads = [process := process / f"task/{signer}"]
        else:
            threads = list((process / "task").iterdir())
        if any(_stat(thread)[0] == b"R" for thread in threads):
            return sum(map(int, _stat(process)[11:13])) / os.sysconf("SC_CLK_TCK")
    return None


def _is_a_lone_thread(signer: int) -> bool:
    """A driver's is, as the others there work for other copies."""
    return b"\nTgid:\t%d\n" % signer not in Path(f"/proc/{signer}/status").read_bytes()


def is_held_up(fd: int) -> bool:
    """Whether that worker waits for one of the kernel's locks, or for a disk."""
    return _state(_signer(fd)) == b"D"


def is_stopped(fd: int) -> bool:
    return is_process_stopped(_signer(fd)) or is_process_stopped(int.from_bytes(os.pread(fd, 8, _WORKER_AT)))


def is_process_stopped(pid: int) -> bool:
    """By a signal or a debugger."""
    return _state(pid) in (b"T", b"t")


def _state(pid: int) -> bytes:
    with suppress(OSError):
        return _stat(Path(f"/proc/{pid}"))[0]
    return b""


def _signer(fd: int) -> int:
    return int.from_bytes(os.pread(fd, 8, _LAYOUT.size))


def _stat(task: Path) -> list[bytes]:
    """The fields of proc_pid_stat(5), from the state on."""
    return (task / "stat").read_bytes().rpartition(b")")[2].split()


def read_file(file: Path) -> Progress:
    """A file that is still being created reads as outside any call."""
    data = file.read_bytes()
    return Progress(*_LAYOUT.unpack_from(data)) if data else Progress(-1, 0, 0)
