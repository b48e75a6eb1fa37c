"""Refusing a sheet of cases whose layout or titles would hide a case, a setting or a unit."""

import itertools
import re
from collections.abc import Callable, Collection, Mapping

from convoy.errors import Refused
from convoy.scenario.model.definition import Mention
from convoy.scenario.read.tables import margins, spreadsheet, titles
from convoy.scenario.read.tables.spreadsheet import Row, Sheet
from convoy.scenario.read.tables.workbook import Stored
from convoy.scenario.resolve import headings, labels, mixed_units
from convoy.text import quoted

NAME_HEADINGS = ("name", "case", "run")
QUANTITY = re.compile(r"(?s)(.*?\d)\s([^\s\d].*|1/.+)")  # as a spreadsheet's number format writes it
_NUMBERED = re.compile(r"# \d")
_DESCRIBES = re.compile(r"(?i)requirement|ticket|issue|revision|date\b")  # and so names no case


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
            "header, with a column for each setting, and leave a cell empty to keep the vehicle's value"
        )


def _is_prose(row: Row, place: int, following: Row | None) -> bool:
    """Whether "step" or "stop" is just a word here, with a phrase beside it and no number under it."""
    beside = "".join(row.cells[place + 1 : place + 2])
    under = "".join(following.cells[place : place + 1]) if following else ""
    return (
        row.cells[place].lower() in ("step", "stop") and len(beside.split()) > 2 and not under[:1].isdigit()
    )


def refuse_second_table(
    sheet: Sheet, name_place: int | None, places: Collection[int], seeming_labels: Collection[str]
) -> None:
    """Beside the first, its cases would lose their names, and their settings would join the first's."""
    cells = [cell.lower() for cell in sheet.header.cells]
    advice = (
        "put all cases under one header, with one column of names, and leave a cell empty to keep the "
        "vehicle's value"
    )

    def column(place: int) -> tuple[str, ...]:
        return tuple(row.cells[place] for row in sheet.rows)

    def has_new_names(place: int) -> bool:
        """Whatever its heading, a table starts with a column in which each row has a text of its own."""
        return column(place) not in first_names and len({*column(place)} - {""}) == len(sheet.rows) > 1

    firsts = {cell: place for place, cell in reversed([*enumerate(cells)])}
    first_setting = min(places, default=0)
    first_names = set(map(column, range(first_setting)))
    for place in (each for each in range(1, max(places, default=0)) if cells[each] and each not in places):
        heading, first, after_spacer = sheet.header.cells[place], firsts[cells[place]], not cells[place - 1]
        if after_spacer and cells[place] in NAME_HEADINGS and name_place is not None:
            first = name_place
        describes = name_place is not None and _DESCRIBES.match(heading)
        may_name = place == name_place or (split(heading)[0] in seeming_labels and not describes)
        if first != place and cells[place] not in labels.REMARKS and column(first) != column(place):
            if first == name_place or (after_spacer and first < first_setting):
                raise Refused(
                    f"line {sheet.header.line}: columns {first + 1} and {place + 1} both name cases; {advice}"
                )
        elif after_spacer and place > first_setting and may_name and has_new_names(place):
            raise Refused(
                f"line {sheet.header.line}: column {place + 1} may name the cases of a second table; "
                f"{advice}.{labels.advice(heading) * (place != name_place)}"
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


def take_remarks(sheet: Sheet, name_place: int | None) -> list[Row]:
    """The rows of nothing but a phrase where a name belongs. Those that are comments leave the sheet."""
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
    if len(comments) < len(sheet.rows):
        sheet.rows[:] = [row for row in sheet.rows if row.line not in comments]
    return [margins.with_plain_figures(row, sheet.header) for row in lone if " " in "".join(row.cells)]


def _without(row: Row, place: int) -> list[str]:
    return row.cells[:place] + row.cells[place + 1 :]


def stray_units(
    sheet: Sheet,
    prose: list[Row],
    unit_rows: list[Row],
    columns: Mapping[int, tuple[str, str | None]],
    used: Collection[int],
) -> dict[int, tuple[Mention, ...]]:
    """For each column with plain numbers, the titles' units that those may be in.

    `columns` has the kind and unit of the numeric ones. For a parameter or a constant, only a model can tell
    whether such a unit matters. The others are refused here. `used` are the places of all but the labels.
    """
    wary = [place for place, (kind, _) in columns.items() if kind in ("parameter", "constant")]
    header, notes = margins.notes(sheet.header, sheet.rows, used)
    said = titles.mentions(
        [*prose, *notes], header, columns, wary, [*sheet.above, *unit_rows], margins.cell_notes(sheet)
    )
    shown = {"s", *(unit for _, unit in columns.values())}
    found: dict[int, tuple[Mention, ...]] = {}
    for place, (kind, unit) in columns.items():
        heading, cells = sheet.header.cells[place], (row.cells[place] for row in sheet.rows)
        if unit:
            titles.require_agreement(heading, unit, said[place])
            if kind == "constant" and unit in ("-", "1"):  # it stays a plain number, which is no percentage
                found[place] = (Mention(unit, sheet.header.line),)
        elif any(cell[-1:].isdigit() and not _own_unit(cell) for cell in cells):
            found[place] = (*said[place], *_units_among(sheet.rows, place))
            if kind in ("step", "stop"):
                headings.require_plain(heading, found[place], headings.SECONDS)
            for mention in said[place] if kind == "resolution" else ():
                if mention.by_name or mention.unit not in shown:
                    raise Refused(
                        f"{mention.place}: {quoted(mention.unit)} may be the unit of {quoted(heading)}, "
                        "but a resolution is in its input's own unit; take the unit out of that text"
                    )
    return found


def _units_among(rows: list[Row], place: int) -> tuple[Mention, ...]:
    """Those of a column's other cells, which its plain numbers may share."""
    lines = {unit: line for line, cells in reversed(rows) if (unit := _own_unit(cells[place]))}
    only_zeros = not any(row.cells[place].strip("0.,") for row in rows if not _own_unit(row.cells[place]))
    return mixed_units.mentions(lines, only_zeros)


def _own_unit(cell: str) -> str | None:
    if isinstance(cell, Stored):
        return cell.unit
    quantity = QUANTITY.fullmatch(cell)
    return quantity[2] if quantity else None
