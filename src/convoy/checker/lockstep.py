"""What a scenario means, as a plain loop over FMPy calls, written from docs/scenarios.md.

It knows numeric and Boolean scalars, parameters without units, `delay_steps`, `sample_steps`, `factor` and
`offset`. `read` turns anything else away.
"""

import tempfile
import tomllib
from pathlib import Path
from typing import Any

import fmpy
import numpy as np
from fmpy.fmi2 import FMU2Slave
from fmpy.fmi3 import FMU3Slave

Columns = dict[str, np.typing.NDArray[Any]]

_KEYS = {
    "scenario": {"step", "stop", "units", "connections"},
    "unit": {"model", "parameters"},
    "connection": {"from", "to", "delay_steps", "sample_steps", "factor", "offset"},
}
_DTYPES = {"Real": "float64", "Integer": "int32", "Boolean": "bool", "Enumeration": "int64"}


def read(path: Path) -> dict[str, Any]:
    scenario = tomllib.loads(path.read_text())
    units = scenario.get("units", {}).values()
    tables = {"scenario": [scenario], "unit": units, "connection": scenario.get("connections", [])}
    for kind, listed in tables.items():
        if unknown := sorted({key for table in listed for key in table} - _KEYS[kind]):
            raise ValueError(f"{path}: the checker does not know the {kind} key {unknown[0]}")
    if any(not isinstance(v, int | float) for unit in units for v in unit.get("parameters", {}).values()):
        raise ValueError(f"{path}: the checker knows only plain numbers as parameters")
    return scenario


class _Unit:
    def __init__(self, name: str, fmu: Path, folder: Path) -> None:
        description = fmpy.read_model_description(fmu)
        self.version_2 = description.fmiVersion == "2.0"
        self.variables = {variable.name: variable for variable in description.modelVariables}
        self.outputs = [variable for variable in description.modelVariables if variable.causality == "output"]
        self.slave = (FMU2Slave if self.version_2 else FMU3Slave)(
            guid=description.guid,
            modelIdentifier=description.coSimulation.modelIdentifier,
            unzipDirectory=fmpy.extract(fmu, folder),  # a library of its own, so no globals are shared
            instanceName=name,
        )
        self.slave.instantiate()

    def access(self, verb: str, variable: Any) -> tuple[Any, list[int]]:
        kind = variable.type
        if kind == "Enumeration":
            kind = "Integer" if self.version_2 else "Int64"
        return getattr(self.slave, verb + kind), [variable.valueReference]

    def initialise(self, parameters: dict[str, Any]) -> None:
        if self.version_2:
            self.slave.setupExperiment(startTime=0.0)  # first, since it resets some FMUs' parameters
        for name, value in parameters.items():
            setter, reference = self.access("set", self.variables[name])
            setter(reference, [value])
        self.slave.enterInitializationMode()


def run(path: Path, models: Path, count: int) -> Columns:
    """The first `count` rows of the result. It loads the models, so call it in a process of its own."""
    scenario = read(path)
    step_s = float(scenario["step"])
    with tempfile.TemporaryDirectory() as scratch:
        units = {}
        for index, (name, table) in enumerate(scenario["units"].items()):
            units[name] = _Unit(name, models / f"{table['model']}.fmu", Path(scratch) / str(index))
            units[name].initialise(table.get("parameters", {}))
        outputs = {f"{name}.{v.name}": (unit, v) for name, unit in units.items() for v in unit.outputs}
        getters = [unit.access("get", variable) for unit, variable in outputs.values()]
        wires = []
        for wire in scenario.get("connections", []):
            name, _, variable = wire["to"].partition(".")
            setter, reference = units[name].access("set", units[name].variables[variable])
            wires.append((wire, list(outputs).index(wire["from"]), setter, reference))

        def read_row() -> list[Any]:
            return [getter(reference)[0] for getter, reference in getters]

        def set_inputs(rows: list[list[Any]], k: int) -> None:
            for wire, column, setter, reference in wires:
                period = wire.get("sample_steps", 1)
                value = rows[max(k - wire.get("delay_steps", 1), 0) // period * period][column]
                if "factor" in wire or "offset" in wire:
                    value = wire.get("factor", 1.0) * value + wire.get("offset", 0.0)
                setter(reference, [value])

        reading = read_row()
        for _ in units:
            set_inputs([reading], 0)
            before, reading = reading, read_row()
            if repr(before) == repr(reading):  # unlike ==, it tells 0.0 from -0.0
                break
        for unit in units.values():
            unit.slave.exitInitializationMode()
        rows = [read_row()]
        for k in range(1, count):
            set_inputs(rows, k)
            for unit in units.values():
                unit.slave.doStep((k - 1) * step_s, step_s)
            rows.append(read_row())

    columns: Columns = {"time": np.array([k * step_s for k in range(len(rows))])}
    for (name, (_, variable)), values in zip(outputs.items(), zip(*rows, strict=True), strict=True):
        columns[name] = np.array(values, _DTYPES.get(variable.type, variable.type.lower()))
    return columns
