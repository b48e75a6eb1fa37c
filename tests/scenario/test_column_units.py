"""A table's column has the same unit for connections, checks and `keep`."""

import pytest
from msgspec.structs import replace
from support.scenario import MODELS, feed, plans, refusal, vehicle, wire

from convoy.scenario import checks
from convoy.scenario.plan import Stated
from convoy.scenario.render import pinned
from convoy.scenario.resolve import resolve

CELSIUS = (1.0, 273.15)


def checked(folder, heading, more="", signal="pack.T", minus=None):
    (folder / "c.csv").write_text(f"time;{heading};other_K\n0;20;290\n1;20;290\n")
    minus = minus or f"c.{heading.partition(' [')[0]}"
    rule = f'[checks.warm]\nsignal = "{signal}"\nminus = "{minus}"\nmin = 0\n'
    return vehicle(f'[tables.c]\nfile = "c.csv"\n{rule}{more}')


def conversion(plan):
    return checks.resolve(plan, plan.rules)[0]["warm"].probe.conversion


@pytest.mark.parametrize("heading", ["limit_degC", "limit_C", "LimitCelsius", "floor °C", "limit [C]"])
def test_a_check_converts_a_column_by_the_unit_in_its_name(tmp_path, heading):
    [plan] = plans(tmp_path, checked(tmp_path, heading))
    assert conversion(plan) == CELSIUS
    assert resolve(pinned(plan), MODELS) == plan


@pytest.mark.parametrize("heading", ["limit", "highest", "upper_bound", "temp_ceiling", "limit_K", "T_min"])
def test_a_column_with_no_unit_or_the_signals_own_is_subtracted_as_it_is(tmp_path, heading):
    [plan] = plans(tmp_path, checked(tmp_path, heading))
    assert conversion(plan) is None


@pytest.mark.parametrize("heading", ["limit_rankine", "limit_degC_x10", "limit_f", "limit_kW"])
def test_a_check_refuses_a_column_whose_unit_is_in_doubt(tmp_path, heading):
    assert "state its unit" in refusal(tmp_path, checked(tmp_path, heading))


def test_the_column_may_stand_on_either_side_or_on_both(tmp_path):
    [plan] = plans(tmp_path, checked(tmp_path, "limit_C", signal="c.limit_C", minus="pack.T"))
    assert conversion(plan) == (1.0, -273.15)
    [plan] = plans(tmp_path, checked(tmp_path, "limit_degC", signal="c.other_K"))
    assert conversion(plan) == CELSIUS
    assert "different units" in refusal(tmp_path, checked(tmp_path, "limit_C", signal="c.other_K"))


def test_a_factor_on_a_connection_does_not_hide_the_unit_from_a_check(tmp_path):
    more = wire("c.limit_degC", "inverter.coolant", "factor = 1")
    [plan] = plans(tmp_path, checked(tmp_path, "limit_degC", more))
    assert conversion(plan) == CELSIUS


def test_a_column_that_shows_no_unit_has_that_of_the_input_which_it_feeds(tmp_path):
    [plan] = plans(tmp_path, checked(tmp_path, "target", wire("c.target", "inverter.coolant")))
    assert conversion(plan) == CELSIUS


def test_a_constants_name_counts_only_where_it_holds_a_unit_that_fits(tmp_path):
    constants = "[constants]\nfloor_degC = 20\nv_kmh = 36\nv_cruise = 10\n"
    rule = '[checks.warm]\nsignal = "pack.T"\nminus = "constants.floor_degC"\nmin = 0\n'
    [plan] = plans(tmp_path, vehicle(constants + rule + wire("constants.v_cruise", "inverter.speed")))
    assert (conversion(plan), feed(plan, "inverter.speed").conversion) == (CELSIUS, None)
    assert "add convert" in refusal(tmp_path, vehicle(constants + wire("constants.v_kmh", "inverter.speed")))


@pytest.mark.parametrize(
    ("heading", "unit"),
    [("limit_degC", "degC"), ("v_km_h", "km/h"), ("speed_min", None), ("phase_A", None), ("v_ms", None)],
)
def test_a_kept_column_has_the_unit_that_its_name_leaves_no_doubt_about(tmp_path, heading, unit):
    (tmp_path / "c.csv").write_text(f"time,{heading}\n0,20\n1,20\n")
    top = f'step = 0.1\nstop = 1\nkeep = ["c.{heading}"]'
    [plan] = plans(tmp_path, vehicle('[tables.c]\nfile = "c.csv"', top=top))
    assert [column.variable.unit for column in plan.columns] == [unit]


def test_a_run_of_an_earlier_release_is_judged_by_the_names_of_its_columns(tmp_path):
    [plan] = plans(tmp_path, checked(tmp_path, "limit_degC"))
    assert conversion(replace(plan, edition=0, stated=Stated())) == CELSIUS
