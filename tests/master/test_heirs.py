"""When a host dies, its heirs have little to replay, and do that first."""

import subprocess
import sys

import pytest
from support import toys
from support.stepping import Host, World

from convoy.master.placement.host import DEAD_S
from convoy.wire.messages.stepping import Inputs, Start

SUPPLIERS = ["ash", "birch"]
STEPS = 3000


@pytest.fixture(autouse=True)
def pure_models(monkeypatch):
    """Only their snapshots give a group's new rows."""
    monkeypatch.setattr(Host, "has_images", True)
    monkeypatch.setattr(Host, "is_pure", True)


def kill_holders(world, copies):
    """Kills the hosts of birch's copies, so that none can stand in. Gives the one that is left."""
    holders = [host for host in world.hosts.values() if host.name.startswith("birch") and host.workers]
    (heir,) = (host for host in world.hosts.values() if host.name.startswith("birch") and not host.workers)
    assert len(holders) == copies
    for host in holders:
        host.kill()
    return heir


def started(runs=1, hosts=2, step=2000, **settings):
    world = World()
    world.supplier("ash", cores=100.0)
    world.supplier("birch", hosts, **settings)
    scenario = toys.ring(SUPPLIERS, STEPS)
    logs = [world.submit(scenario, scouts=False) for _ in range(runs)]
    world.until(lambda: all(log.status().computed_step >= step for log in logs))
    return world, logs, world.hosts[logs[0].status().units["u1"].host]


def check(world, log):
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(toys.ring(SUPPLIERS, STEPS)))


@pytest.fixture
def slow_replays(monkeypatch):
    def slow_down():
        monkeypatch.setattr(Host, "slice_s", 2.0)  # for 200 steps

    return slow_down


def test_a_rebuilt_copy_gives_way_only_once_it_has_caught_up(copies):
    world, (log,), home = started(hosts=copies + 1, exact_state=False)
    assert [worker.caught_up_step for worker in home.workers] == [0]
    heir = kill_holders(world, copies)
    world.until(lambda: log.status().recoveries)
    steps = [log.status().recoveries[0].to_step, 0]  # a second copy gives way from the start
    assert [worker.caught_up_step for worker in heir.workers] == steps[:copies]
    check(world, log)


def test_a_second_copy_stands_in_with_no_vault_and_no_replay(slow_replays):
    world, (log,), home = started()
    slow_replays()
    world.vault_is_down, starts = True, world.traffic["Start"]
    home.kill()
    world.until(lambda: log.status().recoveries, limit_s=DEAD_S + 3)
    (recovery,) = log.status().recoveries
    assert recovery.stood_in and recovery.from_step == recovery.to_step >= 2000
    assert world.traffic["Start"] - starts == 1  # the new second copy
    check(world, log)


@pytest.mark.parametrize("added", [0, 17])
def test_giving_way_lowers_the_priority_of_all_threads_and_never_raises_it(added):
    code = f"""
import os, threading, types
from convoy.host.workers import worker
print(os.nice({added}))
thread = threading.Thread(target=threading.Event().wait, daemon=True)
thread.start()
worker._give_way(types.SimpleNamespace(stepping_pids=[os.getpid()]))
print(os.nice(0), os.getpriority(os.PRIO_PROCESS, thread.native_id))
"""
    before, *after = map(int, subprocess.check_output([sys.executable, "-c", code]).split())
    assert after == [max(before, 14)] * 2


def test_a_replay_from_step_0_starts_again_from_a_snapshot_once_the_vault_is_back(slow_replays, copies):
    world, (log,), _ = started(hosts=copies + 1)
    slow_replays()
    world.vault_is_down = True
    kill_holders(world, copies)
    world.run(DEAD_S + 3)
    assert not log.status().recoveries
    world.vault_is_down = False
    world.until(lambda: log.status().recoveries, limit_s=5)
    (recovery,) = log.status().recoveries
    assert recovery.is_restore and recovery.from_step > 1800
    check(world, log)


def test_a_snapshot_that_is_listed_but_damaged_costs_one_more_start(slow_replays, monkeypatch, copies):
    # A replay that long ends before the twin's next try, 10 s after its first.
    world, (log,), _ = started(hosts=copies + 1, step=1900)
    slow_replays()
    monkeypatch.setattr(Host, "fetch", lambda host, *arguments: host.after(0.3, arguments[-1], None))
    starts = world.traffic["Start"]
    kill_holders(world, copies)
    world.until(lambda: log.status().recoveries)
    expected = {1: 2, 2: 5}[copies]  # two for each copy, and one for a twin
    assert (world.traffic["Start"] - starts, log.status().recoveries[0].is_restore) == (expected, False)
    check(world, log)


def test_a_short_replay_does_not_start_again(copies):
    world, (log,), _ = started(hosts=copies + 1, step=300)
    world.vault_is_down = True
    starts = world.traffic["Start"]
    kill_holders(world, copies)
    world.until(lambda: world.traffic["Start"] > starts)
    world.run(0.5)
    world.vault_is_down = False
    world.until(lambda: log.status().recoveries)
    (recovery,) = log.status().recoveries
    # If the second copy's host is missed first, its new copy stands in, and then needs a successor.
    assert world.traffic["Start"] - starts == copies + recovery.stood_in
    assert not recovery.is_restore


@pytest.mark.parametrize(("hosts", "runs"), [(2, 8), (3, 12), (5, 20)])
def test_the_expected_recovery_counts_the_heirs_cores(hosts, runs, copies):
    """Each host has four working copies. A toy's block takes 20 ms, and theirs have one step each."""
    world, logs, home = started(runs, hosts, step=300, exact_state=False)
    world.hosts["ash-1"].cut = world.hosts["ash-2"].cut = True
    for name in "ash-1", "ash-2":
        world.hosts[name].hang_up()
    world.run(6)  # so that every copy's outlook is of its last step
    own = [log.status() for log in logs if log.status().units["u1"].host == home.name]
    replays_s = [0.02 * status.computed_step for status in own]
    seconds = [hosted for hosted in home.agent.copies.values() if hosted.is_second]
    assert bool(seconds) == (copies == 2)
    replays_s += [hosted.snapshotting.cost.replay_s for hosted in seconds]
    expected_s = max(status.units["u1"].expected_recovery_s for status in own)
    assert expected_s == pytest.approx(DEAD_S + 0.6 + max(sum(replays_s) / (hosts - 1), *replays_s), rel=0.1)


def test_a_copy_that_only_moves_gives_way_from_the_start(copies):
    world, (log,), home = started(exact_state=False)
    home.agent.draining = True
    world.until(lambda: log.status().moves)
    taker = world.hosts[log.status().units["u1"].host]
    assert [worker.caught_up_step for worker in taker.workers] == [0] * copies
    check(world, log)


def test_a_new_second_copy_hurries_until_it_adds_a_row_and_gets_no_more_until_then(monkeypatch):  # bug 4901
    world, (log,), home = started(hosts=3)
    heard, carry = [], Host.carry
    monkeypatch.setattr(Host, "carry", lambda *given: (heard.append(given[1]), carry(*given)))
    home.kill()
    world.run(1)
    given_step = world.masters._runs[log.job.id].exact.groups[1].real
    check(world, log)
    (start,) = (each for each in heard if isinstance(each, Start))
    inputs = (each for each in heard if isinstance(each, Inputs) and each.copy == start.copy and each.count)
    ends = [each.first_step + each.count - 1 for each in inputs]
    assert start.snapshot_step and start.held_step == given_step + 1 and start.held_step in ends
