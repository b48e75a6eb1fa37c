"""Plain HTTPS on the port of the links: one request a connection, for monitoring, the dashboard and /v1."""

import asyncio
import json
import logging
import os
from collections.abc import Awaitable, Callable
from functools import partial
from http import HTTPStatus
from typing import cast
from urllib.parse import parse_qsl, unquote

import h11
from msgspec import Struct

from convoy.errors import Refused
from convoy.wire.link.channel import HANDSHAKE_LIMIT_S
from convoy.wire.link.websocket import feed
from convoy.wire.trust import handshake

log = logging.getLogger(__name__)

REQUEST_LIMIT_BYTES = 32 * 1024
V1_HEAD_LIMIT_BYTES = 256 * 1024  # an address may list thousands of signals
V1 = "/v1/"  # a POST under it is handled before its body is read
_ANSWER_LIMIT_S = 120.0
_PIECE_BYTES = 256 * 1024
_LINK_REQUEST = f"GET {handshake.PATH}".encode()
_UPLOAD_REQUEST = f"POST {V1}".encode()
_V1_REQUESTS = (_UPLOAD_REQUEST, f"GET {V1}".encode(), f"HEAD {V1}".encode())
_HEAD_END = b"\r\n\r\n"


class Request(Struct):
    """A parsed HTTP request."""

    method: str
    path: str
    query: dict[str, str]
    headers: dict[str, str]  # names in lower case
    body: bytes = b""
    repeats_a_key: bool = False  # of the query, which then has its last value
    # A handler sets this if its answer is for some callers only. Once it says no, the rest is not sent.
    is_allowed: Callable[[], bool] | None = None
    # In place of `body`, for a POST under V1. It gives None if that has more than so many bytes.
    read_body: Callable[[int], Awaitable[bytearray | None]] | None = None

    @property
    def bearer_token(self) -> str | None:
        scheme, _, token = self.headers.get("authorization", "").partition(" ")
        return token.strip() if scheme.lower() == "bearer" else None


class Response(Struct):
    """An HTTP response, with its body or its file."""

    status: int = 200
    body: bytes = b""
    content_type: str = "text/plain; charset=utf-8"
    headers: dict[str, str] = {}
    file: str | None = None  # a scratch file to send instead of `body`, and to delete


Http = Callable[[Request], Awaitable[Response]]


class Gate(asyncio.Protocol):
    """Reads the start of a connection, then hands it to the WebSocket protocol or answers it as HTTP.

    picows can answer plain requests itself, but only GETs, and only without waiting.
    """

    def __init__(self, websocket: Callable[[], asyncio.BufferedProtocol], http: Http | None) -> None:
        self._websocket = websocket
        self._http = http
        self._data = b""
        self._passed_limit_bytes = 0  # the limit, once the head is known to be longer
        self._answering: asyncio.Task[None] | None = None
        self._request: Request | None = None
        self._writable = asyncio.Event()
        self._writable.set()
        self._parser = h11.Connection(h11.SERVER)
        self._arrival: asyncio.Event | None = None  # while a body is still to be read

    def review(self) -> None:
        """Cuts off an answer that its reader may no longer have."""
        if self._request and self._request.is_allowed and not self._request.is_allowed():
            self._transport.abort()

    def pause_writing(self) -> None:
        self._writable.clear()

    def resume_writing(self) -> None:
        self._writable.set()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._deadline = asyncio.get_running_loop().call_later(HANDSHAKE_LIMIT_S, self._transport.abort)

    def connection_lost(self, exc: Exception | None) -> None:
        self._deadline.cancel()
        self._request = None
        if self._answering:
            self._answering.cancel()

    def data_received(self, data: bytes) -> None:
        if self._arrival:
            self._parser.receive_data(data)
            self._transport.pause_reading()
            self._arrival.set()
        if self._answering:
            return
        self._data += data
        head, is_whole, body = self._data.partition(_HEAD_END)
        limit_bytes = V1_HEAD_LIMIT_BYTES if head.startswith(_V1_REQUESTS) else REQUEST_LIMIT_BYTES
        if self._passed_limit_bytes or len(head) > limit_bytes:
            self._passed_limit_bytes = self._passed_limit_bytes or limit_bytes
            self._data = self._data[-len(_HEAD_END) :]
            if is_whole:  # a caller that is still sending would miss the answer
                text = f"an address and its headers hold up to {self._passed_limit_bytes >> 10} KiB"
                self._answering = asyncio.create_task(self._send(_failure(431, text)))
        elif not is_whole:
            return
        elif len(body) > REQUEST_LIMIT_BYTES and not head.startswith(_UPLOAD_REQUEST):
            self._transport.abort()
        elif self._data.startswith(_LINK_REQUEST):
            self._hand_over()
        else:
            self._read_request()

    def _hand_over(self) -> None:
        self._deadline.cancel()
        protocol = self._websocket()
        self._transport.set_protocol(protocol)
        protocol.connection_made(self._transport)
        feed(protocol, self._data)

    def _read_request(self) -> None:
        self._parser = parser = h11.Connection(h11.SERVER)
        parser.receive_data(self._data)
        is_upload = self._data.startswith(_UPLOAD_REQUEST)
        try:
            head, body = parser.next_event(), b""
            while not is_upload and isinstance(event := parser.next_event(), h11.Data):
                body += event.data
        except h11.RemoteProtocolError:
            self._transport.abort()
            return
        if isinstance(head, h11.Request) and (is_upload or isinstance(event, h11.EndOfMessage)):
            path, _, query = head.target.decode("latin-1").partition("?")
            headers = {name.decode(): value.decode("latin-1") for name, value in head.headers}
            pairs = parse_qsl(query, keep_blank_values=True)
            request = Request(head.method.decode(), unquote(path), dict(pairs), headers, body)
            request.repeats_a_key = len(pairs) > len(request.query)
            if is_upload:
                self._arrival = asyncio.Event()
                request.read_body = partial(self._read_body, int(headers.get("content-length", 0)))
            self._allow_time()
            self._request = request
            self._answering = asyncio.create_task(self._answer(request))

    async def _read_body(self, announced_bytes: int, most_bytes: int) -> bytearray | None:
        parser, arrival, body = self._parser, self._arrival, bytearray()
        assert arrival
        while max(announced_bytes, len(body)) <= most_bytes:
            if parser.they_are_waiting_for_100_continue:
                self._transport.write(parser.send(h11.InformationalResponse(status_code=100, headers=[])))
            try:
                event = parser.next_event()
            except h11.RemoteProtocolError:
                raise Refused("the request's body is malformed") from None
            if isinstance(event, h11.EndOfMessage):
                self._arrival = None
                self._transport.resume_reading()  # to notice if the caller hangs up
                self._allow_time()
                return body
            if isinstance(event, h11.Data):
                body += event.data
                await asyncio.sleep(0)  # or tiny chunks would hold up the broker
            else:
                arrival.clear()
                self._transport.resume_reading()
                await arrival.wait()
        return None

    def _allow_time(self) -> None:
        self._deadline.cancel()
        self._deadline = asyncio.get_running_loop().call_later(_ANSWER_LIMIT_S, self._give_up)

    def _give_up(self) -> None:
        if self._answering and self._parser.our_state is h11.SEND_RESPONSE:
            self._answering.cancel()
            text = f"the request took over {_ANSWER_LIMIT_S:g} s; send it again"
            self._answering = asyncio.create_task(self._send(_failure(503, text)))
            self._allow_time()
        else:
            self._transport.abort()

    async def _answer(self, request: Request) -> None:
        try:
            response = await self._http(request) if self._http else Response(404, b"Not found\n")
            head = _head(response)
        except Exception:
            log.exception("answering %r failed", request.path)
            response = Response(500, b"Internal error\n")
            head = _head(response)
        await self._send(response, head, request.method != "HEAD")

    async def _send(self, response: Response, head: h11.Response | None = None, whole: bool = True) -> None:
        self._arrival = None  # what is left of a body is dropped as it comes
        self._transport.resume_reading()
        self._transport.write(self._parser.send(head or _head(response)) + (response.body if whole else b""))
        if response.file:
            await self._send_file(response.file, whole)
        self._transport.close()

    async def _send_file(self, path: str, wanted: bool) -> None:
        """A piece in each pass of the event loop, as fast as the reader takes it."""
        file = open(path, "rb")  # noqa: SIM115
        try:
            os.unlink(path)
            while wanted and (piece := await asyncio.to_thread(file.read, _PIECE_BYTES)):
                self._transport.write(piece)
                self._allow_time()
                await self._writable.wait()
        finally:
            asyncio.get_running_loop().run_in_executor(None, file.close)  # freeing a large file takes a while


def _failure(status: int, text: str) -> Response:
    return Response(status, json.dumps({"error": text}).encode(), "application/json")


def _head(response: Response) -> h11.Response:
    headers = {
        "Content-Type": response.content_type,
        "Content-Length": str(os.path.getsize(response.file) if response.file else len(response.body)),
        "Connection": "close",
        "X-Content-Type-Options": "nosniff",
        **response.headers,
    }
    reason = HTTPStatus(response.status).phrase
    return h11.Response(status_code=response.status, headers=list(headers.items()), reason=reason)
