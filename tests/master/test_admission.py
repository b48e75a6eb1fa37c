"""A broker starts no more runs than it can serve."""

from collections import Counter

from support import toys
from support.stepping import World

from convoy.master.placement import admission
from convoy.wire.formats.records import Kind

SUPPLIERS = ["ash", "birch"]


def world_where_each_run_adds(monkeypatch, wait_s):
    """A broker for which steps wait longer the more runs it has."""
    monkeypatch.setattr(admission, "_BURST_RUNS", 1)
    monkeypatch.setattr(admission, "_MOST_INITIALISING", 1)
    monkeypatch.setattr(admission, "_FEWEST_ADMITTED", 1)
    world = World()
    for name in SUPPLIERS:
        world.supplier(name)
    world.run(1)
    tick = world.masters.tick
    world.masters.tick = lambda now_s, unix_s: tick(now_s, unix_s, wait_s * states(world)["running"])
    return world


def states(world):
    return Counter(log.status().state for log in world.logs)


def test_runs_stay_queued_while_their_broker_is_full_and_start_by_priority(monkeypatch):
    world, scenario = world_where_each_run_adds(monkeypatch, 0.1), toys.ring(SUPPLIERS, 300)
    logs = [world.submit(scenario, scouts=False) for _ in range(30)]
    world.run(10)
    assert 3 <= states(world)["running"] <= 12
    assert "is queued on" in logs[-1].status().notes[0]
    queued = [log for log in logs if log.status().state == "queued"]
    urgent = world.submit(scenario, scouts=False, priority=1)
    world.finish()
    assert urgent.status().started_at <= min(log.status().started_at for log in queued) + 0.2
    assert all(log.rows() == toys.lockstep(scenario) for log in world.logs)


def test_a_broker_that_is_always_late_still_finishes_every_run(monkeypatch):
    world = world_where_each_run_adds(monkeypatch, 0.0)
    tick = type(world.masters).tick
    world.masters.tick = lambda now_s, unix_s: tick(world.masters, now_s, unix_s, 1.0)
    world.run(2)
    for _ in range(3):
        world.submit(toys.ring(SUPPLIERS, 30), scouts=False)
    world.until(lambda: states(world)["running"] > 1 or all(log.last(Kind.END) for log in world.logs))
    assert states(world) == {"finished": 3}
