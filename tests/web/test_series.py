"""Decimation, against the plainest way to compute it."""

from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from convoy.errors import Unavailable
from convoy.web import series
from convoy.web.outline import Signal
from convoy.web.series import Plotter
from convoy.wire.formats.cache import Cache

ROWS = 300
_dice = np.random.default_rng(1)
VALUES = {
    "Float64": _dice.normal(size=ROWS),
    "Float32": _dice.normal(size=ROWS).astype(np.float32),
    "Int32": _dice.integers(-1000, 1000, ROWS),
    "UInt64": _dice.integers(2**62, 2**64 - 1, ROWS, np.uint64),
    "Boolean": _dice.integers(0, 2, ROWS),
}
SIGNALS = [Signal(kind, kind, kind, cell) for cell, kind in enumerate(VALUES)]
CELLS = np.stack([v.view(f"u{v.itemsize}").astype(np.uint64) for v in VALUES.values()], axis=1)


class Saved:
    def __init__(self, cells, block_rows):
        self.cells, self.block_rows, self.rows_read = cells, block_rows, 0

    def __call__(self, step):
        for first in range(step // self.block_rows * self.block_rows, len(self.cells), self.block_rows):
            block = self.cells[first : first + self.block_rows]
            self.rows_read += len(block)
            yield first, len(block), block.tobytes()


views = st.tuples(
    st.lists(st.sampled_from(SIGNALS), min_size=1, max_size=4),
    st.integers(0, ROWS),
    st.integers(0, ROWS),
    st.integers(1, 90),
)


@settings(max_examples=200, derandomize=True, deadline=None)
@given(st.lists(views, min_size=1, max_size=6), st.integers(1, 100), st.sampled_from([0, 3000, 1 << 20]))
def test_points_are_the_extremes_of_their_rows_whatever_is_cached(asked, block_rows, cache_bytes):
    plotter = Plotter(cache_bytes, cache_bytes)
    for signals, first, end, stride in asked:
        with mock.patch.object(series, "CHUNK_ROWS", 32):
            got = plotter.series("r", Saved(CELLS, block_rows), 5, signals, range(first, end), stride)
        starts = range(got.first_step, end, stride) if first < end else []
        assert got.first_step == first - first % stride
        for signal, trace in zip(signals, got.traces, strict=True):
            pieces = [VALUES[signal.name][start : min(start + stride, end)] for start in starts]
            assert trace.low == [piece.min().item() for piece in pieces]
            assert (trace.high or trace.low) == [piece.max().item() for piece in pieces]


def test_one_row_spikes_survive_and_rows_are_read_once():
    values = np.zeros((180_001, 2))
    values[77_777, 0], values[180_000, 0], values[5, 1] = 9.0, -4.0, 2.0
    saved, plotter = Saved(values.view(np.uint64), 500), Plotter()
    first, second = (Signal(name, name, "Float64", cell) for cell, name in enumerate("ab"))
    plotter.series("r", saved, 2, [first], range(100_000), 181)  # while it runs
    (trace,) = plotter.series("r", saved, 2, [first], range(180_001), 181).traces
    assert (trace.high[77_777 // 181], trace.low[-1], len(trace.low)) == (9.0, -4.0, 995)
    assert plotter.series("r", saved, 2, [second], range(4, 7), 1).traces[0].low == [0.0, 2.0, 0.0]
    assert saved.rows_read == 180_001


def test_missing_rows_are_an_error_and_not_a_shorter_plot():
    with pytest.raises(Unavailable, match="step 100 did not arrive"):
        Plotter().series("r", Saved(CELLS[:100], 10), 5, SIGNALS, range(200), 1)


def test_a_cache_stays_within_its_size_and_keeps_what_is_used():
    cache = Cache(5000)
    for key in range(100):
        cache.put(key, str(key), 1000)
        assert cache.get(0) == "0"
        assert cache.size_bytes <= 5000
    assert (cache.get(99), cache.get(50)) == ("99", None)
