"""Steps a round trip and scout steps a step, for single vehicles on a real fleet. Every result is checked.

python -m bench vehicles                           # one `hard` vehicle of each kind
python -m bench vehicles --bits 32 --seed 7
python -m bench vehicles driver --runs 2 --pack cells_fine
python -m bench vehicles DIR --only '*-euler'      # any folder with fleet.toml, models/ and scenarios/

Every supplier is 60 ms away. A vehicle's time runs from its submission to its last saved row, so start-up
counts. Its scout steps are those of its largest loop, for each real step of a group.
"""

import argparse
import json
import math
import shutil
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from statistics import geometric_mean
from typing import Any, NamedTuple

import numpy as np
import tomli_w

from bench.support import Fleet, add_program, arguments, cores, machine, scratch_folder
from convoy.examples.write import EXAMPLES, make, save

CORES_A_VEHICLE = 4


class Figures(NamedTuple):
    steps_per_round_trip: float
    scout_steps_per_step: float
    scout_kb_per_step: float

    def __str__(self) -> str:
        return "{:10.1f} {:11.1f} {:10.2f}".format(*self)


@contextmanager
def edited(path: Path) -> Iterator[dict[str, Any]]:
    """A TOML file's content, which is written back. A comment on its first line stays."""
    text = path.read_text()
    content = tomllib.loads(text)
    yield content
    comment = text.partition("\n")[0] + "\n" if text.startswith("#") else ""
    path.write_text(comment + tomli_w.dumps(content))


def prepare(options: argparse.Namespace, folder: Path) -> list[Path]:
    """Writes the fleet, the models and the scenarios into the folder."""
    if options.source in EXAMPLES:
        example = make(options.source, options.runs, options.steps, options.seed)
        if options.pack:
            for scenario in example.scenarios:
                scenario.units["pack"].model = options.pack
        save(example, folder)
    else:
        shutil.copytree(options.source, folder, ignore=shutil.ignore_patterns("fleet"), dirs_exist_ok=True)
    files = sorted({file for name in options.only for file in folder.glob(f"scenarios/{name}.toml")})
    if not files:
        raise SystemExit(f"{options.source} has no scenario named {' or '.join(options.only)}")
    for file in files:
        with edited(file) as scenario:
            scenario["stop"] = round(options.steps * scenario["step"], 9)
    with edited(folder / "fleet.toml") as fleet:
        for supplier in fleet["suppliers"].values():
            # The hosts offer ample cores, so that only the loop and this machine limit a vehicle.
            supplier |= {"round_trip_ms": options.round_trip_ms, "cores": CORES_A_VEHICLE * options.at_once}
    return files


def declare_resolutions(fleet: Fleet, file: Path, bits: int) -> None:
    """Rounds each floating-point signal between suppliers to so many bits of its largest size in the run."""
    with edited(file) as scenario:
        kept = {"keep": scenario.pop("keep")} if "keep" in scenario else {}
    result = fleet.reference(file)
    with edited(file) as scenario:
        scenario |= kept
        suppliers = {name: unit["model"].partition("/")[0] for name, unit in scenario["units"].items()}
        for connection in scenario.get("connections", []):
            owners = {suppliers.get(connection[end].partition(".")[0]) for end in ("from", "to")}
            if len(owners) == 2 and connection["from"] in result.column_names:
                values = result[connection["from"]].to_numpy()
                if values.dtype.kind == "f" and (size := float(np.abs(values).max())):
                    connection["resolution"] = 2.0 ** (math.frexp(size)[1] - bits)


def figures(run: dict[str, Any], round_trip_s: float) -> Figures:
    steps, loops = run["steps"], run["loops"]
    largest = max(loops, key=lambda loop: len(loop["units"]), default={})
    return Figures(
        steps * round_trip_s / (run["ended_at"] - run["submitted_at"]),
        largest.get("scout_steps_per_step", 0.0),
        sum(loop["scout_bytes"] for loop in loops) / steps / 1000,
    )


def measure(fleet: Fleet, file: Path, round_trip_s: float) -> dict[str, Any]:
    (run,) = json.loads(fleet.client("submit", file, "--wait", "--json"))["runs"]
    first_line = file.read_text().partition("\n")[0]
    notes = [first_line.lstrip("# ")] if first_line.startswith("#") else []
    notes += [f"scouts off: {loop['scouts_off']}" for loop in run["loops"] if loop["scouts_off"]]
    seconds = run["ended_at"] - run["submitted_at"]
    print(f"{run['name']:16} {figures(run, round_trip_s)} {seconds:8.1f}  {'; '.join(notes)}")
    return run


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("source", nargs="?", default="hard", metavar="EXAMPLE|DIR")
    parser.add_argument("--runs", type=int, default=8, help="of an example")
    parser.add_argument("--seed", type=int, default=1, help="of an example")
    parser.add_argument("--pack", metavar="MODEL", help="another model for an example's packs")
    parser.add_argument("--only", nargs="+", default=["*"], metavar="PATTERN", help="of scenarios' names")
    parser.add_argument("--steps", type=int, default=30_000)
    parser.add_argument("--bits", type=int, help="declare resolutions of so many bits between suppliers")
    parser.add_argument("--round-trip-ms", type=int, default=60)
    parser.add_argument("--at-once", type=int, default=max(cores() // CORES_A_VEHICLE, 1), help="vehicles")
    parser.add_argument("--runs-to", type=Path, help="write each run's last status to this JSON file")
    add_program(parser)
    options = parser.parse_args()
    if options.source not in EXAMPLES and not Path(options.source, "fleet.toml").is_file():
        parser.error(f"{options.source} is neither an example nor a folder with a fleet.toml")
    round_trip_s = options.round_trip_ms / 1000
    with scratch_folder() as folder, ThreadPoolExecutor(options.at_once) as pool:
        fleet = Fleet(folder, prepare(options, folder), options.convoy)
        if options.bits:
            list(pool.map(lambda file: declare_resolutions(fleet, file, options.bits), fleet.scenarios))
        print(f"{options.steps} steps at {options.round_trip_ms} ms, {options.at_once} at once; {machine()}")
        print(f"{'':16} steps/trip scout steps    kB/step  seconds")
        with fleet.up():
            runs = list(pool.map(lambda file: measure(fleet, file, round_trip_s), fleet.scenarios))
            columns = list(zip(*(figures(run, round_trip_s) for run in runs), strict=True))
            means = Figures(*(geometric_mean(column) if all(column) else math.nan for column in columns))
            print(f"{'geometric mean':16} {means}; the slowest made {min(columns[0]):.1f} steps a trip")
            if options.runs_to:
                options.runs_to.write_text(json.dumps(runs))
            fleet.check(runs, options.at_once)
    print("every result equals the reference")
