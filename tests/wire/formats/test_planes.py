"""A client without native modules reads the same rows."""

import random

import pytest

from convoy.wire import _native
from convoy.wire.formats import planes


@pytest.mark.parametrize("with_beats", [False, True])
def test_numpy_gives_back_what_the_native_module_packed(with_beats):
    chance = random.Random(1)
    for _ in range(500):
        count, cells = chance.choice([0, 1, 2, 3, 17, 64]), chance.randrange(5)
        values = [chance.choice([bytes(8), b"\xff" * 8, chance.randbytes(8)]) for _ in range(count + 30)]
        beats = [(chance.randrange(20), chance.choice([1, 2, 5, 100])) for _ in range(cells)]
        rows = b"".join(values[(row + shift) // period] for row in range(count) for shift, period in beats)
        assert (
            planes.unshuffle(count, cells, _native.shuffle(count, cells, rows, with_beats), with_beats)
            == rows
        )
