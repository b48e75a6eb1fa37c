"""A file or a mount that is away for a while costs nothing once it is back."""

import pytest
from broker.archive.test_failing_archives import ROWS, first_rows, judge_by_the_files
from broker.archive.test_restored_brokers import as_first_written, restored_under_way, states
from broker.archive.test_saved_inputs import ask
from broker.submit.test_shared_tables import case, table
from sim.archive.story import has_traces, is_whole
from sim.archive.world import ArchivingCluster
from support.archives import DAY_S, archived, await_archiving, batches, damage, trouble
from support.front import OPERATOR, batch_of, ring
from support.restores import back_up, cut, reboot

from convoy.broker.runs.table_store import TableStore
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.verdicts import Judgement


def take_away(store, part):
    return {key: store.objects.pop(key) for key in list(store.objects) if f"/{part}-" in key}


def end_the_other_way(cluster, runs):
    """So that the first run must come from the archive, and the last from its log."""
    cluster.stores[0].fault = "down"
    cluster.accept_loss()
    cluster.demand(rq.Cancel(runs[0]))
    cut(cluster, cluster.hosts, False)
    cluster.finish(runs[1:])
    reboot(cluster, cluster.live())  # which empties their caches
    cluster.stores[0].fault = None


def test_a_merge_waits_for_replay_data_that_is_missing():  # bug 3405
    runs = restored_under_way(cluster := ArchivingCluster())
    hidden = take_away(store := cluster.stores[0], "exchange")
    end_the_other_way(cluster, runs)
    cluster.run(30)
    told = trouble(cluster)
    store.objects |= hidden
    await_archiving(cluster)
    cluster.run(100)
    assert [ask(cluster, run).problem for run in runs] == [""] * 3
    assert min(hidden) in told


def test_a_merge_does_not_wait_for_replay_data_that_is_damaged():
    runs = restored_under_way(cluster := ArchivingCluster())
    damage(cluster.stores[0], "exchange")
    end_the_other_way(cluster, runs)
    await_archiving(cluster)
    assert states(cluster, runs) == ["finished"] * 3


@pytest.mark.parametrize("is_log_lost", [False, True])
def test_a_merge_waits_for_a_missing_table_only_if_its_log_is_lost(is_log_lost, monkeypatch):  # bug 3405
    read, is_lost = TableStore.read, False
    monkeypatch.setattr(TableStore, "read", lambda *arguments: not is_lost and read(*arguments))
    cluster = ArchivingCluster()
    runs = restored_under_way(cluster, scenario=case(0))
    hidden = take_away(store := cluster.stores[0], "table")
    end_the_other_way(cluster, runs)
    is_lost = is_log_lost
    cluster.run(40)
    has_waited = not batches(cluster)[batch_of(runs)].is_archived
    store.objects |= hidden
    await_archiving(cluster)
    assert cluster.demand(rq.GetTable(runs[0], 0)).numbers.values == table().values
    assert has_waited == is_log_lost


def test_a_batch_is_not_taken_in_without_the_names_that_a_missing_file_holds():  # bug 3406
    cluster = ArchivingCluster()
    archived(cluster, [ring(1)])
    backups, [store] = back_up(cluster), cluster.stores
    old, [new] = store.files(), archived(cluster, [ring(1)])
    as_first_written(store)
    hidden = take_away(store, "status")
    store.objects |= old
    cluster.restore(backups)
    cluster.accept_loss()
    cluster.run(20)
    store.objects |= hidden
    cluster.run(100)
    assert new in [each.id for each in cluster.demand(rq.GetStatus([], named="ring")).runs]


@pytest.mark.parametrize("copied", ["nothing", "half", "half, into its full length"])
def test_rows_that_are_being_copied_in_do_not_expire_without_their_figures(copied):  # bug 3407
    cluster = ArchivingCluster()
    [run], [store] = archived(cluster, [ring()]), cluster.stores
    judge_by_the_files(cluster)
    data = store.objects[key := first_rows(store)]
    half = data[: len(data) // 2]
    store.objects[key] = {"nothing": b"", "half": half}.get(copied, half.ljust(len(data), b"\0"))
    cluster.demand(admin.SetRetention(1, 1 / DAY_S), who=OPERATOR)
    cluster.run(30)
    store.objects[key] = data
    cluster.until(lambda: not batches(cluster)[batch_of([run])].has_rows)
    assert cluster.demand(rq.GetVerdicts({run: 20})).judgements == [Judgement(step_s=7.0)]


@pytest.mark.parametrize("rows_expire", [False, True])
def test_a_mount_that_was_empty_beside_another_archive_catches_up_and_undoes_nothing(rows_expire):
    cluster = ArchivingCluster(archives=2)
    (gone, left), whole = archived(cluster, [ring()] * 2), archived(cluster, [ring()])
    judge_by_the_files(cluster)
    mount, other = cluster.stores
    hidden, mount.objects = mount.objects, {}
    [new] = archived(cluster, [ring()])
    cluster.demand(rq.Delete(gone))
    cluster.demand(rq.Delete(batch_of(whole)))
    if rows_expire:
        cluster.demand(admin.SetRetention(1, 1 / DAY_S), who=OPERATOR)
    cluster.run(60)
    mount.objects, before = hidden, other.files()
    cluster.run(60)
    assert other.files() == before and not trouble(cluster)
    assert is_whole(mount, left) and is_whole(mount, new)
    assert not any(has_traces(mount, run) for run in (gone, *whole))
    other.fault = "down"
    reboot(cluster, cluster.live())
    cluster.run(15)
    assert all("was deleted" in cluster.refusal(rq.GetRows(run)) for run in (gone, *whole))
    if rows_expire:
        assert not any("/rows-" in key for key in mount.objects)
        assert cluster.demand(rq.GetVerdicts({left: 20, new: 20})).judgements == [Judgement(step_s=7.0)] * 2
    else:
        assert cluster.rows(left) == cluster.rows(new) == ROWS


def test_a_restore_beside_an_empty_mount_and_a_stale_archive_is_put_right_by_the_mount():
    cluster = ArchivingCluster(archives=2)
    (gone, left), (mount, stale) = archived(cluster, [ring()] * 2), cluster.stores
    backups, old = back_up(cluster), dict(stale.objects)
    [new] = archived(cluster, [ring()])
    cluster.demand(rq.Delete(gone))
    cluster.until(lambda: not has_traces(mount, gone))
    cluster.restore(backups)
    hidden, mount.objects, stale.objects = mount.objects, {}, old
    cluster.accept_loss()
    cluster.demand(admin.ClaimArchive(), who=OPERATOR)
    cluster.run(30)
    mount.objects = hidden
    cluster.run(30)
    assert cluster.rows(left) == cluster.rows(new) == ROWS
    assert "was deleted" in cluster.refusal(rq.GetRows(gone))


@pytest.mark.xfail(strict=True, reason="bug 3408: an empty mount point is filled like a new archive")
def test_a_deleted_batch_is_not_left_under_a_mount():
    cluster = ArchivingCluster(archives=2)
    [run], mount = archived(cluster, [ring()]), cluster.stores[0]
    hidden, mount.objects = mount.objects, {}
    cluster.run(30)
    beneath, mount.objects = mount.files(), hidden
    cluster.demand(rq.Delete(batch_of([run])))
    cluster.until(lambda: not any(store.files() for store in cluster.stores))
    assert not beneath
