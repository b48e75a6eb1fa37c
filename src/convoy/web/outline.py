"""What never changes about a run: its signals and its coupling graph."""

import itertools

from msgspec import Struct

from convoy.scenario.model.interface import Value, VariableType
from convoy.scenario.model.plan import Connection, Plan, UnitSpec
from convoy.scenario.quantities.table_columns import table_columns

_SHOWN_CHARACTERS = 200


class Signal(Struct, omit_defaults=True):
    """A kept output or one element of it, or a table's column that a check reads."""

    name: str
    column: str | None  # as `convoy results --signal` knows it; None if results do not have it
    type: VariableType
    cell: int | None  # None for text, which cannot be plotted
    unit: str | None = None
    description: str = ""
    items: tuple[tuple[str, int], ...] = ()


class Unit(Struct):
    """A unit's model and parameters, as text."""

    name: str
    model: str
    sha256: str
    parameters: dict[str, str]


class Box(Struct):
    """A group, or a table of inputs, which has neither supplier nor stage."""

    supplier: str | None
    stage: int | None
    units: list[Unit]


class Outline(Struct):
    """A run's times, signals and graph."""

    step_s: float
    steps: int
    signals: list[Signal]
    nodes: list[Box]
    connections: tuple[Connection, ...]


def signals(plan: Plan) -> list[Signal]:
    found = []
    for column in plan.columns:
        variable = column.variable
        about = (variable.unit, variable.description, variable.items)
        if variable.type in ("String", "Binary"):
            found.append(Signal(column.name, column.name, variable.type, None, *about))
            continue
        indices = itertools.product(*(range(1, size + 1) for size in variable.shape))
        for cell, index in enumerate(indices, column.cell):
            name = f"{column.name}[{','.join(map(str, index))}]" if index else column.name
            found.append(Signal(name, column.name, variable.type, cell, *about))
    unkept = {name for check in plan.rules.checks.values() for name in check.signals()}
    limited = (each for each in plan.rules.figures.values() if (each.min, each.max) != (None, None))
    unkept |= {name for figure in limited for name in figure.signals()}
    unkept -= {column.name for column in plan.columns}
    found += [
        Signal(column.name, None, column.variable.type, column.cell, column.variable.unit)
        for column in table_columns(plan)
        if column.name in unkept
    ]
    return found


def _shown(value: Value) -> str:
    text = value.hex() if isinstance(value, bytes) else str(value)
    return text if len(text) <= _SHOWN_CHARACTERS else f"{text[:_SHOWN_CHARACTERS]}…"


def _parameters(plan: Plan, unit: UnitSpec) -> dict[str, str]:
    found = {}
    for name, value in unit.parameters.items():
        measure = plan.stated.parameter_units.get(f"{unit.name}.{name}")
        found[name] = _shown(value) + (f" {measure.unit}" if measure and measure.unit else "")
    return found


def outline(plan: Plan) -> Outline:
    nodes = [Box(None, None, [Unit(table.name, "", "", {})]) for table in plan.tables]
    for group in plan.groups:
        units = [
            Unit(unit.name, unit.model, unit.sha256, _parameters(plan, unit)) for unit in group.spec.units
        ]
        nodes.append(Box(group.supplier, group.stage, units))
    return Outline(plan.step_s, plan.steps, signals(plan), nodes, plan.connections)
