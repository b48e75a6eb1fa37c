"""Reading an input table from a CSV file or a workbook. Only the columns that are connected are read."""

import itertools
import re
import unicodedata
from array import array
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import limits, measures
from convoy.scenario.model.definition import Mention, Series, at
from convoy.scenario.model.interface import Value
from convoy.scenario.model.parameters import QUANTITY
from convoy.scenario.read.tables import margins, numerals, spreadsheet, time_columns, titles
from convoy.scenario.read.tables.numerals import Mark
from convoy.scenario.read.tables.spreadsheet import COMMENT, Row, Sheet
from convoy.scenario.read.tables.stamps import CLOCK, clock_s
from convoy.scenario.read.tables.time_columns import CLOCK_FIELDS
from convoy.scenario.read.tables.workbook import Banner, Clock, Stored
from convoy.scenario.resolve import headings, unit_words
from convoy.text import listed, quoted, suggestion

# What makes a unit seem to stand alone in "30-mph cruise", "converted from mph" and "(min. load)".
_NO_CHANGE = re.compile(r"(?<=\d)-(?=[a-z])|(?<=ed )from [a-z/]+|\(min\. (?=\w)")
_TOTAL = re.compile(r"(?i)((grand )?totals?|sum|summe|gesamt(summe|ergebnis)?):?")
_TIME_NAMES = ("time", "time_s", "zeit", "t")
_MDF_SUFFIXES = (".mf4", ".mdf")
_TRUTH = {"true": 1.0, "false": 0.0}


class TableEntry(Struct, frozen=True):
    """One `[tables.NAME]` entry."""

    file: Path
    interpolation: Literal["linear", "hold"] = "linear"
    extend: bool = False
    time: str | None = None  # the time column's heading
    time_unit: str | None = None
    decimal: Mark | None = None
    sheet: str | None = None  # of a workbook
    named_values: tuple[str, ...] = ()  # the names of an MDF file's codes that are values


def _is_mdf(path: Path) -> bool:
    """Calibration tools save MDF 3 as .dat, and other tools text."""
    if path.suffix.lower() == ".dat" and path.is_file():
        with suppress(OSError), path.open("rb") as file:
            return file.read(8) == b"MDF     "
    return path.suffix.lower() in _MDF_SUFFIXES


def read(entry: TableEntry, columns: tuple[str, ...]) -> Series:
    """The named columns over time."""
    if _is_mdf(entry.file):
        from convoy.scenario.read.tables import mdf  # imports asammdf

        if entry.sheet is not None:
            raise Refused(f"{entry.file}: is no .xlsx workbook, so it has no sheet {quoted(entry.sheet)}")
        return mdf.read(
            entry.file,
            columns,
            entry.interpolation,
            entry.extend,
            entry.time,
            entry.time_unit,
            entry.named_values,
        )
    time_names = (entry.time,) if entry.time else _TIME_NAMES
    expected = {_folded(name) for name in (*time_names, *columns)}

    def is_heading(cell: str) -> bool:
        return not expected.isdisjoint(map(_folded, (cell, spreadsheet.split_unit(cell)[0])))

    sheet = spreadsheet.read(entry.file, is_heading, entry.sheet)
    with at(str(entry.file)):
        _refuse_earlier_header(sheet, is_heading)
        header = _Headings(sheet, entry.decimal or ".")
        places = [header.column(name) for name in columns]
        places.insert(0, header.column(entry.time) if entry.time else header.time_column(places))
        for name, place in zip(columns, places[1:], strict=True):
            if place == places[0] and {name, spreadsheet.split_unit(sheet.header.cells[place])[0]} == {
                "t",
                "T",
            }:
                raise Refused(
                    f"line {sheet.header.line}: has no column {quoted(name)} beside that of the times"
                )
        rows: list[Row] = []
        remarks: list[Row] = []
        for row in sheet.rows:
            is_remark = COMMENT.match(row.cells[0]) or isinstance(row.cells[places[0]], Banner)
            has_values = any(row.cells[p] for p in places) and not is_remark
            (rows if has_values else remarks).append(row)
        limits.require(len(rows) * len(places), limits.TABLE_CELLS, "numbers", "use fewer rows")
        has_unit_row = rows and measures.spelled_as(measures.bare(rows[0].cells[places[0]]), headings.SECONDS)
        unit_row = rows.pop(0) if has_unit_row else None
        units, prose = _stated_units(sheet, unit_row, remarks, places, ("", *columns))
        if not rows:
            raise Refused("has no values in the connected columns")
        _refuse_total(rows)
        found = {
            p: _strip_unit(rows, p, sheet.header.cells[p], unit)
            for p, unit in dict(zip(places, units, strict=True)).items()
        }
        units = [unit or found[place] for place, unit in zip(places, units, strict=True)]
        for place, unit in zip(places, units, strict=True):
            if unit and spreadsheet.split_unit(heading := sheet.header.cells[place])[1] != unit:
                titles.require_as_named(heading, unit, is_time=place == places[0])
        around = [*sheet.above, *remarks, *filter(None, [unit_row])]
        columns_only, notes = margins.notes(sheet.header, rows, places)
        said = titles.mentions(
            [*prose, *notes], columns_only, places, places[1:], around, margins.cell_notes(sheet, places[0])
        )
        for place, unit in zip(places[1:], units[1:], strict=True):
            if unit:
                titles.require_agreement(sheet.header.cells[place], unit, said[place])
        among = [row for row in prose if sheet.header.line < row.line < rows[-1].line]
        _refuse_change_of_unit(among, columns_only, dict(zip(places, units, strict=True)))
        sheet = sheet._replace(rows=rows)
        mark = entry.decimal or numerals.decimal_mark(sheet, places)
        times_s = _times(sheet, places[0], units[0], entry.time_unit, mark, said[places[0]])
        first = rows[0].cells[places[0]]
        if not (
            units[0]
            or entry.time_unit
            or CLOCK.fullmatch(first)
            or time_columns.shows_unit(sheet.header.cells[places[0]])
        ):
            time_columns.require_seconds(sheet, places, mark, times_s)
        time_columns.refuse_others(sheet, places, mark, unit_row, times_s, is_named=bool(entry.time))
        time = places[0]
        if time in places[1:] and not units[0]:  # as a signal, it has the unit that its times were read in
            if entry.time_unit:
                units[places.index(time, 1)] = measures.spelled_as(entry.time_unit, headings.SECONDS)
            else:
                said[time] += (Mention("s", sheet.header.line),)
        values = array("d", (_value(sheet, row, place, mark) for row in rows for place in places[1:]))
    return Series(
        columns,
        (*units[1:],),
        times_s.tobytes(),
        values.tobytes(),
        entry.interpolation,
        entry.extend,
        tuple(sheet.header.cells[place] for place in places[1:]),
        tuple(said[place] for place in places[1:]),
    )


def constants(values: dict[str, Value], mentions: Mapping[str, tuple[Mention, ...]]) -> Series:
    """A table of one row. Each value is a number, true, false, or a number and its unit, as in "20 degC".

    `mentions` has the units that may be meant for the plain numbers which a sweep has set.
    """
    numbers, units = array("d"), []
    for name, value in values.items():
        quantity = QUANTITY.fullmatch(value) if isinstance(value, str) else None
        number = float(quantity[1]) if quantity else value
        if not isinstance(number, int | float) or not abs(number) < limits.TABLE_MAGNITUDE:
            raise Refused(
                f'{quoted(name)}: must be a finite number, true, false or like "20 degC", not {quoted(value)}'
            )

        numbers.append(number)
        units.append(quantity[2] if quantity else None)
    said = tuple(mentions.get(name, ()) for name in values) if any(mentions.values()) else ()
    return Series(tuple(values), tuple(units), bytes(8), numbers.tobytes(), "hold", mentions=said)


def unit_of_constant(value: Value) -> str | None:
    quantity = QUANTITY.fullmatch(value) if isinstance(value, str) else None
    return quantity[2] if quantity else None


def _folded(name: str) -> str:
    return "_".join(unicodedata.normalize("NFC", name).casefold().split())


def _refuse_earlier_header(sheet: Sheet, is_heading: Callable[[str], bool]) -> None:
    """A header with rows of its own is no title."""
    for row, following in itertools.pairwise(sheet.above):
        has_rows = spreadsheet.holds_number(following) and not spreadsheet.holds_number(row)
        if sum(map(is_heading, row.cells)) > 1 and has_rows:
            raise Refused(
                f"has headers in both line {row.line} and line {sheet.header.line}; put all rows under one"
            )


def _refuse_total(rows: list[Row]) -> None:
    """A sum of the times is later than all of them, so its row would pass as one more sample."""
    line, cells = rows[-1]
    for place, cell in enumerate(cells):
        if _TOTAL.fullmatch(cell) and not any(cell in row.cells[place : place + 1] for row in rows[:-1]):
            raise Refused(f"line {line}: {quoted(cell)} looks like a summary of the rows; remove the row")


def _stated_units(
    sheet: Sheet, unit_row: Row | None, remarks: list[Row], places: list[int], names: tuple[str, ...]
) -> tuple[list[str | None], list[Row]]:
    """The units in the headings or in rows of units, and the titles and remarks that are no such row."""
    comment = [row for row in sheet.rows[:1] if COMMENT.match(row.cells[0])]
    beside, prose = titles.rows_of_units(
        [*sheet.above, *remarks], [*sheet.above[-1:], *comment], sheet.header, places
    )
    if unit_row:
        beside.append({place: measures.bare(unit_row.cells[place]) for place in places})
    units = []
    for name, place in zip(names, places, strict=True):
        heading = sheet.header.cells[place]
        unit = spreadsheet.split_unit(heading)[1]
        if unit not in measures.COMMON and _folded(name) == _folded(heading):
            unit = None  # the bracket of "speed (front)" is judged with the heading's other words
        units.append(spreadsheet.one_unit(heading, unit, *(row.get(place) for row in beside)))
    return units, prose


def _refuse_change_of_unit(remarks: list[Row], header: Row, units: dict[int, str | None]) -> None:
    """A remark among the rows, such as "US part (mph)", may overrule a heading for the rows that follow."""
    remarks = [row._replace(cells=[_NO_CHANGE.sub(" ", cell) for cell in row.cells]) for row in remarks]
    for place, said in titles.mentions(remarks, header, units).items():
        if unit := units[place]:
            titles.require_agreement(header.cells[place], unit, (replace(m, by_name=True) for m in said))
        for mention in () if unit else said:
            titles.require_as_named(header.cells[place], mention.unit, is_time=False)


def _strip_unit(rows: list[Row], place: int, heading: str, stated: str | None) -> str | None:
    """A column's unit. A spreadsheet's number format may have written it after every value."""
    if shown := {cell.unit for row in rows if isinstance(cell := row.cells[place], Stored)} - {None}:
        return spreadsheet.one_unit(heading, stated, *sorted(shown, key=str))
    value, _, unit = rows[0].cells[place].rpartition(" ")
    is_unit = unit == stated if stated else unit not in ("%", "1", "-") and measures.usual(unit)
    if not (value and is_unit and all(row.cells[place].endswith(f" {unit}") for row in rows)):
        return stated
    for row in rows:
        row.cells[place] = row.cells[place].removesuffix(f" {unit}")
    return unit


class _Headings:
    """A header's columns by name: as written, or else without their unit, or else in another letter case."""

    def __init__(self, sheet: Sheet, mark: Mark) -> None:
        self._sheet, self._mark = sheet, mark
        self._header = header = sheet.header
        self._plain = [spreadsheet.split_unit(cell)[0] for cell in header.cells]
        self._places: dict[tuple[int, str], list[int]] = {}
        for place, (cell, plain) in enumerate(zip(header.cells, self._plain, strict=True)):
            for key in enumerate((cell, plain, _folded(cell), _folded(plain))):
                self._places.setdefault(key, []).append(place)

    def column(self, name: str) -> int:
        if found := self._matches(name):
            return self._only(name, found)
        hint = suggestion(name, filter(None, self._plain))
        raise Refused(f"line {self._header.line}: has no column {quoted(name)}{hint}")

    def time_column(self, connected: list[int]) -> int:
        for name in _TIME_NAMES:
            found = self._matches(name)
            if name == "t":  # a connected one is a temperature
                found = [place for place in found if place not in connected and self._is_surely_time(place)]
            if found:
                return self._only(name, found)
        raise Refused(
            f"line {self._header.line}: has no column called time among {listed(filter(None, self._plain))}; "
            'name it with time = "HEADING"'
        )

    def _is_surely_time(self, place: int) -> bool:
        """Of a `t` or a `T`, which may also be a temperature or a torque."""
        cells = self._header.cells
        is_alone = all(
            time_columns.counts_stamped_seconds(self._sheet, place, at, self._mark)
            for at, cell in enumerate(cells)
            if at != place and cell and time_columns.may_hold_times(cell, "", True)
        )
        signs = (self._plain[place] == "t") + (not any(cells[:place])) + is_alone
        return signs > 1 or bool(time_columns.unit_of(cells[place], self._sheet.rows[0].cells[place]))

    def _matches(self, name: str) -> list[int]:
        keys = enumerate((name, name, _folded(name), _folded(name)))
        return next((self._places[key] for key in keys if key in self._places), [])

    def _only(self, name: str, found: list[int]) -> int:
        if len(found) > 1:
            rivals = listed(quoted(self._header.cells[place]) for place in found)
            raise Refused(
                f"line {self._header.line}: {quoted(name)} fits several columns ({rivals}); rename them"
            )
        return found[0]


def _seconds(heading: str, stated: str | None, chosen: str | None, said: tuple[Mention, ...]) -> float:
    """What one unit of the time column lasts. `chosen` is the scenario's `time_unit`."""
    try:
        shown = measures.spelled_as(stated, headings.SECONDS) if stated else headings.time_unit(heading)
        if not shown:
            raise Refused(f"{quoted(stated)} is no unit of time")
    except Refused as doubt:
        if not chosen:
            raise Refused(
                f'column {quoted(heading)}: {doubt}; add time_unit = "s", "ms", "min" or "h"'
            ) from None
        shown = None
    is_stated = shown and (stated or headings.unit(heading, headings.SECONDS))
    if chosen:
        if not (name := measures.spelled_as(chosen, headings.SECONDS)):
            raise Refused(f"time_unit: {quoted(chosen)} is no unit of time; use s, ms, min or h")
        shown = spreadsheet.one_unit(heading, name, shown if is_stated else None)
    if shown and (chosen or is_stated):
        titles.require_agreement(heading, shown, said)
    else:
        for mention in said:
            if headings.is_other_unit(mention.unit, headings.SECONDS, mention.by_name):
                raise Refused(
                    f"column {quoted(heading)}: {quoted(mention.unit)} in {mention.place} may be its unit; "
                    'add time_unit = "s", "ms", "min" or "h"'
                )
    return measures.COMMON[shown or "s"].factor


def _check_clocks(clocks: list[str], heading: str, units: list[str]) -> None:
    """A spreadsheet takes a typed 2:30 for hours and minutes, whatever the column is said to hold."""
    hours_first = [each for each in clocks if not isinstance(each, Clock) or each.shows_hours]
    if not hours_first:
        return
    whole_minutes = not any(each.rpartition(":")[2].strip("0.,") for each in hours_first)
    hides_seconds = any(isinstance(each, Clock) and not each.shows_seconds for each in hours_first)
    for unit in units:
        if fields := CLOCK_FIELDS.search(unit):
            disagrees = fields[1][0] not in "hH" and (whole_minutes or fields[0].count(":") > 1)
        else:
            name = measures.spelled_as(unit, headings.SECONDS)
            disagrees = hides_seconds and name is not None and not unit_words.same(name, "h")
        if disagrees:
            raise Refused(
                f"column {quoted(heading)} is said to be in {quoted(fields[0] if fields else unit)}, but its "
                "cells hold hours and minutes; write the times as h:mm:ss and say so, or as plain numbers"
            )


def _times(
    sheet: Sheet, place: int, stated: str | None, chosen: str | None, mark: Mark, said: tuple[Mention, ...]
) -> "array[float]":
    heading = sheet.header.cells[place]
    clocks = [row.cells[place] for row in sheet.rows if CLOCK.fullmatch(row.cells[place])]
    units = (heading, stated, chosen, *(each.unit for each in said if each.by_name))
    _check_clocks(clocks, heading, list(filter(None, units)))
    scale = 1.0 if len(clocks) == len(sheet.rows) else _seconds(heading, stated, chosen, said)
    times_s = array("d")
    for row in sheet.rows:
        time_s = clock_s(row.cells[place])
        if time_s is None:
            time_s = _value(sheet, row, place, mark) * scale
        if times_s and time_s < times_s[-1]:
            raise Refused(
                f"line {row.line}: time goes back from {times_s[-1]:g} s to {time_s:g} s; sort by time"
            )
        times_s.append(time_s)
    return times_s


def _value(sheet: Sheet, row: Row, place: int, mark: Mark) -> float:
    text = row.cells[place]
    value = numerals.number(text, mark)
    if value is None:
        value = _TRUTH.get(text.lower())
    if value is not None and abs(value) < limits.TABLE_MAGNITUDE:
        return float(value)
    if not text:
        problem = "is empty; fill it in, or remove the row"
    elif text.endswith("%"):
        problem = f"{quoted(text)} may be a fraction or a percentage; format the column as plain numbers"
    else:
        problem = f"{quoted(text)} is not a finite number"
    raise Refused(f"line {row.line}: column {quoted(sheet.header.cells[place])}: {problem}")
