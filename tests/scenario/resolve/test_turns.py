"""Speeds of rotation from exporters that know no radian."""

import math

import pytest

from convoy.errors import Refused
from convoy.scenario.model.interface import BaseUnit, Variable
from convoy.scenario.model.measures import conversion


def per_second(unit, factor):
    return Variable("n", unit=unit, base_unit=BaseUnit((0, 0, -1, 0, 0, 0, 0, 0), factor, 0.0))


@pytest.mark.parametrize("factor", [0.1047, math.pi / 30])
@pytest.mark.parametrize("unit", ["rpm", "1/min", "min-1", "Upm"])
def test_a_turn_of_two_pi_is_no_frequency_by_any_name(unit, factor):  # bug 3343
    speed = per_second(unit, factor)
    for hertz in per_second("Hz", 1.0), Variable("", unit="Hz"):
        for ends in (speed, hertz), (hertz, speed):
            with pytest.raises(Refused, match="different quantities"):
                conversion(*ends)
    for angular in per_second("rad/s", 1.0), Variable("", unit="rad/s"):
        assert conversion(speed, angular) == (factor, 0.0)


def test_a_count_per_minute_is_a_frequency():
    assert conversion(per_second("1/min", 1 / 60), per_second("Hz", 1.0)) == (1 / 60, 0.0)


@pytest.mark.parametrize(
    ("unit", "factor"), [("rev/s", 6.283), ("krpm", 104.7), ("deg/sec", 0.01745), ("rad/sec", 1.0)]
)
def test_speeds_without_a_radian_convert_to_each_other_and_not_to_hertz(unit, factor):  # bug 3462
    speed, hertz = per_second(unit, factor), per_second("Hz", 1.0)
    for pair in (speed, hertz), (hertz, speed):
        with pytest.raises(Refused, match="different quantities"):
            conversion(*pair)
    assert conversion(per_second("1/min", 0.1047), speed) == pytest.approx((0.1047 / factor, 0))


@pytest.mark.parametrize(("unit", "factor"), [("radps", 1.0), ("radPerSec", 1.0), ("deg/min", 2.909e-4)])
def test_no_rate_that_is_named_after_an_angle_converts_to_hertz(unit, factor):  # bug 3551
    with pytest.raises(Refused, match="different quantities"):
        conversion(per_second(unit, factor), per_second("Hz", 1.0))
