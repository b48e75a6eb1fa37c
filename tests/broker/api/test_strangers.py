"""Hosts that a broker has not met yet, or will not meet again."""

import pytest
from support.front import OPERATOR, Cluster, ring

from convoy.master.placement import hosts
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.trust.identity import Identity


def newcomer_takes_over(fate, absence="killed"):
    """b2 has just come back when b1 dies. Gives the runs that it won, and that have a group on ash-1."""
    cluster = Cluster(hosts=6)
    runs = cluster.submit([ring(10_000)] * 36)
    cluster.run(2)
    if absence == "killed":
        cluster["b2"].kill()
    else:
        cluster.network.cut(["b2"], ["b1", "b3"])
        for host in cluster.hosts.values():
            host.blocked.add("b2")
            host.hang_up(["b2"])
    cluster.run(4 if absence == "killed" else 25)
    hit = {status.id for status in cluster.status(runs, "b1") if status.units["u0"].host == "ash-1"}
    for host in cluster.hosts.values():
        host.blocked.clear()
    fate(cluster.hosts["ash-1"])
    if absence == "killed":
        cluster["b2"].boot()
    else:
        cluster.network.heal()
    cluster.run(1.5)
    cluster["b1"].kill()
    cluster.run(1.5)
    won = sorted(hit & cluster["b2"].broker.held.led.keys())
    assert won
    return cluster, won


def rebuilt(cluster, runs):
    return [bool(status.recoveries) for status in cluster.status(runs, "b2")]


@pytest.mark.parametrize(("absence", "dials"), [("killed", True), ("cut off", True), ("killed", False)])
def test_a_returning_broker_gives_a_host_that_the_others_hear_its_time_to_dial(absence, dials):
    cluster, runs = newcomer_takes_over(lambda host: host.blocked.add("b2"), absence)
    cluster.run(5)
    if dials:
        cluster.hosts["ash-1"].blocked.clear()
    before = {status.id: status.saved_step for status in cluster.status(runs)}
    cluster.run(15)
    assert rebuilt(cluster, runs) == [not dials] * len(runs)
    assert all(status.saved_step > before[status.id] for status in cluster.status(runs))


def test_a_returning_broker_does_not_wait_for_a_host_that_nobody_hears():
    cluster, runs = newcomer_takes_over(lambda host: host.kill())
    cluster.run(2)
    assert all(rebuilt(cluster, runs))


def test_a_name_passes_to_another_supplier_once_its_host_is_revoked_and_has_no_groups():
    cluster, namesake = Cluster(), Identity("host", "birch", "ash-1")
    (run,) = cluster.submit([ring(10_000)])
    cluster.run(1)
    master = cluster[cluster.status([run])[0].master].broker
    cluster.hosts["ash-1"].kill()
    cluster.run(5)
    assert not any(machine.broker.admits(namesake) for machine in cluster.machines.values())
    cluster.demand(admin.Revoke("ash", "ash-1"), who=OPERATOR)
    cluster.run(1)
    assert all(m.broker.admits(namesake) == (m.broker is not master) for m in cluster.machines.values())
    cluster.demand(rq.Cancel(run))
    cluster.run(1)
    assert master.admits(namesake)


def test_a_host_that_has_long_been_gone_is_forgotten_and_may_still_return(monkeypatch):
    monkeypatch.setattr(hosts, "_FORGOTTEN_S", 5.0)
    cluster = Cluster()

    def listed():
        return "ash-1" in [host.name for host in cluster.demand(rq.GetHosts(), "b1", OPERATOR).hosts]

    cluster.hosts["ash-1"].kill()
    cluster.run(4)
    assert listed()
    cluster.run(3)
    assert not listed()
    cluster.hosts["ash-1"].start()
    cluster.run(1)
    assert [status.state for status in cluster.finish(cluster.submit([ring()]))] == ["finished"]
