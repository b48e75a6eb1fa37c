"""The addresses that one instance gets in place of the fixed ones that it binds."""

import errno
import os
import random
import socket
from typing import NamedTuple

from convoy.fmi import addresses

# Linux picks no port up here by default, so one that a solver has closed goes to no other program.
_PORTS = range(61000, 65536)
_TRIES = 50
_KEPT = 64  # of the latest, whether or not they are in use
_RANDOM = random.SystemRandom()


class _StandIn(NamedTuple):
    name: str  # as `addresses.fixed` gives it
    content: bytes  # of a sockaddr, after its family
    lock: socket.socket | None


class StandIns:
    """By the name of the fixed address. Each is for some types of socket, as a port of UDP is not TCP's."""

    def __init__(self) -> None:
        self._all: dict[str, _StandIn] = {}
        self._types: dict[str, set[int]] = {}
        self._tidy_at = 2 * _KEPT

    def __contains__(self, address: str) -> bool:
        return address in self._all

    def is_one(self, address: str) -> bool:
        return any(each.name == address for each in self._all.values())

    def add(self, address: str, of: socket.socket) -> None:
        if address not in self._all:
            if len(self._all) >= self._tidy_at:
                self._tidy()
            self._all[address] = _new_name() if of.family == socket.AF_UNIX else _new_port()
        self._types.setdefault(address, set()).add(of.type)

    def translated(self, sockaddr: bytes, of: socket.socket) -> bytes:
        """The same, if it has no stand-in."""
        address = addresses.fixed(sockaddr) or ""
        if of.type not in self._types.get(address, ()) or not addresses.is_here(sockaddr):
            return sockaddr
        rest = b"" if of.family == socket.AF_UNIX else sockaddr[4:]
        return sockaddr[:2] + self._all[address].content + rest

    def close(self) -> None:
        for address in list(self._all):
            self._drop(address)

    def _tidy(self) -> None:
        served = addresses.listeners()
        for address in list(self._all)[:-_KEPT]:
            if self._all[address].name not in served:
                self._drop(address)
        self._tidy_at = 2 * len(self._all)

    def _drop(self, address: str) -> None:
        del self._types[address]
        if lock := self._all.pop(address).lock:
            lock.close()


def _new_name() -> _StandIn:
    content = b"\0convoy-" + os.urandom(16).hex().encode()
    return _StandIn(addresses.abstract(content), content, None)


def _new_port() -> _StandIn:
    for wanted in (*_RANDOM.sample(_PORTS, _TRIES), *[0] * _TRIES):  # then any that the kernel picks
        if (port := _free(wanted)) and (lock := addresses.lock(f"port {port}")):
            return _StandIn(f"port {port}", port.to_bytes(2, "big"), lock)
    raise OSError(errno.EADDRINUSE, "no port is free")


def _free(port: int) -> int:
    """0 if TCP or UDP has it, at any of this machine's addresses."""
    family = socket.AF_INET6 if socket.has_dualstack_ipv6() else socket.AF_INET
    for kind in socket.SOCK_STREAM, socket.SOCK_DGRAM:
        with socket.socket(family, kind) as trying:
            if family == socket.AF_INET6:
                trying.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
            try:
                trying.bind(("", port))
            except OSError:
                return 0
            port = trying.getsockname()[1]
    return port
