"""Convoy's solver takes long substeps where a model keeps near its linear course, and is as accurate."""

import math

import numpy as np
import pytest
from support.exchange import LAG
from support.integrated import run, start_fixture, times  # noqa: F401

JUMPS = np.random.default_rng(1).uniform(-1, 1, 200)


def lagged(inputs, share):
    """The state at each step's start, and at the last one's end."""
    states = [0.0]
    for u in inputs:
        states.append(u + (states[-1] - u) * math.exp(-share))
    return np.array(states)


@pytest.mark.parametrize("rate", [2.0, 15.0, 50.0])
def test_the_transient_of_a_jump_takes_few_evaluations(start, rate):
    y, calls = run(start(p=rate, **LAG), JUMPS)
    assert y == pytest.approx(lagged(JUMPS, 0.1 * rate)[1:], abs=1e-5)
    assert calls[-1] < 25 * len(JUMPS)


@pytest.mark.parametrize(
    ("rate", "goal"), [(20.0, "sin(0.3 * t)"), (70.0, "sin(0.3 * t)"), (1000.0, "x[1] * x[1] * x[1]")]
)
def test_a_quick_state_that_follows_a_slow_goal_takes_long_substeps(start, rate, goal):
    follows = f"dx[0] = p * ({goal} - x[0]), dx[1] = 0.3 * x[2], dx[2] = -0.3 * x[1];"
    _, calls = run(start(p=rate, states=3, start="x[2] = 1;", slopes=follows), [0] * 200)
    assert calls[-1] < 30 * 200


def test_a_slow_model_spares_two_stages(start):
    warm = {"states": 1, "start": "x[0] = 300;", "slopes": "dx[0] = u + 1e-6 * (9e4 - x[0] * x[0]);"}
    _, calls = run(start(**warm), JUMPS)
    assert calls[-1] - calls[99] <= 3 * 100


def test_sparing_them_does_not_add_up_in_a_long_slow_swing(start):
    circle = "double r = x[0] * x[0] + x[1] * x[1]; dx[0] = 0.1 * r * x[1], dx[1] = -0.1 * r * x[0];"
    y, _ = run(start(states=2, start="x[0] = 1;", slopes=circle), [0] * 5000)
    assert y == pytest.approx(np.cos(0.1 * times(5000)), abs=2e-6)


@pytest.mark.parametrize("rate", [15.0, 24.0, 40.0])
def test_what_a_transient_leaves_in_a_slow_state_is_kept(start, rate):
    loss = "dx[1] = p * (u - x[1]), dx[0] = (u - x[1]) * (u - x[1]);"
    gaps = JUMPS - lagged(JUMPS, 0.1 * rate)[:-1]
    expected = np.cumsum(gaps**2) * (1 - math.exp(-0.2 * rate)) / (2 * rate)
    assert run(start(p=rate, states=2, slopes=loss), JUMPS)[0] == pytest.approx(
        expected, abs=3e-5 * expected[-1]
    )


@pytest.mark.parametrize("hertz", [5.0, 15.0, 40.0, 200.0])
def test_a_hum_that_begins_in_time_with_the_steps_is_heard(start, hertz):
    hum = {"start": "x[0] = 1;", "slopes": "dx[0] = u * sin(2 * M_PI * p * t) * sin(2 * M_PI * p * t);"}
    y, _ = run(start(p=hertz, states=1, **hum), [0] * 20 + [1] * 20)
    assert y[20:] == pytest.approx(1 + times(20) / 2, abs=1e-4)


@pytest.mark.parametrize("rate", [7.0, 15.0, 24.0])
def test_a_state_that_has_died_down_grows_again_at_its_true_rate(start, rate):
    model = {"start": "x[0] = 1;", "slopes": "dx[0] = p * (u * x[0] + 1e-9);"}
    y, _ = run(start(p=rate, states=1, **model), [-1] * 100 + [1] * 8)
    assert y[-1] == pytest.approx(2e-9 * math.exp(0.8 * rate) - 1e-9, rel=1e-3)


@pytest.mark.parametrize("indicator", ["x[0] - 0.995", "x[0] > 0.995 ? 1 : -1"])
@pytest.mark.parametrize("rate", [7.0, 24.0, 60.0])
def test_each_crest_of_a_linear_swing_has_its_event(start, rate, indicator):
    swing = {"states": 2, "start": "x[1] = 1;", "slopes": "dx[0] = p * x[1], dx[1] = -p * x[0];"}
    crests = {"crossings": f"z[0] = {indicator};", "event": "m.mode += x[0] > 0.995;", "y": "m.mode"}
    counts, _ = run(start(p=rate, indicators=1, **swing, **crests), [0] * 50)
    assert counts[-1] == math.ceil((5 * rate - math.asin(0.995)) / (2 * math.pi))
