"""What a model does between the solver's stages still counts. A quicker method failed each: bug 5621."""

import math

import numpy as np
import pytest
from scipy.integrate import solve_ivp
from support.integrated import run, start_fixture, times  # noqa: F401


def test_a_swing_meets_a_stop_that_has_no_event(start):
    spring = "dx[0] = 24 * x[1], dx[1] = 24 * (u - x[0] - 0.4 * x[1] - 2000 * fmax(x[0] - 1.45, 0));"
    y, _ = run(start(states=2, slopes=spring), [0] * 20 + [1] * 20)

    def slopes(_, x):
        return 24 * x[1], 24 * (1 - x[0] - 0.4 * x[1] - 2000 * max(x[0] - 1.45, 0))

    true = solve_ivp(slopes, (0, 2.01), [0, 0], t_eval=times(20), rtol=1e-10, atol=1e-12, max_step=1e-3)
    assert y[20:] == pytest.approx(true.y[0], abs=1e-3)


def test_a_state_runs_away_in_time_from_a_rest_far_from_zero(start):
    hot = "double e = x[0] - 300; dx[0] = 24 * u * e - 24 * e * e * e + 1e-6;"
    y, _ = run(start(states=1, start="x[0] = 300;", slopes=hot, y="x[0] - 300"), [-1] * 100 + [1] * 20)
    true = solve_ivp(
        lambda _, e: 24 * e - 24 * e**3 + 1e-6,
        (0, 2.01),
        [1e-6 / 24],
        t_eval=times(20),
        rtol=1e-10,
        atol=1e-20,
    )
    assert y[100:] == pytest.approx(true.y[0], abs=1e-2)


def test_a_small_loss_adds_up_rightly_in_a_large_state(start):
    wear = "dx[1] = 24 * (u - x[1]), dx[0] = -5e-8 * x[1] * x[1];"
    demands = np.resize([1.0, -1.0], 18_000)
    y, _ = run(start(states=2, start="x[0] = 1;", slopes=wear), demands)
    current, lost, kept = 0.0, 0.0, math.exp(-2.4)
    for u in demands:
        gap = current - u
        lost += 5e-8 * (0.1 * u * u + u * gap * (1 - kept) / 12 + gap * gap * (1 - kept * kept) / 48)
        current = u + gap * kept
    assert 1 - y[-1] == pytest.approx(lost, rel=1e-3)
