"""The keys of a scenario file, as they stand once it is laid over its bases and under any `--set`."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import patterns, raw_values, toml_file, validation
from convoy.scenario.model.definition import (
    Event,
    StartFrom,
    Wire,
    at,
    numbered,
)
from convoy.scenario.model.interface import Value
from convoy.scenario.model.rules import Check, Figure
from convoy.scenario.model.solvers import Solver
from convoy.scenario.model.tuning import Tuning
from convoy.scenario.model.within import Within
from convoy.scenario.quantities import connectors
from convoy.scenario.read import overlay, sums, sweep
from convoy.scenario.read.sweep import Case, Keys, SweepEntry
from convoy.scenario.read.tables.entry import TableEntry
from convoy.text import quoted

_MOST_BASES = 16
_VEHICLE_KEYS = {"units", "connections", "events", "tables", "constants", "remove"}


class _UnitEntry(Struct):
    """A [units.NAME] table."""

    model: str
    parameters: dict[str, Any] = {}
    version: str | None = None
    platform: str | None = None
    start: float = 0.0
    tolerance: float | None = None
    may_end: bool = False
    step: float | None = None
    any_step: bool = False
    needs_stop: bool = False
    solver: Solver | None = None
    locals: tuple[str, ...] = ()


class EventEntry(Struct):
    """An [[events]] table. Its times may have units."""

    input: str
    at: float | str
    until: float | str | None = None
    set: Value = None
    add: Value = None
    name: str | None = None


class VehicleFile(Struct):
    """A file that has units of its own."""

    step: float
    stop: float
    units: dict[str, _UnitEntry]
    solver: Solver = "own"
    coupling: Within | None = None
    connections: tuple[Wire, ...] = ()
    events: tuple[EventEntry, ...] = ()
    tables: dict[str, TableEntry] = {}
    constants: dict[str, Any] = {}
    keep: tuple[str, ...] | None = None
    resolutions: dict[str, Any] = {}
    tuning: Tuning = {}
    sweep: SweepEntry | None = None
    checks: dict[str, Check] = {}
    figures: dict[str, Figure] = {}
    stops: dict[str, Check] = {}
    start_from: StartFrom | None = None
    save_at: tuple[float, ...] = ()

    def sweep_keys(self) -> Keys:
        constants, events = raw_values.flattened(self.constants), [e.name for e in self.events if e.name]
        return Keys(self.units, self.tables, constants, events)

    def events_in(self, case: Case) -> tuple[Event, ...]:
        swept = {each.key.parameter: each.value for each in case.settings if each.key.kind == "event"}
        events, names = [], set()
        for number, entry in enumerate(self.events, 1):
            own = {key: swept.get(f"{entry.name}.{key}", getattr(entry, key)) for key in sweep.EVENT_KEYS}
            with at(f"{case.origin}: event {number}"):
                if entry.name in names:
                    raise Refused(f"an earlier one has name = {quoted(entry.name)} too; rename one")
                names |= {entry.name} - {None}
                for key in ("at", "until"):
                    with at(key):
                        own[key] = sweep.seconds(own[key]) if isinstance(own[key], str) else own[key]
            events.append(Event(entry.input, **own, name=entry.name))
        return tuple(events)

    def resolutions_in(self, case: Case) -> dict[str, Value]:
        with at(f"{case.origin}: resolutions"):
            found = raw_values.flattened(self.resolutions)
        for key, value, *_ in case.settings:
            if key.kind == "resolution":
                patterns.make_way(found, key.parameter)
                found[key.parameter] = value
        return found

    def stop_in(self, case: Case) -> float:
        return next((each.value for each in case.settings if each.key.kind == "stop"), self.stop)


class Layer(NamedTuple):
    """A file, or all of `--set`."""

    file: VehicleFile  # with all earlier layers
    keys: set[overlay.Key]  # that it sets or removes

    def gives(self, key: overlay.Key) -> bool:
        return any(key[:length] in self.keys for length in range(len(key) + 1))


def read(
    path: Path, document: dict[str, Any], changes: Sequence[overlay.Change] = ()
) -> tuple[list[Layer], Path]:
    """The file's bases, itself, and any changes. Also the file that messages name for its vehicle."""
    whole, layers = _over_bases(path, document, _MOST_BASES)
    if changes:
        with at("--set"):
            with at(str(path)):
                whole, keys = overlay.applied(whole, changes)
                whole = overlay.anchored(whole, Path("--set"))
            layers.append(_layer(layers[-1].file, whole, keys, path))
    elif "base" in document and "sweep" in document and not _VEHICLE_KEYS & document.keys():
        return layers, toml_file.beside(path, document["base"])
    return layers, path


def _over_bases(path: Path, document: dict[str, Any], most_bases: int) -> tuple[dict[str, Any], list[Layer]]:
    overlay.anchored(document, path)
    if "base" not in document:
        return document, [Layer(_vehicle_file(document, path), {()})]
    with at(f"{path}: base"):
        if not isinstance(document["base"], str):
            raise Refused(f"must be a path in quotes, not {quoted(document['base'])}")
        if not most_bases:
            raise Refused(f"leads through more than {_MOST_BASES} files; see that no file is its own base")
        base_path = toml_file.beside(path, document["base"])
        base, layers = _over_bases(base_path, toml_file.parse(base_path), most_bases - 1)
        if layers[-1].file.sweep:
            raise Refused(f"{base_path} has a sweep of its own")
    with at(str(path)):
        whole, keys = overlay.applied(base, overlay.from_file(document))
    return whole, [*layers, _layer(layers[-1].file, whole, keys, path)]


def _layer(before: VehicleFile, document: dict[str, Any], keys: set[overlay.Key], path: Path) -> Layer:
    layer = Layer(file := _vehicle_file(document, path), keys)
    inherited = set(map(repr, before.connections))
    with at(str(path)):
        if any(repr(w) in inherited and max(w.delay_steps, w.sample_steps) > 1 for w in file.connections):
            require_same_delays(replace(file, step=before.step), file.step)
        old, new = before.sweep, file.sweep
        is_other_sheet = old and new and (old.cases, old.sheet) != (new.cases, new.sheet)
        if is_other_sheet and new and new.range and not layer.gives(("sweep", "range")):
            raise Refused(
                f"sweep.range = {quoted(new.range)} was written for another sheet, and may cut cases off "
                f"{new.cases}; add --set remove=sweep.range, or set that too"
            )
        _require_same_figure_units(before, layer)
        _require_same_forms(before, layer)
    return layer


def _require_same_figure_units(before: VehicleFile, layer: Layer) -> None:
    """A figure's plain limits are in its `unit`."""
    for name, figure in layer.file.figures.items():
        old, new = before.figures.get(name, figure).unit, figure.unit
        if old == new or (old and new and not connectors.differ(old, new)):
            continue
        for key, level in ("min", figure.min), ("max", figure.max):
            if isinstance(level, int | float) and not layer.gives(("figures", name, key)):
                raise Refused(
                    f"figures.{name}: its unit changes, but {key} = {quoted(level)} states none, and was "
                    f"written for the earlier one; give {key} again"
                )


def _require_same_forms(before: VehicleFile, layer: Layer) -> None:
    """A plain limit is in its signal's own unit, and on an expression in SI units."""
    for section in "checks", "figures":
        rules: dict[str, Check | Figure] = getattr(layer.file, section)
        for name, rule in rules.items():
            if bool(getattr(before, section).get(name, rule).signal) == bool(rule.signal):
                continue
            for key, level in rule.levels():
                if not (isinstance(level, str) or layer.gives((section, name, key))):
                    raise Refused(
                        f"{section}.{name}: changes between a signal and an expression, but {key} = "
                        f"{quoted(level)} states no unit; give {key} again"
                    )


def _vehicle_file(document: dict[str, Any], path: Path) -> VehicleFile:
    file = toml_file.convert(sums.with_stand_ins(document), VehicleFile, path)
    with at(str(path)):
        file.connections = sums.as_terms(file.connections, document.get("connections", ()))
    for number, keys in enumerate(document.get("connections", ()), 1):
        with at(f"{path}: connection {number}"):
            validation.require_one_form(keys)  # a Wire cannot tell `delay_steps = 1` from its default
    return file


def require_same_delays(file: VehicleFile, step_s: float) -> None:
    """At another step than its vehicle's, a delay or a period that counts steps would last another time."""
    for number, wire in numbered(file.connections if step_s != file.step else ()):
        for old, new, count in (
            ("delay_steps", "delay", wire.delay_steps),
            ("sample_steps", "period", wire.sample_steps),
        ):
            if count > 1:
                raise Refused(
                    f"step = {step_s:g} would change the {new} of connection {number}, to {wire.target}; "
                    f"give each delay and period in seconds, as {new} = {count * file.step:.12g} "
                    f"for {old} = {count}"
                )
