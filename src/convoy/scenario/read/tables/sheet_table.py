"""Reading an input table from a sheet. Only the columns that are used are read."""

import itertools
import math
import re
from collections.abc import Iterable, Iterator

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from convoy.errors import Refused
from convoy.scenario.model import limits, measures
from convoy.scenario.model.definition import Series
from convoy.scenario.read.sheets import cell_range
from convoy.scenario.read.sheets.spreadsheet import COMMENT, Row, Sheet
from convoy.scenario.read.sheets.workbook import Clock
from convoy.scenario.read.tables import (
    codes,
    last_row,
    numerals,
    samples,
    stated_units,
    table_block,
    time_columns,
)
from convoy.scenario.read.tables.entry import Mark, TableEntry
from convoy.scenario.read.tables.samples import Samples
from convoy.scenario.read.tables.table_block import Block
from convoy.scenario.semantics.table_sampling import time_between_steps
from convoy.text import quoted

_WORD = re.compile(r"[\w°/]{2,}|%")

_Floats = NDArray[np.float64]


def read(whole: Sheet, entry: TableEntry, names: tuple[str, ...], step_s: float | None = None) -> Series:
    block = table_block.find(whole, entry, names)
    sheet, places = whole._replace(rows=block.rows), [block.time, *block.used]
    limits.require(len(block.rows) * len(places), limits.TABLE_CELLS, "numbers", "use fewer rows")
    cells = {place: sheet.column(place) for place in places}
    for place, written in cells.items():
        heading = sheet.header.cells[place]
        block.units[place], cells[place] = stated_units.after_values(written, heading, block.units[place])
        if cells[place] != written:
            for row, cell in zip(block.rows, cells[place], strict=True):
                row.cells[place] = cell
    mark = entry.decimal or numerals.decimal_mark(sheet, places)
    values = {place: _sound_values(each, mark) for place, each in cells.items()}
    times_s, time_unit = _times(whole, block, values[block.time], entry.time_unit, mark)
    if not entry.range:
        _refuse_change_of_unit(sheet, block)
    if not entry.time:
        _refuse_second_times(sheet, block, mark, times_s)
    units = block.units | {block.time: block.units[block.time] or time_unit}
    for name, place in zip(names, block.used, strict=True):
        if entry.units == "inputs" and not units[place]:
            stated_units.refuse_inputs(sheet.header.cells[place], name, block.unread[place])
    used_s = samples.rounded(np.array(times_s), entry.round_times, lambda n: f"line {sheet.rows[n].line}")
    columns = {
        name: _column(sheet, place, Samples(used_s, values[place], units[place]), mark, entry.max_gap)
        for name, place in zip(names, block.used, strict=True)
    }
    codes.refuse_stray_gaps(entry, lambda number: any(number in each.values for each in columns.values()))
    doubt = last_row.doubt(sheet, block, entry, list(columns.values()))
    series = replace(samples.series(entry, columns, ends_count=True), doubt=doubt)
    if series.written and step_s and 0 < step_s < math.inf:
        lines = dict(_lines_between_steps(sheet, columns.values(), step_s))
        series = replace(series, written=replace(series.written, lines=lines))
    return replace(series, mentions=stated_units.mentioned(whole, places)) if series.as_inputs else series


def _lines_between_steps(
    sheet: Sheet, columns: Iterable[Samples], step_s: float
) -> Iterator[tuple[float, int]]:
    """The times that a broker may refuse, with their lines. Only it knows which columns are held."""
    for column, is_held in itertools.product(columns, (False, True)):
        present = np.flatnonzero(~np.isnan(column.values))
        times_s = column.times_s[present]
        if (stray_s := time_between_steps(times_s, column.values[present], is_held, step_s)) is not None:
            yield stray_s, sheet.rows[present[np.searchsorted(times_s, stray_s)]].line


def unit_of(sheet: Sheet, entry: TableEntry, name: str) -> str | None:
    """Of one column, whose values need not be sound."""
    block = table_block.find(sheet, entry, (name,))
    (place,) = block.used
    cells = (row.cells[place] for row in block.rows)
    return stated_units.after_values(cells, sheet.header.cells[place], block.units[place])[0]


def _column(sheet: Sheet, place: int, sound: Samples, mark: Mark, max_gap_s: float | None) -> Samples:
    """`sound` has its `_sound_values`."""
    values = sound.values.copy()
    for index in np.flatnonzero(np.isnan(values)).tolist():
        if sheet.rows[index].cells[place]:
            values[index] = _value(sheet, sheet.rows[index], place, mark)
    name, column = f"column {quoted(sheet.header.cells[place])}", sound._replace(values=values)
    if np.isnan(values).all():
        raise Refused(f"{name} has no values")
    samples.require_short_gaps(column, max_gap_s, lambda n: f"line {sheet.rows[n].line}: {name}: is empty")
    return column


def _times(
    whole: Sheet, block: Block, sound: _Floats, chosen: str | None, mark: Mark
) -> tuple[list[float], str]:
    """In seconds, with the unit that the sheet has them in. `chosen` is the scenario's `time_unit`."""
    sheet, place = whole._replace(rows=block.rows), block.time
    heading, stated = sheet.header.cells[place], block.units[place]
    cells = sheet.column(place)
    clocks_s = _clocks_s(cells)
    clocks = [cell for cell, each in zip(cells, clocks_s, strict=True) if each is not None]
    texts = [*(cell for row in sheet.above for cell in row.cells), *(text for _, text in sheet.notes)]
    formats = (text for text in texts if ":s" in text)
    time_columns.check_clocks(clocks, heading, list(filter(None, (heading, stated, chosen, *formats))))
    unit = "s" if len(clocks) == len(sheet.rows) else time_columns.stated_unit(heading, stated, chosen)
    scale = measures.COMMON[unit or "s"].factor
    times_s: list[float] = []
    for row, clock_s, value in zip(sheet.rows, clocks_s, sound.tolist(), strict=True):
        if clock_s is None and math.isnan(value):
            value = _value(sheet, row, place, mark)
        time_s = value * scale if clock_s is None else clock_s
        if clock_s is None and 0 < time_s < scale and any(isinstance(each, Clock) for each in clocks[:1]):
            raise Refused(
                f"line {row.line}: {row.cells[place]} may be a fraction of a day, as other cells of "
                f"{quoted(heading)} are durations; give the whole column one format"
            )
        if times_s and time_s < times_s[-1]:
            raise Refused(
                f"line {row.line}: time goes back from {times_s[-1]:g} s to {time_s:g} s; sort by time"
            )
        times_s.append(time_s)
    if not unit:
        span_s = times_s[-1] - times_s[0] if times_s else 0.0
        named = time_columns.other_unit_named(whole, {place, *block.used}, place, span_s)
        if named := named or block.unread[place]:
            raise Refused(f"column {quoted(heading)}: {named} may be its unit; {time_columns.ADVICE}")
        for other in sorted({*block.columns} - {place, *block.used}):
            if time_columns.runs_apart(sheet, other, block.units[other], mark, times_s):
                raise Refused(
                    f"column {quoted(heading)}: going by {quoted(sheet.header.cells[other])}, it may not be "
                    f"in seconds; {time_columns.ADVICE}"
                )
    return times_s, unit or "s"


def _clocks_s(cells: list[str]) -> list[float | None]:
    """Of the cells that are written as h:mm:ss."""
    if ":" not in "".join(cells):
        return [None] * len(cells)
    pairs = [(cell.fine_s if isinstance(cell, Clock) else None, time_columns.clock_s(cell)) for cell in cells]
    is_fine = any(fine and each and abs(each - round(each, 3)) > 1e-6 for fine, each in pairs)
    return [(fine or each) if is_fine else each for fine, each in pairs]


def _refuse_second_times(sheet: Sheet, block: Block, mark: Mark, times_s: list[float]) -> None:
    """Two tables with no empty column between them look like one, but the second has times of its own.

    Those may follow its values, unless that would leave the first table nothing but times.
    """
    cells, used = sheet.header.cells, set(block.used)
    start = block.columns.start if min(used) < block.time else block.time + 1
    earlier = {*range(block.columns.start, max(used))} - {block.time}
    stop = block.columns.stop if earlier or max(used) < block.time else max(used)
    last = sheet.rows[-1].cells
    for place in reversed(range(start, stop)):
        is_shorter = not last[place] and not all(last[each] for each in used if each > place)
        is_between = block.time + 1 < place < max(used)
        if (
            place not in used
            and place != block.time
            and cells[place]
            and time_columns.may_start_table(
                sheet, place, block.units[place], mark, times_s, is_shorter, is_between
            )
        ):
            own = range(min(used), place + 1) if place > max(used) else range(place, block.columns.stop)
            second = cell_range.line_to_add(own, sheet.header.line)
            raise Refused(
                f"line {sheet.header.line}: both {quoted(cells[block.time])} and {quoted(cells[place])} "
                f"may hold the times; add time = {quoted(cells[block.time])} if this is one table, or "
                f"time = {quoted(cells[place])} and {second} if that is a second one"
            )


def _refuse_change_of_unit(sheet: Sheet, block: Block) -> None:
    """A remark between two samples, such as "US part (mph)", may head a second table."""
    for line, cells in block.remarks:
        named = {base: word for word in _WORD.findall(" ".join(cells)) if (base := measures.usual(word))}
        times = [] if COMMENT.match(cells[0]) else [block.time]  # a comment often says how long a phase lasts
        for place, (base, word) in itertools.product([*times, *block.used] if named else [], named.items()):
            if (
                (own := measures.usual(block.units[place] or ""))
                and own != base
                and own.exponents == base.exponents
            ):
                raise Refused(
                    f"line {line}: a table in {quoted(word)} may start here, below "
                    f"{quoted(sheet.header.cells[place])}; if all is one table, add "
                    + cell_range.line_to_add(block.columns, 1)
                )


def _sound_values(cells: list[str], mark: Mark) -> _Floats:
    """NaN stands for each cell that is left to `_value`, which reads the rest and words the refusals."""
    values = np.fromiter(numerals.floats(cells, mark), np.float64, len(cells))
    return np.where(np.abs(values) < limits.TABLE_MAGNITUDE, values, math.nan)


def _value(sheet: Sheet, row: Row, place: int, mark: Mark) -> float:
    text = row.cells[place]
    value = numerals.number(text, mark)
    if value is None:
        value = numerals.TRUTH.get(text.lower())
    if value is not None and abs(value) < limits.TABLE_MAGNITUDE:
        return float(value)
    if not text:
        problem = "is empty; fill it in, or remove the row"
    elif text.endswith("%"):
        problem = f"{quoted(text)} may be a fraction or a percentage; format the column as plain numbers"
    else:
        problem = f"{quoted(text)} is not a finite number"
    raise Refused(f"line {row.line}: column {quoted(sheet.header.cells[place])}: {problem}")
