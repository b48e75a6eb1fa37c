"""Convoy's solver leaves no trace of its trials, and misses no event in silence.

Seeded models with changing inputs are held against closed forms, at short and long steps.
"""

import math
from random import Random

import numpy as np
import pytest
from support.fmi import pack
from support.integrated import both_versions, run, start_fixture, times  # noqa: F401
from support.lab import var

seeded = pytest.mark.parametrize("seed", range(6))


def draw(seed, least, most, count=40):
    """A source of more numbers, a step, an FMI version, and inputs that each last a few steps."""
    random = Random(seed)
    inputs = [u for _ in range(count) for u in [random.uniform(least, most)] * random.randint(1, 4)]
    return random, (0.01, 0.3, 5.0)[seed % 3], 2 + seed % 2, inputs[:count]


def following(inputs, first, step):
    """The values after each step, where `step` gives the next from the last and the input."""
    values = [first]
    for u in inputs:
        values.append(step(values[-1], u))
    return np.array(values[1:])


@seeded
def test_a_lag_has_the_accuracy_of_its_declared_nominal(start, seed):
    random, step_s, fmi, inputs = draw(seed, -1, 1)
    size, rate = 10.0 ** (-18, -15, -13, 12, -25, 6)[seed], 10 ** random.uniform(0, 2) / step_s
    lag = {"states": 1, "slopes": f"dx[0] = {rate} * (p * u - x[0]);", "y": "x[0] / p"}
    y, _ = run(start(step_s, size, fmi=fmi, declared=f'nominal="{size}"', **lag), inputs)
    assert y == pytest.approx(
        following(inputs, 0, lambda x, u: u + (x - u) * math.exp(-rate * step_s)), abs=5e-5
    )


@pytest.mark.parametrize(
    "declared", ['nominal="x" min="" max="?"', 'nominal="0" min="1" max="-1"', 'nominal="NaN" min="NaN"']
)
def test_odd_declarations_are_no_obstacle(start, declared):
    y, _ = run(start(states=1, slopes="dx[0] = u - x[0];", declared=declared), [1] * 10)
    assert y == pytest.approx(1 - np.exp(-times(10)), abs=5e-5)


@seeded
@pytest.mark.parametrize("side", [1, -1])
def test_a_level_leaves_a_stiff_limit_when_its_input_turns(start, seed, side):
    random, step_s, fmi, shares = draw(seed, -0.3, 1, 60)
    inputs = [share * 10 ** random.uniform(-4, -1.5) / step_s for share in shares]
    slopes = f"dx[0] = p * (u - {10 ** random.uniform(6, 8) / step_s} * fmax(p * x[0] - 1, 0));"
    tank = {"states": 1, "start": "x[0] = 0.99 * p;", "slopes": slopes, "y": "p * x[0]"}
    y, calls = run(start(step_s, side, fmi=fmi, **tank), inputs)
    assert y == pytest.approx(following(inputs, 0.99, lambda x, u: min(x + u * step_s, 1)), abs=5e-5)
    assert calls[-1] < 50_000


def test_it_leaves_even_by_less_than_a_nudge_in_a_step(start):
    tank = {"states": 1, "start": "x[0] = 0.999;", "slopes": "dx[0] = u - 1e6 * fmax(x[0] - 1, 0);"}
    y, _ = run(start(**tank), [0.01] * 10 + [-1e-6] * 5000)
    assert y[-1] == pytest.approx(1 - 5e-4, abs=1e-5)


def test_a_mass_leaves_a_stiff_stop(start):
    slopes = "dx[0] = x[1], dx[1] = u - 10 * x[1] - (x[0] > 1) * 1e9 * (x[0] - 1) * (1 + 1e4 * x[1]);"
    y, _ = run(start(states=2, start="x[0] = 1;", slopes=slopes), [1] * 20 + [-0.01] * 50)
    assert y[20:] == pytest.approx(1 - 1e-3 * (times(50) - 0.1 * (1 - np.exp(-10 * times(50)))), abs=5e-5)


@seeded
def test_no_trial_leaves_a_declared_range(start, seed):
    random, step_s, fmi, inputs = draw(seed, -2, 3)
    inputs, rate = np.clip(inputs, 0, 1), 10 ** random.uniform(-1, 6) / step_s
    slopes = f"if (x[0] < 0 || x[0] > 1) return ERROR; dx[0] = {rate} * (u - x[0]);"
    y, _ = run(
        start(step_s, fmi=fmi, states=1, start="x[0] = 1;", slopes=slopes, declared='min="0" max="1"'), inputs
    )
    assert y == pytest.approx(
        following(inputs, 1, lambda x, u: u + (x - u) * math.exp(-rate * step_s)), abs=5e-5
    )


@pytest.mark.parametrize("speed", [1, 1e-7])
def test_a_declared_range_is_no_limiter(start, speed):
    y, _ = run(
        start(states=1, start="x[0] = 1;", slopes="dx[0] = u;", declared='max="1"', y="x[0] - 1"),
        [speed] * 20,
    )
    assert y == pytest.approx(speed * times(20), rel=1e-6)


def test_no_trial_runs_away(start):
    slopes = "if (fabs(x[0]) > 10) return ERROR; dx[0] = 1e5 * (u - 1e-12 * (exp(x[0] / 0.025) - 1));"
    y, _ = run(start(1.0, states=1, slopes=slopes), [1, 2, 0.5])
    assert y == pytest.approx(0.025 * np.log(1e12 * np.array([1, 2, 0.5])), abs=2e-5)


@pytest.mark.parametrize("rate", [1, 1e9])
def test_a_state_may_yet_go_far_beyond_its_nominal(start, rate):
    y, _ = run(start(p=rate, states=1, slopes="dx[0] = p * (u - x[0]);"), [0, 1e15, 1e15])
    assert y[1:] == pytest.approx(1e15 * (1 - np.exp(-rate * times(2))), rel=5e-5)


@both_versions
def test_a_rescaled_state_is_nudged_by_its_new_scale(start, fmi):
    model = {
        "start": "x[0] = 1e7;",
        "slopes": "if (m.mode && fabs(x[0]) > 2) return ERROR; dx[0] = 100 * ((m.mode ? 0.5 : 1e7) - x[0]);",
        "event": "if (t >= 1 && !m.mode) m.mode = 1, x[0] = 0.5; m.next = !m.mode;",
    }
    y, _ = run(start(0.5, fmi=fmi, states=1, nominal="m.mode ? 1 : 1e7", rescales=1, **model), [0] * 6)
    assert y[-1] == 0.5


def lazy(algebra):
    """OpenModelica's exports work out what no derivative needs only at these two calls."""
    return {"asked": algebra, "completed": algebra}


@pytest.mark.parametrize("step_s", [0.01, 0.5, 2.0])
def test_a_delay_records_only_points_of_the_solution(start, step_s):
    """Its history never goes back, as long as it has no event."""
    record = "if (t < m.held[0]) return ERROR; m.held[0] = t;"
    model = {"states": 1, "indicators": 1, "crossings": "z[0] = 1;", "slopes": "dx[0] = 30 * (u - x[0]);"}
    _, _, _, inputs = draw(1, -1, 1)
    y, _ = run(start(step_s, **model, **lazy(record)), inputs)
    assert y == pytest.approx(
        following(inputs, 0, lambda x, u: u + (x - u) * math.exp(-30 * step_s)), abs=5e-5
    )


def test_a_delay_records_a_jump_at_its_time(start):
    record = "if (u != m.held[0]) m.held[0] = u, m.held[1] = t;"
    y, _ = run(start(states=1, slopes="dx[0] = 0;", y="m.held[1]", **lazy(record)), [0, 0, 1, 1, 2])
    assert y.tolist() == [0, 0, 0.2, 0.2, 0.4]


def test_an_assertion_sees_no_point_beyond_an_event(start):
    pump = {
        "start": "x[0] = 0.5, m.mode = 1;",
        "slopes": "dx[0] = m.mode ? 0.03 : -0.02;",
        "crossings": "z[0] = x[0] > 0.9 ? 1 : -1, z[1] = x[0] < 0.2 ? 1 : -1;",
        "event": "m.mode = x[0] < 0.2 || (m.mode && x[0] <= 0.9);",
    }
    y, _ = run(
        start(10.0, states=1, indicators=2, **pump, **lazy("if (x[0] > 0.9001) return ERROR;")), [0] * 10
    )
    assert y[-1] == pytest.approx(1 / 3, abs=1e-7)


@seeded
@pytest.mark.parametrize("lagging", [0, 0.5, 1, 3])
def test_an_indicator_that_lags_has_its_event_on_time(start, seed, lagging):
    """That share of the level reaches it through a variable that is worked out late."""
    random, step_s, _, inputs = draw(seed, 0.1, 1)
    limit = step_s * random.uniform(2, 4)
    model = {
        "slopes": "dx[0] = u;",
        "crossings": f"z[0] = (1 - p) * x[0] + m.held[0] > {limit} ? 1 : -1;",
        "event": f"if (x[0] > {limit}) x[0] = 0; m.held[0] = p * x[0];",
    }
    y, _ = run(
        start(step_s, lagging, states=1, indicators=1, **model, **lazy("m.held[0] = p * x[0];")), inputs
    )
    assert y == pytest.approx(following(inputs, 0, lambda x, u: (x + u * step_s) % limit), abs=1e-6 * step_s)


def test_a_crossing_that_shows_only_once_a_step_is_complete_comes_before_its_row(start):
    model = {
        "completed": "m.held[0] = t;",
        "crossings": "z[0] = m.held[0] - 0.25;",
        "event": "m.mode = t > 0.25;",
    }
    assert run(start(indicators=1, y="m.mode", **model), [0] * 4)[0].tolist() == [0, 0, 1, 1]


@both_versions
def test_an_input_jumps_in_event_mode_and_only_then(start, fmi):
    """`held[0]` is what the input was when last seen outside an event."""
    model = {"slopes": "m.held[0] = u, dx[0] = 0;", "event": "m.mode++, m.held[1] = m.held[0];"}
    before, events = run(start(fmi=fmi, states=1, y="m.held[1]", y2="m.mode", **model), [0.25, 0.25, 1, 1, 3])
    assert before[2:].tolist() == [0.25, 0.25, 1] and np.diff(events).tolist() == [0, 1, 0, 1]


@seeded
@pytest.mark.parametrize("cause", ["a jump of its speed", "its input", "a time event"])
def test_a_hop_within_the_step_of_its_cause_lands(start, seed, cause):
    """Its indicator only jumps, so nothing shows that it bends."""
    random, step_s, fmi, _ = draw(seed, 0, 1)
    speed = step_s * random.uniform(0.01, 0.4)
    kick = {
        "a jump of its speed": "if (u > m.held[1]) m.held[1] = u, m.mode = 1, x[1] = p;",
        "its input": "if (u > m.held[1]) m.held[1] = u, m.mode = 1, m.held[2] = p;",
        "a time event": f"if (t && t == m.next) m.mode = 1, m.held[2] = p; m.next = t ? 0 : {20 * step_s};",
    }[cause]
    model = {
        "slopes": "dx[0] = m.mode * (x[1] + m.held[2]), dx[1] = -m.mode;",
        "crossings": "z[0] = x[0] > 1e-12 ? 1 : -1;",
        "event": "if (m.mode && x[0] <= 1e-12 && x[1] + m.held[2] < 0) m.mode = 0, m.held[0] = t;" + kick,
    }
    inputs = [0] * 20 + [cause != "a time event"] * 3
    y, landed = run(start(step_s, speed, fmi=fmi, states=2, indicators=1, y2="m.held[0]", **model), inputs)
    assert abs(y[-1]) < 1e-8 and landed[-1] == pytest.approx(20 * step_s + 2 * speed, rel=1e-6)


@seeded
def test_an_indicator_that_turns_nan_hides_no_event(start, seed):
    _, step_s, fmi, inputs = draw(seed, 0.05, 0.2)
    model = {
        "start": "x[0] = 1;",
        "slopes": "dx[0] = m.mode ? 0 : -u / p;",
        "crossings": "z[0] = 0.01 - sqrt(x[0]), z[1] = NAN;",
        "event": "m.mode = sqrt(x[0]) < 0.01;",
    }
    y, _ = run(start(step_s, step_s, fmi=fmi, states=1, indicators=2, **model), inputs)
    assert y == pytest.approx(following(inputs, 1, lambda x, u: max(x - u, 1e-4)), abs=1e-7)


@seeded
def test_an_event_is_late_by_next_to_nothing(start, seed):
    _, step_s, fmi, inputs = draw(seed, 50, 100)
    model = {
        "start": "x[0] = 1000;",
        "slopes": "dx[0] = m.mode ? 0 : -u / p;",
        "crossings": "z[0] = x[0];",
        "event": "m.mode = x[0] < 0;",
    }
    y, _ = run(start(step_s, step_s, fmi=fmi, states=1, indicators=1, **model), inputs)
    assert -1e-7 < y[-1] < 0


def test_an_event_does_not_end_on_an_indicator_of_exactly_zero(start):
    model = {
        "start": "x[0] = 1;",
        "slopes": "dx[0] = m.mode - 1;",
        "crossings": "z[0] = x[0] - 0.25;",
        "event": "m.mode = x[0] < 0.25;",
    }
    assert run(start(1.0, states=1, indicators=1, **model), [0] * 2)[0] == pytest.approx(0.25)


@both_versions
@pytest.mark.parametrize("step_s", [0.05, 0.1, 0.7])
def test_time_events_go_on_once_one_is_named_again(start, fmi, step_s):
    counter = {
        "event": "m.mode = floor(t / p), m.next = (m.mode + 1) * p;",
        "slopes": "dx[0] = m.mode;",
        "y2": "m.mode",
    }
    y, count = run(start(step_s, 0.1, fmi=fmi, states=1, **counter), [0] * round(14 / step_s))
    assert count.tolist() == np.floor(times(len(y), step_s) * 10 + 1e-6).tolist()
    assert y[-1] == pytest.approx(0.1 * sum(range(140)))


@pytest.mark.parametrize("named", ["t", "0.05"])
def test_a_model_that_never_names_a_later_time_goes_on(start, named):
    y, calls = run(start(states=1, slopes="dx[0] = 1;", event=f"m.next = t ? {named} : 0.05;"), [0] * 10)
    assert y == pytest.approx(times(10)) and calls[-1] < 500


@pytest.mark.parametrize("per_step", [1, 4])
def test_samples_whose_times_are_added_up_stay_with_their_rows(start, per_step):
    sampler = {
        "event": "if (t >= m.next) m.mode++, m.next += p;",
        "slopes": "dx[0] = 1;",
        "y": "x[0] - t",
        "y2": "m.mode",
    }
    lead, count = run(start(0.01, 0.01 / per_step, states=1, **sampler), [0] * 60_000)
    assert (count == 1 + per_step * np.arange(1, 60_001)).all() and abs(lead).max() < 1e-7


def test_events_that_repeat_on_noise_are_left_behind(start):
    """Until the time 1e-9, each event asks for another 1e-15 later."""
    model = {
        "crossings": "z[0] = t - m.held[0];",
        "event": "m.held[0] = t < 1e-9 ? t + 1e-15 : 1e9;",
        "slopes": "dx[0] = 1;",
    }
    assert run(start(states=1, indicators=1, **model), [0] * 3)[0] == pytest.approx(times(3))


def test_events_that_repeat_for_good_fail_the_run_after_few_evaluations(start):
    slopes = "dx[0] = 1; if (m.calls > 2e5) return ERROR;"
    group = start(
        states=1,
        indicators=1,
        slopes=slopes,
        crossings="z[0] = t - m.held[0];",
        event="m.held[0] = t + 1e-15;",
    )
    group.advance(pack([0]), 1, math.inf)
    assert group.failure.kind == "chatter"


def test_the_twist_between_two_shafts_survives_their_turning(start):
    shafts = {"states": 2, "start": "x[1] = 0.0123;", "slopes": "dx[0] = dx[1] = u;", "y2": "x[1]"}
    first, second = run(start(60.0, **shafts), [100 * math.pi] * 60)
    assert first[-1] > 1e6 and second - first == pytest.approx(0.0123, abs=1.1e-5)


@pytest.mark.xfail(strict=True, reason="bug 5166: a pulse can lie within one substep")
def test_a_pulse_whose_indicator_only_jumps_is_seen(start):
    inside = "fabs(t - 1.3) < 0.05"
    pulse = {
        "crossings": f"z[0] = {inside} ? 1 : -1;",
        "event": f"m.mode = {inside};",
        "slopes": "dx[0] = m.mode;",
    }
    assert run(start(1.0, states=1, indicators=1, **pulse), [0] * 2)[0][-1] == pytest.approx(0.1)


@pytest.mark.xfail(strict=True, reason="bug 5167: such an event shows only once the model is past it")
def test_an_assertion_sees_no_point_beyond_the_event_of_a_lagging_indicator(start):
    pump = {
        "slopes": "dx[0] = !m.mode;",
        "crossings": "z[0] = m.held[0] > 1.3 ? 1 : -1;",
        "event": "m.mode = x[0] > 1.3;",
    }
    group = start(1.0, states=1, indicators=1, **pump, **lazy("if ((m.held[0] = x[0]) > 1.5) return ERROR;"))
    assert run(group, [0] * 3)[0][-1] == pytest.approx(1.3)


@pytest.mark.parametrize(("kind", "told"), [("fixed", 0.2), ("tunable", 0.2), ("constant", 0)])
def test_a_clock_is_told_its_interval_unless_that_is_constant(start, kind, told):
    clock = var(
        "tick", 50, "input", kind="Clock", attrs=f'intervalVariability="{kind}" intervalDecimal="0.2"'
    )
    top = """int fmi3SetClock(void) { return 0; }
        int fmi3SetIntervalDecimal(void *c, unsigned *at, size_t n, double *intervals) {
            IN(INITIALISING); m.mode = *intervals; return n == 1 && *at == 50 ? 0 : ERROR; }"""
    assert run(start(fmi=3, more=[clock], top=top, y="m.mode"), [0])[0][0] == told


def test_a_coupling_that_begins_costs_no_evaluation_for_each_state(start):
    """About one more diode conducts in each step."""
    slopes = """EACH dx[i] = 2000 * (1 + t - 0.01 * fmin(i, 90) - x[i])
        + (i && x[i - 1] > 1 ? 500 * (x[i - 1] - 1) : 0);"""
    model = {"fmi": 3, "start": "EACH x[i] = 1 - 0.01 * fmin(i, 90);", "slopes": slopes, "y": "x[5]"}
    (few, few_calls), (many, calls) = (run(start(0.01, states=n, **model), [0] * 20) for n in (100, 2000))
    assert many == pytest.approx(few, abs=1e-5)
    assert calls[-1] - calls[0] < 2 * (few_calls[-1] - few_calls[0])


def test_an_indicator_that_is_only_noise_does_not_stall_a_step(start):
    """It is above zero wherever a substep does not end."""
    model = {"slopes": "dx[0] = 1;", "crossings": "z[0] = fmod(t * 0x1p30, 1) ? 1 : -1;"}
    y, calls = run(start(1.0, states=1, indicators=1, **model), [0] * 2)
    assert y.tolist() == [1, 2] and calls[-1] < 12_000


@pytest.mark.heavy
def test_a_jacobian_just_under_the_limit_of_entries_is_taken(start):
    """Fifty modules of 395 states, which all depend on each other: 7.8 million entries."""
    slopes = """for (int first = 0; first < N; first += 395) {
        double sum = 0;
        for (int i = first; i < first + 395; i++) sum += x[i];
        for (int i = first; i < first + 395; i++) dx[i] = -0.004 * sum;
    }"""
    y, _ = run(start(1.0, fmi=3, states=50 * 395, start="EACH x[i] = 1;", slopes=slopes), [0])
    assert y[0] == pytest.approx(math.exp(-1.58), abs=1e-4)
