"""Convoy's solver on states that come to rest at a limit."""

import math

import pytest
from support.integrated import run, start_fixture, times  # noqa: F401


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


JUMPS = "z[0] = x[0] < 0.7 ? -1 : 1;"  # as OpenModelica's indicators do
PASSES = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5181: it may turn beyond the edge")


@pytest.mark.parametrize(
    ("slope", "crossings"),
    [
        ("1e4 * (1 - x[0])", JUMPS),
        *(
            case
            for arrives in ("sqrt(1 - x[0])", "x[0] < 1 ? 0.3 : 0")
            for case in (
                (arrives, ""),
                (arrives, "z[0] = x[0] - 0.7;"),
                pytest.param(arrives, JUMPS, marks=PASSES),
            )
        ),
    ],
)
def test_a_state_that_comes_to_rest_at_its_limit_stays_within_it(start, slope, crossings):
    model = {"slopes": f"if (x[0] > 1) return ERROR; dx[0] = {slope};", "crossings": crossings}
    y, _ = run(
        start(states=1, indicators=int(bool(crossings)), declared='min="0" max="1"', **model), [0] * 50
    )
    assert y[-1] == 1


@pytest.mark.parametrize("step_s", [0.01, 0.37])
@pytest.mark.parametrize("crossings", ["z[0] = -x[0];", "z[0] = x[0] < -1e-10 ? 1 : -1;"])
def test_a_tank_that_drains_is_seen_to_be_empty(start, step_s, crossings):
    tank = {
        "start": "x[0] = 1;",
        "slopes": "dx[0] = -0.77 * sqrt(fmax(x[0], 0));",
        "event": "m.mode = x[0] <= 0;",
        "y2": "m.mode",
    }
    group = start(step_s, states=1, indicators=1, declared='min="0"', crossings=crossings, **tank)
    level, is_empty = run(group, [0] * 300)
    assert level[-1] == pytest.approx(0, abs=1e-6)
    assert list(is_empty) == list(times(300, step_s) > 2 / 0.77)


HELD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5172: its slope passes for noise")


@pytest.mark.parametrize("step_s", [0.01, 0.13])
@pytest.mark.parametrize("stiffness", [1e4, 1e7, 1e9, 1e10, pytest.param(1e11, marks=HELD)])
def test_a_tank_that_fills_slowly_overflows_on_time(start, stiffness, step_s):
    tank = {
        "start": f"x[0] = 1 - 1e-4 * {step_s} * 967.4;",
        "slopes": "dx[0] = 1e-4 - p * fmax(x[0] - 1, 0); dx[1] = 1e3 * (u - x[1]);",
        "y2": "p * fmax(x[0] - 1, 0)",
    }
    _, overflow = run(start(step_s, stiffness, states=2, **tank), [math.sin(k / 50) for k in range(2000)])
    assert not overflow[:967].any()
    assert overflow[968:] == pytest.approx(1e-4, rel=0.03)
