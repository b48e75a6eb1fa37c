"""A unit that only a cell's note or a heading's number format states is not dropped (bug 508)."""

import openpyxl
import pytest
from openpyxl.comments import Comment
from openpyxl.worksheet.datavalidation import DataValidation
from support.scenario import plans, refusal, vehicle, wire

DRIVEN = vehicle('[tables.c]\nfile = "c.xlsx"\nextend = true\n' + wire("c.v", "inverter.speed"))
SWEPT = vehicle('[sweep]\ncases = "c.xlsx"')


def save(folder, notes=(), form="General", heading="v", rows=None, author="author", name="Sheet"):
    book = openpyxl.Workbook()
    book.active.title = name
    for row in rows or (["Winter cycle"], ["time", heading, "wind"], [0, 30, 1], [1, 30, 1]):
        book.active.append(row)
    for cell, text in dict(notes).items():
        book.active[cell].comment = Comment(text, author)
    book.active["B2"].number_format = form
    book.save(folder / "c.xlsx")


@pytest.mark.parametrize(
    "notes",
    [{"B2": "km/h"}, {"B2": "Test lab:\nin mph"}, {"B3": "values in km/h"}, {"A1": "speeds in mph"},
     {"A2": "v in km/h"}, {"A2": "All values in mph"}, {"A2": "in ms"}],
)  # fmt: skip
def test_a_note_may_name_a_unit(tmp_path, notes):
    save(tmp_path, notes)
    assert " may be " in refusal(tmp_path, DRIVEN)


@pytest.mark.parametrize(
    "notes",
    [{"A2": "min"}, {"A2": "Minutes."}, {"A2": "hours"}, {"A2": "author:\nminutes since start"},
     {"A2": "logger 2\nhours (decimal)"}, {"B2": "knots"}, {"A3": "author:\nmin"}],
)  # fmt: skip
def test_a_headings_note_may_be_a_unit_that_is_also_a_word(tmp_path, notes):
    save(tmp_path, notes)
    assert " may be " in refusal(tmp_path, DRIVEN)


@pytest.mark.parametrize(
    "note",
    [
        "elapsed minutes",
        "values are minutes",
        "minutes of driving",
        "decimal hours",
        "ganze Minuten",
        "elapsed min",
        "elapsed mins",
        "elapsed days",
    ],
)
def test_the_times_note_may_name_its_unit_anywhere(tmp_path, note):  # bug 683
    save(tmp_path, {"A2": note})
    assert " may be " in refusal(tmp_path, DRIVEN)


@pytest.mark.parametrize("note", ["first 20 minutes", "cut after two hours", "of a 1.5-hours drive"])
def test_counted_minutes_are_no_unit(tmp_path, note):  # bug 683
    save(tmp_path, {"A2": note, "B2": "averaged over whole minutes"})
    assert plans(tmp_path, DRIVEN)


@pytest.mark.parametrize(
    "name",
    [
        "Speed in mph",
        "Highway (mph)",
        "cycle_kmh",
        "time in ms",
        "Speed in km-h",
        "Speed (km-h)",
        "Speed in km h",
        "Speed_in_mph",
        "WLTC_class3_kmh",
        "v_mph_raw",
        "v_kmh_1",
        "Time_in_min",
        "t_in_h",
        "FTP_75_mph",
        "Speed_in_knots",
        "Speed_km_per_h",
        "Speed in ft-s",
        "Speed_in_mi_h",
        "Speed m-min",
    ],
)
def test_a_sheets_name_counts_as_a_title(tmp_path, name):  # bug 683
    save(tmp_path, name=name)
    assert "the sheet's name" in refusal(tmp_path, DRIVEN)


@pytest.mark.parametrize(
    "name",
    [
        "h",
        "Sheet1 (2)",
        "US06",
        "Brake 100 kph",
        "Log 10 ms",
        "Min",
        "Tabelle1",
        "speed_m_s",
        "Brake 100 km-h",
        "Brake_100_kph",
        "run_2024_03_a",
        "Brake_1_min",
        "v_min",
        "Soak-h",
        "Speed_in_m_per_s",
    ],
)
def test_other_names_of_sheets_pass(tmp_path, name):  # bug 683
    save(tmp_path, name=name)
    assert plans(tmp_path, DRIVEN)


@pytest.mark.parametrize(("author", "cell"), [("Kim, Min", "A1"), ("Ms Jones", "A2")])
def test_an_authors_name_is_no_unit(tmp_path, author, cell):
    save(tmp_path, {cell: f"{author}:\nchecked"}, author=author)
    assert plans(tmp_path, DRIVEN)


@pytest.mark.parametrize("form", ['@" km/h"', '@" knots"', '@" [mph]"', '0;-0;0;@" (km/h)"'])
def test_a_headings_format_may_show_a_unit(tmp_path, form):
    save(tmp_path, form=form)
    assert "in line 2 may be" in refusal(tmp_path, DRIVEN)


@pytest.mark.parametrize(
    "options",
    [{"notes": {"B2": "in m/s"}}, {"notes": {"C2": "in km/h"}}, {"notes": {"B3": "limit of 50 km/h"}},
     {"notes": {"A2": "sampled every 10 ms", "B2": "Test lab:\nsee [report 7], it's filtered"}},
     {"notes": {"B2": "converted from mph"}, "heading": "v [m/s]"}, {"form": "@"},
     {"notes": {"B3": "town (10 mph)"}}, {"notes": {"A3": "min", "B2": "min", "C2": "knots"}},
     {"notes": {"A2": "seconds since start"}}, {"notes": {"A2": "second attempt\nmin: 0"}},
     {"notes": {"A2": "copied from the log", "B2": "filtered"}},
     {"form": '_(* #,##0_);_(* (#,##0);_(* "-"_);_(@_)'}],
)  # fmt: skip
def test_other_notes_and_formats_pass(tmp_path, options):
    save(tmp_path, **options)
    assert plans(tmp_path, DRIVEN)


def test_a_note_in_a_sheet_of_cases(tmp_path):
    rows = ["name", "stop"], ["short", 2]
    save(tmp_path, rows=rows)
    assert plans(tmp_path, SWEPT)
    save(tmp_path, {"B1": "in minutes"}, rows=rows)
    assert '"min" may be the unit' in refusal(tmp_path, SWEPT)


@pytest.mark.xfail(strict=True, reason="bug 508: only cells and their notes are read")
def test_a_unit_in_the_printed_header_is_not_passed_over(tmp_path):
    save(tmp_path)
    book = openpyxl.load_workbook(tmp_path / "c.xlsx")
    book.active.oddHeader.center.text = "Speed in km/h"
    book.save(tmp_path / "c.xlsx")
    assert "km/h" in refusal(tmp_path, DRIVEN)


@pytest.mark.xfail(strict=True, reason="bug 508: only cells and their notes are read")
def test_a_unit_in_a_validations_prompt_is_not_passed_over(tmp_path):
    save(tmp_path)
    book = openpyxl.load_workbook(tmp_path / "c.xlsx")
    book.active.add_data_validation(DataValidation("decimal", sqref="B3:B4", prompt="Speed in km/h"))
    book.save(tmp_path / "c.xlsx")
    assert "km/h" in refusal(tmp_path, DRIVEN)


@pytest.mark.xfail(strict=True, reason="bug 508: it is not told from a note such as 'converted from mph'")
def test_a_note_that_contradicts_its_heading_is_not_passed_over(tmp_path):
    save(tmp_path, {"B2": "actually in mph"}, heading="v [m/s]")
    assert "mph" in refusal(tmp_path, DRIVEN)
