"""The contract's plain loop on one machine, for someone who holds all of a scenario's FMUs.

It shares the FMI calls with the cluster and nothing else: every unit is alone in its Group and takes one
step at a time, and all delays, sampling and conversions are worked out here from the rows so far.
"""

import math
import os
import tempfile
from collections.abc import Callable, Iterator, Mapping
from itertools import accumulate, chain, islice, pairwise
from pathlib import Path
from random import Random
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from convoy.fmi.package.model import Model
from convoy.fmi.run import progress
from convoy.fmi.run.group import Group, ModelError
from convoy.fmi.run.unit_process import Remote
from convoy.scenario.model import elements, sized_variables
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import Feed, GroupSpec, Plan
from convoy.scenario.semantics.init_search import Search, Symptom
from convoy.scenario.semantics.initialisation import Care, Gaps, Moment, Rounds, Treatments
from convoy.scenario.semantics.stop_watch import Lookout
from convoy.scenario.semantics.table_sampling import table_rows

BLOCK_BYTES = 1 << 20

Cells = NDArray[np.uint64]
Make = Callable[[GroupSpec, list[Model], Path, int, Care], Group | Remote]


class _Wire(NamedTuple):
    """One cell of a connected input."""

    cell: int  # of a row: the saved row, then the tables' columns
    delay_steps: int
    sample_steps: int
    conversion: tuple[float, float] | None
    resolution: float | None
    narrow: bool  # a Float32
    map: dict[int, int]  # of cells


class _Unit(NamedTuple):
    """One loaded unit, and where its inputs lie."""

    group: Group | Remote
    inputs: slice  # of the bytes of all wires
    name: str


class Attempts:
    """What a caller may want to know of a run, or go on from after a model has crashed its process."""

    def __init__(
        self, plan: Plan, search: Search | None = None, on_each: Callable[[Search], object] = id
    ) -> None:
        self.search = search or Search()
        self.on_each = on_each  # attempt at initialising
        self.lookout = Lookout(plan)


def run(
    plan: Plan,
    models: Mapping[str, Model],
    progress_folder: Path | None = None,
    scratch: Path | None = None,
    attempts: Attempts | None = None,
    make: Make = Group,
) -> Iterator[bytes]:
    """Blocks of saved rows, from row 0 to the last or to a stop. `models` is keyed by SHA-256.

    If a model fails, the rows before that step come first, and then its ModelError. Each unit keeps a
    progress file in `progress_folder`, named after its place in `plan.units`.
    """
    attempts = attempts or Attempts(plan)
    search = attempts.search
    with tempfile.TemporaryDirectory(prefix="convoy-reference-", dir=scratch) as folder:
        while True:
            attempts.on_each(search)
            system = _System(plan, search.treatments)
            try:
                system.instantiate(models, Path(folder), progress_folder, make)
                row = system.initialise()
                attempts.lookout = Lookout(plan)
                blocks = _loop(plan, system.units, system.wiring, row, attempts.lookout)
                system.moment = "stepping"
                first = list(islice(blocks, 2 * search.takes_step))  # rows 0 and 1
                if search.note_success(Random()) == "go":
                    break
            except ModelError as error:
                if not search.is_worth_repeating(plan, Symptom(error.unit, error.kind, system.moment)):
                    raise
            system.close()
        yield from chain(first, blocks)
        system.close()


class _System:
    """All the units, each in a group of its own, through one attempt at initialising them."""

    def __init__(self, plan: Plan, treatments: Treatments) -> None:
        self.units: list[_Unit] = []
        self.moment: Moment = "setup"
        self._plan = plan
        self._treatments = treatments
        self._wires: list[_Wire] = []

    def instantiate(
        self, models: Mapping[str, Model], folder: Path, progress_folder: Path | None, make: Make
    ) -> None:
        plan, wires, treatments = self._plan, self._wires, self._treatments
        widths = [group.spec.output_cells for group in plan.groups] + [len(t.columns) for t in plan.tables]
        starts = [sum(widths[:index]) for index in range(len(widths))]
        for start, group in zip(starts, plan.groups, strict=False):
            for unit in group.spec.units:
                model = sized_variables.fitted(models[unit.sha256], unit.parameters, unit.may_end)
                inputs = {variable.name: variable for variable in sized_variables.inlets(model)}
                first, feeds = len(wires), []
                for feed in unit.feeds:
                    variable = elements.part(inputs[feed.variable], feed.index).variable
                    feeds.append(Feed(feed.variable, len(wires) - first, index=feed.index))
                    pairs = {old % 2**64: new % 2**64 for old, new in feed.map}
                    for cell in range(feed.cell, feed.cell + variable.cells):
                        where = start + cell, feed.delay_steps, feed.sample_steps
                        conversion, resolution = feed.conversion, feed.resolution
                        if not feed.inside:
                            source = group.sources[cell]
                            where = (
                                starts[source.producer] + source.cell,
                                source.delay_steps,
                                source.sample_steps,
                            )
                            if source.resolution:
                                conversion, resolution = (source.factor, source.offset), source.resolution
                        wires.append(_Wire(*where, conversion, resolution, variable.type == "Float32", pairs))
                output_cells = sum(
                    variable.cells for variable in model.outputs if variable.name in unit.outputs
                )
                spec = GroupSpec(
                    plan.step_s, (replace(unit, feeds=tuple(feeds)),), len(wires) - first, output_cells
                )
                care = Care(
                    plan.steps,
                    (0,) * (unit.name in treatments.told_stop),
                    (0,) * (unit.name in treatments.late),
                )
                file = progress_folder and progress_folder / str(plan.units.index(unit.name))
                fd = os.open(file, os.O_RDWR) if file and file.exists() else progress.create(file)
                try:
                    alone = make(spec, [models[unit.sha256]], folder, fd, care)
                finally:
                    os.close(fd)
                self.units.append(_Unit(alone, slice(first * CELL_BYTES, len(wires) * CELL_BYTES), unit.name))

    def initialise(self) -> bytes:
        """Gives row 0."""
        self.wiring = wiring = _Wiring(self._plan, self._wires)
        self.moment, units = "reading", self.units
        rounds = Rounds(self._plan, self._treatments)
        places, tables = next(wiring.prepare(0, 1))
        while True:
            readings = [unit.group.read() for unit in units]
            unread = set()
            starts = accumulate((len(row) // CELL_BYTES for row, _ in readings), initial=0)
            for unit, start in zip(units, starts, strict=False):
                cells, unsound = unit.group.doubts()
                unread |= {start + cell for cell in cells}
                self._treatments.unsound += [unit.name] * len(unsound)
            if not rounds.go_on(any(changed for _, changed in readings)):
                break
            wiring.store(0, b"".join(row for row, _ in readings) + tables)
            inputs = wiring.inputs(places)
            for group, own, name in units:
                wires = self._wires[own.start // CELL_BYTES : own.stop // CELL_BYTES]
                lacking = tuple(at for at, wire in enumerate(wires) if wire.cell in unread)
                group.set(inputs[own], Gaps((0,) * (name in rounds.asleep), lacking))
        self.moment = "leaving"
        row = b"".join(unit.group.start() for unit in units)
        wiring.store(0, row + tables)
        return row

    def close(self) -> None:
        for unit in self.units:
            unit.group.close()


class _Wiring:
    """Keeps the rows that a connection can still reach, and picks each step's inputs from them."""

    def __init__(self, plan: Plan, wires: list[_Wire]) -> None:
        self._plan = plan
        self._cells = np.array([wire.cell for wire in wires], np.int64)
        self._delays = np.array([wire.delay_steps for wire in wires], np.int64)
        self._samples = np.array([wire.sample_steps for wire in wires], np.int64)
        self._depth = min(int((self._delays + self._samples).max(initial=1)), plan.steps + 1)
        self._width = plan.row_cells + sum(len(table.columns) for table in plan.tables)
        self._rows = memoryview(bytearray(self._depth * self._width * CELL_BYTES))
        self._flat: Cells = np.frombuffer(self._rows, np.uint64)
        self._converted = [
            (index, wire) for index, wire in enumerate(wires) if wire.conversion or wire.resolution
        ]
        self._mapped = [(index, wire.map) for index, wire in enumerate(wires) if wire.map]
        self.block_steps = max(BLOCK_BYTES // (CELL_BYTES * max(self._width, len(wires), 1)), 1)

    def prepare(self, first_step: int, count: int) -> Iterator[tuple[NDArray[np.int64], bytes]]:
        """For each step: where its inputs lie, and its row of the tables."""
        steps = np.arange(first_step, first_step + count)[:, None]
        rows = np.maximum(steps - self._delays, 0) // self._samples * self._samples
        tables = [np.zeros((count, 0), np.uint64)]
        for table in self._plan.tables:
            values = table_rows(table, self._plan.step_s, first_step, count)
            tables.append(np.frombuffer(values, np.uint64).reshape(count, -1))
        return zip(rows % self._depth * self._width + self._cells, map(bytes, np.hstack(tables)), strict=True)

    def store(self, step: int, row: bytes) -> None:
        start = step % self._depth * len(row)
        self._rows[start : start + len(row)] = row

    def inputs(self, places: NDArray[np.int64]) -> bytes:
        cells = self._flat[places]
        for index, wire in self._converted:
            factor, offset = wire.conversion or (1.0, 0.0)
            value = cells[index : index + 1].view(np.float32 if wire.narrow else np.float64)
            with np.errstate(over="ignore"):
                wide = factor * float(value[0]) + offset
                value[0] = (
                    np.rint(wide / wire.resolution) * wire.resolution + 0.0 if wire.resolution else wide
                )
        for index, pairs in self._mapped:
            cells[index] = pairs.get(int(cells[index]), cells[index])
        return cells.tobytes()


def _loop(plan: Plan, units: list[_Unit], wiring: _Wiring, row: bytes, lookout: Lookout) -> Iterator[bytes]:
    def stops(row: bytes) -> bool:
        if plan.endings:
            lookout.take(row)
        return lookout.stop is not None

    stopped = stops(row)
    yield row
    if stopped:
        return
    for first, end in pairwise(chain([1], range(2, plan.steps + 1, wiring.block_steps), [plan.steps + 1])):
        rows: list[bytes] = []
        for step, (places, tables) in enumerate(wiring.prepare(first, end - first), first):
            inputs = wiring.inputs(places)
            outputs = []
            for group, own, _ in units:
                outputs.append(group.advance(inputs[own], 1, math.inf)[1])
                if group.failure:
                    if rows:
                        yield b"".join(rows)
                    raise group.failure
            rows.append(b"".join(outputs))
            if stops(rows[-1]):
                yield b"".join(rows)
                return
            wiring.store(step, rows[-1] + tables)
        yield b"".join(rows)
