"""One cut link costs a broker's runs only time."""

import pytest
from support.front import Cluster, batch_of, ring

from convoy.log.model import DIRECTORY
from convoy.wire.formats.records import Kind
from convoy.wire.messages import requests as rq


def running(**settings):
    """A cluster, its runs, their batch, the directory's master and the other brokers."""
    cluster = Cluster(**settings)
    runs = cluster.submit([ring(100_000)] * 2 * len(cluster.machines))
    cluster.run(3)
    master = cluster["b1"].logs.master(DIRECTORY)
    return cluster, runs, runs[0].partition("-")[0], master, *sorted(cluster.machines.keys() - {master})


def spares_the_directory(cluster, master, lost):
    """Whether the directory's master keeps its majority without these brokers."""
    return len(set(cluster[master].logs.members(DIRECTORY)) & set(lost) - {master}) < 2


def steps(cluster, runs, at):
    return [status.saved_step for status in cluster.status(runs, at)]


@pytest.mark.parametrize("ways", ["both", "to it", "from it"])
def test_its_runs_are_paused_resumed_and_cancelled(ways):  # bug 3140
    cluster, runs, batch, master, stale, _ = running()
    assert cluster.masters()[stale]
    cluster.network.cut(*([[stale], [master]] if ways == "from it" else [[master], [stale]]), ways == "both")
    cluster.demand(rq.Pause(batch), master)
    cluster.run(10)
    paused = steps(cluster, runs, master)
    cluster.run(3)
    assert steps(cluster, runs, master) == paused and None not in paused
    cluster.demand(rq.Pause(batch, resumes=True), master)
    cluster.until(lambda: all(map(int.__gt__, steps(cluster, runs, master), paused)))
    cluster.demand(rq.Cancel(batch), master)
    assert {status.state for status in cluster.status(runs, master)} == {"cancelled"}


def test_it_leads_nothing_until_the_link_is_back():  # bugs 3141, 3142
    cluster, runs, _, master, stale, third = running()
    cluster.network.cut([master], [stale])
    early = cluster.submit([ring(20)] * 6, third)
    cluster.run(10)
    assert cluster[stale].broker.health == "cut off" and not cluster.masters()[stale]
    short = early + cluster.submit([ring(20)] * 6, third)
    cluster.until(lambda: {status.state for status in cluster.status(short, third)} == {"finished"})
    cluster.network.heal()
    cluster.until(lambda: cluster[stale].broker.health == "up" and cluster.masters()[stale])
    assert not any(status.recoveries for status in cluster.status(runs))


def test_it_does_not_resume_a_paused_run_before_it_has_noticed():
    cluster, _, batch, master, stale, third = running()
    run = next(iter(cluster[third].broker.held.led))
    cluster.network.cut([master], [stale])
    cluster.demand(rq.Pause(batch), third)
    cluster.until(lambda: run not in cluster[third].broker.held.led)
    paused = steps(cluster, [run], third)
    assert cluster[third].logs.hand_over(run, stale)
    cluster.until(lambda: run in cluster[stale].broker.held.epochs)
    while run in cluster[stale].broker.held.epochs:
        assert run not in cluster[stale].broker.held.led
        cluster.run(0.05)
    assert steps(cluster, [run], third) == paused


def test_a_run_that_nobody_can_take_waits_for_the_link():
    cluster, runs, _, master, *others = running(brokers=5)
    run, members = next(
        (run, members)
        for name in others
        for run in cluster[name].broker.held.led
        if master in (members := cluster[name].logs.members(run))
        and spares_the_directory(cluster, master, members)
    )
    cluster.network.cut([master], members)
    cluster.run(12)
    assert not any(run in each.broker.held.led for each in cluster.machines.values())
    cluster.network.heal()
    cluster.until(lambda: {status.state for status in cluster.status(runs)} == {"running"})


@pytest.mark.parametrize("dead", [1, 3])
def test_brokers_whose_master_is_dead_are_not_cut_off(dead):
    cluster, _, _, master, *others = running(brokers=5)
    for name in [master, *others][:dead]:
        cluster[name].kill()
    for _ in range(40):
        cluster.run(0.25)
        assert all(cluster[name].broker.state == "up" for name in others[dead - 1 :])
        assert dead > 1 or not any(cluster[name].broker.held.stands_back for name in others)


def test_a_master_that_misses_the_only_willing_host_hands_its_runs_over():  # bug 3143
    cluster = Cluster(hosts=6)
    for number in range(2, 7):
        cluster.hosts[f"ash-{number}"].agent.draining = True
    cluster.hosts["ash-1"].blocked.add("b2")
    cluster.hosts["ash-1"].hang_up(["b2"])
    cluster.run(3)
    runs = cluster.submit([ring(20)] * 6)
    cluster.until(lambda: cluster.masters()["b2"])
    cluster.until(lambda: {status.state for status in cluster.status(runs)} == {"finished"}, 30)


def test_an_island_with_a_runs_majority_does_not_step_past_a_pause():  # bug 3443
    cluster, runs, batch, master, *others = running(brokers=5)
    leader, run, island = next(
        (name, run, [name, member])
        for name in others
        for run in cluster[name].broker.held.led
        for member in cluster[name].logs.members(run)
        if member not in (name, master) and spares_the_directory(cluster, master, [name, member])
    )
    cluster.network.cut(island, cluster.machines.keys() - island)
    cluster.demand(rq.Pause(batch), master)
    cluster.run(15)
    saved = cluster[leader].logs.last_mark(run, Kind.ROWS)
    cluster.run(3)
    assert cluster[leader].logs.last_mark(run, Kind.ROWS) == saved
    cluster.network.heal()
    cluster.demand(rq.Pause(batch, resumes=True), master)
    cluster.until(lambda: {status.state for status in cluster.status(runs)} == {"running"})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5761: it cannot tell this from an island")
def test_a_run_with_a_majority_goes_on_while_most_of_the_directorys_members_are_dead():
    cluster, *_ = running(brokers=5)
    members = cluster["b1"].logs.members(DIRECTORY)
    others = cluster.machines.keys() - members
    leader, run = next((name, run) for name in sorted(others) for run in cluster[name].broker.held.led)
    for name in [each for each in members if each not in cluster[leader].logs.members(run)][:1]:
        cluster[name].kill()
    cluster[next(name for name in members if cluster[name].process.alive)].kill()
    cluster.run(8)
    if cluster[leader].logs.waiting_for(run):
        pytest.fail("the run has lost its own majority")
    cluster.run(7)
    saved = cluster[leader].logs.last_mark(run, Kind.ROWS)
    cluster.run(5)
    assert cluster[leader].logs.last_mark(run, Kind.ROWS) > saved


UNAWARE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 3533: it has yet to miss the master"
)


@pytest.mark.parametrize("cut_s", [3, pytest.param(0, marks=UNAWARE)])
def test_an_island_starts_no_run_of_a_paused_batch(cut_s):  # bug 3533
    cluster = Cluster(brokers=5)
    host = next(iter(cluster.hosts.values()))
    host.agent.draining = True
    cluster.run(1)
    runs = cluster.submit([ring(100_000)] * 10)
    cluster.run(3)
    master = cluster["b1"].logs.master(DIRECTORY)
    others = sorted(cluster.machines.keys() - cluster[master].logs.members(DIRECTORY))
    leader, run = next((name, run) for name in others for run in cluster[name].broker.held.led)
    island = [leader, min({*cluster[leader].logs.members(run)} - {leader, master})]
    cluster.network.cut(island, cluster.machines.keys() - island)
    cluster.run(cut_s)
    cluster.demand(rq.Pause(batch_of(runs)), master)
    host.agent.draining = False
    cluster.run(15)
    assert cluster[leader].logs.last_mark(run, Kind.ROWS) == -1
    cluster.network.heal()
    cluster.demand(rq.Pause(batch_of(runs), resumes=True), master)
    cluster.until(lambda: {status.state for status in cluster.status(runs)} == {"running"})
