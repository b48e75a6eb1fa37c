"""The cells of an .xlsx workbook, as text. A formula has the value that was saved with it."""

import datetime
import io
import re
import sys
import warnings
import zipfile
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import IO, Any, NamedTuple

from lxml import etree

from convoy.errors import DAMAGED, Refused
from convoy.scenario.model import limits, measures, toml_file
from convoy.scenario.model.definition import at
from convoy.scenario.read.sheets import number_formats
from convoy.text import quoted

SUFFIXES = (".xlsx", ".xlsm")
_UNPACKED_BYTES = 512 << 20
_DAY_S, _MOST_DAYS = 86_400, 2_900_000  # dates end with the year 9999
_TRUE, _FALSE = ("1", "true"), ("0", "false")


class Stored(str):
    """A cell that holds a number, so no decimal mark is in doubt. Its format may show a unit after it."""

    number: int | float
    unit: str | None = None


class Clock(str):
    """A cell that holds a duration, as h:mm:ss. Its format may hide the hours or the seconds."""

    shows_hours: bool
    shows_seconds: bool
    fine_s: float | None = None  # what it means in a column whose times are finer than milliseconds


class Unclear(str):
    """A cell whose value is in doubt. That matters only if it is used."""

    why: str


class Banner(str):
    """A text merged across a row under the header, from its first column, such as a section's title."""


class Block(NamedTuple):
    """A rectangle of cells, counted from 1."""

    left: int
    top: int
    right: int
    bottom: int


def clear(cell: str) -> str:
    """The cell, or Refused if its value is in doubt."""
    if isinstance(cell, Unclear):
        raise Refused(cell.why)
    return cell


def are_plain(cells: Iterable[str]) -> bool:
    """Whether they mean only what they spell, as in a CSV file: none is of one of the kinds above."""
    return set(map(type, cells)) <= {str}


class Prompt(str):
    """What a data validation says about its cells, before a value is entered or after a wrong one."""

    columns: list[range]


class Workbook:
    """The worksheets of a file, by name."""

    def __init__(self, path: Path) -> None:
        import openpyxl

        self._path = path
        self.hidden_lines: set[int] = set()  # of the sheet whose `rows` were read
        data = toml_file.read_bytes(path, limits.CSV_BYTES)
        with self._reading():
            with zipfile.ZipFile(io.BytesIO(data)) as package:
                size_bytes = sum(member.file_size for member in package.infolist())
                limits.require(size_bytes, _UNPACKED_BYTES, "unpacked bytes")
                self._is_stale = _awaits_calculation(package)
            # One reading has the saved values. Only the other tells an empty cell from a formula without one.
            self._values, self._formulas = (
                openpyxl.load_workbook(io.BytesIO(data), read_only=True, data_only=saved, keep_links=False)
                for saved in (True, False)
            )
            self._values._date_formats = set()  # `_text` tells durations, of which the library misses some
        self.names = [sheet.title for sheet in self._values.worksheets]
        self.visible = [sheet.title for sheet in self._values.worksheets if sheet.sheet_state == "visible"]

    def top_rows(self, name: str) -> Iterator[tuple[int, list[str]]]:
        """Each row that is not empty, with its number. Enough to find the header by."""
        return self._rows(name, self._is_stale)

    def rows(self, name: str, header_line: int) -> Iterator[tuple[int, list[str]]]:
        """The same, with a merged cell's value in all the cells that it stands for."""
        is_stale, blocks, line = self._is_stale, [], 0
        with self._reading(), self._values[name]._get_source() as source:
            for tag, attributes in _elements(source, "mergeCell", "sheetCalcPr", "row"):
                if tag == "row":
                    line = int(attributes.get("r", line + 1))
                    if attributes.get("hidden") in _TRUE or float(attributes.get("ht", 1)) == 0:
                        self.hidden_lines.add(line)
                if tag == "mergeCell":
                    blocks.append(_block(attributes["ref"]))
                is_stale |= attributes.get("fullCalcOnLoad") in _TRUE
        header = next(cells for line, cells in self._rows(name, is_stale) if line == header_line)
        merges = _Merges(blocks, header_line, header)
        for line, cells in self._rows(name, is_stale):
            with at(str(self._path)):
                merges.fill(line, cells)
            yield line, cells

    def notes(self, name: str, header_line: int) -> list[tuple[str, str]]:
        """The sheet's name, its cells' notes and prompts, and the words that headings' formats show."""
        from openpyxl.packaging.relationship import get_dependents, get_rels_path

        sheet, package, found = self._values[name], self._values._archive, [("the sheet's name", name)]
        with self._reading():
            for row in sheet.iter_rows(header_line, header_line):
                forms = (cell.number_format for cell in row if isinstance(cell.value, str))
                found += [
                    (f"a format in line {header_line}", number_formats.beside_text(each)) for each in forms
                ]
            with sheet._get_source() as source:
                found += [
                    (f"the prompt of {rule.get('sqref', 'a cell')}", _prompt(rule))
                    for _, rule in _elements(source, "dataValidation")
                ]
            parts, links = set(package.namelist()), get_rels_path(sheet._worksheet_path)
            for link in get_dependents(package, links) if links in parts else ():
                if link.Type.endswith("/comments") and link.target in parts:
                    with package.open(link.target) as source:
                        found += _notes(source)
        return found

    def _rows(self, name: str, is_stale: bool) -> Iterator[tuple[int, list[str]]]:
        sheets: list[Any] = [self._values[name], self._formulas[name]]
        for sheet in sheets:
            sheet.reset_dimensions()  # some programs state a wrong size
        pairs, count, line = zip(*(sheet.iter_rows() for sheet in sheets), strict=True), 0, 0
        arrays: list[Block] = []
        while True:
            with self._reading():
                if (pair := next(pairs, None)) is None:
                    return
                count, line = count + len(pair[0]) + 1, line + 1
                limits.require(count, limits.CSV_CELLS, "cells")
                cells = list(map(_text, *pair))
                if is_stale:
                    _doubt_formulas(line, cells, pair[1], arrays)
                    count += sum(each.right - each.left + 1 for each in arrays)
            if any(cells):
                yield line, cells

    @contextmanager
    def _reading(self) -> Iterator[None]:
        try:
            with warnings.catch_warnings(action="ignore"):  # about styles and extensions that it drops
                yield
        except Refused as refusal:
            raise Refused(f"{self._path}: {refusal}") from None
        except Exception as error:  # the library has no one kind of error for a damaged file
            raise Refused(f"{self._path}: cannot be read as a workbook: {DAMAGED}") from error


class _Merges:
    """Copies merged cells' values, row by row. A row with no content of its own is never given any."""

    def __init__(self, blocks: list[Block], header_line: int, header: list[str]) -> None:
        self._waiting = sorted(blocks, key=lambda block: -block.top)
        self._open: list[tuple[Block, str]] = []
        self._header_line, self._header = header_line, header
        self._first = next(place for place, cell in enumerate(header) if cell)
        self._count = 0

    def fill(self, line: int, cells: list[str]) -> None:
        while self._waiting and self._waiting[-1].top <= line:
            block = self._waiting.pop()
            has_value = block.top == line and block.left <= len(cells)
            value = cells[block.left - 1] if has_value else ""
            is_across = block.top == block.bottom > self._header_line and block.left - 1 <= self._first
            if (
                is_across
                and type(value) is str
                and any(map(str.isalpha, value))
                and sum(map(bool, cells)) == 1
            ):
                value = Banner(value)
            self._open.append((block, value))
        self._open = [(block, value) for block, value in self._open if block.bottom >= line]
        for block, value in self._open:
            places = self._places(block, line, value)
            self._count += len(places) + 1
            limits.require(self._count, limits.CSV_CELLS, "merged cells")
            for place in places:
                cells.extend([""] * (place + 1 - len(cells)))
                cells[place] = value
        if line == self._header_line:
            self._header = cells

    def _places(self, block: Block, line: int, value: str) -> Sequence[int]:
        across = range(block.left - 1, min(block.right, len(self._header)))
        if line < self._header_line:  # a title is not repeated, but a unit over some of the columns is
            is_title = block.left - 1 <= self._first and not measures.usual(value)
            return across if line == block.top and not is_title else ()
        if line == self._header_line:
            return [block.left - 1]
        if block.top <= self._header_line:  # a tall heading, beside a row of units
            return ()
        return [place for place in across if self._header[place]]


def _elements(source: IO[bytes], *tags: str) -> Iterator[tuple[str, dict[str, str]]]:
    """Those elements of a part, with their attributes. The library's reader drops them, or adds defaults."""
    for _, element in etree.iterparse(source, resolve_entities=False, remove_comments=True):
        if (tag := str(element.tag).rpartition("}")[2]) in tags:
            yield tag, dict(element.attrib)
        element.clear()


def _prompt(rule: Mapping[str, str]) -> Prompt:
    from openpyxl.utils import range_boundaries

    keys = ("promptTitle", "prompt", "errorTitle", "error")
    minimum = r"(?i)(?<!\bin )(?<!\d )\bmin(?=[.:= ]{1,4}-?\d.{0,20}\bmax)"  # which is no minute
    prompt = Prompt(" , ".join(re.sub(minimum, "", rule[key]) for key in keys if key in rule))
    bounds = map(range_boundaries, rule.get("sqref", "").split() if prompt else ())
    prompt.columns = [range((left or 1) - 1, right or sys.maxsize) for left, _, right, _ in bounds]
    return prompt


def _notes(source: IO[bytes]) -> Iterator[tuple[str, str]]:
    """The library drops them where it reads row by row. Excel starts each with a name, as in "Ms Jones:"."""
    authors: set[str | None] = set()
    for _, element in etree.iterparse(source, tag=("{*}author", "{*}comment"), resolve_entities=False):
        if str(element.tag).endswith("author"):
            authors.add(element.text)
        else:
            text = "".join(each.text or "" for each in element.iter("{*}t"))
            name, colon, rest = text.partition(":")
            yield f"the note on {element.attrib['ref']}", rest if colon and name in authors else text
        element.clear()


def _block(reference: str) -> Block:
    from openpyxl.worksheet.cell_range import CellRange

    return Block(*CellRange(reference).bounds)


def _awaits_calculation(package: zipfile.ZipFile) -> bool:
    """Programs that cannot calculate save a placeholder with each formula, and say so in this way."""
    with package.open("[Content_Types].xml") as source:
        types = [attributes for _, attributes in _elements(source, "Override")]
    parts = (each["PartName"] for each in types if each.get("ContentType", "").endswith(".main+xml"))
    with package.open(next(parts, "xl/workbook.xml").lstrip("/")) as source:
        return any(
            each.get("fullCalcOnLoad") in _TRUE
            or each.get("calcCompleted") in _FALSE
            or (each.get("calcMode") == "manual" and each.get("calcOnSave") in _FALSE)
            for _, each in _elements(source, "calcPr")
        )


def _doubt_formulas(line: int, cells: list[str], written: Sequence[Any], arrays: list[Block]) -> None:
    """Marks the cells that formulas fill. `arrays` holds the open blocks that one formula fills."""
    from openpyxl.utils import get_column_letter

    places = {place for place, cell in enumerate(written) if cell.data_type == "f"}
    arrays += [_block(written[place].value.ref) for place in places if hasattr(written[place].value, "ref")]
    arrays[:] = [block for block in arrays if block.bottom >= line]
    for place in places.union(*(range(block.left - 1, block.right) for block in arrays)):
        name = f"{get_column_letter(place + 1)}{line}"
        cells.extend([""] * (place + 1 - len(cells)))
        cells[place] = _unclear(
            f"={name}",
            f"the formula in {name} has not been calculated; recalculate and save the file in a spreadsheet",
        )


def _unclear(text: str, why: str) -> Unclear:
    cell = Unclear(text)
    cell.why = why
    return cell


def _clock(duration: datetime.timedelta, form: str) -> Clock:
    minutes, rest = divmod(duration, datetime.timedelta(minutes=1))
    clock = Clock(f"{minutes // 60}:{minutes % 60:02}:{rest.total_seconds():09.6f}")
    clock.shows_hours, clock.shows_seconds = (letter in form.lower() for letter in "hs")
    return clock


def _text(cell: Any, written: Any) -> str:
    value = cell.value
    if value is None:
        if written.data_type == "f" and cell.data_type == "n":
            raise Refused(
                f"the formula in {written.coordinate} has no saved value; save the file in a spreadsheet"
            )
        return ""
    if isinstance(value, datetime.time):
        value = datetime.timedelta(0, value.second, value.microsecond, 0, value.minute, value.hour)
    if isinstance(value, datetime.timedelta):
        return _clock(value, cell.number_format)
    if isinstance(value, bool) or not isinstance(value, int | float):
        return str(value).strip()
    form = cell.number_format
    if form == "General":  # as the library calls any built-in format that it does not know
        form = number_formats.LOCAL.get(cell.style_array.numFmtId, form)
    shown = number_formats.shown(form)
    if shown.is_time and abs(value) < _MOST_DAYS:
        from openpyxl.utils.datetime import from_excel

        if shown.is_duration and (shown.is_elapsed or value < 1):
            seconds = value * _DAY_S  # days that were saved with few digits mean whole milliseconds
            is_fine = abs(seconds - round(seconds, 5)) < 1e-9
            digits = 6 if is_fine and round(value, 12) != value else 3
            clock = _clock(datetime.timedelta(seconds=round(seconds, digits)), form)
            clock.fine_s = round(seconds, 6) if is_fine else None
            return clock
        if value >= 1:
            return str(from_excel(value, cell.parent.parent.epoch))
    if shown.is_percent:
        return f"{value * 100:.15g}%"  # as in a CSV file, and refused for the same doubt
    if shown.is_time or shown.is_scaled or len(shown.units) > 1:
        how = "as another number" if shown.is_scaled else "in several units"
        how = "as a date or a time" if shown.is_time else how
        return _unclear(
            repr(value),
            f"{cell.coordinate} holds {value!r}, but its format {quoted(form)} shows it {how}; "
            "format the column as plain numbers, and put their unit in the heading",
        )
    stored = Stored(repr(value))
    stored.number, stored.unit = value, next(iter(shown.units), None)
    return stored
