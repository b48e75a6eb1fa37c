"""An owner's seats are counted over all its hosts."""

from collections import Counter
from functools import partial

import pytest
from msgspec.structs import replace
from sim.system import story
from support import toys
from support.stepping import Host, World

from convoy.host.config import Policy
from convoy.master.placement import seating
from convoy.master.placement.seating import _due
from convoy.scenario.definition import Scenario, Unit, Wire
from convoy.scenario.resolve import resolve
from convoy.wire.seating import Claim, Quota


def world_of(seed=0, hosts=5, **quota):
    """`world.most` has the most instances that ever ran at once on the live hosts of ash."""
    world = World(seed)
    world.most = 0

    class Counted(Host):
        def start_worker(self, events):
            live = [host for host in world.hosts.values() if host.agent and host.name.startswith("ash")]
            world.most = max(world.most, sum(host.agent.units for host in live) + 1)
            return super().start_worker(events)

    for name in (f"ash-{number}" for number in range(hosts)):
        round_trip_s = world.random.uniform(0.01, 0.2)
        world.hosts[name] = Counted(
            world, name, toys.interface("ash"), round_trip_s, defaults=Policy(**quota)
        )
    world.supplier("birch")
    world.run(4)
    return world


def scenario_of(units, wires=(), steps=10):
    wires = tuple(Wire(f"{source}.x", f"{target}.a") for source, target in wires)
    return Scenario("toy", "toy.toml", 1.0, float(steps), {name: Unit("ash/toy") for name in units}, wires)


def states(logs):
    return [log.status().state for log in logs]


@pytest.mark.parametrize("seed", range(3))
def test_four_seats_on_five_hosts_are_four(seed):
    world, scenario = world_of(seed, seats=4), toys.ring(["ash", "birch"], 100)
    logs = [world.submit(scenario, scouts=False) for _ in range(12)]
    world.run(4)
    assert Counter(states(logs)) == {"running": 4, "queued": 8}
    assert "waiting for seats" in logs[states(logs).index("queued")].status().notes[0]
    world.fail_over()
    world.finish()
    assert world.most == 4
    assert [log.rows() for log in logs] == [toys.lockstep(scenario)] * 12


def test_hosts_keep_the_limit_though_brokers_grant_every_claim(monkeypatch):
    """As brokers do for a moment, when two hosts' ledgers reach them in different orders."""
    monkeypatch.setattr(seating, "_due", lambda held, waiting: {c.copy for c, _ in waiting})
    world = world_of(seats=2)
    logs = [world.submit(toys.ring(["ash", "birch"], 30), scouts=False) for _ in range(5)]
    world.finish()
    assert (states(logs), world.most) == (["finished"] * 5, 2)


def test_a_run_that_needs_every_seat_is_not_starved_by_later_ones():
    world, small = world_of(seats=3), toys.ring(["ash", "birch"], 50)
    first = world.submit(small, scouts=False)
    world.run(1)
    large, later = world.submit(scenario_of("pqr")), world.submit(small)
    world.run(1)
    assert states([first, large, later]) == ["running", "queued", "queued"]
    world.finish()
    assert large.status().started_at < later.status().started_at


def test_a_run_that_was_accepted_under_a_higher_quota_holds_up_no_other():
    world = world_of(seats=2)
    logs = [world.submit(scenario_of("pqr")), world.submit(scenario_of("pq"))]
    world.run(10)
    assert states(logs) == ["queued", "finished"]


def test_a_dead_hosts_seat_goes_to_its_run_and_not_to_one_that_waits():
    world, scenario = world_of(seats=1), toys.ring(["ash", "birch"], 300)
    first, second = (world.submit(scenario, scouts=False) for _ in range(2))
    world.until(lambda: first.status().saved_step > 20)
    world.hosts[first.status().units["u0"].host].kill()
    world.until(lambda: first.status().recoveries, limit_s=7)
    assert states([first, second]) == ["running", "queued"]
    world.finish()
    assert (first.rows(), world.most) == (toys.lockstep(scenario), 1)


def test_seats_stay_taken_while_their_supplier_is_cut_off_and_its_hosts_return_one_by_one():
    world, scenario = world_of(hosts=2, seats=1), toys.ring(["ash", "birch"], 300)
    first, _ = (world.submit(scenario, scouts=False) for _ in range(2))
    world.until(lambda: first.status().saved_step > 20)
    hosts = [host for host in world.hosts.values() if host.name.startswith("ash")]
    for host in hosts:
        host.cut = True
        host.hang_up()
    world.run(30)
    for host in sorted(hosts, key=lambda host: host.agent.units):
        host.cut = False
        world.run(1.5)
    world.finish()
    assert (world.most, first.status().recoveries) == (1, [])


def test_a_customer_at_its_limit_holds_up_no_other():
    world, scenario = world_of(seats=3, instances=2), toys.ring(["ash", "birch"], 200)
    logs = []
    for customer in "aaabb":
        logs.append(log := world.submit(scenario, scouts=False))
        world.masters.lead(replace(log.job, customer=customer), 1, log, world.now_s)
        world.run(0.5)
    world.run(2)
    assert states(logs) == ["running", "running", "queued", "running", "queued"]


def test_a_claim_for_one_model_does_not_wait_for_anothers_seats():
    quotas = dict.fromkeys("xy", Quota(1, None))
    waiting = [(Claim(model, (0, rank, ""), "c", {model: 1}), quotas) for rank, model in enumerate("xy")]
    assert _due(Counter({("c", "x"): 1}), waiting) == {"y"}


def obstacle(world, scenario):
    return world.masters.hosts.never_fits(resolve(scenario, [toys.interface("ash")]))


def test_a_run_that_needs_more_seats_than_its_supplier_has_is_refused():
    world = world_of(seats=4)
    assert obstacle(world, scenario_of("pqrs")) is None
    assert "5 instances of ash/toy, but may have only 4" in obstacle(world, scenario_of("pqrst"))
    world.hosts["ash-1"].kill()
    assert "may have only 4" in obstacle(world, scenario_of("pqrst"))


def test_a_host_that_is_long_gone_does_not_keep_hopeless_runs_from_being_refused():
    world = World()
    world.supplier("ash", seats=1)
    world.run(1)
    world.hosts["ash-1"].kill()
    assert obstacle(world, scenario_of("pqr")) is None
    world.run(601)
    assert obstacle(world, scenario_of("pq")) is None
    assert "may have only 2" in obstacle(world, scenario_of("pqr"))


@pytest.mark.parametrize(
    ("seats", "loops", "fits"),
    [
        ([3, 3], [2, 2, 2], False),
        ([4, 2], [2, 2, 2], True),
        ([6, 4], [4, 3, 3], True),  # not with the largest on the first host
        ([3] * 20, [2] * 21, False),
        ([3] * 20, [2] * 20 + [1] * 20, True),
    ],
)
def test_a_run_is_refused_if_and_only_if_no_packing_holds_it(seats, loops, fits):
    world = World()
    for number, count in enumerate(seats):
        world.hosts[f"h{number}"] = Host(world, f"h{number}", toys.interface("ash"), 0.02, seats=count)
    world.run(1)
    rings = [[f"u{loop}_{index}" for index in range(size)] for loop, size in enumerate(loops)]
    wires = [(ring[index - 1], unit) for ring in rings for index, unit in enumerate(ring)]
    reason = obstacle(world, scenario_of([unit for ring in rings for unit in ring], wires))
    assert reason is None if fits else "must share a host" in reason


@pytest.mark.parametrize("seed", range(4))
def test_runs_with_few_seats_end_rightly_under_every_fault(seed, monkeypatch):
    monkeypatch.setattr(story, "Host", partial(story.Host, defaults=Policy(seats=story.MOST_UNITS)))
    story.Story(seed).run()
