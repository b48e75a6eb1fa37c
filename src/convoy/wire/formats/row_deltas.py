"""Rows differ little from step to step, and a scout's from round to round. So only the changes travel."""

from convoy.scenario.model.interface import CELL_BYTES
from convoy.wire._native import pack_changes, unpack_changes

CELL_NUMBER_BYTES = 4  # lists of cells travel as Int32s


def pack_rows(count: int, rows: bytes) -> bytes:
    """A block's first row, then the others' changes from that; or all its rows, if those are no longer."""
    if count < 2 or not rows:
        return rows
    first = rows[: len(rows) // count]
    packed = first + pack_changes(len(first) // CELL_BYTES, memoryview(rows)[len(first) :], first, 0)
    return packed if len(packed) < len(rows) else rows


def unpack_rows(cells: int, count: int, packed: bytes) -> bytes:
    """Raises ValueError unless it holds so many rows."""
    if len(packed) == count * cells * CELL_BYTES:
        return packed
    first = packed[: cells * CELL_BYTES]
    if count < 2 or len(first) == len(packed):
        raise ValueError("the rows have the wrong size")
    return first + unpack_changes(cells, count - 1, packed[len(first) :], first, 0)


class Changes:
    """One end of a series of windows. Either end may pack the next, and the other must then unpack it."""

    __slots__ = ("_cells", "first_step", "rows")

    def __init__(self, cells: int) -> None:
        self._cells = cells
        self.first_step, self.rows = 0, b""  # the last window

    @property
    def end_step(self) -> int:
        """The step after the last window's last."""
        return self.first_step + len(self.rows) // (self._cells * CELL_BYTES)

    def holds(self, first_step: int, rows: bytes) -> bool:
        """Whether the last window has just these rows."""
        skip = first_step - self.first_step
        return skip >= 0 and self.rows.startswith(rows, skip * self._cells * CELL_BYTES)

    def forget(self) -> None:
        self.rows = b""

    def pack(self, first_step: int, rows: bytes) -> bytes:
        changes = pack_changes(self._cells, rows, self.rows, first_step - self.first_step)
        self.first_step, self.rows = first_step, rows
        return changes

    def unpack(self, first_step: int, count: int, changes: bytes) -> bytes:
        self.rows = unpack_changes(self._cells, count, changes, self.rows, first_step - self.first_step)
        self.first_step = first_step
        return self.rows
