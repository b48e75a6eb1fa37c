"""Stops what namespaces let through: signals, and the host's named pipes, socket files and later mounts."""

import os
import struct
from collections.abc import Iterable
from contextlib import suppress

from convoy.fmi.sandbox.namespaces import call

USABLE = 2  # the version of Linux 5.19. The first forbids every move between folders.
KNOWS_SIGNALS = 6  # Linux 6.12
KNOWS_SOCKETS = 9

_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF = 444, 445, 446
_ASK_VERSION, _PATH_BENEATH, _PR_SET_NO_NEW_PRIVS = 1, 1, 38
_WRITE_FILE, _REMOVE_OR_MAKE, _MOVE, _TRUNCATE, _REACH_SOCKET = 1 << 1, 0x1FF0, 1 << 13, 1 << 14, 1 << 16
_SIGNALS_STAY_INSIDE = 1 << 1
_NOT_FILES = ("/dev", "/proc")  # what is there already can be written, as /dev/null must
_OUTPUTS = ("/dev/stdout", "/dev/stderr")


def version() -> int:
    """0 if the kernel lacks it, or a filter hides it."""
    try:
        return call("syscall", _CREATE_RULESET, None, 0, _ASK_VERSION)
    except OSError:
        return 0


def restrict(writable: Iterable[str]) -> None:
    """It binds the calling thread, and the threads and processes that this starts."""
    known = version()
    writing = _WRITE_FILE | (_TRUNCATE if known >= 3 else 0)
    on_files = writing | (_REACH_SOCKET if known >= KNOWS_SOCKETS else 0)
    on_folders = on_files | _REMOVE_OR_MAKE | _MOVE
    handled = struct.pack("Q8xQ", on_folders, _SIGNALS_STAY_INSIDE if known >= KNOWS_SIGNALS else 0)
    ruleset = call("syscall", _CREATE_RULESET, handled, len(handled), 0)
    for path in _NOT_FILES:
        _allow(ruleset, path, writing)
    for path in _OUTPUTS:
        with suppress(OSError):  # a pipe takes no rule, and needs none
            _allow(ruleset, path, writing)
    for path in writable:
        _allow(ruleset, path, on_folders if os.path.isdir(path) else on_files)
    call("prctl", _PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
    call("syscall", _RESTRICT_SELF, ruleset, 0)
    os.close(ruleset)


def _allow(ruleset: int, path: str, rights: int) -> None:
    place = os.open(path, os.O_PATH)
    try:
        call("syscall", _ADD_RULE, ruleset, _PATH_BENEATH, struct.pack("=Qi", rights, place), 0)
    finally:
        os.close(place)
