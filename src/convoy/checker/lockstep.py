"""What a scenario means, as a plain loop over FMPy calls, written from docs/scenarios.md.

It knows numeric and Boolean scalars, parameters without units, units' own steps, delays, periods, means,
sums, events, `factor`, `offset`, `map`, resolutions, `keep`, plain tables, and stops on plain numbers. `read`
refuses all else.
"""

import math
import tempfile
import tomllib
from contextlib import chdir
from pathlib import Path
from typing import Any

import numpy as np

from convoy.checker import tables
from convoy.checker.starting import started
from convoy.checker.system import System, fits

Columns = dict[str, np.typing.NDArray[Any]]

_KEYS = {
    "scenario": {"step", "stop", "units", "connections", "resolutions", "stops", "keep", "tables", "events"}
    | {"coupling"},
    "event": {"input", "at", "until", "set", "add"},
    "table": {"file"},
    "unit": {"model", "parameters", "start", "tolerance", "may_end", "step", "any_step", "needs_stop"},
    "stop": {"signal", "min", "max", "from", "to", "longer_than"},
    "connection": {"from", "to", "delay_steps", "sample_steps", "factor", "offset", "resolution", "map"}
    | {"delay", "period", "average"},
}
_DTYPES = {"Real": "float64", "Integer": "int32", "Boolean": "bool", "Enumeration": "int64"}


def read(path: Path) -> dict[str, Any]:
    scenario = tomllib.loads(path.read_text())
    units = scenario.get("units", {}).values()
    parts = {"scenario": [scenario], "unit": units, "connection": scenario.get("connections", [])}
    parts["stop"] = stops = scenario.get("stops", {}).values()
    parts["event"] = scenario.get("events", [])
    parts["table"] = scenario.get("tables", {}).values()
    for kind, listed in parts.items():
        if unknown := sorted({key for table in listed for key in table} - _KEYS[kind]):
            raise ValueError(f"{path}: the checker does not know the {kind} key {unknown[0]}")
    if any(not isinstance(v, int | float) for unit in units for v in unit.get("parameters", {}).values()):
        raise ValueError(f"{path}: the checker knows only plain numbers as parameters")
    if any(isinstance(value, dict) for value in scenario.get("resolutions", {}).values()):
        raise ValueError(f"{path}: the checker knows only quoted patterns in [resolutions]")
    if any(isinstance(value, str) for stop in stops for key, value in stop.items() if key != "signal"):
        raise ValueError(f"{path}: the checker knows only plain numbers in stops")
    if any(pattern.partition(".")[0] in scenario.get("tables", {}) for pattern in scenario.get("keep", ())):
        raise ValueError(f"{path}: the checker knows only outputs in keep")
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


def run(path: Path, models: Path, count: int, given: Columns | None = None) -> Columns:
    """Up to `count` rows of the result. It loads the models, so call it in a process of its own.

    With `[coupling]` it needs the inputs that the run was `given`, and raises ValueError if one is outside
    its band.
    """
    scenario = read(path)
    scenario["given"] = given
    scenario["table_columns"] = tables.columns(scenario, path.parent)
    step_s, models = float(scenario["step"]), models.absolute()

    def ends(system: System, rows: list[list[Any]]) -> bool:
        columns, stops = list(system.outputs), scenario.get("stops", {}).values()
        return (
            len(rows) >= min(count, round(scenario["stop"] / step_s) + 1)
            or any(unit.has_ended for unit in system.units.values())
            or any(_is_met(stop, columns.index(stop["signal"]), rows, step_s) for stop in stops)
        )

    with tempfile.TemporaryDirectory() as scratch, chdir(scratch):  # a model may write a log where it is
        system, rows = started(scenario, models, Path(scratch), lambda system, row: ends(system, [row]))
        outputs = system.outputs
        while not ends(system, rows):
            system.step(rows)

    columns: Columns = {"time": np.array([k * step_s for k in range(len(rows))])}
    for (name, (_, variable)), values in zip(outputs.items(), zip(*rows, strict=True), strict=True):
        if any(fits(name, pattern) for pattern in scenario.get("keep", "*")):
            columns[name] = np.array(values, _DTYPES.get(variable.type, variable.type.lower()))
    return columns
