"""The kernel's calls that give this process files, IPC and a network of its own.

It imports nothing of Convoy's, as `refusal` runs it as a script. Its functions raise OSError.
"""

import ctypes
import errno
import fcntl
import os
import socket
import struct
import subprocess
import sys
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from functools import cache

MEMORY_FOLDER = "/dev/shm"
UNITS_FOLDER = "/instance"
OWN_FOLDERS = (UNITS_FOLDER, "/tmp", "/var/tmp", "/run", "/run/lock")  # they lie in one mount

_LIBC = ctypes.CDLL(None, use_errno=True)
_OPEN_TREE, _MOVE_MOUNT, _MOUNT_SETATTR = 428, 429, 442  # on every architecture; the last needs Linux 5.12
_NEW_MOUNTS, _NEW_IPC, _NEW_USERS, _NEW_NETWORK = 0x20000, 0x8000000, 0x10000000, 0x40000000
_CWD, _RECURSIVE, _NO_AUTOMOUNT, _CLONE = -100, 0x8000, 0x800, 1
_FROM_DESCRIPTOR, _TO_LINKS_TARGET = 0x4, 0x10
_READ_ONLY, _PRIVATE, _SLAVE, _NO_SUID_OR_DEVICES = 1, 1 << 18, 1 << 19, 6
_CAPABILITIES_VERSION = 0x20080522
_SET_INTERFACE_FLAGS, _UP, _LOOPBACK_INDEX = 0x8914, 1, 1
_NEW_ADDRESS, _CREATE_AND_ANSWER, _LOCAL_ADDRESS, _USABLE_AT_ONCE = 20, 0x505, 2, 2
_OUT_OF_REACH = (errno.ENOENT, errno.EACCES, errno.ESTALE, errno.ENOTCONN)  # for any process of this user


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
    """Why they do not work here. Another process tries, as a failure half way cannot be undone."""
    tried = subprocess.run([sys.executable, "-I", "-S", __file__], capture_output=True, text=True)
    if tried.returncode:
        raise OSError(f"namespaces could not be tried: {tried.stderr or tried.returncode}")
    return tried.stdout.strip() or None


@contextmanager
def entering(own_ipc: bool, own_network: bool, sees_later_mounts: bool) -> Iterator[None]:
    """Enters them for good. The rights to arrange them end with the block. Legal only with one thread."""
    has_own_users = _unshare(_NEW_MOUNTS | _NEW_IPC * own_ipc | _NEW_NETWORK * own_network)
    # Either way, no mount that is made here shows outside.
    _change_mounts("/", _RECURSIVE, propagation=_SLAVE if sees_later_mounts else _PRIVATE)
    if own_network:
        with socket.socket(type=socket.SOCK_DGRAM) as any_socket:
            fcntl.ioctl(any_socket, _SET_INTERFACE_FLAGS, struct.pack("16sH22x", b"lo", _UP))
    yield
    if has_own_users:  # their namespace gave it rights over files that its user lacks
        call("capset", struct.pack("Ii", _CAPABILITIES_VERSION, 0), bytes(24))


def change_root(root: str, writable: Collection[str], readable: Collection[str]) -> None:
    """The empty folder `root` becomes /. OWN_FOLDERS lie in it, and all else is the host's, read-only.

    MEMORY_FOLDER is empty. `writable` and `readable` stay the host's, even within those.
    """
    for path in OWN_FOLDERS:
        os.makedirs(root + path)
    entries = list(_beside_own_folders("/"))
    for link in filter(os.DirEntry.is_symlink, entries):
        os.symlink(os.readlink(link), root + link.path)
    working_folder, tree = os.getcwd(), _copy_of(root)
    kept = {path: _copy_of(path) for path in {"/proc", *writable}}  # a thread is named by writing to /proc
    _change_mounts("/", _RECURSIVE, add=_READ_ONLY)
    for path in {*readable, *(entry.path for entry in entries if not entry.is_symlink())}:
        try:
            if not is_within(path, ["/proc", *writable]):
                kept[path] = _copy_of(path)
        except OSError as error:
            if error.errno not in _OUT_OF_REACH:
                raise
    order = sorted(kept, key=lambda path: (path != os.path.realpath(path), path))  # links need their targets
    _move(tree, "/")
    os.fchdir(tree)
    os.close(tree)
    os.chroot(".")
    for path in order:
        _attach(kept[path], path)
        if path == "/dev" and os.path.isdir(MEMORY_FOLDER):
            call("mount", "tmpfs", MEMORY_FOLDER, "tmpfs", _NO_SUID_OR_DEVICES, None)
    os.chdir(working_folder)


def cover(path: str, by: str) -> None:
    """Shows one file in place of another."""
    _attach(_copy_of(by), path)


def add_address(family: int, address: str) -> None:
    """To the loopback interface."""
    packed = socket.inet_pton(family, address)
    body = struct.pack("4BI", family, 8 * len(packed), _USABLE_AT_ONCE, 0, _LOOPBACK_INDEX)
    body += struct.pack("2H", 4 + len(packed), _LOCAL_ADDRESS) + packed
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, socket.NETLINK_ROUTE) as kernel:
        kernel.send(struct.pack("I2H8x", 16 + len(body), _NEW_ADDRESS, _CREATE_AND_ANSWER) + body)
        if code := -struct.unpack_from("16xi", kernel.recv(1024))[0]:
            raise OSError(code, os.strerror(code), address)


def is_within(path: str, folders: Collection[str]) -> bool:
    return any(f"{path}/".startswith(f"{folder.rstrip('/')}/") for folder in folders)


def _beside_own_folders(folder: str) -> Iterator[os.DirEntry[str]]:
    """The fewest entries that hold all the host's files but OWN_FOLDERS."""
    for entry in list(os.scandir(folder)):
        if entry.path in OWN_FOLDERS:
            continue
        if any(own.startswith(f"{entry.path}/") for own in OWN_FOLDERS):
            yield from _beside_own_folders(entry.path)
        else:
            yield entry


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


def _change_mounts(path: str, flags: int, add: int = 0, propagation: int = 0) -> None:
    change = struct.pack("4Q", add, 0, propagation, 0)
    call("syscall", _MOUNT_SETATTR, _CWD, path, flags, change, len(change))


def _copy_of(path: str) -> int:
    """A mount that hangs nowhere yet, and that `_change_mounts` does not reach."""
    return call("syscall", _OPEN_TREE, _CWD, path, _CLONE | _RECURSIVE | _NO_AUTOMOUNT | os.O_CLOEXEC)


def _move(tree: int, path: str) -> None:
    call("syscall", _MOVE_MOUNT, tree, "", _CWD, path, _FROM_DESCRIPTOR | _TO_LINKS_TARGET)


def _attach(tree: int, path: str) -> None:
    if not os.path.exists(path):
        os.makedirs(os.path.dirname(path), exist_ok=True)
        (os.mkdir if os.path.isdir(tree) else os.mknod)(path)
    _move(tree, path)
    os.close(tree)


if __name__ == "__main__":
    os.chdir("/")
    try:
        with entering(own_ipc=True, own_network=True, sees_later_mounts=False):
            add_address(socket.AF_INET, "127.0.1.1")
            call("mount", "tmpfs", "/tmp", "tmpfs", 0, None)
            change_root("/tmp", [], [])
    except OSError as refused:
        print(refused.strerror)
