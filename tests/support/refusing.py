"""Runs a command as on a machine that refuses some system calls, as a container's filter does.

python refusing.py unshare[,landlock] COMMAND...
"""

import ctypes
import errno
import os
import struct
import sys

CALLS = {"landlock": 444, "mount_setattr": 442, "unshare": {"x86_64": 272, "aarch64": 97}[os.uname().machine]}
LOAD, IF_EQUAL, RETURN, FAIL, ALLOW = 0x20, 0x15, 0x06, 0x50000, 0x7FFF0000
NO_NEW_PRIVS, SECCOMP, FILTER = 38, 22, 2


def prefix(*names):
    return [sys.executable, "-P", __file__, ",".join(names)]


def refuse(names):
    lines = [(LOAD, 0, 0, 0)]
    for name in names:
        lines += [(IF_EQUAL, 0, 1, CALLS[name]), (RETURN, 0, 0, FAIL | errno.EPERM)]
    lines.append((RETURN, 0, 0, ALLOW))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *line) for line in lines))
    prctl = ctypes.CDLL(None).prctl
    assert not prctl(NO_NEW_PRIVS, *map(ctypes.c_long, (1, 0, 0, 0)))
    assert not prctl(SECCOMP, ctypes.c_long(FILTER), struct.pack("HP", len(lines), ctypes.addressof(code)))


if __name__ == "__main__":
    refuse(sys.argv[1].split(","))
    os.execvp(sys.argv[2], sys.argv[2:])
