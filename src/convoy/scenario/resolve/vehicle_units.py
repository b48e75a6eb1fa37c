"""A sweep or a variant may give a constant or a column another unit only where that is converted."""

from convoy.errors import Refused
from convoy.scenario.model import elements, measures
from convoy.scenario.model.definition import CONSTANTS, Scenario
from convoy.scenario.model.interface import Variable
from convoy.scenario.model.plan import Plan
from convoy.scenario.model.rules import Check, Figure
from convoy.scenario.quantities import connectors
from convoy.scenario.resolve.inputs.catalogue import Catalogue
from convoy.text import quoted


def require_fed(scenario: Scenario, plan: Plan, catalogue: Catalogue) -> None:
    """That no connection depends on a unit that a later layer has changed."""
    if not plan.stated.vehicle_units:
        return
    measured = {
        f"{name}.{each.name}"
        for name, unit in scenario.units.items()
        for each in catalogue.find(unit).interface.inputs
        if each.unit and each.unit not in connectors.NO_UNITS
    }
    for wire in (each for each in scenario.connections if not each.convert):
        if wire.has_factor:
            _require_kept(plan, wire.source, f"reaches {wire.target} through the same factor or offset")
        elif not wire.to_unit and measured.isdisjoint((wire.target, elements.split(wire.target)[0])):
            _require_kept(plan, wire.source, f"reaches {wire.target} unconverted")


def require_compared(plan: Plan, signal: str, other: str, variable: Variable) -> None:
    """Of the two ends of a difference. The variable is the other's."""
    if not variable.unit:
        _require_kept(plan, signal, f"is compared with {other}, which declares no unit")


def require_limited(plan: Plan, rule: Check | Figure) -> None:
    """That the rule's limits mean what they do where they were written."""
    plain = [each for _, each in rule.levels() if isinstance(each, int | float)]
    if any(plain) or (plain and not rule.minus):  # a difference of 0 is that in every unit
        _require_kept(plan, rule.signal, "meets a limit that states no unit")


def require_convertible(plan: Plan, signal: str) -> None:
    """Of a column in an expression, which converts it only from a unit that is known."""
    units = plan.stated.vehicle_units.get(signal), plan.stated.column_units.get(signal)
    if not all(measures.usual(each or "") for each in units):
        _require_kept(plan, signal, "an expression reads it")


def _require_kept(plan: Plan, signal: str, use: str) -> None:
    if (own := plan.stated.vehicle_units.get(signal)) is None:
        return
    here = f"{signal} is in {quoted(plan.stated.column_units[signal])} here"
    if own:
        raise Refused(
            f"{here} and in {quoted(own)} in the vehicle or its first case, but {use}; use one unit in both, "
            "or in a variant, give all that reads it again"
        )
    place = f"[{CONSTANTS}]" if signal.startswith(f"{CONSTANTS}.") else "that table"
    raise Refused(
        f"{here} and has no unit in the vehicle or its first case, but {use}; write it in {place} "
        "with the unit that this is meant for"
    )
