"""Checking a scenario's `[[events]]` against the inputs that they change."""

from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import elements, parameters, validation
from convoy.scenario.model.definition import Event, Scenario, at
from convoy.scenario.model.elements import Part
from convoy.scenario.model.interface import CELL_BYTES, FLOATS, Value, Variable
from convoy.scenario.model.plan import Override
from convoy.scenario.resolve.inputs.catalogue import Entry
from convoy.scenario.resolve.inputs.wiring import Coupling


class Effect(NamedTuple):
    """A checked event. Its override counts elements from the start of the whole variable."""

    at: elements.Index
    override: Override


Effects = dict[tuple[str, str], list[Effect]]
"""By unit and whole variable, in the file's order."""


def effects(
    scenario: Scenario,
    steps: int,
    entries: Mapping[str, Entry],
    couplings: Mapping[str, Coupling],
    given: Mapping[str, list[Variable]],
) -> Effects:
    """`given` has the variables that each unit's parameters set."""
    if not scenario.events:
        return {}
    # A variable with aliases goes by one name: that of its connection, start value or first event.
    valued = {(unit, each.identity): each for unit in given for each in given[unit]}
    valued |= {(each.consumer, each.target.whole.identity): each.target.whole for each in couplings.values()}
    named, found = dict(valued), defaultdict(list)
    for number, event in enumerate(scenario.events, 1):
        with at(f"event {number}"):
            unit, _, name = event.input.partition(".")
            part = entries[unit].part(unit, "input", name)
            has_start = part.variable.private or part.variable.start is not None
            if (unit, part.whole.identity) not in valued and not has_start:
                raise Refused(
                    f"{event.input} is not connected, and has no start value to keep outside the event; "
                    f"give one in units.{unit}.parameters"
                )
            rows = validation.event_rows(event, scenario.step_s)
            override = Override(
                rows.start, min(rows.stop, steps), part.elements.start, _value(event, part), event.set is None
            )
            whole = named.setdefault((unit, part.whole.identity), part.whole)
            found[unit, whole.name].append(Effect(part.at, override))
    return dict(found)


def _value(event: Event, part: Part) -> Value:
    variable = part.variable
    key, written = ("add", event.add) if event.set is None else ("set", event.set)
    if variable.shape:
        first = elements.named(part.whole.name, part.at + (1,) * len(variable.shape))
        raise Refused(f"{event.input} is an array; name one element in each event, such as {first}")
    if key == "add" and variable.type not in FLOATS:
        raise Refused(f"{event.input} is {variable.type}, and add needs a floating-point input; use set")
    if key == "add" or not variable.tunable:  # a signal may overshoot, and a fault may be meant to
        variable = replace(variable, minimum=None, maximum=None)
    with at(key):
        value = parameters.scalar(written, replace(variable, relative=True) if key == "add" else variable)
        if variable.guarded:
            parameters.require_unguarded(value, variable)
        if isinstance(value, str | bytes):
            room_bytes = (variable.cells - 1) * CELL_BYTES
            if len(value.encode() if isinstance(value, str) else value) > room_bytes:
                raise Refused(f"is longer than the {room_bytes:,} bytes that the model's owner allows")
    return value
