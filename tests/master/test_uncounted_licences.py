"""Licences that a model draws though its policy has no `seats`."""

from functools import partial

import pytest
from master.test_early_copies import err_once
from master.test_repeats import LONG, seconds, world_of
from msgspec.structs import replace
from support import toys
from support.stepping import Host

from convoy.scenario.model.definition import Unit


@pytest.fixture(autouse=True)
def with_a_licence_server(monkeypatch):
    monkeypatch.setattr(Host, "reaches_out", True)


@pytest.mark.parametrize("exact_state", [False, True])
def test_no_second_copy_holds_the_licence_that_another_run_needs(exact_state):  # bugs 242 and 2427
    world = world_of(exact_state=exact_state)

    def make_group(usual, spec):
        def draw_licence(what, step):
            copies = [t for host in seconds(world) for t in host.agent.copies.values() if t.is_second]
            if step == 4 and any(each.place.spec.units[0].name == "u1" for each in copies):
                group.toys[0].parameters = {**group.toys[0].parameters, "error_at": 5}
            return False

        group = toys.ToyGroup(spec, {}, draw_licence) if spec.units[0].name == "other" else usual(spec)
        return group

    for host in world.hosts.values():
        host.make_group = partial(make_group, host.make_group)
    first = world.submit(LONG, scouts=False)
    world.until(lambda: first.status().computed_step > 700)
    other = replace(toys.ring(["birch"], 10), units={"other": Unit("birch/toy")}, connections=())
    log = world.submit(other, scouts=False)
    world.finish()
    assert log.status().error is None


def test_a_real_error_is_told_at_once_and_costs_no_other_run_its_check(monkeypatch):
    """Its copies fail just as those of the last test do."""
    world = world_of(exact_state=True)
    takes = err_once(monkeypatch, 900, "u1")
    first = world.submit(LONG, scouts=False)
    world.until(lambda: first.status().computed_step > 700)
    units = {"other": Unit("birch/toy", parameters={"error_at": 5})}
    log = world.submit(replace(toys.ring(["birch"], 10), units=units, connections=()), scouts=False)
    world.until(lambda: log.status().error)
    assert not takes, "it waited for the other run"
    world.finish()
    assert first.status().error is None and len(takes) > 2


@pytest.mark.parametrize("exact_state", [False, True])
def test_a_takeover_of_a_failing_run_starts_no_second_instance(exact_state):  # bug 5060
    world = world_of(exact_state=exact_state)
    scenario = toys.ring(["ash", "birch"], 1500)
    scenario = replace(scenario, connections=[each for each in scenario.connections if each.target != "u0.a"])
    scenario.units["u1"].parameters["error_at"] = 1400
    log = world.submit(scenario, scouts=False)
    hosts = [host for host in world.hosts.values() if host.config.supplier == "ash"]
    for host in hosts:
        host.slice_s = 0.5

    def has_ended():
        assert sum(len(host.agent.copies) for host in hosts) <= 1
        return log.status().state == "failed"

    world.until(lambda: log.status().saved_step > 0)
    assert seconds(world, "ash")
    world.fail_over()
    world.until(has_ended)
    assert log.status().saved_step == 1399
