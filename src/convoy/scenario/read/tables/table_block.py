"""Where a table lies in its sheet: its columns, its rows of samples, and the units that stand around them."""

import itertools
import re
import unicodedata
from collections.abc import Callable
from functools import cache
from typing import NamedTuple

from convoy.errors import Refused
from convoy.scenario.model import measures
from convoy.scenario.model.definition import at
from convoy.scenario.quantities import unit_words
from convoy.scenario.read.sheets import cell_range, spreadsheet
from convoy.scenario.read.sheets.spreadsheet import COMMENT, Row, Sheet
from convoy.scenario.read.sheets.workbook import Banner, are_plain, clear
from convoy.scenario.read.tables import numerals, stated_units, time_columns
from convoy.scenario.read.tables.entry import TableEntry, by_name
from convoy.text import listed, quoted, suggestion

_TOTAL = re.compile(r"(?i)((grand )?totals?|sum|summe|gesamt(summe|ergebnis)?):?")


class Block(NamedTuple):
    """One table of a sheet. Columns are given by their places."""

    columns: range
    time: int
    used: list[int]
    rows: list[Row]  # of samples
    remarks: list[Row]  # between two of those
    units: dict[int, str | None]  # of the time and the used columns, and of the others if they state one
    unread: dict[int, str | None]  # of the time and the used columns, as `stated_units.unread` gives it


def heading_test(entry: TableEntry, names: tuple[str, ...]) -> Callable[[str], bool]:
    """Whether a cell heads the time or one of the named columns."""
    expected = {_folded(name) for name in (*([entry.time] if entry.time else time_columns.NAMES), *names)}
    return cache(lambda cell: not expected.isdisjoint(map(_folded, {cell, stated_units.split(cell)[0]})))


def find(sheet: Sheet, entry: TableEntry, names: tuple[str, ...]) -> Block:
    """The block that holds the named columns and their times."""
    _refuse_earlier_header(sheet, heading_test(entry, names))
    columns = range(len(sheet.header.cells))
    headings = everywhere = _Headings(sheet.header, columns)
    if not entry.range:
        places = [place for name in names for place in everywhere.matches(name) or [everywhere.column(name)]]
        columns = spreadsheet.block_of(sheet, places)
        headings = _Headings(sheet.header, columns)
        time_names = [entry.time] if entry.time else time_columns.NAMES
        if not any(map(headings.matches, time_names)):  # refused here if they lie in another block
            spreadsheet.block_of(sheet, [*places, *itertools.chain(*map(everywhere.matches, time_names))])
    used = [headings.column(name) for name in names]
    time = headings.column(entry.time) if entry.time else _time_column(sheet, headings, columns, used)
    for name, place in zip(names, used, strict=True):
        if place == time and {name, stated_units.split(sheet.header.cells[place])[0]} == {"t", "T"}:
            raise Refused(f"line {sheet.header.line}: has no column {quoted(name)} beside that of the times")
    rows, texts = (
        (sheet.rows, []) if _has_only_samples(sheet, time) else _samples_and_texts(sheet, columns, time, used)
    )
    _refuse_total(rows)
    unit_rows = [
        stated_units.in_row(row.cells, columns, time if _has_units_in(row, {*used} - {time}) else None)
        for row in sheet.above
    ]
    unit_rows += [
        stated_units.in_row(cells, columns, time if line < rows[0].line else None) for line, cells in texts
    ]
    unit_rows = list(filter(None, unit_rows))
    with at("units"):
        declared = {
            (headings if headings.matches(name) else everywhere).column(name): unit
            for name, unit in by_name(entry.units).items()
        }
    units, named = {}, dict(zip([time, *used], ["", *names], strict=True))
    for place in columns:
        heading = sheet.header.cells[place]
        own = stated_units.split(heading)[1]
        is_named_whole = _folded(named.get(place, "")) == _folded(heading)
        may_be_name = place in declared or not (heading.endswith("]") or unit_words.is_unit(own or ""))
        if own and is_named_whole and may_be_name and not measures.usual(own):
            own = None  # as in "speed (front)"
        stated = [own, *(row.get(place) for row in unit_rows), declared.get(place)]
        units[place] = (
            stated_units.one(heading, *stated) if place in named else next(filter(None, stated), None)
        )
    remarks = [row for row in texts if rows[0].line < row.line < rows[-1].line]
    under = [row for row in texts if row.line < rows[0].line and _speaks_of_columns(row, time, used)]
    around = [*under, *(stated_units.over(sheet) if entry.units == "inputs" else ())]
    unread = {place: stated_units.unread(around, place) for place in used}
    unread[time] = stated_units.unread(under, time)
    return Block(columns, time, used, rows, remarks, units, unread)


def _has_units_in(row: Row, used: set[int]) -> bool:
    """Above the header, `Min` or `h` in the column of the times is no proof of a row of units by itself."""
    return any(unit_words.is_unit(row.cells[p]) for p in used if p < len(row.cells))


def _speaks_of_columns(row: Row, time: int, used: list[int]) -> bool:
    """Unlike a comment or a section's title."""
    return not _is_aside(row, time) and any(row.cells[place] for place in used if place != time)


def _is_aside(row: Row, time: int) -> bool:
    return bool(COMMENT.match(row.cells[0])) or isinstance(row.cells[time], Banner)


def _has_only_samples(sheet: Sheet, time: int) -> bool:
    """Whether `_samples_and_texts` would find no text. Whole columns show that sooner."""
    times = sheet.column(time)
    has_comments = any(map(COMMENT.match, sheet.column(0)))
    return bool(times) and not has_comments and are_plain(times) and numerals.all_start_numbers(times)


def _samples_and_texts(
    sheet: Sheet, columns: range, time: int, used: list[int]
) -> tuple[list[Row], list[Row]]:
    """Any text may stand between the header and the first sample. Later, only beside empty cells."""
    rows: list[Row] = []
    texts: list[Row] = []
    for before, row in itertools.pairwise([sheet.header, *sheet.rows]):
        if _is_aside(row, time):
            is_text = True
        elif numerals.starts_number(clear(row.cells[time])):
            is_text = False
        else:
            values = [clear(row.cells[place]) for place in used if place != time]
            numbers = [
                cell for cell in values if numerals.starts_number(cell) or cell.lower() in numerals.TRUTH
            ]
            stands_apart = row.line > before.line + 1 and row.cells[time] and any(values) and not numbers
            if not rows:  # 1 and 1/min are units too
                is_unit_row = bool(stated_units.in_row(row.cells, columns, time))
                is_text = not numbers or (is_unit_row and not any(map(_is_value, numbers)))
            elif stands_apart or _name(row.cells[time]) == _name(sheet.header.cells[time]):
                first = cell_range.line_to_add(columns, sheet.header.line, rows[-1].line)
                raise _two_headers(sheet.header, row, first, cell_range.line_to_add(columns, row.line))
            else:
                is_text = not any(values) and (bool(values) or not row.cells[time])
        (texts if is_text else rows).append(row)
    if not rows:
        raise Refused(f"has no row with a number under {quoted(sheet.header.cells[time])}")
    return rows, texts


def _is_value(cell: str) -> bool:
    return cell != "1" and any(numerals.number(cell, mark) is not None for mark in numerals.MARKS)


def _two_headers(upper: Row, lower: Row, *ranges: str) -> Refused:
    return Refused(
        f"has headers in both line {upper.line} and line {lower.line}; name one table, with "
        + " or ".join(ranges)
    )


def _name(heading: str) -> str:
    return _folded(stated_units.split(heading)[0])


def _folded(name: str) -> str:
    return "_".join(unicodedata.normalize("NFC", name).casefold().split())


def _refuse_earlier_header(sheet: Sheet, is_heading: Callable[[str], bool]) -> None:
    """A header with rows of its own is no title."""
    for row, following in itertools.pairwise(sheet.above):
        has_rows = spreadsheet.holds_number(following) and not spreadsheet.holds_number(row)
        if has_rows and sum(map(is_heading, row.cells)) > 1:
            first = cell_range.line_to_add(range(len(row.cells)), row.line, sheet.above[-1].line)
            second = cell_range.line_to_add(range(len(sheet.header.cells)), sheet.header.line)
            raise _two_headers(row, sheet.header, first, second)


def _refuse_total(rows: list[Row]) -> None:
    """A sum of the times is later than all of them, so its row would pass as one more sample."""
    line, cells = rows[-1]
    for place, cell in enumerate(cells):
        if _TOTAL.fullmatch(cell) and not any(cell in row.cells[place : place + 1] for row in rows[:-1]):
            raise Refused(f"line {line}: {quoted(cell)} looks like a summary of the rows; remove the row")


class _Headings:
    """A header's columns by name: as written, or else without their unit, or else in another letter case."""

    def __init__(self, header: Row, columns: range) -> None:
        self._header = header
        self.place = f"line {header.line}: " if header.line else ""
        self.names: list[str] = []
        self._places: dict[tuple[int, str], list[int]] = {}
        for place in (each for each in columns if header.cells[each]):
            cell = header.cells[place]
            self.names.append(plain := stated_units.split(cell)[0])
            for key in enumerate((cell, plain, _folded(cell), _folded(plain))):
                self._places.setdefault(key, []).append(place)

    def matches(self, name: str) -> list[int]:
        keys = enumerate((name, name, _folded(name), _folded(name)))
        return next((self._places[key] for key in keys if key in self._places), [])

    def column(self, name: str, found: list[int] | None = None) -> int:
        found = found or self.matches(name)
        if not found:
            raise Refused(f"{self.place}has no column {quoted(name)}{suggestion(name, self.names)}")
        if len(found) > 1:
            rivals = listed(quoted(self._header.cells[place]) for place in found)
            raise Refused(
                f"{self.place}{quoted(name)} fits several columns ({rivals}); rename them, or give a range"
            )
        return found[0]


def _time_column(sheet: Sheet, headings: _Headings, columns: range, used: list[int]) -> int:
    for name in time_columns.NAMES:
        found = headings.matches(name)
        if name == "t":
            found = [place for place in found if place not in used and _is_time(sheet, columns, place)]
        if found:
            return headings.column(name, found)
    raise Refused(
        f"{headings.place}has no column called time among {listed(headings.names)}; "
        'name it with time = "HEADING"'
    )


def _is_time(sheet: Sheet, columns: range, place: int) -> bool:
    """A `t` or `T` may be a temperature. It must state a unit of time, or be a `t` before other numbers."""
    name, unit = stated_units.split(sheet.header.cells[place])
    before = (sheet.rows[-1].cells[p] for p in range(columns.start, place) if sheet.header.cells[p])
    is_first = not any(cell == "1" or _is_value(cell) for cell in before)
    return time_columns.is_unit(unit or measures.bare(sheet.rows[0].cells[place])) or (
        name == "t" and is_first
    )
