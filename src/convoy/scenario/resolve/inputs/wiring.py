"""Checking connections against the models: both ends exist, and their types and units agree."""

import math
from collections import defaultdict
from typing import NamedTuple

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import elements, limits, measures, parameters, widening
from convoy.scenario.model.definition import CONSTANTS, Scenario, Stored, Wire, at, numbered, placed
from convoy.scenario.model.elements import Part
from convoy.scenario.model.interface import FLOATS, Value, Variable
from convoy.scenario.model.plan import Heading
from convoy.scenario.quantities import connectors, table_columns
from convoy.scenario.resolve.inputs import enumerations
from convoy.scenario.resolve.inputs.catalogue import Entry
from convoy.text import listed, quoted, suggestion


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


def couple(scenario: Scenario, entries: dict[str, Entry]) -> dict[str, Coupling]:
    """The connections in the file's order, by their keys: the UNIT.INPUT that each feeds, but for sums."""
    columns = {name: table_columns.headings_of(table) for name, table in scenario.tables.items()}
    couplings: dict[str, Coupling] = {}
    first_by_variable: dict[tuple[str, str | int], Coupling] = {}
    numbers: dict[str, int] = {}
    for number, wire in numbered(scenario.connections):
        try:
            coupling = _couple(wire, entries, columns, scenario)
            wire = coupling.wire
            if earlier := couplings.get(wire.key):
                raise Refused(
                    f"{wire.target} is wired twice: connection {numbers[wire.key]} "
                    f"already feeds it from {earlier.wire.source}"
                    + (coupling.input.type in FLOATS)
                    * "; to add them up, give one from with a list"
                )
            whole = coupling.target.whole
            first = first_by_variable.setdefault((coupling.consumer, whole.identity), coupling)
            if first.target.whole.name != whole.name:
                raise Refused(
                    f"{wire.target} is wired twice: {first.wire.source} already feeds it as "
                    f"{first.wire.target}, another name of the same variable"
                )
            couplings[wire.key], numbers[wire.key] = coupling, number
        except Refused as error:
            raise placed(f"connection {number}", error) from None
    return couplings


def by_input(couplings: dict[str, Coupling]) -> dict[tuple[str, str], list[Coupling]]:
    """By unit and whole variable."""
    found = defaultdict(list)
    for coupling in couplings.values():
        found[coupling.consumer, coupling.target.whole.name].append(coupling)
    return dict(found)


def check_parts(couplings: dict[str, Coupling], given: dict[str, dict[str | int, str]]) -> None:
    """Each element of an array that is fed in parts needs one value.

    `given` has the names of each unit's parameters, by their identities.
    """
    if not any(coupling.target.at for coupling in couplings.values()):
        return
    for (unit, name), feeding in by_input(couplings).items():
        whole, indices = feeding[0].target.whole, [each.target.at for each in feeding if each.wire.term <= 1]
        if both := elements.clash(indices):
            larger, smaller = (elements.named(f"{unit}.{name}", index) for index in both)
            raise Refused(f"{smaller} is wired twice: {couplings[larger].wire.source} feeds all of {larger}")
        if elements.fill(whole.shape, indices):
            continue
        if (set_as := given[unit].get(whole.identity)) not in (None, name):
            raise Refused(f"{unit}.{name} is partly connected, and is also set as {set_as}; use one name")
        if not (set_as or elements.has_start(whole)):
            raise Refused(
                f"{unit}.{name} is only partly connected, and has no start value for the rest; "
                f"give one in units.{unit}.parameters"
            )


def _column_unit(wire: Wire, heading: Heading, target: Variable) -> str | None:
    table, _, name = wire.source.partition(".")
    unit = table_columns.unit_beside(name, heading, target)
    if unit or not measures.is_measured(target) or (heading.as_inputs and not wire.convert):
        return unit
    if wire.convert:  # so its unit is hardly the input's, and a line with that one must not be pasted
        raise Refused(
            f"{wire.source} states no unit to convert to {quoted(target.unit)} from"
            + heading.as_inputs * ', and units = "inputs" gives none'
            + f"; {table_columns.advice(table, name, 'UNIT')}"
        )
    raise Refused(
        f"{wire.source} states no unit, but {wire.target} is in {quoted(target.unit)}; "
        + table_columns.advice(table, name, target.unit or "")
        + (table != CONSTANTS) * ', or units = "inputs" if each column is in its input\'s'
    )


def _couple(
    wire: Wire, entries: dict[str, Entry], tables: dict[str, dict[str, Heading]], scenario: Scenario
) -> Coupling:
    # Where a connection has been run before, what its numbers mean is not judged again.
    as_stated = wire.has_factor or scenario.stored is not None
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
        if wire.from_unit:
            raise Refused("from_unit: a column or a constant states its own unit; remove the key")
        # A column has no type of its own: it takes that of the input, if numbers can be of that type.
        kind = "Float64" if target.type in ("String", "Binary") else target.type
        heading = tables[producer][output_name]
        unit = heading.unit if as_stated else _column_unit(wire, heading, target)
        read = elements.part(
            Variable(output_name, kind, unit=unit, relative=target.relative, items=target.items)
        )
    source = read.variable
    if read.at or fed.at:  # one spelling of the brackets
        wire = replace(wire, source=f"{producer}.{source.name}", target=f"{consumer}.{target.name}")
    recorded = tables[producer][output_name].items if producer in tables else None
    if wire.spare_map:
        limits.require(len(wire.spare_map), limits.MAP_PAIRS, "pairs")
        spare = [pair for pair in wire.spare_map if recorded is not None or can_give(source, pair[0])]
        wire = replace(wire, map=(*wire.map, *spare), spare_map=())
    if wire.term and target.type not in FLOATS:
        raise Refused(f"{wire.target} is {target.type}, and only a floating-point input can take a sum")
    pairs = _pairs(wire, source, target, recorded)
    _check_types(wire, source, target, pairs)
    if wire.resolution is not None and target.type not in FLOATS:
        raise Refused(
            f"{wire.target} is {target.type}, and only a floating-point input can have a resolution"
        )
    if wire.average and target.type not in FLOATS:
        raise Refused(f"{wire.target} is {target.type}, and only a floating-point input can be averaged")
    if recorded is not None:
        arriving = [(name, pairs.get(code, code)) for name, code in recorded]
        why = enumerations.misnumbered(arriving, target, enumerations.named_states(wire.map, recorded))
        why = why and why + ", after its map" * bool(pairs)
    else:
        why = enumerations.disagreement(source, target, pairs)
    if why and not as_stated:
        raise Refused(
            f"{wire.source} and {wire.target} number their items differently: {why}; "
            "pair them by name with map, or add factor = 1 if their numbers mean the same"
        )
    if scenario.stored and not wire.has_factor:
        conversion = _stored_conversion(scenario.stored, wire, target)
    else:
        conversion = _stated_conversion(wire, target) if as_stated else _conversion(wire, source, target)
    if conversion and not scenario.stored and wire.has_factor and any(wire.connectors):
        connectors.require_fit(conversion, source, target, wire.connectors)
    return Coupling(wire, producer, read, consumer, fed, conversion, (*pairs.items(),))


def can_give(output: Variable, value: Value) -> bool:
    """An enumeration gives only its items, each of which has a name and a number."""
    if output.items:
        return any(value in item for item in output.items)
    return not isinstance(value, int) or parameters.fits_type(value, output)


def _pairs(
    wire: Wire, source: Variable, target: Variable, recorded: tuple[tuple[str, int], ...] | None
) -> dict[int, int]:
    """A connection's `map`, with items and Booleans as numbers. `recorded` is None for an output."""
    if not wire.map:
        return {}
    with at("map"):
        if {source.type, target.type} & {*FLOATS, "String", "Binary"}:
            raise Refused("only Booleans, integers and enumerations can be mapped")
        limits.require(len(wire.map), limits.MAP_PAIRS, "pairs")
        given = list(wire.map)
        if recorded is not None:  # a column may hold any code
            given, source = enumerations.by_recorded_codes(given, recorded, target), replace(source, items=())
        pairs = {
            int(parameters.scalar(old, source)): int(parameters.scalar(new, target)) for old, new in given
        }
        if len(pairs) < len(given):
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
    elif source.shape != target.shape or not widening.holds_all(target.type, source.type):
        raise Refused(
            f"{wire.source} is {_type_name(source)}, but {wire.target} is {_type_name(target)}; "
            "connected variables need the same type and shape, but an output may feed a wider type that "
            "holds all its values exactly"
        )
    if target.guarded and target.type == "Binary":
        raise Refused(f"{wire.target} is a Binary, and its owner has not listed it in `binaries`")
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


def _stated_conversion(wire: Wire, target: Variable) -> tuple[float, float] | None:
    stated = (1.0 if wire.factor is None else wire.factor, 0.0 if wire.offset is None else wire.offset)
    return _for_floats(stated, wire, target) if wire.has_factor else None


def _stored_conversion(stored: Stored, wire: Wire, target: Variable) -> tuple[float, float] | None:
    conversion = stored.conversions.get(wire.key)
    if conversion and not all(map(math.isfinite, conversion)):
        raise Refused("its stored factor or offset is not finite")
    return conversion and _for_floats(conversion, wire, target)


def _conversion(wire: Wire, source: Variable, target: Variable) -> tuple[float, float] | None:
    source, target = (
        connectors.completed(source, wire.from_unit, target),
        connectors.completed(target, wire.to_unit, source),
    )
    if wire.convert and not (source.unit and target.unit):
        bare = wire.target if source.unit else wire.source
        raise Refused(f"convert = true, but {bare} declares no unit; remove it, or give factor and offset")
    if any(wire.connectors) and not (source.unit and target.unit):
        connectors.require_fit(connectors.IDENTITY, source, target, wire.connectors)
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
