"""A plain number that a layer inherits must meet the unit of measure that it was written for.

A later layer may have named another model or signal. Only here are the units of both known.
"""

from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from functools import cache

from convoy.errors import Refused
from convoy.scenario.model import elements
from convoy.scenario.model.definition import (
    COLUMNS,
    SWEPT,
    SWEPT_COLUMNS,
    SWEPT_EVENTS,
    End,
    Event,
    Former,
    Scenario,
    Unit,
    Wire,
)
from convoy.scenario.model.plan import Connection, Plan
from convoy.scenario.model.rules import Check, Figure, Rules
from convoy.scenario.quantities import connectors
from convoy.scenario.resolve.implied_units import means_the_same, require_alike
from convoy.scenario.resolve.inputs.assignment import is_swept_over
from convoy.scenario.resolve.inputs.catalogue import Catalogue
from convoy.text import printable, quoted

UnitOf = Callable[[End], str | None]
"""Gives "" for what declares no unit, and None for a model that is not on offer."""


def models(scenario: Scenario) -> set[str]:
    """Those that `require_same_units` looks up."""
    return {end.model for each in scenario.formers for end in each.ends if end.model}


def of_rows(scenario: Scenario) -> tuple[Former, ...]:
    """Without those that concern only checks and figures."""
    fed = {(wire.source, wire.target) for wire in scenario.connections}
    return tuple(
        each
        for each in scenario.formers
        if each.section not in ("checks", "figures")
        and (each.section not in (COLUMNS, SWEPT_COLUMNS) or (each.key, each.name) in fed)
    )


def require_same_units(scenario: Scenario, plan: Plan, catalogue: Catalogue) -> None:
    """Code may have changed the scenario since its files were read, so a key may be gone."""
    if not scenario.formers:
        return
    unit_of, wires = _finder(catalogue), {wire.key: wire for wire in scenario.connections}
    events = {event.name or str(number): event for number, event in enumerate(scenario.events, 1)}
    rounded = {each.key: each for each in plan.connections if each.resolution}
    for former in scenario.formers:
        if former.section not in ("connections", "units", SWEPT):
            signals, value = _in_use(former, scenario, events, rounded)
            now = (End.of(each, scenario.units, plan.stated.column_units.get(each)) for each in signals)
            if unit := next(filter(None, map(unit_of, now)), None):
                _require_of_value(former, signals, value, unit, unit_of)
        elif len(former.ends) == 2 and (units := plan.stated.passed_units.get(former.name)):
            _require_of_wire(former, wires[former.name], units, scenario, unit_of)
    parameters_in_doubt(scenario, catalogue)(scenario)


def parameters_in_doubt(scenario: Scenario, catalogue: Catalogue) -> Callable[[Scenario], None]:
    """The quick part of `require_same_units`, for all cases that differ from this one only in parameters."""
    unit_of, doubts = _finder(catalogue), []
    for former in scenario.formers:
        if former.section in ("units", SWEPT) and former.name in scenario.units:
            unit = unit_of(End.of(f"{former.name}.{former.key}", scenario.units))
            if unit and unit_of(former.ends[0]) not in (unit, ""):
                doubts.append((former, unit))

    def require(case: Scenario) -> None:
        for former, unit in doubts:
            if not isinstance(case.units[former.name].parameters.get(former.key), str):
                _require_of_parameter(former, case, catalogue, unit, unit_of)

    return require


def _finder(catalogue: Catalogue) -> UnitOf:
    @cache
    def units_of(model: str, pinned: str | None) -> dict[str, str | None] | None:
        with suppress(Refused):
            of = catalogue.find(Unit(model, version=pinned)).interface
            return {each.name: each.unit for each in (*of.locals, *of.parameters, *of.inputs, *of.outputs)}
        return None

    @cache
    def unit_of(end: End) -> str | None:
        if not end.model:
            return end.unit
        units = units_of(end.model, end.version)
        return None if units is None else elements.unit_in(units, end.signal.partition(".")[2])

    return unit_of


def _require_of_parameter(
    former: Former, case: Scenario, catalogue: Catalogue, unit: str, unit_of: UnitOf
) -> None:
    name, key, owner = former.name, former.key, case.units[former.name]
    value, origin = owner.parameters.get(key), owner.origins.get(key)
    if origin and origin.swept == (former.section == SWEPT) and origin.gave(value):
        try:
            _require_of_value(former, [f"{name}.{key}"], value, unit, unit_of)
        except Refused:
            if not is_swept_over(name, owner, catalogue.find(owner), key):  # which is slow, so it comes last
                raise


def _in_use(
    former: Former, scenario: Scenario, events: Mapping[str, Event], rounded: Mapping[str, Connection]
) -> tuple[list[str], object]:
    """What the key meets now, and its value."""
    name, key = former.name, former.key
    if former.section in (COLUMNS, SWEPT_COLUMNS):
        table, _, column = key.partition(".")
        is_plain = table in scenario.tables and column in scenario.tables[table].as_inputs
        return [name], 1 if is_plain else None  # which stands for all its numbers
    if former.section == "resolutions" and (connection := rounded.get(name)):
        return [connection.target], connection.resolution
    if former.section in ("events", SWEPT_EVENTS) and (event := events.get(name)):
        return [event.input], event.set if key == "set" else event.add
    rules = scenario.rules or Rules()
    sections: dict[str, Mapping[str, Check | Figure]]
    sections = {"checks": rules.checks, "figures": rules.figures, "stops": scenario.stops}
    rule = sections.get(former.section, {}).get(name)
    return (list(rule.signals()), dict(rule.levels()).get(key)) if rule and rule.signal else ([], None)


def _plain(value: object) -> Iterator[float]:
    if isinstance(value, list | tuple):
        yield from (number for each in value for number in _plain(each))
    elif isinstance(value, int | float) and not isinstance(value, bool):
        yield value


def _require_of_value(former: Former, signals: list[str], value: object, unit: str, unit_of: UnitOf) -> None:
    end, own = next(((e, u) for e in former.ends if (u := unit_of(e)) != ""), (None, ""))
    if end is None or own == unit:
        return
    is_added = former.section in ("events", SWEPT_EVENTS) and former.key == "add"
    is_difference = len(signals) > 1 or is_added or former.section == "resolutions"
    if not all(means_the_same(each, unit, own, is_difference) for each in _plain(value)):
        place = printable(f"{former.section}.{former.name}: {former.key}")
        remedy, again = "state its unit, or ", "it"
        if former.section == "resolutions":  # which can state none
            place, remedy = f"the resolution of {printable(former.name)}", ""
        elif former.section in (COLUMNS, SWEPT_COLUMNS):
            place, again = printable(former.key), 'units = "inputs"'
        raise Refused(
            f"{place} states no unit, and {printable(signals[0])} is in {quoted(unit)} here, but it was "
            f"written for {_named(end, own)}; {remedy}give {again} again"
        )


def _require_of_wire(
    former: Former, wire: Wire, units: tuple[str, str], scenario: Scenario, unit_of: UnitOf
) -> None:
    """As in a batch that also has the layer which wrote it."""
    (source, target), own = former.ends, [unit_of(each) for each in former.ends]
    takes_any = (wire.factor, wire.offset or 0) == (1, 0) and not (units[1] or wire.term)
    if takes_any and source.signal == wire.source:
        return
    if not wire.has_factor and target != End.of(wire.target, scenario.units):
        return  # nothing says what the new model's input expects
    written = "its factor or offset was written for"
    for end, unit, before in zip(former.ends, units, own, strict=True):
        if unit and before is None and wire.has_factor:
            raise Refused(f"{wire.key}: {written} {_named(end, None)}; give that again")
        if unit and before is None:
            raise Refused(
                f"{wire.key} declares no unit, and gets {quoted(unit)} here, but its connection was written "
                f"for {_named(end, None)}; give it the factor that suits, which may be 1"
            )
    if source.signal != wire.source and own[0] and units[0] and connectors.differ(units[0], own[0]):
        raise Refused(
            f"{wire.key} gets {quoted(units[0])} here, but {written} {_named(source, own[0])}; "
            "give that again"
        )
    where = "with the models that its connection was written for; give it the factor that suits these"
    require_alike(wire.key, units, (own[0] or "", own[1] or ""), where)


def _named(end: End, unit: str | None) -> str:
    if unit is None:
        model = end.model if end.version is None else f"{end.model} {quoted(end.version)}"
        return printable(f"{end.signal} of {model}, which is not on offer, and may have another unit")
    return f"{printable(end.signal)}, in {quoted(unit)}"
