# Runs at commit 572dd92, where it is bench/scout_mechanisms.py.
"""What a round of scouting costs by each mechanism, and what the native loop costs: prints two tables.

Every measurement runs in a fresh, lean process, as a worker is. Each window's proven rows are compared with
the real unit's. Usage: python bench/scout_mechanisms.py
"""

import importlib.util
import json
import math
import os
import random
import resource
import statistics
import struct
import subprocess
import sys
import sysconfig
import tempfile
import time
from pathlib import Path

import msgspec

NATIVE = Path(__file__).parents[1] / "src/convoy/fmi/native"
MECHANISMS = ("python", "fork", "state", "memory", "chosen")
CASES = [  # model, window, proven steps a round, rounds, whether the guesses change
    ("lag3", 64, 4, 400, True),
    ("driver", 256, 8, 400, True),
    ("cells", 256, 8, 300, True),
    ("cells", 1024, 72, 100, True),
    ("cells", 1024, 72, 100, False),
    ("cells", 4096, 195, 40, True),
    ("cells_finest", 64, 8, 20, True),
    ("cells_heavy", 256, 8, 100, True),
    ("cells_heavy", 1024, 72, 50, True),
]
PAUSE_S = 0.002


def new_group(folder, name):
    from convoy.fmi.package.model import Model
    from convoy.fmi.run.group import Group
    from convoy.scenario.model.plan import Feed, GroupSpec, UnitSpec

    model = msgspec.msgpack.decode((folder / f"{name}.model").read_bytes(), type=Model)
    feeds = tuple(Feed(variable.name, cell) for cell, variable in enumerate(model.inputs))
    unit = UnitSpec("a", name, model.sha256, "", {}, feeds, tuple(v.name for v in model.outputs))
    before_s = time.perf_counter()
    group = Group(GroupSpec(0.01, (unit,), len(feeds), len(unit.outputs)), [model], folder)
    group.read()
    group.start()
    return group, model, time.perf_counter() - before_s


def input_rows(model, count):
    rng = random.Random(1)
    return b"".join(struct.pack("<d", v.start + rng.random()) for _ in range(count) for v in model.inputs)


def measure_loop(folder, name):
    group, model, create_s = new_group(folder, name)
    rows, count = input_rows(model, 50_000), 50_000
    before_s = time.perf_counter()
    group.advance(rows, count, math.inf)
    between_s = time.perf_counter()
    for _ in range(count):
        group.advance(rows, 1, 1.0)
    return [
        create_s * 1e6,
        (between_s - before_s) / count * 1e6,
        (time.perf_counter() - between_s) / count * 1e6,
    ]


def scout_in_python(group, guesses, window, timeout_s):
    """A design that lost: os.fork, and a child that goes on in Python. It is not even sealed."""
    reading, writing = os.pipe()
    if not (pid := os.fork()):
        with open(writing, "wb") as pipe:
            pipe.write(group.advance(guesses, window, timeout_s)[1])
        os._exit(0)
    os.close(writing)
    with open(reading, "rb") as pipe:
        rows = pipe.read()
    os.waitpid(pid, 0)
    return window, rows, 0.0


def measure_rounds(folder, mechanism, name, window, proven, rounds, changing):
    if mechanism == "state":
        spec = importlib.util.spec_from_file_location("convoy.fmi._native", folder / "state.so")
        sys.modules[spec.name] = importlib.util.module_from_spec(spec)
    from convoy.fmi.run import scouts

    scouts.FORK_COST_S = {"fork": -1.0, "chosen": scouts.FORK_COST_S}.get(mechanism, 1e6)
    group, model, _ = new_group(folder, name)
    scout = scout_in_python if mechanism == "python" else type(group).scout
    width, stride = 8 * len(model.inputs), proven + changing
    rows = input_rows(model, window + rounds * stride)
    times_s, cpu_s = [], time.process_time()
    for index in range(rounds):
        guesses = rows[index * stride * width :][: window * width]
        before_s = time.perf_counter()
        done, scouted, _ = scout(group, guesses, window, 60)
        _, real = group.advance(guesses, proven, math.inf)
        times_s.append(time.perf_counter() - before_s)
        assert done == window and scouted.startswith(real)
        time.sleep(PAUSE_S)
    private_mb = math.nan
    if process := group._scouts.process:
        memory = Path(f"/proc/{process.pid}/smaps_rollup").read_text()
        private_mb = int(memory.split("Private_Dirty:")[1].split()[0]) / 1024
    group._scouts.close()
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_s = time.process_time() - cpu_s + children.ru_utime + children.ru_stime
    return [statistics.median(times_s) * 1e3, cpu_s / rounds * 1e3, private_mb]


def prepare(folder):
    from convoy.examples.build import build
    from convoy.fmi.probe.describe import unpack

    for name, content in build(sorted({case[0] for case in CASES})).items():
        (folder / f"{name}.fmu").write_bytes(content)
        model = unpack(folder / f"{name}.fmu", folder / name)
        (folder / f"{name}.model").write_bytes(msgspec.msgpack.encode(model))
    sources = [path for path in NATIVE.glob("*.c") if path.name != "rewind.c"]
    flags = ["-shared", "-fPIC", "-O2", "-ffp-contract=off", "-fvisibility=hidden", f"-I{NATIVE}"]
    flags += [f"-I{sysconfig.get_path('include')}", "-o", folder / "state.so"]
    subprocess.run(["cc", *flags, *sources, Path(__file__).with_name("state_rewind.c"), "-ldl"], check=True)


def in_fresh_process(*arguments):
    return json.loads(subprocess.check_output([sys.executable, __file__, json.dumps(arguments)]))


def main():
    with tempfile.TemporaryDirectory() as folder:
        prepare(Path(folder))
        print("| Model | Create and start (µs) | A step in a block (µs) | A one-step call (µs) |")
        for name in ("lag3", "driver", "cells"):
            figures = in_fresh_process("measure_loop", folder, name)
            print(f"| {name} | " + " | ".join(f"{figure:.3f}" for figure in figures) + " |")
        print("\nA round's median ms / its CPU ms, worker and scout together / the scout's private MB")
        print("| Model | Window | Proven | Guesses | " + " | ".join(MECHANISMS) + " |")
        for case in CASES:
            results = [in_fresh_process("measure_rounds", folder, way, *case) for way in MECHANISMS]
            cells = [f"{wall:.2f} / {cpu:.2f} / {mb:.1f}" for wall, cpu, mb in results]
            guesses = "change" if case[4] else "hold"
            print("| " + " | ".join([*map(str, case[:3]), guesses, *cells]) + " |", flush=True)


if __name__ == "__main__":
    if len(sys.argv) > 1:
        function, where, *rest = json.loads(sys.argv[1])
        print(json.dumps(globals()[function](Path(where), *rest)))
    else:
        main()
