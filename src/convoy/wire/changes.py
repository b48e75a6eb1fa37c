"""A scout's inputs and outputs differ little from one round to the next, so only the changes travel."""

from convoy.wire._native import pack_changes, unpack_changes


class Changes:
    """One end of a series of windows. The other end must unpack each one that this end packs, in order."""

    __slots__ = ("_cells", "first_step", "rows")

    def __init__(self, cells: int) -> None:
        self._cells = cells
        self.first_step, self.rows = 0, b""  # the last window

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
