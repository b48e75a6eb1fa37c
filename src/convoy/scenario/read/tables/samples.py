"""From columns in which samples may be missing to a table, whatever kind of file they came from."""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from convoy.errors import Refused
from convoy.scenario.model import limits
from convoy.scenario.model.definition import Series, WrittenTimes
from convoy.scenario.read.tables.entry import TableEntry

_DROPOUT_SAMPLES = 10
_ROUNDING = 1e-5  # a gap from 0.1 s to 0.4 s is no longer than 0.3 s, nor one than its length in a message
_FINEST_S = 1e-15  # rounding to less changes nothing that a run could show
_FARTHEST = 0.45  # of a period: a clock that drifts onto the next multiple must pass this on its way


class Samples(NamedTuple):
    """One column. A missing sample is NaN."""

    times_s: NDArray[np.float64]
    values: NDArray[np.float64]
    unit: str | None
    items: tuple[tuple[str, int], ...] = ()  # the names of recorded states


def rounded(
    times_s: NDArray[np.float64], period_s: float | None, place: Callable[[int], str]
) -> NDArray[np.float64]:
    """Each time at the nearest multiple of the table's `round_times`. `place` says where a time is."""
    if period_s is None or period_s < _FINEST_S:
        return times_s
    ticks_s = np.rint(times_s / period_s) / (1 / period_s)  # 3 / 10 is 0.3, and 3 * 0.1 is not
    if len(far := np.flatnonzero(np.abs(times_s - ticks_s) > _FARTHEST * period_s)):
        raise Refused(
            f"{place(far[0])}: the time {times_s[far[0]]} s lies about midway between two multiples of "
            f"round_times = {period_s}; give a finer period, or correct the file's times"
        )
    return ticks_s


def has_long_gap(column: Samples) -> bool:
    """Whether more samples in succession are missing than a logger drops now and then, after the first."""
    present = np.flatnonzero(~np.isnan(column.values))
    return bool((np.diff(present, append=len(column.values)) > _DROPOUT_SAMPLES + 1).any())


def require_short_gaps(column: Samples, max_gap_s: float | None, place: Callable[[int], str]) -> None:
    """Of the samples that are missing between two others. `place` says where one is, by its index."""
    present = np.flatnonzero(~np.isnan(column.values))
    gaps = np.flatnonzero(np.diff(present) > 1)
    if not len(gaps):
        return
    spans_s = np.diff(column.times_s[present])[gaps]
    if max_gap_s is None or spans_s.max() > max_gap_s * (1 + _ROUNDING):
        raise Refused(
            f"{place(present[gaps[spans_s.argmax()]] + 1)}, which leaves {spans_s.max():g} s between two "
            f"samples; to bridge such gaps, give the table max_gap = {spans_s.max() or 1e-9:g}"
        )


def series(entry: TableEntry, columns: Mapping[str, Samples], *, ends_count: bool) -> Series:
    """Each column keeps its own times, so that none depends on which others are read.

    With `ends_count`, not even a held column lasts into the missing samples at its end.
    """
    present = [np.flatnonzero(~np.isnan(each.values)) for each in columns.values()]
    times = [each.times_s[kept] for each, kept in zip(columns.values(), present, strict=True)]
    values = [each.values[kept] for each, kept in zip(columns.values(), present, strict=True)]
    is_even = all(np.array_equal(each, times[0]) for each in times)
    all_times = times[0] if is_even else np.concatenate(times)
    all_values = np.column_stack(values) if is_even else np.concatenate(values)
    limits.require(all_times.size + all_values.size, limits.TABLE_CELLS, "numbers", "use fewer samples")
    return Series(
        tuple(columns),
        tuple(each.unit for each in columns.values()),
        all_times.tobytes(),
        all_values.tobytes(),
        entry.interpolation,
        entry.extend,
        lengths=() if is_even else tuple(map(len, times)),
        items=tuple(each.items for each in columns.values()),
        as_inputs=tuple(name for name, each in columns.items() if entry.units == "inputs" and not each.unit),
        empty_from_s={
            name: float(each.times_s[kept[-1] + 1])
            for (name, each), kept in zip(columns.items(), present, strict=True)
            if ends_count and kept[-1] + 1 < len(each.times_s)
        },
        written=WrittenTimes(entry.file.name) if entry.round_times is None else None,
    )
