"""Columns of a sheet of cases that set nothing, and only describe each case.

A mistyped setting must not pass as a label, or every case would run with the vehicle's value.
"""

import re
from collections.abc import Iterable, Sequence

from convoy.errors import Refused
from convoy.scenario.model import limits
from convoy.scenario.model.definition import Scenario
from convoy.scenario.model.interface import FLOATS, Interface
from convoy.scenario.quantities import unit_words
from convoy.text import quoted

REMARKS = ("comment", "comments", "note", "notes", "remark", "remarks", "description")
"""Headings that are always labels."""

_MAY_HOLD_NUMBERS = re.compile(
    r"(?i)(.*[ _-])?(id|no\.?|nr\.?|#)|labels?|tags?|index|ticket|issue|requirement|priority|revision|date"
)
_LIKE_A_KEY = re.compile(
    r"(?i).*\w\. ?[^\W\d].*|(step|stop)([\W_].*)?|(.*[\W_])?(model|version|file|solver|interpolation)"
    r"|base|remove|keep|locals|coupling|tuning|start[ _]from"
)
_LIKE_A_VALUE = re.compile(r"(?i)[-+−]?[\d.,' ]*\d[.,]?(?:e[-+]?\d+)?(?: ?([^\d\s].*))?|true|false")
_SHORT = re.compile(r"\S{0,6}")


def seems_label(heading: str, cells: Iterable[str]) -> bool:
    """Whether a column holds only words, under a heading that is not like one which sets something."""
    if len(heading) > limits.NAME_BYTES or _LIKE_A_KEY.fullmatch(heading):
        return False
    if _MAY_HOLD_NUMBERS.fullmatch(heading):
        return True
    return not any(len(cell) < 100 and _is_like_a_value(cell) for cell in cells)


def _is_like_a_value(cell: str) -> bool:
    """After its number may stand a short word, or a compound unit, such as W/(m2 K) or mg/stroke."""
    if not (found := _LIKE_A_VALUE.fullmatch(cell)):
        return False
    if _SHORT.fullmatch(unit := found[1] or ""):
        return True
    usual = [unit_words.quantity(word) is not None for word in re.findall(r"[^\W\d²³]+", unit)]
    return any(usual) if "/" in unit and " " not in unit else all(usual)


def are_row_names(cells: Sequence[str]) -> bool:
    """Whether a first column without a heading is like those in which pandas and R number or name rows."""
    if all(cell.isdigit() for cell in cells):
        return len(set(cells)) == len(cells)
    return seems_label("", cells)


def check(scenario: Scenario, interfaces: Sequence[Interface]) -> None:
    """Refuses a column that only seemed a label, as it is named like a setting or holds a model."""
    size_bytes = sum(len(heading) + len(text) for heading, text in scenario.labels.items())
    limits.require(size_bytes, limits.LABEL_CHARACTERS, "characters of labels")
    if seeming := {folded(heading): heading for heading in scenario.seeming_labels}:
        fed = {wire.target for wire in scenario.connections}
        for unit, interface in zip(scenario.units, interfaces, strict=True):
            # A word may be meant as the value of an input too, if nothing feeds it.
            free = [v for v in interface.inputs if v.type not in FLOATS and f"{unit}.{v.name}" not in fed]
            for name in (each.name for each in (*interface.parameters, *free)):
                if heading := seeming.get(folded(name)) or seeming.get(folded(unit + name)):
                    meant = quoted(f"{unit}.{name}")
                    raise Refused(f"column {quoted(heading)}: did you mean {meant}?{advice(heading)}")
            for heading in seeming.values():
                if scenario.labels.get(heading, "").startswith(f"{interface.supplier}/"):
                    meant = quoted(f"{unit}.model")
                    raise Refused(f"column {quoted(heading)}: did you mean {meant}?{advice(heading)}")


def advice(heading: str) -> str:
    return f" If it is only a label, add labels = [{quoted(heading)}] to [sweep]"


def folded(name: str) -> str:
    return re.sub(r"[\W_]", "", name.casefold())
