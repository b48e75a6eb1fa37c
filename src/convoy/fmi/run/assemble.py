"""Builds a native loop from a group's spec. A spec that does not fit its models raises ValueError."""

import math
import os
import struct
from collections.abc import Collection, Iterable, Sequence
from pathlib import PurePath

from msgspec.structs import replace

from convoy.fmi.package import cell_layout
from convoy.fmi.package.cell_layout import Placed
from convoy.fmi.package.model import Model, Pace
from convoy.fmi.run import ranges
from convoy.fmi.run.deferred_init import DeferredInit, Member
from convoy.fmi.run.homes import Home
from convoy.fmi.run.loop import Loop
from convoy.fmi.run.progress import noting_full_disk
from convoy.fmi.wine.process import on_drive_c
from convoy.scenario.model import sized_variables
from convoy.scenario.model.interface import CELL_BYTES, FLOATS, Variable
from convoy.scenario.model.plan import UNCONNECTED, Feed, GroupSpec, UnitSpec
from convoy.scenario.model.widening import form_of
from convoy.scenario.resolve.timing import clock_steps
from convoy.scenario.semantics.initialisation import Care


def assemble(
    spec: GroupSpec, models: Sequence[Model], home: Home, progress_fd: int, care: Care, first_index: int
) -> tuple[Loop, list[Member]]:
    """The group's loop, with every unit in initialisation mode."""
    if [unit.sha256 for unit in spec.units] != [model.sha256 for model in models]:
        raise ValueError("its units do not match the models given")
    models = [sized_variables.with_locals(m, u.locals) for u, m in zip(spec.units, models, strict=True)]
    pairs = [
        (u, sized_variables.fitted(m.with_solver(u.solver), u.parameters, u.may_end, u.text_cells))
        for u, m in zip(spec.units, models, strict=True)
    ]
    kept, output_cells = _place_each(_named(m.outputs, u.outputs, "output") for u, m in pairs)
    if output_cells != spec.output_cells:
        raise ValueError(f"its outputs take {output_cells} cells, not {spec.output_cells}")
    others, reading_cells = _place_each((_not_kept(u, m) for u, m in pairs), output_cells)
    inputs, staged_cells = _place_each(_connected(u, m) for u, m in pairs)
    members = [Member(*pair, *placed) for pair, *placed in zip(pairs, inputs, kept, others, strict=True)]

    loop = Loop(home, spec.input_cells, output_cells, reading_cells, staged_cells, progress_fd, first_index)
    with noting_full_disk(progress_fd), loop.gathering():
        _fill(loop, members, home, spec.step_s, care)
    return loop, members


def _fill(loop: Loop, members: list[Member], home: Home, step_s: float, care: Care) -> None:
    for index, member in enumerate(members):
        for feed, placed in zip(member.unit.feeds, member.fed(), strict=True):
            _add_feed(loop, index, member, feed, placed)
    set_events(loop, members)
    for index, member in enumerate(members):
        unit, model = member.unit, member.model
        if index:
            loop.flush()  # the next unit's quarters may change the environment
        _instantiate(loop, unit, model, home, _pace(member, step_s, care, index in care.told_stop))
        loop.set_rhythm(index, unit.stride, model.own_time(step_s), _clocks(model, unit.stride * step_s))
        _set_parameters(loop, index, unit, model)
        _add_inputs(loop, index, model, member.inputs)
        for batch in _output_batches(model, member.kept, member.others):
            loop.add_batch(index, batch, True, False, False)
    _add_ranges(loop, members)
    loop.initialise()
    for index, (unit, model, *_) in enumerate(members):  # FMI 2.0 allows these no earlier
        _assign(loop, index, unit, model, [each for each in model.inputs if each.name in unit.parameters])


def feeds_alone(spec: GroupSpec, model: Model, home: Home) -> tuple[Loop, list[Placed]]:
    """A started loop that works out one unit's inputs and loads no model, and where those are staged."""
    (unit,) = spec.units
    model = sized_variables.fitted(model, unit.parameters, unit.may_end, unit.text_cells)
    inputs, staged_cells = cell_layout.place(_connected(unit, model), 0)
    loop, member = Loop(home, spec.input_cells, 0, 0, staged_cells), Member(unit, model, inputs, [], [])
    for feed, placed in zip(unit.feeds, member.fed(), strict=True):
        _add_feed(loop, 0, member, feed, placed)
    set_events(loop, [member])
    loop.initialise()
    DeferredInit(loop, [member], ())  # for the elements that nothing feeds
    loop.start()
    return loop, inputs


def _pace(member: Member, step_s: float, care: Care, told_stop: bool) -> Pace:
    unit, model = member.unit, member.model
    pace, start, row_step = (
        model.pace(unit.stride * step_s),
        model.own_time(unit.start_s),
        model.own_time(step_s),
    )
    # A model must refuse to pass its stop time, and the last step's sum may be rounded up.
    stop = max(
        start + care.last_step * row_step, start + (care.last_step - unit.stride) * row_step + pace.step
    )
    return pace._replace(
        start=start,
        stop=stop if told_stop or unit.needs_stop else pace.stop,
        tolerance=unit.tolerance or 0.0,
        last_step=care.last_step,
        ended_cell=next((cell for each, cell in member.kept if each is sized_variables.ENDED), -1),
    )


def _clocks(model: Model, step_s: float) -> bytes:
    clocks = zip(model.timing.clocks, clock_steps(model.timing, step_s), strict=True)
    told = {
        each.reference: model.own_time(each.interval_s)
        for each in model.timing.clocks
        if each.reference in model.told_clocks
    }
    return b"".join(
        struct.pack("<3qd", each.reference, *steps, told.get(each.reference, 0)) for each, steps in clocks
    )


def _named(variables: Iterable[Variable], names: Collection[str], role: str) -> list[Variable]:
    by_name = {variable.name: variable for variable in variables} if names else {}
    for name in names:
        if name not in by_name:
            raise ValueError(f'a model has no {role} "{name}"')
    return [by_name[name] for name in names]


def _not_kept(unit: UnitSpec, model: Model) -> list[Variable]:
    kept = set(unit.outputs)
    return [variable for variable in model.outputs if variable.name not in kept]


def _connected(unit: UnitSpec, model: Model) -> list[Variable]:
    whole = [feed.variable for feed in unit.feeds if not feed.index and feed.term <= 1]
    in_parts = dict.fromkeys(feed.variable for feed in unit.feeds if feed.index)
    inputs = _named(sized_variables.inlets(model), [*whole, *in_parts], "input")
    seen: dict[tuple[str, int], str] = {}
    for variable in inputs:
        key = cell_layout.call_type(model, variable), model.references[variable.name]
        if key in seen:
            raise ValueError(f'{unit.name}: "{seen[key]}" and "{variable.name}" are one input, wired twice')
        seen[key] = variable.name
    return inputs


def _place_each(units: Iterable[list[Variable]], cell: int = 0) -> tuple[list[list[Placed]], int]:
    placements = []
    for variables in units:
        placed, cell = cell_layout.place(variables, cell)
        placements.append(placed)
    return placements, cell


def _add_inputs(loop: Loop, index: int, model: Model, inputs: list[Placed]) -> None:
    guarded, discrete = set(model.guarded_text), set(model.discrete)
    kinds: dict[tuple[bool, bool], list[Placed]] = {}
    for variable, cell in inputs:
        kinds.setdefault((variable.name in guarded, variable.name in discrete), []).append((variable, cell))
    for kind in sorted(kinds):
        for batch in cell_layout.batches(model, kinds[kind]):
            loop.add_batch(index, batch, False, *kind)


def _add_ranges(loop: Loop, members: list[Member]) -> None:
    fed = [(index, m.model, variable) for index, m in enumerate(members) for variable, _ in m.fed()]
    for feed, (index, model, variable) in enumerate(fed):
        if ranges.is_limited(variable):
            kind = cell_layout.TYPES.index(cell_layout.call_type(model, variable))
            loop.add_range(index, feed, kind, variable.name, ranges.spans(model, variable))


def _output_batches(model: Model, kept: list[Placed], others: list[Placed]) -> list[cell_layout.Batch]:
    """Texts that are not kept are read apart, because only those may be too long for their cells."""
    texts = [placed for placed in others if placed[0].type in cell_layout.TEXT_TYPES]
    numbers = [placed for placed in others if placed[0].type not in cell_layout.TEXT_TYPES]
    fetched = [placed for placed in kept + numbers if placed[0] is not sized_variables.ENDED]
    return cell_layout.batches(model, fetched) + cell_layout.batches(model, texts)


def _add_feed(loop: Loop, index: int, member: Member, feed: Feed, placed: Placed) -> None:
    (variable, cell), model = placed, member.model
    kind = cell_layout.TYPES.index(cell_layout.call_type(model, variable))
    factor, offset = feed.conversion or (1.0, 0.0)
    pairs = b"".join((number % 2**64).to_bytes(8, "little") for pair in feed.map for number in pair)
    start = b""
    if feed.cell == UNCONNECTED:
        start = cell_layout.encode(model, variable, variable.start, _value_cells(variable))
    loop.add_feed(
        index, feed.inside, 0 if start and not feed.inside else feed.cell, cell, variable.cells,
        feed.delay_steps, feed.sample_steps, member.unit.stride, feed.average,
        kind, _converts(feed, variable), form_of(feed.cell_type or variable.type),
        bool(feed.conversion), factor, offset, feed.resolution or 0.0, pairs, start, feed.term > 1,
    )  # fmt: skip


def _value_cells(variable: Variable) -> int:
    return variable.cells // max(math.prod(variable.shape), 1)


def _converts(feed: Feed, variable: Variable) -> bool:
    changes = feed.conversion, feed.resolution, feed.average, feed.cell_type, feed.term
    return any(changes) or bool(variable.type in FLOATS and feed.overrides)


def set_events(loop: Loop, members: list[Member], replaces: bool = False) -> None:
    """Gives the loop's feeds their overrides. It `replaces` those that a restored loop has brought along."""
    fed = (
        (m.model, feed, each) for m in members for feed, (each, _) in zip(m.unit.feeds, m.fed(), strict=True)
    )
    for number, (model, feed, variable) in enumerate(fed):
        if replaces:
            loop.drop_overrides(number, _converts(feed, variable))
        for each in reversed(feed.overrides):
            scalar = replace(variable, shape=(), type="Float64" if variable.type in FLOATS else variable.type)
            value = cell_layout.encode(model, scalar, each.value, cells := _value_cells(variable))
            loop.add_override(number, each.first_row, each.end_row, each.element * cells, each.adds, value)


def _instantiate(loop: Loop, unit: UnitSpec, model: Model, home: Home, pace: Pace) -> None:
    own = home.unit_files(model)
    folder: PurePath = own.resources
    library: PurePath = own.library
    separator = "/"
    if model.binary.is_for_windows:
        folder, library = on_drive_c(own.folder, own.resources), on_drive_c(own.folder, own.library)
        separator = "\\"
    resources: str | None = folder.as_uri()
    if model.major_version == 3:
        resources = f"{folder}{separator}" if own.has_resources else None
    loop.add_unit(
        os.fsencode(own.folder), os.fsencode(library),
        model.binary.prefix, model.major_version, unit.instance_name,
        model.guid, resources, model.exchange.states if unit.solver and model.exchange else b"",
        model.uses_events, pace,
        has_own_stack=not model.own_process, has_own_heap=not (model.own_process or model.binary.allocators),
        ignores_place=model.ignores_place,
    )  # fmt: skip


def _set_parameters(loop: Loop, index: int, unit: UnitSpec, model: Model) -> None:
    inputs = {variable.name for variable in model.inputs}
    given = _named(model.parameters, [name for name in unit.parameters if name not in inputs], "parameter")
    if structural := [variable for variable in given if variable.name in model.structural]:
        loop.configure(index, True)
        _assign(loop, index, unit, model, structural)
        loop.configure(index, False)
    _assign(loop, index, unit, model, [each for each in given if each.name not in model.structural])
    if model.major_version == 2:
        # The standard allows parameters on either side of SetupExperiment, but 20-sim's resets them.
        loop.set_up(index)
        _assign(loop, index, unit, model, given, repeats=True)


def _assign(
    loop: Loop, index: int, unit: UnitSpec, model: Model, variables: list[Variable], repeats: bool = False
) -> None:
    for variable in variables:
        row = cell_layout.encode(model, variable, unit.parameters[variable.name])
        for batch in cell_layout.batches(model, [(replace(variable, cells=len(row) // CELL_BYTES), 0)]):
            loop.assign(index, batch, row, repeats)
