"""Dataflow and scouts give the rows of lockstep, at the pace that the coupling allows."""

import pytest
from support import toys
from support.stepping import World

SUPPLIERS = ["ash", "birch", "cedar", "douglas"]


def world_of(seed=0, **settings):
    world = World(seed)
    for name in SUPPLIERS:
        world.supplier(name, **settings)
    world.run(2)
    return world


def pace(log):
    status = log.status()
    return status.steps / (status.ended_at - status.started_at)


@pytest.mark.parametrize("seed", range(60))
def test_random_graphs_give_the_rows_of_lockstep(seed):
    world = World(seed)
    random = world.random
    for name in SUPPLIERS:
        world.supplier(name, round_trip_s=random.uniform(0.02, 0.08), scouts=random.random() < 0.85)
    scenario = toys.random_scenario(random, SUPPLIERS, random.choice([1, 30, 600]))
    log = world.submit(scenario)
    world.finish()
    assert log.status().state == "finished"
    assert log.rows() == toys.lockstep(scenario)
    assert not any("disagreed" in (loop.scouts_off or "") for loop in log.status().loops)


@pytest.mark.parametrize("delay_steps", [1, 10])
def test_a_loop_without_scouts_takes_its_delay_in_steps_each_round_trip(delay_steps):
    world = world_of()
    log = world.submit(toys.ring(SUPPLIERS, 200 * delay_steps, delay_steps), scouts=False)
    world.until(lambda: log.status().computed_step == 200 * delay_steps)
    assert 200 / (world.now_s + 1e9 - log.status().started_at) * 0.06 > 0.97
    assert world.finish() < 1.5, "its second computation trails by a second"
    assert world.traffic["Guess"] == 0


def test_scouts_prove_many_steps_a_round_trip():
    world = world_of()
    scenario = toys.ring(SUPPLIERS, 3000)
    log = world.submit(scenario)
    world.finish()
    assert log.rows() == toys.lockstep(scenario)
    assert pace(log) * 0.06 > 10
    assert log.status().loops[0].scouts_off is None


@pytest.mark.parametrize("scouts", [True, False])
def test_a_loop_keeps_its_figures_while_the_run_is_computed_again(scouts):
    """With no seat to spare, the working copies are gone by then."""
    world = world_of(seats=1)
    log = world.submit(toys.ring(SUPPLIERS, 300), scouts=scouts)
    world.finish()
    (loop,) = log.status().loops
    assert loop.round_trips_s == pytest.approx(dict.fromkeys(SUPPLIERS, 0.06), rel=0.1)
    assert loop.steps_per_round_trip > 0.5


def test_scouts_that_gain_nothing_are_switched_off():
    paces = []
    for scouts in (True, False):
        world = world_of()
        log = world.submit(toys.ring(SUPPLIERS, 1500, memory=1), scouts=scouts)
        world.finish()
        paces.append(pace(log))
        assert log.status().loops[0].scouts_off
    assert paces[0] > 0.95 * paces[1]


def test_one_supplier_without_scouts_is_named():
    world = world_of()
    world.supplier("elm", scouts=False)
    log = world.submit(toys.ring([*SUPPLIERS, "elm"], 50))
    world.finish()
    assert log.status().loops[0].scouts_off == "not switched on by elm"
    assert world.traffic["Guess"] == 0


def test_a_scout_that_lies_costs_only_time():
    world = world_of()
    world.flaw = lambda what, step: what == "scout" and step == 500
    scenario = toys.ring(SUPPLIERS, 800)
    log = world.submit(scenario)
    world.finish()
    assert log.rows() == toys.lockstep(scenario)
    assert "disagreed" in log.status().loops[0].scouts_off


@pytest.mark.parametrize("scouts", [False, True])
@pytest.mark.parametrize(
    ("fault", "words"), [("error_at", "reported an error"), ("crash_at", "crashed"), ("hang_at", "hung")]
)
def test_a_failing_model_fails_its_run_alone_with_every_earlier_row_saved(fault, words, scouts):
    world = world_of()
    failing = world.submit(toys.ring(SUPPLIERS, 300, **{fault: 200}), scouts=scouts)
    other = world.submit(toys.ring(SUPPLIERS, 300), scouts=scouts)
    world.finish()
    status = failing.status()
    assert status.state == "failed"
    assert f'"u3" (douglas/toy) {words}' in status.error and "step 200" in status.error
    assert "secret" not in status.error
    assert failing.rows() == other.rows()[:200]
    assert other.status().state == "finished"


def test_runs_wait_for_seats_and_start_by_priority():
    world = world_of(hosts=1, seats=1)
    first = world.submit(toys.ring(SUPPLIERS, 100), scouts=False)
    world.run(1)
    backlog = [world.submit(toys.ring(SUPPLIERS[::order], 20)) for order in (1, -1, 1)]
    world.run(1)
    urgent = world.submit(toys.ring(SUPPLIERS, 20), priority=1)
    world.run(1)
    assert [log.status().state for log in (first, *backlog)] == ["running", "queued", "queued", "queued"]
    world.finish()
    order = [first, urgent, *backlog]
    assert sorted(world.logs, key=lambda log: log.status().started_at) == order


def test_cancelling_frees_every_place():
    world = world_of()
    log = world.submit(toys.ring(SUPPLIERS, 10**6), scouts=False)
    world.run(3)
    world.masters.cancel(log.job.id, world.now_s)
    world.run(1)
    assert log.status().state == "cancelled"
    assert log.status().saved_step == len(log.rows()) - 1
    assert not any(host.agent.copies for host in world.hosts.values())
