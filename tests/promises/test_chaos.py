"""All the promises at once, under random faults."""

import json

from support.fleets import convoy


def test_a_short_chaos_keeps_the_promises(tmp_path):
    options = "--example", "exact", "--steps", 500, "--seconds", 20, "--no-witness", "--open-runs", 3
    options += "--seats", 20
    verdict = json.loads(convoy("fleet", "chaos", "--dir", tmp_path, "--seed", 1, *options, "--json").stdout)
    assert verdict["unchecked"] == []
    assert verdict["seen"]["faults"] and verdict["seen"]["runs finished"]
