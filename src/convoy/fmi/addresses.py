"""Keeps a fixed port or abstract socket to one instance at a time, among all Convoy's processes here.

Instances share their machine's network, as they must reach licence servers. So a model whose solver finds its
port taken would talk to the solver of another instance. See journal/bugs/241-fixed-ports.md.
"""

import errno
import hashlib
import ipaddress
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
    family, rest = _split(sockaddr)
    if family in (socket.AF_INET, socket.AF_INET6) and (port := int.from_bytes(rest[:2], "big")):
        return f"port {port}"
    if family == socket.AF_UNIX and rest.startswith(b"\0"):
        return "the abstract socket " + repr(rest.strip(b"\0")).removeprefix("b")
    return None


def is_here(sockaddr: bytes) -> bool:
    """Whether a fixed address is surely this machine's."""
    family, rest = _split(sockaddr.ljust(24))
    if family == socket.AF_UNIX:
        return True
    host = ipaddress.ip_address(rest[2:6] if family == socket.AF_INET else rest[6:22])
    host = getattr(host, "ipv4_mapped", None) or host
    return host.is_loopback or host.is_unspecified


def is_locked(address: str) -> bool:
    """It does not take the lock, so those who only ask never see each other."""
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as asking:
        return not asking.connect_ex(_lock_name(address))


def lock(address: str) -> socket.socket | None:
    """None if another has it. An abstract socket is seen wherever a port is, and ends with its holders."""
    held = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    try:
        held.bind(_lock_name(address))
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


def _lock_name(address: str) -> str:
    return "\0convoy/" + hashlib.sha256(address.encode()).hexdigest()  # /proc/net/unix prints it raw


def _split(sockaddr: bytes) -> tuple[int, bytes]:
    return struct.unpack_from("H", sockaddr.ljust(2))[0], sockaddr[2:]
