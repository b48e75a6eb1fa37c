"""What a sheet says beside its cells is used or refused: titles, comments, other headers and extra cells."""

import random

import pytest
from support.scenario import feed, floats, plans, refusal, unit, vehicle, wire

from convoy.client.api.submitting import load_scenarios
from convoy.scenario.read.tables import titles
from convoy.scenario.read.tables.spreadsheet import Row

ROWS = "\n0,10\n2000,10\n"
CASES = '[sweep]\ncases = "cases.csv"\n'
CYCLE = '[tables.cycle]\nfile = "wltp.csv"\n' + wire("cycle.speed", "inverter.demand")


def driven(folder, csv, rest="", options=""):
    (folder / "c.csv").write_text(csv, encoding="utf-8")
    return vehicle(f'[tables.c]\nfile = "c.csv"\n{options}\n' + wire("c.speed", "inverter.speed", rest))


def swept(folder, csv, rest=""):
    (folder / "cases.csv").write_text(csv, encoding="utf-8")
    for name in ("wltp.csv", "city.csv"):
        (folder / name).write_text("time,speed\n0,1\n9,1\n")
    return vehicle(CYCLE + CASES + rest)


@pytest.mark.parametrize(
    "title",
    ["Highway cycle - speed in mph", "# Units: time [s] and speed [mph]\n# exported by the bench",
     "Highway cycle (MPH)", "All speeds are in miles per hour", "speed,mph\nfrom the track", "kph cycle",
     "Speed over time in km/h", "Geschwindigkeit in km/h", "speed in mph, 1 Hz", "speed and time in mph",
     "speed [furlongs]", "speed in 0.1 m/s", "Cycle (mph), 2024", "Unit: fps", "speed in yd/fortnight",
     "speed_mph", "speed/mph", "speed in KMH", "speed in km / h", "speed in km h-1", "v_km_h"],
)  # fmt: skip
def test_a_unit_in_a_title_is_not_passed_over(tmp_path, title):
    csv = f"{title}\ntime,speed{ROWS}"
    for rest in ("", "convert = true"):
        assert "in line 1 may be the column's unit" in refusal(tmp_path, driven(tmp_path, csv, rest))
    assert plans(tmp_path, driven(tmp_path, csv, "factor = 2"))


@pytest.mark.parametrize("csv", [f"time,speed{ROWS}# speed in mph", f"time,speed,note{ROWS},,all in mph"])
def test_nor_is_one_below_the_header(tmp_path, csv):
    assert '"mph" in line 4 may be' in refusal(tmp_path, driven(tmp_path, csv))


@pytest.mark.parametrize(
    "title",
    ["Speed over time, winter", "speed in m/s, time in s", "Cycle at 20 °C, up to 131 km/h", "US cycle (US)",
     "Second day: min and max of test A", "Sample time [ms],10\nMass [kg],1500\nBy the track", "Torque in Nm",
     "Duration: 30 min", "Speed in winter (measured)", "(C) 2024 the track", "Date,2024-01-02\nTime,12:00\nx",
     "wind in mph", "Recorded in Munich as a reference", "Cycle [draft]", "v_min and/or run_2"],
)  # fmt: skip
def test_a_title_that_agrees_or_is_about_something_else_changes_nothing(tmp_path, title):
    [plan] = plans(tmp_path, driven(tmp_path, f"{title}\ntime,speed,wind{ROWS}"))
    assert (floats(plan.tables[0].times_s), feed(plan, "inverter.speed").conversion) == ([0, 2000], None)


@pytest.mark.parametrize(
    "top",
    ["ms,km/h\nElapsed,Target of the driver\ntime,speed", "# units: ms, km/h\ntime,speed",
     "time,speed\n# Units: ms, km/h", "time,speed\n# exported today\n# [ms], [km/h]",
     "Speed in km/h and time in ms\ntime [ms],speed [km/h]"],
)  # fmt: skip
def test_a_row_of_units_counts_wherever_it_lies(tmp_path, top):
    [plan] = plans(tmp_path, driven(tmp_path, top + ROWS, "convert = true"))
    assert (floats(plan.tables[0].times_s), feed(plan, "inverter.speed").conversion) == ([0, 2], (1 / 3.6, 0))


@pytest.mark.parametrize(
    "title", ["# time in ms", "time/ms", "Logged in milliseconds", "Times are in minutes"]
)
def test_a_unit_of_time_in_a_title_needs_time_unit(tmp_path, title):
    csv = f"{title}\ntime,speed{ROWS}"
    assert "in line 1 may be its unit; add time_unit" in refusal(tmp_path, driven(tmp_path, csv))
    chosen = "min" if "minutes" in title else "ms"
    [plan] = plans(tmp_path, driven(tmp_path, csv, options=f'time_unit = "{chosen}"'))
    assert floats(plan.tables[0].times_s)[1] == {"min": 120_000, "ms": 2}[chosen]


@pytest.mark.parametrize(
    ("csv", "message"),
    [
        (f"speed in mph\ntime,speed [km/h]{ROWS}", 'in both "km/h" and, in line 1, "mph"'),
        (f"time in ms\ntime [s],speed{ROWS}", 'in both "s" and, in line 1, "ms"'),
        ("time [mm:ss],speed\n0:00:00,1\n25:30:00,2", 'is said to be in "mm:ss"'),
        ("time (mm:ss:ff),speed\n0:00:00,1\n0:02:15,2", 'is said to be in "mm:ss:ff"'),
        ("time,speed\n0,1\n5,1\n\ntime,speed,gear\n0,2,1\n5,2,1", "headers in both line 1 and line 5"),
        ("time,speed,note\n0,1,\n5,2,5,\n", "line 3: has more values than the 3 headings"),
    ],
)
def test_a_table_that_contradicts_itself_is_refused(tmp_path, csv, message):
    assert message in refusal(tmp_path, driven(tmp_path, csv))


@pytest.mark.parametrize("seed", range(5))
def test_any_title_can_be_searched(seed):
    rng = random.Random(seed)
    words = [*"()[],:=-/°%C", "in", "[ ]", "[s]", "and", "per", "deg", "10", "1/s", "mph", "speed", "mm:ss"]
    for _ in range(300):
        title = " ".join(rng.choices(words, k=rng.randint(0, 7)))
        found = titles.mentions([Row(1, [title])], Row(2, ["time", "speed"]), [0, 1])
        assert all(each.unit and each.line == 1 for said in found.values() for each in said), title


@pytest.mark.parametrize(
    ("csv", "message"),
    [
        ("Winter\nname,pack.T0\nfrost,250\n\nname,pack.T0,stop\nheat,310,2", "both line 2 and line 5"),
        ("name,comment\nbuilt,as is\nname,pack.T0\nheat,310", "both line 1 and line 3"),
        ("pack.T0\n250\npack.T0,stop\n310,2", "both line 1 and line 3"),
        ("pack.soc0,0.5\nname,pack.T0\nheat,310", "both line 1 and line 2"),
        ("name,pack.label,pack.key\na,x,00\nname,pack.label\nb,y", "both line 3 and line 1"),
        ("name,pack.soc0,comment\nlow,0.2,\nhigh,0,8,", "line 3: has more values"),
        ("name,pack.soc0,comment\nlow,0,2,\nhigh,0,8,", "line 2: has more cells than the header; if 0,2"),
        ("name,pack.soc0,comment,\nlow,0.2,,\nhigh,0,8,,", "line 3: has more values"),
        ("name;note;pack.soc0;pack.T0\na;;1;\nb;wet; cold;1;", "line 3: has more values"),
        ("name,pack.soc0,comment\nlow,0.2,\nhigh,,0.8,", "line 3: has more values"),
        ("Temperatures in °C\nname,pack.T0\nwarm,20", '"°C" may be the unit of "pack.T0"'),
        ("T0 in deg F\nname,pack.T0\nwarm,20", 'may be the unit of "pack.T0"'),
        ("Interval,1,min\nname,pack.soc0,stop\nwarm,1,20", '"min" may be the unit of "stop"'),
        ("stop in min\nname,stop\nwarm,20", '"min" may be the unit of "stop"'),
        ("T0 in °F\nname,pack.T0 [°C]\nwarm,20", 'in both "°C" and, in line 1, "°F"'),
        (",name,stop\n-20,cold,1\n2.5,warm,1", "column 1 has values but no heading"),
    ],
)
def test_a_sheet_that_would_lose_a_case_or_a_value_is_refused(tmp_path, csv, message):
    assert message in refusal(tmp_path, swept(tmp_path, csv))


@pytest.mark.parametrize(
    "csv",
    ["Name,Winter study\nMass [kg],1500\nBy us\nname,pack.T0\na,300",
     "pack.T0 sweep\nat 20 °C\nname,pack.T0\na,300",
     "Temperatures in K\nname,pack.T0 [K],stop\na,300,1", ",K\nDraft\nname,pack.T0 [K]\na,300",
     "name,pack.T0,comment\na,300,dry,", ",name,pack.T0\n0,a,300", "name,pack.T0,Source\na,300,spec.xlsx"],
)  # fmt: skip
def test_an_ordinary_sheet_of_cases_is_still_read(tmp_path, csv):
    [plan] = plans(tmp_path, swept(tmp_path, csv))
    assert unit(plan, "pack").parameters == {"T0": 300}


@pytest.mark.parametrize(
    ("heading", "cell", "meant"),
    [("cycle", "city.csv", "cycle.file"), ("Cycle", "city", "cycle.file"),
     ("route", "city.csv", "cycle.file"),
     ("Drive cycle", "new.MF4", "cycle.file"), ("pack", "cells_lfp", "pack.model"),
     ("battery", "voltcell/cells_lfp", "pack.model")],
)  # fmt: skip
def test_a_column_of_files_or_models_is_no_label_until_declared(tmp_path, heading, cell, meant):
    csv = f"name,{heading}\na,{cell}"
    assert f'did you mean "{meant}"? If it is only a label' in refusal(tmp_path, swept(tmp_path, csv))
    [plan] = plans(tmp_path, swept(tmp_path, csv, f'labels = ["{heading}"]'))
    assert plan.stated.labels[heading] == cell


def test_a_folder_holds_scenarios_in_any_letter_case(tmp_path):
    for name in ("COLD.TOML", "Mild.Toml", "warm.toml", ".hidden.TOML"):
        (tmp_path / name).write_text(vehicle())
    assert [each.name for each in load_scenarios(tmp_path)] == ["COLD", "Mild", "warm"]


def fed(folder, csv, column, rest="convert = true"):
    return driven(folder, csv, rest).replace("c.speed", f"c.{column}")


@pytest.mark.parametrize(
    "title",
    ["Duration [min],30", "Duration [h],1", "Duration [min],30\n", "Route 7,x,Top speed [km/h],131",
     "Duration [min],30,Top speed [km/h],131"],
)  # fmt: skip
def test_a_key_and_its_value_give_no_unit_to_the_column_below(tmp_path, title):
    csv = f"{title}\ntime_s,gear,speed_mph\n0,1,0\n10,1,36"
    [plan] = plans(tmp_path, fed(tmp_path, csv, "speed_mph"))
    assert floats(plan.tables[0].times_s) == [0, 10]
    assert feed(plan, "inverter.speed").conversion == (0.44704, 0)


@pytest.mark.parametrize(
    ("top", "column", "message"),
    [
        ("time,speed_mph\ns,km/h", "speed_mph", 'in both "mph" and "km/h"'),
        ("ms,m/s\ntime_s,v", "v", 'in both "s" and "ms"'),
        ("Duration [min],unknown\ntime,v", "v", "add time_unit"),
        ("Time in ms, 2024-03-14\ntime,v", "v", "add time_unit"),
        ("Logged in ms,14.03.2024\ntime,v", "v", "add time_unit"),
        ("Logged in ms, 2024\ntime,v", "v", "add time_unit"),
        ("Time in ms,7\ntime,v", "v", "add time_unit"),
        ("Speed in mph\ntime,v,engine_speed", "v", "may be the column's unit"),
        ("Speeds in mph\ntime,v,speed", "v", "may be the column's unit"),
        ("s,km/h,\ntime,w,v", "v", "may be the column's unit"),
        ("time,w,v\ns,km/h,", "v", "may be the column's unit"),
        ("v,1,mph\ntime,v", "v", "line 1"),
    ],
)
def test_a_unit_that_may_be_a_columns_is_not_lost(tmp_path, top, column, message):
    rows = (
        "\n0,1,1\n9,1,1" if max(line.count(",") for line in top.split("\n") if "time" in line) > 1 else ROWS
    )
    assert message in refusal(tmp_path, fed(tmp_path, top + rows, column, ""))


@pytest.mark.parametrize(
    "top",
    ["Sample time,100,ms\ntime,speed", "Duration,30,min\ntime,speed", "Max speed,131,km/h\ntime,speed",
     "Engine,PS\ntime [s],speed [m/s]", "Author,Pascal\ntime,speed", "wind in mph\ntime,speed,wind_speed",
     "Max speed,131,km/h\ntime,gear,speed", "Mass [kg],2024\ntime,speed", "Duration [s],1800\ntime,speed",
     "s,m/s,,\ntime,speed,gear,note", "Period (ms),2000\ntime,speed", "Duration,30,min,about\ntime,speed"],
)  # fmt: skip
def test_a_data_loggers_lines_change_nothing(tmp_path, top):
    rest = ",1" * top.rpartition("\n")[2].count(",")
    [plan] = plans(tmp_path, driven(tmp_path, f"{top}\n0{rest}\n2000{rest}"))
    assert (floats(plan.tables[0].times_s), feed(plan, "inverter.speed").conversion) == ([0, 2000], None)


def test_a_stated_unit_settles_a_word_that_only_may_be_one(tmp_path):
    [plan] = plans(tmp_path, fed(tmp_path, "time,p_atm\ns,Pa" + ROWS, "p_atm", "factor = 1"))
    assert plan.stated.column_units == {"c.p_atm": "Pa"}


@pytest.mark.parametrize(
    "title",
    ["Results in kWh per 100 km", "Range test (km)", "SOC % study", "Step,3 of the plan",
     "Step,3 of the plan\nBy us", "Temperatures in K", "Rev 3,Mass [kg],23"],
)  # fmt: skip
def test_a_title_about_another_quantity_leaves_the_cases_alone(tmp_path, title):
    [plan] = plans(tmp_path, swept(tmp_path, f"{title}\nname,pack.T0,pack.soc0\na,300,1"))
    assert unit(plan, "pack").parameters == {"T0": 300, "soc0": 1}


@pytest.mark.parametrize(
    "top",
    ["Temperatures in °C,14.03.2024\nname,pack.soc0,pack.T0", "Temperatures in °C,7\nname,pack.soc0,pack.T0",
     "Rev 3,x,Ambient [degC],23\nname,pack.soc0,pack.T0", ",Temperature [°C],\nname,constants.t,pack.T0",
     ",°C,\nname,constants.t,pack.T0", "name,constants.t,pack.T0\n,°C,",
     "Temperatures in °C\nname,constants.t [°C],pack.T0"],
)  # fmt: skip
def test_a_case_is_refused_if_its_number_may_be_in_a_titles_unit(tmp_path, top):
    said = refusal(
        tmp_path, 'keep = ["*", "constants.t"]\n' + swept(tmp_path, top + "\na,1,20", "[constants]\nt = 0")
    )
    assert 'may be the unit of "pack.T0"; put "[' in said


def test_so_is_a_constant_or_a_resolution(tmp_path):
    rest = "[constants]\nv = 0\n" + wire("constants.v", "inverter.speed")
    assert '"mph" in line 1' in refusal(tmp_path, swept(tmp_path, "In mph\nname,constants.v\na,9", rest))
    assert plans(tmp_path, swept(tmp_path, "In kWh\nname,constants.v\na,9", rest))
    assert '"mV" may be' in refusal(tmp_path, swept(tmp_path, "In mV\nname,resolutions.*\na,9"))


@pytest.mark.parametrize("header", ["name,pack.T0,,name", "name,pack.T0,note,Name", "name,pack.T0,,case"])
def test_two_tables_of_cases_side_by_side_are_not_merged(tmp_path, header):
    csv = f"{header},pack.soc0\ncold,250,,low,0.2\nhot,310,,high,0.8"
    assert "columns 1 and 4 both name cases" in refusal(tmp_path, swept(tmp_path, csv))
    assert len(plans(tmp_path, swept(tmp_path, csv.replace("low", "cold").replace("high", "hot")))) == 2


@pytest.mark.parametrize(
    "header", ["name,pack.T0,,Variante", "Fall,pack.T0,,Fall", "Fall,pack.T0,,name", "ID,pack.T0,,ID"]
)
def test_nor_is_one_whose_names_have_any_other_heading(tmp_path, header):  # bug 147
    csv = f"{header},pack.soc0\ncold,250,,low,0.2\nhot,310,,high,0.8"
    assert "put all cases under one header" in refusal(tmp_path, swept(tmp_path, csv))
    assert len(plans(tmp_path, swept(tmp_path, csv.replace("low", "cold").replace("high", "hot")))) == 2


def test_a_label_may_follow_a_spacer(tmp_path):  # bug 147
    csv = "name,pack.T0,,driver,pack.soc0\ncold,250,,calm,0.2\nhot,310,,brisk,0.8"
    assert 'add labels = ["driver"]' in refusal(tmp_path, swept(tmp_path, csv))
    assert plans(tmp_path, swept(tmp_path, csv) + '\nlabels = ["driver"]')
    for old, new in ("brisk", "calm"), ("driver", "notes"), (",,", ","):
        assert plans(tmp_path, swept(tmp_path, csv.replace(old, new)))


@pytest.mark.xfail(strict=True, reason="bug 147: without names it looks like more columns after a spacer")
def test_nor_is_a_second_table_that_has_no_column_of_names(tmp_path):
    assert refusal(tmp_path, swept(tmp_path, "name,pack.T0,,pack.soc0\ncold,250,,0.2\nhot,310,,0.8"))


def test_a_column_of_files_with_backslashes_is_no_label(tmp_path):
    (tmp_path / "cycles").mkdir()
    (tmp_path / "cycles/town.csv").touch()
    assert 'did you mean "cycle.file"?' in refusal(
        tmp_path, swept(tmp_path, "name,Route\na,cycles\\town.csv")
    )


@pytest.mark.parametrize(
    "top",
    ["Time [ms],1,2", "Time [ms],,4711", "All times in ms,14:32:05", '"Logged in ms, 03/14"',
     "Duration [min],ca. 30,Distance [km],ca. 23", "Duration [min],30 min,Distance [km],23 km",
     "Duration [min],,Distance [km],", "Duration [min],Top speed [m/s]"],
)  # fmt: skip
def test_a_unit_of_time_above_the_header_is_neither_dropped_nor_guessed(tmp_path, top):
    assert "add time_unit" in refusal(tmp_path, driven(tmp_path, f"{top}\nt,speed{ROWS}"))
    [plan] = plans(tmp_path, driven(tmp_path, f"{top}\nt [s],speed{ROWS}"))
    assert floats(plan.tables[0].times_s) == [0, 2000]


def test_nor_is_one_above_a_cases_stop(tmp_path):
    said = refusal(tmp_path, swept(tmp_path, "Times in min,14:32\nname,stop\na,2"))
    assert '"min" may be the unit of "stop"' in said


def test_a_quantitys_unit_is_not_only_for_the_column_of_that_name(tmp_path):
    csv = "Speed in mph\ntime,speed,v_target\n0,1,1\n9,1,1"
    assert "may be the column's unit" in refusal(tmp_path, fed(tmp_path, csv, "v_target", ""))


@pytest.mark.parametrize(
    "top", ["Units,C", ",C", ",Start temperature (C)", "Temperatures (F)", "Temperatures C", "All \u00baC"]
)
def test_degrees_need_no_sign(tmp_path, top):
    assert 'may be the unit of "pack.T0"' in refusal(tmp_path, swept(tmp_path, f"{top}\nname,pack.T0\na,30"))


@pytest.mark.parametrize("top", ["(C) 2024 the track", "Variant C"])
def test_not_every_c_is_a_unit(tmp_path, top):
    assert plans(tmp_path, swept(tmp_path, f"{top}\nname,pack.T0\na,300"))


@pytest.mark.parametrize(
    ("first", "second"), [("time [s]", "Time [s]"), ("time", "t [s]"), ("time", "time.1"), ("t", "time")]
)
def test_a_second_table_does_not_run_on_the_first_ones_times(tmp_path, first, second):
    csv, column = f"{first},v,,{second},w\n0,1,,0,1\n5,1,,10,1", "v" if first == "t" else "w"
    assert "may hold the times" in refusal(tmp_path, fed(tmp_path, csv, column, ""))
    assert plans(tmp_path, fed(tmp_path, csv.replace("10", "5"), column, ""))


@pytest.mark.parametrize("header", ["time,time_ms,v", "time,T,v", "time,v,time.1"])
def test_other_rising_columns_are_no_second_table(tmp_path, header):
    assert plans(tmp_path, fed(tmp_path, f"{header}\n0,0,0\n5,7,7", "v", ""))
