"""A broker's runs stay within its budget of memory, and those that wait for it still end."""

from random import Random

import pytest
from msgspec import structs
from support import toys
from support.front import SUPPLIERS, Cluster, batch_of, ring

from convoy.broker import gc_schedule
from convoy.broker.runs import memory_budget
from convoy.broker.runs.memory_budget import Claim, MemoryBudget
from convoy.broker.submit import resolving
from convoy.log.model import DIRECTORY
from convoy.master.copies.roster import Roster
from convoy.master.opening import Opening
from convoy.scenario.model.definition import Unit
from convoy.wire.formats.records import Kind
from convoy.wire.messages import requests as rq

RUN_BYTES = 1 << 20


@pytest.fixture
def cluster(monkeypatch):
    """Each broker has room for two runs."""
    monkeypatch.setattr(memory_budget, "BUDGET_BYTES", 2 * RUN_BYTES)
    monkeypatch.setattr(resolving, "footprint_bytes", lambda *_: RUN_BYTES)
    return Cluster()


def alone():
    """Needs only the first supplier."""
    return structs.replace(ring(), units={"u0": Unit(f"{SUPPLIERS[0]}/toy")}, connections=())


def cut_off(cluster, host="birch-1"):
    cluster.hosts[host].cut = True
    cluster.hosts[host].hang_up()


def finish_within(cluster, runs, most):
    def ended():
        assert max(cluster.masters().values()) <= most
        return all(any(cluster[name].logs.ended(run) for name in cluster.live()) for run in runs)

    cluster.until(ended, 200)
    assert {status.state for status in cluster.finish(runs)} == {"finished"}


def test_runs_that_do_not_fit_are_queued_with_the_reason_and_finish(cluster):
    runs = cluster.submit([ring(40)] * 15)
    cluster.run(1)
    waiting = [status for status in cluster.status(runs) if "MB of memory" in " ".join(status.notes)]
    assert len(waiting) == 9 and {(s.state, s.saved_step) for s in waiting} == {("queued", -1)}
    finish_within(cluster, runs, 2)
    assert all(cluster.rows(run) == toys.lockstep(ring(40)) for run in runs)


def test_a_dead_brokers_runs_go_before_new_ones(cluster):
    runs = cluster.submit([ring(200)] * 12)
    cluster.run(4)
    inherited = list(cluster["b1"].broker.held.led)
    cluster["b1"].kill()
    cluster.run(5)
    assert "running" in {status.state for status in cluster.status(inherited)}
    finish_within(cluster, runs, 3)


def test_runs_that_wait_for_memory_can_be_cancelled(cluster):
    runs = cluster.submit([ring(10_000)] * 15)
    cluster.demand(rq.Cancel(batch_of(runs)))
    assert {status.state for status in cluster.finish(runs, 10)} == {"cancelled"}
    cluster.run(1)
    assert not any(each.broker.held.room.held_bytes for each in cluster.machines.values())


def test_a_batch_that_waits_for_a_supplier_keeps_no_other_out(cluster):
    cut_off(cluster)
    stuck = cluster.submit([ring()] * 9)
    finish_within(cluster, cluster.submit([alone()] * 9), 2)
    cluster.hosts["birch-1"].cut = False
    finish_within(cluster, stuck, 2)
    assert all(cluster.rows(run) == toys.lockstep(ring()) for run in stuck)


@pytest.mark.parametrize("is_same_batch", [False, True])
def test_runs_that_a_supplier_has_stalled_keep_no_other_out_and_go_first_on_its_return(
    cluster, is_same_batch
):
    runs = cluster.submit([ring(200)] * 12 + [alone()] * 6 * is_same_batch)
    cluster.run(4)
    begun = [status.id for status in cluster.status(runs) if status.state == "running"]
    cut_off(cluster)
    finish_within(cluster, runs[12:] or cluster.submit([alone()] * 6), 2)
    stalled = cluster.status(begun)
    assert [(s.state, s.waiting_for, s.saved_step > 0) for s in stalled] == [("stalled", ["birch"], True)] * 6
    cluster.hosts["birch-1"].cut = False
    cluster.run(3)
    assert {status.state for status in cluster.status(begun)} == {"running"}
    finish_within(cluster, runs, 3)
    assert all(cluster.rows(run) == toys.lockstep(ring(200)) for run in runs[:12])


def test_stalled_runs_that_have_left_their_room_can_be_cancelled(cluster):
    runs = cluster.submit([ring(200)] * 12)
    cluster.run(4)
    cut_off(cluster)
    cluster.until(lambda: not any(cluster.masters().values()))
    cluster.demand(rq.Cancel(batch_of(runs)))
    assert {status.state for status in cluster.finish(runs, 10)} == {"cancelled"}
    assert not any(each.broker.held.room.rests for each in cluster.machines.values())


def test_runs_that_no_host_will_take_back_keep_no_other_batch_out(cluster):
    runs = cluster.submit([ring(200)] * 6)
    cluster.run(4)
    cluster.hosts["birch-1"].kill()
    cluster.start_host("birch-2", structs.replace(toys.interface("birch"), sha256="f" * 64))
    finish_within(cluster, cluster.submit([alone()] * 6), 3)
    assert all(s.state == "stalled" and "No host of birch" in s.notes[0] for s in cluster.status(runs))
    cluster.hosts["birch-1"].start()
    finish_within(cluster, runs, 3)
    assert all(cluster.rows(run) == toys.lockstep(ring(200)) for run in runs)


@pytest.mark.parametrize("are_places_saved", [True, False])
def test_a_run_that_takes_the_only_seat_as_its_master_dies_blocks_no_other(
    cluster, monkeypatch, are_places_saved
):
    cluster.hosts["birch-1"].kill()
    cluster.start_host("birch-2", toys.interface("birch"), seats=1)
    cluster.run(6)
    if not are_places_saved:  # as for a copy that replaces a lost one

        def reserve(roster, *arguments, reserve=Roster.reserve, **keywords):
            roster._planned.discard(copy := reserve(roster, *arguments, **keywords))
            return copy

        monkeypatch.setattr(Roster, "reserve", reserve)
        monkeypatch.setattr(Opening, "take_places", lambda _: None)
    copies = cluster.hosts["birch-2"].agent.copies
    runs = cluster.submit([ring(10)] * 9)
    assert cluster.clock.run_until(lambda: copies, 10, 0.002)
    (hosted,) = copies.values()
    master = cluster[hosted.master]
    assert master.logs.last_mark(hosted.place.run, Kind.ROWS) < 0
    assert (master.logs.last_mark(hosted.place.run, Kind.PLACES) >= 0) == are_places_saved
    master.kill()
    finish_within(cluster, runs, 3)
    assert all(cluster.rows(run) == toys.lockstep(ring(10)) for run in runs)


def test_a_run_under_way_goes_from_a_full_heir_to_one_with_room(cluster):
    runs = cluster.submit([ring(1500)] * 6)
    cluster.run(4)
    for name in ("b1", "b2", "b3", "b1"):
        cluster[name].kill()
        cluster.run(6)
        assert list(cluster.masters().values()) == [3, 3]
        assert {status.state for status in cluster.status(runs)} == {"running"}
        cluster[name].boot()
        cluster.run(12)
    finish_within(cluster, runs, 3)
    assert cluster.rows(runs[0]) == toys.lockstep(ring(1500))


@pytest.mark.parametrize("sites", ["", "abc"])
def test_one_failed_link_leaves_no_run_waiting_though_every_broker_is_full(monkeypatch, sites):
    monkeypatch.setattr(memory_budget, "BUDGET_BYTES", 2 * RUN_BYTES)
    monkeypatch.setattr(resolving, "footprint_bytes", lambda *_: 2 * RUN_BYTES // 3)
    cluster = Cluster(sites=sites)
    runs = cluster.submit([ring(100_000)] * 9)
    cluster.run(4)
    master = cluster["b1"].logs.master(DIRECTORY)
    parted, third = sorted(cluster.machines.keys() - {master})
    cluster.network.cut([master], [parted])
    cluster.run(15)
    before = cluster.status(runs, third)
    cluster.run(3)
    assert all(a.saved_step < b.saved_step for a, b in zip(before, cluster.status(runs, third), strict=True))
    cluster.demand(rq.Pause(batch_of(runs)), third)  # every broker still follows the directory
    cluster.until(lambda: not any(cluster.masters().values()), 5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 206: it waits for another run's end")
def test_every_run_under_way_gets_on_though_no_surviving_broker_has_room_for_it(cluster, monkeypatch):
    monkeypatch.setattr(resolving, "footprint_bytes", lambda *_: 2 * RUN_BYTES // 3)
    runs = cluster.submit([ring(100_000)] * 9)
    cluster.run(4)
    cluster["b1"].kill()
    cluster.run(10)
    before = cluster.status(runs)
    cluster.run(10)
    after = cluster.status(runs)
    assert not [
        now.notes for then, now in zip(before, after, strict=True) if now.saved_step == then.saved_step
    ]


@pytest.mark.parametrize("is_new", [False, True])
def test_a_stream_of_small_runs_goes_on_but_does_not_keep_a_large_one_out(is_new):  # bug 2701
    budget, eighth_bytes = MemoryBudget(), memory_budget.BUDGET_BYTES // 8
    small = [Claim(True, 0, 0.0, "sweep", n, str(n), eighth_bytes, ("a", "")) for n in range(100)]
    held = [claim.run for claim in small if budget.ask(claim, 0.0)]
    assert not budget.ask(Claim(is_new, 0, 1.0, "other", 0, "large", 6 * eighth_bytes, ("b", "")), 1.0)
    for now_s in range(2, 11):
        budget.leave(held.pop(0))
        held += budget.review(lambda run: False, now_s)[1]
        assert len(set(held) - {"large"}) >= 2
        if "large" in held:
            break
    assert "large" in held


@pytest.mark.parametrize("seed", range(20))
def test_any_runs_stay_within_the_budget_and_get_their_turn(seed):
    random, budget, held = Random(seed), MemoryBudget(), set()
    sizes = [random.choice([1, 100, 700, 9000]) << 20 for _ in range(60)]
    claims = [Claim(True, 0, 0.0, f"b{n % 4}", n, str(n), size) for n, size in enumerate(sizes)]
    held.update(claim.run for claim in claims if budget.ask(claim, 0.0))
    for now_s in range(2000):
        idle = {run for run in sorted(held) if random.random() < 0.5}
        ousted, granted = budget.review(idle.__contains__, now_s)
        assert set(ousted) <= idle
        held = (held - set(ousted)) | set(granted)
        assert budget.held_bytes <= memory_budget.BUDGET_BYTES and not held & budget.waiting.keys()
        for run in [run for run in sorted(held - idle) if random.random() < 0.2]:
            budget.leave(run)
            held.remove(run)
    assert not budget.waiting and not budget.held_bytes


def test_ended_runs_are_collected_once_they_take_much_memory_however_long_the_last_pause(monkeypatch):
    collections = []
    for name in ("freeze", "set_threshold"):
        monkeypatch.setattr(gc_schedule.gc, name, lambda *_: None)
    monkeypatch.setattr(gc_schedule.gc, "collect", lambda: collections.append(True))
    monkeypatch.setattr(gc_schedule, "_PAUSE_SHARE", 1e-18)
    collector = gc_schedule.Collector()
    for released, released_mb, expected in [(10, 10, 1), (20, 20, 1), (30, 600, 2), (40, 610, 2)]:
        collector.consider(8, released, released_mb << 20)
        assert len(collections) == expected


def test_a_broker_holds_nothing_for_each_run_of_a_batch_deleted_long_ago():
    cluster = Cluster()
    runs = cluster.submit([ring(2)] * 5)
    cluster.finish(runs)
    cluster.demand(rq.Delete(batch_of(runs)))
    cluster.run(120)
    assert not cluster["b1"].logs._state.deleted.keys() & set(runs)
    assert cluster["b1"].disk.platter.heads.keys() == {"directory", batch_of(runs)}


@pytest.mark.parametrize("seed", range(3))
def test_a_broker_that_was_away_brings_back_no_run_of_a_batch_deleted_long_ago(seed):
    cluster = Cluster(seed)
    runs = cluster.submit([ring(2), ring(60), ring(60)])
    cluster.run(2)
    cluster["b3"].kill()
    cluster.finish(runs)
    cluster.demand(rq.Delete(batch_of(runs)))
    cluster.run(70)
    cluster["b2"].kill(empty_disk=True)
    for name in "b2", "b3":
        cluster[name].boot()
    cluster.run(70)
    for machine in cluster.machines.values():
        assert machine.broker.state == "up" and not machine.runs()
        assert all(machine.logs.copy_of(run).deleted for run in runs)
