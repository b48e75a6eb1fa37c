"""Removing, replacing and writing off brokers loses nothing that any broker still has, and stalls nothing."""

from collections import Counter

import pytest
from support.front import OPERATOR, Cluster, batch_of, ring

from convoy.broker.directory.batches import Batch
from convoy.log.model import DIRECTORY
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq


def add(cluster, *names):
    for name in names:
        cluster.demand(admin.AddBroker(name, f"{name}:443", name), who=OPERATOR)
        cluster.start_machine(name)


def remove(cluster, *names):
    for name in names:
        cluster.demand(admin.RemoveBroker(name), who=OPERATOR)


def kill(cluster, *names):
    for name in names:
        cluster[name].kill()


def directory(cluster, name):
    return cluster[name].broker.cluster.directory


def replace(cluster, old, new):
    add(cluster, new)
    remove(cluster, old)
    cluster.until(lambda: old in directory(cluster, new).removed)
    kill(cluster, old)


def finished(cluster, count):
    runs = cluster.submit([ring(2)] * count)
    cluster.finish(runs)
    cluster.run(1)
    return runs


def states(cluster, runs, at=None):
    return {status.state for status in cluster.status(runs, at, OPERATOR)}


def why_it_stays(cluster, name, at):
    [row] = [row for row in cluster.demand(rq.GetBrokers(), at, OPERATOR).brokers if row.name == name]
    return row.waits_because


def cut_hosts(cluster, cut):
    """While they are cut off, their receipts show no loss."""
    for host in cluster.hosts.values():
        host.cut = cut


def halted(cluster):
    return any(cluster[name].logs.losses for name in cluster.live())


# Removing


def test_a_silent_broker_with_the_only_copies_is_not_forgotten():
    cluster = Cluster(brokers=2, replicas=1)
    runs = finished(cluster, 6)
    kill(cluster, "b2")
    remove(cluster, "b2")
    cluster.run(30)
    assert "b2" in directory(cluster, "b1").brokers
    assert "Bring back b2, or see what `convoy broker give-up b2`" in why_it_stays(cluster, "b2", "b1")
    cluster["b2"].boot()
    cluster.until(lambda: "b2" in directory(cluster, "b1").removed)
    assert cluster["b1"].runs() == set(runs)


def test_three_brokers_that_are_cut_off_as_they_leave_are_not_forgotten():
    cluster, old, new = Cluster(), ["b1", "b2", "b3"], ["b4", "b5", "b6"]
    runs = finished(cluster, 6)
    for name in old:
        cluster[name].disk.nearly_full = True  # so that only the directory moves
    add(cluster, *new)
    remove(cluster, *old)
    cluster.until(lambda: sorted(cluster["b4"].logs.members(DIRECTORY)) == new)
    cluster.run(2)
    cluster.network.cut(old, new)
    cluster.run(10)
    assert directory(cluster, "b4").removed == set()
    cluster.network.heal()
    for name in old:
        cluster[name].disk.nearly_full = False
    cluster.until(lambda: directory(cluster, "b4").removed == set(old))
    assert all(cluster[name].logs.ended(run) for name in new for run in runs)


def test_a_batch_that_was_stored_on_a_broker_just_before_its_removal_is_placed_again():
    cluster = Cluster(brokers=2, replicas=1)
    log = cluster["b1"].broker.cluster.directory_log
    propose, held_up = log.propose, []

    async def commit_late(entry, *rest, **options):
        if isinstance(getattr(entry, "effect", None), Batch) and not held_up:
            held_up.append(entry)
            await cluster["b1"].broker.cluster.tasks.sleep(10)
        await propose(entry, *rest, **options)

    log.propose = commit_late
    reply = cluster.begin(cluster.submission([ring(2)] * 4), "b1")
    cluster.until(lambda: held_up)
    assert cluster["b2"].runs()
    kill(cluster, "b2")
    remove(cluster, "b2")
    cluster.until(lambda: reply.done)
    assert "b2" in directory(cluster, "b1").removed
    assert {status.state for status in cluster.finish([reply.value.batch], limit_s=30)} == {"finished"}


@pytest.mark.parametrize("full", [True, False], ids=["full", "unanswering"])
def test_a_leaving_broker_keeps_its_copies_until_the_newcomer_has_them(full):
    cluster = Cluster()
    runs = finished(cluster, 4)
    add(cluster, "b4")
    cluster.run(3)
    cluster["b4"].lets_out = lambda peer, message: getattr(message, "log", DIRECTORY) == DIRECTORY
    cluster["b4"].disk.nearly_full = full
    cluster.demand(admin.RemoveBroker("b3"), "b1", OPERATOR)
    cluster.run(20)
    assert "b3" in directory(cluster, "b1").brokers and cluster["b3"].runs() == set(runs)
    cluster["b4"].lets_out, cluster["b4"].disk.nearly_full = None, False
    cluster.until(lambda: "b3" in directory(cluster, "b1").removed)
    assert all(cluster["b4"].logs.ended(run) for run in runs)


def test_a_move_to_a_newcomer_that_dies_is_undone_when_that_is_replaced():
    cluster = Cluster()
    runs = finished(cluster, 4)
    add(cluster, "b4")
    cluster.run(3)
    cluster["b4"].lets_out = lambda peer, message: getattr(message, "log", DIRECTORY) == DIRECTORY
    remove(cluster, "b3")
    cluster.until(lambda: all(cluster["b1"].logs.changing(run) for run in runs))
    kill(cluster, "b4")
    replace(cluster, "b4", "b5")
    assert all(cluster["b5"].logs.ended(run) for run in runs)


# Replacing beside a dead broker


@pytest.mark.parametrize(("replicas", "dead", "first"), [(3, ["b3"], "b1"), (5, ["b4", "b5"], "b4")])
def test_a_replacement_that_would_stall_the_logs_waits_for_the_next(replicas, dead, first):
    cluster = Cluster(brokers=replicas, replicas=replicas)
    runs = cluster.submit([ring(10_000)])
    cluster.run(2)
    kill(cluster, *dead)
    cluster.run(3)
    add(cluster, "b6")
    remove(cluster, first)
    cluster.run(15)
    assert states(cluster, runs, "b2") == {"running"}
    assert f"Start or remove {dead[-1]}" in why_it_stays(cluster, first, "b2")
    add(cluster, "b7")
    remove(cluster, dead[-1])
    cluster.until(lambda: directory(cluster, "b2").removed == {first, dead[-1]})
    assert states(cluster, runs, "b2") == {"running"}


# Giving brokers up


def test_a_broker_that_another_hears_is_not_given_up():
    cluster = Cluster()
    cluster.network.cut(["b1"], ["b3"])
    cluster.run(5)
    for name in "b2", "b3":
        assert isinstance(cluster.ask(admin.GiveUp(["b1"], True), name, OPERATOR), rq.Failure)
    assert not directory(cluster, "b2").lost


def test_runs_that_had_moved_to_a_lost_broker_are_named_and_fail_and_can_be_deleted():
    cluster = Cluster(brokers=3, replicas=1)
    runs = finished(cluster, 15)
    founded = cluster["b3"].runs()
    remove(cluster, "b2")
    cluster.until(lambda: "b2" in directory(cluster, "b1").removed)
    lost = cluster["b3"].runs()
    assert lost > founded
    kill(cluster, "b2", "b3")
    cluster.run(3)
    assert f"{len(lost)} runs" in cluster.demand(admin.GiveUp(["b3"], True), who=OPERATOR).text
    cluster.until(lambda: "b3" in directory(cluster, "b1").removed)
    assert states(cluster, lost) == {"failed"} and states(cluster, set(runs) - lost) == {"finished"}
    cluster.demand(rq.Delete(batch_of(runs)))


def cannot_read(cluster, run):
    reply = cluster.ask(rq.GetRows(run), "b1")
    return isinstance(reply, rq.Failure) and not reply.refused


def test_runs_that_had_moved_to_an_emptied_broker_stall_until_they_are_given_up():
    cluster = Cluster(brokers=2, replicas=1, witness=False)
    runs = finished(cluster, 8)
    replace(cluster, "b2", "b3")
    cut_hosts(cluster, True)
    lost = cluster["b3"].runs()
    cluster["b3"].kill(empty_disk=True)
    cluster["b3"].boot()
    cluster.run(20)
    assert not cluster["b1"].logs.losses and all(cannot_read(cluster, run) for run in lost)
    cluster.demand(admin.GiveUp([], True), "b1", OPERATOR)
    cluster.until(lambda: states(cluster, lost) == {"failed"})
    assert lost and states(cluster, set(runs) - lost) == {"finished"}
    cut_hosts(cluster, False)
    cluster.run(5)
    later = set(finished(cluster, 8)) & cluster["b3"].runs()
    for name in "b3", "b1":
        cluster[name].kill(empty_disk=name == "b3")
        cluster[name].boot()
    cluster.run(30)
    assert later and not later & directory(cluster, "b1").cut_short, "that excuses no later loss"


def test_a_lost_run_that_had_left_the_directorys_members_halts_nobody():  # bug 4260
    cluster = Cluster(brokers=1, replicas=1)
    cluster.submit([ring(100_000)] * 6)
    add(cluster, "b2")
    cluster.until(lambda: cluster["b2"].runs(), 120)  # to share the load
    cluster.run(20)
    lost = cluster["b2"].runs()
    assert cluster["b1"].logs.members(DIRECTORY) == ("b1",) and not lost & cluster["b1"].runs()
    cluster["b2"].kill(empty_disk=True)
    cluster["b2"].boot()
    cluster.run(20)
    assert not cluster["b1"].logs.losses and all(cannot_read(cluster, run) for run in lost)
    cluster.demand(admin.GiveUp(["b2"], True), "b1", OPERATOR)
    cluster.until(lambda: states(cluster, lost) == {"failed"})


# Lost disks after a founder was replaced


@pytest.mark.parametrize("emptied", [("b1", "b2"), ("b4", "b5")], ids=["founders", "newcomers"])
def test_an_emptied_majority_halts_and_nothing_lets_it_go_on(emptied):
    cluster = Cluster()
    finished(cluster, 3)
    replace(cluster, "b3", "b4")
    if "b5" in emptied:
        replace(cluster, "b2", "b5")
    for name in emptied:
        cluster[name].kill(empty_disk=True)
    for name in emptied:
        cluster[name].boot()
    cluster.until(lambda: halted(cluster), 20)
    cluster.run(10)
    for name in cluster.live():
        assert "convoy broker recover" in cluster.ask(admin.Vouch(), name, OPERATOR).text
    assert halted(cluster)


@pytest.mark.parametrize("late_s", [0.5, 10])
def test_emptied_newcomers_that_hear_each_other_before_the_survivor_halt_too(late_s):
    cluster = Cluster()
    finished(cluster, 3)
    replace(cluster, "b3", "b4")
    replace(cluster, "b2", "b5")
    emptied = ["b4", "b5"]
    for host in cluster.hosts.values():
        host.blocked = set(emptied)
    cluster.network.cut(["b1"], emptied)
    for name in emptied:
        cluster[name].kill(empty_disk=True)
    for name in emptied:
        cluster[name].boot()
    cluster.run(late_s)
    cluster.network.heal()
    cluster.until(lambda: halted(cluster), 20)


def test_disks_that_were_refilled_in_turn_raise_no_alarm_at_a_power_cut():
    cluster = Cluster()
    runs = finished(cluster, 3)
    replace(cluster, "b3", "b4")
    for name in "b1", "b2":
        cluster[name].kill(empty_disk=True)
        cluster[name].boot()
        cluster.run(10)
    kill(cluster, "b1", "b2", "b4")
    for name in "b1", "b2", "b4":
        cluster[name].disk.lose_power()
        cluster[name].boot()
    cluster.run(15)
    assert not halted(cluster) and states(cluster, runs) == {"finished"}


def test_a_run_that_has_begun_is_not_swept_away_when_the_directory_lacks_its_batch():
    cluster = Cluster(brokers=1, replicas=1, witness=False)
    before = cluster["b1"].disk.platter.copy()
    runs = finished(cluster, 2)
    kill(cluster, "b1")
    cut_hosts(cluster, True)
    image = cluster["b1"].disk.platter.copy()
    image.records[DIRECTORY], image.heads[DIRECTORY] = before.records[DIRECTORY], before.heads[DIRECTORY]
    cluster["b1"].disk.swap(image)
    cluster["b1"].boot()
    cluster.run(200)
    assert cluster["b1"].runs() == set(runs)
    assert "the directory has lost it" in cluster["b1"].logs.losses[0]


def machines_of_each_log(cluster):
    """As sorted lists of how many replicas each machine has."""
    return {
        tuple(sorted(Counter(sites[member] for member in cluster[name].logs.members(log)).values()))
        for name in cluster.live()
        for sites in [directory(cluster, name).machines()]
        for log in cluster[name].logs.names()
    }


def test_logs_spread_again_when_the_name_of_a_brokers_machine_is_corrected():
    cluster = Cluster(brokers=4)
    finished(cluster, 8)
    cluster.demand(admin.AddBroker("b2", "b2:443", "b1"), who=OPERATOR)
    cluster.run(15)
    assert machines_of_each_log(cluster) == {(1, 1, 1)}


@pytest.mark.parametrize("full", ["b1 b2", "b2 b3", "b1 b2 b3"])
def test_a_removal_that_waits_for_full_disks_says_so_and_ends_once_they_have_room(full):
    cluster = Cluster()
    cluster.finish(cluster.submit([ring(2)] * 3))
    for name in full.split():
        cluster[name].disk.nearly_full = True
    cluster.run(2)
    cluster.demand(admin.AddBroker("b4", "b4:443", "b4"), who=OPERATOR)
    cluster.start_machine("b4")
    cluster.demand(admin.RemoveBroker("b1"), who=OPERATOR)
    cluster.run(20)
    said = why_it_stays(cluster, "b1", "b4")
    assert "no room" in said and "convoy delete" in said and "Bring back" not in said
    for name in full.split():
        cluster[name].disk.nearly_full = False
    cluster.until(lambda: "b1" in cluster["b4"].broker.cluster.directory.removed)
