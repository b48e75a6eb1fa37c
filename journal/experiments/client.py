# Runs at commit 572dd92, where it is bench/client.py.
"""How long an engineer's commands and API calls take, on a small night and on a full-size one.

    python bench/client.py [small] [night] [status] [rows] [faults] [--full-runs N] [--shared]

small   The demo's six vehicles, in the same way as the night.
night   The 400 vehicles of the night, while they run, and once they are cancelled a few thousand rows in.
        Every saved row is then compared with the reference.
status  Only the `status` lines of that, and the rows of a few runs.
rows    Finished runs of 180,000 steps and 30 signals: one vehicle, and a batch of open loops.
faults  `status` with one of three brokers paused, cut off or dead.

Each line has the median and the worst seconds of a command, from start to exit, and its peak memory; then the
median seconds of the same API call on an open client. An engineer has a machine of their own, and so have
brokers. So on the night the client gets four cores to itself, and the brokers another four, unless --shared.
"""

import argparse
import copy
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

import psutil
from convoy.examples.layout import FULL_STEPS, STEP_S, Unit
from convoy.examples.write import make
from convoy.fleet.fleet import Fleet
from stopwatch import Stopwatch, median_s
from support import machine, running

PARTS = ("small", "night", "rows", "faults")
SETTLE_S = 20
CORES = sorted(os.sched_getaffinity(0))
OWN_CORES = 4
SAMPLED_RUNS = 8


def live_status(watch, settle_s):
    client = watch.client
    watch.time("submit", ["submit", watch.folder / "scenarios"], repeats=1)
    batch = client.batches()[-1].id
    time.sleep(settle_s)
    runs, busy_percent = client.status(batch), psutil.cpu_percent(0.5)
    pace = sum(run.steps_per_s or 0 for run in runs)
    print(
        f"{sum(run.state == 'running' for run in runs)} running, {pace:,.0f} steps/s, CPU {busy_percent:.0f}%"
    )
    watch.statuses(batch)
    return batch


def check(client, fleet, batch, count):
    """Compares every saved row of so many runs with the reference, which runs only as far as each got."""
    saved = {run.name: run for run in client.status(batch) if run.saved_step > 0}
    files = [file for file in fleet.scenarios if file.stem in saved]
    if not files:
        raise SystemExit("no run has saved a step")
    files = Random().sample(files, min(count, len(files)))

    (folder := fleet.folder / "cut").mkdir()

    def check_one(file):
        os.sched_setaffinity(0, CORES)  # this thread, and what it starts
        run, cut = saved[file.stem], folder / file.name
        stop = f"stop = {round(run.saved_step * STEP_S, 6)}"
        cut.write_text(re.sub(r"(?m)^stop = .*", stop, file.read_text(), count=1))
        fleet.check_saved(client, run, cut)

    with ThreadPoolExecutor(len(CORES)) as pool:
        list(pool.map(check_one, files))
    print(f"the saved rows of {len(files)} runs equal the reference")


def night(watch, fleet, settle_s):
    client, files, out = watch.client, watch.folder / "scenarios", watch.folder / "out"
    watch.time("--help", ["--help"])
    watch.time("models", ["models"], client.models)
    watch.time("check", ["check", files], lambda: client.check(files))
    watch.time("explain files", ["explain", files], lambda: client.forecast(files))
    batch = live_status(watch, settle_s)
    watch.time("hosts", ["hosts"], client.hosts)
    watch.time("batches", ["batches"], client.batches)
    watch.time("explain last", ["explain", "last"], lambda: client.explain("last"))
    watch.time("cancel", ["cancel", batch], repeats=1)
    print(f"{sum(run.saved_step + 1 for run in client.status(batch)):,} rows saved")
    watch.time("status, ended", ["status"], lambda: client.status(brief=True), repeats=7)
    watch.time(
        "results", ["results", batch, "-o", out, "--partial"], lambda: client.export(batch, out, partial=True)
    )
    watch.time("compare", ["compare", batch, batch], lambda: client.compare(batch, batch))
    watch.time("rerun", ["rerun", batch], repeats=1)
    client.cancel(client.batches()[-1].id)
    check(client, fleet, batch, len(fleet.scenarios))
    watch.time("delete", ["delete", batch], repeats=1)


def rows(watch, fleet, example, full_runs):
    client = watch.client
    scenario = copy.deepcopy(example.scenarios[3])  # 26 signals, and each route has two
    scenario.units |= {name: Unit("pilotlab", "route") for name in ("route2", "route3")}
    (path := fleet.folder / "full.toml").write_text(scenario.text(FULL_STEPS))
    fleet.check(batch := fleet.submit([path]))
    run = batch.runs[0]["id"]
    for suffix in ("parquet", "csv", "mf4"):
        out = fleet.folder / f"full.{suffix}"
        watch.time(
            f"results RUN, {suffix}", ["results", run, "-o", out], lambda out=out: client.export(run, out), 5
        )
        print(f"  {out.stat().st_size / 1e6:.0f} MB")
    print(f"{'dataframe':22} | {median_s(client.result(run).dataframe, 5):.3f}")
    watch.time("compare RUN", ["compare", run, run], lambda: client.compare(run, run))
    units = "".join(f'route{index} = {{ model = "pilotlab/route" }}\n' for index in range(15))
    path.write_text(f"step = 0.01\nstop = {FULL_STEPS // 100}\n[units]\n{units}")
    before, after = (client.wait(client.submit([path] * full_runs))[0].batch for _ in range(2))
    watch.time(f"results, {full_runs} runs", ["results", after, "-o", "all"], repeats=1)
    watch.time(f"compare, {full_runs} runs", ["compare", before, after, "--exit-code"], repeats=1)


def faults(watch, fleet):
    """A command starts with a broker at random, so the worst of many shows what the faulty one costs."""
    nodes = Fleet(fleet.directory)
    run = watch.client.wait(watch.client.submit(fleet.scenarios[0]))[0].id
    for fault, repair in (("pause", "resume"), ("cut", "heal"), ("kill", "start")):
        getattr(nodes, fault)("broker-1")
        time.sleep(3)
        watch.time(f"status, {fault}", ["status", run], repeats=12)
        getattr(nodes, repair)("broker-1")
        nodes.wait_ready("broker-1")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("parts", nargs="*", metavar="PART")
    parser.add_argument("--full-runs", type=int, default=40)
    parser.add_argument("--shared", action="store_true", help="the night's brokers share the hosts' cores")
    options = parser.parse_args()
    if unknown := set(options.parts) - {*PARTS, "status"}:
        parser.error(f"no such part: {', '.join(unknown)}")
    print(machine())
    for part in options.parts or PARTS:
        print(f"# {part}")
        example = (
            make("night")
            if part in ("night", "status")
            else make("demo", steps=FULL_STEPS if part == "small" else 20)
        )
        apart = part in ("night", "status") and len(CORES) > 2 * OWN_CORES
        os.sched_setaffinity(0, CORES[: -OWN_CORES * (1 if options.shared else 2)] if apart else CORES)
        with running(example) as fleet:
            if apart and not options.shared:
                fleet.pin("broker", CORES[-2 * OWN_CORES : -OWN_CORES])
            os.sched_setaffinity(0, CORES[-OWN_CORES:] if apart else CORES)
            watch = Stopwatch(fleet.profile, fleet.folder)
            watch.command("explain", fleet.scenarios[0])
            with watch.client:
                if part == "rows":
                    rows(watch, fleet, example, options.full_runs)
                elif part == "status":
                    batch = live_status(watch, SETTLE_S)
                    watch.client.cancel(batch)
                    check(watch.client, fleet, batch, SAMPLED_RUNS)
                elif part == "faults":
                    faults(watch, fleet)
                else:
                    night(watch, fleet, SETTLE_S if part == "night" else 1)


if __name__ == "__main__":
    main()
