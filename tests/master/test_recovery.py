"""Lost hosts, workers, links and masters cost time, and never a row."""

import pytest
from msgspec import structs
from msgspec.structs import replace
from support import toys
from support.stepping import World

from convoy.fmi.run.progress import Progress

SUPPLIERS = ["ash", "birch", "cedar"]


def running(steps=400, **settings):
    world = World()
    for name in SUPPLIERS:
        world.supplier(name, **settings)
    scenario = toys.ring(SUPPLIERS, steps)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().computed_step >= steps // 2)
    return world, log, world.hosts[log.status().units["u1"].host], toys.lockstep(scenario)


@pytest.mark.parametrize("exact_state", [False, True])
def test_only_a_dead_hosts_units_are_rebuilt(exact_state):
    world, log, host, rows = running(exact_state=exact_state)
    host.kill()
    world.finish()
    assert log.rows() == rows
    (recovery,) = log.status().recoveries
    assert (recovery.unit, recovery.stood_in) == ("u1", True)
    assert 200 <= recovery.to_step < 230 and recovery.seconds < 6


def test_the_master_and_a_host_may_die_together_and_the_heir_after_them():
    world, log, host, rows = running(hosts=3)
    host.kill()
    world.fail_over()
    world.until(lambda: log.status().units["u1"].host not in (host.name, None))
    world.hosts[log.status().units["u1"].host].kill()
    world.finish()
    assert (log.rows(), [each.unit for each in log.status().recoveries]) == (rows, ["u1"])


def test_an_emptied_vault_costs_only_a_replay():
    (world, log, host, rows), steps = running(), []
    host.kill()
    world.vault.clear()
    world.flaw = lambda what, step: bool(steps.append(step))
    world.finish()
    assert (log.rows(), steps.count(1)) == (rows, 1)


def test_a_step_that_takes_longer_than_a_hosts_silence_may_is_no_death(monkeypatch):
    world, log, host, rows = running()
    (worker,) = host.workers
    monkeypatch.setattr(host, "hang_timeout_s", lambda model: 600)
    monkeypatch.setattr(worker, "progress", lambda: Progress(0, 200, 1))
    monkeypatch.setattr(worker, "send", lambda message, send=worker.send: world.after(90, send, message))
    world.run(1)
    monkeypatch.delattr(worker, "send")
    world.run(80)
    assert (log.status().state, log.status().saved_step < 230) == ("running", True)
    world.finish()
    assert (log.rows(), log.status().recoveries) == (rows, [])


@pytest.mark.parametrize("unit", [0, -1], ids=["in a call", "between calls"])
@pytest.mark.parametrize(("cores", "rebuilt"), [(0, []), (0.1, []), (0.8, ["u1"])])
def test_a_workers_wait_for_a_core_does_not_count_as_a_hang(monkeypatch, unit, cores, rebuilt):
    world, log, host, rows = running()
    (worker,) = host.workers
    monkeypatch.setattr(host, "hang_timeout_s", lambda model: 60)
    monkeypatch.setattr(worker, "progress", lambda: Progress(unit, 200, 1))
    monkeypatch.setattr(worker, "runnable_cpu_s", lambda: 500 + cores * host.now_s())
    monkeypatch.setattr(worker, "send", lambda message, send=worker.send: world.after(150, send, message))
    world.run(1)
    monkeypatch.delattr(worker, "send")
    world.run(140)
    world.finish()
    assert (log.rows(), [each.unit for each in log.status().recoveries]) == (rows, rebuilt)


@pytest.mark.parametrize(("held_s", "rebuilt"), [(150, []), (650, ["u1"])])
def test_a_worker_that_the_kernel_holds_up_gets_ten_times_as_long(monkeypatch, held_s, rebuilt):
    world, log, host, rows = running()
    (worker,) = host.workers
    monkeypatch.setattr(worker, "is_held_up", lambda: True)
    monkeypatch.setattr(worker, "send", lambda message, send=worker.send: world.after(held_s, send, message))
    world.run(1)
    monkeypatch.delattr(worker, "send")
    world.run(held_s - 10)
    world.finish()
    assert (log.rows(), [each.unit for each in log.status().recoveries]) == (rows, rebuilt)


def test_a_group_waits_for_a_host_of_its_pinned_platform_and_says_so(one_copy_at_a_time):
    world, log, host, rows = running()
    (other,) = (world.hosts[name] for name in ("birch-1", "birch-2") if name != host.name)
    other.interface = replace(other.interface, platform="another")
    other.agent.offer()
    host.kill()
    world.run(20)
    assert (log.status().waiting_for, other.agent.copies) == (["birch"], {})
    assert "platform" in log.status().notes[0]
    host.start()
    world.finish()
    assert log.rows() == rows


def test_a_dropped_link_or_a_new_master_rebuilds_nothing():
    world, log, host, rows = running()
    host.hang_up()
    world.run(2)
    world.fail_over()
    world.finish()
    assert log.rows() == rows
    assert log.status().recoveries == []


def test_an_unreachable_supplier_stalls_its_runs_and_they_resume_in_place():
    world, log, _, rows = running()
    birch = [world.hosts["birch-1"], world.hosts["birch-2"]]
    for host in birch:
        host.cut = True
        host.hang_up()
    assert world.until(lambda: log.status().state == "stalled") < 4
    other = world.submit(toys.ring(["ash", "cedar"], 100))
    world.run(30)
    assert (log.status().waiting_for, other.status().state) == (["birch"], "finished")
    for host in sorted(birch, key=lambda host: bool(host.agent.copies)):
        host.cut = False
        world.run(1)
    world.finish()
    assert log.rows() == rows
    assert log.status().recoveries == []


def test_a_host_that_returns_after_its_successor_started_gives_up_its_copy():
    world, log, host, rows = running()
    host.cut = True
    host.hang_up()
    world.until(lambda: log.status().recoveries)
    host.cut, old = False, set(host.agent.copies)
    world.until(lambda: old and old.isdisjoint(host.agent.copies), limit_s=4)
    world.finish()
    assert log.rows() == rows


def test_an_unfaithful_snapshot_falls_back_to_replay():
    world, log, host, rows = running()
    world.flaw = lambda what, step: what == "restore"
    host.kill()
    world.finish()
    assert log.rows() == rows
    assert [recovery.is_restore for recovery in log.status().recoveries] == [False]


def test_a_model_that_does_not_repeat_itself_fails_its_run():
    world, log, host, rows = running(exact_state=False)
    world.flaw = lambda what, step: step == 70
    host.kill()
    world.finish()
    assert log.status().state == "failed"
    assert '"u1"' in log.status().error and "does not repeat itself" in log.status().error
    assert log.rows() == rows[: len(log.rows())]


def test_draining_moves_groups_without_a_recovery():
    world, log, host, rows = running()
    host.agent.draining = True
    world.until(lambda: not host.agent.copies, limit_s=5)
    world.finish()
    assert log.rows() == rows
    assert ([move.unit for move in log.status().moves], log.status().recoveries) == (["u1"], [])


def test_a_move_that_was_never_saved_leaves_the_old_copy_to_the_next_master(monkeypatch):
    world, log, host, rows = running()
    with monkeypatch.context() as patch:
        patch.setattr(log, "_save", lambda epoch, index: None)
        host.agent.draining = True
        world.until(lambda: log.status().moves)
        world.run(0.5)
    del log.records[log.saved :]
    world.fail_over()
    world.finish()
    assert log.rows() == rows
    assert log.status().recoveries == []


def test_a_master_that_never_met_a_lost_supplier_shows_the_stall_at_once():
    world, log, _, _ = running()
    for name in "birch-1", "birch-2":
        world.hosts[name].cut = True
    world.logs.remove(log)
    world.fail_over()
    world.run(5)
    log.epoch += 1
    world.masters.lead(log.job, log.epoch, log, world.now_s)
    assert (log.status().state, log.status().waiting_for) == ("stalled", ["birch"])


@pytest.mark.parametrize("kept_records", [1, 2])
def test_a_start_that_is_half_saved_lists_no_recovery(monkeypatch, kept_records):
    world, scenario = World(), toys.ring(SUPPLIERS, 50)
    for name in SUPPLIERS:
        world.supplier(name)
    log = world.submit(scenario)
    with monkeypatch.context() as patch:
        world.until(lambda: log.saved)  # its places, without which nothing starts
        assert len(log.records) == 1
        patch.setattr(log, "_save", lambda epoch, index: None)
        world.until(lambda: len(log.records) >= 2)
    del log.records[kept_records:]
    log.saved = kept_records
    world.fail_over()
    world.finish()
    assert (log.rows(), log.status().recoveries) == (toys.lockstep(scenario), [])


def strike(world):
    random = world.random
    host = random.choice(list(world.hosts.values()))
    world.befall(host, random.choice(["fail over", "hang up", "cut", "kill", "worker", "drain"]), random, 9)


@pytest.mark.parametrize("seed", range(60))
def test_random_faults_change_no_row(seed):
    world = World(seed)
    random = world.random
    for name in SUPPLIERS:
        world.supplier(name, round_trip_s=random.uniform(0.02, 0.08), exact_state=random.random() < 0.6)
    scenarios = [toys.random_scenario(random, SUPPLIERS, random.choice([300, 1000, 6000])) for _ in range(2)]
    logs = [world.submit(scenario) for scenario in scenarios]
    for _ in range(25):
        world.run(random.choice([0.01, 0.2, 1, 3]) * random.random())
        strike(world)
    world.finish()
    for scenario, log in zip(scenarios, logs, strict=True):
        assert log.status().state == "finished", log.status().error
        assert log.rows() == toys.lockstep(scenario)
    world.run(15)
    assert not any(host.agent.copies for host in world.hosts.values())


@pytest.mark.parametrize("edition, is_rerun", [(0, False), (0, True), (1, False)])
def test_the_error_says_if_an_earlier_release_began_the_run(edition, is_rerun):
    world, log, host, _ = running(exact_state=False)
    structs.force_setattr(log.job.plan, "edition", edition)
    structs.force_setattr(log.job, "keeps_edition", is_rerun)
    world.fail_over()
    world.flaw = lambda what, step: step == 70
    host.kill()
    world.finish()
    assert "does not repeat itself" in log.status().error
    assert ("an earlier release of Convoy began" in log.status().error) == (not edition and not is_rerun)
