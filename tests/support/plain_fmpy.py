"""The loop of docs/scenarios.md in plain FMPy calls. It uses nothing of Convoy's."""

import math
import tempfile
from pathlib import Path
from typing import NamedTuple

import fmpy
from fmpy.simulation import instantiate_fmu


class Link(NamedTuple):
    source: str  # UNIT.VARIABLE
    target: str
    delay_steps: int = 1
    sample_steps: int = 1
    factor: float | None = None
    offset: float = 0.0


class Unit:
    def __init__(self, fmu: Path, folder: Path, parameters: dict):
        description = fmpy.read_model_description(fmu, validate=False)
        self.version = description.fmiVersion[0]
        self.variables = {variable.name: variable for variable in description.modelVariables}
        self.outputs = [variable for variable in description.modelVariables if variable.causality == "output"]
        self.instance = instantiate_fmu(fmpy.extract(fmu, folder), description, "CoSimulation")
        if self.version == "2":
            self.instance.setupExperiment(startTime=0.0)
        for name, value in parameters.items():
            self.set(name, value)
        self.instance.enterInitializationMode()

    def _call(self, verb: str, variable):
        enumeration = "Integer" if self.version == "2" else "Int64"
        return getattr(self.instance, verb + variable.type.replace("Enumeration", enumeration))

    def set(self, name: str, value) -> None:
        variable = self.variables[name]
        value = value.decode() if isinstance(value, bytes) and variable.type == "String" else value
        self._call("set", variable)([variable.valueReference], value if variable.shape else [value])

    def _get(self, variable):
        get, references = self._call("get", variable), [variable.valueReference]
        return list(get(references, math.prod(variable.shape))) if variable.shape else get(references)[0]

    def start(self) -> None:
        self.instance.exitInitializationMode()

    def step(self, time_s: float, step_s: float) -> None:
        self.instance.doStep(time_s, step_s)

    def read(self) -> dict:
        return {variable.name: self._get(variable) for variable in self.outputs}


def run(
    fmus: dict[str, tuple[Path, dict]], links: list[Link], step_s: float, steps: int, unit=Unit
) -> list[dict]:
    """Rows 0 to `steps`, each by UNIT.VARIABLE. `fmus` has each unit's file and parameters."""
    with tempfile.TemporaryDirectory() as folder:
        units = {name: unit(fmu, Path(folder, name), values) for name, (fmu, values) in fmus.items()}

        def read() -> dict:
            return {
                f"{name}.{key}": value for name, each in units.items() for key, value in each.read().items()
            }

        def feed(link: Link, row: dict) -> None:
            name, variable = link.target.split(".", 1)
            value = row[link.source]
            units[name].set(
                variable,
                value if link.factor is None or isinstance(value, int) else link.factor * value + link.offset,
            )

        reading = read()
        for _ in range(max(len(units), min(len(links) + 1, 100))):
            for link in links:
                feed(link, reading)
            before, reading = reading, read()
            if repr(before) == repr(reading):
                break
        for each in units.values():
            each.start()
        rows = [read()]
        for k in range(1, steps + 1):
            for link in links:
                feed(link, rows[max(k - link.delay_steps, 0) // link.sample_steps * link.sample_steps])
            for each in units.values():
                each.step((k - 1) * step_s, step_s)
            rows.append(read())
        return rows
