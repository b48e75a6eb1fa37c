"""Tables' columns as signals, and the one place that says what unit a column is in.

They are never saved: their cells are computed, and follow a saved row's. A column has no type of its own,
and its heading can be read only beside the signal that it meets: `v_ms` is in m/s beside a speed.
"""

import functools
import math
import re
from collections.abc import Iterator
from contextlib import suppress
from itertools import zip_longest

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import measures
from convoy.scenario.model.definition import Series
from convoy.scenario.model.interface import Variable
from convoy.scenario.model.plan import Column, Heading, Plan
from convoy.scenario.resolve import headings
from convoy.text import quoted

_QUANTITIES = {base.exponents: Variable("", unit=name) for name, base in measures.COMMON.items()}.values()
_WORD = re.compile(r"[^\s_.,/()\[\]-]+")
_PLAIN_WORD = re.compile(r"[a-z]|(?i:mins?|in|us|as)")  # besides being a unit
_SYMBOL = re.compile(r".*([a-z][A-Z]|[°%]).*")  # no word or abbreviation is written like kW or degC
_ROUNDING = 2e-3  # of a typed factor, such as 0.278 for 1/3.6

# No unit, in the heading of a column that is compared with a signal.
_LIMIT_WORDS = (
    "limits bound bounds band threshold ceiling floor high low highest lowest maximum minimum allowed "
    "tolerance margin envelope curve expected wanted goal top bottom baseline"
)


def table_columns(plan: Plan) -> Iterator[Column]:
    cell = plan.row_cells
    for table in plan.tables:
        for index, name in enumerate(table.columns):
            signal = f"{table.name}.{name}"
            unit = plan.stated.column_units.get(signal)
            if plan.edition and not unit:
                unit = _evident(heading_of(plan, signal).text or name)
            kind = table.types[index] if table.types else "Float64"
            yield Column(table.name, Variable(name, kind, unit=unit), cell + index)
        cell += len(table.columns)


def headings_of(table: Series) -> dict[str, Heading]:
    """By column."""
    return {
        name: Heading(text or None, unit, mentions or (), items=items or ())
        for name, unit, text, mentions, items in zip_longest(
            table.columns, table.column_units, table.headings, table.mentions, table.items
        )
        if name is not None
    }


def heading_of(plan: Plan, signal: str) -> Heading:
    """A plan of edition 0 has only the units that its headings stated or its connections found."""
    if plan.edition:
        return plan.stated.headings.get(signal, Heading())
    return Heading(unit=plan.stated.column_units.get(signal))


def unit_beside(name: str, heading: Heading, other: Variable) -> str | None:
    """The unit that a column shows, read as one of the other's quantity. Refused if a word leaves a doubt."""
    if not other.unit:
        return heading.unit
    if heading.unit:
        is_known = heading.unit == other.unit or measures.usual(heading.unit)
        return heading.unit if is_known else measures.spelled_as(heading.unit, other) or heading.unit
    if heading.text:
        return headings.unit(heading.text, other, heading.mentions)
    unit = None if name.endswith(f".{other.name}") or name == other.name else _named(name, other)
    headings.require_agreement(heading.mentions, unit, other)
    return unit


def _named(name: str, other: Variable) -> str | None:
    """A constant is named freely, so only a unit of the other's quantity counts in its name."""
    try:
        unit = headings.unit(name, other)
    except Refused:
        words = [word for word in _WORD.findall(name) if not _PLAIN_WORD.fullmatch(word)]
        if any(measures.spelled_as(word, other) or headings.hints_at_unit(word, other) for word in words):
            raise
        if any(headings.is_other_unit(joined, other) for joined in _joined_words(name)):
            raise
        return None
    _require_symbol(name, unit, other)
    return unit


def _joined_words(name: str) -> Iterator[str]:
    """What neighbouring words spell together, as `km_h` does. The first word is the name's own symbol."""
    words = _WORD.findall(name)
    for start in range(len(words) - 1):
        for joined in ("".join(words[start : start + length]) for length in (2, 3)):
            if start or len(joined) > 2:
                yield joined


def _require_symbol(name: str, unit: str | None, other: Variable) -> None:
    """Refuses a unit that would change the values, if it may be just a word of the name, as in `p_atm`."""
    if unit and not _has_symbol(name, unit, other) and headings.is_other_unit(unit, other):
        raise Refused(f"its name may or may not say that it is in {quoted(unit)}")


def _has_symbol(name: str, unit: str, other: Variable) -> bool:
    return any(_SYMBOL.fullmatch(w) and measures.spelled_as(w, other) == unit for w in _WORD.findall(name))


def compared(plan: Plan, signal: str, column: Variable, other: Variable) -> Variable:
    """The column with the unit that it has beside another signal, in a check or a figure."""
    heading, column = heading_of(plan, signal), replace(column, relative=other.relative)
    if found := plan.stated.column_units.get(signal):
        return replace(column, unit=unit_beside(column.name, Heading(unit=found), other))
    example = other.unit or "degC"
    advice = f'state its unit, as in the heading "limit [{example}]" or the constant "20 {example}"'
    try:
        unit = unit_beside(column.name, heading, replace(other, name=f"{other.name} {_LIMIT_WORDS}"))
        _require_symbol(heading.text or column.name, unit, other)
    except Refused as doubt:
        raise Refused(f"{signal}: {doubt}; {advice}") from None
    if unit:
        return replace(column, unit=unit)
    if column.unit:
        return column
    if not heading.fed:
        for measure, factor, offset in heading.scaled:
            if _contradicts(other, measure, factor, offset):
                raise Refused(
                    f"{signal}: the factor or offset with which it feeds an input in {quoted(measure.unit)} "
                    f"suggests that it is not in {quoted(other.unit)}; {advice}"
                )
        return column
    # It reaches inputs unchanged, so it is in their unit.
    first, *others = heading.fed
    if any(measures.conversion(each, first) for each in others):
        raise Refused(f"{signal}: feeds inputs in different units; {advice}")
    return replace(column, unit=first.unit, base_unit=first.base_unit)


def _contradicts(taken: Variable, fed: Variable, factor: float, offset: float) -> bool:
    """Whether values in the first one's unit would need other arithmetic to get to the second's."""
    try:
        needed = measures.conversion(replace(taken, relative=fed.relative), fed) or (1.0, 0.0)
    except Refused:  # another quantity says nothing about the unit
        return False
    pairs = zip(needed, (abs(factor), offset), strict=True)
    return bool(taken.unit) and not all(math.isclose(*pair, rel_tol=_ROUNDING) for pair in pairs)


def require_alike(plan: Plan, signals: tuple[str, str]) -> None:
    """Refuses two columns of unknown units whose names may show different ones, as `a_C` and `b_K` do."""
    first, second = (_readings(heading_of(plan, each).text or each.partition(".")[2]) for each in signals)
    for quantity in first.keys() & second.keys():
        if measures.COMMON[first[quantity]] != measures.COMMON[second[quantity]]:
            raise Refused(f'{" and ".join(signals)} may be in different units; state them, as in "t [degC]"')


@functools.lru_cache(maxsize=4096)
def _readings(heading: str) -> dict[Variable, str]:
    """The unit that the heading would have beside a signal of each quantity."""
    found = {}
    for quantity in _QUANTITIES:
        with suppress(Refused):
            if unit := headings.unit(heading, quantity):
                found[quantity] = unit
    return found


def _evident(heading: str) -> str | None:
    """The heading's unit, if it can be read in only one way."""
    if len(readings := _readings(heading)) != 1:
        return None
    ((quantity, unit),) = readings.items()
    return unit if _has_symbol(heading, unit, quantity) else None
