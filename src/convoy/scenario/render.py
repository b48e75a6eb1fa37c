"""From a plan back to a scenario, to run it again."""

from convoy.scenario.definition import Scenario, Series, Unit, Wire
from convoy.scenario.plan import Connection, Plan


def pinned(plan: Plan, *, current_models: bool = False) -> Scenario:
    """A scenario that resolves to the same plan, or is refused if a model's build or platform is gone.

    With `current_models`, nothing is pinned: it is the same experiment on what suppliers offer today.
    """
    units = {
        unit.name: Unit(
            f"{group.supplier}/{unit.model}",
            unit.parameters,
            version=None if current_models else unit.sha256,
            platform=None if current_models else unit.platform,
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
        connections=tuple(map(_wire, plan.connections)),
        tables={
            t.name: Series(
                t.columns, (None,) * len(t.columns), t.times_s, t.values, t.interpolation, extend=True
            )
            for t in plan.tables
        },
        keep=tuple(column.name for column in plan.columns) or None,
    )


def _wire(connection: Connection) -> Wire:
    factor, offset = connection.conversion or (None, None)
    return Wire(
        connection.source,
        connection.target,
        connection.delay_steps,
        connection.sample_steps,
        factor=factor,
        offset=offset,
    )
