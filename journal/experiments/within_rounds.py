# Runs at the commit that last changed it.
"""Couples exported vehicles within a band, on a simulated clock, and prints a JSON line for each.

    python journal/experiments/within_rounds.py FILE... [-n STEPS] [-s 'share=1e-5 ...']... [--errors]

A round takes 61 ms, the CPU of its slowest scout, and the master's. A span also takes two round trips and the
slowest unit's real steps. `passes` are the scouts' steps, weighted by their units' CPU. With `--errors`, the
plain loop also takes the accepted inputs, must repeat the scouts' rows, and is compared with an exact run.
A setting may also name a constant of relaxation.py, or one in C if that was built without `static const`.
"""

import argparse
import ctypes
import json
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from convoy.fmi.probe.describe import unpack
from convoy.fmi.run.group import Group
from convoy.reference import pilots, plain_loop, results
from convoy.scenario.model.within import Within
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.semantics.table_sampling import table_rows
from convoy.within import _native, relaxation

TRIP_S = 0.06
# The checks of the example `exported`, in SI units.
CHECKS = {
    "pack.lowest_cell": (3, 4.2),
    "pack.hottest": (0, 323.15),
    "motor.winding": (0, 443.15),
    "inverter.junction": (0, 423.15),
    "lag": (-5 / 3.6, 5 / 3.6),
}
# Its temperatures are those in K. These are of other_exports.py.
TEMPERATURES = "coolant.water", "casing.warmth", "saloon.inside"


def timed(owner, name, note):
    method = getattr(owner, name)

    def call(self, *arguments):
        began_s = time.thread_time()
        try:
            return method(self, *arguments)
        finally:
            note(self, time.thread_time() - began_s)

    setattr(owner, name, call)


def columns(plan, models):
    rows = np.frombuffer(b"".join(plain_loop.run(plan, models))).reshape(-1, plan.row_cells)
    return {c.name: rows[:, c.cell] for c in plan.columns if c.variable.type == "Float64"}


def rounds_s(rounds, costly):
    now_s = late_s = 0
    for each in rounds:
        ends_s = {at: now_s + TRIP_S + 0.001 + answer.cpu_s for at, answer in each.items()}
        late = costly if each.keys() - costly else set()  # their answers are due in the next round
        now_s = max([late_s, *(end_s for at, end_s in ends_s.items() if at not in late)])
        late_s = max([0, *(end_s for at, end_s in ends_s.items() if at in late)])
    return now_s


def pace(plan, models, wants_columns):
    rounds, master_s, real_s, spans, costs = [], [], {}, [], []

    def note_real(group, cpu_s):
        real_s[group._spec.units[0].name] = real_s.get(group._spec.units[0].name, 0) + cpu_s

    timed(Group, "advance", note_real)
    for name in "take", "__init__":
        timed(relaxation.Relaxation, name, lambda _, cpu_s: master_s.append(cpu_s))
    accepted_spans, given = pilots.accepted_spans, None

    class Done(Exception):
        pass

    def all_at_once(*arguments, **_):
        real_s.clear()
        spans.extend(accepted_spans(*arguments[:4], on_round=rounds.append))
        costs.extend(real_s[group.spec.units[0].name] for group in plan.groups[: plan.coupled.groups])
        if not wants_columns:
            raise Done
        return iter(spans)

    pilots.accepted_spans = all_at_once
    with suppress(Done):
        given = columns(plan, models)
    costs = np.array(costs)
    steps = np.array([sum(each[at].steps for each in rounds if at in each) for at in range(len(costs))])
    spent_s = (
        rounds_s(rounds, set(plan.coupled.costly)) + sum(master_s) + 2 * TRIP_S * len(spans) + costs.max()
    )
    return given, {
        "a_round": round(plan.steps / len(rounds), 1),
        "a_trip": round(plan.steps * TRIP_S / spent_s, 1),
        "passes": round(steps @ costs / costs.sum() / plan.steps, 1),
        "scouts_ms": round(1000 * sum(a.cpu_s for each in rounds for a in each.values()) / plan.steps, 2),
        "master_ms": round(1000 * sum(master_s) / len(rounds), 1),
    }


def verdicts(plan, found):
    if "chassis.speed" not in found:
        return None
    (cycle,) = (table for table in plan.tables if table.name == "cycle")
    rows = np.frombuffer(table_rows(cycle, plan.step_s, 0, plan.steps + 1)).reshape(plan.steps + 1, -1)
    found = found | {"lag": found["chassis.speed"] - rows[:, cycle.columns.index("speed")] / 3.6}
    return [bool(low <= found[n].min() and found[n].max() <= high) for n, (low, high) in CHECKS.items()]


def errors(plan, coupled, exact):
    """`worst` and `median` are RMS over range, in %. So is the energy, or what stands for it."""
    found = {
        n: 100 * np.sqrt(np.mean((coupled[n] - x) ** 2)) / np.ptp(x) for n, x in exact.items() if np.ptp(x)
    }
    worst = max(found, key=found.get)
    spent = next(name for name in ("pack.power", "traction.amps", "pistons.waste") if name in exact)
    warm = [c.name for c in plan.columns if c.variable.unit == "K" or c.name in TEMPERATURES]
    kelvin = {name: abs(coupled[name] - exact[name]).max() for name in warm} or {"": 0}
    return {
        "worst": [worst, round(found[worst], 3)],
        "median": round(np.median(list(found.values())), 4),
        "energy": round(100 * abs(coupled[spent].sum() / exact[spent].sum() - 1), 4),
        "kelvin": [max(kelvin, key=kelvin.get), round(max(kelvin.values()), 3)],
        "verdicts": [verdicts(plan, exact), verdicts(plan, coupled) == verdicts(plan, exact)],
    }


def measure(options, job):
    file, text = job
    np.seterr(all="ignore")
    os.dup2(os.open(os.devnull, os.O_WRONLY), 1)  # some models talk
    settings = {"share": 1e-5, "change_share": 0.1}
    for name, value in (each.split("=") for each in text.split()):
        if name[0] == "_":
            setattr(relaxation, name, json.loads(value))
        elif name.isupper():
            ctypes.c_double.in_dll(ctypes.CDLL(_native.__file__), name).value = float(value)
        else:
            settings[name] = json.loads(value)
    scenario = load(file)[0]
    scenario = replace(scenario, stop_s=options.steps * scenario.step_s, rules=None, date=0)
    with tempfile.TemporaryDirectory() as folder:
        names = {unit.model for unit in scenario.units.values()}
        named = {
            name: unpack(file.parents[1] / "models" / f"{name}.fmu", Path(folder, name)) for name in names
        }
        offers = [results._interface(*each) for each in named.items()]
        models = {model.sha256: model for model in named.values()}
        plan = resolve(replace(scenario, within=Within(**settings)), offers)
        exact = options.errors and columns(resolve(scenario, offers), models)
        coupled, found = pace(plan, models, options.errors)
        found |= errors(plan, coupled, exact) if exact else {}
    return {"run": file.stem, "with": text} | found


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("-s", "--settings", action="append")
    parser.add_argument("-n", "--steps", type=int, default=16000)
    parser.add_argument("--errors", action="store_true")
    options = parser.parse_args()
    jobs = [(file, text) for text in options.settings or [""] for file in options.files]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), max_tasks_per_child=1) as pool:
        for line in pool.map(partial(measure, options), jobs):
            print(json.dumps(line), flush=True)


if __name__ == "__main__":
    main()
