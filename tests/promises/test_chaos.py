"""All the promises at once, under random faults."""

import json

from support.checker import assert_promises_kept
from support.fleets import convoy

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
