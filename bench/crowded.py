"""Kills one of a supplier's two hosts, each with 300 instances on one saturated core, and times every run.

python -m bench crowded                # pure models, and a vault that the hosts share
python -m bench crowded --impure       # the models read a variable, so their images give no new rows
python -m bench crowded --large 4      # four packs have 50 MB each, and the vault is on S3, over the link

Each run is a ring of three packs and another supplier's controller, with a delay. The supplier is 60 ms and
200 Mbit/s from the brokers. A run's pause is the longest time after the death for which a step of its status
stands still. Every saved row is checked. It needs four cores, and S3 needs seaweedfs as in `recovery`.
"""

import argparse
import os
import random
import sys
import time
from collections import Counter
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path
from statistics import median

import numpy as np
import psutil
import tomli_w

from bench.images import FILL, STIR
from bench.recovery import s3_vault
from bench.support import arguments, machine, scratch_folder
from convoy import Client
from convoy.fleet.fleet import Fleet
from convoy.wire.messages.status import RunStatus

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from support.lab import GAIN, Lab, U, Y

VICTIM, HEIR = "s-1", "s-2"
UNITS = "a", "b", "c", "z"
WORK = "for (int i = 0; i < N[4]; i++) m->hidden = m->hidden * 0.999999 + 1e-6;"
STEP = "R[2] += (R[3] + 0.5 * R[1] - R[2]) / 512;"
TABLE = "int n = %d << 8, *p = m->s.p = malloc(4 * n); while (n--) p[n] = rand() & 255;"
READ = 'm->hidden += !getenv("PATH");'
POLL_S = 0.25


def expected(gains: np.ndarray, rows: int, delay_steps: int) -> np.ndarray:
    """The controller's output, by row and run."""
    outputs, result = np.zeros((len(UNITS), len(gains))), np.zeros((rows, len(gains)))
    for row in range(1, rows):
        inputs = np.vstack([result[max(row - delay_steps, 0)], outputs[:-1]])
        outputs += (gains + 0.5 * inputs - outputs) / 512
        result[row] = outputs[-1]
    return result


def write_scenarios(lab: Lab, options: argparse.Namespace, gains: np.ndarray) -> list[Path]:
    """Some runs cost ten times what others do."""
    work, paths = Y | {"name": "work", "ref": 4, "causality": "parameter", "kind": "Integer", "start": 0}, []
    for name, is_large in {"pack": False, "large": True}.items():
        step, fill = (
            WORK + STEP + STIR * is_large,
            (FILL if is_large else TABLE % options.kib) + READ * options.impure,
        )
        lab.fmu(name, [U, Y, GAIN, work], xml={"saves": False}, step=step, leave=fill)
    lab.fmu("controller", [U, Y, GAIN, work], supplier="t", step=STEP)
    wires = [(f"{one}.y", f"{other}.u") for one, other in pairwise(UNITS)]
    wires.append(("z.y", "a.u", f"delay = {options.delay}"))
    for number, gain in enumerate(gains):
        cost = round(options.work * (4 if number % 6 == 5 else 0.4))
        models = "large" if number < options.large else "pack", "pack", "pack", "t/controller"
        lines = f"parameters = {{ gain = {gain}, work = {cost} }}"
        units = {unit: (model, lines) for unit, model in zip(UNITS, models, strict=True)}
        paths.append(lab.scenario(str(number), units, wires, step=1, stop=max(10 * options.at, 10**6)))
    return paths


def pin(nodes: Fleet, host: str, core: int) -> None:
    for pid in nodes.status(host)[0].pids:
        for thread in psutil.Process(pid).threads():
            os.sched_setaffinity(thread.id, [core])


def show(what: str, seconds: list[float]) -> None:
    ordered = sorted(seconds)
    ninety_nine = ordered[-1 - len(ordered) // 100]
    print(f"{what}: median {median(ordered):.1f}, 99% {ninety_nine:.1f}, worst {ordered[-1]:.1f} s")


def saved_steps(runs: list[RunStatus]) -> list[int]:
    return [max(run.saved_step or 0, 0) for run in runs]


def watch(client: Client, batch: str, least_s: float, most_s: float) -> None:
    """It goes on until every run has lately saved."""
    began_s, latest = time.monotonic(), {}
    changes_s = {
        field: {run.id: [0.0] for run in client.status(batch, brief=True)}
        for field in ("computed_step", "saved_step")
    }
    while True:
        runs, now_s = client.status(batch, brief=True), time.monotonic() - began_s
        for run in runs:
            for field, by_run in changes_s.items():
                step = getattr(run, field) or 0
                if step > latest.setdefault((run.id, field), step):
                    by_run[run.id].append(now_s)
                    latest[run.id, field] = step
        is_over = all(now_s - each[-1] < least_s / 5 for each in changes_s["saved_step"].values())
        if now_s >= most_s or (now_s >= least_s and is_over):
            break
        time.sleep(POLL_S)
    for field, by_run in changes_s.items():
        pauses_s = [max(b - a for a, b in pairwise([*each, now_s])) for each in by_run.values()]
        show(f"pause of {field}, in {now_s:.0f} s", pauses_s)


def measure(lab: Lab, options: argparse.Namespace, settings: dict[str, object]) -> None:
    dice = random.Random(options.seed)
    gains = np.array([dice.uniform(1, 2) for _ in range(options.runs)])
    scenarios, cores = write_scenarios(lab, options, gains), sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[2:] or cores)
    suppliers = {"s": {"hosts": 2, "cores": 1} | settings, "t": {"hosts": 1, "cores": 2}}
    for name, each in suppliers.items():
        each |= {"round_trip_ms": 60, "models": f"models/{name}", "scouts": False}
    lab.up_once, text = True, tomli_w.dumps({"brokers": {"count": 3}, "suppliers": suppliers})
    lab.fleet("up", lab.write("fleet.toml", text)).check_returncode()
    nodes = Fleet(lab.dir)
    for host, core in zip((VICTIM, HEIR), cores, strict=False):
        pin(nodes, host, core)
    with Client(lab.dir / "profile.toml") as client:
        batch, began_s = client.submit(scenarios).batch, time.monotonic()
        while (step := median(saved_steps(client.status(batch, brief=True)))) < options.at:
            time.sleep(4 * POLL_S)
        runs, units = client.status(batch), {host.name: host.units for host in client.hosts()}
        pace = sum(saved_steps(runs)) / (time.monotonic() - began_s)
        print(f"{units[VICTIM]} instances die beside {units[HEIR]}, at step {step:,.0f}; {pace:,.0f} steps/s")
        show("status expects", [run.units["a"].expected_recovery_s or 0 for run in runs])
        nodes.kill(VICTIM)
        watch(client, batch, options.watch, 3 * options.watch)
        os.sched_setaffinity(0, cores)
        rebuilt = [each for run in client.status(batch) for each in run.recoveries if each.unit == "a"]
        ways = ("stood in" if e.stood_in else "image" if e.from_step else "step 0" for e in rebuilt)
        print("working copies:", dict(Counter(ways)))
        client.cancel(batch)
        runs = sorted(client.wait(batch), key=lambda run: int(run.name))
        right = expected(gains, max(saved_steps(runs)) + 1, options.delay)
        for number, run in enumerate(runs):
            rows = client.result(run.id, partial=True).table()["z.y"].to_numpy()
            if run.state != "cancelled" or not np.array_equal(rows, right[: len(rows), number]):
                raise SystemExit(f"run {run.name} is {run.state}, or has wrong rows: {run.error}")
        print("every saved row is right")


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--runs", type=int, default=100, help="each has three instances on each host")
    parser.add_argument("--at", type=int, default=150_000, help="the median run's step at the death")
    parser.add_argument("--work", type=int, default=1000, help="multiplications in a pack's step, on average")
    parser.add_argument("--delay", type=int, default=500, help="steps")
    parser.add_argument("--large", type=int, default=0, help="runs that have a pack of 50 MB")
    parser.add_argument(
        "--kib", type=int, default=0, help="of a table that each other pack computes at first"
    )
    parser.add_argument("--impure", action="store_true")
    parser.add_argument("--s3", action="store_true", help="have the vault there, even with no large packs")
    parser.add_argument("--watch", type=float, default=20, help="seconds after the death, at least")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    print(machine())
    with ExitStack() as stack:
        settings: dict[str, object] = {"link_mbit_s": 200}
        settings |= stack.enter_context(s3_vault()) if options.large or options.s3 else {}
        lab = Lab(stack.enter_context(scratch_folder()))
        stack.callback(lab.down)
        measure(lab, options, settings)
