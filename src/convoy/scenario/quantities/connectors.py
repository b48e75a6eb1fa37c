"""The units that an SSP system gives to the ends of a connection, held against those of the models."""

import math
import re

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import measures
from convoy.scenario.model.interface import BaseUnit, Variable
from convoy.scenario.model.plan import ConnectorUnit, DefinedUnit
from convoy.scenario.quantities import compound_units
from convoy.text import quoted

IDENTITY = (1.0, 0.0)
NO_UNITS = ("1", "-")  # a ratio, but also what people write for a unit that they do not know

_ROUNDING = 1e-4  # of the factor in a unit's definition

Change = tuple[float, float]  # a factor and an offset


def written(unit: Variable) -> ConnectorUnit:
    """As a scenario states it: by its name alone, where that says as much."""
    name, base = unit.unit or "", unit.base_unit
    if base in (None, measures.usual(name)):
        return name
    return DefinedUnit(name, base.exponents, base.factor, base.offset)


def measure(unit: ConnectorUnit) -> Variable:
    if isinstance(unit, str):
        return Variable("", unit=unit)
    return Variable("", unit=unit.name, base_unit=BaseUnit(unit.exponents, unit.factor, unit.offset))


def between(first: Variable | None, second: Variable | None) -> Change | None:
    """The conversion between a connector and its variable, in either order; None if it changes nothing.

    Refused if they have different units that cannot be converted.
    """
    if not (first and second and first.unit and second.unit) or first.unit == second.unit:
        return None
    relative = first.relative or second.relative
    try:
        return measures.conversion(replace(first, relative=relative), replace(second, relative=relative))
    except Refused:
        if first.unit in NO_UNITS or second.unit in NO_UNITS or _are_spelled_alike(first, second):
            return None
        raise


def differ(first: str, second: str) -> bool:
    """Whether two names are not known to mean one unit."""
    try:
        return between(measure(first), measure(second)) is not None
    except Refused:
        return not compound_units.same(first, second)


def _are_spelled_alike(first: Variable, second: Variable) -> bool:
    """As `N*m` and `N.m` are, or `1/min` and `rpm`."""
    names = [re.sub(r"[\s*.·^]", "", measures.bare(each.unit or "")) for each in (first, second)]
    usual = measures.spelled_as(names[0], second), measures.spelled_as(names[1], first)
    return names[0] == names[1] or any(
        name and measures.COMMON[name] == measures.usual(other.unit or "")
        for name, other in zip(usual, (second, first), strict=True)
    )


def is_same(changes: list[Change | None], whole: Change) -> bool:
    """Whether the changes, one after another, come to the whole."""
    factor, offset = IDENTITY
    for scale, shift in filter(None, changes):
        factor, offset = scale * factor, scale * offset + shift
    pairs = zip((factor, offset), whole, strict=True)
    return all(math.isclose(*pair, rel_tol=_ROUNDING, abs_tol=1e-9) for pair in pairs)


def in_unit(variable: Variable, stated: Variable) -> Variable:
    """The variable with its connector's unit, if it has none or only that unit's name."""
    if variable.unit in (None, stated.unit) and not variable.base_unit:
        return replace(variable, unit=stated.unit, base_unit=stated.base_unit)
    return variable


def completed(variable: Variable, unit: ConnectorUnit | None, other: Variable) -> Variable:
    """Like `in_unit`. One with no unit of its own is a difference if the other end is."""
    if not unit:
        return variable
    if not variable.unit:
        if unit in NO_UNITS and (base := measures.likely(other)) and any(base.exponents):
            return other
        variable = replace(variable, relative=variable.relative or other.relative)
    return in_unit(variable, measure(unit))


def require_fit(
    change: Change, source: Variable, target: Variable, units: tuple[ConnectorUnit | None, ...]
) -> None:
    """Refuses a factor and offset that were meant for the connectors' units, if the models' need others."""
    first, last = (measure(unit) if unit else None for unit in units)
    try:
        if is_same([between(source, first), change, between(last, target)], change):
            return
    except Refused:
        pass
    said = [
        f"{key} is {quoted(stated.unit)}, but the model's {own.name} is in {quoted(own.unit)}"
        for key, stated, own in (("from_unit", first, source), ("to_unit", last, target))
        if stated and own.unit and stated.unit != own.unit
    ]
    raise Refused(
        f"{', and '.join(said)}; import again without --offline, or remove from_unit and to_unit "
        "once the connection is right for the models' units"
    )
