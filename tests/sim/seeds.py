"""Runs a simulator's seeds on all cores, and prints a command that repeats each one that fails."""

import argparse
import gc
import logging
import os
import time
import warnings
from concurrent.futures import ProcessPoolExecutor
from functools import partial


def failure(story, seed):
    gc.disable()  # a collection would finalise dead brokers' coroutines in the middle of other code
    try:
        story(seed).run()
    except Exception as error:
        package = story.__module__.rpartition(".")[0]
        return f"PYTHONPATH=tests python -m {package} --seed {seed}  # {type(error).__name__}: {error}"
    finally:
        gc.collect(0)
        gc.enable()
    return None


def main(story):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, help="run this one seed, and print its faults")
    parser.add_argument("--seeds", type=int, default=1000, help="how many seeds to run")
    parser.add_argument("--first", type=int, default=0, help="the first of them")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    warnings.filterwarnings("ignore", "coroutine .* was never awaited")  # a killed broker drops them
    logging.disable(logging.WARNING if options.seed is not None else logging.ERROR)
    if options.seed is not None:
        story(options.seed, trace=True).run()
        return 0
    began_s, failures = time.monotonic(), 0
    seeds = range(options.first, options.first + options.seeds)
    with ProcessPoolExecutor(options.jobs) as pool:
        for line in pool.map(partial(failure, story), seeds, chunksize=5):
            if line:
                failures += 1
                print(line, flush=True)
    print(f"{options.seeds} seeds, {failures} failed, {time.monotonic() - began_s:.0f} s")
    return 1 if failures else 0
