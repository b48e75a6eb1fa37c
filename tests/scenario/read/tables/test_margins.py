"""What stands beside a sheet's values, or under them, counts like its titles."""

import openpyxl
import pytest
from msgspec.structs import replace
from support.scenario import MODELS, floats, interface, plans, refusal, unit, vehicle, wire

from convoy.errors import Refused
from convoy.scenario.model.interface import Variable
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import resolve, resolve_all
from convoy.scenario.resolve.unresolve import pinned

SWEEP = '[sweep]\ncases = "cases.csv"\n'


def swept(folder, csv, rest=""):
    (folder / "cases.csv").write_text(csv, encoding="utf-8")
    return vehicle(rest + SWEEP)


def driven(folder, csv, column="speed"):
    (folder / "c.csv").write_text(csv, encoding="utf-8")
    return vehicle('[tables.c]\nfile = "c.csv"\n' + wire(f"c.{column}", "inverter.speed"))


def planned(folder, csv, model, rest=""):
    (folder / "cases.csv").write_text(csv, encoding="utf-8")
    (folder / "car.toml").write_text(f'step = 1\nstop = 1\n[units.a]\nmodel = "acme/m"\n{rest}{SWEEP}')
    return resolve_all(load(folder / "car.toml"), [model])


@pytest.mark.parametrize(
    "csv",
    ["name,pack.T0\ncold,5\nhot,40\n\nAll temperatures in °C", "name,pack.T0\n# in °C\ncold,5\nhot,40",
     "name,pack.T0,,Temperatures in °C\ncold,5\nhot,40", "name,pack.T0,unit\ncold,5,C\nhot,40,F",
     "name,pack.T0,notes\ncold,5,given in °C\nhot,40,summer", "name,pack.T0,scale\ncold,5,°C\nhot,40,°F"],
)  # fmt: skip
def test_a_unit_beside_or_under_the_cases_is_not_dropped(tmp_path, csv):  # bug 360
    assert 'may be the unit of "pack.T0"' in refusal(tmp_path, swept(tmp_path, csv))
    assert plans(tmp_path, swept(tmp_path, csv.replace("pack.T0", "pack.T0 [K]")))


@pytest.mark.parametrize(
    "csv",
    ["name,pack.T0,class\ncold,5,C\nhot,40,F", "name,pack.T0,notes\ncold,5,soaked at -20 °C\nhot,40,",
     "name,pack.T0\ncold,5\nC,", "name,pack.T0\n# winter\ncold,5\nas built,"],
)  # fmt: skip
def test_a_label_or_a_name_is_no_unit_and_a_comment_no_case(tmp_path, csv):  # bug 360
    first, _ = plans(tmp_path, swept(tmp_path, csv))
    assert unit(first, "pack").parameters == {"T0": 5}


@pytest.mark.parametrize(
    "csv",
    ["time,speed,unit\n0,0,km/h\n20,72,km/h", "time,speed,,Speeds in km/h\n0,0\n20,72",
     "time,speed,,Notes\n0,0,,All speeds km/h\n20,72", "time;speed;[mph]\n0;0\n20;72"],
)  # fmt: skip
def test_a_unit_beside_a_table_is_not_dropped(tmp_path, csv):  # bug 360
    assert "may be the column's unit" in refusal(tmp_path, driven(tmp_path, csv))


@pytest.mark.parametrize(
    "csv",
    ["time,speed,gear\n0,0,s\n20,72,h", "time,speed,gusts [km/h]\n0,0,\n20,72,",
     "time,speed,event\n0,0,start\n20,72,limit 50 km/h", "time,speed,phase\n0,0,Low\n20,72,mph display",
     "time,speed,stamp\n0,0,2024-03-14T10:00:00\n20,72,2024-03-14T10:00:20",
     "time,speed,unit\n0,0,m/s\n20,72,m/s", "T,speed\n0,0\n20,72", "time,speed,wind_mph\n0,0,\n20,72,",
     "speed,t\n0,0\n72,20", "speed,T [s]\n0,0\n72,20", "t,lap time,speed\n0,5,0\n20,2,72"],
)  # fmt: skip
def test_a_tables_other_columns_do_no_harm(tmp_path, csv):  # bugs 360 and 361
    [plan] = plans(tmp_path, driven(tmp_path, csv))
    assert (floats(plan.tables[0].times_s), floats(plan.tables[0].values)) == ([0, 20], [0, 72])


@pytest.mark.parametrize(
    "header", ["Seconds,speed,T", "timestamp,T,speed", "x,T,speed", "T,speed,Elapsed [s]", "sec,t,speed"]
)
def test_a_temperature_is_not_taken_for_the_time(tmp_path, header):  # bug 361
    assert "name it with time =" in refusal(tmp_path, driven(tmp_path, f"{header}\n0,0,0\n20,30,80"))


@pytest.mark.parametrize(
    ("heading", "first", "last"),
    [("sec", 5, 100), ("Temps", 5, 100), ("Zeit [hh:mm:ss]", "0:00:05", "0:01:40"), ("Zeit [Sek.]", 5, 100),
     ("Time", "0:05", "1:40"), ("Time (UTC)", "2024-03-14 10:00", "2024-03-14 10:02")],
)  # fmt: skip
def test_a_second_tables_times_may_be_written_in_any_way(tmp_path, heading, first, last):  # bug 362
    csv = f"time [s],speed,,{heading},wind\n0,0,,{first},0\n20,5,,{last},10\n"
    assert "may hold the times" in refusal(tmp_path, driven(tmp_path, csv, "wind"))


@pytest.mark.parametrize("top", ["name,constants.soc [-]", "name,constants.soc\n,-"])
def test_a_fraction_for_a_constant_is_no_percentage(tmp_path, top):  # bug 363
    def fed(measure):
        model = interface("acme/m", inputs=(Variable("u", unit=measure),), outputs=(Variable("y"),))
        rest = "[constants]\nsoc = 50\n" + wire("constants.soc", "a.u")
        return floats(planned(tmp_path, f"{top}\nfull,0.8", model, rest)[0].tables[0].values)

    assert fed(None) == fed("1") == fed("V") == [0.8]
    with pytest.raises(Refused, match='"-" in line 1'):
        fed("%")


def test_a_column_named_like_an_input_that_nothing_feeds_is_no_label(tmp_path):  # bug 364
    csv = "name,on\nfirst,yes\nsecond,no"
    assert 'did you mean "inverter.on"' in refusal(tmp_path, swept(tmp_path, csv))
    assert plans(
        tmp_path, swept(tmp_path, csv, "[constants]\nc = true\n" + wire("constants.c", "inverter.on"))
    )
    assert plans(tmp_path, swept(tmp_path, "name,speed\nfirst,slow"))


@pytest.mark.parametrize("heading", ["a.T", "a.cells[2]"])
def test_a_rerun_on_current_models_remembers_a_titles_unit(tmp_path, heading):  # bug 367
    def model(measure):
        one = Variable("T", unit=measure)
        cells = replace(one, name="cells", shape=(2,), cells=2)
        return interface("acme/m", outputs=(Variable("y"),), parameters=(one, cells))

    csv = f"All temperatures in °C\nname,{heading}\nhot,40"
    [plan] = planned(tmp_path, csv, model("degC"), "parameters.cells = [1, 2]\n")
    assert resolve(pinned(plan), [model("degC")]) == plan
    with pytest.raises(Refused, match="may be the unit of"):
        resolve(pinned(plan, current_models=True), [model("K")])


@pytest.mark.parametrize(
    ("heading", "first", "last"),
    [("t_motor", 20, 25), ("t_shaft_degC", 0, 25), ("timestamp", 1700000000, 1700000060), ("time_min", 0, 1),
     ("Time of day", "14:00:00", "14:01:00")],
)  # fmt: skip
def test_a_temperature_or_the_same_clock_starts_no_second_table(tmp_path, heading, first, last):  # bug 370
    [plan] = plans(tmp_path, driven(tmp_path, f"time,gear,{heading},speed\n0,1,{first},0\n60,1,{last},20"))
    assert floats(plan.tables[0].times_s) == [0, 60]


@pytest.mark.parametrize(
    ("heading", "first", "last"), [("t_ref", 0, 500), ("time_min", 0, 90), ("Time", 100, 160)]
)
def test_but_another_clock_does(tmp_path, heading, first, last):  # bug 370
    csv = f"time,gear,{heading},speed\n0,1,{first},0\n60,1,{last},20"
    assert "may hold the times" in refusal(tmp_path, driven(tmp_path, csv))


@pytest.mark.parametrize(("text", "is_read"), [("Low phase", True), ("Speeds in mph", False)])
def test_a_text_that_is_merged_across_a_table_is_a_remark(tmp_path, text, is_read):  # bug 370
    book = openpyxl.Workbook()
    for row in ["phase", "time", "speed"], [text], [None, 0, 0], [None, 20, 20]:
        book.active.append(row)
    book.active.merge_cells("A2:C2")
    book.save(tmp_path / "c.xlsx")
    scenario = driven(tmp_path, "").replace("c.csv", "c.xlsx")
    if is_read:
        assert floats(plans(tmp_path, scenario)[0].tables[0].values) == [0, 20]
    else:
        assert '"mph" in line 2' in refusal(tmp_path, scenario)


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


def test_times_of_day_do_not_leave_a_run_only_the_first_row(tmp_path):  # bug 379
    def extended(first, last):
        text = driven(tmp_path, f"time,speed\n{first},0\n{last},20")
        return text.replace('"c.csv"', '"c.csv"\nextend = true')

    for times in ("14:00:00", "14:00:20"), (1700000000, 1700000020):
        assert "after the run's end" in refusal(tmp_path, extended(*times))
    assert plans(tmp_path, extended(600, 601))


def test_extend_is_not_advised_for_a_table_that_the_run_never_reaches(tmp_path):  # bug 684
    said = refusal(tmp_path, driven(tmp_path, "time,speed\n2345,0\n2350,20"))
    assert "after the run's end" in said
    assert "extend = true" not in said


@pytest.mark.parametrize("other", ["time_s", "Elapsed [s]"])
def test_a_time_without_a_unit_is_held_against_one_that_has_it(tmp_path, other):  # bug 379
    csv = f"time,{other},speed\n0,0,0\n20000,20,20"
    assert 'add time_unit = "ms"' in refusal(tmp_path, driven(tmp_path, csv))
    assert plans(tmp_path, driven(tmp_path, csv.replace("20000", "20")))
    assert plans(tmp_path, driven(tmp_path, csv).replace('"c.csv"', '"c.csv"\ntime_unit = "ms"'))


def test_a_check_does_not_subtract_a_matrix_of_another_shape(tmp_path):  # bug 380
    outputs = tuple(Variable(name, shape=shape, cells=6) for name, shape in (("p", (3, 2)), ("q", (2, 3))))
    rule = '[checks.same]\nsignal = "a.p"\nminus = "a.q"\nmax = 0\n'
    with pytest.raises(Refused, match="has the shape"):
        planned(tmp_path, "name\nfirst", interface("acme/m", outputs=outputs), rule)


@pytest.mark.parametrize(
    ("heading", "first", "last"),
    [("timestamp", "14:00:00", "14:00:20"), ("Uhrzeit", "23:59:50", "00:00:10"), ("time_s", 0, 20),
     ("timestamp", 1700000000, 1700000020), ("timestamp", 1700000000000, 1700000020260),
     ("date", "2024-03-14 10:00:00", "2024-03-14 10:00:20")],
)  # fmt: skip
def test_milliseconds_show_beside_a_clock_of_whole_seconds(tmp_path, heading, first, last):  # bug 384
    def logged(end):
        return driven(tmp_path, f"{heading},time,speed\n{first},0,0\n{last},{end},20")

    assert "it may be in ms" in refusal(tmp_path, logged(20260))
    assert floats(plans(tmp_path, logged(20.26))[0].tables[0].times_s) == [0, 20.26]


def test_a_numbered_baseline_is_no_comment(tmp_path):  # bug 385
    assert len(plans(tmp_path, swept(tmp_path, "name,pack.T0\n# 1,\n# 2,300\n# 3,310"))) == 3


def test_a_column_of_units_may_spell_them_out(tmp_path):  # bug 385
    assert "may be the unit" in refusal(tmp_path, swept(tmp_path, "name,pack.T0,Einheit\none,40,Grad C"))


@pytest.mark.parametrize(
    ("heading", "other", "plain", "is_read"),
    [("pack.T0", "5 °C", 40, False), ("pack.T0", "5 °C", 0, False), ("pack.T0", "278 K", 300, True),
     ("stop", "2 min", 3, False), ("constants.v", "50 km/h", 80, False), ("stop", "2 s", 3, True)],
)  # fmt: skip
def test_a_plain_number_may_share_its_neighbours_unit(tmp_path, heading, other, plain, is_read):  # bug 385
    rest = "[constants]\nv = 0\n" + wire("constants.v", "inverter.speed")
    text = swept(tmp_path, f"name,{heading}\ntwo,{plain}\none,{other}", rest)
    if is_read:
        assert len(plans(tmp_path, text)) == 2
    else:
        assert "may be the" in refusal(tmp_path, text)


@pytest.mark.parametrize("heading", ["speed [km/h]", "speed_kmh"])
def test_a_remark_among_the_rows_may_not_change_the_unit(tmp_path, heading):  # bug 385
    def text(remark):
        csv = f"time [s],{heading}\n0,0\n# {remark}\n20,72"
        return driven(tmp_path, csv, heading.split()[0]) + "\nconvert = true"

    assert "said to be in both" in refusal(tmp_path, text("US part (mph)"))
    for remark in "EU part (km/h)", "limit 55 mph", "cruise (100 mph)", "idle (10 min)", "Duration [min]: 5":
        assert plans(tmp_path, text(remark))


def test_one_factor_does_not_serve_files_whose_titles_differ_in_unit(tmp_path):  # bug 385
    def night(first, second):
        for name, top in ("a", first), ("b", second):
            (tmp_path / f"{name}.csv").write_text(f"{top}\n0,60\n9,60\n")
        files = '[tables.c]\nfile = "a.csv"\n[sweep.grid]\nc.file = ["a.csv", "b.csv"]\n'
        return vehicle(wire("c.v", "inverter.speed", "factor = 0.278") + files)

    for first in "Speed in km/h\ntime,v", "time,v [km/h]":
        assert '"mph" here and in "km/h"' in refusal(tmp_path, night(first, "Speed in mph\ntime,v"))
        for title in "Speed in kph", "Ambient in °F", "Town":
            assert plans(tmp_path, night(first, f"{title}\ntime,v"))


def test_a_sweep_over_a_constant_that_nothing_reads_is_refused(tmp_path):  # bug 385
    text = swept(tmp_path, "name,constants.v\nslow,1\nfast,2", "[constants]\nv = 0\n")
    assert "constants.v would change nothing" in refusal(tmp_path, text)
    assert plans(tmp_path, 'keep = ["*", "constants.*"]\n' + text)


@pytest.mark.parametrize(
    "csv",
    ["t,a,s,speed\n0,1,0,0\n20,1,200,72", "time,a,h,speed\n0,1,0,0\n20,1,200,72",
     "time [s],gear,cpu_time [s],speed\n0,1,0,0\n20,1,3.2,72", "No,T,speed\n-,s,m/s\n1,0,0\n2,20,72",
     "timestamp,t,speed\n10:00:00,0,0\n10:00:20,20,72", "time,speed,comment\n0,0,ramp up in 10 s\n20,72,",
     "time,speed,comment\n0,0,idle (10 s)\n20,72,", "time,speed,comment\n0,0,to 50 km/h in 10 s\n20,72,"],
)  # fmt: skip
def test_a_plain_table_is_read(tmp_path, csv):  # bug 386
    [plan] = plans(tmp_path, driven(tmp_path, csv))
    assert (floats(plan.tables[0].times_s), floats(plan.tables[0].values)) == ([0, 20], [0, 72])


@pytest.mark.parametrize("note", ["time in 10 ms", "Speeds in 10 km/h", "in 10 ms", "all values in 100 ms"])
def test_a_note_may_still_scale_a_unit(tmp_path, note):  # bug 386
    assert "may be" in refusal(tmp_path, driven(tmp_path, f"time,speed,comment\n0,0,{note}\n20,72,"))


def test_a_requirement_after_a_spacer_starts_no_second_table(tmp_path):  # bug 386
    csv = "name,pack.T0,,requirement,stop\none,300,,REQ-1,1\ntwo,310,,REQ-2,1"
    assert len(plans(tmp_path, swept(tmp_path, csv))) == 2


def test_a_plain_rerun_doubts_no_name(tmp_path, monkeypatch):  # bug 387
    def doubt(*_):
        raise Refused("a later release has a doubt")

    (tmp_path / "c.csv").write_text("time,v_kmh\n0,0\n20,72")
    rest = '[constants]\nair = 290\n[tables.c]\nfile = "c.csv"\n'
    rest += wire("c.v_kmh", "inverter.speed", "convert = true") + wire("constants.air", "inverter.coolant")
    rest += '[checks.low]\nsignal = "pack.voltage"\nminus = "constants.limit"\nmax = 0\n'
    text = swept(
        tmp_path, "Range in km\nname,pack.T0\na,300", rest.replace("air = 290", "air = 290\nlimit = 1")
    )
    [plan] = plans(tmp_path, text)
    for name in "unit_beside", "headings.require_plain":
        monkeypatch.setattr(f"convoy.scenario.resolve.table_columns.{name}", doubt)
    assert resolve(pinned(plan), MODELS) == plan
    with pytest.raises(Refused, match="a later release"):
        resolve(pinned(plan, current_models=True), MODELS)


def test_a_plain_zero_needs_no_unit_beside_others(tmp_path):  # bug 385
    model = interface("acme/m", outputs=(Variable("y"),), parameters=(Variable("v", unit="m/s"),))
    found = planned(tmp_path, "name,a.v\nrest,0\ntown,36 km/h", model)
    assert [unit(plan, "a").parameters["v"] for plan in found] == [0, 10]


@pytest.mark.xfail(strict=True, raises=Refused, reason="bug 386: a word of it may be a unit")
@pytest.mark.parametrize("name", ["posLft", "driveshft_len"])
def test_a_name_that_only_ends_like_a_unit_is_read(tmp_path, name):
    model = interface("acme/m", inputs=(Variable("u", unit="m"),), outputs=(Variable("y"),))
    assert planned(
        tmp_path, "name,stop\none,1", model, f"[constants]\n{name} = 1\n" + wire(f"constants.{name}", "a.u")
    )


@pytest.mark.parametrize(
    "note",
    ["time column in 10 ms", "time column in 10 s", "Zeitstempel in 10 ms", "ticks (10 ms)", "v in 10 km/h",
     "v (10 km/h)"],
)  # fmt: skip
def test_a_note_may_scale_a_unit_after_any_word(tmp_path, note):  # bug 442
    assert "may be" in refusal(tmp_path, driven(tmp_path, f"time,speed,comment\n0,0,{note}\n20,72,"))


@pytest.mark.parametrize(
    "note", ["highway (100 km/h)", "stop in 100 m", "ramp in 10 seconds", "up in 10 steps"]
)
def test_a_round_figure_in_a_note_stays_a_figure(tmp_path, note):  # bug 442
    assert plans(tmp_path, driven(tmp_path, f"time,speed,comment\n0,0,{note}\n20,72,"))


@pytest.mark.parametrize("remark", ["30-mph cruise", "converted from mph", "Phase 2 (min. load)"])
def test_a_remark_may_name_a_unit_without_changing_it(tmp_path, remark):  # bug 444
    csv = f"time [s],speed [m/s]\n0,0\n# {remark}\n20,72"
    assert plans(tmp_path, driven(tmp_path, csv))
    assert "in both" in refusal(tmp_path, driven(tmp_path, csv.replace(remark, "changed from m/s to mph")))


@pytest.mark.parametrize("label", ["F-EDU", "C 200"])
def test_a_drive_unit_is_no_unit(tmp_path, label):  # bug 444
    assert plans(tmp_path, swept(tmp_path, f"name,pack.T0,drive unit\none,300,{label}\ntwo,310,R-EDU"))


def test_a_case_that_is_commented_out_makes_no_runs_of_comments(tmp_path):  # bug 444
    csv = "name,pack.T0\n# cold cases\none,250\n# two,300"
    assert "starts like the comment in line 2" in refusal(tmp_path, swept(tmp_path, csv))
    assert len(plans(tmp_path, swept(tmp_path, "name,pack.T0\n# cold cases\n# 1,\n# 2,300"))) == 2


@pytest.mark.parametrize(
    ("heading", "first", "last"),
    [("timestamp", "14.03.2024 10:00:00", "14.03.2024 10:00:20"), ("epoch", 1700000000, 1700000020),
     ("timestamp", "3/14/2024 12:59:50 PM", "3/14/2024 1:00:10 PM"),
     ("date", "2024/03/14 23:59:50", "2024/03/15 00:00:10")],
)  # fmt: skip
@pytest.mark.parametrize("top", ["", ",-1,0\n"])
def test_milliseconds_show_beside_a_local_date(tmp_path, heading, first, last, top):  # bug 445
    def logged(end):
        return driven(tmp_path, f"{heading},time,speed\n{top}{first},0,0\n{last},{end},20")

    assert "it may be in ms" in refusal(tmp_path, logged(20000))
    assert floats(plans(tmp_path, logged(20))[0].tables[0].times_s)[-1] == 20


@pytest.mark.parametrize(
    ("heading", "first", "last", "span_s"),
    [("timestamp", "14.03.2024 10:00", "14.03.2024 10:20", 1200),
     ("timestamp", "14.03.2024 10:00", "14.03.2024 10:20", 1245),
     ("timestamp", "2024-03-14 10:00:00", "2024-03-14 10:20:00", 1245),
     ("timestamp", "2024-03-14 10:00:00", "2024-03-14 10:01:00", 60.4),
     ("timestamp", "2024-03-31T01:50+01:00", "2024-03-31T03:10+02:00", 1200),
     ("stamp", "3/14/24 11:50 AM", "3/14/24 1:10 PM", 4800),
     ("stamp", "01.03.2024 10:00:00", "03.03.2024 18:00:07", 201607),
     ("stamp", "2/28/2024 10:00", "3/1/2024 10:00", 172800),
     ("stamp", "24-12-31 10:00", "25-01-02 10:00", 172800),
     ("stamp", "30-Apr-2024 10:00:00", "01-May-2024 11:00:00", 90000),
     ("stamp", "Thu Mar 14 10:00:00 CET 2024", "Fri Mar 15 11:00:00 CET 2024", 90000),
     ("Datum", "14. März 2024 10:00 Uhr", "14. März 2024 10:20 Uhr", 1200),
     ("date,clock", "14.03.2024,10:00:00", "15.03.2024,11:00:00", 90000),
     ("date", "14.03.2024", "16.03.2024", 255600), ("Uhrzeit", "23:50", "0:10", 1200),
     ("elapsed", "0:00", "75:30", 4530)],
)  # fmt: skip
def test_any_stamp_shows_the_unit_of_a_plain_time(tmp_path, heading, first, last, span_s):  # bug 445
    def logged(end):
        return driven(tmp_path, f"{heading},time,speed\n{first},0,0\n{last},{end},20")

    for name, unit_s in ("ms", 1e-3), ("min", 60), ("h", 3600):
        assert "it may be in " + name * (heading != "elapsed") in refusal(tmp_path, logged(span_s / unit_s))
    assert floats(plans(tmp_path, logged(span_s))[0].tables[0].times_s) == [0, span_s]


@pytest.mark.parametrize(
    ("heading", "first", "last"),
    [("saved", "14.03.2024 10:00", "14.03.2024 10:01"), ("date", "14.03.2024", "15.03.2024"),
     ("best lap time", "1:30", "1:32"), ("version", "1.2.3", "2.2.3"),
     ("mix", "at 1:20", "at 1:22"), ("scale", "M 1:00", "M 31:00"), ("note", "at 99:99", "1e999 at 7:30"),
     ("stamp", "31.02.2024 10:00", "99999999999999999999 10:00")],
)  # fmt: skip
def test_a_cell_that_is_only_like_a_stamp_shows_no_unit(tmp_path, heading, first, last):  # bug 445
    assert plans(tmp_path, driven(tmp_path, f"{heading},time,speed\n{first},0,0\n{last},1800,20"))


@pytest.mark.xfail(strict=True, raises=Refused, reason="bug 448: it looks like a log in milliseconds")
def test_a_fast_simulators_wall_clock_does_no_harm(tmp_path):
    assert plans(tmp_path, driven(tmp_path, "timestamp,time,speed\n14:00:00,0,0\n14:00:02,1800,20"))


@pytest.mark.xfail(strict=True, raises=Refused, reason="bug 448: a title's unit may be any column's")
def test_one_factor_serves_files_whose_titles_differ_about_another_quantity(tmp_path):
    for name, title in ("a", "Ambient in °C"), ("b", "Ambient in °F"):
        (tmp_path / f"{name}.csv").write_text(f"{title}\ntime,v\n0,60\n9,60\n", encoding="utf-8")
    files = '[tables.c]\nfile = "a.csv"\n[sweep.grid]\nc.file = ["a.csv", "b.csv"]\n'
    assert plans(tmp_path, vehicle(wire("c.v", "inverter.speed", "factor = 0.278") + files))


def in_a_grid(folder, text):
    """The plans of a model whose `T`, `Ts` and input are in K, and whose `v` is in m/s."""
    given = Variable("T", unit="K"), Variable("Ts", unit="K", shape=(2,), cells=2), Variable("v", unit="m/s")
    model = interface("acme/m", inputs=(Variable("u", unit="K"),), outputs=(Variable("y"),), parameters=given)
    rest = "[constants]\nx = 1\n" + wire("constants.x", "a.u", "convert = true" * ("constants" in text))
    (folder / "car.toml").write_text(
        f'step = 1\nstop = 1\n{rest}\n[units.a]\nmodel = "acme/m"\n{text}', encoding="utf-8"
    )
    return resolve_all(load(folder / "car.toml"), [model])


@pytest.mark.parametrize(
    "axis",
    ['a.T = [40, "5 °C"]', 'a.T = ["5 degC", 0]', 'a.v = ["36 km/h", 50]', 'stop = [30, "60 min"]',
     'constants.x = [40, "5 °C"]', 'a.Ts = [[40, 40], ["5 °C", "5 °C"]]', 'a.Ts = [[40, "5 °C"]]'],
)  # fmt: skip
def test_a_plain_number_in_a_grid_may_share_its_neighbours_unit(tmp_path, axis):  # bug 490
    with pytest.raises(Refused, match="a plain number is listed beside"):
        in_a_grid(tmp_path, f"[sweep.grid]\n{axis}")


def test_so_may_one_in_an_array(tmp_path):  # bug 490
    with pytest.raises(Refused, match="a plain number is listed beside"):
        in_a_grid(tmp_path, 'parameters.Ts = [40, "5 °C"]')


@pytest.mark.parametrize(
    ("name", "values", "right"),
    [("T", '[300, "310 K"]', [300, 310]), ("v", '[0, "36 km/h"]', [0, 10]),
     ("T", '["300 K", "5 °C"]', [300, 278.15]),
     ("Ts", '[["1 K", "0 °C"], ["2 K", "3 K"]]', [[1, 273.15], [2, 3]])],
)  # fmt: skip
def test_a_grid_may_mix_forms_that_leave_no_doubt(tmp_path, name, values, right):  # bug 490
    found = in_a_grid(tmp_path, f"[sweep.grid]\na.{name} = {values}")
    assert [unit(plan, "a").parameters[name] for plan in found] == right


@pytest.mark.parametrize("label", ["Total", "Summe:", "Grand Total"])
def test_a_row_of_sums_is_no_sample(tmp_path, label):  # bug 497
    csv = f"phase,time,speed\ntown,0,0\ntown,10,5\nroad,20,30\n{label},30,35"
    assert "line 5" in refusal(tmp_path, driven(tmp_path, csv))
    assert plans(tmp_path, driven(tmp_path, csv.replace("road", label)))
    assert plans(tmp_path, driven(tmp_path, csv.replace(",30,35", ",,")))
