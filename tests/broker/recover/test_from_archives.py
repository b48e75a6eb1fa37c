"""A simulated cluster is recovered from its archives, with or without its brokers' disks."""

from contextlib import suppress

import pytest
from msgspec import structs
from sim import admission
from sim.archive.world import ArchivingCluster, FakeStore
from support import toys
from support.archives import archived, await_archiving, damage, expire_rows
from support.front import OPERATOR, RIVAL, batch_of, ring
from support.recovery import Recovered, backups, with_table

from convoy.broker.recover import recovery
from convoy.broker.upkeep import sealing
from convoy.errors import Refused
from convoy.wire.formats.records import Kind
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.verdicts import Judgement

SCENARIOS = [structs.replace(with_table(20, x0=number), name=f"r{number}") for number in range(3)]


@pytest.fixture
def old(monkeypatch):
    monkeypatch.setattr("convoy.broker.upkeep.sealing.PIECE_BYTES", 1)
    return ArchivingCluster()


def states(cluster):
    return {status.id: status.state for status in cluster.status()}


def has_the_rows(cluster, runs):
    return [cluster.rows(run) for run in runs] == [toys.lockstep(each) for each in SCENARIOS[: len(runs)]]


def forget_old_folder(old):
    [store] = old.stores
    store.objects = {key: data for key, data in store.objects.items() if old.id not in key}


def finished_in_a_backup_and_then_archived(old):
    old.stores[0].fault = "down"
    old.finish(runs := old.submit(SCENARIOS))
    old.run(1)
    stores, old.stores[0].fault = backups(old, ["b1"]), None
    await_archiving(old)
    return runs, stores


@pytest.mark.parametrize("waits", [False, True])
def test_an_archive_alone_gives_its_batches_and_is_needed_no_more(old, waits, monkeypatch):
    for name in admission.limits(admission.WAITING_FROM) if waits else ():
        monkeypatch.setattr(name, 1)
    runs = archived(old, SCENARIOS)
    before, files = old.status(runs), dict(old.stores[0].objects)
    new = Recovered(old, [])
    assert old.stores[0].objects.items() > files.items() and new.report.runs == {"finished": 3}
    forget_old_folder(old)
    assert new.status(runs) == before and has_the_rows(new, runs) and not new.status(who=RIVAL)
    assert not any(machine.runs() for machine in new.machines.values())


def test_tombstones_hold_against_a_backup_and_pass_to_the_new_folder(old):
    (kept, deleted, _), stores = finished_in_a_backup_and_then_archived(old)
    others, more = finished_in_a_backup_and_then_archived(old)
    old.demand(rq.Delete(deleted))
    old.demand(rq.Delete(batch_of(others)))
    old.run(10)
    new = Recovered(old, stores + more)
    assert len(states(new)) == 2 and deleted not in states(new) and has_the_rows(new, [kept])
    forget_old_folder(old)
    assert states(Recovered(new, stores + more, clusters=[new.id])) == states(new)


def test_a_trial_takes_nothing_from_the_cluster_or_from_its_recovery(old):
    runs = archived(old, SCENARIOS)
    trial = Recovered(old, backups(old))
    trial.demand(rq.Delete(batch_of(runs)))
    trial.run(10)
    assert trial.prune()[0].deleted == [batch_of(runs)]
    with pytest.raises(Refused, match="no store says which is meant; choose with --cluster"):
        Recovered(old, [])
    new = Recovered(old, backups(old, ["b1"]))
    assert has_the_rows(new, runs) and has_the_rows(old, runs) and trial.id in new.report.notes[1]


def test_a_backup_gives_what_is_damaged_in_the_archive(old):
    runs, [store] = finished_in_a_backup_and_then_archived(old)
    for run in runs[1:]:
        del store.image.heads[run]
    objects = old.stores[0].objects
    first = next(key for key, data in objects.items() if "/rows-" in key and b"1/0.rows" in data)
    objects[first] += b"?"
    new = Recovered(old, [store])
    assert not new.report.lost and has_the_rows(new, runs)
    await_archiving(new)
    assert has_the_rows(new, runs) and new.demand(rq.GetTable(runs[0], 0))


def test_damage_that_nothing_mends_is_reported_and_costs_no_other_run(old):
    runs = archived(old, SCENARIOS)
    objects = old.stores[0].objects
    objects[next(key for key, data in objects.items() if "/rows-" in key and b"3/20.rows" in data)] += b"?"
    new = Recovered(old, [])
    assert new.report.lost == {recovery.DAMAGED: runs[2:]} and has_the_rows(new, runs[:2])


def test_a_batch_without_an_intact_index_is_reported(old):
    runs = archived(old, SCENARIOS)
    damage(old.stores[0], "index")
    assert Recovered(old, []).report.lost == {recovery.DAMAGED: [batch_of(runs)]}


def test_a_run_that_was_under_way_in_the_backup_gets_its_archived_end(old):
    [run] = old.submit([ring(100)])
    old.until(lambda: old["b1"].logs.last_mark(run, Kind.ROWS) > 10)
    stores = backups(old)
    await_archiving(old)
    assert Recovered(old, stores + backups(old), {}).report.lost == {recovery.NO_ARCHIVE: [run]}
    new = Recovered(old, stores)
    assert states(new) == {run: "finished"} and new.rows(run) == toys.lockstep(ring(100))


def test_expired_rows_stay_gone_and_their_figures_stay(old):
    runs, stores = finished_in_a_backup_and_then_archived(old)
    expire_rows(old, lambda _: Judgement(step_s=7.0))
    new = Recovered(old, stores)
    assert "retention has removed the rows" in new.refusal(rq.GetRows(runs[0]))
    assert new.demand(rq.GetVerdicts({runs[0]: 20})).judgements[0].step_s == 7.0


def test_an_archive_that_is_empty_or_down_never_counts_as_read(old):
    runs = archived(old, SCENARIOS)
    assert Recovered(old, backups(old), {}).report.lost == {recovery.NO_ARCHIVE: runs}
    with pytest.raises(Refused, match="has nothing of ours"):
        Recovered(old, backups(old), {"unmounted": FakeStore()})
    old.stores[0].fault = "down"
    with pytest.raises(OSError, match="it is down"):
        Recovered(old, backups(old))


@pytest.mark.parametrize("from_archive", [False, True])
def test_a_batch_keeps_its_name(old, from_archive):
    old.stores[0].fault = None if from_archive else "down"
    accepted = old.demand(structs.replace(old.submission(SCENARIOS), name="nightly"))
    old.finish([run.id for run in accepted.runs])
    await_archiving(old) if from_archive else old.run(1)
    stores, old.stores[0].fault = [] if from_archive else backups(old), None
    for cluster in old, Recovered(old, stores):
        assert [batch.name for batch in cluster.demand(rq.GetBatches()).batches] == ["nightly"]


def archived_before_indexes_named_a_cluster(old, monkeypatch):
    def unnamed(*arguments):
        return structs.replace(sealing.new_index(*arguments), cluster="")

    monkeypatch.setattr("convoy.broker.upkeep.archivist.new_index", unnamed)
    runs, [store] = archived(old, SCENARIOS), old.stores
    early = f"cluster-{old.id}/{batch_of(runs)}/"
    store.objects = {key.replace(early, f"{batch_of(runs)}/"): data for key, data in store.objects.items()}
    return runs


def adopt(cluster):
    answer = cluster.demand(admin.GetArchives(), who=OPERATOR)
    return cluster.shelves()[0].inherit({*answer.batches} - {*answer.recovered})


def test_a_trial_cannot_adopt_and_prune_an_early_batch_that_names_no_cluster(old, monkeypatch):  # bug 4248
    runs = archived_before_indexes_named_a_cluster(old, monkeypatch)
    trial, before = Recovered(old, backups(old)), old.stores[0].of(batch_of(runs))
    trial.demand(rq.Delete(batch_of(runs)))
    with suppress(OSError):
        adopt(trial)
    trial.prune()
    assert old.stores[0].files() == {key: data for key, data in before.items() if "cluster-" not in key} != {}
    assert has_the_rows(old, runs) and adopt(old) == 1


def test_an_early_batch_that_names_no_cluster_is_not_given_to_a_neighbour(old, monkeypatch):  # bug 4245
    runs = archived_before_indexes_named_a_cluster(old, monkeypatch)
    (neighbour := ArchivingCluster(archives=0, id="neighbour")).use(old.archives, init=True)
    new = Recovered(neighbour, backups(neighbour))
    assert not states(new) and new.report.lost == {recovery.UNCLAIMED: [batch_of(runs)]}
    assert has_the_rows(Recovered(old, backups(old)), runs)
    assert has_the_rows(Recovered(old, [], clusters=[old.id], mix=True), runs)
    with pytest.raises(OSError, match="is of another cluster"):
        adopt(neighbour)
    adopt(old)
    assert has_the_rows(Recovered(old, [], clusters=[old.id]), runs)


@pytest.mark.parametrize("whole_batch", [False, True])
@pytest.mark.parametrize("source", ["a store", "the archive", "the archive and an older store"])
def test_a_run_still_says_who_cancelled_it_and_when(old, source, whole_batch):
    old.stores[0].fault = "down" if source == "a store" else None
    [run] = old.submit([ring(5000)])
    old.run(2)
    earlier = backups(old, ["b1"]) if "older" in source else []
    old.demand(rq.Cancel(batch_of([run]) if whole_batch else run))
    old.run(2) if source == "a store" else await_archiving(old)
    stores, old.stores[0].fault = backups(old, ["b1"]) if source == "a store" else earlier, None
    [before], new = old.status([run]), Recovered(old, stores)
    assert before.cancelled_by == "ada" and before.cancelled_at
    for _ in range(2):  # the second time, the new cluster has archived it
        [after] = new.status([run])
        assert (after.state, after.cancelled_by, after.cancelled_at) == (
            "cancelled",
            "ada",
            before.cancelled_at,
        )
        await_archiving(new)


def test_an_archive_alone_shows_who_cancelled_a_batch():  # bug 5867
    old = ArchivingCluster()
    old.demand(rq.Cancel(batch_of(old.submit([ring(100_000)]))))
    await_archiving(old)
    (before,), (after,) = (each.demand(rq.GetBatches()).batches for each in (old, Recovered(old, [])))
    assert before.cancelled and after.cancelled == before.cancelled
