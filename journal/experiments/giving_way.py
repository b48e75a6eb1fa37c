# Runs at commit 42cd92c2 and later.
"""A night as a fluid, under the real rules for giving way: when does its last run end?

python journal/experiments/giving_way.py

A run's steps a round change every 2,000 steps, drawn from those of tuned `exported` vehicles. A round takes a
round trip and a wait, which grows as in a queue with the load on the cores that all runs share.
"""

from random import Random
from statistics import median
from types import SimpleNamespace

from convoy.master.scouts.progress import Progress
from convoy.master.scouts.standings import Standings
from convoy.master.scouts.window import Window

DRY = [28, 64, 39, 62, 42, 50, 49, 36, 17, 42, 51, 47, 24, 67, 62, 53, 45, 46, 65]
ICY = [20, 29, 10, 40, 50, 35, 42, 13, 17, 38, 52, 11, 44, 21, 10, 8, 20, 60, 6, 12, 64, 35, 37, 14, 57]
RUNS, STEPS, TRIP_S, TICK_S = 48, 180_000, 0.095, 0.5
STEP_CPU_S, ROUND_CPU_S, ANSWER_S = 1.3e-3, 25e-3, 5e-3


def night(seed, cores_a_run):
    random, standings, now_s, ended_s, runs = Random(seed), Standings(), 0.0, [], []
    for number in range(RUNS):
        job, scale = SimpleNamespace(id=number, batch="night", priority=0), random.uniform(0.9, 1.2)
        paces = [scale * random.choice(DRY if number % 4 else ICY) for _ in range(STEPS // 2000)]
        run = SimpleNamespace(step=0, paces=paces, window=Window(160, 10_000, 1.0, None))
        run.progress = Progress(standings, job, 0, now_s)
        run.window.tick(0, STEPS, TRIP_S, 1e-5)
        runs.append(run)

    def rounds_per_s(run, wait_s):
        return 1 / max(TRIP_S + wait_s, run.window.gap_s)

    while runs := [run for run in runs if run.step < STEPS]:
        low_s, wait_s, now_s = 0.0, 2.0, now_s + TICK_S
        for run in runs:
            run.pace = run.paces[run.step // 2000]
        for _ in range(12):
            middle_s = (low_s + wait_s) / 2
            cores = sum(rounds_per_s(run, middle_s) * (run.pace * STEP_CPU_S + ROUND_CPU_S) for run in runs)
            load = cores / (RUNS * cores_a_run)
            low_s, wait_s = (middle_s, wait_s) if middle_s * (1 - load) < ANSWER_S else (low_s, middle_s)
        for run in runs:
            run.step += round(run.pace * rounds_per_s(run, wait_s) * TICK_S)
            run.progress.tick(run.step, run.window.steps, now_s)
            urgency = run.progress.urgency(max(STEPS - run.step, 0), run.window.at_own_pace)
            run.window.give_way(TICK_S, urgency, wait_s > 0.025)
            ended_s += [now_s] * (run.step >= STEPS)
    return ended_s


def main():
    for cores_a_run in 0.3, 0.4, 0.5:
        nights = [night(seed, cores_a_run) for seed in range(3)]
        print(cores_a_run, *(f"{median(ends):.0f}/{max(ends):.0f}" for ends in nights), end="; ", flush=True)
    print("the median and the last run, in seconds")


if __name__ == "__main__":
    main()
