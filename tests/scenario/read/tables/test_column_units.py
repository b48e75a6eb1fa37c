"""A table's column has the same unit for connections, checks and `keep`."""

import pytest
from msgspec.structs import replace
from support.scenario import MODELS, feed, interface, plans, refusal, vehicle, wire

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.model.plan import Stated
from convoy.scenario.read.file import load
from convoy.scenario.resolve import checks
from convoy.scenario.resolve.resolver import resolve, resolve_all
from convoy.scenario.resolve.unresolve import pinned

CELSIUS = (1.0, 273.15)


def checked(folder, heading, more="", signal="pack.T", minus=None):
    (folder / "c.csv").write_text(f"time;{heading};other_K;other_degF\n0;20;290;60\n1;20;290;60\n")
    minus = minus or f"c.{heading.partition(' [')[0]}"
    rule = f'[checks.warm]\nsignal = "{signal}"\nminus = "{minus}"\nmin = 0\n'
    return vehicle(f'[tables.c]\nfile = "c.csv"\n{rule}{more}')


def conversion(plan):
    return checks.resolve(plan, plan.rules)[0]["warm"].probe.conversion


@pytest.mark.parametrize("heading", ["limit_degC", "floor °C", "limit [C]"])
def test_a_check_converts_a_column_by_the_unit_in_its_name(tmp_path, heading):
    [plan] = plans(tmp_path, checked(tmp_path, heading))
    assert conversion(plan) == CELSIUS
    assert resolve(pinned(plan), MODELS) == plan


@pytest.mark.parametrize("heading", ["limit", "highest", "upper_bound", "temp_ceiling", "limit_K", "T_min"])
def test_a_column_with_no_unit_or_the_signals_own_is_subtracted_as_it_is(tmp_path, heading):
    [plan] = plans(tmp_path, checked(tmp_path, heading))
    assert conversion(plan) is None


@pytest.mark.parametrize(
    "heading", ["limit_rankine", "limit_degC_x10", "limit_f", "limit_kW", "T_C", "LimitCelsius"]
)
def test_a_check_refuses_a_column_whose_unit_is_in_doubt(tmp_path, heading):
    assert "state its unit" in refusal(tmp_path, checked(tmp_path, heading))


def test_the_column_may_stand_on_either_side_or_on_both(tmp_path):
    [plan] = plans(tmp_path, checked(tmp_path, "limit_degC", signal="c.limit_degC", minus="pack.T"))
    assert conversion(plan) == (1.0, -273.15)
    [plan] = plans(tmp_path, checked(tmp_path, "limit_degC", signal="c.other_degF"))
    assert conversion(plan) == pytest.approx((1.8, 32))
    assert "state its unit" in refusal(tmp_path, checked(tmp_path, "limit_degC", signal="c.other_K"))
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
    said = refusal(tmp_path, vehicle(constants + wire("constants.v_kmh", "inverter.speed")))
    assert "write the constant with its unit" in said


@pytest.mark.parametrize(
    ("heading", "unit"),
    [("limit_degC", "degC"), ("p_atm", None), ("speed_min", None), ("phase_A", None), ("v_ms", None)],
)
def test_a_kept_column_has_the_unit_that_its_name_leaves_no_doubt_about(tmp_path, heading, unit):
    (tmp_path / "c.csv").write_text(f"time,{heading}\n0,20\n1,20\n")
    top = f'step = 0.1\nstop = 1\nkeep = ["c.{heading}"]'
    [plan] = plans(tmp_path, vehicle('[tables.c]\nfile = "c.csv"', top=top))
    assert [column.variable.unit for column in plan.columns] == [unit]


def test_a_run_of_an_earlier_release_is_judged_by_the_names_of_its_columns(tmp_path):
    [plan] = plans(tmp_path, checked(tmp_path, "limit_degC"))
    assert conversion(replace(plan, edition=0, stated=Stated())) == CELSIUS


def beside(folder, unit, source, more, output="q"):
    """The conversion in each run's check of an output, in that unit, against the source."""
    model = interface("acme/m", inputs=(Variable("u", unit=unit),), outputs=(Variable(output, unit=unit),))
    rule = f'[checks.warm]\nsignal = "a.{output}"\nminus = "{source}"\nmin = 0\n'
    (folder / "car.toml").write_text(f'step = 1\nstop = 1\n[units.a]\nmodel = "acme/m"\n{rule}{more}')
    found = resolve_all(load(folder / "car.toml"), [model])
    assert [resolve(pinned(plan), [model]) for plan in found] == found
    return [conversion(plan) for plan in found]


def table(folder, heading):
    (folder / "c.csv").write_text(f"time,{heading}\n0,100\n1,100\n")
    return '[tables.c]\nfile = "c.csv"\n'


@pytest.mark.parametrize("output", ["q", "p_atm"])
@pytest.mark.parametrize(
    ("name", "unit"),
    [("p_atm", "Pa"), ("P_ATM", "Pa"), ("pAtm", "Pa"), ("p_bar", "Pa"), ("T_C", "K"), ("day_length", "s"),
     ("cm_height", "m"), ("Pmin_hp", "W"), ("PminkW", "W"), ("rated_kilowatts", "W"), ("kWPower", "W"),
     ("Pminhp", "W"), ("v_km_h_cruise", "m/s"), ("T_deg_c_preheat", "K"), ("tq_min_lb_ft", "N.m"),
     ("n_rev_min_idle", "rad/s"), ("idlerpm", "rad/s"), ("xmaxft", "m"), ("floorhp", "W"),
     ("floorft", "m")],
)  # fmt: skip
def test_a_word_that_may_be_a_unit_neither_scales_a_check_nor_is_ignored(tmp_path, name, unit, output):
    with pytest.raises(Refused, match="state its unit"):
        beside(tmp_path, unit, f"constants.{name}", f"[constants]\n{name} = 100", output)
    with pytest.raises(Refused, match="state its unit"):
        beside(tmp_path, unit, f"c.{name}", table(tmp_path, name), output)
    assert beside(tmp_path, unit, f"constants.{name}", f'[constants]\n{name} = "100 {unit}"') == [None]


@pytest.mark.parametrize(
    ("name", "unit"),
    [("p_amb", "Pa"), ("rated_power", "W"), ("P_pumps", "W"), ("x_left", "m"), ("lift", "m"), ("tmin", "s"),
     ("Tmin", "K"), ("P_W", "W"), ("v_cruise", "m/s"), ("limit_kg", "W"), ("I_ramp", "A"),
     ("I_clamp", "A"), ("I_amp", "A"), ("P_EPS", "W"), ("timeout_BMS", "s"), ("m_pistons", "kg")],
)  # fmt: skip
def test_any_other_constant_is_taken_as_it_is(tmp_path, name, unit):
    more = f"[constants]\n{name} = 100\n" + wire(f"constants.{name}", "a.u")
    assert beside(tmp_path, unit, f"constants.{name}", more) == [None]


def test_a_limit_is_not_converted_by_a_word_in_its_signals_name(tmp_path):
    rule = '[constants]\np_atm = 101325\n[checks.low]\nsignal = "constants.p_atm"\nmin = "3 bar"'
    assert "declares no unit" in refusal(tmp_path, vehicle(rule))


def test_a_plain_number_does_not_take_a_constants_unit_away(tmp_path):
    sweep = '[constants]\nfloor = "20 degC"\n[sweep.grid]\nconstants.floor = [15, 25]'
    with pytest.raises(Refused, match='its vehicle gives it in "degC"'):
        beside(tmp_path, "K", "constants.floor", sweep)
    assert "its vehicle gives" in refusal(
        tmp_path, vehicle(wire("constants.floor", "inverter.coolant") + sweep.replace("degC", "K"))
    )
    assert beside(tmp_path, "degC", "constants.floor", sweep) == [None, None]


def test_a_factor_that_shows_another_unit_is_not_overlooked(tmp_path):
    limit = table(tmp_path, "limit")
    for unit, how in ("m/s", "factor = 0.2778"), ("K", "offset = 273.15"):
        with pytest.raises(Refused, match=f'suggests that it is not in "{unit}"'):
            beside(tmp_path, unit, "c.limit", limit + wire("c.limit", "a.u", how))
    for how in "factor = 1", "factor = -1":
        assert beside(tmp_path, "m/s", "c.limit", limit + wire("c.limit", "a.u", how)) == [None]
    to_celsius = wire("c.limit", "inverter.coolant", "offset = -273.15")
    assert conversion(plans(tmp_path, checked(tmp_path, "limit", to_celsius))[0]) is None


def test_a_rerun_of_an_earlier_releases_run_keeps_its_columns_as_they_were(tmp_path):
    top = 'step = 0.1\nstop = 1\nkeep = ["c.limit_degC"]'
    [plan] = plans(tmp_path, vehicle(table(tmp_path, "limit_degC"), top=top))
    [column] = resolve(pinned(replace(plan, edition=0, stated=Stated())), MODELS).columns
    assert column.variable.unit is None
