"""How scouts are scheduled: after an outage, beside a slow or a silent one, and in loops in series."""

from collections import Counter
from itertools import pairwise

import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import Host, World

from convoy.master.copies.ageing import PROMPT_S
from convoy.master.copies.feeder import Feeder
from convoy.master.exact.proof import Trial
from convoy.master.scouts import scouting, thrift
from convoy.scenario.model.definition import Wire
from convoy.wire.messages.stepping import Guess, Inputs

SUPPLIERS = ["ash", "birch", "cedar", "douglas"]


def world_of(round_trips_s):
    world = World()
    for name, round_trip_s in zip(SUPPLIERS, round_trips_s, strict=True):
        world.supplier(name, hosts=1, round_trip_s=round_trip_s)
    world.run(2)
    return world


@pytest.fixture
def short_windows(monkeypatch):
    """Toys are slow."""
    monkeypatch.setattr(scouting, "_WINDOW_BYTES", 128 * 24)


def test_the_pace_returns_after_a_supplier_was_cut_off(short_windows):
    world = world_of([0.06] * 4)
    log = world.submit(toys.ring(SUPPLIERS, 10**6))

    def steps_in(seconds):
        before = log.status().saved_step
        world.run(seconds)
        return log.status().saved_step - before

    world.run(3)
    before, host = steps_in(5), world.hosts["birch-1"]
    host.cut = True
    host.hang_up()
    world.run(40)
    host.cut = False
    world.run(3)
    assert log.status().loops[0].scouts_off is None
    assert steps_in(5) > 0.8 * before > 400


def test_a_loop_behind_one_in_lockstep_keeps_its_scouts_and_takes_few_rounds():
    world = world_of([0.06] * 4)
    world.supplier("elm", hosts=1, round_trip_s=0.06, scouts=False)
    slow, fast = toys.ring(["ash", "elm"], 1000), toys.ring(SUPPLIERS[2:], 1000)
    units = slow.units | {name.replace("u", "v"): unit for name, unit in fast.units.items()}
    wires = (*slow.connections, Wire("v0.x", "v1.a"), Wire("v1.x", "v0.a"), Wire("u0.x", "v0.b"))
    scenario = replace(slow, units=units, connections=wires)
    log = world.submit(scenario)
    world.finish()
    status = log.status()
    assert log.rows() == toys.lockstep(scenario)
    assert status.loops[1].scouts_off is None and world.traffic["Guess"] < 1000
    assert status.ended_at - status.started_at < 1000 * 0.06 * 1.05


@pytest.mark.parametrize(
    ("batch_runs", "is_crowded", "cpu_s"),
    [(5000, True, 0.2), (400, True, 0.2), (5000, False, 0.2), (5000, True, 0)],
)
def test_only_a_large_batch_on_crowded_machines_gives_up_scouts_that_use_more_cpu_than_they_save(
    short_windows, monkeypatch, batch_runs, is_crowded, cpu_s
):
    world, scenario = world_of([0.06] * 4), toys.ring(SUPPLIERS, 500)
    monkeypatch.setattr(toys.ToyGroup, "scouted", lambda group: group._answer._replace(cpu_s=cpu_s / 10))
    monkeypatch.setattr("convoy.master.placement.host.Host.short_of_cpu", is_crowded)
    log = world.submit(scenario, batch_runs=batch_runs)
    world.finish()
    assert log.rows() == toys.lockstep(scenario)
    is_dear = batch_runs > 1000 and is_crowded and cpu_s
    assert log.status().loops[0].scouts_off == (scouting.TOO_DEAR if is_dear else None)


def test_a_large_batch_keeps_scouts_that_cost_less_than_exchanges_that_share_no_frames(
    short_windows, monkeypatch
):
    world, scenario = world_of([0.06] * 4), toys.ring(SUPPLIERS, 3000)
    monkeypatch.setattr(toys.ToyGroup, "scouted", lambda group: group._answer._replace(cpu_s=0.002))
    monkeypatch.setattr("convoy.master.placement.host.Host.short_of_cpu", True)
    log = world.submit(scenario, batch_runs=5000)
    world.finish()
    assert log.rows() == toys.lockstep(scenario) and log.status().loops[0].scouts_off is None


def test_a_large_batch_takes_its_dear_scouts_up_again_once_cpu_is_free(short_windows, monkeypatch):
    world, scenario = world_of([0.06] * 4), toys.ring(SUPPLIERS, 3000)
    monkeypatch.setattr(toys.ToyGroup, "scouted", lambda group: group._answer._replace(cpu_s=0.02))
    log = world.submit(scenario, batch_runs=5000)
    with monkeypatch.context() as crowded:
        crowded.setattr("convoy.master.placement.host.Host.short_of_cpu", True)
        world.run(3)
        world.traffic.clear()
        world.run(10)  # past its first rest
        assert log.status().loops[0].scouts_off == scouting.TOO_DEAR and not world.traffic["Guess"]
    assert world.finish() < 3000 * 0.06 / 2
    assert log.rows() == toys.lockstep(scenario) and log.status().loops[0].scouts_off is None


def passes_of_the_first_group(log, world):
    world.until(lambda: log.status().loops)
    (loop,) = world.masters._runs[log.job.id]._dataflow.loops.values()
    world.finish()
    return loop._all[0].number


def test_in_a_large_batch_on_crowded_machines_a_costly_group_waits_for_the_cheap_ones(
    short_windows, monkeypatch
):
    monkeypatch.setattr(scouting.Scouting, "_is_crowded", lambda *_: True)
    monkeypatch.setattr(thrift, "_step_cost_s", lambda member: 1e-6 if member.index else 2e-4)
    scenario, passes = toys.ring(SUPPLIERS, 1000, memory=4), []
    for batch_runs in 400, 5000:
        world = world_of([0.06] * 4)
        log = world.submit(scenario, batch_runs=batch_runs)
        passes.append(passes_of_the_first_group(log, world))
        assert log.rows() == toys.lockstep(scenario) and log.status().loops[0].scouts_off is None
    assert passes[1] < 0.6 * passes[0]


def test_a_group_whose_inputs_stay_is_asked_again_for_the_rows_that_a_cut_window_lost(
    monkeypatch,
):  # bug 1790
    monkeypatch.setattr(toys.Toy, "read", lambda toy: {"x": toy.x, "switch": 0})
    world, ring = world_of([0.06] * 4), toys.ring(SUPPLIERS, 600)
    scenario = replace(ring, connections=(*ring.connections[:-1], Wire("u3.switch", "u0.a")))

    def cut_once(loop, solver, whole=scouting.Scouting._round):
        if loop._rounds == 1:
            loop._most_end = 100
        whole(loop, solver)

    monkeypatch.setattr(scouting.Scouting, "_round", cut_once)
    monkeypatch.setattr(scouting.Window, "reach", lambda *_: 600)
    log = world.submit(scenario)
    world.finish()
    assert log.rows() == toys.lockstep(scenario) and world.traffic["Guess"] < 60


def delay_scouts(monkeypatch, world, hosts, seconds):
    """Their scouts take so long, while their real units go on."""

    def scouted(group):
        return group._answer if world.now_s >= getattr(group, "ready_s", 0) else None

    def begin(group, window, begin=toys.ToyGroup.begin_scouting):
        begin(group, window)
        for worker in (worker for host in hosts for worker in host.workers):
            if worker.stepper.group is group:
                group.ready_s = world.now_s + seconds
                world.after(seconds + 1e-6, worker._attempt, worker._work)

    monkeypatch.setattr(toys.ToyGroup, "begin_scouting", begin)
    monkeypatch.setattr(toys.ToyGroup, "scouted", scouted)


def test_a_scout_that_gets_no_core_holds_up_no_real_step(short_windows, monkeypatch):
    world, scenario = world_of([0.06] * 4), toys.ring(SUPPLIERS, 3000)
    log = world.submit(scenario)
    world.until(lambda: log.status().saved_step > 500)
    delay_scouts(monkeypatch, world, [world.hosts["birch-1"]], 25)
    world.run(2)
    for _ in range(10):
        before = log.status().saved_step
        world.run(2)
        assert log.status().saved_step >= before + 16  # lockstep makes 32
    monkeypatch.undo()
    world.finish()
    assert log.rows() == toys.lockstep(scenario)


@pytest.mark.parametrize("steps", [30, 100, 300])
def test_scouts_that_never_answer_cost_a_short_run_under_five_percent(steps, monkeypatch):
    seconds = []
    for scouts in (False, True):
        world, scenario = world_of([0.06] * 4), toys.ring(SUPPLIERS, steps)
        with monkeypatch.context() as patch:
            delay_scouts(patch, world, world.hosts.values(), 100)
            log = world.submit(scenario, scouts=scouts)
            world.finish()
        assert log.rows() == toys.lockstep(scenario)
        seconds.append(log.status().ended_at - log.status().started_at)
    assert seconds[1] < 1.05 * seconds[0]


def test_rounds_do_not_wait_for_a_costly_group(short_windows, monkeypatch):
    world, scenario = world_of([0.06] * 4), toys.ring(SUPPLIERS, 2000)
    delay_scouts(monkeypatch, world, [world.hosts["birch-1"]], 0.2)
    asked, carry = Counter(), Host.carry

    def counting(host, message, deliver):
        asked[host.name] += type(message) is Guess
        carry(host, message, deliver)

    monkeypatch.setattr(Host, "carry", counting)
    log = world.submit(scenario)
    world.finish()
    assert log.rows() == toys.lockstep(scenario)
    assert asked["birch-1"] < 0.7 * max(asked.values())


def test_a_loop_whose_scouts_wait_for_cores_takes_its_real_steps_about_once_a_second(
    short_windows, one_copy_at_a_time, monkeypatch
):
    world, scenario = world_of([0.06] * 4), toys.ring(SUPPLIERS, 1000)
    delay_scouts(monkeypatch, world, world.hosts.values(), 0.15)
    log = world.submit(scenario)
    world.run(3)
    world.traffic.clear()
    world.run(10)
    assert 6 <= world.traffic["Inputs"] / len(SUPPLIERS) <= 10
    assert log.rows() == toys.lockstep(scenario)[: len(log.rows())]


def test_in_a_long_run_both_copies_of_a_group_take_their_steps_about_once_a_second(short_windows):
    world = world_of([0.06] * 4)
    log = world.submit(toys.ring(SUPPLIERS, 10**6))
    world.run(22)
    world.traffic.clear()
    before = log.status().saved_step
    world.run(40)
    assert 56 <= world.traffic["Inputs"] / len(SUPPLIERS) <= 80
    assert log.status().saved_step > 2.2 * before


def test_the_real_steps_of_open_units_are_never_held_back_for_long(short_windows, monkeypatch):  # bug 5823
    monkeypatch.setattr(Host, "is_open", True)
    world = world_of([0.06] * 4)
    log, times_s = world.submit(toys.ring(SUPPLIERS, 10**6)), {}
    world.run(22)
    for _ in range(100):
        times_s.setdefault(log.status().computed_step, world.now_s)
        world.run(0.05)
    assert not log.status().loops[0].scouts_off
    assert max(later_s - at_s for at_s, later_s in pairwise(times_s.values())) < PROMPT_S


@pytest.mark.parametrize(("is_pure", "saves"), [(True, range(3, 5)), (False, range(10, 13))])
def test_pure_runs_that_share_a_broker_save_ever_more_rarely_until_they_have_trouble(
    is_pure, saves, monkeypatch
):
    monkeypatch.setattr(scouting, "_WINDOW_BYTES", 32 * 24)
    monkeypatch.setattr(Host, "has_images", is_pure)
    monkeypatch.setattr(Host, "is_pure", is_pure)
    world = world_of([0.06] * 4)
    log, _ = (world.submit(toys.ring(pair, 10**6)) for pair in (SUPPLIERS[:2], SUPPLIERS[2:]))

    def saves_in(seconds):
        return len({world.run(0.2) or log.status().saved_step for _ in range(5 * seconds)}) - 1

    world.run(33)
    assert saves_in(12) in saves
    world.hosts["ash-1"].hang_up()
    assert saves_in(5) >= 3


def test_a_longer_route_shows_within_seconds_and_leaves_the_window_as_it_was(short_windows):
    world = world_of([0.008] * 4)
    log = world.submit(toys.ring(SUPPLIERS, 10**6))
    world.run(4)
    window_steps = log.status().loops[0].window_steps
    for host in world.hosts.values():
        host.round_trip_s = 0.07
    world.run(9)
    (loop,) = log.status().loops
    assert min(loop.round_trips_s.values()) == pytest.approx(0.07, abs=0.002)
    assert loop.window_steps > 0.8 * window_steps > 20


def test_scouts_that_are_always_late_hold_up_no_real_step(short_windows, monkeypatch):
    world, scenario = world_of([0.06] * 4), toys.ring(SUPPLIERS, 1000)
    delay_scouts(monkeypatch, world, world.hosts.values(), 3)
    log = world.submit(scenario)
    world.run(15)
    for _ in range(15):
        before = log.status().saved_step
        world.run(1)
        assert log.status().saved_step > before
    assert log.rows() == toys.lockstep(scenario)[: len(log.rows())]


def test_a_late_answer_proves_rows_though_its_first_steps_are_stored_by_then(
    short_windows, monkeypatch, copies
):
    world = world_of([0.06] * 4)
    log = world.submit(toys.ring(SUPPLIERS, 10**6))
    world.run(3)
    late_s = {1: 0.9, 2: 1.5}[copies]  # rows are stored later if they wait for a second copy's next block
    delay_scouts(monkeypatch, world, world.hosts.values(), late_s)
    world.run(3)
    leads, after = [], Trial.after

    def noting(trial, step):
        leads.append(trial.first_step <= world.masters._runs[log.job.id].exact.stored_step < step)
        return after(trial, step)

    monkeypatch.setattr(Trial, "after", noting)
    world.run(5)
    assert any(leads)


def test_an_answer_from_before_the_scouts_were_recalled_is_not_taken_for_a_later_guess(short_windows):
    world, scenario = world_of([0.02, 0.3, 0.02, 0.02]), toys.ring(SUPPLIERS, 400)
    log = world.submit(scenario)
    world.until(lambda: log.status().saved_step > 20)
    (loop,) = world.masters._runs[log.job.id]._dataflow.loops.values()
    for _ in range(10):
        world.run(0.97)
        loop.recall()
    assert log.status().loops[0].scouts_off is None
    world.finish()
    assert log.rows() == toys.lockstep(scenario) and not log.status().recoveries


def test_a_new_master_takes_a_plain_step_before_it_sends_out_scouts(short_windows, one_copy_at_a_time):
    world = world_of([0.06] * 4)
    log = world.submit(toys.ring(SUPPLIERS, 10**6))
    world.run(3)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Feeder, "feed", lambda *_: None)
        world.run(1)
        world.fail_over()
        guesses = world.traffic["Guess"]
        world.run(2)
        assert world.traffic["Guess"] == guesses
    world.until(lambda: log.status().loops[0].window_steps, limit_s=0.5)


def test_plain_steps_do_not_crowd_hosts_on_which_scouts_already_queue(short_windows, monkeypatch):
    world, fed, carry = world_of([0.06] * 4), Counter(), Host.carry
    log = world.submit(toys.ring(SUPPLIERS, 10**6))
    world.run(3)
    delay_scouts(monkeypatch, world, world.hosts.values(), 1.5)
    world.run(8)

    def counting(host, message, deliver):
        fed[host.name] += type(message) is Inputs
        carry(host, message, deliver)

    monkeypatch.setattr(Host, "carry", counting)
    world.run(6)
    assert log.status().loops[0].window_steps
    assert 6 <= max(fed.values()) <= 20  # at every round trip, there would be 60
