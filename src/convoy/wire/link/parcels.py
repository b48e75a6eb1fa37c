"""How messages become a link's frames, and frames become messages.

A WebSocket frame is one byte of kind, then a piece of a parcel. A parcel is a MessagePack array of
messages. Each lane's parcels arrive in order, and the lanes interleave piece by piece.
"""

import struct
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from typing import Annotated, Any

import msgspec

with suppress(ModuleNotFoundError):  # a client alone, which hears no host
    from convoy.wire._native import decoded_bytes

PIECE_BYTES = 32 * 1024  # a step waits behind a few of these at most: each is 1.3 ms at 200 Mbit/s
FRAME_LIMIT_BYTES = 1 + PIECE_BYTES
# Of a host's parcel and its objects. A sound part of an offer has 5 MiB, which grow 40 times at most.
DECODED_LIMIT_BYTES = 224 << 20
PROMPT, BULK, MORE, KEEPALIVE, KEYS = 0, 1, 2, 4, 5  # MORE is added to a lane

_HEADER = bytes(6)  # room for the kind, MessagePack's mark of a long array, and its length
_ARRAY = 0xDD
_AT_ONCE = 256
_pack_header = struct.Struct(">BBI").pack_into
encode_into = msgspec.msgpack.Encoder().encode_into


@cache
def parcel_decoder(message_type: Any) -> Callable[[Any], list[Any]]:
    """A sender seals a parcel once it passes PIECE_BYTES, so none has more messages than that."""
    most = msgspec.Meta(max_length=PIECE_BYTES)
    return msgspec.msgpack.Decoder(Annotated[list[message_type], most]).decode


def is_of_unknown_kind(error: msgspec.ValidationError) -> bool:
    """Whether a message, or a part of it, has a tag that this release does not know."""
    return str(error).startswith("Invalid value")


def decode_what_is_known(message_type: Any, parcel: bytes | bytearray) -> list[Any]:
    """For a peer of another release. One of this release that speaks out of its role gets no such grace."""
    with suppress(msgspec.ValidationError):
        return parcel_decoder(message_type)(parcel)
    known = []
    for message in parcel_decoder(msgspec.Raw)(parcel):
        try:
            known += parcel_decoder(message_type)(b"\x91" + message)  # an array of one
        except msgspec.ValidationError as error:
            if not is_of_unknown_kind(error):
                raise
    return known


def decode_if_it_fits(decode: Callable[[Any], list[Any]], parcel: bytes | bytearray) -> list[Any]:
    if len(parcel) + decoded_bytes(parcel) > DECODED_LIMIT_BYTES:
        raise ValueError(f"a message that would take more than {DECODED_LIMIT_BYTES} bytes once decoded")
    return decode(parcel)


class Lane:
    """Encoded parcels that wait for the socket."""

    def __init__(self, kind: int) -> None:
        self.kind = kind
        self.filling = bytearray(_HEADER)
        self.count = 0
        self.sealed: deque[bytearray] = deque()
        self.size_bytes = 0  # of all that waits
        self._sent_bytes = 0  # of the first sealed parcel

    def add(self, message: object) -> None:
        filling = self.filling
        size_bytes = len(filling)
        try:
            encode_into(message, filling, -1)
        except BaseException:
            del filling[size_bytes:]
            raise
        self._note_added(1, size_bytes)

    def add_all(self, messages: list[Any]) -> None:
        """For many messages of at most PIECE_BYTES each. They are encoded as arrays, whose heads are cut."""
        for at in range(0, len(messages), _AT_ONCE):
            filling, size_bytes, some = self.filling, len(self.filling), messages[at : at + _AT_ONCE]
            encode_into(some, filling, -1)
            del filling[size_bytes : size_bytes + (1 if len(some) < 16 else 3)]
            self._note_added(len(some), size_bytes)

    def _note_added(self, count: int, earlier_bytes: int) -> None:
        self.count += count
        self.size_bytes += len(self.filling) - earlier_bytes
        if len(self.filling) > PIECE_BYTES:
            self.seal()

    def seal(self) -> None:
        self.size_bytes += len(_HEADER) - 1
        self.sealed.append(self._take_parcel())

    def _take_parcel(self) -> bytearray:
        parcel = self.filling
        _pack_header(parcel, 0, self.kind, _ARRAY, self.count)
        self.filling, self.count = bytearray(_HEADER), 0
        return parcel

    def take_frame(self) -> bytearray:
        if not self.sealed:
            self.size_bytes = 0
            return self._take_parcel()
        parcel, start = self.sealed[0], self._sent_bytes
        # The byte before each piece makes room for its kind.
        frame = parcel if len(parcel) <= FRAME_LIMIT_BYTES else parcel[start : start + FRAME_LIMIT_BYTES]
        self.size_bytes -= len(frame) - 1
        if start + len(frame) == len(parcel):
            frame[0] = self.kind
            self.sealed.popleft()
            self._sent_bytes = 0
        else:
            frame[0] = self.kind + MORE
            self._sent_bytes += PIECE_BYTES
        return frame
