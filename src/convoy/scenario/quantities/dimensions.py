"""Works out an expression's unit, and puts in the conversions that take each of its values to SI units.

So a product of volts and milliamperes is in watts. Whatever could mean two things is refused.
"""

import math
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import combinations
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import measures, parameters
from convoy.scenario.model.expressions import Cells, Node
from convoy.scenario.model.interface import FLOATS, BaseUnit, Variable
from convoy.text import quoted

Powers = dict[str, int]
"""Of the SI base units. A unit that nothing defines counts as one more of those."""

_KELVINS = Variable("", unit="K")
_COMPARISONS = ("<", "<=", ">", ">=", "==", "!=")

Find = Callable[[str], tuple[Cells, Variable]]


class Quantity(NamedTuple):
    """A part of an expression, and what is known of its unit."""

    node: Node
    powers: Powers | None  # None: it rests on an output that declares no unit
    converted_from: str | None = None  # a unit on whose conversion its numbers depend
    is_absolute: bool = False  # a temperature, and no difference of two
    is_plain: bool = False  # it is made of numbers that have no unit
    # These are NaN where no number would be true.
    temperatures: float = 0  # how often it holds absolute zero's offset: 1 in a mean, and 0 in a difference
    shares: float = 0  # its power of units such as %, which have a factor but no dimension
    has_lengths: bool = False  # among what it is made of
    has_hertz: bool = False

    @property
    def may_be_angular(self) -> bool:
        """Whether it is a rate whose radians may have gone with its lengths, as in power by torque."""
        return self.powers == {"s": -1} and self.has_lengths and not self.has_hertz

    @property
    def has_other_zero(self) -> bool:
        """Whether its 0 may not be that of the unit which it was converted from."""
        return bool(self.converted_from and self.temperatures)

    @property
    def variable(self) -> Variable:
        """One that has its unit."""
        if self.powers is None:
            return Variable("")
        name = ".".join(f"{unit}{power if power != 1 else ''}" for unit, power in self.powers.items())
        if not self.powers.keys() <= set(measures.DIMENSIONS):
            return Variable("", unit=name)
        base = BaseUnit(tuple(self.powers.get(each, 0) for each in measures.DIMENSIONS))
        if self.may_be_angular:
            return Variable("", unit="1/s", base_unit=base)
        known = (name for name, usual in measures.COMMON.items() if usual == base)
        return Variable("", unit=next(known, name), base_unit=base)


def resolved(node: Node, find: Find, takes_array: bool = False) -> Quantity:
    if node.kind == "signal":
        cells, variable = find(node.name)
        if cells.count > 1 and not takes_array:
            raise Refused(f"{node.name} is an array; name one element, or take its min or max")
        return _in_si(replace(node, cells=cells), variable)
    if node.kind == "number":
        if node.name and not measures.usual(node.name):
            raise Refused(f"nothing defines the unit {quoted(node.name)}")
        return _in_si(node, Variable("", unit=node.name)) if node.name else Quantity(node, {}, is_plain=True)
    parts = [resolved(each, find, node.kind in ("min", "max")) for each in node.operands]
    is_absolute = all(each.is_absolute for each in parts)
    if any(has_offset(each.name) for each in node.operands if each.kind == "number") and not (
        is_absolute and node.kind in ("-", "min", "max", *_COMPARISONS)
    ):
        raise Refused("a value in degC or degF may be meant as a difference here; give it in K")
    node = replace(node, operands=tuple(each.node for each in parts))
    converted_from = next(filter(None, (each.converted_from for each in parts)), None)
    if converted_from and any(each.powers is None for each in parts):
        raise Refused(
            f"it mixes an output that declares no unit with a value in {quoted(converted_from)}, which would "
            "be converted; to use its plain number, divide it by its unit, as in motor.speed / '1 rpm'"
        )
    found = _combined(node, parts, converted_from)._replace(
        is_absolute=is_absolute and node.kind in ("min", "max"), is_plain=all(each.is_plain for each in parts)
    )
    if node.kind in _COMPARISONS:
        return found
    if shares := _shares(node, parts):  # such a factor outlasts the dimensions that cancel around it
        found = found._replace(converted_from=next(each.converted_from for each in parts if each.shares))
    return found._replace(
        shares=shares,
        temperatures=_temperatures(node, parts),
        has_lengths=any(each.has_lengths for each in parts),
        has_hertz=any(each.has_hertz for each in parts),
    )


def _shares(node: Node, parts: Sequence[Quantity]) -> float:
    first = parts[0].shares
    match node.kind:
        case "*" | "/":
            return first + parts[1].shares * (1 if node.kind == "*" else -1)
        case "**" | "sqrt":
            return first * (node.value if node.kind == "**" else 0.5)
    return _one_of([each.shares for each in parts if not each.is_plain])


def _temperatures(node: Node, parts: Sequence[Quantity]) -> float:
    counts = [each.temperatures for each in parts]
    numbers = [each.node.value for each in parts if each.is_plain and each.node.kind == "number"]
    match node.kind:
        case "+":
            return sum(counts)
        case "-":
            return counts[0] - counts[1]
        case "min" | "max":
            return _one_of(counts)
        case "*" if numbers:
            return sum(counts) * numbers[0]
        case "/" if numbers and numbers[0] and parts[1].is_plain:
            return counts[0] / numbers[0]
    return math.nan if any(counts) else 0


def _one_of(numbers: Sequence[float]) -> float:
    return math.nan if len(set(numbers)) > 1 else next(iter(numbers), 0)


def _combined(node: Node, parts: Sequence[Quantity], converted_from: str | None) -> Quantity:
    first = parts[0]
    match node.kind:
        case "*":
            return Quantity(node, _product(first.powers, parts[1].powers, 1), converted_from)
        case "/":
            powers = _product(first.powers, parts[1].powers, -1)
            cancels = powers == {} and (first.powers or all(each.converted_from for each in parts))
            return Quantity(node, powers, None if cancels else converted_from)
        case "**":
            return Quantity(node, _product({}, first.powers, int(node.value)), converted_from)
        case "sqrt":
            if any(power % 2 for power in (first.powers or {}).values()):
                raise Refused(f"{quoted(first.variable.unit)} has no square root; divide by that unit first")
            return Quantity(
                node, first.powers and {u: p // 2 for u, p in first.powers.items()}, converted_from
            )
        case kind if kind in _COMPARISONS:
            _common(parts)
            return Quantity(node, {})
    return Quantity(node, _common(parts), converted_from)


def has_offset(level: object) -> bool:
    """Whether a unit, or a value with one, is like degC, which means two things in a difference."""
    if not isinstance(level, str):
        return False
    quantity = parameters.SPACED_QUANTITY.fullmatch(level)
    usual = measures.usual(parameters.unit_meant(quantity[2] if quantity else level, _KELVINS) or "")
    return bool(usual and usual.offset)


def is_hertz(level: object) -> bool:
    """Of a unit, or of a value with one."""
    return isinstance(level, str) and "hz" in level.casefold()


def refuse_hertz() -> NoReturn:
    raise Refused(
        "this rate may count radians or turns, so it cannot meet Hz; use 1/s, or multiply it by '1 rad' "
        "if it is an angular speed"
    )


def _in_si(node: Node, variable: Variable) -> Quantity:
    if not variable.unit:
        return Quantity(node, None) if variable.type in FLOATS else Quantity(node, {}, is_plain=True)
    base = None
    with suppress(Refused):
        base = measures.defined(variable)
    is_absolute = measures.is_temperature(variable) and not variable.relative
    if base is None or (base.offset and not measures.is_temperature(variable)):
        return Quantity(node, {variable.unit: 1})
    own = node
    if base.factor != 1:
        node = Node("*", (node, Node("number", value=base.factor)))
    if base.offset and is_absolute:
        node = Node("+", (node, Node("number", value=base.offset)))
    powers = {name: power for name, power in zip(measures.DIMENSIONS, base.exponents, strict=True) if power}
    converted_from, shares = None if node is own else variable.unit, int(node is not own and not powers)
    return Quantity(
        node,
        powers,
        converted_from,
        is_absolute,
        temperatures=int(is_absolute),
        shares=shares,
        has_lengths="m" in powers,
        has_hertz=is_hertz(variable.unit),
    )


def _product(first: Powers | None, second: Powers | None, exponent: int) -> Powers | None:
    if first is None or second is None:
        return None
    powers = {unit: first.get(unit, 0) + exponent * second.get(unit, 0) for unit in first | second}
    if powers.get("m"):  # a radian is a ratio of lengths: torque times speed is a power
        powers.pop("rad", None)
    return {unit: power for unit, power in powers.items() if power}


def _common(parts: Sequence[Quantity]) -> Powers | None:
    """Of values that are added or compared. Zero is the same in every unit, but for a temperature's."""
    is_absolute = any(each.is_absolute or each.has_other_zero for each in parts)
    sized = [each for each in parts if each.node != Node("number") or is_absolute] or parts
    if any(each.may_be_angular for each in parts) and any(each.has_hertz for each in parts):
        refuse_hertz()
    known = [each for each in sized if each.powers is not None]
    for pair in combinations(known, 2):
        may_be_percent = any(each.is_plain for each in pair) and any(each.converted_from for each in pair)
        if pair[0].powers != pair[1].powers or may_be_percent:
            first, other = (each.converted_from or each.variable.unit for each in pair)
            raise Refused(
                f"it adds or compares values in {quoted(first)} and in {quoted(other)}; "
                f"write a number with its unit, as in '20 {other if first == '1' else first}'"
            )
    # An output with no unit is in that of what it meets, unless that is only a number.
    return known[0].powers if known and (known[0].powers or len(known) == len(sized)) else None
