# Runs at commit 736d681, in this place.
"""Which rows `convoy compare` and LBNL's funnel find outside a tolerance. It needs `pip install pyfunnel`.

PYTHONPATH=tests python journal/experiments/against_funnel.py
"""

import tempfile

import numpy as np
import pyfunnel
from convoy.client.compare.distances import differences
from convoy.client.compare.tolerances import Tolerance
from support.client import result_of, variable

ROWS, STEP_S, PAIRS = 300, 0.1, 100


def signals(random, kind):
    times = np.arange(ROWS + 8) * STEP_S
    wave = np.sin(times * random.uniform(0.3, 3)) * random.uniform(1, 5) + random.uniform(-3, 3)
    kinds = {"smooth": wave, "thermostat": (wave > wave.mean()) * 1.0, "noisy": random.normal(wave, 0.3)}
    values, late = kinds[kind], random.integers(0, 5)
    return values[4:-4], values[4 - late :][:ROWS] + random.normal(0, 0.02, ROWS)


def ours(old, new, tolerance):
    results = (result_of([variable("x")], [[value] for value in each], block_rows=64) for each in (old, new))
    (found,) = differences(*results, {"u.x": tolerance})
    return found.rows_outside, found.step_outside


def theirs(old, new, tolerance):
    times = np.arange(ROWS) * STEP_S
    with tempfile.TemporaryDirectory() as folder:
        limits = {"atolx": tolerance.steps * STEP_S, "atoly": tolerance.absolute, "ltoly": tolerance.relative}
        pyfunnel.compareAndReport(times, old, times, new, folder, **limits)
        errors = np.loadtxt(f"{folder}/errors.csv", delimiter=",", skiprows=1)[:, 1]
    outside = np.flatnonzero(errors)
    return len(outside), min(outside, default=None)


random = np.random.default_rng(1)
for kind in ("smooth", "thermostat", "noisy"):
    for tolerance in [Tolerance(0.05), Tolerance(0, 0.05), Tolerance(0.05, 0, 2), Tolerance(0, 0.05, 2)]:
        pairs = [signals(random, kind) for _ in range(PAIRS)]
        found = [(ours(*pair, tolerance), theirs(*pair, tolerance)) for pair in pairs]
        print(
            f"{kind:10} {tolerance}: the same verdict {sum(bool(a[0]) == bool(b[0]) for a, b in found)},",
            f"the same count and first row {sum(a == b for a, b in found)} of {PAIRS};",
            f"rows outside {sum(a[0] for a, _ in found)} and {sum(b[0] for _, b in found)}",
        )
