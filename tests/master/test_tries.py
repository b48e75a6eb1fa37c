"""In a batch, scouts must pay for their CPU, and one loop finds that out for all."""

import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import Host, Worker, World

from convoy.master.scouts import scouting
from convoy.master.scouts.tries import UNPAID, WAITS, Tries, Try, Unproven
from convoy.wire.messages.stepping import Scouted

SUPPLIERS, TRIP_S = ["ash", "birch"], 0.06
HELPED, BARELY_HELPED = 2000, 1


@pytest.fixture(autouse=True)
def short_windows(monkeypatch):
    """Toys are slow."""
    monkeypatch.setattr(scouting, "_WINDOW_BYTES", 128 * 24)


def batch(runs, steps, memory, are_exports=False):
    world = World()
    for name in SUPPLIERS:
        world.supplier(name, hosts=1, round_trip_s=TRIP_S)
    world.run(2)
    interfaces = [replace(host.interface, model_exchange=are_exports) for host in world.hosts.values()]
    scenario = toys.ring(SUPPLIERS, steps, memory=memory, delay_steps=1)
    return world, [world.submit(scenario, interfaces, batch_runs=runs) for _ in range(runs)]


def reasons(logs):
    return [log.status().loops[0].scouts_off for log in logs]


def passes_until_spent(gains, round_cpu_s):
    """None if it never is. A plain round takes 1 ms of CPU."""
    one = Try(0.0)
    for passes, gain in enumerate(gains):
        one.note_round(gain, 1.0, round_cpu_s, 1e-3)
        if one.is_spent:
            assert not one.has_paid or passes > 200
            return passes
    return None


def test_the_more_cpu_scouts_take_the_more_they_must_gain():
    assert passes_until_spent([2] * 5000, 3e-3) is None
    assert passes_until_spent([2] * 5000, 40e-3) < 200
    assert passes_until_spent([8] * 5000, 40e-3) is None


def test_a_vehicle_that_stands_at_first_earns_its_scouts_little():
    assert passes_until_spent([30] * 15 + [1] * 5000, 40e-3) < 150


def test_scouts_that_have_paid_outlast_a_slow_start_and_a_stretch_of_ice():
    assert passes_until_spent([1] * 50 + [30] * 1000 + [2] * 400 + [30] * 100, 40e-3) is None


def test_failed_tries_grow_rare_and_end_once_they_have_lost_a_small_share():
    tries, times_s = Tries(True, Unproven()), []
    tries.add_loop(plain_cpu_s=1000)
    for now_s in range(100_000):
        if one := tries.begin(now_s):
            assert not tries.begin(now_s)
            while not one.is_spent:
                one.note_round(1, 1, 0.05, 1e-3)
            tries.end(one, now_s)
            times_s.append(now_s)
    assert times_s == [0, 8, 24, 56, 120, 248, 504, 1016]


def test_a_loop_that_is_gone_does_not_keep_its_turn():
    tries = Tries(True, Unproven())
    assert tries.begin(0.0) and not tries.begin(1.0) and tries.begin(4.0)


def test_of_exports_that_scouts_cannot_help_only_one_run_tries_them():
    world, logs = batch(4, 600, BARELY_HELPED, are_exports=True)
    assert world.finish() < 1.03 * 600 * TRIP_S
    assert reasons(logs).count(WAITS) == 3 and all(reasons(logs))
    assert all(log.rows() == logs[0].rows() for log in logs)


def test_once_scouts_have_paid_for_one_export_all_get_them():
    world, logs = batch(4, 5000, HELPED, are_exports=True)
    world.run(2)
    assert reasons(logs).count(WAITS) == 3
    world.run(4)
    assert reasons(logs) == [None] * 4


def test_other_loops_all_try_at_once_but_not_again():
    world, logs = batch(4, 1500, BARELY_HELPED)
    world.run(2)
    assert reasons(logs) == [None] * 4
    world.until(lambda: all(reasons(logs)))
    world.run(1)
    world.traffic.clear()
    world.finish()
    assert not world.traffic["Guess"]


def test_a_loop_whose_rounds_are_slow_keeps_its_turn_but_not_for_ever():  # bug 5542
    tries = Tries(True, Unproven())
    one = tries.begin(0.0)
    for now_s in range(1, 60):
        tries.note_tick(one, now_s)
        assert not tries.begin(now_s)
    tries.note_tick(one, 60.0)
    assert tries.begin(60.0)


def test_few_of_a_brokers_batches_have_a_turn_at_once():  # bug 5542
    turns = Unproven()
    batches = [Tries(True, turns) for _ in range(10)]
    first, second, *others = (tries.begin(0.0) for tries in batches)
    assert first and second and not any(others)
    batches[0].end(first, 1.0)
    assert batches[2].begin(1.0) and not batches[3].begin(1.0)


def test_each_success_of_an_export_lets_only_a_few_more_try():  # bug 5542
    tries = Tries(True, Unproven())
    tries.begin(0.0).has_paid = True
    tries.note_success()
    assert sum(bool(tries.begin(1.0)) for _ in range(100)) == 4


def test_exports_on_slow_hosts_still_try_one_at_a_time(monkeypatch):  # bug 5542
    def send(host, broker, message, send=Host.send):
        host.world.after(5.0 * (type(message) is Scouted), send, host, broker, message)

    monkeypatch.setattr(Host, "send", send)
    world, logs = batch(6, 10_000, BARELY_HELPED, are_exports=True)
    world.run(20)
    assert reasons(logs).count(WAITS) == 5


def test_on_an_overloaded_broker_exports_try_one_at_a_time_even_after_a_success():  # bug 5542
    turns = Unproven()
    batches = [Tries(True, turns) for _ in range(3)]
    batches[0].note_success()
    assert sum(bool(tries.begin(1.0, is_overloaded=True)) for tries in batches * 10) == 1


@pytest.mark.parametrize("memory", [BARELY_HELPED, HELPED])
def test_scouts_must_beat_lockstep_which_does_not_wait_for_a_slow_host_at_each_step(memory):  # bug 5627
    world, names = World(), ["ash", "birch", "cedar", "elm", "fir"]
    for name in names:
        world.supplier(name, hosts=1, round_trip_s=0.004)
    world.hosts["ash-1"].worker_type = type("SlowWorker", (Worker,), {"delay_s": 0.04})
    world.run(2)
    interfaces = [replace(host.interface, model_exchange=True) for host in world.hosts.values()]
    scenario = toys.ring(names, 100_000, memory=memory, delay_steps=1)
    logs = [world.submit(scenario, interfaces, batch_runs=2) for _ in range(2)]
    world.run(1)
    world.until(lambda: WAITS not in reasons(logs) or None not in reasons(logs), 30)
    assert set(reasons(logs)) == ({None} if memory == HELPED else {WAITS, UNPAID})
