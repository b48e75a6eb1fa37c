"""Times how long runs stop saving when a host or a supplier's link fails. For brokers, see `takeover`.

python -m bench recovery night        # the supplier of every run is cut off
python -m bench recovery host         # a host dies at step 150,000 of 180,000; try --replay too
python -m bench recovery crowded      # the same for a host that holds 300 units
python -m bench recovery heavy        # the same for one that holds four 50 MB packs, with the vault on S3
python -m bench recovery snapshots    # no fault: what those packs' snapshots cost the link and the runs

A pause lasts from the fault until a status answer shows a step that was computed after it. Status is asked
for every 50 ms, so each figure is too long by up to that and one answer's time. Every result is checked.
The last two need seaweedfs: micromamba create -p .tools/seaweedfs -c conda-forge seaweedfs

The figures in the docs are from these, each with --no-scouts, and confined by `taskset`:
  on 8 cores    host;  host --replay;  heavy --runs 4 --together --round-trip-ms 150
  on 16 cores   crowded;  heavy;  snapshots;  snapshots --replay
"""

import argparse
import runpy
import socket
import sys
import tempfile
import threading
import time
import tomllib
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from statistics import median

import msgspec
import numpy as np
import tomli_w

from bench.support import Fleet, add_hold, arguments, machine, scratch_folder
from convoy.client.api import Client
from convoy.examples.layout import Example
from convoy.examples.write import make, save
from convoy.fleet.fleet import Fleet as Nodes
from convoy.wire.link.route import split_address
from convoy.wire.messages.status import RunStatus

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from support.gate import Gate

SUPPLIER = "voltcell"
HELD_INPUT = "pack.auxiliary_current"  # fed by the gate, as a unit that has ended is not rebuilt
HEAVY = ("heavy", "snapshots")
RUNS = {"host": 16, "crowded": 150, "heavy": 24, "snapshots": 24}
LINK_BYTES_S = 200e6 / 8
SPANS_S = (30, 10)
POLL_S = 0.05


@contextmanager
def s3_vault() -> Iterator[dict[str, object]]:
    """The tests' S3 server, as the keys of a supplier in fleet.toml."""
    helpers = runpy.run_path(str(Path(__file__).parents[1] / "tests" / "support" / "supplier.py"))
    with tempfile.TemporaryDirectory() as folder, helpers["seaweedfs"](Path(folder)) as s3:
        yield {"vault": f"s3://{helpers['BUCKET']}", "s3": msgspec.to_builtins(s3)}


class Tap:
    """Stands in front of the S3 server, and counts the bytes that are sent to it."""

    def __init__(self, endpoint: str) -> None:
        self._server = split_address(endpoint.removeprefix("http://"))
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.endpoint = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        self.sizes_bytes: list[int] = []
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        while True:
            host, server = self._listener.accept()[0], socket.create_connection(self._server)
            for ends in (host, server, self.sizes_bytes), (server, host, []):
                threading.Thread(target=self._carry, args=ends, daemon=True).start()

    @staticmethod
    def _carry(source: socket.socket, sink: socket.socket, sizes_bytes: list[int]) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                sizes_bytes.append(len(data))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


@contextmanager
def running(example: Example, held_at: int | None, *feeds: str) -> Iterator[tuple[Fleet, Gate | None]]:
    """The example's fleet. With `held_at`, also a gate that feeds these inputs and stops each run there."""
    for scenario in example.scenarios if held_at else ():
        scenario.connections = [each for each in scenario.connections if each.target not in feeds]
    with scratch_folder() as folder:
        fleet = Fleet(folder, save(example, folder))
        if gate := Gate(folder, held_at) if held_at else None:
            gate.join(fleet.scenarios, *feeds)
        with fleet.up():
            yield fleet, gate


class Night:
    def __init__(
        self, fleet: Fleet, client: Client, scouts: bool, crowded: bool, gate: Gate | None = None
    ) -> None:
        self.nodes, self._fleet, self._client, self._gate = Nodes(fleet.directory), fleet, client, gate
        self.spare_hosts = [node.name for node in self.nodes.status(SUPPLIER)[1:]] if crowded else []
        if self.spare_hosts:
            self.nodes.kill(*self.spare_hosts)
        self.batch = client.submit(fleet.scenarios, scouts=scouts).batch

    def runs(self) -> list[RunStatus]:
        """A failed run ends the benchmark, which would otherwise wait for it for ever."""
        runs = list(self._client.status(self.batch))
        for run in runs:
            if run.state == "failed":
                raise SystemExit(f"{run.name} failed: {run.error}")
        return runs

    def until(self, condition: Callable[[list[RunStatus]], bool]) -> list[RunStatus]:
        while not condition(runs := self.runs()):
            time.sleep(5 * POLL_S)
        return runs

    def release(self) -> None:
        """Lets the runs go on, if they are still held."""
        if self._gate:
            self._gate.release()
            self._gate = None

    def times_s(self, began_s: float, ids: set[str], reached: Callable[[RunStatus], bool]) -> list[float]:
        """When each of these runs was first seen to have reached something."""
        times: dict[str, float] = {}
        while len(times) < len(ids):
            for run in self.runs():
                if run.id in ids and run.id not in times and reached(run):
                    times[run.id] = time.monotonic() - began_s
            time.sleep(POLL_S)
        return list(times.values())

    def check(self) -> None:
        """Waits for the end, and compares every result with the reference."""
        runs = self.until(all_finished)
        ended_s = time.monotonic()
        self._fleet.check(msgspec.to_builtins(runs))
        check_s = time.monotonic() - ended_s
        batch_s = max(run.ended_at or 0 for run in runs) - min(run.submitted_at or 0 for run in runs)
        print(f"{len(runs)} runs took {batch_s:.0f} s, and equal the reference ({check_s:.0f} s)")


def show(what: str, seconds: list[float]) -> None:
    figures = seconds and f"median {median(seconds):.2f}, worst {max(seconds):.2f} s of {len(seconds)}"
    print(f"{what}: {figures or 'none'}", flush=True)


def cut_supplier(night: Night) -> None:
    runs = night.until(all_stepping)
    for outage_s in (6, 15):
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


def step_of_death(steps: int) -> int:
    return steps * 5 // 6


def kill_host(night: Night) -> None:
    runs = night.until(lambda runs: median(r.saved_step or 0 for r in runs) >= step_of_death(runs[0].steps))
    runs = [run for run in runs if run.state == "running"]
    units = Counter(u.host for run in runs for u in run.units.values() if u.model.startswith(SUPPLIER))
    host, count = units.most_common(1)[0]
    hit = [run for run in runs if any(unit.host == host for unit in run.units.values())]
    before = {run.id: run.saved_step or 0 for run in hit}
    lost = [[unit for unit in run.units.values() if unit.host == host] for run in hit]
    cost_us = max(unit.step_cost_s or 0 for units in lost for unit in units) * 1e6
    print(
        f"{count} units of up to {cost_us:.0f} us die at steps {min(before.values())}-{max(before.values())}"
    )
    show("expected", [max(unit.expected_recovery_s or 0 for unit in units) for units in lost])
    if night.spare_hosts:
        night.nodes.start(*night.spare_hosts)
        night.nodes.wait_ready(*night.spare_hosts)
    began_s = time.monotonic()
    night.nodes.kill(str(host))
    night.release()

    def saves(run: RunStatus) -> bool:
        # A group that was moving away as its host died is listed as a move.
        rebuilt = [each.to_step for each in run.recoveries + run.moves if each.to_step >= before[run.id]]
        left = all(unit.host != host for unit in run.units.values())
        return (left and (run.saved_step or 0) > max(rebuilt, default=run.steps)) or run.state == "finished"

    show("saving again", night.times_s(began_s, {run.id for run in hit}, saves))
    replayed = [each.to_step - each.from_step for run in night.runs() for each in run.recoveries]
    if not replayed:
        raise SystemExit("no unit had a step left when its host died; give more --steps")
    print(f"{len(replayed)} rebuilt, replaying {median(replayed):.0f} steps, at most {max(replayed)}")


def watch_link(tap: Tap, night: Night) -> None:
    """The supplier's uploads, to the vault and to the brokers, as shares of its link over each span."""
    samples = []
    while not all_finished(runs := night.runs()):
        samples.append((time.monotonic(), sum(tap.sizes_bytes), night.nodes.traffic()[SUPPLIER].sent_bytes))
        time.sleep(0.5)
    times_s, vault_bytes, all_bytes = np.array(samples).T
    for what, sent_bytes in ("the vault", vault_bytes), ("the brokers", all_bytes - vault_bytes):
        peaks = []
        for span_s in SPANS_S:
            most_bytes = (np.interp(times_s + span_s, times_s, sent_bytes) - sent_bytes).max()
            peaks.append(f"{most_bytes / span_s / LINK_BYTES_S:.1%} in {span_s} s")
        print(f"{sent_bytes[-1] / 1e6:.0f} MB to {what}, at most {' and '.join(peaks)}")
    print(f"{sum(len(run.moves) for run in runs)} units moved")
    show("a run", [(run.ended_at or 0) - (run.started_at or 0) for run in runs])


def all_stepping(runs: list[RunStatus]) -> bool:
    return all((run.saved_step or 0) > 50 for run in runs)


def all_finished(runs: list[RunStatus]) -> bool:
    return all(run.state == "finished" for run in runs)


def example_for(options: argparse.Namespace) -> Example:
    if options.fault == "night":
        return make("night", options.runs, options.steps or 8000, options.seed)
    heavy = options.fault in HEAVY
    example = make(options.example, options.runs or RUNS[options.fault], options.steps, options.seed)
    example.suppliers[SUPPLIER] = replace(example.suppliers[SUPPLIER], hosts=options.hosts)
    if options.round_trip_ms:
        for name in example.suppliers.keys() - {SUPPLIER}:
            example.suppliers[name] = replace(example.suppliers[name], round_trip_ms=options.round_trip_ms)
    if heavy:
        example.suppliers[SUPPLIER] = make("heavy", options.runs, 1, options.seed).suppliers[SUPPLIER]
        for scenario in example.scenarios:
            scenario.units["pack"].model = "cells_heavy"
    return example


def main() -> None:
    parser = arguments(__doc__)
    faults = {"night": [cut_supplier], "snapshots": []}
    faults |= {name: [kill_host] for name in ("host", "crowded", "heavy")}
    parser.add_argument("fault", choices=faults)
    parser.add_argument("--example", default="delayed", help="where a host dies; this one is the quickest")
    parser.add_argument("--runs", type=int)
    parser.add_argument("--steps", type=int)
    parser.add_argument("--hosts", type=int, default=5, help="of the supplier whose host dies")
    parser.add_argument("--round-trip-ms", type=float, help="of the other suppliers, to set the runs' pace")
    parser.add_argument("--together", action="store_true", help="start all on one host, as `crowded` does")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-scouts", action="store_true")
    parser.add_argument("--replay", action="store_true", help="switch exact_state off")
    add_hold(parser)
    options = parser.parse_args()
    if options.hold and kill_host not in faults[options.fault]:
        parser.error("--hold is for the death of a host")
    print(machine())
    example = example_for(options)
    description = tomllib.loads(example.fleet_text())
    example.fleet_text = lambda: tomli_w.dumps(description)
    for supplier in description["suppliers"].values():
        supplier["exact_state"] = not options.replay
    with ExitStack() as stack:
        if options.fault in HEAVY:
            description["suppliers"][SUPPLIER] |= stack.enter_context(s3_vault())
        if options.fault == "snapshots":
            s3 = description["suppliers"][SUPPLIER]["s3"]
            tap = Tap(s3["endpoint"])
            s3["endpoint"], faults["snapshots"] = tap.endpoint, [partial(watch_link, tap)]
        held_at = step_of_death(example.steps) if options.hold else None
        fleet, gate = stack.enter_context(running(example, held_at, HELD_INPUT))
        client = stack.enter_context(Client(fleet.profile))
        is_crowded = options.together or options.fault == "crowded"
        night = Night(fleet, client, not options.no_scouts, is_crowded, gate)
        for fault in faults[options.fault]:
            fault(night)
        night.check()
