"""Rows that repeat at a regular beat, as a slow unit's do, take no room on a link or on a disk."""

from contextlib import suppress
from random import Random

import numpy as np
import pytest

from convoy.wire.formats import blocks
from convoy.wire.formats.row_deltas import Changes, pack_rows, unpack_rows


def waves(first, count, strides, pitch=0.003):
    steps = np.arange(first, first + count)[:, None] // strides * strides
    return 2 + np.sin(steps * pitch + np.arange(len(strides)))


@pytest.mark.parametrize("seed", range(40))
def test_rows_come_back_whatever_their_beats(seed):
    random = Random(seed)
    strides = random.choices([1, 2, 3, 10, 17, 200, 10**6], k=random.randint(2, 5))
    cells, first, sender, receiver = len(strides), 0, Changes(len(strides)), Changes(len(strides))
    for _ in range(20):
        first, count = first + random.randrange(30), random.choice([1, 2, 4, 5, 33, 400])
        table = waves(first, count, strides, random.choice([0.003, 0.0031]))
        table[random.randrange(count) :, 0] += random.random() < 0.3  # a change off the beat
        rows, data = table.tobytes(), blocks.pack(first, count, cells, table.tobytes(), with_beats=True)
        assert receiver.unpack(first, count, sender.pack(first, rows)) == rows
        assert unpack_rows(cells, count, pack_rows(count, rows)) == rows
        assert blocks.unpack(data) == (first, count, cells, rows)
        assert blocks.unpack(data, [1]).rows == table[:, 1].tobytes()
        assert blocks.unpack(blocks.cut(data, first + count // 2)).rows == table[: count // 2 + 1].tobytes()
        damaged = bytearray(pack_rows(count, rows))
        damaged[random.randrange(len(damaged))] = random.choice([0, 63, 255])
        with suppress(ValueError):
            assert len(unpack_rows(cells, count, bytes(damaged))) == len(rows)


def test_a_slow_unit_takes_the_bytes_of_its_own_steps():
    held = waves(7, 5000, [10] * 20)
    own = held[::10].tobytes()
    assert len(pack_rows(5000, held.tobytes())) < 1.05 * len(pack_rows(500, own))
    assert len(blocks.pack(7, 5000, 20, held.tobytes(), True)) < 1.15 * len(blocks.pack(0, 500, 20, own))
