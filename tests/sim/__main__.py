"""Runs seeds of the log's simulator.

PYTHONPATH=tests python -m sim --seeds 100000
PYTHONPATH=tests python -m sim --seed 1234
"""

import argparse
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor

from sim.story import Story


def failure(seed):
    try:
        Story(seed).run()
    except Exception as error:
        return f"PYTHONPATH=tests python -m sim --seed {seed}  # {type(error).__name__}: {error}"
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, help="run this one seed, and print its faults")
    parser.add_argument("--seeds", type=int, default=1000, help="how many seeds to run")
    parser.add_argument("--first", type=int, default=0, help="the first of them")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    if options.seed is not None:
        Story(options.seed, trace=True).run()
        return 0
    began_s, failures = time.monotonic(), 0
    with ProcessPoolExecutor(options.jobs) as pool:
        for line in pool.map(failure, range(options.first, options.first + options.seeds), chunksize=10):
            if line:
                failures += 1
                print(line, flush=True)
    print(f"{options.seeds} seeds, {failures} failed, {time.monotonic() - began_s:.0f} s")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
