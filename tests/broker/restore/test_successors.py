"""What `give-up` must leave true: summaries, `last`, names, pins, and the logs that a successor needs."""

import pytest
from msgspec import structs
from sim import admission
from sim.archive.world import ArchivingCluster
from support import toys
from support.archives import DAY_S, batches
from support.front import OPERATOR, batch_of, ring
from support.giving_up import STEPS, give_up, lose, successor_of, with_a_run_on_the_lost
from support.recovery import Recovered, backups
from support.restores import cut, with_known_hosts

from convoy.broker.directory.backlog import Moves, Stage
from convoy.broker.directory.entries import Admitted, Archived, Deleted
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq

ADMIT = "convoy.broker.admission.admitter.Admitter._admit"


def directory_of(cluster):
    return cluster["b1"].broker.cluster.directory


def with_a_waiting_successor(patch, **options):
    cluster, run, _ = with_a_run_on_the_lost(**options)
    lose(cluster)
    patch.setattr(ADMIT, lambda *_: None)
    give_up(cluster)
    cluster.finish([batch_of([run])])
    return cluster, run, successor_of(cluster, run)


def test_a_summary_does_not_count_a_lost_run_as_finished(monkeypatch):  # bug 5271
    for name in admission.limits(admission.WAITING_FROM):
        monkeypatch.setattr(name, 1)
    cluster, _ = with_known_hosts(0, brokers=6)
    cluster.finish(runs := cluster.submit([ring(1)] * 60))
    cluster.until(lambda: directory_of(cluster).backlogs[batch_of(runs)].is_over)
    placed = (directory_of(cluster).slot(run)[1].members for run in runs)
    lost = next(list(each) for each in placed if "b1" not in each and not {"b2", "b3"} <= {*each})
    for name in lost:
        cluster[name].kill()
    cluster.run(8)
    cluster.demand(admin.GiveUp(lost, True), "b1", OPERATOR)
    failed = [each.id for each in cluster.finish(runs) if each.state == "failed"]
    for _ in range(2):  # before and after the directory has heard of the new ends
        summary = cluster.demand(rq.GetStatus([batch_of(runs)], summary=True), "b1")
        assert failed and [each.id for each in summary.runs if each.state == "failed"] == failed
        assert sum(summary.unlisted[0].counts.values()) + len(summary.runs) == len(runs)
        cluster.run(10)

    directory, index = directory_of(cluster), runs.index(failed[0])
    assert directory.stage(failed[0]) is Stage.FAILED
    directory.backlogs[batch_of(runs)].move(index, Stage.OPEN)
    directory.apply(directory.version, Admitted({batch_of(runs): Moves(ended={index: Stage.FINISHED})}))
    assert directory.stage(failed[0]) is Stage.OPEN, "a late entry brings the lost end back"


def test_a_successor_has_its_old_batchs_place_also_after_a_recovery():  # bug 5272
    cluster, run, _ = with_a_run_on_the_lost(kind=ArchivingCluster, archives=0)
    cluster.finish(night := cluster.submit([structs.replace(ring(1), name="night")]))
    lose(cluster)
    give_up(cluster)
    cluster.finish([new := successor_of(cluster, run)])
    for each in cluster, Recovered(cluster, backups(cluster, cluster.live())):
        order = list(batches(each))
        assert order.index(batch_of([run])) < order.index(batch_of([new])) < order.index(batch_of(night))
        assert [status.id for status in each.status(["last"])] == night
        each.demand(rq.Delete(batch_of(night)))
        assert {status.batch for status in each.status(["last"])} == {batch_of([run])}


def test_the_retention_spares_the_rows_that_a_successor_waits_for(monkeypatch):  # bug 5273
    with monkeypatch.context() as patch:
        cluster, run, new = with_a_waiting_successor(patch)
        cluster.demand(rq.Keep(batch_of([new])))
        cluster.demand(admin.SetRetention(1 / DAY_S), "b1", OPERATOR)
        cluster.run(30)
    assert cluster.finish([new])[0].state == "finished" and cluster.rows(new) == toys.lockstep(ring(STEPS))
    cluster.until(lambda: batch_of([run]) not in batches(cluster))


@pytest.mark.parametrize("is_of_0_7", [False, True])
@pytest.mark.parametrize("entry", [Deleted("", None), Archived("", "index", 0.0, True, None)])
def test_an_entry_that_a_successor_has_overtaken_drops_no_log(monkeypatch, entry, is_of_0_7):  # bug 5273
    cluster, run, _ = with_a_waiting_successor(monkeypatch)
    directory = directory_of(cluster)
    late = structs.replace(entry, batch=batch_of([run]), spares_successors=not is_of_0_7)
    directory.apply(directory.version, late)
    assert directory.log_fate(run) == ("gone" if is_of_0_7 else "committed")


def test_a_successor_pins_its_builds_from_its_birth_to_its_end(monkeypatch):  # bug 5274
    def pinned():
        cluster.run(5)
        return {each for name in cluster.live() for each in cluster[name].broker._pinning.suppliers}

    with monkeypatch.context() as patch:
        cluster, run, _ = with_a_waiting_successor(patch)
        assert pinned() == {"ash", "birch"}
    cut(cluster, cluster.hosts)
    cluster.run(10)
    cluster.demand(rq.Delete(batch_of([run])))
    assert pinned() == {"ash", "birch"}
    for each in directory_of(cluster).successors.values():
        cluster.demand(rq.Cancel(each))
    assert not pinned()


def test_a_waiting_successor_has_a_job_and_is_archived_once_it_is_cancelled(monkeypatch):  # bug 5275
    cluster, _, new = with_a_waiting_successor(monkeypatch, kind=ArchivingCluster)
    assert cluster.demand(rq.GetJob(new)).job.id == new
    cluster.demand(rq.GetVerdicts({new: -1}, at_hand=True))
    cluster.demand(rq.Cancel(new))
    cluster.until(lambda: directory_of(cluster).seal_of(new), 120)
    assert cluster.demand(rq.GetJob(new)).job.id == new
