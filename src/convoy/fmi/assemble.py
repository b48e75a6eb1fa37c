"""Builds a native loop from a group's spec. A spec that does not fit its models raises ValueError."""

import os
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path

from msgspec.structs import replace

from convoy.fmi import layout, python_modules
from convoy.fmi._native import Loop
from convoy.fmi.isolate import quarters
from convoy.fmi.layout import Placed
from convoy.fmi.model import Model
from convoy.scenario.interface import CELL_BYTES, Variable
from convoy.scenario.plan import GroupSpec, UnitSpec


def assemble(spec: GroupSpec, models: Sequence[Model], work_dir: Path, progress_fd: int) -> Loop:
    """The group's loop, with every unit in initialisation mode."""
    if [unit.sha256 for unit in spec.units] != [model.sha256 for model in models]:
        raise ValueError("its units do not match the models given")
    members = list(zip(spec.units, models, strict=True))
    kept, output_cells = _place_each(_named(m.outputs, u.outputs, "output") for u, m in members)
    if output_cells != spec.output_cells:
        raise ValueError(f"its outputs take {output_cells} cells, not {spec.output_cells}")
    others, reading_cells = _place_each((_not_kept(u, m) for u, m in members), output_cells)
    inputs, staged_cells = _place_each(_connected(u, m) for u, m in members)

    loop = Loop(spec.input_cells, output_cells, reading_cells, staged_cells, progress_fd)
    for (unit, model), placed in zip(members, inputs, strict=True):
        _add_feeds(loop, unit, model, placed)
    for index, (unit, model) in enumerate(members):
        _instantiate(loop, unit, model, work_dir, spec.step_s)
        _set_parameters(loop, index, unit, model)
        _add_inputs(loop, index, model, inputs[index])
        for batch in _output_batches(model, kept[index], others[index]):
            loop.add_batch(index, batch, True, False, False)
    loop.initialise()
    return loop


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
    inputs = _named(model.inputs, [feed.variable for feed in unit.feeds], "input")
    seen: dict[tuple[str, int], str] = {}
    for variable in inputs:
        key = layout.call_type(model, variable), model.references[variable.name]
        if key in seen:
            raise ValueError(f'{unit.name}: "{seen[key]}" and "{variable.name}" are one input, wired twice')
        seen[key] = variable.name
    return inputs


def _place_each(units: Iterable[list[Variable]], cell: int = 0) -> tuple[list[list[Placed]], int]:
    placements = []
    for variables in units:
        placed, cell = layout.place(variables, cell)
        placements.append(placed)
    return placements, cell


def _add_inputs(loop: Loop, index: int, model: Model, inputs: list[Placed]) -> None:
    guarded, discrete = set(model.guarded_text), set(model.discrete)
    kinds: dict[tuple[bool, bool], list[Placed]] = {}
    for variable, cell in inputs:
        kinds.setdefault((variable.name in guarded, variable.name in discrete), []).append((variable, cell))
    for kind in sorted(kinds):
        for batch in layout.batches(model, kinds[kind]):
            loop.add_batch(index, batch, False, *kind)


def _output_batches(model: Model, kept: list[Placed], others: list[Placed]) -> list[layout.Batch]:
    """Texts that are not kept are read apart, because only those may be too long for their cells."""
    texts = [placed for placed in others if placed[0].type in layout.TEXT_TYPES]
    numbers = [placed for placed in others if placed[0].type not in layout.TEXT_TYPES]
    return layout.batches(model, kept + numbers) + layout.batches(model, texts)


def _add_feeds(loop: Loop, unit: UnitSpec, model: Model, inputs: list[Placed]) -> None:
    for feed, (variable, cell) in zip(unit.feeds, inputs, strict=True):
        kind = layout.TYPES.index(layout.call_type(model, variable))
        factor, offset = feed.conversion or (1.0, 0.0)
        pairs = b"".join((number % 2**64).to_bytes(8, "little") for pair in feed.map for number in pair)
        loop.add_feed(
            feed.inside, feed.cell, cell, variable.cells, feed.delay_steps, feed.sample_steps,
            kind, bool(feed.conversion or feed.resolution), factor, offset, feed.resolution or 0.0, pairs,
        )  # fmt: skip


def _instantiate(loop: Loop, unit: UnitSpec, model: Model, work_dir: Path, step_s: float) -> None:
    own = quarters(model, work_dir)
    folder = own.resources
    resources: str | None = folder.as_uri()
    if model.major_version == 3:
        resources = f"{folder}/" if folder.is_dir() else None
    python_modules.prepare(folder)
    loop.add_unit(
        os.fsencode(own.folder), os.fsencode(own.library), own.own_namespace,
        model.binary.prefix, model.major_version, unit.instance_name,
        model.guid, resources, model.uses_events, model.binary.draws_random, model.pace(step_s),
    )  # fmt: skip


def _set_parameters(loop: Loop, index: int, unit: UnitSpec, model: Model) -> None:
    def assign(variables: Iterable[Variable], repeats: bool = False) -> None:
        for variable in variables:
            row = layout.encode(model, variable, unit.parameters[variable.name])
            for batch in layout.batches(model, [(replace(variable, cells=len(row) // CELL_BYTES), 0)]):
                loop.assign(index, batch, row, repeats)

    given = _named(model.parameters, unit.parameters, "parameter")
    if structural := [variable for variable in given if variable.name in model.structural]:
        loop.configure(index, True)
        assign(structural)
        loop.configure(index, False)
    assign(variable for variable in given if variable.name not in model.structural)
    if model.major_version == 2:
        # The standard allows parameters on either side of SetupExperiment, but 20-sim's resets them.
        loop.set_up(index)
        assign(given, repeats=True)
