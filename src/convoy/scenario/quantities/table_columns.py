"""Tables' columns as signals, and the one place that says what unit a column is in.

They are never saved: their cells are computed, and follow a saved row's. A column has no type of its own.
"""

import math
from collections.abc import Iterator
from itertools import zip_longest

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import measures
from convoy.scenario.model.definition import CONSTANTS, Series
from convoy.scenario.model.interface import FLOATS, Variable
from convoy.scenario.model.plan import Column, Heading, Plan, Table
from convoy.scenario.quantities import earlier_names, unit_words
from convoy.text import quoted

_ROUNDING = 2e-3  # of a typed factor, such as 0.278 for 1/3.6


def table_columns(plan: Plan) -> Iterator[Column]:
    cell = plan.row_cells
    for table in plan.tables:
        for index, name in enumerate(table.columns):
            signal = f"{table.name}.{name}"
            unit = plan.stated.column_units.get(signal)
            if plan.edition and not unit:
                unit = heading_of(plan, signal).unit
            kind = table.types[index] if table.types else "Float64"
            yield Column(table.name, Variable(name, kind, unit=unit), cell + index)
        cell += len(table.columns)


def headings_of(table: Series) -> dict[str, Heading]:
    """By column."""
    as_inputs = set(table.as_inputs)
    return {
        name: Heading(unit=unit, items=items or (), as_inputs=name in as_inputs)
        for name, unit, items in zip_longest(table.columns, table.column_units, table.items)
        if name is not None
    }


def heading_of(plan: Plan, signal: str) -> Heading:
    heading = plan.stated.headings.get(signal, Heading())
    return heading if plan.edition > 1 else earlier_names.stated(plan, signal, heading)


def unit_beside(name: str, heading: Heading, other: Variable) -> str | None:
    """The unit that a column states, read as one of the other's quantity: `C` is degC beside a temperature.

    A column that is called nothing but the other's unit, such as `Amps`, states that.
    """
    if not other.unit:
        return heading.unit
    if not heading.unit:
        return other.unit if len(name) > 1 and measures.same(name, other.unit) else None
    is_known = heading.unit == other.unit or measures.usual(heading.unit)
    return heading.unit if is_known else measures.spelled_as(heading.unit, other) or heading.unit


def advice(table: str, column: str, unit: str) -> str:
    """How to state a column's unit."""
    if table == CONSTANTS:
        return f"write each of its values with the unit that it is in, as in {quoted(f'20 {unit}')}"
    line = unit_words.line_to_add(column, unit)
    return f"add {line} to [tables.{table}], with the unit that its values are in"


def compared(plan: Plan, signal: str, column: Variable, other: Variable) -> Variable:
    """The column with the unit that it has beside another signal, in a check or a figure."""
    heading, column = heading_of(plan, signal), replace(column, relative=other.relative)
    if unit := unit_beside(column.name, replace(heading, unit=column.unit or heading.unit), other):
        defined = (each.base_unit for each in heading.fed if each.unit == unit and not measures.usual(unit))
        return replace(column, unit=unit, base_unit=next(defined, None))
    if heading.fed:  # it reaches inputs unchanged, so it is in their unit
        first, *others = heading.fed
        if any(measures.conversion(each, first) for each in others):
            raise _unstated(signal, "feeds inputs in different units", other)
        return replace(column, unit=first.unit, base_unit=first.base_unit)
    if not measures.is_measured(other):
        return column
    fits = {_fits(other, *each) for each in heading.scaled}
    if False in fits:
        raise _unstated(
            signal,
            f"its connection's factor or offset suggests that it is not in {quoted(other.unit)}",
            other,
        )
    if not (True in fits or heading.as_inputs) or earlier_names.meant_another(column.name, other):
        raise _unstated(
            signal, f"states no unit, but is compared with a signal in {quoted(other.unit)}", other
        )
    return column


def require_alike(signal: str, column: Variable, other: Variable) -> None:
    """Of two columns that are compared, and state no unit."""
    if earlier_names.differ(column.name, other.name):
        raise _unstated(signal, "states no unit, and nor does the column that it is compared with", other)


def require_sampling(plan: Plan, signal: str, column: Variable, other: Variable | None = None) -> None:
    """A whole number is never compared with what lies between two rows, such as gear 2 between 1 and 3.

    Every other rule means the column as its table interpolates it. A run has it in only one of these ways.
    """
    table = next(each for each in plan.tables if each.name == signal.partition(".")[0])
    is_held = table.interpolation == "hold" or column.type not in FLOATS or column.name in (table.held or ())
    meets_whole_numbers = other is not None and other.type not in FLOATS
    if column.name in (table.held or ()) and not meets_whole_numbers and _has_slope(table, column):
        raise Refused(
            f"{signal} is held between its rows in this run, whose own checks or figures compare it with "
            "whole numbers; submit a scenario that reads it for this through a [tables] entry of its own"
        )
    if meets_whole_numbers and not is_held:
        raise Refused(
            f"{signal} is interpolated in this run, but is compared with whole numbers; read it for that "
            'through a [tables] entry of its own, or submit it with interpolation = "hold"'
        )


def _has_slope(table: Table, column: Variable) -> bool:
    from convoy.scenario.semantics.table_sampling import has_slope  # imports numpy

    return column.type in FLOATS and has_slope(table, column.name)


def _unstated(signal: str, problem: str, other: Variable) -> Refused:
    table, _, column = signal.partition(".")
    return Refused(f"{signal}: {problem}; {advice(table, column, other.unit or 'UNIT')}")


def _fits(taken: Variable, fed: Variable, factor: float, offset: float) -> bool | None:
    """Whether that arithmetic leads from the first one's unit to the second's. None for another quantity."""
    try:
        needed = measures.conversion(replace(taken, relative=fed.relative), fed) or (1.0, 0.0)
    except Refused:
        return None
    pairs = zip(needed, (abs(factor), offset), strict=True)
    return all(math.isclose(*pair, rel_tol=_ROUNDING) for pair in pairs)
