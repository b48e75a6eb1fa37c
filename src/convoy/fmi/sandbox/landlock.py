"""Forbids this process to write outside some folders. It needs no rights, but gives nothing private."""

import os
import struct
from collections.abc import Iterable

from convoy.fmi.sandbox.namespaces import call

_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF = 444, 445, 446
_ASK_VERSION, _PATH_BENEATH, _PR_SET_NO_NEW_PRIVS = 1, 1, 38
_WRITE_FILE, _REMOVE_OR_MAKE, _MOVE, _TRUNCATE = 1 << 1, 0x1FF0, 1 << 13, 1 << 14
_NOT_FILES = ("/dev", "/proc")  # what is there already can be written, as /dev/null must


def version() -> int:
    """0 if the kernel lacks it, or a filter hides it."""
    try:
        return call("syscall", _CREATE_RULESET, None, 0, _ASK_VERSION)
    except OSError:
        return 0


def restrict(writable: Iterable[str]) -> None:
    """It binds the calling thread, and the threads and processes that this starts."""
    known = version()
    on_files = _WRITE_FILE | (_TRUNCATE if known >= 3 else 0)
    on_folders = on_files | _REMOVE_OR_MAKE | (_MOVE if known >= 2 else 0)
    rules = dict.fromkeys(_NOT_FILES, on_files)
    rules |= {path: on_folders if os.path.isdir(path) else on_files for path in writable}
    ruleset = call("syscall", _CREATE_RULESET, struct.pack("Q", on_folders), 8, 0)
    for path, rights in rules.items():
        place = os.open(path, os.O_PATH)
        call("syscall", _ADD_RULE, ruleset, _PATH_BENEATH, struct.pack("=Qi", rights, place), 0)
        os.close(place)
    call("prctl", _PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
    call("syscall", _RESTRICT_SELF, ruleset, 0)
    os.close(ruleset)
