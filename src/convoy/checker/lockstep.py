"""What a scenario means, as a plain loop over FMPy calls, written from docs/scenarios.md.

It knows numeric and Boolean scalars, parameters without units, `delay_steps`, `sample_steps`, `factor`,
`offset`, resolutions, and stops on plain numbers. It knows only the plain initialisation.
`read` turns anything else away.
"""

import fnmatch
import math
import re
import tempfile
import tomllib
from pathlib import Path
from typing import Any

import numpy as np

from convoy.checker.instance import Instance

Columns = dict[str, np.typing.NDArray[Any]]

_KEYS = {
    "scenario": {"step", "stop", "units", "connections", "resolutions", "stops"},
    "unit": {"model", "parameters", "start", "tolerance", "may_end"},
    "stop": {"signal", "min", "max", "from", "to", "longer_than"},
    "connection": {"from", "to", "delay_steps", "sample_steps", "factor", "offset", "resolution"},
}
_DTYPES = {"Real": "float64", "Integer": "int32", "Boolean": "bool", "Enumeration": "int64"}


def read(path: Path) -> dict[str, Any]:
    scenario = tomllib.loads(path.read_text())
    units = scenario.get("units", {}).values()
    tables = {"scenario": [scenario], "unit": units, "connection": scenario.get("connections", [])}
    tables["stop"] = stops = scenario.get("stops", {}).values()
    for kind, listed in tables.items():
        if unknown := sorted({key for table in listed for key in table} - _KEYS[kind]):
            raise ValueError(f"{path}: the checker does not know the {kind} key {unknown[0]}")
    if any(not isinstance(v, int | float) for unit in units for v in unit.get("parameters", {}).values()):
        raise ValueError(f"{path}: the checker knows only plain numbers as parameters")
    if any(isinstance(value, dict) for value in scenario.get("resolutions", {}).values()):
        raise ValueError(f"{path}: the checker knows only quoted patterns in [resolutions]")
    if any(isinstance(value, str) for stop in stops for key, value in stop.items() if key != "signal"):
        raise ValueError(f"{path}: the checker knows only plain numbers in stops")
    return scenario


def can_end_early(scenario: dict[str, Any]) -> bool:
    return bool(scenario.get("stops")) or any(unit.get("may_end") for unit in scenario["units"].values())


def _is_met(stop: dict[str, Any], column: int, rows: list[list[Any]], step_s: float) -> bool:
    first = len(rows) - 1 - math.floor(stop.get("longer_than", 0) / step_s + 1e-6)
    if (
        first < stop.get("from", 0) / step_s - 1e-6
        or len(rows) - 1 > stop.get("to", math.inf) / step_s + 1e-6
    ):
        return False
    low, high = stop.get("min", -math.inf), stop.get("max", math.inf)
    return not any(low <= rows[k][column] <= high for k in range(len(rows) - 1, first - 1, -1))


def run(path: Path, models: Path, count: int) -> Columns:
    """Up to `count` rows of the result. It loads the models, so call it in a process of its own."""
    scenario = read(path)
    step_s = float(scenario["step"])
    with tempfile.TemporaryDirectory() as scratch:
        units = {}
        plain = [re.sub("[^A-Za-z0-9]", "_", name[:64]) for name in scenario["units"]]
        for index, (name, table) in enumerate(scenario["units"].items()):
            number = plain[: index + 1].count(plain[index])
            told = plain[index] + f"-{number}" * (number > 1)
            units[name] = Instance(told, models / f"{table['model']}.fmu", Path(scratch) / str(index), step_s)
            units[name].initialise(
                table.get("parameters", {}), table.get("start", 0.0), table.get("tolerance")
            )
        outputs = {f"{name}.{v.name}": (unit, v) for name, unit in units.items() for v in unit.outputs}
        getters = [unit.access("get", variable) for unit, variable in outputs.values()]
        wires = []
        for wire in scenario.get("connections", []):
            name, _, variable = wire["to"].partition(".")
            if units[name].variables[variable].type in ("Real", "Float64", "Float32"):
                for pattern, resolution in reversed(scenario.get("resolutions", {}).items()):
                    if fnmatch.fnmatchcase(wire["to"], pattern.replace("[", "[[]")):
                        wire.setdefault("resolution", resolution)
            wires.append((wire, list(outputs).index(wire["from"]), name, variable))

        def read_row() -> list[Any]:
            return [getter(reference)[0] for getter, reference in getters]

        def set_inputs(rows: list[list[Any]], k: int) -> None:
            inputs: dict[str, dict[str, Any]] = {name: {} for name in units}
            for wire, column, name, variable in wires:
                period = wire.get("sample_steps", 1)
                value = rows[max(k - wire.get("delay_steps", 1), 0) // period * period][column]
                if "factor" in wire or "offset" in wire:
                    value = wire.get("factor", 1.0) * value + wire.get("offset", 0.0)
                if "resolution" in wire:
                    value = float(np.rint(value / wire["resolution"])) * wire["resolution"] + 0.0
                inputs[name][variable] = value
            for name, unit in units.items():
                unit.set_inputs(inputs[name])

        reading = read_row()
        for _ in units:
            set_inputs([reading], 0)
            before, reading = reading, read_row()
            if repr(before) == repr(reading):  # unlike ==, it tells 0.0 from -0.0
                break
        for unit in units.values():
            unit.start()
        rows = [read_row()]
        stops = [(stop, list(outputs).index(stop["signal"])) for stop in scenario.get("stops", {}).values()]
        for k in range(1, min(count, round(scenario["stop"] / step_s) + 1)):
            if any(unit.has_ended for unit in units.values()) or any(
                _is_met(*each, rows, step_s) for each in stops
            ):
                break
            set_inputs(rows, k)
            for unit in units.values():
                unit.step(k)
            rows.append(read_row())

    columns: Columns = {"time": np.array([k * step_s for k in range(len(rows))])}
    for (name, (_, variable)), values in zip(outputs.items(), zip(*rows, strict=True), strict=True):
        columns[name] = np.array(values, _DTYPES.get(variable.type, variable.type.lower()))
    return columns
