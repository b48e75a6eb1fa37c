"""A signal's codes in raw CAN or LIN frames. Messages and signals are canmatrix's."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from convoy.errors import Refused
from convoy.scenario.read.mdf import dbc_text
from convoy.scenario.read.tables import codes as declared
from convoy.scenario.read.tables.entry import TableEntry
from convoy.text import listed, quoted

ADVICE = "export the signal with the tool that recorded it"

_ANY_ADDRESS = (0xFE, 0xFF)  # as a J1939 database writes it
_ROUTE = 0x3FFFFFF  # a J1939 id without its priority
_PROPRIETARY = (239, 255)  # of J1939's PDU formats. Each maker gives their bytes another meaning.
_FIRST_BROADCAST = 240  # of J1939's PDU formats. Below it, an id holds the receiver's address.


class Frames(NamedTuple):
    """Those of one bus, with an element or a row for each."""

    times_s: NDArray[Any]
    ids: NDArray[np.int64]
    are_extended: NDArray[np.bool_] | None  # None if the log does not say
    lengths: NDArray[Any]  # in bytes
    data: NDArray[np.uint8]

    def where(self, chosen: NDArray[np.bool_]) -> "Frames":
        parts: list[Any] = [None if each is None else each[chosen] for each in self]
        return Frames(*parts)


def signed(codes: NDArray[Any], bits: int) -> NDArray[np.int64]:
    """The lowest bits, as a two's complement."""
    return codes.astype(np.int64) << (64 - bits) >> (64 - bits)


def is_j1939(database: Any, message: Any) -> bool:
    if not message.arbitration_id.extended:
        return False
    kind = message.attribute("VFrameFormat", database) or database.attribute("ProtocolType")
    return bool(message.is_j1939 or ("J1939" in kind if kind else database.contains_j1939))


def of_message(frames: Frames, database: Any, message: Any) -> Frames:
    """A J1939 message is known by its parameter group, and by its addresses only beside others of that."""
    own = message.arbitration_id
    mask = -1
    if is_j1939(database, message):
        alike = sum(is_j1939(database, each) and each.pgn == own.pgn for each in database.frames)
        mask = _ROUTE if alike > 1 else 0x3FFFF00 if own.j1939_pf >= _FIRST_BROADCAST else 0x3FF0000
    chosen = frames.ids & mask == own.id & mask
    if frames.are_extended is not None:
        chosen &= frames.are_extended == bool(own.extended or own.id > 0x7FF)
    return frames.where(chosen)


def samples(
    frames: Frames, message: Any, signal: Any, j1939: bool, entry: TableEntry
) -> tuple[NDArray[Any], NDArray[Any], NDArray[np.bool_]]:
    """The times and codes of those of a message's frames that hold the signal, and which are unnamed gaps."""
    if signal.size > 64 or "CanTpFcFrameId" in message.attributes:
        raise Refused(f"is longer than 64 bits, or spread over several frames; {ADVICE}")
    own = message.arbitration_id
    if (
        j1939
        and own.id & 0xFF not in _ANY_ADDRESS
        and (named := frames.ids & _ROUTE == own.id & _ROUTE).any()
    ):
        frames = frames.where(named)
    frames = _holding(frames, message, signal, depth=len(message.signals))
    if j1939:
        sent = _of_one_sender(
            frames.where(~_are_gaps(_codes(frames, signal), signal, entry)), own, signal, entry
        )
        frames = frames.where(np.isin(frames.ids & _ROUTE, sent.ids[:1] & _ROUTE))
    codes = _codes(frames, signal)
    return frames.times_s, codes, (_are_gaps if j1939 else _are_declared_gaps)(codes, signal, entry)


def _holding(frames: Frames, message: Any, signal: Any, depth: int) -> Frames:
    """The frames that are long enough for the signal, and whose multiplexers select it."""
    if dbc_text.UNREAD in signal.attributes:
        raise Refused(
            f"its database has a VAL_, SIG_VALTYPE_ or SG_MUL_VAL_ for {quoted(signal.name)} that cannot be "
            f"read, or that fits several messages; correct that, or {ADVICE}"
        )
    frames = frames.where(np.minimum(frames.lengths, frames.data.shape[1]) * 8 >= _places(signal).stop)
    if signal.mux_val is None and not signal.mux_val_grp:
        return frames
    name = signal.muxer_for_signal
    marked = next((each for each in message if f"{dbc_text.SELECTOR}{name}" in each.attributes), None)
    selector = (marked or message.signal_by_name(name)) if name else message.get_multiplexer
    if selector is None or not depth:
        raise Refused(f"is multiplexed, but its database does not say by what; {ADVICE}")
    frames = _holding(frames, message, selector, depth - 1)
    codes, ranges = _codes(frames, selector), signal.mux_val_grp or [(signal.mux_val, signal.mux_val)]
    return frames.where(np.any([(lowest <= codes) & (codes <= highest) for lowest, highest in ranges], 0))


def _places(signal: Any) -> range:
    """Counted within each byte from its low end for a little-endian signal, and else from its high end."""
    return range(signal.start_bit, signal.start_bit + signal.size)


def _codes(frames: Frames, signal: Any) -> NDArray[Any]:
    codes: NDArray[Any] = np.zeros(len(frames.data), np.uint64)
    is_little = signal.is_little_endian
    for place in _places(signal)[:: -1 if is_little else 1] if len(codes) else ():
        byte, bit = divmod(place, 8)
        codes = codes << 1 | frames.data[:, byte] >> (bit if is_little else 7 - bit) & 1
    if signal.is_float:
        if signal.size not in (16, 32, 64):
            raise Refused(f"is a floating-point number of {signal.size} bits")
        return codes.astype(f"u{signal.size // 8}").view(f"f{signal.size // 8}").astype(np.float64)
    return signed(codes, signal.size) if signal.is_signed else codes


def _first_reserved(signal: Any) -> float:
    """J1939 keeps a field's highest codes for errors and "not available". A maker's own message may not."""
    bits: int = signal.size
    if signal.is_signed or signal.is_float or bits == 1:
        return np.inf
    return (1 << bits) - (2 if bits < 8 else 5 if bits < 12 else 5 << (bits - 8))


def _highest_codes(codes: NDArray[Any], signal: Any) -> tuple[list[int], list[int]]:
    """Those that occur, have no name, and that J1939 reserves: inside the database's range, and outside."""
    reserved = np.unique(codes[(codes >= _first_reserved(signal)) & ~np.isin(codes, list(signal.values))])
    lowest, highest = float(signal.min), float(signal.max)
    # A range is often rounded, so it must end over half a code away.
    values, slack = reserved * float(signal.factor) + float(signal.offset), abs(float(signal.factor)) / 2
    inside = (lowest == highest) | ((lowest - slack <= values) & (values <= highest + slack))
    return reserved[inside].tolist(), reserved[~inside].tolist()


def _are_gaps(codes: NDArray[Any], signal: Any, entry: TableEntry) -> NDArray[np.bool_]:
    """Of J1939: which are reserved, and outside the database's range or declared to be gaps."""
    inside, outside = _highest_codes(codes, signal)
    kind = "codes that J1939 reserves, but the database's range includes, and"
    gaps = declared.gaps(entry, dict.fromkeys(inside, ""), kind)
    return np.isin(codes, np.array([*outside, *gaps], codes.dtype))


def _are_declared_gaps(codes: NDArray[Any], signal: Any, entry: TableEntry) -> NDArray[np.bool_]:
    """Other buses often mark gaps in the same way, but nothing says so."""
    _, outside = _highest_codes(codes, signal)
    gaps = declared.gaps(entry, dict.fromkeys(outside, ""), "codes beyond the database's range")
    return np.isin(codes, np.array(gaps, codes.dtype))


def _of_one_sender(frames: Frames, own: Any, signal: Any, entry: TableEntry) -> Frames:
    """Several may send one parameter group, each with values of its own. `own` is the database's id."""
    routes = frames.ids & _ROUTE
    gaps = [code for code, name in signal.values.items() if declared.is_gap(entry, code, name.strip())]
    have_values = ~np.isin(_codes(frames, signal), gaps)
    found = np.unique(routes[have_values] if have_values.any() else routes).tolist()
    if len(found) > 1 and have_values.any():
        raise Refused(
            f"comes from or goes to several addresses ({listed(map(hex, found))}); if all but one send only "
            f"a code for no value, list that in named_gaps, and otherwise {ADVICE}"
        )
    if found and not _may_stand_for(found[0], own):
        raise Refused(
            f"its database describes the id {own.id & _ROUTE:#x}, but the frames have another sender or "
            f"receiver ({found[0]:#x}); correct the database, or {ADVICE}"
        )
    return frames.where(np.isin(routes, found[:1]))


def _may_stand_for(route: int, own: Any) -> bool:
    """A standard group means the same from any sender, and general databases name an arbitrary one."""
    (receiver, sender), (own_receiver, own_sender) = (divmod(each & 0xFFFF, 256) for each in (route, own.id))
    if own.j1939_pf in _PROPRIETARY and own_sender not in (sender, *_ANY_ADDRESS):
        return False
    return receiver == 0xFF or own_receiver in (receiver, *_ANY_ADDRESS)
