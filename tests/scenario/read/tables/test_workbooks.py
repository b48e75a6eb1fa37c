"""Tables and cases from workbooks, and tables from MDF files."""

import datetime
import re
import zipfile

import numpy as np
import openpyxl
import pytest
from asammdf import MDF, Signal
from asammdf.blocks.v2_v3_blocks import ChannelConversion
from openpyxl.worksheet.formula import ArrayFormula
from support.scenario import MODELS, feed, floats, plans, refusal, unit, vehicle, wire

from convoy.scenario.read import table_file
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.resolve.unresolve import pinned
from convoy.scenario.semantics.table_sampling import table_rows

SPEED = wire("c.v", "inverter.speed", "convert = true")
CYCLE = [["time [s]", "v [km/h]"], [0, 1.234], [1, 36]]


def save(folder, formats=(), merged=(), **sheets):
    book = openpyxl.Workbook()
    book.remove(book.active)
    for name, rows in sheets.items():
        sheet = book.create_sheet(name)
        for row in rows:
            sheet.append(row)
    for cell, form in dict(formats).items():
        sheet[cell].number_format = form
    for cells in merged:
        sheet.merge_cells(cells)
    book.save(folder / "c.xlsx")


def driven(options="", file="c.xlsx", wires=SPEED):
    return vehicle(f'[tables.c]\nfile = "{file}"\n{options}\n{wires}')


@pytest.mark.parametrize(
    ("rows", "formats"),
    [
        (CYCLE, {}),
        (
            [
                ["Winter cycle"],
                [],
                [None, "Time", "V\n(km/h)"],
                [None, 0, 1.234, "a note"],
                [],
                [None, 1, 36],
            ],
            {},
        ),
        ([["time", "v"], [0, 1.234], [1, 36]], {"B2": '0.0 "km/h"', "B3": r"General\ \k\m\/\h"}),
        ([["time", "v"], ["s", "km/h"], ["0,0", 1.234], ["1,0", "36"]], {}),
        ([CYCLE[0], [datetime.time(0), 1.234], [datetime.timedelta(seconds=1), 36]], {}),
    ],
)
def test_a_workbook_gives_the_same_table_however_it_is_laid_out(tmp_path, rows, formats):
    save(tmp_path, formats, About=[["Made by the test track"]], Data=rows)
    [plan] = plans(tmp_path, driven())
    assert (floats(plan.tables[0].times_s), floats(plan.tables[0].values)) == ([0, 1], [1.234, 36])
    assert feed(plan, "inverter.speed").conversion == (1 / 3.6, 0)


def test_one_of_several_fitting_sheets_must_be_named(tmp_path):
    save(tmp_path, city=CYCLE, road=[CYCLE[0], [0, 90], [1, 99]])
    assert "several sheets could be meant (city, road)" in refusal(tmp_path, driven())
    assert 'did you mean "road"?' in refusal(tmp_path, driven('sheet = "roda"'))
    assert floats(plans(tmp_path, driven('sheet = "road"'))[0].tables[0].values) == [90, 99]


@pytest.mark.parametrize(
    ("value", "form", "message"),
    [
        ("=1+1", "General", "the formula in B2 has no saved value"),
        ("#DIV/0!", "General", 'line 2: column "v [km/h]": "#DIV/0!" is not a finite number'),
        (0.8, "0%", "may be a fraction or a percentage"),
        (3, '0 "mph"', 'in both "km/h" and "mph"'),
        ("1,234", "@", "may have decimals or thousands"),
        (datetime.date(2020, 1, 2), "d.m", "is not a finite number"),
    ],
)
def test_a_cell_that_leaves_a_doubt_is_refused(tmp_path, value, form, message):
    save(tmp_path, {"B2": form}, Data=[CYCLE[0], [0, value], [1, 36]])
    assert message in refusal(tmp_path, driven())


@pytest.mark.parametrize("file", ["c.xlsx", "c.mf4"])
def test_a_damaged_or_missing_file_is_refused(tmp_path, file):
    assert f"{file}: cannot be read: No such file" in refusal(tmp_path, driven(file=file))
    (tmp_path / file).write_text("time,v\n0,1")
    assert f"{file}: cannot be read as" in refusal(tmp_path, driven(file=file))


def test_cases_come_from_a_workbook(tmp_path):
    rows = [
        ["name", "pack.T0", "pack.soc0", "pack.aged", "pack.label"],
        ["cold", -20, 0.125, True, 1.5],
        [7, 300],
    ]
    save(tmp_path, {"B2": '0 "°C"'}, Cases=rows)
    assert "give each its unit" in refusal(tmp_path, vehicle('[sweep]\ncases = "c.xlsx"'))  # bug 385
    save(tmp_path, {"B2": '0 "°C"', "B3": '0 "K"'}, Cases=rows)
    cold, seventh = plans(tmp_path, vehicle('[sweep]\ncases = "c.xlsx"'))
    assert unit(cold, "pack").parameters == {"T0": 273.15 - 20, "soc0": 0.125, "aged": True, "label": "1.5"}
    assert (seventh.name, unit(seventh, "pack").parameters) == ("night-7", {"T0": 300})


SWEPT = vehicle('[sweep]\ncases = "c.xlsx"\n')


@pytest.mark.parametrize(
    ("rows", "merged"),
    [
        ([["name", "pack.T0", "pack.soc0"], ["a", 1, 1], ["b", None, 1], ["c", None, 1]], ["B2:B4"]),
        ([["name", "pack.T0", "pack.soc0"], ["a", 1], ["b"], ["c", 1]], ["B2:C3", "B4:C4"]),
        ([["Study (draft)"], ["name", "pack.T0", None, "pack.soc0"], ["a", 1, None, 1], [], ["b"], ["c"]],
         ["A1:D1", "B2:C2", "A3:A4", "B3:C6", "D3:D6"]),
        ([["name", "pack.T0", "pack.soc0"], [None, "K", "-"], ["a", 1, 1], ["b"], ["c"]],
         ["A1:A2", "B3:B5", "C3:C5"]),
        ([["pack.T0"], [None, "name", "pack.soc0"], [1, "a", 1], [1, "b", 1], [1, "c", 1]],
         ["A1:A2"]),
    ],
)  # fmt: skip
def test_a_merged_cell_sets_all_that_it_covers(tmp_path, rows, merged):
    save(tmp_path, merged=merged, Cases=rows)
    found = {
        plan.name: unit(plan, "pack").parameters
        for plan in plans(tmp_path, SWEPT + 'units = "inputs"\nrange = "A:D"')
    }
    assert found == {f"night-{name}": {"T0": 1, "soc0": 1} for name in "abc"}


def test_a_unit_merged_over_two_columns_is_that_of_both(tmp_path):
    save(tmp_path, merged=["B1:C1"], Data=[["s", "km/h"], ["time", "w", "v"], [0, 1, 1], [1, 1, 1]])
    assert feed(plans(tmp_path, driven())[0], "inverter.speed").conversion == (1 / 3.6, 0)


def test_so_is_one_that_begins_in_the_first_column_but_a_title_is_not(tmp_path):
    rows = [["constants.t", "pack.T0"], [20, 30]]
    save(tmp_path, merged=["A1:B1"], Cases=[["°C"], *rows])
    night = f'keep = ["*", "constants.t"]\n{SWEPT}\n[constants]\nt = 0'
    assert unit(plans(tmp_path, night)[0], "pack").parameters == {"T0": 303.15}
    save(tmp_path, merged=["A1:B1"], Cases=[["Temperature [°C]", None, "Info"], *rows])
    assert "states no unit" in refusal(tmp_path, night)


def with_saved_values(folder, calculation):
    """Gives each formula the value 7, and the workbook those attributes of calcPr."""
    with zipfile.ZipFile(folder / "c.xlsx") as old:
        parts = {name: old.read(name).decode() for name in old.namelist()}
    with zipfile.ZipFile(folder / "c.xlsx", "w") as new:
        for name, text in parts.items():
            valued = re.sub(r"</f><v ?/>|</f><v></v>", "</f><v>7</v>", text)
            new.writestr(name, re.sub(r"<calcPr[^>]*>", f"<calcPr {calculation}/>", valued))


@pytest.mark.parametrize(
    "calculation", ['fullCalcOnLoad="1"', 'calcMode="manual" calcOnSave="0"', 'calcCompleted="false"']
)
def test_a_formula_that_awaits_calculation_is_refused_where_it_is_used(tmp_path, calculation):
    for rows, text in (
        ((CYCLE[0], [0, 1], [1, "=B2"]), driven()),
        ((["name", "stop"], ["a", 1], ["b", "=B2"]), SWEPT),
    ):
        save(tmp_path, Data=rows)
        with_saved_values(tmp_path, 'calcId="1"')
        assert plans(tmp_path, text)
        with_saved_values(tmp_path, calculation)
        assert "the formula in B3 has not been calculated" in refusal(tmp_path, text)
    save(tmp_path, Data=[[*CYCLE[0], "twice"], [0, 1, "=2*B2"], [1, 2, "=2*B3"]])
    with_saved_values(tmp_path, calculation)
    assert floats(plans(tmp_path, driven())[0].tables[0].values) == [1, 2]


def test_so_is_a_cell_that_an_array_formula_fills(tmp_path):
    save(tmp_path, Data=[["time", "w", "v [km/h]"], [0, ArrayFormula("B2:C3", "=D2:E3"), 0], [1, 0, 0]])
    with_saved_values(tmp_path, 'fullCalcOnLoad="1"')
    assert "the formula in C2 has not been calculated" in refusal(tmp_path, driven())


@pytest.mark.parametrize(
    "form",
    ['0.0," km/h"', '[>=1000]0.0," km/h";0" m/h"', "0.0,", "#,##0,,", "0,.0", "0;-0.0,", r"0\.0", '0"."0',
     '[<1]0" m/s";0" km/h"'],
)  # fmt: skip
def test_a_format_that_shows_another_number_is_refused_where_it_is_used(tmp_path, form):
    save(tmp_path, {"B2": form}, Data=[["time", "v"], [0, 12000], [1, 12000]])
    assert "B2 holds 12000, but its format" in refusal(tmp_path, driven())
    save(tmp_path, {"B2": form}, Data=[["name", "pack.T0"], ["a", 12000]])
    assert "B2 holds 12000, but its format" in refusal(tmp_path, SWEPT)
    save(tmp_path, {"C2": form}, Data=[CYCLE[0], [0, 1, 12000], [1, 2]])
    assert floats(plans(tmp_path, driven())[0].tables[0].values) == [1, 2]


@pytest.mark.parametrize(
    ("form", "shown"),
    [("#,##0.00", None), ("0.00E+00", None), ("# ?/?", None), (r"#\ ##0", None), ("@", None),
     (r'_(* #,##0.00_);_(* \(#,##0.00\);_(* "-"??_);_(@_)', None), (r"#,##0.00\ [$€-407]", None),
     ('"about "0', None), ('0.0" km/h"_)', "km/h"), ('"km/h "0', "km/h"), ("0 [$km/h]", "km/h"),
     (r'[Red]0" km/h";\(0" km/h"\)', "km/h"), ("0.0°C", "°C")],
)  # fmt: skip
def test_a_format_may_show_a_unit_in_any_place(tmp_path, form, shown):
    save(tmp_path, {"B2": form, "B3": form}, Data=[["time", "v"], [0, 12000], [1, -5]])
    series = table_file.read(table_file.TableEntry(tmp_path / "c.xlsx"), ("v",))
    assert (series.column_units, floats(series.values)) == ((shown,), [12000, -5])


@pytest.mark.parametrize(
    ("heading", "form", "read"),
    [("time [mm:ss]", "h:mm", False), ("time [mm:ss]", "[h]:mm:ss", False), ("time [s]", "h:mm", False),
     ("time [mm:ss]", "mm:ss", True), ("time [hh:mm]", "h:mm", True), ("time", "h:mm", True)],
)  # fmt: skip
def test_hours_and_minutes_do_not_pass_as_minutes_and_seconds(tmp_path, heading, form, read):
    rows = [[heading, "v [km/h]"], [datetime.time(0, 0), 0], [datetime.time(0, 2), 72]]
    save(tmp_path, {"A2": form, "A3": form}, Data=rows)
    if read:
        assert floats(plans(tmp_path, driven())[0].tables[0].times_s) == [0, 120]
    else:
        assert "cells hold hours and minutes" in refusal(tmp_path, driven())


def record(folder, *signals, version="4.10"):
    with MDF(version=version) as mdf:
        for signal in signals:
            mdf.append([signal])
        return mdf.save(folder / "c.mf4").name


@pytest.mark.parametrize("version", ["3.30", "4.10"])
def test_channels_of_different_rates_make_one_table(tmp_path, version):
    speed = Signal(np.array([0, 360], "u2"), np.array([0.0, 1]), "km/h", "v", conversion={"a": 0.1, "b": 0})
    names = {"val_0": 1, "text_0": b"first", "val_1": 2, "text_1": b"second"}
    gear = Signal(np.array([1, 2, 1], "i1"), np.array([0, 0.5, 2]), name="gear", conversion=names)
    file = record(tmp_path, speed, gear, version=version)
    [plan] = plans(
        tmp_path, driven('named_values = ["first", "second"]', file, SPEED + wire("c.gear", "inverter.gear"))
    )
    rows = np.frombuffer(table_rows(plan.tables[0], 0.25, 0, 5), "f8,i8").tolist()
    assert rows == [(0, 1), (9, 1), (18, 2), (27, 2), (36, 2)]
    assert feed(plan, "inverter.speed").conversion == (1 / 3.6, 0)


@pytest.mark.parametrize("kind", ["f8", "i2"])
@pytest.mark.parametrize("options", ["", 'interpolation = "hold"', "extend = true"])
def test_a_channel_gives_the_same_bits_whichever_others_are_read(tmp_path, kind, options):
    rng = np.random.default_rng(1)
    speed = Signal(np.array([0, 7, 100, 33], kind), np.array([0, 0.4, 0.4, 1]), "km/h", "v")
    other = Signal(rng.random(30), np.array([0, *np.sort(rng.random(28)), 1]), name="air")
    file, options = record(tmp_path, speed, other), f"{options}\nround_times = 0"
    [alone] = plans(tmp_path, driven(options, file))
    [judged] = plans(tmp_path, driven(options, file) + '[figures.top]\nsignal = "c.air"\ntake = "max"')
    both = floats(table_rows(judged.tables[0], 0.01, 0, 101))
    assert both[::2] == floats(table_rows(alone.tables[0], 0.01, 0, 101))
    assert both[1::200] == [other.samples[0], other.samples[-1]]
    assert resolve(pinned(judged), MODELS) == judged


def test_mdf_3_scales_the_codes_that_it_does_not_name(tmp_path):
    ranges = {"lower_0": 65535, "upper_0": 65535, "text_0": b"SNA", "default_addr": b'{X} "0.01*{X}+0"'}
    conversion = ChannelConversion(conversion_type=12, ref_param_nr=2, **ranges)
    speed = Signal(np.array([3600, 65535, 3600], "u2"), np.arange(3.0), "km/h", "v", conversion=conversion)
    [plan] = plans(tmp_path, driven('named_gaps = ["SNA"]', record(tmp_path, speed, version="3.30")))
    assert floats(plan.tables[0].values) == [36, 36]


@pytest.mark.parametrize(
    ("options", "message"),
    [('time_unit = "ms"', 'in both "s" and "ms"'), ('time = "clock"', 'not over "clock"'),
     ('sheet = "Data"', "has no sheet")],
)  # fmt: skip
def test_a_key_that_a_measurement_contradicts_is_refused(tmp_path, options, message):
    file = record(tmp_path, Signal(np.array([0.0, 72]), np.array([0.0, 2000]), "km/h", "v"))
    assert message in refusal(tmp_path, driven(options, file))
    assert plans(tmp_path, driven('time_unit = "s"\ntime = "time"', file))


def test_a_dat_file_may_be_mdf_or_text(tmp_path):
    speed = Signal(np.array([0.0, 36]), np.array([0.0, 1]), "km/h", "v")
    (tmp_path / record(tmp_path, speed, version="3.30")).rename(tmp_path / "measured.dat")
    (tmp_path / "typed.dat").write_text("time\tv [km/h]\n0\t0\n1\t36\n")
    for file in "measured.dat", "typed.dat":
        assert floats(plans(tmp_path, driven(file=file))[0].tables[0].values) == [0, 36]


def test_a_channel_that_leaves_a_doubt_is_refused(tmp_path):
    times = np.array([0.0, 1])
    signals = [Signal(times + n, times, name=name) for n, name in enumerate(("twice", "twice", "v_mph"))]
    signals += [Signal(times, times / 2, "m/s", "short"), Signal(times * np.nan, times, name="void")]
    signals += [Signal(times, times, name="crank", master_metadata=("angle", 2))]
    file = record(tmp_path, *signals)
    for names, message in [
        (["twice"], "lies in 2 channel groups"),
        (["v_mhp"], 'did you mean "v_mph"?'),
        (["v_mph"], "states no unit"),
        (["short", "v_mph"], "ends at 0.5 s"),
        (["void"], "not finite"),
        (["crank"], "is not recorded over time"),
    ]:
        wires = "".join(map(wire, [f"c.{name}" for name in names], ["inverter.speed", "inverter.demand"]))
        assert message in refusal(tmp_path, driven(file=file, wires=wires))


def test_a_hidden_row_is_refused_whatever_the_range(tmp_path):  # bugs 2161 and 2325
    save(tmp_path, a=[*CYCLE, [2, 7]])
    book = openpyxl.load_workbook(tmp_path / "c.xlsx")
    book.active.row_dimensions[3].hidden = True
    book.save(tmp_path / "c.xlsx")
    said = refusal(tmp_path, driven())
    assert "line 3 is hidden" in said
    assert "line 3 is hidden" in refusal(tmp_path, driven('range = "A1:B4"'))
