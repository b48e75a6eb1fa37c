"""Dividing checked units into groups, and giving every signal its cells."""

from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from convoy.scenario.model import limits, sized_variables
from convoy.scenario.model.definition import Unit
from convoy.scenario.model.interface import Interface, Value
from convoy.scenario.model.plan import Column, Feed, Group, GroupSpec, Source, Table, UnitSpec, plain_name
from convoy.scenario.resolve import grouping
from convoy.scenario.resolve.wiring import Coupling, by_input


class Member(NamedTuple):
    """A checked unit."""

    name: str
    interface: Interface
    parameters: dict[str, Value]
    stated: Unit
    text_cells: int


class Layout:
    """The groups and columns of a scenario. `kept` holds UNIT.OUTPUT names, or is None for all."""

    def __init__(
        self,
        step_s: float,
        members: Sequence[Member],
        couplings: dict[str, Coupling],
        tables: Sequence[Table],
        kept: set[str] | None,
        step_costs_s: Mapping[str, float],
    ) -> None:
        self._feeding = by_input(couplings)
        self._places: dict[str, tuple[int, int]] = {}  # signal: its producer, and its cell in that one's row
        self._outputs: dict[str, tuple[str, ...]] = {}
        self._namesakes = _namesakes(members)
        self.ended_cells: dict[str, int] = {}  # in the saved row, by unit
        partition = _partition(members, couplings, step_costs_s)
        in_rows = None if kept is None else kept | {each.signal for each in couplings.values()}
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
                            columns[name].append(Column(name, variable, row_cells + cell))
                        self._places[signal] = (index, cell)
                        outputs.append(variable.name)
                        cell += variable.cells
                self._outputs[name] = tuple(outputs)
                limits.require(row_cells + cell, limits.ROW_CELLS, "values a row", "choose signals with keep")
            widths.append(cell)
            row_cells += cell
        for index, table in enumerate(tables, len(partition)):
            self._places.update({f"{table.name}.{c}": (index, cell) for cell, c in enumerate(table.columns)})
        _check_size(couplings, row_cells + sum(len(table.columns) for table in tables))
        self.columns = tuple(column for of_unit in columns.values() for column in of_unit)
        self.groups = tuple(
            self._group(index, stage, group, step_s, widths[index])
            for index, (stage, group) in enumerate(partition)
        )

    def _group(
        self, index: int, stage: int, members: list[Member], step_s: float, output_cells: int
    ) -> Group:
        sources: list[Source] = []
        input_cells: dict[tuple[str, Source], int] = {}
        units = []
        for name, interface, parameters, stated, text_cells in members:
            feeds = []
            inlets = (self._feeding.get((name, each.name), ()) for each in sized_variables.inlets(interface))
            for coupling in chain.from_iterable(inlets):
                whole, at, variable, _ = coupling.target
                wire = coupling.wire
                delay, sample = wire.delay_steps, wire.sample_steps
                producer, cell = self._places[coupling.signal]
                cell += coupling.source.cell
                if producer == index:
                    changes = coupling.arithmetic, wire.resolution, coupling.map
                    feeds.append(Feed(whole.name, cell, True, delay, sample, *changes, at))
                    continue
                source, conversion = Source(producer, cell, delay, sample), coupling.arithmetic
                if wire.resolution is not None:
                    factor, offset = conversion or (1.0, 0.0)
                    narrow = variable.type == "Float32"
                    source = Source(producer, cell, delay, sample, wire.resolution, factor, offset, narrow)
                    conversion = None
                key = (wire.source, source)
                if key not in input_cells:
                    input_cells[key] = len(sources)
                    sources.extend(replace(source, cell=cell + i) for i in range(variable.cells))
                feeds.append(
                    Feed(whole.name, input_cells[key], conversion=conversion, map=coupling.map, index=at)
                )
            pin = (interface.name, interface.sha256, interface.platform)
            unit = UnitSpec(
                name, *pin, parameters, tuple(feeds), self._outputs[name], self._namesakes[name],
                stated.start_s, stated.tolerance, stated.may_end, text_cells,
            )  # fmt: skip
            units.append(unit)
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
        )


def _namesakes(members: Sequence[Member]) -> dict[str, int]:
    seen: Counter[str] = Counter()
    earlier = {}
    for member in members:
        earlier[member.name] = seen[plain := plain_name(member.name)]
        seen[plain] += 1
    return earlier


def _partition(
    members: Sequence[Member], couplings: dict[str, Coupling], step_costs_s: Mapping[str, float]
) -> list[tuple[int, list[Member]]]:
    """Each group's stage and members. A delayed connection closes a loop like any other."""
    numbers = {member.name: number for number, member in enumerate(members)}
    producers: list[list[int]] = [[] for _ in members]
    for coupling in couplings.values():
        if coupling.producer in numbers and coupling.input.cells:  # an empty array carries nothing
            producers[numbers[coupling.consumer]].append(numbers[coupling.producer])
    suppliers = [member.interface.supplier for member in members]
    costs_s = [step_costs_s.get(member.interface.model, 0.0) for member in members]
    loners = {number for number, member in enumerate(members) if member.interface.own_process}
    scouted = {number for number, member in enumerate(members) if member.interface.scouts}
    groups = grouping.groups(producers, suppliers, costs_s, loners, scouted)
    return [(stage, [members[number] for number in group]) for stage, group in groups]


def _check_size(couplings: dict[str, Coupling], row_cells: int) -> None:
    limits.require(sum(each.input.cells for each in couplings.values()), limits.ROW_CELLS, "connected values")
    reaches = [each.wire.delay_steps + each.wire.sample_steps for each in couplings.values()]
    if reaches:
        longest = max(reaches)
        limits.require(
            longest * row_cells,
            limits.HISTORY_CELLS,
            f"values held back for connection {reaches.index(longest) + 1} "
            f"(delay_steps + sample_steps = {longest:,} rows of {row_cells:,})",
            "shorten the delay, or choose signals with keep",
        )
