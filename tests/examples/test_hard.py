"""These tests hold `hard` and `costly` to their descriptions, so that neither can be softened."""

import tomllib
from collections import Counter
from itertools import pairwise

import pytest

from convoy.examples.catalogue import RECIPES
from convoy.examples.write import make

CYCLES = (
    ("driver", "vcu", "current_control", "motor", "gearbox"),
    ("motor", "inverter", "dc_link", "pack", "vcu", "current_control", "motor"),
    ("friction", "body", "driver"),
)


@pytest.fixture(scope="module", params=[1, 2, 3])
def hard(request):
    return make("hard", seed=request.param)


def test_it_has_the_nights_size_and_fleet(hard):
    sizes = [len(scenario.units) for scenario in hard.scenarios]
    assert (len(sizes), hard.steps, min(sizes), max(sizes)) == (400, 180_000, 14, 25)
    assert tomllib.loads(hard.fleet_text()) == tomllib.loads(make("night").fleet_text())


def test_every_vehicle_has_crossing_cycles_through_five_companies_with_no_delay(hard):
    for scenario in hard.scenarios:
        hops = {(c.source.partition(".")[0], c.target.partition(".")[0]) for c in scenario.connections}
        control = (*CYCLES[0], *(["shaft"] if "shaft" in scenario.units else []), "body", "driver")
        for cycle in (control, *CYCLES[1:]):
            assert hops >= set(pairwise(cycle))
            assert all(scenario.units[a].supplier != scenario.units[b].supplier for a, b in pairwise(cycle))
        for cycle in control, CYCLES[1]:
            assert len({scenario.units[unit].supplier for unit in cycle}) >= 5
        assert not any(c.delay_steps for c in scenario.connections)


def test_its_mix(hard):
    runs = Counter()
    for scenario in hard.scenarios:
        runs.update({unit.model for unit in scenario.units.values()})
        runs["sag"] += "sag_cut" in scenario.units["vcu"].parameters
        runs["bus"] += any(c.sample_steps for c in scenario.connections)
    assert runs["commute"] >= 320 and runs["road"] == 50
    assert all(70 <= runs[trait] <= 120 for trait in ("sag", "bus", "shaft", "shifter", "pedal_sensor"))
    for model in "shifter", "pedal_sensor", "power_limit":
        assert [v.integer for v in RECIPES[model].variables if v.kind == "OUTPUT"] == [True]


def test_costly_is_the_first_hard_vehicles_with_slower_packs_on_20_cores():
    costly, hard = make("costly"), make("hard", runs=60)
    packs = [scenario.units["pack"] for scenario in costly.scenarios]
    substeps = [pack.parameters["substeps"] for pack in packs]
    assert (min(substeps), max(substeps), sum(substeps) // 60) == (55, 1170, 230)
    assert Counter(pack.model for pack in packs) == {"cells": 44, "cells_heavy": 16}
    for pack in packs:
        pack.model = "cells"
        del pack.parameters["substeps"]
    assert costly.scenarios == hard.scenarios
    assert costly.suppliers["voltcell"].hosts * costly.suppliers["voltcell"].cores == 20
