"""Reading an input table from the channels of an MDF file."""

import re
from collections.abc import Collection
from pathlib import Path
from typing import Any, Literal, NamedTuple

import numpy as np
from asammdf import MDF
from numpy.typing import NDArray

from convoy.errors import Refused
from convoy.scenario.model import limits, measures
from convoy.scenario.model.definition import Mention, Series, at
from convoy.scenario.model.plan import IN_A_COMMENT
from convoy.scenario.read.tables import (
    code_names,
    mdf_buses,
    mdf_conversions,
    mdf_formulas,
    mdf_records,
    spreadsheet,
    titles,
)
from convoy.scenario.read.tables.spreadsheet import Row
from convoy.scenario.resolve import connectors, headings, unit_words
from convoy.scenario.resolve.connectors import NO_UNITS
from convoy.text import printable, quoted, suggestion

_TIME_SYNC = 1  # an MDF 4 master channel may also count an angle, a distance or an index
_NO_UNIT = re.compile(r"(?i)|-|1|bool(ean)?|enum(eration)?|bits?|flag|state|status|none|-+|unitless|n/?a")
_TURNS = re.compile(r"(?i)[1u]? ?/ ?min|min\^?-1|upm")  # physical, though too vague to convert
_SELECTOR = re.compile(  # these often have a code beyond those of the numbered gears
    r"(?i)(gear[ _]?)?([prnd]|rev(erse)?|r(ü|ue)ckw(ä|ae)rts|park(ing|en)?|neutral|leerlauf|drive)"
    r"([ _]?(gear|gang))?"
)
_STATE_CODES = 128  # a list of states names some code below this
_FAR_CODE = 14  # codes for no value lie at the end of a field of four bits or more
_OPEN_ENDED = 0x14  # of an MDF 4 file's flags: its last block's length, or its last list, is not written
_ALL_INVALID = 1  # of an MDF 4 channel's flags
_MARKUP = re.compile(r"<!\[CDATA\[|\]\]>|<(?!!\[)[/?!]?[a-zA-Z][^<>]*>")
_COMMENT_CHARACTERS = 1000
_ADVICE = "save the channel with those samples marked invalid, or as numbers"

_Items = tuple[tuple[str, int], ...]


class _Channel(NamedTuple):
    times_s: NDArray[np.float64]
    values: NDArray[np.float64]
    unit: str | None
    mentions: tuple[Mention, ...]
    items: _Items


def read(
    path: Path,
    columns: tuple[str, ...],
    interpolation: Literal["linear", "hold"],
    extend: bool,
    time: str | None,
    time_unit: str | None,
    named_values: Collection[str],
) -> Series:
    """Each channel keeps its own times, so that none depends on which others are read."""
    with at(str(path)):
        try:
            _require_finalised(path)
            # To sort a bus's frames, the library would compute formulas while it opens the file.
            with path.open("rb") as file, MDF(file, process_bus_logging=False) as mdf:
                mdf_formulas.take_over(mdf)
                buses = mdf_buses.Buses(mdf)
                channels = [_channel(mdf, buses, name, time, time_unit, named_values) for name in columns]
        except Refused:
            raise
        except OSError as error:
            raise Refused(f"cannot be read: {error.strerror or error}") from None
        except Exception as error:  # the library has no one kind of error for a damaged file
            raise Refused(f"cannot be read as MDF: {printable(str(error))}") from None
        lengths: tuple[int, ...] = ()
        if all(np.array_equal(each.times_s, channels[0].times_s) for each in channels):
            times_s, values = channels[0].times_s, np.column_stack([each.values for each in channels])
        else:
            lengths = tuple(len(each.times_s) for each in channels)
            times_s = np.concatenate([each.times_s for each in channels])
            values = np.concatenate([each.values for each in channels])
        limits.require(times_s.size + values.size, limits.TABLE_CELLS, "numbers", "use fewer samples")
    units = tuple(each.unit for each in channels)
    return Series(
        columns,
        units,
        times_s.tobytes(),
        values.tobytes(),
        interpolation,
        extend,
        columns,
        tuple(each.mentions for each in channels),
        lengths,
        tuple(each.items for each in channels),
    )


def _require_finalised(path: Path) -> None:
    """To find where the records of such a file end, the library would write to it."""
    with path.open("rb") as file:
        head = file.read(64)
    if head.startswith(b"UnFinMF") and int.from_bytes(head[60:62], "little") & _OPEN_ENDED:
        raise Refused("its logger has not finalised it; have the logger's tool do that")


def _channel(
    mdf: Any,
    buses: mdf_buses.Buses,
    name: str,
    time: str | None,
    time_unit: str | None,
    named_values: Collection[str],
) -> _Channel:
    places = mdf.channels_db.get(name, ())
    with at(f"channel {quoted(name)}"):
        if len(places) > 1:
            raise Refused(f"lies in {len(places)} channel groups; save a file with only one of them")
        found, decoded = [], list(buses.decode(name))
        for group, index in places:
            limits.require(mdf.groups[group].channel_group.cycles_nr, limits.TABLE_CELLS, "samples")
            seconds, channel = _seconds(mdf, group, time, time_unit), mdf.groups[group].channels[index]
            if mdf.version >= "4" and channel.flags & _ALL_INVALID:
                raise Refused("has no valid sample")
            raw, own_unit = mdf_records.read(mdf, group, index).validate(), getattr(channel, "unit", "")
            found.append(_converted(mdf, group, name, raw, own_unit, seconds, named_values))
            if index == mdf.masters_db[group] and not found[-1].unit:  # it has the unit of its times
                found[-1] = found[-1]._replace(unit=measures.spelled_as(time_unit or "s", headings.SECONDS))
        for group, raw, _, doubtful in decoded:
            seconds = _seconds(mdf, group, time, time_unit)
            found.append(_converted(mdf, group, name, raw, "", seconds, named_values, doubtful))
        if not all(_are_same(found[0], each) for each in found[1:]):
            raise Refused(
                f"fits {len(found)} channels or signals in bus frames, which differ; name one of those "
                f"signals in full, as in {quoted(decoded[0].full_name)}, or save a file with only one"
            )
    if not found:
        known = [*mdf.channels_db, *buses.names()]
        if name in known:
            raise Refused(f"no frame holds a value of {quoted(name)}")
        raise Refused(f"has no channel {quoted(name)}{buses.shortfall() or suggestion(name, known)}")
    return found[0]


def _are_same(first: _Channel, second: _Channel) -> bool:
    """As are a signal in raw frames, and the channel that a tool has decoded from them."""
    has_same_times = np.array_equal(first.times_s, second.times_s)
    return has_same_times and first.unit == second.unit and np.array_equal(first.values, second.values)


def _converted(
    mdf: Any,
    group: int,
    name: str,
    raw: Any,
    own_unit: str,
    seconds: float,
    named_values: Collection[str],
    doubtful: Collection[int] = (),
) -> _Channel:
    if raw.samples.ndim != 1 or raw.samples.dtype.kind not in "biuf" or not len(raw.samples):
        raise Refused("holds no plain numbers")
    stated = (raw.unit, own_unit, *(each.unit for each in mdf_conversions.inner(raw.conversion)))
    first, *others = [measures.bare(each.strip()) for each in stated if each.strip()] or [""]
    unit = spreadsheet.one_unit(
        name, first, *(each for each in others if first in NO_UNITS or connectors.differ(first, each))
    )
    values, valid, items = _physical(raw, unit, named_values, doubtful)
    if not valid.any():
        raise Refused("has no valid sample")
    master = mdf.groups[group].channels[mdf.masters_db[group]]
    times_s, values = mdf_conversions.times(master, raw.timestamps[valid]) * seconds, values[valid]
    if not np.isfinite(values).all() or not (np.diff(times_s) >= 0).all():
        raise Refused("has a value that is not finite, or times that go back")
    comment = Row(IN_A_COMMENT, [_MARKUP.sub(" ", raw.comment or "")[:_COMMENT_CHARACTERS]])
    said = () if unit else titles.mentions([comment], Row(0, [name]), [0])[0]
    return _Channel(times_s, values, unit, said, items)


def _seconds(mdf: Any, group: int, time: str | None, chosen: str | None) -> float:
    """What one unit of the group's times lasts. `time` and `chosen` are the scenario's."""
    master = mdf.groups[group].channels[mdf.masters_db[group]] if group in mdf.masters_db else None
    if master is None or getattr(master, "sync_type", _TIME_SYNC) != _TIME_SYNC:
        raise Refused("is not recorded over time")
    if time and time.casefold() != master.name.casefold():
        raise Refused(f"is recorded over {quoted(master.name)}, not over {quoted(time)}; remove the key time")
    names = []
    for unit in measures.bare(mdf.get_channel_unit(group=group, index=mdf.masters_db[group])), chosen:
        names.append(unit and measures.spelled_as(unit, headings.SECONDS))
        if unit and not names[-1]:
            raise Refused(f"its times are in {quoted(unit)}, which is no unit of time")
    with at("time_unit"):
        return measures.COMMON[spreadsheet.one_unit(master.name, *names) or "s"].factor


def _physical(
    raw: Any, unit: str | None, named_values: Collection[str], doubtful: Collection[int]
) -> tuple[NDArray[np.float64], NDArray[np.bool_], _Items]:
    """The converted samples, which of them are values, and the names of those values.

    A `doubtful` code is a value only if `named_values` says so.
    """
    conversion, every = raw.conversion, np.ones(len(raw.samples), bool)
    if not conversion:
        return raw.samples.astype("<f8"), every, ()
    codes, places = np.unique(raw.samples, return_inverse=True)
    converted = mdf_conversions.meanings(conversion, codes)
    if converted.dtype.kind in "biuf":
        return converted.astype("<f8")[places], every, ()
    meanings = list(zip(codes.tolist(), converted.tolist(), strict=True))
    numbers = np.array([code if isinstance(each, bytes) else each for code, each in meanings], "<f8")
    names = {code: each for code, each in meanings if isinstance(each, bytes) and _text(each)}
    scales = mdf_conversions.scales(conversion)
    if scales and (
        bare := [code for code, each in meanings if isinstance(each, bytes) and code not in names]
    ):
        raise Refused(f"its code {bare[0]} lies outside the range that is scaled, and has no name; {_ADVICE}")
    table = mdf_conversions.table(conversion)
    default = table and table.default
    unitless = bool(_NO_UNIT.fullmatch(unit or ""))
    has_quantity = not unitless and bool(unit_words.quantity(unit or "") or _TURNS.fullmatch(unit or ""))
    measured = has_quantity or (numbers != codes).any() or scales
    [zero] = mdf_conversions.meanings(default, np.zeros(1, codes.dtype))
    zero_is_zero = (isinstance(zero, bytes) or zero == 0) and mdf_conversions.keeps_zero(conversion)
    states = set() if measured else _states(conversion, codes)
    unnamed = [code for code in codes.tolist() if code not in names]
    left_out = set()
    for code, name in names.items():
        text = _text(name)
        place = np.searchsorted(codes, code)
        [number] = mdf_conversions.meanings(default, codes[place : place + 1])
        has_number = not (scales and isinstance(number, bytes))
        if text in named_values and has_number:
            numbers[place] = code if isinstance(number, bytes) else number
            continue
        if measured:
            # Where no sample is a plain number, the channel may be one of states in spite of its unit.
            is_gap = code_names.is_missing(text) or (code_names.is_gap(text) and bool(unnamed))
            is_value = (
                code == 0 and zero_is_zero and not (code_names.may_be_gap(text) or code_names.is_absent(text))
            )
        else:
            is_flag = code in (0, 1)  # as in a channel that says whether another is valid
            is_gap = not is_flag and code_names.is_missing(text)
            stands_apart = not is_flag and _stands_apart(code, states, unnamed)
            # A unit that is not known may be a physical one, and then a fault's code is no value.
            may_be_gap = code_names.may_be_missing(text) or (
                not unitless and not is_flag and code_names.may_be_gap(text)
            )
            is_state = (
                bool(states) and not may_be_gap and (not stands_apart or bool(_SELECTOR.fullmatch(text)))
            )
            # Beside other plain numbers, the channel is no flag, so such a name may well mark a gap.
            breaks_numbers = code_names.is_gap(text) and any(each not in (0, 1) for each in unnamed)
            is_value = is_state or (is_flag and (unitless or not unnamed) and not breaks_numbers)
        if is_gap:
            left_out.add(code)
        elif not is_value or code in doubtful:
            raise Refused(
                f"its code {code} stands for {quoted(text)}, which is neither surely a value nor known to "
                f"mean that there is none; {_ADVICE}"
                + has_number
                * f"; if it is a value, add named_values = [{quoted(text)}] to the table"
            )
    fed = zip(codes.tolist(), numbers.tolist(), strict=True)
    items = tuple(
        (_text(names[code]), int(number))
        for code, number in fed
        if code in names and code not in left_out and number.is_integer()
    )
    return numbers[places], ~np.isin(raw.samples, list(left_out)), items


def _stands_apart(code: float, states: set[float], unnamed: list[float]) -> bool:
    """Whether a named code lies beyond the plain numbers of its channel, as one for no value would.

    `unnamed` is sorted. A list of states often has no name for 0, and may lack one for a few other codes.
    """
    if abs(code) >= _FAR_CODE:
        return states == {code} or abs(code) > max(map(abs, unnamed), default=np.inf)
    if states == {code}:
        return bool(unnamed) or code > 2
    is_listed = sum(0 <= each <= code for each in states) > max(code / 2, 2)
    return any(unnamed) and not is_listed and not min(0, unnamed[0]) <= code <= unnamed[-1]


def _text(name: bytes) -> str:
    return name.decode(errors="replace").strip("\0 ")


def _states(conversion: Any, codes: NDArray[Any]) -> set[float]:
    """The codes, recorded or not, that the conversion names as something else than a fault or a gap."""
    tried = np.union1d(codes, np.arange(_STATE_CODES).astype(codes.dtype))
    meanings = zip(tried.tolist(), mdf_conversions.meanings(conversion, tried), strict=True)
    texts = {code: _text(each) for code, each in meanings if isinstance(each, bytes)}
    return {code for code, text in texts.items() if text and not code_names.may_be_gap(text)}
