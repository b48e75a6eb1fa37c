"""Times how long runs stop saving when a broker, a host or a supplier's link fails under load.

python bench/recovery.py brokers      # the night's load; each broker is killed in turn
python bench/recovery.py supplier     # the supplier that is in every run is cut off, then healed
python bench/recovery.py host         # a host dies at step 150,000 of 180,000
python bench/recovery.py host --replay --runs 75
python bench/recovery.py heavy        # the same with four 50 MB packs on the host

A pause lasts from the fault until a status answer shows a step that was computed after it. Status is asked
for without a break, so each figure is too long by up to one answer's time. Every result is checked.
"""

import argparse
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from statistics import median

import msgspec
from support import Batch, Fleet, Memory, machine, running

from convoy.client.api import Client
from convoy.examples.layout import Example
from convoy.examples.write import make
from convoy.fleet.fleet import Fleet as Nodes
from convoy.wire.status import RunStatus

SUPPLIER = "voltcell"


class Night:
    def __init__(self, fleet: Fleet, client: Client) -> None:
        self.nodes, self._client = Nodes(fleet.directory), client
        self.batch = client.submit(fleet.scenarios).batch

    def runs(self) -> list[RunStatus]:
        return list(self._client.status(self.batch))

    def until(self, condition: Callable[[list[RunStatus]], bool]) -> list[RunStatus]:
        while not condition(runs := self.runs()):
            time.sleep(0.05)
        return runs

    def times_s(self, began_s: float, ids: set[str], reached: Callable[[RunStatus], bool]) -> list[float]:
        """When each of these runs was first seen to have reached something."""
        times: dict[str, float] = {}
        while len(times) < len(ids):
            for run in self.runs():
                if run.id in ids and run.id not in times and reached(run):
                    times[run.id] = time.monotonic() - began_s
        return list(times.values())


def show(what: str, seconds: list[float]) -> None:
    print(
        f"{what}: median {median(seconds):.2f} s, worst {max(seconds):.2f} s, over {len(seconds)} runs",
        flush=True,
    )


def kill_brokers(night: Night) -> None:
    night.until(lambda runs: all((run.saved_step or 0) > 50 for run in runs))
    pauses = []
    for broker, fault, cure in (
        ("broker-1", "kill", "start"),
        ("broker-2", "cut", "heal"),
        ("broker-3", "pause", "resume"),
    ):
        led = {run.id for run in night.runs() if run.master == broker and run.state == "running"}
        began_s = time.monotonic()
        getattr(night.nodes, fault)(broker)
        adopted: dict[str, int] = {}

        def saves(run: RunStatus, broker: str = broker, adopted: dict[str, int] = adopted) -> bool:
            if run.master in (broker, None) or run.saved_step is None:
                return False
            return run.saved_step > adopted.setdefault(run.id, run.saved_step) or run.state == "finished"

        pauses += (seconds := night.times_s(began_s, led, saves))
        show(f"{fault} {broker}, until its runs save again", seconds)
        getattr(night.nodes, cure)(broker)
        time.sleep(10)
    show("all three", pauses)


def cut_supplier(night: Night) -> None:
    runs = night.until(lambda runs: all((run.saved_step or 0) > 50 for run in runs))
    for outage_s in (6, 20):
        ids = {run.id for run in runs if run.state == "running"}
        began_s = time.monotonic()
        night.nodes.cut(SUPPLIER)
        show(
            "cut, until stalled",
            night.times_s(began_s, ids, lambda run: SUPPLIER in run.waiting_for or run.state == "finished"),
        )
        time.sleep(max(outage_s - (time.monotonic() - began_s), 0))
        saved = {run.id: run.saved_step or 0 for run in night.runs()}
        began_s = time.monotonic()
        night.nodes.heal(SUPPLIER)
        moved = night.times_s(
            began_s,
            ids,
            lambda run, saved=saved: (run.saved_step or 0) > saved[run.id] or run.state == "finished",
        )
        show(f"healed after {outage_s} s, until saving", moved)
        time.sleep(5)
        runs = night.runs()
    print(f"{sum(len(run.recoveries) for run in runs)} units were rebuilt")


def kill_host(night: Night) -> None:
    runs = night.until(lambda runs: median(run.saved_step or 0 for run in runs) >= runs[0].steps * 5 // 6)
    runs = [run for run in runs if run.state == "running"]
    units = Counter(u.host for run in runs for u in run.units.values() if u.model.startswith(SUPPLIER))
    host, count = units.most_common(1)[0]
    hit = [run for run in runs if any(unit.host == host for unit in run.units.values())]
    print(
        f"{host} holds {count} units, at steps {min(r.saved_step or 0 for r in hit)} to {max(r.saved_step or 0 for r in hit)}"
    )
    print(
        f"status expects up to {max(u.expected_recovery_s or 0 for r in hit for u in r.units.values() if u.host == host):.1f} s each"
    )
    began_s = time.monotonic()
    night.nodes.kill(str(host))

    def saves(run: RunStatus) -> bool:
        caught_up = run.recoveries and (run.saved_step or 0) > max(each.to_step for each in run.recoveries)
        return bool(caught_up) or run.state == "finished"

    show("until they save new steps", night.times_s(began_s, {run.id for run in hit}, saves))
    replayed = [each.to_step - each.from_step for run in night.runs() for each in run.recoveries]
    print(f"steps replayed: median {median(replayed):.0f}, most {max(replayed)}")


def example_for(options: argparse.Namespace) -> Example:
    if options.fault in ("brokers", "supplier"):
        return make("night", options.runs, options.steps or 4000, options.seed)
    # Declared delays get runs to step 150,000 in a minute, which changes nothing in what a recovery does.
    example = make(
        "delayed", options.runs or (24 if options.fault == "heavy" else 16), options.steps, options.seed
    )
    example.suppliers[SUPPLIER] = replace(example.suppliers[SUPPLIER], hosts=options.hosts)
    if options.fault == "heavy":
        example.suppliers[SUPPLIER] = make("heavy", options.runs, 1, options.seed).suppliers[SUPPLIER]
        for scenario in example.scenarios:
            scenario.units["pack"].model = "cells_heavy"
    return example


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    faults = {"brokers": kill_brokers, "supplier": cut_supplier, "host": kill_host, "heavy": kill_host}
    parser.add_argument("fault", choices=faults)
    parser.add_argument("--runs", type=int)
    parser.add_argument("--steps", type=int)
    parser.add_argument("--hosts", type=int, default=5, help="of the supplier whose host dies")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--replay", action="store_true", help="switch exact_state off")
    options = parser.parse_args()
    print(machine())
    example = example_for(options)
    if options.replay:
        text = example.fleet_text().replace("exact_state = true", "exact_state = false")
        example.fleet_text = lambda: text
    with running(example) as fleet, Client(fleet.directory / "profile.toml") as client:
        night = Night(fleet, client)
        faults[options.fault](night)
        runs = night.until(lambda runs: all(run.state in ("finished", "failed") for run in runs))
        fleet.check(Batch(fleet.scenarios, msgspec.to_builtins(runs), 0.0, Memory()))
    print("every result equals the reference")


if __name__ == "__main__":
    main()
