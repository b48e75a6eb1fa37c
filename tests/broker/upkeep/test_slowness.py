"""A broker for which hosts wait longer than for the others gives its runs up, and no other does."""

from collections import Counter

import pytest
from support import front
from support.front import OPERATOR, Cluster, ring

from convoy.log.model import DIRECTORY
from convoy.wire.messages import requests as rq


@pytest.fixture
def delays(monkeypatch):
    """By broker: a function that gives what it adds to each message from or to a host."""
    by_broker, carry, last_s = {}, front.Host._carry, Counter()

    def carry_late(host, broker, message, deliver):
        way, now_s = (host, broker, deliver.__name__), host.world.now_s
        last_s[way] = max(last_s[way] + 1e-9, now_s + by_broker.get(broker, float)())
        host.world.after(last_s[way] - now_s, carry, host, broker, message, deliver)

    monkeypatch.setattr(front.Host, "_carry", carry_late)
    return by_broker


def slow(cluster):
    return [each.name for each in cluster.demand(rq.GetBrokers(), who=OPERATOR).brokers if each.slow]


def masters(cluster, runs):
    return [each.master for each in cluster.status(runs)]


@pytest.mark.parametrize("sites", [(), "abc"])
def test_a_slow_broker_hands_over_its_runs_takes_no_new_ones_and_returns_once_it_is_sound(delays, sites):
    cluster = Cluster(sites=sites)
    runs = cluster.submit([ring(10_000)] * 6)
    cluster.run(5)
    assert "b1" in masters(cluster, runs) and not slow(cluster)
    delays["b1"] = lambda: 0.15
    cluster.run(12)
    runs += cluster.submit([ring(10_000)] * 3)
    assert slow(cluster) == ["b1"] and "b1" not in masters(cluster, runs)
    del delays["b1"]
    cluster.run(35)
    assert not slow(cluster) and "b1" in masters(cluster, runs)


@pytest.mark.parametrize("case", ["all are busy", "one pauses", "one site is further", "its own work"])
def test_no_broker_gives_way_if(delays, case):
    cluster = Cluster(sites="abc" * (case == "one site is further"))
    cluster.run(6)
    if case == "all are busy":
        for name, most_s in ("b1", 0.16), ("b2", 0.08), ("b3", 0.07):
            delays[name] = lambda most_s=most_s: cluster.random.uniform(0, most_s)
    elif case == "one pauses":
        delays["b1"] = lambda until_s=cluster.now_s + 2: max(until_s - cluster.now_s, 0)
    else:
        delays["b1"] = lambda: 0.04
    if case == "its own work":
        cluster["b1"].broker.slowness.cpu_s = lambda: 0.9 * cluster.now_s
    for _ in range(12):
        cluster.run(10)
        assert not slow(cluster)


@pytest.mark.parametrize(("further_s", "first", "in_all"), [(0.03, 8, 26), (0.0, 3, 16)])
def test_the_nearest_site_leads_new_loops_up_to_about_half_and_none_moves(delays, further_s, first, in_all):
    delays["b1"] = delays["b3"] = lambda: further_s
    cluster = Cluster(sites="abc")
    cluster.run(30)
    runs = cluster.submit([ring(10_000)] * 8)
    assert masters(cluster, runs).count("b2") == pytest.approx(first, abs=not further_s)
    cluster.run(1)
    runs += cluster.submit([ring(10_000)] * 40)
    before = masters(cluster, runs)
    assert before.count("b2") == pytest.approx(in_all, abs=2)
    cluster.run(10)
    assert masters(cluster, runs) == before


def seconds_to_submit(cluster, at):
    began_s = cluster.now_s
    cluster.submit([ring()] * 6, at)
    return cluster.now_s - began_s


@pytest.mark.parametrize("leads_directory", [True, False])
def test_one_slow_disk_costs_a_submission_nothing_and_is_forgiven(leads_directory):
    cluster = Cluster()
    cluster.submit([ring(10_000)] * 6)
    cluster.run(5)
    master = cluster["b1"].logs.master(DIRECTORY)
    sick, sound, _ = sorted(cluster.machines, key=lambda name: (name == master) != leads_directory)
    usual_s = max(seconds_to_submit(cluster, sound) for _ in range(3))
    cluster[sick].disk.sync_s = 1.0
    cluster.run(15)
    assert slow(cluster) == [sick]
    assert max(seconds_to_submit(cluster, sound) for _ in range(3)) < 2 * usual_s
    assert "slower" in cluster.ask(rq.GetTicket(has_choice=True), sick).text
    assert cluster.submit([ring()], sick)  # for a client that reaches no other
    cluster[sick].disk.sync_s = 0.004
    cluster.run(30)
    assert not slow(cluster)


@pytest.mark.parametrize("sick", [["b1", "b2"], ["b1", "b2", "b3"]])
def test_no_broker_gives_way_to_disks_that_are_as_slow(sick):
    cluster = Cluster()
    cluster.submit([ring(10_000)] * 3)
    cluster.run(5)
    for name in sick:
        cluster[name].disk.sync_s = 1.0
    for _ in range(30):
        cluster.run(1)
        assert not any(each.broker.slowness.is_slow for each in cluster.machines.values())
