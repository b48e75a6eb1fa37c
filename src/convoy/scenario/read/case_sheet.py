"""Refusing a sheet of cases whose layout would hide a case or a setting."""

import itertools
import re
from collections.abc import Callable, Collection

from convoy.errors import Refused
from convoy.scenario.read.sheets import spreadsheet
from convoy.scenario.read.sheets.spreadsheet import Row, Sheet
from convoy.scenario.read.tables import stated_units
from convoy.scenario.resolve import labels
from convoy.text import quoted

NAME_HEADINGS = ("name", "case", "run")
QUANTITY = re.compile(r"(?s)(.*?\d)\s([^\s\d].*|1/.+)")  # as a spreadsheet's number format writes it
_NUMBERED = re.compile(r"# \d")


def split(heading: str) -> tuple[str, str | None]:
    """Parameters' names hold brackets of their own, so here a unit must follow a space."""
    return stated_units.split(heading) if re.search(r"\s", heading) else (heading, None)


def refuse_other_headers(sheet: Sheet, places: Collection[int], is_key: Callable[[str], object]) -> None:
    """Settings or cases above the header would pass as a title, and a second header as a case."""

    def sets(cell: str) -> bool:
        return " " not in split(cell)[0] and bool(is_key(split(cell)[0]))

    known = {*NAME_HEADINGS, *labels.REMARKS, *(cell.lower() for cell in sheet.header.cells), ""}
    lines = []
    for row, following in itertools.zip_longest(sheet.above, sheet.above[1:]):
        strange = [not sets(cell) and cell.lower() not in known for cell in row.cells]
        keys = [p for p, cell in enumerate(row.cells) if sets(cell) and not _is_prose(row, p, following)]
        has_value = any(any(strange[place + 1 : place + 2]) for place in keys)
        names_cases = any(cell.lower() in NAME_HEADINGS for cell in row.cells) and not any(strange)
        if has_value or (following and (names_cases or keys)):
            lines.append(row.line)
    own = {split(sheet.header.cells[place])[0].casefold() for place in places} - {"stop", "step"}
    lines += [row.line for row in sheet.rows if any(split(row.cells[p])[0].casefold() in own for p in places)]
    if lines:
        raise Refused(
            f"has headings in both line {lines[0]} and line {sheet.header.line}; put all cases under one "
            "header, with a column for each setting, and leave a cell empty to keep the vehicle's value, "
            "or name one table with range"
        )


def _is_prose(row: Row, place: int, following: Row | None) -> bool:
    """Whether "step" or "stop" is just a word here, with a phrase beside it and no number under it."""
    beside = "".join(row.cells[place + 1 : place + 2])
    under = "".join(following.cells[place : place + 1]) if following else ""
    return (
        row.cells[place].lower() in ("step", "stop") and len(beside.split()) > 2 and not under[:1].isdigit()
    )


def refuse_second_names(sheet: Sheet, name_place: int, places: Collection[int]) -> None:
    """Right beside the first table, a second one's settings would join the first's cases."""
    cells = [cell.lower() for cell in sheet.header.cells]
    for place in range(name_place + 1, max(places, default=0)):
        if cells[place] == cells[name_place] and any(c[place] != c[name_place] for _, c in sheet.rows):
            raise Refused(
                f"line {sheet.header.line}: columns {name_place + 1} and {place + 1} both name cases; "
                "put all cases under one header, or name one table with range"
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


def without_comments(sheet: Sheet, name_place: int | None) -> Sheet:
    """A comment is a row of nothing but a phrase that starts with "# ", where a name belongs."""
    lone = [row for row in sheet.rows if name_place is not None and not any(_without(row, name_place))]
    comments = {row.line for row in lone if spreadsheet.COMMENT.match("".join(row.cells))}
    names = {row.line: row.cells[name_place or 0] for row in sheet.rows}
    marked = [
        line for line, name in names.items() if line not in comments and spreadsheet.COMMENT.match(name)
    ]
    for line in marked if comments else ():
        if not _NUMBERED.match(names[line]):
            raise Refused(
                f"line {line}: {quoted(names[line])} has values like a case, but starts like the comment in "
                f"line {min(comments)}; remove the row, or the # from its name"
            )
    if marked:  # where cases with values are named "# 2" and "# 3", the "# 1" without any is a case too
        comments = {line for line in comments if not _NUMBERED.match(names[line])}
    return sheet._replace(rows=[row for row in sheet.rows if row.line not in comments] or list(sheet.rows))


def _without(row: Row, place: int) -> list[str]:
    return row.cells[:place] + row.cells[place + 1 :]
