"""Reading an input table from the channels of an MDF file."""

from pathlib import Path
from typing import Any, Literal

import numpy as np
from asammdf import MDF
from numpy.typing import NDArray

from convoy.errors import Refused
from convoy.scenario import headings, limits, measures
from convoy.scenario.definition import Series, at
from convoy.scenario.wording import printable, quoted, suggestion

_TIME_SYNC = 1  # an MDF 4 master channel may also count an angle, a distance or an index


def read(
    path: Path, columns: tuple[str, ...], interpolation: Literal["linear", "hold"], extend: bool
) -> Series:
    """The channels over all the times at which any of them has a sample."""
    with at(str(path)):
        try:
            with path.open("rb") as file, MDF(file) as mdf:
                signals = [_signal(mdf, name) for name in columns]
        except Refused:
            raise
        except OSError as error:
            raise Refused(f"cannot be read: {error.strerror or error}") from None
        except Exception as error:  # the library has no one kind of error for a damaged file
            raise Refused(f"cannot be read as MDF: {printable(str(error))}") from None
        times_s = signals[0].timestamps
        if not all(np.array_equal(each.timestamps, times_s) for each in signals):
            times_s = np.unique(np.concatenate([each.timestamps for each in signals]))
            if not extend:  # the table then covers only what every channel does
                times_s = times_s[times_s >= max(each.timestamps[0] for each in signals)]
            if not extend and interpolation == "linear":
                times_s = times_s[times_s <= min(each.timestamps[-1] for each in signals)]
            if not len(times_s):
                raise Refused(
                    "the connected channels share no span of time; add extend = true to hold their ends"
                )
        limits.require(len(times_s) * (len(columns) + 1), limits.TABLE_CELLS, "numbers", "use fewer samples")
        values = np.column_stack([_sampled(each, times_s, interpolation) for each in signals]).astype("<f8")
    units = tuple(measures.bare(each.unit.strip()) or None for each in signals)
    return Series(
        columns, units, times_s.astype("<f8").tobytes(), values.tobytes(), interpolation, extend, columns
    )


def _signal(mdf: Any, name: str) -> Any:
    places = mdf.channels_db.get(name, ())
    if not places:
        raise Refused(f"has no channel {quoted(name)}{suggestion(name, mdf.channels_db)}")
    with at(f"channel {quoted(name)}"):
        if len(places) > 1:
            raise Refused(f"lies in {len(places)} channel groups; save a file with only one of them")
        group, index = places[0]
        limits.require(mdf.groups[group].channel_group.cycles_nr, limits.TABLE_CELLS, "samples")
        master = mdf.groups[group].channels[mdf.masters_db[group]] if group in mdf.masters_db else None
        if master is None or getattr(master, "sync_type", _TIME_SYNC) != _TIME_SYNC:
            raise Refused("is not recorded over time")
        unit = measures.bare(mdf.get_channel_unit(group=group, index=mdf.masters_db[group])) or "s"
        if not (time_unit := measures.spelled_as(unit, headings.SECONDS)):
            raise Refused(f"its times are in {quoted(unit)}, which is no unit of time")
        [raw] = mdf.select([(name, group, index)], raw=True, validate=True)
        signal = raw.physical(ignore_value2text_conversions=True)
        if np.array_equal(signal.samples, raw.samples):
            signal.samples = raw.samples  # whole numbers that have names stay whole
        if signal.samples.ndim != 1 or signal.samples.dtype.kind not in "biuf" or not len(signal.samples):
            raise Refused("holds no plain numbers")
        signal.timestamps = signal.timestamps * measures.COMMON[time_unit].factor
        if not np.isfinite(signal.samples).all() or not (np.diff(signal.timestamps) >= 0).all():
            raise Refused("has a value that is not finite, or times that go back")
        return signal


def _sampled(signal: Any, times_s: NDArray[np.float64], interpolation: str) -> Any:
    """Between its own samples, a channel of whole numbers keeps its last value."""
    if np.array_equal(signal.timestamps, times_s):
        return signal.samples
    if interpolation == "linear" and signal.samples.dtype.kind == "f":
        return np.interp(times_s, signal.timestamps, signal.samples)
    return signal.samples[np.maximum(np.searchsorted(signal.timestamps, times_s, side="right") - 1, 0)]
