# Runs at commit 572dd92, where it is bench/scenarios.py.
"""Times loading and resolving a night of scenarios, and the largest scenario and table that are allowed."""

import random
import tempfile
import time
from pathlib import Path

from convoy.scenario.model import limits
from convoy.scenario.model.interface import Interface, Variable
from convoy.scenario.read.file import load_all
from convoy.scenario.resolve.resolver import resolve_all
from convoy.scenario.semantics.table_sampling import table_rows

PORTS = 50
INPUTS = tuple(Variable(f"u{n}") for n in range(PORTS))
OUTPUTS = tuple(Variable(f"y{n}") for n in range(4))
MODELS = [
    Interface(f"s{n}", "m", "ab" * 32, "x86", "3.0", INPUTS, OUTPUTS, (Variable("k"),)) for n in range(14)
]


def vehicle(units: int, inputs: int, seed: int = 0) -> str:
    rng = random.Random(seed)
    text = ["step = 0.01\nstop = 1800"]
    text += [f'[units.n{n}]\nmodel = "s{n % 14}/m"\nparameters.k = {rng.random()}' for n in range(units)]
    text += [
        f'[[connections]]\nfrom = "n{rng.randrange(units)}.y{rng.randrange(4)}"\nto = "n{n}.u{port}"'
        for n in range(units)
        for port in range(inputs)
    ]
    return "\n".join(text)


def measure(title: str, folder: Path, texts: list[str]) -> list:
    paths = [folder / f"{number}.toml" for number in range(len(texts))]
    for path, text in zip(paths, texts, strict=True):
        path.write_text(text)
    started = time.process_time()
    scenarios = load_all(paths)
    loaded = time.process_time()
    plans = resolve_all(scenarios, MODELS)
    print(f"{title}: load {loaded - started:.2f} s, resolve {time.process_time() - loaded:.2f} s")
    return plans


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        measure("400 files of 25 units and 75 connections", folder, [vehicle(25, 3, n) for n in range(400)])
        measure(
            "the same as one sweep", folder, [f"{vehicle(25, 3)}\n[sweep.grid]\nn0.k = {list(range(400))}"]
        )
        measure("1,000 units and 50,000 connections", folder, [vehicle(limits.UNITS, PORTS)])
        rows = "".join(f"{n / 100};{n % 977 / 8}\n" for n in range(limits.TABLE_CELLS // 2))
        (folder / "t.csv").write_text("time;v\n" + rows.replace(".", ","))
        table = '\n[[connections]]\nfrom = "t.v"\nto = "n0.u0"\n[tables.t]\nfile = "t.csv"'
        [plan] = measure("a table of 500,000 rows", folder, [vehicle(1, 0) + table])
        started = time.process_time()
        for first_step in range(0, plan.steps, 1000):
            table_rows(plan.tables[0], plan.step_s, first_step, 1000)
        print(f"its 180,000 rows, in blocks of 1,000: {time.process_time() - started:.3f} s")


if __name__ == "__main__":
    main()
