"""Refuses a setting of the last layer, or of a sweep, if no value of it could reach any run."""

from collections.abc import Collection, Iterator, Mapping, Sequence

from convoy.errors import Refused
from convoy.scenario.model import elements, patterns, raw_values, validation
from convoy.scenario.model.definition import CONSTANTS
from convoy.scenario.model.interface import Value
from convoy.scenario.read import overlay
from convoy.scenario.read.sweep import EVENT_KEYS, Case, Key
from convoy.scenario.read.tables.entry import by_name
from convoy.scenario.read.vehicle_file import Layer, VehicleFile
from convoy.text import quoted


class Reach:
    """What a vehicle's constants, tables and resolutions reach in each of its cases."""

    def __init__(
        self,
        file: VehicleFile,
        followers: Mapping[str, Sequence[Key]],
        columns: Mapping[str, Sequence[str]],
        shown: Collection[str],
    ) -> None:
        """`followers` has the parameters of each constant, and `shown` what rules read or `keep` names."""
        self._file, self._followers, self._columns, self._shown = file, followers, columns, shown

    def require_of_sweep(self, cases: Sequence[Case]) -> None:
        idle: dict[Key, str | None] = {}
        for case in cases:
            for key in (each.key for each in case.settings if idle.get(each.key, True)):
                why = self._why_idle(key, case, is_swept=True)
                idle[key] = why and (idle.get(key) or f"{case.origin}: {why}")
        if refusal := next(filter(None, idle.values()), None):
            raise Refused(refusal)

    def idle_changes(self, layers: Sequence[Layer], cases: Sequence[Case]) -> dict[overlay.Key, str]:
        """Why each is idle, of the values that the last layer changes."""
        before = {key: value for key, _, value in _settings(layers[-2].file)}
        idle = {}
        for key, swept_as, value in _settings(self._file):
            if key in before and repr(before[key]) == repr(value):
                continue
            reasons = (self._why_idle(swept_as, case) for case in cases if not sets(case, swept_as, value))
            if (why := next(reasons, None)) and all(reasons):
                idle[key] = why
        if self._file.solver != layers[-2].file.solver and all(u.solver for u in self._file.units.values()):
            idle["solver",] = "solver would change nothing, as each unit names its own; set units.NAME.solver"
        return idle

    def _why_idle(self, key: Key, case: Case, *, is_swept: bool = False) -> str | None:
        kind, owner, name = key
        if kind == "constant" and not self._is_read(f"{CONSTANTS}.{name}", case, is_swept):
            if not (followers := self._followers.get(name)):
                return (
                    f"{CONSTANTS}.{name} would change nothing, as it reaches no input, check or figure; "
                    "connect it, or if it is for later checks, name it in keep"
                )
            if all(sets(case, each) for each in followers):
                return (
                    f"{CONSTANTS}.{name} would change nothing, as it feeds only what the sweep sets itself, "
                    f"such as {followers[0].owner}.{followers[0].parameter}; keep one of the two"
                )
        if kind == "file" and not any(
            self._is_read(f"{owner}.{c}", case, is_swept) for c in self._columns[owner]
        ):
            return (
                f"{owner}.file would change nothing, as no column reaches an input, check or figure; "
                f"connect one with from = {quoted(owner + '.COLUMN')}"
            )
        return self._why_hidden(name, case) if kind == "resolution" else None

    def _is_read(self, column: str, case: Case, is_swept: bool) -> bool:
        """Of a table or of the constants.

        Behind events that last all through a run, a connection still feeds initialisation. That is too
        little for a sweep, whose cases would pass for runs on their values.
        """
        kept = (each for each in self._file.keep or () if each.startswith(f"{column.partition('.')[0]}."))
        targets = (w.target for w in self._file.connections if w.source == column and w.factor != 0)
        is_fed = any(not (is_swept and self._is_overridden(each, case)) for each in targets)
        return is_fed or column in self._shown or patterns.fits(column, kept)

    def _is_overridden(self, target: str, case: Case) -> bool:
        stop_s = self._file.stop_in(case)
        events = (each for each in self._file.events_in(case) if each.input == target and each.add is None)
        spans = [(each.at, stop_s if each.until is None else each.until) for each in events]
        return bool(spans) and validation.covers(spans, stop_s)

    def _why_hidden(self, pattern: str, case: Case) -> str | None:
        """One that fits no input is the resolver's to refuse."""
        wires = [wire for wire in self._file.connections if patterns.fits(wire.target, [pattern])]
        if wires and all(wire.resolution is not None for wire in wires):
            return (
                f"resolutions: {quoted(pattern)} would change nothing, as the connection to "
                f"{wires[0].target} has a resolution of its own; move that to [resolutions]"
            )
        order = list(self._file.resolutions_in(case))
        later = order[order.index(pattern) + 1 :]
        if wires and all(w.resolution is not None or patterns.fits(w.target, later) for w in wires):
            return (
                f"resolutions: {quoted(pattern)} would change nothing, as later entries fit all its "
                "inputs; sweep those, or put it after them"
            )
        return None


def require_unswept(layer: Layer, cases: Sequence[Case]) -> None:
    """Of `--set`, which is given later than a sweep, and yet lies under it."""
    for key, swept_as, value in _settings(layer.file):
        if layer.gives(key) and all(replaces(case, swept_as, value, layer.file) for case in cases):
            raise Refused(f"every case sets {overlay.spelled(key)} itself; change the sweep, or remove that")


def parameters_of(layer: Layer) -> tuple[str, ...]:
    """Those that it gives, as UNIT.PARAMETER."""
    given = (swept_as for key, swept_as, _ in _settings(layer.file) if layer.gives(key))
    return tuple(f"{owner}.{name}" for kind, owner, name in given if kind == "parameter")


def sets(case: Case, key: Key, value: Value = None) -> bool:
    """Whether the case leaves nothing of that value, by setting it, its array, or each of its elements."""
    if key.kind != "parameter":
        return any(each.key == key for each in case.settings)
    if any(each.key[:2] == key[:2] and elements.is_within(key[2], each.key[2]) for each in case.settings):
        return True
    if not (value and isinstance(value, list)):
        return False
    array, index = elements.split(key.parameter)
    names = (elements.named(array, (*index, number)) for number in range(1, len(value) + 1))
    return all(sets(case, key._replace(parameter=n), part) for n, part in zip(names, value, strict=True))


def replaces(case: Case, key: Key, value: Value, file: VehicleFile) -> bool:
    """A sheet's heading may have another letter case, and another model drops a pin."""
    for (kind, owner, name), new, cell, _ in case.settings:
        if owner == key.owner and (kind, key.kind) == ("model", "version") and new != file.units[owner].model:
            return True
        is_alike = (kind, owner, name.casefold()) == (*key[:2], key.parameter.casefold())
        if is_alike and kind == "parameter" and cell and name not in file.units[owner].parameters:
            return True
    return sets(case, key, value)


def _settings(file: VehicleFile) -> Iterator[tuple[overlay.Key, Key, Value]]:
    """All of a file's values that a sweep can set too: its key, the sweep's, and the value."""
    yield ("step",), Key("step"), file.step
    yield ("stop",), Key("stop"), file.stop
    for name, unit in file.units.items():
        yield ("units", name, "model"), Key("model", name), unit.model
        if unit.version is not None:
            yield ("units", name, "version"), Key("version", name), unit.version
        for key, value in raw_values.flattened(unit.parameters).items():
            yield ("units", name, "parameters", key), Key("parameter", name, key), value
    for name, table in file.tables.items():
        yield ("tables", name, "file"), Key("file", name), table.file
        for key, value in by_name(table.units).items():
            yield ("tables", name, "units", key), Key("unit", name, f"units.{key}"), value
    for key, value in raw_values.flattened(file.constants).items():
        yield (CONSTANTS, key), Key("constant", CONSTANTS, key), value
    for key, value in raw_values.flattened(file.resolutions).items():
        yield ("resolutions", key), Key("resolution", "resolutions", key), value
    for event in file.events:
        for key in EVENT_KEYS:
            if event.name and (value := getattr(event, key)) is not None:
                yield ("events", event.name, key), Key("event", "events", f"{event.name}.{key}"), value
