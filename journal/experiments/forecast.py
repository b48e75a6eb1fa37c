# Runs at commit 572dd92, where it is bench/forecast.py.
"""How good `convoy explain` is, before a batch and at points along it. Every result is checked.

python bench/forecast.py thermal --steps 180000
python bench/forecast.py night --runs 12 --steps 30000 --host-cores 1    # its hosts short of CPU
python bench/forecast.py demo --runs 12 --steps 30000 --seats 2          # a queue

It records the batch with forecast_trace.py, and prints what forecast_score.py makes of that.
"""

import argparse
import time
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
from convoy import Client
from convoy.examples.layout import Example
from convoy.examples.write import make
from night import pin_hosts
from support import Batch, Memory, machine, running

from forecast_score import report, summary
from forecast_trace import record

GAP_S = 0.5


@dataclass
class Licensed(Example):
    """A vehicle example whose packs have only so many seats."""

    seats: int = 1

    def fleet_text(self):
        return f"{super().fleet_text()}\n[suppliers.voltcell.policy.cells]\nseats = {self.seats}\n"


def report_before(runs, before):
    pairs = [(run.ended_at - run.started_at, before[run.name]) for run in runs]
    print("runs took", ", ".join(f"{took_s:.0f}" for took_s, _ in pairs), "s")
    bases = ", ".join({guess.basis for guess in before.values()})
    print(f"before ({bases}): {summary([guess.remaining_s / took_s - 1 for took_s, guess in pairs])}")
    if ranged := [guess.hoped_s <= took_s <= guess.feared_s for took_s, guess in pairs if guess.hoped_s]:
        print(f"  {sum(ranged)} of {len(ranged)} within the range")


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
    parser.add_argument("--trace", type=Path, help="keep the trace in this file")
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
        trace = options.trace or fleet.folder / "trace"
        runs = record(client, client.submit(fleet.scenarios, scouts=scouts).batch, trace, GAP_S)
        report_before(runs, before)
        report([trace])
        fleet.check(Batch(fleet.scenarios, msgspec.to_builtins(runs), 0.0, Memory()))
    print("every result equals the reference")


if __name__ == "__main__":
    main()
