"""The signals in an MDF file's raw CAN or LIN frames.

The library's own decoding misreads some signs, mixes frames that only look alike, hides its errors, and looks
for a database by its name. So `bus_frames` decodes, and only by a DBC that is embedded. The parser of
ARXML drops what it does not model, such as further buses, ranges of codes and update bits.
"""

import logging
from collections.abc import Iterator
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
from asammdf import Signal
from asammdf.blocks import v4_constants
from asammdf.blocks.bus_logging_utils import get_conversion
from asammdf.blocks.utils import load_can_database
from canmatrix.formats import dbc
from numpy.typing import NDArray

from convoy.errors import Refused
from convoy.scenario.model import limits
from convoy.scenario.read.mdf import bus_frames, dbc_text, mdf_conversions, mdf_records
from convoy.scenario.read.mdf.bus_frames import Frames
from convoy.scenario.read.tables.entry import TableEntry
from convoy.text import listed, quoted

_RAW_FRAMES = v4_constants.FLAG_CG_BUS_EVENT | v4_constants.FLAG_CG_PLAIN_BUS_EVENT
_NEEDS = {"CAN_DataFrame": _RAW_FRAMES, "LIN_Frame": v4_constants.FLAG_CG_BUS_EVENT}  # of its group's flags
_LENGTHS = np.array([*range(9), 12, 16, 20, 24, 32, 48, 64])  # in bytes, by a frame's length code
_ID_BITS = 0x1FFFFFFF  # the highest of 32 marks an extended id

# The parser prints the lines that it passes over, which would spoil a command's JSON. To redirect stdout
# instead would also take it from a program's other threads.
vars(dbc)["print"] = logging.getLogger(__name__).debug


class Decoded(NamedTuple):
    """A signal of one message on one bus."""

    group: int  # of the frames
    signal: Signal
    full_name: str


class Buses:
    """The file's formulas must be taken over before this is used."""

    def __init__(self, mdf: Any, entry: TableEntry) -> None:
        self._mdf, self._entry = mdf, entry
        logs = list(_logs(mdf))
        self._logs = [(group, kind, database) for group, kind, _, database in logs if database is not None]
        self._unused = sorted({file for _, _, file, database in logs if database is None})
        self._frames: dict[int, dict[str, Frames]] = {}

    def names(self) -> list[str]:
        return [each.name for *_, database in self._logs for message in database.frames for each in message]

    def shortfall(self) -> str:
        """The end of a message about a signal that was not found."""
        if not self._unused:
            return ""
        files = listed(map(quoted, self._unused))
        return f". Its frames are not decoded by {files}, only by a sound, embedded DBC; {bus_frames.ADVICE}"

    def decode(self, name: str) -> Iterator[Decoded]:
        """The recorded signals of a name, which may begin with their bus and their message."""
        for group, kind, database in self._logs:
            for message in database.frames:
                for signal in (each for each in message if f".{name}".endswith(f".{each.name}")):
                    yield from self._decode(name, group, kind, database, message, signal)

    def _decode(
        self, name: str, group: int, kind: str, database: Any, message: Any, signal: Any
    ) -> Iterator[Decoded]:
        if group not in self._frames:
            self._frames[group] = _frames(self._mdf, group, kind)
        j1939 = bus_frames.is_j1939(database, message)
        owners = message.name, f"{kind}_{message.pgn if j1939 else message.arbitration_id.id}"
        for bus, frames in self._frames[group].items():
            names = [f"{start}{owner}.{signal.name}" for start in (f"{bus}.", "") for owner in owners]
            if name in (signal.name, *names):
                own = bus_frames.of_message(frames, database, message)
                if not len(own.ids):
                    continue
                times_s, codes, gaps = bus_frames.samples(own, message, signal, j1939, self._entry)
                if len(codes):
                    yield Decoded(group, _signal(signal, times_s, codes, gaps), names[0])


def _signal(signal: Any, times_s: Any, codes: Any, gaps: Any) -> Signal:
    if signal.is_signed and not signal.is_float:  # a database may name the code -1 of a byte as 255
        half = 1 << signal.size - 1
        signal.values = {
            code - 2 * half * (half <= code < 2 * half): name for code, name in signal.values.items()
        }
    return Signal(
        codes, times_s, signal.unit or "", signal.name, get_conversion(signal), invalidation_bits=gaps
    )


def _logs(mdf: Any) -> Iterator[tuple[int, str, str, Any]]:
    """Each group of frames that names a database: its index, its kind, that file, and what is used of it."""
    databases: dict[int, Any] = {}
    for index, group in enumerate(mdf.groups if mdf.version >= "4" else ()):
        for channel in group.channels:
            needed = _NEEDS.get(channel.name)
            if needed and group.channel_group.flags & needed == needed and channel.attachment is not None:
                if channel.attachment not in databases:
                    databases[channel.attachment] = _database(mdf, channel.attachment)
                file = mdf.attachments[channel.attachment].file_name
                yield index, channel.name, file, databases[channel.attachment]


def _database(mdf: Any, index: int) -> Any:
    attached = mdf.attachments[index]
    if attached.file_name.lower().endswith(".dbc") and attached.flags & v4_constants.FLAG_AT_EMBEDDED:
        with suppress(Exception):  # a damaged one has no signals, and the file's channels can still be read
            content, path, _ = mdf.extract_attachment(index=index)
            content = dbc_text.tidied(content)
            return load_can_database(path, contents=content, dbcImportEncoding="utf-8") if content else None
    return None


def _frames(mdf: Any, group: int, kind: str) -> dict[str, Frames]:
    """The valid frames, by the name of their bus."""
    count = mdf.groups[group].channel_group.cycles_nr
    limits.require(count, limits.BUS_FRAMES, "frames", bus_frames.ADVICE)
    if not count:
        return {}
    channels = mdf.groups[group].channels
    present = {channel.name: index for index, channel in enumerate(channels)}
    read = {
        field: mdf_records.read(mdf, group, present[f"{kind}.{field}"])
        for field in ("ID", "IDE", "BusChannel", "DataLength", "DLC", "DataBytes")
        if f"{kind}.{field}" in present or field in ("ID", "DataBytes")
    }
    valid = np.ones(count, bool)
    for bits in (each.invalidation_bits for each in read.values() if each.invalidation_bits is not None):
        valid &= ~np.asarray(bits, bool)
    if not valid.any():
        return {}

    def numbers(field: str) -> NDArray[np.int64]:
        return _numbers(channels[present[f"{kind}.{field}"]], read[field].samples[valid])

    ids, data = numbers("ID") & 0xFFFFFFFF, read["DataBytes"].samples.reshape(count, -1)[valid]
    if data.dtype != np.uint8:
        raise Refused(f"its frames' data is not stored as bytes; {bus_frames.ADVICE}")
    are_extended = None
    if kind == "CAN_DataFrame" and ("IDE" in read or (ids > _ID_BITS).any()):
        are_extended = (ids > 0x7FF) | (numbers("IDE") != 0 if "IDE" in read else False)
    if "DataLength" in read:
        lengths = numbers("DataLength")
    elif "DLC" in read:
        is_virtual = channels[present[f"{kind}.DLC"]].channel_type == v4_constants.CHANNEL_TYPE_VIRTUAL
        codes = numbers("DLC") if is_virtual else read["DLC"].samples[valid]  # its conversion may give bytes
        if len(others := codes[~np.isin(codes, range(len(_LENGTHS)))]):
            raise Refused(
                f"a frame has a DLC of {others[0]}, which is no code of a length; {bus_frames.ADVICE}"
            )
        lengths = _LENGTHS[codes.astype(int)]
    elif channels[present[f"{kind}.DataBytes"]].channel_type == v4_constants.CHANNEL_TYPE_VLSD:
        # The library pads such data with zeros.
        raise Refused(f"its frames have neither a DataLength nor a DLC; {bus_frames.ADVICE}")
    else:
        lengths = np.full(len(ids), data.shape[1])
    frames = Frames(read["ID"].timestamps[valid], ids & _ID_BITS, are_extended, lengths, data)
    buses = numbers("BusChannel") if "BusChannel" in read else np.zeros(len(ids), int)
    found = np.unique(buses).tolist()
    limits.require(len(found), limits.BUSES, "buses", bus_frames.ADVICE)
    if kind == "LIN_Frame" and len(found) == 1:
        return {"LIN": frames}
    return {f"{kind[:3]}{bus}": frames.where(buses == bus) for bus in found}


def _numbers(field: Any, samples: NDArray[Any]) -> NDArray[np.int64]:
    """What a field of the frames holds, by its conversion. A code with only a name stands for itself.

    A virtual channel's code is the record's index. Loggers store a constant so, as `0 * index + constant`.
    """
    if field.conversion is None and samples.dtype.kind in "biu":
        return samples.astype(np.int64)
    codes, places = np.unique(samples, return_inverse=True)
    meanings = mdf_conversions.meanings(field.conversion, codes)
    if meanings.dtype.kind not in "biuf":
        own = (
            np.full(len(codes), np.nan) if field.channel_type == v4_constants.CHANNEL_TYPE_VIRTUAL else codes
        )
        meanings = np.array(
            [code if isinstance(each, bytes) else each for code, each in zip(own, meanings, strict=True)],
            float,
        )
    if not ((meanings >= 0) & (meanings < 1 << 32) & (np.floor(meanings) == meanings)).all():
        raise Refused(f"its frames' {quoted(field.name)} is not always a whole number; {bus_frames.ADVICE}")
    return meanings.astype(np.int64)[places]
