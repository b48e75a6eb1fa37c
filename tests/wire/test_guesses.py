"""Guesses past a producer's last row, and the packing of one round against the one before."""

import math
import struct
from random import Random

import pytest

from convoy.wire._native import Rows, Wiring, unpack_changes
from convoy.wire.changes import Changes


def guessed(values, code, ahead, delay_steps=1, sample_steps=1):
    rows = Rows(1, 0)
    rows.put(0, len(values), struct.pack("<" + code * len(values), *values))
    wiring, count = Wiring([(rows, 0, delay_steps, sample_steps)]), len(values) + ahead
    assert wiring.guess(1, len(values)) == wiring.gather(1, len(values))
    return struct.unpack("<" + code * count, wiring.guess(1, count))


@pytest.mark.parametrize(("delay_steps", "sample_steps"), [(1, 1), (3, 4)])
def test_a_smooth_signal_is_extrapolated(delay_steps, sample_steps):
    guess = guessed([math.sin(k / 300) for k in range(200)], "d", 12, delay_steps, sample_steps)
    rows = [max(k - delay_steps, 0) // sample_steps * sample_steps for k in range(1, 213)]
    assert guess == pytest.approx([math.sin(row / 300) for row in rows], abs=1e-11)


@pytest.mark.parametrize(
    ("values", "code"),
    [
        (range(200), "q"),
        (range(0, -200, -1), "q"),
        ([k / 7 for k in range(200)], "f4x"),
        ([math.inf] * 200, "d"),
        ([1.0, 2.0], "d"),
        *(([0.0] * (200 - since) + [1.0] * since, "d") for since in (1, 9, 20, 60)),
    ],
)
def test_other_signals_are_held(values, code):
    assert len(set(guessed(values, code, 8)[-9:])) == 1


@pytest.mark.parametrize("seed", range(20))
def test_any_series_of_windows_arrives_whole(seed):
    random = Random(seed)
    cells = random.randint(1, 5)
    sender, receiver, first = Changes(cells), Changes(cells), 100
    for _ in range(30):
        first, count = first + random.randint(-2, 12), random.randint(0, 20)
        values = [random.getrandbits(random.choice([1, 8, 33, 64])) for _ in range(count * cells)]
        rows = struct.pack(f"<{len(values)}Q", *values)
        assert receiver.unpack(first, count, sender.pack(first, rows)) == rows


def test_rows_that_did_not_change_take_half_a_byte_a_cell():
    sender, rows = Changes(2), Random(0).randbytes(1600)
    sender.pack(1, rows)
    assert len(sender.pack(11, rows[160:])) == 90


@pytest.mark.parametrize("packed", [b"", b"\x11\x01", b"\x11\x01\x01\x01", b"\x09" + bytes(9)])
def test_damaged_changes_are_refused(packed):
    with pytest.raises(ValueError, match="the changes are"):
        unpack_changes(1, 2, packed, b"", 0)
