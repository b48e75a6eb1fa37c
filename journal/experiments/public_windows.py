"""Gives the figures for public FMUs in journal/windows-models.md.

python journal/experiments/public_windows.py FMU...

Each is stripped to its Windows library and probed. Then it and its Linux build take up to 300 steps on the
same moving inputs.
"""

import json
import sys
import tempfile
import zipfile
from pathlib import Path

from convoy.errors import ConvoyError
from convoy.fmi.probe import qualify
from convoy.fmi.probe.describe import unpack
from convoy.fmi.probe.trial import Pass


def stripped(fmu, target):
    with zipfile.ZipFile(fmu) as old, zipfile.ZipFile(target, "w") as new:
        for name in old.namelist():
            if not name.startswith("sources") and not (name.startswith("binaries") and "linux" in name):
                new.writestr(name, old.read(name))
        return any(name.endswith(".dll") and ("win64" in name or "64-win" in name) for name in new.namelist())


def rows(model):
    with qualify._trials(model, model.default_step_s, 20, 0) as trials:
        return trials.baseline(Pass(300, budget_s=3))[0].rows


for fmu in map(Path, sys.argv[1:]):
    with tempfile.TemporaryDirectory() as scratch:
        if not stripped(fmu, own := Path(scratch, fmu.name)):
            continue
        result = {"fmu": fmu.name}
        try:
            model = unpack(own, Path(scratch, "windows"), wine=True)
            found = qualify.probe(model, 20)
            result["tool"] = model.tool
            for key in [
                "problem",
                "repeatable",
                "restore_problem",
                "scouts_problem",
                "missed_server",
                "memory_bytes",
            ]:
                result[key] = getattr(found, key)
            if not (other := unpack(fmu, Path(scratch, "linux"), wine=True)).binary.is_for_windows:
                ours, theirs = rows(model), rows(other)
                both = ours.keys() & theirs.keys()
                result["as_on_linux"] = all(ours[step] == theirs[step] for step in both) if both else None
                result["linux_steps"] = len(theirs)
        except ConvoyError as error:
            result["refused"] = str(error)
        print(json.dumps(result), flush=True)
