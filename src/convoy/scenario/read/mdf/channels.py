"""Reading an input table from the channels of an MDF file."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from convoy.errors import DAMAGED, Refused
from convoy.scenario.model import limits, measures
from convoy.scenario.model.definition import Series, at
from convoy.scenario.quantities import connectors
from convoy.scenario.quantities.connectors import NO_UNITS
from convoy.scenario.read.mdf import mdf_buses, mdf_conversions, mdf_file, mdf_formulas, mdf_records
from convoy.scenario.read.tables import codes as declared
from convoy.scenario.read.tables import samples, stated_units
from convoy.scenario.read.tables.entry import TableEntry, by_name
from convoy.scenario.read.tables.samples import Samples
from convoy.text import quoted, suggestion

_TIME_SYNC = 1  # an MDF 4 master channel may also count an angle, a distance or an index
_ALL_INVALID = 1  # of an MDF 4 channel's flags


def read(entry: TableEntry, columns: tuple[str, ...]) -> Series:
    with at(str(entry.file)):
        try:
            with mdf_file.opened(entry.file) as mdf:
                mdf_formulas.take_over(mdf)
                buses = mdf_buses.Buses(mdf, entry)
                channels = {name: _channel(mdf, buses, name, entry) for name in columns}
                known = [*columns, *mdf.channels_db, *buses.names()]
                if not buses.names():  # J1939 has codes without names
                    declared.refuse_stray_gaps(entry, lambda code: _is_stray(mdf, columns, code))
        except Refused:
            raise
        except OSError as error:
            raise Refused(f"cannot be read: {error.strerror or error}") from None
        except Exception as error:  # the library has no one kind of error for a damaged file
            raise Refused(f"cannot be read as MDF: {DAMAGED}") from error
        if strange := sorted(by_name(entry.units).keys() - known):
            raise Refused(f"units: has no channel {quoted(strange[0])}{suggestion(strange[0], known)}")
        ends_count = entry.max_gap is not None or any(map(samples.has_long_gap, channels.values()))
        return samples.series(entry, channels, ends_count=ends_count)


def _is_stray(mdf: Any, columns: tuple[str, ...], code: float) -> bool:
    """Whether it occurs in these channels, though none has a name for it or leaves it outside its scale."""
    places = [place for name in columns for place in mdf.channels_db[name]]
    for conversion in (mdf.groups[group].channels[index].conversion for group, index in places):
        [meaning] = mdf_conversions.meanings(conversion, np.array([code]))
        if isinstance(meaning, bytes) and (meaning.strip(b"\0 ") or mdf_conversions.scales(conversion)):
            return False
    return any(code in mdf_records.read(mdf, *place).samples for place in places)


def _channel(mdf: Any, buses: mdf_buses.Buses, name: str, entry: TableEntry) -> Samples:
    places = mdf.channels_db.get(name, ())
    with at(f"channel {quoted(name)}"):
        found, decoded = [], list(buses.decode(name))
        for group, index in places:
            count, channel = mdf.groups[group].channel_group.cycles_nr, mdf.groups[group].channels[index]
            limits.require(count, limits.TABLE_CELLS, "samples")
            if count and not (mdf.version >= "4" and channel.flags & _ALL_INVALID):
                raw, own_unit = mdf_records.read(mdf, group, index), getattr(channel, "unit", "")
                found.append(_converted(mdf, group, name, raw, own_unit, entry))
                if index == mdf.masters_db[group] and not found[-1].unit:
                    found[-1] = found[-1]._replace(unit=_time_unit(mdf, group, entry))
        found += [_converted(mdf, group, name, raw, "", entry) for group, raw, _ in decoded]
        found = [each for each in found if not np.isnan(each.values).all()]
        if (places or decoded) and not found:
            raise Refused("has no valid sample")
        if not all(_are_same(found[0], each) for each in found[1:]):
            if not decoded:
                raise Refused(f"lies in {len(found)} channel groups, which differ; save a file with only one")
            raise Refused(
                f"fits {len(found)} channels or signals in bus frames, which differ; name one of those "
                f"signals in full, as in {quoted(decoded[0].full_name)}, or save a file with only one"
            )
        if found and (entry.max_gap or samples.has_long_gap(found[0])):
            times_s = found[0].times_s
            samples.require_short_gaps(found[0], entry.max_gap, lambda n: f"has no value at {times_s[n]:g} s")
    if not found:
        known = [*mdf.channels_db, *buses.names()]
        if name in known:
            raise Refused(f"no frame holds a value of {quoted(name)}")
        raise Refused(f"has no channel {quoted(name)}{buses.shortfall() or suggestion(name, known)}")
    return found[0]


def _are_same(first: Samples, second: Samples) -> bool:
    """As are a signal in raw frames, and the channel that a tool has decoded from them."""
    points = [np.array([each.times_s, each.values])[:, ~np.isnan(each.values)] for each in (first, second)]
    return first.unit == second.unit and np.array_equal(points[0], points[1])


def _converted(mdf: Any, group: int, name: str, raw: Any, own_unit: str, entry: TableEntry) -> Samples:
    seconds = measures.COMMON[_time_unit(mdf, group, entry)].factor
    if raw.samples.ndim != 1 or raw.samples.dtype.kind not in "biuf":
        raise Refused("holds no plain numbers")
    stated = (raw.unit, own_unit, *(each.unit for each in mdf_conversions.inner(raw.conversion)))
    stated += (by_name(entry.units).get(name, ""),)
    first, *others = [measures.bare(each.strip()) for each in stated if each.strip()] or [""]
    unit = stated_units.one(
        name, first, *(each for each in others if first in NO_UNITS or connectors.differ(first, each))
    )
    values = np.full(len(raw.samples), np.nan)
    items: list[tuple[str, int]] = []
    valid = (
        np.ones(len(values), bool)
        if raw.invalidation_bits is None
        else ~np.asarray(raw.invalidation_bits, bool)
    )
    if valid.any():
        encoding = "utf-8" if mdf.version >= "4" else "latin-1"
        values[valid], items = _physical(raw.samples[valid], raw.conversion, encoding, entry)
    master = mdf.groups[group].channels[mdf.masters_db[group]]
    times_s = mdf_conversions.times(master, raw.timestamps) * seconds
    if not (np.diff(times_s[~np.isnan(values)]) >= 0).all():
        raise Refused("has times that go back")
    times_s = samples.rounded(times_s, entry.round_times, lambda n: f"sample {n + 1}")
    return Samples(times_s, values, unit, tuple(items))


def _time_unit(mdf: Any, group: int, entry: TableEntry) -> str:
    master = mdf.groups[group].channels[mdf.masters_db[group]] if group in mdf.masters_db else None
    if master is None or getattr(master, "sync_type", _TIME_SYNC) != _TIME_SYNC:
        raise Refused("is not recorded over time")
    if entry.time and entry.time.casefold() != master.name.casefold():
        raise Refused(
            f"is recorded over {quoted(master.name)}, not over {quoted(entry.time)}; remove the key time"
        )
    own = measures.bare(mdf.get_channel_unit(group=group, index=mdf.masters_db[group]))
    stated = list(filter(None, (own, entry.time_unit, by_name(entry.units).get(master.name))))
    for unit in stated:
        if not measures.of_time(unit):
            raise Refused(f"its times are in {quoted(unit)}, which is no unit of time")
    with at("time_unit"):
        return stated_units.one(master.name, *map(measures.of_time, stated)) or "s"


def _physical(
    raw: NDArray[Any], conversion: Any, encoding: str, entry: TableEntry
) -> tuple[NDArray[np.float64], list[tuple[str, int]]]:
    """The converted samples, with NaN for each gap, and the names of the values among them."""
    if not conversion:
        return _finite(raw), []
    codes, places = np.unique(raw, return_inverse=True)
    converted = mdf_conversions.meanings(conversion, codes)
    if converted.dtype.kind in "biuf":
        return _finite(converted)[places], []
    meanings = list(zip(codes.tolist(), converted.tolist(), strict=True))
    numbers = _finite(np.array([code if isinstance(each, bytes) else each for code, each in meanings], "<f8"))
    scales = mdf_conversions.scales(conversion)
    texts = {
        c: each.decode(encoding, "replace").strip("\0 ") for c, each in meanings if isinstance(each, bytes)
    }
    names = {code: text for code, text in texts.items() if text or scales}
    for code in (code for code, name in names.items() if not name and not declared.is_gap(entry, code, name)):
        raise _without_number(code, "")
    gaps, items = set(declared.gaps(entry, names)), []
    table = mdf_conversions.table(conversion)
    for code, name in names.items():
        place = np.searchsorted(codes, code)
        if code in gaps:
            numbers[place] = np.nan
            continue
        [number] = mdf_conversions.meanings(table and table.default, codes[place : place + 1])
        if not isinstance(number, bytes):
            [numbers[place]] = _finite(np.array([number]))
        elif scales and (code or not mdf_conversions.keeps_zero(conversion)):
            raise _without_number(code, name)
        if numbers[place].is_integer():
            items.append((name, int(numbers[place])))
    return numbers[places], items


def _finite(numbers: NDArray[Any]) -> NDArray[np.float64]:
    if not np.isfinite(numbers).all():
        raise Refused("has a value that is not finite")
    return numbers.astype("<f8")


def _without_number(code: float, name: str) -> Refused:
    return Refused(
        f"its code {code} lies outside the range that is scaled, so it has no value; if it means no sample, "
        f"add named_gaps = [{quoted(name or code)}] to the table"
    )
