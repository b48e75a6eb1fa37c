# Runs at commit 572dd92, where it is bench/forecast_score.py.
"""Scores the forecast on traces from forecast_trace.py, beside the ways that lost. See journal/forecast.md.

python bench/forecast_score.py night.trace
python bench/forecast_score.py driver-*.trace     # pooled

An error is the forecast finish less the true one, over the time from start to finish. A run is scored at the
first sample in which it has saved a share of its steps, and a batch likewise.
"""

import argparse
import math
import statistics
from collections import defaultdict
from pathlib import Path

from convoy.client.progress.overview import is_young, overview, times_left_s
from convoy.wire.messages.status import ENDED

from forecast_trace import SHARES, replay

AIM = 0.25


def steps_left(run):
    return 0 if run.state in ENDED else run.steps - max(run.saved_step or 0, 0)


def mean_pace(run, now_s):
    return run.saved_step / (now_s - run.started_at)


def released_left_s(run, now_s):
    """As 0.2.0 had it: a window that is p times its mean has grown like time to the power p - 1."""
    steps, age_s = steps_left(run), now_s - run.started_at
    pace = min(max(run.steps_per_s, mean_pace(run, now_s)), 2 * run.steps_per_s)
    plain_s = steps / pace
    loops = [loop for loop in run.loops if loop.window_steps and loop.mean_window_steps]
    if not loops or any(loop.scouts_off for loop in run.loops):
        return plain_s
    loop = min(loops, key=lambda each: each.held_share)
    trip_s = max(loop.round_trips_s.values(), default=0.0)
    ageing = min(max(600 * trip_s / age_s, 1.0), 2.0)
    if trip_s:
        pace = min(max(pace, loop.steps_per_round_trip / trip_s), 2 * pace)
    power = min(max(loop.window_steps / loop.mean_window_steps, 1.0), 2.0)
    while_growing = pace * age_s * (ageing**power - 1) / power
    if steps < while_growing:
        left_s = age_s * ((1 + power * steps / (pace * age_s)) ** (1 / power) - 1)
    else:
        left_s = age_s * (ageing - 1) + (steps - while_growing) / (pace * ageing ** (power - 1))
    return min(plain_s, max(left_s, steps * max(unit.step_cost_s or 0.0 for unit in run.units.values())))


def has_pace(run):
    return run.state == "running" and (run.saved_step or 0) > 0 and run.steps_per_s


def run_ways(run, left_s, now_s):
    return {
        "the forecast": left_s,
        "0.2.0": released_left_s(run, now_s),
        "as if no run ended": steps_left(run) / (run.expected_steps_per_s or run.steps_per_s),
        "latest pace": steps_left(run) / run.steps_per_s,
        "mean pace": steps_left(run) / mean_pace(run, now_s),
    }


def batch_ways(sample, whole):
    runs, now_s = sample.runs, sample.now_s
    age_s = now_s - min(run.started_at or math.inf for run in runs)
    throughput_s = age_s * (1 / whole.done - 1)
    states = {run.state for run in runs}
    by_throughput = states >= {"queued", "finished"}
    paced = [run for run in runs if has_pace(run) and not (by_throughput and is_young(run))]
    released_s = [released_left_s(run, now_s) for run in paced]
    if by_throughput:
        released_s.append(throughput_s)
    elif paced and "queued" in states:
        released_s.append(sum(map(steps_left, runs)) / sum(run.steps_per_s for run in paced))
    return {
        "explain": sample.explained_s,
        "status": whole.remaining_s,
        "status in 0.2.0": max(released_s, default=None),
        "throughput": throughput_s,
    }


def errors_of(path):
    """Yields the share, whether it is of a run or the batch, the way, and its error."""
    finishes = {}  # by share and subject, then by way
    for sample in replay(path):
        runs, now_s = sample.runs, sample.now_s
        whole, lefts_s = overview(runs, now_s), times_left_s(runs)
        for share in SHARES:
            if len(runs) > 1 and whole.done >= share and (share, None) not in finishes:
                finishes[share, None] = now_s, batch_ways(sample, whole)
            for run, left_s in zip(runs, lefts_s, strict=True):
                if has_pace(run) and run.saved_step >= share * run.steps and (share, run.id) not in finishes:
                    finishes[share, run.id] = now_s, run_ways(run, left_s, now_s)
    spans = {run.id: (run.started_at, run.ended_at) for run in runs}
    spans[None] = min(run.started_at for run in runs), max(run.ended_at for run in runs)
    for (share, subject), (now_s, ways) in finishes.items():
        start, end = spans[subject]
        for way, left_s in ways.items():
            if left_s is not None:
                yield share, "runs" if subject else "batches", way, (now_s + left_s - end) / (end - start)


def summary(errors):
    within = sum(abs(error) <= AIM for error in errors)
    return (
        f"median {statistics.median(map(abs, errors)):.0%}, from {min(errors):+.0%} to {max(errors):+.0%},"
        f" {within} of {len(errors)} within {AIM:.0%}"
    )


def report(paths, shares=SHARES):
    errors = defaultdict(lambda: defaultdict(list))
    for path in paths:
        for share, subject, way, error in errors_of(path):
            errors[share, subject][way].append(error)
    for (share, subject), ways in sorted(errors.items()):
        if share in shares:
            print(f"{subject}, at {share:.0%}:")
            for way, found in ways.items():
                print(f"  {way}: {summary(found)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("traces", type=Path, nargs="+")
    parser.add_argument("--share", type=float, choices=SHARES, help="print only this one")
    options = parser.parse_args()
    report(options.traces, [options.share] if options.share else SHARES)


if __name__ == "__main__":
    main()
