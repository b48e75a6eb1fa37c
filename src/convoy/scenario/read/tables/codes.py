"""Whether a recorded code is a value or a gap. Only the scenario can say: "No target" may be either."""

from collections.abc import Callable, Mapping
from contextlib import suppress

from convoy.errors import Refused
from convoy.scenario.read.tables.entry import TableEntry
from convoy.text import listed, quoted

_LISTED_CODES = 64


def is_gap(entry: TableEntry, code: float, name: str) -> bool:
    return code in entry.named_gaps or name in entry.named_gaps


def refuse_stray_gaps(entry: TableEntry, is_stray: Callable[[float], bool]) -> None:
    """A stray number occurs in the used columns, but is a code of none, so it would be fed."""
    for number in entry.named_gaps:
        value = None
        with suppress(ValueError):  # it is a name
            value = number if isinstance(number, int) else float(number)
        if value is not None and is_stray(value):
            raise Refused(
                f"named_gaps: {number} occurs, but as no named code, so it cannot be left out; empty its "
                "cells or mark its samples invalid, or if it is a value here, remove it from the list"
            )


def gaps(entry: TableEntry, names: Mapping[float, str], kind: str = "named codes") -> list[float]:
    """Those of the codes that are gaps. Refused unless each is declared as one thing. A name may be empty."""
    undeclared = {}
    for code, name in names.items():
        is_value = code in entry.named_values or name in entry.named_values
        if is_value and is_gap(entry, code, name):
            raise Refused(f"{quoted(name or code)} is in both named_values and named_gaps; keep one")
        if not is_value and not is_gap(entry, code, name):
            undeclared[code] = name
    if undeclared:
        found = (f"{code} = {quoted(name)}" if name else str(code) for code, name in undeclared.items())
        more = [name or code for code, name in undeclared.items()][:_LISTED_CODES]
        words = ", ".join(dict.fromkeys(map(quoted, (*entry.named_values, *more))))
        advice = (
            f"add named_values = [{words}] to the table" + bool(entry.named_values) * " in place of its list"
        )
        raise Refused(
            f"holds {kind} that may be values or gaps: {listed(found, _LISTED_CODES)}; {advice}, "
            "and move any that means no sample to named_gaps"
        )
    return [code for code, name in names.items() if is_gap(entry, code, name)]
