"""Archives and the retention on a simulated cluster. `sim.archive` adds random faults."""

import pytest
from sim.archive.world import ArchivingCluster, FakeStore
from support import toys
from support.archives import DAY_S, archived, await_archiving, batches, damage, trouble
from support.front import CUSTOMER, OPERATOR, RIVAL, SUPPLIERS, Cluster, batch_of, ring
from support.restores import cut, reboot

from convoy.broker.archive.shelf import Shelf
from convoy.broker.base.tasks import Future
from convoy.broker.directory.entries import Deleted
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.verdicts import Judgement
from convoy.wire.trust.identity import Identity


def test_every_answer_is_the_same_from_the_archive_for_runs_of_every_end(monkeypatch):
    for name, value in ("upkeep.sealing.PIECE_BYTES", 2500), ("submit.submission._MOST_AT_ONCE", 3):
        monkeypatch.setattr(f"convoy.broker.{name}", value)
    cluster = ArchivingCluster()
    cluster.stores[0].fault = "down"
    cut(cluster, ["birch-1"])
    monkeypatch.setattr("convoy.broker.admission.admitter.Admitter._admit", lambda *_: None)
    runs = cluster.submit([ring(50), toys.ring(SUPPLIERS, 50, error_at=20), ring(10_000), ring(1)])
    cut(cluster, ["birch-1"], False)
    cluster.finish(runs[:2])
    cluster.demand(rq.Cancel(batch_of(runs)))

    def answers(at):
        pages = [
            rq.GetRows(run, step, 1, count) for run in runs for step in (0, 17, 50, 999) for count in (0, 30)
        ]
        return [cluster.demand(each, at) for each in (rq.GetStatus(runs), *map(rq.GetJob, runs), *pages)]

    before = answers("b1")
    assert [(each.state, each.saved_step > 0) for each in before[0].runs] == [
        ("finished", True), ("failed", True), ("cancelled", True), ("cancelled", False),
    ]  # fmt: skip
    cluster.stores[0].fault = None
    await_archiving(cluster)
    assert answers("b1") == answers("b2") == answers("b3") == before
    assert cluster.refusal(rq.GetRows(runs[0]), who=RIVAL)


@pytest.mark.parametrize("fault", ["down", "full", "garbling", "hanging", "not shared"])
def test_logs_stay_while_one_archive_fails_and_operators_hear_why(fault):
    cluster = ArchivingCluster(archives=2)
    cluster.stores[1].fault = fault
    for machine in cluster.machines.values() if fault == "not shared" else ():
        Shelf(own := FakeStore(), cluster.id).init()
        machine.broker.cluster.archive.stores.all = cluster.archives | {"archive-2": own}
    cluster.finish(runs := cluster.submit([ring(5)]))
    cluster.until(lambda: cluster.run(5) or trouble(cluster), 100)
    assert "archive-" in trouble(cluster) and not trouble(cluster, CUSTOMER)
    assert all(machine.runs() == set(runs) for machine in cluster.machines.values())
    assert cluster.rows(runs[0]) == toys.lockstep(ring(5))


def test_a_file_that_vanishes_after_it_was_read_back_keeps_the_logs_too():
    cluster = ArchivingCluster()
    [store] = cluster.stores

    def put(key, data):
        for lost in store.files() if "/index-" in key else ():
            del store.objects[lost]
        store.objects[key] = data

    store.put = put
    cluster.finish(runs := cluster.submit([ring(5)]))
    cluster.run(15)
    assert "is missing" in trouble(cluster) and cluster["b1"].runs() == set(runs)


def test_a_damaged_copy_is_passed_over_and_mended():
    cluster = ArchivingCluster(archives=2)
    [run] = archived(cluster, [ring(5)])
    damage(cluster.stores[0], "rows")
    damage(cluster.stores[1], "index")
    assert cluster.rows(run) == toys.lockstep(ring(5))
    cluster.until(lambda: cluster.stores[0].files() == cluster.stores[1].files(), 600)


@pytest.mark.parametrize("part", ["index", "rows"])
def test_a_batch_with_no_sound_copy_gives_no_rows_spoils_no_other_and_can_be_deleted(part):
    cluster = ArchivingCluster()
    runs = archived(cluster, [ring(5)])
    damage(cluster.stores[0], part)
    reboot(cluster, cluster.live())
    cluster.run(5)
    failure = cluster.ask(rq.GetRows(runs[0]))
    assert "missing or damaged" in failure.text and not failure.refused
    archived(cluster, [ring(1)])
    first, second = cluster.status()
    assert (first.waiting_for, second.state) == (["the archive"] * (part == "index"), "finished")
    cluster.until(lambda: "damaged in every archive" in trouble(cluster), 5)
    cluster.demand(rq.Delete(batch_of(runs)))
    cluster.prune()
    cluster.until(lambda: not cluster.stores[0].of(batch_of(runs)) and not trouble(cluster))


def test_brokers_with_full_disks_are_freed_by_the_archive():
    cluster = ArchivingCluster()
    cluster.stores[0].fault = "down"
    cluster.finish(cluster.submit([ring(5)]))
    for machine in cluster.machines.values():
        machine.disk.nearly_full = True
    cluster.run(10)
    cluster.stores[0].fault = None
    await_archiving(cluster)


@pytest.mark.parametrize("kind", [Cluster, ArchivingCluster])
def test_the_retention_counts_from_the_end_and_spares_a_batch_while_it_is_kept(kind):
    cluster = kind()
    cluster.demand(admin.SetRetention(40 / DAY_S), who=OPERATOR)
    kept, other = (batch_of([cluster.finish(cluster.submit([ring(1)]))[0].id]) for _ in range(2))
    assert cluster.refusal(rq.Keep(kept), who=RIVAL) and "whole batch" in cluster.refusal(
        rq.Keep(f"{kept}-1")
    )
    cluster.demand(rq.Keep(kept))
    cluster.run(38)
    assert batches(cluster)[other].is_archived == (kind is ArchivingCluster)
    late = cluster["b1"].broker.cluster
    late.tasks.spawn(late.directory_log.propose(Deleted(kept, None, None, 40 / DAY_S)))
    cluster.run(20)
    assert [(each.id, each.kept.by) for each in batches(cluster).values()] == [(kept, "ada")]
    assert "--not-mine" in cluster.refusal(
        rq.Keep(kept, off=True), who=Identity("customer", "korvath", "cleo")
    )
    cluster.demand(rq.Keep(kept, off=True))
    cluster.until(lambda: not batches(cluster), 10)


def test_figures_outlast_rows_and_a_keep_that_comes_as_they_are_worked_out_saves_the_rows():
    assert "only an archive" in Cluster().refusal(admin.SetRetention(2, 1), who=OPERATOR)
    cluster, judgement, asked = ArchivingCluster(), Future(), []
    for machine in cluster.machines.values():
        machine.broker.verdicts.judge = lambda case: asked.append(case) or judgement
    [run] = archived(cluster, [ring(5)])
    assert "fewer" in cluster.refusal(admin.SetRetention(1, 1), who=OPERATOR)
    cluster.demand(admin.SetRetention(1, 20 / DAY_S), who=OPERATOR)
    cluster.until(lambda: asked)
    cluster.demand(rq.Keep(batch_of([run])))
    judgement.set(Judgement(step_s=7.0))
    cluster.run(20)
    assert not cluster.prune()[0].files and cluster.rows(run) == toys.lockstep(ring(5))
    cluster.demand(rq.Keep(batch_of([run]), off=True))
    cluster.until(lambda: cluster.prune()[0].expired)
    assert not any("/rows-" in key for key in cluster.stores[0].objects)
    asked.clear()
    assert cluster.demand(rq.GetVerdicts({run: 5})).judgements == [judgement.value] and not asked
    assert "has removed the rows" in cluster.refusal(rq.GetRows(run))
    assert cluster.status([run])[0].state == "finished"
