"""Input tables: what they must satisfy, and their values at each step."""

from contextlib import nullcontext
from typing import Literal

import numpy as np
from msgspec import UNSET
from numpy.typing import NDArray

from convoy.errors import Refused
from convoy.scenario.model import limits, parameters
from convoy.scenario.model.definition import Series, WrittenTimes, at
from convoy.scenario.model.interface import Variable, VariableType
from convoy.scenario.model.plan import Plan, Table
from convoy.text import printable, quoted

# k * step_s can fall just short of a table's time that means the same instant: 3 * 0.3 < 0.9.
_SAME_INSTANT_STEPS = 1e-6

_Floats = NDArray[np.float64]


def table_rows(table: Table, step_s: float, first_step: int, count: int) -> bytes:
    """Rows `first_step` onwards, one cell a column. A row depends on nothing but its own step."""
    now = np.arange(first_step, first_step + count, dtype=np.float64) * step_s
    parts = [_sampled(*part, now, step_s, table.interpolation) for part in _parts(table)]
    held, rows = parts[0] if len(parts) == 1 else map(np.hstack, zip(*parts, strict=True))
    if table.held:
        rows = np.where(np.isin(table.columns, table.held), held, rows)
    cells = rows.view("<i8")
    for column, kind in enumerate(table.types):
        if kind == "Float32":
            cells[:, column] = rows[:, column].astype("<f4").view("<u4")
        elif kind != "Float64":
            cells[:, column] = held[:, column]
    return rows.tobytes()


def _sampled(
    times: _Floats, values: _Floats, now: _Floats, step_s: float, interpolation: str
) -> tuple[_Floats, _Floats]:
    """The values at the times `now`: held, and as the table interpolates them."""
    slack_s = step_s * _SAME_INSTANT_STEPS
    before = np.searchsorted(times, now + slack_s, side="right") - 1
    held = values[np.maximum(before, 0)]
    rows = held.copy()
    if interpolation == "linear":
        between = np.flatnonzero((before >= 0) & (before < len(times) - 1) & (now - times[before] > slack_s))
        left = before[between]
        share = (now[between] - times[left]) / (times[left + 1] - times[left])
        rows[between] = values[left] + (values[left + 1] - values[left]) * share[:, np.newaxis]
    return held, rows


def all_rows(plan: Plan, first_step: int, count: int) -> NDArray[np.uint64]:
    """The rows of all a plan's tables, side by side."""
    rows = (table_rows(table, plan.step_s, first_step, count) for table in plan.tables)
    return np.hstack([np.frombuffer(each, "<u8").reshape(count, -1) for each in rows])


def checked(
    name: str,
    series: Series,
    inputs: dict[str, list[Variable]],
    step_s: float,
    steps: int,
    reads_last_row: bool,
) -> Table:
    """The table of a plan. `inputs` holds what each column feeds."""
    width, lengths = len(series.columns), series.lengths
    fit = len(lengths) == width and min(lengths, default=0) > 0 and sum(lengths) * 8 == len(series.times_s)
    if (
        not width
        or len(set(series.columns)) != width
        or not series.times_s
        or len(series.times_s) % 8
        or len(series.values) != len(series.times_s) * (1 if lengths else width)
        or (lengths and not fit)
    ):
        raise Refused("needs at least one row, columns of different names, and a value for each")
    stop_s, slack_s = steps * step_s, step_s * _SAME_INSTANT_STEPS
    if (doubt := series.doubt) and (stop_s > doubt.before_s + slack_s or stop_s >= doubt.own_s - slack_s):
        raise Refused(doubt.refusal)
    parts = _parts(series)
    for index, (times, values) in enumerate(parts):
        with at(f"column {quoted(series.columns[index])}") if lengths else nullcontext():
            if not all(np.abs(each).max() < limits.TABLE_MAGNITUDE for each in (times, values)):
                raise Refused("holds a number that is not finite")
            if (times[1:] < times[:-1]).any():
                raise Refused("its times go backwards")
            if not series.extend:
                _check_cover(times, series.interpolation, step_s, steps, reads_last_row)
    types: list[VariableType] = []
    for column, numbers in zip(series.columns, (each for _, part in parts for each in part.T), strict=True):
        with at(f"column {quoted(column)}"):
            if not series.extend and column in series.empty_from_s:
                _check_unreached(series.empty_from_s[column], step_s, steps)
            types.append(_column_type(numbers, inputs.get(column, [])))
    for index, column in enumerate(series.columns):
        times, values = parts[index if lengths else 0]
        is_held = series.interpolation == "hold" or not types[index].startswith("Float")
        is_held = is_held or column in series.held
        stray_s = time_between_steps(times, values[:, 0 if lengths else index], is_held, step_s)
        if series.written and stray_s is not None:
            raise _between_steps(series.written, column, stray_s, times, step_s)
    all_plain = set(types) == {"Float64"}
    return Table(
        name,
        series.columns,
        series.times_s,
        series.values,
        series.interpolation,
        () if all_plain else (*types,),
        lengths or UNSET,
        series.held or UNSET,
    )


def has_slope(table: Table | Series, column: str) -> bool:
    """Whether holding the column differs from interpolating it. Two rows of one time are a jump."""
    index = table.columns.index(column)
    times, values = _parts(table)[index if table.lengths else 0]
    return bool(np.diff(values[:, 0 if table.lengths else index])[np.diff(times) > 0].any())


def _parts(table: Table | Series) -> list[tuple[_Floats, _Floats]]:
    """Times with a row of values for each: of the whole table, or of each column if it has its own."""
    times, values = np.frombuffer(table.times_s, "<f8"), np.frombuffer(table.values, "<f8")
    if not table.lengths:
        return [(times, values.reshape(-1, len(table.columns)))]
    cuts = np.cumsum(table.lengths[:-1], dtype=int)
    return list(zip(np.split(times, cuts), np.split(values[:, np.newaxis], cuts), strict=True))


def _check_cover(
    times: NDArray[np.float64],
    interpolation: Literal["linear", "hold"],
    step_s: float,
    steps: int,
    reads_last_row: bool,
) -> None:
    """Only a connection with a delay of 0 reads the row at the stop time itself."""
    slack_s = step_s * _SAME_INSTANT_STEPS
    if times[0] > steps * step_s:  # as does a later part of a log that was split into files
        raise Refused(
            f"starts at {times[0]:g} s, after the run's end; count its times from the run's start, "
            "or add a row for time 0"
        )
    if times[0] > slack_s:
        raise Refused(
            f"starts at {times[0]:g} s, after the run does; add extend = true to hold its first row"
        )
    if interpolation == "linear" and times[-1] < (steps - (not reads_last_row)) * step_s - slack_s:
        raise Refused(
            f"ends at {times[-1]:g} s, but the run stops at {steps * step_s:g} s; "
            "stop earlier, or add extend = true to hold its last row"
        )


def time_between_steps(times: _Floats, values: _Floats, is_held: bool, step_s: float) -> float | None:
    """The first time of a column that decides which row a step gets, and that lies on no step.

    A held value changes at once, so a tiny error in its time can delay it by a whole step. All times of a
    held column count, since those of a drifting clock meet a step now and then by chance. An interpolated
    column changes at once only in a jump, where two rows have one time.
    """
    changes = values[1:] != values[:-1]
    counted = times if is_held and changes.any() else times[1:][changes & (times[1:] == times[:-1])]
    strays = counted[np.abs(counted - np.rint(counted / step_s) * step_s) > step_s * _SAME_INSTANT_STEPS]
    return float(strays[0]) if len(strays) else None


def _between_steps(
    written: WrittenTimes, column: str, stray_s: float, times: _Floats, step_s: float
) -> Refused:
    gaps_s = np.diff(np.unique(times))
    rows_per_step = round(step_s / max(np.median(gaps_s), step_s * _SAME_INSTANT_STEPS)) if len(gaps_s) else 1
    line = f"line {written.lines[stray_s]}: " if stray_s in written.lines else ""
    return Refused(
        f"{printable(written.file)}: {line}the time {stray_s:.15g} s lies between two steps of {step_s:g} s, "
        f"and column {quoted(column)} changes in jumps, so an error of rounding could move one by a step; "
        f"add round_times = {step_s / max(rows_per_step, 1):.15g} to the table if its times are meant as "
        "multiples of that, or round_times = 0 if they are right as written"
    )


def _check_unreached(empty_from_s: float, step_s: float, steps: int) -> None:
    if empty_from_s <= (steps + _SAME_INSTANT_STEPS) * step_s:
        raise Refused(
            f"is empty from {empty_from_s:g} s, but the run stops at {steps * step_s:g} s; "
            "stop earlier, or add extend = true to hold its last sample"
        )


def _column_type(values: NDArray[np.float64], inputs: list[Variable]) -> VariableType:
    kinds = {variable.type for variable in inputs}
    if len(kinds) > 1:
        raise Refused(
            f"feeds inputs of different types ({', '.join(sorted(kinds))}); give each its own column"
        )
    kind = kinds.pop() if kinds else "Float64"
    if kind == "Float64":
        return kind
    telling = [values.min(), values.max(), *values[values != np.floor(values)][:1]]
    for items in {variable.items for variable in inputs}:
        for value in np.unique(values) if items else telling:
            parameters.scalar(float(value), Variable("", kind, items=items))
    return kind
