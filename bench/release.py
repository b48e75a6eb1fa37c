"""Times small batches that release 0.5.0 can run too, one line each, and checks every result.

python -m bench release --seed 7 --convoy OLD/.venv/bin/convoy
python -m bench release --seed 7

`exported` is wired exactly, and needs OpenModelica. A campaign's cases are drawn here, into a file each.
A line has the batch's seconds, from starting `convoy submit --wait` to its end; the median and the slowest
run's; CPU seconds; and megabytes. Its floors are one pass of all groups, and of the costliest, in CPU
seconds by their hosts' measure.

In `death`, two runs of one 1 ms model without `exact_state` lose their hosts after two thirds of their steps.
One's supplier has had a second host all along, and the other's starts one just before. A pause is the
longest time from then on in which `convoy status`, asked again and again, shows no new saved step.
"""

import json
import time
import tomllib
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any

import pyarrow
import tomli_w

from bench.night import cpu_by_role, disk_bytes, duration_s
from bench.support import Fleet, add_program, arguments, first_difference, scratch_folder
from bench.vehicles import edited
from convoy.client.api import load_scenarios
from convoy.examples.layout import STEP_S, Example, Scenario, Supplier, Unit
from convoy.examples.write import make, save
from convoy.fleet.fleet import Fleet as Nodes

SIZES = {  # runs, and steps
    "night": (12, 16_000),
    "hard": (12, 16_000),
    "exported": (8, 700),
    "campaign": (100, 2000),
    "chain": (1, 180_000),
    "death": (2, 27_000),
}


def cases(study: Path) -> list[Path]:
    files, text = [], study.read_text().split("[sweep")[0]
    for number, case in enumerate(load_scenarios(study)):
        content = tomllib.loads(text)
        for name, unit in case.units.items():
            content["units"][name]["parameters"] = unit.parameters
        files.append(study.with_stem(f"{study.stem}-{number}"))
        files[-1].write_text(tomli_w.dumps(content))
    return files


def costs_s(run: dict[str, Any]) -> list[float]:
    """Of each group's steps. Its units all show the same cost."""
    groups = {(unit["model"].partition("/")[0], unit["step_cost_s"] or 0) for unit in run["units"].values()}
    return [cost_s * run["steps"] for _, cost_s in groups]


def measure(name: str, fleet: Fleet) -> None:
    before = cpu_by_role(fleet)
    batch = fleet.submit()
    cpu, stored_bytes = cpu_by_role(fleet) - before, disk_bytes(fleet)
    traffic = Nodes(fleet.directory).traffic().values()
    fleet.check(batch.runs)
    runs_s, groups_s = list(map(duration_s, batch.runs)), [s for run in batch.runs for s in costs_s(run)]
    print(
        f"{name}, all right: {batch.seconds:.1f} s; runs {median(runs_s):.1f}, {max(runs_s):.1f};",
        ", ".join(f"{role.split()[-1]} {seconds:.1f}" for role, seconds in sorted(cpu.items())) + ";",
        f"links {sum(each.sent_bytes + each.received_bytes for each in traffic) / 1e6:.1f},",
        f"disks {stored_bytes / 1e6:.0f}; floors {sum(groups_s):.2f}, {max(groups_s):.2f}",
    )


def lone_packs(steps: int) -> Example:
    owners = ["ready", "unready"]
    scenarios = [Scenario(owner, {"pack": Unit(owner, "cells_finest")}, [], label=owner) for owner in owners]
    return Example("death", dict.fromkeys(owners, Supplier(2, 60, 2, 200)), scenarios, steps)


def death(fleet: Fleet, steps: int, file: Path, right: Future[pyarrow.Table]) -> None:
    def status() -> dict[str, Any]:
        return json.loads(fleet.client("status", batch, "--json"))["runs"][0]

    def reach(step: float) -> dict[str, Any]:
        while (run := status())["saved_step"] < step and not run["ended_at"]:
            pass
        return run

    def command(*words: str) -> None:
        fleet.convoy("fleet", *words, "--dir", fleet.directory)

    if is_unready := file.stem.endswith("unready"):
        command("kill", "unready-2")
    batch = fleet.client("submit", file, "--id").strip()
    reach(steps / 2)
    if is_unready:
        command("start", "unready-2")
    run = reach(2 * steps / 3)
    seen_s = {run["saved_step"]: time.monotonic()}
    command("kill", run["units"]["pack"]["host"])
    while not run["ended_at"]:
        seen_s.setdefault((run := status())["saved_step"], time.monotonic())
    if fault := run["error"] or first_difference(fleet.result(run), right.result()):
        raise SystemExit(f"{run['name']}: {fault}")
    if len(seen_s) < 2 or not run["recoveries"]:
        print(f"{run['name']} lost no unit in mid-run, so its pause means nothing")
    pause_s = max((after - before for before, after in pairwise(seen_s.values())), default=0)
    print(
        f"{run['name']}, all right: at {min(seen_s)}, a pause of {pause_s:.1f} s;",
        f"run {duration_s(run):.1f}; floor {sum(costs_s(run)):.1f};",
        *(f"{kind} from {each['from_step']}" for kind in ("moves", "recoveries") for each in run[kind]),
    )


def deaths(fleet: Fleet, steps: int) -> None:
    with ThreadPoolExecutor(2 * len(fleet.scenarios)) as pool:
        right = [pool.submit(fleet.reference, file) for file in fleet.scenarios]
        list(pool.map(partial(death, fleet, steps), fleet.scenarios, right))


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("names", nargs="*", metavar="|".join(SIZES), help="all, if none is named")
    parser.add_argument("--runs", type=int)
    parser.add_argument("--steps", type=int)
    parser.add_argument("--seed", type=int, default=1)
    add_program(parser)
    options = parser.parse_args()
    if unknown := set(options.names) - SIZES.keys():
        parser.error(f"there is no batch {min(unknown)}")
    for name in options.names or SIZES:
        runs, steps = options.runs or SIZES[name][0], options.steps or SIZES[name][1]
        example = lone_packs(steps) if name == "death" else make(name, runs, steps, options.seed)
        example.brokers, example.unconfined = 3, ()
        for wire in (each for scenario in example.scenarios for each in scenario.connections if each.period):
            wire.sample_steps, wire.period = round(wire.period / STEP_S), None
        with scratch_folder() as folder:
            files = save(example, folder)
            if name == "campaign":
                files = [file for study in files for file in cases(study)]
            with edited(folder / "fleet.toml") as description:
                for supplier in description["suppliers"].values():
                    supplier["exact_state"] = name != "death"
            with Fleet(folder, files, options.convoy).up() as fleet:
                deaths(fleet, steps) if name == "death" else measure(name, fleet)
