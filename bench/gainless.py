"""What a loop that gains nothing costs over --no-scouts, also if its scouts hang or crash on guesses.

python -m bench gainless [--seed S] STEPS...

Each of two units, 60 ms away, repeats its input, so no guess converges. `spin_over_limit` and `crash` do
that on any input beyond the greatest real one. All the runs of one length go at once, and each is checked.
"""

import math
import runpy
from pathlib import Path
from random import Random

from bench.support import Fleet, arguments, machine, scratch_folder

FMUS = runpy.run_path(str(Path(__file__).parents[1] / "tests" / "support" / "fmus.py"))
MODELS = ["plain", "spin_over_limit", "crash"]
SUPPLIER = '[suppliers.{0}]\nhosts = 2\nround_trip_ms = 60\nmodels = "models/{0}"\nscouts = true\n'


def scenario(model: str, steps: int, gain: float) -> str:
    a = b = limit = 0.0
    for step in range(steps):
        a, b = gain * b + math.sin(step), -gain * a + math.sin(step)
        limit = max(limit, abs(a), abs(b))
    rest = f"y0 = 0, at_step = -1, limit = {1.001 * limit}"
    return f"""
        step = 1
        stop = {steps}
        units.a = {{ model = "ash/{model}", parameters = {{ gain = {gain}, {rest} }} }}
        units.b = {{ model = "birch/{model}", parameters = {{ gain = {-gain}, {rest} }} }}
        connections = [{{ from = "a.y", to = "b.u" }}, {{ from = "b.y", to = "a.u" }}]
    """


def measure(fleet: Fleet, steps: int, gain: float) -> None:
    for file in fleet.scenarios:
        file.write_text(scenario(file.stem, steps, gain))
    plain, scouted = (fleet.submit(scouts=scouts) for scouts in (False, True))
    for before, run in zip(plain.runs, scouted.runs, strict=True):
        before_s, run_s = (each["ended_at"] - each["started_at"] for each in (before, run))
        print(
            f"{steps} steps, {run['name']}: {before_s:.2f} s without scouts, {run_s:.2f} s with,"
            f" {run_s / before_s - 1:+.1%}; scouts took {run['loops'][0]['scout_cpu_s']:.2f} s of CPU",
            flush=True,
        )
    fleet.check(scouted.runs)


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("steps", type=int, nargs="+")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    print(machine(), flush=True)
    with scratch_folder() as folder:
        for supplier in ("ash", "birch"):
            for model in MODELS:
                FMUS["build"](model, folder / "models" / supplier)
        (folder / "fleet.toml").write_text(SUPPLIER.format("ash") + SUPPLIER.format("birch"))
        with Fleet(folder, [folder / f"{model}.toml" for model in MODELS]).up() as fleet:
            for steps in options.steps:
                measure(fleet, steps, Random(options.seed).uniform(0.97, 0.99))
