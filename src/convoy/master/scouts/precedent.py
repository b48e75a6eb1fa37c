"""An earlier run's rows, as a loop's first guesses. They serve for as long as the proven rows equal them."""

from array import array
from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from convoy.master.exact.marks import Stage
from convoy.master.exact.sheet import Sheet
from convoy.master.scouts.layout import named_inputs
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import Plan, Source
from convoy.scenario.model.schedule import Schedule

_FIRST_STEPS, _FIRST_BYTES, _AHEAD_WINDOWS = 2048, 1 << 20, 3  # how far it reads ahead

_Way = tuple[str, str, str, int, Source]  # from a supplier to another's input and element, and how it is read


def _inputs(plan: Plan, suppliers: set[str]) -> Iterator[tuple[_Way, tuple[int, int]]]:
    """Those of these suppliers that read another group: each with that group and its cell."""
    for group in (group for group in plan.groups if group.supplier in suppliers):
        for source, (name, element) in zip(group.sources, named_inputs(group), strict=True):
            if source.producer < len(plan.groups):
                producer, how = plan.groups[source.producer].supplier, replace(source, producer=0, cell=0)
                yield (producer, group.supplier, name, element, how), (source.producer, source.cell)


class Precedent:
    """One loop's. The broker adds rows while it `wants_rows`."""

    def __init__(self, stage: Stage, plan: Plan, sheet: Sheet) -> None:
        self.is_over = self.is_read = False  # the latter: no more rows will come
        self.is_in_use, self.reused_steps = False, 0  # the former: the window's guesses come from it
        self._plan, self._sheet, self._groups = plan, sheet, stage.groups
        self._signals = [
            (marks.index, cell) for marks in stage.groups for cell in array("i", marks.signal_cells)
        ]
        self._cells = np.empty(0, np.intp)  # of its signals, in the earlier run's saved rows
        self._first_step, self._rows = stage.released + 1, np.empty((0, len(self._signals)), np.uint64)
        self._schedules: set[Schedule] = set()  # by which the earlier run's units read those
        row_bytes = len(self._signals) * CELL_BYTES
        self._ahead_steps = self._least_ahead_steps = min(_FIRST_STEPS, _FIRST_BYTES // max(row_bytes, 1))

    @property
    def end_step(self) -> int:
        """The last that it has a row for."""
        return self._first_step + len(self._rows) - 1

    @property
    def usable_step(self) -> int:
        """The last up to which the earlier run's real units have read, even if it has no further row."""
        return min((each.rows(max(self.end_step, 0))[-1] for each in self._schedules), default=0)

    @property
    def wants_rows(self) -> bool:
        is_short = self.usable_step + 1 - self._first_step < self._ahead_steps
        return not self.is_read and is_short and self.end_step < self._plan.steps

    def begin(self, earlier: Plan) -> None:
        """A scout may see only what its supplier gave or was given then: a rival may have had its place."""
        starts = np.cumsum([0, *(group.spec.output_cells for group in earlier.groups)])
        suppliers = {marks.group.supplier for marks in self._groups}
        then, places = dict(_inputs(earlier, suppliers)), {signal: set[int]() for signal in self._signals}
        for key, signal in _inputs(self._plan, suppliers):
            if signal in places:
                places[signal].add(starts[then[key][0]] + then[key][1] if key in then else -1)
                self._schedules.add(key[-1].schedule)
        cells = [places[signal].pop() if len(places[signal]) == 1 else -1 for signal in self._signals]
        self._cells = np.array(cells, np.intp)
        if -1 in cells or earlier.step_s != self._plan.step_s:
            self.end()

    def add(self, first_step: int, saved_rows: NDArray[np.uint64]) -> None:
        if not self.is_over:
            self._rows = np.concatenate(
                [self._rows, saved_rows[self.end_step + 1 - first_step :, self._cells]]
            )

    def end(self) -> None:
        self.is_over, self.is_read, self._rows = True, True, self._rows[:0].copy()

    def after(self, front: int, window_steps: int) -> bytes:
        """The signals' rows after the loop's last proven step, if that is as it was then."""
        if front >= self._first_step:
            if front <= self.end_step and self._rows[front - self._first_step].tobytes() != self._proven(
                front
            ):
                self.end()
            elif self.is_in_use and not self.is_over:
                self.reused_steps += front + 1 - self._first_step
            self._first_step, self._rows = front + 1, self._rows[front + 1 - self._first_step :]
        self._ahead_steps = max(_AHEAD_WINDOWS * window_steps, self._least_ahead_steps)
        steps = max(min(window_steps, self.usable_step - front), 0)
        rows = self._rows[:steps].tobytes() if self._first_step == front + 1 else b""
        self.is_in_use = bool(rows)
        return rows

    def _proven(self, step: int) -> bytes:
        rows = {marks.index: self._sheet.rows[marks.index].get(step, 1) for marks in self._groups}
        return b"".join(
            rows[group][cell * CELL_BYTES : (cell + 1) * CELL_BYTES] for group, cell in self._signals
        )
