"""Values in `parameters` for inputs that something else feeds.

Such a value is at most a first guess, so it is refused where it would pass for what the unit gets.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import elements, parameters, validation
from convoy.scenario.model.definition import CONSTANTS
from convoy.scenario.model.elements import Part
from convoy.scenario.model.interface import Value
from convoy.scenario.model.plan import Plan, Table
from convoy.scenario.resolve.inputs.assignment import Assigned
from convoy.scenario.resolve.inputs.events import Effect, Effects
from convoy.scenario.resolve.inputs.wiring import Coupling, by_input
from convoy.text import quoted


def checked(
    plan: Plan,
    assigned: Mapping[str, Assigned],
    couplings: dict[str, Coupling],
    effects: Effects,
) -> tuple[str, ...]:
    """Each UNIT.VARIABLE whose value is only a first guess."""
    feeding = {(unit, each[0].target.whole.identity): each for (unit, _), each in by_input(couplings).items()}
    stages = {unit.name: group.stage for group in plan.groups for unit in group.spec.units}
    tables = {table.name: table for table in plan.tables}
    guesses: dict[str, None] = {}
    for unit, own in assigned.items():
        for part, is_swept in own.parts:
            if is_swept:
                _refuse_hidden(unit, part, effects.get((unit, part.whole.name), []), plan.steps)
            wires = feeding.get((unit, part.whole.identity), [])
            for coupling, given in _replaced(part, own.values[part.whole.name], is_swept, wires):
                terms = (each for each in wires if each.wire.target == coupling.wire.target)
                is_in_loop = any(stages.get(each.producer) == stages[unit] for each in terms)
                table = tables.get(coupling.producer)
                if table and not is_in_loop and not _starts_with(table, plan.step_s, coupling, given):
                    raise _no_effect(coupling, _advice(coupling, given, is_swept))
                if is_swept and not table and not is_in_loop:
                    advice = f"sweep a parameter of {coupling.producer}, or remove that connection"
                    raise _no_effect(coupling, advice)
                guesses[f"{unit}.{part.whole.name}"] = None
    return tuple(guesses)


def _replaced(
    part: Part, value: Value, is_swept: bool, wires: list[Coupling]
) -> Iterator[tuple[Coupling, Value]]:
    """The connections that replace what was given for the part, each with its share of the whole `value`.

    A list for a partly connected array has to hold something in the connected places too.
    """
    whole, depth = part.whole, len(part.at)
    met = [each for each in wires if each.target.at[:depth] == part.at[: len(each.target.at)]]
    fed = [each.target.at[depth:] for each in met if each.wire.term <= 1]
    is_covered = bool(met) and elements.fill(whole.shape[depth:], fed)
    for each in met:
        given = value[each.target.elements] if whole.shape else [value]
        if is_covered or (is_swept and any(given) and given != _start(each.target)):
            yield each, given if each.input.shape else given[0]


def _start(part: Part) -> Value:
    whole = part.whole
    return parameters.typed_start(whole)[part.elements] if elements.has_start(whole) else None


def _starts_with(table: Table, step_s: float, coupling: Coupling, given: Value) -> bool:
    """Whether the connection gives that very value at first. A model may need it to be set up."""
    from convoy.scenario.semantics.table_sampling import table_rows  # imports numpy

    row = memoryview(table_rows(replace(table, types=()), step_s, 0, 1)).cast("d")
    first: Value = row[table.columns.index(coupling.output.name)]
    first = dict(coupling.map).get(first, first)
    factor, offset = coupling.arithmetic or (1.0, 0.0)
    return math.isclose(factor * first + offset, given)


def _advice(coupling: Coupling, given: Value, is_swept: bool) -> str:
    if coupling.producer != CONSTANTS:
        instead = f"sweep {coupling.producer}.file" if is_swept else "remove the value"
        return f"{instead}, or remove that connection"
    if is_swept:
        return f"sweep {coupling.wire.source} in its place"
    if coupling.wire.has_factor or coupling.map:
        return f"remove the value, and set {coupling.wire.source}"
    value = f"{given!r} {coupling.input.unit}" if coupling.input.unit else given
    return f"remove the value, and set {coupling.wire.source} = {quoted(value)} if that is meant"


def _no_effect(coupling: Coupling, advice: str) -> Refused:
    wire = coupling.wire
    return Refused(f"a value for {wire.target} would change nothing, as {wire.source} feeds it; {advice}")


def _refuse_hidden(unit: str, part: Part, effects: list[Effect], steps: int) -> None:
    spans, depth = defaultdict(list), len(part.at)
    for at, event in effects:
        if at[:depth] == part.at and not event.adds:
            spans[at[depth:]].append((event.first_row, event.end_row))
    hidden = [at for at, each in spans.items() if validation.covers(each, steps)]
    if hidden and elements.fill(part.whole.shape[depth:], hidden):
        raise Refused(
            f"a value for {unit}.{part.variable.name} would change nothing, as an event sets it in "
            "every step; remove that event, or give it a later at"
        )
