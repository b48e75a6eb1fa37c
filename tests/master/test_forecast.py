"""The pace that a master expects of the rest of a run."""

import pytest
from support import stepping, toys

from convoy.host.load.host_load import Meter
from convoy.master.forecast import Trend
from convoy.master.scouts import scouting

SUPPLIERS = ["ash", "birch"]
TRIP_S = 0.06


def trend_of(paces, age_s=0.0, step=0):
    """After a second at each of these paces."""
    trend = Trend(age_s, step)
    for pace in paces:
        trend.extend(1.0, step := step + pace)
    return trend


def test_a_slow_start_is_left_out():
    assert trend_of([0] * 6 + [100] * 14).steps_per_s == pytest.approx(100)


def test_a_dip_counts_for_no_more_than_its_length():
    assert trend_of([100] * 95 + [0] * 5).steps_per_s == pytest.approx(88, abs=1)


def test_a_long_run_forgets_an_old_pace_in_two_minutes():
    assert trend_of([100] * 3600 + [10] * 122).steps_per_s == pytest.approx(10)


def test_a_new_master_begins_with_the_mean_pace_and_soon_trusts_its_own():
    assert trend_of([], 1000.0, 10_000).steps_per_s == pytest.approx(10)
    assert trend_of([100] * 80, 1000.0, 10_000).steps_per_s > 80


class World(stepping.World):
    tick_s = 0.05

    def __init__(self):
        super().__init__()
        for name in SUPPLIERS:
            self.supplier(name, hosts=1, round_trip_s=TRIP_S)
        self.run(2)

    def _tick(self):
        self.masters.tick(self.now_s, self.now_s)
        self.after(self.tick_s, self._tick)

    def pace(self, log, seconds):
        before = log.status().saved_step
        self.run(seconds)
        return (log.status().saved_step - before) / seconds


def lockstep_run():
    world = World()
    log = world.submit(toys.ring(SUPPLIERS, 10**6), scouts=False)
    world.run(20)
    return world, log


def test_a_steady_run_is_expected_to_go_on_as_it_has():
    world, log = lockstep_run()
    status = log.status()
    assert status.expected_steps_per_s == pytest.approx(world.pace(log, 20), rel=0.06)
    assert status.uncrowded_steps_per_s is None


def test_a_young_run_is_not_misjudged_between_two_saves():
    world = World()
    log = world.submit(toys.ring(SUPPLIERS, 10**6), scouts=False)
    world.run(2.5)
    paces = []
    for _ in range(10):
        world.run(0.13)
        paces.append(log.status().expected_steps_per_s)
    assert paces == pytest.approx([world.pace(log, 20)] * 10, rel=0.1)


def test_a_long_run_counts_as_starting_for_its_first_seconds():
    world = World()
    long, short = (world.submit(toys.ring(SUPPLIERS, steps), scouts=False) for steps in (10**6, 200))
    world.run(5)
    assert (long.status().is_starting, short.status().is_starting) == (True, False)
    world.run(7)
    assert not long.status().is_starting


def test_a_stall_does_not_lower_the_expected_pace():
    world, log = lockstep_run()
    before = log.status().expected_steps_per_s
    world.hosts["birch-1"].cut = True
    world.hosts["birch-1"].hang_up()
    world.run(60)
    assert (log.status().state, log.status().expected_steps_per_s) == ("stalled", None)
    world.hosts["birch-1"].cut = False
    world.run(30)
    assert log.status().expected_steps_per_s > 0.8 * before


def test_a_change_of_master_keeps_the_expected_pace():
    world, log = lockstep_run()
    before = log.status().expected_steps_per_s
    world.fail_over()
    world.run(2)
    assert log.status().expected_steps_per_s == pytest.approx(before, rel=0.15)


def test_a_run_that_waits_for_cpu_says_what_it_could_make_without():
    world, log = lockstep_run()
    world.tick_s = 0.09
    world.run(10)
    assert log.status().uncrowded_steps_per_s == pytest.approx(1 / TRIP_S, rel=0.05)


def test_a_scouted_run_is_expected_to_go_on_at_the_pace_that_it_has_reached(monkeypatch):
    monkeypatch.setattr(scouting, "_WINDOW_BYTES", 16 * 48)  # toys are slow
    world = World()
    log = world.submit(toys.ring(SUPPLIERS, 10**7))
    world.run(10)
    assert log.status().expected_steps_per_s == pytest.approx(world.pace(log, 10), rel=0.15)


@pytest.mark.parametrize("runs", [1, 2])
def test_lagging_hosts_are_a_crowd_only_if_they_hold_another_run(monkeypatch, runs):
    monkeypatch.setattr(Meter, "tick", lambda meter, _: setattr(meter, "lag_s", 0.03))
    world = World()
    logs = [world.submit(toys.ring(SUPPLIERS, 10**6), scouts=False) for _ in range(runs)]
    world.run(5)
    assert (logs[0].status().uncrowded_steps_per_s is not None) == (runs > 1)


def test_a_scouted_loop_in_a_crowd_could_make_its_own_steps_a_round_in_each_round_trip(monkeypatch):
    monkeypatch.setattr(scouting, "_WINDOW_BYTES", 16 * 48)
    world = World()
    log = world.submit(toys.ring(SUPPLIERS, 10**7))
    world.run(5)
    alone = world.pace(log, 10)
    world.tick_s = 0.09
    world.run(10)
    assert log.status().uncrowded_steps_per_s == pytest.approx(alone, rel=0.2)
