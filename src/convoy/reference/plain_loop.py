"""The contract's plain loop on one machine, for someone who holds all of a scenario's FMUs.

It shares the FMI calls with the cluster and nothing else: every unit is alone in its Group and takes one
step at a time, and every input is worked out here from the rows so far: which rows it reads, their
mean, its conversion and its events.
"""

import math
import os
import struct
import tempfile
from collections.abc import Callable, Iterator, Mapping
from contextlib import nullcontext
from functools import reduce
from itertools import accumulate, chain, islice, pairwise
from operator import add
from pathlib import Path
from random import Random
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from convoy.fmi.package import cell_layout
from convoy.fmi.package.model import Model
from convoy.fmi.run import progress
from convoy.fmi.run.group import Group, ModelError
from convoy.fmi.run.unit_process import Remote
from convoy.scenario.model import elements, sized_variables
from convoy.scenario.model.interface import CELL_BYTES, FLOATS, Variable
from convoy.scenario.model.plan import UNCONNECTED, Feed, GroupSpec, Override, Plan, Source
from convoy.scenario.semantics.init_search import Search, Symptom
from convoy.scenario.semantics.initialisation import Care, Gaps, Moment, Rounds, Treatments
from convoy.scenario.semantics.stop_watch import StopWatcher
from convoy.scenario.semantics.table_sampling import table_rows
from convoy.wire.messages.status import Warnings

BLOCK_BYTES = 1 << 20

_FORMS = {"Float64": "<d", "Float32": "<f4x"}

Cells = NDArray[np.uint64]
Make = Callable[[GroupSpec, list[Model], Path, int, Care], Group | Remote]


class _Wire(NamedTuple):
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

    @property
    def is_plain(self) -> bool:
        """Whether the input gets its output's cell as it is."""
        changes = self.average, self.conversion, self.resolution, self.map, self.overrides
        return self.output_type == self.input_type and not any(changes)


def _wires(
    feed: Feed,
    variable: Variable,
    model: Model,
    stride: int,
    sources: tuple[Source, ...],
    starts: list[int],
    own: int,
) -> Iterator[_Wire]:
    """One for each cell of a feed. `starts` has each producer's first cell, and `own` is its group's."""
    value_cells = variable.cells // max(math.prod(variable.shape), 1)

    def cell_of(value: object, at: int) -> int:
        encoded = cell_layout.encode(model, replace(variable, shape=()), value, value_cells)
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
        yield _Wire(
            cell, timing.delay_steps, timing.sample_steps, stride, timing.average,
            conversion, resolution, kind, variable.type, pairs, overrides, start,
        )  # fmt: skip


class _Unit(NamedTuple):
    """One loaded unit, and where its inputs lie."""

    group: Group | Remote
    inputs: slice  # of the bytes of all wires
    name: str
    reads_same_step: bool


class Attempts:
    """What a caller may want to know of a run, or go on from after a model has crashed its process."""

    def __init__(
        self, plan: Plan, search: Search | None = None, on_each: Callable[[Search], object] = id
    ) -> None:
        self.search = search or Search()
        self.on_each = on_each  # attempt at initialising
        self.stop_watcher = StopWatcher(plan)
        self.last_counted_step = plan.steps
        self.warnings: dict[str, Warnings] = {}  # by unit, up to that step

    def note_warning(self, unit: str, step: int) -> None:
        if step <= self.last_counted_step:
            before = self.warnings.get(unit, Warnings(0, step))
            self.warnings[unit] = Warnings(before.steps + 1, before.first_step)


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
                attempts.stop_watcher = StopWatcher(plan)
                attempts.warnings = {u.name: Warnings(0, 0) for u in system.units if u.group.warning_texts()}
                blocks = _loop(plan, system.units, system.wiring, row, attempts)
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
                    whole = inputs[feed.variable]
                    given = unit.parameters.get(whole.name, whole.start)
                    whole = replace(whole, start=elements.with_starts(given, whole))
                    variable = elements.part(whole, feed.index).variable
                    feeds.append(Feed(feed.variable, len(wires) - first, index=feed.index))
                    wires += _wires(feed, variable, model, unit.stride, group.sources, starts, start)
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
                    plan.starts_in_turn,
                    plan.date,
                )
                file = progress_folder and progress_folder / str(plan.units.index(unit.name))
                fd = os.open(file, os.O_RDWR) if file and file.exists() else progress.create(file)
                try:
                    alone = make(spec, [models[unit.sha256]], folder, fd, care)
                finally:
                    os.close(fd)
                own = slice(first * CELL_BYTES, len(wires) * CELL_BYTES)
                at_once = any(wire.delay_steps == 0 for wire in wires[first:])
                self.units.append(_Unit(alone, own, unit.name, at_once))

    def initialise(self) -> bytes:
        """Gives row 0."""
        self.wiring = wiring = _Wiring(self._plan, self._wires)
        self.moment, units = "reading", self.units
        rounds = Rounds(self._plan, self._treatments)
        places, tables = next(wiring.prepare(0, 1))
        turns = self._plan.turns()
        in_turn = sorted(units, key=lambda unit: turns[unit.name])
        while True:
            by_name = {unit.name: unit.group.read() for unit in in_turn}
            readings = [by_name[unit.name] for unit in units]
            unread, suspects = set[int](), list[str]()
            starts = accumulate((len(row) // CELL_BYTES for row, _ in readings), initial=0)
            for unit, start in zip(units, starts, strict=False):
                cells, unsound = unit.group.doubts()
                unread |= {start + cell for cell in cells}
                suspects += [unit.name] * len(unsound)
            self._treatments.note_unsound(self._plan, suspects)
            if not rounds.go_on(any(changed for _, changed in readings)):
                break
            wiring.store(0, b"".join(row for row, _ in readings) + tables)
            inputs = wiring.inputs(0, places)
            for group, own, name, _ in in_turn:
                wires = self._wires[own.start // CELL_BYTES : own.stop // CELL_BYTES]
                lacking = tuple(at for at, wire in enumerate(wires) if wire.cell in unread)
                group.set(inputs[own], Gaps((0,) * (name in rounds.asleep), lacking))
        self.moment = "leaving"
        rows = {unit.name: unit.group.start() for unit in in_turn}
        row = b"".join(rows[unit.name] for unit in units)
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
        self._strides = np.array([wire.stride for wire in wires], np.int64)
        reaches = self._delays + self._samples + 2 * (self._strides - 1)
        self._depth = min(int(reaches.max(initial=1)), plan.steps + 1)
        self._width = plan.row_cells + sum(len(table.columns) for table in plan.tables)
        self._rows = memoryview(bytearray(max(self._depth * self._width, 1) * CELL_BYTES))
        self._flat: Cells = np.frombuffer(self._rows, np.uint64)
        self._changing = [(index, wire) for index, wire in enumerate(wires) if not wire.is_plain]
        self.block_steps = max(BLOCK_BYTES // (CELL_BYTES * max(self._width, len(wires), 1)), 1)

    def prepare(self, first_step: int, count: int) -> Iterator[tuple[NDArray[np.int64], bytes]]:
        """For each step: where its inputs lie, and its row of the tables."""
        steps = np.arange(first_step, first_step + count)[:, None]
        rows = np.where(self._delays > 0, np.maximum(steps - self._strides + 1 - self._delays, 0), steps)
        rows = rows // self._samples * self._samples
        tables = [np.zeros((count, 0), np.uint64)]
        for table in self._plan.tables:
            values = table_rows(table, self._plan.step_s, first_step, count)
            tables.append(np.frombuffer(values, np.uint64).reshape(count, -1))
        return zip(rows % self._depth * self._width + self._cells, map(bytes, np.hstack(tables)), strict=True)

    def store(self, step: int, row: bytes) -> None:
        start = step % self._depth * len(row)
        self._rows[start : start + len(row)] = row

    def inputs(self, step: int, places: NDArray[np.int64], only: slice | None = None) -> bytes:
        """Those of the units that take this step, or `only` these bytes. The rest mean nothing."""
        cells = self._flat[places]
        with np.errstate(all="ignore") if self._changing else nullcontext():
            for index, wire in self._changing:
                if step % wire.stride == 0 and (not only or only.start <= index * CELL_BYTES < only.stop):
                    cells[index] = self._changed(wire, step, int(places[index]))
        return cells.tobytes()

    def _changed(self, wire: _Wire, step: int, place: int) -> int:
        """The cell that an input gets, from the row that has this place."""
        count = wire.stride if wire.average and step else 1
        last = max(step - wire.stride + 1 - wire.delay_steps, 0) if wire.delay_steps else step
        places = (
            place - min(back, last) * self._width for back in reversed(range(count))
        )  # they wrap around
        cells = [int(self._flat[each]) for each in places] if wire.start is None else [wire.start]
        events = [each for each in wire.overrides if each.first_row <= step - wire.stride < each.end_row]
        if wire.input_type not in FLOATS:
            return int(events[-1].value) if events else wire.map.get(cells[0], cells[0])
        form = _FORMS.get(wire.output_type, "<q")
        value = reduce(add, (struct.unpack(form, cell.to_bytes(CELL_BYTES, "little"))[0] for cell in cells))
        value /= count
        if wire.conversion:
            value = wire.conversion[0] * value + wire.conversion[1]
        if wire.resolution:
            value = np.rint(value / wire.resolution) * wire.resolution + 0.0
        for event in events:
            value = value + event.value if event.adds else event.value
        if wire.input_type == "Float32":
            return int(np.float32(value).view(np.uint32))
        return int(np.float64(value).view(np.uint64))


def _loop(plan: Plan, units: list[_Unit], wiring: _Wiring, row: bytes, attempts: Attempts) -> Iterator[bytes]:
    stop_watcher = attempts.stop_watcher

    def stops(row: bytes) -> bool:
        if plan.endings:
            stop_watcher.take(row)
        return stop_watcher.stop is not None

    stopped = stops(row)
    yield row
    if stopped:
        return
    for first, end in pairwise(chain([1], range(2, plan.steps + 1, wiring.block_steps), [plan.steps + 1])):
        rows: list[bytes] = []
        for step, (places, tables) in enumerate(wiring.prepare(first, end - first), first):
            inputs = wiring.inputs(step, places)
            outputs: list[bytes] = []
            for group, own, name, reads_same_step in units:
                if reads_same_step:
                    wiring.store(step, b"".join(outputs).ljust(len(row), b"\0") + tables)
                given = wiring.inputs(step, places, own) if reads_same_step else inputs
                outputs.append(group.advance(given[own], 1, math.inf)[1])
                if group.failure:
                    if rows:
                        yield b"".join(rows)
                    raise group.failure
                if group.warned:
                    attempts.note_warning(name, step)
            rows.append(b"".join(outputs))
            if stops(rows[-1]):
                yield b"".join(rows)
                return
            wiring.store(step, rows[-1] + tables)
        yield b"".join(rows)
