"""The units that releases up to 0.5 read from columns' names. Their stored runs are still judged by them."""

import re

from msgspec.structs import replace

from convoy.scenario.model import measures
from convoy.scenario.model.interface import Variable
from convoy.scenario.model.plan import Heading, Plan
from convoy.scenario.quantities import connectors

_WORD = re.compile(r"[^\s_.,/()\[\]-]+")
_PLAIN_WORD = re.compile(r"[a-z1]|(?i:mins?|in|us|as)")  # besides being a unit
_SYMBOL = re.compile(r"[a-z][A-Z]|[°%]")  # no word or abbreviation is written like kW or degC
_QUANTITIES = {base.exponents: Variable("", unit=name) for name, base in measures.COMMON.items()}.values()


def stated(plan: Plan, signal: str, heading: Heading) -> Heading:
    """A heading of a plan of edition 0 or 1, as a scenario would state it today."""
    name = heading.text or signal.partition(".")[2]
    found = heading.unit or plan.stated.column_units.get(signal) or unit(name)
    was_accepted = bool(heading.fed) or signal in plan.rules.signals()
    return replace(heading, text=None, mentions=(), unit=found, as_inputs=was_accepted and not found)


def unit(name: str) -> str | None:
    """As in `limit_degC` or `P_kW`."""
    symbols = filter(_SYMBOL.search, _WORD.findall(name))
    found = {measures.spelled_as(word, quantity) for word in symbols for quantity in _QUANTITIES} - {None}
    return found.pop() if len(found) == 1 else None


def meant_another(name: str, other: Variable) -> bool:
    """Whether a check of 0.5 converted or refused such a column. `units = "inputs"` must not undo that."""
    return any(connectors.between(each, other) for each in _spelled(name, other))


def differ(first: str, second: str) -> bool:
    """The same of two columns that are compared, such as `a_degC` and `b_K`."""
    return any(meant_another(first, each) for quantity in _QUANTITIES for each in _spelled(second, quantity))


def _spelled(name: str, quantity: Variable) -> set[Variable]:
    units = (measures.spelled_as(w, quantity) for w in _WORD.findall(name) if not _PLAIN_WORD.fullmatch(w))
    return {Variable("", unit=each) for each in units if each}
