"""Models that cannot pass the plain initialisation."""

from itertools import product
from random import Random

import pytest
from msgspec.structs import replace
from support.tiny import U, Y, var

from convoy.client.results.selection import Selection
from convoy.fmi.probe import qualify
from convoy.fmi.run.group import ModelError
from convoy.reference.results import reference_results
from convoy.scenario.read import file
from convoy.scenario.semantics.init_search import Search, Symptom
from convoy.scenario.semantics.initialisation import Rounds, Treatments

DIVIDES = {
    "error": "if (!V[1] || V[9]) return V[9] = 1, ERROR; V[2] = 1000 / V[1]",
    "infinity": "V[2] = 1000 / V[1] + 0 * V[2]",
}


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("hook", ["setup", "start", "get", "step"])
def test_a_model_that_needs_a_stop_time_is_told_one_that_it_can_reach(lab, version, hook):
    hooks = {"step": ""} | {hook: "if (!m->has_stop) return ERROR"}
    lab.model("m", [Y], version, **hooks | {"step": hooks["step"] + "; V[2] = m->stop"})
    lab.model("other", [Y], version, step="V[2] = m->has_stop")
    columns = lab.run({"a": "other", "b": "m"}, stop=0.6)
    assert (columns["a.y"][-1], columns["b.y"][-1]) == (0, pytest.approx(0.6, rel=1e-15))


@pytest.mark.parametrize("habit", DIVIDES)
def test_a_chain_of_models_that_divide_by_their_inputs_starts(lab, habit):
    lab.model("divides", [U, Y], get=DIVIDES[habit])
    lab.model("passes", [U, Y], get="V[2] = V[1]")
    units = {"d": "divides", "c": "passes", "b": "divides", "a": "passes"}
    wires = [("constants.v", "a.u"), ("a.y", "b.u"), ("b.y", "c.u"), ("c.y", "d.u")]
    columns = lab.run(units, wires, more="[constants]\nv = 400", checked=False)
    assert (set(columns["b.y"]), set(columns["d.y"])) == ({2.5}, {400})


@pytest.mark.parametrize("habit", DIVIDES)
@pytest.mark.parametrize("order", [1, -1])
def test_a_loop_with_such_a_model_starts(lab, habit, order):
    lab.model("inverter", [U, Y], get=DIVIDES[habit])
    lab.model("pack", [U, Y], get="V[2] = 400 + 0 * V[1]")
    units = dict([("a", "pack"), ("b", "inverter")][::order])
    columns = lab.run(units, [("a.y", "b.u"), ("b.y", "a.u")])
    assert (columns["a.y"][0], columns["b.y"][0]) == (400, 2.5)


@pytest.mark.parametrize("order", [1, -1])
def test_late_units_of_one_loop_find_the_order_that_works(lab, order):
    lab.model("inverter", [U, Y], get=DIVIDES["error"])
    lab.model("pack", [U, Y], set="V[9] = 1", get="if (!V[9]) return ERROR; V[2] = 400")
    units = dict([("a", "pack"), ("b", "inverter")][::order])
    assert lab.run(units, [("a.y", "b.u"), ("b.y", "a.u")])["b.y"][0] == 2.5


def test_a_loop_in_which_all_divide_starts_from_a_declared_or_a_given_value(lab):
    lab.model("m", [U, Y], get=DIVIDES["error"])
    lab.model("guessing", [U, var("y", 2, "output", start=400, initial="approx")], get=DIVIDES["error"])
    wires = [("a.y", "b.u"), ("b.y", "a.u")]
    with pytest.raises(ModelError, match="at step 0"):
        lab.run({"a": "m", "b": "m"}, wires, checked=False)
    for unit in ("guessing", "m\nparameters = { u = 2.5 }"):
        assert lab.run({"a": unit, "b": "m"}, wires)["b.y"][0] == 2.5


@pytest.mark.parametrize("habit", DIVIDES)
def test_the_checker_starts_such_a_chain_too(lab, habit):
    lab.model("divides", [U, Y], get=DIVIDES[habit])
    lab.model("source", [Y], get="V[2] = 400")
    columns = lab.run({"c": "divides", "b": "divides", "a": "source"}, [("a.y", "b.u"), ("b.y", "c.u")])
    assert (set(columns["b.y"]), set(columns["c.y"])) == ({2.5}, {400})


def test_the_checker_maps_numbers_and_items(lab):
    items = '<Item name="limp" value="1"/><Item name="eco" value="2"/><Item name="sport" value="3"/>'
    mode = f'<SimpleType name="Mode"><Enumeration>{items}</Enumeration></SimpleType>'
    types = f"<TypeDefinitions>{mode}</TypeDefinitions>"
    ports = [
        var("u", 1, "input", "Enumeration", typed='declaredType="Mode"', start=1),
        var("y", 2, "output", "Enumeration", typed='declaredType="Mode"'),
    ]
    lab.model("cycles", ports, 2, definitions=types, new="V[2] = 1", step="V[2] = fmod(V[2], 3) + 1")
    lab.model("passes", ports, 2, definitions=types, new="V[2] = 1", step="V[2] = V[1]")
    wire = '[[connections]]\nfrom = "a.y"\nto = "b.u"\nmap = [["limp", "sport"], [3, "eco"]]'
    assert lab.run({"a": "cycles", "b": "passes"}, stop=0.4, more=wire)["b.y"] == [1, 3, 2, 2, 3]


def test_the_reference_outlives_a_model_that_crashes_without_its_inputs(lab):
    lab.model("m", [U, Y], get="if (!V[1]) abort(); V[2] = 1000 / V[1]")
    path = lab.scenario({"a": "m"}, [("constants.v", "a.u")], more="[constants]\nv = 400")
    with reference_results(file.load(path), lab.folder / "models", Selection()) as (result,):
        assert result.table()["a.y"].to_pylist() == [2.5] * 11


def searched(plan, refusals, random, needs_stop=False):
    """The treatments that a run goes on with, if each start takes one of `refusals`. None if it fails."""
    search, refusals = Search(), iter(refusals)
    while True:
        lacks = needs_stop and not search.treatments.told_stop and not search.wants_control
        if next(refusals, False) or lacks:
            verdict = search.note_failure(plan, Symptom("a", "error", "setup"), random)
        else:
            verdict = search.note_success(random)
        if verdict in ("go", "fail"):
            return search.treatments if verdict == "go" else None


@pytest.mark.parametrize("needs_stop", [False, True])
def test_a_passing_trouble_leaves_no_treatment_and_hides_no_need(lab, needs_stop):
    lab.model("m", [Y])
    plan, random = lab.plan({"a": "m"}), Random(21)
    short = [each for length in range(9) for each in product([True, False], repeat=length)]
    for refusals in [*short, *(each * 30 for each in short[:31])]:
        assert searched(plan, refusals, random, needs_stop) == Treatments(
            told_stop={"a"} if needs_stop else set()
        )


def test_a_host_can_probe_such_models(lab):
    model = lab.model("m", [U, Y], setup="if (!has_stop) return ERROR", get=DIVIDES["error"])
    assert qualify.probe(model).problem is None


@pytest.mark.parametrize(
    ("step", "grows"),
    [("V[2] += h * (V[1] - V[2])", False), ("V[2] = 3.9 * V[2] * (1 - V[2]) + V[1] * V[1]", True)],
)
def test_qualify_measures_what_becomes_of_a_last_bit(lab, step, grows, monkeypatch):
    monkeypatch.setattr(qualify.clocks, "await_next_second", lambda: None)
    model = lab.model("m", [var("u", 1, "input", start=0.1), Y], new="V[2] = 0.5", step=step)
    growth = dict(qualify.evidence(model, 700).growth)
    assert list(growth) == [100, 500]
    assert growth[500] > 1e-3 if grows else growth[500] < 1e-14


def chain(lab):
    """Three connections between two units, each of which waits for the one before."""
    lab.model("pack", [U, Y, var("heat", 3, "output")], get="V[2] = 400; V[3] = V[1] * V[1] / 10")
    load = [U, Y, var("heat", 3, "input"), var("coolant", 4, "output")]
    lab.model("load", load, get="V[2] = V[1] / 4; V[4] = 20 + V[3] / 50")
    return {"a": "pack", "b": "load"}, [("a.y", "b.u"), ("b.y", "a.u"), ("a.heat", "b.heat")]


def test_initial_values_pass_every_connection_however_few_the_units_are(lab):
    assert lab.run(*chain(lab))["b.coolant"][0] == 40


def test_a_plan_of_an_earlier_release_keeps_a_round_for_each_unit(lab):
    def rounds(plan):
        exchange = Rounds(plan, Treatments())
        return len(list(iter(lambda: exchange.go_on(changed=True), False)))

    plan = lab.plan(*chain(lab))
    assert (rounds(plan), rounds(replace(plan, edition=0))) == (4, 2)
    assert rounds(replace(plan, connections=plan.connections * 50)) == 100
