"""Refusing a sheet of cases whose layout would hide a case or a setting."""

import itertools
import re
from collections.abc import Callable, Collection

from convoy.errors import Refused
from convoy.scenario.model import measures
from convoy.scenario.read.sheets import spreadsheet
from convoy.scenario.read.sheets.spreadsheet import Row, Sheet
from convoy.scenario.read.tables import stated_units
from convoy.scenario.resolve import labels
from convoy.text import quoted

NAME_HEADINGS = ("name", "case", "run")
QUANTITY = re.compile(r"(?s)(.*?\d)\s([^\s\d].*|1/.+)")  # as a spreadsheet's number format writes it
_NUMBERED = re.compile(r"# \d\S*")
_TIGHT = re.compile(r"#+(?![#\d ]|$|N/A|[A-Z/0]+[!?])")  # "#2" is a name, and "#REF!" an error
_MARKED = re.compile(r"#+(?![# ]|$|\d+[a-z]?$)|//|%")  # as comments are elsewhere
_LABEL = re.compile(r"#[A-Za-z]*[-_]?\d+[a-z]?")  # as tickets have
_LONE_NUMBER = re.compile(r"(?:^|[,;|:\s])[-+\u2212]?\.?\d")


def split(heading: str) -> tuple[str, str | None]:
    """Parameters' names hold brackets of their own, so here a unit must be known or follow a space."""
    name, unit = stated_units.split(heading)
    is_known = unit and measures.usual(unit) and not name.endswith(".der")  # as in `body.der(h)`
    return (name, unit) if is_known or re.search(r"\s", heading) else (heading, None)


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


def refuse_second_names(
    sheet: Sheet, name_place: int, places: Collection[int], declared: Collection[str]
) -> None:
    """Right beside the first table, a second one's settings would join the first's cases."""
    cells, labelled = [cell.lower() for cell in sheet.header.cells], set(map(str.lower, declared))
    for place in range(name_place + 1, max(places, default=0)):
        is_between = cells[place] in NAME_HEADINGS and min(places) < place
        is_name = cells[place] == cells[name_place] or (is_between and cells[place] not in labelled)
        if is_name and any(c[place] != c[name_place] for _, c in sheet.rows):
            raise Refused(
                f"line {sheet.header.line}: columns {name_place + 1} and {place + 1} both name cases; "
                "put all cases under one header, or name one table with range"
                + f".{labels.advice(sheet.header.cells[place])}"
                * (cells[place] != cells[name_place])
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


def refuse_unsplit(heading: str, cells: list[str], is_key: Callable[[str], object]) -> None:
    """Columns that were never split would pass as one label, or as a setting and its unit."""
    (text, unit), filled = split(heading), list(filter(None, cells))
    if is_key(text):
        is_unsplit = bool(unit and not measures.usual(unit) and heading.endswith(unit) and is_key(unit))
    else:
        words = [word.strip("\"'") for word in re.split(r"[,;|:\s]+", heading)]
        keys = [word for word in words if is_key(word)] if len(words) > 1 else []
        has_numbers = any(_LONE_NUMBER.search(cell) for cell in filled)
        is_parted_alike = any(
            mark in heading and all(cell.count(mark) >= heading.count(mark) for cell in filled)
            for mark in ",;|\t"
        )
        is_unsplit = any("." in key for key in keys) or (has_numbers and (bool(keys) or is_parted_alike))
    if is_unsplit:
        raise Refused(
            f"{quoted(heading)} looks like several headings in one cell; give each a column of its own, "
            f"which a CSV file parts by commas, semicolons or tabs.{labels.advice(heading)}"
        )


def _refuse_marked(sheet: Sheet, name_place: int, places: Collection[int]) -> None:
    """Such a row may be a comment, or a case that is switched off. Labels such as #A12 are neither."""
    rows = [row for row in sheet.rows if not spreadsheet.COMMENT.match(row.cells[0])]
    are_labels = name_place and all(cells[0].startswith("#") for _, cells in rows)
    for line, cells in sheet.rows:
        pattern = _TIGHT if any(cells[place] for place in places) else _MARKED
        is_label = are_labels and cells[name_place] and _LABEL.fullmatch(cells[0])
        for place in {name_place} if is_label else {0, name_place}:
            if pattern.match(cells[place]) and (place not in places or " " in cells[place]):
                raise Refused(
                    f"line {line}: {quoted(cells[place])} may be a case or a comment; "
                    f"remove the {cells[place][0]} if it is a case, and otherwise start it with # and a space"
                )


def without_comments(sheet: Sheet, name_place: int | None, places: Collection[int]) -> Sheet:
    """A comment is a row of nothing but a phrase that starts with "# ". `places` are those of settings.

    With more cells, it may be a case, a case that is switched off, or a comment with a separator in it.
    """
    _refuse_marked(sheet, name_place or 0, places)
    comments, numbered, has_numbered_cases = set(), set(), False
    for line, cells in sheet.rows:
        for place in (each for each in {0, name_place or 0} if spreadsheet.COMMENT.match(cells[each])):
            if is_numbered := place not in places and _NUMBERED.fullmatch(cells[place]):
                numbered.add(line)
            if sum(map(bool, cells)) == 1:
                comments.add(line)
            elif is_numbered:
                has_numbered_cases = True
            else:
                like = f"the comment in line {min(comments)}" if comments else "a comment"
                raise Refused(
                    f"line {line}: {quoted(cells[place])} has values like a case, but starts like {like}; "
                    "remove the # if it is a case, and otherwise put the whole line in one cell, in quotes"
                )
    if has_numbered_cases:  # where cases with values are named "# 2" and "# 3", so is the "# 1" without any
        comments -= numbered
    return sheet._replace(rows=[row for row in sheet.rows if row.line not in comments])
