"""For which table or constant an inherited key was written.

A `range` is right for one sheet, and a `factor` or a plain limit for one unit of measure. A later layer may
replace that sheet or that unit, and leave the key as it was.
"""

from collections.abc import Iterator, Sequence
from contextlib import suppress

from convoy.errors import Refused
from convoy.scenario.model import raw_values
from convoy.scenario.model.definition import CONSTANTS, Wire
from convoy.scenario.model.rules import Check, Figure
from convoy.scenario.read.overlay import Key
from convoy.scenario.read.tables.entry import TableEntry
from convoy.scenario.read.vehicle_file import Layer, VehicleFile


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
    """As of the last layer that gave one of the entry's keys. Some layer has, if the entry has it."""
    gave = (each for each in reversed(layers) if any(each.gives((*entry, key)) for key in keys))
    return next(gave).file
