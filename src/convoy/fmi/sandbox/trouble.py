"""A host's trouble, such as a full disk, ends an instance before its model can take it for an answer.

native/trouble.c sees what the kernel answers to a model's calls through libc. An error under a limit that the
model has set itself is an answer like any other. What this misses, such as a pause or a program's calls, hits
one copy only, which the other two outvote. See journal/hosts-trouble.md.
"""

import mmap
import os
from contextlib import suppress
from pathlib import Path

from convoy.fmi import _native
from convoy.fmi.package.model import Model
from convoy.fmi.sandbox import full_disks

ERRORS = tuple(_native.TROUBLE_ERRORS)  # each has a signal, in this order, by which an instance ends
_FIRST_SIGNAL, LOG_FLAGS = _native.FIRST_TROUBLE_SIGNAL, _native.LOG_FLAGS


def watch() -> None:
    """Over the models that this process will load, but not the programs that they start. Raises OSError."""
    _native.watch_trouble()


def watch_instance(folder: Path, model: Model) -> None:
    """Likewise, and over its disks if the model could write there. Call `full_disks.check` then."""
    watch()
    if model.own_process:
        full_disks.watch(folder, model.access.shared_paths)


def memory_kills() -> int | None:
    """How many processes the kernel has killed for want of memory, in any control group. None if unknown."""
    with suppress(OSError, IndexError):
        return int(Path("/proc/vmstat").read_bytes().partition(b"\noom_kill ")[2].split()[0])
    return None


def obstacle() -> str | None:
    """Why this machine would refuse the watch, which changes libc's code on x86-64."""
    try:
        if os.uname().machine == "x86_64":
            mmap.mmap(-1, 1, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC).close()
    except PermissionError:
        return (
            "this machine forbids writable code, which Convoy needs to keep a full disk from changing rows. "
            "Set systemd's `MemoryDenyWriteExecute=no`, or allow SELinux's `execmem` and `execmod`"
        )
    return None


def exit_code_of(error_number: int) -> int:
    """That of a process which one of ERRORS has ended."""
    return -(_FIRST_SIGNAL + ERRORS.index(error_number))


def error_of(exit_code: int | None) -> int | None:
    return next((each for each in ERRORS if exit_code_of(each) == exit_code), None)


def raise_if_ended_by(exit_code: int) -> None:
    if code := error_of(exit_code):
        raise OSError(code, os.strerror(code))
