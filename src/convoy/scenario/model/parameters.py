"""Checking a parameter's value against its model, and giving it the model's type."""

import math
import re

from convoy.errors import Refused
from convoy.scenario.model import elements, measures
from convoy.scenario.model.interface import Value, Variable
from convoy.scenario.model.widening import INTEGER_RANGES
from convoy.text import quoted, suggestion

_FLOAT_LIMITS = {"Float64": 1.7976931348623157e308, "Float32": 3.4028235e38}
_INTEGER_RANGES = INTEGER_RANGES | {"Enumeration": INTEGER_RANGES["Int64"]}
QUANTITY = re.compile(r"([+-]?\d+(?:\.\d+)?(?:[eE][+-]?\d+)?) (\S+)", re.ASCII)
SPACED_QUANTITY = re.compile(QUANTITY.pattern.replace(r"\S+", ".+"), re.ASCII)  # as in "5 N m"


def typed(value: Value, variable: Variable) -> Value:
    """The value as the model takes it. An array becomes a flat list, row-major.

    An element that is None stays so, and keeps its start value: see `elements.with_starts`.
    """
    if not variable.shape:
        return scalar(_without_dash(value, variable), variable)
    has_start = elements.has_start(variable)
    return [
        None if each is None and has_start else scalar(_without_dash(each, variable), variable)
        for each in _elements(value, variable.shape)
    ]


def typed_start(array: Variable) -> list[Value]:
    """Of an array that has start values. Private ones are None."""
    return [None] * math.prod(array.shape) if array.private else list(typed(list(array.start), array))


def _without_dash(value: Value, variable: Variable) -> Value:
    """A sheet's unit `-` may mean a fraction, or that no unit is given. That matters only to a percentage."""
    if not (isinstance(value, str) and (quantity := QUANTITY.fullmatch(value)) and quantity[2] == "-"):
        return value
    if variable.type in ("String", "Binary"):
        return value
    base = measures.likely(variable)
    if base and not any(base.exponents) and base.factor != 1:
        raise Refused(
            f'is in {quoted(variable.unit)}, but its value is in "-"; give it in {quoted(variable.unit)}'
        )
    return number_of(quantity[1])


def number_of(text: str) -> int | float:
    return int(text) if text.lstrip("+-").isdigit() and len(text) < 28 else float(text)


def require_all_or_no_units(values: list[Value]) -> None:
    """Refuses a plain number among values that have units, as the 40 of `[40, "5 °C"]`."""
    while any(isinstance(each, list) for each in values):
        values = [item for each in values for item in (each if isinstance(each, list) else [each])]
    quantities = (SPACED_QUANTITY.fullmatch(each) for each in values if isinstance(each, str))
    if (quantity := next(filter(None, quantities), None)) and any(type(v) in (int, float) for v in values):
        raise Refused(f"a plain number is listed beside values in {quoted(quantity[2])}; give each its unit")


def require_unguarded(value: Value, variable: Variable) -> None:
    """Refuses a typed value that a guarded variable may not be given."""
    if variable.type == "Binary":
        raise Refused("it is a Binary, and its owner has not listed it in `binaries`")
    texts = filter(None, value if variable.shape else [value])
    if any("/" in text or "\\" in text or text == ".." for text in texts):
        raise Refused("its owner does not allow a value that could name a file: no slash, and not two dots")


def size_bytes(value: Value) -> int:
    """Roughly what a typed value takes to send."""
    if isinstance(value, list):
        return sum(map(size_bytes, value))
    return 8 + len(value) if isinstance(value, str | bytes) else 8


def _elements(value: Value, shape: tuple[int, ...]) -> list[Value]:
    """The elements of a flat list, or of one that is nested like the shape."""
    if isinstance(value, list) and len(value) == math.prod(shape) and list not in map(type, value):
        return value
    level = [value]
    for length in shape:
        if not all(isinstance(row, list) and len(row) == length for row in level):
            raise Refused(f"must be a list of {' x '.join(map(str, shape))} values")
        level = [element for row in level for element in row]
    return level


def scalar(value: Value, variable: Variable) -> Value:
    """One value of the variable's type, within its range."""
    if variable.type == "Boolean":
        if isinstance(value, int | float) and value in (0, 1):
            return bool(value)
        raise Refused(f"must be true or false, not {quoted(value)}")
    if variable.type == "String":
        if isinstance(value, str) and "\0" not in value:
            return value
        raise Refused(f"must be text in quotes, with no NUL, not {quoted(value)}")
    if variable.type == "Binary":
        return _binary(value)
    number = _real(value, variable) if variable.type in _FLOAT_LIMITS else _integer(value, variable)
    if isinstance(value, str) and variable.type in _FLOAT_LIMITS:  # converted, and so perhaps just beyond
        inside = max(number, -math.inf if variable.minimum is None else variable.minimum)
        inside = min(inside, math.inf if variable.maximum is None else variable.maximum)
        number = float(inside) if abs(inside - number) <= measures.rounding(number, variable) else number
    if variable.minimum is not None and number < variable.minimum:
        raise Refused(
            f"{quoted(value)} is below the minimum, {variable.minimum} {variable.unit or ''}".strip()
        )
    if variable.maximum is not None and number > variable.maximum:
        raise Refused(
            f"{quoted(value)} is above the maximum, {variable.maximum} {variable.unit or ''}".strip()
        )
    return number


def _binary(value: Value) -> bytes:
    try:
        return value if isinstance(value, bytes) else bytes.fromhex(value)
    except (TypeError, ValueError):
        raise Refused(f'must be hexadecimal text, such as "00ff", not {quoted(value)}') from None


def _real(value: Value, variable: Variable) -> float:
    quantity = SPACED_QUANTITY.fullmatch(value) if isinstance(value, str) else None
    unit = quantity and unit_meant(quantity[2], variable)
    if quantity and (unit or QUANTITY.fullmatch(value)):
        if not variable.unit:
            raise Refused(f"the model declares no unit for it, so give a plain number, not {quoted(value)}")
        value = _converted(float(quantity[1]), unit or quantity[2], variable)
    if isinstance(value, bool) or not isinstance(value, int | float):
        raise Refused(f"must be a number, not {quoted(value)}")
    if not abs(value) <= _FLOAT_LIMITS[variable.type]:
        raise Refused(f"must be a finite {variable.type} number, not {quoted(value)}")
    return float(value)


def unit_meant(spelling: str, variable: Variable) -> str | None:
    """A unit is read as in a table's heading: for a mass, `t` is tonnes. None if it is no known one."""
    own = variable.unit, *(each.name for each in variable.display_units)
    return (
        spelling if spelling in own or measures.usual(spelling) else measures.spelled_as(spelling, variable)
    )


def _converted(number: float, unit: str, variable: Variable) -> float:
    shown = next((each for each in variable.display_units if each.name == unit != variable.unit), None)
    if shown and shown.inverse:
        return shown.factor / number if number else math.inf
    change = measures.conversion(Variable("", unit=unit), variable)
    return change[0] * number + change[1] if change else number


def fits_type(number: int, variable: Variable) -> bool:
    lowest, highest = _INTEGER_RANGES.get(variable.type, (number, number))
    return lowest <= number <= highest


def _integer(value: Value, variable: Variable) -> int:
    if variable.items:
        items = dict(variable.items)
        if isinstance(value, str) and value in items:
            return items[value]
        if isinstance(value, bool) or value not in items.values():
            raise Refused(f"has no item {quoted(value)}{suggestion(str(value), items)}")
    quantity = SPACED_QUANTITY.fullmatch(value) if isinstance(value, str) else None
    if quantity and variable.unit and measures.same(quantity[2], variable.unit):  # nothing is converted
        value = number_of(quantity[1])
    if isinstance(value, float) and value.is_integer() and abs(value) < 1 << 53:
        value = int(value)
    if isinstance(value, bool) or not isinstance(value, int):
        exact = " below 2^53" if isinstance(value, float) and value.is_integer() else ""
        raise Refused(f"must be a whole number{exact}, not {quoted(value)}")
    lowest, highest = _INTEGER_RANGES[variable.type]
    if not lowest <= value <= highest:
        raise Refused(f"{value} does not fit {variable.type}, which holds {lowest} to {highest}")
    return value
