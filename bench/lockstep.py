"""The steady pace of exactly wired runs and the CPU of a step, each beside its floor.

python -m bench lockstep                                  # 400 exported vehicles, 20 to 80 ms away
python -m bench lockstep --runs 50 --round-trip-ms 2
python -m bench lockstep ring --runs 1 --round-trip-ms 0

The window begins once every run has saved steps. Its pace stands for the whole run's. The latency limit is
the pace at which each group answers one round trip after its inputs are known. The models' floor is twice
what their probes measured, in a warm process; another release is not asked for it. Afterwards the runs are
cancelled, and the saved rows of some are compared with the reference.
"""

import argparse
import json
import os
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from statistics import linear_regression, mean, median, quantiles

import psutil

from bench.support import (
    THIS_CONVOY,
    Fleet,
    add_program,
    arguments,
    cores,
    first_difference,
    machine,
    scratch_folder,
)
from bench.vehicles import edited
from convoy.client.api import Client
from convoy.examples.write import make, save
from convoy.scenario.model.schedule import Schedule

NIGHT_STEPS = 180_000
_SETTLED_STEPS, _PATIENCE_S = 20, 600
_LOOK_S = 1.3
_UNSEEN_STEPS = 50  # more than status lags behind, at 20 to 80 ms. So pauses are overstated by up to 4 s


def latency_limit(scenario: dict, trips_s: dict[str, float], steps: int = 400) -> float:
    """In steps a second, if computing and routing took no time."""
    step_s, units = scenario["step"], scenario["units"]
    strides = {name: round(unit.get("step", step_s) / step_s) for name, unit in units.items()}
    reads = {name: [] for name in units}
    for wire in scenario["connections"]:
        producer, reader = (wire[end].partition(".")[0] for end in ("from", "to"))
        delay = wire.get("delay_steps", round(wire.get("delay", step_s) / step_s))
        sample = wire.get("sample_steps", round(wire.get("period", step_s) / step_s))
        if producer in units:
            reads[reader].append(
                (producer, Schedule(max(delay, 1), sample, strides[reader], strides[producer]))
            )
    known_s = {name: [0.0] for name in units}
    for step in range(1, 2 * steps + 1):
        for name, unit in units.items():
            fed_s = max((known_s[each][how.rows(step)[-1]] for each, how in reads[name]), default=0.0)
            known_s[name].append(fed_s + trips_s[unit["model"].partition("/")[0]])
    return steps / max(max(each[-1] - each[steps] for each in known_s.values()), 1e-9)


def roles(fleet: Fleet) -> dict[int, str]:
    found = {}
    for node in json.loads(fleet.convoy("fleet", "status", "--dir", fleet.directory, "--json"))["nodes"]:
        is_host, (main, *_) = node["role"] == "host", node["pids"]
        found[main] = "agents" if is_host else "brokers"
        for child in psutil.Process(main).children(recursive=True):
            with suppress(psutil.Error):
                is_python = Path(child.exe()).name.startswith("python")
                found[child.pid] = "brokers" if not is_host else "workers" if is_python else "runners"
    return found


def cpu_s(pids: dict[int, str]) -> Counter[str]:
    used = Counter()
    for pid, role in pids.items():
        with suppress(OSError):
            used[role] += time.clock_gettime(~pid << 3 | 2)  # as clock_getcpuclockid makes it
    return used


def queued_s(pids: dict[int, str]) -> Counter[str]:
    """How long their main threads have waited for a core."""
    waited = Counter()
    for pid, role in pids.items():
        with suppress(OSError):
            waited[role] += int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
    return waited


def cores_s() -> Counter[str]:
    """What the cores that this process may use have been doing."""
    times, total = psutil.cpu_times(percpu=True), Counter()
    for each in (times[core] for core in os.sched_getaffinity(0)):
        total["programs"] += each.user + each.nice
        total["kernel"] += each.system + each.irq + each.softirq
        total.update({"disk": each.iowait, "stolen": each.steal, "idle": each.idle})
    return total


def statuses(fleet: Fleet, batch: str) -> tuple[float, list[dict]]:
    runs = json.loads(fleet.client("status", batch, "--json"))["runs"]
    if ended := [run for run in runs if run["state"] in ("finished", "failed")]:
        raise SystemExit(f"{ended[0]['name']} has {ended[0]['state']} too soon: {ended[0]['error']}")
    return time.monotonic(), runs


def watch(fleet: Fleet, batch: str, window_s: float) -> dict[str, float]:
    """Each run's saved steps a second, by least squares. Saves are seconds apart, so two looks would err."""
    times_s, saved = [], defaultdict(list)
    with Client(fleet.profile) as client:
        while len(times_s) < 2 or times_s[-1] < times_s[0] + window_s:
            time.sleep(min(_LOOK_S, window_s))
            times_s.append(time.monotonic())
            for run in client.status(batch, brief=True):
                saved[run.name].append(run.saved_step or 0)
    return {name: linear_regression(times_s, steps).slope for name, steps in saved.items()}


def check(fleet: Fleet, run: dict) -> None:
    (file,) = (each for each in fleet.scenarios if each.stem == run["name"])
    saved = fleet.result(run)
    with edited(file) as scenario:  # in whole seconds, which every unit's own step divides
        scenario["stop"] = int(saved.num_rows * scenario["step"]) + 1
        scenario["events"] = [each for each in scenario.get("events", []) if each["at"] < scenario["stop"]]
        scenario.pop("checks", None)
    if difference := first_difference(saved, fleet.reference(file).slice(0, saved.num_rows)):
        raise SystemExit(f"{run['name']} differs from the reference: {difference}")


def measure(fleet: Fleet, options: argparse.Namespace, limits: dict[str, float]) -> list[dict]:
    began_s, flag = time.monotonic(), "--cold" if options.scouts else "--no-scouts"
    batch = json.loads(fleet.client("submit", *fleet.scenarios, flag, "--json"))["batch"]
    while min(run["saved_step"] or 0 for run in statuses(fleet, batch)[1]) < _SETTLED_STEPS:
        if time.monotonic() > began_s + _PATIENCE_S:
            raise SystemExit("some runs have not begun: this machine admits fewer at once")
        time.sleep(1)
    print(f"every run had saved {_SETTLED_STEPS} steps after {time.monotonic() - began_s:.0f} s")
    time.sleep(options.settle_s)
    pids = roles(fleet)
    own = {pid: f"{role} {pid}" for pid, role in pids.items() if role in ("agents", "brokers")}
    meters = partial(cpu_s, pids), partial(cpu_s, own), cores_s, partial(queued_s, pids)
    readings = [(meter(), time.monotonic()) for meter in meters]
    paces = watch(fleet, batch, options.window_s)
    rates = [
        Counter({name: each / (time.monotonic() - read_s) for name, each in (meter() - reading).items()})
        for meter, (reading, read_s) in zip(meters, readings, strict=True)
    ]
    (used, by_process, spent, queued), after = rates, statuses(fleet, batch)[1]
    steps = max(sum(paces.values()), 1e-9)  # a second
    shares = [pace / limits[name] for name, pace in paces.items()]
    print(f"{sum(paces.values()):.0f} steps a second on {used.total():.1f} cores")
    print(f"a run's: median {median(paces.values()):.1f}, slowest {min(paces.values()):.1f}", end="")
    print(f"; of the latency limit: mean {mean(shares):.0%}, least {min(shares):.0%}", end="")
    print(f", nine in ten over {quantiles(shares * 2, n=10)[0]:.0%}")
    hours = [NIGHT_STEPS / max(min(each.values()), 1e-9) / 3600 for each in (paces, limits)]
    print("at that pace the night takes {:.2f} hours; its latency limit is {:.2f}".format(*hours))
    parts = ", ".join(f"{role} {1e6 * each / steps:.0f}" for role, each in sorted(used.items()))
    print(f"CPU: {1e6 * used.total() / steps:.0f} us a step ({parts})", end="")
    print(f"; the models' floor is {floor_us(fleet):.0f}" if options.convoy == THIS_CONVOY else "")
    print("the cores:", ", ".join(f"{name} {each / spent.total():.0%}" for name, each in spent.items()))
    parts = ", ".join(f"{role} {1e6 * each / steps:.0f}" for role, each in sorted(queued.items()))
    print(f"waiting for a core, in us a step: {parts}")
    for role in "brokers", "agents":
        most = max(each for name, each in by_process.items() if name.startswith(role))
        print(f"the busiest of the {role} uses {most:.2f} cores")
    for node in options.kill:
        after = outlive(fleet, batch, node)
    fleet.client("cancel", batch)
    return after


def outlive(fleet: Fleet, batch: str, node: str) -> list[dict]:
    """Kills it, and times how long each run takes to save a step that none had computed by then."""
    fleet.convoy("fleet", "kill", node, "--dir", fleet.directory)
    killed_s, known, pauses_s = time.monotonic(), {}, {}
    with Client(fleet.profile) as client:
        while len(pauses_s) < len(fleet.scenarios) and time.monotonic() < killed_s + _PATIENCE_S:
            for run in client.status(batch):
                if run.saved_step is None or run.computed_step is None:
                    continue
                if run.saved_step > known.setdefault(run.id, run.computed_step + _UNSEEN_STEPS):
                    pauses_s.setdefault(run.id, time.monotonic() - killed_s)
            time.sleep(0.5)
    middle_s, worst_s = median(pauses_s.values()), max(pauses_s.values())
    print(f"without {node}, {len(pauses_s)} runs saved again: median {middle_s:.1f} s, worst {worst_s:.1f} s")
    return statuses(fleet, batch)[1]


def floor_us(fleet: Fleet) -> float:
    with Client(fleet.profile) as client:
        costs_s = client.models().step_costs_s
    total_s = 0.0
    for file in fleet.scenarios:
        with edited(file) as scenario:
            units, step_s = scenario["units"].values(), scenario["step"]
            total_s += sum(costs_s[unit["model"]] * step_s / unit.get("step", step_s) for unit in units)
    return 2e6 * total_s / len(fleet.scenarios)


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("example", nargs="?", default="exported")
    parser.add_argument("--runs", type=int, default=400)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--round-trip-ms", type=float, help="of every supplier, in place of the example's")
    parser.add_argument("--brokers", type=int, default=3)
    parser.add_argument("--hosts", type=int, default=2, help="of each supplier")
    parser.add_argument("--scouts", action="store_true")
    parser.add_argument("--settle-s", type=float, default=50, help="saves grow rarer for so long")
    parser.add_argument("--window-s", type=float, default=60)
    parser.add_argument("--checked", type=int, default=8, help="runs")
    parser.add_argument("--kill", nargs="+", default=[], metavar="NODE", help="in turn, after the window")
    add_program(parser)
    options = parser.parse_args()
    print(machine())
    with scratch_folder() as folder:
        example = make(
            options.example, options.runs, 10 * NIGHT_STEPS if options.runs < 4 else NIGHT_STEPS, options.seed
        )
        fleet = Fleet(folder, save(example, folder), options.convoy)
        with edited(folder / "fleet.toml") as description:
            description["brokers"] = {"count": options.brokers}
            for supplier in description["suppliers"].values():
                supplier |= {"hosts": options.hosts, "cores": cores()}  # so that every run is admitted
                if options.round_trip_ms is not None:
                    supplier["round_trip_ms"] = options.round_trip_ms
            trips_s = {name: each["round_trip_ms"] / 1000 for name, each in description["suppliers"].items()}
        limits = {}
        for file in fleet.scenarios:
            with edited(file) as scenario:
                limits[file.stem] = latency_limit(scenario, trips_s)
        with fleet.up(), ThreadPoolExecutor(cores()) as pool:
            runs = measure(fleet, options, limits)
            checked = runs[:: max(len(runs) // max(options.checked, 1), 1)][: options.checked]
            list(pool.map(lambda run: check(fleet, run), checked))
    print(f"the saved rows of {len(checked)} runs equal the reference")
