"""From a plan back to a scenario, to run it again."""

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import own_models
from convoy.scenario.model.definition import Scenario, Series, Stored, Unit, Wire
from convoy.scenario.model.interface import Value
from convoy.scenario.model.plan import Connection, Heading, Plan, Stated, Table, UnitSpec
from convoy.scenario.model.within import VERSION
from convoy.scenario.quantities.table_columns import heading_of


def pinned(plan: Plan, *, current_models: bool = False) -> Scenario:
    """A scenario that resolves to the same plan, or is refused if a model's build or platform is gone.

    It holds the plan's own numbers, so no later change in how units are read can alter or refuse it. Only
    what suppliers may change is worked out again: what they allow, and which units share a process.
    With `current_models`, nothing is pinned: it is the same experiment on what suppliers offer today.
    """
    own = [unit.name for supplier, unit in plan.unit_specs() if own_models.is_own(supplier)]
    if own and current_models:
        raise Refused(
            f"run {plan.name}: {own[0]} is a customer's own file, and a run does not say where today's is; "
            "submit its scenario again"
        )
    # Today's rules may read a plan of edition 0 otherwise, so to repeat it takes its numbers as they are.
    repeats_earlier = not plan.edition and not current_models
    stated = Stated() if repeats_earlier else plan.stated
    converted, within = set(stated.converted), plan.coupled.within if plan.coupled else None
    units = {
        unit.name: Unit(
            f"{supplier}/{unit.model}",
            _as_written(unit, stated) if current_models else unit.parameters,
            version=None if current_models else unit.sha256,
            platform=None if current_models else unit.platform,
            start_s=unit.start_s,
            tolerance=unit.tolerance,
            may_end=unit.may_end,
            numbered_for=unit.sha256 if current_models and not plan.edition else None,
            step_s=unit.stride * plan.step_s if unit.stride > 1 else None,
            any_step=unit.name in stated.any_step,
            needs_stop=unit.needs_stop,
            written={} if current_models else stated.parameters.get(unit.name, {}),
            solver=plan.stated.solvers.get(unit.name, "convoy" if unit.solver else None),
            locals=unit.locals,
            solver_version=None if current_models else unit.solver,
        )
        for supplier, unit in plan.unit_specs()
    }
    return Scenario(
        name=plan.name,
        origin=f"run {plan.name}",
        step_s=plan.step_s,
        stop_s=plan.steps * plan.step_s,
        units=units,
        connections=tuple(_wire(each, each.key in converted, stated) for each in plan.connections),
        tables={table.name: _series(table, plan, current_models) for table in plan.tables},
        keep=stated.keep if plan.edition else tuple(column.name for column in plan.columns) or None,
        rules=plan.rules or None,
        stops=plan.stated.stops,
        labels=plan.stated.labels,
        stored=None if current_models else _stored(plan, converted),
        events=stated.events,
        vehicle_units=stated.vehicle_units,
        passed_units=plan.stated.passed_units,
        solver=plan.stated.solver,
        date=None if current_models else plan.date,
        within=replace(within, version=VERSION) if within and current_models else within,
    )


def _stored(plan: Plan, converted: set[str]) -> Stored:
    stops = zip(plan.stated.stops, plan.endings, strict=False)  # units' own endings follow those
    return Stored(
        {c.key: c.conversion for c in plan.connections if c.conversion and c.key in converted},
        {name: (ending.low, ending.high) for name, ending in stops},
        plan.stated.column_units,
        plan.stated.guesses,
        tuple(plan.turns()),
        plan.starts_in_turn,
        earlier=None if plan.edition else plan.stated,
        outputs=tuple(column.name for column in plan.columns if column.unit in plan.units),
    )


def _as_written(unit: UnitSpec, stated: Stated) -> dict[str, Value]:
    """Its parameters with their units, items and elements, which may mean other numbers to another build."""
    written = stated.parameters.get(unit.name, {})
    found: dict[str, Value] = {}
    for name, value in unit.parameters.items():
        given, measure = written.get(name, {name: value}), stated.parameter_units.get(f"{unit.name}.{name}")
        found |= given
        # Edition 1 took a sheet's plain number if its title agreed with the model's unit, which may change.
        for key in given.keys() & stated.mentions.get(unit.name, {}).keys():
            if measure and type(given[key]) in (int, float):
                found[key] = f"{given[key]!r} {measure.unit}"
    return found | stated.quantities.get(unit.name, {})


def _series(table: Table, plan: Plan, current_models: bool) -> Series:
    headings = [heading_of(plan, f"{table.name}.{column}") for column in table.columns]
    return Series(
        table.columns,
        tuple(each.unit or (_unit_fed(each) if current_models else None) for each in headings),
        table.times_s,
        table.values,
        table.interpolation,
        extend=True,
        lengths=table.lengths or (),
        items=tuple(each.items for each in headings),
        as_inputs=tuple(name for name, each in zip(table.columns, headings, strict=True) if each.as_inputs),
        held=table.held or (),
    )


def _unit_fed(heading: Heading) -> str | None:
    """A column that was in its input's unit stays in that one, whatever today's model wants."""
    units = {each.unit for each in heading.fed}
    return units.pop() if len(units) == 1 else None


def _wire(connection: Connection, convert: bool, stated: Stated) -> Wire:
    factor, offset = (None, None) if convert else connection.conversion or (None, None)
    from_unit, to_unit = stated.connectors.get(connection.key, (None, None))
    return Wire(
        connection.source,
        connection.target,
        connection.delay_steps,
        connection.sample_steps,
        convert=convert,
        factor=factor,
        offset=offset,
        resolution=connection.resolution,
        map=stated.maps.get(connection.target, connection.map),
        from_unit=from_unit,
        to_unit=to_unit,
        average=connection.average,
        term=connection.term,
    )
