"""A check or a figure as a fold over consecutive stretches of rows."""

import math
from collections.abc import Callable
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from convoy.scenario.resolve.checks import Number, Watch

Values = NDArray[Any]
"""One line an element of the signal, and one column a row."""


class Summary(Struct, array_like=True, gc=False):
    """All that most rules need to know of a stretch of a signal. A tie goes to the earlier step.

    An expression can give a NaN. The first is then both the lowest and the highest value.
    """

    rows: int
    low: Number
    low_step: int
    high: Number
    high_step: int
    first: Number  # these four are of the first element
    last: Number
    total: float
    squares: float

    def then(self, later: "Summary") -> "Summary":
        is_first_nan = math.isnan(later.low) and not math.isnan(self.low)
        lower = later if later.low < self.low or is_first_nan else self
        higher = later if later.high > self.high or is_first_nan else self
        return Summary(
            self.rows + later.rows, lower.low, lower.low_step, higher.high, higher.high_step,
            self.first, later.last, self.total + later.total, self.squares + later.squares,
        )  # fmt: skip


def summarise(first_step: int, values: Values) -> Summary:
    line = values[0]
    lows, highs = (line, line) if len(values) == 1 else (values.min(axis=0), values.max(axis=0))
    low, high, reals = int(lows.argmin()), int(highs.argmax()), line.astype(np.float64, copy=False)
    return Summary(
        len(line), lows.item(low), first_step + low, highs.item(high), first_step + high,
        line.item(0), line.item(-1), float(reals.sum()), float(np.square(reals).sum()),
    )  # fmt: skip


class Tally(Struct, array_like=True):
    """How far one rule has got."""

    next_step: int = 0
    seen: Summary | None = None  # of the rows in its span
    outside_rows: int = 0  # one after another, up to the last that it has seen
    first_step: int | None = None  # of the first stay outside that is too long

    def take(self, watch: Watch, summary: Summary, read: Callable[[], Values]) -> None:
        """The stretch from `next_step` on. Its rows are read only if its summary leaves a doubt."""
        base, end = self.next_step, self.next_step + summary.rows
        first, stop = max(base, watch.first_step), min(end, watch.last_step + 1)

        def values() -> Values:
            return read()[:, first - base : stop - base]

        if first < stop:
            summary = summary if (first, stop) == (base, end) else summarise(first, values())
            if self.first_step is None:
                self._look_outside(watch, first, summary, values)
            self.seen = self.seen.then(summary) if self.seen else summary
        self.next_step = end

    def _look_outside(self, watch: Watch, step: int, summary: Summary, values: Callable[[], Values]) -> None:
        low, high = limits_of(watch)
        if low <= summary.low and summary.high <= high:
            self.outside_rows = 0
            return
        all_outside = summary.high < low or summary.low > high
        inside = np.empty(0, np.intp) if all_outside else np.flatnonzero(within(values(), watch))
        edges = np.concatenate([[-1 - self.outside_rows], inside, [summary.rows]])
        stays = np.diff(edges) - 1
        self.outside_rows = int(stays[-1])
        if (too_long := stays > watch.allowed_steps).any():
            self.first_step = step + int(edges[too_long.argmax()]) + 1

    def worst(self, watch: Watch) -> tuple[Number, int] | tuple[None, None]:
        """The value that lies furthest out, or nearest a limit, and its step."""
        if (seen := self.seen) is None:
            return None, None
        if watch.low is None or (watch.high is not None and seen.high - watch.high >= watch.low - seen.low):
            return seen.high, seen.high_step
        return seen.low, seen.low_step

    def figure(self, watch: Watch, step_s: float) -> Number | None:
        value: Number
        if (seen := self.seen) is None:
            return None
        match watch.take:
            case "min":
                value = seen.low
            case "max":
                value = seen.high
            case "final":
                value = seen.last
            case "mean":
                value = seen.total / seen.rows
            case "rms":
                value = math.sqrt(seen.squares / seen.rows)
            case "integral":  # by the trapezoidal rule
                value = (seen.total - (seen.first + seen.last) / 2) * step_s
            case _ if math.isnan(seen.low) and seen.low_step == self.first_step:
                value = math.nan
            case _ if self.first_step is not None:
                value = self.first_step * step_s
            case _:
                return None
        return watch.conversion[0] * value + watch.conversion[1] if watch.conversion else value


def limits_of(watch: Watch) -> tuple[Number, Number]:
    low, high = watch.bounds
    return -math.inf if low is None else low, math.inf if high is None else high


def within(values: Values, watch: Watch) -> NDArray[np.bool_]:
    """For each column, whether all its values are."""
    low, high = limits_of(watch)
    if values.dtype.kind != "f":  # numpy would compare them as doubles
        low, high = math.ceil(max(low, -(2**64))), math.floor(min(high, 2**64))
    return np.asarray(((values >= low) & (values <= high)).all(axis=0))


class Envelope(Struct, array_like=True):
    """The least and the greatest value of every few rows, for a plot."""

    stride: int
    next_step: int = 0
    low: list[float] = []
    high: list[float] = []

    def take(self, first_step: int, values: Values) -> None:
        """Takes what follows on from the rows that it has, if the stretch holds any of that."""
        step, end = self.next_step, first_step + values.shape[1]
        if not first_step <= step < end:
            return
        values = values[:, step - first_step :]
        values = np.where(np.isnan(values), np.inf, values)
        cuts = np.maximum(np.arange(-(step % self.stride), end - step, self.stride), 0)
        low = np.minimum.reduceat(values.min(axis=0), cuts).tolist()
        high = np.maximum.reduceat(values.max(axis=0), cuts).tolist()
        if step % self.stride:
            low[0], high[0] = min(low[0], self.low.pop()), max(high[0], self.high.pop())
        self.low += low
        self.high += high
        self.next_step = end
