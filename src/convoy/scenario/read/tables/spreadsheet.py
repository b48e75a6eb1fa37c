"""Finding the header and the rows of a CSV file or a workbook, as spreadsheets in any country save them."""

import contextlib
import csv
import io
import itertools
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from convoy.errors import Refused
from convoy.scenario.model import limits, measures, toml_file
from convoy.scenario.read.tables import workbook
from convoy.scenario.resolve import unit_words
from convoy.text import listed, quoted, suggestion

# The comma comes last: where one column leaves a tie, a comma in a value is a decimal mark.
_SEPARATORS = ";\t|,"
_HEADER_SEARCH_ROWS = 100
_ENCODINGS = ["utf-8", "cp1252"]  # tried in this order on a file with no byte-order mark
_WITH_UNIT = re.compile(r"(.+?)(?: ?\[([^\[\]]*)\]| ?\(([^()]*)\)| / (\S+)| in (\S+)|, ([^\s,\[\]()]+))")
_NUMBER_LIKE = re.compile(r"[-+\u2212]?[.,]?\d[\d.,]*([eE][-+]?\d+)?")
_WITH_COMMA = re.compile(
    r"[-+\u2212]?(\d+|\d{1,3}([. ']\d{3})+),(\d+|\d{3}\.\d+)([eE][-+]?\d+)?( ?[^\d\s,.]\S*)?"
)
COMMENT = re.compile(r"#+( |$)")  # "#DIV/0!" is no comment


class Row(NamedTuple):
    """A row's cells as text, with its line for messages."""

    line: int
    cells: list[str]


class Sheet(NamedTuple):
    """A header and the rows below it."""

    separator: str  # none in a workbook
    header: Row
    rows: list[Row]  # those that are not empty, each at least as wide as the header
    above: list[Row]  # those before the header
    overlong: bool  # every row ends in more separators than the header does
    notes: tuple[workbook.Note, ...] = ()


def read(path: Path, is_heading: Callable[[str], bool], worksheet: str | None = None) -> Sheet:
    """The sheet under whichever header row shows the most headings that the caller expects."""
    if path.suffix.lower() in workbook.SUFFIXES:
        return _read_workbook(path, is_heading, worksheet)
    if worksheet is not None:
        raise Refused(f"{path}: is no .xlsx workbook, so it has no sheet {quoted(worksheet)}")
    return _read_csv(path, is_heading)


def _likelihood(header: Row, is_heading: Callable[[str], bool]) -> tuple[int, int, int]:
    filled = [cell for cell in header.cells if cell]
    return sum(map(is_heading, filled)), len(filled), -header.line


def _read_workbook(path: Path, is_heading: Callable[[str], bool], wanted: str | None) -> Sheet:
    book = workbook.Workbook(path)
    if wanted is not None and wanted not in book.names:
        raise Refused(f"{path}: has no sheet {quoted(wanted)}{suggestion(wanted, book.names)}")
    headers = {}
    for name in book.visible if wanted is None else [wanted]:
        if top := list(map(Row._make, itertools.islice(book.top_rows(name), _HEADER_SEARCH_ROWS))):
            headers[name] = max(top, key=lambda row: _likelihood(row, is_heading))
    if not headers:
        raise Refused(f"{path}: has no header and no rows")
    fits = {name: _likelihood(header, is_heading)[0] for name, header in headers.items()}
    best = max(fits, key=fits.__getitem__)
    rivals = [name for name, fit in fits.items() if fit and fit >= min(fits[best], 2)]
    if len(rivals) > 1:
        raise Refused(f'{path}: several sheets could be meant ({listed(rivals)}); add sheet = "NAME"')
    header = headers[best]
    sheet = _under(header, map(Row._make, book.rows(best, header.line)), "", path)
    return sheet._replace(notes=tuple(book.notes(best, header.line)))


def _read_csv(path: Path, is_heading: Callable[[str], bool]) -> Sheet:
    from bs4.dammit import UnicodeDammit

    data = toml_file.read_bytes(path, limits.CSV_BYTES)
    text = UnicodeDammit(data, user_encodings=_ENCODINGS).unicode_markup if data else ""
    if text is None or "\0" in text:
        raise Refused(f'{path}: is not a CSV file; save the sheet as .xlsx or "CSV UTF-8"')
    candidates = []
    for separator in _SEPARATORS:
        with contextlib.suppress(Refused):  # a wrong separator can make an endless cell
            previous = None
            for row in itertools.islice(_rows(text, separator, path), _HEADER_SEARCH_ROWS):
                if previous and (spaced := _spaced_headings(previous, len(row.cells), is_heading)):
                    candidates.append((separator, spaced))
                candidates.append((separator, row))
                previous = row
    if not candidates:
        raise Refused(f"{path}: has no header and no rows")
    separator, header = max(candidates, key=lambda candidate: _likelihood(candidate[1], is_heading))
    return _under(header, _rows(text, separator, path), separator, path)


def _under(header: Row, every_row: Iterator[Row], separator: str, path: Path) -> Sheet:
    above = []
    for row in every_row:
        if row.line == header.line:
            header = header if separator else row  # with its merged cells
            break
        above.append(row)
    header_length = len(header.cells)
    while not header.cells[-1]:
        header.cells.pop()
    width = len(header.cells)
    most_rows = min(limits.TABLE_CELLS, limits.CSV_CELLS // width)
    rows, lengths = [], []
    for row in every_row:
        if separator and any(row.cells[width:]):
            raise _too_long(row, header, separator, path)
        if separator and not COMMENT.match(row.cells[0]):
            lengths.append((len(row.cells), row))
        row.cells.extend([""] * (width - len(row.cells)))
        rows.append(row)
        if len(rows) > most_rows:
            raise Refused(f"{path}: has more than the limit of {most_rows:,} rows of {width:,} columns")
    if not rows:
        raise Refused(f"{path}: has no rows under the header in line {header.line}")
    shortest = min((length for length, _ in lengths), default=0)
    for length, row in lengths:
        if length > max(shortest, header_length) and _may_be_shifted(row.cells[:width], separator):
            raise _too_long(row, header, separator, path)
    if separator == "," and not any(row.cells[-1] for row in rows):
        _refuse_split_headings(header, path)
    return Sheet(separator, header, rows, above, shortest > header_length)


def _too_long(row: Row, header: Row, separator: str, path: Path) -> Refused:
    return Refused(
        f"{path}: line {row.line}: has more values than the {len(header.cells)} headings of line "
        f"{header.line}; is {quoted(separator)} both the separator and part of a value? "
        "Put that value in quotes, or remove the extra separator"
    )


def _may_be_shifted(cells: list[str], separator: str) -> bool:
    """Whether the extra separator of a row that ends in empty cells could lie among its values."""
    for before, cell in itertools.pairwise(cells):
        is_number = _NUMBER_LIKE.fullmatch(cell)
        if cell and (not before or not is_number or (separator == "," and splits_number(before, cell))):
            return True
    return False


def splits_number(before: str, after: str) -> bool:
    """Whether two cells may be one number with a comma in it."""
    return _WITH_COMMA.fullmatch(f"{before},{after}") is not None


def _spaced_headings(row: Row, count: int, is_heading: Callable[[str], bool]) -> Row | None:
    """A line that is `count` expected headings with only spaces between them, as in the EPA's schedules."""
    if len(row.cells) != 1 or count < 2 or len(row.cells[0]) > 1000:
        return None
    words, cells = row.cells[0].split(), []
    while words:
        length = next((n for n in range(len(words), 0, -1) if is_heading(" ".join(words[:n]))), 0)
        if not length:
            return None
        cells.append(" ".join(words[:length]))
        del words[:length]
    return Row(row.line, cells) if len(cells) == count else None


def _refuse_split_headings(header: Row, path: Path) -> None:
    """An unquoted `speed, mph` makes two headings, and leaves the last column without values."""
    for before, cell in itertools.pairwise(header.cells):
        if measures.usual(cell):
            raise Refused(
                f"{path}: line {header.line}: has more headings than values; if {quoted(cell)} is the unit "
                f"of {quoted(before)}, write {quoted(f'{before} [{measures.bare(cell)}]')}"
            )


def holds_number(row: Row) -> bool:
    return any(_NUMBER_LIKE.fullmatch(cell) or re.fullmatch(r"\d+:[\d:.,]+", cell) for cell in row.cells)


def one_unit(heading: str, *units: str | None) -> str | None:
    """A column's unit, where several places may state it."""
    stated = [unit for unit in units if unit and unit != "-"] or [unit for unit in units if unit]
    for other in stated[1:]:
        if not unit_words.same(other, stated[0]):
            both = f"{quoted(stated[0])} and {quoted(other)}"
            raise Refused(f"column {quoted(heading)} is said to be in both {both}; keep one")
    return stated[0] if stated else None


def split_unit(heading: str) -> tuple[str, str | None]:
    """`speed [km/h]` as its name and its unit. The `[2]` of `force[2]` is part of the name."""
    heading = " ".join(heading.split())  # a heading may wrap within its cell
    found = _WITH_UNIT.fullmatch(heading) if len(heading) <= 1000 else None
    if not found:
        return heading, None
    name, unit = found[1], found[found.lastindex or 0].strip()
    if heading[len(name)] != " " and re.fullmatch(r"[\d, ]+", unit):
        return heading, None
    return name.strip(), unit or None


def _rows(text: str, separator: str, path: Path) -> Iterator[Row]:
    line = 1  # where the next row starts
    reader = csv.reader(
        io.StringIO(text, newline=""), delimiter=separator, skipinitialspace=True, strict=True
    )
    try:
        for cells in reader:
            stripped = [cell.strip() for cell in cells]
            if any(stripped):
                yield Row(line, stripped)
            line = reader.line_num + 1
    except csv.Error as error:
        raise Refused(f"{path}: line {line}: {error}; is a quote missing or misplaced?") from None
