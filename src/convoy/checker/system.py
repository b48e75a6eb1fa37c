"""A scenario's instances and their wiring, written from docs/scenarios.md."""

import fnmatch
import re
from collections.abc import Collection
from pathlib import Path
from typing import Any

import numpy as np

from convoy.checker.instance import Instance

Row = list[Any]


def fits(name: str, pattern: str) -> bool:
    return fnmatch.fnmatchcase(name, pattern.replace("[", "[[]"))


class System:
    """`busy` names the unit that was called last."""

    def __init__(self, scenario: dict[str, Any], models: Path, folder: Path) -> None:
        self._scenario = scenario
        self.busy = ""
        self.units: dict[str, Instance] = {}
        plain = [re.sub("[^A-Za-z0-9]", "_", name[:64]) for name in scenario["units"]]
        for index, (name, table) in enumerate(scenario["units"].items()):
            number = plain[: index + 1].count(plain[index])
            told, fmu = plain[index] + f"-{number}" * (number > 1), models / f"{table['model']}.fmu"
            self.units[name] = Instance(told, fmu, folder / str(index), float(scenario["step"]))
        self.outputs = {
            f"{name}.{v.name}": (name, v) for name, unit in self.units.items() for v in unit.outputs
        }
        self._getters = [(n, v.name, *self.units[n].access("get", v)) for n, v in self.outputs.values()]
        self._wires = [self._wire(dict(wire)) for wire in scenario.get("connections", [])]

    def _wire(self, wire: dict[str, Any]) -> tuple[dict[str, Any], int | list[float], str, str]:
        """With the source's place in a row, or a table's values."""
        name, _, variable = wire["to"].partition(".")
        if self.units[name].variables[variable].type in ("Real", "Float64", "Float32"):
            for pattern, resolution in reversed(self._scenario.get("resolutions", {}).items()):
                if fits(wire["to"], pattern):
                    wire.setdefault("resolution", resolution)
        else:
            wire.pop("factor", None)  # it only says that the numbers mean the same
        if values := self._scenario["table_columns"].get(wire["from"]):
            return wire | {"map": {}}, values, name, variable
        producer, output = self.outputs[wire["from"]]
        wire["map"] = {
            self.units[producer].number(output.name, old): self.units[name].number(variable, new)
            for old, new in wire.get("map", ())
        }
        return wire, list(self.outputs).index(wire["from"]), name, variable

    def initialise(self, told_stop: Collection[str]) -> None:
        steps = round(self._scenario["stop"] / self._scenario["step"])
        for name, table in self._scenario["units"].items():
            settings = table.get("parameters", {}), table.get("start", 0.0), table.get("tolerance")
            self._call(name).initialise(*settings, steps * (name in told_stop))

    def read_row(self, asleep: Collection[str] = ()) -> Row:
        """A sleeper's outputs have their start values, or None."""
        row = []
        for name, variable, getter, reference in self._getters:
            self.busy = name
            row.append(self._start_value(name, variable) if name in asleep else getter(reference)[0])
        return row

    def set_inputs(self, rows: list[Row], k: int, asleep: Collection[str] = ()) -> None:
        inputs: dict[str, dict[str, Any]] = {name: {} for name in self.units}
        for wire, column, name, variable in self._wires:
            period = wire.get("sample_steps", 1)
            source = max(k - wire.get("delay_steps", 1), 0) // period * period
            value = rows[source][column] if isinstance(column, int) else column[source]
            if value is None:
                inputs[name][variable] = self._start_value(name, variable) or 0
                continue
            if "factor" in wire or "offset" in wire:
                value = wire.get("factor", 1.0) * value + wire.get("offset", 0.0)
            if "resolution" in wire:
                value = float(np.rint(value / wire["resolution"])) * wire["resolution"] + 0.0
            inputs[name][variable] = wire["map"].get(value, value)
        for name in self.units:
            if name not in asleep:
                self._call(name).set_inputs(inputs[name])

    def start(self) -> None:
        for name in self.units:
            self._call(name).start()

    def _call(self, name: str) -> Instance:
        self.busy = name
        return self.units[name]

    def _start_value(self, name: str, variable: str) -> Any:
        given = self._scenario["units"][name].get("parameters", {})
        return given.get(variable, self.units[name].declared_start(variable))
