"""Groups leave busy and slow hosts, under several masters, and stay where a move would gain nothing."""

from collections import Counter
from functools import partial
from random import Random
from statistics import fmean

import pytest
from support.loaded import Loaded

from convoy.master.placement import moves
from convoy.master.placement.host import Host
from convoy.master.placement.hosts import Hosts
from convoy.wire.messages.hosting import Load, Offer

ENDLESS = 10**6


def loaded(runs=12, steps=ENDLESS, cost_s=0.002, **layout):
    """Hosts whose groups cost the same, and are no longer new."""
    world = Loaded(**layout)
    for _ in range(runs):
        world.loop(steps, cost_s)
    world.run(12)
    return world


def replay_s(logs, cost_s):
    """The CPU time of the longest of these runs' moves, which replay from step 0."""
    return cost_s * max(move.to_step for log in logs for move in log.status().moves)


def runs_on(world, host):
    return [log for log in world.logs if world.host_of(log) is host]


def copies_on(world, host):
    """The runs that have their working or second copy there."""
    runs = {name: run for masters in world.masters.by_name.values() for name, run in masters._runs.items()}
    return [
        log
        for log in world.logs
        if log.job.id in runs
        for slot in runs[log.job.id].roster.slots
        for copy in (slot.working, slot.second)
        if copy and copy.host.name == host.name
    ]


def fails(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def set_costs(world, logs, cost_s):
    world.costs_s.update({log.job.id: cost_s for log in logs})


@pytest.mark.parametrize(("seed", "masters"), [(0, 1), (1, 3), (2, 12)])
def test_a_first_placement_that_proves_wrong_is_mended(seed, masters, copies):
    world = Loaded(seed, masters, hosts=7)
    for _ in range(56):
        world.loop(ENDLESS, world.random.uniform(0.0001, 0.0005))
    world.run(0.5)
    set_costs(world, runs_on(world, world.ash[0]), 0.01)
    world.run(4)
    assert world.ash[0].agent.meter.lag_s > 0.025
    world.run(45)
    assert max(host.agent.meter.lag_s for host in world.ash) < 0.015
    world.check_rows()


@pytest.mark.parametrize("seed", range(3))
def test_nothing_moves_between_uneven_hosts_while_no_run_waits(seed):  # bug 2344
    world = Loaded(seed, masters=4, hosts=5)
    for _ in range(40):
        world.loop(ENDLESS, 0.0002)
    world.run(1)
    for _ in range(6):
        set_costs(world, world.logs, 0.0002)
        set_costs(world, runs_on(world, world.random.choice(world.ash)), 0.0015)
        assert world.spread(15) > 1.3
    assert world.moves() == 0


@pytest.mark.parametrize(("siblings", "least"), [(1, 1.9), (2, 2.5)])
def test_idle_siblings_multiply_the_pace_of_a_saturated_host(siblings, least):  # bug 4302
    world = loaded(runs=24, cost_s=0.005, hosts=1)
    alone = sum(world.paces(10).values())
    for _ in range(siblings):
        world.add_host()
    world.run(70)
    assert sum(world.paces(20).values()) > least * alone
    world.check_rows()


@fails("bug 4300: hosts are not levelled while no work waits, and lots do not pick the costliest")
@pytest.mark.parametrize(("seed", "masters"), [(0, 1), (1, 3), (2, 12)])
def test_a_first_placement_that_proves_wrong_is_mended_at_once_by_a_few_costly_groups(seed, masters, copies):
    world, random = Loaded(seed, masters), Random(seed)
    for _ in range(36):
        world.loop(ENDLESS, random.uniform(0.0001, 0.0005))
    world.run(0.5)
    costly = runs_on(world, world.ash[0])[:3]
    set_costs(world, costly, 0.008)
    world.run(5)
    assert world.spread(4) < 1.15
    assert world.moves() <= 6
    assert [sum(log in costly for log in copies_on(world, host)) for host in world.ash] == [copies] * 3
    world.check_rows()


def test_an_excess_that_passes_moves_nothing_and_one_that_lasts_does():
    world = loaded()
    before, logs = world.moves(), runs_on(world, world.ash[0])
    set_costs(world, logs, 0.015)
    world.run(2)
    set_costs(world, logs, 0.002)
    world.run(15)
    assert world.moves() == before
    set_costs(world, logs, 0.015)
    assert world.until(lambda: world.moves() > before) - replay_s(logs, 0.015) < 25


@fails("bug 4302: they are drawn by lot, so too many or too few move at first")
def test_groups_that_take_all_the_cpu_they_get_soon_have_equal_shares_of_the_cores(copies):
    world = Loaded(hosts=1)
    hungry = [world.reader(3000, 0.02, "elm") for _ in range(3)]
    world.run(12)
    world.add_host()
    world.add_host()
    taken_s = world.until(lambda: all(len(copies_on(world, host)) == copies for host in world.ash))
    assert taken_s - replay_s(hungry, 0.02) < 7


def test_many_masters_do_not_give_all_of_a_dead_hosts_groups_to_the_emptiest(copies):
    world = loaded(runs=32, cost_s=0.0002, masters=1, hosts=8)
    emptiest, (masters,) = world.add_host().name, world.masters.by_name.values()
    world.run(1)
    hosts, slow = masters.hosts.by_supplier["ash"], masters.hosts["ash-1"]
    slow.slow_until_s = float("inf")
    (group,) = (group for group in world.logs[0].job.plan.groups if group.supplier == "ash")

    def choices(orphan):
        return Counter(Hosts(seed).choose(group, hosts, Counter(), 0.0, orphan).name for seed in range(2000))

    assert choices(False) == {emptiest: 2000}
    assert 300 < choices(True)[emptiest] == max(choices(True).values()) < 800
    assert slow.name not in choices(True)


def test_a_host_that_joins_gets_its_share(copies):
    world = loaded(cost_s=0.008, hosts=2)
    joiner = world.add_host()
    world.until(lambda: len(copies_on(world, joiner)) >= 3 * copies, 30)
    world.run(10)
    assert len(copies_on(world, joiner)) <= 4 * copies
    world.check_rows()


@pytest.mark.parametrize(("steps", "moved"), [(50, False), (600, True)])
def test_a_run_that_is_about_to_end_is_not_moved(steps, moved):
    """With 50 steps it has under 10 s to go once a move is due, and a move is worth it from 10 s."""
    world = Loaded(hosts=1)
    for _ in range(8):
        world.loop(steps, 0.015)
    world.run(5)
    world.add_host()
    world.add_host()  # of two hosts, each must keep a copy of every run
    world.finish()
    assert bool(world.moves()) == moved


@pytest.mark.parametrize("seed", range(3))
def test_every_group_has_left_a_slow_host_by_a_deadline(seed):
    world = loaded(runs=30, cost_s=0.0005, seed=seed)
    host = world.ash[0]
    host.slow("stopped")
    assert world.until(lambda: not host.agent.copies) < 14
    world.run(5)
    assert not host.agent.copies and not any(log.status().recoveries for log in world.logs)
    world.check_rows()


@fails("bug 4301: once no host has CPU to spare, it keeps what it has")
def test_a_weak_host_of_a_busy_supplier_loses_some_groups_and_not_all(copies):  # bug 1830
    world = Loaded(masters=1, round_trip_s=0.2, exact_state=False)
    world.most_replayed = 10
    for _ in range(24):
        world.loop(ENDLESS, world.random.uniform(0.01, 0.03))
    world.ash[0].cores.count = 0.5
    world.run(50)
    assert 0 < len(copies_on(world, world.ash[0])) < 6 * copies
    world.check_rows()


def test_groups_go_to_another_host_if_the_emptiest_cannot_run_them():
    world = loaded(cost_s=0.008, hosts=2)
    full, joiner = world.add_host(), world.add_host()
    full.seats = 0
    world.until(lambda: runs_on(world, joiner), 30)
    assert not full.agent.copies


# The parts


def host(name, busy_cores=0.5, lag_s=0.0, **load):
    known = Host(name, "ash", connected=True, offer=Offer([], 1.0, 0))
    known.load = Load(0.0, lag_s=lag_s, units=1, busy_cores=busy_cores, **load)
    return known


near = partial(pytest.approx, abs=0.015)


def leaving_share(*hosts, first_s=0):
    """Of the first."""
    for now_s in range(first_s, first_s + 10):
        moves.review(list(hosts), now_s)
        if hosts[0].rival_cores:
            copies = map(str, range(20_000))
            return fmean(bool(moves.destinations(copy, hosts[0], hosts, now_s)) for copy in copies)
    return 0


def test_a_host_that_lags_hands_over_what_the_others_can_spare():
    assert leaving_share(host("a", 1.0, 0.3), host("b", 0.0)) == near(0.5)
    assert leaving_share(host("a", 1.0, 0.3), host("b", 0.9)) == near(0.05)
    assert leaving_share(host("a", 1.0, 0.3), *(host(name, 0.0) for name in "bcd")) == near(0.75)
    assert leaving_share(*(host(name, 1.0, 0.3) for name in "abcde"), host("f", 0.0)) == near(0.1)
    assert leaving_share(host("a", 1.0, 0.3), host("b", 0.8, 0.2)) == 0
    assert leaving_share(host("a", 0.9), host("b", 0.0)) == 0


@pytest.mark.parametrize(
    ("load", "is_slow"), [({"busy_cores": 0.2}, True), ({"slowdown": 5.0}, True), ({}, False)]
)
def test_only_a_host_that_lags_and_gets_little_done_is_given_no_new_work(load, is_slow):
    suspect = host("a", **{"busy_cores": 1.0, "lag_s": 0.05} | load)
    assert (leaving_share(suspect, host("b"), host("c")) == 1) == is_slow == (suspect.slow_until_s > 10)


@pytest.mark.parametrize(("others_lag_s", "is_slow"), [(0.0, True), (0.03, True), (0.05, False)])
def test_a_slow_host_gets_work_again_once_the_others_wait_nearly_as_long_as_it_did(others_lag_s, is_slow):
    hosts = suspect, *others = host("a", 0.0, 0.1), host("b"), host("c")
    assert leaving_share(*hosts) == 1
    suspect.load.lag_s = 0.0  # as it has been emptied
    for each in others:
        each.load.lag_s = others_lag_s
    moves.review(list(hosts), 20)
    assert (suspect.slow_until_s > 20) == is_slow


def test_a_host_that_lags_now_and_then_loses_nothing():
    hosts = [host("a"), host("b"), host("c")]
    for now_s in range(20):
        hosts[0].load.lag_s = 0.05 if now_s % 4 else 0.0
        moves.review(hosts, now_s)
        assert not moves.is_due(hosts[0], is_worth_it=True)


def test_a_weak_host_is_not_given_again_what_it_could_not_bear():  # bug 1830
    weak, other = host("a", 0.5, 0.3), host("b", 0.8)
    assert leaving_share(weak, other) == near(0.2)
    weak.load.busy_cores, weak.load.lag_s, other.load.busy_cores, other.load.lag_s = 0.4, 0.0, 1.0, 0.3
    assert leaving_share(other, weak, first_s=200) == near(0.05)


@pytest.mark.parametrize("steps_per_s", [8, 16, 100, 5000])
def test_a_successor_takes_over_within_3_s_of_its_run_or_sooner_from_a_draining_host(steps_per_s):
    host = Host("ash-1", "ash")
    assert 0.3 < moves.takeover_steps(host, False, steps_per_s) / steps_per_s < 3
    assert moves.takeover_steps(host, True, steps_per_s) > 64
