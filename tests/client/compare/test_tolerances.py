import itertools
import math

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.client import result_of, status_of, variable

from convoy.client.compare.comparison import compare, ranked
from convoy.client.compare.tolerances import Tolerances, by_pattern
from convoy.errors import Refused
from convoy.scenario.model.interface import BaseUnit, Variable
from convoy.scenario.model.measures import COMMON

X, VOLTS, KELVIN = variable("x"), variable("volts", unit="V"), variable("kelvin", unit="K")
GEAR = variable("gear", "Enumeration", items=(("low", 1), ("middle", 2), ("high", 3)))


def compared(outputs, old, new, name="run", **amounts):
    tolerances = Tolerances(**amounts)
    results = {"b1-0": result_of(outputs, old), "b2-0": result_of(outputs, new)}
    pair = status_of(name), status_of(name, id="b2-0")
    found = compare(*pair, lambda run: results[run.id], tolerances=tolerances)
    tolerances.require_all_used()
    return found


def verdict(output, old, new, **amounts):
    return compared([output], [[each] for each in old], [[each] for each in new], **amounts).verdict


@settings(max_examples=200, derandomize=True, deadline=None)
@given(
    st.lists(st.tuples(st.integers(-6, 6), st.integers(-6, 6)), min_size=2, max_size=30),
    st.sampled_from([0, 0.5, 1, 2]),
    st.sampled_from([0, 0.25, 1]),
    st.sampled_from([0, 1, 2, 5, 100]),
    st.sampled_from(["Float64", "Float32", "Int8", "Int64", "String"]),
    st.sampled_from([50, 200, 1 << 20]),
)
def test_the_rows_outside_are_those_of_a_plain_tube(pairs, absolute, relative, steps, kind, batch_bytes):
    old, new = zip(*pairs, strict=True)

    def inside(step):
        window = slice(max(step - steps, 0), step + steps + 1)
        last = new[-steps - 1 :]
        moves = [abs(b - a) for a, b in itertools.pairwise(last)]
        over = max(0, max(moves[:-1]) - 2 * sorted(moves)[-2]) if len(moves) > 1 else 0
        gets_there = kind != "String" and abs(old[-1] - new[-1]) <= 2 * (max(last) - min(last) - over)
        near, back = old[window], (*new, old[-1] if gets_there else new[-1])[window]
        if kind == "String":
            return new[step] in near and old[step] in back
        allowed = absolute + relative * abs(old[step])
        if not min(back) - allowed <= old[step] <= max(back) + allowed:
            return False
        low = min(a - absolute - relative * abs(a) for a in near)
        return low <= new[step] <= max(a + absolute + relative * abs(a) for a in near)

    rows = [[[str(value) if kind == "String" else value] for value in values] for values in (old, new)]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("convoy.client.results.result.BATCH_BYTES", batch_bytes)
        patch.setattr("convoy.client.results.result.LEAST_BATCH_ROWS", 1)
        found = compared([variable("x", kind)], *rows, absolute=absolute, relative=relative, time=steps * 0.1)
    outside = [step for step in range(len(new)) if not inside(step)]
    assert [(each.rows_outside, each.step_outside) for each in found.differences] == [
        (len(outside), min(outside, default=None))
    ] * (old != new)
    assert found.verdict == ("different" if outside else "identical" if old == new else "within tolerance")


def test_the_relative_tolerance_is_of_the_earlier_value():
    assert verdict(X, [10, 10], [10, 9], relative=0.1) == "within tolerance"
    assert verdict(X, [9, 9], [9, 10], relative="10%") == "different"


def test_a_thermostat_may_switch_a_step_later_but_not_two():
    on = variable("on", "Boolean")
    assert verdict(on, [0, 1, 1, 1], [0, 0, 1, 1], time="100 ms") == "within tolerance"
    assert verdict(on, [0, 1, 1, 1], [0, 0, 0, 1], time="100 ms") == "different"


def test_an_enumeration_does_not_pass_through_the_items_between():
    assert verdict(GEAR, [1, 1, 3, 3], [1, 3, 3, 3], time=0.1) == "within tolerance"
    assert verdict(GEAR, [1, 1, 3, 3], [1, 2, 3, 3], time=0.1) == "different"


def test_large_whole_numbers_and_infinities_are_not_blurred():
    assert verdict(variable("n", "Int64"), [0, 2**62], [0, 2**62 + 2], absolute=1) == "different"
    assert verdict(X, [math.inf, 0], [1e300, 0], relative=0.5) == "different"
    assert verdict(X, [math.inf, 0], [math.inf, -0.0], absolute=0) == "within tolerance"


def test_patterns_and_units_choose_the_signals():
    def outside(*words):
        found = compared([VOLTS, KELVIN], [[1, 1]] * 2, [[1.002, 1.5]] * 2, absolute=by_pattern(words))
        return [each.signal for each in found.differences if each.rows_outside]

    assert outside("5 mV") == ["u.kelvin"]
    assert outside("5 mV", "*kelvin=1 degF") == []
    assert outside("*kelvin=0.4 degC") == ["u.volts", "u.kelvin"]
    assert outside("1", "u.v*=1 mV") == ["u.volts"]
    with pytest.raises(Refused, match=r"has no effect.*give the general one first"):
        outside("u.v*=1 mV", "1")


@pytest.mark.parametrize(
    ("words", "signals"),
    [
        (["1", "u.*=5 mV", "u.*=0.1 K"], ["u.volts"]),
        (["u.*=1", "5 mV"], ["u.volts"]),
        (["1 V", "0.1 K"], []),
        (["0.001", "u.*=1"], []),
    ],
)
def test_of_repeated_tolerances_the_last_that_fits_counts(words, signals):
    found = compared([VOLTS, KELVIN], [[1, 1]] * 2, [[1.5, 1.05]] * 2, absolute=by_pattern(words))
    assert [each.signal for each in found.differences if each.rows_outside] == signals


def test_a_tolerance_for_a_signal_holds_or_is_refused():
    def cell(*words, **unit):
        outputs = [variable("T_cell", **unit), variable("T_air", unit="K")]
        return compared(outputs, [[20, 1]] * 2, [[20.9, 1]] * 2, absolute=by_pattern(words)).verdict

    kelvin = COMMON["K"]
    assert cell("1", "u.T_*=0.1 K", unit="degC", base_unit=kelvin) == "different"
    for unit in {"unit": "Kelvins"}, {"unit": "degF", "base_unit": kelvin}:
        with pytest.raises(Refused, match=r"cannot be applied to u\.T_cell"):
            cell("1", "u.T_*=0.1 K", **unit)
        assert cell("1", "u.T_*=0.1 K", "u.T_cell=0.2", **unit) == cell("u.T_*=5 K", **unit) == "different"
    assert cell("1", "0.1 K", unit="wears") == cell("1", "u.T_*=0.1 K", unit="V") == "within tolerance"


@pytest.mark.parametrize("output", [X, GEAR, variable("n", "UInt8")])
@pytest.mark.parametrize("at", [0, 3, 7])
def test_a_pulse_that_has_gone_counts_like_a_new_one(output, at):
    flat, pulse = [1] * 9, [3 if step == at else 1 for step in range(9)]
    assert verdict(output, pulse, flat, time=0.2) == verdict(output, flat, pulse, time=0.2) == "different"
    assert verdict(output, pulse, [1, *pulse[:-1]], time=0.2) == "within tolerance"


@pytest.mark.parametrize("output", [X, GEAR, variable("n", "UInt8")])
def test_a_step_that_has_gone_from_the_last_rows_counts_like_a_new_one(output):
    flat, step = [1] * 9, [1] * 7 + [3] * 2
    assert verdict(output, step, flat, time=0.2) == verdict(output, flat, step, time=0.2) == "different"
    assert verdict(output, step, [1, *step[:-1]], time=0.2) == "within tolerance"


def test_a_drift_does_not_hide_such_a_step():
    assert verdict(X, [0, 1, 2, 3, 900], [0, 1, 2, 3, 4], time=0.2) == "different"


@pytest.mark.parametrize("end", [0, -0.001])
def test_nor_does_a_jump_that_is_over(end):
    assert verdict(X, [100, 100, 0, -190], [100, 100, 0, end], time=0.2) == "different"


def test_a_tolerance_in_rpm_does_not_give_way_for_a_signal_in_turns_a_minute():
    turns = Variable("n", unit="1/min", base_unit=BaseUnit(COMMON["Hz"].exponents, 1 / 60))
    with pytest.raises(Refused, match="cannot be applied"):
        Tolerances([("*", 50), ("u.n*", "1 rpm")]).of("u.n", turns, 0.1)


def test_a_late_ramp_need_not_get_to_its_end():
    assert verdict(X, [0, 1, 2, 3, 4], [0, 0, 0, 1, 2], time=0.2) == "within tolerance"
    assert verdict(X, [0, 1, 2, 3, 4], [0, 0, 0, 0, 1], time=0.2) == "different"


@pytest.mark.parametrize(
    ("amounts", "message"),
    [
        ({"absolute": {"u.vlots": 1}}, "fits no signal"),
        ({"absolute": "1 kg"}, "fits no signal"),
        ({"absolute": -1}, "not below 0"),
        ({"relative": "nan"}, "finite"),
        ({"absolute": "0,1"}, "must be a number"),
        ({"time": "1 V"}, "different quantities"),
    ],
)
def test_a_tolerance_that_makes_no_sense_is_refused(amounts, message):
    with pytest.raises(Refused, match=message):
        verdict(VOLTS, [1, 1], [1, 1], **amounts)


def test_runs_are_ranked_by_how_far_they_moved():
    ends = {"same": 100, "near": 100.5, "far": 200, "further than allowed": 102}
    found = [compared([X], [[1], [100]], [[1], [end]], name, absolute=1) for name, end in ends.items()]
    assert [each.name for each in ranked(found)] == ["far", "further than allowed", "near", "same"]
    assert found[2].furthest.moved == 0.5


def test_a_tolerance_in_rpm_passes_over_a_frequency_only_if_that_is_unchanged():  # bug 297
    def drive(hertz):
        outputs = [variable("n", unit="rpm"), variable("f_pwm", unit="Hz")]
        return compared(
            outputs, [[900, 50]] * 2, [[903, hertz]] * 2, absolute=by_pattern(["0.01", "u.*=5 rpm"])
        )

    assert drive(50).verdict == "within tolerance"
    with pytest.raises(Refused, match=r"cannot be applied to u\.f_pwm"):
        drive(50.001)


@pytest.mark.parametrize("amounts", [{"absolute": 1}, {"relative": "100%"}, {"absolute": {"*.*": 1}}])
@pytest.mark.parametrize(("state", "old", "new"), [(GEAR, 2, 3), (variable("fault", "Boolean"), True, False)])
def test_no_distance_excuses_another_state(state, old, new, amounts):  # bug 365
    assert verdict(state, [old, old], [old, new], **amounts) == "different"


def test_unless_the_tolerance_names_that_signal():  # bug 365
    [difference] = compared([GEAR], [[2], [2]], [[2], [3]]).differences
    assert verdict(GEAR, [2, 2], [2, 3], absolute={difference.signal: 1}) == "within tolerance"


def test_a_tolerance_for_an_energy_is_none_for_a_torque():  # bug 373
    torque, energy = variable("torque", unit="N.m"), variable("energy", unit="J")

    def verdict_of(new, amount):
        return compared([torque, energy], [[300.0, 0.0]] * 2, [[300.0, 0.0], new], absolute=amount).verdict

    assert verdict_of([-300.0, 0.0], "1 Wh") == verdict_of([300.0, 1.0], "5 Nm") == "different"
    assert verdict_of([300.0, 9.0], "1 Wh") == verdict_of([301.0, 0.0], "5 Nm") == "within tolerance"
