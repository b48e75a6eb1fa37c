"""A real fleet under load and faults, recorded for the checker."""

import contextlib
import threading
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from random import Random

import tomli_w

from convoy.checker import machines
from convoy.checker.outages import SETTLE_S
from convoy.examples.catalogue import START_S
from convoy.examples.write import make, save
from convoy.fleet.chaos_clients import Customers, Workload, require_empty
from convoy.fleet.chaos_faults import KINDS, SITE_KINDS, Faults
from convoy.fleet.chaos_mixing import mix
from convoy.fleet.chaos_watch import LOOK_S
from convoy.fleet.fleet import Fleet
from convoy.fmi.runner import continuity

RECORD_FOLDER = "record"
_COSTLY_SUBSTEPS = 8000  # cheap models are quicker to replay, and never get a snapshot
_BYSTANDER_STEPS = 1500  # half a minute without scouts
_LONG_EVERY_S = 20.0  # of short faults, between long ones
_BETWEEN_SITES_MS = 10
_COUPLING = "[coupling]\nwithin = 1e-5\nwithin_change = 0.1\nspan_steps = 256\n"
_RECOVERY_TARGET_S = 0.1  # so that even these short runs take snapshots


@dataclass(frozen=True)
class Options:
    """The fleet, load and faults of one chaos run."""

    example: str = "demo"
    runs: int = 4  # different scenarios
    steps: int = 2000
    seed: int = 1
    brokers: int = 3
    replicas: int = 3
    witness: bool = True
    open_runs: int = 6  # customers submit while fewer are under way
    seats: int | None = None  # of each model
    cancels: bool = True  # and deletes
    scoutless: float = 0.15
    sites: int = 1
    mixed: bool = False  # scenarios get units' own steps, same-step connections, means and events
    coupled: bool = False  # within a band, in short spans
    images: bool = True  # the examples' models are pure. Without images, second copies use their saved states


def run(folder: Path, options: Options, seconds: float, mean_gap_s: float) -> Path:
    """Random faults for that long. Returns the record's folder."""
    with stage(folder, options) as faults, ThreadPoolExecutor(64) as pool:
        dice, started_s = Random(options.seed), time.monotonic()
        kinds = KINDS | (SITE_KINDS if options.sites > 1 else {})
        under_way: list[Future[None]] = []
        try:
            at_s = 2.0
            while at_s < seconds:
                time.sleep(max(started_s + at_s - time.monotonic(), 0.0))
                (kind,) = dice.choices(list(kinds), list(kinds.values()))
                if (
                    dice.random() < mean_gap_s / _LONG_EVERY_S
                ):  # alone, so the checker can say what must stall
                    lasts_s = gap_s = SETTLE_S + dice.uniform(6.0, 10.0)
                else:
                    lasts_s, gap_s = dice.uniform(0.0, 2.5) ** 2, dice.expovariate(1 / mean_gap_s)
                under_way.append(pool.submit(kind, faults, Random(dice.random()), lasts_s))
                at_s += gap_s
            for fault in under_way:
                fault.result()
        finally:
            faults.stopping.set()
    return folder / RECORD_FOLDER


@contextlib.contextmanager
def stage(folder: Path, options: Options) -> Iterator[Faults]:
    """A fleet under load. After the block its runs are waited for, it is stopped, and its record is whole."""
    require_empty(folder)
    files = _write_example(folder, options)
    secrets = machines.Secrets(folder / "models")
    with Fleet.up(folder / "fleet.toml", folder / "fleet") as fleet:
        workload = Workload(options.seed, options.open_runs, options.scoutless)
        customers = Customers(folder / RECORD_FOLDER, fleet.profile, files, folder / "models", workload)
        slow = [path for path in folder.glob("models/*/*.fmu") if path.stem in START_S]
        start_s = {f"{path.parent.name}/{path.stem}": START_S[path.stem] for path in slow}
        all_pure = options.images and continuity.can_trap_cpuid()
        customers.describe(
            options.replicas,
            all_faults_recorded=True,
            seats=options.seats,
            start_s=start_s,
            all_pure=all_pure,
        )
        faults, over = Faults(fleet, customers, options.replicas), threading.Event()

        def hosts_pids() -> list[int]:
            return [pid for node in fleet.status(*faults.hosts) for pid in node.pids]

        def keep_watch() -> None:
            while not over.wait(LOOK_S):
                faults.restart_the_dead()
                secrets.add_snapshots(fleet.folder / "vaults")
                customers.writer.add(machines.listening(hosts_pids))

        with ThreadPoolExecutor(1) as pool:
            watch = pool.submit(keep_watch)
            try:
                with customers.at_work(options.cancels):
                    yield faults
            finally:
                over.set()
        watch.result()
    nodes = fleet.status()
    customers.writer.add(machines.logged_bugs(Path(node.log) for node in nodes))
    disks = [Path(node.data) for node in nodes if node.role == "broker"]
    customers.writer.add(secrets.search([*disks, *(fleet.folder / "backups").glob("broker-*")]))
    customers.writer.add(secrets.snapshots())
    customers.writer.finish()


def _write_example(folder: Path, options: Options) -> list[Path]:
    """With one more scenario on suppliers of its own, which must go on when the others stall."""
    example = make(options.example, options.runs, options.steps, options.seed)
    if motor := example.scenarios[0].units.get("motor"):
        motor.parameters["substeps"] = _COSTLY_SUBSTEPS
    if options.example != "exact":
        bystander = make("exact", 1, options.steps, options.seed)
        example.suppliers = example.suppliers | bystander.suppliers
        example.scenarios += bystander.scenarios
    files = save(example, folder)
    if options.example != "exact":
        files[-1].write_text(example.scenarios[-1].text(min(options.steps, _BYSTANDER_STEPS)))
    for file in files[: options.runs] if options.mixed else ():
        mix(file, folder / "models", Random(f"{options.seed}/{file.name}"))
    for file in files[: options.runs] if options.coupled else ():
        file.write_text(f"{file.read_text()}\n{_COUPLING}")
    fleet = tomllib.loads(example.fleet_text())
    fleet["brokers"] = {"count": options.brokers, "replicas": options.replicas, "witness": options.witness}
    fleet["brokers"] |= {"sites": options.sites, "round_trip_ms": _BETWEEN_SITES_MS}
    for supplier in fleet["suppliers"].values():
        supplier |= {"hosts": max(supplier["hosts"], 2), "recovery_target_s": _RECOVERY_TARGET_S}
        if options.seats:
            supplier["defaults"] = {"seats": options.seats}
        if not options.images:
            supplier.setdefault("defaults", {})["images"] = False
    (folder / "fleet.toml").write_text(tomli_w.dumps(fleet))
    return files
