"""How far scouts run, and when they give way or stop."""

from itertools import count
from math import inf
from random import Random
from types import SimpleNamespace

import pytest
from support import stepping, toys

from convoy.master.scouts import scouting
from convoy.master.scouts.account import Timing
from convoy.master.scouts.progress import Progress
from convoy.master.scouts.standings import Standings
from convoy.master.scouts.tuning import Setting
from convoy.master.scouts.window import Round, Window

TRIP_S = 0.05
STEP_BYTES = 400
SUPPLIERS = ["ash", "birch"]

# One window, and a loop that is a formula.


def window_after(
    seconds,
    gain,
    step_cost_s=3e-6,
    hang_s=0.0,
    bytes_per_s=inf,
    wait_s=0.0,
    crowded=None,
    noisy=False,
    rounded=False,
):
    """A loop that proves `gain(window, newton)` steps a round. Gives its window, and its steps."""
    window, now_s, total = Window(160, 10_000, 1.0, None, rounded), 0.0, 0
    window.rounded_bits = 28
    while now_s < seconds:
        size = window.steps
        steps = max(round(gain(size, window.tuning.setting.newton)), 1) if size else 1
        window_s = size * (step_cost_s + STEP_BYTES / bytes_per_s)
        work_s = window_s + wait_s + 400 / bytes_per_s + (step_cost_s if not size else 0)
        round_s = max(TRIP_S + work_s, window.gap_s)
        if size and hang_s:  # the real units wait for it only until it is overdue
            window.note_failure(hang_s)
            round_s += 4 * TRIP_S
        elif size:
            answer = Timing(TRIP_S + work_s, window_s, size * step_cost_s)
            window.note_round(Round(steps, round_s, size, answer, answer))
            window.tuning.advise(noisy, window.steps_a_pass)
        window.tick(steps, round((seconds - now_s) / round_s * steps), TRIP_S, step_cost_s)
        window.give_way(round_s, *(crowded or (1.0, False)))
        now_s, total = now_s + round_s, total + steps
    return window, total


def saturating(most_steps, rounds, plain_share=0.15):
    """Rows need so many rounds, and the front makes at most so many steps in one."""
    return lambda size, newton: min(size / rounds, most_steps * (1 if newton else plain_share))


def test_a_loop_that_newtons_method_serves_loses_little_to_the_tries():
    window, steps = window_after(400, saturating(40, 25))
    assert window.tuning._best == Setting(30, True) and steps > 0.93 * 40 * 400 / (TRIP_S + 1200 * 3e-6)


def test_a_loop_that_only_its_costly_group_slows_never_turns_to_plain_relaxation():
    window, quick, costly = Window(160, 10_000, 1.0, None), Timing(0.06, 0.01, 0.01), Timing(0.6, 0.5, 0.5)
    for _ in range(3000):
        window.tick(6, 10**5, TRIP_S, 1e-3)
        window.note_round(Round(6, 0.06, 200, quick, costly))
        window.tuning.advise(False, window.steps_a_pass)
        assert window.steps and window.tuning.setting.newton


def test_the_noise_of_a_failed_window_turns_no_loop_to_plain_relaxation():
    window, methods = Window(160, 10_000, 1.0, None), []
    window.tick(0, 10**5, TRIP_S, 3e-6)
    window.note_failure(0.0)
    for _ in range(200):
        window.tuning.advise(True, 3.0)
        methods.append(window.tuning.setting.newton)
    assert all(methods[:60]) and not methods[-1]


def test_a_noisy_loop_ends_up_with_plain_relaxation_and_a_shallow_window():
    gain = saturating(3, 12, plain_share=1.6)
    early, late = (window_after(seconds, gain, noisy=True)[0].tuning._best for seconds in (5, 200))
    assert not early.newton and not late.newton and late.depth <= 15


def test_tries_find_plain_relaxation_where_no_noise_is_seen():
    assert not window_after(200, saturating(3, 12, plain_share=1.6))[0].tuning._best.newton


def test_noise_keeps_no_loop_from_newtons_method_where_that_is_better():
    assert window_after(20, saturating(40, 25), noisy=True)[0].tuning._best == Setting()
    assert window_after(200, saturating(10, 12, plain_share=0.5), noisy=True)[0].tuning._best.newton


def test_a_rounded_loop_whose_models_are_stale_keeps_a_window_in_which_new_ones_can_be_fitted():
    rounds = iter(range(10**6))

    def gain(size, newton):  # valves chatter at first, and then all depends on a probe of a whole block
        return min(size / 10, 30) if next(rounds) > 500 and newton and size >= 128 else 2

    assert window_after(200, gain, rounded=True)[0].steps_a_round > 20


@pytest.mark.parametrize(
    ("bits", "rounds", "reach"), [(8, 8.5, 90), (14, 8.5, 90), (32, 18, 116), (80, 30, 116)]
)
def test_a_rounded_loops_window_is_as_deep_as_its_bits_need(bits, rounds, reach):
    window, answer = Window(160, 10_000, 1.0, None, is_rounded=True), Timing(TRIP_S, 1e-3, 1e-3)
    window.tick(0, 10**5, TRIP_S, 3e-6)
    window.rounded_bits = bits
    for _ in range(300):
        window.note_round(Round(40, TRIP_S, window.steps, answer, answer))
    assert window.steps == pytest.approx(40 * rounds, rel=0.02) and window.reach(1.0) == reach


@pytest.mark.parametrize(("most_steps", "rounded"), [(60, False), (5, True)])
def test_a_loop_that_last_bits_do_not_slow_adopts_no_setting_by_chance(most_steps, rounded):
    for seed in range(6):
        random = Random(seed)
        paces = (pace for _ in count() for pace in [random.uniform(0.4, 2) * most_steps] * 100)
        window, _ = window_after(300, lambda size, newton, paces=paces: next(paces), rounded=rounded)
        assert window.tuning._best == Setting()


def test_a_slow_loop_whose_rows_need_many_rounds_gets_them():
    window, _ = window_after(600, lambda size, newton: min(size / 45 + 1.6, 30) * (1 if newton else 0.5))
    assert window.tuning._best.depth == 60


def test_only_a_loop_with_weak_cycles_and_free_cores_reaches_far():
    def reach(strength, wait_s):
        window, timing = Window(160, 10_000, 1.0, None), Timing(TRIP_S + wait_s, wait_s, 0.0)
        window.tick(0, 10**5, TRIP_S, 3e-6)
        for _ in range(100):
            window.note_round(Round(100, timing.seconds, window.steps, timing, timing))
        return window.reach(strength)

    assert reach(0.04, 0.0) > 1.4 * reach(1.0, 0.0) and reach(1.0, 0.0) > 1.4 * reach(0.04, 2 * TRIP_S)
    assert reach(1.0, 2 * TRIP_S) == reach(0.04, 2 * TRIP_S)


def test_a_costly_model_keeps_the_window_to_a_few_round_trips():
    window, _ = window_after(60, lambda size, newton: size**0.8 / 4, step_cost_s=1e-3)
    assert 0 < window.steps * 1e-3 < 3.5 * TRIP_S


@pytest.mark.parametrize(("step_cost_s", "hang_s"), [(3e-6, 0), (1e-3, 0), (3e-6, 0.5)])
def test_a_loop_that_gains_nothing_loses_under_five_percent(step_cost_s, hang_s):
    _, steps = window_after(600, lambda size, newton: 1, step_cost_s, hang_s)
    assert steps > 0.95 * 600 / (TRIP_S + step_cost_s)


@pytest.mark.parametrize("seconds", [10, 60])
def test_hanging_scouts_cost_a_short_run_under_five_percent(seconds):
    assert window_after(seconds, lambda size, newton: 1, hang_s=0.5)[1] > 0.95 * seconds / TRIP_S


def test_a_run_gives_way_only_if_cpu_is_short_and_it_has_time_to_spare():
    windows = [
        window_after(30, saturating(40, 25), crowded=(u, c))[0] for u in (0.3, 1) for c in (True, False)
    ]
    assert [window.gap_s > 4 * TRIP_S for window in windows] == [True, False, False, False]
    assert [window.at_own_pace for window in windows] == [False, True, True, True]


def test_scouts_stop_on_a_link_that_plain_steps_use_better():
    window, steps = window_after(600, lambda size, newton: size / 30 + 1, bytes_per_s=5000)
    assert not window.steps and steps > 0.9 * 600 / (TRIP_S + 400 / 5000)


@pytest.mark.parametrize("rounds_a_pass", [1, 10])
def test_a_loop_keeps_its_scouts_while_its_first_window_waits_behind_those_of_other_runs(rounds_a_pass):
    window, quick = Window(160, 10_000, 1.0, None), Timing(TRIP_S, 1e-3, 1e-3)
    window.tick(0, 2000, TRIP_S, 3e-6)
    for number in range(100 * rounds_a_pass):
        jammed = Timing(10 * TRIP_S, 9 * TRIP_S * window.steps / (window.steps + 20), 1e-3)
        steps = 0 if number % rounds_a_pass else 1 if number < 25 * rounds_a_pass else 30
        awaited = jammed if rounds_a_pass == 1 else quick
        window.note_round(Round(steps, jammed.seconds / rounds_a_pass, window.steps, awaited, jammed))
        assert window.steps


def test_a_try_that_cost_little_is_soon_repeated_and_a_dear_one_is_not():
    def rests(cpu_s):
        window, answer, found = Window(160, 10_000, 1.0, None), Timing(TRIP_S + cpu_s, cpu_s, cpu_s), []
        while len(found) < 4:
            found.append(0)
            while not window.steps:
                window.tick(1, 10**5, TRIP_S, 3e-6)
                found[-1] += 1
            while window.steps:
                window.note_round(Round(1, answer.seconds, window.steps, answer, answer))
        return found[1:]

    cheap, dear = rests(1e-6), rests(TRIP_S)
    assert cheap[0] < 150 and cheap[2] > 3 * cheap[1] > 9 * cheap[0] and dear[0] > 5000


def test_scouts_that_waited_too_long_for_a_core_are_soon_tried_again():
    window, crowded = Window(160, 10_000, 1.0, None), Timing(3 * TRIP_S, 2 * TRIP_S, TRIP_S / 2)
    window.tick(0, 10**5, TRIP_S, 1e-3)
    for _ in range(1000):
        if window.steps:
            window.note_round(Round(2, crowded.seconds, window.steps, crowded, crowded))
    assert window.off
    window.tick(150, 10**5, TRIP_S, 1e-3)
    assert window.steps


def test_a_slow_network_that_is_not_short_keeps_its_scouts():
    window, _ = window_after(120, saturating(40, 25), wait_s=4 * TRIP_S)
    assert window.steps > 1000


# Which runs are last.


def last_runs(remaining_s, priorities=()):
    forecasts, priorities = Standings(), dict(priorities)
    jobs = [
        SimpleNamespace(id=n, batch="night", priority=priorities.get(n, 0)) for n in range(len(remaining_s))
    ]
    for now_s in (10.0, 11.0):
        for job, seconds in zip(jobs, remaining_s, strict=True):
            forecasts.report(job, seconds, True, now_s)
    return [job.id for job in jobs if forecasts.keeps_its_cpu(job)]


def test_only_the_few_runs_that_are_clearly_last_keep_their_cpu():
    assert last_runs([100, 150, 100, 90, 80, 102, 70, 60]) == [1]
    assert last_runs([100 + n / 10 for n in range(20)]) == []
    assert last_runs([2**n for n in range(12)]) == [9, 10, 11]
    assert last_runs([100]) == []
    assert last_runs([100, 100, 100], priorities={2: 5}) == [2]


def test_a_slow_run_has_no_time_to_spare_in_a_quick_stretch():
    standings, steps = Standings(), [0, 0]
    runs = [Progress(standings, SimpleNamespace(id=n, batch="night", priority=0), 0, 0.0) for n in (0, 1)]
    for now_s in range(1, 1006):
        steps = [steps[0] + 100, steps[1] + (100 if now_s < 1000 else 500)]
        for run, step in zip(runs, steps, strict=True):
            run.tick(step, 128, now_s)
            assert run.urgency(180_000 - step, True) > 0.9


# The signals, from the real master and agents.


class Host(stepping.Host):
    """Behind a link of so many bytes a second."""

    bytes_per_s, free_s = inf, 0.0

    def send(self, broker, message):
        now_s = self.world.now_s
        self.free_s = max(self.free_s, now_s) + len(getattr(message, "changes", b"")) / self.bytes_per_s
        self.after(self.free_s - now_s, super().send, broker, message)


class World(stepping.World):
    tick_s = 0.05

    def __init__(self):
        super().__init__()
        self.hosts = {name: Host(self, name, toys.interface(name), 0.06) for name in SUPPLIERS}
        self.run(2)

    def _tick(self):
        self.masters.tick(self.now_s, self.now_s + 1e9)
        self.after(self.tick_s, self._tick)


def window_of(log):
    return log.status().loops[0].window_steps


@pytest.fixture
def short_windows(monkeypatch):
    """Toys are slow."""
    monkeypatch.setattr(scouting, "_WINDOW_BYTES", 400 * 24)


def steps_of_a_long_run_and_two_short(tick_s):
    world = World()
    world.tick_s = tick_s
    logs = [world.submit(toys.ring(SUPPLIERS, steps)) for steps in (10**7, 10**5, 10**5)]
    world.run(12)
    before = [log.status().saved_step for log in logs]
    world.run(8)  # rows are saved in records of a second's steps or so
    return [log.status().saved_step - step for log, step in zip(logs, before, strict=True)]


def test_a_late_broker_slows_the_run_with_time_to_spare_and_not_the_last(monkeypatch):
    monkeypatch.setattr(scouting, "_WINDOW_BYTES", 64 * 24)
    punctual, late = steps_of_a_long_run_and_two_short(0.05), steps_of_a_long_run_and_two_short(0.09)
    assert punctual[1] > 0.8 * punctual[0]
    assert late[0] > 0.8 * punctual[0] and late[1] < 0.5 * punctual[1]


def test_a_run_that_gives_way_rests_its_groups_and_reaches_less_far(monkeypatch, short_windows):
    world, asked = World(), []
    log = world.submit(toys.ring(SUPPLIERS, 10**7))
    monkeypatch.setattr(scouting.Cadence, "rests", lambda cadence, member: asked.append(cadence.is_queued))
    world.run(4)
    [loop] = world.masters._runs[log.job.id]._dataflow.loops.values()
    free_reach = loop.window.reach(0.0)
    assert asked and not any(asked)
    loop.window.give_way(10.0, 0.3, True)
    assert loop.window.reach(0.0) < free_reach
    world.run(1)
    assert asked[-1]


def test_scouts_beat_lockstep_on_a_short_link_and_are_soon_back_at_their_pace(short_windows):
    world = World()
    log = world.submit(toys.ring(SUPPLIERS, 10**7))

    def steps_at(bytes_per_s):
        world.hosts["birch"].bytes_per_s = bytes_per_s
        world.run(4)
        before = log.status().saved_step
        world.run(6)
        return log.status().saved_step - before

    free, short, freed = steps_at(inf), steps_at(2000), steps_at(inf)
    assert 6 / 0.06 < short < 0.7 * free and freed > 0.9 * free


def test_inherited_loops_without_scouts_try_them_at_different_times():
    rounds = []
    for lot, resumed_steps in (0.1, 0), (0.9, 0), (0.9, 40):
        window = Window(256, 10_000, 1.0, None)
        window.inherit(lot)
        window.resume(resumed_steps)
        rounds.append(0)
        while not window.steps:
            window.tick(1, 10**5, TRIP_S, 3e-6)
            rounds[-1] += 1
    assert rounds == [26, 231, 1]


def test_a_new_master_goes_on_with_the_old_window(short_windows, monkeypatch):
    monkeypatch.setattr("convoy.master.scouts.window._FIRST_STEPS", 16)
    world = World()
    log = world.submit(toys.ring(SUPPLIERS, 10**7))
    world.run(8)
    before = window_of(log)
    world.fail_over()
    world.run(1.2)
    assert window_of(log) > 0.7 * before > 100


@pytest.mark.parametrize(("is_rounded", "times"), [(False, 1.5), (True, 1.0)])
def test_a_window_is_deeper_by_the_share_of_groups_that_rest_unless_it_is_rounded(is_rounded, times):
    def steps(rested):
        window, answer = Window(10_000, 10_000, 1.0, None, is_rounded), Timing(TRIP_S, 0.001, 0.001)
        window.tick(0, 10**6, TRIP_S, 1e-6)
        for _ in range(400):
            window.note_round(Round(40, TRIP_S, 500, answer, answer, rested=rested))
        return window.steps

    assert steps(0.5) == pytest.approx(times * steps(0.0), rel=0.01)
