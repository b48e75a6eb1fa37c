"""Opens a WebSocket to a broker, directly or through a proxy, and takes any reply that HTTP allows."""

import asyncio
import dataclasses
import re
import socket
import ssl
from collections.abc import Callable
from functools import partial
from typing import Any, cast

import aiofastnet
import aiohappyeyeballs
from picows.common import WSHost
from picows.proxy import ConnectedTransport, connect_through_optional_proxy
from picows.url import WSParsedURL, parse_url

from convoy.errors import Unavailable
from convoy.wire.link.channel import Link
from convoy.wire.link.websocket import feed, protocol

_HEAD_LIMIT_BYTES = 64 << 10
_NEXT_ADDRESS_S = 0.25  # as RFC 8305 advises. A firewall may drop all that goes to the first
_INTERIM = re.compile(rb"HTTP/1\.[01] 1(?!01)\d\d\b.*?\r\n\r\n", re.DOTALL)
_UPGRADE_IN_A_LIST = re.compile(rb"(?im)^connection:(?:[^\r]*,)?[ \t]*upgrade[ \t]*(?:,[^\r]*)?\r\n")


class _Reply(asyncio.Protocol):
    """Reads the head of a reply, then gives the connection to a protocol of picows.

    That takes neither a 1xx reply before the real one, nor a Connection header with more than one option.
    """

    def __init__(self, reader: asyncio.BaseProtocol) -> None:
        self.reader = reader
        self._data = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.reader.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.reader.connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        self._data += data
        while interim := _INTERIM.match(self._data):
            self._data = self._data[interim.end() :]
        head, gap, rest = self._data.partition(b"\r\n\r\n")
        if gap or len(head) > _HEAD_LIMIT_BYTES:
            head += gap
            if _UPGRADE_IN_A_LIST.search(head):  # picows reads only the first such header
                head = head.replace(b"\r\n", b"\r\nConnection: upgrade\r\n", 1)
            self._transport.set_protocol(self.reader)
            if isinstance(self.reader, asyncio.Protocol):
                self.reader.data_received(head + rest)
            else:
                feed(cast(asyncio.BufferedProtocol, self.reader), head + rest)


async def _connect(factory: Callable[[], Any], *place: Any, **options: Any) -> tuple[asyncio.Transport, Any]:
    loop = asyncio.get_running_loop()
    transport, reply = await aiofastnet.create_connection(loop, lambda: _Reply(factory()), *place, **options)
    return transport, reply.reader


async def _connected_socket(hosts: list[str] | None, url: WSParsedURL) -> socket.socket:
    """A socket that only its transport will close, to one of `hosts` or else to the URL's own.

    aiofastnet closes a socket of its own making as soon as a dial is cancelled, even if TLS has just come up
    and the loop still polls it. libuv then aborts the process.
    """
    loop = asyncio.get_running_loop()
    places = []
    for host in [url.host] if hosts is None else hosts:
        places += await loop.getaddrinfo(host, url.port, type=socket.SOCK_STREAM)
    if not places:
        raise OSError(f"{url.host} has no address")
    return await aiohappyeyeballs.start_connection(places, happy_eyeballs_delay=_NEXT_ADDRESS_S)


async def open_websocket(
    url: str, proxy: str | None, tls: ssl.SSLContext, link: Link, hosts: list[str]
) -> None:
    """Connects to one of `hosts`, or has the proxy connect to the first. TLS and HTTP name the URL's."""
    loop, place = asyncio.get_running_loop(), parse_url(url)
    websocket = protocol(lambda *_: link, place)
    through = parse_url(proxy, False) if proxy else None
    target = dataclasses.replace(place, host=WSHost(hosts[0])) if proxy else place
    connected = partial(_connected_socket, None if proxy else hosts)
    way = await connect_through_optional_proxy(loop, target, through, connected, tls, None, {}, _connect)
    if isinstance(way, ConnectedTransport):
        transport = way.transport
        try:
            secured = await aiofastnet.start_tls(
                loop, transport, transport.get_protocol(), tls, server_hostname=place.host
            )
            if secured is None:
                raise Unavailable("the connection was closed as TLS began")
            transport = secured
            transport.set_protocol(reply := _Reply(websocket))
            reply.connection_made(transport)
        except BaseException:
            transport.abort()
            raise
    else:
        await _connect(lambda: websocket, ssl=tls, sock=way.sock, server_hostname=place.host)
    await websocket.wait_until_handshake_complete()
    if websocket.listener is None:
        raise Unavailable("the connection was closed before the WebSocket opened")
