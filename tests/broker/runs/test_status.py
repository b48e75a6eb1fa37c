"""Any broker tells of any run, and only ever of what is saved."""

import hashlib
import math

import pytest
from msgspec.structs import replace
from sim.disk import Image
from support import toys
from support.front import OPERATOR, Cluster, batch_of, ring

from convoy.broker.api import customers
from convoy.wire.formats.blocks import unpack
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq


@pytest.mark.parametrize("at", ["b1", "b2", "b3", "b4", "b5"])
def test_a_status_that_may_wait_comes_at_the_last_end_or_when_its_time_is_up(at):
    cluster = Cluster(brokers=5)
    runs, began_s = cluster.submit([ring(2), ring(12)]), cluster.now_s
    statuses = cluster.demand(rq.GetStatus(runs, wait_s=math.inf), at).runs
    assert [each.state for each in statuses] == ["finished", "running"] and cluster.now_s < began_s + 1.2
    _, last = cluster.demand(rq.GetStatus(runs, wait_s=1.0), at).runs
    assert last.state == "finished" and cluster.unix_s < last.ended_at + 0.1


def test_a_lone_run_waits_for_no_tick_on_its_way_to_the_hosts(monkeypatch):
    (cluster := Cluster()).run(5)
    cluster.finish(cluster.submit([ring(1)]))
    cluster.run(1)
    monkeypatch.setattr("convoy.log.election.Elections.poll", lambda self: None)
    monkeypatch.setattr("convoy.master.masters.Masters._admit", lambda self, wait_s: 0)
    assert cluster.finish(cluster.submit([ring(1)]), 5)[0].state == "finished"


def test_a_broker_that_holds_no_replica_answers_for_a_run_at_once():
    cluster = Cluster(brokers=5)
    [run] = cluster.submit([ring()], "b1")
    for name in cluster.live():
        assert cluster.status([run], name)[0].saved_step is not None
    cluster.finish([run])
    outsider = next(name for name, machine in cluster.machines.items() if not machine.runs())
    assert cluster.rows(run, outsider, limit_bytes=1) == toys.lockstep(ring())
    assert cluster.demand(rq.GetRows(run, 21), outsider) == rq.Rows([], 21, True)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_failover_is_ridden_out(fault):
    cluster = Cluster()
    runs = cluster.submit([ring(300)])
    cluster.run(3)
    [before] = cluster.status(runs)
    master = cluster[before.master]
    master.kill() if fault == "kill" else master.process.pause()
    [after] = cluster.status(runs)
    assert after.master != before.master and after.saved_step >= before.saved_step > 0
    assert after.state == "running"
    assert len(cluster.rows(runs[0])) > after.saved_step


def test_a_master_that_is_cut_off_shows_no_saved_step():
    cluster = Cluster()
    runs = cluster.submit([ring(1000)])
    cluster.run(2)
    master = cluster.status(runs)[0].master
    others = sorted(set(cluster.live()) - {master})
    cluster.network.cut([master], others)
    [status] = cluster.status(runs, master)
    assert (status.state, status.saved_step, status.waiting_for) == ("stalled", None, others)
    assert (status.name, status.steps, status.units["u1"].model) == ("ring", 1000, "birch/toy")
    assert {unit.recovers_by for unit in status.units.values()} == {None}
    assert cluster.demand(rq.GetStatus(), master).stale
    assert not cluster.ask(rq.GetRows(runs[0], 900), master).refused
    assert not cluster.ask(rq.GetStatus(["b0123456789"]), master).refused  # it cannot know
    undecided = cluster.ask(rq.Cancel(runs[0]), master)
    assert isinstance(undecided, rq.Failure) and not undecided.refused and "majority" in undecided.text
    assert not cluster.ask(rq.GetStatus(["last"]), master).refused  # a newer batch may exist
    [elsewhere] = cluster.status(runs, others[0])
    assert elsewhere.state == "running"

    cluster.network.cuts.clear()  # nothing was promised, so the cancellation may count now or be repeated
    cluster.run(3)
    [cancelled] = cluster.demand(rq.Cancel(runs[0]), master).runs
    assert cancelled.state == "cancelled" and cancelled.saved_step >= elsewhere.saved_step
    assert all(cluster.status(runs, name) == [cancelled] for name in cluster.live())
    assert cluster.rows(runs[0], master) == toys.lockstep(ring(1000))[: cancelled.saved_step + 1]


def strike(cluster, random):
    """One fault, and its undoing a little later."""
    machine = cluster[random.choice(sorted(cluster.machines))]
    fault = random.choice(["kill", "empty", "power", "pause", "cut", "one-way", "full"])
    if fault in ("kill", "empty", "power"):
        machine.kill()
        if fault == "power":
            machine.disk.lose_power()
        elif fault == "empty":
            machine.disk.swap(Image())
        return machine.boot
    if fault == "pause":
        machine.process.pause()
        return machine.process.resume
    if fault == "full":
        machine.disk.full = True
        return lambda: setattr(machine.disk, "full", False)
    cluster.network.cut([machine.name], list(cluster.machines), both_ways=fault == "cut")
    return cluster.network.heal


@pytest.mark.parametrize("seed", range(12))
def test_saved_step_never_goes_down_and_no_batch_is_lost(seed):
    cluster = Cluster(seed, brokers=3 + seed % 3, witness=seed % 2 == 0)
    random, shown, accepted = cluster.random, {}, []

    def look():
        floor, known = dict(shown), list(accepted)

        def check(reply):
            assert not (isinstance(reply, rq.Failure) and reply.refused), reply
            for status in getattr(reply, "runs", []):
                if status.saved_step is not None:
                    assert status.saved_step >= floor.get(status.id, -1)
                    shown[status.id] = max(status.saved_step, shown.get(status.id, -1))

        cluster.begin(rq.GetStatus(known), random.choice(cluster.live())).then(check)
        cluster.run(random.uniform(0, 0.4))

    for _ in range(5):
        reply = cluster.begin(cluster.submission([ring(120)], scouts=False), random.choice(cluster.live()))
        reply.then(lambda reply: accepted.extend(run.id for run in getattr(reply, "runs", [])))
        cluster.run(random.uniform(0, 0.2))
        undo = strike(cluster, random)
        for _ in range(random.randrange(20)):
            look()
        undo()
        for _ in range(10):
            look()
        cluster.until(lambda: all(machine.broker.state == "up" for machine in cluster.machines.values()))
    assert shown and set(accepted) <= {status.id for status in cluster.status()}
    for status in cluster.finish([]):
        assert cluster.rows(status.id) == toys.lockstep(ring(120))


@pytest.mark.parametrize(
    "target", ["", "night", "directory", "b0123456789", "b0123456789-1", "{}-2", "{}-0", "{}-01"]
)
def test_an_unknown_id_is_refused(target):
    cluster = Cluster()
    target = target.format(batch_of(cluster.submit([ring()])))
    for request in (
        rq.GetStatus([target]),
        rq.GetJob(target),
        rq.GetRows(target),
        rq.Cancel(target),
        rq.Delete(target),
    ):
        assert "no run or batch" in cluster.refusal(request)


def test_a_status_without_targets_has_the_newest_batches(monkeypatch):
    monkeypatch.setattr(customers, "LISTED_RUNS", 4)
    cluster = Cluster()
    first, second, third = (cluster.submit([ring(1)] * 2) for _ in range(3))
    reply = cluster.demand(rq.GetStatus())
    assert ([status.id for status in reply.runs], reply.older_runs) == (second + third, 2)
    assert [status.id for status in cluster.status([third[1], batch_of(first), first[0]])] == [
        *first,
        third[1],
    ]


def test_last_is_the_newest_batch_at_every_broker():
    cluster = Cluster()
    assert "no batch yet" in cluster.refusal(rq.GetStatus(["last"]))
    for _ in range(3):
        runs = cluster.submit([ring(1)] * 2)
        for broker in cluster.live():
            assert [status.id for status in cluster.demand(rq.GetStatus(["last"]), broker).runs] == runs
    assert "no run or batch" in cluster.refusal(rq.Delete("last"))


def test_cancelling_keeps_the_saved_rows_and_frees_the_hosts():
    cluster = Cluster()
    runs = cluster.submit([ring(2), ring(1000), ring(1000)])
    cluster.run(3)
    assert "is a batch" in cluster.refusal(rq.GetRows(batch_of(runs)))
    statuses = cluster.demand(rq.Cancel(batch_of(runs))).runs
    assert [status.state for status in statuses] == ["finished", "cancelled", "cancelled"]
    assert cluster.rows(runs[1]) == toys.lockstep(ring(statuses[1].saved_step))
    cluster.run(1)
    assert not any(host.agent.units for host in cluster.hosts.values())


def test_a_brief_status_lacks_only_the_details_of_several_runs():
    cluster = Cluster()
    ended, *going = runs = cluster.submit([ring(2), ring(100_000), ring(100_000)])
    cluster.finish([ended])
    for broker in cluster.live():
        for targets in ([], ["last"], runs):
            brief = cluster.demand(rq.GetStatus(targets, brief=True), broker).runs
            full = cluster.demand(rq.GetStatus(targets), broker).runs
            assert all(run.units and run.loops for run in full)
            assert brief[0] == replace(full[0], units={}, loops=[])
            for short, long in zip(brief[1:], full[1:], strict=True):
                assert (short.id, short.state, short.units, short.loops) == (long.id, "running", {}, [])
                assert 0 <= short.saved_step <= long.saved_step
        assert cluster.demand(rq.GetStatus(going[:1], brief=True), broker).runs[0].units


def test_a_digest_is_of_the_rows_asked_for_and_a_page_stands_in_when_there_is_none(monkeypatch):
    monkeypatch.setattr("convoy.broker.runs.reading._DIGEST_BYTES_A_SLICE", 1)
    cluster = Cluster(brokers=4)
    [run] = cluster.submit([ring(60)])
    cluster.finish([run])
    blocks = [unpack(data) for data in cluster.demand(rq.GetRows(run)).blocks]
    rows, row_bytes = b"".join(block.rows for block in blocks), 8 * blocks[0].cells
    assert len(blocks) > 3 and len(rows) == 61 * row_bytes
    ranges = [(0, 61), (60, 61), *(sorted(cluster.random.sample(range(62), 2)) for _ in range(9))]
    for broker in cluster.live():
        for first, end in ranges:
            reply = cluster.demand(rq.GetRows(run, first, digest_steps=end - first), broker)
            expected = hashlib.sha256(rows[first * row_bytes : end * row_bytes]).digest()
            assert (reply.blocks, reply.sha256) == ([], expected)
    monkeypatch.setattr("convoy.broker.runs.reading.MAX_DIGEST_BYTES", 20 * row_bytes)
    for first, count in [(50, 12), (0, 21), (0, -1), (0, 1 << 62)]:
        reply = cluster.demand(rq.GetRows(run, first, digest_steps=count))
        assert reply.blocks and not reply.sha256


def test_only_ended_runs_are_deleted_and_a_broker_that_was_down_follows():
    cluster = Cluster()
    runs = cluster.submit([ring(2), ring(2), ring(1000)])
    cluster.finish(runs[:2])
    assert "cancel them first" in cluster.refusal(rq.Delete(batch_of(runs)))
    cluster["b3"].kill()
    cluster.demand(rq.Delete(runs[0]))
    assert "deleted" in cluster.refusal(rq.GetStatus([runs[0]]), "b1")
    assert [status.id for status in cluster.status()] == runs[1:]
    cluster.demand(rq.Cancel(runs[2]))
    for _ in range(2):
        cluster.demand(rq.Delete(batch_of(runs)))
    cluster["b3"].boot()
    cluster.run(3)
    assert cluster.status() == cluster.demand(rq.GetBatches()).batches == []
    assert not any(machine.runs() for machine in cluster.machines.values())


def test_retention_is_off_until_it_is_set_and_spares_batches_under_way(monkeypatch):
    monkeypatch.setattr("convoy.broker.upkeep.retention._LONGEST_LAP_S", 20.0)
    cluster = Cluster()
    old, going = cluster.submit([ring(2)]), cluster.submit([ring(2), ring(100_000)])
    cluster.finish(old)
    cluster.run(140)
    fresh = cluster.submit([ring(2)])
    cluster.run(12)
    assert len(cluster.status()) == 4
    assert "positive" in cluster.refusal(admin.SetRetention(0), who=OPERATOR)
    cluster.demand(admin.SetRetention(70 / 86_400), who=OPERATOR)
    assert cluster.demand(rq.GetBrokers()).retention_days == 70 / 86_400
    cluster.run(12)
    assert [status.id for status in cluster.status()] == going + fresh


def test_a_run_is_not_denied_by_a_directory_master_whose_entry_for_it_is_damaged():
    cluster = Cluster()
    [run] = cluster.submit([ring()])
    cluster.run(1)
    directory = cluster["b1"].broker.cluster.directory
    for machine in cluster.machines.values():
        machine.kill()
    cluster["b1"].disk.damage("directory", directory.version)
    cluster["b1"].boot()
    cluster["b2"].boot()
    cluster["b1"].lets_out = lambda peer, message: type(message).__name__ != "Fetch"
    cluster["b2"].lets_out = lambda peer, message: type(message).__name__ != "Canvass"  # so that b1 wins
    cluster.until(lambda: cluster["b1"].logs.leads("directory"))
    assert not cluster.ask(rq.GetStatus([run]), "b1").refused
    cluster["b1"].lets_out = None
    assert cluster.finish([run])[0].state == "finished"


def test_a_master_that_has_not_yet_heard_of_its_fall_takes_nothing_for_saved():
    cluster = Cluster()
    [run] = cluster.submit([ring(1000)])
    cluster.run(2)
    master = cluster[cluster.status([run])[0].master]
    master.logs.leads = lambda log: False  # the log has stepped down, and its events are yet to fire
    master.broker.cluster.masters.cancel(run, cluster.now_s)  # so the END record is not even appended
    master.broker.saved(run, master.logs.saved_index(run), cluster.now_s)
    cluster.run(0.2)
    assert all(host.agent.copies for host in cluster.hosts.values())
