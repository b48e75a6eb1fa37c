"""Finding the header and the rows of a CSV file, as spreadsheets in any country save them."""

import contextlib
import csv
import io
import itertools
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from convoy.errors import Refused
from convoy.scenario import limits, toml_file
from convoy.scenario.wording import quoted

# The comma comes last: where one column leaves a tie, a comma in a value is a decimal mark.
_SEPARATORS = ";\t|,"
_HEADER_SEARCH_ROWS = 100
_ENCODINGS = ["utf-8", "cp1252"]  # tried in this order on a file with no byte-order mark
_WITH_UNIT = re.compile(r"(.+?)(?: ?\[([^\[\]]*)\]| ?\(([^()]*)\)| / (\S+)| in (\S+))")


class Row(NamedTuple):
    line: int
    cells: list[str]


class Sheet(NamedTuple):
    separator: str
    header: Row
    rows: list[Row]  # those that are not empty, each at least as wide as the header


def read(path: Path, is_heading: Callable[[str], bool]) -> Sheet:
    """The sheet under whichever separator and header row show the most headings that the caller expects."""
    from bs4.dammit import UnicodeDammit

    data = toml_file.read_bytes(path, limits.CSV_BYTES)
    text = UnicodeDammit(data, user_encodings=_ENCODINGS).unicode_markup if data else ""
    if text is None or "\0" in text:
        raise Refused(f'{path}: is not a CSV file; save the sheet as "CSV UTF-8"')
    candidates = []
    for separator in _SEPARATORS:
        with contextlib.suppress(Refused):  # a wrong separator can make an endless cell
            for row in itertools.islice(_rows(text, separator, path), _HEADER_SEARCH_ROWS):
                candidates.append((separator, row))
    if not candidates:
        raise Refused(f"{path}: has no header and no rows")

    def likelihood(candidate: tuple[str, Row]) -> tuple[int, int, int]:
        filled = [cell for cell in candidate[1].cells if cell]
        return sum(map(is_heading, filled)), len(filled), -candidate[1].line

    separator, header = max(candidates, key=likelihood)
    while not header.cells[-1]:
        header.cells.pop()
    width = len(header.cells)
    most_rows = min(limits.TABLE_CELLS, limits.CSV_CELLS // width)
    rows = []
    for row in _rows(text, separator, path):
        if row.line <= header.line:
            continue
        if any(row.cells[width:]):
            raise Refused(
                f"{path}: line {row.line}: has more values than the {width} headings of line {header.line}; "
                f"is {quoted(separator)} both the separator and part of a value?"
            )
        row.cells.extend([""] * (width - len(row.cells)))
        rows.append(row)
        if len(rows) > most_rows:
            raise Refused(f"{path}: has more than the limit of {most_rows:,} rows of {width:,} columns")
    if not rows:
        raise Refused(f"{path}: has no rows under the header in line {header.line}")
    return Sheet(separator, header, rows)


def split_unit(heading: str) -> tuple[str, str | None]:
    """`speed [km/h]` as its name and its unit. The `[2]` of `force[2]` is part of the name."""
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
