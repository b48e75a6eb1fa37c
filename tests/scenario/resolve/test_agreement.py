"""Up to which step two plans agree."""

from array import array
from random import Random

import pytest
from msgspec import defstruct, structs
from msgspec.structs import replace
from support import toys

from convoy.scenario.model.definition import Event, Series, Wire
from convoy.scenario.model.plan import Plan
from convoy.scenario.resolve.agreement import agreement
from convoy.scenario.resolve.resolver import resolve, resolve_all

SUPPLIERS = ["ash", "birch"]
MODELS = [toys.for_mixing(toys.interface(name)) for name in SUPPLIERS]
RING = toys.ring(SUPPLIERS, 100)


def between(old, new, models=MODELS, **options):
    before = resolve(old, MODELS)
    return agreement(before, resolve_all([new], models, like=before)[0], **options)


def with_unit(scenario=RING, **fields):
    return replace(scenario, units=scenario.units | {"u1": replace(scenario.units["u1"], **fields)})


def with_table(scenario, values, delay_steps=1):
    times = array("d", range(0, 10 * len(values), 10)).tobytes()
    table = Series(("v",), (None,), times, array("d", values).tobytes(), "hold", as_inputs=("v",))
    wires = [each for each in scenario.connections if each.target != "u0.b"]
    return replace(scenario, tables={"t": table}, connections=(*wires, Wire("t.v", "u0.b", delay_steps)))


@pytest.mark.parametrize(
    ("new", "words"),
    [
        (
            with_unit(parameters={"x0": 1000, "memory": 7}),
            "units.u1.parameters.memory is 7 here and 2000 there",
        ),
        (with_unit(parameters={"x0": 1000}), "only that run has units.u1.parameters.memory"),
        (with_unit(model="ash/toy"), 'units.u1.model is "ash/toy" here and "birch/toy" there'),
        (with_unit(step_s=2.0), "units.u1.step is 2 here and 1 there"),
        (with_unit(tolerance=0.1), "only this scenario has units.u1.tolerance"),
        (replace(RING, step_s=0.5), "step is 0.5 here and 1.0 there"),
        (toys.ring([*SUPPLIERS, "ash"], 100), "only one of them has the unit u2"),
        (toys.ring(SUPPLIERS, 100, delay_steps=2), 'connections."u1.a".delay_steps is 2 here and 1 there'),
        (with_table(RING, [1]), 'only this scenario has connections."u0.b"'),
    ],
)
def test_it_names_what_differs_from_the_start(new, words):
    assert between(RING, new) == (-1, words)


def test_other_builds_and_platforms_differ():
    assert 'version = "000000000000"' in between(RING, RING, [replace(m, sha256="1" * 64) for m in MODELS])[1]
    assert 'platform = "toy"' in between(RING, RING, [replace(m, platform="arm") for m in MODELS])[1]


def test_what_changes_no_row_is_no_difference():
    other = replace(RING, name="other", stop_s=200.0, keep=("u0.x",), date=5, labels={"a": "b"})
    assert between(RING, other, [replace(m, scouts=False, exact_state=False) for m in MODELS]) == (100, None)
    assert "has not saved u0.switch" in between(other, RING).difference


def test_other_costs_give_the_same_groups():
    wires = [Wire(f"{a}.x", f"{b}.{to}") for a, b, to in ["oga", "goa", "pgb", "gpa"]]
    units = {"o": RING.units["u0"], "p": RING.units["u0"], "g": RING.units["u1"]}
    star = replace(RING, units=units, connections=tuple(wires))
    old, costs_s = resolve(star, MODELS), {"ash/toy": 1.0}
    assert agreement(old, resolve_all([star], MODELS, costs_s)[0]).step == -1
    assert agreement(old, resolve_all([star], MODELS, costs_s, like=old)[0]).step == 100


def test_a_unit_that_is_told_the_stop_time_makes_other_lengths_differ():
    told = with_unit(needs_stop=True)
    assert between(told, told).step == 100
    assert "u1 is told the stop time" in between(told, replace(told, stop_s=101.0)).difference
    assert between(RING, replace(RING, stop_s=101.0), told_stop=["u0"]).step == -1


def test_a_field_that_it_does_not_know_is_a_difference():
    later = defstruct("Later", [("novelty", int, 0)], bases=(Plan,), frozen=True)
    fields = structs.asdict(resolve(RING, MODELS))
    assert agreement(later(**fields), later(**fields, novelty=1)) == (-1, "novelty is 1 here and 0 there")


def test_events_and_tables_agree_up_to_the_last_step_that_they_do_not_reach():
    def events(*spans):
        return replace(RING, events=tuple(Event("u0.a", at, until, 5) for at, until in spans))

    assert between(RING, events((40.0, None))) == (40, "the events of u0.a differ from 40 s on")
    assert between(events((10.0, 30.0)), events((10.0, 50.0), (70.0, None))).step == 30
    assert between(events((10.0, None)), replace(events((10.0, None)), stop_s=200.0)) == (100, None)
    assert between(with_table(RING, [1, 2, 3]), with_table(RING, [1, 2, 4])) == (20, "t.v differs at 20 s")
    assert between(with_table(RING, [1, 2, 3], 0), with_table(RING, [1, 2, 4], 0)).step == 19
    assert between(with_table(RING, [1, 2]), with_table(RING, [1, 2, 2])) == (100, None)
    assert between(with_table(RING, [1]), with_table(RING, [2])).step == -1


@pytest.mark.parametrize("seed", range(60))
def test_the_plain_loop_gives_the_same_rows_up_to_there(seed):
    random = Random(seed)
    base = toys.mixed(random, toys.random_scenario(random, SUPPLIERS, 60))
    delay_steps, values = random.choice([0, 1, 7]), [random.randrange(999) for _ in range(6)]

    def variant():
        event = Event(
            f"u0.{random.choice(toys.INPUTS)}", float(random.randrange(50)), set=random.randrange(99)
        )
        own = replace(base, events=(*base.events, *[event] * random.randrange(2)))
        return with_table(own, [*values[: random.randint(1, 6)], 5000], delay_steps)

    old, new = variant(), variant()
    step = between(old, new).step
    assert step >= 0 and toys.lockstep(old)[: step + 1] == toys.lockstep(new)[: step + 1]
