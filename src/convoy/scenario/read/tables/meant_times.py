"""The times that a table's author meant, where single precision or a running sum has spoilt them.

A time just after its step would feed the row before. Text does not say what type its numbers had, so the
times themselves must show it. Nothing here depends on a run's step. See journal/bugs/2012.
"""

import numpy as np
from numpy.typing import NDArray

_Floats = NDArray[np.float64]

_SINGLE = 2.0**-22  # relative: a few roundings
SEVEN_DIGITS = 6e-7  # relative
_FIFTEEN_DIGITS = 1e-14  # relative: a workbook keeps no more
PRINTED_S = 6e-7  # six decimals are off by less, and so are doubles that were counted from a Unix time
_DATED_S = 6.4e-7  # a little over the spacing of a workbook's dates, and so over `PRINTED_S` too
_SUMMED = 1e-9  # relative: ten million additions of doubles
_HARMLESS_S = 1e-12
_UNITS_S = (1.0, 1e-3, 1e-6, 60.0, 3600.0)  # in which a file may hold its singles
RATES_HZ = (1, 10, 100, 1_000, 10_000, 100_000)
_FINE_HZ = 1_000
_NO_CHANCE = 8  # nobody types so many times that each just miss a round one, by different amounts
EARLIEST = 32
MOST = 0.75  # the others may be a solver's events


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
    own_hz = round(1 / max(np.median(np.diff(found[:EARLIEST])), _HARMLESS_S)) if len(found) > 1 else 0
    for rate_hz in sorted({*RATES_HZ, own_hz} - {0}):
        is_fine = rate_hz >= _FINE_HZ
        is_computed = bool((np.abs(found - found.round(9)) > harmless_s(found)).any())
        found = _on_ticks(found, rate_hz, _SUMMED * np.abs(found), is_fine and is_computed)
        reach_s = np.full_like(found, _DATED_S)
        if decimals is not None or _are_printed_ticks(distinct, rate_hz):
            reach_s += _SINGLE * (np.abs(found) + abs(found[0]))
        found = _on_ticks(found, rate_hz, reach_s, is_fine and decimals is not None)
        if (found == np.rint(found * rate_hz) / rate_hz).all():
            break  # a finer clock could only move them off these ticks
    return found[places] if (np.diff(found) > 0).all() else times_s


def mostly(flags: NDArray[np.bool_]) -> bool:
    """Whether most are set, among the earliest too."""
    return all(each.sum() >= MOST * len(each) for each in (flags, flags[:EARLIEST]))


def is_alone(ticks: _Floats) -> NDArray[np.bool_]:
    """Times that share their nearest tick are no rounding of it: 10 and 10.000001 make a jump."""
    is_apart = np.diff(ticks, prepend=-np.inf, append=np.inf) > 0
    return is_apart[:-1] & is_apart[1:]


def _are_printed_ticks(times_s: _Floats, rate_hz: int) -> bool:
    """Whether each is its tick as a single, with six decimals or nine digits."""
    singles = (np.rint(times_s * rate_hz) / rate_hz).astype(np.float32)
    return np.allclose(singles, times_s, rtol=0, atol=PRINTED_S) or np.allclose(singles, times_s, 5e-9, 0)


def harmless_s(times_s: _Floats) -> _Floats:
    """As much as `k * 0.1` is off by, which sampling allows for."""
    return np.asarray(4 * np.spacing(np.abs(times_s))).clip(min=_HARMLESS_S)


def _exact_ticks(times_s: _Floats) -> _Floats | None:
    """If many times keep one period, however odd, as well as doubles can. Rows may be missing."""
    if len(times_s) < _NO_CHANCE:
        return None
    since_s = times_s - times_s[0]
    ticks = np.rint(since_s / max(np.diff(times_s).min(), _HARMLESS_S))
    off_s = np.abs(since_s - ticks * since_s[-1] / max(ticks[-1], 1))
    return ticks if off_s.max() <= max(_FIFTEEN_DIGITS * np.abs(times_s).max(), _HARMLESS_S) else None


def _with_decimal_period(times_s: _Floats, ticks: _Floats) -> _Floats:
    """An exact clock stays, unless its period is a single. Its start may be one too, or so many periods."""
    start_s, count = times_s[:1], max(ticks[-1], 1)
    single_s = ((times_s[-1:] - start_s) / count).astype(np.float32).astype(np.float64)
    slack_s, period_s = harmless_s(times_s).max(), _as_decimals(single_s, _UNITS_S[:1])
    if period_s is None:
        return times_s
    as_single_s, as_decimal_s = (abs(start_s + count * each - times_s[-1]) for each in (single_s, period_s))
    if not as_single_s <= _FIFTEEN_DIGITS * np.abs(times_s).max() < as_decimal_s:
        return times_s
    if abs(start_s - (earlier := np.rint(start_s / single_s)) * single_s) <= slack_s:
        start_s = earlier * period_s
    elif (decimal_s := _as_decimals(start_s, _UNITS_S[:1])) is not None:
        start_s = decimal_s
    return np.asarray(start_s + ticks * period_s)


def _without_drift(times_s: _Floats) -> _Floats:
    """A clock that adds its period in single precision is soon off by whole rows. That can be repeated.

    Only the sum's first rows show the period, as later ones have rounded it.
    """
    if len(times_s) < _NO_CHANCE or abs(times_s[0]) > 1.5 * (times_s[1] - times_s[0]):
        return times_s
    terms = np.full(len(times_s), times_s[1] - times_s[0], np.float32)
    terms[0] = times_s[0]
    even = float(terms[0]) + np.arange(len(terms)) * float(terms[1])
    reach_s = SEVEN_DIGITS * np.abs(times_s) + PRINTED_S
    is_sum = (np.abs(times_s - terms.cumsum()) <= reach_s).all() and (np.abs(times_s - even) > reach_s).any()
    return even.astype(np.float32).astype(np.float64) if is_sum else times_s


def _as_decimals(times_s: _Floats, units_s: tuple[float, ...] = _UNITS_S) -> _Floats | None:
    """If all are singles, and some were rounded to be: the shortest decimals that round to those."""
    for unit_s in units_s:
        singles = (times_s / unit_s).astype(np.float32)
        if np.allclose(singles, times_s / unit_s, rtol=_FIFTEEN_DIGITS, atol=0):
            fractions = singles[singles % 1 != 0]
            short = fractions[fractions.view(np.uint32) % 16 == 0]  # as the early ticks of 1,024 Hz are
            if binary_grid(fractions) < max(binary_grid(short), 2.0**-16):
                return singles.astype(bytes).astype(np.float64) * unit_s
            break
    return None


def binary_grid(numbers: NDArray[np.floating], slack: _Floats | float = 0.0) -> float:
    """The largest power of two, up to 1, that divides them all but for `slack`. It is 0 if that is tiny."""
    for grid in (2.0**-bits for bits in range(24)):
        if (np.abs(numbers - np.rint(numbers / grid) * grid) <= slack).all():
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
    if not mostly(fits[is_telling]):
        return times_s
    moves = fits & is_alone(ticks_s)
    signs = moves & (off_s > harmless_s(times_s))
    if not is_rounded:
        signs &= off_s > reach_s / 1000
        if min(signs.sum(), is_telling.sum()) < _NO_CHANCE or np.allclose(
            (times_s - ticks_s)[signs], (times_s - ticks_s)[signs][0], rtol=0.01, atol=0
        ):
            return times_s
    return np.where(moves, ticks_s, times_s) if signs.any() else times_s
