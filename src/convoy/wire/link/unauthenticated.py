"""Accepts a port's connections, and bounds what those that have proven nothing can take."""

import asyncio
import errno
import ipaddress
import logging
import os
import resource
import socket
import ssl
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import aiofastnet

from convoy.wire.link.background import Background
from convoy.wire.link.channel import HANDSHAKE_LIMIT_S
from convoy.wire.link.shared_port import SharedPort

log = logging.getLogger(__name__)

MOST_STRANGERS = 4096  # and at most a quarter of the files that the process may open
_ACCEPT_QUEUE = 4096
_ACCEPTS_A_PASS = 256
_PAUSE_S = 1.0  # after the machine has run out of files or memory
_COMPLAIN_EVERY_S = 60.0
_NO_SUCH_FAMILY = errno.EAFNOSUPPORT, errno.EADDRNOTAVAIL


class Visitor:
    """A connection, until its other end has proven who it is."""

    def __init__(self, connection: socket.socket, address: str) -> None:
        self.connection = connection
        self.proven = False
        ip = ipaddress.ip_address(address)
        self.source = str(ip if ip.version == 4 else ipaddress.IPv6Network((int(ip), 64), strict=False))

    @property
    def waits(self) -> bool:
        return not self.proven and self.connection.fileno() >= 0


class Unauthenticated:
    """When it is full, the source with the most connections loses its oldest.

    A limit for each source would lock out hosts that share a proxy or a load balancer.
    """

    def __init__(
        self, tls: Callable[[], ssl.SSLContext], protocol: Callable[[Visitor], asyncio.Protocol]
    ) -> None:
        self._tls = tls
        self._protocol = protocol
        self._loop = asyncio.get_running_loop()
        self._most = min(MOST_STRANGERS, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4)
        self._visitors: dict[str, list[Visitor]] = {}  # by source, the oldest first; some may have left
        self._count = 0
        self._handshakes = Background()
        self._complained_s = float("-inf")
        self.listeners: list[socket.socket] = []
        self._shared: dict[socket.socket, SharedPort] = {}  # by listener

    async def share(self, host: str, port: int, cluster: str, broker: str) -> None:
        """Listens on a further port, together with the machine's other brokers. Raises as `open` does."""
        listeners = await self.open(host, port, is_shared=True)
        self._shared = dict.fromkeys(listeners, SharedPort(cluster, broker, self._take_over))

    def _take_over(self, connection: socket.socket) -> None:
        try:
            visitor = Visitor(connection, connection.getpeername()[0])
        except (OSError, ValueError, IndexError):  # it has ended, or is no TCP connection
            connection.close()
        else:
            self._sweep_if_full()
            self._enter(visitor)

    async def open(self, host: str, port: int, is_shared: bool = False) -> list[socket.socket]:
        """Raises OSError unless it can listen on one of the host's addresses at least."""
        found = await self._loop.getaddrinfo(
            host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE
        )
        errors, before = [], len(self.listeners)
        create = partial(socket.create_server, backlog=_ACCEPT_QUEUE, reuse_port=is_shared)
        for family, address in dict.fromkeys((each[0], each[4]) for each in found):
            try:
                self.listeners.append(create(address, family=family))
            except OSError as error:
                errors.append(error)
        # The machine may lack IPv6, but an address that is in use or forbidden is the operator's to know.
        errors.sort(key=lambda error: error.errno in _NO_SUCH_FAMILY)
        if errors and (len(self.listeners) == before or errors[0].errno not in _NO_SUCH_FAMILY):
            self.close()
            raise OSError(errors[0].errno, os.strerror(errors[0].errno or 0))
        for listener in self.listeners[before:]:
            listener.setblocking(False)
            self._resume(listener)
        return self.listeners[before:]

    def close(self) -> None:
        for shared in self._shared.values():
            shared.close()
        while self.listeners:
            self._loop.remove_reader(self.listeners[-1].fileno())
            self.listeners.pop().close()

    def _resume(self, listener: socket.socket) -> None:
        if listener in self.listeners:
            self._loop.add_reader(listener.fileno(), self._accept, listener)

    def _accept(self, listener: socket.socket) -> None:
        self._sweep_if_full()
        for _ in range(_ACCEPTS_A_PASS):
            try:
                connection, address = listener.accept()
            except ConnectionAbortedError:
                continue
            except BlockingIOError:
                return
            except OSError as error:
                self._complain(f"cannot accept connections: {error.strerror}")
                self._loop.remove_reader(listener.fileno())
                self._loop.call_later(_PAUSE_S, self._resume, listener)
                return
            self._enter(Visitor(connection, address[0]), self._shared.get(listener))

    def _sweep_if_full(self) -> None:
        if self._count + _ACCEPTS_A_PASS <= self._most:
            return
        left = {source: [each for each in some if each.waits] for source, some in self._visitors.items()}
        self._visitors = {source: some for source, some in left.items() if some}
        self._count = sum(map(len, self._visitors.values()))

    def _enter(self, visitor: Visitor, shared: SharedPort | None = None) -> None:
        self._visitors.setdefault(visitor.source, []).append(visitor)
        self._count += 1
        if self._count > self._most:
            oldest = max(self._visitors.values(), key=len).pop(0)
            self._count -= 1
            self._complain(
                f"over {self._most} connections have not proven who they are, most from {oldest.source}"
            )
            with suppress(OSError):
                oldest.connection.shutdown(socket.SHUT_RDWR)  # its transport sees the end, and closes it
        self._handshakes.start(self._shake_hands(visitor, shared))

    async def _shake_hands(self, visitor: Visitor, shared: SharedPort | None) -> None:
        if shared and not await shared.is_for_us(visitor.connection):
            visitor.connection.close()
            return
        try:
            transport, _ = await aiofastnet.connect_accepted_socket(
                self._loop,
                lambda: self._protocol(visitor),
                visitor.connection,
                ssl=self._tls(),
                ssl_handshake_timeout=HANDSHAKE_LIMIT_S,
            )
        except OSError:
            return  # the transport has closed the socket
        if not self.listeners:
            transport.abort()

    def _complain(self, text: str) -> None:
        if time.monotonic() >= self._complained_s + _COMPLAIN_EVERY_S:
            self._complained_s = time.monotonic()
            log.warning("%s", text)


class Attempts:
    """Lets each source fail `burst` times, and then once every `every_s`."""

    def __init__(self, burst: int, every_s: float) -> None:
        self._limit_s = burst * every_s
        self._every_s = every_s
        self._clear_s: dict[str, float] = {}  # when each source's failures will all have been forgotten

    def begin(self, source: str, now_s: float) -> bool:
        """Whether it may try. The attempt counts as a failure until it is forgiven."""
        clear_s = max(self._clear_s.get(source, now_s), now_s) + self._every_s
        if clear_s - now_s > self._limit_s:
            return False
        if source not in self._clear_s:
            self._clear_s = {key: at_s for key, at_s in self._clear_s.items() if at_s > now_s}
        self._clear_s[source] = clear_s
        return True

    def forgive(self, source: str) -> None:
        if source in self._clear_s:
            self._clear_s[source] -= self._every_s
