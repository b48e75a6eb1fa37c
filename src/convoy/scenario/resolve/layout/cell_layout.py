"""Dividing checked units into groups, and giving every signal its cells."""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from convoy.scenario.model import elements, group_size, limits, sized_variables
from convoy.scenario.model.definition import Unit, numbered
from convoy.scenario.model.interface import FLOATS, Interface, Value, Variable
from convoy.scenario.model.plan import (
    UNCONNECTED,
    Column,
    Feed,
    Group,
    GroupSpec,
    Override,
    Plan,
    Source,
    Table,
    UnitSpec,
    plain_name,
)
from convoy.scenario.model.schedule import Schedule
from convoy.scenario.resolve.inputs.events import Effect, Effects
from convoy.scenario.resolve.inputs.wiring import Coupling, by_input
from convoy.scenario.resolve.layout import grouping


class Member(NamedTuple):
    """A checked unit."""

    name: str
    interface: Interface
    parameters: dict[str, Value]
    stated: Unit
    text_cells: int
    stride: int
    solver: int  # as in a UnitSpec


class _InputRow:
    """What a group reads from outside. Inputs that get the same values share their cells."""

    def __init__(self) -> None:
        self.sources: list[Source] = []
        self._cells: dict[tuple[str, Source], int] = {}

    def place(self, signal: str, first: Source, cells: int) -> int:
        if (signal, first) not in self._cells:
            self._cells[signal, first] = len(self.sources)
            self.sources.extend(replace(first, cell=first.cell + i) for i in range(cells))
        return self._cells[signal, first]


class Layout:
    """The groups and columns of a scenario. `kept` holds UNIT.OUTPUT names, or is None for all."""

    def __init__(
        self,
        step_s: float,
        members: Sequence[Member],
        couplings: dict[str, Coupling],
        effects: Effects,
        tables: Sequence[Table],
        kept: set[str] | None,
        step_costs_s: Mapping[str, float],
        is_coupled: bool = False,
        like: Plan | None = None,
    ) -> None:
        """With `like`, it has that plan's groups if they fit, and its rows have that plan's outputs too."""
        self._feeding = by_input(couplings)
        self._effects = effects
        self._strides = {member.name: member.stride for member in members}
        self.large = {member.name for member in members if member.interface.is_large}
        self.places: dict[str, tuple[int, int]] = {}  # signal: its producer, and its cell in that one's row
        self._outputs: dict[str, tuple[str, ...]] = {}
        self._namesakes = _namesakes(members)
        self._rounded_cells: dict[str, list[tuple[int, int]]] = {m.name: [] for m in members if m.solver}
        self.ended_cells: dict[str, int] = {}  # in the saved row, by unit
        partition, self.start_order, self.loops = _partition(
            members, couplings, self._schedule, step_costs_s, is_coupled
        )
        in_rows = None if kept is None else kept | {each.signal for each in couplings.values()}
        if like and bool(like.coupled) == bool(self.loops):
            partition = _grouped_like(like, partition)
            if in_rows is not None:
                in_rows |= {f"{unit.name}.{name}" for _, unit in like.unit_specs() for name in unit.outputs}
        columns: dict[str, list[Column]] = {member.name: [] for member in members}
        widths: list[int] = []
        row_cells = 0
        for index, (_, group) in enumerate(partition):
            cell = 0
            for name, interface, *_ in group:
                outputs = []
                for variable in interface.outputs:
                    signal = f"{name}.{variable.name}"
                    if in_rows is None or signal in in_rows or variable is sized_variables.ENDED:
                        if variable is sized_variables.ENDED:
                            self.ended_cells[name] = row_cells + cell
                        elif kept is None or signal in kept:
                            columns[name].append(Column(name, _as_column(variable), row_cells + cell))
                        self.places[signal] = (index, cell)
                        outputs.append(variable.name)
                        if name in self._rounded_cells and variable.type == "Float64":
                            self._rounded_cells[name].append((cell, cell + variable.cells))
                        cell += variable.cells
                self._outputs[name] = tuple(outputs)
                limits.require(row_cells + cell, limits.ROW_CELLS, "values a row", "choose signals with keep")
            widths.append(cell)
            row_cells += cell
        for index, table in enumerate(tables, len(partition)):
            self.places.update({f"{table.name}.{c}": (index, cell) for cell, c in enumerate(table.columns)})
        self._check_size(couplings, row_cells + sum(len(table.columns) for table in tables))
        self.columns = tuple(column for of_unit in columns.values() for column in of_unit)
        self.groups = tuple(
            self._group(index, stage, group, step_s, widths[index])
            for index, (stage, group) in enumerate(partition)
        )

    def _group(
        self, index: int, stage: int, members: list[Member], step_s: float, output_cells: int
    ) -> Group:
        inputs, units = _InputRow(), []
        for member in members:
            name, interface, parameters, stated, text_cells, stride, solver = member
            pin, feeds = (
                (interface.name, interface.sha256, interface.platform),
                self._feeds(member, index, inputs),
            )
            unit = UnitSpec(
                name, *pin, parameters, tuple(feeds), self._outputs[name], self._namesakes[name],
                stated.start_s, stated.tolerance, stated.may_end, text_cells, stride, stated.needs_stop,
                solver=solver, locals=stated.locals,
            )  # fmt: skip
            units.append(unit)
        group_size.require_fit(units, [member.interface for member in members])
        sources = inputs.sources
        # With other parameters than the probe's, a model may yet have scouts. So its run still tries.
        problems = {each.name: why for each in members if (why := each.interface.scouts_problem)}
        without_scouts = tuple(m.name for m in members if not m.interface.scouts and m.name not in problems)
        return Group(
            supplier=members[0].interface.supplier,
            stage=stage,
            spec=GroupSpec(step_s, tuple(units), len(sources), output_cells),
            sources=tuple(sources),
            scouts=not without_scouts,
            exact_state=all(member.interface.exact_state for member in members),
            without_scouts=without_scouts,
            scouts_problems=tuple(problems.items()),
            loners=tuple(member.name for member in members if member.interface.own_process),
            rounded_cells=tuple(each for m in members for each in self._rounded_cells.get(m.name, ())),
        )

    def _feeds(self, member: Member, group: int, inputs: _InputRow) -> Iterator[Feed]:
        for inlet in sized_variables.inlets(member.interface):
            effects = self._effects.get((member.name, inlet.name), [])
            for coupling, later in pairwise([*self._feeding.get((member.name, inlet.name), ()), None]):
                assert coupling
                if later and later.wire.term > 1:  # only the whole sum is rounded and changed by events
                    unrounded = coupling._replace(wire=replace(coupling.wire, resolution=None))
                    yield self._feed(unrounded, (), group, inputs)
                    continue
                overrides, effects = _overrides(coupling.target, effects) if effects else ((), effects)
                yield self._feed(coupling, overrides, group, inputs)
            while effects:
                part = elements.part(inlet, effects[0].at)
                overrides, effects = _overrides(part, effects)
                yield Feed(inlet.name, UNCONNECTED, index=part.at, overrides=overrides)

    def _feed(
        self, coupling: Coupling, overrides: tuple[Override, ...], group: int, inputs: _InputRow
    ) -> Feed:
        (whole, at, variable, _), wire = coupling.target, coupling.wire
        producer, cell = self.places[coupling.signal]
        cell += coupling.source.cell
        conversion, found = coupling.arithmetic, coupling.output.type
        widens = variable.type in FLOATS and found != variable.type
        if producer == group:
            return Feed(
                whole.name, cell, True, wire.delay_steps, wire.sample_steps, conversion, wire.resolution,
                coupling.map, at, wire.average, found if widens else None, overrides, wire.term,
            )  # fmt: skip
        # A value that the master works on travels as a double if the host has more to do before narrowing it.
        as_double = widens or wire.average or bool(wire.resolution and overrides)
        rounding = 0.0, 1.0, 0.0, False
        if wire.resolution is not None and not wire.term:
            narrow = variable.type == "Float32" and not as_double
            rounding, conversion = (wire.resolution, *(conversion or (1.0, 0.0)), narrow), None
        delay, sample, stride, producer_stride, average = self._schedule(coupling)
        widened = found if as_double and found != "Float64" else None
        source = Source(producer, cell, delay, sample, *rounding, stride, producer_stride, average, widened)
        return Feed(
            whole.name,
            inputs.place(wire.source, source, variable.cells),
            conversion=conversion,
            resolution=wire.resolution if wire.term else None,
            map=coupling.map,
            index=at,
            cell_type="Float64" if as_double and variable.type == "Float32" else None,
            overrides=overrides,
            term=wire.term,
        )

    def _schedule(self, coupling: Coupling) -> Schedule:
        wire, strides = (
            coupling.wire,
            (self._strides[coupling.consumer], self._strides.get(coupling.producer, 1)),
        )
        return Schedule(wire.delay_steps, wire.sample_steps, *strides, wire.average)

    def _check_size(self, couplings: dict[str, Coupling], row_cells: int) -> None:
        limits.require(
            sum(each.input.cells for each in couplings.values()), limits.ROW_CELLS, "connected values"
        )
        if reaches := [self._schedule(each).history_steps for each in couplings.values()]:
            longest = max(reaches)
            number, _ = [*numbered(each.wire for each in couplings.values())][reaches.index(longest)]
            limits.require(
                longest * row_cells,
                limits.HISTORY_CELLS,
                f"values held back for connection {number} "
                f"(its delay, period and units' steps reach over {longest:,} rows of {row_cells:,})",
                "shorten those, or choose signals with keep",
            )


def _as_column(variable: Variable) -> Variable:
    """These two say nothing of a result, whose columns are compared with those of earlier releases."""
    is_plain = variable.nominal is None and not variable.discrete
    return variable if is_plain else replace(variable, nominal=None, discrete=False)


def _overrides(part: elements.Part, effects: list[Effect]) -> tuple[tuple[Override, ...], list[Effect]]:
    """Those within a part of a variable, and the other effects."""
    within = (each.override for each in effects if each.at[: len(part.at)] == part.at)
    overrides = tuple(replace(each, element=each.element - part.elements.start) for each in within)
    return overrides, [each for each in effects if each.at[: len(part.at)] != part.at]


def _grouped_like(plan: Plan, own: list[tuple[int, list[Member]]]) -> list[tuple[int, list[Member]]]:
    """Groups follow the models' costs, which hosts measure anew. No result depends on them."""
    members = {(stage, each.interface.supplier, each.name): each for stage, group in own for each in group}
    groups = [[(g.stage, g.supplier, unit.name) for unit in g.spec.units] for g in plan.groups]
    if members.keys() != {key for group in groups for key in group}:
        return own
    return [(group[0][0], [members[key] for key in group]) for group in groups]


def _namesakes(members: Sequence[Member]) -> dict[str, int]:
    seen: Counter[str] = Counter()
    earlier = {}
    for member in members:
        earlier[member.name] = seen[plain := plain_name(member.name)]
        seen[plain] += 1
    return earlier


def _partition(
    members: Sequence[Member],
    couplings: dict[str, Coupling],
    schedule_of: Callable[[Coupling], Schedule],
    step_costs_s: Mapping[str, float],
    is_coupled: bool,
) -> tuple[list[tuple[int, list[Member]]], tuple[str, ...], list[int | None]]:
    """Each group's stage and members, the start's order, and what `grouping.coupled` says of loops.

    A delayed connection closes a loop too.
    """
    numbers = {member.name: number for number, member in enumerate(members)}
    producers: list[list[int]] = [[] for _ in members]
    reads: list[set[tuple[int, Schedule]]] = [set() for _ in members]
    same_step: dict[int, set[int]] = {}
    for coupling in couplings.values():
        if coupling.producer in numbers and coupling.input.cells:  # an empty array carries nothing
            producers[numbers[coupling.consumer]].append(numbers[coupling.producer])
            reads[numbers[coupling.consumer]].add((numbers[coupling.producer], schedule_of(coupling)))
            if coupling.wire.delay_steps == 0:
                same_step.setdefault(numbers[coupling.consumer], set()).add(numbers[coupling.producer])
    suppliers = [member.interface.supplier for member in members]
    costs_s = [step_costs_s.get(member.interface.model, 0.0) / member.stride for member in members]
    loners = {number for number, member in enumerate(members) if member.interface.own_process}
    scouted = {number for number, member in enumerate(members) if member.interface.scouts}
    groups = list(grouping.groups(producers, suppliers, costs_s, loners, scouted, same_step, reads))
    loops: list[int | None] = []
    if is_coupled:
        groups, loops = grouping.coupled(groups, producers, suppliers, same_step)
    order = tuple(members[number].name for number in grouping.start_order(producers, same_step))
    return [(stage, [members[number] for number in group]) for stage, group in groups], order, loops
