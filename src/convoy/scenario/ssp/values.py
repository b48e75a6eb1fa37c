"""Parameter sets (SSV), parameter mappings (SSM), units and transformations."""

import math
from collections import ChainMap
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import measures
from convoy.scenario.model.definition import at
from convoy.scenario.model.interface import BaseUnit, Value, Variable
from convoy.scenario.quantities import connectors
from convoy.scenario.quantities.connectors import IDENTITY
from convoy.scenario.ssp.documents import Documents, XmlNode
from convoy.text import listed, quoted

_REALS = ("Real", "Float64", "Float32")
_INTEGERS = ("Integer", *(f"{sign}Int{bits}" for sign in ("", "U") for bits in (8, 16, 32, 64)))
_TEXTS = ("String", "Enumeration", "Binary")


class Hop(NamedTuple):
    """A connection or a mapping entry, and the unit at its far end."""

    node: XmlNode
    unit: Variable | None = None

    @property
    def transformation(self) -> XmlNode | None:
        return next((child for child in self.node.all("*") if child.tag.endswith("Transformation")), None)


class Bound(NamedTuple):
    """A value from a parameter set."""

    values: list[Value]
    shape: tuple[int, ...]  # empty unless it is an array
    unit: Variable | None
    hop: Hop  # its mapping entry, or else the parameter itself
    items: tuple[tuple[str, int], ...] = ()  # of the enumeration that it names
    rank: tuple[int, int] = (0, 0)  # its binding's level, which is 0 at the top and less below, and its place
    rival: XmlNode | None = None  # a parameter of the same set and name, with another value


class Units:
    """The units that the files define, looked up from the elements that use them."""

    def __init__(self) -> None:
        self._defined: dict[XmlNode, dict[str, BaseUnit]] = {}

    def of(self, node: XmlNode, scope: XmlNode) -> Variable | None:
        """The unit of a connector or a parameter. `scope` is its parameter set, or its file's root."""
        name = next((child.get("unit") for child in node.all("*") if child.tag in _REALS), "")
        if not name:
            return None
        defined = ChainMap(self._in(scope), self._in(scope.top()))
        name = name if name in defined else measures.bare(name)
        return Variable("", unit=name, base_unit=defined.get(name))

    def _in(self, scope: XmlNode) -> dict[str, BaseUnit]:
        if scope not in self._defined:
            self._defined[scope] = {
                unit.need("name"): BaseUnit(
                    tuple(base.integer(base.get(dimension, "0")) for dimension in measures.DIMENSIONS),
                    base.number(base.get("factor", "1")),
                    base.number(base.get("offset", "0")),
                )
                for unit in scope.all("Units/Unit")
                for base in unit.all("BaseUnit")
            }
        return self._defined[scope]


def _as_differences(unit: Variable | None, hops: Sequence[Hop]) -> tuple[Variable | None, Sequence[Hop]]:
    """SSP cannot call a value a difference, so its units become differences where a model's variable is one.

    Between two models that disagree, that is clear only if no unit on the way has an offset.
    """
    units = [each for each in (unit, *(hop.unit for hop in hops)) if each]
    disagree = any(each.name and not each.relative for each in units)  # only a model's variable has a name
    bases = [each.base_unit or measures.usual(each.unit or "") for each in units]
    if not any(each.relative for each in units) or (disagree and any(base and base.offset for base in bases)):
        return unit, hops
    return _relative(unit, hops)


def _relative(unit: Variable | None, hops: Sequence[Hop]) -> tuple[Variable | None, Sequence[Hop]]:
    """The same way, with every unit taken as a difference."""
    return unit and replace(unit, relative=True), [
        hop._replace(unit=hop.unit and replace(hop.unit, relative=True)) for hop in hops
    ]


def linear(unit: Variable | None, hops: Sequence[Hop]) -> tuple[float, float]:
    """The factor and offset that a value in `unit` meets on its way. Each hop converts, then transforms."""
    factor, offset = IDENTITY
    unit, hops = _as_differences(unit, hops)
    for hop in hops:
        changes = []
        if unit and hop.unit and not hop.node.flag("suppressUnitConversion"):
            with at(str(hop.node)):
                changes.append(measures.conversion(unit, hop.unit) or IDENTITY)
        if (change := hop.transformation) and change.tag == "LinearTransformation":
            changes.append(
                (change.number(change.get("factor", "1")), change.number(change.get("offset", "0")))
            )
        for scale, shift in changes:
            factor, offset = scale * factor, scale * offset + shift
        unit = hop.unit or (None if hop.node.flag("suppressUnitConversion") else unit)
    return factor, offset


def require_one_reading(
    source: tuple[Variable | None, Variable | None], hops: Sequence[Hop], connector: Variable | None
) -> None:
    """Refuses a way whose result depends on whether a connector's unit counts, where its model has another.

    `source` has the unit of the way's start, and that of its connector. The last hop has the model's unit.
    """
    unit, first = source
    own = hops[-1].unit
    # Between two known units, a way that only converts gives the same whatever its connectors say.
    is_settled = only_converts(hops) and sum(map(bool, (unit, *(hop.unit for hop in hops)))) > 1
    changes = []
    for pair, stated, variable in ((unit, first), first, unit), ((connector, own), connector, own):
        try:
            changes.append(connectors.between(*pair))
        except Refused:
            if not is_settled:
                raise _two_readings(hops[-1], stated, variable) from None
            changes.append(None)
    before, after = changes
    if before or after:
        by_connectors = [*hops[:-1], hops[-1]._replace(unit=_like(connector, own))] if after else hops
        way = linear(_like(first, unit) if before else unit, by_connectors)
        if not connectors.is_same([before, way, after], linear(unit, hops)):
            raise _two_readings(hops[-1], *((connector, own) if after else (first, unit)))


def _two_readings(hop: Hop, stated: Variable | None, own: Variable | None) -> Refused:
    assert stated and own
    return Refused(
        f"{hop.node}: the connector of {quoted(own.name)} is in {quoted(stated.unit)}, but the "
        f"model's variable in {quoted(own.unit)}, and the value depends on which counts; give the "
        "connector the model's unit, and state the value's own unit or adapt the transformation"
    )


def _like(unit: Variable | None, other: Variable | None) -> Variable | None:
    return unit and replace(unit, relative=bool(other and other.relative))


def shifts_zero(unit: Variable | None, hops: Sequence[Hop]) -> bool:
    """Whether the way would give a difference another value, as from degC to K."""
    return not math.isclose(linear(unit, hops)[1], linear(*_relative(unit, hops))[1], abs_tol=1e-9)


def only_converts(hops: Sequence[Hop]) -> bool:
    return not any(hop.transformation or hop.node.flag("suppressUnitConversion") for hop in hops)


def usual_name(unit: Variable | None) -> str | None:
    """What a scenario calls the unit, if anything."""
    own = [unit.unit] if unit and unit.unit in measures.COMMON else []
    for name in (*own, *measures.COMMON):
        base = measures.COMMON[name]
        with suppress(Refused):
            if unit and measures.conversion(unit, Variable("", unit=name, base_unit=base)) is None:
                return name
    return None


def delivered(bound: Bound, hops: Sequence[Hop]) -> list[Value]:
    """The values at the end of the hops."""
    if bound.rival:
        raise Refused(f"{bound.rival}: gives {quoted(bound.rival.get('name'))} a second value; keep one")
    values = bound.values
    if all(isinstance(value, float) for value in values):
        for change in (hop.transformation for hop in hops):
            if change and change.tag != "LinearTransformation":
                raise Refused(f"{change}: {change.tag} cannot map a floating-point value")
        factor, offset = linear(bound.unit, hops)
        return values if (factor, offset) == IDENTITY else [factor * value + offset for value in values]
    for hop in hops:
        if change := hop.transformation:
            if change.tag == "LinearTransformation":
                raise Refused(f"{change}: a LinearTransformation needs a floating-point value")
            table = mapping(change)
            values = [_as_mapped(value, bound, change) for value in values]
            values = [table.get(value, value) for value in values]
    if linear(bound.unit, hops) != IDENTITY:
        raise Refused(f"{bound.hop.node}: only a floating-point value can change its unit; make it a Real")
    return values


def _as_mapped(value: Value, bound: Bound, change: XmlNode) -> Value:
    """The value in the terms of a mapping. An enumeration's item has both a name and a number."""
    kind = change.tag.removesuffix("MappingTransformation")
    if type(value) is {"Boolean": bool, "Integer": int, "Enumeration": str}.get(kind):
        return value
    for name, number in bound.items if kind != "Boolean" else ():
        if value in (name, number):
            return number if kind == "Integer" else name
    raise Refused(
        f"{change}: {change.tag} cannot map {quoted(value)}; give the value and the mapping the same type, "
        "or define the value's enumeration in its parameter set"
    )


def mapping(transformation: XmlNode) -> dict[Value, Value]:
    """What a Boolean, integer or enumeration mapping changes. Any other value passes as it is."""
    kind = transformation.tag.removesuffix("MappingTransformation")
    table: dict[Value, Value] = {}
    for entry in transformation.all("MapEntry"):
        source, target = (_value(entry, kind, entry.need(end)) for end in ("source", "target"))
        if table.setdefault(source, target) != target:
            raise Refused(f"{entry}: maps {quoted(source)} a second time; keep one entry")
    return table


def mapped(hops: Sequence[Hop]) -> dict[Value, Value]:
    """What all the mappings on a way change, one after another."""
    whole: dict[Value, Value] = {}
    changes = [each for hop in hops if (each := hop.transformation) and each.tag != "LinearTransformation"]
    for change in changes:
        if change.tag != changes[0].tag:
            raise Refused(f"{change}: follows a {changes[0].tag} on the same signal; use one kind for both")
        pairs = mapping(change)
        whole = pairs | {first: pairs.get(value, value) for first, value in whole.items()}
    return whole


def spare_sources(hops: Sequence[Hop]) -> set[Value]:
    """The values that the way's start may never give.

    Those are integers that not every type holds, and what only later mappings start from.
    """
    first = next(filter(None, (mapped([hop]) for hop in hops)))
    sources = (old for old in mapped(hops) if not isinstance(old, bool))
    return {old for old in sources if old not in first or (isinstance(old, int) and not 0 <= old <= 127)}


def last_unit(bound: Bound, hops: Sequence[Hop]) -> tuple[Variable | None, Hop | None]:
    """The unit that the value ends up in, and the first hop that transforms it without naming one."""
    unit, blind = bound.unit, None
    for hop in hops:
        if hop.unit or hop.node.flag("suppressUnitConversion"):
            unit, blind = hop.unit, None
        elif unit and hop.transformation:
            blind = blind or hop
    return unit, blind


def shape_of(node: XmlNode) -> tuple[int, ...]:
    """Of a connector or a parameter. A size that is not given as a number is 0."""
    return tuple(each.integer(each.get("size", "0")) for each in node.all("Dimension"))


def parameter_set(node: XmlNode, units: Units) -> dict[str, Bound]:
    """The values of a ParameterSet, by name."""
    found: dict[str, Bound] = {}
    for parameter in node.all("Parameters/Parameter"):
        kinds = (*_REALS, *_INTEGERS, *_TEXTS, "Boolean")
        typed = next((child for child in parameter.all("*") if child.tag in kinds), None)
        if typed is None:
            raise Refused(f"{parameter}: the parameter {quoted(parameter.get('name'))} has no value")
        if typed.tag in _TEXTS:
            texts = [each.need("value") for each in typed.all("Value") or [typed]]
        else:
            texts = typed.need("value").split() or [""]
        values = [_value(typed, typed.tag, text) for text in texts]
        shape = shape_of(parameter)
        if (len(values) > 1 or shape) and math.prod(shape or (0,)) != len(values):
            shape = (len(values),)
        items = tuple(
            (item.need("name"), item.integer(item.need("value")))
            for scope in (node.top(), node)
            for enumeration in (scope.all("Enumerations/Enumeration") if typed.get("name") else ())
            if enumeration.get("name") == typed.get("name")
            for item in enumeration.all("Item")
        )
        unit = units.of(parameter, node)
        bound, name = Bound(values, shape, unit, Hop(parameter), items), parameter.need("name")
        if found.setdefault(name, bound)[:3] != bound[:3]:
            found[name] = found[name]._replace(rival=parameter)
    return found


def bindings(
    owner: XmlNode, level: int, documents: Documents, units: Units
) -> Iterator[tuple[str, Bound | None]]:
    """What a component's or a system's bindings set, the weakest first. None is for a value left unmapped."""
    for place, binding in enumerate(owner.all("ParameterBindings/ParameterBinding")):
        contents = _contents(binding, "ParameterValues/ParameterSet", owner, documents)
        values = {
            binding.get("prefix") + name: bound._replace(rank=(level, place))
            for name, bound in parameter_set(contents, units).items()
        }
        if mapping := binding.first("ParameterMapping"):
            yield from _renamed(values, _contents(mapping, "ParameterMapping", owner, documents))
        else:
            yield from values.items()


def _renamed(values: dict[str, Bound], mapping: XmlNode) -> Iterator[tuple[str, Bound | None]]:
    """A mapping may serve sets with more values or with fewer. Both at once is what a misspelling leaves."""
    entries = mapping.all("MappingEntry")
    sources = {entry.need("source") for entry in entries}
    unmapped = [name for name in values if name not in sources]
    targets: dict[str, str] = {}
    for entry in entries:
        source, target = entry.need("source"), entry.need("target")
        if source in values:
            if targets.setdefault(target, source) != source:
                raise Refused(f"{entry}: maps a second value to {quoted(target)}; keep one entry")
            yield target, values[source]._replace(hop=Hop(entry))
        elif source and unmapped:  # exporters write an empty source for a target that has none
            raise Refused(
                f"{entry}: no value is called {quoted(source)}, and no entry maps {listed(unmapped)}; "
                "correct the entry's source, or remove the entry"
            )
    yield from ((name, None) for name in unmapped)


def _contents(referrer: XmlNode, inline: str, owner: XmlNode, documents: Documents) -> XmlNode:
    """What a binding or a mapping holds inline, or names as its source."""
    tag = inline.rpartition("/")[2]
    if not referrer.get("type", "application/x-ssp-parameter-").startswith("application/x-ssp-parameter-"):
        raise Refused(
            f"{referrer}: parameters of type {quoted(referrer.get('type'))} cannot be read; use SSV"
        )
    if referrer.get("source") and referrer.get("sourceBase") == "component" and owner.get("source"):
        return documents.read(documents.follow(referrer, within=owner), tag)
    if referrer.get("source"):
        return documents.read(documents.follow(referrer), tag)
    if contents := referrer.first(inline):
        return contents
    raise Refused(f"{referrer}: has neither a source nor a {tag}")


def _value(node: XmlNode, kind: str, text: str) -> Value:
    if kind in _REALS:
        return node.number(text, may_be_infinite=True)  # only one that is used must be finite
    if kind in _INTEGERS:
        return node.integer(text)
    return node.truth(text) if kind == "Boolean" else text
