"""Names fixed ports and abstract sockets, and keeps each to one instance of all on this machine."""

import errno
import ipaddress
import os
import socket
import struct
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack, nullcontext, suppress
from functools import lru_cache
from typing import NamedTuple

from xxhash import xxh3_128_hexdigest

from convoy.fmi.package.model import HIDDEN as HIDDEN
from convoy.fmi.sandbox import child_programs, sockets

LOOK_S = 0.02
PATIENCE_S = 2.0  # for an instance that is ending, or has just closed its socket
SHARE_SEEN_S = 0.1  # after this long, `may_be_shared` knows of a share


class Taken(ValueError):
    """Another instance has an address."""

    def __init__(self, address: str, by: str = "another instance") -> None:
        super().__init__(f"it needs {address}, which {by} is using on this machine")
        self.address = address


class Holder(NamedTuple):
    """Whose instance has a lock. More locks beside it tell that, to those who know what to ask."""

    run: str
    unit: str

    def sign(self, address: str) -> list[socket.socket]:
        return list(filter(None, map(lock, self._signs(address))))

    def has_rival_for(self, address: str) -> bool:
        """Whether another unit of the same run has it, so that waiting would be of no use."""
        of_run, of_unit = map(is_locked, self._signs(address))
        return bool(self.run) and of_run and not of_unit

    def share(self, address: str) -> socket.socket:
        """Keeps other runs from it, also once the unit that has its lock has ended."""
        share = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        share.bind(b"\0" + _share_prefix(address, self.run) + os.urandom(8).hex().encode())
        return share

    def finds_shared(self, address: str) -> bool:
        """By another run."""
        names = sockets.abstract_names_from(_share_prefix(address))
        return any(not each.startswith(_share_prefix(address, self.run)) for each in names)

    def _signs(self, address: str) -> tuple[str, str]:
        return repr((address, self.run)), repr((address, *self))


def fixed(sockaddr: bytes) -> str | None:
    """Its name, such as "port 5000". None if the kernel picks it, or it is a file, and so the instance's."""
    family, rest = _split(sockaddr)
    if family in (socket.AF_INET, socket.AF_INET6) and (port := int.from_bytes(rest[:2], "big")):
        return f"port {port}"
    if family == socket.AF_UNIX and rest.startswith(b"\0"):
        return abstract(rest)
    return None


def is_here(sockaddr: bytes) -> bool:
    """Whether what is sent to a fixed address can arrive on this machine."""
    family, rest = _split(sockaddr.ljust(28, b"\0"))
    if family == socket.AF_UNIX:
        return True
    host = ipaddress.ip_address(rest[2:6] if family == socket.AF_INET else rest[6:22])
    host = getattr(host, "ipv4_mapped", None) or host
    if host.is_loopback or host.is_unspecified or host.is_multicast:
        return True
    scope = struct.unpack_from("I", rest, 22) if host.version == 6 else ()
    return _can_bind(str(host), scope, int(time.monotonic()))


@lru_cache(256)
def _can_bind(host: str, scope: tuple[int, ...], _second: int) -> bool:
    with socket.socket(socket.AF_INET6 if scope else socket.AF_INET, socket.SOCK_DGRAM) as trying:
        try:
            trying.bind((host, 0, 0, *scope) if scope else (host, 0))
        except OSError:
            return False
    return True


def listeners() -> dict[str, int | None]:
    """The addresses that are served on this machine, and by which process if a model has started that."""
    owners = _owners(child_programs.families())
    served = [(f"port {port}", target) for port, target in sockets.at_ports()]
    served += [(abstract(name), target) for name, target in sockets.at_abstract_names()]
    return {name: owners.get(target) for name, target in sorted(served, key=lambda each: each[1] in owners)}


def _owners(pids: Iterable[int]) -> dict[str, int]:
    """By the target of each of their sockets."""
    found: dict[str, int] = {}
    for pid in pids:
        with suppress(sockets.Hidden):
            found |= dict.fromkeys(sockets.of_processes([pid]), pid)
    return found


def is_served(address: str, protocols: Iterable[str] = (sockets.TCP, sockets.UDP)) -> bool:
    """Whether `listeners` would have it. That looks into processes, and this into none."""
    if port := port_of(address):
        return any(found == port for found, _ in sockets.at_ports(protocols))
    return any(abstract(name) == address for name, _ in sockets.at_abstract_names())


def is_left(address: str, asker: int) -> bool:
    """Whether a model of another family than the asker's serves there, as it may after its lock has gone.

    It answers from a look of the last second.
    """
    family = child_programs.family_by_pid(asker)
    pid = _served_by_others(family, int(time.monotonic())).get(address)
    return bool(pid and child_programs.family_by_pid(pid) not in (None, family))


@lru_cache(16)
def _served_by_others(family: int | None, _second: int) -> dict[str, int | None]:
    return listeners() if set(child_programs.families().values()) - {family} else {}


def may_be_shared(address: str) -> bool:
    """It answers from a recent look, as a model may dial in each step."""
    shares = _shares(int(time.monotonic() / SHARE_SEEN_S))
    return any(each.startswith(_share_prefix(address)) for each in shares)


@lru_cache(1)
def _shares(_period: int) -> list[bytes]:
    return sockets.abstract_names_from(_share_prefix())


def is_vacant(port: int) -> bool:
    """No socket has it, not even one that is yet to listen. It binds it, so no instance may be about to."""
    family = socket.AF_INET6 if socket.has_dualstack_ipv6() else socket.AF_INET
    try:
        for kind in socket.SOCK_STREAM, socket.SOCK_DGRAM:
            with socket.socket(family, kind) as trying:
                if family == socket.AF_INET6:
                    trying.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
                trying.bind(("", port))
    except OSError:
        return False
    return True


def port_of(address: str) -> int | None:
    return int(address.removeprefix("port ")) if address.startswith("port ") else None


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
    return held


def take(address: str, holder: Holder, caller: int | None = None) -> socket.socket | None:
    """Its lock. None if it is a server's that no model started, which all may ask. Raises Taken.

    The kernel may have picked that port for the instance whose thread `caller` is.
    """
    if holder.finds_shared(address):
        raise Taken(address)
    held = _take_lock(address, caller)
    if held and holder.finds_shared(address):  # since the first look
        held.close()
        raise Taken(address)
    return held


def _take_lock(address: str, caller: int | None) -> socket.socket | None:
    """A look at a port binds it. So looks take turns, and one that is vacant is locked only in a turn."""
    if address == HIDDEN and (held := lock(address)):
        return held
    port = port_of(address)
    with (port and lock(f"a look at {address}")) or nullcontext() as turn:
        if port and turn and not is_locked(address) and is_vacant(port) and (held := lock(address)):
            return held
        if address != HIDDEN and not is_locked(address):
            served = listeners() if is_served(address) else {}
            pid = served.get(address)
            is_own = bool(pid and caller and child_programs.are_kin(pid, caller))
            if pid and not is_own:  # whoever held its lock was killed
                raise Taken(address, f"process {pid}, which a model has started,")
            is_free = address not in served and (turn or not port)
            if (is_own or is_free) and (held := lock(address)):
                return held
            if address in served and not is_locked(address):
                return None
    raise Taken(address)


def claim(
    addresses: Iterable[str], holder: Holder, can_spare: Callable[[str], bool]
) -> dict[str, socket.socket]:
    """Takes them all, but for those that are taken and that it `can_spare`. Raises Taken."""
    deadline_s, locks = time.monotonic() + PATIENCE_S, {}
    left = sorted(set(addresses))
    with ExitStack() as stack:
        while left:
            try:
                if held := take(left[0], holder):
                    locks[left[0]] = stack.enter_context(held)
                del left[0]
            except Taken:
                if can_spare(left[0]):
                    del left[0]
                elif time.monotonic() > deadline_s:
                    raise
                else:
                    time.sleep(LOOK_S)
        stack.pop_all()
    return locks


def abstract(name: bytes) -> str:
    """Spelt as /proc/net/unix does, without its padding."""
    return "the abstract socket " + repr(name.replace(b"\0", b"@").strip(b"@")).removeprefix("b")


def _lock_name(address: str) -> str:
    return "\0convoy/" + xxh3_128_hexdigest(address.encode())  # /proc/net/unix prints it raw


def _share_prefix(*address_and_run: str) -> bytes:
    digests = (xxh3_128_hexdigest(each.encode()) for each in address_and_run)
    return ("convoy/share/" + "".join(digests)).encode()


def _split(sockaddr: bytes) -> tuple[int, bytes]:
    return struct.unpack_from("H", sockaddr.ljust(2))[0], sockaddr[2:]
