"""Refusing a sheet of cases whose layout or titles would hide a case, a setting or a unit."""

import itertools
import re
from collections.abc import Callable, Collection, Mapping

from convoy.errors import Refused
from convoy.scenario import headings, labels, measures, spreadsheet, titles, unit_words
from convoy.scenario.spreadsheet import Row, Sheet
from convoy.scenario.wording import quoted
from convoy.scenario.workbook import Stored

NAME_HEADINGS = ("name", "case", "run")
QUANTITY = re.compile(r"(.*\d)\s([^\s\d]\S*|1/\S+)")  # as a spreadsheet's number format writes it


def split(heading: str) -> tuple[str, str | None]:
    """Parameters' names hold brackets of their own, so here a unit must follow a space."""
    return spreadsheet.split_unit(heading) if re.search(r"\s", heading) else (heading, None)


def refuse_other_headers(sheet: Sheet, places: Collection[int], is_key: Callable[[str], object]) -> None:
    """Settings or cases above the header would pass as a title, and a second header as a case."""

    def sets(cell: str) -> bool:
        return " " not in split(cell)[0] and bool(is_key(split(cell)[0]))

    known = {*NAME_HEADINGS, *labels.REMARKS, *(cell.lower() for cell in sheet.header.cells), ""}
    lines = []
    for row, following in itertools.zip_longest(sheet.above, sheet.above[1:]):
        strange = [not sets(cell) and cell.lower() not in known for cell in row.cells]
        has_value = any(sets(cell) and after for cell, after in zip(row.cells, strange[1:], strict=False))
        names_cases = any(cell.lower() in NAME_HEADINGS for cell in row.cells) and not any(strange)
        if has_value or (following and (names_cases or any(map(sets, row.cells)))):
            lines.append(row.line)
    own = {split(sheet.header.cells[place])[0].casefold() for place in places} - {"stop", "step"}
    lines += [row.line for row in sheet.rows if any(split(row.cells[p])[0].casefold() in own for p in places)]
    if lines:
        raise Refused(
            f"has headings in both line {lines[0]} and line {sheet.header.line}; put all cases under one "
            "header, with a column for each setting, and leave a cell empty to keep the vehicle's value"
        )


def refuse_split_numbers(sheet: Sheet, places: Collection[int], labelled: Collection[int]) -> None:
    """If every row has a decimal comma, none is longer than the others, and the digits become a label."""
    last = len(sheet.header.cells) - 1
    if not (sheet.overlong and sheet.separator == "," and last in labelled):
        return
    for (line, cells), place in itertools.product(sheet.rows, places):
        if cells[last] and spreadsheet.splits_number(cells[place], cells[place + 1]):
            raise Refused(
                f"line {line}: has more cells than the header; if {cells[place]},{cells[place + 1]} is one "
                "number, write it with a point, and otherwise remove the last comma"
            )


def refuse_stray_units(
    sheet: Sheet, prose: list[Row], units: Mapping[int, str | None], times: Collection[int]
) -> None:
    """Plain numbers may be in a unit that a title names. `units` has the numeric columns, `times` too."""
    said = titles.mentions(prose, sheet.header, units)
    shown = {*units.values(), *(_own_unit(row.cells[place]) for row in sheet.rows for place in units)}
    for place, unit in units.items():
        heading, cells = sheet.header.cells[place], (row.cells[place] for row in sheet.rows)
        if unit:
            titles.require_agreement(heading, unit, said[place])
        elif any(cell[-1:].isdigit() and not _own_unit(cell) for cell in cells):
            for mention in said[place]:
                if place in times and not headings.is_other_unit(mention.unit, headings.SECONDS):
                    continue
                is_shown = any(unit_words.same(mention.unit, each) for each in shown if each)
                is_second = measures.usual(mention.unit) == measures.usual("s")
                if mention.by_name or not (is_shown or is_second):
                    raise Refused(
                        f"line {mention.line}: {quoted(mention.unit)} may be the unit of {quoted(heading)}; "
                        f"put {quoted(f'[{mention.unit}]')} after the heading of each column that is in it"
                    )


def _own_unit(cell: str) -> str | None:
    if isinstance(cell, Stored):
        return cell.unit
    quantity = QUANTITY.fullmatch(cell)
    return quantity[2] if quantity else None
