"""Changing a scenario's TOML document, as a file with `base` and `--set` both do.

Each is first turned into a list of changes: a key, and the value that it gets. The key `remove` lists keys
to delete. In a key, a connection goes by its `to` and an event by its `name`, as in `events.dip.at`.

A change replaces all that describes the same thing, however that is spelled: an array its elements, and a
connection's resolution the one in `[tuning]`.
"""

import copy
import re
import tomllib
from collections.abc import Iterable, Iterator, Sequence
from itertools import compress
from pathlib import Path
from typing import Any, NamedTuple

from convoy.errors import Refused
from convoy.scenario.model import elements, own_models, patterns, raw_values, toml_file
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
_REPLACED_WHOLE = ("resolutions", "tuning", "sweep")
_TUNED = {
    ("units", "step"): "step",
    ("connections", "resolution"): "resolution",
    ("connections", "period"): "period",
    ("connections", "sample_steps"): "period",
}
_TEXTS = {"units": ("version",), "tables": ("file", "sheet", "time"), "sweep": ("cases", "sheet")}
_DEEPEST = 32


class Change(NamedTuple):
    """A key and its new value."""

    key: Key
    value: Any  # None for a variant's empty table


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
            parts = _key(key)
            takes_text = parts[-1] in _TEXTS.get(parts[0], ()) and len(parts) == 3 - (parts[0] == "sweep")
            changes.append(Change(parts, written if takes_text and type(value) in (int, float) else value))
    return changes


def from_file(document: Document) -> list[Change]:
    """Of a file with `base`. An entry that names its source is whole, and replaces the base's."""
    changes: list[Change] = []
    for section, value in document.items():
        if section in _NAMED_BY and isinstance(value, list) and value:
            value = _by_name(section, value, "variant")
        if section in _SOURCES and isinstance(value, dict) and value:
            for name, entry in value.items():
                key = (section, name)
                changes += [Change(key, entry)] if _is_whole(key, entry) else _leaves(key, entry)
        elif _is_whole((section,), value):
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


def applied(base: Document, changes: Sequence[Change]) -> tuple[Document, set[Key]]:
    """A changed copy of a valid document, and the keys that were set or removed in it.

    Removals come first, and a later change wins.
    """
    document = copy.deepcopy(base)
    for section in _NAMED_BY:
        document[section] = _by_name(section, document.get(section, []), "base")
    before = {section: list(document.get(section, ())) for section in (*_NEEDED, CONSTANTS)}
    before[CONSTANTS] = list(raw_values.flattened(document.get(CONSTANTS, {})))
    removed = set()
    for value in (value for key, value in changes if key == ("remove",)):
        for text in value if isinstance(value, list) else [value]:
            with at(f"remove: {quoted(text)}"):
                holder, name = _holder(document, key := _key(str(text)))
                if name not in holder:
                    raise Refused(f"there is no {quoted(name)}{suggestion(name, holder)}")
                for each in {name, *_parts(holder, key)}:
                    del holder[each]
                removed.add(key)
    changes = [part for each in changes if each.key != ("remove",) for part in _spelled_out(document, each)]
    given = {key for key, _ in changes}
    _untune(document, [*removed, *(leaf.key for each in changes for leaf in _leaves(*each))])
    for key, value in changes:
        with at(".".join(key)):
            _assign(document, key, copy.deepcopy(value), given)
    _require_whole_entries(document, before)
    gone = {*before["units"], *before["tables"]} - {*document.get("units", ()), *document.get("tables", ())}
    for section, naming in _NAMED_BY.items():
        left = (
            (name, _without(entry, gone, _own(entry, (section, name), given)))
            for name, entry in document.get(section, {}).items()
        )
        document[section] = [
            entry if name.startswith("\0") else {naming: name} | entry
            for name, entry in left
            if entry is not None
        ]
    _require_used_constants(document, before[CONSTANTS])
    return document, given | removed


def spelled(key: Key) -> str:
    """As TOML has it."""
    return ".".join(part if re.fullmatch(r"[\w-]+", part, re.ASCII) else quoted(part) for part in key)


def _is_whole(key: Key, value: object) -> bool:
    if len(key) == 2 and key[0] in _SOURCES:
        return isinstance(value, dict) and _has(value, _SOURCES[key[0]])
    return len(key) == 1 and key[0] in _REPLACED_WHOLE


def _spelled_out(document: Document, change: Change) -> list[Change]:
    """A table could be meant to add to the earlier one, or to replace it. Both must come to the same."""
    key, value = change
    if len(key) == 1 and key[0] in _NAMED_BY and isinstance(value, list):
        with at(key[0]):
            return [Change(key, _by_name(key[0], value, "new"))]
    if _is_whole(key, value) or not (value is None or (value and isinstance(value, dict))):
        return [change]
    leaves = [each for each in _leaves(key, value) if each.value is not None]
    new = {each.key for each in leaves}
    for old, earlier in _leaves(key[:1], document.get(key[0])):
        if old[: len(key)] == key and old not in new and earlier is not None:
            keeping = "set each key by itself" if value else "delete the empty table"
            raise Refused(
                f"{spelled(key)}: may keep or drop the earlier {spelled(old)}; to keep it, {keeping}, and "
                f"to drop all that is there, add remove = {quoted(spelled(key))}"
            )
    return leaves


def _untune(document: Document, keys: Iterable[Key]) -> None:
    """An earlier `[tuning]` no longer stands in for these."""
    for section, name, key in (each for each in keys if len(each) == 3):
        if (section, key) in _TUNED:
            document.get("tuning", {}).get(name, {}).pop(_TUNED[section, key], None)


def _key(text: str) -> Key:
    try:
        ((key, _),) = _leaves((), tomllib.loads(f"{text} = 0"))
    except (ValueError, RecursionError):
        raise Refused(
            f'{quoted(text)} is no TOML key; put quotes around odd parts, as in connections."pack.current"'
        ) from None
    return key


def _leaves(key: Key, value: object) -> Iterator[Change]:
    if not isinstance(value, dict) or len(key) >= _DEEPEST:
        yield Change(_joined(key), value)
    elif not value:
        yield Change(_joined(key), None)
    else:
        for name, each in value.items():
            yield from _leaves((*key, name), each)


def _joined(key: Key) -> Key:
    """`"a.b"` and `a.b` are one parameter or constant."""
    depth = next((depth for depth in range(1, len(key)) if _is_flat(key[:depth])), None)
    return (*key[:depth], ".".join(key[depth:])) if depth else key


def _is_flat(table: Key) -> bool:
    is_parameters = table[0] == "units" and table[2:] == ("parameters",)
    return is_parameters or table in ((CONSTANTS,), ("resolutions",), ("sweep", "grid"))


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
    """The table that holds a key, and its name there."""
    holder = document
    for depth, name in enumerate(key[:-1], 1):
        if not isinstance(inner := holder.setdefault(name, {}), dict):
            raise Refused(f"{quoted(name)} is no table; set it as a whole")
        if _is_flat(key[:depth]):
            inner = holder[name] = raw_values.flattened(inner)
        holder = inner
    return holder, key[-1]


def _assign(document: Document, key: Key, value: object, given: set[Key]) -> None:
    """Also drops what the new value outdates, unless that is among the `given` keys."""
    holder, name = _holder(document, key)
    outdated: set[str] = set()
    if len(key) == 3 and key[0] in _SOURCES:
        outdated = next((pair - {name} for pair in _RIVALS if name in pair), set())
    elif key[0] == "units" and key[2:] == ("model",) and holder.get(name) != value:
        outdated = {"version"}
    elif key[:-1] == ("resolutions",):
        patterns.make_way(holder, name)
    else:
        outdated = _parts(holder, key)
    for other in outdated:
        if (*key[:-1], other) not in given:
            holder.pop(other, None)
    holder[name] = value


def _parts(holder: Document, key: Key) -> set[str]:
    """The other parameters that name elements of this one."""
    names = holder.keys() - {key[-1]} if key[0] == "units" and key[2:-1] == ("parameters",) else ()
    return {name for name in names if elements.is_within(name, key[-1])}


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


def _own(entry: Document, key: Key, given: set[Key]) -> set[str]:
    """The entry's keys that this layer has written."""
    return {name for name in entry if not given.isdisjoint((key[:1], key, (*key, name)))}


def _without(entry: Document, owners: set[str], own: set[str]) -> Document | None:
    """None if it goes with those units and tables. A sum loses only their terms. Its `own` keys stay."""
    if not own.isdisjoint(_SOURCES.values()):
        return entry

    def is_gone(signal: object) -> bool:
        return str(signal).partition(".")[0] in owners

    terms = entry["from"] if isinstance(entry.get("from"), list) else [entry.get("from", "")]
    stays = [not is_gone(each) for each in terms]
    if (terms and not any(stays)) or any(is_gone(entry.get(end, "")) for end in ("to", "input")):
        return None
    lists = (key for key in {"from", "factor", "offset"} - own if isinstance(entry.get(key), list))
    return entry | {key: list(compress(entry[key], stays)) for key in lists if len(entry[key]) == len(stays)}


def _require_used_constants(document: Document, before: list[str]) -> None:
    """A new constant that nothing names is most likely a misspelt old one."""
    if isinstance(constants := document.get(CONSTANTS), dict):
        text = repr(document)
        for name in raw_values.flattened(constants):
            if name not in before and not re.search(rf"\b{CONSTANTS}\.{re.escape(name)}(?![\w.])", text):
                raise Refused(f"{CONSTANTS}: nothing uses {quoted(name)}{suggestion(name, before)}")
