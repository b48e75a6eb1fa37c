"""The cells of an .xlsx workbook, as text. A formula has the value that was saved with it."""

import datetime
import io
import re
import warnings
import zipfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from convoy.errors import Refused
from convoy.scenario import limits, toml_file
from convoy.scenario.wording import printable

SUFFIXES = (".xlsx", ".xlsm")
_UNPACKED_BYTES = 512 << 20
_LITERAL = re.compile(r'"([^"]*)"|\\(.)')  # text that a number format shows as it is


class Stored(str):
    """A cell that holds a number, so no decimal mark is in doubt. Its format may show a unit after it."""

    number: int | float
    unit: str | None = None


class Workbook:
    """The worksheets of a file, by name."""

    def __init__(self, path: Path) -> None:
        import openpyxl

        self._path = path
        data = toml_file.read_bytes(path, limits.CSV_BYTES)
        with self._reading():
            with zipfile.ZipFile(io.BytesIO(data)) as package:
                size_bytes = sum(member.file_size for member in package.infolist())
            limits.require(size_bytes, _UNPACKED_BYTES, "unpacked bytes")
            # One reading has the saved values. Only the other tells an empty cell from a formula without one.
            self._values, self._formulas = (
                openpyxl.load_workbook(io.BytesIO(data), read_only=True, data_only=saved, keep_links=False)
                for saved in (True, False)
            )
        self.names = [sheet.title for sheet in self._values.worksheets]
        self.visible = [sheet.title for sheet in self._values.worksheets if sheet.sheet_state == "visible"]

    def rows(self, name: str) -> Iterator[tuple[int, list[str]]]:
        """Each row that is not empty, with its number."""
        sheets: list[Any] = [self._values[name], self._formulas[name]]
        for sheet in sheets:
            sheet.reset_dimensions()  # some programs state a wrong size
        pairs, count, line = zip(*(sheet.iter_rows() for sheet in sheets), strict=True), 0, 0
        while True:
            with self._reading():
                if (pair := next(pairs, None)) is None:
                    return
                count, line = count + len(pair[0]) + 1, line + 1
                limits.require(count, limits.CSV_CELLS, "cells")
                cells = list(map(_text, *pair))
            if any(cells):
                yield line, cells

    @contextmanager
    def _reading(self) -> Iterator[None]:
        try:
            with warnings.catch_warnings(action="ignore"):  # about styles and extensions that it drops
                yield
        except Exception as error:  # the library has no one kind of error for a damaged file
            raise Refused(f"{self._path}: cannot be read as a workbook: {printable(str(error))}") from None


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
        minutes, rest = divmod(value, datetime.timedelta(minutes=1))
        return f"{minutes // 60}:{minutes % 60:02}:{rest.total_seconds():09.6f}"
    if isinstance(value, bool) or not isinstance(value, int | float):
        return str(value).strip()
    form = cell.number_format.split(";")[0]
    if "%" in _LITERAL.sub("", form):
        return f"{value * 100:.15g}%"  # as in a CSV file, and refused for the same doubt
    stored = Stored(repr(value))
    stored.number = value
    if after := re.fullmatch(r'[^"\\]*(?:[0#?]|General)[^"\\]*((?:"[^"]*"|\\.| )+)', form):
        stored.unit = "".join(map("".join, _LITERAL.findall(after[1]))).strip() or None
    return stored
