"""Which models a layer's keys were written for: those that its cases run, and without a sweep its own."""

from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from convoy.scenario.model.definition import End, Unit
from convoy.scenario.read.sweep import MODEL_KINDS, Setting
from convoy.scenario.read.vehicle_file import VehicleFile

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


class LayerModels:
    """The models of one layer's cases."""

    def __init__(self, file: VehicleFile, cases: Iterable[Iterable[Setting]] = ((),)) -> None:
        self._own = {name: Unit(each.model, version=each.version) for name, each in file.units.items()}
        self._cases = [swept(self._own, each) for each in cases]
        self._choices: dict[tuple[str, ...], dict[_Choice, dict[str, Unit]]] = {}

    def nearest(
        self, signals: Iterable[str], units: Mapping[str, Unit], named: Collection[str]
    ) -> list[dict[str, Unit]]:
        """The signals' units in those of its cases that are most like one of a later layer.

        That one has the `units`, and names the models of some. There are several if it has new models.
        """
        owners = tuple(each.partition(".")[0] for each in signals)
        if owners not in self._choices:
            choices = self._choices[owners] = {}
            for case in self._cases:
                theirs = {name: case.get(name, self._own[name]) for name in owners if name in self._own}
                choices[_choice(owners, theirs, case)] = theirs
        choices, now = self._choices[owners], _choice(owners, units, named)
        if now in choices:
            return [choices[now]]
        likeness = {each: _likeness(each, now) for each in choices}
        most = max(likeness.values())
        return [choices[each] for each in choices if likeness[each] == most]


def _choice(owners: Iterable[str], units: Mapping[str, Unit], named: Collection[str]) -> _Choice:
    return tuple((name in named, End.of(name, units)) for name in owners)


def _likeness(one: _Choice, other: _Choice) -> tuple[int, int]:
    """Above all, a case that names no model is like those that named none."""
    pairs = list(zip(one, other, strict=True))
    return sum(a[0] == b[0] for a, b in pairs), sum(a[1] == b[1] for a, b in pairs)
