"""For which table, constant or model an inherited key was written.

A `range` is right for one sheet, and a `factor` or a plain limit for one unit of measure. A later layer may
replace that sheet or that unit, and leave the key as it was.
"""

from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from convoy.errors import Refused
from convoy.scenario.model import patterns, raw_values
from convoy.scenario.model.definition import (
    COLUMNS,
    CONSTANTS,
    PATTERN,
    SWEPT,
    SWEPT_COLUMNS,
    SWEPT_EVENTS,
    Wire,
)
from convoy.scenario.model.rules import Check, Figure
from convoy.scenario.read import sampling, sweep
from convoy.scenario.read.overlay import Key
from convoy.scenario.read.tables.entry import TableEntry
from convoy.scenario.read.vehicle_file import Layer, VehicleFile

_WHOLE_SHEET = {"", "cases", "sheet", "units"}


class Written(NamedTuple):
    """A key whose meaning depends on a unit of measure. See `definition.Former`."""

    place: tuple[str, str, str]
    signals: tuple[str, ...]  # that it meets now
    writer: VehicleFile
    then: tuple[str, ...]  # that it met there


def plain_keys(layers: Sequence[Layer]) -> Iterator[Written]:
    """Connections that do not convert, resolutions, columns, and limits, parameters and events' values."""
    file = layers[-1].file
    yield from _resolutions(layers)
    yield from _columns(layers)
    for wire, old, source in wires(layers):
        yield Written(("connections", wire.key, ""), (wire.source, wire.target), old, (source, wire.target))
    for section in ("checks", "figures", "stops"):
        rules: dict[str, Check | Figure] = getattr(file, section)
        for name, rule in rules.items():
            for key in (key for key, level in rule.levels() if not isinstance(level, str)):
                old = _writer(layers, (section, name), key)
                if (then := getattr(old, section)[name]).signal:
                    yield Written((section, name, key), (*rule.signals(),), old, (*then.signals(),))
    for name, unit in file.units.items():
        with suppress(Refused):  # it is refused later, with its place
            for key in raw_values.flattened(unit.parameters):
                old, signals = _writer(layers, ("units", name, "parameters"), key), (f"{name}.{key}",)
                yield Written(("units", name, key), signals, old, signals)
    first = {repr(event): each.file for each in reversed(layers) for event in each.file.events}
    inputs = {(id(each.file), event.name): event.input for each in layers for event in each.file.events}
    for number, event in enumerate(file.events, 1):
        key = "set" if event.add is None else "add"
        old = _writer(layers, ("events", event.name), key) if event.name else first[repr(event)]
        was = inputs.get((id(old), event.name), event.input) if event.name else event.input
        yield Written(("events", event.name or str(number), key), (event.input,), old, (was,))


def swept_keys(
    layers: Sequence[Layer], keys: Collection[sweep.Key], meanings: sweep.Keys
) -> Iterator[Written]:
    """Those of a sweep's keys that lie under the last layer, which is `--set`, and may state no unit."""
    old, file = layers[-2].file, layers[-1].file
    then, now = ({each.name: each.input for each in layer.events} for layer in (old, file))
    was: dict[str, list[str]] = {}
    for column, signal in _meetings(old):
        was.setdefault(column, []).append(signal)
    met = [each for each in _meetings(file) if each[0] in was]
    followers = [u for u in _followers(file) if not layers[-1].gives(("units", u[0], "parameters", u[1]))]
    for kind, owner, name in _not_given(layers[-1], keys, meanings):
        event, _, key = name.rpartition(".")
        if kind == "parameter":
            yield Written((SWEPT, owner, name), (f"{owner}.{name}",), old, (f"{owner}.{name}",))
        elif kind == "event" and key in ("set", "add") and event in then:
            yield Written((SWEPT_EVENTS, event, key), (now[event],), old, (then[event],))
        elif kind == "resolution":
            for wire in file.connections:
                if patterns.fits(wire.target, [name]) and not _own_resolution(file, wire):
                    yield Written(
                        ("resolutions", wire.key, f"{SWEPT}.{name}"), (wire.target,), old, (wire.target,)
                    )
        elif kind == "constant" or (kind == "file" and _is_as_inputs(layers[-1], owner)):
            for column, signal in met:
                if column == f"{owner}.{name}" or (kind == "file" and column.startswith(f"{owner}.")):
                    yield _held(SWEPT_COLUMNS, column, signal, old, was[column])
            for unit, key in (use[:2] for use in followers if use[2] == f"{owner}.{name}"):
                if sweep.Key("parameter", unit, key) not in keys:
                    yield Written((SWEPT, unit, key), (f"{unit}.{key}",), old, (f"{unit}.{key}",))


def _is_as_inputs(layer: Layer, table: str) -> bool:
    """Whether it inherits `units = "inputs"`."""
    return layer.file.tables[table].units == "inputs" and not layer.gives(("tables", table, "units"))


def _columns(layers: Sequence[Layer]) -> Iterator[Written]:
    """With `units = "inputs"`, a column is in the unit of what it met when its table was last described."""
    writers: dict[str, tuple[VehicleFile, list[str]]] = {}  # by column, with the signals that it met there
    for layer in layers:
        kept = {
            table
            for table in layer.file.tables
            if _is_as_inputs(layer, table)
            and not any(layer.gives(("tables", table, key)) for key in ("file", "sheet"))
        }
        writers = {column: each for column, each in writers.items() if column.partition(".")[0] in kept}
        for column, signal in _meetings(layer.file):
            if column.partition(".")[0] in layer.file.tables:
                old, met = writers.setdefault(column, (layer.file, []))
                met += [signal] if old is layer.file else []
    for column, signal in _meetings(layers[-1].file):
        if column in writers:
            yield _held(COLUMNS, column, signal, *writers[column])


def _held(section: str, column: str, signal: str, old: VehicleFile, met: list[str]) -> Written:
    """A signal that the column did not meet there must suit those that it did."""
    return Written((section, signal, column), (signal,), old, (signal,) if signal in met else (*met,))


def _meetings(file: VehicleFile) -> dict[tuple[str, str], None]:
    """Each column or constant, with a unit's signal that it feeds as it is, or is compared with."""
    pairs = [(w.source, w.target) for w in file.connections if not (w.convert or w.has_factor)]
    rules: list[Check | Figure] = [*file.checks.values(), *file.figures.values()]
    pairs += [pair for r in rules if r.minus for pair in ((r.signal, r.minus), (r.minus, r.signal))]
    return dict.fromkeys(
        pair for pair in pairs if [each.partition(".")[0] in file.units for each in pair] == [False, True]
    )


def _not_given(layer: Layer, keys: Iterable[sweep.Key], meanings: sweep.Keys) -> Iterator[sweep.Key]:
    """A layer gives a key of a sweep with its axis, all numbers of its draw, or its sheet."""
    entry, given = layer.file.sweep, {".".join(key[1:]) for key in layer.keys if key[0] == "sweep"}
    assert entry
    places = {meanings.get(text): [f"grid.{text}."] for text in raw_values.flattened(entry.grid)}
    draws = entry.sample.draw if entry.sample else {}
    numbers = [each for each in raw_values.flattened(draws) if not each.endswith(".distribution")]
    for text in sampling.distributions(draws) if draws else ():
        places[meanings.get(text)] = [f"sample.draw.{n}." for n in numbers if n.startswith(f"{text}.")]
    stated = {meanings.find(text.removeprefix("units.")) for text in given if text.startswith("units.")}
    starts = tuple(f"{text}." for text in given)
    for key in keys:
        if key in places:
            is_given = "" in given or all(each.startswith(starts) for each in places[key])
        else:
            is_given = bool(_WHOLE_SHEET & given) or key in stated
        if not is_given:
            yield key


def _resolutions(layers: Sequence[Layer]) -> Iterator[Written]:
    file, chosen = layers[-1].file, {}
    with suppress(Refused):  # it is refused later, with its place
        names, targets = list(raw_values.flattened(file.resolutions)), [w.target for w in file.connections]
        chosen = {each: name for name, fit in patterns.select_each(names, targets, "input") for each in fit}
    for wire in file.connections:
        if section := _own_resolution(file, wire):
            key, old = "resolution", _writer(layers, (section, wire.target), "resolution")
        elif wire.target in chosen:
            key, old = PATTERN, _writer(layers, ("resolutions",), chosen[wire.target])
        else:
            continue
        yield Written(("resolutions", wire.key, key), (wire.target,), old, (wire.target,))


def _own_resolution(file: VehicleFile, wire: Wire) -> str | None:
    """The section that gives its input one, which then wins over any pattern."""
    if wire.target in file.tuning and file.tuning[wire.target].resolution is not None:
        return "tuning"
    return None if wire.resolution is None else "connections"


def ranged(layers: Sequence[Layer], table: str) -> TableEntry:
    """The table's entry as it stood when its `range`, which it must have, was written."""
    return _writer(layers, ("tables", table), "range").tables[table]


def readings(layers: Sequence[Layer]) -> Iterator[tuple[str, VehicleFile, str]]:
    """For each inherited key that depends on a signal's unit: that, and its writer's file and signal."""
    file = layers[-1].file
    yield from ((wire.source, old, source) for wire, old, source in wires(layers))
    yield from _followed(layers)
    for section in ("checks", "figures"):
        rules: dict[str, Check | Figure] = getattr(file, section)
        for name, rule in rules.items():
            numbers = [(key,) for key, level in rule.levels() if rule.signal and not isinstance(level, str)]
            others = [("signal", "minus", "expression")] if rule.minus or rule.expression else []
            for keys in (*numbers, *others):
                if (old := _writer(layers, (section, name), *keys)) is not file:
                    pairs = zip(rule.signals(), getattr(old, section)[name].signals(), strict=False)
                    yield from ((signal, old, then) for signal, then in pairs)


def wires(layers: Sequence[Layer]) -> Iterator[tuple[Wire, VehicleFile, str]]:
    """Each connection that does not convert, with an earlier file that said so, and its source there."""
    file = layers[-1].file
    sources = {id(each.file): _sources(each.file) for each in layers}
    for wire in (each for each in file.connections if not each.convert):
        numbers: list[Key] = [(key,) for key in ("factor", "offset") if getattr(wire, key) is not None]
        for keys in numbers or [("from", "factor", "offset", "convert")]:
            old = _writer(layers, ("connections", wire.target), *keys)
            if old is not file and (earlier := sources[id(old)].get(wire.target)):
                place = min(max(wire.term, 1), len(earlier)) - 1  # a sum may have lost or gained terms
                yield wire, old, wire.source if wire.source in earlier else earlier[place]


def _followed(layers: Sequence[Layer]) -> Iterator[tuple[str, VehicleFile, str]]:
    """As `readings`, for parameters that follow a constant."""
    writers: dict[tuple[str, str, str], VehicleFile] = {}
    for layer in layers:
        before, writers = writers, {}
        for use in _followers(layer.file):
            is_own = use not in before or layer.gives(("units", use[0], "parameters", use[1]))
            writers[use] = layer.file if is_own else before[use]
    yield from ((signal, old, signal) for (*_, signal), old in writers.items() if old is not layers[-1].file)


def _followers(file: VehicleFile) -> Iterator[tuple[str, str, str]]:
    """Each one's unit, its name, and its constant as a signal."""
    for name, entry in file.units.items():
        with suppress(Refused):  # it is refused later, with its place, unless a layer replaces it
            for key, value in raw_values.flattened(entry.parameters).items():
                if isinstance(value, str) and value.startswith(f"{CONSTANTS}."):
                    yield name, key, value


def _sources(file: VehicleFile) -> dict[str, list[str]]:
    found: dict[str, list[str]] = {}
    for wire in file.connections:
        found.setdefault(wire.target, []).append(wire.source)
    return found


def _writer(layers: Sequence[Layer], entry: Key, *keys: str) -> VehicleFile:
    """As of the last layer that gave one of the entry's keys."""
    gave = (each for each in reversed(layers) if any(each.gives((*entry, key)) for key in keys))
    return next(gave, layers[-1]).file
