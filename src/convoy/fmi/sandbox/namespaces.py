"""Gives this process a view of the files in which /tmp is its own, and little else can be written.

It imports nothing of Convoy's, as `refusal` runs it as a script.
"""

import ctypes
import os
import struct
import subprocess
import sys
from collections.abc import Collection, Mapping
from functools import cache

MEMORY_FOLDER = "/dev/shm"

_LIBC = ctypes.CDLL(None, use_errno=True)
_OPEN_TREE, _MOVE_MOUNT, _MOUNT_SETATTR = 428, 429, 442  # on every architecture; the last needs Linux 5.12
_NEW_MOUNTS, _NEW_IPC, _NEW_USERS = 0x20000, 0x8000000, 0x10000000
_CWD, _RECURSIVE, _CLONE, _FROM_DESCRIPTOR, _TO_LINKS_TARGET = -100, 0x8000, 1, 0x4, 0x10
_READ_ONLY, _SLAVE, _NO_SUID_OR_DEVICES = 1, 1 << 19, 6
_CAPABILITIES_VERSION = 0x20080522


def call(function: str, *arguments: int | str | bytes | None) -> int:
    """One of libc's. Raises OSError."""
    passed = (
        ctypes.c_long(each) if isinstance(each, int) else os.fsencode(each) if isinstance(each, str) else each
        for each in arguments
    )
    result: int = getattr(_LIBC, function)(*passed)
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


@cache
def refusal() -> str | None:
    """Why `enter` does not work here. Another process tries, as a failure half way cannot be undone."""
    tried = subprocess.run([sys.executable, "-I", "-S", __file__], capture_output=True, text=True)
    if tried.returncode:
        raise OSError(f"namespaces could not be tried: {tried.stderr or tried.returncode}")
    return tried.stdout.strip() or None


def enter(private: Mapping[str, str], writable: Collection[str], readable: Collection[str]) -> None:
    """Each key of `private` then shows the folder that is its value, and MEMORY_FOLDER is empty.

    `writable` and `readable` stay as they are, even within those. Legal only while there is one thread.
    """
    is_memory_shared = os.path.realpath(MEMORY_FOLDER) in writable
    has_own_users = _unshare(_NEW_MOUNTS | (0 if is_memory_shared else _NEW_IPC))
    _change_mounts("/", _RECURSIVE, propagation=_SLAVE)  # so that no mount made here shows outside
    own = {path: _copy_of(folder) for path, folder in private.items()}
    kept = {path: _copy_of(path) for path in writable}
    _change_mounts("/", _RECURSIVE, add=_READ_ONLY)
    _change_mounts("/proc", 0, remove=_READ_ONLY)  # a thread is named by writing there
    kept |= {path: _copy_of(path) for path in readable if not is_within(path, writable)}
    if os.path.isdir(MEMORY_FOLDER) and not is_memory_shared:
        call("mount", "tmpfs", MEMORY_FOLDER, "tmpfs", _NO_SUID_OR_DEVICES, None)
    for path, tree in (*own.items(), *sorted(kept.items())):
        _attach(tree, path)
    os.chdir(os.getcwd())  # it still lay in the mount that has been covered
    if has_own_users:  # their namespace gave it rights over files that its user lacks
        call("capset", struct.pack("Ii", _CAPABILITIES_VERSION, 0), bytes(24))


def is_within(path: str, folders: Collection[str]) -> bool:
    return any(f"{path}/".startswith(f"{folder.rstrip('/')}/") for folder in folders)


def _unshare(kinds: int) -> bool:
    """True if that took a user namespace, as it does for all but root. The user keeps its numbers there."""
    user, group = os.geteuid(), os.getegid()
    try:
        call("unshare", kinds)
    except PermissionError:
        call("unshare", kinds | _NEW_USERS)
        settings = {"setgroups": "deny", "uid_map": f"{user} {user} 1", "gid_map": f"{group} {group} 1"}
        for name, text in settings.items():
            with open(f"/proc/self/{name}", "wb", buffering=0) as file:
                file.write(text.encode())
        return True
    return False


def _change_mounts(path: str, flags: int, add: int = 0, remove: int = 0, propagation: int = 0) -> None:
    change = struct.pack("4Q", add, remove, propagation, 0)
    call("syscall", _MOUNT_SETATTR, _CWD, path, flags, change, len(change))


def _copy_of(path: str) -> int:
    """A mount that hangs nowhere yet, and that later changes do not reach."""
    return call("syscall", _OPEN_TREE, _CWD, path, _CLONE | _RECURSIVE | os.O_CLOEXEC)


def _attach(tree: int, path: str) -> None:
    if os.path.isdir(f"/proc/self/fd/{tree}"):
        os.makedirs(path, exist_ok=True)
    elif not os.path.exists(path):
        os.makedirs(os.path.dirname(path), exist_ok=True)
        os.mknod(path)
    call("syscall", _MOVE_MOUNT, tree, "", _CWD, path, _FROM_DESCRIPTOR | _TO_LINKS_TARGET)
    os.close(tree)


if __name__ == "__main__":
    os.chdir("/")
    try:
        enter({}, ["/usr"], [])
    except OSError as error:
        print(error.strerror)
