"""The part of a sheet that a scenario's `range` names."""

import re
import sys
from typing import NamedTuple

from convoy.errors import Refused
from convoy.text import quoted

_FORM = re.compile(r"([A-Z]{1,3})([1-9]\d{0,8})?:([A-Z]{1,3})([1-9]\d{0,8})?", re.ASCII)


class CellRange(NamedTuple):
    """Columns count from 0, and lines from 1."""

    columns: range = range(sys.maxsize)
    lines: range = range(sys.maxsize)

    def inside(self, cells: list[str]) -> list[str]:
        """A row with nothing in the other columns. Its cells keep their places."""
        return [""] * self.columns.start + cells[self.columns.start : self.columns.stop]


def parse(text: str | None) -> CellRange:
    if text is None:
        return CellRange()
    if found := _FORM.fullmatch(text.upper().replace("$", "")):
        columns = range(_column(found[1]), _column(found[3]) + 1)
        lines = range(int(found[2] or 1), int(found[4]) + 1 if found[4] else sys.maxsize)
        if columns and lines:
            return CellRange(columns, lines)
    raise Refused(f'range: must be like "A3:D50", "A3:D" or "A:D", not {quoted(text)}')


def has_last_line(text: str | None) -> bool:
    return parse(text).lines.stop != sys.maxsize


def as_reached(text: str, last_line: int) -> str:
    """Without its last line if the rows end before that, as it then says nothing of their last."""
    return text.rstrip("0123456789") if last_line + 1 in parse(text).lines else text


def line_to_add(columns: range, top: int, bottom: int | None = None) -> str:
    return f'range = "{_letters(columns[0])}{top}:{_letters(columns[-1])}{bottom or ""}"'


def _column(letters: str) -> int:
    return (
        sum((ord(letter) - ord("A") + 1) * int(26**power) for power, letter in enumerate(letters[::-1])) - 1
    )


def _letters(column: int) -> str:
    before, last = divmod(column, 26)
    return (_letters(before - 1) if before else "") + chr(ord("A") + last)
