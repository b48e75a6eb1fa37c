"""An archive or a file that is dead, full, slow or damaged holds up only those who need it."""

import pytest
from msgspec import structs
from sim.archive.world import ArchivingCluster, FakeStore
from support import toys
from support.archives import (
    DAY_S,
    archived,
    await_archiving,
    batches,
    expire_rows,
    has_traces,
    judge_by_the_files,
    judge_with,
    trouble,
)
from support.front import OPERATOR, batch_of, ring
from support.restores import reboot

from convoy.scenario.model.definition import Original
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.verdicts import JUDGE_VERSION, CheckResult, Judgement, Plot

ROWS = toys.lockstep(ring())


@pytest.fixture
def a_file_each(monkeypatch):
    monkeypatch.setattr("convoy.broker.upkeep.sealing.PIECE_BYTES", 1)


def first_rows(store):
    return next(key for key in store.objects if "/rows-" in key and store.objects[key][30:32] == b"1/")


@pytest.mark.parametrize("archives", [1, 2])
def test_a_file_that_gives_read_errors_is_mended_or_else_told_of(archives):
    cluster = ArchivingCluster(archives=archives)
    archived(cluster, [ring()])
    store = cluster.stores[0]
    store.unreadable = {first_rows(store)}
    cluster.until(lambda: cluster.run(5) or not store.unreadable or trouble(cluster), 600)
    assert "Input/output error" in trouble(cluster) if archives == 1 else not store.unreadable


@pytest.mark.parametrize("fault", ["down", "hanging"])
def test_a_dead_archives_successor_is_filled_and_deleting_reaches_the_others(fault):
    cluster = ArchivingCluster(archives=2)
    runs, other = archived(cluster, [ring()] * 2), archived(cluster, [ring()])
    cluster.use(cluster.archives | {"archive-3": FakeStore()}, init=True)
    dead, sound, new = cluster.stores
    dead.fault = fault
    reboot(cluster, cluster.live())
    cluster.until(lambda: new.files() == sound.files())
    cluster.demand(rq.Delete(runs[0]))
    cluster.demand(rq.Delete(batch_of(other)))
    cluster.until(lambda: all(len(shelf.tombstones()) == 2 for shelf in cluster.shelves()[1:]))
    assert "archive-1" in trouble(cluster) and cluster.rows(runs[1]) == ROWS
    dead.fault = None
    cluster.until(lambda: len(cluster.shelves()[0].tombstones()) == 2, 100)


@pytest.mark.parametrize("archives", [1, 2])
def test_nothing_is_written_to_an_empty_mount_point_and_the_archive_then_catches_up(archives):  # bug 3408
    cluster = ArchivingCluster(archives=archives)
    (gone, _), store = (archived(cluster, [ring(1)]) for _ in range(2)), cluster.stores[0]
    hidden, store.objects = store.objects, {}
    cluster.demand(rq.Delete(batch_of(gone)))
    cluster.finish(cluster.submit([ring(1)]))
    cluster.run(20)
    assert not store.objects and "mount it" in trouble(cluster) and "convoy archive init" in trouble(cluster)
    store.objects = hidden
    await_archiving(cluster)
    assert cluster.prune()[0].deleted == [*cluster.shelves()[0].tombstones()] == [batch_of(gone)]


def test_an_archive_that_gets_a_new_disk_between_two_looks_is_filled():
    cluster = ArchivingCluster(archives=2)
    (gone, _), (new, other) = archived(cluster, [ring(1)] * 2), cluster.stores
    cluster.demand(rq.Delete(gone))
    cluster.run(5)
    new.objects = {}
    cluster.shelves()[0].init()
    cluster.run(8)
    assert new.files() == other.files() and cluster.shelves()[0].tombstones() == {gone}


def test_a_full_archive_is_freed_by_deleting_a_batch():  # bug 2054
    cluster = ArchivingCluster()
    runs, [store] = archived(cluster, [ring()] * 2), cluster.stores
    store.room_bytes = store.size_bytes
    cluster.finish(waiting := cluster.submit([ring()]))
    cluster.until(lambda: "No space" in trouble(cluster))
    cluster.demand(rq.Delete(batch_of(runs)))
    cluster.prune()
    await_archiving(cluster)
    assert not has_traces(store, runs[0]) and cluster.rows(waiting[0]) == ROWS


@pytest.mark.parametrize("is_mended", [True, False])
def test_wrong_bytes_cost_no_figures_and_the_rows_wait(a_file_each, is_mended):  # bug 5264
    cluster = ArchivingCluster()
    runs, [store] = archived(cluster, [ring()] * 2), cluster.stores
    key = first_rows(store)
    sound, store.objects[key] = store.objects[key], b"<html>Down for maintenance</html>"

    def judge(case):
        is_unreadable = case.run.endswith("-1") and store.objects[key] != sound
        return Judgement(error="it cannot be read" if is_unreadable else None)

    judge_with(cluster, judge)
    cluster.demand(admin.SetRetention(1, 1 / DAY_S), who=OPERATOR)
    cluster.run(30)
    assert batches(cluster)[batch_of(runs)].has_rows and f"or {runs[0]} is deleted" in trouble(cluster)
    if is_mended:
        store.objects[key] = sound
    else:
        cluster.demand(rq.Delete(runs.pop(0)))
    expire_rows(cluster, judge)
    assert not any(each.error for each in cluster.demand(rq.GetVerdicts(dict.fromkeys(runs, 20))).judgements)


def test_a_report_keeps_its_plots_when_the_rows_expire():
    def judge(case):
        plot = Plot(1, 20, [0.0], [1.0]) if case.plots else None
        return Judgement(
            checks=[CheckResult("small", False, 1, 0, 0, "a.y", None, None, 0.5, plot)], judge=JUDGE_VERSION
        )

    cluster = ArchivingCluster()
    [run] = archived(cluster, [ring()])
    expire_rows(cluster, judge)
    for request in (rq.GetVerdicts({run: 20}, plots=plots) for plots in (True, False)):
        assert cluster.demand(request).judgements == [judge(request)]


def test_a_broker_that_has_no_archive_yet_serves_archived_runs():
    cluster = ArchivingCluster()
    cluster["b1"].kill()
    cluster["b1"].boot()
    cluster["b1"].broker.cluster.archive.stores.all = {}
    cluster.until(lambda: not isinstance(cluster.ask(rq.GetBatches(), "b1"), rq.Failure))
    [run] = cluster.submit([ring()])
    cluster.until(lambda: batches(cluster)[batch_of([run])].is_archived)
    assert cluster.status([run], "b1")[0].state == "finished" and cluster.rows(run, "b1") == ROWS


def test_reruns_that_wait_for_a_hanging_archive_hold_up_no_other(monkeypatch):
    def rerun(run):
        return structs.replace(ring(1), original=Original(run=run, state="finished", last_step=1))

    monkeypatch.setattr("convoy.broker.runs.reruns._AT_ONCE", 1)
    cluster = ArchivingCluster(brokers=1, replicas=1)
    [old] = archived(cluster, [ring(1)])
    cluster.stores[0].fault = "hanging"
    waiting = cluster.submit([rerun(old)] * 3)
    [new] = cluster.finish(cluster.submit([ring(1)]))
    cluster.run(5)
    assert cluster.finish(cluster.submit([rerun(new.id)]), 40)[0].state == "finished"
    assert "finished" not in {status.state for status in cluster.status(waiting)}


@pytest.mark.parametrize("copied", ["no file", "nothing", "half", "half, into its full length"])
def test_rows_that_are_being_copied_in_do_not_expire_without_their_figures(copied):  # bugs 3400 and 3407
    cluster = ArchivingCluster()
    [run], [store] = archived(cluster, [ring()]), cluster.stores
    judge_by_the_files(cluster)
    data = store.objects.pop(key := first_rows(store))
    half = data[: len(data) // 2]
    if copied != "no file":
        store.objects[key] = {"nothing": b"", "half": half}.get(copied, half.ljust(len(data), b"\0"))
    cluster.demand(admin.SetRetention(1, 1 / DAY_S), who=OPERATOR)
    cluster.run(30)
    told, store.objects[key] = trouble(cluster), data
    cluster.until(lambda: not batches(cluster)[batch_of([run])].has_rows)
    assert cluster.demand(rq.GetVerdicts({run: 20})).judgements == [Judgement(step_s=7.0)]
    assert run in told and key.rpartition("/")[2] in told


def test_rows_expire_once_the_run_whose_file_is_gone_is_deleted(a_file_each):
    cluster = ArchivingCluster()
    runs, [store] = archived(cluster, [ring()] * 2), cluster.stores
    del store.objects[first_rows(store)]
    cluster.demand(rq.Delete(runs[0]))
    expire_rows(cluster, lambda case: Judgement(error="it cannot be read" if case.run == runs[0] else None))


@pytest.mark.parametrize("fault", ["down", "full"])
def test_rows_expire_only_once_every_archive_has_the_figures(fault):  # bug 3401
    cluster = ArchivingCluster(archives=2)
    [run], (first, second) = archived(cluster, [ring()]), cluster.stores
    judge_by_the_files(cluster)
    second.fault = fault
    cluster.demand(admin.SetRetention(1, 1 / DAY_S), who=OPERATOR)
    cluster.run(30)
    assert not cluster.prune()[0].files and cluster.rows(run) == ROWS and "archive-2" in trouble(cluster)
    second.fault = None
    cluster.until(lambda: cluster.prune()[0].expired)
    first.fault = "down"
    reboot(cluster, cluster.live())
    cluster.run(15)
    assert cluster.demand(rq.GetVerdicts({run: 20})).judgements == [Judgement(step_s=7.0)]
