"""Measures what a run costs whatever its length, with runs of 2 units and 10 steps: alone, and in a batch.

A lone run is timed from submitting until its end has been read. The batch's CPU is counted while it keeps a
steady pace, and that of workers has their ended processes. It is then cancelled. Every lone run, and the
batch's runs that have the example's own parameters, are compared with the reference.
"""

import os
import time
from collections import Counter
from contextlib import suppress
from dataclasses import replace
from statistics import median

import psutil

from bench.backlog import cases
from bench.support import Fleet, add_program, arguments, first_difference, machine, running
from convoy.client.api import Client, load_scenarios
from convoy.examples.layout import Example, Supplier
from convoy.examples.write import make

_WARMING_S = 8.0


def two_units(seed: int, hosts: Supplier, brokers: int) -> Example:
    example = make("chain", 1, 10, seed)
    (scenario,) = example.scenarios
    units = dict(list(scenario.units.items())[:2])
    return replace(
        example,
        suppliers={unit.supplier: hosts for unit in units.values()},
        scenarios=[replace(scenario, units=units, connections=scenario.connections[:1])],
        brokers=brokers,
    )


def pin(fleet: Fleet, cores_a_host: int) -> None:
    free = sorted(os.sched_getaffinity(0))
    for node in fleet.nodes():
        if node["role"] == "host":
            fleet.pin(node["name"], [free.pop() for _ in range(cores_a_host)])
    fleet.pin("broker", free)


def finished(client: Client, batch: str) -> int:
    reply = client.statuses([batch], brief=True, summary=True)
    listed = sum(run.state == "finished" for run in reply.runs)
    return listed + sum(each.counts.get("finished", 0) for each in reply.unlisted)


def reading(client: Client, batch: str, mains: dict[int, str]) -> Counter[str]:
    """The time, the finished runs, and the CPU seconds of each role. Hosts' children count as workers."""
    below = {pid: psutil.Process(pid).children(recursive=True) for pid in mains}  # first, as it takes long
    found = Counter(runs=finished(client, batch), seconds=time.monotonic())
    for pid, role in mains.items():
        found[role] += sum(psutil.Process(pid).cpu_times()[:2])
        for child in below[pid]:
            with suppress(psutil.Error):
                found["workers" if role == "agents" else role] += sum(child.cpu_times()[:4])
    return found


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--lone", type=int, default=15, help="runs")
    parser.add_argument("--runs", type=int, default=20_000, help="of the batch, which must not end in time")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--brokers", type=int, default=3)
    parser.add_argument("--hosts", type=int, default=2, help="of each supplier")
    parser.add_argument("--cores", type=int, default=1, help="of each host")
    parser.add_argument("--pin", action="store_true", help="give each host its cores, and brokers the rest")
    parser.add_argument("--round-trip-ms", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    add_program(parser)
    options = parser.parse_args()
    print(machine())
    example = two_units(
        options.seed, Supplier(options.hosts, options.round_trip_ms, options.cores), options.brokers
    )
    with running(example, options.convoy) as fleet, Client(fleet.profile) as client:
        if options.pin:
            pin(fleet, options.cores)
        roles = {"broker": "brokers", "host": "agents"}
        mains = {node["pids"][0]: roles[node["role"]] for node in fleet.nodes() if node["role"] in roles}
        (first,), to_check, took_s = load_scenarios(fleet.scenarios), [], []
        for _ in range(options.lone):
            began_s = time.monotonic()
            to_check += client.wait(client.submit(first, scouts=False))
            took_s.append(time.monotonic() - began_s)
        if took_s:
            print(f"a lone run: median {median(took_s):.3f} s, most {max(took_s):.3f} s")
        if options.runs:
            batch = client.submit(cases(first, options.runs), scouts=False).batch
            time.sleep(_WARMING_S)
            before = reading(client, batch, mains)
            time.sleep(options.seconds)
            used = reading(client, batch, mains) - before
            runs, span_s = used.pop("runs", 1), used.pop("seconds")
            parts = ", ".join(f"{role} {1e3 * seconds / runs:.1f}" for role, seconds in sorted(used.items()))
            print(f"{runs / span_s:.1f} runs a second, on {used.total() / span_s:.1f} busy cores")
            print(f"{1e3 * used.total() / runs:.1f} ms of CPU a run: {parts}")
            ended = client.cancel(batch)
            if failed := [run for run in ended if run.state == "failed"]:
                raise SystemExit(f"{len(failed)} runs failed, such as {failed[0].id}: {failed[0].error}")
            to_check += [run for run in ended if run.name == "case-0" and run.state == "finished"]
        reference = fleet.reference(fleet.scenarios[0])
        for run in to_check:
            if difference := first_difference(client.result(run).table(), reference):
                raise SystemExit(f"{run.id} differs from the reference: {difference}")
    print(f"{len(to_check)} results equal the reference")
