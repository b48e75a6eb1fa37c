"""The plain loop of docs/scenarios.md on one machine, for someone who holds all of a scenario's FMUs.

It shares the FMI calls with the cluster and nothing else: every unit is alone in its Group and takes one
step at a time, and every input is worked out from the rows so far, by `semantics.wiring`.
"""

import math
import os
import tempfile
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from itertools import accumulate, chain, islice, pairwise
from pathlib import Path
from random import Random
from typing import NamedTuple, cast

from msgspec.structs import replace

from convoy.fmi.package import cell_layout
from convoy.fmi.package.model import Model
from convoy.fmi.run import progress
from convoy.fmi.run.group import Group, ModelError
from convoy.fmi.run.unit_process import Remote
from convoy.reference.pilots import PATIENCE_S, Pilots, Round
from convoy.scenario.model import elements, sized_variables
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import Feed, GroupSpec, Plan
from convoy.scenario.semantics.init_search import Search, Symptom
from convoy.scenario.semantics.initialisation import Care, Gaps, Moment, Rounds, Treatments
from convoy.scenario.semantics.stop_watch import StopWatcher
from convoy.scenario.semantics.wiring import Wire, Wiring, accepted_cells, first_cells, wires_of
from convoy.wire.messages.status import Warnings

Make = Callable[[GroupSpec, list[Model], Path, int, Care, int], Group | Remote]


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
        self.hang_timeout_s = PATIENCE_S  # of scouts. Another process must watch the real units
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
    make_pilot: Make = Group,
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
                make_pilots = partial(system.make_pilots, models, Path(folder), make_pilot)
                start = system.exchange, row, attempts.hang_timeout_s
                pilots = Pilots(plan, make_pilots, *start) if plan.coupled else None
                blocks = _loop(plan, system.units, system.wiring, row, attempts, pilots)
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
        self.exchange: list[Round] = []  # only if the plan is coupled
        self._pilots: list[Group] = []
        self._progress_fds: list[int] = []  # a group writes to its own until it is closed
        self._plan = plan
        self._treatments = treatments
        self._wires: list[Wire] = []

    def instantiate(
        self, models: Mapping[str, Model], folder: Path, progress_folder: Path | None, make: Make
    ) -> None:
        plan, wires, treatments = self._plan, self._wires, self._treatments
        starts = first_cells(plan)
        for number, group in enumerate(plan.groups):
            places = starts, starts[number], accepted_cells(plan, number)
            for index, unit in enumerate(group.spec.units):
                model = sized_variables.with_locals(models[unit.sha256], unit.locals)
                model = sized_variables.fitted(model, unit.parameters, unit.may_end)
                inputs = {variable.name: variable for variable in sized_variables.inlets(model)}
                first, feeds = len(wires), []
                for terms in unit.inputs():
                    whole = inputs[(feed := terms[0]).variable]
                    given = unit.parameters.get(whole.name, whole.start)
                    whole = replace(whole, start=elements.with_starts(given, whole))
                    variable = elements.part(whole, feed.index).variable
                    feeds.append(Feed(feed.variable, len(wires) - first, index=feed.index))
                    wires += wires_of(
                        terms,
                        variable,
                        partial(cell_layout.encode, model),
                        unit.stride,
                        group.sources,
                        *places,
                    )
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
                self._progress_fds.append(fd)
                alone = make(spec, [models[unit.sha256]], folder, fd, care, index)
                own = slice(first * CELL_BYTES, len(wires) * CELL_BYTES)
                at_once = any(wire.delay_steps == 0 for wire in wires[first:])
                self.units.append(_Unit(alone, own, unit.name, at_once))

    def initialise(self) -> bytes:
        """Gives row 0."""
        self.wiring = wiring = Wiring(self._plan, self._wires)
        self.moment, units = "reading", self.units
        rounds = Rounds(self._plan, self._treatments)
        places, tables = next(wiring.prepare(0, 1))
        turns, accepted = self._plan.turns(), bytes(self._plan.banded_cells * CELL_BYTES)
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
            wiring.store(0, (reading := b"".join(row for row, _ in readings) + accepted) + tables)
            if self._plan.coupled:
                own_unread = [{cell - start for cell in unread} for start in first_cells(self._plan)]
                groups = range(self._plan.coupled.groups)
                self.exchange.append((reading, [rounds.gaps(at, own_unread[: len(groups)]) for at in groups]))
            inputs = wiring.inputs(0, places)
            for group, own, name, _ in in_turn:
                wires = self._wires[own.start // CELL_BYTES : own.stop // CELL_BYTES]
                read = ({each.cell for each in (*wire.earlier, wire)} for wire in wires)
                lacking = tuple(at for at, cells in enumerate(read) if cells & unread)
                group.set(inputs[own], Gaps((0,) * (name in rounds.asleep), lacking))
        self.moment = "leaving"
        rows = {unit.name: unit.group.start() for unit in in_turn}
        row = b"".join(rows[unit.name] for unit in units) + accepted
        wiring.store(0, row + tables)
        return row

    def make_pilots(self, models: Mapping[str, Model], folder: Path, make: Make) -> list[Group]:
        assert self._plan.coupled
        for at, group in enumerate(self._plan.groups[: self._plan.coupled.groups]):
            model, care = models[group.spec.units[0].sha256], self._treatments.care(self._plan, at)
            self._progress_fds.append(fd := progress.create(None))
            self._pilots.append(cast(Group, make(group.spec, [model], folder, fd, care, 0)))
        return self._pilots

    def close(self) -> None:
        for group in (*(unit.group for unit in self.units), *self._pilots):
            group.close()
        while self._progress_fds:
            os.close(self._progress_fds.pop())


def _loop(
    plan: Plan, units: list[_Unit], wiring: Wiring, row: bytes, attempts: Attempts, pilots: Pilots | None
) -> Iterator[bytes]:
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
            if accepted := pilots.accepted(step) if pilots else b"":
                wiring.store(step, accepted.rjust(len(row), b"\0") + tables)
            inputs = wiring.inputs(step, places)
            outputs: list[bytes] = []
            for group, own, name, reads_same_step in units:
                if reads_same_step:
                    wiring.store(
                        step, b"".join(outputs).ljust(len(row) - len(accepted), b"\0") + accepted + tables
                    )
                given = wiring.inputs(step, places, own) if reads_same_step else inputs
                outputs.append(group.advance(given[own], 1, math.inf)[1])
                if group.failure:
                    if rows:
                        yield b"".join(rows)
                    raise group.failure
                if group.warned:
                    attempts.note_warning(name, step)
            rows.append(b"".join(outputs) + accepted)
            if pilots:
                pilots.compare(step, rows[-1])
            if stops(rows[-1]):
                yield b"".join(rows)
                return
            wiring.store(step, rows[-1] + tables)
        yield b"".join(rows)
