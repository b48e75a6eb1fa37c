"""Where a run ends, and whom it blames, does not depend on the network or on the size of blocks."""

from functools import partial

import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import Worker, World

from convoy.fmi.run.group import ModelError
from convoy.scenario.model.rules import Check

SUPPLIERS = ["ash", "birch"]


@pytest.mark.parametrize("deed", ["error_at", "crash_at"])
@pytest.mark.parametrize("wires", [slice(2), slice(1), slice(1, 2), slice(0)], ids=str)
@pytest.mark.parametrize("scouts", [False, True])
def test_of_two_units_that_fail_in_one_step_the_same_is_blamed_whichever_is_nearer(deed, wires, scouts):
    scenario, errors = toys.ring(SUPPLIERS, 100), []
    scenario = replace(scenario, connections=scenario.connections[wires])
    scenario.units["u0"].parameters[deed] = scenario.units["u1"].parameters["error_at"] = 5
    for round_trips_s in (0.01, 0.6), (0.6, 0.01):
        world = World()
        for name, round_trip_s in zip(SUPPLIERS, round_trips_s, strict=True):
            world.supplier(name, round_trip_s=round_trip_s)
        log = world.submit(scenario, scouts=scouts)
        world.finish()
        assert log.rows() == toys.lockstep(scenario)[:5]
        errors.append(log.status().error)
    assert errors[0] == errors[1] and "at step 5." in errors[0]


def spoil_the_heap(monkeypatch, at_step):
    """The worker crashes at the end of the block that has this step, and that block's rows are lost."""

    def advance(group, *arguments, advance=toys.ToyGroup.advance):
        answer = advance(group, *arguments)
        if group.step >= at_step:
            raise toys.Crash(-1, group.step, False)
        return answer

    monkeypatch.setattr(toys.ToyGroup, "advance", advance)


@pytest.mark.parametrize("after_steps", [0, 1, 2, 37])
def test_a_crash_between_calls_counts_only_if_its_step_is_not_after_the_stop(monkeypatch, after_steps):
    scenario = replace(toys.ring(SUPPLIERS[:1], 400), connections=())
    rows = toys.lockstep(scenario)
    last = next(step for step in range(100, 400) if rows[step]["u0.switch"])
    spoil_the_heap(monkeypatch, last + after_steps)
    world = World()
    world.supplier("ash", exact_state=False)
    log = world.submit(replace(scenario, stops={"on": Check(signal="u0.switch", max=0, start=100)}))
    world.finish()
    if after_steps:
        assert (log.status().state, log.rows()) == ("finished", rows[: last + 1])
    else:
        assert log.status().error == f"One of u0 keeps crashing its worker, near step {last}."
        assert log.rows() == rows[:last]


@pytest.mark.parametrize("hosts", [1, 2])
@pytest.mark.parametrize("exact_state", [False, True])
def test_an_error_that_a_second_copy_does_not_repeat_fails_no_run(monkeypatch, hosts, exact_state):
    def advance(group, inputs, count, *rest, advance=toys.ToyGroup.advance):
        if group.step >= 100 and not errors:
            errors.append(ModelError(group.spec.units[0].name, group.step + 1, "error", "the disk is full"))
            group.failure = errors[0]
            return 0, b""
        return advance(group, inputs, count, *rest)

    world, scenario, errors = World(), toys.ring(SUPPLIERS, 200), []
    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    for name in SUPPLIERS:
        world.supplier(name, hosts, exact_state=exact_state, seats=1)
    log = world.submit(scenario, scouts=False)
    world.finish()
    assert errors and (log.status().state, log.rows()) == ("finished", toys.lockstep(scenario))


@pytest.mark.parametrize("deed", ["error_at", "crash_at", "hang_at", None])
def test_a_run_comes_to_its_end_on_the_only_host_though_that_drains(deed):
    """With no deed, its worker is killed."""
    world, scenario = World(), toys.ring(SUPPLIERS, 100, **({deed: 50} if deed else {}))
    for name in SUPPLIERS:
        world.supplier(name, hosts=1)
    log, host = world.submit(scenario, scouts=False), world.hosts["birch-1"]
    world.until(lambda: log.status().saved_step > 10)
    host.agent.draining = True
    world.run(1)
    if not deed:
        host.workers[-1].events.ended(-9)
    world.until(lambda: log.status().state in ("failed", "finished"), limit_s=40)
    assert log.rows() == toys.lockstep(scenario)[: 50 if deed else None]
    world.until(lambda: not host.agent.units, limit_s=2)


def test_a_host_is_never_empty_between_a_failed_copy_and_its_replay():
    """Or its drain would end there, and its owner would stop it."""
    world = World()
    world.supplier("ash", hosts=1)
    log = world.submit(toys.ring(["ash", "ash"], 100, error_at=50), scouts=False)
    agent = world.hosts["ash-1"].agent
    world.until(lambda: agent.units)
    while log.status().state != "failed":
        assert agent.units
        world.run(0.005)


def killed_six_times_in_one_step(monkeypatch):
    world, kills = World(), [None] * 6

    def step(toy, k, step=toys.Toy.step):
        if k == 50 and kills:
            kills.pop()
            raise toys.Crash(0, k, hangs=True)  # a long step
        step(toy, k)

    monkeypatch.setattr(toys.Toy, "step", step)
    world.supplier("ash", hosts=1, exact_state=False)
    log, host = world.submit(replace(toys.ring(["ash"], 100), connections=())), world.hosts["ash-1"]
    while log.status().state not in ("failed", "finished"):
        world.run(0.5)
        for worker in [each for each in host.workers if each.stuck and each.events]:
            worker.events.ended(-9)
    return log


def test_kills_from_outside_fail_no_run(monkeypatch):
    log = killed_six_times_in_one_step(monkeypatch)
    assert log.status().state == "finished", log.status().error


def test_kills_for_want_of_memory_do(monkeypatch, one_copy_at_a_time):
    monkeypatch.setattr(Worker, "may_have_lacked_memory", lambda _: True)
    assert "for want of memory, at step 50" in killed_six_times_in_one_step(monkeypatch).status().error


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 2283: an open model may have killed itself"
)
def test_kills_from_outside_fail_no_run_of_an_open_model(monkeypatch, one_copy_at_a_time):
    monkeypatch.setattr(toys, "ToyModel", partial(toys.ToyModel, own_process="it runs in Python"))
    assert killed_six_times_in_one_step(monkeypatch).status().state == "finished"
