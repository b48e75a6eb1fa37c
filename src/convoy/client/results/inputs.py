"""The columns of `results --inputs`. No input is stored, so each is worked out again from the saved rows."""

import struct
from collections.abc import Callable, Iterable, Iterator

import numpy as np

from convoy.client.results.columns import Cells
from convoy.scenario.model import elements, sized_variables
from convoy.scenario.model.interface import CELL_BYTES, Interface, Value, Variable
from convoy.scenario.model.plan import UNCONNECTED, Column, Plan, UnitSpec
from convoy.scenario.semantics.wiring import Wire, Wiring, first_cells, wires_of


class Inputs:
    """A run's connected inputs. Their cells follow the saved row's and the tables'."""

    def __init__(self, plan: Plan, interface_of: Callable[[str, UnitSpec], Interface]) -> None:
        """`interface_of` takes a supplier and its unit. A plan does not hold its inputs' types and shapes."""
        self._plan, self._wires = plan, list[Wire]()
        starts, columns = first_cells(plan), list[Column]()
        first = plan.row_cells + sum(len(table.columns) for table in plan.tables)
        for start, group in zip(starts, plan.groups, strict=False):
            for unit in group.spec.units:
                if not (feeds := [feed for feed in unit.feeds if feed.cell != UNCONNECTED]):
                    continue
                interface = interface_of(group.supplier, unit)
                model = sized_variables.fitted(interface, unit.parameters, text_cells=unit.text_cells)
                inlets = {each.name: each for each in sized_variables.inlets(model)}
                for feed in feeds:
                    variable = elements.part(inlets[feed.variable], feed.index).variable
                    columns.append(Column(unit.name, variable, first + len(self._wires)))
                    self._wires += wires_of(
                        feed, variable, _encode, unit.stride, group.sources, starts, start
                    )
        self.columns = tuple(sorted(columns, key=lambda column: plan.units.index(column.unit)))
        self.cells = len(self._wires)

    def appended(
        self, first_step: int, rows_from: Callable[[int], Iterable[tuple[int, Cells]]]
    ) -> Iterator[tuple[int, Cells]]:
        """Like `rows_from(first_step)`, whose rows have the tables' cells, but with the inputs' too.

        It starts as much earlier as any input reads back. The inputs in those earlier rows mean nothing.
        """
        wiring, strides = Wiring(self._plan, self._wires), np.array([wire.stride for wire in self._wires])
        held = np.zeros((1, self.cells), np.uint64)
        for first, block in rows_from(max(first_step - wiring.depth - int(strides.max()), 0)):
            for at in range(0, len(block), wiring.block_steps):
                rows, start, given = block[at : at + wiring.block_steps], first + at, [held.tobytes()]
                for step, (places, _) in enumerate(wiring.prepare(start, len(rows)), start):
                    wiring.store(step, rows[step - start].tobytes())
                    given.append(wiring.inputs(step, places))
                # Between its own steps, a slow unit keeps what it was given for the last one.
                steps = np.arange(start, start + len(rows))[:, None]
                taken = np.maximum(steps - steps % strides - start + 1, 0)
                inputs = np.frombuffer(b"".join(given), np.uint64).reshape(-1, self.cells)
                inputs = np.take_along_axis(inputs, taken, axis=0)
                held = inputs[-1:]
                yield start, np.hstack([rows, inputs])


def _encode(variable: Variable, value: Value, cells: int) -> bytes:
    """An event's value, which is no float, and was checked at submission."""
    if not sized_variables.holds_text(variable):
        return (int(value) % 2**64).to_bytes(CELL_BYTES, "little")
    text = value.encode() if isinstance(value, str) else bytes(value)
    return struct.pack(f"<Q{(cells - 1) * CELL_BYTES}s", len(text), text)
