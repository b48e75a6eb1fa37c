"""A restore takes nothing from the archive, and gets back all that is there."""

import hashlib
import json
from types import SimpleNamespace

import msgspec
import pytest
from msgspec import structs
from sim.archive.story import has_traces
from sim.archive.world import ArchivingCluster
from support import toys
from support.archives import DAY_S, archived, await_archiving, batches, damage, trouble
from support.front import OPERATOR, RIVAL, batch_of, ring
from support.restores import back_up, cut, reboot

from convoy.broker.archive import files
from convoy.broker.base.tasks import Future
from convoy.broker.directory.directory_log import DirectoryLog
from convoy.broker.directory.entries import Cancelled, Paused
from convoy.broker.upkeep.ownership import home
from convoy.client.api.following import Following
from convoy.errors import Refused
from convoy.log.model import DIRECTORY
from convoy.master.report import Report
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


def restored_under_way(cluster, count=3, meanwhile=lambda: None, scenario=None):
    """The archive has the last run cancelled and the others finished. The hosts are left cut off."""
    cut(cluster, cluster.hosts)
    runs = cluster.submit([scenario or ring()] * count)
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
    assert cluster.demand(rq.GetRunIds(batch_of(runs))).edition


@pytest.mark.parametrize("away", ["down", "unmounted"])
def test_runs_that_finished_before_a_restore_and_after_it_are_all_kept(away):
    runs = restored_under_way(cluster := ArchivingCluster())
    [store] = cluster.stores
    hidden, store.objects, store.fault = store.objects, {}, away
    cluster.accept_loss()
    if away == "unmounted":
        cluster.demand(admin.ClaimArchive(accept_loss=True), who=OPERATOR)
    cluster.demand(rq.Cancel(runs[0]))
    cut(cluster, cluster.hosts, False)
    cluster.finish(runs[1:])
    cluster.run(10)
    assert states(cluster, runs) == ["stalled" if away == "down" else "cancelled", "finished", "finished"]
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
    assert cluster.rows(runs[0]) == ROWS and cluster.stores[0].files() == before
    assert "suspended" in cluster.demand(admin.ClaimArchive(), who=OPERATOR).text
    cluster.run(60)
    assert cluster.rows(runs[0]) == ROWS and cluster.stores[0].files() == before
    cluster.demand(admin.SetRetention(30 / DAY_S), who=OPERATOR)
    cluster.until(lambda: not cluster.stores[0].files())


def test_an_archive_that_has_batches_and_no_mark_is_only_read_until_it_is_claimed():
    cluster = ArchivingCluster()
    [store] = cluster.stores
    first, second = archived(cluster, [ring()]), archived(cluster, [ring()])
    backups, before = back_up(cluster), store.files()
    store.objects = dict(before)
    trial = cluster.on_trial(backups)
    trial.demand(rq.Delete(batch_of(second)))
    trial.run(30)
    assert store.objects == before and trial.rows(first[0]) == ROWS and "claim-archive" in trouble(trial)
    trial.demand(admin.ClaimArchive(), who=OPERATOR)
    trial.until(lambda: not store.list(batch_of(second)))


def test_a_large_batch_is_paused_before_its_runs_are_cancelled_again(monkeypatch):
    monkeypatch.setattr("convoy.broker.submit.submission._MOST_AT_ONCE", 2)
    monkeypatch.setattr("convoy.broker.admission.admitter.QUEUE_RUNS", 1)
    cluster, proposed = ArchivingCluster(), []
    cut(cluster, cluster.hosts)
    runs = cluster.submit([ring()] * 40)
    cluster.run(3)
    backups = back_up(cluster)
    cluster.demand(rq.Cancel(batch_of(runs)))
    cut(cluster, cluster.hosts, False)
    archived(cluster, [ring(1)])
    propose = DirectoryLog.propose
    monkeypatch.setattr(
        DirectoryLog,
        "propose",
        lambda log, entry, *rest: proposed.append(entry) or propose(log, entry, *rest),
    )
    cluster.restore(backups)
    cluster.until(lambda: cluster["b1"].logs.losses)
    cut(cluster, cluster.hosts)
    cluster.accept_loss()
    await_archiving(cluster)
    stops = [type(each) for each in proposed if isinstance(each, Paused | Cancelled)]
    assert stops[:2] == [Paused, Cancelled]


def test_a_restored_log_does_not_bring_back_rows_that_the_archive_withholds_as_wrong(monkeypatch):
    def disputed(*arguments):
        return structs.replace(
            final_status(*arguments), state="failed", error="they differ", confirmed_step=-1
        )

    cluster, final_status = ArchivingCluster(), Report.final_status
    [run] = cluster.submit([ring(5000)])
    cluster.until(lambda: cluster.status([run])[0].saved_step > 20)
    backups = back_up(cluster)
    with monkeypatch.context() as patched:
        patched.setattr(Report, "final_status", disputed)
        cluster.demand(rq.Cancel(run))
        await_archiving(cluster)
    cluster.restore(backups)
    cluster.accept_loss()
    await_archiving(cluster)
    assert states(cluster, [run]) == ["failed"] and not cluster.demand(rq.GetRows(run)).blocks


@pytest.mark.parametrize("fault", ["unreadable", "gone"])
def test_rows_outlast_a_spell_without_their_index_beside_one_that_a_keep_made_void(fault):
    cluster = ArchivingCluster()
    [store], runs = cluster.stores, archived(cluster, [ring()] * 3)
    [(key, data)] = [(key, data) for key, data in store.objects.items() if "/index-" in key]
    others = {key: data for key, data in store.files().items() if "/rows-" not in key}
    void = msgspec.json.decode(data, type=files.Index)
    void.has_rows = False
    del void.pieces["rows"]
    file, void_data = files.pack_index(void)
    store.objects[f"{void.batch}/{file}"] = void_data
    store.unreadable.add(key) if fault == "unreadable" else store.delete([key])
    reboot(cluster, cluster.live())
    cluster.run(15)
    assert batches(cluster)[void.batch].has_rows == (fault == "unreadable")
    cluster.demand(rq.Delete(runs[2]))
    cluster.run(20)
    store.objects |= others
    store.unreadable.clear()
    reboot(cluster, cluster.live())
    cluster.run(30)
    assert cluster.rows(runs[0]) == ROWS


@pytest.mark.parametrize("has_record", [True, False])
def test_a_name_or_last_never_gives_an_older_night_after_a_restore(has_record):
    cluster = ArchivingCluster()
    archived(cluster, [ring(1)])
    backups, [store] = back_up(cluster), cluster.stores
    old, nights = store.files(), []
    while len(nights) < 2 or nights[-1] == max(nights):
        nights += archived(cluster, [ring(1)])
    if not has_record:
        as_first_written(store)
        store.objects |= old
    cluster.restore(backups)
    cluster.accept_loss()
    cluster.until(lambda: len(batches(cluster)) > len(nights))
    client = SimpleNamespace(_page=cluster.demand, _completed=lambda page, *_, **__: page)
    if has_record:
        assert Following._id_of(client, "ring") == nights[-1]
        assert cluster.status(["last"])[0].id == nights[-1]
    else:
        assert "not known who submitted" in cluster.refusal(rq.GetStatus(["last"]))
        with pytest.raises(Refused, match=f"give its id, {nights[-1]}"):
            Following._id_of(client, "ring")


def test_a_run_that_is_taken_in_still_says_who_cancelled_it():
    cluster = ArchivingCluster()
    backups, runs = back_up(cluster), cluster.submit([ring(5000)])
    cluster.run(2)
    cluster.demand(rq.Cancel(runs[0]))
    await_archiving(cluster)
    before, listed = cluster.status(runs), batches(cluster)
    cluster.restore(backups)
    cluster.accept_loss()
    cluster.until(lambda: batches(cluster) == listed)
    assert before[0].cancelled_by and cluster.status(runs) == before


def test_deleting_the_last_run_clears_a_folder_whose_index_does_not_say_who_deleted_the_others():
    cluster = ArchivingCluster()
    backups, runs = back_up(cluster), archived(cluster, [ring()] * 2)
    cluster.demand(rq.Delete(runs[0]))
    cluster.run(15)
    as_first_written(cluster.stores[0])
    cluster.restore(backups)
    cluster.accept_loss()
    cluster.run(20)
    cluster.demand(admin.ClaimArchive(), who=OPERATOR)
    cluster.demand(rq.Delete(runs[1]))
    cluster.until(lambda: not cluster.stores[0].files())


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
    later = batch_of(archived(cluster, [ring(1)]))
    assert cluster.stores[0].list(later)
    cluster.demand(admin.ClaimArchive(), who=OPERATOR)
    cluster.demand(rq.Delete(later))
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
    cluster.demand(admin.ClaimArchive(), who=OPERATOR)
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


def test_restored_brokers_give_no_older_batch_and_deny_no_newer_one_until_they_have_read_the_archive():
    cluster = ArchivingCluster()
    old, backups, [store] = archived(cluster, [ring(1)]), back_up(cluster), cluster.stores
    new = archived(cluster, [ring(1)])
    store.fault = "down"
    cluster.restore(backups)
    cluster.accept_loss()
    questions = rq.GetStatus(["last"]), rq.GetStatus([], named="ring"), rq.GetStatus(new)
    for answer in map(cluster.ask, questions):
        assert isinstance(answer, rq.Failure) and not answer.refused and "archive" in answer.text
    cluster.finish(newest := cluster.submit([ring(1)]))
    assert [cluster.demand(each).runs[0].id for each in questions[:2]] == newest * 2
    store.fault = None
    cluster.until(lambda: len(batches(cluster)) == 3)
    assert states(cluster, old + new) == ["finished"] * 2
    assert "there is no run" in cluster.refusal(rq.GetStatus(["b0000000000"]))


def test_a_finished_run_is_never_shown_as_cancelled_while_restored_brokers_lack_the_archive():
    runs = restored_under_way(cluster := ArchivingCluster())
    cluster.stores[0].fault = "down"
    cluster.accept_loss()
    cluster.ask(rq.Cancel(runs[0]))
    cluster.run(5)
    assert states(cluster, runs[:1]) != ["cancelled"]
    assert [status.waiting_for for status in cluster.status(runs)] == [["the archive"]] * 3
    cluster.stores[0].fault = None
    assert [status.state for status in cluster.finish(runs)] == ["finished", "finished", "cancelled"]


def test_runs_that_share_more_files_than_the_reserve_holds_are_deleted_from_a_full_archive(monkeypatch):
    monkeypatch.setattr("convoy.broker.archive.stores._RESERVE_BYTES", 10)
    monkeypatch.setattr("convoy.broker.upkeep.sealing.PIECE_BYTES", 12_000)
    cluster = ArchivingCluster()
    runs, [store] = archived(cluster, [ring()] * 60), cluster.stores
    store.room_bytes, store.fault = store.size_bytes, "down"
    for run in runs[::5]:
        cluster.demand(rq.Delete(run))
    store.fault = None
    cluster.run(60)
    assert not any(has_traces(store, run) for run in runs[::5])
    assert sum("/index-" in key for key in store.objects) == 1
    assert all(cluster.rows(run) == ROWS for run in runs if run not in runs[::5])


def test_a_run_is_deleted_from_a_full_archive_whose_reserve_is_too_small(monkeypatch):
    monkeypatch.setattr("convoy.broker.archive.stores._RESERVE_BYTES", 10)
    cluster = ArchivingCluster()
    runs, [store] = archived(cluster, [ring()] * 3), cluster.stores
    store.room_bytes, shared = store.size_bytes, {key for key in store.objects if "/rows-" in key}
    cluster.demand(rq.Delete(runs[0]))
    cluster.run(30)
    assert shared.isdisjoint(store.objects)
