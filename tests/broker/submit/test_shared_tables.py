"""A table that a batch's runs share is sent and stored once, and every run still gets it."""

from array import array

import pytest
import zstandard
from msgspec import msgpack, structs
from support import toys
from support.front import CUSTOMER, OPERATOR, RIVAL, Cluster, batch_of

from convoy.broker.submit import resolving
from convoy.scenario.model.definition import Scenario, Series, Unit, Wire
from convoy.wire.formats import packed_batch
from convoy.wire.formats.records import Kind
from convoy.wire.formats.shared_tables import Numbers
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq

ROWS = 2000


def table(factor=1):
    times_s, values = array("d", range(ROWS)), array("d", [factor * k * k % 1009 for k in range(ROWS)])
    return Series(("load",), (None,), times_s.tobytes(), values.tobytes(), "hold")


def case(number, steps=30, factor=1):
    units = {"u0": Unit("ash/toy", {"x0": number}), "u1": Unit("birch/toy")}
    wires = (Wire("cycle.load", "u0.b"), Wire("u0.x", "u1.a"), Wire("u1.x", "u0.a"))
    return Scenario(f"case-{number}", "night.toml", 1.0, float(steps), units, wires, {"cycle": table(factor)})


def holders(cluster, log):
    return {name for name in cluster.live() if log in cluster[name].runs()}


def test_each_different_table_is_sent_and_stored_once_and_goes_with_the_last_run():
    cluster, size_bytes = Cluster(), 16 * ROWS
    cases = [case(number, factor=min(number // 3 + 1, 3)) for number in range(7)]  # the last has its own
    assert 3 * size_bytes < zstandard.frame_content_size(packed_batch.pack_scenarios(cases)) < 4 * size_bytes
    runs = cluster.submit(cases)
    assert [status.id for status in cluster.finish(runs)] == [s.id for s in cluster.status()] == runs
    assert [cluster.rows(run) for run in runs] == [toys.lockstep(each) for each in cases]
    logs = cluster["b1"].logs
    assert (
        3 * size_bytes
        < sum(len(logs.last(log, Kind.JOB).data) for log in cluster["b1"].runs())
        < 4 * size_bytes
    )
    assert all(map(logs.ended, cluster["b1"].runs()))
    for run in runs[:-2]:
        cluster.demand(rq.Delete(run))
    number = cluster.demand(rq.GetJob(runs[5])).job.shared["cycle"]
    assert cluster.demand(rq.GetTable(runs[5], number)).numbers.values == table(2).values
    for run in runs[-2:]:
        cluster.demand(rq.Delete(run))
    cluster.run(1)
    assert not any(machine.runs() for machine in cluster.machines.values())


def test_a_table_is_no_run_and_is_its_companys_alone():
    cluster = Cluster()
    runs = cluster.submit([case(0), case(1)])
    for request in rq.GetStatus([f"{batch_of(runs)}-3"]), rq.Delete(f"{batch_of(runs)}-3"):
        assert "no run or batch" in cluster.refusal(request)
    assert "no run or batch" in cluster.refusal(rq.GetTable(runs[0], 0), who=RIVAL)
    for number in -1, 1:
        assert "no such table" in cluster.refusal(rq.GetTable(runs[0], number))


def test_a_key_depends_on_a_shared_tables_numbers():
    cluster = Cluster()
    first, second = (packed_batch.pack_scenarios([case(0, factor=f), case(1, factor=f)]) for f in (1, 2))
    assert cluster.demand(rq.Submit("key", first)) == cluster.demand(rq.Submit("key", first))
    assert "other scenarios" in cluster.refusal(rq.Submit("key", second))


@pytest.fixture
def cut_off_from_its_table():
    """A run whose new master cannot reach any replica of its table, though the run has a majority."""
    cases = [case(number, 300) for number in range(30)]
    for seed in range(20):  # until the table lies where its loss leaves the directory a majority
        cluster = Cluster(seed, brokers=12)
        runs = cluster.submit(cases)
        cluster.run(1)
        keepers = holders(cluster, f"{batch_of(runs)}-31")
        if keepers.isdisjoint(cluster["b1"].logs.members("directory")):
            break
    run = next(run for run in runs if not holders(cluster, run) & keepers)
    for name in keepers:
        cluster[name].kill()
    for name in holders(cluster, run):  # so that they forget the table
        cluster[name].kill()
        cluster[name].boot()
        cluster.run(3)
    [status] = cluster.status([run])
    assert (status.state, status.waiting_for) == ("stalled", sorted(keepers))
    return cluster, run, cases[runs.index(run)], sorted(keepers)


def test_a_run_waits_for_any_one_replica_of_its_table(cut_off_from_its_table):
    cluster, run, scenario, keepers = cut_off_from_its_table
    cluster[keepers[0]].boot()
    cluster.finish([run])
    assert cluster.rows(run) == toys.lockstep(scenario)


def test_a_run_that_waits_for_its_table_can_be_cancelled(cut_off_from_its_table):
    cluster, run, scenario, _ = cut_off_from_its_table
    cluster.demand(rq.Cancel(run))
    [status] = cluster.finish([run])
    assert status.state == "cancelled"
    assert cluster.rows(run) == toys.lockstep(scenario)[: status.saved_step + 1] != []


def test_a_run_whose_table_is_given_up_fails_and_says_so(cut_off_from_its_table):
    cluster, run, _, keepers = cut_off_from_its_table
    assert "share a table" in cluster.demand(admin.GiveUp(keepers, True), who=OPERATOR).text
    [status] = cluster.finish([run], 60)
    assert status.state == "failed" and "input table was lost" in status.error


def test_a_run_whose_table_is_in_no_backup_fails_once_the_loss_is_accepted(cut_off_from_its_table):  # bug 543
    cluster, run, _, keepers = cut_off_from_its_table
    for name in keepers:
        cluster[name].kill(empty_disk=True)
        cluster[name].boot()
    cluster.run(15)
    assert not any(cluster[name].logs.ended(run) for name in cluster.live())
    halted = [name for name in keepers if cluster[name].logs.losses]  # those that shared a run as well
    cluster.demand(admin.GiveUp(halted, True), "b1", OPERATOR)
    for name in halted:
        cluster[name].kill()
    cluster.run(10)
    [status] = cluster.finish([run], 60)
    assert status.state == "failed" and "input table was lost" in status.error


def test_check_gives_whole_jobs_of_more_than_one_reply_could_hold(monkeypatch):
    monkeypatch.setattr(resolving, "_MAX_CHECKED_BYTES", 10_000)
    cluster, cases = Cluster(), [case(number) for number in range(100)]
    reply = cluster.demand(rq.Check(packed_batch.pack_scenarios(cases), jobs=True))
    jobs = packed_batch.unpack_jobs(reply.packed_jobs, packed_batch.shared_tables(cases))
    assert [job.plan.name for job in jobs] == [each.name for each in cases]
    assert {Numbers(t.times_s, t.values) for job in jobs for t in job.plan.tables} == {
        Numbers(table().times_s, table().values)
    }
    assert len(msgpack.encode([structs.replace(job.plan, tables=()) for job in jobs])) > 50_000


@pytest.mark.parametrize("kind", [rq.Check, rq.Submit])
def test_the_work_stops_when_its_caller_has_gone(kind, monkeypatch):
    cluster, resolved, resolve_all = Cluster(), [], resolving.resolve_all
    monkeypatch.setattr(
        resolving, "resolve_all", lambda some, *rest: resolved.extend(some) or resolve_all(some, *rest)
    )
    packed = packed_batch.pack_scenarios([case(number) for number in range(200)])
    ticket = cluster.demand(rq.GetTicket()).ticket
    request = rq.Check(packed) if kind is rq.Check else rq.Submit("key", packed, ticket=ticket)
    reply = cluster["b1"].broker.ask(CUSTOMER, request, lambda: bool(resolved))
    cluster.run(2)
    assert not reply.value.refused and 0 < len(resolved) < 50
    assert cluster.status() == []
