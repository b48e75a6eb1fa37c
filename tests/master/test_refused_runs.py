"""New runs that a supplier refuses wait for five minutes, and hold up no others meanwhile."""

from functools import partial

import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import Host, World

from convoy.host.owner.config import Policy
from convoy.master.placement.refusals import PATIENCE_S, Refusals
from convoy.scenario.model.definition import Scenario, Unit
from convoy.scenario.resolve.resolver import resolve

REFUSED = "birch refused the run: not today."


def world_of(hosts=1):
    """Ash has one seat."""
    world = World()
    world.supplier("ash", hosts=1, defaults=Policy(seats=1))
    world.supplier("birch", hosts=hosts)
    world.run(4)
    return world


def using(*suppliers):
    return Scenario("toy", "toy.toml", 1.0, 10.0, {name: Unit(f"{name}/toy") for name in suppliers})


def refuse(world, does=True):
    """With no new offer, so that only asking shows the change."""
    host = world.hosts["birch-1"]
    host.refusal = (lambda *_, **__: "not today") if does else partial(Host.refusal, host)


def test_refused_runs_leave_another_suppliers_seat_to_sound_ones():  # bug 2942
    world = world_of()
    refuse(world)
    refused = [world.submit(using("ash", "birch")) for _ in range(80)]
    world.run(1)
    sound = world.submit(using("ash"))
    world.until(lambda: sound.status().state == "finished", limit_s=60)
    refuse(world, False)
    assert world.finish() < PATIENCE_S / 2
    assert {log.status().state for log in refused} == {"finished"}


def test_the_count_goes_on_while_a_refused_run_waits_for_a_seat():  # bug 2943
    world = world_of()
    world.supplier("cedar", hosts=1, round_trip_s=0.3)
    world.run(4)
    refuse(world)
    refused = world.submit(using("ash", "birch"))
    world.run(2)
    for _ in range(8):
        world.submit(toys.ring(["ash", "cedar"], 500), scouts=False)
    world.until(lambda: refused.status().error == REFUSED, limit_s=PATIENCE_S + 120)


def test_groups_that_have_a_model_in_common_share_its_count():  # bug 2943
    (group,) = resolve(using("ash"), [toys.interface("ash")]).groups

    def group_of(*models):
        units = tuple(replace(group.spec.units[0], model=model) for model in models)
        return replace(group, spec=replace(group.spec, units=units))

    refusals = Refusals()
    assert not any(refusals.is_final("batch", group_of("m", "v0"), at_s) for at_s in range(0, 300, 10))
    assert refusals.is_final("batch", group_of("m", "v1"), 300)
    assert not refusals.is_final("batch", group_of("other"), 300)


def test_a_dead_host_does_not_keep_a_closed_models_runs_waiting():  # bug 2943
    world = world_of(hosts=2)
    world.hosts["birch-2"].kill()
    host = world.hosts["birch-1"]
    host.interface = replace(host.interface, customers=())
    refuse(world)
    host.agent.offer()
    log = world.submit(using("birch"), [toys.interface("birch")])
    world.run(PATIENCE_S - 10)
    assert log.status().state == "stalled" and REFUSED in " ".join(log.status().notes)
    world.until(lambda: log.status().error == REFUSED, limit_s=60)


def test_one_hosts_own_refusal_fails_no_run_that_a_dead_host_would_take():
    world = world_of(hosts=2)
    world.hosts["birch-2"].kill()
    refuse(world)
    log = world.submit(using("birch"))
    world.run(2 * PATIENCE_S)
    world.hosts["birch-2"].start()
    world.finish()
    assert log.status().state == "finished"


def test_a_second_closing_is_counted_afresh():  # bug 3040
    world = world_of()
    for closed_s in PATIENCE_S - 20, 40:
        refuse(world)
        log = world.submit(using("birch"))
        world.run(closed_s)
        refuse(world, False)
        world.finish()
        assert log.status().error is None


def close_for(world, seconds, offers=True):
    for does, for_s in (True, seconds), (False, 15):
        refuse(world, does)
        if does or offers:
            world.hosts["birch-1"].agent.offer()
        world.run(for_s)


@pytest.mark.parametrize("offers", [True, False])
@pytest.mark.parametrize(("closed_s", "open_s"), [(5, PATIENCE_S), (PATIENCE_S - 20, 10)])
def test_a_closing_ends_for_a_run_that_then_waits_its_turn_on_the_host(closed_s, open_s, offers):  # bug 3220
    world = world_of()
    places = world.hosts["birch-1"].agent.places
    places.review = lambda *_: ()  # as on a full host
    log = world.submit(using("birch"))
    close_for(world, closed_s, offers)
    world.run(open_s)
    assert log.status().state == "queued" and REFUSED not in " ".join(log.status().notes)
    close_for(world, 5, offers)
    del places.review
    world.finish()
    assert log.status().state == "finished"


def test_a_closing_ends_for_a_run_that_then_waits_for_a_seat():  # bug 3220
    world = world_of()
    world.supplier("cedar", hosts=1, round_trip_s=0.3)
    world.run(4)
    refuse(world)
    log = world.submit(using("ash", "birch"))
    world.run(2)
    holder = world.submit(toys.ring(["ash", "cedar"], 2500), scouts=False)
    close_for(world, 5)
    world.run(PATIENCE_S)
    assert log.status().state == "queued" and REFUSED not in " ".join(log.status().notes)
    refuse(world)
    world.until(lambda: holder.status().state == "finished", limit_s=1000)
    close_for(world, 5)
    world.finish()
    assert log.status().state == "finished"


@pytest.mark.parametrize("is_closed", [True, False])
def test_a_run_under_way_that_hosts_refuse_blames_no_worker(is_closed):  # bug 5865
    world, scenario = world_of(hosts=2), toys.ring(["ash", "birch"], 200)
    log, hosts = world.submit(scenario, scouts=False), [world.hosts[f"birch-{n}"] for n in (1, 2)]
    world.until(lambda: log.status().computed_step > 20)
    for host in hosts:
        host.refusal, host.closes = lambda *_, **__: "no", lambda *_: ("toy",) * is_closed
        for worker in [each for each in host.workers if each.events]:
            worker.events.ended(-9)
    world.run(1)
    for _ in range(1200):
        world.run(0.05)
        assert "was lost" not in " ".join((status := log.status()).notes)
        assert not is_closed or (status.state == "stalled" and "birch has closed" in status.notes[0])
    for host in hosts:
        del host.refusal, host.closes
    world.finish()
    assert log.rows() == toys.lockstep(scenario)
