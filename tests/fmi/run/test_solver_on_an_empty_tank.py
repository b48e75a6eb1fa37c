"""Convoy's solver on a state that reaches its limit ever more slowly."""

import pytest
from support.integrated import run, start_fixture  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5449: its indicator rests on 0")
def test_a_tank_that_drains_is_seen_to_be_empty(start):
    tank = {
        "start": "x[0] = 1;",
        "slopes": "dx[0] = -sqrt(fmax(x[0], 0));",
        "crossings": "z[0] = -x[0];",
        "event": "m.mode = x[0] <= 0;",
        "y2": "m.mode",
    }
    level, is_empty = run(start(states=1, indicators=1, declared='min="0"', **tank), [0] * 40)
    assert (level[-1], is_empty[-1]) == (pytest.approx(0, abs=1e-6), 1)
