"""From a scenario and the models on offer to a plan. Nothing about the scenario is trusted."""

from collections.abc import Iterator, Mapping, Sequence

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario import (
    checks,
    elements,
    endings,
    fitting,
    form,
    labels,
    limits,
    parameters,
    patterns,
    resolutions,
    timing,
    wiring,
)
from convoy.scenario.catalogue import Catalogue, Entry
from convoy.scenario.definition import Scenario, Unit, at, placed
from convoy.scenario.interface import FLOATS, Interface, Value, Variable
from convoy.scenario.layout import Layout, Member
from convoy.scenario.plan import Connection, Group, Plan, Stated, Table
from convoy.scenario.table_columns import table_columns
from convoy.scenario.wording import listed


def resolve(scenario: Scenario, models: Sequence[Interface]) -> Plan:
    """The plan, or Refused. The first interface of a model is its current version."""
    return resolve_all([scenario], models)[0]


def resolve_all(
    scenarios: Sequence[Scenario],
    models: Sequence[Interface],
    step_costs_s: Mapping[str, float] | None = None,
) -> list[Plan]:
    """A plan for each scenario of a batch, or Refused for the first that has a fault.

    The costs, by model, decide only which units share a group.
    """
    limits.require(len(scenarios), limits.SCENARIOS, "scenarios in a batch")
    catalogue = Catalogue(models)
    plans = []
    for scenario in scenarios:
        with at(scenario.origin):
            plans.append(_resolve(scenario, catalogue, step_costs_s or {}))
    return plans


def notes(plan: Plan) -> list[str]:
    """What the engineer should know on submitting: what recovers slowly, and what holds a loop back."""
    said = [*plan.stated.remarks]
    if replayed := [unit.name for group in plan.groups if not group.exact_state for unit in group.spec.units]:
        said.append(f"if a host is lost, these units recover by replay from step 0: {', '.join(replayed)}")
    stages: dict[int, list[Group]] = {}
    for group in plan.groups:
        stages.setdefault(group.stage, []).append(group)
    for loop in stages.values():
        blocking = [f"{name} ({group.supplier})" for group in loop for name in group.without_scouts]
        members = listed(unit.name for group in loop for unit in group.spec.units)
        if len(loop) > 1 and blocking:
            said.append(
                f"the loop of {members} runs without scouts, as they are not switched on for "
                + ", ".join(blocking)
            )
        for group in loop if len(loop) > 1 else ():
            said += [
                f"expect the loop of {members} to run without scouts, as {name} ({group.supplier}) "
                f"could have none when it was probed: {why}"
                for name, why in group.scouts_problems
            ]
    return said


def _resolve(scenario: Scenario, catalogue: Catalogue, step_costs_s: Mapping[str, float]) -> Plan:
    steps = form.check(scenario)
    entries: dict[str, Entry] = {}
    members, quantities = [], {}
    for name, unit in scenario.units.items():
        try:
            entry = entries[name] = _fitted(name, unit, catalogue.find(unit))
            timing.check(scenario.step_s, entry.interface)
            values, measured = _parameters(name, unit, entry)
        except Refused as error:
            raise placed(f"units.{name}", error) from None
        members.append(Member(name, entry.interface, values, unit))
        if measured:
            quantities[name] = measured
    variables = sum(len(each.interface.inputs) + len(each.interface.outputs) for each in members)
    limits.require(variables, limits.VARIABLES, "inputs and outputs")
    size_bytes = sum(parameters.size_bytes(value) for each in members for value in each.parameters.values())
    limits.require(size_bytes, limits.PARAMETER_BYTES, "bytes of parameters")
    labels.check(scenario, [each.interface for each in members])
    couplings = wiring.couple(scenario, entries)
    wiring.check_parts(couplings, {each.name: each.parameters for each in members})
    with at("resolutions"):
        couplings = resolutions.applied(scenario.resolutions, couplings)
    tables = _tables(scenario, couplings, steps)
    layout = Layout(scenario.step_s, members, couplings, tables, _kept(scenario, members), step_costs_s)
    connections = tuple(
        Connection(
            wire.source,
            wire.target,
            wire.delay_steps,
            wire.sample_steps,
            coupling.conversion,
            wire.resolution,
            coupling.map,
        )
        for coupling in couplings.values()
        for wire in [coupling.wire]
    )
    stated = Stated(
        tuple(target for target, coupling in couplings.items() if coupling.wire.convert),
        {
            f"{name}.{column}": unit
            for name, table in scenario.tables.items()
            for column, unit in zip(table.columns, table.column_units, strict=False)
            if unit
        }
        | {
            c.wire.source: c.output.unit
            for c in couplings.values()
            if c.output.unit and c.producer not in entries
        },
        quantities,
        {
            each.name: each.interface.version[: limits.NAME_BYTES]
            for each in members
            if each.interface.version
        },
        tuple(said for each in members for said in _remarks(scenario.step_s, each, couplings)),
        scenario.stops,
        scenario.labels,
    )
    plan = Plan(
        scenario.name, scenario.step_s, steps, (*entries,), layout.groups, tables, layout.columns,
        connections, stated,
    )  # fmt: skip
    if scenario.rules:
        checks.resolve(plan := replace(plan, rules=scenario.rules), scenario.rules)
    if scenario.stops or layout.ended_cells:
        ended_cells = {name: layout.ended_cells[name] for name in entries if name in layout.ended_cells}
        plan = replace(plan, endings=endings.resolve(plan, scenario.stops, ended_cells))
    return _with_kept_tables(plan, scenario)


def _fitted(name: str, unit: Unit, entry: Entry) -> Entry:
    """Sizes come first, as they decide what the other values must look like."""
    if not entry.size_names:
        return entry.fitted({}, unit.may_end)
    given = {
        key: value for key, value in unit.parameters.items() if entry.as_spelled(key) in entry.size_names
    }
    return entry.fitted(_parameters(name, replace(unit, parameters=given), entry)[0], unit.may_end)


def _remarks(step_s: float, member: Member, couplings: dict[str, wiring.Coupling]) -> Iterator[str]:
    yield from timing.remarks(step_s, member.name, member.interface, member.stated.start_s)
    for signal in (f"{member.name}.{key}" for key in member.parameters):
        if signal in couplings:
            yield f"{signal} is connected, so the value in its unit's parameters is only a first guess"


def _parameters(name: str, unit: Unit, entry: Entry) -> tuple[dict[str, Value], dict[str, Value]]:
    """All as the model takes them, and those that have a unit of measure as they were written."""
    values: dict[str, Value] = {}
    measured = {}
    parts = {
        key: entry.part(name, "parameter", entry.as_spelled(key) if key in unit.spelled else key)
        for key in unit.parameters
    }
    for key in sorted(parts, key=lambda key: len(parts[key].at)):  # an element wins over its array
        (whole, index, variable, span), value = parts[key], unit.parameters[key]
        try:
            typed = parameters.typed(value, variable, unit.spelled.get(key))
            if not index:
                values[whole.name] = typed
            elif whole.name in values or elements.has_start(whole):
                if whole.name not in values:
                    values[whole.name] = parameters.typed(list(whole.start), whole)
                values[whole.name][span] = typed if variable.shape else [typed]
            else:
                raise Refused(f"{whole.name} has no start value for its other elements; give it one too")
        except Refused as error:
            raise placed(f"parameter {key}", error) from None
        if variable.type in FLOATS and _holds_text(value):
            measured[variable.name] = value
        elif index and any(elements.named(whole.name, index[:n]) in measured for n in range(len(index))):
            measured[variable.name] = value  # or a rerun would lose it under its array's
    return values, measured


def _holds_text(value: Value) -> bool:
    return any(map(_holds_text, value)) if isinstance(value, list) else isinstance(value, str)


def _tables(scenario: Scenario, couplings: dict[str, wiring.Coupling], steps: int) -> tuple[Table, ...]:
    if not scenario.tables:
        return ()
    from convoy.scenario.tables import checked  # imports numpy

    inputs: dict[str, dict[str, list[Variable]]] = {name: {} for name in scenario.tables}
    for coupling in couplings.values():
        if coupling.producer in inputs:
            inputs[coupling.producer].setdefault(coupling.output.name, []).append(coupling.input)
    tables = []
    for name, series in scenario.tables.items():
        with at(f"tables.{name}"):
            tables.append(checked(name, series, inputs[name], scenario.step_s, steps))
    return tuple(tables)


def _kept(scenario: Scenario, members: list[Member]) -> set[str] | None:
    if scenario.keep is None:
        return None
    with at("keep"):
        if not scenario.keep:
            raise Refused("is empty, so the result would hold nothing; remove it to keep every output")
        names = [
            f"{each.name}.{variable.name}"
            for each in members
            for variable in each.interface.outputs
            if variable is not fitting.ENDED
        ]
        kept = patterns.select([each for each in scenario.keep if not _is_of_table(each, scenario)], names)
    known, judged = set(names), [stop.signal for stop in scenario.stops.values()]
    judged += scenario.rules.signals() if scenario.rules else ()
    return kept | {checks.column_name(signal, known) for signal in judged}


def _is_of_table(pattern: str, scenario: Scenario) -> bool:
    """A table's columns are kept only if it is named, so `*` still means every output."""
    return pattern.partition(".")[0] in scenario.tables


def _with_kept_tables(plan: Plan, scenario: Scenario) -> Plan:
    if not (wanted := [each for each in scenario.keep or () if _is_of_table(each, scenario)]):
        return plan
    columns = {column.name: column for column in table_columns(plan)}
    with at("keep"):
        kept = patterns.select(wanted, columns)
    return replace(plan, columns=(*plan.columns, *(each for each in columns.values() if each.name in kept)))


def unconnected_inputs(plans: Sequence[Plan], models: Sequence[Interface]) -> list[str]:
    """The inputs, as UNIT.VARIABLE, that keep their start values in any plan: a forgotten wire shows here."""
    inputs = {(model.supplier, model.name, model.sha256): model.inputs for model in models}
    found: dict[str, None] = {}
    for group in (group for plan in plans for group in plan.groups):
        for unit in group.spec.units:
            fed = {feed.variable for feed in unit.feeds} | unit.parameters.keys()
            offered = inputs.get((group.supplier, unit.model, unit.sha256), ())
            found.update((f"{unit.name}.{each.name}", None) for each in offered if each.name not in fed)
    return list(found)
