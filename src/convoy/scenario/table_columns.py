"""Tables' columns as signals. They are never saved: their cells are computed, and follow a saved row's."""

from collections.abc import Iterator

from convoy.scenario.interface import Variable
from convoy.scenario.plan import Column, Plan


def table_columns(plan: Plan) -> Iterator[Column]:
    cell = plan.row_cells
    for table in plan.tables:
        for index, name in enumerate(table.columns):
            unit = plan.stated.column_units.get(f"{table.name}.{name}")
            kind = table.types[index] if table.types else "Float64"
            yield Column(table.name, Variable(name, kind, unit=unit), cell + index)
        cell += len(table.columns)
