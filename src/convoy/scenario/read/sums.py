"""A connection whose `from` is a list. It becomes one `Wire` for each term of the sum."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any

import msgspec
from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model.definition import Wire, at
from convoy.text import quoted

Entry = dict[str, Any]

_BY_TERM = {"from": str, "factor": float, "offset": float}  # the keys that may have a value for each term


def with_stand_ins(document: Entry) -> Entry:
    """A plain value stands in for each list, so that a sum's entry can be checked like any other."""
    if not isinstance(entries := document.get("connections"), list):
        return document
    return document | {"connections": [_plain(each) if isinstance(each, dict) else each for each in entries]}


def _plain(entry: Entry) -> Entry:
    return entry | {key: kind() for key, kind in _BY_TERM.items() if isinstance(entry.get(key), list)}


def as_terms(wires: Sequence[Wire], entries: Sequence[Entry]) -> tuple[Wire, ...]:
    """The wires are what was read from the entries with their stand-ins."""
    found: list[Wire] = []
    for number, (wire, entry) in enumerate(zip(wires, entries, strict=True), 1):
        with at(f"connection {number}"):
            found += _terms(wire, entry)
    return tuple(found)


def _terms(wire: Wire, entry: Entry) -> Iterator[Wire]:
    if "term" in entry:
        raise Refused('unknown key "term"; write a sum as from = ["UNIT.VARIABLE", "UNIT.VARIABLE"]')
    sources = entry["from"] if isinstance(entry["from"], list) else [entry["from"]]
    if not sources or not all(isinstance(each, str) for each in sources):
        raise Refused(f'from: must be "UNIT.VARIABLE" or a list of those, not {quoted(sources)}')
    factors, offsets = (_numbers(key, entry.get(key), len(sources)) for key in ("factor", "offset"))
    for term, (source, factor, offset) in enumerate(zip(sources, factors, offsets, strict=True), 1):
        yield replace(wire, source=source, factor=factor, offset=offset, term=term * (len(sources) > 1))


def _numbers(key: str, value: Any, count: int) -> list[float | None]:
    with suppress(msgspec.ValidationError):
        values = msgspec.convert(value if isinstance(value, list) else [value] * count, list[float | None])
        if len(values) == count:
            return values
    raise Refused(f"{key}: must be a number, or a list of {count}, one for each output in from")
