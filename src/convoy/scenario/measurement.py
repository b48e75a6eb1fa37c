"""Reading an input table from the channels of an MDF file."""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal, NamedTuple

import numpy as np
from asammdf import MDF
from numpy.typing import NDArray

from convoy.errors import Refused
from convoy.scenario import headings, limits, measures, spreadsheet
from convoy.scenario.definition import Series, at
from convoy.scenario.wording import printable, quoted, suggestion

_TIME_SYNC = 1  # an MDF 4 master channel may also count an angle, a distance or an index
_MISSING = re.compile(
    r"(?i)(?<![a-z])(signal[ _]?)?((not[ _]?|un)avail[a-z]*|n/a|sna|snv|na|nan|invalid|not[ _]?valid"
    r"|no[ _]?(value|data|signal)|nicht[ _]?(verf|vorh)[a-zü]*|ung(ü|ue)ltig)(?![a-z])"
)
_FAULTY = re.compile(r"(?i)(?<![a-z])(error|fault|fail|init|unknown|undefined|reserved)|fehler")
_CAMEL = re.compile(r"(?<=[a-z]{2})(?=[A-Z])")
_STATE_CODES = 128  # a list of states names some code below this


class _Channel(NamedTuple):
    times_s: NDArray[np.float64]
    values: NDArray[np.float64]
    unit: str | None


def read(
    path: Path,
    columns: tuple[str, ...],
    interpolation: Literal["linear", "hold"],
    extend: bool,
    time: str | None,
    time_unit: str | None,
) -> Series:
    """Each channel keeps its own times, so that none depends on which others are read."""
    with at(str(path)):
        try:
            with path.open("rb") as file, MDF(file) as mdf:
                channels = [_channel(mdf, name, time, time_unit) for name in columns]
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
        columns, units, times_s.tobytes(), values.tobytes(), interpolation, extend, columns, lengths=lengths
    )


def _channel(mdf: Any, name: str, time: str | None, time_unit: str | None) -> _Channel:
    places = mdf.channels_db.get(name, ())
    if not places:
        raise Refused(f"has no channel {quoted(name)}{suggestion(name, mdf.channels_db)}")
    with at(f"channel {quoted(name)}"):
        if len(places) > 1:
            raise Refused(f"lies in {len(places)} channel groups; save a file with only one of them")
        group, index = places[0]
        limits.require(mdf.groups[group].channel_group.cycles_nr, limits.TABLE_CELLS, "samples")
        seconds = _seconds(mdf, group, time, time_unit)
        [raw] = mdf.select([(name, group, index)], raw=True, validate=True)
        if raw.samples.ndim != 1 or raw.samples.dtype.kind not in "biuf" or not len(raw.samples):
            raise Refused("holds no plain numbers")
        own_unit = getattr(mdf.groups[group].channels[index], "unit", "")
        stated = (raw.unit, own_unit, *(each.unit for each in _conversions(raw.conversion)))
        unit = spreadsheet.one_unit(name, *(measures.bare(each.strip()) for each in stated))
        values, valid = _physical(raw, unit)
        if not valid.any():
            raise Refused("has no valid sample")
        times_s, values = raw.timestamps[valid].astype("<f8") * seconds, values[valid]
        if not np.isfinite(values).all() or not (np.diff(times_s) >= 0).all():
            raise Refused("has a value that is not finite, or times that go back")
        return _Channel(times_s, values, unit)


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


def _conversions(conversion: Any) -> Iterator[Any]:
    """A table of names may hand the codes that it lacks to another conversion."""
    if hasattr(conversion, "convert"):
        yield conversion
        for inner in (conversion.referenced_blocks or {}).values():
            yield from _conversions(inner)


def _physical(raw: Any, unit: str | None) -> tuple[NDArray[np.float64], NDArray[np.bool_]]:
    """The converted samples, and which of them are values. A conversion may give a code a name instead."""
    conversion, every = raw.conversion, np.ones(len(raw.samples), bool)
    if not conversion:
        return raw.samples.astype("<f8"), every
    codes, places = np.unique(raw.samples, return_inverse=True)
    converted = conversion.convert(codes.copy(), as_object=True)
    if converted.dtype.kind in "biuf" and not np.isnan(converted).any():
        return converted.astype("<f8")[places], every
    meanings = list(zip(codes.tolist(), converted.tolist(), strict=True))
    meanings = [(code, _range_name(conversion, code) if each != each else each) for code, each in meanings]
    numbers = np.array([code if isinstance(each, bytes) else each for code, each in meanings], "<f8")
    names = {code: each for code, each in meanings if isinstance(each, bytes) and each.strip(b"\0 ")}
    default = (conversion.referenced_blocks or {}).get("default_addr")
    measured = unit not in (None, "-") or (numbers != codes).any() or _scales(default)
    zero_is_zero = all(each.convert(np.zeros(1))[0] == 0 for each in _conversions(default))
    has_states = not measured and _names_states(conversion, codes)
    left_out = []
    for code, name in names.items():
        text = _text(name)
        if measured:
            is_gap, is_value = _may_be_gap(text), code == 0 and zero_is_zero
        else:
            is_flag = code in (0, 1)  # as in a channel that says whether another is valid
            is_gap = not is_flag and bool(_MISSING.fullmatch(text))
            is_value = is_flag or (has_states and not _MISSING.search(_CAMEL.sub(" ", text)))
        if is_gap:
            left_out.append(code)
        elif not is_value:
            raise Refused(
                f"its code {code} stands for {quoted(text)}, which is neither surely a value nor known to "
                "mean that there is none; save the channel with those samples marked invalid, or as numbers"
            )
    return numbers[places], ~np.isin(raw.samples, left_out)


def _text(name: bytes) -> str:
    return name.decode(errors="replace").strip("\0 ")


def _may_be_gap(text: str) -> bool:
    words = _CAMEL.sub(" ", text)
    return bool(_MISSING.search(words) or _FAULTY.search(words))


def _names_states(conversion: Any, codes: NDArray[Any]) -> bool:
    """Whether the conversion names more than faults and gaps, whichever codes were recorded."""
    tried = np.union1d(codes, np.arange(_STATE_CODES).astype(codes.dtype))
    texts = [_text(each) for each in conversion.convert(tried, as_object=True) if isinstance(each, bytes)]
    return any(text and not _may_be_gap(text) for text in texts)


def _scales(conversion: Any) -> bool:
    if not hasattr(conversion, "convert"):
        return isinstance(conversion, bytes) and b"{X}" in conversion  # MDF 3 has a formula in this text
    return bool(conversion.convert(np.arange(2.0)).tolist() != [0, 1])


def _range_name(conversion: Any, code: float) -> bytes | float:
    """In MDF 3, the library gives NaN for a named range of codes where the others have a formula."""
    for key, name in (conversion.referenced_blocks or {}).items():
        number = key.removeprefix("text_")
        lower, upper = (getattr(conversion, f"{end}_{number}", np.nan) for end in ("lower", "upper"))
        if isinstance(name, bytes) and lower <= code <= upper:
            return name
    return np.nan
