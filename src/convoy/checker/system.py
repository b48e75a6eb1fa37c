"""A scenario's instances and their wiring, written from docs/scenarios.md."""

import fnmatch
import re
from collections.abc import Collection
from graphlib import TopologicalSorter
from pathlib import Path
from typing import Any

import numpy as np

from convoy.checker.bands import Band, in_loops_across_suppliers, is_continuous, passes_a_limit
from convoy.checker.instance import Instance

Row = list[Any]
_Wire = tuple[
    dict[str, Any], int | list[float], str
]  # its keys, a place in a row or a table's values, the input

_FLOATS = ("Real", "Float64", "Float32")


def fits(name: str, pattern: str) -> bool:
    return fnmatch.fnmatchcase(name, pattern.replace("[", "[[]"))


def terms(wire: dict[str, Any]) -> list[dict[str, Any]]:
    """A connection for each output that this one adds up."""
    count = len(wire["from"]) if isinstance(wire["from"], list) else 1
    lists = [key for key in ("from", "factor", "offset") if isinstance(wire.get(key), list)]
    return [wire | {key: wire[key][at] for key in lists} | {"is_sum": count > 1} for at in range(count)]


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
            every = self._steps(table.get("step", scenario["step"]))
            self.units[name] = Instance(told, fmu, folder / str(index), float(scenario["step"]), every)
        self.outputs = {
            f"{name}.{v.name}": (name, v) for name, unit in self.units.items() for v in unit.outputs
        }
        self._getters = [(n, v.name, *self.units[n].access("get", v)) for n, v in self.outputs.values()]
        self._columns = {
            name: [at for at, each in enumerate(self._getters) if each[0] == name] for name in self.units
        }
        self._wires: dict[str, list[_Wire]] = {name: [] for name in self.units}
        order = TopologicalSorter[str](dict.fromkeys(self.units, ()))
        for wire in (term for each in scenario.get("connections", []) for term in terms(each)):
            producer, consumer = wire["from"].partition(".")[0], wire["to"].partition(".")[0]
            self._wires[consumer].append(self._wire(wire))
            if wire.get("delay_steps") == 0 and producer in self.units:
                order.add(consumer, producer)
        self._order = list(order.static_order())
        self._events: dict[str, list[tuple[str, dict[str, Any]]]] = {name: [] for name in self.units}
        for event in scenario.get("events", []):
            name, _, variable = event["input"].partition(".")
            self._events[name].append((variable, event))
        self._is_whole: dict[str, bool] = {}  # by UNIT.INPUT: its signal, as last read
        self._bands = self._find_bands(scenario["coupling"]) if "coupling" in scenario else {}

    def _find_bands(self, coupling: dict[str, float]) -> dict[str, tuple[Band, int, float]]:
        """By UNIT.INPUT: its signal's band and place in a row, and the size of its factor."""
        suppliers = {
            name: table["model"].partition("/")[0] for name, table in self._scenario["units"].items()
        }
        wires = [(name, *wire) for name, own in self._wires.items() for wire in own]
        ends = [(wire["from"].partition(".")[0], name) for name, wire, _, _ in wires]
        loose, bands = in_loops_across_suppliers(ends, suppliers), {}
        for pair, (name, wire, column, variable) in zip(ends, wires, strict=True):
            if pair in loose and isinstance(column, int) and "resolution" not in wire and not wire["is_sum"]:
                output = self.outputs[wire["from"]][1]
                if is_continuous(output) and is_continuous(self.units[name].variables[variable]):
                    nominal = float(output.nominal or getattr(output.declaredType, "nominal", None) or 1)
                    band = Band(coupling["within"], coupling.get("within_change", 0.0), nominal)
                    bands[wire["to"]] = band, column, abs(wire.get("factor", 1.0))
        return bands

    def _as_given(self, name: str, inputs: dict[str, Any], k: int) -> dict[str, Any]:
        """Each banded input gets what the run says that it got, if that is allowed."""
        for variable, exact in inputs.items():
            if (target := f"{name}.{variable}") in self._bands:
                (band, _, factor), given = self._bands[target], float(self._scenario["given"][target][k])
                is_near = abs(given - exact) <= factor * band.width and not self._is_whole[target]
                passes = passes_a_limit(self.units[name].variables[variable], given, exact)
                if given != exact and (passes or not is_near):
                    raise ValueError(f"in step {k}, {target} got {given!r}, which is too far from {exact!r}")
                inputs[variable] = given
        return inputs

    def _steps(self, seconds: float) -> int:
        return round(seconds / float(self._scenario["step"]))

    def _wire(self, wire: dict[str, Any]) -> _Wire:
        name, _, variable = wire["to"].partition(".")
        for seconds, steps in ("delay", "delay_steps"), ("period", "sample_steps"):
            if seconds in wire:
                wire[steps] = self._steps(wire[seconds])
        if self.units[name].variables[variable].type in _FLOATS:
            for pattern, resolution in reversed(self._scenario.get("resolutions", {}).items()):
                if fits(wire["to"], pattern):
                    wire.setdefault("resolution", resolution)
        else:
            wire.pop("factor", None)  # it only says that the numbers mean the same
        if values := self._scenario["table_columns"].get(wire["from"]):
            return wire | {"map": {}}, [self.units[name].held(variable, each) for each in values], variable
        producer, output = self.outputs[wire["from"]]
        wire["map"] = {
            self.units[producer].number(output.name, old): self.units[name].number(variable, new)
            for old, new in wire.get("map", ())
        }
        return wire, list(self.outputs).index(wire["from"]), variable

    def initialise(self, told_stop: Collection[str]) -> None:
        steps = round(self._scenario["stop"] / self._scenario["step"])
        for name, table in self._scenario["units"].items():
            settings = table.get("parameters", {}), table.get("start", 0.0), table.get("tolerance")
            self._call(name).initialise(
                *settings, steps * (name in told_stop or table.get("needs_stop", False))
            )

    def read_row(self, asleep: Collection[str] = ()) -> Row:
        """A sleeper's outputs have their start values, or None."""
        row = []
        for name, variable, getter, reference in self._getters:
            self.busy = name
            row.append(self._start_value(name, variable) if name in asleep else getter(reference)[0])
        return row

    def set_inputs(self, reading: Row, asleep: Collection[str]) -> None:
        """Before row 0."""
        for name in self.units:
            if name not in asleep:
                self._call(name).set_inputs(self._inputs(name, [reading], 0), 0)

    def step(self, rows: list[Row]) -> None:
        """Adds the next row."""
        k = len(rows)
        for band, column, _ in self._bands.values():
            band.note(rows[-1][column])
        rows.append(row := list(rows[-1]))
        for name in self._order:
            if k % self.units[name].every == 0:
                self._call(name).set_inputs(self._as_given(name, self._inputs(name, rows, k), k), k)
                self.units[name].step(k)
                for column in self._columns[name]:
                    *_, getter, reference = self._getters[column]
                    row[column] = getter(reference)[0]

    def _inputs(self, name: str, rows: list[Row], k: int) -> dict[str, Any]:
        unit, inputs = self.units[name], {}
        m, sums, unread = unit.every, dict[str, float](), set[str]()
        for wire, column, variable in self._wires[name]:
            delay, period = wire.get("delay_steps", 1), wire.get("sample_steps", 1)
            last = (max(k - m + 1 - delay, 0) if delay else k) // period * period
            read = [max(last - back, 0) for back in reversed(range(m if k and wire.get("average") else 1))]
            value, *later = (rows[row][column] if isinstance(column, int) else column[row] for row in read)
            if value is None or variable in unread:
                unread.add(variable)
                inputs[variable] = self._start_value(name, variable) or 0
                continue
            if unit.variables[variable].type in _FLOATS:
                for each in later:  # `sum` would make up for rounding
                    value = float(value) + each
                value /= len(read)
                self._is_whole[wire["to"]] = value.is_integer()
            if "factor" in wire or "offset" in wire:
                value = wire.get("factor", 1.0) * value + wire.get("offset", 0.0)
            if wire["is_sum"]:
                sums[variable] = value = sums[variable] + value if variable in sums else value
            if "resolution" in wire:
                value = float(np.rint(value / wire["resolution"])) * wire["resolution"] + 0.0
            inputs[variable] = wire["map"].get(value, value)
        for variable, event in self._events[name]:
            if variable not in inputs:
                inputs[variable] = unit.held(variable, self._start_value(name, variable))
            until = self._steps(event["until"]) if "until" in event else k
            if self._steps(event["at"]) <= k - m < until:
                is_set = "set" in event
                inputs[variable] = (
                    unit.number(variable, event["set"]) if is_set else inputs[variable] + event["add"]
                )
        return inputs

    def start(self) -> None:
        for name in self.units:
            self._call(name).start()

    def _call(self, name: str) -> Instance:
        self.busy = name
        return self.units[name]

    def _start_value(self, name: str, variable: str) -> Any:
        given = self._scenario["units"][name].get("parameters", {})
        return given.get(variable, self.units[name].declared_start(variable))
