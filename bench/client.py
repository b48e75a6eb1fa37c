"""How long an engineer's commands and API calls take, on a small night and on a full-size one.

    python bench/client.py [small] [night] [status] [rows] [faults] [--full-runs N] [--shared]

small   The demo's six vehicles, in the same way as the night.
night   The 400 vehicles of the night, while they run, and once they are cancelled a few thousand rows in.
status  Only the `status` lines of that.
rows    Finished runs of 180,000 steps and 30 signals: one vehicle, and a batch of open loops.
faults  `status` with one of three brokers paused, cut off or dead.

Each line has the median and the worst seconds of a command, from start to exit, and its peak memory; then the
median seconds of the same API call on an open client. An engineer has a machine of their own, and so have
brokers. So on the night the client gets four cores to itself, and the brokers another four, unless --shared.
"""

import argparse
import copy
import os
import statistics
import subprocess
import sys
import time

import psutil
from support import machine, running

from convoy import Client
from convoy.examples.layout import FULL_STEPS, Unit
from convoy.examples.write import make
from convoy.fleet.fleet import Fleet

PARTS = ("small", "night", "rows", "faults")
SETTLE_S = 20
CORES = sorted(os.sched_getaffinity(0))
OWN_CORES = 4
# A child's peak memory starts from that of the process that forked it, so a small one does that.
TIMER = (
    "import os, sys, time; began = time.monotonic();"
    "pid = os.posix_spawn(sys.executable, [sys.executable, '-m', 'convoy', *sys.argv[1:]], os.environ);"
    "_, status, usage = os.wait4(pid, 0); print(status, time.monotonic() - began, usage.ru_maxrss / 1024)"
)


class Stopwatch:
    def __init__(self, fleet):
        self.fleet = fleet
        self.client = Client(fleet.profile)
        self._environment = os.environ | {"CONVOY_PROFILE": str(fleet.profile)}
        self._environment.pop("PYTHONDONTWRITEBYTECODE", None)  # an installed package has its bytecode
        self._environment["PYTHONPYCACHEPREFIX"] = str(fleet.folder / "bytecode")
        for words in (["status"], ["check", fleet.scenarios[0]], ["explain", fleet.scenarios[0]]):
            self._command(words)

    def _command(self, words):
        command = [sys.executable, "-c", TIMER, *map(str, words)]
        done = subprocess.run(
            command, env=self._environment, cwd=self.fleet.folder, capture_output=True, text=True
        )
        status, seconds, peak_mb = map(float, done.stdout.splitlines()[-1].split())
        if status:
            raise SystemExit(f"{words[0]}: {done.stderr}")
        return seconds, peak_mb

    def time(self, label, words, call=None, repeats=3):
        seconds, peak_mb = zip(*(self._command(words) for _ in range(repeats)), strict=True)
        line = f"{label:22} {statistics.median(seconds):.2f} {max(seconds):.2f} {max(peak_mb):.0f} MB"
        print(line + (f" | {median_s(call, min(repeats, 5)):.3f}" if call else ""), flush=True)


def median_s(call, repeats):
    seconds = []
    for _ in range(repeats):
        began_s = time.monotonic()
        call()
        seconds.append(time.monotonic() - began_s)
    return statistics.median(seconds)


def live_status(watch, settle_s):
    client = watch.client
    watch.time("submit", ["submit", watch.fleet.folder / "scenarios"], repeats=1)
    batch = client.batches()[-1].id
    time.sleep(settle_s)
    runs, busy_percent = client.status(batch), psutil.cpu_percent(0.5)
    pace = sum(run.steps_per_s or 0 for run in runs)
    print(
        f"{sum(run.state == 'running' for run in runs)} running, {pace:,.0f} steps/s, CPU {busy_percent:.0f}%"
    )
    watch.time("status", ["status"], client.status, repeats=15)
    watch.time("status last", ["status", "last"], lambda: client.status("last"), repeats=7)
    watch.time("status --json", ["status", "--json"], repeats=7)
    watch.time("status RUN", ["status", f"{batch}-1"], lambda: client.run(f"{batch}-1"), repeats=7)
    return batch


def night(watch, settle_s):
    client, files, out = watch.client, watch.fleet.folder / "scenarios", watch.fleet.folder / "out"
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
    watch.time("status, ended", ["status"], client.status, repeats=7)
    watch.time(
        "results", ["results", batch, "-o", out, "--partial"], lambda: client.export(batch, out, partial=True)
    )
    watch.time("compare", ["compare", batch, batch], lambda: client.compare(batch, batch))
    watch.time("rerun", ["rerun", batch], repeats=1)
    client.cancel(client.batches()[-1].id)
    watch.time("delete", ["delete", batch], repeats=1)


def rows(watch, example, full_runs):
    client, fleet = watch.client, watch.fleet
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


def faults(watch):
    """A command starts with a broker at random, so the worst of many shows what the faulty one costs."""
    nodes = Fleet(watch.fleet.directory)
    run = watch.client.wait(watch.client.submit(watch.fleet.scenarios[0]))[0].id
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
            watch = Stopwatch(fleet)
            with watch.client:
                if part == "rows":
                    rows(watch, example, options.full_runs)
                elif part == "status":
                    live_status(watch, SETTLE_S)
                elif part == "faults":
                    faults(watch)
                else:
                    night(watch, SETTLE_S if part == "night" else 1)


if __name__ == "__main__":
    main()
