"""A long chain streams in large blocks, since small ones would crowd them out. Bug 5341."""

from itertools import pairwise

import pytest
from support import stepping

from convoy.master.run import Run
from convoy.scenario.model.definition import Scenario, Unit, Wire

UNITS, STEPS, ROUND_TRIP_S = 100, 300, 0.02


def run_chain(is_behind_a_loop):
    """Gives the world, and the seconds that it took on the simulated clock."""
    world = stepping.World()
    for supplier in "st":
        world.supplier(supplier, round_trip_s=ROUND_TRIP_S, cores=UNITS)
    units = {f"u{number}": Unit(f"{'st'[number % 2]}/toy") for number in range(UNITS)}
    wires = [Wire(f"{a}.x", f"{b}.a") for a, b in pairwise(units)] + [Wire("u1.x", "u0.a")] * is_behind_a_loop
    log = world.submit(Scenario("chain", "chain.toml", 1.0, float(STEPS), units, tuple(wires)), scouts=False)
    seconds = world.finish()
    assert log.status().state == "finished"
    return world, seconds


@pytest.mark.parametrize(("is_behind_a_loop", "most_blocks"), [(False, 15), (True, 70)])
def test_each_unit_gets_few_blocks_and_none_late(is_behind_a_loop, most_blocks):
    world, seconds = run_chain(is_behind_a_loop)
    assert world.traffic["Inputs"] < most_blocks * UNITS
    assert seconds < 1.5 * ROUND_TRIP_S * (UNITS + STEPS * is_behind_a_loop)


def test_the_master_does_not_look_at_every_group_for_each_ones_rows(monkeypatch):
    calls, write = [], Run._write
    monkeypatch.setattr(Run, "_write", lambda *given, **named: calls.append(write(*given, **named)))
    run_chain(is_behind_a_loop=False)
    assert len(calls) < UNITS / 2
