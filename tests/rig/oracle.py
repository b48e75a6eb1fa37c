"""The plain loop of docs/scenarios.md in FMPy calls, and checks and figures as docs/verdicts.md defines
them. Nothing of Convoy."""

import functools
import graphlib
import math
import operator
import tomllib

import fmpy
import numpy as np
from fmpy.fmi1 import FMICallException
from fmpy.fmi2 import FMU2Slave
from fmpy.fmi3 import FMU3Slave

STEP = 0.01
NUMBERS = {"Real": float, "Float64": float, "Integer": int, "Int32": int, "Boolean": bool}


class Unit:
    """An instance of the FMU that is unpacked in `folder`, with its parameters set, in initialisation
    mode."""

    def __init__(self, name, folder, parameters):
        about = fmpy.read_model_description(str(folder), validate=False)
        self.fmi3, self.serialises = about.fmiVersion.startswith("3"), about.coSimulation.canSerializeFMUstate
        self.fmu = (FMU3Slave if self.fmi3 else FMU2Slave)(
            guid=about.guid,
            modelIdentifier=about.coSimulation.modelIdentifier,
            unzipDirectory=str(folder),
            instanceName=name,
        )
        self.variables = {v.name: v for v in about.modelVariables}
        self.outputs = sorted(
            (v for v in about.modelVariables if v.causality == "output"), key=lambda v: v.type
        )
        self.readers = [
            (getattr(self.fmu, f"get{kind}"), [v.valueReference for v in self.outputs if v.type == kind])
            for kind in sorted({v.type for v in self.outputs})
        ]
        self.fmu.instantiate()
        self.set_all(parameters)
        if not self.fmi3:
            self.fmu.setupExperiment(startTime=0.0)
        self.fmu.enterInitializationMode()

    def set_all(self, values):
        kinds = {}
        for name, value in values.items():
            variable = self.variables[name]
            kinds.setdefault(variable.type, {})[variable.valueReference] = NUMBERS[variable.type](value)
        for kind, given in kinds.items():
            getattr(self.fmu, f"set{kind}")(list(given), list(given.values()))

    def get(self):
        return [x for read, references in self.readers for x in read(references)]

    def step(self, time_s, step_s):
        """Whether the model asks to end."""
        answer = self.fmu.doStep(time_s, step_s, False)
        return self.fmi3 and answer[1]

    def state(self):
        """The start of its serialised state."""
        if not self.serialises:
            return b""
        get, serialise, free = (
            getattr(self.fmu, verb + ("FMUState" if self.fmi3 else "FMUstate"))
            for verb in ("get", "serialize", "free")
        )
        data = serialise(state := get())[: 1 << 16]
        free(state)
        return data

    def secret(self, earlier):
        """At most one piece of the state that has not changed since `earlier`, looks random, and is no
        variable's value."""
        state, reals = (
            self.state(),
            [v for v in self.variables.values() if NUMBERS[v.type] is float and v.causality != "independent"],
        )
        public = {
            np.float64(x).tobytes()
            for v in reals
            for x in getattr(self.fmu, f"get{v.type}")([v.valueReference])
        }
        pieces = (
            state[at : at + 16]
            for at in range(0, len(state) - 15, 8)
            if state[at : at + 16] == earlier[at : at + 16]
        )
        return [
            piece for piece in pieces if len(set(piece)) >= 13 and public.isdisjoint((piece[:8], piece[8:]))
        ][:1]


def plain_loop(path, scratch):
    """({column: its unit of measure}, rows, end, pieces of states). The rows stop before a failing step,
    or with the step in which one asked to end."""
    spec = tomllib.loads(path.read_text())
    units = {
        name: Unit(name, scratch / unit["model"], unit.get("parameters", {}))
        for name, unit in spec["units"].items()
    }
    for unit in units.values():
        unit.get()  # a model may fill its state only when it is first read
    states = [unit.state() for unit in units.values()]
    columns = {f"{name}.{v.name}": v.unit for name, unit in units.items() for v in unit.outputs}
    rows, end = run(spec, units, list(columns), path.parent)
    secrets = [
        piece for unit, earlier in zip(units.values(), states, strict=False) for piece in unit.secret(earlier)
    ]
    for unit in units.values():
        unit.fmu.freeInstance()
    return columns, rows, end, secrets


def run(spec, units, columns, folder):
    steps = round(spec["stop"] / spec["step"])
    rows = np.zeros((steps + 1, len(columns)))
    series = {name: rows[:, i] for i, name in enumerate(columns)}
    for name, table in spec.get("tables", {}).items():  # they have a row for each step
        series[f"{name}.speed"] = np.array(
            [float(line.split(",")[1]) for line in (folder / table["file"]).read_text().split()[1:]]
        )
    every = {name: round(entry.get("step", STEP) / STEP) for name, entry in spec["units"].items()}
    wires, events = ({name: [] for name in units} for _ in range(2))
    for wire in spec["connections"]:
        name, variable = wire["to"].split(".")
        wires[name].append((variable, wire))
    for event in spec.get("events", ()):
        name, variable = event["input"].split(".")
        events[name].append((variable, event))
    first = {
        name: sorted(
            {w["from"].split(".")[0] for _, w in wires[name] if w.get("delay_steps") == 0} & units.keys()
        )
        for name in units
    }
    order = list(graphlib.TopologicalSorter(first).static_order())
    places = {
        name: np.array([i for i, column in enumerate(columns) if column.startswith(f"{name}.")], int)
        for name in units
    }

    def carried(wire, k, m):
        delay, period, values = wire.get("delay_steps", 1), wire.get("sample_steps", 1), series[wire["from"]]
        row = (max(k - m + 1 - delay, 0) if delay else k) // period * period
        x = float(values[row])
        if k and wire.get("average"):
            x = (
                functools.reduce(
                    operator.add, (float(values[max(i, 0)]) for i in range(row - m + 1, row + 1))
                )
                / m
            )
        x = wire["factor"] * x + wire["offset"] if "factor" in wire else x
        return (
            float(np.rint(x / wire["resolution"])) * wire["resolution"] + 0.0 if "resolution" in wire else x
        )

    def feed(name, k):
        unit, m = units[name], every[name]
        values = {variable: carried(wire, k, m) for variable, wire in wires[name]}
        for variable, event in events[name] if k else ():
            x = values.setdefault(variable, float(unit.variables[variable].start))
            if round(event["at"] / STEP) <= k - m < round(event.get("until", spec["stop"]) / STEP):
                values[variable] = event["set"] if "set" in event else x + event["add"]
        unit.set_all(values)

    def read():
        return np.array([x for unit in units.values() for x in unit.get()], float)

    rows[0] = read()
    for _ in range(max(len(units), min(len(spec["connections"]) + 1, 100))):
        for name in units:
            feed(name, 0)
        before, rows[0] = rows[0].copy(), read()
        if before.tobytes() == rows[0].tobytes():
            break
    for unit in units.values():
        unit.fmu.exitInitializationMode()
    rows[0] = read()
    for k in range(1, steps + 1):
        rows[k], ending = rows[k - 1], False
        for name in order:
            if k % (m := every[name]):
                continue
            feed(name, k)
            try:
                ending |= units[name].step((k - m) * spec["step"], m * spec["step"])
            except FMICallException:
                return rows[:k], {"state": "failed", "unit": name, "stopped": False}
            rows[k, places[name]] = outputs = units[name].get()
            if any(map(math.isnan, outputs)):
                return rows[:k], {"state": "failed", "unit": name, "stopped": False}
        if ending:
            return rows[: k + 1], {"state": "finished", "stopped": True}
    return rows, {"state": "finished", "stopped": False}


def span(rule, rows, columns):
    """The rule's first step, and its values from there."""
    values = rows[:, columns.index(rule["signal"])] - (
        rows[:, columns.index(rule["minus"])] if "minus" in rule else 0.0
    )
    first = round(rule.get("from", 0) / STEP)
    return first, values[first : round(rule["to"] / STEP) + 1 if "to" in rule else None]


def first_stay(rule, first, values):
    """The first row of the first stay outside that is too long, and the row at which it becomes so."""
    allowed, stay = round(rule.get("longer_than", 0) / STEP), 0
    for k, outside in enumerate(
        ((values < rule.get("min", -math.inf)) | (values > rule.get("max", math.inf))).tolist(), first
    ):
        stay = stay + 1 if outside else 0
        if stay > allowed:
            return k - allowed, k
    return None, None


def check(rule, rows, columns):
    """(first_step, how far out the worst value is). Several values may be as far out."""
    first, values = span(rule, rows, columns)
    return first_stay(rule, first, values)[0], max(
        excess(rule, values.min()), excess(rule, values.max())
    ) if len(values) else None


def excess(rule, value):
    return max(rule.get("min", -math.inf) - value, value - rule.get("max", math.inf))


def figure(rule, rows, columns):
    """(value, the error that another order of summing explains)"""
    first, values = span(rule, rows, columns)
    if not len(values):
        return None, 0
    slack = 1e-12 * float(np.abs(values).max())
    if rule["take"] == "crossing":
        at = np.flatnonzero(values > rule["above"] if "above" in rule else values < rule["below"])
        return (first + int(at[0])) * STEP if len(at) else None, 0
    return {
        "min": lambda: (values.min(), 0),
        "max": lambda: (values.max(), 0),
        "final": lambda: (values[-1], 0),
        "mean": lambda: (math.fsum(values) / len(values), slack),
        "rms": lambda: (math.sqrt(math.fsum(values**2) / len(values)), slack),
        "integral": lambda: (math.fsum((values[1:] + values[:-1]) / 2) * STEP, slack * len(values) * STEP),
    }[rule["take"]]()
