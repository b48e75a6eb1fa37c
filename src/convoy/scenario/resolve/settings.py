"""What a sweep can set in a run, read back from its plan: the columns that tell a batch's runs apart."""

import hashlib
import struct
from collections import Counter
from collections.abc import Mapping, Sequence
from functools import lru_cache
from itertools import chain

import msgspec
from msgspec import Struct

from convoy.errors import Refused
from convoy.scenario.model import measures
from convoy.scenario.model.definition import CONSTANTS
from convoy.scenario.model.interface import Value, Variable
from convoy.scenario.model.plan import Plan, Table
from convoy.scenario.quantities.table_columns import heading_of, table_columns

Setting = bool | int | float | str
_Measured = dict[int, tuple[Setting, Variable | None]]  # by a run's place

_LONGEST_TEXT = 200
_HASH_CHARACTERS = 12


class Basis(Struct, omit_defaults=True):
    """What a run's settings do not show, but must share with another run's to stand in one column."""

    units: dict[str, Variable] = {}  # the measures of parameters and constants
    unsure: tuple[str, ...] = ()  # the constants that may or may not be differences
    tables: dict[str, str] = {}  # the hash behind each file's name
    items: dict[str, Setting] = {}  # what the numbers of enumerations stand for


def settings(plan: Plan) -> dict[str, Setting]:
    """By the names that a sweep gives them. A parameter is in its model's unit.

    Labels come first. A table is its file's name if the sweep chose it, and otherwise its hash.
    """
    found: dict[str, Setting] = {"step": plan.step_s, "stop": float(f"{plan.steps * plan.step_s:.15g}")}
    for supplier, unit in plan.unit_specs():
        name = unit.name
        found[f"{name}.model"] = f"{supplier}/{unit.model}"
        found[f"{name}.version"] = unit.sha256[:_HASH_CHARACTERS]
        if unit.solver:
            found[f"{name} (solver)"] = "convoy"
        for key, value in unit.parameters.items():
            found[_parameter(plan, name, key)] = _cell(value)
    for table in plan.tables:
        if table.name == CONSTANTS and len(table.times_s) == 8:
            values = struct.unpack(f"<{len(table.columns)}d", table.values)
            found.update(zip((f"{CONSTANTS}.{name}" for name in table.columns), values, strict=True))
        else:
            found[f"{table.name}.file"] = _table_hash(plan, table)
    found |= {f"{c.target} (resolution)": c.resolution for c in plan.connections if c.resolution}
    for event in (each for each in plan.stated.events if each.name):
        given = {"at": event.at, "until": event.until, "set": event.set, "add": event.add}
        found |= {f"events.{event.name}.{k}": _cell(value) for k, value in given.items() if value is not None}
    labels = {heading: _cell(text) for heading, text in plan.stated.labels.items()}
    return labels | found | {heading: text for heading, text in labels.items() if heading.endswith(".file")}


def basis(plan: Plan) -> Basis:
    found = Basis(
        {
            _parameter(plan, *signal.split(".", 1)): each
            for signal, each in plan.stated.parameter_units.items()
        },
        tables={
            f"{table.name}.file": _table_hash(plan, table)
            for table in plan.tables
            if f"{table.name}.file" in plan.stated.labels
        },
        items={
            _parameter(plan, *key.split(".", 1)): _cell(each)
            for key, each in plan.stated.parameter_items.items()
        },
    )
    for column in (each for each in table_columns(plan) if each.unit == CONSTANTS):
        fed = heading_of(plan, column.name).fed
        if unit := column.variable.unit:
            found.units[column.name] = Variable("", unit=unit, relative=any(each.relative for each in fed))
            found.unsure += (column.name,) * (len({each.relative for each in fed}) != 1)
        elif len(fed) == 1:
            found.units[column.name] = fed[0]
    return found


def aligned(runs: Sequence[tuple[dict[str, Setting], Basis]]) -> list[dict[str, Setting]]:
    """The runs' settings, such that each name has one unit, and each file's name one content.

    A setting in several units gets its unit in its name. Where that is safe, all get the first run's.
    An enumeration that the runs' models number differently is given as its items.
    """
    changes: list[dict[str, tuple[str, Setting]]] = [{} for _ in runs]
    for name in dict.fromkeys(name for _, known in runs for name in known.units):
        given = {n: (run[name], known.units.get(name)) for n, (run, known) in enumerate(runs) if name in run}
        if len({measure and measure.unit for _, measure in given.values()}) > 1:
            is_sure = not any(name in known.unsure for _, known in runs)
            for number, (value, measure) in (_in_one_unit(given, is_sure) or given).items():
                changes[number][name] = f"{name} [{measure.unit}]" if measure else name, value
    for name in dict.fromkeys(name for _, known in runs for name in known.tables):
        files = {
            n: (run[name], known.tables[name]) for n, (run, known) in enumerate(runs) if name in known.tables
        }
        contents = Counter(file for file, _ in set(files.values()))
        for number, (file, digest) in files.items():
            changes[number][name] = name, file if contents[file] == 1 else f"{file} {digest}"
    for name in dict.fromkeys(name for _, known in runs for name in known.items):
        meant = {
            n: (run[name], known.items[name]) for n, (run, known) in enumerate(runs) if name in known.items
        }
        pairs = set(meant.values())
        if any(len(set(side)) < len(pairs) for side in zip(*pairs, strict=True)):
            for number, (_, item) in meant.items():
                changes[number][name] = name, item
    return [
        dict(changed.get(name, (name, value)) for name, value in run.items()) if changed else run
        for (run, _), changed in zip(runs, changes, strict=True)
    ]


def _in_one_unit(given: _Measured, is_sure: bool) -> _Measured | None:
    _, wanted = next(iter(given.values()))
    found: _Measured = {}
    for number, (value, measure) in given.items():
        if not (wanted and measure and measure.relative == wanted.relative and isinstance(value, float)):
            return None
        try:
            factor, offset = measures.conversion(measure, wanted) or (1.0, 0.0)
        except Refused:
            return None
        if offset and not is_sure:
            return None
        is_same = (factor, offset) == (1.0, 0.0)
        found[number] = value if is_same else float(f"{factor * value + offset:.13g}"), wanted
    return found


def varied(runs: Sequence[Mapping[str, Setting]]) -> list[str]:
    """The settings that are not the same in all the runs. A version that only follows its model is none."""

    def varies(name: str) -> bool:
        unit, _, key = name.partition(".")
        model = f"{unit}.model"
        if key == "version" and model in names:
            versions = {(run.get(model), run.get(name)) for run in runs}
            return len(versions) > len(dict(versions))
        if key == "model":
            return len({run[name] for run in runs if name in run}) > 1
        first = runs[0].get(name)
        return any(run.get(name) != first for run in runs)

    names = dict.fromkeys(chain.from_iterable(runs))
    return list(filter(varies, names))


def _parameter(plan: Plan, unit: str, key: str) -> str:
    if f"{unit}.{key}" in plan.stated.guesses:
        return f"{unit}.{key} (connected: first guess)"
    return f"{unit}.{'parameters.' * (key in ('model', 'version'))}{key}"


def _table_hash(plan: Plan, table: Table) -> str:
    units = [plan.stated.column_units.get(f"{table.name}.{column}") for column in table.columns]
    return _joined_hash(table.times_s, table.values, repr((table.interpolation, units)).encode())


@lru_cache(maxsize=8)  # a large table that a batch's runs share is then hashed once
def _joined_hash(*parts: bytes) -> str:
    return _hash(b"".join(parts))


def _cell(value: Value) -> Setting:
    if isinstance(value, bool | int | float):
        return value
    text = value if isinstance(value, str) else msgspec.json.encode(value).decode()
    return text if len(text) <= _LONGEST_TEXT else f"{text[:40]}… {_hash(text.encode())}"


def _hash(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:_HASH_CHARACTERS]
