"""Owners' seats are never exceeded, and the runs that wait for them go by priority, then submission."""

import time

from support.checker import assert_promises_kept, until

from convoy.fleet.chaos import Options, stage


def test_runs_take_the_last_seats_in_order(tmp_path):
    with stage(tmp_path, Options("exact", runs=1, steps=600, open_runs=14, seats=2)) as faults:
        until(faults.customers.running)
        time.sleep(8.0)
    seen = assert_promises_kept(tmp_path)
    assert seen["models whose seats were all taken"] and seen["pairs of runs that had to start in order"]
