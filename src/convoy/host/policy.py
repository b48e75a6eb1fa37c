"""The owner's policy: what a message from the network may ask of a model."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence

from convoy.errors import Refused
from convoy.host.config import Rules, least
from convoy.scenario import fitting, form, limits, parameters
from convoy.scenario.interface import Interface, Value, Variable
from convoy.scenario.limits import MAP_PAIRS
from convoy.scenario.plan import Feed, GroupSpec, UnitSpec
from convoy.scenario.wiring import mixes_enumeration
from convoy.scenario.wording import quoted


def guarded(variable: Variable, policy: Rules) -> bool:
    """Whether the variable is text whose values must not name a file elsewhere."""
    return variable.type == "String" and not policy.opens_path(variable.name)


def _require_open(unit: UnitSpec, variable: Variable, policy: Rules) -> None:
    """No test can tell whether a model will take some of a Binary's bytes for a path."""
    if variable.type == "Binary" and not policy.opens_binary(variable.name):
        raise Refused(
            f"{unit.name}: {quoted(variable.name)} is a Binary, and its owner has not listed it in `binaries`"
        )


def names_a_path(text: str) -> bool:
    return "/" in text or "\\" in text or text == ".."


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
    interfaces = [
        fitting.fitted(i, u.parameters, u.may_end) for u, i in zip(spec.units, interfaces, strict=True)
    ]
    outputs: dict[int, Variable] = {}
    cells = 0
    for unit, interface in zip(spec.units, interfaces, strict=True):
        form.check_unit_name(unit.name)
        form.check_solver(unit.start_s, unit.tolerance)
        for variable in _find(unit, "output", unit.outputs, interface.outputs):
            outputs[cells] = variable
            cells += variable.cells
    if cells != spec.output_cells:
        raise Refused(f"the outputs fill {cells} cells, not {spec.output_cells}")
    for unit, interface in zip(spec.units, interfaces, strict=True):
        inputs = _find(unit, "input", [feed.variable for feed in unit.feeds], fitting.inlets(interface))
        for feed, variable in zip(unit.feeds, inputs, strict=True):
            _require_open(unit, variable, policies[unit.model])
            if not _sound(feed, variable, spec, outputs):
                raise Refused(f"{unit.name}: the connection to {quoted(feed.variable)} is malformed")
        for variable in _find(unit, "parameter", list(unit.parameters), fitting.settable(interface)):
            _require_open(unit, variable, policies[unit.model])
            try:
                _check_parameter(unit.parameters[variable.name], variable, policies[unit.model])
            except Refused as error:
                raise Refused(f"{unit.name}: parameter {quoted(variable.name)}: {error}") from None


def _find(unit: UnitSpec, kind: str, names: Sequence[str], published: Sequence[Variable]) -> list[Variable]:
    left = {variable.name: variable for variable in published}
    try:
        return [left.pop(name) for name in names]
    except KeyError as error:
        name = quoted(error.args[0])
        raise Refused(f"{unit.name}: {name} is not a published {kind}, or is named twice") from None


def _sound(feed: Feed, variable: Variable, spec: GroupSpec, outputs: Mapping[int, Variable]) -> bool:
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
    if not feed.inside:
        return 0 <= feed.cell <= spec.input_cells - variable.cells
    source = outputs.get(feed.cell)
    return (
        source is not None
        and source.cells == variable.cells
        and (source.type == variable.type or mixes_enumeration(source, variable))
        and min(feed.delay_steps, feed.sample_steps) >= 1
        and (feed.delay_steps + feed.sample_steps) * spec.output_cells <= limits.HISTORY_CELLS
    )


def _check_parameter(value: Value, variable: Variable, policy: Rules) -> None:
    """The worker sets the value as it is, so it must already be what the broker's own check gives."""
    typed = parameters.typed(value, variable)
    if typed != value or type(typed) is not type(value):
        raise Refused(f"is not a value of the type {variable.type}")
    if variable.shape and list(map(type, typed)) != list(map(type, value)):
        raise Refused(f"is not a list of the type {variable.type}")
    limits.require(parameters.size_bytes(typed), limits.PARAMETER_BYTES, "bytes")
    if guarded(variable, policy) and any(map(names_a_path, typed if variable.shape else [typed])):
        raise Refused("its owner does not allow a value that could name a file: no slash, and not two dots")
