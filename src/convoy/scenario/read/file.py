"""Reading scenario files, with the tables and sweeps that they name."""

from collections import Counter
from collections.abc import Iterable, Sequence
from contextlib import nullcontext
from pathlib import Path

from convoy.errors import Refused
from convoy.scenario.model import limits, toml_file
from convoy.scenario.model.definition import Scenario as Scenario
from convoy.scenario.model.definition import (
    at,
)
from convoy.scenario.model.rules import Rules
from convoy.scenario.read import overlay, reach, sweep, vehicle_file
from convoy.scenario.read.sweep import Case
from convoy.scenario.read.vehicle import TablesRead, Vehicle
from convoy.scenario.resolve import checks


def load(path: Path) -> list[Scenario]:
    """The file's scenario, or one for each case of its sweep."""
    return load_all([path])


def load_all(paths: Iterable[Path], overlays: Iterable[str] = ()) -> list[Scenario]:
    """The scenarios of a batch. Those that use the same table share one copy of it.

    Each of the `overlays` is a `KEY=VALUE` that changes every file.
    """
    changes = overlay.from_texts(overlays)
    scenarios: list[Scenario] = []
    tables_read: TablesRead = {}
    idle: list[dict[overlay.Key, str]] = []
    for path in paths:
        cases, unreached = _load(path, changes, tables_read)
        scenarios += cases
        idle.append(unreached)
        with at(str(path)):
            limits.require(len(scenarios), limits.SCENARIOS, "scenarios in a batch")
    for unreached in idle:
        for key, why in unreached.items():
            if not changes or all(key in each for each in idle):  # a --set may serve only some files
                raise Refused(f"--set: {why}" if changes else why)
    return scenarios


def load_rules(path: Path) -> Rules:
    """The checks and figures of a scenario, of a sweep, or of a file that holds nothing else."""
    file = whole_file(path)
    rules = Rules(file.checks, file.figures) if file else toml_file.read(path, Rules)
    if not rules:
        raise Refused(f"{path}: has no [checks.NAME] and no [figures.NAME]")
    with at(str(path)):
        checks.require_few(rules)
    return rules


def whole_file(path: Path) -> vehicle_file.VehicleFile | None:
    """A scenario's keys over all its bases. None for a file that holds only rules."""
    document = toml_file.parse(path)
    if "base" not in document and "units" not in document:
        return None
    layers, _ = vehicle_file.read(path, document)
    return layers[-1].file


def _load(
    path: Path, changes: Sequence[overlay.Change], tables_read: TablesRead
) -> tuple[list[Scenario], dict[overlay.Key, str]]:
    """Its scenarios, and those changes of its last layer that reach none of them, each with the reason."""
    if path.suffix.lower() in (".ssp", ".ssd"):
        raise Refused(f"{path}: is an SSP file; make a scenario of it with convoy import")
    name = path.stem if path.suffix.lower() == ".toml" else path.name
    layers, vehicle_path = vehicle_file.read(path, toml_file.parse(path), changes)
    with nullcontext() if vehicle_path == path else at(f"{path}: base"):
        vehicle = Vehicle(layers, vehicle_path, tables_read)
    file, cases = layers[-1].file, [Case(name, str(path), ())]
    if file.sweep is not None:
        keys = file.sweep_keys()
        # A fault may lie in the case or in the vehicle, so a message names both.
        cases = [
            c
            if c.origin.startswith(f"{vehicle.path}:")
            else c._replace(origin=f"{vehicle.path} with {c.origin}")
            for c in sweep.cases(file.sweep, keys, name, path)
        ]
        if changes:
            with at(f"--set: {path}"):
                reach.require_unswept(layers[-1], cases)
            vehicle.lay_over(cases, keys)
        vehicle.reach.require_of_sweep(cases)
        vehicle.file_labels = _file_labels(
            {s.value for c in cases for s in c.settings if s.key.kind == "file"}
        )
    if changes:
        vehicle.recall_models(cases, path)
    scenarios = [vehicle.scenario(case) for case in cases]
    if file.sweep is not None:
        vehicle.require_one_unit(scenarios)
    is_changed_last = changes or (len(layers) > 1 and file.sweep is None)
    idle = vehicle.reach.idle_changes(layers, cases) if is_changed_last else {}
    return scenarios, {key: f"{path}: {why}" for key, why in idle.items()}


def _file_labels(paths: set[Path]) -> dict[Path, str]:
    """Each file's name, with as many of its folders as tell it from the others."""
    labels: dict[Path, str] = {}
    for depth in range(1, max((len(path.parts) for path in paths), default=0) + 1):
        tails = {path: Path(*path.parts[-depth:]).as_posix() for path in paths}
        uses = Counter(tails.values())
        labels = {path: tail for path, tail in tails.items() if uses[tail] == 1} | labels
    return labels
