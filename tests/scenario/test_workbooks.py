"""Tables and cases from workbooks, and tables from MDF files."""

import datetime

import numpy as np
import openpyxl
import pytest
from asammdf import MDF, Signal
from support.scenario import feed, floats, plans, refusal, unit, vehicle, wire

from convoy.scenario.tables import table_rows

SPEED = wire("c.v", "inverter.speed", "convert = true")
CYCLE = [["time [s]", "v [km/h]"], [0, 1.234], [1, 36]]


def save(folder, formats=(), **sheets):
    book = openpyxl.Workbook()
    book.remove(book.active)
    for name, rows in sheets.items():
        sheet = book.create_sheet(name)
        for row in rows:
            sheet.append(row)
    for cell, form in dict(formats).items():
        sheet[cell].number_format = form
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
    cold, seventh = plans(tmp_path, vehicle('[sweep]\ncases = "c.xlsx"'))
    assert unit(cold, "pack").parameters == {"T0": 273.15 - 20, "soc0": 0.125, "aged": True, "label": "1.5"}
    assert (seventh.name, unit(seventh, "pack").parameters) == ("night-7", {"T0": 300})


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
    [plan] = plans(tmp_path, driven(file=file, wires=SPEED + wire("c.gear", "inverter.gear")))
    rows = np.frombuffer(table_rows(plan.tables[0], 0.25, 0, 5), "f8,i8").tolist()
    assert rows == [(0, 1), (9, 1), (18, 2), (27, 2), (36, 2)]
    assert feed(plan, "inverter.speed").conversion == (1 / 3.6, 0)


def test_a_dat_file_may_be_mdf_or_text(tmp_path):
    speed = Signal(np.array([0.0, 36]), np.array([0.0, 1]), "km/h", "v")
    (tmp_path / record(tmp_path, speed, version="3.30")).rename(tmp_path / "measured.dat")
    (tmp_path / "typed.dat").write_text("time\tv [km/h]\n0\t0\n1\t36\n")
    for file in "measured.dat", "typed.dat":
        assert floats(plans(tmp_path, driven(file=file))[0].tables[0].values) == [0, 36]


def test_a_channel_that_leaves_a_doubt_is_refused(tmp_path):
    times = np.array([0.0, 1])
    signals = [Signal(times, times, name=name) for name in ("twice", "twice", "v_mph")]
    signals += [Signal(times, times / 2, name="short"), Signal(times * np.nan, times, name="void")]
    signals += [Signal(times, times, name="crank", master_metadata=("angle", 2))]
    file = record(tmp_path, *signals)
    for names, message in [
        (["twice"], "lies in 2 channel groups"),
        (["v_mhp"], 'did you mean "v_mph"?'),
        (["v_mph"], "add convert = true"),
        (["short", "v_mph"], "ends at 0.5 s"),
        (["void"], "not finite"),
        (["crank"], "is not recorded over time"),
    ]:
        wires = "".join(map(wire, [f"c.{name}" for name in names], ["inverter.speed", "inverter.demand"]))
        assert message in refusal(tmp_path, driven(file=file, wires=wires))
