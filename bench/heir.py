"""Kills one of a supplier's two busy one-core hosts, so that the other must replay all its units.

Each run is a one-step loop of a pack and another supplier's lag. Some packs cost over a millisecond a step,
and half the runs have scouts. It needs four cores, and seaweedfs as `recovery` does. The runs are then
cancelled, and their saved rows checked.
"""

import argparse
import os
import socket
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import pairwise
from pathlib import Path
from random import Random

import psutil
import tomli_w

from bench.recovery import Tap, s3_vault, show
from bench.support import Fleet, arguments, machine, running, wait_until_saving
from convoy.client.api import Client
from convoy.examples.layout import Connection, Example, Scenario, Supplier, Unit
from convoy.fleet.fleet import Fleet as Nodes

VICTIM, HEIR = "voltcell-1", "voltcell-2"
STEPS = 1_000_000
POLL_S = 0.2


class Valve(Tap):
    """A vault that hangs while it is shut."""

    def __init__(self, endpoint: str) -> None:
        self.open = threading.Event()
        self.open.set()
        super().__init__(endpoint)

    def _carry(self, source: socket.socket, sink: socket.socket, sizes_bytes: list[int]) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                self.open.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


def example(options: argparse.Namespace, vault: dict[str, object]) -> Example:
    random, scenarios = Random(options.seed), []
    for number in range(options.runs):
        substeps = round((options.substeps if number < options.costly else 20) * random.uniform(0.8, 1.2))
        units = {"load": Unit("driveline", "lag2"), "pack": Unit("voltcell", "cells", {"substeps": substeps})}
        connections = [Connection("pack.soc", "load.u"), Connection("load.x", "pack.current")]
        scenarios.append(Scenario("heir: a pack in a loop", units, connections))
    random.shuffle(scenarios)
    made = Example(
        "heir", {"voltcell": Supplier(2, 60), "driveline": Supplier(1, 60, cores=4)}, scenarios, STEPS
    )
    description = tomllib.loads(made.fleet_text())
    description["suppliers"]["voltcell"] |= vault | {"exact_state": not options.replay}
    made.fleet_text = lambda: tomli_w.dumps(description)
    return made


def pin(fleet: Fleet, host: str, core: int) -> None:
    for pid in Nodes(fleet.directory).status(host)[0].pids:
        for thread in psutil.Process(pid).threads():
            os.sched_setaffinity(thread.id, [core])


def kill_and_watch(fleet: Fleet, client: Client, ids: list[str], least_s: float) -> None:
    before = {run.id: run for run in client.status(*ids)}
    hit = {run.id for run in before.values() if run.units["pack"].host == VICTIM}
    show("status expects", [before[run].units["pack"].expected_recovery_s or 0 for run in hit])
    nodes = Nodes(fleet.directory)
    agent = psutil.Process(nodes.status(HEIR)[0].pids[0])
    began_s, agent_s = time.monotonic(), sum(agent.cpu_times()[:2])
    nodes.kill(VICTIM)
    saves_s, latest = {run: [0.0] for run in before}, dict(before)
    while (now_s := time.monotonic() - began_s) < least_s or any(saves_s[run][-1] < 4 for run in before):
        for run in client.status(*ids):
            if run.saved_step != latest[run.id].saved_step:
                saves_s[run.id].append(now_s)
            latest[run.id] = run
        time.sleep(POLL_S)
    show("until the dead host's runs save", [next(s for s in saves_s[run] if s >= 4) for run in hit])
    gaps_s = [max(b - a for a, b in pairwise([*saves_s[run], now_s])) for run in before.keys() - hit]
    show("the longest pause of each of the heir's own", gaps_s)
    rebuilt = [(run, each) for run in latest.values() for each in run.recoveries]
    show("until their units have caught up", [each.seconds for _, each in rebuilt])
    print(f"the heir's agent took {sum(agent.cpu_times()[:2]) - agent_s:.1f} s of CPU in {now_s:.0f} s")
    floor_s = sum((r.to_step - r.from_step) * (run.units["pack"].step_cost_s or 0) for run, r in rebuilt)
    restored = sum(each.is_restore for _, each in rebuilt)
    print(
        f"{len(rebuilt)} units rebuilt, {restored} from snapshots; their replays took {floor_s:.1f} s of CPU"
    )


def cancel_and_check(fleet: Fleet, client: Client, made: Example, batches: list[str]) -> None:
    runs = {run.name: run for batch in batches for run in client.cancel(batch)}

    def check(file: Path, scenario: Scenario) -> None:
        with Client(fleet.profile) as own:
            fleet.check_saved(own, runs[file.stem], file, scenario)

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(check, fleet.scenarios, made.scenarios))
    print("every saved row equals the reference")


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--runs", type=int, default=160)
    parser.add_argument("--costly", type=int, default=70, help="of the runs")
    parser.add_argument("--substeps", type=int, default=2500, help="of a costly pack")
    parser.add_argument("--after", type=float, default=40, help="seconds from submission to the death")
    parser.add_argument(
        "--hang", type=float, nargs=2, default=(0, 0), help="seconds of no vault, before and after the death"
    )
    parser.add_argument("--replay", action="store_true", help="switch exact_state off")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    print(machine())
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[2:] or cores)
    with ExitStack() as stack:
        vault = stack.enter_context(s3_vault())
        valve = Valve(vault["s3"]["endpoint"])
        vault["s3"]["endpoint"] = valve.endpoint
        made = example(options, vault)
        fleet = stack.enter_context(running(made))
        client = stack.enter_context(Client(fleet.profile))
        pin(fleet, VICTIM, cores[0])
        pin(fleet, HEIR, cores[1])
        halves = fleet.scenarios[::2], fleet.scenarios[1::2]
        batches = [client.submit(half, scouts=half is halves[0]).batch for half in halves]
        time.sleep(options.after - options.hang[0])
        for batch in batches:
            wait_until_saving(client, batch)
        if any(options.hang):
            valve.open.clear()
            threading.Timer(sum(options.hang), valve.open.set).start()
        time.sleep(options.hang[0])
        kill_and_watch(fleet, client, batches, 15)
        os.sched_setaffinity(0, cores)
        cancel_and_check(fleet, client, made, batches)
