"""Holds `units = "inputs"` against the units that a column's name, or a text of its sheet, mentions.

No unit is read from those. But one that fits the quantity, and differs, leaves the numbers in doubt.
"""

from collections.abc import Iterable, Mapping

from convoy.errors import Refused
from convoy.scenario.model import measures
from convoy.scenario.model.definition import CONSTANTS, Scenario
from convoy.scenario.model.interface import Variable
from convoy.scenario.quantities import earlier_names, unit_words
from convoy.scenario.resolve.inputs.catalogue import Entry
from convoy.scenario.resolve.inputs.wiring import Coupling
from convoy.text import quoted


def check(scenario: Scenario, entries: Mapping[str, Entry], couplings: Iterable[Coupling]) -> None:
    if scenario.stored is not None:
        return
    for each in couplings:
        table, column = scenario.tables.get(each.producer), each.output.name
        if not table or column not in table.as_inputs or each.wire.has_factor:
            continue
        if each.producer == CONSTANTS:
            _require_same(each.signal, "sweep", scenario.mentions.get(each.signal, ()), each.input)
        else:
            _require_same(column, f"tables.{each.producer}", (column, *(table.mentions or ())), each.input)
    events = {
        f"events.{each.name}.{'add' if each.set is None else 'set'}": each.input for each in scenario.events
    }
    for column, words in scenario.mentions.items():
        unit, _, key = events.get(column, column).partition(".")
        if entry := entries.get(unit):
            kind = "input" if column in events else "parameter"
            _require_same(column, "sweep", words, entry.part(unit, kind, entry.as_spelled(key)).variable)


def check_followers(scenario: Scenario, name: str, entry: Entry) -> None:
    """A constant's unit is no more guessed for a unit's parameter than for its input."""
    unit = scenario.units[name]
    for key, value in unit.parameters.items() if scenario.followers else ():
        constant, origin = scenario.followers.get(f"{name}.{key}"), unit.origins.get(key)
        if not (constant and origin and origin.gave(value)) or isinstance(value, str):
            continue
        column, variable = f"{CONSTANTS}.{constant}", entry.part(name, "parameter", key).variable
        if CONSTANTS in scenario.tables and constant in scenario.tables[CONSTANTS].as_inputs:
            _require_same(column, "sweep", scenario.mentions.get(column, ()), variable)
        elif measures.is_measured(variable) and not measures.same(variable.unit or "", "1"):
            remedy = (
                f"write it like {quoted(f'{value} {variable.unit}')}"
                if origin.cell is None
                else f"add {unit_words.line_to_add(column, variable.unit or '')} to [sweep]"
            )
            raise Refused(
                f"parameter {key}: is in {quoted(variable.unit)}, but {column} states no unit; {remedy}, "
                "with the unit that it is in"
            )


def _require_same(column: str, section: str, words: Iterable[str], variable: Variable) -> None:
    for word in words if measures.is_measured(variable) else ():
        if _is_another(word, variable):
            raise Refused(
                f'{section}: units = "inputs" puts {quoted(column)} in {quoted(variable.unit)}, but its '
                f"sheet says {quoted(word)}; add {unit_words.line_to_add(column, 'UNIT')} with the right one"
            )


def _is_another(word: str, variable: Variable) -> bool:
    try:
        if spelled := measures.spelled_as(word, variable):
            return (
                measures.conversion(Variable("", unit=spelled, relative=variable.relative), variable)
                is not None
            )
        base = measures.likely(variable)
        is_alike = base and unit_words.quantity(word) == base.exponents and word != variable.unit
        return bool(is_alike) or (
            not unit_words.is_unit(word) and earlier_names.meant_another(word, variable)
        )
    except Refused:
        return True
