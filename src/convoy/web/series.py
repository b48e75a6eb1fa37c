"""Signals for a plot: every row if they fit, and otherwise the least and the greatest of each few."""

import itertools
from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from convoy.judge.reader import NOTHING, Blocks, Cells, Reader, Tables, numbers
from convoy.web.outline import Signal
from convoy.wire.formats.cache import Cache

CHUNK_ROWS = 8192
_PLOTTED_BYTES = 96 << 20
_SPARE_BYTES = 160 << 20
_SPARE_CELLS = 256  # a row comes whole, so up to this width its other signals are kept, as they may be next


class Trace(Struct, omit_defaults=True):
    """The points of one signal."""

    name: str
    low: list[int | float]
    high: list[int | float] | None = None  # None: each point is one row


class Series(Struct):
    """Point i covers the `stride` steps from `first_step + i * stride`, up to `last_step`."""

    first_step: int
    last_step: int
    stride: int
    traces: list[Trace]


def _extremes(kind: np.dtype[Any]) -> NDArray[Any]:
    """The least and the greatest value of a type. Whole numbers keep theirs, so that none is rounded."""
    return np.array((-np.inf, np.inf) if kind.kind == "f" else (np.iinfo(kind).min, np.iinfo(kind).max), kind)


class Plotter:
    """Saved rows never change, so they are kept, by run, chunk and cell. Ask for none that is withheld."""

    def __init__(self, plotted_bytes: int = _PLOTTED_BYTES, spare_bytes: int = _SPARE_BYTES) -> None:
        self._plotted: Cache[tuple[str, int, int], Cells] = Cache(plotted_bytes)
        self._spare: Cache[tuple[str, int, int], Cells] = Cache(spare_bytes)

    def series(
        self,
        run: str,
        blocks: Blocks,
        row_cells: int,
        signals: Sequence[Signal],
        steps: range,
        stride: int,
        tables: Tables | None = None,
    ) -> Series:
        """Points begin at multiples of `stride`, so they hold still while a plot pans or grows."""
        first, end = steps.start // stride * stride, steps.stop
        if not steps:
            return Series(first, first - 1, stride, [Trace(signal.name, []) for signal in signals])
        points = (end - 1 - first) // stride + 1
        ends = [_extremes(numbers(NOTHING, signal.type).dtype) for signal in signals]
        lows, highs = ([np.full(points, each[side]) for each in ends] for side in (1, 0))
        reader, cells = Reader(blocks, row_cells, tables), [signal.cell or 0 for signal in signals]
        for base in range(first // CHUNK_ROWS * CHUNK_ROWS, end, CHUNK_ROWS):
            start, stop = max(base, first), min(base + CHUNK_ROWS, end)
            columns = self._chunk(run, reader, row_cells, cells, base, stop)
            cuts = np.maximum(np.arange(start // stride * stride, stop, stride) - start, 0)
            into = slice(at := (start - first) // stride, at + len(cuts))
            for signal, column, low, high in zip(signals, columns, lows, highs, strict=True):
                values = numbers(column[start - base : stop - base], signal.type)
                low[into] = np.minimum(low[into], np.minimum.reduceat(values, cuts))
                high[into] = np.maximum(high[into], np.maximum.reduceat(values, cuts))
        traces = [
            Trace(signal.name, low.tolist(), high.tolist() if stride > 1 else None)
            for signal, low, high in zip(signals, lows, highs, strict=True)
        ]
        return Series(first, end - 1, stride, traces)

    def _held(self, key: tuple[str, int, int]) -> Cells:
        held = [each for cache in (self._plotted, self._spare) if (each := cache.get(key)) is not None]
        return max(held, key=len, default=NOTHING)

    def _chunk(
        self, run: str, reader: Reader, row_cells: int, cells: list[int], base: int, stop: int
    ) -> list[Cells]:
        """These cells of the steps from `base`, at least up to `stop`."""
        columns = {cell: self._held((run, base, cell)) for cell in cells}
        have = min(map(len, columns.values()))
        if base + have < stop:
            for cell in range(row_cells) if row_cells <= _SPARE_CELLS else ():
                if cell not in columns and len(held := self._held((run, base, cell))) >= have:
                    columns[cell] = held
            short = [cell for cell, held in columns.items() if base + len(held) < stop]
            for cell, more in zip(short, reader.read(base + have, stop, short), strict=True):
                columns[cell] = np.concatenate([columns[cell][:have], more])
            for cell in itertools.filterfalse(cells.__contains__, short):
                self._spare.put((run, base, cell), columns[cell], columns[cell].nbytes)
        for cell in cells:
            self._plotted.put((run, base, cell), columns[cell], columns[cell].nbytes)
        return [columns[cell] for cell in cells]
