"""Convoy's solver on states that come to rest at a limit."""

import math

import pytest
from support.integrated import run, start_fixture  # noqa: F401


@pytest.mark.parametrize("declared", ["", 'min="0" max="1"'])
def test_an_event_at_a_declared_limit_is_seen(start, declared):
    battery = {
        "slopes": "dx[0] = x[0] < 1 ? u : 0;",
        "crossings": "z[0] = x[0] - 1;",
        "event": "m.mode = x[0] >= 1;",
        "y2": "m.mode",
    }
    _, is_full = run(start(states=1, indicators=1, declared=declared, **battery), [0.37] * 40)
    assert is_full[-1] == 1


@pytest.mark.parametrize("declared", ['min="0"', ""])
def test_a_state_that_decays_is_never_shown_below_zero(start, declared):
    slopes = """if (x[0] < 0) return ERROR;
        dx[0] = u - x[0], dx[1] = 10 - (0.5 + 2 * pow(x[0], 0.8)) * x[1], dx[2] = 200 * (x[1] - x[2]);"""
    speed, _ = run(start(states=3, start="x[0] = 1;", slopes=slopes, declared=declared), [0] * 200)
    assert speed[-1] == pytest.approx(math.exp(-20), abs=1e-5)


@pytest.mark.parametrize("slope", ["1e4 * (1 - x[0])", "sqrt(1 - x[0])"])
def test_a_state_that_slows_down_at_its_limit_stays_within_it(start, slope):
    model = {"slopes": f"if (x[0] > 1) return ERROR; dx[0] = {slope};", "crossings": "z[0] = 1;"}
    y, _ = run(start(states=1, indicators=1, declared='max="1"', **model), [0] * 40)
    assert y[-1] == pytest.approx(1)


HELD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5172: a nudge crosses the rim")


@pytest.mark.parametrize("stiffness", [1e4, pytest.param(1e9, marks=HELD)])
def test_a_tank_that_fills_slowly_overflows(start, stiffness):
    slopes = "dx[0] = 1e-4 - p * fmax(x[0] - 1, 0); dx[1] = 1e3 * (u - x[1]);"
    tank = start(0.01, stiffness, states=2, start="x[0] = 0.999;", slopes=slopes, y2="p * fmax(x[0] - 1, 0)")
    _, overflow = run(tank, [math.sin(k / 50) for k in range(2000)])
    assert overflow[-1] == pytest.approx(1e-4, rel=0.01)


PASSES = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5181: any indicator lets it leave")


@pytest.mark.parametrize("indicators", [0, pytest.param(1, marks=PASSES)])
def test_a_state_that_stops_dead_at_its_limit_stays_within_it(start, indicators):
    slopes = "if (x[0] > 1) return ERROR; dx[0] = x[0] < 1 ? 0.3 : 0;"
    model = {"start": "x[0] = 0.5;", "slopes": slopes, "crossings": "z[0] = x[0] - 0.7;" * indicators}
    y, _ = run(start(states=1, indicators=indicators, declared='min="0" max="1"', **model), [0] * 50)
    assert y[-1] == 1
