"""Delays, units' own steps and events, as a file states them and a plan holds them."""

from random import Random

import msgspec
import pytest
from msgspec.structs import replace
from support import fmus, tiny
from support.fmi import interface
from support.scenario import plans, refusal, vehicle, wire
from support.tiny import U, Y, var

from convoy.errors import Refused
from convoy.fmi.probe.describe import unpack
from convoy.fmi.run.group import ModelError
from convoy.scenario.model.schedule import Schedule
from convoy.scenario.resolve.layout import grouping
from convoy.scenario.resolve.loop_lags import loop_lags
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.resolve.unresolve import pinned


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


def event(target, keys, **more):
    return vehicle(f'[[events]]\ninput = "{target}"\n{keys}', **more)


def loop(there="", back="", **more):
    wires = wire("pack.voltage", "inverter.dc_voltage", there) + wire(
        "inverter.current", "pack.current", back
    )
    return vehicle(wires, **more)


@pytest.mark.parametrize(
    ("text", "said"),
    [
        (vehicle(pack="step = 0.25"), "units.pack: step: 0.25 s is not a whole number of steps"),
        (vehicle(pack="step = 0.3"), "units.pack: step: 0.3 s does not divide stop = 1"),
        (wired("average = true"), "inverter takes every step"),
        (loop("", "average = true\nperiod = 0.2", pack="step = 0.5"), "both average = true and a period"),
        (loop("delay = 0", "delay_steps = 0"), "has only delays of 0"),
        (vehicle(wire("pack.voltage", "pack.current", "delay = 0")), "through pack has only delays of 0"),
        (
            vehicle("step = 0.5\n" + wire("pack.count", "inverter.count", "factor = 1\naverage = true")),
            "can be averaged",
        ),
        (vehicle(wire("pack.count", "inverter.demand")), "holds all its values exactly"),
        (event("pak.current", "at = 0\nset = 1"), 'did you mean "pack"'),
        (event("pack.voltage", "at = 0\nset = 1"), "is an output of pack"),
        (event("pack.current", "at = 0"), "either set or add"),
        (event("pack.current", "at = 0.05\nset = 1"), "event 1: at: 0.05 s is not a whole number"),
        (event("pack.current", "at = 1\nset = 1"), "holds for no step"),
        (event("pack.current", "at = 0.1\nuntil = 0.5\nset = 1", pack="step = 0.5"), "holds for no step"),
        (event("pack.current", "at = 0\nset = 1"), "no start value"),
        (event("pack.current", "at = 0\nset = nan", pack="parameters.current = 0"), "must be a finite"),
        (event("pack.current", "at = 0\nset = 2020-01-01"), "must be a number"),
        (vehicle('parameters.gear = 1\n[[events]]\ninput = "inverter.gear"\nat = 0\nadd = 1'), "use set"),
        (
            vehicle('parameters.gear = 1\n[[events]]\ninput = "inverter.gear"\nat = 0\nset = 200'),
            "not fit Int8",
        ),
    ],
)
def test_what_has_no_meaning_is_refused(tmp_path, text, said):
    assert said in refusal(tmp_path, text)


def test_a_table_that_is_read_in_the_same_step_must_reach_the_stop(tmp_path):
    (tmp_path / "load.csv").write_text("time [s],i\n0,0\n0.9,1\n")
    text = vehicle('[tables.load]\nfile = "load.csv"\n' + wire("load.i", "pack.current"))
    assert plans(tmp_path, text) and "ends at 0.9 s" in refusal(tmp_path, text + "delay = 0")


@pytest.mark.parametrize(
    ("text", "lag_s"),
    [
        (loop(), 0.2),
        (loop("delay = 0"), 0.1),
        (loop("delay = 0.3", "period = 0.5"), 0.5),
        (loop(pack="step = 0.5"), 1.0),
        (loop("delay = 0", "average = true", pack="step = 0.5"), 0.7),
        (vehicle("step = 0.5\n", pack="step = 0.5") + loop("average = true").removeprefix(vehicle()), 1.4),
    ],
)
def test_a_loops_lag_is_the_time_that_a_change_takes_around_it(tmp_path, text, lag_s):
    assert loop_lags(plans(tmp_path, text) + plans(tmp_path, wired(""))) == [(("pack", "inverter"), lag_s)]


def test_a_slow_cycle_is_shown_beside_a_quick_one_through_the_same_units(tmp_path):  # bug 861
    text = loop() + wire("pack.T", "inverter.coolant", "delay = 0.5\nfactor = 1")
    assert [each.lag_s for each in loop_lags(plans(tmp_path, text))] == [0.6, 0.2]
    text = vehicle(wire("pack.T", "pack.current", "delay = 0.5\nfactor = 1"))
    assert loop_lags(plans(tmp_path, text)) == [(("pack",), 0.5)]


def test_a_consumer_may_go_exactly_as_far_as_the_rows_that_it_has():
    random = Random(1)
    for _ in range(3000):
        average = random.random() < 0.3
        sample, *strides = random.choices([1, 2, 3, 10], k=3)
        schedule = Schedule(random.choice([0, 1, 2, 7]), 1 if average else sample, *strides, average)
        step = schedule.last_fed_step(row := random.randrange(60))
        assert schedule.rows(step)[-1] <= row < schedule.rows(step + 1)[-1]
        assert step - schedule.rows(step)[0] < schedule.history_steps


def test_groups_and_their_units_come_after_those_that_they_read_in_the_same_step():
    random = Random(1)
    for _ in range(300):
        order = random.sample(range(9), 9)
        same_step = {
            unit: random.sample(order[:at], min(at, random.randrange(3))) for at, unit in enumerate(order)
        }
        producers = [[*same_step[unit], random.randrange(9)] for unit in range(9)]
        groups = grouping.groups(producers, random.choices("abc", k=9), [0] * 9, same_step=same_step)
        turns = [unit for _, group in groups for unit in group]
        assert sorted(turns) == sorted(order)
        assert all(turns.index(each) < turns.index(unit) for unit in order for each in same_step[unit])


def test_only_a_group_that_would_wait_for_itself_is_split():
    ring = [[3], [0], [1], [2]]
    for same_step, expected in ({1: [0]}, [[0, 2], [1, 3]]), ({1: [0], 2: [1]}, [[0], [1, 3], [2]]):
        assert [each for _, each in grouping.groups(ring, "abab", [0] * 4, same_step=same_step)] == expected


def test_a_slow_unit_takes_its_own_steps_on_a_mean_that_events_change(tmp_path):
    (lab := tiny.Lab(tmp_path)).model("count", [var("y", 2, "output", "Int32")], step="V[2] += 1")
    lab.model(
        "echo", [U, Y, var("t", 3, "output"), var("h", 4, "output")], step="V[2] = V[1], V[3] = t, V[4] = h"
    )
    more = wire("a.y", "b.u", "delay = 0\naverage = true") + '[[events]]\ninput = "b.u"\nat = 0.4\nadd = 100'
    found = lab.run({"b": "echo\nstep = 0.3", "a": "count"}, stop=0.9, more=more)
    assert found["b.y"] == [0, 0, 0, 2, 2, 2, 5, 5, 5, 108]
    assert (found["b.t"][-1], found["b.h"][-1]) == (6 * 0.1, 3 * 0.1)


def test_events_reach_the_elements_of_an_array_whether_they_are_fed_or_not(tmp_path):
    three = '<Dimension start="3"/>'
    variables = [var("u", 1, "input", inside=three, start="1 2 3"), var("y", 4, "output", inside=three)]
    (lab := tiny.Lab(tmp_path)).model("echo", variables, step="memcpy(V + 4, V + 1, 24)")
    events = "".join(f'[[events]]\ninput = "{each}"\nat = 0.5\nadd = 10\n' for each in ("a.u[2]", "b.u[3]"))
    found = lab.run({"a": "echo", "b": "echo"}, [("a.y", "b.u")], more=events, checked=False)["b.y"]
    assert found[5:8] == [[1, 2, 3], [1, 2, 13], [1, 12, 13]]


def test_an_event_sets_a_text_that_fits(tmp_path):
    lab = tiny.Lab(tmp_path)
    lab.models["echo"] = echo = unpack(fmus.build("echo", tmp_path, 3, "echo"), tmp_path / "echo")
    given, shown = (next(v.name for v in each if v.type == "String") for each in (echo.inputs, echo.outputs))
    more = f'[[events]]\ninput = "a.{given}"\nat = 0.1\nuntil = 0.2\nset = '
    found = lab.run({"a": "echo"}, more=f'{more}"limp home slowly"', checked=False)[f"a.{shown}"]
    assert found[1] == found[3] != found[2] == b"limp home slowly"
    with pytest.raises(Refused, match="longer than the 256 bytes"):
        lab.plan({"a": "echo"}, more=f'{more}"{"x" * 257}"')


def test_a_group_that_uses_none_of_this_keeps_the_encoding_that_names_its_snapshots(tmp_path):
    (plan,) = plans(tmp_path, wired("delay = 0.2"))
    (unit,) = msgspec.to_builtins(plan.groups[1].spec)["units"]
    assert list(unit) == ["name", "model", "sha256", "platform", "parameters", "feeds", "outputs", "start_s"]
    assert list(unit["feeds"]) == [{"variable": "dc_voltage", "cell": 0}]


def test_a_periodic_clock_ticks_before_the_steps_that_start_at_its_times(tmp_path):
    times = {"intervalVariability": "constant", "intervalDecimal": 0.4, "shiftDecimal": 0.2}
    variables = [Y, var("tick", 5, "input", "Clock", start=None, **times)]
    (lab := tiny.Lab(tmp_path)).model("task", variables, flags='hasEventMode="true"', step="V[2] = V[5]")
    assert lab.run({"a": "task"})["a.y"] == [0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2]
    with pytest.raises(Refused, match=r"between steps of 0\.5 s; use a step that divides 0\.2 s"):
        lab.plan({"a": "task\nstep = 0.5"})


def test_a_model_that_declares_one_fixed_step_gets_no_other_unless_the_unit_says_so(tmp_path):
    (lab := tiny.Lab(tmp_path)).model("fixed", [Y], 2, definitions='<DefaultExperiment stepSize="0.2"/>')
    for step, advice in (0.1, "step = 0.2, or add any_step"), (1, "the scenario a step that divides it"):
        with pytest.raises(Refused, match=advice):
            lab.plan({"a": "fixed"}, step=step)
    plan = lab.plan({"a": "fixed\nstep = 0.2", "b": "fixed\nany_step = true"})
    earlier = replace(plan, stated=replace(plan.stated, any_step=()))  # as 0.5.0 stored such a run
    for again in pinned(plan, current_models=True), pinned(earlier):
        assert resolve(again, [interface(lab.models["fixed"], "s")]).groups == plan.groups


def test_a_slow_unit_is_told_the_stop_time_only_if_it_says_that_it_needs_it(tmp_path):
    (lab := tiny.Lab(tmp_path)).model("m", [Y], step="if (!m->has_stop) return ERROR; V[2] = 1")
    assert lab.run({"a": "m\nstep = 0.2\nneeds_stop = true"})["a.y"][-1] == 1
    with pytest.raises(ModelError):
        lab.run({"a": "m\nstep = 0.2"})
