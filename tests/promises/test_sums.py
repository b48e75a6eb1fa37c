"""`from = [a, b]`. test_meaning_of_coupling.py compares random sums with the checker's loop."""

import pytest
from msgspec.structs import replace
from support import exchange, tiny
from support.scenario import MODELS, plans, refusal, vehicle

from convoy.client.api import Client, load_scenarios
from convoy.client.results.selection import Selection
from convoy.errors import Refused
from convoy.host.owner import policy
from convoy.host.owner.config import Rules
from convoy.reference.results import reference_results
from convoy.scenario.model.within import Within
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.resolve.unresolve import pinned
from convoy.scenario.semantics.initialisation import most_rounds
from convoy.wire.messages.access_policy import Terms

SOCS = '["pack.cell[1].soc", "pack.cell[2].soc"]'


def summed(sources=SOCS, target="inverter.demand", rest=""):
    return f'[[connections]]\nfrom = {sources}\nto = "{target}"\n{rest}\n'


def given(tmp_path, terms, rest="", more=""):
    """What an input gets from outputs that have these values."""
    lab = tiny.Lab(tmp_path)
    outputs = [tiny.var(f"y{n}", 11 + n, "output") for n in range(len(terms))]
    lab.model("source", outputs, new=", ".join(f"V[{11 + n}] = {term!r}" for n, term in enumerate(terms)))
    lab.model("echo", [tiny.U, tiny.Y], step="V[2] = V[1]")
    wire = summed([f"a.y{n}" for n in range(len(terms))], "b.u", rest)
    return lab.run({"a": "source", "b": "echo"}, more=wire + more)["b.y"][-1]


@pytest.mark.parametrize(
    ("terms", "rest", "more", "expected"),
    [
        ([1e16, 1.0, -1e16], "", "", 0.0),
        ([1e16, -1e16, 1.0], "", "", 1.0),
        ([-0.0, -0.0], "", "", -0.0),
        ([0.4, 0.4], "resolution = 1", "", 1.0),
        ([0.4, 0.4], "", '[resolutions]\n"b.*" = 1', 1.0),
        ([3.0, 5.0], "factor = 2\noffset = 1", "", 18.0),
        ([3.0, 5.0], "factor = [1, -1]", "", -2.0),
        ([0.4, 0.4], "resolution = 1", '[[events]]\ninput = "b.u"\nat = 0\nadd = 0.25', 1.25),
    ],
)
def test_terms_are_converted_then_added_from_the_left_then_rounded(tmp_path, terms, rest, more, expected):
    assert given(tmp_path, terms, rest, more).hex() == expected.hex()


def test_each_term_has_its_own_conversion_also_in_a_rerun(tmp_path):
    text = vehicle(
        summed('["constants.air", "pack.T"]', "inverter.coolant", "convert = true")
        + '[constants]\nair = "20 degC"\n[tuning]\n"inverter.coolant" = { period = 0.2 }'
    )
    (plan,) = plans(tmp_path, text)
    assert [(each.conversion, each.sample_steps) for each in plan.connections] == [
        (None, 2),
        ((1, -273.15), 2),
    ]
    assert resolve(pinned(plan), MODELS).groups == plan.groups


def test_a_sum_counts_as_one_connection(tmp_path):
    (plan,) = plans(tmp_path, vehicle(summed(str(["pack.cell[1].soc"] * 9))))
    assert most_rounds(plan) == 2
    assert "connection 2: pack has no output" in refusal(tmp_path, vehicle(summed() + summed('"pack.x"')))
    assert plans(tmp_path, vehicle(summed('["pack.T"]'))) == plans(tmp_path, vehicle(summed('"pack.T"')))


@pytest.mark.parametrize(
    ("text", "said"),
    [
        (summed("[]"), 'from: must be "UNIT.VARIABLE" or a list of those'),
        (summed('["pack.T", 3]'), 'from: must be "UNIT.VARIABLE" or a list of those'),
        (summed('["pack.T", "pack"]'), 'from: must be "UNIT.VARIABLE"'),
        (summed(rest="factor = [1, 2, 3]"), "factor: must be a number, or a list of 2"),
        (summed(rest="offset = [1, true]"), "offset: must be a number, or a list of 2"),
        (summed(rest="term = 2"), 'unknown key "term"'),
        (
            summed('["pack.count", "pack.count"]', "inverter.count"),
            "only a floating-point input can take a sum",
        ),
        (summed('["pack.voltage", "pack.T"]', "inverter.dc_voltage"), "measure different quantities"),
        (summed('["pack.T", "pack.strings"]'), "need the same type and shape"),
        (summed('["pack.T", "inverter.current"]', rest="delay = 0"), "has only delays of 0"),
        (summed() + summed(), "connection 1 already feeds it"),
    ],
)
def test_refusals(tmp_path, text, said):
    assert said in refusal(tmp_path, vehicle(text))


def test_brokers_and_hosts_refuse_terms_that_make_no_sum(tmp_path):
    (plan,) = plans(tmp_path, vehicle(summed()))
    first, second = (scenario := pinned(plan)).connections
    for wires in (second,), (first, replace(second, delay_steps=2)), (first, replace(second, term=3)):
        with pytest.raises(Refused, match="terms must follow each other"):
            resolve(replace(scenario, connections=wires), MODELS)
    spec = plan.groups[-1].spec
    (unit,), rules = spec.units, {"inverter": Rules((Terms(),))}
    for feeds in unit.feeds[1:], (unit.feeds[0], replace(unit.feeds[1], variable="trim")):
        with pytest.raises(Refused, match="a sum is malformed"):
            policy.check(replace(spec, units=(replace(unit, feeds=feeds),)), MODELS[-1:], rules)


def test_a_sum_keeps_its_start_value_until_all_its_terms_have_values(tmp_path):
    lab = tiny.Lab(tmp_path)
    lab.model("source", [tiny.Y], new="V[2] = 3")
    late = [tiny.var("u", 1, "input", start=0), tiny.var("y", 2, "output", start=None)]
    lab.model("late", late, get="V[2] = V[1] / V[1]")
    lab.model(
        "first",
        [tiny.var("u", 1, "input", start=7), tiny.Y],
        get="V[2] = V[1]",
        set="if (V[1] == 3) return ERROR",
    )
    wires = summed('"a.y"', "late.u") + summed('["a.y", "late.y"]', "first.u")
    assert lab.run({"a": "source", "late": "late", "first": "first"}, more=wires)["first.y"][0] == 4


LOOP = """step = 0.01
stop = 6
units = {a.model = "s/restless", b.model = "t/lag", c = {model = "t/lag", parameters.p = 4}}
connections = [
    {from = ["b.y", "c.y", "a.y2"], to = "a.u", factor = [1, -0.5, 0.01]},
    {from = "a.y", to = "b.u"},
    {from = ["b.y", "a.y"], to = "c.u", delay = 0},
]
"""


def test_scouts_the_solver_and_bands_give_a_sum_exactly(lab):
    exchange.build(lab.folder / "models/s/restless.fmu", 3, **exchange.RESTLESS)
    exchange.build(lab.folder / "models/t/lag.fmu", 2, **exchange.LAG)
    lab.up(round_trip_ms=10, more="scouts = true")
    (exact,) = load_scenarios(lab.write("loop.toml", LOOP))
    scenarios = [exact, replace(exact, name="coupled", within=Within(1e-5))]
    with (
        Client(lab.dir / "profile.toml") as client,
        reference_results(scenarios, lab.folder / "models", Selection()) as references,
    ):
        runs = client.wait(client.submit(scenarios))
        for run, reference in zip(runs, references, strict=True):
            assert client.result(run).table().equals(reference.table())
            got = client.result(run, inputs=True).table().to_pydict()
            terms = zip(got["b.y"], got["c.y"], got["a.y2"][:-1], strict=False)
            assert got["a.u"][1:] == [b + -0.5 * c + 0.01 * a for b, c, a in terms]
            assert got["c.u"][1:] == [b + a for b, a in zip(got["b.y"], got["a.y"], strict=True)][1:]
            assert (got["b.u"][1:] == got["a.y"][:-1]) == (run.name == "loop")
    assert runs[0].loops[0].scout_steps_per_step > 0 and not runs[0].loops[0].scouts_off
