"""Some cells of a run's rows, as numbers."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from convoy.errors import Unavailable
from convoy.scenario.model.interface import VariableType

Cells = NDArray[np.uint64]
Blocks = Callable[[int], Iterable[tuple[int, int, bytes]]]
"""Given a step, consecutive (first step, count, saved rows) that begin at or before it."""

Tables = Callable[[int, int], Cells]
"""Given a first step and a count, the tables' cells for those rows."""

NOTHING: Cells = np.empty(0, np.uint64)


class Reader:
    """Consecutive ranges of rows from one stream of blocks, which starts again only after a gap."""

    def __init__(self, blocks: Blocks, row_cells: int, tables: Tables | None = None) -> None:
        self._open = blocks
        self._row_cells = row_cells
        self._tables = tables
        self._blocks: Iterator[tuple[int, int, bytes]] = iter(())
        self._step = -1  # of the first row in `_rest`
        self._rest = NOTHING

    def read(self, first: int, end: int, cells: list[int]) -> Cells:
        """One line a cell. The tables' cells follow the saved ones."""
        wanted = np.array(cells, np.intp)
        saved = wanted < self._row_cells
        if saved.all():
            return self._read_saved(first, end, wanted)
        assert self._tables
        columns = np.empty((len(cells), end - first), np.uint64)
        columns[saved] = self._read_saved(first, end, wanted[saved])
        columns[~saved] = self._tables(first, end - first).T[wanted[~saved] - self._row_cells]
        return columns

    def _read_saved(self, first: int, end: int, cells: NDArray[np.intp]) -> Cells:
        if first != self._step:
            self._blocks, self._step, self._rest = iter(self._open(first)), first, NOTHING
        columns = np.empty((len(cells), end - first), np.uint64)
        while self._step < end:
            if not len(self._rest):
                first_step, count, data = next(self._blocks, (end, 0, b""))
                if first_step > self._step:
                    raise Unavailable(f"the row of step {self._step:,} did not arrive")
                rows = np.frombuffer(data, "<u8").reshape(count, self._row_cells)
                self._rest = rows[self._step - first_step :]
            piece, self._rest = self._rest[: end - self._step], self._rest[end - self._step :]
            columns[:, self._step - first : self._step - first + len(piece)] = piece.T[cells]
            self._step += len(piece)
        return columns


def numbers(cells: Cells, type: VariableType) -> NDArray[Any]:
    """Doubles, or 64-bit whole numbers."""
    if type == "Float64":
        return cells.view(np.float64)
    if type == "Float32":
        return cells.astype(np.uint32).view(np.float32).astype(np.float64)
    return cells if type == "UInt64" else cells.view(np.int64)
