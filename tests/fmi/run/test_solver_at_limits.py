"""Convoy's solver on states that come to rest at a limit."""

import hashlib
import itertools
import math

import numpy as np
import pytest
from support.integrated import run, start_fixture, times  # noqa: F401

from convoy.scenario.model import solvers

INDICATORS = ["x[0] - 1", "x[0] > 1", "x[0] > 1 ? .5 : -.5", "fmax(x[0] - 1, 0)"]


@pytest.mark.parametrize(
    ("declared", "indicator"),
    [*itertools.product(["", 'min="0" max="1"'], INDICATORS), ('max="1"', "x[0] - 1 - 1e-6")],
)
def test_an_event_at_a_declared_limit_is_seen(start, declared, indicator):  # bugs 5355 and 5882
    battery = {
        "slopes": "dx[0] = x[0] < 1 ? u : 0;",
        "crossings": f"z[0] = {indicator};",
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
DEAD = "x[0] < 1 ? 0.3 : 0"


@pytest.mark.parametrize(
    ("slope", "crossings"),
    [
        *itertools.product(["1e4 * (1 - x[0])", "sqrt(1 - x[0])"], ["z[0] = 1;", JUMPS]),
        *itertools.product(["sqrt(1 - x[0])", DEAD], ["", "z[0] = x[0] - 0.7;"]),
        pytest.param(DEAD, JUMPS, marks=PASSES),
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


@pytest.mark.parametrize(
    ("slope", "indicator"),
    [
        ("-sqrt(fabs(x[0]))", "x[0] < 0.5 ? 1 : -1"),  # bug 5880
        ("-x[0] / (x[0] + 1e-12)", "-x[0]"),
        ("-x[0] / (x[0] + 1e-15)", "x[0] < 0.5 ? 1 : -1"),  # bug 5963
        ("-sqrt(x[0])", "x[0] - 0.5; if (x[0] < 0) return ERROR"),  # bug 5965
        ("-copysign(sqrt(fabs(x[0])), x[0])", "x[0] < 0 ? 1 : -1"),  # bug 5881
        ("-sqrt(x[0])", "u - 1"),  # bug 5883
        ("-sqrt(x[0])", "-x[0]"),
    ],
)
def test_a_tank_stays_on_its_limit_unless_it_can_rest_beyond(start, slope, indicator):
    tank = {"start": "x[0] = 1;", "slopes": f"dx[0] = 0.77 * {slope};", "crossings": f"z[0] = {indicator};"}
    level, _ = run(start(states=1, indicators=1, declared='min="0"', **tank), [0] * 100)
    assert level.min() >= 0 and level[-1] == pytest.approx(0, abs=1e-6)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5449: it could not rest beyond the edge")
def test_a_tank_that_could_flow_back_is_seen_to_be_empty(start):
    tank = {"start": "x[0] = 1;", "slopes": "dx[0] = -copysign(sqrt(fabs(x[0])), x[0]);", "y2": "m.mode"}
    empty = {"crossings": "z[0] = -x[0];", "event": "if (x[0] <= 0) m.mode = 1;"}
    _, is_empty = run(start(states=1, indicators=1, declared='min="0"', **tank, **empty), [0] * 40)
    assert is_empty[-1]


@pytest.mark.parametrize(
    "slopes",
    [
        "dx[0] = x[0] > 0 ? -0.37 : 0, dx[1] = fmax(x[0], 0) - 3 * sqrt(fmax(x[1], 0)) - 0.01 * x[1];",
        "dx[0] = x[0] > 0 ? -0.37 : 0, dx[1] = fmax(x[0], 0) - 3 * sqrt(x[1]);",
        "dx[0] = -0.77 * sqrt(fmax(x[0], 0)), dx[1] = -0.77 * copysign(sqrt(fabs(x[1])), x[1]);",
    ],
)
def test_an_event_at_a_limit_is_seen_though_another_state_cannot_pass(start, slopes):  # bugs 5962 and 5964
    empty = {"crossings": "z[0] = x[0] < 0 ? 1 : -1;", "event": "if (x[0] <= 0) m.mode = 1;", "y2": "m.mode"}
    tanks = start(
        states=2, indicators=1, declared='min="0"', start="x[0] = x[1] = 1;", slopes=slopes, **empty
    )
    assert run(tanks, [0] * 60)[1][-1]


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
    assert overflow[968:] == pytest.approx(1e-4, rel=0.01, abs=stiffness * 2**-52)


def levels_at_a_check_valve(start, stiffness, step_s, inflow):
    tanks = {
        "start": f"x[0] = 1 - {inflow} * {step_s} * 2000, x[1] = 1;",
        "slopes": f"double flow = p * fmax(x[0] - x[1], 0); dx[0] = {inflow} - flow, dx[1] = flow;",
    }
    return run(start(step_s, stiffness, states=2, y2="x[1]", **tanks), [0] * 6000)


@pytest.mark.parametrize(("step_s", "inflow"), [(0.05, 1e-4), (1, 1e-4), (0.05, 1e-3)])
@pytest.mark.parametrize("stiffness", [1e3, 1e4, 1e7])
def test_two_tanks_with_a_check_valve_rise_together(start, stiffness, step_s, inflow):  # bug 5884
    first, second = levels_at_a_check_valve(start, stiffness, step_s, inflow)
    rise = inflow * (times(6000, step_s) - 2000 * step_s)
    assert first == pytest.approx(1 + np.minimum(rise, rise / 2), abs=3e-5)
    assert second == pytest.approx(1 + np.maximum(0, rise / 2), abs=3e-5)


@pytest.mark.parametrize(("stiffness", "ratio", "step_s"), [(1e4, 10, 0.1), (1e4, 30, 1), (1e6, 50, 0.1)])
def test_a_check_valve_between_unequal_tanks_keeps_their_volume(start, stiffness, ratio, step_s):  # bug 5960
    slopes = f"double flow = p * fmax(x[0] - x[1], 0); dx[0] = 1e-4 - flow, dx[1] = {ratio} * flow;"
    tanks = start(step_s, stiffness, states=2, start="x[0] = 0.999, x[1] = 1;", slopes=slopes, y2="x[1]")
    first, second = run(tanks, [0] * round(600 / step_s))
    assert (first[-1], second[-1]) == pytest.approx((1 + 0.059 / (1 + 1 / ratio),) * 2, abs=3e-5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5961: each new Jacobian is kinked again")
def test_an_open_check_valve_takes_long_substeps(start):
    slopes = "double flow = 1e4 * fmax(x[0] - x[1], 0); dx[0] = 1e-4 - flow, dx[1] = flow;"
    _, calls = run(start(60, states=2, start="x[0] = 0.99, x[1] = 1;", slopes=slopes), [0] * 10)
    assert calls[-1] < 10_000


def test_a_tank_at_its_rim_is_not_thrown_off_by_the_others(start):  # bug 5885
    tanks = {
        "start": "for (int i = 0; i < 30; i++) x[i] = 1 - 1e-5 * (i + 1.3);",
        "slopes": "for (int i = 0; i < 30; i++) dx[i] = 1e-4 * (.5 + sin(t + i)) - p * fmax(x[i] - 1, 0);",
        "y": "x[0] > 1",
    }
    overflows, calls = run(start(0.01, 1e9, states=30, **tanks), [0] * 6000)
    assert overflows.sum() == pytest.approx(3019, abs=10) and calls[-1] < 100_000


def test_the_bits_at_a_kink_are_those_of_the_solvers_version(start):
    rows = np.array(levels_at_a_check_valve(start, 1e4, 0.05, 1e-4)).tobytes()
    assert hashlib.sha256(rows).hexdigest()[:16] == {3: "976ca89a7444f682"}[solvers.VERSION]
