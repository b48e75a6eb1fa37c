"""A long replay sends back fingerprints in place of rows, and is checked as closely as any."""

import pytest
from support import stepping, toys

from convoy.master.copies.feeder import Feeder
from convoy.wire.messages.stepping import Outputs

SUPPLIERS = ["ash", "birch"]
SCENARIO = toys.ring(SUPPLIERS, 700)


@pytest.fixture
def lost(monkeypatch):
    """A run whose second unit has just lost its host, after step 300."""
    monkeypatch.setattr("convoy.master.copies.feeder._BULK_STEPS", 20)
    world = stepping.World()
    for name in SUPPLIERS:
        world.supplier(name, exact_state=False)
    log = world.submit(SCENARIO, scouts=False)
    world.until(lambda: log.status().saved_step >= 300)
    world.hosts[log.status().units["u1"].host].kill()
    return world, log


def test_its_rows_stay_on_the_host(lost, monkeypatch):
    (world, log), blocks, send = lost, [], stepping.Host.send
    monkeypatch.setattr(stepping.Host, "send", lambda *each: blocks.append(each[2]) or send(*each))
    world.finish()
    replayed = [block for block in blocks if isinstance(block, Outputs) and block.first_step <= 280]
    assert sum(block.count for block in replayed) >= 280
    assert {len(block.rows) for block in replayed} == {16}
    assert log.rows() == toys.lockstep(SCENARIO)


@pytest.mark.parametrize("then_crashes", [False, True])
def test_a_difference_is_still_traced_to_its_unit_and_step(lost, then_crashes):
    def flaw(what, step):
        if then_crashes and step == 250:
            raise toys.Crash(0, step, hangs=False)
        return step == 123

    world, log = lost
    world.flaw = flaw
    world.finish()
    status = log.status()
    assert status.state == "failed" and status.error.startswith('Unit "u1" (birch/toy) does not repeat')
    assert "at step 123" in status.error
    assert log.rows() == toys.lockstep(SCENARIO)[: status.saved_step + 1]


def test_over_a_full_link_a_copy_has_one_block_under_way_and_still_catches_up(lost, monkeypatch):
    monkeypatch.setattr("convoy.master.copies.feeder._BLOCK_BYTES", 200)
    (world, log), under_way, send = lost, [], Feeder._send

    def counted(feeder, copy, first, count, rows):
        under_way.append(count and copy.stream.sent - copy.stream.done)
        send(feeder, copy, first, count, rows)

    monkeypatch.setattr(Feeder, "_send", counted)
    for host in world.hosts:
        world.masters.host_backlogged(host, True)
    world.finish()
    assert set(under_way) == {0}
    assert log.rows() == toys.lockstep(SCENARIO)
