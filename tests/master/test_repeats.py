"""Every group is computed twice: side by side where there is room, and otherwise in turn."""

from collections import defaultdict
from functools import partial

import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import Host, World

from convoy.host.copy import HostedCopy
from convoy.host.owner.config import Policy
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
    return [host for host in hosts for hosted in host.agent.copies.values() if hosted.is_second]


@pytest.fixture
def open_models(monkeypatch):
    monkeypatch.setattr(Host, "is_open", True)


def test_an_open_models_second_copy_takes_no_step_within_a_second_of_the_first(open_models):  # bug 702
    world, times_s = World(), defaultdict(list)
    for name in SUPPLIERS:
        world.supplier(name, round_trip_s=0.002)
    world.flaw = lambda what, step: bool(what == "step" and times_s[step].append(world.now_s))
    world.submit(toys.ring(SUPPLIERS, 3000), scouts=False)
    world.finish()
    assert times_s[100][2] < times_s[3000][0], "the second copies were early"
    assert min(second - first for _, first, second, _ in times_s.values()) > 1


def timed_world(**settings):
    """`world.times_s` has, by step, each time at which a real unit of birch's took it."""
    world = World()
    world.times_s = defaultdict(list)

    def note(what, step):
        return bool(what == "step" and world.times_s[step].append(world.now_s))

    for name in SUPPLIERS:
        world.supplier(name, hosts=3, round_trip_s=0.002, **settings)
    for host in world.hosts.values():
        if host.name.startswith("birch"):
            host.make_group = lambda spec, host=host: toys.ToyGroup(spec, host.files, note)
    return world


class Watchdog(toys.ToyGroup):
    """Once it has waited for 3 s, it gives other rows from its next hundredth step on."""

    def __init__(self, spec, host):
        super().__init__(spec, host.files, self._shows)
        self.world, self.stepped_s, self.has_tripped = host.world, None, False

    def _shows(self, what, step):
        now_s = self.world.now_s
        self.has_tripped |= now_s - (self.stepped_s or now_s) > 3
        self.stepped_s = now_s
        return self.has_tripped and step % 100 == 0


def outage(world, kind):
    hosts = [host for name, host in world.hosts.items() if kind != "cut" or name.startswith("ash")]
    for host in hosts:
        host.cut = True
        host.hang_up()
        world.after(8, setattr, host, "cut", False)
    if kind == "takeover":
        world.after(7.9, world.fail_over)


@pytest.mark.parametrize("times", [1, 3])
@pytest.mark.parametrize("kind", ["cut", "all cut", "takeover"])
@pytest.mark.parametrize("exact_state", [False, True])
def test_no_row_is_saved_that_an_outage_changed_in_both_copies(
    open_models, exact_state, kind, times
):  # bug 4400
    world, scenario = world_of(hosts=3, exact_state=exact_state), toys.ring(SUPPLIERS, 900)
    for host in (world.hosts[f"birch-{number}"] for number in (1, 2, 3)):
        host.make_group = partial(Watchdog, host=host)
    log = world.submit(scenario, scouts=False)
    for number in range(times):
        world.until(lambda step=50 + 300 * number: (log.status().saved_step or 0) > step)
        outage(world, kind)
    world.finish()
    assert (log.status().error, log.rows()) == (None, toys.lockstep(scenario))
    assert "taken back" in log.status().notes[0]


class SavingWatchdog(toys.ToyGroup):
    """Its saved state has the time of its last step. After a wait of 2 s, each 200th row is another."""

    def __init__(self, spec, host):
        super().__init__(spec, host.files, self._shows)
        self.world = host.world

    def _shows(self, what, step):
        state, now_s = vars(self.toys[0]), self.world.now_s
        if what == "step":
            state["has_tripped"] = state.get("has_tripped") or now_s - state.get("stepped_s", now_s) > 2
            state["stepped_s"] = now_s
        return what == "step" and state["has_tripped"] and step % 200 == 0


@pytest.mark.parametrize("near_steps", [4096, 300], ids=["a near snapshot", "an older one"])
@pytest.mark.parametrize(("lost", "kind"), [("first", None), ("second", "cut"), ("second", "takeover")])
def test_nor_one_that_a_restore_changed_as_the_outage_did(  # bug 4500
    monkeypatch, open_models, lost, kind, near_steps
):
    monkeypatch.setattr("convoy.master.copies.ageing._NEAR_STEPS", near_steps)
    world = world_of(hosts=3, exact_state=True)
    for host in (world.hosts[f"birch-{number}"] for number in (1, 2, 3)):
        host.make_group = partial(SavingWatchdog, host=host)
    log = world.submit(LONG, scouts=False)
    world.until(lambda: log.status().computed_step >= 1250)
    victim = seconds(world)[0] if lost == "second" else world.hosts[log.status().units["u1"].host]
    if kind:
        outage(world, kind)
    world.after(5 * bool(kind), victim.kill)
    world.finish()
    assert (log.status().error, log.rows()) == (None, toys.lockstep(LONG))


def test_a_late_death_still_costs_that_unit_no_replay_from_step_0(monkeypatch, open_models):  # bug 4500
    monkeypatch.setattr("convoy.master.copies.ageing._NEAR_STEPS", 300)
    world = timed_world()
    log = world.submit(LONG, scouts=False)
    world.until(lambda: log.status().computed_step >= 1250)
    world.hosts[log.status().units["u1"].host].kill()
    world.finish()
    assert log.rows() == toys.lockstep(LONG) and len(world.times_s[1]) == 2


@pytest.mark.parametrize("kind", ["cut", "all cut", "takeover"])
def test_an_outage_costs_an_open_model_that_does_not_notice_one_replay_and_no_rebuild(open_models, kind):
    world = world_of()
    log = world.submit(LONG, scouts=False)
    world.until(lambda: log.status().saved_step > 300)
    outage(world, kind)
    world.finish()
    assert (log.status().recoveries, world.steps.count(1)) == ([], 3 * len(SUPPLIERS))


@pytest.mark.parametrize(("round_trip_s", "most_starts"), [(0.06, 2), (1.5, 4)])
def test_a_run_that_is_steadily_slow_is_not_replayed_again_and_again(open_models, round_trip_s, most_starts):
    world = world_of(round_trip_s=round_trip_s)
    world.submit(SHORT, scouts=False)
    world.finish()
    assert world.steps.count(1) <= most_starts * len(SUPPLIERS)


def hasty_steps(world):
    """Those whose computations all lie within a second."""
    return [step for step, times_s in world.times_s.items() if times_s[-1] - times_s[0] <= 1]


@pytest.mark.parametrize(
    ("suppliers", "delay_steps", "steps"),
    [(["birch"], 1, 9000), (SUPPLIERS, 1, 3000), (SUPPLIERS, 4, 9000)],
    ids=["no loop", "a loop", "a loop with slack"],
)
def test_a_survivor_and_its_restored_partner_take_each_step_a_second_apart(  # bug 714
    suppliers, delay_steps, steps, monkeypatch, open_models
):
    def advance(group, inputs, count, *more, advance=toys.ToyGroup.advance):
        return advance(group, inputs, min(count, 50), *more)

    monkeypatch.setattr("convoy.master.copies.ageing._NEAR_STEPS", 256)  # as these runs are short
    if len(suppliers) == 1:  # or it would take all its steps before any is saved, and die too late
        monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    world, scenario = timed_world(), toys.ring(suppliers, steps, delay_steps)
    for host in world.hosts.values():
        host.slice_s = 0.2
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().computed_step >= steps * 2 // 3)
    world.hosts[log.status().units[f"u{len(suppliers) - 1}"].host].kill()
    assert world.finish() < 15, "a loop does not wait a second in each round"
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(scenario))
    assert log.status().recoveries and len(world.times_s[1]) == 2, "one computation went on from a snapshot"
    assert not hasty_steps(world)


def test_a_rebuilt_copy_waits_until_the_last_rows_are_a_second_old(open_models):  # bug 714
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


def test_a_second_copy_keeps_its_distance_under_a_new_master(open_models):  # bug 714
    world = timed_world()
    log = world.submit(toys.ring(SUPPLIERS, 3000), scouts=False)
    while log.status().computed_step < 3000:
        world.run(0.01)
    world.fail_over()
    world.finish()
    assert log.status().state == "finished" and not hasty_steps(world)


@pytest.mark.parametrize("scenario", [SHORT, LONG], ids=["short", "long"])
@pytest.mark.parametrize("hosts", [1, 2])
def test_each_step_is_taken_twice_and_is_no_recovery_or_move(scenario, hosts):
    world = world_of(hosts=hosts)
    log = world.submit(scenario, scouts=False)
    world.finish()
    status = log.status()
    assert (status.state, status.recoveries, status.moves, status.notes) == ("finished", [], [], [])
    assert sorted(world.steps) == sorted(4 * [*range(1, status.steps + 1)])
    assert (status.repeated_step, log.rows()) == (status.steps, toys.lockstep(scenario))


def test_copies_that_share_a_machine_are_kept_seconds_apart(open_models):
    world = timed_world()
    for host in world.hosts.values():
        host.agent.surroundings = ("one machine",)
    world.submit(toys.ring(SUPPLIERS, 3000), scouts=False)
    world.finish()
    assert min(second - first for first, second in world.times_s.values()) >= 2


def test_an_open_models_copies_share_no_machine_while_another_will_do(open_models):
    world = world_of(hosts=4)
    for name, host in world.hosts.items():
        host.agent.surroundings = ("odd" if name[-1] in "13" else "even",)
    world.run(3)
    for _ in range(8):
        log = world.submit(LONG, scouts=False)
        world.until(lambda log=log: log.status().saved_step > 0)
    for run in world.masters._runs.values():
        assert not any(slot.working.host.is_beside(slot.second.host) for slot in run.roster.slots)


@pytest.mark.parametrize("scenario", [SHORT, LONG], ids=["short", "long"])
@pytest.mark.parametrize("step", [1, 57, -1])
def test_a_disturbed_row_that_waits_for_its_second_computation_is_mended(scenario, step):
    step, spoilt = step % (round(scenario.stop_s) + 1), []
    world = world_of()
    world.flaw = lambda what, at: at == step and not spoilt and not spoilt.append(at)
    log = world.submit(scenario, scouts=False)
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(scenario))
    assert f"at step {step:,}." in " ".join(log.status().notes)


def test_a_second_copy_that_its_host_spoils_is_outvoted(one_copy_at_a_time):
    world, spoilt = world_of(), []
    log = world.submit(SHORT, scouts=False)
    world.until(lambda: log.status().computed_step > 50)
    world.flaw = lambda what, step: step == 9 and not spoilt and not spoilt.append(step)
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(SHORT))
    assert "at step 9. A further replay gave the same rows" in log.status().notes[0]


def test_the_second_copy_is_on_another_host_and_no_row_is_saved_without_it():
    world = world_of()
    log = world.submit(LONG, scouts=False)
    world.until(lambda: log.status().saved_step > 700)
    (host,) = seconds(world)
    assert host.name != log.status().units["u1"].host
    host.slice_s = host.workers[-1].delay_s = 30.0
    world.run(20)
    status = log.status()
    assert status.saved_step <= host.workers[-1].stepper.group.step < status.computed_step - 200
    assert len(log.rows()) == status.saved_step + 1


def test_the_second_copy_never_meets_a_scouts_rows(monkeypatch):  # bug 24
    world, scenario, misled = world_of(), toys.ring(SUPPLIERS, 3000), set()
    right, advance = toys.lockstep(scenario), toys.ToyGroup.advance
    world.flaw = lambda what, step: what == "scout" and step == 2000

    def watching(group, inputs, count, budget_s, what="step"):
        first, (taken, rows) = group.step + 1, advance(group, inputs, count, budget_s, what)
        wire = next(each for each in scenario.connections if each.target == f"{group.spec.units[0].name}.a")
        given = zip(range(first, first + taken), memoryview(inputs).cast("q"), strict=False)
        if what == "step" and any(x != toys.carried(scenario, wire, right, k) for k, x in given):
            hosted = (
                w.events
                for h in world.hosts.values()
                for w in h.workers
                if w.stepper and w.stepper.group is group
            )
            misled.add(next(hosted).is_second)
        return taken, rows

    monkeypatch.setattr(toys.ToyGroup, "advance", watching)
    log = world.submit(scenario)
    world.finish()
    assert (misled, log.rows()) == ({False}, right)


@pytest.mark.parametrize("exact_state", [False, True])
def test_a_late_death_costs_the_run_no_wait_for_a_replay_from_step_0(exact_state):
    world = world_of(exact_state=exact_state)
    log = world.submit(LONG, scouts=False)
    world.until(lambda: log.status().saved_step >= 1250)
    world.hosts[log.status().units["u1"].host].kill()
    world.steps.clear()
    world.until(lambda: log.status().saved_step >= 1350)
    if exact_state:  # the lost copy's snapshot gives the new second
        world.finish()
        assert min(world.steps) > 1000 and log.status().recoveries[0].from_step > 1000
    else:  # the survivor does not wait for its new second
        assert world.steps[0] > 1000 and log.status().recoveries[0].seconds < 5
        world.finish()
        assert world.steps.count(1) == 1
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(LONG))


def test_nor_does_the_death_of_the_second_copys_host():  # bug 113
    world = world_of(hosts=3)
    log = world.submit(LONG, scouts=False)
    world.until(lambda: log.status().saved_step >= 1250)
    seconds(world)[0].kill()
    world.steps.clear()
    world.finish()
    assert (log.status().state, log.status().recoveries) == ("finished", []) and min(world.steps) > 1000


def test_with_one_seat_a_death_costs_no_third_computation():
    """The replay counts as the second, and the lost copy's snapshot serves for the rest."""
    world = world_of(hosts=3, defaults=Policy(seats=1))
    log = world.submit(LONG, scouts=False)
    world.until(lambda: log.status().computed_step >= 1250)
    world.hosts[log.status().units["u1"].host].kill()
    world.finish()
    assert (log.rows(), world.steps.count(1), world.steps.count(1500)) == (toys.lockstep(LONG), 4, 4)


@pytest.mark.xfail(
    strict=True, reason="bug 4160: a model's own saved state may be wrong, so it gives no new row"
)
def test_with_one_seat_a_late_death_costs_no_wait_for_a_replay():
    world = world_of(hosts=3, defaults=Policy(seats=1))
    log = world.submit(LONG, scouts=False)
    world.until(lambda: log.status().computed_step >= 1250)
    world.hosts[log.status().units["u1"].host].kill()
    world.steps.clear()
    world.until(lambda: log.status().computed_step >= 1350)
    assert min(world.steps) > 1000


def test_a_lost_second_copy_is_never_replaced_from_the_first_ones_snapshot():
    """That would carry over whatever the first had drawn by chance."""
    world = world_of(hosts=3)
    log = world.submit(LONG, scouts=False)
    world.until(lambda: log.status().saved_step >= 1250)
    seconds(world)[0].kill()
    world.vault = {key: each for key, each in world.vault.items() if "/line/" not in key[0]}
    world.steps.clear()
    world.finish()
    assert (log.status().state, log.status().recoveries, world.steps.count(1)) == ("finished", [], 1)


@pytest.mark.parametrize("scenario", [SHORT, LONG], ids=["short", "long"])
def test_a_takeover_does_not_begin_it_again(scenario):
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
    world.until(lambda: logs[0].status().computed_step > 0)
    logs.append(world.submit(SHORT, scouts=False, priority=9))
    world.until(lambda: logs[0].last(Kind.END))
    assert [log.status().saved_step for log in logs] == [100, -1, -1]
    assert all(unit.host for unit in logs[0].status().units.values())
    world.finish()
    assert world.traffic["Declined"] == 0


def test_a_suppliers_only_host_finishes_it_while_draining(one_copy_at_a_time):
    world = world_of(hosts=1)
    log = world.submit(SHORT, scouts=False)
    world.until(lambda: log.status().computed_step > 10)
    agent = world.hosts["birch-1"].agent
    agent.draining = True
    while agent.units:  # its owner then stops it
        world.run(0.01)
    assert world.steps.count(100) == 4
    assert world.finish() < 2


def test_while_it_cannot_be_done_the_run_stalls_with_the_reason_and_may_be_cancelled(one_copy_at_a_time):
    world = world_of()
    log = world.submit(SHORT, scouts=False)
    world.until(lambda: log.status().computed_step > 10)
    for host in world.hosts.values():
        if host.name.startswith("birch"):
            host.make_group = lambda spec: broken(toys.ToyGroup(spec, {}))
    world.until(lambda: log.status().state == "stalled", limit_s=30)
    status = log.status()
    assert (status.saved_step, status.computed_step, status.waiting_for) == (0, 100, ["birch"])
    assert status.notes[0].startswith('Its rows cannot be computed a second time. Unit "u1"')
    world.masters.cancel(log.job.id, world.now_s)
    world.finish()
    assert (log.status().state, log.rows()) == ("cancelled", toys.lockstep(SHORT)[:1])
    assert "computed only once" in log.status().notes[-1]  # bug 4223


def broken(group):
    group.toys[0].parameters = {**group.toys[0].parameters, "error_at": 1}
    return group


@pytest.mark.parametrize("end", ["cancelled", "failed"])
def test_a_run_with_one_seat_that_ends_early_has_its_rows_computed_again(end):
    world, scenario = world_of(defaults=Policy(seats=1)), toys.ring(SUPPLIERS, 1500, error_at=400)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().computed_step >= 300)
    assert (log.status().saved_step, log.rows()) == (-1, [])
    world.fail_over()
    world.run(2)
    if end == "cancelled":
        world.masters.cancel(log.job.id, world.now_s)
    world.finish()
    status = log.status()
    assert status.state == end and (
        status.saved_step == 399 if end == "failed" else 300 < status.saved_step < 399
    )
    assert log.rows() == toys.lockstep(scenario)[: status.saved_step + 1] and world.steps.count(300) >= 4


@pytest.mark.parametrize(("seats", "at_once"), [(None, 0), (1, 0), (2, 1)])
def test_a_model_that_may_hold_a_licence_has_two_copies_only_if_its_seats_say_so(monkeypatch, seats, at_once):
    monkeypatch.setattr(Host, "reaches_out", True)
    world = world_of(defaults=Policy(seats=seats))
    log = world.submit(LONG, scouts=False)
    world.until(lambda: log.status().computed_step > 700)
    assert len(seconds(world)) == at_once and (log.status().saved_step > 600) == at_once
    assert any("only one instance" in note for note in log.status().notes) != at_once


def test_a_finished_run_shows_all_its_steps_repeated_though_a_link_broke_at_the_end():
    world = world_of()
    log = world.submit(SHORT, scouts=False)
    roster = world.masters._runs[log.job.id].roster
    while not all(slot.marks.repeated == 100 for slot in roster.slots):
        world.run(0.001)
    roster.attach(next(slot.second for slot in roster.slots if slot.second))  # as on a new link
    assert log.status().repeated_step == log.status().saved_step
    world.finish()
    assert log.status().repeated_step == 100


def test_hosts_that_lack_a_path_are_tried_once_each_and_without_a_wait(monkeypatch):  # bug 3063
    begin, tried = HostedCopy.__init__, []

    def with_a_path_of_its_host(copy, *arguments, **keywords):
        begin(copy, *arguments, **keywords)
        tried.append(path := id(copy._agent))
        copy._grants, copy._needs = (path,), ((path,),)

    monkeypatch.setattr(HostedCopy, "__init__", with_a_path_of_its_host)
    world = world_of(hosts=10)
    world.submit(SHORT, scouts=False)
    assert world.finish() < 15  # it once took 96 s
    assert world.steps.count(100) == 2 * len(SUPPLIERS)
    assert len(tried) == len(world.hosts) + len(SUPPLIERS)
