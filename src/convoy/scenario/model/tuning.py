"""A file's `[tuning]`: steps, periods and resolutions that stand in for its units' and connections' own."""

from collections.abc import Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model.definition import Unit, Wire, at
from convoy.text import quoted, suggestion


class Declaration(Struct, frozen=True, omit_defaults=True):
    """A unit takes only `step`, and a connected input only the others. Times are seconds."""

    step: float | None = None
    period: float | None = None
    resolution: float | None = None


Tuning = dict[str, Declaration]
"""By UNIT, or by UNIT.INPUT as its connection spells it."""


def changed(
    own_units: Mapping[str, Unit], own_wires: Sequence[Wire], tuning: Mapping[str, Declaration]
) -> tuple[dict[str, Unit], tuple[Wire, ...]]:
    units, wires = dict(own_units), list(own_wires)
    places: dict[str, list[int]] = {}
    for place, wire in enumerate(wires):
        places.setdefault(wire.target, []).append(place)
    for name, declared in tuning.items():
        with at(f"tuning: {quoted(name)}"):
            if name in units:
                units[name] = _unit(units[name], declared)
            elif name in places:
                for place in places[name]:
                    wires[place] = _wire(wires[place], declared)
            else:
                raise Refused(f"is no unit and no connected input{suggestion(name, [*units, *places])}")
    return units, tuple(wires)


def _unit(unit: Unit, declared: Declaration) -> Unit:
    if declared != Declaration(step=declared.step):
        raise Refused('a unit takes only step; name an input, in quotes, as "UNIT.INPUT"')
    return unit if declared.step is None else replace(unit, step_s=declared.step)


def _wire(wire: Wire, declared: Declaration) -> Wire:
    if declared.step is not None:
        raise Refused("only a unit has a step; give an input a period")
    if declared.period is not None:
        wire = replace(wire, period_s=declared.period, sample_steps=1)
    return wire if declared.resolution is None else replace(wire, resolution=declared.resolution)
