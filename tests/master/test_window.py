"""How far scouts run, and when they give way or stop."""

import itertools
from math import inf
from types import SimpleNamespace

import pytest
from support import stepping, toys

from convoy.master.scouts import scouting
from convoy.master.scouts.standings import Standings
from convoy.master.scouts.window import Conditions, Link, Sample, Window

TRIP_S = 0.05
STEP_BYTES = 400
SUPPLIERS = ["ash", "birch"]

# One window, and a loop that is a formula.


def window_after(
    seconds, gain, step_cost_s=3e-6, lag_s=0.0, urgency=1.0, hang_s=0.0, bytes_per_s=inf, wait_s=0.0
):
    """A loop of 12 groups that proves `gain(window)` steps a round. Gives its window, and its steps."""
    window, now_s, total = Window(10, 10_000, 1.0, None), 0.0, 0
    while now_s < seconds:
        size, hung_s = window.steps, min(hang_s, window.patience_s(step_cost_s))
        cpus_s = [size * step_cost_s + (hung_s if size else 0)] + [size * step_cost_s] * 11
        steps = max(round(gain(size)), 1)
        link_s = wait_s + ((450 if size else 250) + (size + steps) * STEP_BYTES) / bytes_per_s
        round_s = max(TRIP_S + link_s + cpus_s[0] + steps * step_cost_s, window.gap_s)
        if size and hang_s:
            window.note_cut_short(cpus_s[0])
        link, remaining = Link("ash", link_s, STEP_BYTES, STEP_BYTES, 1), round((seconds - now_s) / TRIP_S)
        conditions = Conditions(TRIP_S, 1, [step_cost_s] * 12, lag_s, urgency, remaining, link)
        window.observe(Sample(round_s, steps, 1, 1, size, cpus_s, False), conditions)
        now_s, total = now_s + round_s, total + steps
    return window, total


def thermal(size):
    return size**0.8 / 4


def test_the_window_grows_until_a_step_costs_about_thirty_scout_steps():
    window, _ = window_after(60, lambda size: size**0.5)
    assert 27 < window.steps**0.5 < 33


def test_a_costly_model_keeps_the_window_near_a_round_trip():
    window, _ = window_after(60, thermal, step_cost_s=1e-3)
    assert TRIP_S < window.steps * 1e-3 < 2 * TRIP_S


@pytest.mark.parametrize(("step_cost_s", "hang_s"), [(3e-6, 0), (1e-3, 0), (0.02, 0), (3e-6, 0.5)])
def test_a_loop_that_gains_nothing_loses_under_five_percent(step_cost_s, hang_s):
    window, steps = window_after(300, lambda size: 1, step_cost_s, hang_s=hang_s)
    assert window.off == "they gained nothing when last tried"
    assert steps > 0.95 * 300 / (TRIP_S + step_cost_s)


@pytest.mark.parametrize("seconds", [3, 10, 30])
def test_hanging_scouts_cost_a_short_run_under_five_percent(seconds):
    assert window_after(seconds, lambda size: 1, hang_s=0.5)[1] > 0.95 * seconds / TRIP_S


def test_a_long_run_keeps_scouts_that_are_slow_to_pay():
    rounds = itertools.count()
    window, steps = window_after(600, lambda size: thermal(size) if size and next(rounds) > 200 else 1)
    assert window.off is None and steps > 0.95 * window_after(600, thermal)[1]


def test_a_loop_that_waits_for_another_pays_for_its_failed_windows_by_its_gains():
    window, now = Window(256, 10_000, 1.0, None), Conditions(TRIP_S, 1, [3e-6] * 2, 0.0, 1.0, 10**5, Link())
    for _ in range(1000):
        window.observe(Sample(2.0, 500, 20, 20, 5000, [0.1, 0.1], True), now)
        window.note_cut_short(0.1)
        assert window.off is None


def test_a_run_that_gives_way_is_not_one_to_wait_for():
    assert window_after(30, thermal, lag_s=0.02, urgency=1.0)[0].at_own_pace
    assert not window_after(30, thermal, lag_s=0.02, urgency=0.2)[0].at_own_pace


def test_a_run_gives_way_only_if_cpu_is_short_and_it_has_time_to_spare():
    free, spare = (window_after(30, thermal, urgency=urgency) for urgency in (1.0, 0.2))
    last, yielding = (window_after(30, thermal, lag_s=0.02, urgency=urgency) for urgency in (1.0, 0.2))
    assert spare[1] == free[1]
    assert last[0].steps < free[0].steps / 4 and last[0].gap_s == 0
    assert yielding[0].steps == last[0].steps and yielding[1] < last[1] / 2


def test_scouts_that_cost_more_cpu_than_they_save_stop_when_cpu_is_short():
    assert window_after(60, lambda size: 3, step_cost_s=1e-4)[0].off is None
    assert "CPU" in window_after(60, lambda size: 2, step_cost_s=1e-4, lag_s=0.02)[0].off


def test_a_window_takes_a_short_link_for_about_a_round_trip():
    window, steps = window_after(60, thermal, bytes_per_s=1e6)
    assert 0.4 * TRIP_S < window.steps * STEP_BYTES / 1e6 < 1.1 * TRIP_S
    assert window.off is None and steps > 3 * 60 / TRIP_S


@pytest.mark.parametrize("seconds", [60, 600, 3600])
def test_scouts_stop_on_a_link_that_plain_steps_use_better(seconds):
    window, steps = window_after(seconds, lambda size: 2 if size else 1, bytes_per_s=10_000)
    assert window.off == "ash: its link is short, and plain steps take less of it"
    assert steps > 0.95 * window_after(seconds, lambda size: 1, bytes_per_s=inf, wait_s=0.065)[1]


def test_scouts_return_soon_after_their_link_has_freed_up():
    window, _ = window_after(3, lambda size: 2 if size else 1, bytes_per_s=10_000)
    assert "link is short" in window.off
    free = Conditions(TRIP_S, 1, [3e-6] * 12, 0.0, 1.0, 1000, Link())
    window.observe(Sample(200 * TRIP_S, 200, 200, 0, 0, [0.0] * 12, False), free)
    assert window.off is None


def test_a_slow_network_that_is_not_short_keeps_its_scouts():
    assert window_after(60, thermal, wait_s=0.02)[0].steps > 0.9 * window_after(60, thermal)[0].steps
    assert window_after(60, lambda size: 5 if size else 1, wait_s=0.1)[0].off is None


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
    world.run(4)
    return [log.status().saved_step - step for log, step in zip(logs, before, strict=True)]


def test_a_late_broker_slows_the_run_with_time_to_spare_and_not_the_last(monkeypatch):
    monkeypatch.setattr(scouting, "_WINDOW_BYTES", 64 * 24)
    punctual, late = steps_of_a_long_run_and_two_short(0.05), steps_of_a_long_run_and_two_short(0.09)
    assert punctual[1] > 0.8 * punctual[0]
    assert late[0] > 0.8 * punctual[0] and late[1] < 0.5 * punctual[1]


def test_the_last_run_keeps_its_window_where_cpu_is_short(short_windows, monkeypatch):
    monkeypatch.setattr("convoy.master.scouts.window._THRIFT", 0.0)  # toys are too cheap to shrink
    world = World()
    world.tick_s = 0.09
    last, other, _ = (world.submit(toys.ring(SUPPLIERS, steps)) for steps in (10**7, 10**5, 10**5))
    world.run(10)
    assert window_of(last) > 4 * window_of(other)


def test_the_window_follows_a_link_down_and_up_again(short_windows):
    world = World()
    log = world.submit(toys.ring(SUPPLIERS, 10**7))
    world.run(4)
    free = window_of(log)
    world.hosts["birch"].bytes_per_s = 2000
    world.run(6)
    assert 0 < window_of(log) < 0.7 * free
    world.hosts["birch"].bytes_per_s = inf
    world.run(4)
    assert window_of(log) > 0.9 * free


def test_a_host_that_is_short_of_cpu_is_not_taken_for_a_short_link(short_windows, monkeypatch):
    world = World()
    log = world.submit(toys.ring(SUPPLIERS, 10**7))
    world.run(4)
    free, birch = window_of(log), world.hosts["birch"]
    monkeypatch.setattr(birch.agent.meter, "tick", lambda elapsed_s: None)
    birch.agent.meter.lag_s, birch.bytes_per_s = 0.5, 2000
    world.run(6)
    assert window_of(log) > 0.9 * free


def test_inherited_loops_without_scouts_try_them_at_different_times():
    now, rounds = Conditions(TRIP_S, 1, [3e-6] * 2, 0.0, 1.0, 10**5, Link()), []
    for lot, resumed_steps in (0.1, 0), (0.9, 0), (0.9, 40):
        window = Window(256, 10_000, 1.0, None)
        window.inherit(lot)
        window.resume(resumed_steps)
        rounds.append(0)
        while not window.steps:
            window.observe(Sample(TRIP_S, 1, 1, 1, 0, [0.0] * 2, False), now)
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
