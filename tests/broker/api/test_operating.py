"""Brokers come and go while runs go on."""

import pytest
from support import toys
from support.front import OPERATOR, Cluster, batch_of, ring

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


def test_an_override_says_what_may_be_lost_and_then_ends_the_stall():
    cluster = Cluster()
    runs = cluster.submit([ring(100)])
    cluster.run(2)
    assert "is up" in cluster.refusal(admin.Override(["b1"], True), who=OPERATOR)
    for name in ("b1", "b2"):
        cluster[name].kill()
    cluster.run(1)
    assert "no broker" in cluster.refusal(admin.Override(["b7"], True), who=OPERATOR)
    statement = cluster.demand(admin.Override(["b1", "b2"]), who=OPERATOR).text
    assert runs[0] in statement and "directory may lose" in statement and "Nothing was changed" in statement
    cluster.run(3)
    assert [(s.state, s.waiting_for) for s in cluster.status(runs)] == [("stalled", ["b1", "b2"])]
    cluster.demand(admin.Override(["b1", "b2"], True), who=OPERATOR)
    runs += cluster.submit([ring(100)])
    add(cluster, "b4")
    add(cluster, "b5")
    cluster.finish(runs)
    assert cluster.rows(runs[0]) == toys.lockstep(ring(100))
    cluster.until(lambda: cluster["b5"].runs() == set(runs) and listed(cluster) == ["b3", "b4", "b5"])


def test_a_run_whose_replicas_are_all_written_off_fails_and_can_be_deleted():
    cluster = Cluster(brokers=5)
    runs = [run for run in cluster.submit([ring(1000)] * 5) if run in cluster["b5"].runs()]
    holders = list(cluster["b5"].logs.members(runs[0]))
    cluster.run(1)
    for name in holders:
        cluster[name].kill()
    cluster.run(2)
    assert "and fail" in cluster.demand(admin.Override(holders, True), who=OPERATOR).text
    cluster.run(5)
    assert "was lost" in cluster.status(runs)[0].error
    cluster.demand(rq.Delete(runs[0]))


@pytest.mark.parametrize("follower_is_down", [False, True])
def test_all_brokers_agree_on_the_directory_after_an_override(follower_is_down):
    cluster = Cluster(brokers=5)
    cluster.network.cut(["b3"], list(cluster.machines))
    cluster.run(3)
    kept = cluster.submit([ring(2)] * 4, "b1")  # only b4 and b5 will have heard of it
    cluster.run(1)
    for name in ["b1", "b2", *["b5"] * follower_is_down]:
        cluster[name].kill()
    if follower_is_down:
        cluster["b4"].process.pause()
    cluster.network.heal()
    cluster.run(3)
    cluster.demand(admin.Override(["b1", "b2"], True), "b3", OPERATOR)
    cluster.run(3)
    if follower_is_down:
        assert "waiting for b4, b5" in cluster.ask(admin.SetRetention(30), "b3", OPERATOR).text
        cluster["b4"].process.resume()
        cluster["b5"].boot()
    for _ in range(3):
        cluster.demand(admin.SetRetention(30), "b3", OPERATOR)
    cluster.run(5)
    runs = cluster.submit([ring(2)], "b3")
    cluster.finish(runs)
    cluster.until(lambda: all(listed(cluster, name) == ["b3", "b4", "b5"] for name in cluster.live()), 200)
    directories = [cluster[name].broker.cluster.directory for name in cluster.live()]
    assert len({(tuple(each.batches), each.retention_days) for each in directories}) == 1
    assert batch_of(kept) in directories[0].batches


def test_the_directory_goes_on_from_a_follower_when_all_its_members_are_written_off():
    cluster = Cluster(brokers=4)
    runs = cluster.submit([ring(2)])
    cluster.finish(runs)
    for name in ("b1", "b2", "b3"):
        cluster[name].kill()
    cluster.run(2)
    cluster.demand(admin.Override(["b1", "b2", "b3"], True), who=OPERATOR)
    cluster.until(lambda: listed(cluster) == ["b4"])
    assert [status.state for status in cluster.finish(cluster.submit([ring(2)]))] == ["finished"]
    assert batch_of(runs) in cluster["b4"].broker.cluster.directory.batches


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


def test_a_broker_that_was_never_added_leaves_an_override_to_the_others():
    cluster = Cluster()
    for name in ("b1", "b2"):
        cluster[name].kill()
    cluster.start_machine("b4")
    cluster.run(3)
    reply = cluster.ask(admin.Override(["b1", "b2"], True), "b4", OPERATOR)
    assert isinstance(reply, rq.Failure) and not reply.refused
    assert "Done" in cluster.demand(admin.Override(["b1", "b2"], True), "b3", OPERATOR).text


def test_a_broker_keeps_the_machine_and_public_address_that_a_later_add_leaves_out():
    cluster = Cluster()

    def added(*fields):
        return cluster.demand(admin.AddBroker(*fields), who=OPERATOR).text

    assert "the machine north;" in added("n1", "10.0.0.1:1", "north", "north.example:1")
    assert added("n2", "10.0.0.1:2").endswith("the machine north")
    assert added("s1", "10.0.0.2:1").endswith("the machine 10.0.0.2")
    assert added("n1", "10.0.0.1:3").endswith("north; hosts and customers reach it at north.example:1")
    assert {each.machine for each in cluster.demand(rq.GetBrokers()).brokers if "n" in each.name} == {"north"}
