"""What one step of each stand-in model costs, alone in the native loop, with its default inputs.

python -m bench models
"""

import tempfile
import time
from contextlib import chdir
from pathlib import Path
from statistics import median

from bench.support import arguments
from convoy.examples.build import build
from convoy.examples.catalogue import RECIPES
from convoy.examples.layout import STEP_S
from convoy.fmi.probe.describe import unpack
from convoy.fmi.run.group import Group
from convoy.scenario.model.plan import GroupSpec, UnitSpec


def step_cost_s(fmu: Path) -> float:
    """The median of five stretches of 50 ms, in CPU time."""
    model = unpack(fmu, fmu.with_suffix(""))
    outputs = tuple(variable.name for variable in model.outputs)
    unit = UnitSpec(model.name, model.name, model.sha256, "", {}, (), outputs)
    group = Group(GroupSpec(STEP_S, (unit,), 0, len(outputs)), [model], fmu.parent)
    group.start()
    costs = []
    for _ in range(5):
        start_s = time.process_time()
        steps, _ = group.advance(b"", 30_000, budget_s=0.05)
        costs.append((time.process_time() - start_s) / steps)
    group.close()
    return median(costs)


def main() -> None:
    arguments(__doc__).parse_args()
    quick = [name for name, recipe in RECIPES.items() if "SLOW_START" not in recipe.macros]
    with tempfile.TemporaryDirectory() as folder, chdir(folder):  # one model writes a log there
        for name, data in build(quick).items():
            path = Path(folder, f"{name}.fmu")
            path.write_bytes(data)
            print(f"{name:16} FMI {RECIPES[name].fmi_version}.0 {step_cost_s(path) * 1e6:9.2f} µs")
