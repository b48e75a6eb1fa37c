# Runs at commit 19b4b59, where it is journal/experiments/advice_world.py.
"""Follows `explain`'s advice, and scores its forecasts, for real FMUs on the fake clock of newton_world.py.

    python journal/experiments/advice_world.py DIR... [-v PATTERN] [-n STEPS] [--no-advice]

Each vehicle runs once with its fleet's round trips, and again for each table of resolutions or delay that
`explain` offers. A forecast's error is its finish less the true one, over the run's time.
"""

import argparse
import os
import statistics
import tomllib
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import tomli_w
from convoy.client.progress.forecast import forecast
from convoy.client.progress.pace import Conditions
from convoy.wire.messages.requests import Models

import newton_world

SHARES = (0.1, 0.25, 0.5)


def run(file, steps):
    """Gives the explanation of the ended run, and the errors before it and at each share."""
    os.dup2(os.open(os.devnull, os.O_WRONLY), 1)  # some models talk
    world_type, logs, finishes = newton_world.stepping.World, [], []
    submit, conditions = world_type.submit, Conditions.of([], Models([], {}))

    def look(world, log):
        status = log.status()
        if status.state == "running" and status.saved_step >= SHARES[len(finishes)] * steps:
            finishes.append(forecast([log.job], [status], conditions, now_s=world.now_s + 1e9).finish_at)
        if len(finishes) < len(SHARES) and status.state != "finished":
            world.after(0.25, look, world, log)

    def watched(world, *arguments):
        conditions.temperatures = Conditions.of([], Models(world.interfaces, {})).temperatures
        logs.append(submit(world, *arguments))
        world.after(1, look, world, logs[0])
        return logs[0]

    world_type.submit = watched
    newton_world.measure(file, "", steps, 0)
    job, status = logs[0].job, logs[0].status()
    for loop in status.loops:
        conditions.round_trips_s |= loop.round_trips_s
    for group in job.plan.groups:
        unit = group.spec.units[0]
        conditions.step_costs_s[f"{group.supplier}/{unit.model}"] = status.units[unit.name].step_cost_s or 0.0
    took_s, guess = status.ended_at - status.started_at, forecast([job], None, conditions).runs[0]
    errors = [guess.total_s / took_s - 1, *[(at - status.ended_at) / took_s for at in finishes]]
    return forecast([job], [status], conditions).runs[0], errors, guess.hoped_s <= took_s <= guess.feared_s


def changed(file, name, values=None, inputs=(), delay_steps=1):
    scenario = tomllib.loads(file.read_text()) | {"resolutions": values or {}}
    for connection in scenario["connections"]:
        if connection["to"] in inputs:
            connection["delay_steps"] = max(connection.get("delay_steps", 1), delay_steps)
    path = file.parents[1] / "advised" / f"{file.stem}-{name}.toml"
    path.parent.mkdir(exist_ok=True)
    path.write_text(tomli_w.dumps(scenario))
    return path


def follow(pool, file, options):
    told, errors, in_range = pool.submit(run, file, options.steps).result()
    offers = [(f"{o.bits} bits", o, changed(file, o.bits, o.values)) for o in told.resolutions]
    offers += [
        (f"a delay of {o.delay_steps}", o, changed(file, f"delay-{n}", None, o.connections, o.delay_steps))
        for n, o in enumerate(told.savings)
    ]
    jobs = [pool.submit(run, path, options.steps) for *_, path in offers if not options.no_advice]
    lines = [f"{file.stem} {told.total_s:.0f} s, {' '.join(f'{e:+.0%}' for e in errors)}: {told.reason}"]
    for (name, offer, _), job in zip(offers, jobs, strict=False):
        took = job.exception() or f"{job.result()[0].total_s:.0f} s, then {job.result()[0].cause}"
        lines.append(f"    {name}: promised {offer.total_s:.0f} s, took {took}")
    print("\n".join(lines), flush=True)
    return errors, in_range


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("-v", "--vehicles", default="*")
    parser.add_argument("-n", "--steps", type=int, default=30_000)
    parser.add_argument("-j", "--jobs", type=int, default=12)
    parser.add_argument("--no-advice", action="store_true")
    options = parser.parse_args()
    files = [
        file
        for folder in options.folders
        for file in sorted(folder.glob(f"scenarios/{options.vehicles}.toml"))
    ]
    with ProcessPoolExecutor(options.jobs, max_tasks_per_child=1) as pool, ThreadPoolExecutor(64) as threads:
        errors, in_range = zip(*threads.map(lambda file: follow(pool, file, options), files), strict=True)
    print(f"{sum(in_range)} of {len(files)} lay in the range that was guessed")
    for when, column in zip(("before", *SHARES), zip(*errors, strict=False), strict=False):
        median, within = statistics.median(map(abs, column)), sum(abs(error) <= 0.25 for error in column)
        print(f"{when}: median {median:.0%}, {min(column):+.0%} to {max(column):+.0%}, {within} within 25%")


if __name__ == "__main__":
    main()
