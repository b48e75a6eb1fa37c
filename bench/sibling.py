"""One host is saturated by both copies of every run, and idle siblings join it.

Each run is a one-step loop of three packs and another supplier's lag, without scouts. Each host of packs
has a core to itself, so the best pace is the first times the number of hosts, unless round trips limit it.
It needs two cores more than hosts. The runs are then cancelled, and their saved rows checked.
"""

import os
import time
from itertools import pairwise
from random import Random

from bench.heir import cancel_and_check, pin
from bench.support import add_program, arguments, machine, running
from convoy.client.api import Client
from convoy.examples.layout import Connection, Example, Scenario, Supplier, Unit
from convoy.fleet.fleet import Fleet as Nodes
from convoy.master.placement.host import DEAD_S

STEPS = 1_000_000
PACKS = ["front", "middle", "rear"]


def example(runs: int, hosts: int, substeps: int, seed: int) -> Example:
    random, scenarios = Random(seed), []
    for _ in range(runs):
        parameters = {"substeps": round(substeps * random.uniform(0.5, 1.5))}
        units = {"load": Unit("driveline", "lag2")} | {
            n: Unit("voltcell", "cells", parameters) for n in PACKS
        }
        connections = [Connection("rear.soc", "load.u"), Connection("load.x", "front.current")]
        connections += [Connection(f"{a}.temperature", f"{b}.plate_temperature") for a, b in pairwise(PACKS)]
        scenarios.append(Scenario("sibling: three packs in a loop", units, connections))
    suppliers = {"voltcell": Supplier(hosts, 20), "driveline": Supplier(1, 20, cores=4)}
    return Example("sibling", suppliers, scenarios, STEPS)


def measure(client: Client, batch: str, span_s: float) -> float:
    """Prints how things stand, and gives the steps that were saved each second."""

    def steps() -> tuple[int, int]:
        runs = client.status(batch)
        return sum(run.saved_step or 0 for run in runs), sum(run.computed_step or 0 for run in runs)

    before, began_s = steps(), time.monotonic()
    time.sleep(span_s)
    saved, computed = ((b - a) / (time.monotonic() - began_s) for a, b in zip(before, steps(), strict=True))
    hosts = sorted((host for host in client.hosts() if host.supplier == "voltcell"), key=lambda h: h.name)
    loads = "; ".join(f"{h.units} units, {h.busy_cores:.2f} busy, lag {h.lag_s:.3f} s" for h in hosts)
    moves = sum(len(run.moves) for run in client.status(batch)) // len(PACKS)
    print(f"{saved:,.0f} steps saved a second, {computed:,.0f} computed; {moves} moves; {loads}")
    return saved


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--runs", type=int, default=50)
    parser.add_argument("--hosts", type=int, default=2)
    parser.add_argument("--substeps", type=int, default=600, help="of a pack, about")
    parser.add_argument("--span-s", type=float, default=10, help="of each measurement")
    parser.add_argument("--spans", type=int, default=6, help="after the siblings have joined")
    parser.add_argument("--seed", type=int, default=1)
    add_program(parser)
    options = parser.parse_args()
    print(machine())
    cores, names = sorted(os.sched_getaffinity(0)), [f"voltcell-{n + 1}" for n in range(options.hosts)]
    os.sched_setaffinity(0, cores[options.hosts :] or cores)
    made = example(options.runs, options.hosts, options.substeps, options.seed)
    with running(made, options.convoy) as fleet, Client(fleet.profile) as client:
        for name, core in zip(names, cores, strict=False):
            pin(fleet, name, core)
        Nodes(fleet.directory).cut(*names[1:])
        time.sleep(DEAD_S)
        batch = client.submit(fleet.scenarios, scouts=False).batch
        time.sleep(options.span_s)
        alone = measure(client, batch, options.span_s)
        Nodes(fleet.directory).heal(*names[1:])
        paces = [measure(client, batch, options.span_s) for _ in range(options.spans)][-2:]
        print(f"in the end, {sum(paces) / len(paces) / (alone or 1):.2f} times the pace of one host")
        os.sched_setaffinity(0, cores)
        cancel_and_check(fleet, client, made, [batch])
