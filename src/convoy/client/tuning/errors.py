"""How far one pilot lies from another. No I/O."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import Literal, NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from convoy.scenario.model.interface import FLOATS
from convoy.scenario.model.plan import Plan
from convoy.scenario.resolve import checks
from convoy.wire.messages.verdicts import Judgement

FIGURE_SHARE = 0.1  # of the tolerance
END = "the run's end"  # a figure's name
# Of an output's size. Early in a run, a temperature may not have moved by more than its solver's noise.
LEAST_RANGE, LEAST_EARLY_RANGE = 1e-9, 1e-3

Values = NDArray[np.float64]
"""One line a row, and one column an element. A text is its checksum."""

Rows = dict[str, Values]
"""By output."""


class Error(Struct, frozen=True):
    """An output's RMS over its range, a figure's change over its size, or 1 for another verdict."""

    kind: Literal["output", "figure", "verdict"]
    name: str
    signal: str
    share: float
    growth: float = 1.0  # by which that is expected to have grown at the run's end

    def of(self, tolerance: float) -> float:
        """Above 1 it is too large."""
        if self.kind == "verdict":
            return math.inf if self.share else 0.0
        return self.share * self.growth / (tolerance * (FIGURE_SHARE if self.kind == "figure" else 1))


def percent(share: float) -> str:
    return f"{float(f'{100 * share:.2g}'):g}%"


def in_words(error: Error) -> str:
    if error.kind == "verdict":
        return f"the verdict of {error.name}"
    later = f" (heading for {percent(error.share * error.growth)})" * (error.growth > 1.05)
    return f"{error.name} by {percent(error.share)}{later}"


def beyond(
    found: Iterable[Error], tolerance: float, limit: float, excused: Iterable[tuple[float, Error]]
) -> list[Error]:
    """Those above `limit` times what they are allowed, and above the `excused` multiples of other errors."""
    limits = defaultdict[tuple[str, str], float](lambda: limit)
    for times, each in excused:
        limits[each.kind, each.name] = max(limits[each.kind, each.name], times * each.of(tolerance))
    return [each for each in found if each.of(tolerance) > limits[each.kind, each.name]]


class Extent(NamedTuple):
    """Of an output's widest element."""

    range: float
    size: float


def extent(values: Values) -> Extent:
    finite = np.where(np.isfinite(values), values, 0.0)
    return Extent(float(np.ptp(finite, axis=0).max(initial=0)), float(np.abs(finite).max(initial=0)))


def length(rows: Rows) -> int:
    return min(map(len, rows.values()), default=0)


def spliced(first: Rows, then: Rows) -> Rows:
    """All the rows of the first, and the later ones of the other."""
    if length(then) <= length(first):
        return first
    return {name: np.vstack([values, then[name][len(values) :]]) for name, values in first.items()}


def distance(before: Values, after: Values, least_range: float = LEAST_RANGE) -> float:
    """The RMS of the rows that both have, over the range of all of `before`, in the worst element."""
    count = min(len(before), len(after))
    with np.errstate(all="ignore"):
        apart = np.where(before[:count] == after[:count], 0.0, after[:count] - before[:count])
        finite = np.where(np.isfinite(before), before, 0.0)
        ranges = np.maximum(np.ptp(finite, axis=0), least_range * np.abs(finite).max(axis=0))
        rms = np.sqrt(np.square(apart).mean(axis=0))
        return float(np.where(rms == 0, 0.0, rms / ranges).max(initial=0))


def without_worst_spell(before: Values, after: Values) -> Values:
    """One late switch of a whole number is chance, and counts for much only in a short stretch."""
    before, after = before[: len(after)], after[: len(before)]
    squares = np.square(after - before).sum(axis=1)
    spells = np.cumsum(squares == 0)
    return np.where((spells == np.bincount(spells, squares, 1).argmax())[:, None], before, after)


def of_outputs(
    before: Rows, after: Rows, types: Mapping[str, str], end_rows: int = 0, least_range: float = LEAST_RANGE
) -> Iterator[Error]:
    """Of the outputs that have `types`. A text that differs is off by its whole range.

    If the run goes on to `end_rows`, a floating-point output's error is taken to keep growing as it has in
    both of the last two doublings of the time, but no faster than the time, as a drift does.
    """
    count = min(length(before), length(after))
    for name, kind in types.items() if count else ():
        if kind in ("String", "Binary"):
            share = math.sqrt((before[name][:count] != after[name][:count]).any(axis=1).mean())
        else:
            share = distance(before[name], after[name], least_range)
        growth = 1.0
        if kind in FLOATS and 0 < share < math.inf and 3 < count < end_rows:
            shares = (distance(before[name][: count // n], after[name], LEAST_EARLY_RANGE) for n in (4, 2, 1))
            doubling = min(b / a if 0 < a < math.inf else 1.0 for a, b in itertools.pairwise(shares))
            growth = (end_rows / count) ** math.log2(min(max(doubling, 1.0), 2.0))
        yield Error("output", name, name, share, growth)


def of_rules(plan: Plan, before: Judgement, after: Judgement, rows: Mapping[str, Values]) -> Iterator[Error]:
    """A figure that is a value of a signal may be near 0 by chance, so that signal's range counts too."""
    for old, new in zip(before.checks, after.checks, strict=True):
        yield Error("verdict", old.name, plan.rules.checks[old.name].signal, float(old.passed != new.passed))
    watches = checks.resolve(plan, plan.rules)[1]
    for was, now in zip(before.figures, after.figures, strict=True):
        figure, share = plan.rules.figures[was.name], 0.0 if was.value == now.value else math.inf
        if share and was.value is not None and now.value is not None:
            size, column = abs(was.value), checks.column_name(figure.signal, rows)
            if figure.take in ("min", "max", "final", "mean") and not figure.minus and column in rows:
                factor = (watches[was.name].conversion or (1.0, 0.0))[0]
                size = max(size, abs(factor) * extent(rows[column]).range)
            share = abs(now.value - was.value) / size if size else math.inf
        yield Error("figure", was.name, figure.signal, share)
