"""An instance's own network: a loopback interface, on which forwarded servers have their usual addresses."""

import os
import socket
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from convoy.fmi.sandbox import forwarder, namespaces

_NAMES = "/etc/hosts"
_OWN_NAMES = "/run/hosts"
_MACHINE = "127.0.1.1"  # with no address but 127.0.0.1, getaddrinfo would take IPv4 to be switched off


class OwnNetwork:
    """Make it in the host's network, and call `set_up` in the new one. Both raise OSError."""

    def __init__(self, forward: Iterable[tuple[str, int]]) -> None:
        self._names = {socket.gethostname().lower(): [_MACHINE], "localhost": ["127.0.0.1", "::1"]}
        self._servers: forwarder.Servers = {}
        for host, port in forward:
            self._names[host.lower()] = addresses = addresses_of(host)
            self._servers |= {(address, port): addresses for address in addresses}
        self._line = forwarder.start(self._servers) if self._servers else None

    def set_up(self) -> None:
        namespaces.add_address(socket.AF_INET, _MACHINE)
        lines = (f"{address} {name}\n" for name, addresses in self._names.items() for address in addresses)
        Path(_OWN_NAMES).write_text("".join(lines))
        if os.path.exists(_NAMES):
            namespaces.cover(_NAMES, _OWN_NAMES)
        if self._line:
            with self._line:
                for address, port in self._servers:
                    _stand_in(address, port, self._line)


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
    if family == socket.AF_INET6 and not _words("if_inet6"):  # it is switched off
        return
    namespaces.add_address(family, address)
    with (
        socket.create_server((address, port), family=family) as stream,
        socket.socket(family, socket.SOCK_DGRAM) as datagrams,
    ):
        datagrams.bind((address, port))
        socket.send_fds(line, [b"\0"], [stream.fileno(), datagrams.fileno()])


def has_missed_a_server() -> bool:
    """Whether anything in this process's network has called an address outside it, or only vacant ports.

    A model that waits for its own solver calls a vacant port too, but is answered in the end.
    """
    counts = Counter({name.replace("6", ":", 1): int(count) for name, count in _words("snmp6")})
    lines = _words("snmp")
    for (protocol, *names), (_, *numbers) in zip(lines[::2], lines[1::2], strict=True):
        counts.update({protocol + name: int(count) for name, count in zip(names, numbers, strict=True)})
    return bool(
        counts["Ip:OutNoRoutes"]
        or (counts["Tcp:AttemptFails"] and not counts["Tcp:PassiveOpens"])
        or (counts["Udp:NoPorts"] and not counts["Udp:InDatagrams"])
    )


def _words(table: str) -> list[list[str]]:
    path = Path("/proc/net", table)
    return [line.split() for line in path.read_text().splitlines()] if path.exists() else []
