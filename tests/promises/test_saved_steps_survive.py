"""Promise 1: a saved step is on a majority of the brokers, and survives any crash."""

import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from support.checker import assert_promises_kept, under_way

from convoy.fleet.chaos import Options, stage


def test_saved_steps_outlive_their_master_a_minority_an_old_disk_and_a_power_cut(tmp_path):
    dice = Random(1)
    with stage(tmp_path, Options("exact", steps=1000, open_runs=3)) as faults:
        first = under_way(faults).master
        faults.outage(dice, 1.0, [first], "kill")
        master = under_way(faults).master
        faults.outage(dice, 5.0, [name for name in faults.brokers if name != master], "cut")
        under_way(faults)
        faults.swap_disk(dice, 0.0, first, "an old")
        under_way(faults)
        faults.power_cut(dice, 0.0)
    assert assert_promises_kept(tmp_path)["statuses without a majority"]


def test_a_broker_that_lagged_and_one_with_an_old_disk_are_no_majority(tmp_path):
    """Only broker-2 holds the newest steps, and it is away while the other two find each other."""
    dice = Random(1)
    with stage(tmp_path, Options("exact", steps=1000, open_runs=3)) as faults, ThreadPoolExecutor() as pool:
        under_way(faults)
        faults.outage(dice, 0.0, ["broker-1"], "kill")  # its disk is copied
        time.sleep(3.0)
        lagging = pool.submit(faults.outage, Random(2), 5.0, ["broker-3"], "kill")
        time.sleep(4.0)
        away = pool.submit(faults.outage, Random(3), 8.0, ["broker-2"], "kill")
        faults.swap_disk(dice, 0.0, "broker-1", "an old")
        lagging.result()
        away.result()
    assert_promises_kept(tmp_path)


def test_saved_steps_survive_a_broker_joining_and_leaving_amid_a_power_cut(tmp_path):
    with stage(tmp_path, Options("exact", steps=1000, open_runs=6)) as faults, ThreadPoolExecutor() as pool:
        under_way(faults)
        guest = pool.submit(faults.guest, Random(1), 2.0)
        time.sleep(6.0)
        faults.power_cut(Random(1), 0.0)
        guest.result()
    assert assert_promises_kept(tmp_path)["brokers added and removed"]


def test_saved_steps_survive_a_founder_being_replaced_and_then_a_power_cut(tmp_path):
    with stage(tmp_path, Options("exact", steps=1000, open_runs=6)) as faults:
        under_way(faults)
        faults.successor(Random(1), 0.0)
        under_way(faults)
        faults.power_cut(Random(1), 0.0)
    assert assert_promises_kept(tmp_path)["founders removed"]
