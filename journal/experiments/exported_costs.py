"""What each model of an `exported` vehicle costs in a plain loop, in one process and without Convoy's runner.

    python exported_costs.py DIR/scenarios/NAME.toml [ROWS.parquet]

A model's time is that of its set, step and get calls, less that of as many calls which pass no values.
"""

import ctypes
import sys
import tempfile
import time
import tomllib
from pathlib import Path

import fmpy
import numpy as np
import pyarrow.parquet
from fmpy.fmi2 import FMU2Slave

path = Path(sys.argv[1])
scenario = tomllib.loads(path.read_text())
step_s, steps = scenario["step"], round(scenario["stop"] / scenario["step"])
table = np.loadtxt(path.parent / scenario["tables"]["cycle"]["file"], delimiter=",", skiprows=1).T
scales = {"speed": 1 / 3.6, "speed_ahead": 1 / 3.6, "grade": 0.01, "grip_left": 1, "grip_right": 1}
ambient, sun = (float(text.split()[0]) for text in scenario["constants"].values())
names = [*(f"cycle.{name}" for name in scales), "constants.ambient", "constants.sun"]
wire_to = {each["to"]: each for each in scenario["connections"]}
scratch = tempfile.TemporaryDirectory()
wires, units = [], {}

for name, unit in scenario["units"].items():
    folder = fmpy.extract(path.parents[1] / f"models/{unit['model']}.fmu", f"{scratch.name}/{name}")
    about = fmpy.read_model_description(folder, validate=False)
    fmu = FMU2Slave(
        guid=about.guid, unzipDirectory=folder, modelIdentifier=about.coSimulation.modelIdentifier
    )
    fmu.instantiate()
    for each in about.modelVariables:
        if each.name in unit["parameters"]:
            getattr(fmu, f"set{each.type}")([each.valueReference], [unit["parameters"][each.name]])
    fmu.setupExperiment()
    fmu.enterInitializationMode()
    calls = {"input": [], "output": []}
    for causality, verb, cells in ("input", "Set", wires), ("output", "Get", names):
        for kind in "Real", "Integer", "Boolean":
            if found := [v for v in about.modelVariables if (v.causality, v.type) == (causality, kind)]:
                values = np.zeros(len(found), np.float64 if kind == "Real" else np.int32)
                references = (ctypes.c_uint * len(found))(*(v.valueReference for v in found))
                arguments = fmu.component, references, len(found), np.ctypeslib.as_ctypes(values)
                part = slice(len(cells), len(cells) + len(found))
                calls[causality].append((getattr(fmu.dll, f"fmi2{verb}{kind}"), arguments, values, part))
                cells += [f"{name}.{v.name}" for v in found]
    units[name] = fmu, calls["input"], calls["output"]

rows = np.zeros((steps + 1, len(names)))
for at, scale in enumerate(scales.values()):
    rows[:, at] = np.interp(np.arange(steps + 1) * step_s, table[0], table[at + 1]) * scale
rows[:, len(scales)], rows[:, len(scales) + 1] = ambient + 273.15, sun
sources = np.array([names.index(wire_to[each]["from"]) for each in wires])
periods = np.array([round(wire_to[each].get("period", step_s) / step_s) for each in wires])
resolutions = np.array([wire_to[each].get("resolution", 0) for each in wires])
(rounded,) = resolutions.nonzero()
spent_s = dict.fromkeys(units, 0.0)


def exchange(step: int, sets: bool = True) -> None:
    inputs = rows[max(step - 1, 0) // periods * periods, sources]
    inputs[rounded] = np.rint(inputs[rounded] / resolutions[rounded]) * resolutions[rounded] + 0.0
    for name, (fmu, setters, getters) in units.items():
        for _, _, values, part in setters:
            values[:] = inputs[part]
        began_s = time.thread_time()
        for call, arguments, _, _ in setters if sets else ():
            call(*arguments)
        if step and fmu.dll.fmi2DoStep(fmu.component, (step - 1) * step_s, step_s, 1):
            sys.exit(f"{name} did not answer OK at step {step}")
        for call, arguments, _, _ in getters:
            call(*arguments)
        spent_s[name] += time.thread_time() - began_s
        if step % 10 == 0:
            empty = [
                (call, (*its[:2], 0, its[3]))
                for call, its, _, _ in [getters[0]] * (len(setters + getters) + 1)
            ]
            began_s = time.thread_time()
            for call, arguments in empty:
                call(*arguments)
            spent_s[name] -= 10 * (time.thread_time() - began_s)
        for _, _, values, part in getters:
            rows[step, part] = values


for turn in range(len(units)):
    exchange(0, sets=turn > 0)
for fmu, _, _ in units.values():
    fmu.exitInitializationMode()
exchange(0, sets=False)
for step in range(1, steps + 1):
    exchange(step)
spent_s["all"] = sum(spent_s.values())
print(
    path.stem, *(f"{name} {each / steps * 1e6:.0f}" for name, each in spent_s.items()), "µs a step", sep=", "
)
if sys.argv[2:]:
    pyarrow.parquet.write_table(pyarrow.table(dict(zip(names, rows.T, strict=True))), sys.argv[2])
