"""A file's rules judge a run only if the tables that they read are the run's."""

import pytest
from msgspec.structs import replace
from support.scenario import plans, vehicle

from convoy.scenario.model.plan import Stated
from convoy.scenario.read.file import load_rules
from convoy.scenario.read.rule_tables import RuleTables

CURVE = "time,highest [K],spare\n0,330,1\n1,330,1\n"
RULE = '[checks.cool]\nsignal = "pack.T"\nminus = "{}"\nmax = 0\n'


def with_table(folder, name, csv, options=""):
    (folder / f"{name}.csv").write_text(csv)
    return vehicle(f'[tables.limits]\nfile = "{name}.csv"\n{options}\n' + RULE.format("limits.highest"))


def fits(folder, text, found):
    (path := folder / "later.toml").write_text(text)
    tables = RuleTables(path, load_rules(path))
    return [tables.difference(plan) is None for plan in found]


@pytest.mark.parametrize(
    ("csv", "options", "is_same"),
    [
        (CURVE.replace(",1\n", ",2\n"), "", True),
        (CURVE.replace("330", "310"), "", False),
        (CURVE.replace("\n1,", "\n2,"), "", False),
        (CURVE.replace("[K]", "[degF]"), "", False),
        (CURVE.replace(" [K]", ""), "", False),
        (CURVE, 'interpolation = "hold"', False),
    ],
)
def test_a_curve_must_have_the_same_points_unit_and_interpolation(tmp_path, csv, options, is_same):
    [plan] = plans(tmp_path, with_table(tmp_path, "first", CURVE))
    earlier = replace(plan, edition=0, stated=Stated(column_units=plan.stated.column_units))
    assert fits(tmp_path, with_table(tmp_path, "second", csv, options), [plan, earlier]) == [is_same] * 2


def test_a_sweeps_constants_are_compared_case_by_case(tmp_path):
    car = vehicle('[constants]\nlimit = "330 K"\n' + RULE.format("constants.limit"))
    sweep = car + '[sweep]\ncases = "cases.csv"'
    (tmp_path / "cases.csv").write_text("name,constants.limit [K]\nhot,330\nnot-hot,320\n")
    found = plans(tmp_path, sweep)
    assert fits(tmp_path, sweep, found) == [True, True]
    assert fits(tmp_path, car, found) == [True, False]
    (tmp_path / "cases.csv").write_text("name,constants.limit [K]\nhot,320\nnot-hot,320\n")
    assert fits(tmp_path, sweep, found) == [False, True]
    assert fits(tmp_path, RULE.format("constants.limit"), found) == [True, True]


def test_rules_that_read_no_table_need_none_of_its_files(tmp_path):
    text = vehicle('[tables.c]\nfile = "gone.csv"\n[checks.cool]\nsignal = "pack.T"\nmax = 0')
    (path := tmp_path / "later.toml").write_text(text)
    assert not RuleTables(path, load_rules(path))


@pytest.mark.parametrize("depth", range(3))
def test_a_constant_counts_in_whichever_base_it_stands(tmp_path, depth):  # bug 5202
    limit = '[constants]\nlimit = "330 K"\n' + RULE.format("constants.limit")
    found = plans(tmp_path, vehicle(limit))
    for number, text in enumerate([vehicle(), f'base = "0.toml"\n{limit}', *['base = "{}.toml"'] * depth]):
        (tmp_path / f"{number}.toml").write_text(text.format(number - 1))
    for value, is_same in ("330 K", True), ("300 K", False):
        assert fits(tmp_path, f'base = "{depth + 1}.toml"\nconstants.limit = "{value}"', found) == [is_same]


def test_a_constant_that_the_variant_itself_adds_counts(tmp_path):  # bug 5202
    rule = '[constants]\nlimit = "{} K"\n' + RULE.format("constants.limit")
    (tmp_path / "car.toml").write_text(vehicle())
    found = plans(tmp_path, vehicle(rule.format(330)))
    assert fits(tmp_path, 'base = "car.toml"\n' + rule.format(300), found) == [False]
