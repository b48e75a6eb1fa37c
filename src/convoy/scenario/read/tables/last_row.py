"""Whether a table's last row may be a summary, which would pass for a jump or a late sample."""

import math

import numpy as np
from numpy.typing import NDArray

from convoy.scenario.model.definition import Doubt
from convoy.scenario.read.sheets import cell_range
from convoy.scenario.read.sheets.spreadsheet import Sheet
from convoy.scenario.read.tables.entry import TableEntry
from convoy.scenario.read.tables.samples import Samples
from convoy.scenario.read.tables.table_block import Block

# A sheet adds up more digits than it shows. Two cells that agree need not be as near as one alone.
_NEAR, _ROUGHLY = 1e-3, 0.05
_NO_CHANCE = 8  # so many values do not add up to the next one by chance, as 0, 1 and 2 do

_Floats = NDArray[np.float64]


def doubt(sheet: Sheet, block: Block, entry: TableEntry, columns: list[Samples]) -> Doubt | None:
    """There is none if the row only repeats each value, as it then feeds nothing new."""
    if len(sheet.rows) < 2 or not sheet.header.line or cell_range.has_last_line(entry.range):
        return None  # a MAT-file's vectors have no lines
    times_s = columns[0].times_s
    changed = [each.values for each in columns if _changes_last(each.values)]
    if not changed:
        return None
    if times_s[-1] == times_s[-2] or _has_rounded_maxima(times_s, changed):
        cause, sample = "repeats the last time with other values, as a row of maxima does", "a jump"
    elif any(_sums_up(times_s, each) for each in changed):
        cause, sample = "holds the sum of the numbers above it", "a sample"
    else:
        return None
    top = min(row.line for row in (*sheet.above, sheet.header))  # a row of units may stand above
    without, whole = (cell_range.line_to_add(block.columns, top, row.line) for row in sheet.rows[-2:])
    return Doubt(
        float(min(times_s[:-1][~np.isnan(each[:-1])].max(initial=0) for each in changed)),
        float(times_s[-1]),
        f"{entry.file.name}: line {sheet.rows[-1].line}: {cause}; "
        f"add {without} if it is a summary, or {whole} if it is {sample}",
    )


def _changes_last(values: _Floats) -> bool:
    return not np.isnan(values[-1]) and bool(values[-1] != values[-2])


def _has_rounded_maxima(times_s: _Floats, changed: list[_Floats]) -> bool:
    """Under 0 and one other time, a summary may show that time with fewer digits."""
    before_s, last_s = times_s[-2:].tolist()
    is_rounded = math.isclose(last_s, before_s, rel_tol=_NEAR) and any(
        round(before_s, n) == last_s for n in range(9)
    )
    are_extremes = all(
        each[-1] == each[0] for each in changed
    )  # of two values, as it differs from the second
    return len(times_s) == 3 and not times_s[0] and is_rounded and are_extremes


def _sums_up(times_s: _Floats, values: _Floats) -> bool:
    """A time that is the sum of those above is enough, even in 0, 10, 20, 30: beside it may stand a maximum.

    A time that is only near that sum, or none at all, counts if the value is a sum or a mean.
    So it is under 0 and one other time, whose sum is that time again: every steep edge lies near it.
    """
    above, total_s = values[:-1][~np.isnan(values[:-1])], times_s[:-1].sum()
    last, total = values[-1], above.sum()
    if np.count_nonzero(times_s[:-1]) > 1 and math.isclose(times_s[-1], total_s, rel_tol=_NEAR):
        return True
    if math.isclose(times_s[-1], total_s, rel_tol=_ROUGHLY):
        return any(
            math.isclose(last, total / n, rel_tol=_ROUGHLY, abs_tol=1e-12) for n in (1, len(above) or 1)
        )
    is_no_chance = np.count_nonzero(above) >= _NO_CHANCE and abs(last) > np.abs(above).max()
    return bool(is_no_chance) and math.isclose(last, total, rel_tol=_NEAR)  # beside a count of the rows
