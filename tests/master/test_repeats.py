"""A run finishes only once every group has been computed twice."""

from collections import defaultdict

import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import Worker, World

from convoy.host.base.worker_messages import Create
from convoy.host.copy import HostedCopy
from convoy.host.owner.config import Policy
from convoy.scenario.model.definition import Unit, Wire
from convoy.wire.formats.records import Kind

SUPPLIERS = ["ash", "birch"]
SHORT, LONG = toys.ring(SUPPLIERS, 100), toys.ring(SUPPLIERS, 1500)  # a toy's step seems to take 20 ms


def world_of(**settings):
    """`world.steps` has each step that a real unit takes."""
    world = World()
    for name in SUPPLIERS:
        world.supplier(name, **settings)
    world.steps = []
    world.flaw = lambda what, step: bool(what == "step" and world.steps.append(step))
    return world


def seconds(world, supplier="birch"):
    """The hosts that hold second copies."""
    hosts = [host for host in world.hosts.values() if host.agent and host.name.startswith(supplier)]
    return [host for host in hosts for hosted in host.agent.copies.values() if hosted.burden.second]


def test_an_early_copy_takes_no_step_within_a_second_of_the_first():  # bug 702
    world, times_s = World(), defaultdict(list)
    for name in SUPPLIERS:
        world.supplier(name, round_trip_s=0.002)
    world.flaw = lambda what, step: bool(what == "step" and times_s[step].append(world.now_s))
    world.submit(toys.ring(SUPPLIERS, 3000), scouts=False)
    world.finish()
    assert times_s[100][2] < times_s[3000][0], "the second copies were early"
    assert min(second - first for _, first, second, _ in times_s.values()) > 1


class ClockWorker(Worker):
    """Its model can read the clock, so a second copy begins in another second, as on a real host."""

    def send(self, message):
        waits = isinstance(message, Create) and message.start.moving
        self.host.after(1.02 * waits, super().send, message)


def timed_world(**settings):
    """`world.times_s` has, by step, each time at which a real unit of birch's took it."""
    world = World()
    world.times_s = defaultdict(list)

    def note(what, step):
        return bool(what == "step" and world.times_s[step].append(world.now_s))

    for name in SUPPLIERS:
        world.supplier(name, hosts=3, round_trip_s=0.002, **settings)
    for host in world.hosts.values():
        host.worker_type = ClockWorker
        if host.name.startswith("birch"):
            host.make_group = lambda spec, host=host: toys.ToyGroup(spec, host.files, note)
    return world


def hasty_steps(world):
    """Those whose computations all lie within a second."""
    return [step for step, times_s in world.times_s.items() if times_s[-1] - times_s[0] <= 1]


@pytest.mark.parametrize(
    ("suppliers", "delay_steps", "steps"),
    [(["birch"], 1, 9000), (SUPPLIERS, 1, 3000), (SUPPLIERS, 4, 9000)],
    ids=["no loop", "a loop", "a loop with slack"],
)
def test_an_audit_and_its_restored_copy_take_each_step_a_second_apart(  # bug 714
    suppliers, delay_steps, steps, monkeypatch
):
    def advance(group, inputs, count, *more, advance=toys.ToyGroup.advance):
        return advance(group, inputs, min(count, 50), *more)

    if len(suppliers) == 1:  # or it would take all its steps before any is saved, and die too late
        monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    world, scenario = timed_world(), toys.ring(suppliers, steps, delay_steps)
    for host in world.hosts.values():
        host.slice_s = 0.2
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().saved_step >= steps * 2 // 3)
    world.hosts[log.status().units[f"u{len(suppliers) - 1}"].host].kill()
    assert world.finish() < 15, "a loop does not wait a second in each round"
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(scenario))
    assert log.status().recoveries and len(world.times_s[1]) == 2, "one computation went on from a snapshot"
    assert log.status().recoveries[0].is_restore or delay_steps > 1  # with slack, the replay is level first
    assert not hasty_steps(world)


def test_a_rebuilt_copy_waits_until_the_last_rows_are_a_second_old(late_second_copies):  # bug 714
    world = timed_world(exact_state=False, defaults=Policy(seats=1))
    for number in (1, 2, 3):
        world.hosts[f"ash-{number}"].slice_s = 2.0  # so that the run is not complete at once
    scenario = replace(LONG, connections=LONG.connections[1:])
    log = world.submit(scenario)
    slot = world.masters._runs[log.job.id].roster.slots[0]  # birch's, which is upstream
    while slot.marks.real < 1500:
        world.run(0.001)
    world.hosts[slot.last_host].workers[-1].events.ended(-9)
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(scenario))
    assert log.status().recoveries and len(world.times_s[1]) == 2
    assert not hasty_steps(world)


def test_an_early_copy_keeps_its_second_under_a_master_that_finds_all_rows_saved():  # bug 714
    world = timed_world()
    log = world.submit(toys.ring(SUPPLIERS, 3000), scouts=False)
    while log.status().saved_step < 3000:
        world.run(0.01)
    world.fail_over()
    world.finish()
    assert log.status().state == "finished" and not hasty_steps(world)


@pytest.mark.parametrize("scenario", [SHORT, LONG], ids=["at the end", "trailing"])
@pytest.mark.parametrize("hosts", [1, 2])
def test_each_step_is_taken_twice_and_is_no_recovery_or_move(scenario, hosts):
    world = world_of(hosts=hosts)
    log = world.submit(scenario, scouts=False)
    world.finish()
    status = log.status()
    assert (status.state, status.recoveries, status.moves, status.notes) == ("finished", [], [], [])
    assert sorted(world.steps) == sorted(4 * [*range(1, status.steps + 1)])
    assert (status.repeated_step, log.rows()) == (status.steps, toys.lockstep(scenario))


@pytest.mark.parametrize("scenario", [SHORT, LONG], ids=["at the end", "trailing"])
@pytest.mark.parametrize("step", [1, 57, -1])
def test_a_first_computation_that_was_disturbed_fails_its_run_and_its_rows_stay(
    scenario, step, saving_at_once
):
    step, spoilt = step % (round(scenario.stop_s) + 1), []
    world = world_of()
    world.flaw = lambda what, at: at == step and not spoilt and not spoilt.append(at)
    log = world.submit(scenario, scouts=False)
    world.finish()
    assert "does not repeat itself" in log.status().error and f"at step {step}." in log.status().error
    assert len(log.rows()) == log.status().saved_step + 1 > step


@pytest.mark.parametrize("scenario", [SHORT, LONG], ids=["at the end", "trailing"])
@pytest.mark.parametrize("step", [1, 57, -1])
def test_a_disturbed_row_that_waits_for_its_second_computation_is_mended(scenario, step):
    step, spoilt = step % (round(scenario.stop_s) + 1), []
    world = world_of()
    world.flaw = lambda what, at: at == step and not spoilt and not spoilt.append(at)
    log = world.submit(scenario, scouts=False)
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(scenario))
    assert f"at step {step:,}." in " ".join(log.status().notes)


def test_a_second_copy_that_its_host_spoils_is_outvoted(late_second_copies):
    world, spoilt = world_of(), []
    log = world.submit(SHORT, scouts=False)
    world.until(lambda: log.status().saved_step > 50)
    world.flaw = lambda what, step: step == 9 and not spoilt and not spoilt.append(step)
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(SHORT))
    assert "at step 9. A further replay gave the same rows" in log.status().notes[0]


def test_a_trailing_copy_is_on_another_host_keeps_its_distance_and_takes_no_snapshots():
    world = world_of()
    log = world.submit(LONG, scouts=False)
    world.until(lambda: log.status().saved_step > 700)
    (host,) = seconds(world)
    assert host.name != log.status().units["u1"].host
    second = host.workers[-1].stepper.group
    assert 15 <= log.status().computed_step - second.step < 100  # a second has 16 steps
    for name in "ash-1", "ash-2":
        world.hosts[name].kill()
    world.run(10)
    assert 15 <= log.status().computed_step - second.step < 100
    assert world.vault and next(host.numbers) == 0  # it has made no file


def test_at_over_64_steps_a_second_it_stays_64_behind_even_through_a_stall():
    world = world_of(round_trip_s=0.012)
    log = world.submit(LONG, scouts=False)
    world.until(lambda: log.status().saved_step > 700)
    (host,) = seconds(world)
    second = host.workers[-1].stepper.group
    assert log.status().computed_step - second.step >= 64
    for name in "ash-1", "ash-2":
        world.hosts[name].kill()
    world.run(10)
    assert 64 <= log.status().computed_step - second.step < 100


@pytest.mark.parametrize("exact_state", [False, True])
def test_a_late_death_costs_the_run_no_wait_for_a_replay_from_step_0(exact_state):
    world = world_of(exact_state=exact_state)
    log = world.submit(LONG, scouts=False)
    world.until(lambda: log.status().saved_step >= 1250)
    world.hosts[log.status().units["u1"].host].kill()
    world.steps.clear()
    world.until(lambda: log.status().saved_step >= 1350)
    if exact_state:  # the restored copy goes on as the second
        world.finish()
        assert min(world.steps) > 1000 and log.status().recoveries[0].from_step > 1000
        assert log.status().recoveries[0].is_restore
    else:  # the survivor needs a new second, but does not wait for it
        assert world.steps[0] > 1000 and log.status().recoveries[0].seconds < 5
        world.finish()
        assert world.steps.count(1) == 1
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(LONG))


@pytest.mark.xfail(strict=True, reason="bug 113: no second copy is left that has come as far")
@pytest.mark.parametrize("case", ["seats", "the second's host"])
def test_no_late_death_costs_a_replay_from_step_0(case):
    world = world_of(hosts=3, defaults=Policy(seats=1 if case == "seats" else None))
    log = world.submit(LONG, scouts=False)
    world.until(lambda: log.status().saved_step >= 1250)
    (world.hosts[log.status().units["u1"].host] if case == "seats" else seconds(world)[0]).kill()
    world.steps.clear()
    if case == "seats":  # its second computation is due at the end in any case
        world.until(lambda: log.status().saved_step >= 1350)
    else:
        world.finish()
    assert min(world.steps) > 1000


def test_a_lost_second_copy_is_never_replaced_from_the_first_ones_snapshot():
    """That would carry over whatever the first had drawn by chance."""
    world = world_of(hosts=3)
    log = world.submit(LONG, scouts=False)
    world.until(lambda: log.status().saved_step >= 1250)
    seconds(world)[0].kill()
    world.steps.clear()
    world.finish()
    assert (log.status().state, log.status().recoveries, world.steps.count(1)) == ("finished", [], 1)


@pytest.mark.parametrize("scenario", [SHORT, LONG], ids=["at the end", "trailing"])
def test_a_takeover_does_not_begin_it_again(scenario, monkeypatch):
    monkeypatch.setattr("convoy.master.copies.repeats._WINDOW_BYTES", 400)  # so that it takes many trips
    world = world_of()
    log = world.submit(scenario, scouts=False)
    world.until(lambda: world.steps.count(1) == 4)
    world.run(0.3)
    assert not log.last(Kind.END)
    world.fail_over()
    world.finish()
    assert (log.status().state, world.steps.count(1)) == ("finished", 4)


def test_with_one_seat_each_run_hands_its_own_to_its_second_copy():
    world = world_of(defaults=Policy(seats=1))
    world.run(4)
    logs = [world.submit(SHORT, scouts=False, priority=priority) for priority in (0, 0)]
    world.until(lambda: logs[0].status().saved_step > 0)
    logs.append(world.submit(SHORT, scouts=False, priority=9))
    world.until(lambda: logs[0].last(Kind.END))
    assert [log.status().saved_step for log in logs] == [100, -1, -1]
    assert all(unit.host for unit in logs[0].status().units.values())
    world.finish()
    assert world.traffic["Declined"] == 0


def test_a_suppliers_only_host_finishes_it_while_draining(late_second_copies):
    world = world_of(hosts=1)
    log = world.submit(SHORT, scouts=False)
    world.until(lambda: log.status().saved_step > 10)
    agent = world.hosts["birch-1"].agent
    agent.draining = True
    while agent.units:  # its owner then stops it
        world.run(0.01)
    assert world.steps.count(100) == 4
    assert world.finish() < 2


def test_while_it_cannot_be_done_the_run_stalls_with_the_reason_and_may_be_cancelled(late_second_copies):
    world = world_of()
    log = world.submit(SHORT, scouts=False)
    world.until(lambda: log.status().saved_step > 10)
    for host in world.hosts.values():
        if host.name.startswith("birch"):
            host.make_group = lambda spec: broken(toys.ToyGroup(spec, {}))
    world.until(lambda: log.status().state == "stalled", limit_s=30)
    status = log.status()
    assert (status.saved_step, status.repeated_step, status.waiting_for) == (100, 0, ["birch"])
    assert status.notes[0].startswith('Its rows cannot be computed a second time. Unit "u1"')
    world.masters.cancel(log.job.id, world.now_s)
    world.finish()
    assert (log.status().state, log.rows()) == ("cancelled", toys.lockstep(SHORT))


def broken(group):
    group.toys[0].parameters = {**group.toys[0].parameters, "error_at": 1}
    return group


def using_the_system(world):
    for host in world.hosts.values():
        host.interface = replace(host.interface, own_process=True)
    return world


@pytest.mark.parametrize(("exact_state", "hosts", "early"), [(False, 2, 0), (True, 1, 0), (True, 2, 1)])
def test_a_model_that_may_hold_a_licence_or_a_port_is_trailed_only_by_leave_and_from_afar(
    exact_state, hosts, early
):
    world = using_the_system(world_of(exact_state=exact_state, hosts=hosts))
    log = world.submit(LONG, scouts=False)
    world.until(lambda: log.status().saved_step > 700)
    assert len(seconds(world)) == early


@pytest.mark.parametrize("leaving_s", [0, 5])  # bugs 2940 and 3520
def test_early_copies_give_up_their_licences_before_another_units_error_is_believed(leaving_s):
    world, held_until_s = using_the_system(world_of()), []
    scenario = replace(LONG, units={**LONG.units, "late": Unit("birch/toy")})
    scenario = replace(scenario, connections=(*LONG.connections, Wire("u1.x", "late.a")))

    def make_group(spec):
        def flaw(what, step):
            copies = [t for host in seconds(world) for t in host.agent.copies.values() if t.burden.second]
            if step == 999 and any(hosted.place.spec.units[0].name == "u1" for hosted in copies):
                held_until_s.append(world.now_s + leaving_s)
            if step == 999 and held_until_s and world.now_s <= held_until_s[-1]:
                group.toys[0].parameters = {**group.toys[0].parameters, "error_at": 1000}
            return False

        group = toys.ToyGroup(spec, {}, flaw) if spec.units[0].name == "late" else toys.ToyGroup(spec, {})
        return group

    for host in world.hosts.values():
        host.make_group, host.config.recovery_target_s = make_group, 1e9
    log = world.submit(scenario, scouts=False)
    world.finish()
    assert world.traffic["Failed"]
    assert (log.status().state, log.rows()) == (
        "finished",
        toys.lockstep(scenario),
    )


@pytest.mark.parametrize("is_saved", [True, False])
def test_a_finished_run_shows_all_its_steps_repeated_though_a_link_broke_at_the_end(is_saved, request):
    if is_saved:  # by the time that the link breaks
        request.getfixturevalue("saving_at_once")
    world = world_of()
    log = world.submit(SHORT, scouts=False)
    roster = world.masters._runs[log.job.id].roster
    while not all(slot.marks.repeated == 100 for slot in roster.slots):
        world.run(0.001)
    roster.attach(next(slot.second for slot in roster.slots if slot.second))  # as on a new link
    assert log.status().repeated_step == (100 if is_saved else log.status().saved_step)
    world.finish()
    assert log.status().repeated_step == 100


@pytest.mark.parametrize("takeover", [False, True])
def test_an_audit_is_no_second_computation_of_a_copy_that_was_restored_beside_it(
    late_second_copies, takeover
):
    """That may have loaded the audit's own snapshot."""
    world = world_of(hosts=4)
    for host in world.hosts.values():
        host.successor_delay_s = 20.0
    world.supplier("cedar")
    ring = toys.ring(["ash", "birch", "cedar"], 1600)  # u1 is taken out of the loop, so that it can run ahead
    first, second, last = ring.connections
    wires = [first, replace(second, source=first.source), last]
    log = world.submit(replace(ring, connections=wires), scouts=False)
    world.until(lambda: log.status().saved_step >= 1400)
    world.hosts[log.status().units["u1"].host].kill()
    world.steps.clear()
    world.until(lambda: log.status().recoveries)
    world.run(1)
    world.hosts[log.status().units["u1"].host].kill()
    if takeover:
        world.until(lambda: len(log.status().recoveries) == 2)
        world.fail_over()
    world.finish()
    assert log.status().state == "finished" and len(log.status().recoveries) == 2
    assert world.steps.count(1) == 4, "the audit, and a second computation of each group"


def test_hosts_that_lack_a_path_are_not_tried_one_by_one(monkeypatch):  # bug 3063
    begin, tried = HostedCopy.__init__, set()

    def with_a_path_of_its_host(copy, *arguments, **keywords):
        begin(copy, *arguments, **keywords)
        tried.add(path := id(copy._agent))
        copy._grants, copy._needs = (path,), ((path,),)

    monkeypatch.setattr(HostedCopy, "__init__", with_a_path_of_its_host)
    world = world_of(hosts=10)
    world.submit(SHORT, scouts=False)
    world.finish()
    assert world.steps.count(100) == 2 * len(SUPPLIERS)
    assert len(tried) == 2 * len(SUPPLIERS)
