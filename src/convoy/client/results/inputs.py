"""The columns of `results --inputs`. Each is worked out again from the saved rows."""

import struct
from collections.abc import Callable, Iterable, Iterator
from functools import reduce
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import asdict
from numpy.typing import NDArray

from convoy.client.results.columns import Cells
from convoy.errors import Refused
from convoy.scenario.model import elements, sized_variables
from convoy.scenario.model.interface import CELL_BYTES, FLOATS, Interface, Value, Variable
from convoy.scenario.model.plan import UNCONNECTED, Column, Plan, UnitSpec
from convoy.scenario.model.within import LOCKSTEP_STEPS
from convoy.scenario.semantics.wiring import Wire, Wiring, accepted_cells, first_cells, wires_of
from convoy.text import listed

Steps = NDArray[np.int64]


class Inputs:
    """A run's connected inputs. Their cells follow the saved row's and the tables'."""

    def __init__(self, plan: Plan, interface_of: Callable[[str, UnitSpec], Interface]) -> None:
        """`interface_of` takes a supplier and its unit, for a plan that does not describe its inputs."""
        self._plan, self._wires = plan, list[Wire]()
        starts, columns = first_cells(plan), list[Column]()
        stated = {c.target: each for c, each in zip(plan.connections, plan.stated.inlets, strict=False)}
        first = plan.row_cells + sum(len(table.columns) for table in plan.tables)
        for index, group in enumerate(plan.groups):
            places = starts, starts[index], accepted_cells(plan, index)
            for unit in group.spec.units:
                if not (inputs := [feeds for feeds in unit.inputs() if feeds[0].cell != UNCONNECTED]):
                    continue
                offered = {} if stated else _inlets(interface_of(group.supplier, unit), unit)
                for feeds in inputs:
                    name = elements.named(feeds[0].variable, feeds[0].index)
                    if stated:
                        variable = Variable(name, **asdict(stated[f"{unit.name}.{name}"]))
                    else:
                        variable = elements.part(offered[feeds[0].variable], feeds[0].index).variable
                    columns.append(Column(unit.name, variable, first + len(self._wires)))
                    self._wires += wires_of(feeds, variable, _encode, unit.stride, group.sources, *places)
        self.columns = tuple(sorted(columns, key=lambda column: plan.units.index(column.unit)))
        self.cells = len(self._wires)

    def appended(
        self, first_step: int, rows_from: Callable[[int], Iterable[tuple[int, Cells]]]
    ) -> Iterator[tuple[int, Cells]]:
        """Like `rows_from(first_step)`, whose rows have the tables' cells, but with the inputs' too.

        It starts as much earlier as any input reads back. The inputs in those earlier rows mean nothing.
        """
        wiring, held = Wiring(self._plan, self._wires), None
        kept = wiring.depth + max(wire.stride for wire in self._wires)  # rows, that later steps may read
        for first, block in _joined(rows_from(max(first_step - kept, 0)), max(kept, wiring.block_steps)):
            rows = block if held is None else np.vstack([held, block])
            known = _Known(rows, first + len(block) - len(rows))
            steps = np.arange(first, first + len(block))
            with np.errstate(all="ignore"):
                given = [known.given(wire, steps - steps % wire.stride) for wire in self._wires]
            held = rows[-kept:]
            yield first, np.hstack([block, np.column_stack(given)])


def _joined(blocks: Iterable[tuple[int, Cells]], least_rows: int) -> Iterator[tuple[int, Cells]]:
    """Small blocks as larger ones, since each costs time for each input."""
    parts, end, count = list[Cells](), 0, 0
    for first, block in blocks:
        end, count = first + len(block), count + len(block)
        parts.append(block)
        if count >= least_rows:
            yield end - count, np.vstack(parts)
            parts, count = [], 0
    if parts:
        yield end - count, np.vstack(parts)


class _Known(NamedTuple):
    """Some consecutive rows. What `Wiring` works out for one step, this does for many at once."""

    rows: Cells
    first_step: int

    def given(self, wire: Wire, steps: Steps) -> Cells:
        """For each of these steps, which are its unit's own."""
        is_float = wire.input_type in FLOATS
        values: NDArray[Any]
        if is_float:
            values = reduce(np.add, (self._term(each, steps) for each in (*wire.earlier, wire)))
            if wire.resolution:
                values = np.rint(values / wire.resolution) * wire.resolution + 0.0
        else:
            values = (cells := self._cells(wire.cell, _last_rows(wire, steps))).copy()
            for old, new in wire.map.items():
                values[cells == old] = new
        for event in wire.overrides:
            holds = (event.first_row <= steps - wire.stride) & (steps - wire.stride < event.end_row)
            values[holds] = values[holds] + event.value if event.adds else event.value
        if wire.input_type == "Float32":
            return values.astype(np.float32).view(np.uint32).astype(np.uint64)
        return values.view(np.uint64)

    def _term(self, wire: Wire, steps: Steps) -> NDArray[np.float64]:
        def read(rows: Steps) -> NDArray[np.float64]:
            cells = self._cells(wire.cell, rows)
            if wire.output_type == "Float32":
                return cells.astype(np.uint32).view(np.float32).astype(np.float64)
            return cells.view(np.float64 if wire.output_type == "Float64" else np.int64).astype(np.float64)

        values = read(last := _last_rows(wire, steps))
        if wire.average:
            total = reduce(np.add, (read(last - back) for back in reversed(range(wire.stride))))
            values = np.where(steps > 0, total / wire.stride, values)
        if wire.accepted:
            accepted = self._cells(wire.accepted, steps).view(np.float64)
            values = np.where(steps > LOCKSTEP_STEPS, accepted, values)
        return wire.conversion[0] * values + wire.conversion[1] if wire.conversion else values

    def _cells(self, cell: int, rows: Steps) -> Cells:
        """The first row stands for earlier ones."""
        return self.rows[:, cell][np.maximum(rows - self.first_step, 0)].astype(np.uint64, copy=False)


def _last_rows(wire: Wire, steps: Steps) -> Steps:
    rows = np.maximum(steps - wire.stride + 1 - wire.delay_steps, 0) if wire.delay_steps else steps
    return rows // wire.sample_steps * wire.sample_steps


def _inlets(interface: Interface, unit: UnitSpec) -> dict[str, Variable]:
    model = sized_variables.fitted(interface, unit.parameters, text_cells=unit.text_cells)
    found = {each.name: each for each in sized_variables.inlets(model)}
    lacking = {feed.variable for feed in unit.feeds} - found.keys()
    if any(found[feed.variable].shape for feed in unit.feeds if feed.variable in found):  # by their sizes
        lacking |= unit.parameters.keys() - {each.name for each in sized_variables.settable(model)}
    if lacking:
        raise Refused(
            f"the inputs of {unit.name} cannot be worked out, as {interface.supplier} no longer publishes "
            f"{listed(sorted(lacking))}; ask for the result without inputs"
        )
    return found


def _encode(variable: Variable, value: Value, cells: int) -> bytes:
    """An event's value, which is no float, and was checked at submission."""
    if not sized_variables.holds_text(variable):
        return (int(value) % 2**64).to_bytes(CELL_BYTES, "little")
    text = value.encode() if isinstance(value, str) else bytes(value)
    return struct.pack(f"<Q{(cells - 1) * CELL_BYTES}s", len(text), text)
