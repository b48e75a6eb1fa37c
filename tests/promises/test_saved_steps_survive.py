"""Promise 1: a saved step is on a majority of the brokers, and survives any crash."""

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
