"""The packing of one round against the one before."""

import math
import struct
from array import array
from random import Random

import pytest

from convoy.wire._native import unpack_changes
from convoy.wire.formats.row_deltas import Changes, pack_rows, unpack_rows


@pytest.mark.parametrize("seed", range(20))
def test_any_series_of_windows_arrives_whole(seed):
    random = Random(seed)
    cells = random.randint(1, 5)
    sender, receiver, first = Changes(cells), Changes(cells), 100
    for _ in range(30):
        first, count = first + random.randint(-2, 12), random.randint(0, 200)
        bits, zeros = random.sample(range(65), 2), random.choice([0, random.randrange(64)])
        values = [(random.getrandbits(random.choice(bits)) << zeros) % 2**64 for _ in range(count * cells)]
        rows = struct.pack(f"<{len(values)}Q", *values)
        assert receiver.unpack(first, count, sender.pack(first, rows)) == rows


def test_rows_that_did_not_change_take_no_bytes():
    sender, rows = Changes(2), Random(0).randbytes(1600)
    sender.pack(1, rows)
    assert len(sender.pack(11, rows[160:])) == 2


def test_a_small_smooth_change_takes_a_few_bits_a_cell():
    sender, values = Changes(1), [1.5 + math.sin(step / 300) / 3 for step in range(1000)]
    sender.pack(1, array("d", values).tobytes())
    assert len(sender.pack(1, array("d", [value * (1 + 1e-9) for value in values]).tobytes())) < 700


def test_last_bits_that_are_zeros_take_no_room():
    random = Random(2)
    rows = array("d", [1 + random.getrandbits(10) / 1024 for _ in range(1000)]).tobytes()
    assert len(pack_rows(1000, rows)) < 1700


def test_a_swift_wave_and_a_few_leaps_among_last_bits_cost_little():
    wave = array("d", [3 + math.sin(step / 100) for step in range(1000)]).tobytes()
    assert len(pack_rows(1000, wave)) < 1500
    random = Random(1)
    leaps = array("q", [random.getrandbits(2) + (step // 20 << 40) for step in range(1000)]).tobytes()
    assert len(pack_rows(1000, leaps)) < 1200


@pytest.mark.parametrize(
    "packed", [b"", b"\x03", b"\x00\x00", b"\x00\x08\x01", b"\x82\x01", b"\x02\x01", b"\xff" * 9]
)
def test_damaged_changes_are_refused(packed):
    with pytest.raises(ValueError, match="the changes are"):
        unpack_changes(1, 2, packed, b"", 0)


@pytest.mark.parametrize("seed", range(60))
def test_any_block_of_real_rows_arrives_whole_and_never_grows(seed):
    chance = Random(seed)
    cells, count = chance.randint(0, 4), chance.choice([0, 1, 2, 3, 17, 300])
    kinds = [lambda step: 1.5, lambda step: math.sin(step / 99), lambda step: chance.uniform(-1e9, 1e9)]
    columns = chance.choices(kinds, k=cells)
    rows = array("d", [column(step) for step in range(count) for column in columns]).tobytes()
    packed = pack_rows(count, rows)
    assert len(packed) <= len(rows)
    assert unpack_rows(cells, count, packed) == rows


def test_smooth_real_rows_shrink_and_a_cut_or_padded_block_is_refused():
    rows = array("d", [value for step in range(100) for value in (7.0, 2 + math.sin(step / 999))]).tobytes()
    packed = pack_rows(100, rows)
    assert len(packed) < len(rows) / 3
    for damaged in [packed + b"\0", *(packed[:size] for size in range(len(packed)))]:
        with pytest.raises(ValueError):
            unpack_rows(2, 100, damaged)
