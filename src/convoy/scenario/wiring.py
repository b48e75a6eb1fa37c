"""Checking connections against the models: both ends exist, and their types and units agree."""

from collections import defaultdict
from itertools import zip_longest
from typing import NamedTuple

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario import elements, headings, limits, measures, parameters
from convoy.scenario.catalogue import Entry
from convoy.scenario.definition import Mention, Scenario, Series, Wire, at, placed
from convoy.scenario.elements import Part
from convoy.scenario.interface import FLOATS, Value, Variable
from convoy.scenario.wording import listed, quoted, suggestion


class Coupling(NamedTuple):
    """A checked connection."""

    wire: Wire
    producer: str  # a unit or a table
    source: Part
    consumer: str
    target: Part
    conversion: tuple[float, float] | None
    map: tuple[tuple[int, int], ...]

    @property
    def output(self) -> Variable:
        return self.source.variable

    @property
    def input(self) -> Variable:
        return self.target.variable

    @property
    def signal(self) -> str:
        """The whole output, as UNIT.VARIABLE."""
        return f"{self.producer}.{self.source.whole.name}"

    @property
    def arithmetic(self) -> tuple[float, float] | None:
        """What the host computes. On an integer, `factor = 1` only says that the units may differ."""
        return self.conversion if self.input.type in FLOATS else None


class _Column(NamedTuple):
    """What a table's heading says about its column's unit."""

    unit: str | None  # one that is set apart, as in "speed [km/h]"
    heading: str | None
    mentions: tuple[Mention, ...]


def couple(scenario: Scenario, entries: dict[str, Entry]) -> dict[str, Coupling]:
    """The connections in the file's order, by the UNIT.INPUT that each feeds."""
    columns = {name: _columns(table) for name, table in scenario.tables.items()}
    couplings: dict[str, Coupling] = {}
    for number, wire in enumerate(scenario.connections, 1):
        try:
            coupling = _couple(wire, entries, columns)
            wire = coupling.wire
            if earlier := couplings.get(wire.target):
                raise Refused(
                    f"{wire.target} is wired twice: connection {list(couplings).index(wire.target) + 1} "
                    f"already feeds it from {earlier.wire.source}"
                )
            couplings[wire.target] = coupling
        except Refused as error:
            raise placed(f"connection {number}", error) from None
    return couplings


def by_input(couplings: dict[str, Coupling]) -> dict[tuple[str, str], list[Coupling]]:
    """By unit and whole variable."""
    found = defaultdict(list)
    for coupling in couplings.values():
        found[coupling.consumer, coupling.target.whole.name].append(coupling)
    return dict(found)


def check_parts(couplings: dict[str, Coupling], given: dict[str, dict[str, Value]]) -> None:
    """Each element of an array that is fed in parts needs one value. `given` has the units' parameters."""
    if not any(coupling.target.at for coupling in couplings.values()):
        return
    for (unit, name), feeding in by_input(couplings).items():
        whole, indices = feeding[0].target.whole, [coupling.target.at for coupling in feeding]
        if both := elements.clash(indices):
            larger, smaller = (elements.named(f"{unit}.{name}", index) for index in both)
            raise Refused(f"{smaller} is wired twice: {couplings[larger].wire.source} feeds all of {larger}")
        if not (elements.fill(whole.shape, indices) or elements.has_start(whole) or name in given[unit]):
            raise Refused(
                f"{unit}.{name} is only partly connected, and has no start value for the rest; "
                f"give one in units.{unit}.parameters"
            )


def _columns(table: Series) -> dict[str, _Column]:
    return {
        name: _Column(unit, heading, mentions or ())
        for name, unit, heading, mentions in zip_longest(
            table.columns, table.column_units, table.headings, table.mentions
        )
        if name is not None
    }


def _column_unit(wire: Wire, column: _Column, target: Variable) -> str | None:
    if not target.unit or wire.factor is not None or wire.offset is not None:
        return column.unit
    if column.unit:
        is_known = column.unit == target.unit or measures.usual(column.unit)
        return column.unit if is_known else measures.spelled_as(column.unit, target) or column.unit
    try:
        return headings.unit(column.heading, target, column.mentions) if column.heading else None
    except Refused as doubt:
        raise Refused(
            f"{wire.source}: {doubt}, and {wire.target} is in {quoted(target.unit)}; end the heading with "
            f"its unit in brackets, or add factor = 1 if the values are in {quoted(target.unit)}"
        ) from None


def _couple(wire: Wire, entries: dict[str, Entry], tables: dict[str, dict[str, _Column]]) -> Coupling:
    producer, _, output_name = wire.source.partition(".")
    consumer, _, input_name = wire.target.partition(".")
    if producer not in entries and producer not in tables:
        raise Refused(f"from: unknown unit {quoted(producer)}{suggestion(producer, [*entries, *tables])}")
    if consumer in tables:
        raise Refused(f"to: {consumer} is a table, and has no inputs")
    if consumer not in entries:
        raise Refused(f"to: unknown unit {quoted(consumer)}{suggestion(consumer, entries)}")
    if producer in entries:
        read = entries[producer].part(producer, "output", output_name)
    elif output_name not in tables[producer]:
        raise Refused(
            f"{producer} has no column {quoted(output_name)}{suggestion(output_name, tables[producer])}"
        )
    fed = entries[consumer].part(consumer, "input", input_name)
    target = fed.variable
    if producer in tables:
        # A column has no type of its own: it takes that of the input, if numbers can be of that type.
        kind = "Float64" if target.type in ("String", "Binary") else target.type
        unit = _column_unit(wire, tables[producer][output_name], target)
        read = elements.part(Variable(output_name, kind, unit=unit, items=target.items))
    source = read.variable
    if read.at or fed.at:  # one spelling of the brackets
        wire = replace(wire, source=f"{producer}.{source.name}", target=f"{consumer}.{target.name}")
    pairs = _pairs(wire, source, target)
    _check_types(wire, source, target, pairs)
    if wire.resolution is not None and target.type not in FLOATS:
        raise Refused(
            f"{wire.target} is {target.type}, and only a floating-point input can have a resolution"
        )
    return Coupling(wire, producer, read, consumer, fed, _conversion(wire, source, target), (*pairs.items(),))


def _pairs(wire: Wire, source: Variable, target: Variable) -> dict[int, int]:
    """A connection's `map`, with items and Booleans as numbers."""
    if not wire.map:
        return {}
    with at("map"):
        if {source.type, target.type} & {*FLOATS, "String", "Binary"}:
            raise Refused("only Booleans, integers and enumerations can be mapped")
        limits.require(len(wire.map), limits.MAP_PAIRS, "pairs")
        pairs = {
            int(parameters.scalar(old, source)): int(parameters.scalar(new, target)) for old, new in wire.map
        }
        if len(pairs) < len(wire.map):
            raise Refused("maps a value twice")
    return pairs


def mixes_enumeration(source: Variable, target: Variable) -> bool:
    """Whether one is an enumeration and the other an Int32 that holds its values, as FMI 2.0 passes both."""
    fits = all(-(1 << 31) <= value < 1 << 31 for _, value in source.items)
    return {source.type, target.type} == {"Int32", "Enumeration"} and fits


def _check_types(wire: Wire, source: Variable, target: Variable, pairs: dict[int, int]) -> None:
    if source.shape == target.shape and mixes_enumeration(source, target):
        if wire.factor is None:
            raise Refused(
                f"{wire.source} is {source.type}, but {wire.target} is {target.type}; "
                "if their numbers mean the same, add factor = 1"
            )
    elif (source.type, source.shape) != (target.type, target.shape):
        raise Refused(
            f"{wire.source} is {_type_name(source)}, but {wire.target} is {_type_name(target)}; "
            "connected variables need the same type and shape"
        )
    if source.cells != target.cells:
        raise Refused(
            f"{wire.source} and {wire.target} hold texts of different maximum lengths; "
            "ask their suppliers to publish the same"
        )
    if target.items:
        known = {value for _, value in target.items} | pairs.keys()
        if strange := [f"{name} = {value}" for name, value in source.items if value not in known]:
            raise Refused(f"{wire.source} has items that {wire.target} lacks: {listed(strange)}")


def _type_name(variable: Variable) -> str:
    return f"{variable.type}{list(variable.shape) or ''}"


def _conversion(wire: Wire, source: Variable, target: Variable) -> tuple[float, float] | None:
    if wire.factor is not None or wire.offset is not None:
        stated = (1.0 if wire.factor is None else wire.factor, 0.0 if wire.offset is None else wire.offset)
        return _for_floats(stated, wire, target)
    if wire.convert and not (source.unit and target.unit):
        bare = wire.target if source.unit else wire.source
        raise Refused(f"convert = true, but {bare} declares no unit; remove it, or give factor and offset")
    try:
        needed = measures.conversion(source, target)
    except Refused as reason:
        raise Refused(
            f"{_both_units(wire, source, target)}: {reason}; if that is right, give factor and offset"
        ) from None
    if needed and not wire.convert:
        raise Refused(f"{_both_units(wire, source, target)}; add convert = true, or give factor and offset")
    return needed and _for_floats(needed, wire, target)


def _for_floats(conversion: tuple[float, float], wire: Wire, target: Variable) -> tuple[float, float]:
    if target.type in FLOATS or conversion == (1.0, 0.0):
        return conversion
    raise Refused(f"{wire.target} is {target.type}, and only floating-point values can be converted")


def _both_units(wire: Wire, source: Variable, target: Variable) -> str:
    return f"{wire.source} is in {quoted(source.unit)}, but {wire.target} is in {quoted(target.unit)}"
