"""Finding the header and the rows of a CSV file or a workbook, as spreadsheets in any country save them."""

import csv
import io
import itertools
import re
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from convoy.errors import Refused
from convoy.scenario.model import limits, measures, toml_file
from convoy.scenario.read.sheets import cell_range, workbook
from convoy.scenario.read.sheets.cell_range import CellRange
from convoy.text import listed, quoted, suggestion

# The comma comes last: where one column leaves a tie, a comma in a value is a decimal mark.
_SEPARATORS = ";\t|,"
_SEARCH_LINES = 100  # in which a better header may follow a good one, or any header follow a last text
_HEADER_LINES = 200  # over which a header's quoted cells may wrap
_ENCODINGS = ["utf-8", "cp1252"]  # tried in this order on a file with no byte-order mark
_NUMBER_LIKE = re.compile(r"[-+\u2212]?[.,]?\d[\d.,]*([eE][-+]?\d+)?")
_WITH_COMMA = re.compile(
    r"[-+\u2212]?(\d+|\d{1,3}([. ']\d{3})+),(\d+|\d{3}\.\d+)([eE][-+]?\d+)?( ?[^\d\s,.]\S*)?"
)
LETTER = re.compile(r"[^\W\d_eE]")  # that no number has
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
    notes: tuple[tuple[str, str], ...] = ()  # texts outside those rows, each after its place
    over: tuple[Row, ...] = ()  # all rows before the header, even those above the range
    below: Row | None = None  # the first under the range that has cells in its columns, and is no comment

    def column(self, place: int) -> list[str]:
        return [row.cells[place] for row in self.rows]


def read(
    path: Path, is_heading: Callable[[str], bool], worksheet: str | None = None, within: str | None = None
) -> Sheet:
    """The sheet under whichever row shows the most headings that the caller expects. `within` is a range."""
    cells = cell_range.parse(within)
    if path.suffix.lower() in workbook.SUFFIXES:
        return _read_workbook(path, is_heading, worksheet, cells)
    if worksheet is not None:
        raise Refused(f"{path}: is no .xlsx workbook, so it has no sheet {quoted(worksheet)}")
    return _read_csv(path, is_heading, cells)


def block_of(sheet: Sheet, places: Collection[int]) -> range:
    """The columns around those, as far as the nearest without a heading. Refused if one lies between them."""
    cells, line = sheet.header.cells, sheet.header.line
    runs = [
        list(run)
        for is_headed, run in itertools.groupby(range(len(cells)), lambda p: bool(cells[p]))
        if is_headed
    ]
    wanted = set(places)
    blocks = [range(run[0], run[-1] + 1) for run in runs if not wanted.isdisjoint(run)] or [range(len(cells))]
    if len(blocks) > 1:
        raise Refused(
            f"line {line}: a column without a heading parts the sheet into several blocks; name one "
            f"({listed(cell_range.line_to_add(each, line) for each in blocks)}), or add "
            f"{cell_range.line_to_add(range(len(cells)), 1)} if they are one table"
        )
    return blocks[0]


class _Header(NamedTuple):
    """A row that may be the header. The greatest is."""

    expected: int  # how many of its headings are
    filled: int
    earliness: int
    separator: str
    row: Row


def _header(rows: Iterable[tuple[str, Row]], is_heading: Callable[[str], bool]) -> _Header | None:
    """Of rows with their separators. Any amount of text may precede it."""
    best, last_text = None, None
    for separator, row in rows:
        filled = [cell for cell in row.cells if cell]
        if not filled:
            continue
        if last_text is None or LETTER.search("".join(filled)):
            last_text = row.line
        found = _Header(sum(map(is_heading, filled)), len(filled), -row.line, separator, row)
        if best is None or found[:3] > best[:3]:
            best = found
        if row.line > (best.row.line if best.expected > 1 else last_text) + _SEARCH_LINES:
            break
    return best


def _read_workbook(
    path: Path, is_heading: Callable[[str], bool], wanted: str | None, within: CellRange
) -> Sheet:
    book = workbook.Workbook(path)
    if wanted is not None and wanted not in book.names:
        raise Refused(f"{path}: has no sheet {quoted(wanted)}{suggestion(wanted, book.names)}")
    headers = {}
    for name in book.visible if wanted is None else [wanted]:
        rows = _inside(map(Row._make, book.top_rows(name)), within)
        if found := _header((("", row) for row in rows), is_heading):
            headers[name] = found
    if not headers:
        raise Refused(f"{path}: has no header and no rows")
    best = max(headers, key=lambda name: headers[name].expected)
    rivals = [name for name, each in headers.items() if each.expected >= min(headers[best].expected or 1, 2)]
    if len(rivals) > 1:
        raise Refused(f'{path}: several sheets could be meant ({listed(rivals)}); add sheet = "NAME"')
    header, above = headers[best].row, []
    rows = map(Row._make, book.rows(best, header.line))
    for row in rows:
        if row.line == header.line:
            header = Row(row.line, within.inside(row.cells))  # with its merged cells
            break
        above.append(row)
    sheet = _under(header, above, rows, within, "", path)
    if within.lines.stop != CellRange().lines.stop:
        with suppress(Refused):  # what lies outside the range need not be readable
            sheet = sheet._replace(below=_first_below(map(Row._make, book.rows(best, header.line)), within))
    if hidden := book.hidden_lines.intersection(row.line for row in sheet.rows):
        raise Refused(f"{path}: line {min(hidden)} is hidden or filtered out; delete or show such rows")
    return sheet._replace(notes=(*sheet.notes, *book.notes(best, header.line)))


def _read_csv(path: Path, is_heading: Callable[[str], bool], within: CellRange) -> Sheet:
    from bs4.dammit import UnicodeDammit

    data = toml_file.read_bytes(path, limits.CSV_BYTES)
    text = UnicodeDammit(data, user_encodings=_ENCODINGS).unicode_markup if data else ""
    if text is None or "\0" in text:
        raise Refused(f'{path}: is not a CSV file; save the sheet as .xlsx or "CSV UTF-8"')
    unread = io.StringIO(text, newline="")
    lines = list(itertools.islice(unread, min(within.lines.stop - 1, limits.CSV_LINES + 1)))
    if len(lines) > limits.CSV_LINES:
        raise Refused(f"{path}: has more than the limit of {limits.CSV_LINES:,} lines")
    if not (found := _header(_possible_headers(lines, within, is_heading), is_heading)):
        raise Refused(f"{path}: has no header and no rows")
    separator, start = found.separator, found.row.line - 1
    above = [Row(n + 1, _cells(lines[n : n + 1], separator) or [lines[n].strip()]) for n in range(start)]
    below = itertools.islice(_rows(lines, start, separator, path), 1, None)
    sheet = _under(found.row, [row for row in above if any(row.cells)], below, within, separator, path)
    rest = (Row(number, _cells([line], separator)) for number, line in enumerate(unread, len(lines) + 1))
    return sheet._replace(below=_first_below(rest, within))


def _first_below(rows: Iterable[Row], within: CellRange) -> Row | None:
    lower = within._replace(lines=range(within.lines.stop, CellRange().lines.stop))
    return next((row for row in _inside(rows, lower) if not COMMENT.match(row.cells[0])), None)


def _possible_headers(
    lines: list[str], within: CellRange, is_heading: Callable[[str], bool]
) -> Iterator[tuple[str, Row]]:
    """Each line by each separator. It is read by itself, since the text above a header need not be CSV."""
    for index in range(max(within.lines.start - 1, 0), len(lines)):
        if not (line := lines[index]).strip():
            continue
        own = lines[index : index + (_HEADER_LINES if '"' in line else 1)]
        following = next(filter(str.strip, lines[index + 1 : index + 4]), "")
        for separator in _SEPARATORS:
            if separator in line or separator in following or '"' in line or separator == _SEPARATORS[0]:
                row = Row(index + 1, _cells(own, separator))
                yield separator, Row(row.line, within.inside(row.cells))
                count = len(_cells([following], separator)) if len(row.cells) == 1 else 0
                if spaced := _spaced_headings(row, count, is_heading):
                    yield separator, Row(row.line, within.inside(spaced.cells))


def _cells(lines: list[str], separator: str) -> list[str]:
    """Of the row that starts in the first line. Empty if it is no sound CSV."""
    try:
        cells = next(csv.reader(lines, delimiter=separator, skipinitialspace=True, strict=True))
    except csv.Error:
        return []
    return [cell.strip() for cell in cells]


def _inside(rows: Iterable[Row], within: CellRange) -> Iterator[Row]:
    if within == CellRange():
        yield from rows
        return
    for line, cells in itertools.takewhile(lambda row: row.line < within.lines.stop, rows):
        if line in within.lines and any(inside := within.inside(cells)):
            if COMMENT.match(cells[0]):  # a line stays a comment, wherever the range starts
                inside[0] = cells[0]
            yield Row(line, inside)


def _under(
    header: Row, above: list[Row], below: Iterator[Row], within: CellRange, separator: str, path: Path
) -> Sheet:
    header_length = len(header.cells)
    while not header.cells[-1]:
        header.cells.pop()
    width = len(header.cells)
    most_rows = min(limits.TABLE_CELLS, limits.CSV_CELLS // width)
    rows, lengths = [], []
    for row in _inside(below, within):
        length = len(row.cells)
        if length < width:
            row.cells.extend([""] * (width - length))
        elif length > width and separator and any(row.cells[width:]):
            raise _too_long(row, header, separator, path)
        lengths.append(length)
        rows.append(row)
        if len(rows) > most_rows:
            raise Refused(f"{path}: has more than the limit of {most_rows:,} rows of {width:,} columns")
    if not rows:
        raise Refused(f"{path}: has no rows under the header in line {header.line}")
    pairs = zip(lengths, rows, strict=True) if separator and max(lengths) > header_length else ()
    counted = [(length, row) for length, row in pairs if not COMMENT.match(row.cells[0])]
    shortest = min((length for length, _ in counted), default=0)
    for length, row in counted:
        if length > max(shortest, header_length) and _may_be_shifted(row.cells[:width], separator):
            raise _too_long(row, header, separator, path)
    if separator == "," and not any(row.cells[-1] for row in rows):
        _refuse_split_headings(header, path)
    titles = ((f"line {line}", " , ".join(cells)) for line, cells in above if within != CellRange())
    over = tuple(Row(line, within.inside(cells)) for line, cells in above)
    return Sheet(
        separator, header, rows, list(_inside(above, within)), shortest > header_length, tuple(titles), over
    )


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


def _rows(lines: list[str], start: int, separator: str, path: Path) -> Iterator[Row]:
    """From the header on, which starts at the index `start`."""
    line = start + 1  # where the next row starts
    widest = 0
    reader = csv.reader(lines[start:], delimiter=separator, skipinitialspace=True, strict=True)
    try:
        for cells in reader:
            last = start + reader.line_num
            if last > line:
                ending = _ending(lines[last - 1]) or (_ending(lines[line - 2]) if line > start + 1 else "")
                if _may_join_rows(cells, ending, separator, is_header=not widest):
                    raise Refused(
                        f"{path}: line {line}: quotes join {last - line + 1} lines that may be rows of their "
                        "own; remove a stray quote or ditto mark, or if this is one cell, write it on one "
                        "line or save the sheet as .xlsx"
                    )
            if len(cells) < widest and '"' in lines[line - 1] and _may_join_cells(cells, separator, widest):
                raise Refused(
                    f"{path}: line {line}: quotes join what may be several cells; remove a stray quote or "
                    f"ditto mark, or if this is one cell, give the row all its {widest} cells"
                )
            stripped = list(map(str.strip, cells))
            if any(stripped):
                if len(cells) > widest and not (widest and COMMENT.match(stripped[0])):
                    widest = len(cells)
                yield Row(line, stripped)
            line = last + 1
    except csv.Error as error:
        raise Refused(f"{path}: line {line}: {error}; is a quote missing or misplaced?") from None


def _ending(line: str) -> str:
    """The last line may have none."""
    return line[len(line.rstrip("\r\n")) :]


def _may_join_rows(cells: list[str], ending: str, separator: str, is_header: bool) -> bool:
    """Two stray quotes, as in `"cold` and `17"`, make one cell of all the rows between them.

    So a cell may not hold the line break that ends rows. Spreadsheets end rows with CR LF, and wrap a cell
    with LF alone. A heading may wrap in any way if it holds no separator, as it then hides no row of values.
    """
    wrapped = [cell for cell in cells if "\n" in cell or "\r" in cell]
    if is_header and len(cells) > 1 and not any(separator in cell for cell in wrapped):
        return False
    return ending != "\r\n" or any("\r" in cell for cell in wrapped)


def _may_join_cells(cells: list[str], separator: str, width: int) -> bool:
    """Whether a short row would fit the sheet without its quotes too, with values in other columns."""
    place = next((place for place, cell in enumerate(cells) if separator in cell), None)
    if place is None or COMMENT.match(cells[0]):
        return False
    plain = [cell.strip() for cell in separator.join(cells).split(separator)]
    moves_values = cells[place].count(separator) > 1 or any(cells[place + 1 :])
    return moves_values and not any(plain[width:])
