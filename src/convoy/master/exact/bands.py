"""Takes the place of `proof` in a run whose inputs have bands.

A span's accepted inputs and its scouts' signals are checked here, against the bands as the scenario defines
them around those signals. The real units then take just those inputs, and must give just those signals. So
each input of a saved row lies in its band around the real rows, whatever has picked its value.
"""

from bisect import bisect_right
from functools import cache

import numpy as np
from numpy.typing import NDArray

from convoy.master.exact.marks import Marks
from convoy.master.exact.sheet import Sheet
from convoy.scenario.model.plan import Plan
from convoy.scenario.model.within import CHANGE_ROWS, LOCKSTEP_STEPS
from convoy.within.relaxation import Accepted, Cells, Extents, moved_limits, widened_extents

Values = NDArray[np.float64]


class Bands:
    """Raises the coupled groups' marks, span by span. They take no step that no span has accepted."""

    def __init__(self, plan: Plan, groups: list[Marks], sheet: Sheet) -> None:
        assert plan.coupled
        self._coupled, self._sheet = plan.coupled, sheet
        self.groups = groups[: plan.coupled.groups]
        self.step = LOCKSTEP_STEPS  # the last that the proven spans have a row for
        self.extents: Extents | None = None  # up to there
        self.failing: int | None = None  # the group that must fail in the next step
        self.error: str | None = None  # of the run, which takes no step after these spans
        self._unreleased: list[Accepted] = []
        self._ends = [-1, 0, LOCKSTEP_STEPS]  # the steps after which a span is known to begin
        for marks in self.groups:
            marks.outer_limit = self.step

    def signals(self, last_step: int, count: int) -> Cells:
        """Their rows up to this one: so many, or all."""
        first = max(last_step + 1 - count, 0)
        count, parts = last_step + 1 - first, []
        for marks in self.groups:
            rows = np.frombuffer(self._sheet.rows[marks.index].get(first, count), np.uint64)
            parts.append(rows.reshape(count, -1)[:, np.frombuffer(marks.signal_cells, np.int32)])
        return np.hstack(parts)

    def check(self, span: Accepted) -> Extents:
        """Gives the extents at its end. An input outside its band is a bug, and raises AssertionError."""
        assert span.first_step == self.step + 1 and self.failing is None
        self._put(span)
        steps = len(span.signals)  # a step that fails gives no row
        signals = self.signals(span.last_step, steps + CHANGE_ROWS)
        width = cache(lambda place: self._width(signals, place)[-steps - 1 : -1])
        places = {(signal.group, signal.cell): at for at, signal in enumerate(self._coupled.signals)}
        moved = moved_limits(self._coupled, span.first_step, steps)
        for index, (columns, cells) in self._coupled.banded_by_group().items():
            group = self.groups[index].group
            exact = np.frombuffer(self._sheet.exact_inputs(index, span.first_step, steps), np.float64)
            exact = exact.reshape(steps, len(group.sources))[:, cells]
            given = span.inputs[:steps, columns].view(np.float64)
            read = [places[group.sources[cell].producer, group.sources[cell].cell] for cell in cells]
            widths = np.column_stack([width(place) for place in read])
            limits = (moved.get(place, [self._coupled.limits[place]]) for place in columns)
            low, high = np.stack(np.broadcast_arrays(*limits)).T
            with np.errstate(all="ignore"):
                passes = ((given < low) & (exact >= low)) | ((given > high) & (exact <= high))
                is_near = (abs(given - exact) <= widths) & (exact != np.rint(exact))
                fits = (given == exact) | (is_near & ~passes & ~np.isnan(low))
            stride = group.spec.units[0].stride
            if not fits[-span.first_step % stride :: stride].all():
                raise AssertionError(f"an input of {group.spec.units[0].name} lies outside its band")
        return widened_extents(self.extents, signals)

    def _width(self, signals: Cells, place: int) -> Values:
        """For each row: how far an input may lie from this signal in the step after it.

        One signal's rows stay in the processor's cache, and those of all together would not.
        """
        within, values = self._coupled.within, signals[:, place].view(np.float64)
        values = np.where(np.isfinite(values), values, np.nan)
        low, high = (np.inf, -np.inf) if self.extents is None else self.extents[:, place]
        low, high = np.fmin(np.fmin.accumulate(values), low), np.fmax(np.fmax.accumulate(values), high)
        nominal = self._coupled.signals[place].nominal
        with np.errstate(all="ignore"):
            sizes = np.fmax(np.fmax(high - low, 0.001 * np.fmax(high, -low)), 0.01 * nominal)
            squares = np.nan_to_num(np.diff(values, prepend=values[:1]) ** 2)
            changes = np.sqrt(_running_sums(squares, CHANGE_ROWS - 1) / CHANGE_ROWS)
            widths: Values = np.fmax(within.share * sizes, within.change_share * changes)
        return widths

    def _put(self, span: Accepted) -> None:
        start = 0
        for marks in self.groups:
            known, end = max(marks.proven + 1 - span.first_step, 0), start + len(marks.signal_cells) // 4
            if len(new := span.signals[known:, start:end]):
                rows = self._sheet.rows[marks.index]
                rows.scatter(span.first_step + known, len(new), marks.signal_cells, new.tobytes())
            start = end
        held = self._sheet.accepted.end - span.first_step
        self._sheet.accepted.put(span.first_step, len(span.inputs), span.inputs.tobytes(), held)

    def prove(self, span: Accepted, extents: Extents) -> None:
        """Once a span that has passed `check` is in the log. A new master may begin in the middle of one."""
        self.step, self.extents, self.failing = span.last_step, extents, span.failing
        self.error = span.error
        self._ends += [span.first_step - 1, span.last_step]
        released = self.groups[0].stage.released
        self._unreleased = [*(each for each in self._unreleased if each.last_step > released), span]
        self.raise_marks()

    def whole_spans(self, step: int) -> int:
        """The last step up to this one that ends a span. A new master knows none before the stored step's."""
        return self._ends[bisect_right(self._ends, step) - 1]

    def raise_marks(self) -> None:
        """Also after a rewind, which forgets the scouts' signals."""
        for span in self._unreleased:
            self._put(span)
            for marks in self.groups:
                marks.proven = max(marks.proven, span.last_step)
                marks.outer_limit = span.last_step + (
                    span.failing is not None and marks.index <= span.failing
                )


def _running_sums(values: Values, count: int) -> Values:
    """Of each row and those before it, `count` in all. It subtracts nothing, so a spike leaves no trace."""
    sums, length, covered = np.zeros_like(values), 1, 0
    while length <= count:  # `values` has the sums of `length` rows
        if count & length:
            sums[covered:] += values[: max(len(values) - covered, 0)]
            covered += length
        values = np.concatenate([values[:length], values[length:] + values[:-length]])
        length *= 2
    return sums
