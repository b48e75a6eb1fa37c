# Runs at commit e58d9716, as src/convoy/client/tuning/errors.py.
"""How far one pilot lies from another. No I/O."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import Literal, NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from convoy.scenario.model.definition import Scenario
from convoy.scenario.model.interface import FLOATS
from convoy.scenario.model.plan import Plan
from convoy.scenario.resolve import checks
from convoy.scenario.resolve.checks import Watch
from convoy.wire.messages.status import RunStatus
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
    """An output's RMS over its range, a figure's change over its size, or 1 for another verdict.

    A check's is the change of its worst value over its size, or of its first breach over the run's length.
    """

    kind: Literal["output", "figure", "check", "verdict"]
    name: str
    signal: str
    share: float
    growth: float = 1.0  # by which that is expected to have grown at the run's end

    def of(self, tolerance: float) -> float:
        """Above 1 it is too large."""
        if self.kind == "verdict" or math.isnan(self.share):
            return math.inf if self.share else 0.0
        return self.share * self.growth / (tolerance * (FIGURE_SHARE if self.kind == "figure" else 1))


def percent(share: float) -> str:
    return f"{float(f'{100 * share:.2g}'):g}%"


def in_words(error: Error) -> str:
    if error.kind == "verdict":
        return f"the verdict of {error.name}"
    later = f" (heading for {percent(error.share * error.growth)})" * (error.growth > 1.05)
    return f"{'the check ' * (error.kind == 'check')}{error.name} by {percent(error.share)}{later}"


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
    return Extent(*(float(each.max(initial=0)) for each in _extents(values)))


def _extents(values: Values) -> tuple[Values, Values]:
    """Each element's range and size, by its finite values."""
    is_finite = np.isfinite(values)
    high = values.max(axis=0, where=is_finite, initial=-np.inf)
    low = values.min(axis=0, where=is_finite, initial=np.inf)
    return np.maximum(high - low, 0.0), np.maximum(np.maximum(high, -low), 0.0)


def length(rows: Mapping[str, Values]) -> int:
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
        ranges, sizes = _extents(before)
        ranges = np.maximum(ranges, least_range * sizes)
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
    """A value of a signal may be near 0 by chance, so its size is at least that signal's range."""
    limits, figures = checks.resolve(plan, plan.rules)
    for old, new in zip(before.checks, after.checks, strict=True):
        signal = plan.rules.checks[old.name].signal or old.signal
        is_alike = (old.passed, old.worst is None) == (new.passed, new.worst is None)
        yield Error("verdict", old.name, signal, float(not is_alike))
        least_size = 0.0 if plan.rules.checks[old.name].minus else _range(plan, limits[old.name], rows)
        share = _change(old.worst, new.worst, least_size)
        if old.first_step is not None and new.first_step is not None:
            share = max(share, _change(old.first_step, new.first_step, length(rows)))
        if share:
            yield Error("check", old.name, signal, share)
    for was, now in zip(before.figures, after.figures, strict=True):
        figure, watch, least_size = plan.rules.figures[was.name], figures[was.name], 0.0
        if figure.take in ("min", "max", "final", "mean") and not figure.minus:
            least_size = abs((watch.conversion or (1.0, 0.0))[0]) * _range(plan, watch, rows)
        signal = figure.signal or figure.subject
        yield Error("figure", was.name, signal, _change(was.value, now.value, least_size))
        if was.limit and now.limit:
            yield Error("verdict", was.name, signal, float(was.limit.passed != now.limit.passed))


def of_remarks(before: RunStatus, after: RunStatus) -> Iterator[Error]:
    """What a report says of two whole runs, beside their checks and figures."""
    for unit in sorted(before.warnings.keys() ^ after.warnings.keys()):
        yield Error("verdict", f"whether {unit} warns", "", 1.0)
    if before.began_unsettled != after.began_unsettled:
        yield Error("verdict", "whether the initial values settle", "", 1.0)
    if before.stopped_by != after.stopped_by:
        yield Error("verdict", "what ends the run", "", 1.0)


def of_warned_time(before: tuple[Scenario, RunStatus], after: tuple[Scenario, RunStatus]) -> Iterator[Error]:
    """For how much more of a whole run a unit warns that did so untuned too. It counts as an output."""

    def share(unit: str, scenario: Scenario, run: RunStatus) -> float:
        own_step_s = scenario.units[unit].step_s or scenario.step_s
        return run.warnings[unit].steps * own_step_s / (max(run.steps, 1) * scenario.step_s)

    for unit in sorted(before[1].warnings.keys() & after[1].warnings.keys()):
        if (more := share(unit, *after) - share(unit, *before)) > 0:
            yield Error("output", f"the time for which {unit} warns", "", more)


def _change(was: float | None, now: float | None, least_size: float) -> float:
    if was == now:
        return 0.0
    if (
        was is None
        or now is None
        or math.isnan(now)
        or not 0 < (size := max(abs(was), least_size)) < math.inf
    ):
        return math.inf
    return abs(now - was) / size


def _range(plan: Plan, watch: Watch, rows: Mapping[str, Values]) -> float:
    """Of the narrowest element of a rule's signal, or 0 if that is no output."""
    cells = watch.probe.signal
    for column in () if watch.probe.expression else plan.columns:
        if 0 <= (first := cells.first - column.cell) < column.variable.cells and column.name in rows:
            return float(_extents(rows[column.name][:, first : first + cells.count])[0].min())
    return 0.0
