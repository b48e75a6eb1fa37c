"""An instance's own network: a loopback interface, on which forwarded servers have their usual addresses."""

import ipaddress
import os
import re
import socket
from collections.abc import Collection, Iterable
from functools import cache
from pathlib import Path

from convoy.fmi.package.model import Access
from convoy.fmi.sandbox import forwarder, namespaces
from convoy.fmi.sandbox.calls import Calls, address_text

_NAMES = "/etc/hosts"
_OWN_NAMES = "/run/hosts"
_MACHINE = "127.0.1.1"  # with no address but 127.0.0.1, getaddrinfo would take IPv4 to be switched off
_NAMED_SERVER = re.compile(r"([\w.-]*[a-z][\w.-]*):(\d+)")
_UNREACHABLE = ipaddress.ip_address("198.18.0.0")  # reserved for tests, and with no route here
_calls: Calls | None = None  # once they are watched


class OwnNetwork:
    """Make it in the host's network, and call `set_up` in the new one. Both raise OSError."""

    def __init__(self, forward: Iterable[tuple[str, int]], absent: Iterable[str]) -> None:
        self._names = {"localhost": ["127.0.0.1", "::1"]}
        self._machine = machine()
        self.servers: forwarder.Servers = {}
        for host, port in forward:
            self._names[host.lower()] = addresses = addresses_of(host)
            self.servers |= {(address, port): addresses for address in addresses}
        self.absent = {text for entry in absent for text in self._spellings(entry)}
        self._line = forwarder.start(self.servers) if self.servers else None

    def _spellings(self, entry: str) -> list[str]:
        """Of an absent server. An unknown name gets an address that leads nowhere, and so marks its calls."""
        if not (named := _NAMED_SERVER.fullmatch(entry)):
            return [entry]
        host, port = named[1], int(named[2])
        if host in self._machine[0].lower().split():
            addresses = self._machine[1]
        else:
            addresses = self._names.setdefault(host, [str(_UNREACHABLE + len(self._names))])
        return [address_text(address, port) for address in addresses]

    def set_up(self) -> None:
        for address in _MACHINE, *self._machine[1]:
            namespaces.add_address(socket.AF_INET, address)
        names = *self._names.items(), self._machine, (self._machine[0], [f"::ffff:{self._machine[1][0]}"])
        lines = (f"{address} {name}\n" for name, addresses in names for address in addresses)
        Path(_OWN_NAMES).write_text("".join(lines))
        if os.path.exists(_NAMES):
            namespaces.cover(_NAMES, _OWN_NAMES)
        if self._line:
            with self._line:
                for address, port in self.servers:
                    _stand_in(address, port, self._line)


@cache
def machine() -> tuple[str, list[str]]:
    """Its names and IPv4 addresses, as in the host's network. `gethostid` makes its answer of the first."""
    name = socket.gethostname()
    try:
        full_name, _, addresses = socket.gethostbyname_ex(name)
    except (OSError, UnicodeError):
        return name, [_MACHINE]
    return f"{full_name} {name}", addresses


def addresses_of(host: str) -> list[str]:
    """Raises OSError."""
    try:
        found = socket.getaddrinfo(host.encode(), None, type=socket.SOCK_STREAM)
    except socket.gaierror as error:
        raise OSError(f"the address of {host} cannot be found: {error.strerror}") from None
    return list(dict.fromkeys(str(each[4][0]) for each in found))


def _stand_in(address: str, port: int, line: socket.socket) -> None:
    """Opens a server's address here, and hands the sockets to the forwarder."""
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    if family == socket.AF_INET6 and not _has_ipv6():
        return
    namespaces.add_address(family, address)
    with (
        socket.create_server((address, port), family=family) as stream,
        socket.socket(family, socket.SOCK_DGRAM) as datagrams,
    ):
        datagrams.bind((address, port))
        socket.send_fds(line, [b"\0"], [stream.fileno(), datagrams.fileno()])


def _has_ipv6() -> bool:
    addresses = Path("/proc/self/net/if_inet6")
    return addresses.exists() and bool(addresses.read_bytes())


def watch(
    access: Access, own: OwnNetwork | None, shared_paths: Collection[str], is_probe: bool, of_programs: bool
) -> None:
    """For `missed_server` and `meeting`. It starts a thread. Raises OSError."""
    global _calls
    servers, absent = (own.servers, own.absent) if own else ((), access.absent)
    _calls = Calls(access.network, servers, machine()[1], shared_paths, absent, is_probe, of_programs)


def excuse_calls_so_far() -> None:
    """Legal only before a model is loaded."""
    if _calls:
        _calls.excuse_so_far()


def missed_server() -> tuple[int, str] | None:
    """From which step this process's instance has used sockets that its owner has not declared, and how."""
    return _calls.undeclared() if _calls else None


def meeting() -> str | None:
    """How this probe's instance could notice another instance."""
    return _calls.meeting() if _calls else None
