"""Gives the times in journal/windows-models.md, for FMUs that have both a Windows and a Linux library.

python journal/experiments/wine_costs.py FMU...
"""

import math
import shutil
import sys
import tempfile
import time
from pathlib import Path

import psutil

from convoy.fmi.probe.describe import unpack
from convoy.fmi.run.group import Group
from convoy.scenario.model.plan import GroupSpec, UnitSpec

STEPS = 2000


def timed(call, *arguments):
    began_s = time.perf_counter()
    return call(*arguments), time.perf_counter() - began_s


def measure(model, folder):
    unit = UnitSpec("a", model.name, model.sha256, "", {}, (), tuple(each.name for each in model.outputs))
    spec = GroupSpec(model.default_step_s, (unit,), 0, sum(each.cells for each in model.outputs))
    group, start_s = timed(Group, spec, [model], folder)
    group.read(), group.start()
    _, calls_s = timed(lambda: [group.advance(b"", 1, math.inf) for _ in range(100)])
    answer, scout_s = timed(group.scout, b"", 1, 10, True)
    group.bury_scouts()
    (done, _), steps_s = timed(group.advance, b"", STEPS, math.inf)
    assert (done, answer.count) == (STEPS, 1)
    own_bytes = psutil.Process(group.pid).memory_full_info().uss
    memory = f", {own_bytes / 1e6:.1f} MB" * model.binary.is_for_windows
    print(
        f"{model.name} {model.binary.path.rpartition('.')[2]}: start {start_s * 1e3:.0f} ms, "
        f"step {steps_s / STEPS * 1e6:.2f} us, call {calls_s * 1e4:.0f} us, scout {scout_s * 1e3:.1f} ms"
        + memory
    )


for fmu in map(Path, sys.argv[1:]):
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        linux = unpack(fmu, folder / "linux")
        shutil.copytree(linux.folder, folder / "bare", ignore=shutil.ignore_patterns("*linux*", "sources"))
        bare = Path(shutil.make_archive(folder / fmu.stem, "zip", folder / "bare"))
        for model in [linux, unpack(bare, folder / "windows", wine=True)] * 3:
            measure(model, folder)
