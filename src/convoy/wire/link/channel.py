"""One open connection: batching, two lanes, size limits and silence.

A proxy may cut a frame into fragments, and put pings between them (RFC 6455, 5.4).
"""

import asyncio
import logging
import socket
import struct
import sys
import weakref
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import Any, Protocol

import msgspec
from picows import WSCloseCode, WSFrame, WSListener, WSMsgType, WSTransport

from convoy.capabilities import OURS, Software
from convoy.errors import Refused
from convoy.wire.link import parcels
from convoy.wire.link.parcels import BULK, FRAME_LIMIT_BYTES, KEEPALIVE, MORE, PIECE_BYTES, PROMPT, Lane
from convoy.wire.trust.handshake import AboutKeys
from convoy.wire.trust.identity import PEOPLE, Identity

log = logging.getLogger(__name__)

MIB = 1 << 20
STRANGER_LIMIT_BYTES = 8192  # half of it is room for capabilities
# The largest message, by the role of its sender.
MESSAGE_LIMIT_BYTES = {"broker": 160 * MIB, "host": 64 * MIB} | dict.fromkeys(PEOPLE, 80 * MIB)
BUDGET_BYTES = 4 * MIB  # with more than this queued, a link `is_full`, and those who can must wait
BACKLOG_LIMIT_BYTES = 1024 * MIB  # the last resort: senders watch `backlog_bytes`
HANDSHAKE_LIMIT_S = 5.0
TICK_S = 0.25

_UNSENT_LIMIT_BYTES = 2 * PIECE_BYTES
_TCP_NOTSENT_LOWAT = 25  # of linux/tcp.h: Pythons built against an old glibc, as conda's are, lack the name
_TCP_INFO = struct.Struct("52xI")  # of linux/tcp.h, up to tcpi_last_data_recv, which is in milliseconds
_PASS_LIMIT_BYTES = MIB  # in one pass of the event loop, so that other links are served too
_RESTING_TICKS = 8  # a link that rests is looked at so seldom
_LINGER_S = 2.0
_PATIENT_TICKS = 5  # longer than the gap between any two heartbeats
_BINARY = WSMsgType.BINARY


class Handler(Protocol):
    """What a link calls. An exception in a call is logged, and closes that link alone."""

    def connected(self, link: "Link", /) -> None: ...

    def received(self, link: "Link", message: Any, /) -> None: ...

    def disconnected(self, link: "Link", /) -> None:
        """Called once for each `connected`, and never from inside a method of the link."""


class Link(WSListener):
    """A connection to a party that has proven who it is. Use it only from its event loop.

    `silent_s` is how long nothing has arrived, in steps of TICK_S. It counts only time in which this
    process was running, so a pause of our own is not held against the peer.
    """

    peer: Identity

    def __init__(self, greeter: Handler, greeting_type: Any) -> None:
        self.software = Software()  # the peer's, as it has announced
        self.closed = False
        self.close_reason = ""
        self.silent_s = 0.0
        self.sent_bytes = 0
        self.received_bytes = 0
        self.parcel_bytes = self.parcel_messages = 0  # of the parcel whose messages are being handled
        self.on_arriving: Callable[[], None] | None = None  # some bytes of a message have come
        self.on_room: Callable[[], None] | None = None  # called once, when half the budget is free
        self.on_keys: Callable[[Link, AboutKeys], None] | None = None
        # Takes a parcel's messages up to the first that is for the handler, and gives that or None.
        self.sift: Callable[[Iterator[Any]], Any] = lambda messages: next(messages, None)
        self._loop = asyncio.get_running_loop()
        self._finished = asyncio.Event()
        self._handler = greeter
        self._decode = parcels.parcel_decoder(greeting_type)
        self._limit_bytes = STRANGER_LIMIT_BYTES
        self._silence_limit_s = HANDSHAKE_LIMIT_S
        self._proven = False
        self._prompt, self._bulk = Lane(PROMPT), Lane(BULK)
        self._arriving = [bytearray(), bytearray()]
        self._fragments: bytearray | None = None  # of a frame that has not ended yet
        self._ping: bytes | None = None  # the latest, until it is answered
        self._due = False
        self._socket_full = False
        self._received_by_tick = 0
        self._had_frame = False  # of any kind, since the last tick
        self._sent_by_tick = 0
        self._idle_ticks, self._keepalive_ticks = 0, 1
        self._rest_s = 0.0

    def send(self, message: object, gathering_s: float = 0.0) -> None:
        """Queues a message, encoded as it is now. Does nothing on a closed link.

        If it begins a frame, later ones have `gathering_s` to join it, or else this pass of the loop.
        """
        if not self.closed:
            self._prompt.add(message)
            if not self._due:
                self._due = True
                if gathering_s:
                    self._loop.call_later(gathering_s, self.flush)
                else:
                    self._loop.call_soon(self.flush)

    def send_along(self, message: object) -> None:
        """Like `send`, but it waits for the next frame, or for two ticks at most."""
        if not self.closed:
            self._prompt.add(message)

    def send_bulk(self, message: object) -> None:
        """Like `send`, but later `send`s may overtake it. It overtakes nothing."""
        if not self.closed:
            self._bulk.add(message)
            self._flush_soon()

    def send_all(self, messages: list[Any], is_bulk: bool = False) -> None:
        """Queues many small messages, and writes at once."""
        if self.closed:
            return
        if not (self._socket_full or self._prompt.size_bytes or self._bulk.size_bytes):
            frame = bytearray(1)  # as nearly all steps go this way, it passes the lanes by
            frame[0] = BULK if is_bulk else PROMPT
            parcels.encode_into(messages, frame, 1)
            if len(frame) <= FRAME_LIMIT_BYTES:
                self.sent_bytes += len(frame)
                self._transport.send(_BINARY, frame)
                return
        (self._bulk if is_bulk else self._prompt).add_all(messages)
        self.flush()

    def spare_keepalives(self) -> None:
        """For a peer that judges us by heartbeats of its own kind, and the link only by its silence limit."""
        self._keepalive_ticks = _PATIENT_TICKS

    def rest(self, rest_s: float) -> None:
        """Both ends have agreed to stay silent for so much longer. 0 ends that."""
        if rest_s != self._rest_s and (ticker := _tickers.get(self._loop)):
            ticker.place(self, rests=rest_s > 0)
        self._rest_s = rest_s

    @property
    def backlog_bytes(self) -> int:
        """What is queued in both lanes, and not yet with the socket."""
        return self._prompt.size_bytes + self._bulk.size_bytes

    @property
    def arriving_bytes(self) -> int:
        """What it holds of messages that have not come whole."""
        return len(self._arriving[PROMPT]) + len(self._arriving[BULK])

    @property
    def is_full(self) -> bool:
        return self._prompt.size_bytes + self._bulk.size_bytes > BUDGET_BYTES

    def flush(self) -> None:
        """Writes now what would be written at the end of this pass of the loop."""
        self._due = False
        prompt, bulk = self._prompt, self._bulk
        stop_at_bytes = self.sent_bytes + _PASS_LIMIT_BYTES
        while not (self._socket_full or self.closed):
            if prompt.count or prompt.sealed:
                self._write(prompt.take_frame())
            elif bulk.count or bulk.sealed:
                self._write(bulk.take_frame())
            else:
                break
            if self.sent_bytes > stop_at_bytes:
                self._flush_soon()
                break
        if (backlog_bytes := self.backlog_bytes) > BACKLOG_LIMIT_BYTES:
            self._reject("it does not read what it is sent")
        elif self.on_room and backlog_bytes < BUDGET_BYTES // 2:
            self._loop.call_soon(self.on_room)
            self.on_room = None

    def close(self, reason: str = "closed") -> None:
        """Writes what the socket will take and drops the rest. Nothing more is received."""
        if not self.closed:
            self.flush()
            self._shut(reason)

    def handler_failed(self) -> None:
        """Logs the exception in hand, and closes."""
        log.exception("closing the link to %s after an error", self._whom())
        self.close("internal error")

    async def wait_closed(self) -> None:
        """Returns once the handler's `disconnected` has been called."""
        await self._finished.wait()

    # For the two ends of the handshake.

    def establish(self, peer: Identity, handler: Handler, message_type: Any, silence_limit_s: float) -> None:
        self.flush()  # the peer changes its decoder between parcels
        self.peer = peer
        self._proven = True
        self._handler = handler
        self._decode = parcels.parcel_decoder(message_type)
        if self.software != OURS:
            self._decode = partial(parcels.decode_what_is_known, message_type)
        if peer.role == "host":  # people's requests stay encoded until their budget has room
            self._decode = partial(parcels.decode_if_it_fits, self._decode)
        self._limit_bytes = MESSAGE_LIMIT_BYTES[peer.role] + PIECE_BYTES
        self._silence_limit_s = silence_limit_s
        self._call(handler.connected)

    def tls_certificate(self) -> bytes:
        """What the listening end showed in the TLS handshake, in DER."""
        der: bytes = self._transport.underlying_transport.get_extra_info("ssl_object").getpeercert(True)
        return der

    def send_about_keys(self, message: AboutKeys) -> None:
        if not self.closed:
            self._write(bytes([parcels.KEYS]) + msgspec.msgpack.encode(message))

    # What picows and the ticker call.

    def on_ws_connected(self, transport: WSTransport) -> None:
        self._transport = transport
        stream = transport.underlying_transport
        # What waits in the kernel cannot be overtaken, so keep it short. Bytes in flight do not count.
        self._socket: socket.socket = stream.get_extra_info("socket")
        if sys.platform == "linux":
            self._socket.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _UNSENT_LIMIT_BYTES)
        stream.set_write_buffer_limits(high=PIECE_BYTES // 2, low=0)
        (_tickers.get(self._loop) or _Ticker(self._loop)).place(self, rests=False)
        self._call(self._handler.connected)

    def on_ws_frame(self, transport: WSTransport, frame: WSFrame) -> None:
        if self.closed:
            return
        self._had_frame = True
        try:
            messages = self._read(frame)
        except (ValueError, RecursionError, msgspec.MsgspecError, Refused) as error:
            self._reject(f"malformed frame: {str(error)[:200]!r}")
            return
        received, self.parcel_messages, rest = self._handler.received, len(messages), iter(messages)
        try:
            while (message := self.sift(rest)) is not None:
                received(self, message)
                if self.closed:
                    return
        except Exception:
            self.handler_failed()

    def on_ws_disconnected(self, transport: WSTransport) -> None:
        self._mark_closed("the connection was lost")

    def pause_writing(self) -> None:
        self._socket_full = True

    def resume_writing(self) -> None:
        self._socket_full = False
        self._flush_soon()

    def tick(self, ticks: int = 1) -> None:
        if self._proven and self.received_bytes != self._received_by_tick:
            self._received_by_tick = self.received_bytes
            self.silent_s = 0.0
        elif self._proven and not self._had_frame and self.silent_s >= self._rest_s and self._is_receiving():
            self._note_arriving()
        else:
            self.silent_s += TICK_S * ticks  # for a stranger, noise does not put off the limit
        self._had_frame = False
        if self.silent_s > self._silence_limit_s + self._rest_s:
            self._mark_closed(f"nothing arrived for {self._silence_limit_s:g} s")
            self._transport.underlying_transport.abort()
            return
        self._answer_ping()
        if self.sent_bytes == self._sent_by_tick and not self._due:
            self.flush()
        self._idle_ticks = self._idle_ticks + ticks if self.sent_bytes == self._sent_by_tick else 0
        self._sent_by_tick = self.sent_bytes
        is_due = self._idle_ticks >= self._keepalive_ticks + self._rest_s / TICK_S
        if is_due and self._proven and not self._socket_full:
            self._write(bytes([KEEPALIVE]))

    def _is_receiving(self) -> bool:
        """On a line that many share, one frame can take seconds. Only the kernel sees its bytes come."""
        with suppress(OSError, AttributeError):  # the connection has just been lost, or this is not Linux
            info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            return bool(_TCP_INFO.unpack(info)[0] < 1000 * TICK_S)
        return False

    def _note_arriving(self) -> None:
        self.silent_s = 0.0
        if self.on_arriving:
            self.on_arriving()

    def _answer_ping(self) -> None:
        """A proxy may ask. A stranger, or a peer that does not read, is answered later and only once."""
        if self._ping is not None and self._proven and not self._socket_full:
            self._transport.send_pong(self._ping)
            self._ping = None

    def _reassemble(self, frame: WSFrame) -> memoryview | None:
        """For all but a whole binary frame. Gives the payload once its last fragment has come."""
        kind = frame.msg_type
        if kind == WSMsgType.CLOSE:
            self._shut(f"the peer closed the link: {frame.get_close_reason()!r}")
        elif kind == WSMsgType.PING:
            self._ping = frame.get_payload_as_bytes()
            self._answer_ping()
        elif kind != WSMsgType.PONG:
            if kind != (_BINARY if self._fragments is None else WSMsgType.CONTINUATION):
                raise ValueError("not binary, or a fragment out of place")
            fragments = self._fragments or bytearray()
            fragments += frame.get_payload_as_memoryview()
            if len(fragments) > FRAME_LIMIT_BYTES:
                raise ValueError("oversized")
            self._fragments = None if frame.fin else fragments
            if self._proven and not frame.fin:
                self._note_arriving()
            return memoryview(fragments) if frame.fin else None
        return None

    def _read(self, frame: WSFrame) -> list[Any]:
        payload: memoryview | None
        if frame.msg_type == _BINARY and frame.fin and self._fragments is None:
            payload = frame.get_payload_as_memoryview()
        elif (payload := self._reassemble(frame)) is None:
            return []
        size_bytes = len(payload)
        if not 0 < size_bytes <= FRAME_LIMIT_BYTES:
            raise ValueError("empty or oversized")
        self.received_bytes += size_bytes
        kind = payload[0]
        if kind < KEEPALIVE:
            if self.on_arriving:
                self.on_arriving()
                if self.closed:
                    return []
            lane = kind & BULK
            parcel = self._arriving[lane]
            self.parcel_bytes = len(parcel) + size_bytes
            if self.parcel_bytes > self._limit_bytes:
                raise ValueError(f"a message of more than {self._limit_bytes} bytes")
            if kind < MORE and not parcel:
                # A copy, because a decoded Raw or memoryview points into it and picows reuses its buffer.
                return self._decode(bytes(payload[1:]))
            parcel += payload[1:]
            if kind < MORE:
                self._arriving[lane] = bytearray()
                return self._decode(parcel)
        elif kind == parcels.KEYS and self.on_keys:
            self.on_keys(self, msgspec.msgpack.decode(payload[1:], type=AboutKeys))
        elif kind != KEEPALIVE and (self.software == OURS or not self._proven):
            raise ValueError(f"kind {kind}")
        return []

    def _write(self, frame: bytes | bytearray) -> None:
        self.sent_bytes += len(frame)
        self._transport.send(_BINARY, frame)

    def _flush_soon(self) -> None:
        if not self._due:
            self._due = True
            self._loop.call_soon(self.flush)

    def _call(self, callback: Callable[["Link"], None]) -> None:
        try:
            callback(self)
        except Exception:
            self.handler_failed()

    def _reject(self, reason: str) -> None:
        log.warning("closing the link to %s: %s", self._whom(), reason)
        self._shut(reason)

    def _whom(self) -> str:
        return str(self.peer) if self._proven else "a stranger"

    def _shut(self, reason: str) -> None:
        if self.closed:
            return
        self._mark_closed(reason)
        self._transport.send_close(WSCloseCode.OK, reason.encode("ascii", "replace")[:120])
        self._transport.disconnect()
        self._loop.call_later(_LINGER_S, self._transport.underlying_transport.abort)

    def _mark_closed(self, reason: str) -> None:
        if not self.closed:
            self.closed = True
            self.close_reason = reason
            self._prompt, self._bulk = Lane(PROMPT), Lane(BULK)
            self._arriving = [bytearray(), bytearray()]
            self._loop.call_soon(self._finish)

    def _finish(self) -> None:
        self._call(self._handler.disconnected)
        self._finished.set()


class _Ticker:
    """One timer serves all of a loop's links. A late tick counts as one, however late it is."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._busy: weakref.WeakSet[Link] = weakref.WeakSet()
        self._resting: weakref.WeakSet[Link] = weakref.WeakSet()
        _tickers[loop] = self
        loop.call_later(TICK_S, self._tick, loop, 1)

    def place(self, link: Link, rests: bool) -> None:
        (self._busy if rests else self._resting).discard(link)
        (self._resting if rests else self._busy).add(link)

    def _tick(self, loop: asyncio.AbstractEventLoop, number: int) -> None:
        for links, ticks in (self._busy, 1), (self._resting, _RESTING_TICKS):
            for each in () if number % ticks else list(links):
                if each.closed:
                    links.discard(each)
                else:
                    each.tick(ticks)
        if self._busy or self._resting:
            loop.call_later(TICK_S, self._tick, loop, number + 1)
        else:
            del _tickers[loop]


_tickers: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Ticker] = weakref.WeakKeyDictionary()
