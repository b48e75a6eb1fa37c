"""A sheet of cases loses no case and no setting, and each of its numbers has a stated unit."""

import re

import pytest
from support.scenario import MODELS, floats, interface, plans, refusal, unit, vehicle, wire

from convoy.client.api.submitting import load_scenarios
from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import resolve, resolve_all
from convoy.scenario.resolve.unresolve import pinned

CASES = '[sweep]\ncases = "cases.csv"\n'
CYCLE = '[tables.cycle]\nfile = "wltp.csv"\n' + wire("cycle.speed", "inverter.demand")
INPUTS = 'units = "inputs"\n'


def swept(folder, csv, rest="", units=INPUTS):
    (folder / "cases.csv").write_text(csv, encoding="utf-8")
    for name in ("wltp.csv", "city.csv"):
        (folder / name).write_text("time,speed\n0,1\n9,1\n")
    return vehicle(CYCLE + CASES + units + rest)


@pytest.mark.parametrize(
    "csv",
    ["name,pack.T0\na,20", "Temperatures in °C\nname,pack.T0\na,20", "name,pack.T0,unit\na,20,°C",
     "name,pack.T0 [-]\na,20"],
)  # fmt: skip
def test_a_cases_number_states_its_unit(tmp_path, csv):  # bugs 375 and 716
    assert 'add units."pack.T0" = "K" to [sweep]' in refusal(tmp_path, swept(tmp_path, csv, units=""))
    for units, kelvin in ('units = { "pack.T0" = "degC" }', 293.15), (INPUTS, 20):
        if units == INPUTS and "°C" in csv:
            assert 'says "°C"' in refusal(tmp_path, swept(tmp_path, csv))
            continue
        [plan] = plans(tmp_path, swept(tmp_path, csv, units=units))
        assert unit(plan, "pack").parameters == {"T0": kelvin}
        assert resolve(pinned(plan), MODELS) == plan


def test_so_does_one_for_a_constant_or_a_resolution(tmp_path):
    csv, rest = "name,constants.v\na,9", "\n[constants]\nv = 0\n" + wire("constants.v", "inverter.speed")
    assert "states no unit" in refusal(tmp_path, swept(tmp_path, csv, rest, ""))
    assert "states no unit" in refusal(tmp_path, swept(tmp_path, csv, rest.replace("0", '"0 km/h"')))
    for units in INPUTS, 'units = { "constants.v" = "m/s" }':
        assert floats(plans(tmp_path, swept(tmp_path, csv, rest, units))[0].tables[1].values) == [9]
    csv = "In mV\nname,resolutions.*\na,9"
    assert 'add units = "inputs"' in refusal(tmp_path, swept(tmp_path, csv, units=""))
    assert plans(tmp_path, swept(tmp_path, csv))[0].connections[0].resolution == 9


def test_a_whole_number_may_state_its_models_own_unit(tmp_path):
    model = interface("acme/m", parameters=(Variable("wait", "Int32", unit="ms"),))
    (tmp_path / "n.toml").write_text('step = 1\nstop = 1\nunits.a.model = "acme/m"\n' + CASES)

    def wait(heading):
        (tmp_path / "cases.csv").write_text(f"{heading}\n20")
        return unit(resolve_all(load(tmp_path / "n.toml"), [model])[0], "a").parameters["wait"]

    assert wait("a.wait [ms]") == 20
    for heading, why in ("a.wait", "states no unit"), ("a.wait [s]", "whole number"):
        with pytest.raises(Refused, match=why):
            wait(heading)


@pytest.mark.parametrize(
    "text",
    [vehicle('[sweep.grid]\npack.T0 = [40, "5 °C"]'), vehicle('[sweep.grid]\nstop = [30, "1 min"]'),
     vehicle(CASES + INPUTS)],
)  # fmt: skip
def test_a_list_gives_all_its_values_a_unit_or_none(tmp_path, text):
    (tmp_path / "cases.csv").write_text("pack.T0\n40\n5 degC")
    assert "give each its unit" in refusal(tmp_path, text)


@pytest.mark.parametrize("second", ["pack.soc0\n0.2\n0.8", "name,pack.soc0\ncold,0.2\nhot,0.8"])
def test_two_blocks_of_cases_need_a_range(tmp_path, second):  # bug 147
    csv = "\n".join(map("{},,{}".format, ["name,pack.T0", "cold,250", "hot,310"], second.split("\n")))
    ranges = re.findall(r'range = "[\w:]+"', refusal(tmp_path, swept(tmp_path, csv)))
    found = [unit(plans(tmp_path, swept(tmp_path, csv, each))[0], "pack").parameters for each in ranges]
    assert found == [{"T0": 250}, {"soc0": 0.2}, {"T0": 250, "soc0": 0.2}]


def test_a_second_column_of_names_starts_a_second_table(tmp_path):
    csv = "name,pack.T0,Name,pack.soc0\ncold,250,low,0.2"
    assert "columns 1 and 3 both name cases" in refusal(tmp_path, swept(tmp_path, csv))


@pytest.mark.parametrize(("key", "seconds"), [("delay_steps", "delay"), ("sample_steps", "period")])
def test_another_step_does_not_rescale_a_delay_or_a_period(tmp_path, key, seconds):
    car, grid = (
        vehicle(wire("inverter.current", "pack.current", f"{key} = 4")),
        "[sweep.grid]\nstep = [0.1, 0.05]",
    )
    (tmp_path / "van.toml").write_text(car)
    for text in car + grid, 'base = "van.toml"\nstep = 0.05\nsweep.grid.stop = [1]':
        assert f"{seconds} = 0.4 for {key} = 4" in refusal(tmp_path, text)
    found = plans(tmp_path, car.replace(f"{key} = 4", f"{seconds} = 0.4") + grid)
    assert [getattr(plan.connections[0], key) for plan in found] == [4, 8]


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
        ("Interval,1,min\nname,pack.soc0,stop\nwarm,1,20", '" in line 1 may be its unit'),
        ("stop in min\nname,stop\nwarm,20", '"min" in line 1 may be its unit'),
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
    csv = f"name,{heading},pack.soc0\na,{cell},1"
    assert f'did you mean "{meant}"? If it is only a label' in refusal(tmp_path, swept(tmp_path, csv))
    [plan] = plans(tmp_path, swept(tmp_path, csv, f'labels = ["{heading}"]'))
    assert plan.stated.labels[heading] == cell


def test_a_folder_holds_scenarios_in_any_letter_case(tmp_path):
    for name in ("COLD.TOML", "Mild.Toml", "warm.toml", ".hidden.TOML"):
        (tmp_path / name).write_text(vehicle())
    assert [each.name for each in load_scenarios(tmp_path)] == ["COLD", "Mild", "warm"]


def test_a_column_of_files_with_backslashes_is_no_label(tmp_path):
    (tmp_path / "cycles").mkdir()
    (tmp_path / "cycles/town.csv").touch()
    assert 'did you mean "cycle.file"?' in refusal(
        tmp_path, swept(tmp_path, "name,Route\na,cycles\\town.csv")
    )


@pytest.mark.parametrize(
    "csv",
    ["name,pack.T0,class\ncold,5,C\nhot,40,F", "name,pack.T0,notes\ncold,5,soaked at -20 °C\nhot,40,",
     "name,pack.T0\ncold,5\nC,", "name,pack.T0\n# winter\ncold,5\nas built,"],
)  # fmt: skip
def test_a_label_or_a_name_is_no_unit_and_a_comment_no_case(tmp_path, csv):  # bug 360
    first, _ = plans(tmp_path, swept(tmp_path, csv))
    assert unit(first, "pack").parameters == {"T0": 5}


def test_a_column_named_like_an_input_that_nothing_feeds_is_no_label(tmp_path):  # bug 364
    csv = "name,on,pack.soc0\nfirst,yes,0\nsecond,no,1"
    assert 'did you mean "inverter.on"' in refusal(tmp_path, swept(tmp_path, csv))
    assert plans(
        tmp_path, swept(tmp_path, csv, "[constants]\nc = true\n" + wire("constants.c", "inverter.on"))
    )
    assert plans(tmp_path, swept(tmp_path, "name,speed,pack.soc0\nfirst,slow,1"))


def test_a_swept_resolution_keeps_its_place(tmp_path):  # bug 372
    def text(entries, key):
        wires = wire("pack.voltage", "inverter.dc_voltage") + wire("inverter.current", "pack.current")
        return vehicle(f'{wires}[resolutions]\n{entries}\n[sweep.grid]\n"resolutions.{key}" = [0.5]')

    def resolutions(*arguments):
        return [each.resolution for each in plans(tmp_path, text(*arguments))[0].connections]

    assert resolutions('"*" = 1\n"pack.*" = 0.01', "*") == [0.5, 0.01]
    assert resolutions('"pack.*" = 0.01\n"*" = 1', "pack.*") == [1, 0.5]
    assert "would change nothing" in refusal(tmp_path, text('"*" = 1\n"p*" = 2\n"i*" = 3', "*"))


@pytest.mark.parametrize(("to", "how"), [("demand", ""), ("speed", "factor = 0.278")])
def test_a_sweep_does_not_feed_two_units_in_one_way(tmp_path, to, how):  # bug 378
    for name, measure in ("a", "km/h"), ("b", "mph"), ("c", "kph"):
        (tmp_path / f"{name}.csv").write_text(f"time,v [{measure}]\n0,60\n9,60\n")

    def night(second, to=to, how=how):
        files = f'[tables.c]\nfile = "a.csv"\n[sweep.grid]\nc.file = ["a.csv", "{second}"]\n'
        return vehicle(wire("c.v", f"inverter.{to}", how) + files)

    assert 'is in "mph" here and in "km/h" elsewhere' in refusal(tmp_path, night("b.csv"))
    assert plans(tmp_path, night("c.csv"))
    assert plans(tmp_path, night("b.csv", "speed", "convert = true"))
    constant = '[constants]\nv = "96 km/h"\n' + wire("constants.v", f"inverter.{to}", how)
    csv = "name,constants.v [mph]\nus,60" + "\nown," * (not how)
    assert "elsewhere, but reaches" in refusal(tmp_path, swept(tmp_path, csv, constant))


def test_nor_another_unit_than_its_vehicles_to_an_input_that_has_none(tmp_path):  # bug 3174
    def night(measure, to="demand", how=""):
        constant = '[constants]\nv = "96 km/h"\n' + wire("constants.v", f"inverter.{to}", how)
        (tmp_path / "cases.csv").write_text(f"name,constants.v [{measure}]\nus,60")
        return vehicle(CASES + constant)

    assert 'is in "mph" here and in "km/h" elsewhere' in refusal(tmp_path, night("mph"))
    assert plans(tmp_path, night("kph")) and plans(tmp_path, night("mph", "speed", "convert = true"))


def test_a_numbered_baseline_is_no_comment(tmp_path):  # bug 385
    assert len(plans(tmp_path, swept(tmp_path, "name,pack.T0\n# 1,\n# 2,300\n# 3,310"))) == 3


def test_a_sweep_over_a_constant_that_nothing_reads_is_refused(tmp_path):  # bug 385
    text = swept(tmp_path, "name,constants.v\nslow,1\nfast,2", "[constants]\nv = 0\n")
    assert "constants.v would change nothing" in refusal(tmp_path, text)
    assert plans(tmp_path, 'keep = ["*", "constants.*"]\n' + text)


def test_a_case_that_is_commented_out_makes_no_runs_of_comments(tmp_path):  # bug 444
    csv = "name,pack.T0\n# cold cases\none,250\n# two,300"
    assert "starts like the comment in line 2" in refusal(tmp_path, swept(tmp_path, csv))
    assert len(plans(tmp_path, swept(tmp_path, "name,pack.T0\n# cold cases\n# 1,\n# 2,300"))) == 2


@pytest.mark.parametrize("top", ["name;pack.T0, °C", ";°C\nname;pack.T0", 'name;"pack.T0\n[°C]"'])
def test_a_sheet_of_cases_gives_units_in_the_same_ways(tmp_path, top):
    (tmp_path / "cases.csv").write_text(top + "\ncold;-20", encoding="utf-8")
    [plan] = plans(tmp_path, vehicle('[sweep]\ncases = "cases.csv"'))
    assert unit(plan, "pack").parameters == {"T0": 273.15 - 20}


@pytest.mark.parametrize(
    "top",
    ["name;pack.T0_degF", "name;pack.T0[Ré]", "name;pack.T0 degF", "name;pack.T0 (Ré)", "name;stop_min",
     "name;stop(laps)", "name;pack.T0 [K]\n;°C", ";[Ré]\nname;pack.T0"],
)  # fmt: skip
def test_a_sheet_of_cases_refuses_the_rest(tmp_path, top):
    (tmp_path / "cases.csv").write_text(top + "\ncold;20", encoding="utf-8")
    said = refusal(tmp_path, vehicle('[sweep]\ncases = "cases.csv"'))
    assert "cases.csv" in said and "no case sets anything" not in said


def test_a_first_case_that_looks_like_a_unit_is_not_dropped(tmp_path):  # bug 2320
    assert 'not "K"' in refusal(tmp_path, swept(tmp_path, "pack.T0\nK\n280\n290"))


@pytest.mark.parametrize("csv", [",°C,enum\nname,pack.T0,note\na,20,", "°C\npack.T0\n20"])
def test_inputs_does_not_overrule_a_unit_above_a_heading(tmp_path, csv):  # bug 800
    assert '"°C" in line 1 may be its unit' in refusal(tmp_path, swept(tmp_path, csv))


def test_a_row_of_units_may_hold_one_that_only_the_model_knows(tmp_path):
    model = interface("acme/m", parameters=(Variable("T", unit="K"), Variable("k", unit="N/mm")))
    (tmp_path / "n.toml").write_text('step = 1\nstop = 1\nunits.a.model = "acme/m"\n' + CASES)
    (tmp_path / "cases.csv").write_text("name,a.T,a.k\n,degC,N/mm\nsoft,20,5")
    assert unit(resolve_all(load(tmp_path / "n.toml"), [model])[0], "a").parameters == {"T": 293.15, "k": 5}


def test_a_factor_for_a_plain_constant_does_not_serve_one_with_a_unit(tmp_path):  # bug 805
    csv, scaled = "name,constants.v [mph]\na,9", wire("constants.v", "inverter.speed", "factor = 1")
    assert "write it in [constants]" in refusal(
        tmp_path, swept(tmp_path, csv, f"[constants]\nv = 3\n{scaled}")
    )
    assert plans(tmp_path, swept(tmp_path, csv, f'[constants]\nv = "3 mph"\n{scaled}'))


@pytest.mark.parametrize(
    "csv",
    ['"name, pack.soc0"\n"cold, 0.2"', "name stop\nshort 2\nlong 4", "name\ncold\nhot",
     'stop;name, pack.mode\n1;cold, eco', "pack.soc0,name stop\n1,short 2", "name,pack.soc0\ncold,",
     'stop;pack.label, pack.seed\n1;x, 2', 'stop;name, soc\n1;cold, 0.2', 'stop;name|soc\n1;cold|0.2'],
)  # fmt: skip
def test_a_sheet_whose_columns_are_not_split_or_set_nothing_is_refused(tmp_path, csv):  # bug 2022
    assert "a column of its own" in refusal(tmp_path, swept(tmp_path, csv))


def test_a_label_may_still_be_a_phrase(tmp_path):
    assert plans(tmp_path, swept(tmp_path, "pack.soc0;reason for stop;town, country\n1;empty;Ulm, Germany"))


@pytest.mark.parametrize("key", ['sheet = "a"', 'decimal = ","', 'labels = ["a"]'])
def test_a_sheets_keys_need_a_sheet(tmp_path, key):
    assert "add cases" in refusal(tmp_path, vehicle(f"[sweep]\n{key}\ngrid.stop = [1]"))


@pytest.mark.parametrize("header", ["name,note", "name,pack.label", "note,pack.label", "pack.label,name"])
def test_a_comment_never_becomes_a_case(tmp_path, header):  # bug 2018
    csv = header + ",stop\n{}\ncold,x,1\nhot,y,2"
    for comment in "# cold, then hot", "# 2 cases, cold first":
        assert "starts like a comment" in refusal(tmp_path, swept(tmp_path, csv.format(comment)))
        assert len(plans(tmp_path, swept(tmp_path, csv.format(f'"{comment}"')))) == 2


@pytest.mark.parametrize(
    "csv", ["Temperatures in °C\nname,pack.T0\nown,\na,20", "name,pack.T0,unit\na,20,°C"]
)
def test_inputs_is_not_believed_against_a_title(tmp_path, csv):  # bug 2160
    assert 'in "K", but its sheet says "°C"' in refusal(tmp_path, swept(tmp_path, csv))


@pytest.mark.parametrize("top", ["stop,pack.T0[degC]", "stop,pack.T0(degC)", "stop,pack.T0\ns,degC"])
def test_a_sheet_of_cases_takes_a_tables_spellings(tmp_path, top):  # bug 2069
    [plan] = plans(tmp_path, swept(tmp_path, top + "\n# cold\n1,-20", units=""))
    assert unit(plan, "pack").parameters == {"T0": 273.15 - 20}
