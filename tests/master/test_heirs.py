"""When a host dies, its heirs have little to replay, and do that first."""

import subprocess
import sys

import pytest
from support import toys
from support.stepping import Host, World

from convoy.master.placement.host import DEAD_S

pytestmark = pytest.mark.usefixtures("one_copy_at_a_time")

SUPPLIERS = ["ash", "birch"]
STEPS = 3000


@pytest.fixture(autouse=True)
def pure_models(monkeypatch):
    """Only their snapshots give a group's new rows."""
    monkeypatch.setattr(Host, "has_images", True)
    monkeypatch.setattr(Host, "is_pure", True)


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


def test_a_rebuilt_copy_gives_way_only_once_it_has_caught_up():
    world, (log,), home = started(exact_state=False)
    assert [worker.caught_up_step for worker in home.workers] == [0]
    home.kill()
    world.until(lambda: log.status().recoveries)
    heir = world.hosts[log.status().units["u1"].host]
    assert [worker.caught_up_step for worker in heir.workers] == [log.status().recoveries[0].to_step]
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


def test_a_replay_from_step_0_starts_again_from_a_snapshot_once_the_vault_is_back(slow_replays):
    world, (log,), home = started()
    slow_replays()
    world.vault_is_down = True
    home.kill()
    world.run(DEAD_S + 3)
    assert not log.status().recoveries
    world.vault_is_down = False
    world.until(lambda: log.status().recoveries, limit_s=5)
    (recovery,) = log.status().recoveries
    assert recovery.is_restore and recovery.from_step > 1800
    check(world, log)


def test_a_snapshot_that_is_listed_but_damaged_costs_one_more_start(slow_replays, monkeypatch):
    world, (log,), home = started()
    slow_replays()
    monkeypatch.setattr(Host, "fetch", lambda host, *arguments: host.after(0.3, arguments[-1], None))
    starts = world.traffic["Start"]
    home.kill()
    world.until(lambda: log.status().recoveries)
    assert (world.traffic["Start"] - starts, log.status().recoveries[0].is_restore) == (2, False)
    check(world, log)


def test_a_short_replay_does_not_start_again():
    world, (log,), home = started(step=300)
    world.vault_is_down = True
    starts = world.traffic["Start"]
    home.kill()
    world.until(lambda: world.traffic["Start"] > starts)
    world.run(0.5)
    world.vault_is_down = False
    world.until(lambda: log.status().recoveries)
    assert world.traffic["Start"] - starts == 1


@pytest.mark.parametrize(("hosts", "runs"), [(2, 8), (3, 12), (5, 20)])
def test_the_expected_recovery_counts_the_heirs_cores(hosts, runs):
    """Each host has four copies, and each step takes 20 ms."""
    world, logs, home = started(runs, hosts, step=300, exact_state=False)
    world.hosts["ash-1"].cut = world.hosts["ash-2"].cut = True
    for name in "ash-1", "ash-2":
        world.hosts[name].hang_up()
    world.run(6)  # so that every copy's outlook is of its last step
    own = [log.status() for log in logs if log.status().units["u1"].host == home.name]
    replays_s = [0.02 * status.computed_step for status in own]
    expected_s = max(status.units["u1"].expected_recovery_s for status in own)
    assert expected_s == pytest.approx(DEAD_S + 0.6 + max(sum(replays_s) / (hosts - 1), *replays_s), rel=0.1)


def test_a_copy_that_only_moves_gives_way_from_the_start():
    world, (log,), home = started(exact_state=False)
    home.agent.draining = True
    world.until(lambda: log.status().moves)
    taker = world.hosts[log.status().units["u1"].host]
    assert [worker.caught_up_step for worker in taker.workers] == [0]
    check(world, log)
