"""How long an engineer's commands take, from start to exit, and their peak memory.

    python bench/client.py

The small night is the demo's. The large one has 400 runs of 20 steps, which is all the same to every command
but those that read rows. These get one run of 180,000 steps and 30 signals.
"""

import copy
import os
import statistics
import subprocess
import sys
import time

from support import machine, running

from convoy.examples.layout import FULL_STEPS, Unit
from convoy.examples.write import make
from convoy.fleet.fleet import Fleet


def measure(fleet, label, *words, repeats=5):
    environment = os.environ | {"CONVOY_PROFILE": str(fleet.directory / "profile.toml")}
    environment.pop("PYTHONDONTWRITEBYTECODE", None)  # an installed package has its bytecode
    environment["PYTHONPYCACHEPREFIX"] = str(fleet.folder / "bytecode")
    # A child's peak memory starts from that of the process that forked it, so a small one does that.
    timer = (
        "import os, sys, time; began = time.monotonic();"
        "pid = os.posix_spawn(sys.executable, [sys.executable, '-m', 'convoy', *sys.argv[1:]], os.environ);"
        "_, status, usage = os.wait4(pid, 0); print(status, time.monotonic() - began, usage.ru_maxrss / 1024)"
    )
    samples = []
    for _ in range(repeats):
        command = [sys.executable, "-c", timer, *map(str, words)]
        done = subprocess.run(command, env=environment, cwd=fleet.folder, capture_output=True, text=True)
        status, seconds, peak_mb = map(float, done.stdout.splitlines()[-1].split())
        if status:
            raise SystemExit(f"{label}: {done.stderr}")
        samples.append((seconds, peak_mb))
    seconds, peak_mb = zip(*samples, strict=True)
    median_s, worst_s = statistics.median(seconds), max(seconds)
    print(f"{label:44} median {median_s:5.2f} s, worst {worst_s:5.2f} s, {max(peak_mb):4.0f} MB", flush=True)


def night(fleet, files):
    size = f"{len(files)} runs"
    measure(fleet, f"check, {size}", "check", *files, repeats=3)
    measure(fleet, f"explain files, {size}", "explain", *files, repeats=3)
    measure(fleet, f"submit, {size}", "submit", *files, repeats=1)
    measure(fleet, f"status while running, {size}", "status", "last")
    fleet.client("status", "last", "--wait")
    measure(fleet, f"status, {size}", "status")
    measure(fleet, f"explain batch, {size}", "explain", "last", repeats=3)
    measure(fleet, f"results, {size}", "results", "last", "-o", "out", repeats=3)
    measure(fleet, f"compare, {size}", "compare", "last", "last", repeats=3)


def full_run(fleet, example):
    scenario = copy.deepcopy(example.scenarios[3])  # 26 signals, and each route has two
    scenario.units |= {name: Unit("pilotlab", "route") for name in ("route2", "route3")}
    path = fleet.folder / "full.toml"
    path.write_text(scenario.text(FULL_STEPS))
    batch = fleet.submit([path])
    fleet.check(batch)
    run = batch.runs[0]["id"]
    for suffix in ("parquet", "csv", "mf4"):
        measure(fleet, f"results, 180,000 rows, {suffix}", "results", run, "-o", f"full.{suffix}")
        print(f"  {(fleet.folder / f'full.{suffix}').stat().st_size / 1e6:.0f} MB")
    measure(fleet, "compare, 180,000 rows", "compare", run, run, repeats=3)
    return run


def faults(fleet, run):
    """A command starts with a broker at random, so the worst of many shows what the faulty one costs."""
    nodes = Fleet(fleet.directory)
    measure(fleet, "status, all brokers up", "status", run, repeats=12)
    for fault, repair in (("pause", "resume"), ("cut", "heal"), ("kill", "start")):
        getattr(nodes, fault)("broker-1")
        time.sleep(3)
        measure(fleet, f"status, after fleet {fault} of a broker", "status", run, repeats=12)
        getattr(nodes, repair)("broker-1")
        nodes.wait_ready("broker-1")


if __name__ == "__main__":
    print(machine())
    example = make("demo", runs=400, steps=20)
    with running(example) as fleet:
        measure(fleet, "first start, which compiles", "status", repeats=1)
        for words in (["--help"], ["models"], ["hosts"]):
            measure(fleet, words[0], *words)
        night(fleet, fleet.scenarios[:6])
        run = full_run(fleet, example)
        night(fleet, fleet.scenarios)
        faults(fleet, run)
