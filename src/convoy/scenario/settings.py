"""What a sweep can set in a run, read back from its plan: the columns that tell a batch's runs apart."""

import hashlib
import struct
from collections.abc import Mapping, Sequence

import msgspec

from convoy.scenario.definition import CONSTANTS
from convoy.scenario.interface import Value
from convoy.scenario.plan import Plan

Setting = bool | int | float | str

_LONGEST_TEXT = 200
_HASH_CHARACTERS = 12


def settings(plan: Plan) -> dict[str, Setting]:
    """By the names that a sweep gives them. A parameter is in its model's unit.

    Labels come first. A table is its file's name if the sweep chose it, and otherwise its hash.
    """
    found: dict[str, Setting] = {"step": plan.step_s, "stop": float(f"{plan.steps * plan.step_s:.15g}")}
    for supplier, unit in plan.unit_specs():
        name = unit.name
        found[f"{name}.model"] = f"{supplier}/{unit.model}"
        found[f"{name}.version"] = unit.sha256[:_HASH_CHARACTERS]
        for key, value in unit.parameters.items():
            found[f"{name}.{'parameters.' * (key in ('model', 'version'))}{key}"] = _cell(value)
    for table in plan.tables:
        if table.name == CONSTANTS and len(table.times_s) == 8:
            values = struct.unpack(f"<{len(table.columns)}d", table.values)
            found.update(zip((f"{CONSTANTS}.{name}" for name in table.columns), values, strict=True))
        else:
            found[f"{table.name}.file"] = _hash(table.times_s + table.values)
    found |= {f"{c.target} (resolution)": c.resolution for c in plan.connections if c.resolution}
    labels = {heading: _cell(text) for heading, text in plan.stated.labels.items()}
    return labels | found | {heading: text for heading, text in labels.items() if heading.endswith(".file")}


def varied(runs: Sequence[Mapping[str, Setting]]) -> list[str]:
    """The settings that are not the same in all the runs. A version that only follows its model is none."""

    def varies(name: str) -> bool:
        model = name.removesuffix(".version") + ".model"
        if name.endswith(".version") and any(model in run for run in runs):
            versions = {(run.get(model), run.get(name)) for run in runs}
            return len(versions) > len(dict(versions))
        if name.endswith(".model"):
            return len({run[name] for run in runs if name in run}) > 1
        return any(run.get(name) != runs[0].get(name) for run in runs)

    return list(filter(varies, dict.fromkeys(name for run in runs for name in run)))


def _cell(value: Value) -> Setting:
    if isinstance(value, bool | int | float):
        return value
    text = value if isinstance(value, str) else msgspec.json.encode(value).decode()
    return text if len(text) <= _LONGEST_TEXT else f"{text[:40]}… {_hash(text.encode())}"


def _hash(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:_HASH_CHARACTERS]
