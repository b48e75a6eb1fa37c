"""Telling stray quotes in a CSV file, such as ditto and inch marks, from those around a cell.

Two stray quotes make one cell of all that lies between them. So a row that is wrapped or short is split
again with its quotes as plain text, and is refused if it fits the sheet's columns that way too.
"""

import csv
import itertools
import re
from collections import Counter
from contextlib import suppress
from functools import cached_property

from convoy.errors import Refused

_SAMPLE_ROWS = 1000  # that show what a sheet's rows look like
_VALUE = re.compile(r"(?i)[-+\u2212]?[.,]?\d[\d.,:]*(e[-+]?\d+)?((?<=\d) \S+)?|true|false")


class Quotes:
    """Those of one sheet, whose lines are given from its header on."""

    def __init__(self, lines: list[str], separator: str, comment: re.Pattern[str]) -> None:
        self._lines, self._separator, self._comment = lines, separator, comment

    def require_one_row(self, cells: list[str], lines: list[str]) -> None:
        """Of cells that were read from several lines."""
        is_comment, wrapped = self._comment.match(lines[0].lstrip()), [*filter(_is_wrapped, cells)]
        if is_comment or self._has_bare_quote(wrapped) or self._are_rows([*map(self._split, lines)], cells):
            raise Refused(
                f"quotes join {len(lines)} lines that may be rows of their own; remove a stray quote or "
                "ditto mark, or if this is one cell, write it on one line"
            )

    def require_own_columns(self, cells: list[str], lines: list[str], width: int) -> None:
        """Of cells that are fewer than the sheet's `width`."""
        place = next((place for place, cell in enumerate(cells) if self._separator in cell), None)
        if place is None:
            return
        plain = self._split("".join(lines))
        fits = not any(plain[width:]) and self._fit(plain) >= self._fit(cells)
        matters = any(plain[place + 2 :])  # to more than the two cells that would have the quotes
        if (fits and matters) or self._has_bare_quote(cells):
            raise Refused(
                "quotes join what may be several cells; remove a stray quote or ditto mark, or if this is "
                f"one cell, give the row all its {width} cells"
            )

    def _are_rows(self, lines: list[list[str]], cells: list[str]) -> bool:
        """Whether later lines have values where rows do, or two lines are as wide as rows and fit them."""
        heads = [lines[0], *map(_up_to_quote, lines[1:])]
        fits = [self._fit(head) for head in heads]
        # The cells after the last quote are the row's own, unless they fit their line's columns better.
        tail = [*itertools.takewhile(lambda cell: not _is_wrapped(cell), reversed(cells))][::-1]
        fits[-1] += self._fit(tail, len(heads[-1])) - max(self._fit(tail, len(cells) - len(tail)), 0)
        if any(len(line) > 1 and fit > 0 for line, fit in zip(lines[1:], fits[1:], strict=True)):
            return True
        width = min((len(row) for row in [*self._rows, cells] if len(row) > 1), default=1)
        return sum(len(line) >= width and fit >= 0 for line, fit in zip(lines, fits, strict=True)) > 1

    def _split(self, line: str) -> list[str]:
        return [cell.strip() for cell in line.split(self._separator)]

    def _has_bare_quote(self, cells: list[str]) -> bool:
        """Whether either quote around a cell could be a cell itself: a ditto mark, which fits any column."""
        texts = (cell.rstrip(" ") for cell in cells if self._separator in cell)
        return any(text.startswith((self._separator, " ")) or text[-1] == self._separator for text in texts)

    def _fit(self, cells: list[str], start: int = 0) -> int:
        """How many more values than words these cells put into columns of values, from column `start` on."""
        return sum(_weight(cell) for place, cell in enumerate(cells, start) if place in self._value_columns)

    @cached_property
    def _value_columns(self) -> set[int]:
        weights: Counter[int] = Counter()
        for row in self._rows[1:]:
            is_full = len(row) >= len(self._rows[0])  # in a short row, a quoted separator may shift the rest
            sure = row if is_full else itertools.takewhile(lambda cell: self._separator not in cell, row)
            weights.update(dict(enumerate(map(_weight, sure))))
        return {place for place, weight in weights.items() if weight > 0}

    @cached_property
    def _rows(self) -> list[list[str]]:
        """The header, and the first rows that are no comments."""
        rows: list[list[str]] = []
        reader = csv.reader(self._lines, delimiter=self._separator, skipinitialspace=True)
        with suppress(csv.Error):  # which is told where the sheet is read
            for row in itertools.islice(reader, _SAMPLE_ROWS):
                if not rows or (any(row) and not self._comment.match(row[0])):
                    rows.append(row)
        return rows


def _weight(cell: str) -> int:
    """1 for a value and -1 for a word. A cell with a stray quote may be either, unless a word precedes it."""
    text, quote, _ = cell.strip().partition('"')
    return 0 if not text else int(not quote) if _VALUE.fullmatch(text) else -1


def _up_to_quote(cells: list[str]) -> list[str]:
    return cells[: next((place + 1 for place, cell in enumerate(cells) if '"' in cell), None)]


def _is_wrapped(cell: str) -> bool:
    return "\n" in cell or "\r" in cell
