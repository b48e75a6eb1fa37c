"""The checks of a scenario that need no models: names, times and sizes.

The client makes them to refuse early, and the broker makes them again because it trusts no client.
"""

import math
import re

from convoy.errors import Refused
from convoy.scenario.model import limits
from convoy.scenario.model.definition import Scenario, Wire, placed
from convoy.text import quoted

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
    for key, seconds in (("step", step_s), ("stop", stop_s)):
        if not (math.isfinite(seconds) and seconds > 0):
            raise Refused(f"{key}: must be a finite number of seconds above 0, not {seconds:g}")
    exact = stop_s / step_s
    if exact > limits.STEPS + 0.5:
        raise Refused(f"stop: {exact:,.12g} steps are more than the limit of {limits.STEPS:,}")
    steps = round(exact)
    if steps < 1 or abs(steps * step_s - stop_s) > 1e-9 * stop_s:
        below = math.floor(exact)
        nearest = " or ".join(f"{count * step_s:.12g}" for count in (below, below + 1) if count)
        raise Refused(
            f"stop: {stop_s:.12g} s is not a whole number of steps of {step_s:.12g} s; use {nearest}"
        )
    return steps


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
    for name, unit in scenario.units.items():
        try:
            check_solver(unit.start_s, unit.tolerance)
        except Refused as error:
            raise placed(f"units.{name}", error) from None
    for number, wire in enumerate(scenario.connections, 1):
        try:
            _check_wire(wire)
        except Refused as error:
            raise placed(f"connection {number}", error) from None
    for pattern, resolution in scenario.resolutions.items():
        check_resolution(f"resolutions: {quoted(pattern)}", resolution)
    return steps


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


def _check_wire(wire: Wire) -> None:
    for key, end in (("from", wire.source), ("to", wire.target)):
        if "." not in end:
            raise Refused(f'{key}: must be "UNIT.VARIABLE", not {quoted(end)}')
    for key, count in (("delay_steps", wire.delay_steps), ("sample_steps", wire.sample_steps)):
        if not 1 <= count <= limits.HISTORY_CELLS:
            raise Refused(
                f"{key}: must be at least 1 and at most {limits.HISTORY_CELLS:,}, not {quoted(count)}"
            )
    if wire.resolution is not None:
        check_resolution("resolution", wire.resolution)
    for key, number in (("factor", wire.factor), ("offset", wire.offset)):
        if number is not None and not math.isfinite(number):
            raise Refused(f"{key}: must be a finite number, not {number}")
        if number is not None and wire.convert:
            raise Refused(f"gives both convert = true and {key}; keep one of them")
