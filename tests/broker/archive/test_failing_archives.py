"""An archive or a file that is dead, full, slow or damaged holds up only those who need it."""

import pytest
from msgspec import structs
from sim.archive.story import has_traces, is_whole
from sim.archive.world import ArchivingCluster, FakeStore
from support import toys
from support.archives import DAY_S, archived, batches, damage, trouble
from support.front import OPERATOR, batch_of, ring
from support.restores import reboot

from convoy.broker.archive import files
from convoy.broker.base.tasks import Future
from convoy.scenario.model.definition import Original
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.verdicts import CheckResult, Judgement, Plot

ROWS = toys.lockstep(ring())


@pytest.fixture
def a_file_each(monkeypatch):
    monkeypatch.setattr("convoy.broker.upkeep.sealing.PIECE_BYTES", 1)


def expire_rows(cluster, judge):
    def answer(case):
        (judged := Future()).set(judge(case))
        return judged

    for machine in cluster.machines.values():
        machine.broker.verdicts.judge = answer
    cluster.demand(admin.SetRetention(1, 1 / DAY_S), who=OPERATOR)
    cluster.until(lambda: not any("/rows-" in key for key in cluster.stores[0].objects))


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
    cluster.use(cluster.archives | {"archive-3": FakeStore()})
    dead, sound, new = cluster.stores
    dead.fault = fault
    reboot(cluster, cluster.live())
    cluster.until(lambda: new.files() == sound.files())
    cluster.demand(rq.Delete(runs[0]))
    cluster.demand(rq.Delete(batch_of(other)))
    cluster.until(lambda: not any(has_traces(s, run) for s in (sound, new) for run in (runs[0], *other)))
    assert "archive-1" in trouble(cluster) and cluster.rows(runs[1]) == ROWS
    dead.fault = None
    cluster.until(lambda: dead.files() == sound.files(), 100)


def test_an_empty_folder_in_an_archives_place_gets_no_batch_and_no_deletion_counts_as_done_there():
    cluster = ArchivingCluster()
    (gone, _), [store] = (archived(cluster, [ring(1)]) for _ in range(2)), cluster.stores
    hidden, store.objects = store.objects, {}
    cluster.demand(rq.Delete(batch_of(gone)))
    cluster.finish(cluster.submit([ring(1)]))
    cluster.run(20)
    assert not store.objects and "Mount it" in trouble(cluster)
    store.objects = hidden
    cluster.until(lambda: not store.list(batch_of(gone)))


@pytest.mark.parametrize("by", ["delete", "retention"])
def test_a_full_archive_is_freed(by):
    cluster = ArchivingCluster()
    runs, [store] = archived(cluster, [ring()] * 2), cluster.stores
    store.room_bytes = store.size_bytes
    cluster.finish(waiting := cluster.submit([ring()]))
    cluster.until(lambda: "No space" in trouble(cluster))
    if by == "delete":
        cluster.demand(rq.Delete(runs[0]))
        cluster.until(lambda: not has_traces(store, runs[0]))
        assert cluster.rows(runs[1]) == ROWS
    else:
        cluster.demand(rq.Delete(batch_of(waiting)))
        expire_rows(cluster, lambda case: Judgement())
        assert not batches(cluster)[batch_of(runs)].has_rows


def test_an_archive_that_takes_nothing_loses_a_deleted_runs_own_rows_and_keeps_the_rest(a_file_each):
    cluster = ArchivingCluster(archives=2)
    runs, (full, other) = archived(cluster, [ring()] * 2), cluster.stores
    full.fault, doomed, before = "full", first_rows(full), full.files()
    cluster.demand(rq.Delete(runs[0]))
    cluster.until(lambda: doomed not in full.objects and not has_traces(other, runs[0]))
    assert all("/rows-" in key and before[key][30:32] == b"1/" for key in before.keys() - full.objects.keys())
    full.fault = None
    cluster.until(lambda: is_whole(full, runs[1]) and not has_traces(full, runs[0]))


def test_a_run_with_a_damaged_file_is_deleted_with_that_file(a_file_each):
    cluster = ArchivingCluster()
    runs, [store] = archived(cluster, [ring()] * 3), cluster.stores
    store.objects[spoilt := first_rows(store)] = b"spoilt"
    for run in runs[::2]:
        cluster.demand(rq.Delete(run))
    cluster.until(lambda: not any(has_traces(store, run) for run in runs[::2]))
    assert spoilt not in store.objects and cluster.rows(runs[1]) == ROWS


def test_a_damaged_file_that_other_runs_share_stays_until_a_sound_copy_can_be_purged():
    cluster = ArchivingCluster()
    runs, [store] = archived(cluster, [ring()] * 2), cluster.stores
    sound = store.objects[key := first_rows(store)]
    damage(store, "rows")
    cluster.demand(rq.Delete(runs[0]))
    cluster.until(lambda: not has_traces(store, runs[0]) and "damaged" in trouble(cluster))
    assert key in store.objects
    store.objects[key] = sound
    cluster.until(lambda: not has_traces(store, runs[0]))
    assert cluster.rows(runs[1]) == ROWS


def test_rows_expire_though_one_runs_are_damaged(a_file_each):
    cluster = ArchivingCluster()
    runs, [store] = archived(cluster, [ring()] * 2), cluster.stores
    store.objects[first_rows(store)] = b"spoilt"
    expire_rows(cluster, lambda case: Judgement(error="it cannot be read" if case.run == runs[0] else None))
    spoilt, sound = cluster.demand(rq.GetVerdicts(dict.fromkeys(runs, 20))).judgements
    assert "were damaged" in spoilt.error and not sound.error


def test_a_report_keeps_its_plots_when_the_rows_expire():
    def judge(case):
        plot = Plot(1, 20, [0.0], [1.0]) if case.plots else None
        return Judgement(checks=[CheckResult("small", False, 1, 0, 0, "a.y", None, None, 0.5, plot)])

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


def judge_by_the_files(cluster):
    def answer(case):
        stored = (each for store in cluster.stores for each in store.objects.items())
        has_rows = any("/rows-" in key and files.is_intact(key, data) for key, data in stored)
        (judged := Future()).set(Judgement(step_s=7.0) if has_rows else Judgement(error="it cannot be read"))
        return judged

    for machine in cluster.machines.values():
        machine.broker.verdicts.judge = answer


def test_rows_that_are_missing_for_a_while_do_not_expire_without_their_figures():  # bug 3400
    cluster = ArchivingCluster()
    [run], [store] = archived(cluster, [ring()]), cluster.stores
    judge_by_the_files(cluster)
    data = store.objects.pop(key := first_rows(store))
    cluster.demand(admin.SetRetention(1, 1 / DAY_S), who=OPERATOR)
    cluster.run(30)
    told, store.objects[key] = trouble(cluster), data
    cluster.until(lambda: not batches(cluster)[batch_of([run])].has_rows)
    assert cluster.demand(rq.GetVerdicts({run: 20})).judgements == [Judgement(step_s=7.0)]
    assert run in told and key in told


def test_rows_expire_once_the_run_whose_file_is_gone_is_deleted(a_file_each):
    cluster = ArchivingCluster()
    runs, [store] = archived(cluster, [ring()] * 2), cluster.stores
    del store.objects[first_rows(store)]
    cluster.demand(rq.Delete(runs[0]))
    expire_rows(cluster, lambda case: Judgement(error="it cannot be read" if case.run == runs[0] else None))


@pytest.mark.parametrize("away", ["down", "hanging", "unmounted"])
def test_figures_outlast_a_spell_without_the_only_archive_that_took_them(away):  # bug 3401
    cluster = ArchivingCluster(archives=2)
    [run], (good, stale) = archived(cluster, [ring()]), cluster.stores
    judge_by_the_files(cluster)
    stale.fault = "full"
    cluster.demand(admin.SetRetention(1, 1 / DAY_S), who=OPERATOR)
    cluster.until(lambda: not any("/rows-" in key for key in good.objects | stale.objects))
    cluster.run(12)
    hidden, good.objects, good.fault, stale.fault = good.objects, {}, away, None
    cluster.run(100)
    has_gone_back = batches(cluster)[batch_of([run])].has_rows
    good.objects, good.fault = hidden, None
    cluster.run(160)
    assert cluster.demand(rq.GetVerdicts({run: 20})).judgements == [Judgement(step_s=7.0)]
    assert away == "unmounted" or not has_gone_back
