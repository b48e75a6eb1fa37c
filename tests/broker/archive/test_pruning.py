"""Brokers only add to an archive. Prune removes just what its own running cluster has given up."""

import pytest
from sim.archive.world import ArchivingCluster
from support import toys
from support.archives import (
    DAY_S,
    archived,
    await_archiving,
    damage,
    expire_rows,
    has_traces,
    judge_by_the_files,
    trouble,
)
from support.bucket import serving
from support.front import CUSTOMER, OPERATOR, batch_of, ring
from support.recovery import Recovered, backups
from support.restores import cut, reboot

from convoy.broker.archive import contents, pruning
from convoy.broker.archive.settings import Place
from convoy.broker.archive.shelf import Shelf
from convoy.broker.directory.entries import Deleted, Retention, Vouched
from convoy.broker.directory.state import Directory
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.verdicts import Judgement
from convoy.wire.trust.identity import Identity

ROWS = toys.lockstep(ring())
SOON = 60 / DAY_S


def test_a_deleted_batch_is_unreadable_at_once_gets_a_tombstone_and_goes_only_by_a_prune():
    cluster = ArchivingCluster(archives=2)
    gone, left = archived(cluster, [ring()]), archived(cluster, [ring()])
    before = cluster.stores[0].files()
    cluster.demand(rq.Delete(batch := batch_of(gone)))
    assert "was deleted" in cluster.refusal(rq.GetRows(gone[0]))
    cluster.run(60)
    assert all(shelf.tombstones() == {batch} for shelf in cluster.shelves())
    assert [each.deleted for each in cluster.prune(dry_run=True)] == [[batch]] * 2
    assert all(store.files() == before for store in cluster.stores)
    assert [each.deleted for each in cluster.prune()] == [[batch]] * 2
    assert not any(store.of(batch) for store in cluster.stores) and cluster.rows(left[0]) == ROWS
    assert cluster.prune() == [pruning.Pruned()] * 2


def test_deleting_a_run_rewrites_and_removes_nothing_that_its_batch_needs():  # bugs 3423 and 4060
    cluster = ArchivingCluster(archives=2)
    first, second, third = archived(cluster, [ring()] * 3)
    before = cluster.stores[0].files()
    assert "with its batch's" in cluster.demand(rq.Delete(second)).text
    reboot(cluster, cluster.live())
    cluster.run(60)
    cluster.prune()
    assert all(store.files() == before for store in cluster.stores)
    assert cluster.rows(first) == cluster.rows(third) == ROWS and cluster.refusal(rq.GetRows(second))
    assert [*contents.read(cluster.shelves()).batches[batch_of([first])].statuses] == [1, 3]
    for run in first, third:
        cluster.demand(rq.Delete(run))
    cluster.prune()
    assert not any(store.files() for store in cluster.stores)


def test_a_clone_removes_nothing_and_its_tombstones_are_named_but_not_believed():  # bug 2842
    cluster = ArchivingCluster()
    runs = archived(cluster, [ring()])
    cluster.run(5)
    clone, before = cluster.clone(), cluster.stores[0].files()
    clone.demand(rq.Delete(batch := batch_of(runs)))
    clone.run(30)
    [refused] = cluster.prune()
    assert refused.unknown == [f"deleted/{batch}"] and "nothing was removed" in refused.error
    cluster.remove_by_hand(*refused.unknown)
    assert cluster.prune() == [pruning.Pruned()]
    reboot(cluster, cluster.live())
    cluster.run(30)
    assert cluster.stores[0].files() == before and cluster.rows(runs[0]) == ROWS


def test_what_a_clone_archives_never_replaces_the_real_end_of_a_run():  # bug 3571
    cluster = ArchivingCluster()
    cut(cluster, cluster.hosts)
    runs = cluster.submit([ring()])
    cluster.run(3)
    clone = cluster.clone()
    clone.demand(rq.Cancel(runs[0]))
    await_archiving(clone)
    cut(cluster, cluster.hosts, False)
    cluster.finish(runs)
    await_archiving(cluster)
    cluster.prune()
    assert sum("/index-" in key for key in cluster.stores[0].objects) == 2
    assert cluster.rows(runs[0]) == ROWS
    assert contents.read(cluster.shelves()).batches[batch_of(runs)].statuses[1].state == "finished"


def test_another_clusters_batch_of_the_same_id_is_not_touched():
    ours, theirs = ArchivingCluster(), ArchivingCluster(archives=0, id="theirs")
    runs, [store] = archived(ours, [ring()]), ours.stores
    theirs.use(ours.archives, init=True)
    store.objects |= (copies := {key.replace("ours", "theirs"): data for key, data in store.files().items()})
    ours.demand(rq.Delete(batch_of(runs)))
    ours.prune()
    assert store.files() == copies and [*contents.read(theirs.shelves()).batches] == [batch_of(runs)]


def test_prune_leaves_files_that_it_does_not_know_and_a_batch_that_only_seems_deleted():
    cluster = ArchivingCluster()
    (gone, seeming), [store] = (batch_of(archived(cluster, [ring(1)])) for _ in range(2)), cluster.stores
    broker = cluster["b1"].broker.cluster
    broker.tasks.spawn(broker.directory_log.propose(Deleted(seeming, None, is_inferred=True)))
    cluster.demand(rq.Delete(gone))
    strange = {f"cluster-ours/{gone}/notes.txt": b"mine", "cluster-ours/deleted/.DS_Store": b""}
    store.objects |= strange | {f"cluster-ours/{gone}/1234.draft": b""}
    left = store.of(seeming) | {f"cluster-ours/{gone}/notes.txt": b"mine"}
    assert cluster.prune()[0].deleted == [gone] and store.files() == left
    assert store.objects.items() >= strange.items()


@pytest.mark.parametrize("fault", ["down", "unmounted", "stops"])
def test_a_prune_that_could_not_finish_says_so_and_the_next_one_does(fault):  # bug 3408
    cluster = ArchivingCluster(archives=2)
    [run], (bad, good) = archived(cluster, [ring()]), cluster.stores
    cluster.demand(rq.Delete(run))
    objects, bad.fault, bad.removals_left = bad.objects, fault, 1
    if fault == "unmounted":
        bad.objects = {}
    failed, done = cluster.prune()
    assert failed.error and not failed.deleted and not done.error and not has_traces(good, run)
    bad.objects, bad.fault, bad.removals_left = objects, None, None
    assert has_traces(bad, run) and cluster.prune()[0].deleted and not has_traces(bad, run)


@pytest.mark.parametrize(
    "spoils",
    [
        lambda query: query.get("prefix") == "cluster-a/",
        lambda query: "continuation-token" in query,
        lambda query: "delimiter" in query,
    ],
)
def test_a_listing_that_answers_200_with_an_error_never_reads_as_empty(spoils):  # bug 4061
    batches, file = ["b0000000001", "b0000000002"], f"rows-{'0' * 64}.zip"
    kept = {"cluster-a/readme.txt": b"1", "cluster-a/deleted/b0000000001": b"", "owner/given-to-a": b""}
    answer = admin.Archives("a", [], batches, batches, [])
    with serving(page_keys=2) as server:
        server.objects = kept | {f"cluster-a/{batches[0]}/{file}": b"", f"{batches[1]}/{file}": b""}
        place = Place(at="s3://bucket", endpoint=server.endpoint, access_key_id="a", secret_access_key="b")
        shelf, server.spoils = Shelf(place.open(), "a"), spoils
        with pytest.raises(OSError, match="its listing of"):
            contents.read([shelf])
        assert "its listing of" in pruning.prune([shelf], lambda: answer)[0].error
        server.spoils = lambda query: False
        assert not pruning.prune([shelf], lambda: answer)[0].error and server.objects == kept


def test_a_keep_that_0_7_has_marked_is_known():  # bug 5279
    cluster = ArchivingCluster()
    kept, gone = (batch_of(archived(cluster, [ring(1)])) for _ in range(2))
    cluster.demand(rq.Keep(kept))
    cluster.demand(rq.Delete(gone))
    cluster.shelves()[0].add_marks([f"{kept}.keep-1"])
    assert cluster.prune()[0].deleted == [gone]
    cluster.shelves()[0].add_marks([f"{kept}.keep-3"])
    assert cluster.prune()[0].unknown == [f"kept/{kept}.keep-3"]


def test_an_old_folder_that_lists_no_file_is_reported_and_stops_nothing():
    """SeaweedFS keeps the folder of a pruned batch, and that looks just like a listing that failed."""
    batch, key = "b0000000001", f"b0000000001/rows-{'0' * 64}.zip"
    answer = admin.Archives("a", [], [batch], [batch], [])
    with serving() as server:
        server.objects = {"cluster-a/readme.txt": b"1", "owner/given-to-a": b"", key: b""}
        place = Place(at="s3://bucket", endpoint=server.endpoint, access_key_id="a", secret_access_key="b")
        shelf, server.spoils = Shelf(place.open(), "a"), lambda query: query.get("prefix") == f"{batch}/"
        assert contents.read([shelf]).unreadable == [batch]
        assert pruning.prune([shelf], lambda: answer)[0] == pruning.Pruned(unsure=[batch])
        server.spoils = lambda query: False
        assert pruning.prune([shelf], lambda: answer)[0].deleted == [batch] and key not in server.objects


def test_a_deletion_does_not_wait_for_an_unanswered_read_back(monkeypatch):  # bug 3590
    async def hang(cluster, _):
        await cluster.tasks.sleep(1000)

    monkeypatch.setattr("convoy.broker.upkeep.reading_back.read_back", hang)
    cluster = ArchivingCluster()
    cluster.finish(runs := cluster.submit([ring()]))
    cluster.until(cluster.stores[0].files)
    cluster.demand(rq.Delete(batch_of(runs)))
    cluster.until(cluster.shelves()[0].tombstones, 3)
    assert cluster.prune()[0].deleted and not cluster.stores[0].files()


def test_a_dead_archive_holds_up_no_deletion_and_hides_no_run_from_restarted_brokers():  # bugs 2782 and 3570
    cluster = ArchivingCluster(archives=2)
    (gone, left), (dead, _) = archived(cluster, [ring()] * 2), cluster.stores
    dead.fault = "down"
    cluster.demand(rq.Delete(gone))
    reboot(cluster, cluster.live())
    cluster.run(15)
    assert cluster.rows(left) == ROWS and cluster.shelves()[1].tombstones() == {gone}
    assert cluster.finish(cluster.submit([ring(1)]))[0].state == "finished" and "archive-1" in trouble(
        cluster
    )
    dead.fault = None
    cluster.until(lambda: cluster.shelves()[0].tombstones() == {gone}, 10)


def test_only_an_operator_or_the_timer_learns_what_to_prune():
    cluster = ArchivingCluster()
    for who in OPERATOR, Identity("viewer", admin.OPERATORS_COMPANY, "prune-a"):
        assert cluster.demand(admin.GetArchives(), who=who).cluster == "ours"
    for who in CUSTOMER, Identity("viewer", CUSTOMER.company, "prune-a"):
        assert "only an operator" in cluster.refusal(admin.GetArchives(), who=who)


def test_with_no_directory_an_archive_gives_owners_figures_and_what_is_lost_and_is_never_taken_for_empty():
    cluster = ArchivingCluster(archives=2)
    expired = batch_of(archived(cluster, [ring()]))
    expire_rows(cluster, lambda case: Judgement(step_s=7.0))
    cluster.demand(admin.SetRetention(None), who=OPERATOR)
    whole, broken = (batch_of(archived(cluster, [ring()])) for _ in range(2))
    for store in cluster.stores:
        damage(store, "index", broken)
    read = contents.read(shelves := cluster.shelves())
    assert {id: each.seal.has_rows for id, each in read.batches.items()} == {expired: False, whole: True}
    assert (read.unreadable, read.tombstones) == ([broken], {f"{expired}.rows"})
    assert read.batches[whole].batch == cluster["b1"].broker.cluster.directory.batches[whole]
    assert [key for key, _ in contents.members(shelves, read.batches[expired].index, "figures")] == [(1, 0)]
    cluster.stores[1].objects = {}
    with pytest.raises(OSError, match="no folder for this cluster"):
        contents.read(shelves)


def put_back_in_time(newer, days=1 / DAY_S, rows_days=None):
    """`newer` acts on a batch. Brokers that never heard of that then let it expire, and delete another."""
    cluster = ArchivingCluster(archives=2)
    runs, other = archived(cluster, [ring()]), archived(cluster, [ring()])
    cluster.run(5)
    earlier = cluster.clone()
    newer(cluster, batch_of(runs))
    cluster.run(5)
    earlier.demand(rq.Delete(batch_of(other)))
    judge_by_the_files(earlier)
    earlier.demand(admin.SetRetention(days, rows_days), who=OPERATOR)
    earlier.until(lambda: any(name.startswith(batch_of(runs)) for name in tombstones(earlier)), 200)
    earlier.run(5)
    return earlier, runs[0]


def tombstones(cluster):
    return cluster["b1"].broker.cluster.directory.tombstones


def keep(cluster, batch):
    cluster.demand(rq.Keep(batch))


def keep_again(cluster, batch):
    for off in False, True, False:
        cluster.demand(rq.Keep(batch, off=off))


def archive_another(cluster, _):
    archived(cluster, [ring()])


@pytest.mark.parametrize("newer", [keep, keep_again, archive_another])
@pytest.mark.parametrize("in_both", [True, False])
def test_brokers_that_are_older_than_any_archive_prune_nothing(newer, in_both):  # bug 4244
    cluster, _ = put_back_in_time(newer)
    for path in () if in_both else cluster.prune(dry_run=True)[0].unknown:
        cluster.remove_by_hand(path, cluster.stores[:1])
    before, (first, second) = [dict(store.objects) for store in cluster.stores], cluster.prune()
    assert [store.objects for store in cluster.stores] == before
    assert second.unknown and bool(first.unknown) == in_both and first.error and second.error


@pytest.mark.parametrize("periods", [(1 / DAY_S, None), (1, 1 / DAY_S)])
@pytest.mark.parametrize("has_stores", [True, False])
def test_a_recovery_brings_back_what_expired_as_its_keep_was_forgotten(periods, has_stores):  # bug 4244
    cluster, run = put_back_in_time(keep, *periods)
    cluster.prune()
    new = Recovered(cluster, backups(cluster) if has_stores else [])
    [batch] = new.demand(rq.GetBatches()).batches
    assert batch.kept and new.rows(run) == ROWS and new.prune() == [pruning.Pruned()] * 2


@pytest.mark.parametrize("lifts", [True, False])
def test_a_keep_that_has_ended_stops_no_prune_and_no_deletion_in_a_recovery(lifts):
    cluster = ArchivingCluster()
    keep(cluster, batch := batch_of(archived(cluster, [ring()])))
    cluster.run(5)
    if lifts:
        cluster.demand(rq.Keep(batch, off=True))
        cluster.demand(admin.SetRetention(1 / DAY_S), who=OPERATOR)
    else:
        cluster.demand(rq.Delete(batch))
    cluster.until(cluster.shelves()[0].tombstones, 200)
    assert not Recovered(cluster, []).status() and cluster.prune()[0].deleted == [batch]


def lengthen(cluster, _):
    cluster.demand(admin.SetRetention(365), who=OPERATOR)


def test_brokers_that_have_forgotten_only_a_longer_retention_prune_nothing():  # bug 4246
    cluster, run = put_back_in_time(lengthen)
    cluster.prune()
    assert all(has_traces(store, run) for store in cluster.stores)


@pytest.mark.parametrize(
    "change",
    [admin.SetRetention(365), admin.SetRetention(None), admin.SetRetention(1, 2 * SOON), "keep"],
    ids=["longer", "off", "rows", "keep"],
)
@pytest.mark.parametrize("periods", [(SOON, None), (1, SOON)], ids=["batch", "rows"])
@pytest.mark.parametrize("has_stores", [True, False])
def test_what_expired_by_an_old_setting_outlasts_making_the_change_again(change, periods, has_stores):
    def make(cluster):
        cluster.ask(rq.Keep(batch)) if change == "keep" else cluster.demand(change, who=OPERATOR)
        cluster.run(2)

    real = ArchivingCluster()
    batch = batch_of(runs := archived(real, [ring()]))
    real.demand(admin.SetRetention(*periods), who=OPERATOR)
    earlier = real.clone()
    make(real)
    judge_by_the_files(earlier)
    earlier.until(lambda: tombstones(earlier), 400)
    make(earlier)
    assert earlier.prune()[0].unknown
    assert Recovered(earlier, backups(earlier) if has_stores else []).rows(runs[0]) == ROWS


def test_a_vouching_that_suspends_the_retention_leaves_a_mark():
    directory = Directory({})
    for index, entry in enumerate([Retention(30), Retention(30), Vouched(2)], 1):
        directory.apply(index, entry)
    assert len(directory.keep_marks.all) == 2


@pytest.mark.parametrize("has_stores", [True, False])
def test_what_expired_and_was_pruned_stays_gone_under_a_later_retention(has_stores):
    cluster = ArchivingCluster()
    batch, stores = batch_of(archived(cluster, [ring()])), backups(cluster) if has_stores else []
    cluster.demand(admin.SetRetention(1 / DAY_S), who=OPERATOR)
    cluster.until(cluster.shelves()[0].tombstones, 200)
    lengthen(cluster, batch)
    cluster.run(2)
    assert cluster.prune()[0].deleted == [batch]
    assert not (new := Recovered(cluster, stores)).status() and not new.report.lost
