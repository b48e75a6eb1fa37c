"""Runs at 8122ac72. It gives the figures of journal/driver.md. The ways take turns, three times.

PYTHONPATH=.:tests python journal/experiments/driver_figures.py CASE WAY...

`tiny` is 100 runs of two units and ten steps, and `crowd` is 300 instances that step for a while. Both sum
the host's CPU. `night` and `exchange` are those benchmarks. Each way patches the hosts by `sitecustomize`.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil
from support.lab import Lab, U, Y

from convoy import Client
from convoy.fleet.fleet import Fleet

IN_AGENT, IN_SERVER = "'host' in sys.orig_argv", "'convoy.host.workers.fork_server' in sys.orig_argv"
DRIVER = "from convoy.host.workers import driver; "
NO_BLANK = "from convoy.fmi.runner import process, ready; ready.start = lambda at, *_: process.start(at)"
WAYS = {  # where to patch, and how
    "drivers": (IN_SERVER, "pass"),
    "no-blank": (IN_SERVER, NO_BLANK),
    "one-driver": (IN_SERVER, DRIVER + "driver._COPIES_PER_SIBLING = 1000"),
    "reused": (IN_SERVER, DRIVER + "driver._COPIES_PER_SIBLING = 1e-9"),  # one copy at a time in each
    "no-head-start": (IN_SERVER, DRIVER + "driver._HEAD_START_S = 0"),
    "forked": (  # a worker for each runner
        IN_SERVER,
        f"{NO_BLANK}; from convoy.host.workers import orders; real = orders.receive; orders.receive ="
        " lambda line: (got := real(line)) and (orders.Order(got[0].number, got[0].folder), got[1])",
    ),
    "python": (  # no runners
        IN_AGENT,
        "from convoy.host.copy import Tenant; real = Tenant.__init__; Tenant.__init__ = lambda *given:"
        " (setattr(given[4], 'is_open', True), real(*given))[1]",
    ),
}


def processes(lab):
    return [psutil.Process(pid) for pid in Fleet(lab.dir).status("s")[0].pids]


def cpu_s(lab):
    time.sleep(1)
    agent, *others = (sum(each.cpu_times()[:4]) for each in processes(lab))
    return agent, sum(others)


def tiny(lab):
    lab.fmu("m", [U, Y], step="R[2] += h + R[1];")
    lab.up(1, 1, 1)
    paths = [lab.scenario(f"run{n}", {"a": "m", "b": "m"}, [("a.y", "b.u")]) for n in range(100)]
    with Client(lab.dir / "profile.toml") as client:
        for _ in range(2):  # the first batch starts the drivers
            before = cpu_s(lab)
            assert {run.state for run in client.wait(client.submit(paths))} == {"finished"}
            agent, workers = ((now - then) * 10 for now, then in zip(cpu_s(lab), before, strict=True))
            yield f"{agent + workers:.0f} ms a run, {agent:.0f} of them the agent's"


def crowd(lab):
    lab.fmu("m", [U, Y], step="R[2] += h + R[1];")
    lab.fmu("source", [Y], supplier="t", step="R[2] = t; usleep(20000);")
    lab.up(1, 1, 1, "cores = 64")
    names = [f"c{number}" for number in range(300)]
    units, wires = dict.fromkeys(names, "m") | {"a": "t/source"}, [("a.y", f"{name}.u") for name in names]
    with Client(lab.dir / "profile.toml") as client:
        before, began_s = cpu_s(lab), time.monotonic()
        run = lab.submit(lab.scenario("run", units, wires, stop=15))
        while (client.run(run).saved_step or 0) < 1:
            time.sleep(0.1)
        started_s = time.monotonic() - began_s
        megabytes = sum(each.memory_full_info().pss for each in processes(lab)[1:]) / 1e6
        assert client.wait(run)[0].state == "finished"
        agent, workers = (now - then for now, then in zip(cpu_s(lab), before, strict=True))
        yield f"saved at {started_s:.1f} s; {megabytes:.0f} MB; agent {agent:.1f} s, others {workers:.1f} s"


def bench(*words):
    done = subprocess.run([sys.executable, "-m", "bench", *words], capture_output=True, text=True, check=True)
    return [line for line in done.stdout.splitlines() if "CPU" in line or "batch took" in line]


def night(lab):
    return bench("night", "--runs", "4", "--steps", "8000", "--brokers", "1")


def exchange(lab):
    return bench("exchange", "--brokers", "6")


if __name__ == "__main__":
    case, *ways = sys.argv[1:]
    for way in ways * int(os.environ.get("TURNS", "3")):
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "sitecustomize.py").write_text("import sys\nif {}: {}\n".format(*WAYS[way]))
            os.environ["PYTHONPATH"] = folder
            lab = Lab(folder)
            try:
                print(way, *globals()[case](lab), sep="; ", flush=True)
            finally:
                lab.down()
