"""Delays, units' own steps and events, as a file states them and a plan holds them."""

import pytest
from support.scenario import plans, refusal, vehicle, wire


def wired(keys, **more):
    return vehicle(wire("pack.voltage", "inverter.dc_voltage", keys), **more)


def test_a_delay_and_a_period_in_seconds_outlast_a_change_of_the_step(tmp_path):
    for step, expected in (0.1, (3, 2)), (0.05, (6, 4)):
        (plan,) = plans(tmp_path, wired("delay = 0.3\nperiod = 0.2", top=f"step = {step}\nstop = 1"))
        (source,) = plan.groups[1].sources
        assert (source.delay_steps, source.sample_steps) == expected


@pytest.mark.parametrize(
    ("keys", "said"),
    [
        ("delay = 0.25", "delay: 0.25 s is not a whole number of steps of 0.1 s; use 0.2 or 0.3"),
        ("delay = -0.1", "delay: must be a finite number of seconds, 0 or more"),
        ("period = 0", "period: must be a finite number of seconds above 0"),
        ("period = nan", "period: must be a finite number"),
        ("delay = 1e300", "more than the limit"),
        ("delay = 0.2\ndelay_steps = 1", "gives both delay and delay_steps"),
        ("period = 0.2\nsample_steps = 2", "gives both period and sample_steps"),
    ],
)
def test_a_connection_with_a_wrong_time_is_refused(tmp_path, keys, said):
    message = refusal(tmp_path, wired(keys))
    assert message.startswith("night.toml: connection 1: ") and said in message
