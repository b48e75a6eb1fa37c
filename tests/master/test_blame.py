"""A snapshot's rows are confirmed from step 0, and a host's own trouble fails no run."""

import pytest
from support import toys
from support.stepping import World

from convoy.cli.status_view import headline, remark
from convoy.fmi.group import ModelError
from convoy.wire.records import Kind

SUPPLIERS = ["ash", "birch"]
STEPS = 700


def running(scenario=None, **settings):
    world, scenario = World(), scenario or toys.ring(SUPPLIERS, STEPS)
    for name in SUPPLIERS:
        world.supplier(name, **settings)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().saved_step >= 300)
    return world, log, world.hosts[log.status().units["u1"].host], toys.lockstep(scenario)


def spoil_restored_copies(monkeypatch, at_step):
    """They are right until this step, which no replay after the restore reaches."""
    restore = toys.ToyGroup.restore

    def flawed(group, path):
        restore(group, path)
        group.flaw = lambda what, step: step == at_step

    monkeypatch.setattr(toys.ToyGroup, "restore", flawed)


def slow_down_replays(world):
    for host in world.hosts.values():
        host.successor_delay_s = 8.0


@pytest.mark.parametrize("failovers", [0, 3])
def test_a_flaw_that_shows_long_after_the_restore_fails_the_run_at_its_first_wrong_step(
    monkeypatch, failovers
):
    spoil_restored_copies(monkeypatch, 380)
    world, log, host, rows = running(hosts=3)
    slow_down_replays(world)
    host.kill()
    world.until(lambda: log.status().saved_step > 400)
    assert log.status().state == "running" and log.status().confirmed_step < 380
    for _ in range(failovers):
        world.fail_over()
        world.run(1)
        assert log.status().confirmed_step < 380
    world.finish()
    status = log.status()
    assert (status.state, status.confirmed_step) == ("failed", 379)
    assert '"u1" (birch/toy)' in status.error and "snapshot" in status.error and "step 380" in status.error
    assert log.rows()[:380] == rows[:380] and log.rows()[380] != rows[380]


def test_that_build_gets_no_more_snapshots_on_any_host_or_broker(monkeypatch):
    spoil_restored_copies(monkeypatch, 380)
    world, log, host, rows = running(hosts=3)
    slow_down_replays(world)
    host.kill()
    world.finish()
    world.run(2)
    world.fail_over()
    host.start()
    world.run(2)
    log = world.submit(toys.ring(SUPPLIERS, STEPS), scouts=False)
    world.until(lambda: log.status().saved_step >= 300)
    assert [unit.recovers_by for unit in log.status().units.values()] == ["snapshot", "replay"]
    world.hosts[log.status().units["u1"].host].kill()
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", rows)


@pytest.mark.parametrize("seats", [None, 1])
def test_a_run_is_finished_only_once_a_copy_from_step_0_has_given_every_row(seats):
    world, log, host, rows = running(seats=seats)
    slow_down_replays(world)
    host.kill()
    world.until(lambda: log.status().recoveries)
    assert log.status().recoveries[0].from_step > 0
    (heir,) = (h for h in world.hosts.values() if h.agent and h.config.supplier == "birch")
    from_zero = set()
    while not log.last(Kind.END):
        steppers = [worker.stepper for worker in heir.workers if worker.stepper]
        from_zero |= {stepper.group.step for stepper in steppers if not stepper._restored_step}
        world.run(0.01)
    status = log.status()
    assert (status.state, status.confirmed_step, log.rows()) == ("finished", None, rows)
    assert (STEPS in from_zero, len(status.recoveries), status.notes) == (True, 1, [])


def test_a_run_cancelled_meanwhile_says_which_rows_are_confirmed(monkeypatch):
    spoil_restored_copies(monkeypatch, 380)
    world, log, host, _ = running()
    slow_down_replays(world)
    host.kill()
    world.until(lambda: log.status().saved_step > 400)
    world.masters.cancel(log.job.id, world.now_s)
    world.finish()
    assert 300 <= log.status().confirmed_step < 380


@pytest.mark.parametrize("deed", ["error_at", "crash_at"])
def test_a_models_own_failure_after_a_sound_restore_is_not_blamed_on_the_snapshot(deed):
    world, log, host, rows = running(toys.ring(SUPPLIERS, STEPS, **{deed: 380}))
    slow_down_replays(world)
    host.kill()
    world.finish()
    status = log.status()
    assert (status.state, status.notes, status.confirmed_step, log.rows()) == ("failed", [], None, rows[:380])
    assert "step 380" in status.error and "snapshot" not in status.error


def refuse_to_load(host, how="load"):
    def read():
        if how == "crash":
            raise toys.Crash(0, 0, False)
        raise ModelError("u1", 0, how, "no licence")

    def make_group(spec, make=host.make_group):
        group = make(spec)
        group.read = read
        return group

    host.make_group = make_group


def birch(world):
    return [host for host in world.hosts.values() if host.config.supplier == "birch"]


@pytest.mark.parametrize("how", ["load", "error", "crash"])
@pytest.mark.parametrize("exact_state", [False, True])
def test_a_recovery_that_no_host_can_start_stalls_with_the_reason_and_keeps_trying(how, exact_state):
    world, log, host, rows = running(exact_state=exact_state)
    for each in birch(world):
        refuse_to_load(each, how)
    host.kill()
    world.run(10)
    for _ in range(300):
        world.run(1)
        status = log.status()
        assert (status.state, status.waiting_for) == ("stalled", ["birch"])
        assert '"u1" (birch/toy) could not be started' in status.notes[0]
    for each in birch(world):
        del each.make_group
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", rows)


@pytest.mark.parametrize("busy_s", [10, 14, 18, 22])
def test_a_sound_snapshot_is_not_blamed_for_what_befalls_a_copy_from_step_0_too(busy_s):
    world, log, host, rows = running()
    for each in birch(world):
        refuse_to_load(each, "crash")
    host.kill()
    world.run(busy_s)
    for each in birch(world):
        del each.make_group
    world.finish()
    assert (log.status().state, log.status().notes, log.rows()) == ("finished", [], rows)


def afflict_replays(monkeypatch, world, flaw):
    """The copies from step 0 that are made from now on. `flaw` may raise, or say that a step goes wrong."""

    def restore(group, path, restore=toys.ToyGroup.restore):
        restore(group, path)
        group.flaw = lambda what, step: False

    monkeypatch.setattr(toys.ToyGroup, "restore", restore)
    world.flaw = lambda what, step: flaw(step)
    slow_down_replays(world)


def test_audits_that_differ_once_in_each_of_several_steps_fail_no_run(monkeypatch):
    (world, log, host, rows), steps = running(), [360, 400, 440]
    afflict_replays(monkeypatch, world, lambda step: steps[:1] == [step] and bool(steps.pop(0)))
    host.kill()
    world.finish()
    assert (log.status().error, log.status().notes, log.rows(), steps) == (None, [], rows, [])


@pytest.mark.parametrize("licences", [0, 1])
def test_an_audit_that_crashes_is_believed_only_once_it_is_the_only_copy(monkeypatch, licences):
    world, log, host, rows = running()

    def take_licence(step):
        copies = [worker for each in birch(world) for worker in each.workers if worker.events]
        if step == 380 and len(copies) > licences:
            raise toys.Crash(0, step, False)
        return False

    afflict_replays(monkeypatch, world, take_licence)
    host.kill()
    world.finish()
    status = log.status()
    assert log.rows() == rows and ("step 380" in (status.error or "")) == (not licences)
    assert status.state == "finished" if licences else status.confirmed_step == 379


def test_a_recovery_tries_the_suppliers_other_hosts():
    world, log, host, rows = running(hosts=4)
    for each in [each for each in birch(world) if each is not host][:2]:
        refuse_to_load(each)
    host.kill()
    world.until(lambda: log.status().recoveries, limit_s=8)
    world.finish()
    assert log.rows() == rows


@pytest.mark.parametrize("how", ["load", "crash", "differ"])
def test_a_move_that_goes_wrong_does_not_touch_the_working_copy(how):
    world, log, host, rows = running()
    (target,) = (each for each in birch(world) if each is not host)
    if how == "differ":
        target.make_group = lambda spec: toys.ToyGroup(spec, target.files, lambda what, step: step == 70)
    else:
        refuse_to_load(target, how)
    reservations, host.agent.draining = world.traffic["Reserve"], True
    while not log.last(Kind.END):
        assert log.status().state == "running"
        world.run(0.2)
    assert (log.status().state, log.status().recoveries, log.rows()) == ("finished", [], rows)
    assert world.traffic["Reserve"] > reservations


def test_one_hosts_wrong_replay_does_not_condemn_the_model():
    world, log, host, rows = running(hosts=3, exact_state=False)
    spoilt = []
    world.flaw = lambda what, step: step == 70 and not spoilt and not spoilt.append(step)
    host.kill()
    world.finish()
    assert (spoilt, log.status().state, log.rows()) == ([70], "finished", rows)


def test_a_new_run_waits_for_a_busy_licence_server():
    world, scenario = World(), toys.ring(SUPPLIERS, 20)
    for name in SUPPLIERS:
        world.supplier(name)
    for each in birch(world):
        refuse_to_load(each)
    log = world.submit(scenario)
    world.run(30)
    assert (log.status().state, log.status().waiting_for) == ("stalled", ["birch"])
    for each in birch(world):
        del each.make_group
    world.finish()
    assert log.rows() == toys.lockstep(scenario)


def test_a_run_that_saves_nothing_says_what_it_waits_for():
    world, log, host, _ = running()
    host.workers[0].stuck = toys.Crash(-1, 300, True)
    world.run(10)
    (note,) = log.status().notes
    assert "saved nothing" in note and "u1 (birch)" in note and host.name in note
    assert remark(log.status()) == note and "1 run held up" in headline([log.status()])
