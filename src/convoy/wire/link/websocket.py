"""picows's protocol, for either end of a connection whose first bytes Convoy reads itself."""

import asyncio
import logging
from collections.abc import Callable
from typing import Any

import picows
from picows.url import WSParsedURL

from convoy.wire.link.channel import HANDSHAKE_LIMIT_S
from convoy.wire.link.parcels import FRAME_LIMIT_BYTES

_log = logging.getLogger("convoy.wire.picows")
_log.setLevel(logging.ERROR)  # it tells of every connection


def protocol(listener: Callable[..., object], dialled: WSParsedURL | None = None) -> Any:
    """A dialler keeps its own deadline."""
    return picows.picows.WSProtocol(  # type: ignore[attr-defined]
        host_port=dialled and dialled.netloc,
        ws_path=dialled and dialled.resource_name,
        is_client_side=dialled is not None,
        ws_listener_factory=listener,
        logger=_log,
        disconnect_on_exception=True,
        websocket_handshake_timeout=None if dialled else HANDSHAKE_LIMIT_S,
        enable_auto_ping=False,
        auto_ping_idle_timeout=0,
        auto_ping_reply_timeout=0,
        auto_ping_strategy=picows.WSAutoPingStrategy.PING_WHEN_IDLE,
        enable_auto_pong=False,
        max_frame_size=FRAME_LIMIT_BYTES,
        extra_headers=None,
        read_buffer_init_size=16 * 1024,
    )


def feed(reader: asyncio.BufferedProtocol, data: bytes) -> None:
    while data:
        buffer = memoryview(reader.get_buffer(len(data)))
        count = min(len(buffer), len(data))
        buffer[:count], data = data[:count], data[count:]
        reader.buffer_updated(count)
