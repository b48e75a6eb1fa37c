"""Units' own steps, same-step connections, means and events, under real masters and hosts."""

import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import World

from convoy.master.exact.run import ExactRun, Failure
from convoy.scenario.model.definition import Unit, Wire
from convoy.scenario.model.rules import Check
from convoy.scenario.resolve.resolver import resolve

SUPPLIERS = ["ash", "birch", "cedar"]
MODELS = [toys.for_mixing(toys.interface(name)) for name in SUPPLIERS]


def world_of(seed=0):
    world = World(seed)
    for name in SUPPLIERS:
        world.supplier(name, round_trip_s=world.random.uniform(0.02, 0.08) if seed else 0.06)
    world.run(2)
    return world


def finish_under_faults(world):
    for _ in range(3):
        world.run(world.random.uniform(0.2, 2))
        if world.random.random() < 0.5:
            world.fail_over()
        else:
            (host := world.random.choice(list(world.hosts.values()))).kill()
            host.start()
    world.finish()


@pytest.mark.parametrize("seed", range(30))
def test_random_systems_give_the_rows_of_lockstep_and_stop_where_it_would(seed):
    world = world_of(seed)
    scenario = toys.mixed(world.random, toys.random_scenario(world.random, SUPPLIERS, 300))
    rows = toys.lockstep(scenario)
    if seed % 2:
        scenario = replace(scenario, stops={"on": Check(signal="u0.switch", max=0, start=150.0)})
        rows = rows[: next((k for k in range(150, 300) if rows[k]["u0.switch"]), 300) + 1]
    log = world.submit(scenario, MODELS)
    finish_under_faults(world)
    assert log.status().state == "finished" and log.rows() == rows
    assert not any("disagreed" in (loop.scouts_off or "") for loop in log.status().loops)


@pytest.mark.parametrize("seed", range(30))
def test_of_units_that_fail_in_one_step_the_first_to_step_is_named(seed):
    world = world_of(seed)
    scenario = toys.mixed(world.random, toys.random_scenario(world.random, SUPPLIERS, 120))
    failing = world.random.choices(list(scenario.units), k=2)
    for name in failing:
        scenario.units[name].parameters["error_at"] = 30
    log = world.submit(scenario, MODELS)
    finish_under_faults(world)
    first = next(u.name for group in log.job.plan.groups for u in group.spec.units if u.name in failing)
    assert f'"{first}"' in log.status().error and "at step 30." in log.status().error
    assert log.rows() == toys.lockstep(scenario)[:30]


@pytest.mark.parametrize("delay_steps", [0, 1])
def test_a_block_that_can_never_be_checked_is_redone_if_a_later_stage_needs_its_first_row(delay_steps):
    ring = toys.ring(SUPPLIERS[:2], 10)
    units = ring.units | {"reader": Unit("cedar/toy"), "failing": Unit("cedar/toy")}
    wires = (*ring.connections, Wire("u0.x", "reader.a", delay_steps))
    exact = ExactRun(resolve(replace(ring, units=units, connections=wires), MODELS), None, -1, -1)
    for marks in exact.groups:
        exact.take_first_row(marks, bytes(16))
    exact.note_saved(0)
    exact.take(exact.groups[0], 5, bytes(5 * 16), 0)  # as an earlier master fed it
    exact.fail(Failure(1, 3, "it failed"))
    assert exact.overshoots(exact.stages[0]) == (delay_steps == 0)


def steps_a_trip(scenario, scouts):
    world = world_of()
    log = world.submit(scenario, scouts=scouts)
    world.finish()
    assert log.rows() == toys.lockstep(scenario)
    status = log.status()
    return status.steps / (status.ended_at - status.started_at) * 0.06


def test_a_loop_of_slow_units_takes_one_of_their_steps_each_round_trip():
    ring = toys.ring(SUPPLIERS, 3000)
    units = {name: replace(unit, step_s=10.0) for name, unit in ring.units.items()}
    assert steps_a_trip(replace(ring, units=units), scouts=False) > 9


def test_scouts_speed_up_a_loop_whose_units_step_in_turn():
    ring = toys.ring(SUPPLIERS, 1500)
    *first, last = ring.connections
    in_turn = replace(ring, connections=(*(replace(wire, delay_steps=0) for wire in first), last))
    assert steps_a_trip(in_turn, scouts=True) > 5
