"""One FMU instance over FMPy's calls, written from docs/fmus.md."""

import math
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import fmpy
import numpy as np
from fmpy.fmi1 import FMICallException
from fmpy.fmi2 import FMU2Slave, fmi2Discard, fmi2Terminated
from fmpy.fmi3 import FMU3Slave
from lxml import etree

_EPSILON = sys.float_info.epsilon


class Instance:
    """One unit of the checker's own loop."""

    def __init__(self, name: str, fmu: Path, folder: Path, step_s: float, every: int) -> None:
        """It takes one step in `every` steps of `step_s`."""
        fmpy.extract(fmu, folder)  # a library of its own, so no globals are shared
        xml = folder / "modelDescription.xml"
        etree.parse(xml, etree.XMLParser(remove_comments=True, remove_pis=True)).write(
            xml
        )  # FMPy trips on them
        description = fmpy.read_model_description(folder, validate=False)
        interface, variables = description.coSimulation, description.modelVariables
        self.variables = {variable.name: variable for variable in variables}
        self.outputs = [
            v for v in variables if v.causality == "output" and v.type != "Clock" and not v.clocks
        ]
        self._version_2 = description.fmiVersion == "2.0"
        self._has_events = any(v.type == "Clock" for v in variables) and interface.hasEventMode
        self._cuts_steps = interface.canHandleVariableCommunicationStepSize
        self._unit_s = _time_unit_s(description)
        self.every = every
        self._step, self._row_step, self._start = self._own_time(every * step_s), self._own_time(step_s), 0.0
        self._clocks = [  # each with its shift and its interval, in rows
            (reference, round(shift * self._unit_s / step_s), round(interval * self._unit_s / step_s))
            for reference, shift, interval in _periodic_clocks(xml)
        ]
        self.has_ended = False
        self._next_event = math.inf
        self._time = 0.0  # at which the next step begins; kept only for events
        self._inputs: dict[str, Any] = {}
        self._started = False
        self._slave = (FMU2Slave if self._version_2 else FMU3Slave)(
            guid=description.guid,
            modelIdentifier=interface.modelIdentifier,
            unzipDirectory=str(folder),
            instanceName=name,
        )
        self._slave.instantiate(**({"eventModeUsed": True} if self._has_events else {}))

    def access(self, verb: str, variable: Any) -> tuple[Any, list[int]]:
        kind = variable.type
        if kind == "Enumeration":
            kind = "Integer" if self._version_2 else "Int64"
        return getattr(self._slave, verb + kind), [variable.valueReference]

    def number(self, name: str, value: Any) -> Any:
        """Of a value that may name an item of the variable's enumeration."""
        if not isinstance(value, str):
            return value
        return next(int(item.value) for item in self.variables[name].declaredType.items if item.name == value)

    def held(self, name: str, value: Any) -> Any:
        """A number as the variable's type holds it."""
        return float(np.float32(value)) if self.variables[name].type == "Float32" else value

    def declared_start(self, name: str) -> Any:
        variable = self.variables[name]
        if variable.start is None or variable.type.startswith(("Real", "Float")):
            return variable.start and float(variable.start)
        return int({"true": 1, "false": 0}.get(variable.start, variable.start))

    def initialise(
        self, parameters: dict[str, Any], start_s: float, tolerance: float | None, steps: int
    ) -> None:
        """With `steps`, it is told when they end."""
        self._start = start = self._own_time(start_s)
        stop = max(start + steps * self._row_step, start + (steps - self.every) * self._row_step + self._step)
        experiment = {"startTime": start, "stopTime": stop if steps else None, "tolerance": tolerance}
        if self._version_2:
            self._slave.setupExperiment(**experiment)  # first, since it resets some FMUs' parameters
        inputs = {
            name: value for name, value in parameters.items() if self.variables[name].causality == "input"
        }
        self._set({name: value for name, value in parameters.items() if name not in inputs})
        self._slave.enterInitializationMode(**({} if self._version_2 else experiment))
        self._set(inputs)

    def set_inputs(self, inputs: dict[str, Any], k: int) -> None:
        """For the step that gives row k. Clocks tick here too."""
        since = ((clock, k - self.every - shift, interval) for clock, shift, interval in self._clocks)
        ticking = [clock for clock, rows, interval in since if rows >= 0 and rows % interval == 0]
        before, self._inputs = self._inputs, inputs
        rare = ("tunable", "discrete") if self._has_events else ("tunable",)
        discrete = [name for name in inputs if self._started and self.variables[name].variability in rare]
        if not ticking and not any(repr(inputs[name]) != repr(before[name]) for name in discrete):
            self._set({name: value for name, value in inputs.items() if name not in discrete})
        elif self._has_events:
            self._slave.enterEventMode()
            self._set(inputs)
            for clock in ticking:
                self._slave.setClock([clock], [True])
            self._settle(self._time)
        else:
            self._set(inputs)

    def start(self) -> None:
        self._slave.exitInitializationMode()
        self._started = True
        if self._has_events:
            self._time = self._start
            self._settle(self._start)

    def step(self, k: int) -> None:
        time, length = self._start + (k - self.every) * self._row_step, self._step
        if self._version_2:
            try:
                self._slave.doStep(time, length)
            except FMICallException as error:
                self.has_ended = error.status == fmi2Discard and self._slave.getBooleanStatus(fmi2Terminated)
                if not self.has_ended:
                    raise
            return
        end = time + length
        slack = self._slack(end)
        while length > 0 and not self.has_ended:
            due = self._next_event
            cuts = self._cuts_steps and time + slack < due < end - slack
            if cuts or (self._cuts_steps and time + length < due <= end + slack):
                length = due - time
                length += length * _EPSILON * (time + length < due)
            event, self.has_ended, early, reached = self._slave.doStep(time, length)
            time = reached if early else due if cuts else end
            if self._has_events and not self.has_ended and (event or due <= time + slack):
                self._slave.enterEventMode()
                self._settle(time)
            length = end - time
        self._time = self._start + k * self._row_step

    def _own_time(self, time_s: float) -> float:
        return float(time_s if self._unit_s == 1 else f"{time_s / self._unit_s:.15g}")

    def _set(self, values: dict[str, Any]) -> None:
        for name, value in values.items():
            setter, reference = self.access("set", self.variables[name])
            setter(reference, [value])

    def _slack(self, time: float) -> float:
        return 1e-9 * self._step + 4 * _EPSILON * abs(time)

    def _settle(self, now: float) -> None:
        """Goes on to each further time event that is due, for as long as the model names another."""
        while True:
            named = self._next_event
            self._settle_one()
            if self.has_ended or self._next_event == named or not self._next_event <= now + self._slack(now):
                return
            self._slave.enterEventMode()

    def _settle_one(self) -> None:
        again = True
        while again:
            again, self.has_ended, *_, has_next, due = self._slave.updateDiscreteStates()
            self._next_event = due if has_next else math.inf
            if self.has_ended:
                return
        self._slave.enterStepMode()


def _periodic_clocks(xml: Path) -> Iterator[tuple[int, float, float]]:
    """The input clocks' references, shifts and intervals, which FMPy does not read."""
    root = etree.parse(xml)
    types = {each.get("name"): dict(each.items()) for each in root.iterfind("TypeDefinitions/ClockType")}
    for element in root.iterfind("ModelVariables/Clock[@causality='input']"):
        clock = types.get(element.get("declaredType"), {}) | dict(element.items())
        shift, interval = (
            int(clock.get(f"{time}Counter", 0)) / int(clock.get("resolution", 1))
            or float(clock.get(f"{time}Decimal", 0))
            for time in ("shift", "interval")
        )
        if clock["intervalVariability"] != "triggered":
            yield int(clock["valueReference"]), shift, interval


def _time_unit_s(description: Any) -> float:
    time = next((v for v in description.modelVariables if v.causality == "independent"), None)
    name = time and (time.unit or getattr(time.declaredType, "unit", None))
    for unit in description.unitDefinitions:
        if unit.name == name and unit.baseUnit and unit.baseUnit.s:
            return float(unit.baseUnit.factor)
    return {"ms": 1e-3, "us": 1e-6, "min": 60.0, "h": 3600.0, "s": 1.0}[name or "s"]
