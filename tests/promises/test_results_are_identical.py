"""Promise 2: faults cost time, never a bit."""

from random import Random

from support.checker import assert_promises_kept, under_way

from convoy.fleet.chaos import Options, stage


def test_vehicles_keep_their_bits_when_hosts_and_their_master_die(tmp_path):
    dice = Random(1)
    with stage(tmp_path, Options("demo", runs=2, steps=600, open_runs=2, cancels=False)) as faults:
        for how in "kill", "pause":  # the paused host wakes beside its successor
            run = under_way(faults, from_step=100, unit="pack")
            faults.outage(dice, 6.0, [run.master, run.units["pack"].host], how)
    assert assert_promises_kept(tmp_path)["recoveries"]
