"""The times that a table's author meant, where single precision or a running sum has spoilt them.

A time just after its step would feed the row before. Text does not say what type its numbers had, so the
times themselves must show it. Nothing here depends on a run's step. See journal/bugs/2012.
"""

import numpy as np
from numpy.typing import NDArray

_Floats = NDArray[np.float64]

_SINGLE = 2.0**-22  # relative: a few roundings
_SEVEN_DIGITS = 6e-7  # relative
_PRINTED_S = 6e-7  # six decimals are off by less, and so are doubles that were counted from a Unix time
_SUMMED = 1e-9  # relative: ten million additions of doubles
_COARSEST_SHIFTED_S = 2.0**-11  # of singles up to 8,192 s
_HARMLESS_S = 1e-12
_UNITS_S = (1.0, 1e-3, 1e-6, 60.0, 3600.0)  # in which a file may hold its singles
_RATES_HZ = (1, 10, 100, 1_000, 10_000, 100_000)
_FINE_HZ = 1_000
_NO_CHANCE = 8  # nobody types so many times that each just miss a round one, by different amounts
_EARLIEST = 32
_NARROW = 1e-3  # of a tick: few of a solver's events lie so near one
_MOST = 0.75  # the others may be a solver's events


def meant(times_s: _Floats) -> _Floats:
    """Equal times stay equal, and different ones stay apart and in order."""
    if not len(times_s) or not np.abs(times_s).max() < 1e12:
        return times_s
    distinct, places = np.unique(times_s, return_inverse=True)
    if (ticks := _exact_ticks(distinct)) is not None:
        return _with_decimal_period(distinct, ticks)[places]
    distinct = _without_drift(distinct)
    decimals = _as_decimals(distinct)
    found = distinct if decimals is None else decimals
    early = distinct[:_EARLIEST]  # singles that were shifted keep the grid of their old place
    grid_s = _binary_grid(early, _PRINTED_S * (len(early) == _EARLIEST))
    shifted_s = 2 * grid_s * (grid_s <= _COARSEST_SHIFTED_S)
    own_hz = round(1 / max(np.median(np.diff(found[:_EARLIEST])), _HARMLESS_S)) if len(found) > 1 else 0
    for rate_hz in sorted({*_RATES_HZ, own_hz} - {0}):
        is_fine = rate_hz >= _FINE_HZ
        is_computed = bool((np.abs(found - found.round(9)) > _harmless_s(found)).any())
        found = _on_ticks(found, rate_hz, _SUMMED * np.abs(found), is_fine and is_computed)
        # A task that waits for a binary clock is never early.
        is_two_sided = bool((early < np.rint(early * rate_hz) / rate_hz - _HARMLESS_S).any())
        reach_s = _SINGLE * (np.abs(found) + abs(found[0])) + _PRINTED_S + shifted_s * is_two_sided
        found = _on_ticks(found, rate_hz, reach_s, is_fine and decimals is not None)
        if (found == np.rint(found * rate_hz) / rate_hz).all():
            break  # a finer clock could only move them off these ticks
    return found[places] if (np.diff(found) > 0).all() else times_s


def narrowly_missed(times_s: _Floats) -> dict[int, float]:
    """By place: the tick that a time follows as closely as rounding would, though most times are on ticks."""
    for rate_hz in _RATES_HZ if np.abs(times_s).max() < 1e12 else ():
        ticks_s = np.rint(times_s * rate_hz) / rate_hz
        late_s, harmless_s = times_s - ticks_s, _harmless_s(times_s)
        reach_s = np.minimum(_SINGLE * np.abs(times_s) + _PRINTED_S, _NARROW / rate_hz)
        is_on = np.abs(late_s) <= harmless_s
        misses = (late_s > harmless_s) & (late_s <= reach_s)
        if is_on.mean() >= _MOST and misses.any():
            misses &= ~np.isin(ticks_s, ticks_s[is_on])  # 10 and 10.000001 make a jump
            return {int(place): float(ticks_s[place]) for place in np.flatnonzero(misses)}
    return {}


def _harmless_s(times_s: _Floats) -> _Floats:
    """As much as `k * 0.1` is off by, which sampling allows for."""
    return np.asarray(4 * np.spacing(np.abs(times_s))).clip(min=_HARMLESS_S)


def _exact_ticks(times_s: _Floats) -> _Floats | None:
    """If many times keep one period, however odd, as well as doubles can. Rows may be missing."""
    if len(times_s) < _NO_CHANCE:
        return None
    since_s = times_s - times_s[0]
    ticks = np.rint(since_s / max(np.diff(times_s).min(), _HARMLESS_S))
    off_s = np.abs(since_s - ticks * since_s[-1] / max(ticks[-1], 1))
    return ticks if off_s.max() <= _harmless_s(times_s).max() else None


def _with_decimal_period(times_s: _Floats, ticks: _Floats) -> _Floats:
    """An exact clock stays, unless its period is a single. Its start may be one too, or so many periods."""
    start_s, count = times_s[:1], max(ticks[-1], 1)
    single_s = ((times_s[-1:] - start_s) / count).astype(np.float32).astype(np.float64)
    harmless_s, period_s = _harmless_s(times_s).max(), _as_decimals(single_s, _UNITS_S[:1])
    if period_s is None:
        return times_s
    as_single_s, as_decimal_s = (abs(start_s + count * each - times_s[-1]) for each in (single_s, period_s))
    if not as_single_s <= 4 * np.spacing(np.abs(times_s).max()) < as_decimal_s:
        return times_s
    if abs(start_s - (earlier := np.rint(start_s / single_s)) * single_s) <= harmless_s:
        start_s = earlier * period_s
    elif (decimal_s := _as_decimals(start_s, _UNITS_S[:1])) is not None:
        start_s = decimal_s
    return np.asarray(start_s + ticks * period_s)


def _without_drift(times_s: _Floats) -> _Floats:
    """A clock that adds its period in single precision is soon off by whole rows. That can be repeated."""
    if len(times_s) < _NO_CHANCE:
        return times_s
    terms = np.full(len(times_s), times_s[1] - times_s[0], np.float32)
    terms[0] = times_s[0]
    even = float(terms[0]) + np.arange(len(terms)) * float(terms[1])
    reach_s = _SEVEN_DIGITS * np.abs(times_s) + _PRINTED_S
    is_sum = (np.abs(times_s - terms.cumsum()) <= reach_s).all() and (np.abs(times_s - even) > reach_s).any()
    return even.astype(np.float32).astype(np.float64) if is_sum else times_s


def _as_decimals(times_s: _Floats, units_s: tuple[float, ...] = _UNITS_S) -> _Floats | None:
    """If all are singles, and some were rounded to be: the shortest decimals that round to those."""
    for unit_s in units_s:
        singles = (times_s / unit_s).astype(np.float32)
        if np.allclose(singles, times_s / unit_s, rtol=1e-14, atol=0):  # a workbook keeps 15 digits
            fractions = singles[singles % 1 != 0]
            short = fractions[fractions.view(np.uint32) % 16 == 0]  # as the early ticks of 1,024 Hz are
            if _binary_grid(fractions) < max(_binary_grid(short), 2.0**-16):
                return singles.astype(bytes).astype(np.float64) * unit_s
            break
    return None


def _binary_grid(numbers: NDArray[np.floating], slack: float = 0.0) -> float:
    """The largest power of two, up to 1, that divides them all but for `slack`. It is 0 if that is tiny."""
    for grid in (2.0**-bits for bits in range(24)):
        if (np.abs(numbers - np.rint(numbers / grid) * grid) <= slack * (grid > 2 * slack)).all():
            return grid
    return 0.0


def _on_ticks(times_s: _Floats, rate_hz: int, reach_s: _Floats, is_rounded: bool) -> _Floats:
    """Moves the times within reach of a clock's ticks onto them, if the column shows that it had that clock.

    Unless it `is_rounded` for sure, many times must be off by about the reach. A logger's jitter is no
    rounding: it is as large in the earliest rows, where the reach is small.
    """
    ticks_s = np.rint(times_s * rate_hz) / rate_hz
    off_s = np.abs(times_s - ticks_s)
    fits, is_telling = off_s <= reach_s, reach_s * rate_hz < 0.25
    if any(each.sum() < _MOST * len(each) for each in (fits[is_telling], fits[is_telling][:_EARLIEST])):
        return times_s
    is_apart = np.diff(ticks_s, prepend=-np.inf, append=np.inf) > 0  # 10 and 10.000001 make a jump
    moves = fits & is_apart[:-1] & is_apart[1:]
    signs = moves & (off_s > _harmless_s(times_s))
    if not is_rounded:
        signs &= off_s > reach_s / 1000
        if min(signs.sum(), is_telling.sum()) < _NO_CHANCE or np.allclose(
            (times_s - ticks_s)[signs], (times_s - ticks_s)[signs][0], rtol=0.01, atol=0
        ):
            return times_s
    return np.where(moves, ticks_s, times_s) if signs.any() else times_s
