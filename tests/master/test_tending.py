"""What a broker does for all its runs together."""

from collections import Counter

from support import toys
from support.stepping import Log, World

from convoy.master import masters, saver
from convoy.master.placement.host import DEAD_S
from convoy.master.placement.hosts import Hosts
from convoy.master.run import Run
from convoy.master.runlog import Unreadable
from convoy.wire.formats.records import Kind

SUPPLIERS = ["ash", "birch"]


def world_with(runs, steps):
    world, scenario = World(), toys.ring(SUPPLIERS, steps)
    for name in SUPPLIERS:
        world.supplier(name)
    world.run(1)
    for _ in range(runs):
        world.submit(scenario, scouts=False)
    world.until(lambda: all(log.status().saved_step > 0 for log in world.logs))
    return world, scenario


def test_a_tick_tends_only_so_many_runs_and_each_gets_its_turn(monkeypatch):
    monkeypatch.setattr(masters, "_SHIFT_RUNS", 2)
    world, scenario = world_with(20, 200)
    tended, tick = [], Run.tick
    monkeypatch.setattr(Run, "tick", lambda run: (tended.append((world.now_s, run.job.id)), tick(run)))
    world.run(2)
    assert max(Counter(now_s for now_s, _ in tended).values()) == 2
    assert min(sum(id == log.job.id for _, id in tended) for log in world.logs) >= 3
    world.finish()
    assert all(log.rows() == toys.lockstep(scenario) for log in world.logs)


def test_the_runs_share_the_records_that_a_broker_writes(monkeypatch):
    monkeypatch.setattr(saver, "_RECORDS_PER_S", 4)
    world, _ = world_with(8, 1000)

    def records():
        return sum(kind == Kind.ROWS for log in world.logs for kind, _, _ in log.records)

    before = records()
    world.run(10)
    assert 32 <= records() - before <= 48


def test_a_run_whose_log_is_being_repaired_waits_for_its_master_and_does_not_say_how_it_recovers(monkeypatch):
    world, _ = world_with(1, 1000)

    def ways():
        return {unit.recovers_by for unit in world.masters.status("run0").units.values()}

    def damaged(log, kind, last=Log.last):
        if kind == Kind.PLACES:
            raise Unreadable
        return last(log, kind)

    with monkeypatch.context() as patch:
        patch.setattr(Log, "last", damaged)
        world.fail_over()
        world.run(2)
        assert ways() == {None}
        status = world.masters.status("run0")
        assert (status.state, status.saved_step, status.waiting_for) == ("stalled", None, [status.master])
    world.run(2)
    assert ways() == {"snapshot"}


def test_a_new_broker_waits_for_a_host_that_its_peers_hear_though_it_hears_as_many():
    hosts = Hosts(0)
    missed, extra = hosts.get("ash-1", "ash"), hosts.get("ash-2", "ash")
    hosts.heard_elsewhere, extra.connected = frozenset({"ash-1"}), True
    for _ in range(100):
        extra.quiet_s = 0.0
        hosts.age(0.1)
    assert hosts.awaited == {"ash-1"} and missed.quiet_s < DEAD_S
