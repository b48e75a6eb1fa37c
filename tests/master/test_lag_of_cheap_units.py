"""A loop that lags by many steps takes several in each round trip, however its units are grouped."""

import pytest
from support import stepping, toys

from convoy.scenario.model.definition import Scenario, Unit, Wire
from convoy.scenario.resolve.resolver import resolve_all

STEPS, ROUND_TRIP_S = 1000, 0.02
UNITS = {
    name: Unit(f"{supplier}/toy", step_s=step_s)
    for name, supplier, step_s in zip("abcde", "stvst", (1.0, 1.0, 10.0, 4.0, 1.0), strict=True)
}
WIRES = (
    Wire("e.x", "a.a"),
    Wire("a.x", "b.a", delay_steps=0),
    Wire("b.x", "c.a"),
    Wire("c.x", "d.a", delay_steps=0),
    Wire("d.x", "e.a", delay_steps=3, sample_steps=2),
)
RING = {name: Unit(f"{supplier}/toy") for name, supplier in zip("abz", "sst", strict=True)}
DELAYED_WITHIN_A_SUPPLIER = Wire("z.x", "a.a"), Wire("a.x", "b.a", delay_steps=12), Wire("b.x", "z.a")


@pytest.mark.parametrize("step_cost_s", [1e-4, 1e-7])
@pytest.mark.parametrize(("units", "wires"), [(UNITS, WIRES), (RING, DELAYED_WITHIN_A_SUPPLIER)])
def test_so_does_one_of_cheap_units(monkeypatch, step_cost_s, units, wires):  # bug 5346
    def resolve(scenario, models):
        return resolve_all([scenario], models, {each.model: step_cost_s for each in models})[0]

    monkeypatch.setattr(stepping, "resolve", resolve)
    world = stepping.World()
    for supplier in "stv":
        world.supplier(supplier, round_trip_s=ROUND_TRIP_S)
    world.submit(Scenario("loop", "loop.toml", 1.0, float(STEPS), units, wires), scouts=False)
    round_trips = world.finish() / ROUND_TRIP_S  # on the simulated clock
    assert STEPS / round_trips > 2.5


def test_units_stay_together_where_a_quick_cycle_sets_the_pace_anyway():
    wires = *DELAYED_WITHIN_A_SUPPLIER, Wire("a.x", "z.b")
    scenario = Scenario("loop", "loop.toml", 1.0, 10.0, RING, wires)
    (plan,) = resolve_all([scenario], [toys.interface(name, True, True) for name in "st"], {})
    assert [[unit.name for unit in group.spec.units] for group in plan.groups] == [["a", "b"], ["z"]]
