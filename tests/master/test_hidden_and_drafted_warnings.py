"""Warnings under a policy that hides them, and in a run whose rows are drafts at first."""

from random import Random

import pytest
from master.test_repeats import SUPPLIERS, world_of
from msgspec.structs import replace
from support import toys

from convoy.host.owner.config import Policy
from convoy.wire.formats.records import Kind

WARNS = Random(0).getrandbits(100_000)  # a bit for each step


@pytest.fixture(autouse=True)
def warning_toys(monkeypatch):
    def advance(group, *arguments, advance=toys.ToyGroup.advance):
        first, (count, rows) = group.step + 1, advance(group, *arguments)
        bits = (WARNS >> first) % (1 << count) * (group.spec.units[0].name == "u1")
        group.warned = {0: bits} if bits else {}
        return count, rows

    monkeypatch.setattr(toys.ToyGroup, "advance", advance)


def hide_warnings(world, *hosts):
    for agent in (world.hosts[name].agent for name in hosts):
        before, agent.config.defaults = replace(agent.config), Policy(warnings=False)
        agent.policy_changed(before)


@pytest.mark.parametrize("seats", [None, 1])
@pytest.mark.parametrize("host", ["birch-1", "birch-2"])
def test_a_run_finishes_while_only_one_host_hides_them(host, seats):  # bug 5337
    world = world_of(**{"seats": seats} if seats else {})
    hide_warnings(world, host)
    log = world.submit(toys.ring(SUPPLIERS, 100), scouts=False)
    world.finish()
    assert log.status().error is None


def test_hiding_them_reaches_a_run_under_way():  # bug 5338
    world = world_of()
    log = world.submit(toys.ring(SUPPLIERS, 400), scouts=False)
    world.until(lambda: log.status().saved_step > 20)
    hide_warnings(world, "birch-1", "birch-2")
    world.run(5)
    shown = log.status().warnings["u1"].steps
    world.finish()
    assert log.status().warnings["u1"].steps == shown


def test_with_one_seat_their_records_grow_no_faster_than_the_run():  # bug 5335
    def stored_bytes(steps):
        world = world_of(seats=1)
        log = world.submit(toys.ring(SUPPLIERS, steps), scouts=False)
        world.finish()
        return sum(len(data) for kind, _, data in log.records if kind == Kind.DRAFT_WARNINGS)

    assert stored_bytes(4000) < 6 * stored_bytes(1000)
