import pytest
from support.client import variable

from convoy.errors import Refused
from convoy.scenario.model.interface import Interface
from convoy.scenario.read.file import load, load_rules
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.resolve.settings import settings, varied
from convoy.scenario.resolve.unresolve import pinned

OUTPUTS = (
    variable("heat", unit="K"),
    variable("plain"),
    variable("cells", shape=(3,)),
    variable("words", "String"),
    variable("gear", "Enumeration", items=(("low", 1), ("high", 2))),
)
MODEL = Interface("acme", "m", "a" * 64, "here", "3.0", (), OUTPUTS, (variable("gain"),))
CAR = 'step = 0.1\nstop = 10\nunits.u = { model = "acme/m" }\n'


@pytest.fixture
def plans(tmp_path):
    def plans(text, **files):
        for name, content in {"main": text, **files}.items():
            (tmp_path / f"{name}.toml").write_text(content)
        (tmp_path / "wanted.csv").write_text("time,heat [degC],spare\n0,20,1\n10,30,2\n")
        return [resolve(scenario, [MODEL]) for scenario in load(tmp_path / "main.toml")]

    return plans


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ('checks.c = { signal = "u.haet", max = 1 }', 'checks.c: signal: .* did you mean "u.heat"'),
        ('checks.c = { signal = "u.heat", maxi = 1 }', 'unknown key "maxi"; did you mean "max"'),
        ('checks.c = { signal = "u.heat" }', "has no limit"),
        ('checks.c = { signal = "u.heat", max = nan }', "must be a finite"),
        ('checks.c = { signal = "u.heat", max = true }', "must be a number"),
        ('checks.c = { signal = "u.heat", min = 2, max = 1 }', "min = 2 is above max = 1"),
        ('checks.c = { signal = "u.heat", max = "3 V" }', "different quantities"),
        ('checks.c = { signal = "u.plain", max = "3 V" }', "declares no unit"),
        ('checks.c = { signal = "u.words", max = 1 }', "holds no numbers"),
        ('checks.c = { signal = "u.cells[0]", max = 1 }', "has 3 elements, counted from 1"),
        ('checks.c = { signal = "u.gear", max = "top" }', "has no item"),
        ('checks.c = { signal = "u.heat", max = 1, from = "1 min" }', "the run stops before that"),
        ('checks.c = { signal = "u.heat", max = 1, from = 0.11, to = 0.19 }', "no row lies"),
        ('checks.c = { signal = "u.heat", max = 1, longer_than = 11 }', "could never fail"),
        ('checks.c = { signal = "u.heat", max = 1, to = -1 }', "not be below 0"),
        ('checks.c = { signal = "u.heat", max = 100000000000000000000 }', "beyond 64 bits"),
        ('checks."=c" = { signal = "u.heat", max = 1 }', "the name must be"),
        ('figures.f = { signal = "u.heat", take = "maximum" }', 'did you mean "max"'),
        ('figures.f = { signal = "u.heat", take = "crossing" }', "either above or below"),
        ('figures.f = { signal = "u.heat", take = "max", above = 1 }', "belong to"),
        ('figures.f = { signal = "u.cells", take = "mean" }', r"as in u.cells\[1\]"),
        ('figures.f = { signal = "u.heat", take = "rms", unit = "degC" }', "no meaning"),
        ('figures.f = { signal = "u.heat", take = "max", unit = "kg" }', "different quantities"),
    ],
)
def test_a_rule_that_makes_no_sense_is_refused_at_submission(plans, line, message):
    with pytest.raises(Refused, match=message):
        plans(CAR + line)


def test_a_checked_output_is_kept_and_a_table_only_if_it_is_named(plans):
    car = CAR + 'tables.wanted.file = "wanted.csv"\n'
    car += 'checks.c = { signal = "u.heat", minus = "wanted.heat", max = 1 }\n'

    def columns(keep):
        (plan,) = plans(f"{car}keep = {keep}")
        assert resolve(pinned(plan), [MODEL]) == plan
        return [(column.name, column.variable.unit) for column in plan.columns]

    assert columns(["*plain"]) == [("u.heat", "K"), ("u.plain", None)]
    assert columns(["wanted.*", "wanted.spare"]) == [
        ("u.heat", "K"),
        ("wanted.heat", "degC"),
        ("wanted.spare", None),
    ]


def test_a_sweep_adds_to_the_rules_of_its_base(plans, tmp_path):
    base = CAR + 'checks.a = { signal = "u.heat", max = 1 }\nchecks.b = { signal = "u.gear", max = "low" }'
    sweep = 'base = "car.toml"\nsweep.grid.u.gain = [1, 2]\nchecks.a = { signal = "u.heat", max = 2 }'
    found = plans(sweep, car=base)
    assert {name: check.max for name, check in found[1].rules.checks.items()} == {"a": 2, "b": "low"}
    assert load_rules(tmp_path / "main.toml") == found[0].rules
    assert varied([settings(plan) for plan in found]) == ["u.gain"]
