"""How good `convoy explain` is, before a batch and at points along it. Every result is checked.

python bench/forecast.py thermal --steps 180000
python bench/forecast.py night --runs 12 --steps 30000 --host-cores 1    # its hosts short of CPU
python bench/forecast.py demo --runs 12 --steps 30000 --seats 2          # a queue

Prints the error in the time from start to finish: of every run, and of the batch. Beside `explain` stand
plainer ways, kept for comparison. See journal/forecast.md.
"""

import argparse
import statistics
import time
from collections import defaultdict
from dataclasses import dataclass, replace

import msgspec
from night import pin_hosts
from support import Batch, Memory, machine, running

from convoy import Client
from convoy.client.overview import overview
from convoy.examples.layout import Example
from convoy.examples.write import make

SHARES = (0.02, 0.1, 0.5)
BATCH = "the batch"


@dataclass
class Licensed(Example):
    """A vehicle example whose packs have only so many seats."""

    seats: int = 1

    def fleet_text(self):
        return f"{super().fleet_text()}\n[suppliers.voltcell.policy.cells]\nseats = {self.seats}\n"


def run_ways(client, run):
    """The time that a run still needs, by each way."""
    left = run.steps - run.saved_step
    return {
        "explain": client.explain(run.id).remaining_s,
        "as if no run ended": left / (run.expected_steps_per_s or run.steps_per_s),
        "latest pace": left / run.steps_per_s,
        "mean pace": left * (time.time() - run.started_at) / run.saved_step,
    }


def batch_ways(client, runs, whole):
    elapsed_s = time.time() - min(run.started_at for run in runs if run.started_at)
    return {
        "explain": client.explain(runs[0].batch).remaining_s,
        "status": whole.remaining_s,
        "throughput": elapsed_s * (1 / whole.done - 1),
    }


def watch(client, batch):
    """The runs at their end, and the finish times that were forecast: by share, subject and way."""
    finishes = defaultdict(dict)

    def note(share, subject, ways, *arguments):
        if subject not in finishes[share]:
            found = ways(client, *arguments)
            finishes[share][subject] = {way: time.time() + s for way, s in found.items() if s is not None}

    for runs in client.watch(batch):
        whole = overview(runs)
        for share in SHARES:
            if len(runs) > 1 and whole.done >= share:
                note(share, BATCH, batch_ways, runs, whole)
            for run in runs:
                if run.state == "running" and run.saved_step >= share * run.steps and run.steps_per_s:
                    note(share, run.id, run_ways, run)
    return runs, finishes


def summary(errors):
    within = sum(abs(error) <= 0.25 for error in errors)
    return (
        f"median {statistics.median(map(abs, errors)):.0%}, worst {max(errors, key=abs):+.0%},"
        f" {within} of {len(errors)} within 25%"
    )


def report_before(runs, before):
    pairs = [(run.ended_at - run.started_at, before[run.name]) for run in runs]
    print("runs took", ", ".join(f"{took_s:.0f}" for took_s, _ in pairs), "s")
    bases = ", ".join({guess.basis for guess in before.values()})
    print(f"before ({bases}): {summary([guess.remaining_s / took_s - 1 for took_s, guess in pairs])}")
    if ranged := [guess.hoped_s <= took_s <= guess.feared_s for took_s, guess in pairs if guess.hoped_s]:
        print(f"  {sum(ranged)} of {len(ranged)} within the range")


def report_live(runs, finishes):
    spans = {run.id: (run.started_at, run.ended_at) for run in runs}
    spans[BATCH] = min(run.started_at for run in runs), max(run.ended_at for run in runs)
    print(f"the batch took {spans[BATCH][1] - spans[BATCH][0]:.0f} s")
    for share, subjects in sorted(finishes.items()):
        errors = defaultdict(lambda: defaultdict(list))
        for subject, (start, end) in spans.items():
            for way, finish in subjects.get(subject, {}).items():
                errors[subject == BATCH][way].append((finish - end) / (end - start))
        print(f"at {share:.0%}:")
        for way, found in errors[False].items():
            print(f"  runs, {way}: {summary(found)}")
        print("  each run, explain:", " ".join(f"{error:+.0%}" for error in errors[False]["explain"]))
        for way, (error,) in errors[True].items():
            print(f"  {BATCH}, {way}: {error:+.0%}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("example", nargs="?", default="demo")
    parser.add_argument("--runs", type=int)
    parser.add_argument("--steps", type=int, default=10_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--round-trip-ms", type=int, help="to every supplier")
    parser.add_argument("--host-cores", type=int, help="pin all the hosts to so many cores")
    parser.add_argument("--seats", type=int, help="of the vehicles' usual pack")
    parser.add_argument("--no-scouts", action="store_true")
    options = parser.parse_args()
    scouts = not options.no_scouts
    example = make(options.example, options.runs, options.steps, options.seed)
    if options.round_trip_ms:
        for name, supplier in example.suppliers.items():
            example.suppliers[name] = replace(supplier, round_trip_ms=options.round_trip_ms)
    if options.seats:
        example = Licensed(**vars(example), seats=options.seats)
    print(machine())
    with running(example) as fleet, Client(fleet.profile) as client:
        if options.host_cores:
            pin_hosts(fleet, options.host_cores)
        time.sleep(2)  # for the round trips to be measured
        before = {run.name: run for run in client.forecast(fleet.scenarios, scouts=scouts).runs}
        runs, finishes = watch(client, client.submit(fleet.scenarios, scouts=scouts).batch)
        report_before(runs, before)
        report_live(runs, finishes)
        fleet.check(Batch(fleet.scenarios, msgspec.to_builtins(runs), 0.0, Memory()))
    print("every result equals the reference")


if __name__ == "__main__":
    main()
