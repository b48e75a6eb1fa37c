"""Times a batch on a cluster that is already there, such as one on separate machines, and checks it.

python -m bench deployed PROFILE DIR                 # DIR holds models/ and scenarios/
python -m bench deployed PROFILE DIR --no-check      # then, on each of N machines that have DIR and PROFILE:
python -m bench deployed PROFILE DIR --check BATCH --share I N

Where references take long, start those machines beside the batch: with `--check last --ahead` they compute
theirs first, and then wait for its end.

Times count from just before submitting. A pause is the time between two status answers in which a run that
has begun shows a new step, so it is only as exact as --poll-s and the answers' own time. Suppliers' CPU is
what their hosts report, and leaves out a host that is gone by the end. The benchmark uses the Convoy that
this Python imports, so it can time a release too.
"""

import argparse
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

import msgspec
import numpy as np

from bench.support import Fleet, arguments, cores, machine, scratch_folder
from convoy.client.api import Client, load_scenarios
from convoy.errors import Unavailable
from convoy.wire.messages.status import ENDED, HostStatus, RunStatus

PROGRESS_GAP_S = 15


class Pauses:
    """Each run's longest time without a newly saved step, from its first saved row on."""

    def __init__(self) -> None:
        self.longest_s: dict[str, float] = {}
        self.began_s: dict[str, float] = {}  # of that pause
        self._latest: dict[str, tuple[float, int]] = {}  # when each run last showed a new step, and which

    def note(self, now_s: float, runs: list[RunStatus]) -> None:
        for run in runs:
            since_s, step = self._latest.get(run.name, (now_s, -1))
            if 0 <= step < run.steps and now_s - since_s > self.longest_s.get(run.name, 0):
                self.longest_s[run.name], self.began_s[run.name] = now_s - since_s, since_s
            if run.saved_step is not None and run.saved_step > step:
                self._latest[run.name] = now_s, run.saved_step
            if run.state in ENDED:
                self._latest[run.name] = now_s, run.steps


def trace(options: argparse.Namespace, **facts: object) -> None:
    if options.trace:
        with options.trace.open("ab") as file:
            file.write(msgspec.json.encode({"at": time.time()} | facts) + b"\n")


def watch(client: Client, batch: str, began_s: float, options: argparse.Namespace) -> Pauses:
    """Follows the batch until it has ended, or has been cancelled for taking too long."""
    pauses, shown_s, shown_steps = Pauses(), 0.0, 0
    while True:
        time.sleep(options.poll_s)
        try:
            runs = list(client.status(batch, brief=True))
            hosts = client.hosts() if options.trace else []
        except Unavailable as error:
            print(f"no status: {error}")
            continue
        now_s = time.monotonic() - began_s
        pauses.note(now_s, runs)
        if options.trace:
            steps = [[-1 if n is None else n for n in (run.saved_step, run.computed_step)] for run in runs]
            trace(options, steps=steps, hosts=hosts)
        if all(run.state in ENDED for run in runs):
            return pauses
        if now_s - shown_s >= PROGRESS_GAP_S:
            steps, states = sum(run.saved_step or 0 for run in runs), Counter(run.state for run in runs)
            share, pace = steps / sum(run.steps for run in runs), (steps - shown_steps) / (now_s - shown_s)
            print(f"{now_s:5.0f} s: {share:6.1%} saved, {pace:,.0f} steps a second; {dict(states)}")
            shown_s, shown_steps = now_s, steps
        if now_s > options.most_s:
            client.cancel(batch)


def report_runs(runs: list[RunStatus], pauses: Pauses) -> None:
    submitted_at = min(run.submitted_at or 0 for run in runs)
    seconds = {run.name: (run.ended_at or 0) - submitted_at for run in runs}
    slowest = sorted(seconds, key=seconds.__getitem__, reverse=True)[:4]
    print(
        f"runs: median {median(seconds.values()):.1f} s; the slowest 1% took over",
        f"{np.quantile(list(seconds.values()), 0.99):.1f} s;",
        ", ".join(f"{name} {seconds[name]:.0f} s" for name in slowest),
    )
    if longest_s := pauses.longest_s:
        name = max(longest_s, key=longest_s.__getitem__)
        print(
            f"the longest pause: {longest_s[name]:.1f} s, of {name} from {pauses.began_s[name]:.0f} s;",
            f"the median run's is {median(longest_s.values()):.1f} s",
        )
    if loops := [loop for run in runs for loop in run.loops]:
        largest = [max(run.loops, key=lambda loop: len(loop.units)) for run in runs if run.loops]
        low, middle, high = np.quantile([loop.steps_per_round_trip for loop in largest], [0, 0.5, 1])
        print(
            f"scouts: {sum(loop.scout_bytes for loop in loops) / 1e9:.2f} GB; each run's largest loop made",
            f"{middle:.1f} steps a round trip ({low:.1f} to {high:.1f}), with",
            f"{median(loop.scout_steps_per_step for loop in largest):.1f} scout steps a step",
        )
    for reason, count in Counter(loop.scouts_off for loop in loops if loop.scouts_off).most_common(5):
        print(f"{count} loops ended with scouts off: {reason}")
    rebuilt_s = [each.seconds for run in runs for each in run.recoveries]
    caught_up = f", in {median(rebuilt_s):.1f} s (worst {max(rebuilt_s):.1f})" if rebuilt_s else ""
    print(f"{sum(len(run.moves) for run in runs)} units moved, {len(rebuilt_s)} rebuilt{caught_up}")


def report_hosts(before: list[HostStatus], after: list[HostStatus], batch_s: float) -> None:
    steps_s, scouts_s, cores = Counter[str](), Counter[str](), Counter[str]()
    earlier = {host.name: (host.step_cpu_s, host.scout_cpu_s) for host in before}
    for host in after:
        step_s, scout_s = earlier.get(host.name, (0, 0))
        steps_s[host.supplier] += max(host.step_cpu_s - step_s, 0)
        scouts_s[host.supplier] += max(host.scout_cpu_s - scout_s, 0)
        cores[host.supplier] += host.cores
    busy = Counter({name: (steps_s[name] + scouts_s[name]) / cores[name] / batch_s for name in +cores})
    print(
        f"suppliers' CPU: {steps_s.total():.0f} s in real steps, {scouts_s.total():.0f} s in scouts;",
        "busiest:",
        ", ".join(f"{name} {share:.0%}" for name, share in busy.most_common(4)),
    )


def time_batch(client: Client, fleet: Fleet, options: argparse.Namespace) -> list[RunStatus]:
    hosts = client.hosts()
    print(f"{len(fleet.scenarios)} runs, {sum(host.connected for host in hosts)} hosts; here {machine()}")
    began_s = time.monotonic()
    trace(options)
    scenarios = load_scenarios(fleet.scenarios, set=options.set)
    batch = client.submit(scenarios, scouts=not options.no_scouts, cold=True).batch
    accepted_s = time.monotonic() - began_s
    print(f"batch {batch} was accepted after {accepted_s:.1f} s")
    pauses = watch(client, batch, began_s, options)
    batch_s = time.monotonic() - began_s
    runs = list(client.status(batch))
    trace(options, runs=runs)
    report_runs(runs, pauses)
    report_hosts(hosts, client.hosts(), batch_s)
    print(f"the batch: {batch_s:.1f} s; {dict(Counter(run.state for run in runs))}")
    return runs


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("profile", type=Path)
    parser.add_argument("folder", type=Path, metavar="DIR")
    parser.add_argument("--no-scouts", action="store_true")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as in `submit`")
    parser.add_argument("--poll-s", type=float, default=0.5, help="between status requests")
    parser.add_argument("--most-s", type=float, default=float("inf"), help="then cancel the batch")
    parser.add_argument("--trace", type=Path, help="a new file for its progress and last status")
    parser.add_argument("--no-check", action="store_true", help="leave the check to --check")
    parser.add_argument("--check", metavar="BATCH", help="only check the results of this batch, or `last`")
    parser.add_argument(
        "--share", type=int, nargs=2, default=(0, 1), metavar=("I", "N"), help="check every N-th run from I"
    )
    parser.add_argument("--ahead", action="store_true", help="compute the references, then wait for the end")
    options = parser.parse_args()
    scenarios = sorted(options.folder.glob("scenarios/*.toml"))
    share = slice(options.share[0], None, options.share[1])
    with scratch_folder() as scratch:
        fleet = Fleet(options.folder, scenarios, deployed_profile=options.profile, overlays=options.set)
        if options.ahead:
            fleet.references = scratch
            with ThreadPoolExecutor(cores()) as pool:
                rows = sum(pool.map(lambda file: len(fleet.reference(file)), scenarios[share]))
            print(f"the references' {rows:,} rows are ready")
        with Client(options.profile) as client:
            runs = list(client.wait(options.check)) if options.check else time_batch(client, fleet, options)
        if not options.no_check:
            fleet.check(msgspec.to_builtins(runs[share]))
            print(f"{len(runs[share])} of {len(runs)} results checked, and equal to the reference")
