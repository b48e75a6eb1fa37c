"""Which models a layer's keys were written for: those of the cases that use a key, or else its own."""

from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from convoy.scenario.model import patterns, raw_values
from convoy.scenario.model.definition import (
    COLUMNS,
    PATTERN,
    SWEPT,
    SWEPT_COLUMNS,
    SWEPT_EVENTS,
    End,
    Former,
    Unit,
)
from convoy.scenario.read import reach
from convoy.scenario.read.sweep import MODEL_KINDS, Case, Key, Setting
from convoy.scenario.read.vehicle_file import VehicleFile

_Place = tuple[str, str, str]  # of a key, as in a `Former`
_Choice = tuple[tuple[bool, End], ...]  # for each of some units: whether the case names its model, and that


def swept(units: Mapping[str, Unit], settings: Iterable[Setting]) -> dict[str, Unit]:
    """The units whose model or version a case sets, with those."""
    found: dict[str, Unit] = {}
    own = (each for each in settings if each.key.kind in MODEL_KINDS)
    # Models come first, so that a case's own pin outlasts its change of model.
    for (kind, owner, _), value, *_ in sorted(own, key=lambda each: each.key.kind != "model"):
        unit = found.setdefault(owner, units[owner])
        if kind == "version":
            found[owner] = replace(unit, version=value)
        elif value != unit.model:  # a pin belongs to its model
            found[owner] = replace(unit, model=value, version=None)
    return found


def is_in_force(former: Former, swept: set[Key], rounding: list[str]) -> bool:
    """A value is either the sweep's or the vehicle's. For a parameter, its `Origin` tells which."""
    section, name, key = former.section, former.name, former.key
    if section == "resolutions" and key.partition(".")[0] in (PATTERN, SWEPT):
        last = next((each for each in reversed(rounding) if patterns.fits(former.ends[0].signal, [each])), "")
        return key == (f"{SWEPT}.{last}" if Key("resolution", section, last) in swept else PATTERN)
    if section in ("events", SWEPT_EVENTS):
        return (Key("event", "events", f"{name}.{key}") in swept) == (section == SWEPT_EVENTS)
    if section in (COLUMNS, SWEPT_COLUMNS):
        table, _, column = key.partition(".")
        is_swept = Key("file", table) in swept or Key("constant", table, column) in swept
        return is_swept == (section == SWEPT_COLUMNS)
    return True


class LayerModels:
    """The models of one layer's cases."""

    def __init__(self, file: VehicleFile, cases: Iterable[tuple[Setting, ...]] = ()) -> None:
        self._file = file
        self._own = {name: Unit(each.model, version=each.version) for name, each in file.units.items()}
        self._cases = [(swept(self._own, each), Case("", "", each)) for each in cases]
        self._choices: dict[tuple[_Place, tuple[str, ...]], dict[_Choice, dict[str, Unit]]] = {}

    def nearest(
        self, place: _Place, signals: tuple[str, ...], units: Mapping[str, Unit], named: Collection[str]
    ) -> list[dict[str, Unit]]:
        """The signals' units in those of the key's cases that are most like one of a later layer.

        That one has the `units`, and names the models of some. There are several if it has new models.
        """
        owners = tuple(each.partition(".")[0] for each in signals)
        if (place, signals) not in self._choices:
            choices = self._choices[place, signals] = {}
            own = {name: self._own[name] for name in owners if name in self._own}
            for models, case in self._cases:
                theirs = {name: models.get(name, unit) for name, unit in own.items()}
                choice = _choice(owners, theirs, models)
                if choice not in choices and self._uses(case, Former(*place, tuple(map(End, signals)))):
                    choices[choice] = theirs
            if not choices:
                choices[_choice(owners, own, ())] = own
        choices, now = self._choices[place, signals], _choice(owners, units, named)
        if now in choices:
            return [choices[now]]
        likeness = {each: _likeness(each, now) for each in choices}
        most = max(likeness.values())
        return [choices[each] for each in choices if likeness[each] == most]

    def _uses(self, case: Case, key: Former) -> bool:
        """A case that has a value of its own says nothing of the vehicle's."""
        if key.section != "units":
            rounding = list(self._file.resolutions_in(case)) if key.section == "resolutions" else []
            return is_in_force(key, {each.key for each in case.settings}, rounding)
        value = raw_values.flattened(self._file.units[key.name].parameters).get(key.key)
        return not reach.replaces(case, Key("parameter", key.name, key.key), value, self._file)


def _choice(owners: Iterable[str], units: Mapping[str, Unit], named: Collection[str]) -> _Choice:
    return tuple((name in named, End.of(name, units)) for name in owners)


def _likeness(one: _Choice, other: _Choice) -> tuple[int, int]:
    """Above all, a case that names no model is like those that named none."""
    pairs = list(zip(one, other, strict=True))
    return sum(a[0] == b[0] for a, b in pairs), sum(a[1] == b[1] for a, b in pairs)
