"""Runs that lose their own majority for good, while the directory keeps its own."""

import pytest
from sim.archive.world import ArchivingCluster
from support import toys
from support.front import OPERATOR, batch_of, ring
from support.giving_up import LOST, STEPS, give_up, lose, successor_of, with_a_run_on_the_lost
from support.restores import cut

from convoy.broker.runs import successors
from convoy.broker.runs.log_copy import LogCopy
from convoy.wire.formats.records import Kind
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq


def held_by(machine, run):
    replica = machine.logs._state.replicas[run]
    return replica.head, replica.record


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("how", ["dead", "emptied", "cut off"])
def test_the_rows_that_are_left_stay_readable_and_a_new_run_goes_on_from_them(how, seed):
    cluster, run, survivor = with_a_run_on_the_lost(seed)
    right = toys.lockstep(ring(STEPS))
    lose(cluster, how)
    cut(cluster, cluster.hosts)
    cluster.run(1)
    kept = LogCopy(*held_by(cluster[survivor], run)).served_step
    assert cluster.status([run], "b1")[0].state == "stalled" and 0 < kept < STEPS
    preview = cluster.demand(admin.GiveUp(LOST), "b1", OPERATOR).text
    assert run in preview and "Nothing was changed" in preview
    cluster.run(5)
    assert cluster.status([run], "b1")[0].state == "stalled"

    give_up(cluster)
    new = successor_of(cluster, run)
    cluster.run(5)
    rows = cluster.rows(run)
    assert rows and rows == right[: len(rows)] and len(rows) == kept + 1
    assert cluster.rows(new) == rows, "no host has computed anything since"
    cut(cluster, cluster.hosts, False)
    assert cluster.finish([new])[0].state == "finished" and cluster.rows(new) == right
    assert cluster.rows(run) == rows
    assert all(
        {run, new} <= cluster[name].runs() and not cluster[name].logs.losses for name in cluster.live()
    )
    cluster.until(
        lambda: not any(run in str(copy) for h in cluster.hosts.values() for copy in h.agent.copies)
    )


def test_a_finished_run_stays_finished_and_gets_its_replicas_back():
    cluster, run, _ = with_a_run_on_the_lost(steps=3)
    (before,) = cluster.finish([run])
    cluster.run(2)
    lose(cluster)
    assert "No saved row is lost" in give_up(cluster)
    cluster.run(5)
    assert cluster.status([run]) == [before] and cluster.rows(run) == toys.lockstep(ring(3))
    assert all(cluster[name].logs.ended(run) for name in cluster.live())
    assert not cluster["b1"].broker.cluster.directory.successors


def test_an_end_that_the_survivor_holds_but_does_not_know_to_be_saved_stands():  # bug 5278
    cluster, run, survivor = with_a_run_on_the_lost(steps=40, after_s=0)
    replica = cluster[survivor].logs._state.replicas[run]
    assert cluster.clock.run_until(lambda: replica.head.end, 60, 0.0001) and not cluster[survivor].logs.ended(
        run
    )
    cluster.network.cut(LOST, [survivor])
    lose(cluster)
    assert not cluster[survivor].logs.ended(run)
    give_up(cluster)
    assert cluster.finish([run])[0].state == "finished" and cluster.rows(run) == toys.lockstep(ring(40))
    assert run not in cluster["b1"].broker.cluster.directory.successors


@pytest.mark.parametrize("seed", range(3))
def test_rows_that_were_shown_stay_if_the_survivor_holds_them(seed):  # bug 5278
    cluster, run, survivor = with_a_run_on_the_lost(seed)
    if cluster[survivor].logs.leads(run):
        cluster[survivor].kill()
        cluster.run(2)
        cluster[survivor].boot()
        cluster.run(1)

    def shown(names):
        return max(cluster[name].logs.last_mark(run, Kind.ROWS) for name in names)

    replica = cluster[survivor].logs._state.replicas[run]

    def is_last_to_hear():
        is_whole = all(cluster[name].logs.copy_of(run).position == replica.position for name in LOST)
        return is_whole and not replica.unwritten and shown(LOST) > shown([survivor])

    assert cluster.clock.run_until(is_last_to_hear, 10, 0.0001)
    step = shown(LOST)
    cluster.network.cut(LOST, [survivor])
    lose(cluster)
    assert shown([survivor]) < step
    give_up(cluster)
    new, right = successor_of(cluster, run), toys.lockstep(ring(STEPS))
    assert cluster.rows(run) == right[: step + 1]
    assert cluster.finish([new])[0].state == "finished" and cluster.rows(new) == right


def test_a_new_master_goes_on_copying_where_the_last_one_stopped(monkeypatch):
    monkeypatch.setattr(successors, "_PAGE_BYTES", 1)
    cluster, run, _ = with_a_run_on_the_lost()
    lose(cluster)
    cluster.demand(admin.GiveUp(LOST, True), "b1", OPERATOR)

    def copier():
        new = cluster["b1"].broker.cluster.directory.successors.get(run, "")
        leaders = [name for name in cluster.live() if cluster[name].logs.leads(new)]
        return [name for name in leaders if cluster[name].logs.last_mark(new, Kind.ROWS) > 0]

    assert cluster.clock.run_until(copier, 60, 0.001)
    (name,) = copier()
    assert not cluster[name].logs.last_index(
        cluster[name].broker.cluster.directory.successors[run], Kind.INHERITED
    )
    cluster[name].kill()
    cluster[name].boot()
    new = successor_of(cluster, run)
    assert cluster.finish([new])[0].state == "finished" and cluster.rows(new) == toys.lockstep(ring(STEPS))


def test_the_old_runs_log_is_not_archived_before_its_successor_has_begun(monkeypatch):
    cluster, run, _ = with_a_run_on_the_lost(kind=ArchivingCluster)
    lose(cluster)
    with monkeypatch.context() as patch:
        patch.setattr("convoy.broker.admission.admitter.Admitter._admit", lambda *_: None)
        give_up(cluster)
        cluster.finish([batch_of([run])])
        cluster.run(60)
    new = successor_of(cluster, run)
    assert cluster.finish([new])[0].state == "finished" and cluster.rows(new) == toys.lockstep(ring(STEPS))
    cluster.until(lambda: cluster["b1"].broker.cluster.directory.seal_of(run), 120)
    assert cluster.rows(run)


def test_a_run_that_was_cancelled_meanwhile_has_no_successor():
    cluster, run, _ = with_a_run_on_the_lost()
    lose(cluster)
    cluster.ask(rq.Cancel(batch_of([run])), "b1")
    give_up(cluster)
    assert cluster.finish([run])[0].state == "cancelled" and cluster.rows(run)
    assert run not in cluster["b1"].broker.cluster.directory.successors


def test_brokers_that_are_up_or_have_not_been_heard_are_not_passed_over():
    cluster, _, _ = with_a_run_on_the_lost()
    assert "b4 is up" in cluster.refusal(admin.GiveUp(["b4"], True), "b1", OPERATOR)
    assert "no broker" in cluster.refusal(admin.GiveUp(["b9"], True), "b1", OPERATOR)
    lose(cluster)
    assert "b5 must say what is left" in cluster.refusal(admin.GiveUp(["b4"], True), "b1", OPERATOR)


def test_removing_them_loses_nothing_and_names_the_way_on():
    cluster, run, _ = with_a_run_on_the_lost()
    lose(cluster)
    for name in LOST:
        cluster.demand(admin.RemoveBroker(name), "b1", OPERATOR)
    cluster.run(20)
    listing = cluster.demand(rq.GetBrokers(), "b1", OPERATOR).brokers
    assert "convoy broker give-up b4 b5" in listing[-1].waits_because
    for name in LOST:
        cluster[name].boot()
    cluster.until(lambda: {*LOST} <= cluster["b1"].broker.cluster.directory.removed)
    for name in LOST:
        cluster[name].kill()
    assert cluster.finish([run])[0].state == "finished"


def test_the_successor_of_a_kept_run_is_kept():  # bug 4243
    cluster, run, _ = with_a_run_on_the_lost()
    cluster.demand(rq.Keep(batch_of([run])))
    lose(cluster)
    give_up(cluster)
    cluster.finish([new := successor_of(cluster, run)])
    cluster.demand(admin.SetRetention(0.0001), "b1", OPERATOR)
    cluster.run(60)
    assert cluster.rows(new) == toys.lockstep(ring(STEPS))


def test_a_keeper_adds_nothing_to_a_log_until_others_hold_it_too(monkeypatch):  # bug 4501
    cluster, run, survivor = with_a_run_on_the_lost()
    lose(cluster)
    logs, members = cluster[survivor].logs, []

    def append(log, *record, append=logs.append):
        members.append(len(logs.members(log)))
        return append(log, *record)

    monkeypatch.setattr(logs, "append", append)
    give_up(cluster)
    successor_of(cluster, run)
    assert set(members) == {3}
