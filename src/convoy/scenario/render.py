"""From a plan back to a scenario, to run it again."""

from convoy.scenario.definition import Scenario, Series, Unit, Wire
from convoy.scenario.plan import Connection, Plan, Table


def pinned(plan: Plan, *, current_models: bool = False) -> Scenario:
    """A scenario that resolves to the same plan, or is refused if a model's build or platform is gone.

    With `current_models`, nothing is pinned: it is the same experiment on what suppliers offer today.
    """
    stated, converted = plan.stated, set(plan.stated.converted)
    units = {
        unit.name: Unit(
            f"{group.supplier}/{unit.model}",
            unit.parameters | stated.quantities.get(unit.name, {}),
            version=None if current_models else unit.sha256,
            platform=None if current_models else unit.platform,
            start_s=unit.start_s,
            tolerance=unit.tolerance,
            may_end=unit.may_end,
        )
        for group in plan.groups
        for unit in group.spec.units
    }
    return Scenario(
        name=plan.name,
        origin=f"run {plan.name}",
        step_s=plan.step_s,
        stop_s=plan.steps * plan.step_s,
        units={name: units[name] for name in plan.units},
        connections=tuple(_wire(each, each.target in converted) for each in plan.connections),
        tables={table.name: _series(table, stated.column_units) for table in plan.tables},
        keep=tuple(column.name for column in plan.columns) or None,
        rules=plan.rules or None,
        stops=stated.stops,
        labels=stated.labels,
    )


def _series(table: Table, column_units: dict[str, str]) -> Series:
    units = tuple(column_units.get(f"{table.name}.{column}") for column in table.columns)
    return Series(
        table.columns,
        units,
        table.times_s,
        table.values,
        table.interpolation,
        True,
        lengths=table.lengths or (),
    )


def _wire(connection: Connection, convert: bool) -> Wire:
    factor, offset = (None, None) if convert else connection.conversion or (None, None)
    return Wire(
        connection.source,
        connection.target,
        connection.delay_steps,
        connection.sample_steps,
        convert=convert,
        factor=factor,
        offset=offset,
        resolution=connection.resolution,
        map=connection.map,
    )
