"""A simulated cluster is recovered from what its brokers' disks hold."""

import pytest
from msgspec import msgpack, structs
from sim import admission
from sim.archive.world import ArchivingCluster
from support import toys
from support.closings import recorded
from support.front import CUSTOMER, OPERATOR, RIVAL, Host, batch_of, ring
from support.recovery import Recovered, backups, with_table
from support.restores import cut

from convoy.broker.recover import new_stores, recovery
from convoy.errors import Refused
from convoy.log.model import DIRECTORY, Head, OwnKind
from convoy.wire.formats.records import Kind
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.access_policy import Statement, Terms, Undone


@pytest.fixture
def old():
    return ArchivingCluster(archives=0)


def finished(cluster, *steps, who=CUSTOMER):
    runs = cluster.submit(
        [structs.replace(ring(count), name=f"r{n}") for n, count in enumerate(steps)], who=who
    )
    cluster.until(lambda: all(cluster["b1"].logs.ended(run) for run in runs))
    cluster.run(1)
    return runs


def under_way(cluster, scenario):
    [run] = cluster.submit([scenario])
    cluster.until(lambda: cluster["b1"].logs.last_mark(run, Kind.ROWS) > 20)
    return run


def states(cluster, who=CUSTOMER):
    return {status.id: status.state for status in cluster.status(who=who)}


def change_head(backup, log, **fields):
    head = msgpack.decode(backup.head(log), type=Head)
    changed = {name: change(head) for name, change in fields.items()}
    backup.image.heads[log] = msgpack.encode(structs.replace(head, **changed))


@pytest.mark.parametrize("brokers", [3, 5])
def test_one_survivor_gives_every_result_and_a_run_goes_on_once_its_suppliers_have_moved(old, brokers):
    [done], [rivals] = finished(old, 30), finished(old, 5, who=RIVAL)
    run, before = under_way(old, ring(150)), old.status([done])
    saved_step = old["b1"].logs.last_mark(run, Kind.ROWS)

    new = Recovered(old, backups(old, ["b1"]), brokers=brokers)
    assert (new.report.runs, new.report.lost) == ({"finished": 2, "unfinished": 1}, {})
    assert (new.report.customers, new.report.suppliers) == (["korvath", "rival"], ["ash", "birch"])
    assert new.status([done]) == before and new.rows(done) == toys.lockstep(ring(30))
    assert states(new, RIVAL) == {rivals: "finished"} and rivals not in states(new)
    assert new.refusal(rq.GetRows(done), who=RIVAL)

    new.move_suppliers(["ash"]).run(120)
    [status] = new.status([run])
    assert status.waiting_for == ["birch"] and saved_step <= status.saved_step < 150
    assert new.move_suppliers(["birch"]).finish([run])[0].state == "finished"
    assert new.rows(run) == toys.lockstep(ring(150))
    assert {each.state for each in new.demand(rq.GetBrokers(), who=OPERATOR).brokers} == {"up"}


def test_rows_that_only_one_copy_has_given_are_kept_and_not_served(monkeypatch):
    monkeypatch.setattr(Host, "reaches_out", True)  # so that each second copy follows the last step
    old = ArchivingCluster(archives=0)
    [run] = old.submit([ring(150)])
    old.until(lambda: old["b1"].logs.last_mark(run, Kind.DRAFT_ROWS) > 20)
    new = Recovered(old, backups(old, ["b1"]))
    assert new.status([run])[0].computed_step > 20 and new.rows(run) == []
    assert new.move_suppliers().finish([run])[0].state == "finished"
    assert new.rows(run) == toys.lockstep(ring(150))


def test_the_new_cluster_outlives_a_broker_at_once(old):
    [done] = finished(old, 30)
    new = Recovered(old, backups(old, ["b2"]))
    new["b1"].kill(empty_disk=True)
    new.run(5)
    assert new.rows(done) == toys.lockstep(ring(30))


def test_no_key_or_setting_crosses_over(old):
    [kept], [other] = finished(old, 3), finished(old, 3)
    old.demand(rq.Keep(batch_of([kept])))
    old.demand(admin.Invite("0" * 64, "customer", "korvath", old.unix_s + 1000, 1), who=OPERATOR)
    old.demand(admin.SetMetricsToken("1" * 64), who=OPERATOR)
    old.demand(admin.SetRetention(60 / 86_400), who=OPERATOR)
    old.run(1)

    new = Recovered(old, backups(old))
    new.run(150)
    before, after = (each["b1"].broker.cluster.directory for each in (old, new))
    assert states(new) == {kept: "finished", other: "finished"} and after.kept == before.kept
    assert (after.retention_days, after.metrics_token, after.identities.invitations) == (None, None, {})
    assert all(after.batches[name].secret != batch.secret for name, batch in before.batches.items())


def test_a_deletion_in_any_source_holds_and_also_in_the_next_recovery(old):
    (first, second), [whole] = finished(old, 3, 4), finished(old, 5)
    early = backups(old)
    old.demand(rq.Delete(second))
    old.demand(rq.Delete(batch_of([whole])))
    old.run(1)

    new = Recovered(old, [*early, *backups(old, ["b3"])])
    assert states(new) == {first: "finished"} and not any(
        each.runs() - {first} for each in new.machines.values()
    )
    assert (new.report.deleted_batches, new.report.deleted_runs) == (1, 1)
    assert "deleted by ada" in new.refusal(rq.GetStatus([whole]))
    assert states(Recovered(new, [*early, *backups(new, ["b1"])])) == {first: "finished"}


def test_records_that_are_not_known_to_be_saved_add_but_take_nothing_away(old):
    [run] = finished(old, 30)
    [backup] = backups(old, ["b1"])
    old.demand(rq.Delete(run))
    old.run(1)
    [later] = backups(old, ["b1"])
    backup.image.records[DIRECTORY], backup.image.heads[DIRECTORY] = (
        later.image.records[DIRECTORY],
        later.head(DIRECTORY),
    )
    for log in DIRECTORY, run:
        change_head(backup, log, saved=lambda head: 1)
    assert Recovered(old, [backup]).rows(run) == toys.lockstep(ring(30))


@pytest.mark.parametrize("opening", ["is saved", "is not known to be saved"])
def test_a_suppliers_closings_cross_over_though_no_host_moves(old, opening):  # bug 4247
    def state(revision, customers, build, undone=()):
        terms = {"toy": Terms(tuple(customers))}
        statement = Statement(revision, terms, files=(f"toy/{build}",), undone=undone, losses=0)
        for name in old.machines:
            old[name].broker.cluster.catalogue.statements.hear("ash", "ash-9", statement)
        old.run(3)

    state(1, "a", 1)
    closed_at = old["b1"].broker.cluster.directory.version
    state(2, "ab", 2, (Undone("toy", Terms(("a",)).digest, 1),))
    state(3, "ab", 2)  # the disks learn from a later record what is saved
    [backup] = backups(old, ["b1"])
    if opening != "is saved":
        change_head(backup, DIRECTORY, saved=lambda _: closed_at)
    again = Recovered(new := Recovered(old, [backup]), backups(new))
    for directory in (each["b1"].broker.cluster.directory for each in (new, again)):
        assert recorded(directory, 1) == "a"
        assert recorded(directory, 2) == ("ab" if opening == "is saved" else "a")


def test_a_deletion_that_an_override_of_0_6_undid_is_void(old):
    [run] = finished(old, 3)
    [present] = backups(old, ["b1"])
    old.demand(rq.Delete(run))
    [lost_with_it] = finished(old, 4)
    epoch, index = (1 << 32) + 5, present.indexes(DIRECTORY)[-1] + 1
    opening = structs.replace(present.record(DIRECTORY, 1), index=index, epoch=epoch)
    present.image.records[DIRECTORY][index] = opening, True
    change_head(
        present, DIRECTORY, length=lambda _: index, epochs=lambda head: (*head.epochs, (epoch, index))
    )
    assert states(Recovered(old, [present, *backups(old)])) == {run: "finished", lost_with_it: "finished"}


def test_a_finished_version_beats_one_that_another_cluster_cancelled(old):
    run = under_way(old, ring(100))
    other = Recovered(old, backups(old)).move_suppliers()
    old.demand(rq.Cancel(run))
    other.finish([run])
    old.run(1)
    assert states(Recovered(old, backups(old))) == {run: "cancelled"}
    new = Recovered(old, [*backups(old), *backups(other)])
    assert states(new) == {run: "finished"} and new.rows(run) == toys.lockstep(ring(100))


def test_rows_that_a_later_version_withholds_are_not_taken_from_an_earlier_one(old):
    run = under_way(old, ring(100))
    other = Recovered(old, backups(old))
    old.demand(rq.Cancel(run))
    old.run(1)
    [backup] = backups(old, ["b1"])
    end = backup.record(run, backup.indexes(run, Kind.END)[0])
    status = msgpack.decode(end.data) | {"state": "failed", "confirmed_step": 3}
    backup.image.records[run][end.index] = structs.replace(end, data=msgpack.encode(status)), True
    assert len(Recovered(old, [*backups(other), backup]).rows(run)) == 4


def test_replicas_mend_each_other(old):
    [run], stores = finished(old, 60), backups(old, ["b1", "b2"])
    for log in run, DIRECTORY:
        for index in stores[0].indexes(log):
            stores[index % 2].damage(log, index)
    new = Recovered(old, stores)
    assert states(new) == {run: "finished"} and new.rows(run) == toys.lockstep(ring(60))


@pytest.mark.parametrize("kind", [OwnKind.MEMBERS, Kind.EXCHANGE, Kind.PLACES])
def test_damage_beside_a_result_costs_nothing(old, kind):
    [run], [backup] = finished(old, 60), backups(old, ["b1"])
    backup.damage(run, backup.indexes(run, kind)[0])
    new = Recovered(old, [backup])
    assert states(new) == {run: "finished"} and new.rows(run) == toys.lockstep(ring(60))


@pytest.mark.parametrize(("kind", "which"), [(Kind.ROWS, 0), (Kind.ROWS, 2), (Kind.ROWS, -1), (Kind.END, 0)])
def test_damaged_rows_are_computed_again(old, kind, which):
    [run], [backup] = finished(old, 60), backups(old, ["b1"])
    backup.damage(run, backup.indexes(run, kind)[which])
    new, rows = Recovered(old, [backup]), toys.lockstep(ring(60))
    assert new.report.cut_short == [run] and states(new) != {run: "finished"}
    assert (part := new.rows(run)) == rows[: len(part)] and (part or which == 0)
    assert new.move_suppliers().finish([run])[0].state == "finished" and new.rows(run) == rows


def test_a_run_without_its_job_is_reported_and_fails_until_a_copy_turns_up(old):
    (lost, other), [backup] = finished(old, 3, 4), backups(old, ["b1"])
    backup.damage(lost, backup.indexes(lost, Kind.JOB)[0])
    new = Recovered(old, [backup])
    assert new.report.lost == {recovery.NO_COPY: [lost]}
    assert states(new) == {lost: "failed", other: "finished"} and "lost" in new.status([lost])[0].error
    assert Recovered(new, [*backups(new), *backups(old)]).rows(lost) == toys.lockstep(ring(3))


def test_results_outlive_the_directory(old):
    runs, [rivals], [backup] = finished(old, 3, 4), finished(old, 5, who=RIVAL), backups(old, ["b1"])
    del backup.image.heads[DIRECTORY]
    new = Recovered(old, [backup])
    assert [(each.id, each.name) for each in new.status()] == [(runs[0], "r0"), (runs[1], "r1")]
    assert new.rows(runs[1]) == toys.lockstep(ring(4)) and states(new, RIVAL) == {rivals: "finished"}


@pytest.mark.parametrize("lacks_last_run", [False, True])
def test_without_a_directory_a_table_is_taken_only_if_its_number_is_sure(old, lacks_last_run):
    old.finish(runs := old.submit([with_table(3)] * 3))
    old.run(1)
    [backup] = backups(old, ["b1"])
    for log in DIRECTORY, *runs[-1:] * lacks_last_run:
        del backup.image.heads[log]
    new = Recovered(old, [backup])
    assert (recovery.NO_TABLE in new.report.lost) == lacks_last_run
    assert (new.ask(rq.GetTable(runs[0], 0)) == old.demand(rq.GetTable(runs[0], 0))) != lacks_last_run


def test_a_batch_that_was_never_accepted_is_left_out(old):
    [backup] = backups(old, ["b1"])
    cut(old, old.hosts)
    old.submit([ring(3)])
    old.run(1)
    [later] = backups(old, ["b1"])
    later.image.records[DIRECTORY], later.image.heads[DIRECTORY] = (
        backup.image.records[DIRECTORY],
        backup.head(DIRECTORY),
    )
    assert Recovered(old, [later]).report.batches == 0


def test_two_batches_with_one_key_are_both_kept(old):
    finished(old, 1)
    other, request = Recovered(old, backups(old)).move_suppliers(), old.submission([ring(3)], scouts=False)
    other.run(3)
    runs = [each.finish([each.demand(request).runs[0].id])[0].id for each in (old, other)]
    new = Recovered(old, [*backups(old), *backups(other)])
    assert [each.id for each in new.status(runs)] == runs and new.demand(request).runs[0].id in runs


def test_a_paused_batch_with_waiting_runs_and_a_table_goes_on_when_it_is_resumed(monkeypatch):
    for name in admission.limits(admission.WAITING_FROM):
        monkeypatch.setattr(name, {"QUEUE_RUNS": 0, "_PART_RUNS": 2}.get(name.rpartition(".")[2], 1))
    old = ArchivingCluster(archives=0)
    scenarios = [structs.replace(with_table(40), name=f"r{n}") for n in range(12)]
    runs = old.submit(scenarios)
    old.until(lambda: old["b1"].logs.holds(runs[2]))
    old.demand(rq.Pause(batch_of(runs)))
    old.demand(rq.Cancel(runs[-1]))
    old.run(2)
    assert not old["b1"].logs.holds(runs[-2])

    new = Recovered(old, backups(old, ["b1"])).move_suppliers()
    new.run(20)
    assert new.status([runs[-2]])[0].pause and not new.report.lost
    new.demand(rq.Pause(batch_of(runs), resumes=True))
    assert [each.state for each in new.finish(runs)] == ["finished"] * 11 + ["cancelled"]
    assert all(new.rows(run) == toys.lockstep(scenarios[0]) for run in runs[:-1])


def test_unrelated_clusters_are_not_mixed(old):
    stranger = ArchivingCluster(1, archives=0)
    stranger.id = "theirs"
    runs = finished(old, 3) + finished(stranger, 3)
    stores = [*backups(old), *backups(stranger)]
    with pytest.raises(
        Refused, match=r"nothing shows that b1 of ours.* and b1 of theirs.* are of one cluster"
    ):
        Recovered(old, stores)
    assert states(Recovered(old, stores, mix=True)).keys() == set(runs)


def test_a_long_log_is_written_in_pieces(monkeypatch):
    monkeypatch.setattr(new_stores, "_COMMIT_BYTES", 10_000)
    commits, founders = [], ArchivingCluster(archives=0).founders
    stores = new_stores.NewStores(founders, 3, dict.fromkeys(founders, commits.append), 1)
    stores.write("run", stores.place("run"), ((Kind.ROWS, step, bytes(3000)) for step in range(100)))
    assert len(commits) > 90 and max(len(each.changes) for each in commits) <= 4
