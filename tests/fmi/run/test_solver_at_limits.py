"""Convoy's solver on states that come to rest at a limit."""

import math

import pytest
from support.integrated import run, start_fixture  # noqa: F401

CONFINED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5355: it stops on the limit")
NUDGED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5356: a nudge goes across zero")


@pytest.mark.parametrize("declared", ["", pytest.param('min="0" max="1"', marks=CONFINED)])
def test_an_event_at_a_declared_limit_is_seen(start, declared):
    battery = {
        "slopes": "dx[0] = x[0] < 1 ? u : 0;",
        "crossings": "z[0] = x[0] - 1;",
        "event": "m.mode = x[0] >= 1;",
        "y2": "m.mode",
    }
    _, is_full = run(start(states=1, indicators=1, declared=declared, **battery), [0.37] * 40)
    assert is_full[-1] == 1


@pytest.mark.parametrize("declared", ['min="0"', pytest.param("", marks=NUDGED)])
def test_a_state_that_decays_is_never_shown_below_zero(start, declared):
    slopes = """if (x[0] < 0) return ERROR;
        dx[0] = u - x[0], dx[1] = 10 - (0.5 + 2 * pow(x[0], 0.8)) * x[1], dx[2] = 200 * (x[1] - x[2]);"""
    speed, _ = run(start(states=3, start="x[0] = 1;", slopes=slopes, declared=declared), [0] * 200)
    assert speed[-1] == pytest.approx(math.exp(-20), abs=1e-5)
