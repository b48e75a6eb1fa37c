"""Which earlier runs may serve a loop as guesses, and how much of them it holds."""

import numpy as np
import pytest
from msgspec.structs import replace
from support import toys

from convoy.master.exact.run import ExactRun
from convoy.master.scouts import precedent
from convoy.scenario.model.definition import Unit, Wire
from convoy.scenario.resolve.resolver import resolve

SUPPLIERS = ["ash", "birch", "cedar", "rival"]
RING = toys.ring(SUPPLIERS[:3], 100_000)
RIVAL = {"r": Unit("rival/toy", {})}
THERE = Wire("u2.x", "u0.a"), Wire("u0.switch", "u1.level")


def plan_of(*wires, units=None):
    """The ring, with a float among its inputs. These wires replace those to their inputs."""
    connections = {wire.target: wire for wire in (*RING.connections, *THERE, *wires)}
    scenario = replace(RING, units=(units or {}) | RING.units, connections=tuple(connections.values()))
    return resolve(scenario, [toys.for_mixing(toys.interface(name)) for name in SUPPLIERS])


def begun(earlier, plan):
    exact = ExactRun(plan, None, -1, -1)
    loop = precedent.Precedent(max(exact.stages, key=lambda stage: len(stage.groups)), plan, exact.sheet)
    loop.begin(earlier)
    return loop


@pytest.mark.parametrize(
    "wire",
    [
        Wire("u0.switch", "u1.level", resolution=1000.0),
        Wire("u0.switch", "u1.level", sample_steps=1000),
        Wire("u0.switch", "u1.level", delay_steps=99_000),
    ],
)
def test_a_scout_gets_no_more_of_an_earlier_signal_than_its_supplier_did(wire):
    assert begun(plan_of(wire), plan_of(wire)).wants_rows
    assert begun(plan_of(wire), plan_of()).is_over


def test_a_scout_is_not_expected_to_give_what_a_rival_gave_in_its_place():
    """Beside an echo, it is told what is expected of its own signals."""
    assert begun(plan_of(Wire("r.x", "u0.a"), units=RIVAL), plan_of()).is_over


def test_a_new_reader_outside_the_loop_leaves_it_its_earlier_rows():
    assert begun(plan_of(), plan_of(Wire("u0.x", "r.a"), units=RIVAL)).wants_rows


def test_a_wide_loop_reads_only_a_few_windows_ahead(monkeypatch):
    monkeypatch.setattr(precedent, "_FIRST_BYTES", 1000, raising=False)
    loop = begun(plan := plan_of(), plan)
    while loop.wants_rows:
        loop.add(loop.end_step + 1, np.zeros((10, plan.row_cells), np.uint64))
    assert 10 < loop.end_step < 50


@pytest.mark.parametrize(
    ("keys", "last_read"), [({}, 99), ({"delay_steps": 30}, 70), ({"sample_steps": 50}, 50)]
)
def test_no_guess_is_a_row_that_the_earlier_runs_units_never_read(keys, last_read):  # bug 2423
    loop = begun(plan := plan_of(Wire("u0.switch", "u1.level", **keys)), plan)
    loop.add(0, np.arange(101, dtype=np.uint64)[:, None].repeat(plan.row_cells, 1))
    assert np.frombuffer(loop.after(0, 1000), np.uint64).max() == last_read
