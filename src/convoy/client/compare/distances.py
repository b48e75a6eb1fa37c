"""How far each signal of one result lies from another's, read as two streams."""

import itertools
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
import pyarrow as pa
from msgspec import Struct
from numpy.typing import NDArray

from convoy.client.compare.tolerances import Tolerance
from convoy.client.results import columns
from convoy.client.results.result import Result
from convoy.scenario.model import elements, limits
from convoy.scenario.model.interface import Variable

Values = NDArray[Any]
"""One line a row, and one column an element."""

_PIECES_A_BATCH = 2
_SPEEDING_UP = 2  # how much faster than at its end a late signal is taken to go on


class Element(Struct):
    """The first element of an array that differs in a row."""

    name: str
    before: Any
    after: Any


class Peak(Struct):
    """Where a signal first differs by its largest distance."""

    name: str  # of the signal, or of the array's element
    step: int
    time_s: float


class Difference(Struct):
    """Where one signal first differs, and by how much at most."""

    signal: str
    step: int
    time_s: float
    before: Any
    after: Any
    rows: int = 0  # that differ
    largest: float | None = None  # None for text
    moved: float = 0.0  # that distance, less any leeway in time, over the signal's greatest size
    rows_outside: int = 0  # of its tolerance; without one, all that differ
    step_outside: int | None = None  # the first of them
    unit: str | None = None
    element: Element | None = None  # if it is an array
    peak: Peak | None = None  # None for text


def differences(old: Result, new: Result, tolerances: Mapping[str, Tolerance | None]) -> list[Difference]:
    """For those of the named signals whose bits differ, the earliest first. Steps are the old run's."""
    rows = min(len(old.steps), len(new.steps))
    reach = min(max((each.steps for each in tolerances.values() if each), default=0), len(old.steps))
    limits.require(reach * len(old.columns), limits.HISTORY_CELLS // 4, "values within the time tolerance")
    piece_rows = max(min(old.batch_rows, new.batch_rows) // _PIECES_A_BATCH, reach, 1)
    variables = {column.name: column.variable for column in old.columns}
    signals = [_Signal(name, variables[name], each, old) for name, each in tolerances.items()]
    streams = (_with_neighbours(_pieces(result, piece_rows), reach) for result in (old, new))
    for first, (before, lead), (after, _) in zip(range(0, rows, piece_rows), *streams, strict=False):
        own = slice(lead, lead + min(piece_rows, rows - first))
        is_end = first - lead + len(after) == len(new.steps)
        for signal in signals:
            signal.take(first, own, _joined(before, signal.name), _joined(after, signal.name), is_end)
    return sorted(filter(None, (signal.difference() for signal in signals)), key=lambda each: each.step)


def _pieces(result: Result, piece_rows: int) -> Iterator[pa.RecordBatch]:
    return map(result.record_batch, result.cells(piece_rows), itertools.count(0, piece_rows))


def _joined(rows: pa.Table, name: str) -> pa.Array:
    column = rows.column(name)
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()


def _with_neighbours(pieces: Iterator[pa.RecordBatch], reach: int) -> Iterator[tuple[pa.Table, int]]:
    """Each piece with up to `reach` rows on either side, and how many of those come before it."""
    earlier: list[pa.RecordBatch] = []
    for piece, following in itertools.pairwise(itertools.chain(pieces, [None])):
        assert piece is not None
        later = [following[:reach]] if reach and following is not None else []
        yield pa.Table.from_batches([*earlier, piece, *later]), sum(map(len, earlier))
        earlier = [piece[-reach:]] if reach else []


class _Signal:
    """One signal's difference so far, as its rows stream past."""

    def __init__(self, name: str, variable: Variable, tolerance: Tolerance | None, old: Result) -> None:
        self.name = name
        self._variable = variable
        self._is_text = variable.type in ("String", "Binary")
        self._tolerance = tolerance
        self._steps, self._step_s = old.steps, old.plan.step_s
        self._found: Difference | None = None
        self._size = self._distance = 0.0

    def take(self, first_row: int, own: slice, old: pa.Array, new: pa.Array, is_end: bool) -> None:
        """The `own` rows of both are compared, and the others are their neighbours in time."""
        if not len(columns.flat(new)):
            return
        old_values, new_values = _values(old, new)
        before, after = old_values[own], new_values[own]
        self._size = max(self._size, _greatest_size(before), _greatest_size(after))
        unequal = before.view(f"u{before.itemsize}") != after.view(f"u{after.itemsize}")
        if not unequal.any():
            return
        if self._found is None:
            row, element = divmod(int(unequal.argmax()), unequal.shape[1])
            values = old[own.start + row].as_py(), new[own.start + row].as_py()
            self._found = self._first(self._steps[first_row + row], element, *values)
        found, outside = self._found, unequal.any(axis=1)
        found.rows += int(outside.sum())
        apart = _distance(before, after)
        if not self._is_text and (found.largest is None or apart.max() > found.largest):
            row, element = divmod(int((apart if apart.any() else unequal).argmax()), apart.shape[1])
            found.largest, step = float(apart[row, element]), self._steps[first_row + row]
            found.peak = Peak(self._named(element), step, step * self._step_s)
        if (tolerance := self._tolerance) is not None:
            if is_end and tolerance.steps and not (self._is_text or self._variable.items):
                new_values = _continued(new_values, old_values[-1], tolerance.steps)
            apart, outside = self._outside(tolerance, own, old_values, new_values, apart)
        self._distance = max(
            self._distance, np.inf if self._is_text and outside.any() else float(apart.max())
        )
        if count := int(outside.sum()):
            found.rows_outside += count
            if found.step_outside is None:
                found.step_outside = self._steps[first_row + int(outside.argmax())]

    def _first(self, step: int, element: int, before: Any, after: Any) -> Difference:
        found = Difference(self.name, step, step * self._step_s, before, after, unit=self._variable.unit)
        if self._variable.shape:
            found.element = Element(self._named(element), before[element], after[element])
        return found

    def _named(self, element: int) -> str:
        if not (shape := self._variable.shape):
            return self.name
        return elements.named(self.name, tuple(int(each) + 1 for each in np.unravel_index(element, shape)))

    def _outside(
        self, tolerance: Tolerance, own: slice, old: Values, new: Values, apart: NDArray[np.float64]
    ) -> tuple[NDArray[np.float64], NDArray[np.bool_]]:
        """What is left of the distances after the leeway in time, and the rows in which that is too much.

        Each run's values are looked for in the other, so a pulse that has gone counts like a new one.
        """
        ways = [(apart, old[own])]  # each with the earlier values, of which a share is allowed
        if steps := min(tolerance.steps, max(len(old), len(new))):
            # A name, unlike a quantity, does not pass through the values between two others.
            nearest = _same_nearby if self._is_text or self._variable.items else _nearest_nearby
            in_old, in_new = (
                nearest(old, own.start, new[own], steps),
                nearest(new, own.start, old[own], steps),
            )
            ways = [(_distance(in_old, new[own]), in_old), (_distance(old[own], in_new), old[own])]
        beyond = [left > 0 if self._is_text else _beyond(left, before, tolerance) for left, before in ways]
        return np.maximum(ways[0][0], ways[-1][0]), np.asarray((beyond[0] | beyond[-1]).any(axis=1))

    def difference(self) -> Difference | None:
        if self._found and self._distance:
            self._found.moved = 1.0 if self._distance == np.inf else self._distance / self._size
        return self._found


def _values(old: pa.Array, new: pa.Array) -> tuple[Values, Values]:
    """Equal texts become equal numbers."""
    a, b = columns.flat(old), columns.flat(new)
    if columns.is_text(a):
        codes = columns.numbers(pa.concat_arrays([a, b]).dictionary_encode().indices)
        return codes[: len(a)].reshape(len(old), -1), codes[len(a) :].reshape(len(new), -1)
    return columns.numbers(a).reshape(len(old), -1), columns.numbers(b).reshape(len(new), -1)


def _continued(values: Values, goal: Values, steps: int) -> Values:
    """With one more row, as what is late has none left in which to reach the earlier run's last value.

    It holds that value only where the last `steps` show a pace that leads there. A jump may never come.
    """
    last = values[-steps - 1 :]
    pace = _distance(last.max(axis=0), last.min(axis=0))
    if len(moves := _distance(last[1:], last[:-1])) > 1:
        # A jump that is over is no pace, so a move counts only as far as another comes near it.
        with np.errstate(invalid="ignore"):
            pace -= np.maximum(moves[:-1].max(axis=0) - _SPEEDING_UP * np.sort(moves, axis=0)[-2], 0)
    reach = _SPEEDING_UP * pace
    return np.vstack([values, np.where(_distance(goal, last[-1]) <= reach, goal, last[-1])])


def _greatest_size(values: Values) -> float:
    size = max(-float(values.min()), float(values.max()))
    return size if size < np.inf else float(np.abs(values[np.isfinite(values)]).max(initial=0))


def _distance(a: Values, b: Values) -> NDArray[np.float64]:
    """Whole numbers are subtracted as such, so that neighbours above 2^53 stay apart."""
    if a.dtype.kind != "f":
        return (np.maximum(a, b).astype(np.uint64) - np.minimum(a, b).astype(np.uint64)).astype(np.float64)
    with np.errstate(over="ignore", invalid="ignore"):
        return np.where(a == b, 0.0, np.abs(np.subtract(a, b, dtype=np.float64)))


def _beyond(apart: NDArray[np.float64], before: Values, tolerance: Tolerance) -> NDArray[np.bool_]:
    with np.errstate(over="ignore", invalid="ignore"):
        allowed = tolerance.absolute + tolerance.relative * np.abs(before.astype(np.float64))
    beyond: NDArray[np.bool_] = (apart > allowed) | (apart == np.inf)
    return beyond


def _nearest_nearby(around: Values, lead: int, after: Values, steps: int) -> Values:
    """For each row, the nearest value that `around` takes or passes within so many steps."""
    low = high = np.pad(around, ((steps, steps), (0, 0)), mode="edge")
    width = 1  # of the windows whose extremes `low` and `high` hold; it doubles each time
    while shift := min(width, 2 * steps + 1 - width):
        low, high = np.minimum(low[:-shift], low[shift:]), np.maximum(high[:-shift], high[shift:])
        width += shift
    rows = slice(lead, lead + len(after))
    return np.clip(after, low[rows], high[rows])


def _same_nearby(around: Values, lead: int, after: Values, steps: int) -> Values:
    """For each row, its own value if `around` has that within so many steps, or else the one opposite."""
    rows, element = np.arange(len(around))[:, np.newaxis], np.arange(around.shape[1])
    _, codes = np.unique(np.concatenate([around, after]), return_inverse=True)
    codes = codes.reshape(-1, around.shape[1])
    # Each value of each element gets a stretch of one axis, in which its rows lie in order.
    stretch = len(around) + steps + 1
    opposite = slice(lead, lead + len(after))
    places = np.sort((codes[: len(around)] * around.shape[1] + element) * stretch + rows, axis=None)
    wanted = (codes[len(around) :] * around.shape[1] + element) * stretch + rows[opposite]
    nearby = np.searchsorted(places, wanted - steps) < np.searchsorted(places, wanted + steps, side="right")
    return np.where(nearby, after, around[opposite])
