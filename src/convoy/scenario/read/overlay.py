"""Changing a scenario's TOML document, as a file with `base` and `--set` both do.

Each is first turned into a list of changes: a key, and the value that it gets. The key `remove` lists keys
to delete. In a key, a connection goes by its `to` and an event by its `name`, as in `events.dip.at`.
"""

import copy
import re
import tomllib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from convoy.errors import Refused
from convoy.scenario.model import own_models, raw_values, toml_file
from convoy.scenario.model.definition import CONSTANTS, at
from convoy.text import quoted, suggestion

Document = dict[str, Any]
Key = tuple[str, ...]

_NAMED_BY = {"connections": "to", "events": "name"}
_SOURCES = {"connections": "from", "events": "input"} | dict.fromkeys(
    ("checks", "figures", "stops"), "signal"
)
_NEEDED = _SOURCES | {"units": "model", "tables": "file"}
_RIVALS = [{"delay", "delay_steps"}, {"period", "sample_steps"}, {"set", "add"}, {"signal", "expression"}]
_DEEPEST = 32


class Change(NamedTuple):
    """A key and its new value."""

    key: Key
    value: Any


def from_texts(texts: Iterable[str]) -> list[Change]:
    """Of each `KEY=VALUE`. A VALUE that is no TOML value is text, since shells take quotes away."""
    changes = []
    for text in texts:
        key, equals, written = (part.strip() for part in text.partition("="))
        with at(f"--set {quoted(text)}"):
            if not (equals and written):
                raise Refused("must look like KEY=VALUE, as in units.pack.parameters.soc0=0.5")
            try:
                (value,) = tomllib.loads(f"value = {written}").values()
            except (ValueError, RecursionError):
                if written[0] in "[{\"'":
                    raise Refused("its value is not valid TOML; check its brackets and quotes") from None
                value = written
            changes.append(Change(_key(key), value))
    return changes


def from_file(document: Document) -> list[Change]:
    """Of a file with `base`. An entry that names its source is whole, and replaces the base's."""
    changes: list[Change] = []
    for section, value in document.items():
        if section in _NAMED_BY and isinstance(value, list):
            value = _by_name(section, value, "variant")
        if section in _SOURCES and isinstance(value, dict):
            for name, entry in value.items():
                is_whole = isinstance(entry, dict) and _has(entry, _SOURCES[section])
                changes += [Change((section, name), entry)] if is_whole else _leaves((section, name), entry)
        elif section in ("resolutions", "tuning", "sweep"):
            changes.append(Change((section,), value))
        elif section != "base":
            changes += _leaves((section,), value)
    return changes


def anchored(document: Document, path: Path) -> Document:
    """Ties the names of files to the place where they were written, before documents are mixed."""
    tables = document.get("tables")
    holders = [(each, "file") for each in tables.values()] if isinstance(tables, dict) else []
    for holder, key in (*holders, (document.get("sweep"), "cases")):
        if isinstance(holder, dict) and isinstance(holder.get(key), str):
            holder[key] = toml_file.beside(path, holder[key])
    for unit in units.values() if isinstance(units := document.get("units"), dict) else ():
        if isinstance(unit, dict) and isinstance(unit.get("model"), str):
            unit["model"] = own_models.anchored(unit["model"], path)
    return document


def applied(base: Document, changes: list[Change]) -> Document:
    """A changed copy of a valid document. Removals come first, and a later change wins."""
    document = copy.deepcopy(base)
    for section in _NAMED_BY:
        document[section] = _by_name(section, document.get(section, []), "base")
    before = {section: list(document.get(section, ())) for section in (*_NEEDED, CONSTANTS)}
    before[CONSTANTS] = list(raw_values.flattened(document.get(CONSTANTS, {})))
    for value in (value for key, value in changes if key == ("remove",)):
        for text in value if isinstance(value, list) else [value]:
            with at(f"remove: {quoted(text)}"):
                holder, name = _holder(document, _key(str(text)))
                if name not in holder:
                    raise Refused(f"there is no {quoted(name)}{suggestion(name, holder)}")
                del holder[name]
    given = {key for key, _ in changes}
    for key, value in (each for each in changes if each.key != ("remove",)):
        with at(".".join(key)):
            _assign(document, key, copy.deepcopy(value), given)
    _require_whole_entries(document, before)
    gone = {*before["units"], *before["tables"]} - {*document.get("units", ()), *document.get("tables", ())}
    for section, naming in _NAMED_BY.items():
        document[section] = [
            entry if name.startswith("\0") else {naming: name} | entry
            for name, entry in document.get(section, {}).items()
            if name not in before[section] or not _touches(entry, gone)
        ]
    _require_used_constants(document, before[CONSTANTS])
    return document


def _key(text: str) -> Key:
    try:
        ((key, _),) = _leaves((), tomllib.loads(f"{text} = 0"))
    except (ValueError, RecursionError):
        raise Refused(
            f'{quoted(text)} is no TOML key; put quotes around odd parts, as in connections."pack.current"'
        ) from None
    return key


def _leaves(key: Key, value: object) -> Iterator[Change]:
    if isinstance(value, dict) and len(key) < _DEEPEST:
        for name, each in value.items():
            yield from _leaves((*key, name), each)
    else:
        yield Change(key, value)


def _by_name(section: str, entries: list[Any], layer: str) -> Document:
    """An entry that has no name gets one that starts with NUL, so that no other layer's can meet it."""
    found = {}
    for number, entry in enumerate(entries, 1):
        place = f"{section.removesuffix('s')} {number}"
        if not isinstance(entry, dict) or not entry.keys() & {_SOURCES[section], _NAMED_BY[section]}:
            raise Refused(f"{place}: must be a table with {_NAMED_BY[section]} or {_SOURCES[section]}")
        name = str(entry.get(_NAMED_BY[section], f"\0{layer} {number}"))
        if name in found:
            raise Refused(f"{place}: an earlier one has {_NAMED_BY[section]} = {quoted(name)} too; keep one")
        found[name] = entry
    return found


def _holder(document: Document, key: Key) -> tuple[Document, str]:
    """The table that holds a key, and its name there. `"a.b"` and `a.b` are one parameter or constant."""
    holder = document
    for depth, name in enumerate(key[:-1], 1):
        if not isinstance(inner := holder.setdefault(name, {}), dict):
            raise Refused(f"{quoted(name)} is no table; set it as a whole")
        place = key[:depth]
        is_parameters = place[0] == "units" and place[2:] == ("parameters",)
        if is_parameters or place in ((CONSTANTS,), ("resolutions",), ("sweep", "grid")):
            holder[name] = raw_values.flattened(inner)
            return holder[name], ".".join(key[depth:])
        holder = inner
    return holder, key[-1]


def _assign(document: Document, key: Key, value: object, given: set[Key]) -> None:
    """Also drops what the new value outdates, unless that is among the `given` keys."""
    holder, name = _holder(document, key)
    outdated: set[str] = set()
    if len(key) == 1 and name in _NAMED_BY and isinstance(value, list):
        value = _by_name(name, value, "new")
    elif len(key) == 3 and key[0] in _SOURCES:
        outdated = next((pair - {name} for pair in _RIVALS if name in pair), set())
    elif key[0] == "units" and key[2:] == ("model",) and holder.get(name) != value:
        outdated = {"version"}
    for other in outdated:
        if (*key[:-1], other) not in given:
            holder.pop(other, None)
    holder[name] = value


def _require_whole_entries(document: Document, before: dict[str, list[str]]) -> None:
    """A new entry that lacks its main key most likely has a misspelt name."""
    for section, needed in _NEEDED.items():
        if not isinstance(entries := document.get(section, {}), dict):
            raise Refused(f"{section}: must be a table, not {quoted(entries)}")
        for name, entry in entries.items():
            if not isinstance(entry, dict):
                raise Refused(f'{section}.{name}: must be a table; to drop it, use remove = "{section}.NAME"')
            if name not in before[section] and not _has(entry, needed):
                known = (each for each in before[section] if not each.startswith("\0"))
                raise Refused(
                    f"{section}: {quoted(name)} is unknown, and a new one needs {needed}"
                    + suggestion(name, known)
                )


def _has(entry: Document, key: str) -> bool:
    return key in entry or (key == "signal" and "expression" in entry)


def _touches(entry: Document, owners: set[str]) -> bool:
    return any(str(entry.get(end, "")).partition(".")[0] in owners for end in ("from", "to", "input"))


def _require_used_constants(document: Document, before: list[str]) -> None:
    """A new constant that nothing names is most likely a misspelt old one."""
    if isinstance(constants := document.get(CONSTANTS), dict):
        text = repr(document)
        for name in raw_values.flattened(constants):
            if name not in before and not re.search(rf"\b{CONSTANTS}\.{re.escape(name)}(?![\w.])", text):
                raise Refused(f"{CONSTANTS}: nothing uses {quoted(name)}{suggestion(name, before)}")
