"""Plain numbers among values that have units, as the 40 of `[40, "5 °C"]`. They may share such a unit."""

from collections.abc import Iterator, Mapping

from convoy.scenario.model.definition import Mention
from convoy.scenario.model.interface import Value
from convoy.scenario.model.parameters import SPACED_QUANTITY
from convoy.scenario.model.plan import IN_A_LIST
from convoy.scenario.resolve import unit_words

_MOST_UNKNOWN = 20


def mentions(lines: Mapping[str, int], only_zeros: bool) -> tuple[Mention, ...]:
    """From the units of the other values, each with its line. A 0 is 0 in most units."""
    return tuple(
        Mention(unit, line)
        for unit, line in _few(lines).items()
        if not only_zeros or unit_words.quantity(unit) == unit_words.quantity("K")
    )


def units_in(values: Value) -> dict[str, int]:
    quantities = (SPACED_QUANTITY.fullmatch(each) for each in _leaves(values) if isinstance(each, str))
    return _few({each[2]: IN_A_LIST for each in quantities if each})


def _few(lines: Mapping[str, int]) -> dict[str, int]:
    """An unknown word may be a model's display unit. Values with very many such words are texts."""
    known = {unit: line for unit, line in lines.items() if unit_words.quantity(unit) is not None}
    return dict(lines) if len(lines) - len(known) <= _MOST_UNKNOWN else known


def beside(value: Value, units: Mapping[str, int]) -> tuple[Mention, ...]:
    """For a value or an array that is listed among those units."""
    plain = [each for each in _leaves(value) if not isinstance(each, str | bool)] if units else []
    return mentions(units, not any(plain)) if plain else ()


def _leaves(value: Value) -> Iterator[Value]:
    waiting = [value]
    while waiting:
        if isinstance(each := waiting.pop(), list):
            waiting += each
        else:
            yield each
