"""The quick way to resolve a sweep's cases gives what the resolver gives."""

import math
from array import array
from itertools import product
from random import Random

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model.definition import Doubt, Origin, Scenario, Series, Unit, Wire, WrittenTimes
from convoy.scenario.model.interface import Interface, Variable
from convoy.scenario.model.rules import Check, Figure, Rules
from convoy.scenario.resolve.cases import Cases
from convoy.scenario.resolve.resolver import resolve

PARAMETERS = (
    Variable("mass", unit="kg", minimum=0.0, start=1.0),
    Variable("gain", start=1.0, alias_group=1),
    Variable("factor", start=1.0, alias_group=1),
    Variable("seed", "Int32", start=0),
    Variable("on", "Boolean", start=False),
    Variable("mode", "Enumeration", start=1, items=(("slow", 1), ("fast", 2))),
    Variable("text", "String", start=""),
    Variable("map", shape=(2,), start=(0.0, 0.0)),
)
MODEL = Interface("ash", "m", "0" * 64, "x", "3.0", (Variable("u", start=0.0),), (Variable("y"),), PARAMETERS)
VALUES = {
    "mass": [1.0, 2, "3 kg", "500 g", 0.0, -0.0, 5.5, 7.0, -1.0],
    "MASS": [1.0, 2.0],
    "gain": [1.0, 1, 2.0, 0.0, -0.0],
    "factor": [1.0, 2.0],
    "seed": [1, 2, 3.0, 4, 5, True],
    "on": [True, False, 1],
    "mode": ["slow", "fast", 2],
    "text": ["a", "b"],
    "map": [[0.0, 1.0], [-0.0, 1.0], [2, 3]],
    "map[1]": [1.0, 2.0],
    "u": [1.0, 2.0],
}


def outcome(resolving, *arguments):
    try:
        return msgpack.encode(resolving(*arguments))
    except Refused as error:
        return str(error)


@pytest.mark.parametrize("seed", range(4))
def test_a_case_gets_the_plan_or_the_refusal_that_it_would_get_alone(seed):
    def unit(keys):
        values = {key: random.choice(VALUES[key][: random.choice([1, 9])]) for key in keys}
        origins = {
            key: Origin.of(
                value, random.random() < 0.5, random.choice([None, str(value)]), random.random() < 0.1
            )
            for key, value in values.items()
            if key == "MASS" or random.random() < 0.3
        }
        return Unit("ash/m", values, origins=origins)

    def in_full(scenario):
        resolved.append(scenario)
        return resolve(scenario, [MODEL]), [MODEL]

    random, resolved, count = Random(seed), [], 0
    cases = Cases(in_full)
    for _ in range(30):
        keys = {name: random.sample(sorted(VALUES), random.randint(0, 3)) for name in "ab"}
        first = Scenario("s", "s.toml", 1.0, 5.0, {}, (Wire("a.y", "b.u"),))
        for count in range(count + 1, count + 30):  # noqa: B020
            name, labels = random.choice([f"case {count}"] * 30 + ["=1"]), random.choice([{}, {"id": "7"}])
            case = replace(first, name=name, labels=labels, units={n: unit(each) for n, each in keys.items()})
            quick = outcome(lambda case: cases.plan(case, (), lambda: case)[0], case)
            assert quick == outcome(resolve, case, [MODEL])
    assert len(resolved) < 0.7 * count


@pytest.mark.parametrize("seed", range(4))
def test_so_does_a_case_whose_table_has_other_numbers(seed):
    def table():
        times = random.choice([[0, 2, 5]] * 6 + [[0, 2, 4], [0, 2.5, 5], [1, 2, 5], [0, 6, 5], [0, 5]])
        values = [random.choice([0.0, -0.0, 1.0, 1.0, 2.0] * 3 + [0.5, math.inf]) for _ in times]
        doubt = random.choice([None] * 9 + [Doubt(2.0, 5.0, "a summary")])
        numbers = (array("d", each).tobytes() for each in (times, values))
        written, held = random.choice([None, WrittenTimes("t.csv")]), random.choice([()] * 9 + [("x",)])
        return Series(("x",), (None,), *numbers, interpolation, held=held, doubt=doubt, written=written)

    def in_full(scenario):
        resolved.append(scenario)
        return resolve(scenario, [model]), [model]

    random, resolved, accepted = Random(seed), [], 0
    model = replace(MODEL, inputs=(*MODEL.inputs, Variable("n", "Int32", start=0)))
    model = replace(model, outputs=(*MODEL.outputs, Variable("gear", "Int32")))
    gear = Rules({"c": Check(signal="t.x", minus="a.gear", max=1.0)})
    slope = replace(gear, figures={"f": Figure(signal="t.x", take="max")})
    wirings = [(Wire("t.x", "a.u"),), (Wire("t.x", "a.u", delay_steps=0),), (Wire("t.x", "a.n"),)]
    shapes = [*product(wirings, [{}, {"u": 1.0}], [Rules()]), ((), {}, gear), ((), {}, slope)]
    for (wires, given, rules), interpolation in product(shapes, ["linear", "hold"]):  # noqa: B007
        cases = Cases(in_full)
        for _ in range(40):
            case = Scenario("s", "s.toml", 1.0, 5.0, {"a": Unit("ash/m", given)}, wires, {"t": table()})
            case = replace(case, rules=rules)
            before = len(resolved)
            quick = outcome(lambda case, cases=cases: cases.plan(case, (), lambda: case)[0], case)
            assert quick == outcome(resolve, case, [model])
            accepted += len(resolved) == before
    assert accepted > 70


@pytest.mark.parametrize("may_end", [False, True])
def test_so_does_a_case_whose_arrays_have_other_sizes(may_end):  # bug 5200
    sizes = tuple(Variable(name, "UInt64", start=2) for name in ("series", "parallel"))
    cells = Variable("T", shape=(2, 2), cells=4, sized_by=("series", "parallel"))
    models = [MODEL, replace(MODEL, name="pack", outputs=(cells,), parameters=(*PARAMETERS, *sizes))]
    cases, plans = Cases(lambda scenario: (resolve(scenario, models), models)), set()
    for series, parallel, mass in product([2, 3, 1], [3, 2], [1.0, 2.0]):
        pack = Unit("ash/pack", {"series": series, "parallel": parallel, "mass": mass}, may_end=may_end)
        case = Scenario("s", "s.toml", 1.0, 5.0, {"a": pack, "b": Unit("ash/m")}, (Wire("a.T[2,1]", "b.u"),))
        quick = outcome(lambda case: cases.plan(case, (), lambda: case)[0], case)
        assert quick == outcome(resolve, case, models)
        plans.add(quick)
    assert len(plans) == 10  # two of them refusals
