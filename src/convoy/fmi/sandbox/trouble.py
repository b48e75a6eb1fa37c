"""A host's trouble, such as a full disk, ends an instance before its model can take it for an answer.

native/trouble.c sees what the kernel answers. See journal/hosts-trouble.md.
"""

import errno
import mmap
import os
from contextlib import suppress
from pathlib import Path

from convoy.fmi import _native
from convoy.fmi.package.model import Model
from convoy.fmi.sandbox import full_disks

# These three are in trouble.c too.
ERRORS = (
    errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EROFS, errno.ESTALE, errno.EUCLEAN, errno.EFBIG,
    errno.EMFILE, errno.ENFILE, errno.ENOMEM,
)  # fmt: skip
_FIRST_SIGNAL = 48
LOG_FLAGS = os.O_WRONLY | os.O_APPEND | os.O_NOATIME  # the last has no effect, and marks the file

ENDINGS = *ERRORS, errno.EINTR  # the last is for a transfer that a pause has cut short


def watch() -> None:
    """Over the models that this process will load, but not the programs that they start. Raises OSError."""
    _native.watch_trouble()


def watch_instance(folder: Path, model: Model) -> None:
    """Likewise, and over disks and pauses if the model could meet them. Call `full_disks.check` then."""
    watch()
    if model.own_process:
        _native.watch_pauses()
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
    """That of a process which one of ENDINGS has ended."""
    return -(_FIRST_SIGNAL + ENDINGS.index(error_number))


def error_of(exit_code: int | None) -> int | None:
    return next((each for each in ENDINGS if exit_code_of(each) == exit_code), None)


def raise_if_ended_by(exit_code: int) -> None:
    if code := error_of(exit_code):
        raise OSError(code, os.strerror(code))


def require_room(path: Path) -> None:
    """Raises OSError if its disk takes no more just now. This is for writes that do not pass through libc."""
    is_read_only = os.statvfs(path).f_flag & os.ST_RDONLY
    if code := errno.ENOSPC if _native.is_disk_full(bytes(path)) else errno.EROFS if is_read_only else 0:
        raise OSError(code, os.strerror(code))
