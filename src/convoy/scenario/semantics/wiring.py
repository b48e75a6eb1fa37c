"""What each input is given, worked out from a run's rows: which it reads, their mean, conversion and events.

`convoy reference` steps its models by this, and `results --inputs` reads the same wires. Masters
and hosts must not use it, as the reference is there to judge them.
"""

import math
import struct
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import nullcontext
from functools import reduce
from operator import add
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from convoy.scenario.model.interface import CELL_BYTES, FLOATS, Value, Variable
from convoy.scenario.model.plan import UNCONNECTED, Feed, Override, Plan, Source
from convoy.scenario.model.within import LOCKSTEP_STEPS
from convoy.scenario.semantics.table_sampling import table_rows

BLOCK_BYTES = 1 << 20

_FORMS = {"Float64": "<d", "Float32": "<f4x"}

Cells = NDArray[np.uint64]


class Wire(NamedTuple):
    """One cell of a connected input."""

    cell: int  # of a row: the saved row, then the tables' columns
    delay_steps: int
    sample_steps: int
    stride: int  # of its unit
    average: bool
    conversion: tuple[float, float] | None
    resolution: float | None
    output_type: str
    input_type: str
    map: dict[int, int]  # of cells
    overrides: list[Override]  # unless the input is a float, their values are cells
    start: int | None  # the cell that stands in for an output's, if it is not connected
    accepted: int | None  # if it has a band: the cell of each step's own row that has its value
    earlier: tuple["Wire", ...] = ()  # the terms before this one, if it ends a sum

    @property
    def is_plain(self) -> bool:
        """Whether the input gets its output's cell as it is."""
        changes = self.average, self.conversion, self.resolution, self.map, self.overrides, self.earlier
        return self.output_type == self.input_type and not any(changes)


def wires_of(feeds: Sequence[Feed], *where: Any) -> Iterator[Wire]:
    """One for each cell of an input, given its feeds. `where` is all the rest that `_wires` takes."""
    for *earlier, last in zip(*(_wires(feed, *where) for feed in feeds), strict=True):
        yield last._replace(earlier=tuple(earlier))


def _wires(
    feed: Feed,
    variable: Variable,
    encode: Callable[[Variable, Value, int], bytes],
    stride: int,
    sources: tuple[Source, ...],
    starts: list[int],
    own: int,
    accepted: Mapping[int, int],
) -> Iterator[Wire]:
    """One for each cell of a feed. `starts` has each producer's first cell, and `own` is its group's.

    `encode` gives a scalar's value as so many cells, and `accepted` is its group's `accepted_cells`.
    """
    value_cells = variable.cells // max(math.prod(variable.shape), 1)

    def cell_of(value: object, at: int) -> int:
        encoded = encode(replace(variable, shape=()), value, value_cells)
        return int(np.frombuffer(encoded, np.uint64)[at % value_cells])

    pairs = {old % 2**64: new % 2**64 for old, new in feed.map}
    for at in range(variable.cells):
        cell, kind, start = own + feed.cell + at, feed.cell_type or variable.type, None
        timing: Feed | Source = feed
        conversion, resolution = feed.conversion, feed.resolution
        if feed.cell == UNCONNECTED:
            cell, start = UNCONNECTED, cell_of(variable.start, at)
        elif not feed.inside:
            timing = source = sources[feed.cell + at]
            cell, kind = starts[source.producer] + source.cell, source.widened or kind
            if source.resolution:
                conversion, resolution = (source.factor, source.offset), source.resolution
        overrides = [
            each if variable.type in FLOATS else replace(each, value=cell_of(each.value, at))
            for each in feed.overrides
            if each.element == at // value_cells
        ]
        yield Wire(
            cell, timing.delay_steps, timing.sample_steps, stride, timing.average,
            conversion, resolution, kind, variable.type, pairs, overrides, start,
            accepted.get(feed.cell + at) if isinstance(timing, Source) else None,
        )  # fmt: skip


def accepted_cells(plan: Plan, group: int) -> dict[int, int]:
    """By the cell of its input row: where a saved row has the value that a banded input got."""
    banded = enumerate(plan.coupled.banded if plan.coupled else (), plan.row_cells - plan.banded_cells)
    return {cell: place for place, (index, cell) in banded if index == group}


def first_cells(plan: Plan) -> list[int]:
    """Where each group's outputs, and then each table's columns, begin in a row."""
    widths = [group.spec.output_cells for group in plan.groups] + [len(t.columns) for t in plan.tables]
    widths[len(plan.groups) - 1] += plan.banded_cells
    return [sum(widths[:index]) for index in range(len(widths))]


class Wiring:
    """Keeps the rows that a connection can still reach, and picks each step's inputs from them."""

    def __init__(self, plan: Plan, wires: list[Wire]) -> None:
        self._plan = plan
        self._cells = np.array([wire.cell for wire in wires], np.int64)
        self._accepted = np.array([wire.accepted or 0 for wire in wires], np.int64)  # never a row's first
        self._delays = np.array([wire.delay_steps for wire in wires], np.int64)
        self._samples = np.array([wire.sample_steps for wire in wires], np.int64)
        self._strides = np.array([wire.stride for wire in wires], np.int64)
        reaches = self._delays + self._samples + 2 * (self._strides - 1)
        self.depth = min(int(reaches.max(initial=1)), plan.steps + 1)  # of the rows kept
        self._width = plan.row_cells + sum(len(table.columns) for table in plan.tables)
        self._rows = memoryview(bytearray(max(self.depth * self._width, 1) * CELL_BYTES))
        self._flat: Cells = np.frombuffer(self._rows, np.uint64)
        self._changing = [(index, wire) for index, wire in enumerate(wires) if not wire.is_plain]
        self.block_steps = max(BLOCK_BYTES // (CELL_BYTES * max(self._width, len(wires), 1)), 1)

    def prepare(self, first_step: int, count: int) -> Iterator[tuple[NDArray[np.int64], bytes]]:
        """For each step: where its inputs lie, and its row of the tables."""
        steps = np.arange(first_step, first_step + count)[:, None]
        rows = np.where(self._delays > 0, np.maximum(steps - self._strides + 1 - self._delays, 0), steps)
        rows = rows // self._samples * self._samples
        places = rows % self.depth * self._width + self._cells
        if self._plan.coupled:
            is_accepted = (self._accepted > 0) & (steps > LOCKSTEP_STEPS)
            places = np.where(is_accepted, steps % self.depth * self._width + self._accepted, places)
        tables = [np.zeros((count, 0), np.uint64)]
        for table in self._plan.tables:
            values = table_rows(table, self._plan.step_s, first_step, count)
            tables.append(np.frombuffer(values, np.uint64).reshape(count, -1))
        return zip(places, map(bytes, np.hstack(tables)), strict=True)

    def store(self, step: int, row: bytes) -> None:
        start = step % self.depth * len(row)
        self._rows[start : start + len(row)] = row

    def inputs(self, step: int, places: NDArray[np.int64], only: slice | None = None) -> bytes:
        """Those of the units that take this step, or `only` these bytes. The rest mean nothing."""
        cells = self._flat[places]
        with np.errstate(all="ignore") if self._changing else nullcontext():
            for index, wire in self._changing:
                if step % wire.stride == 0 and (not only or only.start <= index * CELL_BYTES < only.stop):
                    cells[index] = self._changed(wire, step, int(places[index]))
        return cells.tobytes()

    def _changed(self, wire: Wire, step: int, place: int) -> int:
        """The cell that an input gets, from the row that has this place."""
        events = [each for each in wire.overrides if each.first_row <= step - wire.stride < each.end_row]
        if wire.input_type not in FLOATS:
            (cell,) = self._read(wire, step, place)
            return int(events[-1].value) if events else wire.map.get(cell, cell)
        terms = (self._term(each, step, place - wire.cell + each.cell) for each in (*wire.earlier, wire))
        value = reduce(add, terms)
        if wire.resolution:
            value = np.rint(value / wire.resolution) * wire.resolution + 0.0
        for event in events:
            value = value + event.value if event.adds else event.value
        if wire.input_type == "Float32":
            return int(np.float32(value).view(np.uint32))
        return int(np.float64(value).view(np.uint64))

    def _term(self, wire: Wire, step: int, place: int) -> float:
        """One output's value: widened, averaged and converted."""
        form, cells = _FORMS.get(wire.output_type, "<q"), self._read(wire, step, place)
        value = reduce(add, (struct.unpack(form, cell.to_bytes(CELL_BYTES, "little"))[0] for cell in cells))
        value /= len(cells)
        return float(wire.conversion[0] * value + wire.conversion[1] if wire.conversion else value)

    def _read(self, wire: Wire, step: int, place: int) -> list[int]:
        """The output's cells in the rows that this step reads, oldest first."""
        is_accepted = wire.accepted and step > LOCKSTEP_STEPS  # and so already a mean
        count = wire.stride if wire.average and step and not is_accepted else 1
        last = max(step - wire.stride + 1 - wire.delay_steps, 0) if wire.delay_steps else step
        places = (place - min(back, last) * self._width for back in reversed(range(count)))  # they wrap
        return [int(self._flat[each]) for each in places] if wire.start is None else [wire.start]
