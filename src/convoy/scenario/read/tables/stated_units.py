"""How a sheet states a column's unit: in its heading, in a row of units, or after its values."""

import itertools
import re
from collections.abc import Container, Iterable

from convoy.errors import Refused
from convoy.scenario.model import measures
from convoy.scenario.quantities import unit_words
from convoy.scenario.read.sheets.spreadsheet import COMMENT, Row, Sheet, holds_number
from convoy.scenario.read.sheets.workbook import Stored, are_plain
from convoy.text import quoted

_WITH_UNIT = re.compile(r"(.+?)(?: ?\[([^\[\]]*)\]| ?\(([^()]*)\)| / (\S+)| in (\S+)|, ([^\s,\[\]()]+))")
_DASHES = "-\u2013\u2014\u2212"
_LABEL = re.compile(r"(?i)^[# ]*(?:(?:units?|einheit(?:en)?) ?(?:[:=] ?|$))?")


def split(heading: str) -> tuple[str, str | None]:
    """`speed [km/h]` as its name and its unit. The `[2]` of `force[2]` is part of the name."""
    heading = " ".join(heading.split())  # a heading may wrap within its cell
    found = _WITH_UNIT.fullmatch(heading) if len(heading) <= 1000 else None
    if not found:
        return heading, None
    name, unit = found[1], found[found.lastindex or 0].strip()
    if heading[len(name)] != " " and re.fullmatch(r"[\d, ]+", unit):
        return heading, None
    return name.strip(), unit or None


def one(heading: str, *units: str | None) -> str | None:
    """A column's unit, where several places may state it."""
    stated = [unit for unit in units if unit and unit.strip(_DASHES)] or ["-" for unit in units if unit]
    for other in stated[1:]:
        if not measures.same(other, stated[0]):
            both = f"{quoted(stated[0])} and {quoted(other)}"
            raise Refused(f"column {quoted(heading)} is said to be in both {both}; keep one")
    return stated[0] if stated else None


def in_row(cells: list[str], columns: range, time: int | None = None) -> dict[int, str]:
    """By column, if it is a row of units: each cell is a known unit, or is in brackets beside one.

    A unit of time in the column `time` is proof enough. A lone first cell is a title.
    """
    filled = {p: text for p in columns if p < len(cells) and (text := _LABEL.sub("", cells[p]))}
    units = {place: measures.bare(text) for place, text in filled.items()}
    if time in units and (measures.of_time(units[time]) or "mm:ss" in units[time].lower()):
        return units
    are_units = all(measures.usual(text) or text != units[place] for place, text in filled.items())
    is_known = any(measures.usual(unit) for unit in units.values() if unit != "1")
    return units if are_units and is_known and list(units) != [0] else {}


def over(sheet: Sheet) -> list[Row]:
    """The rows above the header that may be ones of units, the nearest first. A 1 is a unit too."""
    return [
        row
        for row in reversed(sheet.over)
        if not holds_number(Row(row.line, [cell for cell in row.cells if cell != "1"]))
        and any(map(unit_words.is_unit, row.cells))
    ]


def unread(rows: Iterable[Row], place: int) -> str | None:
    """A column's text in rows that stand where one of units would, in words."""
    for line, cells in rows:
        if text := _LABEL.sub("", "".join(cells[place : place + 1])).strip("-"):
            return f"{quoted(text)} in line {line}"
    return None


def refuse_inputs(heading: str, name: str, text: str | None) -> None:
    """Of a column without a unit, with its `unread` text. No blanket statement may overrule that."""
    if text:
        raise Refused(
            f'column {quoted(heading)}: {text} may be its unit; replace units = "inputs" by a line for each '
            f"column, as in {unit_words.line_to_add(name, 'UNIT')}"
        )


def mentioned(sheet: Sheet, used: Container[int]) -> tuple[str, ...]:
    """The units in a sheet's titles, notes and comments, and in a column that is headed `unit`."""
    places = [p for p, cell in enumerate(sheet.header.cells) if p not in used and not _LABEL.sub("", cell)]
    comments = (row for row in sheet.rows if COMMENT.match(row.cells[0]))
    return unit_words.among(
        itertools.chain(
            (cell for row in itertools.chain(sheet.above, comments) for cell in row.cells),
            (f"[{row.cells[place]}]" for place in places for row in sheet.rows),
            (text for _, text in sheet.notes),
        )
    )


def after_values(cells: Iterable[str], heading: str, stated: str | None) -> tuple[str | None, list[str]]:
    """A column's unit, and its cells without that. A number format may have written it after every value."""
    cells = list(cells)
    if not are_plain(cells) and (shown := {cell.unit for cell in cells if isinstance(cell, Stored)} - {None}):
        return one(heading, stated, *sorted(shown, key=str)), cells
    value, _, unit = next(filter(None, cells), "").rpartition(" ")
    is_unit = unit == stated if stated else unit not in ("%", "1", "-") and measures.usual(unit)
    if value and is_unit and all(cell.endswith(f" {unit}") for cell in cells if cell):
        return unit, [cell.removesuffix(f" {unit}") for cell in cells]
    return stated, cells
