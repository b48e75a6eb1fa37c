"""Brokers come and go while runs go on."""

import pytest
from support import toys
from support.front import OPERATOR, Cluster, ring

from convoy.log.model import DIRECTORY
from convoy.log.replication import Replication
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq


def listed(cluster, at=None):
    return [broker.name for broker in cluster.demand(rq.GetBrokers(), at).brokers]


def add(cluster, name):
    cluster.demand(admin.AddBroker(name, f"{name}:443", name), who=OPERATOR)
    cluster.start_machine(name)


def is_even(cluster, runs):
    masters = cluster.masters().values()
    return sum(masters) == len(runs) and max(masters) - min(masters) <= 1


def test_masters_spread_again_when_a_broker_returns_and_then_stay():
    cluster = Cluster()
    cluster["b2"].kill()
    runs = cluster.submit([ring(10_000)] * 9)
    cluster["b2"].boot()
    cluster.until(lambda: is_even(cluster, runs), 15)
    cluster.run(1)
    epochs = [dict(machine.broker.held.epochs) for machine in cluster.machines.values()]
    cluster.run(5)
    assert [machine.broker.held.epochs for machine in cluster.machines.values()] == epochs
    assert not any(status.recoveries for status in cluster.status(runs))


def test_an_added_broker_takes_its_share_of_the_runs_under_way():
    cluster = Cluster()
    runs = cluster.submit([ring(300)] * 8)
    add(cluster, "b4")
    cluster.until(lambda: is_even(cluster, runs), 15)
    cluster.finish(runs)
    for run in runs:
        assert sum(run in machine.runs() for machine in cluster.machines.values()) == 3
        assert cluster.rows(run) == toys.lockstep(ring(300))


@pytest.mark.parametrize("dead", [True, False])
def test_a_replaced_brokers_logs_move_while_runs_go_on(dead):
    cluster = Cluster()
    runs = cluster.submit([ring(2)] * 40 + [ring(300)] * 3)
    cluster.finish(runs[:40])
    if dead:
        cluster["b1"].kill()
    assert "add another first" in cluster.refusal(admin.RemoveBroker("b1"), who=OPERATOR)
    add(cluster, "b4")
    cluster.demand(admin.RemoveBroker("b1"), "b2", OPERATOR)
    cluster.until(lambda: "b1" not in cluster["b2"].broker.cluster.directory.brokers, 20)
    assert cluster["b4"].runs() == set(runs) and "b4" in cluster["b4"].logs.members(DIRECTORY)
    for name in ("b1", "b2"):
        cluster[name].kill()
    assert listed(cluster) == ["b2", "b3", "b4"]
    runs += cluster.submit([ring(2)])
    assert {status.state for status in cluster.finish(runs)} == {"finished"}
    assert cluster.rows(runs[42], "b4") == toys.lockstep(ring(300))
    assert "never used again" in cluster.refusal(admin.AddBroker("b1", "new:443", "new"), who=OPERATOR)


def test_a_leaving_broker_is_not_forgotten_while_a_change_of_members_may_need_its_vote(monkeypatch):
    cluster, next_step = Cluster(), Replication._next_step
    runs = cluster.submit([ring(300)])

    def stop_halfway(self, replica, lead, members, held):
        if replica.log == DIRECTORY or not members.before:
            next_step(self, replica, lead, members, held)

    monkeypatch.setattr(Replication, "_next_step", stop_halfway)
    add(cluster, "b4")
    cluster.demand(admin.RemoveBroker("b1"), "b2", OPERATOR)
    cluster.run(8)
    assert "b1" in listed(cluster, "b2")
    monkeypatch.undo()
    cluster.until(lambda: "b1" not in cluster["b2"].broker.cluster.directory.brokers, 20)
    cluster["b1"].kill()  # a real one turns clients away from now on
    assert {status.state for status in cluster.finish(runs)} == {"finished"}


def test_a_single_broker_grows_into_three_replicas():
    cluster = Cluster(brokers=1)
    reply = cluster.demand(cluster.submission([ring(2), ring(200)], scouts=False))
    assert "only 1 of the 3 machines" in reply.notes[0]
    add(cluster, "b2")
    add(cluster, "b3")
    cluster.run(5)
    cluster["b1"].kill()
    assert {status.state for status in cluster.finish([reply.batch])} == {"finished"}


def test_a_rolling_restart_never_leaves_a_run_without_a_master_for_long():
    cluster = Cluster()
    runs = cluster.submit([ring(200)] * 4)
    for machine in cluster.machines.values():
        cluster.run(1)
        stopped = machine.broker.stop()
        cluster.until(lambda stopped=stopped: stopped.done, 1)
        machine.kill()
        assert sum(cluster.masters().values()) == len(runs)
        machine.boot()
        cluster.until(lambda machine=machine: machine.broker.state == "up")
    assert not any(status.recoveries for status in cluster.finish(runs))
    assert cluster.rows(runs[0]) == toys.lockstep(ring(200))


def test_a_busy_broker_whose_beats_are_late_is_not_shown_down():
    cluster = Cluster()
    cluster.run(1)
    cluster["b1"].broker.tick = lambda *_: None
    cluster.run(5)
    assert cluster.demand(rq.GetBrokers(), "b2").brokers[0].state == "up"


def test_a_full_disk_stops_that_replica_only():
    cluster = Cluster()
    runs = cluster.submit([ring(60)] * 3)
    cluster["b1"].disk.full = True
    cluster.run(1)
    assert cluster.demand(rq.GetBrokers(), "b2").brokers[0].state == "disk failed"
    runs += cluster.submit([ring(2)], "b2")
    cluster.until(lambda: all(cluster["b2"].logs.ended(run) for run in runs))
    assert {status.state for status in cluster.status(runs[:3], "b2")} == {"finished"}
    assert cluster.ask(rq.GetStatus(runs[:3]), "b1") == rq.Failure("its disk takes no writes", refused=False)
    cluster["b1"].disk.full = False
    cluster.until(lambda: all(cluster["b1"].logs.ended(run) for run in runs))


@pytest.mark.parametrize("full", ["b1 b2", "b1 b2 b3"])
def test_runs_can_be_deleted_while_a_majority_of_the_disks_is_full(full):
    cluster = Cluster()
    old, new = cluster.submit([ring(2), ring(200)])
    cluster.finish([old])
    for name in full.split():
        cluster[name].disk.nearly_full = True
    cluster.run(2)
    records = [len(machine.disk.cache.records[new]) for machine in cluster.machines.values()]
    [status] = cluster.status([new])
    assert (status.state, status.waiting_for) == ("stalled", full.split())
    cluster.demand(rq.Delete(old), "b1")
    cluster.run(1)
    assert [len(machine.disk.cache.records[new]) for machine in cluster.machines.values()] == records
    for machine in cluster.machines.values():
        assert machine.runs() == {new}
        machine.disk.nearly_full = False
    cluster.finish([new])
    assert cluster.rows(new) == toys.lockstep(ring(200))


def test_a_run_that_full_disks_have_stalled_can_be_deleted_and_frees_its_hosts():
    cluster = Cluster()
    [run] = cluster.submit([ring(10_000)])
    cluster.run(2)
    for machine in cluster.machines.values():
        machine.disk.nearly_full = True
    cluster.run(2)
    cluster.demand(rq.Delete(run))
    cluster.until(lambda: not any(host.agent.copies for host in cluster.hosts.values()), 10)
    assert not any(machine.runs() for machine in cluster.machines.values())


def test_a_run_is_not_deleted_while_most_of_its_disks_fail_with_room_to_spare():
    cluster = Cluster(brokers=5)
    runs = cluster.submit([ring(1000)] * 10)
    cluster.run(2)
    failing = [cluster["b4"], cluster["b5"]]
    run = next(run for run in runs if all(run in machine.runs() for machine in failing))
    for machine in failing:
        machine.disk.full = True
        machine.disk_state = lambda: (1 << 40, True, False)
    cluster.run(3)
    assert "nothing was deleted" in cluster.ask(rq.Delete(run), "b1").text
    assert all(run in machine.runs() for machine in failing)


def test_a_run_that_goes_on_beside_one_full_disk_is_not_deleted_by_a_broker_that_cannot_hear_its_master():
    cluster = Cluster()
    runs = cluster.submit([ring(1000)] * 3)
    cluster.run(2)
    follower = cluster["b1"].logs.master("directory")  # b4 must hear that one, to get as far as the run
    master, full = sorted(set(cluster.live()) - {follower})
    cluster[full].disk.nearly_full = True
    cluster.run(2)
    add(cluster, "b4")
    cluster.run(2)
    run = next(each.id for each in cluster.status(runs) if each.master == master)
    cluster.network.cut(["b4"], [master])
    cluster.run(3)
    [before], [doubt] = cluster.status([run], follower), cluster.status([run], "b4")
    assert (before.state, doubt.saved_step, full in doubt.waiting_for) == ("running", None, True)
    failure = cluster.ask(rq.Delete(run), "b4")
    assert "nothing was deleted" in failure.text and not failure.refused
    cluster.network.cuts.clear()
    cluster.finish([run])
    assert cluster.rows(run) == toys.lockstep(ring(1000))


def test_a_run_that_a_full_disk_and_a_dead_broker_have_stalled_can_be_deleted():
    cluster = Cluster()
    [run] = cluster.submit([ring(10_000)])
    cluster.run(2)
    cluster["b1"].kill()
    cluster["b2"].disk.nearly_full = True
    cluster.run(5)
    cluster.demand(rq.Delete(run), "b3")
    cluster.until(lambda: not cluster["b2"].runs(), 10)


def test_a_run_beside_a_full_disk_is_not_deleted_while_a_broker_restarts():  # bug 2261
    cluster = Cluster(brokers=5)
    runs = cluster.submit([ring(1000)] * 10)
    cluster.run(2)
    run = next(run for run in runs if run in cluster["b4"].runs() & cluster["b5"].runs())
    cluster["b4"].disk.nearly_full = True
    cluster.run(3)
    cluster["b5"].kill()
    cluster.run(0.6)
    cluster.after(1.0, cluster["b5"].boot)
    assert "nothing was deleted" in cluster.ask(rq.Delete(run), "b1").text
    cluster.finish([run])
    assert cluster.rows(run) == toys.lockstep(ring(1000))


def test_a_run_whose_replicas_are_all_given_up_fails_and_can_be_deleted():
    cluster, holders = Cluster(brokers=6), ["b4", "b5", "b6"]
    runs = []
    while not runs:  # replicas are drawn by lot
        runs = [
            run
            for run in cluster.submit([ring(1000)] * 5)
            if {*cluster["b5"].logs.members(run)} == {*holders}
        ]
    cluster.run(1)
    for name in holders:
        cluster[name].kill()
    cluster.run(4)
    assert "and fail" in cluster.demand(admin.GiveUp(holders, True), who=OPERATOR).text
    assert "was lost" in cluster.finish(runs)[0].error
    cluster.demand(rq.Delete(runs[0]))


def test_a_broker_that_a_supplier_cannot_reach_leads_no_runs():
    cluster = Cluster()
    runs = cluster.submit([ring(100)] * 3)
    cluster.run(1)
    cluster.hosts["ash-1"].blocked.add("b2")
    cluster.hosts["ash-1"].hang_up(["b2"])
    cluster.run(1)
    later = cluster.submit([ring(100)] * 3)
    assert "b2" not in {status.master for status in cluster.status(later)}
    assert {status.state for status in cluster.finish(runs + later, limit_s=40)} == {"finished"}


def test_a_broker_keeps_the_machine_and_public_address_that_a_later_add_leaves_out():
    cluster = Cluster()

    def added(*fields):
        return cluster.demand(admin.AddBroker(*fields), who=OPERATOR).text

    assert "the machine north;" in added("n1", "10.0.0.1:1", "north", "north.example:1")
    assert added("n2", "10.0.0.1:2").endswith("the machine north")
    assert added("s1", "10.0.0.2:1").endswith("the machine 10.0.0.2")
    assert added("n1", "10.0.0.1:3").endswith("north; hosts and customers reach it at north.example:1")
    assert {each.machine for each in cluster.demand(rq.GetBrokers()).brokers if "n" in each.name} == {"north"}
