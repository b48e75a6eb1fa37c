"""What a unit's own clock, stack and heap cost. Run it with each build's Python, with tests/ on the path."""

import math
import sys
import tempfile
import time
from pathlib import Path

from support import snippets

from convoy.fmi.probe.describe import unpack
from convoy.fmi.probe.qualify import probe
from convoy.fmi.run.contained import ContainedGroup
from convoy.scenario.model.plan import Feed, GroupSpec, UnitSpec
from convoy.scenario.semantics.initialisation import Care

CARE = Care(date=1_800_000_000) if "date" in Care.__struct_fields__ else Care()
STEPS = {
    "plain": "y += u;",
    "clock": "struct timespec s; clock_gettime(CLOCK_MONOTONIC, &s);",
    "rdtsc": "__builtin_ia32_rdtsc();",
    "10 blocks": """void *p[10];
        for (int i = 0; i < 20; i++) i < 10 ? p[i] = malloc(40 << i % 6) : free(p[i - 10]);""",
}


def best(action, repeats=7):
    spans = []
    for _ in range(repeats):
        before = time.perf_counter()
        action()
        spans.append(time.perf_counter() - before)
    return min(spans)


def measure(folder, name, count):
    fmu = snippets.build(folder / "m.fmu", start="*(char *)malloc(99) = 1;", step=STEPS[name])
    model, groups = unpack(fmu, folder / "m"), []
    units = [UnitSpec(f"u{n}", "m", model.sha256, "", {}, (Feed("u", 0),), ("y",)) for n in range(count)]

    def start():
        groups.append(
            group := ContainedGroup(GroupSpec(0.01, (*units,), 1, count), [model] * count, folder, care=CARE)
        )
        group.read(), group.start()

    start_s, group = best(start), groups[-1]
    step_s = best(lambda: group.advance(bytes(8 * 20_000), 20_000, math.inf)) / 20_000 / count
    save_s = best(lambda: group.save(folder / "image"))
    size_kib = (folder / "image").stat().st_size >> 10
    probe_s = best(lambda: probe(model), 3) if count == 1 and name in ("plain", "clock") else math.nan
    print(f"{name:9} x{count:<2} {step_s * 1e6:.3f} us, start {start_s * 1e3:.1f} ms, ", end="")
    print(f"image {size_kib} KiB in {save_s * 1e3:.1f} ms, probe {probe_s:.2f} s")
    for each in groups:
        each.close()


print(sys.prefix)
for case in [*((name, 1) for name in STEPS), ("plain", 16)]:
    with tempfile.TemporaryDirectory() as scratch:
        measure(Path(scratch), *case)
