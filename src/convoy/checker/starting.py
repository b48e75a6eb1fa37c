"""The way to row 0, with the changes for models that start with difficulty; see docs/scenarios.md.

A model that crashes its process is beyond it.
"""

import math
from collections.abc import Callable
from itertools import count
from pathlib import Path
from typing import Any

from fmpy.fmi1 import FMICallException

from convoy.checker.system import Row, System, terms


class _Search:
    """The changes that failures have called for so far."""

    def __init__(self, scenario: dict[str, Any]) -> None:
        self._told_stop: set[str] = set()
        self._late: dict[str, int] = {}  # by unit: its turn within its loop
        self._moment = "setup"
        self._unsound: list[str] = []  # the units that gave a NaN or an infinity, earliest first
        wires = scenario.get("connections", [])
        ends = [(t["from"].partition(".")[0], t["to"].partition(".")[0]) for w in wires for t in terms(w)]
        self._rounds = max(len(scenario["units"]), min(len(wires) + 1, 100))
        self._fed = {consumer for _, consumer in ends}
        self._upstream = {name: {name} for name in scenario["units"]}
        for _ in self._upstream:
            for producer, consumer in ends:
                self._upstream[consumer] |= self._upstream.get(producer, set())  # a table has none

    def attempt(self, system: System) -> Row:
        self._moment, self._unsound = "setup", []
        system.initialise(self._told_stop)
        self._moment, asleep = "reading", self._waking_order()
        reading = self._settle(system, self._read(system, asleep), asleep)
        while asleep:
            asleep.pop(0)
            system.set_inputs(reading, asleep)
            reading = self._settle(system, self._read(system, asleep), asleep)
        self._moment = "leaving"
        system.start()
        row = system.read_row()
        for (name, _), value in zip(system.outputs.values(), row, strict=True):
            if math.isnan(value):
                system.busy, self._moment = name, "reading"
                raise FloatingPointError(f"{name} gave a NaN in row 0")
        return row

    def step(self, system: System, row: Row) -> list[Row]:
        self._moment = "stepping"
        system.step(rows := [row])
        return rows

    def _read(self, system: System, asleep: list[str]) -> Row:
        reading = system.read_row(asleep)
        pairs = zip(system.outputs.values(), reading, strict=True)
        self._unsound += [name for (name, _), value in pairs if not math.isfinite(value or 0)]
        return reading

    def _settle(self, system: System, reading: Row, asleep: list[str]) -> Row:
        for _ in range(self._rounds):
            system.set_inputs(reading, asleep)
            before, reading = reading, self._read(system, asleep)
            if repr(before) == repr(reading):  # unlike ==, it tells 0.0 from -0.0
                break
        return reading

    def _waking_order(self) -> list[str]:
        late = [name for name in self._upstream if name in self._late]
        return sorted(late, key=lambda name: (len(self._upstream[name]), self._late[name]))

    def change(self, unit: str) -> bool:
        """After this unit has failed. False if no change is left."""
        if self._moment == "stepping":
            self._told_stop, before = self._told_stop | {unit}, self._told_stop
            return unit not in before
        if any(map(self._delay, [*dict.fromkeys(self._unsound), *[unit] * (self._moment == "reading")])):
            return True
        if unit not in self._told_stop:
            self._told_stop.add(unit)
            return True
        return self._moment == "leaving" and self._delay(unit)

    def _delay(self, unit: str) -> bool:
        if unit not in self._late:
            if unit in self._fed:
                self._late[unit] = 0
            return unit in self._fed
        loop = [name for name in self._waking_order() if self._upstream[name] == self._upstream[unit]]
        if loop[-1] == unit or self._late[unit] >= len(loop):
            return False
        self._late[unit] = self._late[loop[-1]] + 1
        return True


def started(
    scenario: dict[str, Any], models: Path, scratch: Path, ends: Callable[[System, Row], bool]
) -> tuple[System, list[Row]]:
    """Gives row 0, and row 1 unless the run `ends` before that."""
    search, attempts = _Search(scenario), count()
    while True:
        system = System(scenario, models, scratch / str(next(attempts)))
        try:
            if ends(system, row := search.attempt(system)):
                return system, [row]
            return system, search.step(system, row)
        except (FMICallException, FloatingPointError):
            if not search.change(system.busy):
                raise
