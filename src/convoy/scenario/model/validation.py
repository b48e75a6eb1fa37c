"""The checks of a scenario that need no models: names, times and sizes.

The client makes them to refuse early, and the broker makes them again because it trusts no client.
"""

import math
import re
from collections.abc import Container, Iterable, Mapping
from graphlib import CycleError, TopologicalSorter

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import limits, raw_values
from convoy.scenario.model.definition import Event, Scenario, Unit, Wire, at, numbered, placed
from convoy.text import listed, quoted, suggestion

# A dot would end the name in UNIT.VARIABLE. The rest keeps a column's name from being a formula or markup.
_UNIT_NAME = re.compile(r"\w([\w -]*[\w-])?")
_FORMULA = re.compile(r"[=@].*|[+-].*[^\w .,-].*")


def check_run_name(name: str) -> None:
    """A run's name becomes a file's name and a spreadsheet's cell, and must be harmless as either."""
    if not name or not name.isprintable() or "/" in name or "\\" in name or name[0] in ". ":
        problem = "it must be printable text with no slash, and not start with a dot or a space"
    elif len(name.encode()) > limits.NAME_BYTES:
        problem = f"it is longer than {limits.NAME_BYTES} bytes"
    elif _FORMULA.fullmatch(name):
        problem = "a spreadsheet would take it for a formula"
    else:
        return
    raise Refused(f"{quoted(name)} cannot name a run: {problem}")


def check_unit_name(name: str) -> None:
    """Units and tables share one set of names."""
    if not _UNIT_NAME.fullmatch(name) or len(name.encode()) > limits.NAME_BYTES:
        raise Refused(
            f"{quoted(name)} cannot name a unit or a table: use up to {limits.NAME_BYTES} bytes of letters, "
            'digits, "_", "-" and inner spaces, and do not start with "-"'
        )


def count_steps(step_s: float, stop_s: float) -> int:
    """How many steps reach `stop_s`."""
    if not (math.isfinite(step_s) and step_s > 0):
        raise Refused(f"step: must be a finite number of seconds above 0, not {step_s:g}")
    return whole_steps("stop", stop_s, step_s)


def whole_steps(key: str, seconds: float, step_s: float, least: int = 1) -> int:
    """A time as a number of the scenario's steps. `least` is 0 or 1."""
    if not (math.isfinite(seconds) and (seconds > 0 or seconds == least)):
        bound = " above 0" if least else ", 0 or more"
        raise Refused(f"{key}: must be a finite number of seconds{bound}, not {seconds:g}")
    exact = seconds / step_s
    if exact > limits.STEPS + 0.5:
        raise Refused(f"{key}: {exact:,.12g} steps are more than the limit of {limits.STEPS:,}")
    steps = round(exact)
    if steps < least or abs(steps * step_s - seconds) > 1e-9 * seconds:
        below = math.floor(exact)
        nearest = " or ".join(f"{count * step_s:.12g}" for count in (below, below + 1) if count >= least)
        raise Refused(
            f"{key}: {seconds:.12g} s is not a whole number of steps of {step_s:.12g} s; use {nearest}"
        )
    return steps


def stride(unit: Unit, step_s: float) -> int:
    """How many of the scenario's steps make one of the unit's."""
    return 1 if unit.step_s is None else whole_steps("step", unit.step_s, step_s)


def require_one_form(keys: Container[str]) -> None:
    """Of a connection that gives these keys."""
    for seconds, steps in ("delay", "delay_steps"), ("period", "sample_steps"):
        if seconds in keys and steps in keys:
            raise Refused(f"gives both {seconds} and {steps}; keep one of them")


def in_steps(wire: Wire, step_s: float) -> Wire:
    """The same connection, with no time left in seconds."""
    if wire.delay_s is not None:
        require_one_form(["delay", "delay_steps"] if wire.delay_steps != 1 else [])
        wire = replace(wire, delay_steps=whole_steps("delay", wire.delay_s, step_s, least=0), delay_s=None)
    if wire.period_s is not None:
        require_one_form(["period", "sample_steps"] if wire.sample_steps != 1 else [])
        wire = replace(wire, sample_steps=whole_steps("period", wire.period_s, step_s), period_s=None)
    return wire


def event_rows(event: Event, step_s: float) -> range:
    """It holds for the steps that start at these rows."""
    end = limits.STEPS if event.until is None else whole_steps("until", event.until, step_s)
    return range(whole_steps("at", event.at, step_s, least=0), end)


def covers(spans: Iterable[tuple[float, float]], end: float) -> bool:
    """Whether they leave no gap from 0 to the end."""
    reached = 0.0
    for first, last in sorted(spans):
        reached = max(reached, last) if first <= reached else reached
    return reached >= end


def check(scenario: Scenario) -> int:
    """Refuses a scenario that no set of models could run. Returns its number of steps."""
    check_run_name(scenario.name)
    steps = count_steps(scenario.step_s, scenario.stop_s)
    if not scenario.units:
        raise Refused('there are no units; add [units.NAME] with model = "SUPPLIER/MODEL"')
    limits.require(len(scenario.units), limits.UNITS, "units")
    limits.require(len(scenario.connections), limits.CONNECTIONS, "connections")
    limits.require(len(scenario.tables), limits.TABLES, "tables")
    table_bytes = sum(len(table.times_s) + len(table.values) for table in scenario.tables.values())
    limits.require(table_bytes // 8, limits.TABLE_CELLS, "numbers in tables", "use fewer rows")
    for name in (*scenario.units, *scenario.tables):
        check_unit_name(name)
    if both := scenario.units.keys() & scenario.tables.keys():
        raise Refused(f"{quoted(min(both))} names both a unit and a table; rename one")
    strides = {}
    for name, unit in scenario.units.items():
        try:
            check_solver(unit.start_s, unit.tolerance)
            strides[name] = stride(unit, scenario.step_s)
            if steps % strides[name]:
                raise Refused(f"step: {unit.step_s:.12g} s does not divide stop = {scenario.stop_s:.12g}")
        except Refused as error:
            raise placed(f"units.{name}", error) from None
    same_step, before = [], None
    for number, wire in numbered(scenario.connections):
        try:
            _check_term(wire, before)
            before = wire
            _check_wire(wire := in_steps(wire, scenario.step_s), strides)
        except Refused as error:
            raise placed(f"connection {number}", error) from None
        same_step += [wire] * (wire.delay_steps == 0)
    _require_order(same_step)
    for pattern, resolution in scenario.resolutions.items():
        check_resolution(f"resolutions: {quoted(pattern)}", resolution)
    limits.require(len(scenario.events), limits.EVENTS, "events")
    for number, event in enumerate(scenario.events, 1):
        with at(f"event {number}"):
            _check_event(event, scenario.step_s, steps, strides)
    limits.require(len(scenario.save_at), limits.SAVES, "times in save_at")
    for seconds in scenario.save_at:
        _check_moment("save_at", seconds, scenario.step_s, steps)
    if scenario.start_from:
        _check_moment("start_from.at", scenario.start_from.at, scenario.step_s, steps)
    return steps


def _check_moment(key: str, seconds: float, step_s: float, steps: int) -> None:
    if whole_steps(key, seconds, step_s) > steps:
        raise Refused(f"{key}: {seconds:.12g} s is after stop = {steps * step_s:.12g}")


def check_resolution(key: str, resolution: object) -> float:
    if (
        isinstance(resolution, bool)
        or not isinstance(resolution, int | float)
        or not 0 < resolution < math.inf
    ):
        raise Refused(f"{key}: must be a finite number above 0, not {quoted(resolution)}")
    return float(resolution)


def check_solver(start_s: float, tolerance: float | None) -> None:
    if not math.isfinite(start_s):
        raise Refused(f"start: must be a finite number of seconds, not {start_s}")
    if tolerance is not None and not 0 < tolerance < 1:
        raise Refused(f"tolerance: must lie between 0 and 1, not {tolerance}")


def _check_term(wire: Wire, before: Wire | None) -> None:
    """Only code can break this, as a file states a sum in one entry."""
    if wire.term in (0, 1):
        return
    own = {key: getattr(wire, key) for key in ("source", "factor", "offset")}
    if not (before and before.term and wire == replace(before, term=before.term + 1, **own)):
        raise Refused("a sum's terms must follow each other, and differ only in from, factor and offset")


def _check_wire(wire: Wire, strides: Mapping[str, int]) -> None:
    for key, end in (("from", wire.source), ("to", wire.target)):
        if "." not in end:
            raise Refused(f'{key}: must be "UNIT.VARIABLE", not {quoted(end)}')
    for key, count, least in (("delay_steps", wire.delay_steps, 0), ("sample_steps", wire.sample_steps, 1)):
        if not least <= count <= limits.HISTORY_CELLS:
            raise Refused(
                f"{key}: must be at least {least} and at most {limits.HISTORY_CELLS:,}, not {quoted(count)}"
            )
    if wire.average and wire.sample_steps > 1:
        raise Refused("gives both average = true and a period; keep one of them")
    if wire.average and strides.get(consumer := wire.target.partition(".")[0]) == 1:
        raise Refused(
            f"average = true, but {consumer} takes every step, so there is only one row to average; "
            f"remove it, or give units.{consumer} a longer step"
        )
    if wire.resolution is not None:
        check_resolution("resolution", wire.resolution)
    for key, number in (("factor", wire.factor), ("offset", wire.offset)):
        if number is not None and not math.isfinite(number):
            raise Refused(f"{key}: must be a finite number, not {number}")
        if number is not None and wire.convert:
            raise Refused(f"gives both convert = true and {key}; keep one of them")


def _require_order(same_step: list[Wire]) -> None:
    order = TopologicalSorter[str]()
    for wire in same_step:
        order.add(wire.target.partition(".")[0], wire.source.partition(".")[0])
    try:
        order.prepare()
    except CycleError as error:
        raise Refused(
            f"the cycle of connections through {listed(error.args[1][:-1])} has only delays of 0, so no unit "
            "can step first; give one of them delay_steps = 1"
        ) from None


def _check_event(event: Event, step_s: float, steps: int, strides: Mapping[str, int]) -> None:
    unit, dot, _ = event.input.partition(".")
    if not dot:
        raise Refused(f'input: must be "UNIT.VARIABLE", not {quoted(event.input)}')
    if unit not in strides:
        raise Refused(f"input: unknown unit {quoted(unit)}{suggestion(unit, strides)}")
    if (event.set is None) == (event.add is None):
        raise Refused("needs either set or add, and not both")
    if not isinstance(event.set, bytes):  # only code can give those
        raw_values.sendable(*(("add", event.add) if event.set is None else ("set", event.set)))
    rows, own_steps = event_rows(event, step_s), strides[unit]
    if rows.start + -rows.start % own_steps >= min(rows.stop, steps):
        raise Refused(
            f"holds for no step: those of {unit} start every {own_steps * step_s:.12g} s, from 0 to "
            f"{(steps - own_steps) * step_s:.12g} s, and one must start at or after at, and before until"
        )
