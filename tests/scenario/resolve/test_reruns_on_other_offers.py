"""What a stored plan gives once its suppliers offer something else."""

import pytest
from msgspec.structs import replace
from support.scenario import interface

from convoy.client.results.inputs import Inputs
from convoy.errors import Refused
from convoy.scenario.model.definition import Scenario, Unit, Wire
from convoy.scenario.model.interface import Variable
from convoy.scenario.resolve.resolver import resolve, resolve_all
from convoy.scenario.resolve.unresolve import pinned

V, T = Variable("v", unit="km/h"), Variable("T")
MODEL = interface("ash/m", inputs=(Variable("u"),), outputs=(V, T))
CAR = Scenario("car", "car.toml", 1.0, 5.0, {"a": Unit("ash/m"), "b": Unit("ash/m")}, (Wire("a.v", "b.u"),))


@pytest.mark.parametrize("keep", [None, ("a.*",)])
def test_a_rerun_has_its_originals_columns_or_is_refused(keep):  # bug 5218
    plan = resolve(replace(CAR, keep=keep), [MODEL])
    assert resolve(pinned(plan), [replace(MODEL, outputs=(V, Variable("new"), T))]).columns == plan.columns
    with pytest.raises(Refused, match=r"a\.T.*no longer publishes.*--current-models"):
        resolve(pinned(plan), [replace(MODEL, outputs=(V,))])
    assert resolve(pinned(plan, current_models=True), [replace(MODEL, outputs=(V,))])


@pytest.mark.parametrize("of_scenario", ["own", "convoy"])
@pytest.mark.parametrize("of_unit", [None, "own", "convoy"])
def test_on_current_models_it_gets_the_solver_that_its_file_would(of_scenario, of_unit):  # bug 5218
    def solver(scenario, model):
        try:
            return resolve(scenario, [model]).groups[0].spec.units[0].solver
        except Refused:
            return None

    car = Scenario("car", "car.toml", 1.0, 5.0, {"a": Unit("ash/m", solver=of_unit)}, solver=of_scenario)
    kinds = [replace(MODEL, model_exchange=a, own_solver=b) for a, b in ((1, 0), (1, 1), (0, 1))]
    for first in (each for each in kinds if solver(car, each) is not None):
        repeated = resolve(pinned(resolve(car, [first])), [first])
        for today in kinds:
            assert solver(pinned(repeated, current_models=True), today) == solver(car, today)


def test_it_feeds_an_input_without_a_unit_in_the_originals():  # bug 5216
    plan = resolve(pinned(resolve(CAR, [MODEL])), [MODEL])
    today = [replace(MODEL, outputs=(replace(V, unit="m/s"), T))]
    with pytest.raises(Refused, match=r'gets "m/s" here but "km/h" in the original'):
        resolve(pinned(plan, current_models=True), today)
    assert resolve(replace(CAR, connections=(Wire("a.v", "b.u", factor=3.6),)), today)


def test_an_earlier_releases_inputs_are_right_or_refused():  # bug 5218
    cells = Variable("u", shape=(2,), cells=2, sized_by=("n",))
    size = Variable("n", "UInt64", start=2)
    model = interface("ash/m", inputs=(cells,), outputs=(replace(cells, name="v"),), parameters=(size,))
    plan = resolve(replace(CAR, units=dict.fromkeys("ab", Unit("ash/m", {"n": 4}))), [model])
    earlier = replace(plan, stated=replace(plan.stated, inlets=()))
    fixed = replace(model, inputs=(replace(cells, sized_by=()),), parameters=())
    assert Inputs(plan, lambda *_: fixed).cells == Inputs(earlier, lambda *_: model).cells == 4
    for today, name in (fixed, "n"), (replace(model, inputs=()), "u"):
        with pytest.raises(Refused, match=f"no longer publishes {name};"):
            Inputs(earlier, lambda *_: today)  # noqa: B023


@pytest.mark.parametrize(("gives", "takes"), [("m/s", "m/s"), ("km/h", "mph"), ("m/s", "km/h"), ("N", "N")])
def test_one_factor_serves_one_pair_of_units(gives, takes):  # bug 5216
    def model(name, gives, takes):
        return interface(name, inputs=(Variable("u", unit=takes),), outputs=(Variable("v", unit=gives),))

    first, car = model("ash/m", "km/h", "m/s"), replace(CAR, connections=(Wire("a.v", "b.u", factor=0.25),))
    other = replace(car, units=dict.fromkeys("ab", Unit("ash/other")))
    rerun = pinned(resolve(car, [first]), current_models=True)
    for batch, offered in (
        ([car, other], [first, model("ash/other", gives, takes)]),
        ([rerun], [model("ash/m", gives, takes)]),
    ):
        with pytest.raises(Refused, match=r"b\.u has the same factor"):
            resolve_all(batch, offered)


@pytest.mark.parametrize("pairs", [("kW W", "MW kW"), ("kW kg", "W g"), ("A A", "N N")])
def test_both_ends_of_a_factor_may_change_together(pairs):  # bug 5235
    models = [
        interface(f"ash/m{n}", inputs=(Variable("u", unit=takes),), outputs=(Variable("v", unit=gives),))
        for n, (gives, takes) in enumerate(map(str.split, pairs))
    ]
    car = replace(CAR, connections=(Wire("a.v", "b.u", factor=0.25),))
    assert resolve_all([replace(car, units=dict.fromkeys("ab", Unit(f"ash/m{n}"))) for n in (0, 1)], models)


def test_nobody_knows_todays_build_of_a_customers_own_file():  # bug 5226
    own = replace(MODEL, supplier="ann@oem")
    plan = resolve(replace(CAR, units=dict.fromkeys("ab", Unit("ann@oem/m"))), [own])
    assert resolve(pinned(plan), [own])
    with pytest.raises(Refused, match="submit its scenario again"):
        pinned(plan, current_models=True)
