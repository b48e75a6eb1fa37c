"""Measures how evenly one supplier's 5 hosts share 1,500 units of very uneven cost, and then slows one.

Each run is a one-step loop of five packs and another supplier's lag, without scouts. A pack's cost is set by
a parameter, so placement cannot know it beforehand. The host is slowed fivefold by stopping all its processes
for four fifths of the time. The runs are then cancelled, and their saved rows checked.
"""

import os
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from math import nan
from pathlib import Path
from random import Random
from statistics import mean, median

from bench.support import Fleet, arguments, machine, running, wait_until_saving
from convoy.client.api import Client
from convoy.examples.layout import Connection, Example, Scenario, Supplier, Unit
from convoy.fleet.fleet import Fleet as Nodes
from convoy.wire.messages.status import RunStatus

PACKS = 5
STEPS = 3000


def example(runs: int, seed: int) -> Example:
    random, scenarios = Random(seed), []
    for _ in range(runs):
        size = random.lognormvariate(3.0, 1.5)  # a run's packs are alike, so that groups are uneven too
        units = {"load": Unit("driveline", "lag2")}
        connections = [Connection(f"pack{PACKS - 1}.soc", "load.u"), Connection("load.x", "pack0.current")]
        for number in range(PACKS):
            substeps = min(max(round(size * random.lognormvariate(0, 0.5)), 1), 1200)
            units[f"pack{number}"] = Unit("voltcell", "cells", {"substeps": substeps})
            if number:
                connections.append(
                    Connection(f"pack{number - 1}.temperature", f"pack{number}.plate_temperature")
                )
        scenarios.append(Scenario("balance: five packs in a loop", units, connections))
    return Example(
        "balance", {"voltcell": Supplier(5, 60, cores=2), "driveline": Supplier(5, 40)}, scenarios, STEPS
    )


def spread(client: Client, span_s: float) -> float:
    """The busiest host's CPU in steps, over the mean."""

    def used_s() -> dict[str, float]:
        return {host.name: host.step_cpu_s for host in client.hosts() if host.supplier == "voltcell"}

    before = used_s()
    time.sleep(span_s)
    seconds = [after - before[name] for name, after in used_s().items()]
    return max(seconds) / (mean(seconds) or nan)


def paces(client: Client, batch: str, span_s: float) -> dict[str, float]:
    before, began_s = {run.id: run.saved_step or 0 for run in client.status(batch)}, time.monotonic()
    time.sleep(span_s)
    runs, elapsed_s = client.status(batch), time.monotonic() - began_s
    return {run.id: ((run.saved_step or 0) - before[run.id]) / elapsed_s for run in runs}


def throttle(group: int, over: threading.Event) -> None:
    random = Random(0)
    while not over.is_set():
        period_s = random.uniform(
            0.05, 0.25
        )  # a fixed one can fall into step with the loops, and cost nothing
        os.killpg(group, signal.SIGSTOP)
        time.sleep(0.8 * period_s)
        os.killpg(group, signal.SIGCONT)
        time.sleep(0.2 * period_s)


def slow_a_host(fleet: Fleet, client: Client, batch: str, span_s: float) -> None:
    usual, runs = paces(client, batch, span_s), client.status(batch)
    host = Counter(run.units["pack0"].host for run in runs).most_common(1)[0][0]
    hit = [run.id for run in runs if run.units["pack0"].host == host]
    over, began_s = threading.Event(), time.monotonic()
    group = os.getpgid(Nodes(fleet.directory).status(str(host))[0].pids[0])
    thread = threading.Thread(target=throttle, args=(group, over))
    thread.start()
    try:
        for _ in range(7):
            now = paces(client, batch, span_s / 2)
            kept = {run: now[run] / usual[run] for run in now if usual[run]}
            shares = sorted(kept[run] for run in kept if run in hit) or [nan]
            others = min((kept[run] for run in kept if run not in hit), default=nan)
            left = sum(run.units["pack0"].host == host for run in client.status(batch))
            print(
                f"{time.monotonic() - began_s:.0f} s after slowing {host}:"
                f" {left} of its {len(hit)} groups are left;"
                f" their runs' pace is {median(shares):.0%} (median), {shares[0]:.0%} (worst);"
                f" the other runs' worst is {others:.0%}",
                flush=True,
            )
    finally:
        over.set()
        thread.join()


def check(fleet: Fleet, run: RunStatus, scenario: Path) -> None:
    with Client(fleet.profile) as client:
        fleet.check_saved(client, run, scenario)


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--runs", type=int, default=300)
    parser.add_argument("--span-s", type=float, default=10, help="of each measurement")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    print(machine())
    with (
        running(example(options.runs, options.seed)) as fleet,
        Client(fleet.directory / "profile.toml") as client,
    ):
        batch, began_s = client.submit(fleet.scenarios, scouts=False).batch, time.monotonic()
        time.sleep(5)
        wait_until_saving(client, batch)
        for _ in range(5):
            ratio, moves = (
                spread(client, options.span_s),
                sum(len(run.moves) for run in client.status(batch)) // PACKS,
            )
            units = sorted(host.units for host in client.hosts() if host.supplier == "voltcell")
            print(
                f"{time.monotonic() - began_s:.0f} s: the busiest host has {ratio:.2f} times the mean;"
                f" {moves} moves; the hosts hold {units} units",
                flush=True,
            )
        slow_a_host(fleet, client, batch, options.span_s)
        runs = client.cancel(batch)
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(partial(check, fleet), runs, fleet.scenarios))
    print(f"all {len(runs)} runs equal the reference, in {sum(run.saved_step + 1 for run in runs)} rows")
