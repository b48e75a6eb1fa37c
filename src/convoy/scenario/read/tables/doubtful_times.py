"""Times that may be a clock's ticks with rounding errors, and may as well be meant as they are written.

Singles that were shifted to 0 have the very numbers of a binary clock's stamps. Neither reading is chosen
here: a run whose rows depend on it is refused, until the table has `round_times`. See journal/bugs/2741.
"""

from collections.abc import Iterator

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
_TELLING = 0.25  # of a period: within more of a tick, a time is as likely to lie by chance
_ROUND_HZ = (1, 2, 4, 5, 10, 20, 25, 30, 40, 50, 60, 100, 120, 200, 250, 400, 500, 1000)
_COARSE_GRID_S = 2.0**-13  # of singles from 1,024 s on
_EVEN_ROWS = 48  # on a grid of 1,024 Hz, a clock of 1,000 Hz skips a place in every 42 rows
_MOST_DRIFT = 1 / 32  # of a period
_OTHER_HZ = (120, 400)  # these have the ticks of the round rates that 1,000 Hz lacks
_VIDEO_HZ = (59.94, 60 / 1.001)
_TERMS = 10  # that a sum may have taken for each row
_FINEST_S = 1e-15  # rounding to less changes nothing that a run could show


def read(
    times_s: _Floats, round_times_s: float | None, unit_s: float = 1.0
) -> tuple[_Floats, Rounding | None]:
    """The times to use, and any doubt about them that is left."""
    if round_times_s is None:
        meant_s = meant_times.meant(times_s)
        return meant_s, _doubt(times_s, np.unique(meant_s), unit_s)
    if round_times_s < _FINEST_S:
        return times_s, None
    ticks_s = np.rint(times_s / round_times_s) / (1 / round_times_s)  # 3 / 10 is 0.3, and 3 * 0.1 is not
    if len(far_s := times_s[np.abs(times_s - ticks_s) > _FARTHEST * round_times_s]):
        raise Refused(
            f"round_times: {far_s[0]} s lies about midway between two multiples of {round_times_s} s; "
            "give a finer period, or correct the file's times"
        )
    return ticks_s, None


def _doubt(rows_s: _Floats, meant_s: _Floats, unit_s: float) -> Rounding | None:
    """Unless the times themselves show that no clock's ticks could have been rounded to them."""
    written_s, repeats = np.unique(rows_s, return_counts=True)
    if len(written_s) < 2 or not np.abs(written_s).max() < 1e9:
        return None
    if (np.abs(meant_s - meant_s.round(3)) <= meant_times.harmless_s(meant_s)).all():
        return None
    slack_s = _printed_s(written_s, unit_s) + SEVEN_DIGITS * np.abs(written_s)
    grid_s = meant_times.binary_grid(written_s - written_s[0], slack_s + PRINTED_S)
    if grid_s > _COARSEST_GRID_S:  # shifted singles keep the grid of their old place
        grid_s = 0
    doubts = [*_drifts(meant_s, slack_s, grid_s)]
    is_merged = len(written_s) < MOST * len(rows_s) and (repeats[1:-1] != 2).any()  # or it is a staircase
    if is_merged and np.median(np.diff(written_s)) < 1.5 * grid_s:
        doubts.append(Rounding(grid_s, grid_s))  # a grid that is coarser than the period merges times
    elif _is_even(written_s, min(2 * slack_s.max(), grid_s / 8)):
        grid_s = 0
    doubts += [*_snug_fits(meant_s, slack_s, grid_s), *_near_fits(written_s, meant_s, slack_s, grid_s)]
    return Rounding(doubts[0].period_s, max(each.error_s for each in doubts)) if doubts else None


def _printed_s(times_s: _Floats, unit_s: float) -> _Floats:
    """How far printing may have moved each time: with four to six decimals, or with six digits."""
    numbers, printed_s = np.abs(times_s) / unit_s, np.full_like(times_s, PRINTED_S)
    for digit in 1e-4, 1e-5, 10 ** (np.floor(np.log10(numbers.clip(_FINEST_S))) - 5), 1e-6:
        if np.allclose(numbers, np.rint(numbers / digit) * digit, rtol=1e-14, atol=0):
            printed_s = np.maximum(printed_s, digit * unit_s / 2)
    return printed_s


def _drifts(times_s: _Floats, slack_s: _Floats, grid_s: float) -> Iterator[Rounding]:
    """The round period that a steady one just misses, as that of a running sum of singles does."""
    gaps_s, gap_slack_s = np.diff(times_s), slack_s[1:] + slack_s[:-1]
    term_error_s = grid_s + float(np.spacing(np.float32(np.abs(times_s).max())))
    for rate_hz in _ROUND_HZ:
        if len(gaps_s) < 2 or gaps_s.min() * rate_hz <= 0.5:
            continue
        counts = np.rint(gaps_s * rate_hz)
        periods_s, unsure_s = gaps_s / counts, gap_slack_s / counts
        most_s = min(term_error_s * (_TERMS if counts.min() == 1 else 1), _MOST_DRIFT / rate_hz)
        is_steady = np.abs(np.diff(periods_s)) <= unsure_s[1:] + unsure_s[:-1]
        is_telling = ((counts == 1) | (2 * gap_slack_s * rate_hz < _TELLING) & (np.ptp(counts) > 1))[1:]
        if (
            abs(periods_s.mean() - 1 / rate_hz) <= most_s + gap_slack_s.max() / counts.sum()
            and is_telling[:EARLIEST].mean() >= MOST
            and meant_times.mostly(is_steady[is_telling])
        ):
            if not _keeps_time(times_s, slack_s, rate_hz):
                yield Rounding(1 / rate_hz, float(np.abs(_off_s(times_s, rate_hz)).max()))
            return


def _keeps_time(times_s: _Floats, slack_s: _Floats, rate_hz: int) -> bool:
    """Whether they tick at this rate, at a binary one beside it, such as 102.4 Hz, or at a camera's."""
    binary_hz = [2.0 ** round(np.log2(rate_hz * each)) / each for each in (1, 10, 100)]
    first_s = abs(times_s[0])
    may_have_strayed = abs(_off_s(times_s, rate_hz)[0]) <= first_s * rate_hz * np.spacing(np.float32(first_s))
    start_s = np.rint(times_s[0] * rate_hz) / rate_hz if may_have_strayed else times_s[0]
    return any(
        meant_times.mostly(np.abs(_off_s(times_s - start_s, each)) <= slack_s + slack_s[0])
        for each in (rate_hz, *binary_hz, *_VIDEO_HZ)
    )


def _snug_fits(times_s: _Floats, slack_s: _Floats, grid_s: float) -> Iterator[Rounding]:
    """On a coarse grid every time is near some tick. Rounded ticks are all off within one place of it."""
    for rate_hz in _ROUND_HZ:
        if grid_s < _COARSE_GRID_S or grid_s * rate_hz > 1:
            return
        ticks, off_s = np.rint(times_s * rate_hz), _off_s(times_s, rate_hz)
        if (
            (grid_s * rate_hz < 0.5 or _is_own(ticks))
            and (off_s - slack_s).max() - (off_s + slack_s).min() <= grid_s
            and meant_times.is_alone(ticks).all()
        ):
            yield Rounding(1 / rate_hz, float(np.abs(off_s).max()))


def _near_fits(written_s: _Floats, meant_s: _Floats, slack_s: _Floats, grid_s: float) -> Iterator[Rounding]:
    """The clocks to whose ticks most times are as near as single precision would leave them."""
    start_s = abs(written_s[0]) * all(map(_may_be_single, written_s[:EARLIEST]))
    reach_s = slack_s + SEVEN_DIGITS * start_s + 2 * grid_s
    for rate_hz in _rates_hz(written_s):
        ticks, off_s = np.rint(meant_s * rate_hz), np.abs(_off_s(meant_s, rate_hz))
        fits, is_on = off_s <= reach_s, off_s <= meant_times.harmless_s(meant_s)
        if is_on.all():
            return
        is_own = _is_own(ticks)
        is_telling = (reach_s * rate_hz < _TELLING) | is_own
        is_off = ~is_on & meant_times.is_alone(ticks)
        if (
            (is_off & fits).any()
            and is_telling[:EARLIEST].mean() >= MOST
            and meant_times.mostly(fits[is_telling])
        ):
            is_near = off_s <= max(reach_s.max(), is_own * _JITTER / rate_hz)
            if not _is_jitter(written_s, is_on, is_off & is_near, fits):
                yield Rounding(1 / rate_hz, float(off_s[is_off & (off_s <= 2 * reach_s)].max()))
            return


def _off_s(times_s: _Floats, rate_hz: float) -> _Floats:
    return np.asarray(times_s - np.rint(times_s * rate_hz) / rate_hz)


def _is_own(ticks: _Floats) -> bool:
    return bool((np.diff(ticks) == 1).mean() >= MOST)


def _is_even(times_s: _Floats, slack_s: float) -> bool:
    """Rounding to a grid makes times uneven within a few rows, or leaves places of it out."""
    counts = _counts(times_s)
    uneven_s = np.abs(times_s - times_s[0] - counts * np.ptp(times_s) / max(counts[-1], 1)).max()
    skips = (np.diff(counts) > 1).sum()
    return len(times_s) >= max(EARLIEST, skips * _EVEN_ROWS) and bool(uneven_s <= slack_s)


def _counts(times_s: _Floats) -> _Floats:
    """How many of the usual period lie before each time. Rows may be missing."""
    periods_s = np.diff(times_s, prepend=times_s[0])
    middle_s = np.quantile(periods_s[1:], 0.5, method="lower")
    usual_s = periods_s[np.abs(periods_s - middle_s) <= middle_s / 4].mean()  # any one of them is rounded
    return np.asarray(np.rint(periods_s / max(usual_s, _FINEST_S)).cumsum())


def _rates_hz(times_s: _Floats) -> list[int]:
    """The round ones first, and then the rows' own."""
    own_hz = _counts(times_s)[-1] / np.ptp(times_s)
    usual = sorted({*meant_times.RATES_HZ, *_OTHER_HZ, round(float(f"{own_hz:.2g}"))})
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
