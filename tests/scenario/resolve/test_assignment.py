"""Which value a variable gets when a vehicle, a sweep and code all name it, and in a rerun."""

import msgspec
import pytest
from msgspec.structs import replace
from support.scenario import feed, interface, unit, wire

from convoy.errors import Refused
from convoy.scenario.model.definition import Scenario
from convoy.scenario.model.interface import Variable
from convoy.scenario.model.plan import Stated
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import resolve, unconnected_inputs
from convoy.scenario.resolve.unresolve import pinned


def model(items=("eco", "sport"), start=(1.0, 2.0, 3.0), outputs=("y",), sha256="ab" * 32):
    mode = Variable("mode", "Enumeration", items=tuple((name, n) for n, name in enumerate(items, 1)))
    gains = Variable("gains", shape=(3,), cells=3, start=list(start), alias_group=3)
    return interface(
        "s/m",
        sha256=sha256,
        inputs=(
            Variable("load", alias_group=1),
            Variable("bed.m", alias_group=1),
            Variable("u"),
            replace(mode, name="wanted"),
        ),
        outputs=(*map(Variable, outputs), replace(mode, name="chosen")),
        parameters=(
            Variable("mass", alias_group=2),
            Variable("body.m", alias_group=2),
            gains,
            replace(gains, name="k"),
            mode,
            Variable("label", "String"),
        ),
    )


MODELS = [model()]
NEWER = [model(("off", "eco", "sport"), (7.0, 8.0, 9.0), ("y", "z"), "cd" * 32)]


@pytest.fixture
def scenarios(tmp_path):
    def scenarios(parameters="", more="", sweep=None, cases=None):
        car = f'step = 1\nstop = 1\nunits.a = {{ model = "s/m", parameters = {{ {parameters} }} }}\n{more}'
        (tmp_path / "car.toml").write_text(car)
        if cases:
            (tmp_path / "cases.csv").write_text(cases)
            sweep = 'sweep.cases = "cases.csv"'
        (tmp_path / "night.toml").write_text(f'base = "car.toml"\n{sweep}')
        return load(tmp_path / ("night.toml" if sweep else "car.toml"))

    return scenarios


def resolved(scenario, models=MODELS):
    plan = resolve(msgspec.msgpack.decode(msgspec.msgpack.encode(scenario), type=Scenario), models)
    assert resolve(pinned(plan), models) == plan
    return plan


def values(scenario):
    return unit(resolved(scenario), "a").parameters


@pytest.mark.parametrize(
    ("vehicle", "swept", "wanted"),
    [
        ("mass = 1500", '"a.body.m" = [1000]', {"body.m": 1000}),
        ("body.m = 1500", '"a.mass" = [1000]', {"mass": 1000}),
        ("bed.m = 1500", '"a.load" = [1000]', {"load": 1000}),
        ('"gains[2]" = 5', '"a.gains" = [[10, 20, 30]]', {"gains": [10, 20, 30]}),
        ('"k[2]" = 5', '"a.gains" = [[10, 20, 30]]', {"gains": [10, 20, 30]}),
        ("gains = [4, 5, 6]", '"a.k[2]" = [9]', {"gains": [4, 9, 6]}),
        ('"gains[1]" = 5', '"a.k[2]" = [9]', {"k": [5, 9, 3]}),
        ('"gains[2]" = 5', '"a.gains" = [[10, 20, 30]]\n"a.gains[3]" = [0]', {"gains": [10, 20, 0]}),
    ],
)
def test_a_sweep_wins_over_its_vehicle_however_each_names_the_variable(scenarios, vehicle, swept, wanted):
    (case,) = scenarios(vehicle, sweep=f"[sweep.grid]\n{swept}")
    assert values(case) == wanted


def test_two_names_of_one_variable_in_one_place_must_agree(scenarios):
    assert values(*scenarios("mass = 1, body.m = 1.0")) == {"mass": 1}
    for case in (*scenarios("mass = 1, body.m = 2"), *scenarios(cases="name,a.mass,a.body.m\nx,1,2\n")):
        with pytest.raises(Refused, match=r'"mass" and "body\.m" are one variable'):
            resolved(case)


def test_an_input_is_wired_once_under_all_its_names(scenarios):
    with pytest.raises(Refused, match=r"connection 2: a\.bed\.m is wired twice"):
        resolved(*scenarios(more=wire("a.y", "a.load") + wire("a.y", "a.bed.m")))
    plan = resolved(*scenarios("load = 1", wire("a.y", "a.bed.m")))
    assert unconnected_inputs([plan], MODELS) == ["a.u", "a.wanted"]
    assert "only a first guess" in plan.stated.remarks[0]


def test_a_sweeps_resolutions_replace_or_follow_the_vehicles(scenarios):
    def resolution(sweep, own=""):
        more = wire("a.y", "a.u", own) + '[resolutions]\n"a.u" = 0.5\n"*" = 2'
        return feed(resolved(*scenarios(more=more, sweep=sweep)), "a.u").resolution

    assert resolution("resolutions = {}\nsweep.grid.a.mass = [1]") is None
    assert resolution('sweep.grid."resolutions.a.u" = [0.25]') == 0.25
    with pytest.raises(Refused, match="would change nothing"):
        resolution('sweep.grid."resolutions.a.u" = [0.25]', "resolution = 1")


@pytest.mark.parametrize("heading", ["mode", "MODE"])
def test_what_code_sets_wins_over_a_sheets_cell(scenarios, heading):
    (case,) = scenarios("mass = 1", cases=f"name,a.{heading},a.label,a.body.m\nx,eco,007,2\n")
    assert values(case) == {"mode": 1, "label": "007", "body.m": 2}
    own, changed = case.units["a"], {"mode": "sport", "label": "8", "mass": 3}
    for parameters in (changed, own.parameters | changed):
        assert values(replace(case, units={"a": replace(own, parameters=parameters)})) == changed | {
            "mode": 2
        }


NAMED = 'mode = "eco", "gains[2]" = 5'
MAPPED = wire("a.chosen", "a.wanted", 'map = [["sport", "eco"]]')


def test_a_rerun_on_current_models_is_what_the_file_gives_on_them(scenarios):
    for case in (
        *scenarios(NAMED, MAPPED),
        *scenarios('"gains[2]" = 5', MAPPED, cases="name,a.mode\nx,eco\n"),
    ):
        plan = resolved(pinned(resolved(case), current_models=True), NEWER)
        assert plan == resolved(case, NEWER)
        assert unit(plan, "a").parameters == {"mode": 2, "gains": [7, 5, 9]}
        assert feed(plan, "a.wanted").map == ((3, 2),) and "a.z" in [each.name for each in plan.columns]


def earlier(plan):
    """As releases up to 0.4 stored it."""
    return replace(plan, edition=0, stated=Stated())


@pytest.mark.parametrize(("parameters", "more"), [('mode = "eco"', ""), ('"gains[2]" = 5', ""), ("", MAPPED)])
def test_an_earlier_releases_numbers_are_not_given_to_a_build_that_may_read_them_otherwise(
    scenarios, parameters, more
):
    again = pinned(earlier(resolved(*scenarios(parameters, more))), current_models=True)
    rebuilt = model(sha256="ef" * 32)
    for models in (NEWER + MODELS, [rebuilt]):
        with pytest.raises(Refused, match="submit the scenario's file again"):
            resolve(again, models)
    assert resolve(again, MODELS).edition and resolve(again, [rebuilt, *MODELS]).edition


def test_an_earlier_releases_run_is_repeated_as_it_ran_though_its_file_is_now_refused(scenarios):
    lenient = replace(
        MODELS[0],
        inputs=(Variable("wanted", "Enumeration"),),
        parameters=(Variable("mass"), Variable("body.m")),
    )
    strict = replace(MODELS[0], inputs=model(("sport", "eco")).inputs)
    (case,) = scenarios("mass = 1, body.m = 2", wire("a.chosen", "a.wanted"))
    plan = earlier(resolved(case, [lenient]))
    with pytest.raises(Refused):
        resolve(case, [strict])
    again = resolved(pinned(plan), [strict])
    assert (again.groups, again.edition) == (plan.groups, 0)
    assert "as the earlier release read it" in again.stated.remarks[0]


@pytest.mark.parametrize(
    ("vehicle", "coded"), [('"gains[2]" = 5', {"gains": [7, 8, 9]}), ("mass = 1500", {"body.m": 1000})]
)
def test_code_wins_over_a_vehicle_that_has_no_sweep(scenarios, vehicle, coded):
    (car,) = scenarios(vehicle)
    own = replace(car.units["a"], parameters=car.units["a"].parameters | coded)
    assert values(replace(car, units={"a": own})) == coded
