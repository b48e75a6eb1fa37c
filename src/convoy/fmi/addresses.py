"""Keeps a fixed port or abstract socket to one instance at a time, among all Convoy's processes here.

Instances share their machine's network, as they must reach licence servers. So a model whose solver finds its
port taken would talk to the solver of another instance. See journal/bugs/241-fixed-ports.md.
"""

import errno
import hashlib
import socket
import struct
import time
from collections.abc import Iterable
from contextlib import ExitStack

LOOK_S = 0.02
_PATIENCE_S = 2.0  # for an instance that is ending


class Taken(ValueError):
    """Another instance has an address."""

    def __init__(self, address: str) -> None:
        super().__init__(f"it needs {address}, which another instance on this machine is using")


def fixed(sockaddr: bytes) -> str | None:
    """Its name, such as "port 5000". None if the kernel picks it, or it is a file, and so the instance's."""
    family, rest = struct.unpack_from("H", sockaddr.ljust(2))[0], sockaddr[2:]
    if family in (socket.AF_INET, socket.AF_INET6) and (port := int.from_bytes(rest[:2], "big")):
        return f"port {port}"
    if family == socket.AF_UNIX and rest.startswith(b"\0"):
        return "the abstract socket " + repr(rest.strip(b"\0")).removeprefix("b")
    return None


def lock(address: str) -> socket.socket | None:
    """None if another has it. An abstract socket is seen wherever a port is, and ends with its holders."""
    held = socket.socket(socket.AF_UNIX)
    try:
        held.bind("\0convoy/" + hashlib.sha256(address.encode()).hexdigest())  # /proc/net/unix prints it raw
    except OSError as error:
        held.close()
        if error.errno == errno.EADDRINUSE:
            return None
        raise
    held.set_inheritable(True)  # a solver may outlive its instance by a moment
    return held


def claim(addresses: Iterable[str]) -> ExitStack:
    """Holds them until the result is closed. Raises Taken."""
    deadline_s = time.monotonic() + _PATIENCE_S
    with ExitStack() as stack:
        for address in sorted(addresses):
            while not (held := lock(address)):
                if time.monotonic() > deadline_s:
                    raise Taken(address)
                time.sleep(LOOK_S)
            stack.enter_context(held)
        return stack.pop_all()
