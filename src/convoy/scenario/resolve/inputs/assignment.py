"""Which value each of a unit's variables gets, when it is named in several ways.

A variable may be named whole or in parts, by an alias, and in a sheet's letter case. What code has set wins
over a sweep, and a sweep over its vehicle. Among equals, an element wins over its array.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator
from contextlib import suppress
from typing import NamedTuple

from convoy.errors import Refused
from convoy.scenario.model import elements, measures, parameters
from convoy.scenario.model.definition import Origin, Unit, at, placed
from convoy.scenario.model.elements import Index, Part
from convoy.scenario.model.interface import Value
from convoy.scenario.quantities import unit_words
from convoy.scenario.resolve.inputs.catalogue import Entry
from convoy.text import quoted

_VEHICLE, _SWEEP, _CODE = range(3)


class Assigned(NamedTuple):
    """A unit's parameters, by the names of whole variables."""

    values: dict[str, Value]  # as the model takes them
    written: dict[str, dict[str, Value]]  # what gave those that were not written just so
    parts: list[tuple[Part, bool]]  # what each entry that counts sets, and whether a sweep gave it


class _Given(NamedTuple):
    """One entry of a unit's parameters."""

    key: str
    part: Part
    value: Value
    origin: Origin | None

    @property
    def valid_origin(self) -> Origin | None:
        """None once code has replaced the value that the files gave."""
        return self.origin if self.origin and self.origin.gave(self.value) else None

    @property
    def rank(self) -> int:
        origin = self.valid_origin
        return _CODE if origin is None else _SWEEP if origin.swept else _VEHICLE

    @property
    def meant(self) -> Value:
        """A sheet's cell counts as text wherever the variable takes that text, so 007 can be a name."""
        variable, cell = self.part.variable, self.origin and self.origin.cell
        is_text = variable.type in ("String", "Binary") or any(cell == name for name, _ in variable.items)
        return cell if cell is not None and is_text and self.valid_origin else self.value

    def typed(self) -> Value:
        try:
            return parameters.typed(self.meant, self.part.variable)
        except Refused as error:
            raise placed(f"parameter {self.key}", error) from None


def assign(
    name: str, unit: Unit, entry: Entry, only: Collection[str] | None = None, *, needs_units: bool = False
) -> Assigned:
    """Of all the unit's parameters, or `only` of these."""
    by_variable: dict[str | int, list[_Given]] = defaultdict(list)
    for key, value in unit.parameters.items():
        origin = unit.origins.get(key)
        spelled = entry.as_spelled(key) if origin and origin.cell is not None else key
        if only is None or spelled in only:
            part = entry.part(name, "parameter", spelled)
            given = _Given(key, part, value, origin)
            if needs_units:
                _require_unit(name, given)
            by_variable[part.whole.identity].append(given)
    found = Assigned({}, {}, [])
    for rivals in by_variable.values():
        winners = rivals if len(rivals) == 1 else list(_winners(rivals))
        whole, first = winners[0].part.whole, winners[0]
        if first.part.at and not elements.has_start(whole):
            raise Refused(
                f"parameter {first.key}: {whole.name} has no start value for its other elements; "
                "give it one too"
            )
        value = parameters.typed_start(whole) if first.part.at else first.typed()
        parts = [each for each in winners if each.part.at]
        value, by_index = list(value) if parts else value, {each.part.at: each for each in winners}
        for each in parts:
            own = each.typed() if each.part.variable.shape else [each.typed()]
            if own != value[each.part.elements] and each.rank == _VEHICLE:
                _require_one_name(each, by_index)
            value[each.part.elements] = own
        if whole.guarded:
            try:
                parameters.require_unguarded(value, whole)
            except Refused as error:
                raise placed(f"parameter {first.key}", error) from None
        found.values[whole.name] = value
        found.parts.extend((elements.part(whole, each.part.at), each.rank == _SWEEP) for each in winners)
        if parts or value != first.meant:
            found.written[whole.name] = {each.part.variable.name: each.meant for each in winners}
    return found


def assign_number(name: str, unit: Unit, part: Part, *, needs_units: bool) -> Value:
    """What `assign` gives a numeric variable that the unit names once, whole, and by its own name."""
    key = part.whole.name
    if needs_units:
        _require_unit(name, _Given(key, part, unit.parameters[key], unit.origins.get(key)))
    return parameters.typed(unit.parameters[key], part.whole)


def require_unswept(name: str, unit: Unit, entry: Entry, overlaid: Collection[str]) -> None:
    """`--set` lies under a sweep. Whoever gave it may not know that the sweep sets it under another name."""
    origins = unit.origins.items() if overlaid else ()
    given = [(key, origin) for key, origin in origins if key in unit.parameters]
    for key in (key for key, origin in given if not origin.swept and f"{name}.{key}" in overlaid):
        part = entry.part(name, "parameter", key)
        for heading in (heading for heading, origin in given if origin.swept):
            other = entry.part(name, "parameter", entry.as_spelled(heading))
            is_alias = other.whole.identity == part.whole.identity and other.whole.name != part.whole.name
            if is_alias and part.at[: len(other.at)] == other.at[: len(part.at)]:
                raise Refused(
                    f"--set gives {quoted(key)}, which the sweep sets as {quoted(heading)}; use one name for "
                    "it, or change the sweep"
                )


def is_swept_over(name: str, unit: Unit, entry: Entry, key: str) -> bool:
    """Whether a sweep sets all that the vehicle's key does, under whatever name."""
    with suppress(Refused):  # `assign` has the words for it
        part = entry.part(name, "parameter", key)
        swept = (heading for heading, origin in unit.origins.items() if origin.swept)
        return not unit.origins[key].swept and any(
            other.whole.identity == part.whole.identity and part.at[: len(other.at)] == other.at
            for other in (entry.part(name, "parameter", entry.as_spelled(heading)) for heading in swept)
        )
    return False


def _require_unit(unit: str, given: _Given) -> None:
    """A scenario's own plain number is in the model's unit. A sheet's may be in any."""
    variable = given.part.variable
    if isinstance(given.value, list) and variable.unit:
        with at(f"parameter {given.key}"):
            parameters.require_all_or_no_units(given.value)
    if not (given.origin and given.origin.unstated and given.valid_origin and measures.is_measured(variable)):
        return
    base = measures.likely(variable)
    is_ratio = not any(base.exponents) if base else measures.same(variable.unit or "", "1")
    if not (is_ratio and isinstance(given.value, str)):  # which is in "-"
        raise Refused(
            f"parameter {given.key}: is in {quoted(variable.unit)}, but its column states no unit; add "
            f"{unit_words.line_to_add(f'{unit}.{given.key}', variable.unit or '')} to [sweep], with the "
            'unit that its values are in, or units = "inputs" if each column is in its model\'s'
        )


def _require_one_name(given: _Given, by_index: dict[Index, _Given]) -> None:
    """Whoever sets a part under another name may not know that it is one, as an offline import does not."""
    for other in filter(None, (by_index.get(given.part.at[:n]) for n in range(len(given.part.at)))):
        if other.part.whole.name != given.part.whole.name:
            raise Refused(
                f"parameter {quoted(given.key)} is part of {quoted(other.key)}, and their values differ; "
                f"remove it, or name it {quoted(elements.named(other.part.whole.name, given.part.at))}"
            )


def _winners(rivals: list[_Given]) -> Iterator[_Given]:
    """Those that set some element in the end, the largest parts first."""
    strongest: dict[Index, tuple[int, _Given]] = {}
    for rank, each in sorted(
        ((each.rank, each) for each in rivals), key=lambda p: (len(p[1].part.at), -p[0])
    ):
        at = each.part.at
        if any(strongest[at[:n]][0] > rank for n in range(len(at) + 1) if at[:n] in strongest):
            continue
        if at not in strongest:
            strongest[at] = rank, each
            yield each
        elif (other := strongest[at][1]).typed() != each.typed():
            raise Refused(
                f"parameters {quoted(other.key)} and {quoted(each.key)} are one variable, "
                "and have different values; keep one"
            )
