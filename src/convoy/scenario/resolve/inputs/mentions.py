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
    for signal, words in scenario.mentions.items():
        unit, _, key = signal.partition(".")
        if entry := entries.get(unit):
            _require_same(
                signal, "sweep", words, entry.part(unit, "parameter", entry.as_spelled(key)).variable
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
