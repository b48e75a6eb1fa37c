"""A recovery makes up no deletion or expiry, heeds every mark, and names whatever is missing."""

import os
import threading

import pytest
from msgspec import structs
from sim import admission
from sim.archive.world import ArchivingCluster, FakeStore
from support import toys
from support.archives import DAY_S, archived, await_archiving, batches, expire_rows, judge_with
from support.front import OPERATOR, batch_of, ring
from support.recovery import Recovered, backups
from support.restores import cut

from convoy.broker.archive import settings
from convoy.broker.recover import recovery
from convoy.broker.upkeep.archivist import Archivist
from convoy.errors import Refused
from convoy.log.model import DIRECTORY
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.verdicts import Judgement

ROWS = toys.lockstep(ring(20))


@pytest.fixture
def old(monkeypatch):
    monkeypatch.setattr("convoy.broker.upkeep.sealing.PIECE_BYTES", 1)
    return ArchivingCluster()


def answer_wrongly(store, part, reads):
    """A bare 404 for those reads, counted from 0, of the first such file."""
    get, asked = store.get, []
    file = next(key for key in store.objects if f"/{part}-" in key)
    store.get = lambda key: (
        None if key == file and (asked.append(key) or len(asked) - 1 in reads) else get(key)
    )


def test_the_keep_of_a_batch_that_is_not_archived_holds(old):  # bug 5260
    cut(old, old.hosts)
    batch = batch_of(old.submit([ring(20)]))
    old.run(1)
    stores = backups(old, ["b1"])
    old.demand(rq.Keep(batch))
    old.run(5)
    assert batches(Recovered(old, stores))[batch].kept
    assert Recovered(old, [], clusters=[old.id]).report.lost == {recovery.NO_COPY: [batch]}


@pytest.mark.parametrize("has_marks", [False, True])
def test_a_clusters_folder_is_not_taken_for_an_archive(old, has_marks):  # bug 5261
    runs = archived(old, [ring(1)] * 2)
    if has_marks:
        old.demand(rq.Delete(runs[0]))
        old.run(5)
        del old.stores[0].objects[f"cluster-{old.id}/readme.txt"]
    folder = FakeStore()
    folder.objects = {key.partition("/")[2]: data for key, data in old.stores[0].objects.items()}
    with pytest.raises(Refused, match="is one cluster's folder"):
        Recovered(old, [], {"folder": folder})


@pytest.mark.parametrize("part", ["status", "index", "job", "rows"])
@pytest.mark.parametrize("reads", [{0}, {1}, {0, 1}, {1, 2}])
def test_wrong_answers_delete_nothing_and_hide_nothing(old, part, reads):  # bug 5262
    runs = archived(old, [ring(20)] * 2)
    answer_wrongly(old.stores[0], part, reads)
    try:
        new = Recovered(old, [])
    except OSError:
        assert len(reads) > 1
        return
    new.run(10)
    assert not new.shelves()[0].tombstones() and not new.prune()[0].files
    if not new.report.lost:
        old.stores[0].objects = {k: data for k, data in old.stores[0].objects.items() if old.id not in k}
        assert [new.rows(run) for run in runs] == [ROWS] * 2
    assert len(reads) > 1 or not new.report.lost


def test_rows_that_vanish_between_two_reads_do_not_leave_a_finished_run_without_them(old, monkeypatch):
    monkeypatch.setattr("convoy.broker.recover.archived_run._CACHED_FILES", 0)
    monkeypatch.setattr(recovery.Recovery, "_unrivalled", lambda *_: None)  # so that it becomes logs
    archived(old, [ring(20)])
    answer_wrongly(old.stores[0], "rows", {1, 2})
    with pytest.raises(OSError, match="intact at one time"):
        Recovered(old, [])


def with_a_void_expiry(old, monkeypatch):
    """Its index without rows is written, and the directory does not take it."""
    runs, [store] = archived(old, [ring(20)] * 2), old.stores

    async def decline(*_):
        return False

    monkeypatch.setattr(Archivist, "_seal", decline)
    judge_with(old, lambda _: Judgement())
    old.demand(admin.SetRetention(1, 1 / DAY_S), who=OPERATOR)
    old.until(lambda: sum("/index-" in key for key in store.objects) == 2)
    old.demand(rq.Keep(batch_of(runs)))
    old.run(5)
    return runs, store


def test_a_lost_file_does_not_turn_a_void_expiry_into_a_real_one(old, monkeypatch):  # bug 5263
    runs, store = with_a_void_expiry(old, monkeypatch)
    del store.objects[next(key for key in store.objects if "/rows-" in key)]
    new = Recovered(old, backups(old))
    assert new.report.lost == {recovery.DAMAGED: runs[:1]} and new.rows(runs[1]) == ROWS


@pytest.mark.parametrize("gone", [b".rows.block", b'"has_rows":true'])
def test_figures_in_place_of_rows_that_never_expired_are_a_loss(old, monkeypatch, gone):
    runs, store = with_a_void_expiry(old, monkeypatch)
    store.objects = {key: data for key, data in store.objects.items() if gone not in data}
    new = Recovered(old, backups(old))
    new.run(10)
    assert new.report.lost == {recovery.NO_ROWS: [batch_of(runs)]} and not new.shelves()[0].tombstones()


def test_a_keep_after_the_expiry_is_no_loss(old):
    runs = archived(old, [ring(20)])
    expire_rows(old, lambda _: Judgement())
    old.demand(rq.Keep(batch_of(runs)))
    old.run(5)
    assert Recovered(old, []).report.lost == {}


@pytest.mark.parametrize("store_knows", [True, False])
def test_what_has_expired_stays_gone_after_a_change_of_the_retention(old, store_knows):  # bug 5285
    archived(old, [ring(1)])
    old.demand(admin.SetRetention(2 / DAY_S), who=OPERATOR)
    old.until(lambda: not batches(old))
    old.run(2)
    earlier = backups(old)
    old.demand(admin.SetRetention(1 / DAY_S), who=OPERATOR)
    old.run(5)
    assert Recovered(old, backups(old) if store_knows else earlier).report.batches == (not store_knows)


def test_a_run_that_had_waited_and_then_finished_is_missed(monkeypatch):  # bug 5265
    for name in admission.limits(admission.WAITING_FROM):
        monkeypatch.setattr(name, 1)
    old = ArchivingCluster(archives=0)
    old.finish(runs := old.submit([ring(3)] * 4))
    old.run(3)
    [backup] = backups(old, ["b1"])
    del backup.image.heads[runs[-1]]
    report = Recovered(old, [backup]).report
    assert (report.runs, report.lost) == ({"finished": 3}, {recovery.NO_COPY: runs[-1:]})


def test_stores_without_a_directory_do_not_pass_for_complete():
    old = ArchivingCluster(archives=0)
    cut(old, old.hosts)
    old.submit([ring(3)])
    old.run(1)
    [backup] = backups(old, ["b1"])
    del backup.image.heads[DIRECTORY]
    assert Recovered(old, [backup]).report.lost == {recovery.HIDDEN: [backup.name]}


@pytest.mark.parametrize("typed", [["our"], ["ours", "our"]])
def test_a_cluster_that_no_source_has_is_refused(old, typed):  # bug 5266
    batch, [store] = batch_of(archived(old, [ring(1)])), old.stores
    store.objects = {key.replace(f"cluster-ours/{batch}", batch): data for key, data in store.objects.items()}
    with pytest.raises(Refused, match="no source has anything whole of our,"):
        Recovered(old, [], clusters=typed)


@pytest.mark.parametrize("from_archive", [False, True])
def test_batches_keep_their_order_whatever_the_clocks_said(old, from_archive):  # bug 5276
    for _ in range(4):
        old.finish(old.submit([ring(1)]))
        old.unix_offset_s -= 20
    await_archiving(old)
    times = [each.submitted_at for each in batches(old).values()]
    assert times != sorted(times)
    new = Recovered(old, [] if from_archive else backups(old))
    assert list(batches(new)) == list(batches(old))


def test_a_batch_whose_runs_were_deleted_one_by_one_says_by_whom(old):  # bug 5277
    for run in archived(old, [structs.replace(ring(1), name=name) for name in "ab"]):
        old.demand(rq.Delete(run))
    old.run(5)
    before, after = (
        c.demand(rq.GetBatches(deleted=True)).batches for c in (old, Recovered(old, backups(old)))
    )
    assert after[0].deleted == before[0].deleted is not None


def test_a_deleted_batch_still_says_who_had_cancelled_it(old):  # bug 5011
    batch = batch_of(old.submit([ring(100_000)]))
    old.demand(rq.Cancel(batch))
    old.run(5)
    old.demand(rq.Delete(batch))
    old.run(5)
    before, after = (
        c.demand(rq.GetBatches(deleted=True)).batches for c in (old, Recovered(old, backups(old)))
    )
    assert after[0].cancelled == before[0].cancelled is not None


@pytest.mark.parametrize("exists", [False, True])
def test_two_ways_to_one_folder_are_not_two_archives(tmp_path, exists):  # bug 5270
    (tmp_path / "b").symlink_to("a")
    if exists:
        (tmp_path / "a").mkdir()
    settings.check([str(tmp_path / "a"), str(tmp_path / "c")], is_redundant=False)
    with pytest.raises(ValueError, match="the same place twice"):
        settings.check([str(tmp_path / "a"), str(tmp_path / "b")], is_redundant=False)


def test_an_archive_that_hangs_keeps_no_broker_from_starting(monkeypatch):  # bug 5007
    resolve, is_back = os.path.realpath, threading.Event()
    monkeypatch.setattr(
        os.path, "realpath", lambda at: at if at == "/hung" and is_back.wait(60) else resolve(at)
    )
    (checking := threading.Thread(target=settings.check, args=(["/hung", "/sound"], False))).start()
    checking.join(30)
    has_returned = not checking.is_alive()
    is_back.set()
    assert has_returned
