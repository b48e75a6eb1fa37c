"""Overloads a supplier's two one-core hosts, with no fault, and shows for how long runs then save nothing.

The runs are those of `heir`, in two batches: a fifth of them are plain, and then the rest have scouts.
It needs at least four cores.
"""

import os
import time
from collections import defaultdict
from itertools import pairwise
from statistics import median

from bench.heir import HEIR, VICTIM, cancel_and_check, example, pin
from bench.support import arguments, machine, running
from convoy.client.api import Client

POLL_S = 0.4


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--runs", type=int, default=400)
    parser.add_argument("--costly", type=int, default=130, help="of the runs")
    parser.add_argument("--substeps", type=int, default=2500, help="of a costly pack")
    parser.add_argument("--seconds", type=float, default=50)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-scouts", action="store_true")
    parser.set_defaults(replay=False)
    options = parser.parse_args()
    print(machine())
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[2:] or cores)
    made = example(options, {})
    with running(made) as fleet, Client(fleet.profile) as client:
        pin(fleet, VICTIM, cores[0])
        pin(fleet, HEIR, cores[1])
        plain = fleet.scenarios[::5]
        scouted = [file for file in fleet.scenarios if file not in plain]
        batches = [
            client.submit(plain, scouts=False).batch,
            client.submit(scouted, scouts=not options.no_scouts).batch,
        ]
        first_seen_s: dict[str, dict[int, float]] = defaultdict(dict)  # by run, then saved step
        began_s = time.monotonic()
        while (now_s := time.monotonic() - began_s) < options.seconds:
            for run in client.status(*batches):
                if run.state == "running" and run.saved_step is not None:
                    first_seen_s[run.name].setdefault(run.saved_step, now_s)
            time.sleep(POLL_S)
        kinds = defaultdict(list)
        for file, scenario in zip(fleet.scenarios, made.scenarios, strict=True):
            costly = scenario.units["pack"].parameters["substeps"] > options.substeps / 2
            seen_s = first_seen_s[file.stem]
            times_s = [*(at_s for step, at_s in seen_s.items() if step >= 0), now_s]
            gap_s = max((b - a for a, b in pairwise(times_s)), default=0.0)
            kind = f"{'costly' if costly else 'cheap'}, {'plain' if file in plain else 'second batch'}"
            kinds[kind].append((times_s[0], gap_s, max(seen_s, default=0)))
        for kind, runs in sorted(kinds.items()):
            starts_s, gaps_s, steps = zip(*runs, strict=True)
            print(
                f"{len(runs)} {kind}: {median(steps):.0f} steps; row 0 within {max(starts_s):.1f} s;",
                "longest pause after it:",
                f"median {median(gaps_s):.1f} s, worst {max(gaps_s):.1f} s,",
                f"over 5 s in {sum(gap_s > 5 for gap_s in gaps_s)}",
            )
        os.sched_setaffinity(0, cores)
        cancel_and_check(fleet, client, made, batches)
