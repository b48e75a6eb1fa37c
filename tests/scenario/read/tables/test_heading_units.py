"""A unit in a heading is understood or refused, however it is spelt. It never counts as none."""

import pytest
from support.scenario import MODELS, feed, floats, plans, refusal, unit, vehicle, wire

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.resolve import headings
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.resolve.unresolve import pinned

MPH = (0.44704, 0.0)


def driven(folder, csv, column="v", rest="", options=""):
    (folder / "c.csv").write_text(csv, encoding="utf-8")
    return vehicle(f'[tables.c]\nfile = "c.csv"\n{options}\n' + wire(f"c.{column}", "inverter.speed", rest))


@pytest.mark.parametrize(
    "heading",
    ["v_mph", "v mph", "Speed, mph", "speedMph", "SpeedMPH", "v/mph", "v.mph", "v {mph}", "v <mph>", "mph",
     "mph_speed", "v (MPH)", "v (mi/h)", "v [mph] front", "v_mph_ref", "speed (miles per hour)", "v_mi_h",
     "速度\uff08mph\uff09", "Speed in miles per hour", "wheel_2_mph"],
)  # fmt: skip
def test_a_known_unit_is_understood_anywhere_in_a_heading(tmp_path, heading):
    csv = f"time;{heading}\n0;1\n1;2"
    assert "add convert = true" in refusal(tmp_path, driven(tmp_path, csv, heading))
    [plan] = plans(tmp_path, driven(tmp_path, csv, heading, "convert = true"))
    assert feed(plan, "inverter.speed").conversion == MPH
    assert resolve(pinned(plan), MODELS) == plan


@pytest.mark.parametrize(
    "heading",
    ["v_fpf", "v (furlongs)", "v, mach", "v_fpf_ref", "v (fpf) front", "vkmh", "speedmph", "v_rpm",
     "v_km_min", "v_mph_x10", "v_100_mph", "v (0.1 km/h)", "v %", "скорость, км/ч", "v_ft_min", "v_x1000"],
)  # fmt: skip
def test_what_may_be_another_unit_is_refused_until_a_factor_settles_it(tmp_path, heading):
    csv = f"time;{heading}\n0;1\n1;2"
    for rest in ("", "convert = true"):
        assert "may be a unit" in refusal(tmp_path, driven(tmp_path, csv, heading, rest))
    [plan] = plans(tmp_path, driven(tmp_path, csv, heading, "factor = 2"))
    assert feed(plan, "inverter.speed").conversion == (2, 0)


@pytest.mark.parametrize(
    "heading",
    ["v", "speed", "wltp", "Target Speed", "vehicleSpeed", "speed (front)", "v_ref", "v_min", "v[2]",
     "speed_1", "v_m_s", "v_ms", "v_mps"],
)  # fmt: skip
def test_a_heading_with_no_unit_or_the_inputs_own_passes_unchanged(tmp_path, heading):
    [plan] = plans(tmp_path, driven(tmp_path, f"time;{heading}\n0;1\n1;2", heading))
    assert feed(plan, "inverter.speed").conversion is None


@pytest.mark.parametrize(
    ("heading", "wanted", "read"),
    [("TempF", "K", "degF"), ("T deg C", "K", "degC"), ("T ℃", "K", "degC"), ("T_amb", "K", None),
     ("P_kW", "W", "kW"), ("P_MW", "W", "MW"), ("pedal_pct", "1", "pct"), ("n 1/min", "rad/s", "rpm"),
     ("p_in", "Pa", None), ("p_psi", "Pa", "psi")],
)  # fmt: skip
def test_a_word_is_read_as_a_unit_of_the_inputs_quantity(heading, wanted, read):
    assert headings.unit(heading, Variable("u", unit=wanted)) == read


@pytest.mark.parametrize(
    ("heading", "wanted", "read"),
    [("PowerkW", "W", "kW"), ("VoltagemV", "V", "mV"), ("packCurrentmA", "A", "mA"), ("PackV", "V", "V"),
     ("PressurehPa", "Pa", "hPa"), ("PowerkWAvg", "W", "kW"), ("PowerW", "W", "W"), ("StromA", "A", "A"),
     ("TorqueNm", "N.m", "N.m"), ("TimemS", "s", "ms"), ("StackV", "V", "V"),
     ("ClutchNm", "N.m", "N.m")],
)  # fmt: skip
def test_a_prefix_stays_with_its_unit(heading, wanted, read):
    assert headings.unit(heading, Variable("u", unit=wanted)) == read


@pytest.mark.parametrize(
    ("heading", "wanted"),
    [("hp", "W"), ("HP", "W"), ("bhp_engine", "W"), ("PS", "W"), ("PkW", "W"), ("PwrkW", "W"), ("GW", "W"),
     ("PowermW", "W"), ("kWPower", "W"), ("powerhp", "W"), ("UmV", "V"), ("TorquekNm", "N.m"),
     ("lbft", "N.m"), ("CurrentuA", "A"), ("F", "K"), ("inHg", "Pa"), ("fps", "m/s")],
)  # fmt: skip
def test_a_unit_that_is_joined_or_cannot_be_converted_is_refused(heading, wanted):
    with pytest.raises(Refused, match="may be a unit"):
        headings.unit(heading, Variable("u", unit=wanted))


@pytest.mark.parametrize("heading", ["P_mW", "P_mw", "P m W", "power_hp", "P_kilo_W"])
def test_no_prefix_is_guessed(heading):
    with pytest.raises(Refused):
        headings.unit(heading, Variable("u", unit="W"))


@pytest.mark.parametrize(
    ("heading", "seconds"),
    [("time_mins", 60), ("time_hr", 3600), ("timeMs", 0.001), ("Time in Minutes", 60),
     ("minutes elapsed", 60), ("Test Time, secs", 1), ("t_days", 86400), ("time_ns", 1e-9),
     ("Zeit/Stunden", 3600), ("sim_time", 1)],
)  # fmt: skip
def test_a_time_heading_gives_its_unit(tmp_path, heading, seconds):
    options = f'time = "{heading}"\nextend = true'
    [plan] = plans(tmp_path, driven(tmp_path, f"{heading};v\n0;1\n1;2", options=options))
    assert floats(plan.tables[0].times_s) == [0, seconds]


@pytest.mark.parametrize(
    "heading", ["time_m", "tmin", "ticks", "time_y", "time_10ms", "t (frames)", "t_100_ms"]
)
def test_any_other_time_heading_needs_time_unit(tmp_path, heading):
    csv, options = f"{heading};v\n0;1\n1;2", f'time = "{heading}"\n'
    assert "add time_unit" in refusal(tmp_path, driven(tmp_path, csv, options=options))
    [plan] = plans(tmp_path, driven(tmp_path, csv, options=options + 'time_unit = "min"'))
    assert floats(plan.tables[0].times_s) == [0, 60]


@pytest.mark.parametrize(
    "top",
    ["min,mph\ntime,v", "time,v\n# min,mph", "Time (min),Speed (mph)\nt,v", 'time [min],"v\n(mph)"',
     "CYCLE.TXT\tA schedule\nTime, mins v, mph", "time,v\nmins,mi/h"],
)  # fmt: skip
def test_units_around_the_header_count(tmp_path, top):
    rows = "\n0,1\n1,2".replace(",", "\t" if "\t" in top else ",")
    [plan] = plans(tmp_path, driven(tmp_path, top + rows, rest="convert = true"))
    assert (floats(plan.tables[0].times_s), feed(plan, "inverter.speed").conversion) == ([0, 60], MPH)


@pytest.mark.parametrize("top", ["h,\ntime,v", "time,v\n# h,", "h,-,K\ntime,gear,v"])
def test_a_row_of_units_may_have_only_single_letters(tmp_path, top):
    rows = "\n0,1,1\n1,2,2" if "gear" in top else "\n0,1\n1,2"
    [plan] = plans(tmp_path, driven(tmp_path, top + rows, rest="factor = 1"))
    assert floats(plan.tables[0].times_s) == [0, 3600]


@pytest.mark.parametrize(
    ("top", "options", "message"),
    [
        ("s,fpf\ntime,v", "", '"fpf"'),
        ("time,v\n# s,K", "", "different quantities"),
        ("time,v, mph", "", 'write "v [mph]"'),
        ("time,v [m/s]\ns,mph", "", 'in both "m/s" and "mph"'),
        ("time [ms],v", 'time_unit = "s"', 'in both "s" and "ms"'),
    ],
)
def test_units_that_disagree_or_stray_are_refused(tmp_path, top, options, message):
    assert message in refusal(tmp_path, driven(tmp_path, top + "\n0,1\n1,2", options=options))


@pytest.mark.parametrize("top", ["name;pack.T0, °C", ";°C\nname;pack.T0", 'name;"pack.T0\n[°C]"'])
def test_a_sheet_of_cases_gives_units_in_the_same_ways(tmp_path, top):
    (tmp_path / "cases.csv").write_text(top + "\ncold;-20", encoding="utf-8")
    [plan] = plans(tmp_path, vehicle('[sweep]\ncases = "cases.csv"'))
    assert unit(plan, "pack").parameters == {"T0": 273.15 - 20}


@pytest.mark.parametrize(
    "top",
    ["name;pack.T0_degF", "name;pack.T0[°F]", "name;pack.T0 degF", "name;pack.T0 (Ré)", "name;stop_min",
     "name;stop(min)", "name;pack.T0 [K]\n;°C", ";[Ré]\nname;pack.T0"],
)  # fmt: skip
def test_a_sheet_of_cases_refuses_the_rest(tmp_path, top):
    (tmp_path / "cases.csv").write_text(top + "\ncold;20", encoding="utf-8")
    assert "cases.csv" in refusal(tmp_path, vehicle('[sweep]\ncases = "cases.csv"'))
