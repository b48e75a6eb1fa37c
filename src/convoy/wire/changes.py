"""A scout's inputs and signals differ little from one round to the next, so only the changes travel."""

from convoy.scenario.interface import CELL_BYTES
from convoy.wire._native import pack_changes, unpack_changes

CELL_NUMBER_BYTES = 4  # lists of cells travel as Int32s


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
