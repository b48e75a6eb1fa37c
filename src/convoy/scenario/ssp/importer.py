"""Writing the scenario file for an SSP system."""

import math
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import tomli_w

from convoy.errors import Refused
from convoy.scenario.model import elements, measures, validation
from convoy.scenario.model.definition import CONSTANTS, at
from convoy.scenario.model.elements import Index
from convoy.scenario.model.interface import Interface, Value, Variable
from convoy.scenario.quantities import connectors
from convoy.scenario.quantities.connectors import IDENTITY, NO_UNITS
from convoy.scenario.resolve.inputs.wiring import can_give, mixes_enumeration
from convoy.scenario.ssp import counting, matching, precedence, values
from convoy.scenario.ssp.documents import Documents, XmlNode, on_disk
from convoy.scenario.ssp.matching import Found, Match
from convoy.scenario.ssp.precedence import OVER_THE_SYSTEM, Offer, Place, Setting
from convoy.scenario.ssp.structure import Element, End, Structure, Way, stated_steps_s
from convoy.scenario.ssp.values import Bound, Hop
from convoy.text import listed, printable, quoted


class Imported(NamedTuple):
    """The text of the scenario file."""

    toml: str
    notes: list[str]  # what the scenario leaves out; the file repeats them as comments


def import_ssp(
    path: Path,
    models: Sequence[Interface] = (),
    *,
    mapping: Mapping[str, str] | None = None,
    supplier: str | None = None,
    step_s: float | None = None,
    stop_s: float | None = None,
    parameter_files: Sequence[Path] = (),
    variant: str = "",
    first_index: int | None = None,
) -> Imported:
    """The scenario for an .ssp package or an .ssd file.

    `mapping` gives SUPPLIER/MODEL for a component's name or an FMU's. Any other component gets the model in
    `models` that is named like its FMU, looking only at `supplier` if one is given. `parameter_files` are
    .ssv files that apply to the whole system, over its own bindings. `variant` is another .ssd in the
    package. `first_index` is that of an array's first element in connections, if they do not show it.
    """
    if path.suffix.lower() == ".ssv":
        raise Refused(f"{path}: holds only parameters; import an .ssp or .ssd file, and add this one to it")
    with Documents() as documents:
        description = documents.system_description(on_disk(path), variant)
        structure = Structure(description, documents)
        for place, file in enumerate(parameter_files):
            contents = documents.read(on_disk(file), "ParameterSet")
            for name, bound in values.parameter_set(contents, structure.units).items():
                structure.bind(structure.top, name, bound._replace(rank=(OVER_THE_SYSTEM, place)))
        with at(str(path)):
            if not structure.components:
                raise Refused("has no components")
            matches = matching.match(structure.components, models, mapping or {}, supplier, documents)
    draft = _Draft(structure, matches, counting.first_index(structure, matches, first_index))
    if step_s is None:
        of_parts = {own_s for component in matches for own_s in component.steps_s}
        step_s = _single_step_s(
            stated_steps_s(structure.top.node) or of_parts, str(description.place), "give one with --step"
        )
    times = _times(description, step_s, stop_s, draft)
    for component, match in matches.items():
        draft.units[match.unit] |= _own_step(component, times)
        draft.units[match.unit] |= {"solver": match.solver} if match.solver else {}
    notes = [f"{problem}: {listed(names)}" for problem, names in draft.problems.items() if names]
    comments = [
        f"Imported from {path.name}.",
        *(f"{p}: {', '.join(n)}" for p, n in draft.problems.items() if n),
    ]
    blocks = [
        "".join(f"# {printable(comment)}\n" for comment in comments),
        tomli_w.dumps(times),
        *(tomli_w.dumps({"units": {name: unit}}) for name, unit in draft.units.items()),
        *([tomli_w.dumps({CONSTANTS: draft.constants})] if draft.constants else []),
        *map(_connection_block, draft.connections),
    ]
    return Imported("\n".join(blocks), notes)


def _connection_block(connection: dict[str, Any]) -> str:
    """A unit's definition becomes a table within the connection."""
    text = tomli_w.dumps({"connections": connection})
    return text.replace("[connections]", "[[connections]]", 1)


class _Draft:
    """The scenario's units, constants and connections."""

    def __init__(self, structure: Structure, matches: dict[Element, Match], first_index: int) -> None:
        self.units: dict[str, dict[str, Any]] = {
            each.unit: {"model": each.model} for each in matches.values()
        }
        self.constants: dict[str, Value] = {}
        self.connections: list[dict[str, Any]] = []
        self.problems: dict[str, list[str]] = {
            "values that fit no element are left out": [*structure.unused],
            "values that their mapping does not name are left out": [*structure.unmapped],
        }
        self._settings: list[Setting] = []
        self._wired: set[Place] = set()  # what components feed
        self._unreached = dict(structure.valued)
        self._reads, self._matches, self._first_index = structure.reads, matches, first_index
        for model in dict.fromkeys(each.model for each in matches.values() if each.variables is None):
            self.note("not on offer, so variables and units are unchecked", model)
        for component in matches:
            for name in {**component.kinds, **component.bound}:
                for way in structure.trace(End(component, name)):
                    self._feed(End(component, name), way)
        self._set_strongest()
        for end in self._unreached:
            self.note("values on connectors that lead to no component are left out", str(end))

    def note(self, problem: str, name: str) -> None:
        self.problems.setdefault(problem, []).append(name)

    def _counted(self, index: Index) -> Index:
        return tuple(i + 1 - self._first_index for i in index)

    def _name(self, end: End, index: Index = ()) -> str:
        return elements.named(f"{self._matches[end.element].unit}.{end.connector}", self._counted(index))

    def _part_of(self, bound: Bound, end: End, index: Index) -> Bound:
        if not index:
            return bound
        stated = end.element.shapes.get(end.connector, ())
        shape = stated if stated and math.prod(stated) == len(bound.values) else bound.shape
        with at(str(bound.hop.node)):
            span = elements.span(str(end), shape, self._counted(index))
        return bound._replace(values=bound.values[span], shape=shape[len(index) :])

    def _found(self, end: End, index: Index) -> Found:
        return self._matches[end.element].find(elements.named(end.connector, self._counted(index)))

    def _place(self, end: End, index: Index) -> Place:
        found = self._found(end, index)
        return (end.element, found.identity), found.at

    def _published(self, end: End, index: Index) -> tuple[str | None, Variable | None]:
        """The variable's kind and the description of that part, as far as they are known."""
        if self._matches[end.element].variables is not None:
            return self._found(end, index)[:2]
        kind = end.element.kinds.get(end.connector, "parameter")
        return "parameter" if kind == "structuralParameter" else kind, None

    def _unit(self, end: End, index: Index) -> Variable | None:
        """The model's own unit, or else the one that the system description gives its connector."""
        variable = self._published(end, index)[1]
        if not variable or not (variable.unit or end.unit):
            return end.unit
        return connectors.in_unit(variable, end.unit) if end.unit else variable

    def _feed(self, end: End, way: Way) -> None:
        index, chain = way
        hops = [hop for *_, hop in reversed(chain)]
        if hops:
            hops[-1] = hops[-1]._replace(unit=self._unit(end, index))
        is_wired = bool(chain) and chain[-1][0].element.is_component
        if is_wired:
            self._wired.add(self._place(end, index))
            self._connect(*chain[-1][:2], end, index, hops)
        offers = []  # A value on a system's connector reaches all that it feeds. The outermost comes first.
        for skipped, (source, part, _) in enumerate(reversed(chain)):
            if not source.element.is_component and (bound := source.element.bound.get(source.connector)):
                self._unreached.pop(source, None)
                first = bound.hop._replace(unit=source.unit)
                offers.append(Offer(source, self._part_of(bound, source, part), [first, *hops[skipped:]]))
        if (own := end.element.bound.get(end.connector)) and (offers or not index):
            offers.append(
                Offer(end, self._part_of(own, end, index), [own.hop._replace(unit=self._unit(end, index))])
            )
        if offers:
            self._settings.append(
                Setting(end, index, self._place(end, index), self._chosen(offers, is_wired))
            )
        elif own or is_wired:
            return
        elif chain and self._published(end, index)[0] == "input" and chain[-1][0] not in self._reads:
            problem = "inputs that nothing in the system feeds keep their start values"
            self.note(problem, self._name(end, index))

    def _set_strongest(self) -> None:
        judged = list(precedence.judged(self._settings, self._wired))
        names = {each.place: self._name(each.end, each.part) for each, counts, _ in judged if counts}
        for (end, index, place, offer), counts, is_alone in judged:
            if counts:
                name = _name_within(place, names) or self._name(end, index)
                self._set(name, end, index, offer, is_start=not is_alone)
            else:
                self.note(
                    "values that a binding of an alias or their whole array overrules are left out", str(end)
                )

    def _chosen(self, offers: list[Offer], is_wired: bool) -> Offer:
        outermost, strongest = offers[0], max(offers, key=lambda offer: offer.bound.rank)
        if not is_wired and strongest is not outermost:
            precedence.require_agreement(strongest, outermost)
        for offer in offers:
            if offer.bound.rank == strongest.bound.rank and offer.delivered() != strongest.delivered():
                self.note("values that a connection overrules are left out", str(offer.holder))
        return strongest

    def _lacks_unit(self, end: End) -> bool:
        """Whether only the model, which is not on offer, could tell the variable's unit."""
        return self._matches[end.element].variables is None and not end.unit

    def _is_unchecked(self, end: End, index: Index) -> bool:
        """Whether the connector states a unit, and no model is known to have one."""
        variable = self._published(end, index)[1]
        return bool(end.unit and end.unit.unit not in NO_UNITS and not (variable and variable.unit))

    def _set(self, name: str, end: End, index: Index, offer: Offer, is_start: bool) -> None:
        """An input gets a constant, unless the value `is_start` because others reach its variable too."""
        _, bound, hops = offer
        kind, variable = self._published(end, index)
        given = values.delivered(bound, hops)
        if kind in ("parameter", "input") and not all(
            math.isfinite(v) for v in given if isinstance(v, float)
        ):
            raise Refused(f"{bound.hop.node}: the value for {name} is not a finite number; give a large one")
        is_measure = type(given[0]) in (int, float)
        if is_measure:
            values.require_one_reading((bound.unit, None), hops, end.unit)
        own_shape = variable.shape if variable and not variable.sized_by else None
        _require_shape(bound, name, own_shape or end.element.shapes.get(end.connector, ())[len(index) :])
        first = (self._first_index,) * len(bound.shape)
        if not kind and first and self._published(end, index + first)[0] in ("parameter", "input"):
            raise Refused(
                f"{bound.hop.node}: the model has each element of {quoted(str(end))} as a variable of its "
                f"own; bind a value to each, such as {quoted(self._name(end, index + first))}"
            )
        if variable and variable.type != "String" and (kind == "input" or not variable.items):
            numbers = dict(variable.items or bound.items)  # a constant or an integer knows no item's name
            given = [numbers.get(each, each) if isinstance(each, str) else each for each in given]
        is_array = bool(variable and variable.shape) or bool(bound.shape)
        is_number = not is_array and isinstance(given[0], int | float)
        is_number = is_number and (isinstance(given[0], float) or abs(given[0]) < 1 << 53)  # as a constant is
        # With neither the model nor a connector to say which unit it needs, `check` must convert it later.
        unit = None
        if self._lacks_unit(end) and is_measure:
            last, blind = values.last_unit(bound, hops)
            if blind:
                raise _needs_unit(end, blind)
            unit = last and last.unit
        elif not variable and self._is_unchecked(end, index) and is_measure:
            unit = _connectors_unit(end, hops[-1])  # the model may have another one than its connector
        shifts = not variable and isinstance(bound.values[0], float) and values.shifts_zero(bound.unit, hops)
        if shifts:
            given, unit = bound.values, values.usual_name(bound.unit)
            if not (unit and values.only_converts(hops)):
                raise _may_be_a_difference(end, hops)
        may_be_ratio = not (variable or unit) and is_measure and end.unit  # and its model's a percentage
        if may_be_ratio and not (kind == "input" and is_number and not is_start):
            unit = "-"
        if unit:
            given = [f"{element!r} {unit}" for element in given]
        value = given if is_array else given[0]
        if not own_shape and sum(size > 1 for size in bound.shape) > 1:  # so that the submission checks it
            for size in reversed(bound.shape[1:]):
                value = [value[first : first + size] for first in range(0, len(value), size)]
        if kind == "parameter" or (kind == "input" and (is_start or not is_number)):
            owner, _, parameter = name.partition(".")
            self.units[owner].setdefault("parameters", {})[parameter] = value
        elif kind == "input":
            is_known = is_measure and variable and measures.is_measured(variable)
            self.constants[name] = f"{value!r} {variable.unit}" if variable and is_known else value
            self.connections.append({"from": f"{CONSTANTS}.{name}", "to": name})
            if shifts:
                self.connections[-1]["convert"] = True
            elif may_be_ratio:
                self.connections[-1] |= {"factor": 1, "to_unit": "1"}
            elif is_measure and not (variable or unit):  # to SSP, it is in whatever unit the model has
                self.connections[-1]["factor"] = 1
        else:
            self.note("values that the model does not let a scenario set are left out", name)

    def _connect(self, source: End, read: Index, target: End, fed: Index, hops: list[Hop]) -> None:
        variable = self._published(target, fed)[1]
        is_parameter = target.element.kinds[target.connector] in ("parameter", "structuralParameter")
        if is_parameter and not (variable and variable.tunable):
            raise Refused(
                f"{hops[-1].node}: sets the parameter {quoted(str(target))} from another model's variable, "
                "but unless tunable, parameters are fixed before any model runs; bind a value instead"
            )
        change = values.linear(self._unit(source, read), hops)
        values.require_one_reading((self._unit(source, read), source.unit), hops, target.unit)
        needed = _needed(self._published(source, read)[1], self._published(target, fed)[1])
        connection: dict[str, Any] = {"from": self._name(source, read), "to": self._name(target, fed)}
        is_offline = not (variable and self._published(source, read)[1])
        ends = {"from_unit": self._unit(source, read), "to_unit": self._unit(target, fed)}
        assumed = {key: each for key, each in ends.items() if is_offline and each and each.unit}
        is_unchecked = self._is_unchecked(source, read) or self._is_unchecked(target, fed)
        if is_offline and values.shifts_zero(self._unit(source, read), hops):
            if not values.only_converts(hops):
                raise _may_be_a_difference(target, hops)
            connection["convert"] = True  # by the models' own units, once they are known
            assumed = {}
        elif blind := self._unconvertible(source, target, hops, change != IDENTITY or is_unchecked):
            if not values.only_converts(hops):
                raise _needs_unit(*blind)
            connection["convert"] = True
            problem = "if these need a unit that a model lacks, import again without --offline"
            self.note(problem, connection["to"])
        elif len(assumed) == 2 and values.only_converts(hops):
            connection["convert"] = True
        elif change != needed or (assumed and not values.only_converts(hops)):
            connection["factor"], connection["offset"] = change
        elif change != IDENTITY:
            connection["convert"] = True
        connection |= {key: msgspec.to_builtins(connectors.written(each)) for key, each in assumed.items()}
        if pairs := values.mapped(hops):
            output, spare = self._published(source, read)[1], values.spare_sources(hops)
            for old, new in pairs.items():
                if old not in spare or (output and can_give(output, old)):
                    connection.setdefault("map", []).append([old, new])
                elif not output:
                    connection.setdefault("spare_map", []).append([old, new])
        self.connections.append(connection)

    def _unconvertible(
        self, source: End, target: End, hops: list[Hop], may_convert: bool
    ) -> tuple[End, Hop] | None:
        """An end whose unknown unit matters. Later, `check` compares only the ends of a plain connection."""
        if may_convert or any(hop.unit for hop in hops[:-1]):
            for end, hop in (source, hops[0]), (target, hops[-1]):
                if self._lacks_unit(end) and not hop.node.flag("suppressUnitConversion"):
                    return end, hop
        return None


def _name_within(place: Place, names: dict[Place, str]) -> str | None:
    """A part goes by the name of the array that is set around it, as a scenario refuses two aliases there."""
    variable, index = place
    for length in range(len(index)):
        if name := names.get((variable, index[:length])):
            return elements.named(elements.split(name)[0] if length else name, index)
    return None


def _require_shape(bound: Bound, name: str, shape: tuple[int, ...]) -> None:
    """Against a shape that the model or the connector fixes."""
    given, wanted = ([size for size in each if size != 1] for each in (bound.shape, shape))
    if min(len(given), len(wanted)) > 1 and given != wanted and math.prod(given) == math.prod(wanted):
        sizes = [" x ".join(map(str, each)) for each in (bound.shape, shape)]
        raise Refused(f"{bound.hop.node}: has {sizes[0]} values, but {quoted(name)} has {sizes[1]}")


def _connectors_unit(end: End, hop: Hop) -> str:
    """Its own name, which its model most likely shares, unless a scenario means another unit by that."""
    own = end.unit.unit if end.unit else None
    name = values.usual_name(end.unit) if measures.usual(own or "") else own
    if not name:
        raise Refused(
            f"{hop.node}: the unit {quoted(own)} of {quoted(str(end))} is not defined as usual; "
            "import without --offline, once the model is on offer"
        )
    return name


def _needs_unit(end: End, hop: Hop) -> Refused:
    return Refused(
        f"{hop.node}: the value depends on the unit of {quoted(str(end))}, which only its model knows; "
        "import without --offline once the model is on offer, or state the unit on that connector, "
        'or add suppressUnitConversion="true" here'
    )


def _may_be_a_difference(end: End, hops: list[Hop]) -> Refused:
    return Refused(
        f"{hops[-1].node}: converts between units with different zeros, and only the model can tell whether "
        f"{quoted(str(end))} is a difference; import without --offline, once the model is on offer"
    )


def _needed(source: Variable | None, target: Variable | None) -> tuple[float, float] | None:
    """What `convert = true` would do; None if it would be refused."""
    if source and target and mixes_enumeration(source, target):
        return None
    try:
        return (source and target and measures.conversion(source, target)) or IDENTITY
    except Refused:
        return None


def _single_step_s(steps_s: Collection[float], place: str, advice: str) -> float:
    if len(steps_s) != 1:
        raise Refused(f"{place}: states no single step size; {advice}")
    return next(iter(steps_s))


def _times(description: XmlNode, step_s: float, stop_s: float | None, draft: _Draft) -> dict[str, float]:
    experiment = description.first("DefaultExperiment")
    start_s = experiment.number(experiment.get("startTime", "0")) if experiment else 0.0
    if start_s:
        for unit in draft.units.values():
            unit["start"] = start_s
        draft.note("the result counts time from 0, and the models from the start time", f"{start_s:g} s")
    if stop_s is None:
        if not experiment or not experiment.get("stopTime"):
            raise Refused(f"{description.place}: states no stop time; give one with --stop")
        stop_s = experiment.number(experiment.get("stopTime")) - start_s
    with at(str(description.place)):
        validation.count_steps(step_s, stop_s)
    return {"step": step_s, "stop": stop_s}


def _own_step(component: Element, times: dict[str, float]) -> dict[str, float]:
    if not component.steps_s:
        return {}
    hint = next(iter(component.steps_s.values()))
    own_s = _single_step_s(component.steps_s, str(hint), "remove all but one")
    try:
        validation.whole_steps("step", own_s, times["step"])
        validation.count_steps(own_s, times["stop"])
    except Refused:
        raise Refused(
            f"{hint}: a part's own step, of {own_s:.12g} s, must be a whole multiple of the system's "
            f"{times['step']:.12g} s, and divide its {times['stop']:.12g} s; give another --step or --stop"
        ) from None
    return {"step": own_s}
