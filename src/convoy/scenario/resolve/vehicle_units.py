"""A sweep may give a constant or a column another unit than its vehicle does only where that is converted."""

from collections.abc import Iterator

from convoy.errors import Refused
from convoy.scenario.model.definition import Scenario
from convoy.scenario.model.plan import Plan
from convoy.scenario.model.rules import Check, Figure
from convoy.scenario.quantities import connectors
from convoy.scenario.quantities.table_columns import heading_of, table_columns
from convoy.scenario.resolve.catalogue import Catalogue
from convoy.scenario.resolve.checks import column_name
from convoy.text import quoted

_Use = tuple[str, str]  # a signal, and what takes its numbers whatever their unit


def require_kept(scenario: Scenario, plan: Plan, catalogue: Catalogue) -> None:
    changed = {
        signal: f"{signal} is in {quoted(unit)} here and in {quoted(own)} without the sweep"
        for name, table in scenario.tables.items()
        for column, unit in zip(table.columns, table.column_units, strict=False)
        if (own := scenario.vehicle_units.get(signal := f"{name}.{column}"))
        and unit
        and connectors.differ(unit, own)
    }
    if not changed:
        return
    for source, use in (*_fed(scenario, catalogue), *_compared(plan)):
        if source in changed:
            raise Refused(f"{changed[source]}, but {use}; use one unit in both")


def _fed(scenario: Scenario, catalogue: Catalogue) -> Iterator[_Use]:
    measured = {
        f"{name}.{each.name}"
        for name, unit in scenario.units.items()
        for each in catalogue.find(unit).interface.inputs
        if each.unit and each.unit not in connectors.NO_UNITS
    }
    for wire in (each for each in scenario.connections if not each.convert):
        if wire.has_factor:
            yield wire.source, f"reaches {wire.target} through the same factor or offset"
        elif not wire.to_unit and column_name(wire.target, measured) not in measured:
            yield wire.source, f"reaches {wire.target} unconverted"


def _compared(plan: Plan) -> Iterator[_Use]:
    if not plan.rules:
        return
    columns = {column.name: column for column in (*plan.columns, *table_columns(plan))}
    rules: list[Check | Figure] = [*plan.rules.checks.values(), *plan.rules.figures.values()]
    pairs = [pair for r in rules if r.minus for pair in ((r.signal, r.minus), (r.minus, r.signal))]
    for signal, other in pairs:
        if not (columns[column_name(other, columns)].variable.unit or heading_of(plan, other).fed):
            yield signal, f"is compared with {other}, which declares no unit"
    for rule in rules:
        levels = (rule.min, rule.max) if isinstance(rule, Check) else (rule.above, rule.below)
        plain = [each for each in levels if isinstance(each, int | float)]
        if any(plain) or (plain and not rule.minus):  # a difference of 0 is that in every unit
            yield rule.signal, "meets a limit that states no unit"
