"""Times that may be a clock's ticks with rounding errors, and may as well be meant as they are written.

Singles that were shifted to 0 have the very numbers of a binary clock's stamps. Neither reading is chosen
here: a run whose rows depend on it is refused, until the table has `round_times`. See journal/bugs/2741.
"""

import numpy as np
from numpy.typing import NDArray

from convoy.errors import Refused
from convoy.scenario.model.definition import Rounding
from convoy.scenario.read.tables import meant_times
from convoy.scenario.read.tables.meant_times import EARLIEST, MOST, PRINTED_S, SEVEN_DIGITS

_Floats = NDArray[np.float64]
_Flags = NDArray[np.bool_]

_COARSEST_GRID_S = 2.0**-7  # of singles that count the seconds of a day
_FARTHEST = 0.45  # of a period: a clock that drifts onto the next tick must pass this
_JITTER = 0.1  # of a period: a time that is further off may be an event
_TYPED = 8  # fewer times than this may have been typed with all their digits
_COARSE_GRID_S = 2.0**-13  # of singles from 1,024 s on
_ROUND_HZ = (1, 2, 4, 5, 10, 20, 25, 40, 50, 100, 200, 250, 400, 500, 1000)
_CHANCE = 1e-6
_SUMMED_GRIDS = 16  # a period of fewer is that of a binary rate, such as 102.4 Hz
_FINEST_S = 1e-15  # rounding to less changes nothing that a run could show


def read(
    times_s: _Floats, round_times_s: float | None, unit_s: float = 1.0
) -> tuple[_Floats, Rounding | None]:
    """The times to use, and any doubt about them that is left."""
    if round_times_s is None:
        meant_s = meant_times.meant(times_s)
        return meant_s, _doubt(np.unique(times_s), np.unique(meant_s), unit_s)
    if round_times_s < _FINEST_S:
        return times_s, None
    ticks_s = np.rint(times_s / round_times_s) / (1 / round_times_s)  # 3 / 10 is 0.3, and 3 * 0.1 is not
    if len(far_s := times_s[np.abs(times_s - ticks_s) > _FARTHEST * round_times_s]):
        raise Refused(
            f"round_times: {far_s[0]} s lies about midway between two multiples of {round_times_s} s; "
            "give a finer period, or correct the file's times"
        )
    return ticks_s, None


def _doubt(written_s: _Floats, meant_s: _Floats, unit_s: float) -> Rounding | None:
    """If most times are as near to some clock's ticks as single precision would leave them."""
    if len(written_s) < 2 or not np.abs(written_s).max() < 1e9:
        return None
    harmless_s = meant_times.harmless_s(meant_s)
    if (np.abs(meant_s - meant_s.round(3)) <= harmless_s).all():
        return None
    printed_s = _printed_s(written_s, unit_s)
    slack_s = printed_s + PRINTED_S + SEVEN_DIGITS * np.abs(written_s)
    grid_s = meant_times.binary_grid(written_s - written_s[0], slack_s)
    grid_s *= grid_s <= _COARSEST_GRID_S  # shifted singles keep the grid of their old place
    sure_grid_s = grid_s * (grid_s > 4 * slack_s[:EARLIEST].mean())  # any times fit a finer one
    if doubt := _coarse_doubt(meant_s, sure_grid_s, slack_s):
        return doubt
    start_s = abs(written_s[0]) * all(map(_may_be_single, written_s[:EARLIEST]))
    reach_s = SEVEN_DIGITS * (np.abs(written_s) + start_s) + printed_s
    reach_s += 0 if _is_even(written_s, min(2 * slack_s.max(), grid_s / 8)) else 2 * grid_s
    drift_s = _drift_s(written_s, sure_grid_s)
    for rate_hz in _rates_hz(written_s):
        ticks = np.rint(meant_s * rate_hz)
        off_s = np.abs(meant_s - ticks / rate_hz)
        is_own = (np.diff(ticks) == 1).mean() >= MOST
        fits, is_on = off_s <= reach_s + drift_s * is_own, off_s <= harmless_s
        is_telling = (reach_s * rate_hz < 0.25) | is_own
        if is_on.all():
            break
        is_off = ~is_on & meant_times.is_alone(ticks)
        if (
            (is_off & fits).any()
            and is_telling[:EARLIEST].mean() >= MOST
            and meant_times.mostly(fits[is_telling])
        ):
            is_near = off_s <= max(reach_s.max(), is_own * _JITTER / rate_hz)
            if _is_jitter(written_s, is_on, is_off & is_near, fits):
                break
            return Rounding(1 / rate_hz, float(off_s[is_off & fits].max()))
    return None


def _printed_s(times_s: _Floats, unit_s: float) -> _Floats:
    """How far printing may have moved each time: with four to six decimals, or with six digits."""
    numbers, printed_s = np.abs(times_s) / unit_s, np.full_like(times_s, PRINTED_S)
    if (np.abs(times_s - times_s.round(3)) > PRINTED_S).sum() >= _TYPED:
        for digit in 1e-4, 1e-5, 10 ** (np.floor(np.log10(numbers.clip(_FINEST_S))) - 5), 1e-6:
            if np.allclose(numbers, np.rint(numbers / digit) * digit, rtol=1e-14, atol=0):
                printed_s = np.maximum(printed_s, digit * unit_s / 2)
    return printed_s


def _coarse_doubt(times_s: _Floats, grid_s: float, slack_s: _Floats) -> Rounding | None:
    """On a coarse grid every time is near some tick. Many that are all as near as can be are no chance."""
    if grid_s < _COARSE_GRID_S or 1 not in np.diff(np.unique(np.rint(np.diff(times_s) / grid_s))):
        return None  # rounding would have made some periods one place longer than others
    for rate_hz in _ROUND_HZ:
        if ((grid_s + 2 * slack_s) * rate_hz).clip(max=1).prod() > _CHANCE:
            break
        ticks = np.rint(times_s * rate_hz)
        off_s = times_s - ticks / rate_hz
        if (off_s - slack_s).max() - (off_s + slack_s).min() <= grid_s and meant_times.is_alone(ticks).all():
            return Rounding(1 / rate_hz, float(np.abs(off_s).max()))
    return None


def _is_even(times_s: _Floats, slack_s: float) -> bool:
    """Rounding to a grid makes times uneven within a few rows."""
    counts = _counts(times_s)
    uneven_s = np.abs(times_s - times_s[0] - counts * np.ptp(times_s) / max(counts[-1], 1)).max()
    return len(times_s) >= EARLIEST and bool(uneven_s <= slack_s)


def _counts(times_s: _Floats) -> _Floats:
    """How many of the usual period lie before each time. Rows may be missing."""
    periods_s = np.diff(times_s, prepend=times_s[0])
    middle_s = np.quantile(periods_s[1:], 0.5, method="lower")
    usual_s = periods_s[np.abs(periods_s - middle_s) <= middle_s / 4].mean()  # any one of them is rounded
    return np.asarray(np.rint(periods_s / max(usual_s, _FINEST_S)).cumsum())


def _drift_s(times_s: _Floats, grid_s: float) -> _Floats:
    """How far a running sum of singles may have strayed by each time, if these may be a part of one.

    If it was shifted, each of its terms was rounded to `grid_s`.
    """
    periods_s, slack_s = np.diff(times_s), SEVEN_DIGITS * np.abs(times_s) + PRINTED_S
    is_steady = np.abs(np.diff(periods_s)) <= 4 * slack_s[2:]
    may_be_sum = is_steady.all() and all(map(_may_be_single, times_s[-EARLIEST:]))
    drift_s = may_be_sum * 2.0**-25 * times_s**2 / max(periods_s.mean(), _FINEST_S)
    if meant_times.mostly(is_steady) and _SUMMED_GRIDS * grid_s <= periods_s.min():
        drift_s += np.arange(len(times_s)) * grid_s
    return np.asarray(drift_s)


def _rates_hz(times_s: _Floats) -> list[int]:
    """The round ones first, and then the rows' own."""
    own_hz = _counts(times_s)[-1] / np.ptp(times_s)
    usual = sorted({*meant_times.RATES_HZ, round(float(f"{own_hz:.2g}"))})
    return [each for each in dict.fromkeys([*usual, round(own_hz)]) if each]


def _is_jitter(times_s: _Floats, is_on: _Flags, misses: _Flags, fits: _Flags) -> bool:
    """Whether most times are exact, and one among them misses by more, or with more digits, than a single."""
    among = misses[: len(is_on) - is_on[::-1].argmax()]
    return bool(is_on.mean() >= MOST) and any(
        not fits[place] or not _may_be_single(times_s[place]) for place in np.flatnonzero(among)
    )


def _may_be_single(time_s: float) -> bool:
    is_short = abs(float(f"{time_s:.8g}") - time_s) <= 1e-14 * abs(time_s)
    return is_short or any(
        abs(float(np.float32(time_s / unit_s)) * unit_s - time_s)
        <= max(PRINTED_S * unit_s, 5e-9 * abs(time_s))
        for unit_s in (1.0, 1e-3)
    )
