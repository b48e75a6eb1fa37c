"""Measures the steps that brokers save each second when they are the limit, and how they bear it.

Each run is a ring of four cheap units from different suppliers, without scouts, so that nearly all the work
is passing messages. The brokers are confined to a few cores. The runs are then cancelled, and the saved rows
of some are checked.
"""

import os
import time
from collections import Counter
from random import Random

from bench.support import arguments, machine, running, wait_until_saving
from convoy.client.api import Client
from convoy.examples.layout import Connection, Example, Scenario, Supplier, Unit
from convoy.examples.write import make

RING = 4
STEPS = 20_000
CHECKED_RUNS = 8


def rings(runs: int, seed: int, suppliers: dict[str, Supplier], brokers: int = 3) -> Example:
    random, scenarios = Random(seed), []
    for _ in range(runs):
        owners = random.sample(sorted(suppliers), RING)
        units = {f"u{at}": Unit(owner, "lag2", {"x0": random.random()}) for at, owner in enumerate(owners)}
        connections = [Connection(f"u{at}.x", f"u{(at + 1) % RING}.u") for at in range(RING)]
        scenarios.append(Scenario("brokers: a ring of cheap units", units, connections))
    return Example("rings", suppliers, scenarios, STEPS, brokers)


def watch(client: Client, batch: str, spans: int, span_s: float) -> None:
    before: tuple[float, int] | None = None
    for _ in range(spans + 1):
        asked_s = time.monotonic()
        runs = client.status(batch)
        now_s, saved = time.monotonic(), sum(run.saved_step or 0 for run in runs)
        pace = f"{(saved - before[1]) / (now_s - before[0]):.0f} steps/s" if before else "first look"
        print(
            f"{pace}; {dict(Counter(run.state for run in runs))};"
            f" {sum(len(run.recoveries) for run in runs)} units rebuilt; status took {now_s - asked_s:.1f} s",
            flush=True,
        )
        before = now_s, saved
        time.sleep(span_s)


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--runs", type=int, default=800)
    parser.add_argument("--brokers", type=int, default=3)
    parser.add_argument("--cores", type=int, default=1, help="that all the brokers share")
    parser.add_argument("--spans", type=int, default=4)
    parser.add_argument("--span-s", type=float, default=10)
    parser.add_argument("--hosts", type=int, default=4, help="of each supplier")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    print(machine())
    night = make("night", 400, 1, options.seed).suppliers
    suppliers = {
        name: Supplier(options.hosts, supplier.round_trip_ms, cores=8) for name, supplier in night.items()
    }
    with (
        running(rings(options.runs, options.seed, suppliers, options.brokers)) as fleet,
        Client(fleet.profile) as client,
    ):
        fleet.pin("broker", sorted(os.sched_getaffinity(0))[-options.cores :])
        batch = client.submit(fleet.scenarios, scouts=False).batch
        watch(client, batch, options.spans, options.span_s)
        wait_until_saving(client, batch, checked := min(CHECKED_RUNS, options.runs))
        pairs = zip(client.cancel(batch), fleet.scenarios, strict=True)
        stepped = [(run, file) for run, file in pairs if (run.saved_step or 0) > 0]
        drawn = Random(options.seed).sample(stepped, checked)
        for run, scenario in drawn:
            fleet.check_saved(client, run, scenario)
    print(f"{len(drawn)} runs drawn at random equal the reference")
