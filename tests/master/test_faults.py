"""An exception in one run costs that run alone, and leaves nothing half changed."""

import pytest
from support import toys
from support.stepping import World

from convoy.master.copies.feeder import Feeder
from convoy.master.exact.run import ExactRun
from convoy.master.exact.sheet import Sheet
from convoy.master.opening import Opening
from convoy.master.report import Report
from convoy.master.saver import Saver
from convoy.master.scouts.member import Member

SUPPLIERS = ["ash", "birch"]
STEPS = 150
PLACES = [
    (Opening, "reserve", 1), (Opening, "receive", 3), (ExactRun, "take", 1), (ExactRun, "take", 90),
    (ExactRun, "note_saved", 4), (Feeder, "feed", 60), (Saver, "write_rows", 25), (Saver, "write_places", 1),
    (Report, "final_status", 1),
]  # fmt: skip


def world_with_bugs():
    world = World()
    for name in SUPPLIERS:
        world.supplier(name)
    world.run(1)
    world.masters.on_bug = (bugs := []).append
    return world, bugs


def break_after(monkeypatch, owner, name, is_due):
    """The method does its work, and then raises."""
    method, calls = getattr(owner, name), []

    def broken(*arguments):
        result = method(*arguments)
        calls.append(name)
        if is_due(len(calls), *arguments):
            raise ZeroDivisionError
        return result

    monkeypatch.setattr(owner, name, broken)


@pytest.mark.parametrize(("owner", "name", "call"), PLACES)
def test_a_run_that_raises_once_is_rebuilt_from_its_log(monkeypatch, owner, name, call):
    (world, bugs), scenario = world_with_bugs(), toys.ring(SUPPLIERS, STEPS)
    break_after(monkeypatch, owner, name, lambda count, *_: count == call)
    log = world.submit(scenario, scouts=False)
    world.finish()
    assert len(bugs) == 1 and log.status().state == "finished"
    assert log.rows() == toys.lockstep(scenario)


def test_a_run_whose_scouts_raise_goes_on_without_them(monkeypatch):
    (world, bugs), scenario = world_with_bugs(), toys.ring(SUPPLIERS, 600)
    break_after(monkeypatch, Member, "take", lambda *_: True)
    log = world.submit(scenario)
    world.finish()
    assert len(bugs) == 1 and "internal error" in log.status().loops[0].scouts_off
    assert log.rows() == toys.lockstep(scenario)


def test_a_run_that_keeps_raising_fails_with_its_saved_rows_and_frees_its_hosts(monkeypatch):
    (world, bugs), scenario = world_with_bugs(), toys.ring(SUPPLIERS, STEPS)
    faulty, sound = (world.submit(scenario, scouts=False) for _ in range(2))
    break_after(
        monkeypatch,
        Sheet,
        "pack",
        lambda _, sheet, first, count: sheet._plan is faulty.job.plan and first > 50,
    )
    world.finish()
    status = faulty.status()
    assert status.state == "failed" and "internal error 3 times" in status.error and len(bugs) == 3
    assert status.saved_step >= 50 and faulty.rows() == toys.lockstep(scenario)[: status.saved_step + 1]
    assert sound.rows() == toys.lockstep(scenario)
    world.until(lambda: not any(host.agent.copies for host in world.hosts.values()))


def test_a_run_can_be_cancelled_while_it_waits_to_be_rebuilt(monkeypatch):
    world, bugs = world_with_bugs()
    break_after(monkeypatch, ExactRun, "take", lambda count, *_: count == 40)
    log = world.submit(toys.ring(SUPPLIERS, STEPS), scouts=False)
    while not bugs:
        world.run(0.001)
    assert log.status().state == "stalled" and "internal error" in log.status().notes[0]
    world.masters.cancel(log.job.id, world.now_s)
    world.finish()
    assert log.status().state == "cancelled"
