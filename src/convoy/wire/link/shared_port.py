"""One port for all the brokers of a machine. See journal/quiet-links.md.

They all listen on it. Whichever gets a connection looks at the first TLS record, without taking it, and gives
the socket itself to the broker that is named there. So none carries another's bytes, or depends on its life.
"""

import asyncio
import hashlib
import re
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress

from convoy.wire.link.channel import HANDSHAKE_LIMIT_S

_HEADER_BYTES = 5  # of a TLS record, ending in its length
_HANDSHAKE = 22
_LONGEST_RECORD_BYTES = 1 << 14
_NAMED = re.compile(rb"convoy:([\w.-]+);")


def naming(context: ssl.SSLContext, broker: str | None) -> ssl.SSLContext:
    """Makes a context name the broker that it dials, as a protocol that no server will choose."""
    if broker:
        context.set_alpn_protocols(["http/1.1", f"convoy:{broker};"])
    return context


class SharedPort:
    """One broker's part. `take` gets the connections that the others pass to it."""

    def __init__(self, cluster: str, name: str, take: Callable[[socket.socket], None]) -> None:
        """Raises OSError."""
        self._cluster, self._name, self._take = cluster, name, take
        self._loop = asyncio.get_running_loop()
        self._reader = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._inlet = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self._inlet.setblocking(False)
        try:
            self._inlet.bind(self._inlet_of(name))
        except OSError:
            self._inlet.close()
            raise
        self._loop.add_reader(self._inlet.fileno(), self._receive)

    def _inlet_of(self, broker: str) -> str:
        """An abstract address, which ends with its process. Whoever takes it gets only encrypted bytes."""
        return "\0convoy-" + hashlib.sha256(f"{self._cluster}/{broker}".encode()).hexdigest()

    def close(self) -> None:
        if self._inlet.fileno() >= 0:
            self._loop.remove_reader(self._inlet.fileno())
            self._inlet.close()

    def _receive(self) -> None:
        with suppress(OSError):
            for descriptor in socket.recv_fds(self._inlet, 1, 1, socket.MSG_CMSG_CLOEXEC)[1]:
                self._take(socket.socket(fileno=descriptor))

    async def is_for_us(self, connection: socket.socket) -> bool:
        """If not, it was passed on or is of no use, and the caller must close it."""
        try:
            async with asyncio.timeout(HANDSHAKE_LIMIT_S):
                hello = await self._peek(connection, _HEADER_BYTES)
                if hello[0] == _HANDSHAKE:
                    size_bytes = min(int.from_bytes(hello[3:]), _LONGEST_RECORD_BYTES)
                    hello = await self._peek(connection, _HEADER_BYTES + size_bytes)
                named = _NAMED.search(hello)
                broker = named[1].decode() if named else self._first_label(hello)
                return broker == self._name or not (await self._give(connection, broker) or named)
        except OSError:
            return False

    async def _peek(self, connection: socket.socket, size_bytes: int) -> bytes:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size_bytes)
        await self._until(self._loop.add_reader, self._loop.remove_reader, connection)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
        data = connection.recv(size_bytes, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        if len(data) < size_bytes:
            raise ConnectionResetError
        return data

    @staticmethod
    async def _until(add: Callable[..., object], remove: Callable[[int], object], end: socket.socket) -> None:
        add(end.fileno(), (ready := asyncio.Event()).set)
        try:
            await ready.wait()
        finally:
            remove(end.fileno())

    def _first_label(self, hello: bytes) -> str:
        """Of the host name that was dialled. A proxy that inspects TLS may pass on nothing else."""
        names, incoming = [""], ssl.MemoryBIO()
        self._reader.sni_callback = lambda _, name, __: names.append(name or "")
        incoming.write(hello)
        with suppress(ssl.SSLError):  # it has no certificate
            self._reader.wrap_bio(incoming, ssl.MemoryBIO(), server_side=True).do_handshake()
        return names[-1].partition(".")[0]

    async def _give(self, connection: socket.socket, broker: str) -> bool:
        """False if no such broker runs here. Its queue is short, so this waits while that is full."""
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as outlet:
            outlet.setblocking(False)
            try:
                outlet.connect(self._inlet_of(broker))
            except ConnectionRefusedError:
                return False
            while True:
                with suppress(BlockingIOError):
                    return bool(socket.send_fds(outlet, [b"."], [connection.fileno()]))
                await self._until(self._loop.add_writer, self._loop.remove_writer, outlet)
