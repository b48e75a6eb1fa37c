"""Links that no run needs are nearly silent, and no run learns later of a failure for that."""

from collections import Counter

import pytest
from sim.system.story import Story
from support import toys
from support.front import SUPPLIERS, Cluster

from convoy.log import peers
from convoy.log.model import DIRECTORY
from convoy.master.placement.host import REST_S
from convoy.wire.messages import requests as rq


def at_rest(seed=0, **options):
    cluster = Cluster(seed, **options)
    cluster.run(30 + seed)
    assert all(host.rests for name in cluster.live() for host in hosts_of(cluster, name))
    return cluster


def hosts_of(cluster, broker):
    return cluster[broker].broker.cluster.masters.hosts


def silence(host, brokers=None):
    """Its links stay open."""
    carry = host._carry
    host._carry = lambda broker, *rest: None if broker in (brokers or host.links) else carry(broker, *rest)


def test_an_idle_link_carries_one_exchange_in_five_seconds_and_still_shows_a_drain_and_a_cut():
    cluster, counts = at_rest(), Counter()
    host, known = cluster.hosts["ash-1"], hosts_of(cluster, "b1")["ash-1"]
    carry = host._carry
    host._carry = lambda broker, *rest: (counts.update([broker]), carry(broker, *rest))
    for _ in range(100):
        cluster.run(0.5)
        assert known.quiet_s == 0 and known.steady
    assert all(18 <= count <= 22 for count in counts.values()) and len(counts) == 3
    host.agent.draining = True
    cluster.until(lambda: known.load.draining, 0.6)
    silence(host)
    cluster.until(lambda: not known.reachable, REST_S + 6)


@pytest.mark.parametrize("seed", range(5))
def test_a_silent_supplier_stalls_its_run_in_three_seconds_and_moves_no_master(seed):
    cluster = at_rest(seed, brokers=5, hosts=2)
    runs = cluster.submit([toys.ring(SUPPLIERS, 10_000)])
    cluster.run(30)
    (before,) = cluster.status(runs)
    assert sum(hosts_of(cluster, name)["ash-1"].rests for name in cluster.live()) == 2, "all but its replicas"
    for name in "ash-1", "ash-2":
        silence(cluster.hosts[name])
    cluster.run(3.3)
    assert cluster.status(runs)[0].waiting_for == ["ash"]
    cluster.run(8)
    assert cluster.status(runs)[0].master == before.master


def test_a_run_leaves_a_master_that_is_cut_off_from_a_supplier_for_a_broker_that_rested():
    cluster = at_rest(brokers=5)
    runs = cluster.submit([toys.ring(SUPPLIERS, 10_000)])
    cluster.run(30)
    resting = {name for name in cluster.live() if hosts_of(cluster, name)["ash-1"].rests}
    silence(cluster.hosts["ash-1"], set(cluster.live()) - resting)
    cluster.run(10)
    (status,) = cluster.status(runs)
    assert status.master in resting and status.state == "running"


def test_hosts_at_rest_do_not_vouch_for_a_broker_that_is_cut_off_from_all():
    cluster = at_rest()
    for name in "b2", "b3":
        cluster[name].kill()
    for host in cluster.hosts.values():
        silence(host)
    cluster.run(4)
    assert cluster["b1"].broker.startup_check.state == "absent"


def resting_peers(cluster, broker):
    return {name for name, peer in cluster[broker].logs._state.peers._peers.items() if peer.rests}


def test_brokers_rest_with_all_but_those_that_share_a_log_and_miss_those_as_soon_as_ever():
    cluster = Cluster(brokers=12)
    cluster.run(20)
    (run,) = cluster.submit([toys.ring(SUPPLIERS, 10_000)])
    cluster.run(8)
    master = cluster.status([run])[0].master
    members, directory = (set(cluster[master].logs.members(log)) for log in (run, DIRECTORY))
    idle = min(set(cluster.live()) - members - directory)
    assert resting_peers(cluster, idle) == set(cluster.live()) - {idle}
    assert not any(resting_peers(cluster, name) & each for each in (members, directory) for name in each)
    for name in master, idle:
        cluster[name].process.pause()
    cluster.until(lambda: all(master not in cluster[name].logs.alive() for name in members - {master}), 1.0)
    cluster.until(lambda: all(idle not in cluster[name].logs.alive() for name in members - {master}), 1.2)


def follower(cluster):
    """A broker that is no member of the directory."""
    return min(set(cluster.live()) - set(cluster["b1"].logs.members(DIRECTORY)))


@pytest.mark.parametrize("phase_s", [0, 0.25, 0.5, 0.75])
def test_a_broker_that_rests_misses_the_directorys_master_in_a_second_once_it_needs_it(phase_s):
    cluster = at_rest(brokers=12)
    cluster.run(phase_s)
    logs = cluster[name := follower(cluster)].logs
    cluster[master := logs.master(DIRECTORY)].process.pause()
    cluster.begin(rq.GetStatus([]), name)
    cluster.until(lambda: master not in logs.alive(), 1.0)


@pytest.mark.parametrize("phase_s", [0, 0.25, 0.5, 0.75])
def test_a_broker_that_rests_is_in_doubt_as_soon_as_any_when_it_is_cut_off(phase_s):
    cluster = at_rest(brokers=12)
    cluster.run(phase_s)
    cluster.network.cut([name := follower(cluster)], cluster.live())
    for host in cluster.hosts.values():
        silence(host, [name])
    cluster.run(4)
    assert cluster[name].broker.startup_check.state == "absent"


@pytest.mark.parametrize("seed", range(3))
def test_brokers_that_rest_survive_every_fault(seed, monkeypatch):
    monkeypatch.setattr(peers, "RESTS_FROM_PEERS", 0)
    Story(seed).run()
