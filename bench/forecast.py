"""How good `convoy explain` is, before a run and at points along it.

    python bench/forecast.py [EXAMPLE] [--runs N] [--steps N] [--seed S] [--no-scouts]

Prints the median and the worst error in a run's time from start to finish. Beside `explain` stand two plainer
ways to forecast a live run, kept for comparison.
"""

import argparse
import statistics
import time
from collections import defaultdict

from support import machine, running

from convoy import Client
from convoy.examples.write import make

SHARES = (0.02, 0.1, 0.5)


def watch(client, batch):
    """The runs at their end, and the finish times that were forecast: by share, way and run."""
    forecasts = defaultdict(lambda: defaultdict(dict))
    for runs in client.watch(batch):
        for run in runs:
            for share in SHARES:
                due = run.state == "running" and run.saved_step >= share * run.steps and run.steps_per_s
                if due and run.id not in forecasts[share]["explain"]:
                    left, now_s = run.steps - run.saved_step, time.time()
                    forecasts[share]["explain"][run.id] = client.explain(run.id).finish_at
                    forecasts[share]["latest pace"][run.id] = now_s + left / run.steps_per_s
                    mean_s = (now_s - run.started_at) / run.saved_step
                    forecasts[share]["mean pace"][run.id] = now_s + left * mean_s
    return runs, forecasts


def errors(runs, forecast_s):
    """The median and the worst, where `forecast_s` gives a run's forecast time, or None."""
    found = [s / (run.ended_at - run.started_at) - 1 for run in runs if (s := forecast_s(run))]
    if not found:
        return "no sample"
    return f"{statistics.median(map(abs, found)):.0%}, {max(found, key=abs):+.0%}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("example", nargs="?", default="demo")
    parser.add_argument("--runs", type=int)
    parser.add_argument("--steps", type=int, default=10_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-scouts", action="store_true")
    options = parser.parse_args()
    scouts = not options.no_scouts
    print(machine())
    with (
        running(make(options.example, options.runs, options.steps, options.seed)) as fleet,
        Client(fleet.directory / "profile.toml") as client,
    ):
        time.sleep(2)  # for the round trips to be measured
        before = {run.name: run for run in client.forecast(fleet.scenarios, scouts=scouts).runs}
        runs, forecasts = watch(client, client.submit(fleet.scenarios, scouts=scouts).batch)
    print("runs took", ", ".join(f"{run.ended_at - run.started_at:.0f}" for run in runs), "s")
    bases = ", ".join({run.basis for run in before.values()})
    print(f"before ({bases}): {errors(runs, lambda run: before[run.name].remaining_s)}")
    if ranged := [
        (run.ended_at - run.started_at, before[run.name]) for run in runs if before[run.name].hoped_s
    ]:
        within = sum(guess.hoped_s <= took_s <= guess.feared_s for took_s, guess in ranged)
        print(f"  {within} of {len(ranged)} within the range")
    for share, ways in forecasts.items():
        found = (
            f"{way} {errors(runs, lambda run, at=at: run.id in at and at[run.id] - run.started_at)}"
            for way, at in ways.items()
        )
        print(f"at {share:.0%}: {'; '.join(found)}")


if __name__ == "__main__":
    main()
