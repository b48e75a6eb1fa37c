"""A run is computed once from step 0 at least, and a host's own trouble fails no run."""

import pytest
from master.test_votes import model_kind
from support import toys
from support.stepping import World, remarks

from convoy.cli.base.status_view import headline, remark
from convoy.fmi.run.group import ModelError
from convoy.host.owner.config import Policy
from convoy.wire.formats.records import Kind

SUPPLIERS = ["ash", "birch"]
STEPS = 700


def running(scenario=None, **settings):
    world, scenario = World(), scenario or toys.ring(SUPPLIERS, STEPS)
    for name in SUPPLIERS:
        world.supplier(name, **settings)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().computed_step >= 300)
    return world, log, world.hosts[log.status().units["u1"].host], toys.lockstep(scenario)


def slow_down_replays(world):
    for host in world.hosts.values():
        host.successor_delay_s = 8.0


@pytest.mark.parametrize("seats", [None, 1])
def test_a_run_is_finished_only_once_a_copy_from_step_0_has_given_every_row(seats):
    world, log, host, rows = running(seats=seats)
    slow_down_replays(world)
    host.kill()
    world.until(lambda: log.status().recoveries)
    (heir,) = (h for h in world.hosts.values() if h.agent and h.config.supplier == "birch")
    from_zero = set()
    while not log.last(Kind.END):
        steppers = [worker.stepper for worker in heir.workers if worker.stepper]
        from_zero |= {stepper.group.step for stepper in steppers if not stepper._restored_step}
        world.run(0.01)
    status = log.status()
    assert (status.state, status.confirmed_step, log.rows()) == ("finished", None, rows)
    assert (STEPS in from_zero, len(status.recoveries), remarks(status)) == (True, 1, [])


@pytest.mark.parametrize("deed", ["error_at", "crash_at"])
def test_a_models_own_failure_after_a_sound_restore_is_not_blamed_on_the_snapshot(deed):
    world, log, host, rows = running(toys.ring(SUPPLIERS, STEPS, **{deed: 380}))
    slow_down_replays(world)
    host.kill()
    world.finish()
    status = log.status()
    assert (status.state, remarks(status), status.confirmed_step, log.rows()) == (
        "failed",
        [],
        None,
        rows[:380],
    )
    assert "step 380" in status.error and "snapshot" not in status.error


def refuse_to_load(host, how="load"):
    def read(unit):
        if how == "crash":
            raise toys.Crash(0, 0, False)
        raise ModelError(unit, 0, how, "no licence")

    def make_group(spec, make=host.make_group):
        group = make(spec)
        group.read = lambda: read(spec.units[0].name)  # a control start has a name of its own
        return group

    host.make_group = make_group


def birch(world):
    return [host for host in world.hosts.values() if host.config.supplier == "birch"]


def lose_both_copies(world, first_host):
    first_host.kill()
    for worker in [worker for host in birch(world) for worker in host.workers if worker.events]:
        worker.events.ended(-9)


@pytest.mark.parametrize("how", ["load", "error", "crash"])
@pytest.mark.parametrize("exact_state", [False, True])
def test_a_recovery_that_no_host_can_start_stalls_with_the_reason_and_keeps_trying(how, exact_state):
    world, log, host, rows = running(exact_state=exact_state)
    for each in birch(world):
        refuse_to_load(each, how)
    lose_both_copies(world, host)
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
    lose_both_copies(world, host)
    world.run(busy_s)
    for each in birch(world):
        del each.make_group
    world.finish()
    assert (log.status().state, remarks(log.status()), log.rows()) == ("finished", [], rows)


def test_a_recovery_tries_the_suppliers_other_hosts():
    world, log, host, rows = running(hosts=4)
    for each in [each for each in birch(world) if each is not host][:2]:
        refuse_to_load(each)
    lose_both_copies(world, host)
    world.until(lambda: log.status().recoveries, limit_s=8)
    world.finish()
    assert log.rows() == rows


@pytest.mark.parametrize("how", ["load", "crash"])
def test_a_move_that_goes_wrong_does_not_touch_the_working_copy(how):
    world, log, host, rows = running()
    (target,) = (each for each in birch(world) if each is not host)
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


@pytest.mark.parametrize("kind", ["error", "undefined", "inaccurate", "chatter", "too_large"])
def test_a_failure_that_only_one_instance_meets_fails_no_run(kind, monkeypatch):  # bug 4224
    def advance(group, *args, advance=toys.ToyGroup.advance):
        if group.spec.units[0].name == "u1" and group.step >= 320 and not failed:
            failed.append(group)
            group.failure = ModelError("u1", group.step + 1, kind, "")
            return 0, b""
        return advance(group, *args)

    world, log, _, rows = running(hosts=3)
    failed = []
    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    world.finish()
    assert (log.status().state, log.rows(), len(failed)) == ("finished", rows, 1)


@pytest.mark.parametrize("delay_steps", [1, 40])
def test_a_models_failure_lists_no_recovery_of_a_partner_that_has_one_seat(delay_steps):
    scenario = toys.ring(SUPPLIERS, STEPS, delay_steps, error_at=380)
    world, log, _, _ = running(scenario, defaults=Policy(seats=1))
    world.finish()
    assert (log.status().state, log.status().recoveries) == ("failed", [])


class Slow(toys.ToyGroup):
    def advance(self, inputs, count, budget_s, what="step"):
        return super().advance(inputs, min(count, 1), budget_s, what)


@pytest.mark.parametrize("lost", ["second", "both"])
@pytest.mark.parametrize("unit", ["u0", "u1"])
def test_a_run_that_waits_for_a_replay_names_that_unit(unit, lost):  # bug 4340
    world, log, _, _ = running(toys.ring(SUPPLIERS, 3000, 1), hosts=3, exact_state=False)
    home = world.hosts[log.status().units[unit].host]
    for host in [each for each in world.hosts.values() if each.config.supplier == home.config.supplier]:
        host.slice_s, host.make_group = 3.0, lambda spec, host=host: Slow(spec, host.files)
        for worker in host.workers if host is not home or lost == "both" else ():
            worker.events.ended(-9)
    world.run(15)
    assert f"{unit} ({home.config.supplier})" in (log.status().held_up or ""), log.status()


@pytest.mark.parametrize("hosts", [2, 3])
def test_a_second_try_after_a_restore_is_no_recovery(monkeypatch, hosts):  # bug 4340
    model_kind(monkeypatch, "pure")
    world, log, _, _ = running(toys.ring(SUPPLIERS, 3000, error_at=2500), hosts=hosts)
    world.until(lambda: log.status().saved_step >= 1500)
    for each in world.hosts.values():
        for worker in each.workers if each.config.supplier == "birch" else ():
            worker.events.ended(-9)
    world.until(lambda: log.status().recoveries)
    (recovery,) = log.status().recoveries
    world.finish()
    assert recovery.from_step and (log.status().state, log.status().recoveries) == ("failed", [recovery])
