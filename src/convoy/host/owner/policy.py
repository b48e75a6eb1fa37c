"""The owner's policy: what a message from the network may ask of a model."""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

from convoy.errors import Refused
from convoy.fmi.package.cell_layout import text_cells
from convoy.host.owner.config import Rules, least
from convoy.scenario.model import (
    elements,
    group_size,
    limits,
    parameters,
    sized_variables,
    solvers,
    validation,
    widening,
)
from convoy.scenario.model.interface import FLOATS, Interface, Value, Variable
from convoy.scenario.model.limits import MAP_PAIRS
from convoy.scenario.model.plan import UNCONNECTED, Feed, GroupSpec, UnitSpec
from convoy.scenario.resolve.inputs.wiring import mixes_enumeration
from convoy.text import quoted


def guarded(variable: Variable, policy: Rules) -> bool:
    """Whether the variable is text whose values must not name a file elsewhere."""
    return variable.type == "String" and not policy.opens_path(variable.name)


def _require_open(unit: UnitSpec, variable: Variable, policy: Rules) -> None:
    """No test can tell whether a model will take some of a Binary's bytes for a path."""
    if variable.type == "Binary" and not policy.opens_binary(variable.name):
        raise Refused(
            f"{unit.name}: {quoted(variable.name)} is a Binary, and its owner has not listed it in `binaries`"
        )


def over_quota(
    spec: GroupSpec, policies: Mapping[str, Rules], running: Counter[str], of_customer: Counter[str]
) -> str | None:
    """Counts this host alone. `seats.Seats` counts the others too."""
    for model, count in Counter(unit.model for unit in spec.units).items():
        policy = policies[model]
        seats = least(policy.seats, policy.host_seats)
        if seats is not None and running[model] + count > seats:
            return f"{model} has at most {seats} seats on this host"
        if policy.instances is not None and of_customer[model] + count > policy.instances:
            return f"a customer may run {policy.instances} instances of {model} at once"
    return None


def check(spec: GroupSpec, interfaces: Sequence[Interface], policies: Mapping[str, Rules]) -> None:
    """Refuses a spec that goes beyond what was published. `interfaces` is parallel to its units.

    The messages reach the customer, so they never tell an unpublished name from one that does not exist.
    """
    if not (math.isfinite(spec.step_s) and spec.step_s > 0):
        raise Refused("the step must be a finite time above 0")
    if not (0 <= spec.input_cells <= limits.ROW_CELLS and 0 <= spec.output_cells <= limits.ROW_CELLS):
        raise Refused(f"a row may hold at most {limits.ROW_CELLS:,} values")
    if len({unit.name for unit in spec.units}) != len(spec.units):
        raise Refused("two units have the same name")
    for unit, interface in zip(spec.units, interfaces, strict=True):
        _require_room(unit, interface, policies[unit.model])
    interfaces = [
        sized_variables.fitted(
            sized_variables.with_locals(i, u.locals), u.parameters, u.may_end, u.text_cells
        )
        for u, i in zip(spec.units, interfaces, strict=True)
    ]
    outputs: list[tuple[int, Variable]] = []  # each after its first cell
    cells, first_cells = 0, {}
    limits.require(sum(len(f.overrides) for unit in spec.units for f in unit.feeds), limits.EVENTS, "events")
    for unit, interface in zip(spec.units, interfaces, strict=True):
        if not 1 <= unit.stride <= limits.STEPS:
            raise Refused("a unit's own step is malformed")
        first_cells[unit.name] = cells
        validation.check_unit_name(unit.name)
        validation.check_solver(unit.start_s, unit.tolerance)
        solvers.check(unit.solver, interface, unit.tolerance)
        for variable in _find(unit, "output", unit.outputs, interface.outputs):
            outputs.append((cells, variable))
            cells += variable.cells
    if cells != spec.output_cells:
        raise Refused(f"the outputs fill {cells} cells, not {spec.output_cells}")
    for unit, interface in zip(spec.units, interfaces, strict=True):
        feeds = defaultdict[str, list[Feed]](list)
        for terms in unit.inputs():
            if len({(feed.variable, feed.index) for feed in terms}) > 1 or terms[0].term > 1:
                raise Refused(f"{unit.name}: a sum is malformed")
            feeds[terms[0].variable] += terms
        for variable in _find(unit, "input", list(feeds), sized_variables.inlets(interface)):
            _require_open(unit, variable, policies[unit.model])
            own = feeds[variable.name]
            if elements.clash([feed.index for feed in own if feed.term <= 1]):
                raise Refused(f"{unit.name}: {quoted(variable.name)} is named twice")
            for feed in own:
                fed = elements.part(variable, feed.index).variable
                is_timely = _is_timely(feed, fed, unit.stride, first_cells[unit.name], spec)
                if not (is_timely and _has_sound_events(feed, fed) and _sound(feed, fed, spec, outputs)):
                    raise Refused(f"{unit.name}: the connection to {quoted(variable.name)} is malformed")
        for variable in _find(unit, "parameter", list(unit.parameters), sized_variables.settable(interface)):
            _require_open(unit, variable, policies[unit.model])
            try:
                _check_parameter(unit.parameters[variable.name], variable, policies[unit.model])
            except Refused as error:
                raise Refused(f"{unit.name}: parameter {quoted(variable.name)}: {error}") from None
    group_size.require_fit(spec.units, interfaces)


def _require_room(unit: UnitSpec, interface: Interface, policy: Rules) -> None:
    """A run keeps the room for texts that it was planned with, unless its signals may no longer have it."""
    if unit.text_cells and not 1 < unit.text_cells <= text_cells(sized_variables.MOST_TEXT_BYTES):
        raise Refused(f"{unit.name}: its room for texts is malformed")
    if unit.text_cells > min(sized_variables.text_cells(interface), text_cells(policy.text_bytes)):
        used = {*unit.outputs, *(feed.variable for feed in unit.feeds)}
        if any(
            v.name in used and sized_variables.holds_text(v)
            for v in (*interface.outputs, *sized_variables.inlets(interface))
        ):
            raise Refused(f"{unit.name}: its owner's `text_bytes` is lower than when the run was accepted")


def _find(unit: UnitSpec, kind: str, names: Sequence[str], published: Sequence[Variable]) -> list[Variable]:
    left = {variable.name: variable for variable in published}
    try:
        return [left.pop(name) for name in names]
    except KeyError as error:
        name = quoted(error.args[0])
        raise Refused(f"{unit.name}: {name} is not a published {kind}, or is named twice") from None


def _sound(feed: Feed, variable: Variable, spec: GroupSpec, outputs: list[tuple[int, Variable]]) -> bool:
    if feed.conversion and not (
        variable.type.startswith("Float") and all(map(math.isfinite, feed.conversion))
    ):
        return False
    if feed.resolution is not None and not (
        variable.type.startswith("Float") and 0 < feed.resolution < math.inf
    ):
        return False
    if feed.map and (
        len(feed.map) > MAP_PAIRS or variable.type in ("Float64", "Float32", "String", "Binary")
    ):
        return False
    if (feed.average or feed.cell_type or feed.term) and variable.type not in FLOATS:
        return False
    if feed.cell == UNCONNECTED:
        return bool(feed.overrides) and feed == Feed(
            feed.variable, UNCONNECTED, index=feed.index, overrides=feed.overrides
        )
    if not feed.inside:
        return 0 <= feed.cell <= spec.input_cells - variable.cells
    if not 0 <= feed.cell <= spec.output_cells - variable.cells or not outputs:
        return False
    first, source = outputs[bisect_right(outputs, feed.cell, key=lambda placed: placed[0]) - 1]
    return not variable.cells or _is_within(feed.cell - first, feed, variable, source)


def _is_timely(feed: Feed, variable: Variable, stride: int, own_cell: int, spec: GroupSpec) -> bool:
    """Whether the group holds the rows that it reads. Its unit's outputs begin at `own_cell`."""
    if not feed.inside:
        return not feed.average
    if feed.delay_steps == 0 and variable.cells and feed.cell >= own_cell:
        return False
    held_cells = feed.schedule(stride).history_steps * spec.output_cells
    return feed.delay_steps >= 0 and feed.sample_steps >= 1 and held_cells <= limits.HISTORY_CELLS


def _has_sound_events(feed: Feed, variable: Variable) -> bool:
    """Their values meet a connection's checks as they are set, for paths and for a parameter's range."""
    return all(
        0 <= each.first_row < each.end_row <= limits.STEPS
        and 0 <= each.element < math.prod(variable.shape)
        and (variable.type in FLOATS or not each.adds)
        for each in feed.overrides
    )


def _is_within(cell: int, feed: Feed, variable: Variable, source: Variable) -> bool:
    """Whether the source has, from this cell of its own on, whole values of the kind that the input takes."""
    value_cells = variable.cells // math.prod(variable.shape)
    is_read_right = variable.type not in FLOATS or (feed.cell_type or variable.type) == source.type
    fits = is_read_right and widening.holds_all(variable.type, source.type)
    return (
        (fits or mixes_enumeration(source, variable))
        and source.cells == value_cells * math.prod(source.shape)
        and cell % value_cells == 0
        and cell + variable.cells <= source.cells
    )


def _check_parameter(value: Value, variable: Variable, policy: Rules) -> None:
    """The worker sets the value as it is, so it must already be what the broker's own check gives."""
    typed = parameters.typed(value, variable)
    if typed != value or type(typed) is not type(value):
        raise Refused(f"is not a value of the type {variable.type}")
    if variable.shape and list(map(type, typed)) != list(map(type, value)):
        raise Refused(f"is not a list of the type {variable.type}")
    limits.require(parameters.size_bytes(typed), limits.PARAMETER_BYTES, "bytes")
    if guarded(variable, policy):
        parameters.require_unguarded(typed, variable)
