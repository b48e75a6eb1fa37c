"""From a scenario and the models on offer to a plan. Nothing about the scenario is trusted."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import (
    limits,
    own_models,
    parameters,
    patterns,
    sized_variables,
    solvers,
    validation,
)
from convoy.scenario.model.definition import Scenario, Unit, at, placed
from convoy.scenario.model.interface import FLOATS, Interface, Variable
from convoy.scenario.model.plan import EDITION, Connection, Group, Heading, Inlet, Plan, Stated, Table
from convoy.scenario.quantities.table_columns import headings_of, table_columns
from convoy.scenario.resolve import (
    checks,
    formers,
    labels,
    renumbering,
    stop_conditions,
    timing,
    vehicle_units,
)
from convoy.scenario.resolve.implied_units import ImpliedUnits, implied_by, passed_units
from convoy.scenario.resolve.inputs import (
    enumerations,
    events,
    first_guesses,
    mentions,
    resolutions,
    shared_constants,
    wiring,
)
from convoy.scenario.resolve.inputs.assignment import Assigned, assign, require_unswept
from convoy.scenario.resolve.inputs.catalogue import Catalogue, Entry
from convoy.scenario.resolve.layout import bands
from convoy.scenario.resolve.layout.cell_layout import Layout, Member
from convoy.text import listed


def resolve(scenario: Scenario, models: Sequence[Interface]) -> Plan:
    """The plan, or Refused. The first interface of a model is its current version."""
    return resolve_all([scenario], models)[0]


def resolve_all(
    scenarios: Sequence[Scenario],
    models: Sequence[Interface],
    step_costs_s: Mapping[str, float] | None = None,
    implied: ImpliedUnits | None = None,
    like: Plan | None = None,
) -> list[Plan]:
    """A plan for each scenario of a batch, or Refused for the first that has a fault.

    The costs, by model, decide only which units share a group. Calls for one batch share `implied`.
    Groups and rows are laid out `like` another plan's, if they can be.
    """
    limits.require(len(scenarios), limits.SCENARIOS, "scenarios in a batch")
    catalogue, implied = Catalogue(models), implied or ImpliedUnits()
    plans = []
    for scenario in scenarios:
        with at(scenario.origin):
            plans.append(_resolve(scenario, catalogue, step_costs_s or {}, like))
            if scenario.stored is None:  # a rerun repeats what was accepted
                implied.require_one(implied_by(plans[-1], plans[-1].rules))
                vehicle_units.require_fed(scenario, plans[-1], catalogue)
                implied.require_passed_alike(plans[-1])
                implied.require_limited_alike(plans[-1])
                formers.require_same_units(scenario, plans[-1], catalogue)
    return plans


def notes(plan: Plan) -> list[str]:
    """What the engineer should know on submitting: what recovers slowly, and what holds a loop back."""
    said = [*plan.stated.builds, *plan.stated.remarks]
    said += [f"its results are {plan.coupled.within.label}"] if plan.coupled else []
    if replayed := [unit.name for group in plan.groups if not group.exact_state for unit in group.spec.units]:
        said.append(f"if a host is lost, these units recover by replay from step 0: {', '.join(replayed)}")
    stages: dict[int, list[Group]] = {}
    for group in plan.groups:
        stages.setdefault(group.stage, []).append(group)
    for loop in list(stages.values())[
        bool(plan.coupled) :
    ]:  # a coupled one has scouts, and few of their limits
        blocking = [f"{name} ({group.supplier})" for group in loop for name in group.without_scouts]
        members = listed(unit.name for group in loop for unit in group.spec.units)
        if len(loop) > 1 and any(own_models.is_own(group.supplier) for group in loop):
            said.append(f"the loop of {members} runs without scouts, as {own_models.NO_SCOUTS}")
        elif len(loop) > 1 and blocking:
            said.append(
                f"the loop of {members} runs without scouts, as they are not switched on for "
                + ", ".join(blocking)
            )
        names = {unit.name for group in loop for unit in group.spec.units}
        if len(loop) > 1 and (integrable := [name for name in plan.stated.integrable if name in names]):
            said.append(
                f"scouts foretell an adaptive solver poorly, so the loop of {members} may run much faster "
                f'with solver = "convoy", which these units can use: {", ".join(integrable)}'
            )
        suppliers = Counter(group.supplier for group in loop for _ in group.spec.units)
        if loners := [name for group in loop if suppliers[group.supplier] > 1 for name in group.loners]:
            said.append(
                f"in the loop of {members}, these units get a process each, which costs some speed, as their "
                f"models could disturb another unit: {listed(loners)}"
            )
        for group in loop if len(loop) > 1 else ():
            said += [
                f"expect the loop of {members} to run without scouts, as {name} ({group.supplier}) "
                f"could have none when it was probed: {why}"
                for name, why in group.scouts_problems
            ]
    return said


def _resolve(
    scenario: Scenario, catalogue: Catalogue, step_costs_s: Mapping[str, float], like: Plan | None
) -> Plan:
    steps = validation.check(scenario)
    wires = tuple(validation.in_steps(wire, scenario.step_s) for wire in scenario.connections)
    scenario = replace(scenario, connections=wires, units=shared_constants.passed(scenario, catalogue))
    entries: dict[str, Entry] = {}
    members, assigned = [], {}
    for name, unit in scenario.units.items():
        try:
            entry = catalogue.find(unit)
            renumbering.require_same_numbers(scenario, name, catalogue)
            entry = entries[name] = _fitted(
                name, unit, entry.without_aliases() if scenario.earlier else entry
            )
            solver = _solver(scenario, unit, entry.interface)
            if solver and entry.interface.own_solver:
                entry = entries[name] = entry.with_any_step()
            stride = validation.stride(unit, scenario.step_s)
            timing.check(
                scenario.step_s, stride, entry.interface, unit.any_step or scenario.stored is not None
            )
            mentions.check_followers(scenario, name, entry)
            assigned[name] = assign(name, unit, entry, needs_units=scenario.stored is None)
            require_unswept(name, unit, entry, scenario.overlaid)
        except Refused as error:
            raise placed(f"units.{name}", error) from None
        text_cells = catalogue.find(unit).text_cells
        members.append(Member(name, entry.interface, assigned[name].values, unit, text_cells, stride, solver))
    given = {
        name: [entries[name].variable(name, "parameter", key) for key in each.values]
        for name, each in assigned.items()
    }
    variables = sum(len(each.interface.inputs) + len(each.interface.outputs) for each in members)
    limits.require(variables, limits.VARIABLES, "inputs and outputs")
    size_bytes = sum(parameters.size_bytes(value) for each in members for value in each.parameters.values())
    limits.require(size_bytes, limits.PARAMETER_BYTES, "bytes of parameters")
    labels.check(scenario, [each.interface for each in members])
    couplings = wiring.couple(scenario, entries)
    mentions.check(scenario, entries, couplings.values())
    wiring.check_parts(couplings, {name: {v.identity: v.name for v in given[name]} for name in given})
    with at("resolutions"):
        couplings = resolutions.applied(scenario.resolutions, couplings)
    tables = _tables(scenario, entries, couplings, steps)
    effects = events.effects(scenario, steps, entries, couplings, given)
    kept, within = _kept(scenario, members), scenario.within
    layout = Layout(
        scenario.step_s, members, couplings, effects, tables, kept, step_costs_s, bool(within), like
    )
    with at("coupling"):
        coupled = bands.pinned(within, layout, couplings.values(), effects) if within else None
    connections = tuple(
        Connection(
            wire.source,
            wire.target,
            wire.delay_steps,
            wire.sample_steps,
            coupling.conversion,
            wire.resolution,
            coupling.map,
            wire.average,
            wire.term,
        )
        for coupling in couplings.values()
        for wire in [coupling.wire]
    )
    stated = _stated(scenario, members, assigned, given, couplings)
    plan = Plan(
        scenario.name, scenario.step_s, steps, (*entries,), layout.groups, tables, layout.columns,
        connections, stated, edition=0 if scenario.earlier else EDITION, date=scenario.date, coupled=coupled,
    )  # fmt: skip
    stored = scenario.stored
    guesses = stored.guesses if stored else first_guesses.checked(plan, assigned, couplings, effects)
    if guesses:
        plan = replace(plan, stated=replace(stated, guesses=guesses))
    if scenario.rules:
        plan = replace(plan, rules=scenario.rules)
        if scenario.stored is not None:  # a rule that no longer fits stays unjudged, as in the repeated run
            checks.require_few(plan.rules)
        else:
            checks.resolve(plan, plan.rules)
    if scenario.stops or layout.ended_cells:
        ended_cells = {name: layout.ended_cells[name] for name in entries if name in layout.ended_cells}
        levels = stored.stop_limits if stored else {}
        plan = replace(plan, endings=stop_conditions.resolve(plan, scenario.stops, levels, ended_cells))
    return _with_kept_tables(_with_start_order(plan, scenario, layout.start_order), scenario)


def _with_start_order(plan: Plan, scenario: Scenario, own: tuple[str, ...]) -> Plan:
    """A rerun keeps its original's."""
    order = own if scenario.stored is None else scenario.stored.start_order
    if order and sorted(order) != sorted(plan.units):  # code has changed its units
        order = own
    plan = replace(plan, starts_in_turn=scenario.stored is None or scenario.stored.starts_in_turn)
    return plan if order == tuple(plan.turns()) else replace(plan, start_order=order)


def _solver(scenario: Scenario, unit: Unit, model: Interface) -> int:
    pinned = unit.solver_version
    version = solvers.chosen(model, unit.solver, scenario.solver) if pinned is None else pinned
    solvers.check(version, model, unit.tolerance)
    return version


def _fitted(name: str, unit: Unit, entry: Entry) -> Entry:
    """Sizes come first, as they decide what the other values must look like."""
    sizes = assign(name, unit, entry, entry.size_names).values if entry.size_names else {}
    return entry.fitted(sizes, unit.may_end)


def _stated(
    scenario: Scenario,
    members: list[Member],
    assigned: dict[str, Assigned],
    given: dict[str, list[Variable]],
    couplings: dict[str, wiring.Coupling],
) -> Stated:
    """`given` has the variables that each unit's parameters set."""
    headings = {
        f"{name}.{column}": heading
        for name, table in scenario.tables.items()
        for column, heading in headings_of(table).items()
    }
    column_units = {signal: heading.unit for signal, heading in headings.items() if heading.unit}
    if scenario.stored is not None:
        kept = {signal: unit for signal, unit in scenario.stored.column_units.items() if signal in headings}
        column_units = kept if scenario.earlier else column_units | kept
    for coupling in (each for each in couplings.values() if each.producer in scenario.tables):
        heading, measure = headings[coupling.signal], coupling.input.measure
        if coupling.output.unit and scenario.stored is None:
            column_units[coupling.signal] = coupling.output.unit
        if measure.unit and not coupling.wire.has_factor and measure not in heading.fed:
            headings[coupling.signal] = replace(heading, fed=(*heading.fed, measure))
        elif measure.unit and coupling.wire.has_factor and coupling.conversion and not heading.unit:
            scaled = dict.fromkeys([*heading.scaled, (measure, *coupling.conversion)])
            headings[coupling.signal] = replace(heading, scaled=(*scaled,))
    fed = {(each.consumer, each.target.whole.identity) for each in couplings.values() if not each.target.at}
    inputs = (each.input for each in couplings.values())
    stated = Stated(
        column_units=column_units,
        versions={m.name: m.interface.version[: limits.NAME_BYTES] for m in members if m.interface.version},
        remarks=tuple(said for m in members for said in _remarks(scenario.step_s, m, given[m.name], fed)),
        stops=scenario.stops,
        labels=scenario.labels,
        events=scenario.events,
        vehicle_units={key: own for key, own in scenario.vehicle_units.items() if key in column_units},
        any_step=tuple(name for name, unit in scenario.units.items() if unit.any_step),
        integrable=tuple(m.name for m in members if m.interface.model_exchange and not m.solver),
        solver=scenario.solver,
        solvers={
            m.name: m.stated.solver for m in members if m.stated.solver != ("convoy" if m.solver else None)
        },
        passed_units=scenario.passed_units if scenario.stored else passed_units(scenario, couplings),
        inlets=tuple(Inlet(v.unit, v.type, v.cells, v.shape, v.items) for v in inputs),
    )
    if earlier := scenario.earlier:
        remark = "it is read as the earlier release read it; submit its file again to have today's checks"
        return replace(
            stated,
            converted=earlier.converted,
            quantities=earlier.quantities,
            remarks=(*stated.remarks, remark),
        )
    return replace(
        stated,
        converted=tuple(target for target, each in couplings.items() if each.wire.convert),
        parameters={
            name: written
            for name, each in assigned.items()
            if (written := scenario.units[name].written or each.written)
        },
        parameter_units={f"{name}.{v.name}": v.measure for name in given for v in given[name] if v.unit},
        parameter_items={
            f"{name}.{variable.name}": enumerations.named(assigned[name].values[variable.name], variable)
            for name in given
            for variable in given[name]
            if variable.items
        },
        headings={signal: heading for signal, heading in headings.items() if heading != Heading()},
        maps={target: each.wire.map for target, each in couplings.items() if each.wire.map != each.map},
        keep=scenario.keep,
        connectors={
            name: each.wire.connectors for name, each in couplings.items() if any(each.wire.connectors)
        },
    )


def _remarks(
    step_s: float, member: Member, given: list[Variable], fed: set[tuple[str, str | int]]
) -> Iterator[str]:
    yield from timing.remarks(step_s * member.stride, member.name, member.interface, member.stated.start_s)
    for signal in (f"{member.name}.{each.name}" for each in given if (member.name, each.identity) in fed):
        yield f"{signal} is connected, so the value in its unit's parameters is only a first guess"


def _tables(
    scenario: Scenario, entries: dict[str, Entry], couplings: dict[str, wiring.Coupling], steps: int
) -> tuple[Table, ...]:
    if not scenario.tables:
        return ()
    from convoy.scenario.semantics.table_sampling import checked  # imports numpy

    inputs: dict[str, dict[str, list[Variable]]] = {name: {} for name in scenario.tables}
    for coupling in couplings.values():
        if coupling.producer in inputs:
            items = coupling.input.items  # a code that the map replaces need be none of them
            items += tuple((str(code), code) for code, _ in coupling.map if items)
            fed = replace(coupling.input, items=items)
            inputs[coupling.producer].setdefault(coupling.output.name, []).append(fed)
    tables, held = [], _compared_with_whole_numbers(scenario, entries, couplings)
    read_at_once = {each.producer for each in couplings.values() if each.wire.delay_steps == 0}
    for name, series in scenario.tables.items():
        if scenario.stored is None and series.interpolation == "linear":
            series = replace(series, held=tuple(each for each in series.columns if f"{name}.{each}" in held))
        with at(f"tables.{name}"):
            tables.append(checked(name, series, inputs[name], scenario.step_s, steps, name in read_at_once))
    return tuple(tables)


def _compared_with_whole_numbers(
    scenario: Scenario, entries: dict[str, Entry], couplings: dict[str, wiring.Coupling]
) -> set[str]:
    """The signals that feed nothing, and that checks and figures compare with nothing but whole numbers."""
    rules = [*scenario.rules.checks.values(), *scenario.rules.figures.values()] if scenario.rules else []
    pairs = [pair for r in rules if r.minus for pair in ((r.signal, r.minus), (r.minus, r.signal))]
    if not pairs:
        return set()
    types = {f"{name}.{v.name}": v.type for name, entry in entries.items() for v in entry.interface.outputs}
    types |= {each.signal: each.output.type for each in couplings.values()}
    met = [(signal, types.get(checks.column_name(other, types), "Float64")) for signal, other in pairs]
    return {signal for signal, _ in met} - {signal for signal, kind in met if kind in FLOATS} - types.keys()


def _kept(scenario: Scenario, members: list[Member]) -> set[str] | None:
    names = [
        f"{each.name}.{variable.name}"
        for each in members
        for variable in each.interface.outputs
        if variable is not sized_variables.ENDED
    ]
    if scenario.stored and (own := scenario.stored.outputs):
        if withdrawn := sorted(set(own).difference(names)):
            raise Refused(
                f"its result has {listed(withdrawn)}, which its supplier no longer publishes; ask for that "
                "again, or do without it by `convoy rerun --current-models`"
            )
        return set(own)
    if scenario.keep is None:
        return None
    with at("keep"):
        if not scenario.keep:
            raise Refused("is empty, so the result would hold nothing; remove it to keep every output")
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
    builds = {(model.supplier, model.name, model.sha256): model for model in models}
    found: dict[str, None] = {}
    for group in (group for plan in plans for group in plan.groups):
        for unit in group.spec.units:
            if model := builds.get((group.supplier, unit.model, unit.sha256)):
                names = {feed.variable for feed in unit.feeds} | unit.parameters.keys()
                fed = {each.identity for each in sized_variables.settable(model) if each.name in names}
                found.update((f"{unit.name}.{v.name}", None) for v in model.inputs if v.identity not in fed)
    return list(found)
