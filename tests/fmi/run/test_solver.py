"""Convoy's solver against closed forms, and the ways in which it gives up."""

import hashlib
import math

import numpy as np
import pytest
from support.exchange import BALL, LAG, RESTLESS
from support.fmi import pack, take
from support.integrated import both_versions, run, start_fixture, times  # noqa: F401

from convoy.scenario.model import solvers


@both_versions
@pytest.mark.parametrize("rate", [1.0, 100.0, 1e4, 1e9])
def test_a_lag_of_any_stiffness_follows_jumping_inputs(start, fmi, rate):
    inputs, expected = np.sin(np.arange(50.0)), [0.0]
    for u in inputs:
        expected.append(u + (expected[-1] - u) * math.exp(-0.1 * rate))
    y, calls = run(start(p=rate, fmi=fmi, **LAG), inputs)
    assert y == pytest.approx(expected[1:], abs=2e-5)
    assert calls[-1] < (2000 if rate == 1e9 else 100_000)


@pytest.mark.parametrize("size", [1.0, 1e-4])
@pytest.mark.parametrize("tolerance", [1e-3, 1e-6, 1e-9])
def test_the_error_follows_the_tolerance_and_a_small_states_own_size(start, tolerance, size):
    swing = {"states": 2, "start": "x[0] = p;", "slopes": "dx[0] = x[1], dx[1] = -x[0];"}
    y, _ = run(start(1.0, size, settings={"tolerance": tolerance}, **swing), [0] * 6)
    assert abs(y - size * np.cos(times(6, 1.0))).max() < 10 * tolerance * max(size, 1e-3)


def test_a_stiff_state_that_time_drives_needs_few_substeps(start):
    y, calls = run(start(states=1, slopes="dx[0] = -1e6 * (x[0] - sin(t)) + cos(t);"), [0] * 100)
    assert y == pytest.approx(np.sin(times(100)), abs=1e-5)
    assert calls[-1] < 5000


def test_a_fast_undamped_swing_is_not_smoothed_away(start):
    swing = {"states": 2, "start": "x[0] = 1;", "slopes": "dx[0] = 1e3 * x[1], dx[1] = -1e3 * x[0];"}
    y, _ = run(start(**swing), [0] * 3)
    assert y == pytest.approx(np.cos(1e3 * times(3)), abs=3e-3)


def test_a_slow_motion_of_tightly_coupled_states_is_kept(start):
    pair = "dx[0] = 1e8 * (x[1] - x[0]) - 4 * x[0], dx[1] = 1e8 / 3 * (x[0] - x[1]);"
    y, _ = run(start(states=2, start="x[0] = x[1] = 1;", slopes=pair), [0] * 20)
    assert y == pytest.approx(np.exp(-times(20)), abs=3e-5)


@pytest.mark.parametrize(
    "slopes",
    ["dx[0] = u ? 1 : -1e10 * x[0];", "dx[0] = 2 * u - tanh(1e10 * x[0]);"],
    ids=["by an input", "by its own motion"],
)
def test_a_state_that_loses_its_stiffness_is_not_held_still(start, slopes):
    y, _ = run(start(states=1, slopes=slopes), [0] * 5 + [1] * 5)
    assert y[5:] == pytest.approx(times(5), abs=1e-4)


def test_nor_is_the_common_motion_of_two_that_stay_tightly_coupled(start):
    pair = "dx[0] = 1e9 * (x[1] - x[0]) + (u ? 2e-3 : -1e7 * x[0]), dx[1] = 1e9 * (x[0] - x[1]);"
    y, _ = run(start(states=2, slopes=pair), [0] * 5 + [1] * 5)
    assert y[5:] == pytest.approx(1e-3 * times(5), abs=1e-7)


@pytest.mark.parametrize(
    "slopes",
    [
        "dx[0] = 1e4 * (u * x[0] - x[0] * x[0] * x[0] + 1e-9), dx[1] = 0;",
        "dx[0] = x[1], dx[1] = 1e6 * (u * x[0] - x[0] * x[0] * x[0]) - 300 * x[1] + 1e-9;",
        "double g = 100 * (u - x[0] * x[0] - x[1] * x[1]);"
        "dx[0] = g * x[0] - 1e3 * x[1] + 1e-12, dx[1] = g * x[1] + 1e3 * x[0];",
    ],
    ids=["a latch", "buckling", "squeal"],
)
def test_a_fast_instability_grows_from_far_below_the_tolerance(start, slopes):
    y, _ = run(start(states=2, slopes=slopes, y="hypot(x[0], x[1])"), [-1] * 5 + [1] * 5)
    assert y[4] < 1e-6 and y[-1] == pytest.approx(1, abs=1e-3)


def test_a_state_far_below_its_nominal_is_as_accurate_as_any(start):
    y, _ = run(start(states=1, slopes="dx[0] = 30 * (1e-9 * u - x[0]);"), [0] * 5 + [1] * 5)
    assert 1e9 * y[5:] == pytest.approx(1 - np.exp(-30 * times(5)), abs=1e-4)


def test_a_state_that_is_only_rounding_noise_costs_little(start):
    noisy = "dx[0] = 1, dx[1] = 1e4 * ((x[0] + 0.1) - x[0] - 0.1);"
    assert run(start(states=2, slopes=noisy), [0] * 100)[1][-1] < 3000


def test_a_ball_that_grazes_a_ceiling_within_one_step_is_seen(start):
    thrown = {"start": "x[1] = 1.25;", "slopes": "dx[0] = x[1], dx[1] = -1;", "y": "m.mode"}
    ceiling = {"crossings": "z[0] = x[0] - 0.78;", "event": "m.mode += x[0] > 0.78;"}
    assert run(start(0.5, states=2, indicators=1, **thrown, **ceiling), [0] * 4)[0].tolist() == [0, 0, 1, 1]


@pytest.mark.parametrize("duty", [0.5, 0.1, 0.02])
def test_no_narrow_pulse_of_a_smooth_indicator_is_missed(start, duty):
    above = "sin(2 * M_PI * 173 * t) - cos(M_PI * p)"
    pulses = {"crossings": f"z[0] = {above};", "event": f"m.mode = {above} > 0;", "slopes": "dx[0] = m.mode;"}
    y, _ = run(start(0.01, duty, states=1, indicators=1, **pulses), [0] * 100)
    assert y[-1] == pytest.approx(duty, rel=1e-5)


@both_versions
def test_a_balls_bounces_are_located_even_within_one_step(start, fmi):
    y, bounces = run(start(0.73, 0.5, fmi=fmi, **BALL), [0] * 4)
    hits = [3 - 2 * 0.5**n for n in range(10)]
    counts = [sum(hit < t for hit in hits) for t in times(4, 0.73)]
    heights = [(t - [-1, *hits][n]) * (hits[n] - t) for n, t in zip(counts, times(4, 0.73), strict=True)]
    assert bounces.tolist() == counts == [0, 1, 2, 5]
    assert y == pytest.approx(heights, abs=1e-6)


@both_versions
@pytest.mark.parametrize("states", [0, 1])
@pytest.mark.parametrize(("period", "count"), [(0.1, 100), (0.04, 250), (0.25, 40)])
def test_time_events_come_on_time_and_before_their_row(start, fmi, states, period, count):
    ticks = "if (t >= m.next) { if (t > m.next) return ERROR; m.next = ++m.mode * p; }"
    model = {"event": ticks, "slopes": "EACH dx[i] = m.mode;", "y2": "m.mode"}
    y, mode = run(start(p=period, fmi=fmi, states=states, **model), [0] * 100)
    assert mode.tolist() == [1 + k * count // 100 for k in range(1, 101)]
    assert y[-1] == pytest.approx(states * period * count * (count + 1) / 2)


@both_versions
def test_a_step_event_can_change_the_states(start, fmi):
    wraps = {"completed": "*wants = x[0] > 1;", "event": "if (x[0] > 1) x[0]--, m.mode++;", "y2": "m.mode"}
    y, turns = run(start(fmi=fmi, states=1, slopes="dx[0] = 0.7;", **wraps), [0] * 50)
    assert turns[-1] == 3 and y + turns == pytest.approx(0.7 * times(50))


@both_versions
def test_inputs_cause_events_at_the_start_of_their_step(start, fmi):
    model = {"states": 1, "fmi": fmi, "slopes": "dx[0] = m.mode;"}
    switched = start(indicators=1, crossings="z[0] = u;", event="m.mode = u > 0;", **model)
    assert run(switched, [0, 1, 1, 0])[0].tolist() == [0, 0.1, 0.2, 0.2]
    geared = start(feed="gear", event="m.mode = m.gear;", **model)
    assert run(geared, np.array([0, 3, 3, 1]).view(float))[0].tolist() == [0, 0.3, 0.6, 0.7]


@both_versions
@pytest.mark.parametrize("is_right", [True, False])
def test_directional_derivatives_are_used_until_they_prove_wrong(start, fmi, is_right):
    direction = f"dx[0] = {-3 if is_right else -1e12} * x[0] * x[0] * v[0] * 100;"
    model = {"start": "x[0] = 1;", "slopes": "dx[0] = -100 * x[0] * x[0] * x[0];", "y2": "m.directions"}
    y, uses = run(start(fmi=fmi, states=1, direction=direction, **model), [0] * 20)
    assert y == pytest.approx((1 + 200 * times(20)) ** -0.5, abs=1e-4)
    assert uses[-1] > 0 and (is_right or uses[-1] == uses[0] < 6)


def test_thousands_of_stiff_states_cost_few_evaluations(start):
    """Heat in a square plate, and one more state that adds up all of it."""
    side = 70
    plate = f"""double sum = 0;
        for (int i = 0; i < N - 1; i++) sum += x[i], dx[i] = 500 * (AT(i, -1, 0) + AT(i, 1, 0) + AT(i, 0, -1) + AT(i, 0, 1) - 4 * x[i]);
        dx[N - 1] = sum / N;"""  # noqa: E501, F541
    top = f"""#define S {side}
        #define AT(i, a, b) ((unsigned)(i / S + a) < S && (unsigned)(i % S + b) < S ? x[i + a * S + b] : 0)"""
    first = "x[N - 1] = 1; for (int i = 0; i < N - 1; i++) x[i] = sin(M_PI * (i / S + 1) / (S + 1)) * sin(M_PI * (i % S + 1) / (S + 1));"  # noqa: E501
    group = start(fmi=3, states=side**2 + 1, top=top, start=first, slopes=plate, y="x[S * S / 2 + S / 2]")
    y, calls = run(group, [0] * 10)
    angle = math.pi / (side + 1)
    expected = math.sin(36 * angle) ** 2 * np.exp(-2000 * (1 - math.cos(angle)) * times(10))
    assert y == pytest.approx(expected, abs=1e-4)
    assert calls[-1] < side**2 + 3000


def test_a_large_state_that_drives_a_small_one_is_no_stiffness(start):
    road = "dx[0] = 20, dx[1] = x[2], dx[2] = 5e3 * (0.002 * sin(x[0]) - x[1]) - 50 * x[2];"
    _, calls = run(start(0.01, states=3, start="x[0] = 1e4;", slopes=road), [0] * 1000)
    assert calls[-1] < 30_000


def test_a_jacobian_that_has_grown_too_weak_does_not_hold_the_substeps_short(start):
    inputs = np.random.default_rng(1).uniform(-1, 1, 50)
    _, calls = run(start(states=1, slopes="dx[0] = 2 * u - tanh(1e4 * x[0]);"), inputs)
    assert calls[-1] < 15_000


def test_a_coupling_that_begins_later_is_found(start):
    chain = "EACH dx[i] = u * 1e6 * ((i ? x[i - 1] : 0) - x[i]) + (i == 0);"
    y, calls = run(start(states=50, slopes=chain, y="1e6 * x[N - 1]"), [0, 0] + [1] * 50)
    assert y[-1] == pytest.approx(1, rel=1e-3) and calls[-1] - calls[-2] < 30


def test_a_discarded_point_is_tried_again_closer(start):
    model = {"start": "x[0] = 1;", "slopes": "if (x[0] < 0) return 2; dx[0] = -u * x[0] * sqrt(x[0]);"}
    y, _ = run(start(states=1, **model), [0, 0, 1000, 1000])
    assert y[2:] == pytest.approx((1 + 500 * times(2)) ** -2, abs=1e-5)


def test_outputs_are_rounded_well_within_the_tolerance_and_typed_numbers_stay(start):
    typed = [0.1, -250.3, 1e-9, 1e-20, 123456789012.0, 0.0, 1e300, math.inf]
    y, _ = run(start(y="u"), [*typed, math.pi, -1e-5 / 3])
    assert y.tolist() == [*typed, 3.1415927, -3.3333333e-6]
    assert run(start(settings={"tolerance": 1e-8}, y="u"), [math.pi])[0][0] == 3.1415926536


SLIDES = {"indicators": 1, "crossings": "z[0] = x[0] - 0.25;", "event": "m.mode = x[0] > 0.25 ? -1 : 1;"}


@pytest.mark.parametrize(
    ("model", "kind", "said"),
    [
        ({"start": "x[0] = 4;", "slopes": "dx[0] = x[0] * x[0];"}, "inaccurate", "at the time 0.2"),
        ({"slopes": "dx[0] = t > 0.25 ? NAN : 1;"}, "undefined", "at the time 0.2"),
        ({"slopes": "dx[0] = m.mode;", **SLIDES}, "chatter", "at the time 0.25"),
        ({"slopes": "dx[0] = 1; if (t > 0.25) return ERROR;"}, "error", "GetDerivatives returned Error"),
        ({"slopes": "dx[0] = 1;", **SLIDES, "event": "*ends = x[0] > 0.25;"}, "terminate", "asked to end"),
    ],
)
def test_a_model_that_cannot_be_integrated_fails_with_the_time_and_the_reason(start, model, kind, said):
    group = start(states=1, **model)
    assert group.advance(pack([0] * 5), 5, math.inf)[0] == 2
    assert (group.failure.kind, group.failure.step) == (kind, 3) and said in group.failure.detail


@both_versions
def test_a_saved_state_continues_with_the_same_bits(start, fmi, tmp_path):
    first, second = (start(0.01, fmi=fmi, **RESTLESS) for _ in range(2))
    take(first, [1.0] * 77)
    first.save(tmp_path / "state")
    second._spec = first._spec  # the two archives' hashes may differ
    second.restore(tmp_path / "state")
    assert take(first, [2.0] * 200) == take(second, [2.0] * 200)


def test_the_bits_are_those_of_the_solvers_version(start):
    """On every machine. If they change, plans must be told: raise VERSION, and add its digest."""
    group = start(0.01, **RESTLESS | {"y2": "fmod(x[2] * 0x1p52, 0x1p40)"})  # past the rounding
    rows = pack(take(group, [k % 7 for k in range(500)]))
    assert hashlib.sha256(rows).hexdigest()[:16] == {3: "27e3a5ad735e5dac"}[solvers.VERSION]
