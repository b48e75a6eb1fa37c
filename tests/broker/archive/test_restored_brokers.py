"""A restore takes nothing from the archive, and gets back all that is there."""

import hashlib
import json

import pytest
from msgspec import structs
from sim.archive.world import ArchivingCluster
from support import toys
from support.archives import DAY_S, archived, await_archiving, batches, damage, trouble
from support.front import OPERATOR, RIVAL, batch_of, ring
from support.restores import back_up, cut, reboot

from convoy.broker.base.tasks import Future
from convoy.broker.upkeep.ownership import home
from convoy.log.model import DIRECTORY
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.verdicts import Judgement

ROWS = toys.lockstep(ring())


def states(cluster, runs):
    return [status.state for status in cluster.status(runs)]


def as_first_written(store):
    """Takes from each index the fields that the first build of 0.6.0 did not write."""
    fields = "format", "about", "batch", "customer", "ended_at", "without", "has_rows", "pieces"
    for key in [key for key in store.objects if "/index-" in key]:
        index = json.loads(store.objects.pop(key))
        data = json.dumps({name: index[name] for name in fields}).encode()
        store.objects[f"{index['batch']}/index-{hashlib.sha256(data).hexdigest()}.json"] = data


def restored_under_way(cluster, count=3, meanwhile=lambda: None):
    """The archive has the last run cancelled and the others finished. The hosts are left cut off."""
    cut(cluster, cluster.hosts)
    runs = cluster.submit([ring()] * count)
    cluster.run(1)
    backups = back_up(cluster)
    cluster.demand(rq.Cancel(runs[-1]))
    cut(cluster, cluster.hosts, False)
    cluster.finish(runs)
    await_archiving(cluster)
    meanwhile()
    cluster.restore(backups)
    cluster.until(lambda: cluster["b1"].logs.losses)
    cut(cluster, cluster.hosts)
    return runs


@pytest.mark.parametrize("at_once", [1, 3])
def test_a_batch_that_was_under_way_in_the_backup_gets_its_archived_end_back(at_once, monkeypatch):
    monkeypatch.setattr("convoy.broker.submit.submission._MOST_AT_ONCE", at_once)
    runs = restored_under_way(cluster := ArchivingCluster())
    cluster.accept_loss()
    await_archiving(cluster)
    assert states(cluster, runs) == ["finished", "finished", "cancelled"]
    assert [cluster.rows(run) for run in runs[:2]] == [ROWS] * 2


@pytest.mark.parametrize("away", ["down", "unmounted"])
def test_runs_that_finished_before_a_restore_and_after_it_are_all_kept(away):
    runs = restored_under_way(cluster := ArchivingCluster())
    [store] = cluster.stores
    hidden, store.objects, store.fault = store.objects, {}, away
    cluster.accept_loss()
    cluster.demand(rq.Cancel(runs[0]))
    cut(cluster, cluster.hosts, False)
    assert [status.state for status in cluster.finish(runs)] == ["cancelled", "finished", "finished"]
    cluster.run(10)
    assert batches(cluster)[batch_of(runs)].is_archived == (away == "unmounted")
    store.objects, store.fault = hidden | store.files(), None
    cluster.until(lambda: states(cluster, runs) == ["finished"] * 3)
    assert [cluster.rows(run) for run in runs] == [ROWS] * 3


def test_a_run_whose_archived_rows_are_damaged_keeps_its_log_and_finishes_again():
    runs = restored_under_way(cluster := ArchivingCluster())
    damage(cluster.stores[0], "rows")
    cluster.accept_loss()
    cluster.run(20)
    cut(cluster, cluster.hosts, False)
    await_archiving(cluster)
    assert cluster.rows(runs[0]) == ROWS


def test_a_run_that_finishes_after_a_restore_keeps_its_rows_beside_runs_whose_rows_had_expired():
    cluster, judgement = ArchivingCluster(), Future()
    [store] = cluster.stores
    judgement.set(Judgement(step_s=7.0))
    for machine in cluster.machines.values():
        machine.broker.verdicts.judge = lambda case: judgement

    def expire():
        cluster.demand(admin.SetRetention(1, 1 / DAY_S), who=OPERATOR)
        cluster.until(lambda: not any("/rows-" in key for key in store.objects))
        store.fault = "down"

    old, new = restored_under_way(cluster, 2, expire)
    cluster.accept_loss()
    cluster.demand(rq.Cancel(old))
    cut(cluster, cluster.hosts, False)
    cluster.finish([new])
    store.fault = None
    await_archiving(cluster)
    assert states(cluster, [old, new]) == ["finished"] * 2 and cluster.rows(new) == ROWS
    assert "has removed the rows" in cluster.refusal(rq.GetRows(old))
    assert cluster.demand(rq.GetVerdicts({old: 20})).judgements == [judgement.value]


@pytest.mark.parametrize("place", ["elsewhere", "home"], ids=["another folder", "cloned machines"])
def test_a_restore_on_trial_reads_the_archive_and_changes_none_of_its_batches(place):
    cluster = ArchivingCluster(archives=2)
    first, second = archived(cluster, [ring()] * 2), archived(cluster, [ring()])
    before = [store.files() for store in cluster.stores]
    cluster.run(5)
    for store in cluster.stores:
        store.fault = "down"  # until both clusters' clocks run
    trial = cluster.on_trial(back_up(cluster), place)
    for store in cluster.stores:
        store.fault = None
    assert trial.rows(first[0]) == ROWS
    trial.demand(rq.Delete(first[0]))
    trial.demand(rq.Delete(batch_of(second)))
    trial.submit([ring(1)])
    for _ in range(60):
        cluster.run(0.5)
        trial.run(0.5)
    assert [store.files() for store in cluster.stores] == before
    assert "claim-archive" in trouble(trial) and not trouble(cluster)
    archived(cluster, [ring(1)])


def test_a_restore_that_nobody_notices_does_not_undo_a_keep():
    cluster = ArchivingCluster()
    runs = archived(cluster, [ring()])
    cluster.demand(admin.SetRetention(30 / DAY_S), who=OPERATOR)
    cluster.run(1)
    backups, before = back_up(cluster), cluster.stores[0].files()
    cluster.demand(rq.Keep(batch_of(runs)))
    cluster.run(0.5)
    cut(cluster, cluster.hosts)
    cluster.restore(backups)
    cluster.run(60)
    assert not batches(cluster) and cluster.stores[0].files() == before


def test_brokers_that_were_restored_elsewhere_claim_the_archive_and_shut_the_old_ones_out():
    old = ArchivingCluster()
    first, second = archived(old, [ring()]), archived(old, [ring()])
    new = old.on_trial(back_up(old))
    assert new.refusal(admin.ClaimArchive())
    assert "archive-1" in new.demand(admin.ClaimArchive(), who=OPERATOR).text
    old.demand(rq.Delete(batch_of(first)))
    old.run(20)
    new.demand(rq.Delete(batch_of(second)))
    new.until(lambda: not new.stores[0].list(batch_of(second)))
    assert new.rows(first[0]) == ROWS and "claim-archive" in trouble(old)


def test_any_broker_that_survives_a_write_off_keeps_the_archive_for_its_cluster():
    cluster = ArchivingCluster(brokers=6)
    runs, lost = archived(cluster, [ring(1)]), list(cluster["b1"].logs.members(DIRECTORY))
    for name in lost:
        cluster[name].kill()
    cluster.run(8)
    cluster.demand(admin.Override(lost, True), who=OPERATOR)
    cluster.run(10)
    cluster.demand(rq.Delete(batch_of(runs)))
    cluster.until(lambda: not cluster.stores[0].files())


def test_a_home_is_one_clusters_folder_however_it_is_reached(tmp_path):
    (tmp_path / "link").symlink_to(data := tmp_path / "data")
    assert home("a", data) == home("a", tmp_path / "link")
    assert len({home("a", data), home("b", data), home("a", tmp_path / "trial")}) == 3


@pytest.mark.parametrize("has_record", [True, False])
def test_batches_newer_than_the_backup_are_read_past_a_dead_archive_and_can_be_deleted(
    has_record, monkeypatch
):
    monkeypatch.setattr("convoy.broker.submit.submission._MOST_AT_ONCE", 2)
    cluster = ArchivingCluster(archives=2)
    backups, submission = back_up(cluster), cluster.submission([ring()] * 4, scouts=False)
    cluster.finish(runs := [run.id for run in cluster.demand(submission).runs])
    cluster.demand(rq.Delete(deleted := runs.pop()))
    await_archiving(cluster)
    cluster.run(10)
    before = cluster.status(runs)
    for store in () if has_record else cluster.stores:
        as_first_written(store)
        before = [structs.replace(status, submitted_by=None) for status in before]
    for store in cluster.stores:
        store.fault = "down"
    cluster.restore(backups)
    cluster.accept_loss()
    [newest] = cluster.submit([ring(1)])
    cluster.stores[1].fault = None
    cluster.run(15)
    assert cluster.status([batch_of(runs)]) == before and cluster.rows(runs[2]) == ROWS
    assert [status.id for status in cluster.status(["last"])] == [newest]
    assert "was deleted" in cluster.refusal(rq.GetRows(deleted))
    assert cluster.refusal(rq.GetRows(runs[0]), who=RIVAL)
    assert bool(batches(cluster)[batch_of(runs)].kept) != has_record
    assert not has_record or cluster.demand(submission).batch == batch_of(runs)
    cluster.stores[0].fault = None
    cluster.demand(rq.Delete(batch_of(runs)))
    cluster.until(lambda: not any(store.list(batch_of(runs)) for store in cluster.stores))


def test_another_clusters_archive_is_neither_taken_in_nor_written_to():
    cluster, other = ArchivingCluster(), ArchivingCluster(1, archives=0)
    archived(cluster, [ring(1)])
    before = dict(cluster.stores[0].objects)
    other.use(cluster.archives)
    other.id = other.place = "other"
    reboot(other, other.live())
    other.run(10)
    other.finish(runs := other.submit([ring(1)]))
    other.run(10)
    assert list(batches(other)) == [batch_of(runs)] and "claim-archive" in trouble(other)
    assert cluster.stores[0].objects == before
