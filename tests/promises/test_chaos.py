"""All the promises at once, under random faults."""

import json
from random import Random

from promises.test_models_stay_home import has_restorable_snapshot
from support.checker import assert_promises_kept, until
from support.fleets import convoy

from convoy.client.api import Client
from convoy.fleet.chaos import Options, stage


def test_a_short_chaos_keeps_the_promises(tmp_path):
    options = "--example", "exact", "--steps", 500, "--seconds", 20, "--no-witness", "--open-runs", 3
    options += "--seats", 20
    verdict = json.loads(convoy("fleet", "chaos", "--dir", tmp_path, "--seed", 1, *options, "--json").stdout)
    assert verdict["unchecked"] == []
    assert verdict["seen"]["faults"] and verdict["seen"]["runs finished"]


def test_customers_whose_runs_are_all_cancelled_or_deleted_raise_no_false_alarm(tmp_path):
    with stage(tmp_path, Options("exact", runs=1, steps=50, open_runs=0)):  # so none is left in the end
        pass
    assert_promises_kept(tmp_path)


def test_a_run_finishes_after_its_second_copy_has_stood_in(tmp_path):  # bug 3252
    def stands_in_after_a_kill():
        """Not if the run was all but over."""
        running = faults.customers.running
        run = until(lambda: [each for each in running() if has_restorable_snapshot(tmp_path, each)])[0]
        faults.outage(Random(1), 0.0, [run.units["motor"].host], "kill")
        with Client(faults.fleet.profile) as client:
            return any(each.stood_in for each in client.wait(run.id)[0].recoveries)

    options = Options("demo", runs=1, steps=1500, open_runs=1, cancels=False, scoutless=0, images=False)
    with stage(tmp_path, options) as faults:
        until(stands_in_after_a_kill, 400)
    assert assert_promises_kept(tmp_path)["runs finished after a second copy stood in"]
