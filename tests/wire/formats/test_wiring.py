"""Gathering input rows from producers' rows."""

from array import array
from random import Random

import pytest

from convoy.scenario.model.schedule import Schedule
from convoy.wire._native import Rows, Wiring


@pytest.mark.parametrize("seed", range(40))
def test_each_step_gets_the_row_that_it_reads_or_else_its_producers_last(seed):
    chance, taps, columns = Random(seed), [], []
    for _ in range(chance.choice([1, 3, 200])):
        cells, count = chance.randint(1, 3), chance.randint(1, 90)
        values = array("Q", chance.randbytes(8 * cells * count))
        rows, cell = Rows(cells, 0), chance.randrange(cells)
        rows.put(0, count, values.tobytes())
        taps.append((rows, cell, chance.choice([0, 1, 1, 7, 120]), chance.choice([1, 1, 4])))
        columns.append(values[cell::cells])
    first, count = chance.randint(0, 100), chance.randint(0, 60)
    expected = [
        column[min(max(step - delay, 0) // sample * sample, len(column) - 1)]
        for step in range(first, first + count)
        for (_, _, delay, sample), column in zip(taps, columns, strict=True)
    ]
    wiring = Wiring([(rows, cell, Schedule(*timing)) for rows, cell, *timing in taps])
    assert wiring.gather(first, count) == array("Q", expected).tobytes()
    assert wiring.matching(first, count, array("Q", expected)) == count


def test_a_wrong_input_ends_the_match_at_just_those_steps_that_its_unit_takes():
    (rows := Rows(1, 0)).put(0, 40, Random(1).randbytes(8 * 40))
    strides, first, count = (3, 1, 5), 4, 30
    wiring = Wiring([(rows, 0, Schedule(stride=stride, producer_stride=2)) for stride in strides])
    for place in range(count * len(strides)):
        (given := array("Q", wiring.gather(first, count)))[place] ^= 1
        before, tap = divmod(place, len(strides))
        assert wiring.matching(first, count, given) == (count if (first + before) % strides[tap] else before)
