"""These tests hold the night to its description, so that it cannot be softened to meet a target."""

import tomllib
from collections import Counter
from statistics import mean

import pytest

from convoy.examples.catalogue import RECIPES
from convoy.examples.write import make
from convoy.scenario.resolve.layout.graph import stages


def unit_of(end):
    return end.partition(".")[0]


def loops(scenario, counts=lambda connection: True):
    """The sets of units that the counted connections close into loops."""
    names = list(scenario.units)
    producers = [set() for _ in names]
    for c in filter(counts, scenario.connections):
        producers[names.index(unit_of(c.target))].add(names.index(unit_of(c.source)))
    return [{names[i] for i in stage} for stage in stages([sorted(p) for p in producers]) if len(stage) > 1]


def suppliers(scenario, units):
    return {scenario.units[name].supplier for name in units}


def fleet(example):
    return tomllib.loads(example.fleet_text())


@pytest.fixture(scope="module", params=[1, 2, 3])
def night(request):
    return make("night", seed=request.param)


def test_its_size(night):
    sizes = [len(scenario.units) for scenario in night.scenarios]
    assert (len(sizes), night.steps, min(sizes), max(sizes)) == (400, 180_000, 8, 25)
    assert mean(sizes) == pytest.approx(16, abs=0.75)
    models = Counter(unit.model for scenario in night.scenarios for unit in scenario.units.values())
    outputs = sum(
        n * sum(v.kind == "OUTPUT" for v in RECIPES[model].variables) for model, n in models.items()
    )
    assert outputs * 8 * 180_001 == pytest.approx(16e9, rel=0.05)


def test_its_fleet(night):
    assert fleet(night)["brokers"] == {"count": 12}
    sites = fleet(night)["suppliers"]
    hosts, delays = ([site[key] for site in sites.values()] for key in ("hosts", "round_trip_ms"))
    assert (len(sites), min(hosts), max(hosts), sum(hosts)) == (14, 5, 40, 195)
    assert (min(delays), max(delays)) == (20, 80)
    assert sum(site["hosts"] * site["cores"] for site in sites.values()) == 210
    assert all(site["scouts"] and site["exact_state"] for site in sites.values())
    assert sites["voltcell"]["hosts"] == 5
    assert all("voltcell" in suppliers(scenario, scenario.units) for scenario in night.scenarios)


def test_its_loops(night):
    kinds = Counter()
    for scenario in night.scenarios:
        assert not any(c.delay_steps or c.sample_steps for c in scenario.connections)
        kind = scenario.comment.partition(":")[0]
        kinds[kind] += 1
        main = max(loops(scenario), key=len)
        assert main >= {"motor", "inverter", "pack", "bms", "jacket", "radiator"}
        assert len(suppliers(scenario, main)) >= 6
        assert (main >= {"driver", "body"}) == (kind == "driver")
        wires = {(c.source, c.target) for c in scenario.connections}
        electrical = {("pack.voltage", "inverter.dc_voltage"), ("inverter.current", "pack.current")}
        assert (wires >= electrical) == (kind == "driver")
        assert not set().union(*loops(scenario)) & {"ageing", "acoustics"}
    assert kinds == {"driver": 200, "thermal": 200}


def test_its_awkward_models(night):
    runs = Counter(model for s in night.scenarios for model in {unit.model for unit in s.units.values()})
    assert (runs["cells_fine"], runs["ageing"], runs["acoustics"], runs["bms"]) == (40, 40, 20, 400)
    assert runs["chiller"] > 300
    assert {RECIPES[model].fmi_version for model in runs} == {2, 3}


def test_fewer_runs_are_the_first_of_the_night_on_a_smaller_fleet():
    small = make("night", runs=4, seed=7)
    assert small.scenarios == make("night", seed=7).scenarios[:4]
    assert fleet(small)["brokers"] == {"count": 3}
    assert {site["hosts"] for site in fleet(small)["suppliers"].values()} == {2}


def test_heavy_is_the_nights_first_vehicles_with_another_pack():
    heavy, night = make("heavy"), make("night", runs=24)
    for scenario in night.scenarios:
        scenario.units["pack"].model = "cells_heavy"
    assert heavy.scenarios == night.scenarios
    assert len({s.units["pack"].parameters["serial_number"] for s in heavy.scenarios}) == 24
    voltcell = fleet(heavy)["suppliers"]["voltcell"]
    assert (voltcell["hosts"], voltcell["link_mbit_s"]) == (6, 200)


@pytest.mark.parametrize("name", ["driver", "thermal", "ring", "chain"])
def test_the_single_run_benchmarks_have_16_units_at_60_ms(name):
    example = make(name, runs=20)
    assert {len(scenario.units) for scenario in example.scenarios} == {16}
    assert {site["round_trip_ms"] for site in fleet(example)["suppliers"].values()} == {60}
    assert bool(loops(example.scenarios[0])) == (name != "chain")


def test_every_loop_of_delayed_that_crosses_suppliers_has_a_declared_delay():
    for scenario in make("delayed", runs=20).scenarios:
        assert len(suppliers(scenario, max(loops(scenario), key=len))) >= 6
        assert any(c.sample_steps for c in scenario.connections)
        for loop in loops(scenario, lambda connection: not connection.delay_steps):
            assert len(suppliers(scenario, loop)) == 1
