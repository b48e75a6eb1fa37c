"""Writes an example to a folder: fleet.toml, models/SUPPLIER/*.fmu and scenarios/*.toml."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

from convoy.errors import Refused
from convoy.examples import campaign, exact, exported, hard, lags, night, openmodelica, production
from convoy.examples.build import build
from convoy.examples.layout import Example
from convoy.file_io import write_whole
from convoy.scenario.model import limits
from convoy.text import quoted, suggestion


class Entry(NamedTuple):
    """How to make one named example."""

    make: Callable[[int, int], Example]  # from the number of runs and the seed
    runs: int
    summary: str


EXAMPLES = {
    "night": Entry(night.night, night.NIGHT_RUNS, "a night's batch of whole vehicles, from 14 suppliers"),
    "demo": Entry(night.demo, 6, "a short night that fits on 2 cores"),
    "heavy": Entry(night.heavy, 24, "the night's vehicles, with 50 MB of state in each pack"),
    "hard": Entry(hard.hard, hard.HARD_RUNS, "a night of long control cycles, stops, buses and integers"),
    "costly": Entry(hard.costly, hard.COSTLY_RUNS, "hard vehicles with packs of 50 µs to 1 ms a step"),
    "production": Entry(production.production, hard.HARD_RUNS, "hard vehicles of wide, logging, slow models"),
    "exported": Entry(
        exported.exported, night.NIGHT_RUNS, "vehicles of 16 Modelica models; it needs OpenModelica"
    ),
    "campaign": Entry(
        campaign.campaign, min(campaign.CAMPAIGN_RUNS, limits.SCENARIOS), "studies that draw many short runs"
    ),
    "driver": Entry(partial(night.standard, "driver"), 1, "one vehicle with its driver in the loop"),
    "thermal": Entry(partial(night.standard, "thermal"), 1, "one vehicle that follows a speed trace"),
    "delayed": Entry(night.delayed, 1, "loops with hose delays and bus periods"),
    "exact": Entry(exact.exact, 1, "a linear loop with a closed-form answer"),
    "ring": Entry(lags.ring, 1, "a one-step loop through 16 suppliers"),
    "chain": Entry(lags.chain, 1, "16 suppliers, feed-forward only"),
}


def write(
    name: str, folder: Path, runs: int | None = None, steps: int | None = None, seed: int = 1
) -> list[Path]:
    """Writes the example called `name`, and returns its scenario files."""
    return save(make(name, runs, steps, seed), folder)


def make(name: str, runs: int | None = None, steps: int | None = None, seed: int = 1) -> Example:
    """The example in memory, where a benchmark can change it before `save`."""
    if name not in EXAMPLES:
        raise Refused(f"there is no example {quoted(name)}{suggestion(name, EXAMPLES)}")
    for option, value, limit in (("--runs", runs, limits.SCENARIOS), ("--steps", steps, limits.STEPS)):
        if value is not None and not 1 <= value <= limit:
            raise Refused(f"{option} must be from 1 to {limit:,}, not {value}")
    example = EXAMPLES[name].make(runs or EXAMPLES[name].runs, seed)
    example.steps = steps or example.steps
    return example


def save(example: Example, folder: Path) -> list[Path]:
    """Builds the models and writes the files. Returns the scenario files.

    Nothing is ever overwritten or left over: the folder may hold other things, or this very example,
    but no other fleet.toml, models or scenarios.
    """
    scenarios = {}
    for run, scenario in enumerate(example.scenarios):
        name = f"{example.name}-{run:04}-{scenario.label}".removesuffix("-")
        scenarios[folder / "scenarios" / f"{name}.toml"] = scenario.text(example.steps).encode()
    models = sorted(example.models())
    names = [model for _, model in models]
    fmus = openmodelica.export(names) if example.is_modelica else build(names, example.outputs_a_model)
    files = scenarios | {folder / "models" / owner / f"{model}.fmu": fmus[model] for owner, model in models}
    files[folder / "fleet.toml"] = example.fleet_text().encode()
    tables = {folder / "tables" / f"{name}.csv": text(example.steps) for name, text in example.tables.items()}
    files |= {path: text.encode() for path, text in tables.items()}
    try:
        present = [
            *folder.glob("fleet.toml"),
            *folder.glob("scenarios/*.toml"),
            *folder.glob("models/*/*.fmu"),
            *filter(Path.exists, tables),
        ]
        for path in present:
            if path.read_bytes() != files.get(path):
                raise Refused(f"{path} is in the way: it is not part of this example; choose another folder")
        for path, data in files.items():
            if path not in present:
                path.parent.mkdir(parents=True, exist_ok=True)
                write_whole(path, data, durable=False)  # half a file would be in the way next time
    except OSError as error:
        raise Refused(f"cannot write the example to {error.filename or folder}: {error.strerror}") from None
    return list(scenarios)
