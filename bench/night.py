"""Times a batch from submission to its last saved run, with what it cost, and checks every result.

python -m bench night --steps 1000 --no-scouts --alone    # 400 runs at once, against the slowest alone
python -m bench night --steps 10000                       # a shortened night
python -m bench night --runs 20 --steps 10000 --host-cores 2     # its hosts short of CPU
python -m bench night --runs 20 --steps 2000 --link-mbit-s 1     # a short link
"""

import json
import os
import sys
from collections import Counter
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from statistics import median, quantiles
from typing import Any

import psutil

from bench.support import Batch, Fleet, add_program, arguments, machine, running
from convoy.examples.write import make
from convoy.fleet.fleet import Fleet as Nodes


def cpu_by_role(fleet: Fleet) -> Counter[str]:
    """CPU seconds so far. Workers and their scouts count once they have ended."""
    seconds: Counter[str] = Counter()
    for node in fleet.nodes():
        for place, pid in enumerate(node["pids"]):
            with suppress(psutil.Error):
                times = psutil.Process(pid).cpu_times()
                role = "workers" if place else {"broker": "brokers", "host": "agents"}[node["role"]]
                seconds[role] += sum(times[:4] if place else times[:2])
    total = psutil.cpu_times()
    seconds["the whole machine"] = total.user + total.nice + total.system + total.softirq
    return seconds


def disk_bytes(fleet: Fleet) -> int:
    folders = [Path(node["data"]) for node in fleet.nodes() if node["role"] == "broker"]
    return sum(path.stat().st_size for folder in folders for path in folder.rglob("*") if path.is_file())


def pin_hosts(fleet: Fleet, count: int) -> None:
    """All the hosts, and the workers that they will start, share the last cores. Brokers keep the rest."""
    cores = sorted(os.sched_getaffinity(0))
    fleet.pin("host", cores[-count:])
    fleet.pin("broker", cores[:-count])


def duration_s(run: dict[str, Any]) -> float:
    return run["ended_at"] - run["submitted_at"]


def describe(batch: Batch) -> None:
    kinds = {file.stem: file.read_text().split(":")[0].strip("# ") for file in batch.files}
    for kind in sorted(set(kinds.values())):
        runs = [run for run in batch.runs if kinds[run["name"]] == kind]
        seconds = [duration_s(run) for run in runs]
        loops = [loop for run in runs for loop in run["loops"]]
        slowest = quantiles(seconds, n=100, method="inclusive")[-1] if len(seconds) > 1 else seconds[0]
        print(f"{len(runs)} {kind} runs: median {median(seconds):.1f} s, slowest 1% {slowest:.1f} s", end="")
        if loops:
            work = median(loop["scout_steps_per_step"] for loop in loops)
            print(
                f", {work:.1f} scout steps a step, {sum(loop['scout_cpu_s'] for loop in loops):.0f} s", end=""
            )
        print()
    for reason, count in Counter(loop["scouts_off"] for run in batch.runs for loop in run["loops"]).items():
        print(f"{count} loops ended with scouts {f'off: {reason}' if reason else 'on'}")
    recoveries, moves = (sum(len(run[key]) for run in batch.runs) for key in ("recoveries", "moves"))
    print(f"{recoveries} units recovered, {moves} moved; memory: {batch.memory.summary()}")


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--example", default="night")
    parser.add_argument("--runs", type=int)
    parser.add_argument("--steps", type=int)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--brokers", type=int)
    parser.add_argument("--host-cores", type=int, help="pin all the hosts to so many cores")
    parser.add_argument(
        "--link-mbit-s", type=float, help="cap the first supplier's link: the night's voltcell"
    )
    parser.add_argument("--solver", choices=["own", "convoy"])
    parser.add_argument("--no-scouts", action="store_true")
    parser.add_argument("--alone", action="store_true", help="then time the batch's slowest run by itself")
    parser.add_argument("--runs-to", type=Path, help="write each run's last status to this JSON file")
    add_program(parser)
    options = parser.parse_args()
    example = make(options.example, options.runs, options.steps, options.seed)
    example.brokers = options.brokers or example.brokers
    for scenario in example.scenarios:
        scenario.solver = options.solver
    if options.link_mbit_s:
        name, supplier = next(iter(example.suppliers.items()))
        example.suppliers[name] = replace(supplier, link_mbit_s=options.link_mbit_s)
    print(f"{len(example.scenarios)} runs of {example.steps} steps, {example.brokers} brokers; {machine()}")
    with running(example, options.convoy) as fleet:
        if options.host_cores:
            pin_hosts(fleet, options.host_cores)
        before = cpu_by_role(fleet)
        batch = fleet.submit(scouts=not options.no_scouts)
        cpu = cpu_by_role(fleet) - before
        if options.runs_to:
            options.runs_to.write_text(json.dumps(batch.runs))
        describe(batch)
        print("CPU:", ", ".join(f"{role} {seconds:.0f} s" for role, seconds in cpu.items()))
        traffic = Nodes(fleet.directory).traffic().values()
        link_bytes = sum(each.sent_bytes + each.received_bytes for each in traffic)
        print(f"{link_bytes / 1e9:.2f} GB on suppliers' links, {disk_bytes(fleet) / 1e9:.2f} GB on brokers")
        print(f"the batch: {batch.seconds:.1f} s, {example.steps / batch.seconds:.2f} steps a second")
        sys.stdout.flush()
        if options.alone:
            slowest = max(batch.runs, key=duration_s)["name"]
            alone = fleet.submit([f for f in batch.files if f.stem == slowest], not options.no_scouts)
            ratio = batch.seconds / alone.seconds
            print(f"{slowest} alone: {alone.seconds:.1f} s; the batch took {ratio:.2f} times that")
            fleet.check(alone.runs)
        fleet.check(batch.runs)
    print(f"every result equals the reference; the batch took {batch.seconds:.1f} s")
