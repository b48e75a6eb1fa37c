"""The text that Excel shows when a cell is selected."""

from contextlib import nullcontext

import openpyxl
import pytest
from openpyxl.worksheet.datavalidation import DataValidation
from support.scenario import floats

from convoy.errors import Refused
from convoy.scenario.read import table_file
from convoy.scenario.read.tables.entry import TableEntry


def validated(tmp_path, **rule):
    book = openpyxl.Workbook()
    for row in ["time", "v"], [0, 1], [2, 3]:
        book.active.append(row)
    book.active.add_data_validation(DataValidation(showInputMessage=True, **rule))
    book.save(tmp_path / "c.xlsx")
    return table_file.read(TableEntry(tmp_path / "c.xlsx"), ("v",))


def test_a_unit_in_the_prompt_of_the_times_heading_is_not_ignored(tmp_path):
    with pytest.raises(Refused, match="minutes"):
        validated(tmp_path, prompt="in minutes", sqref="A1")


@pytest.mark.parametrize(
    ("rule", "counts"),
    [({"prompt": "Min 0, max 120", "sqref": "B2:B9"}, False),
     ({"prompt": "Pick a day", "sqref": "Z99"}, False),
     ({"prompt": "All times in minutes", "sqref": "Z99"}, True),
     ({"prompt": "minutes", "sqref": "C1 A2:B9"}, True),
     ({"promptTitle": "Time", "prompt": "minutes", "sqref": "Z99"}, True),
     ({"error": "Must be in minutes", "sqref": "A2:A9"}, True)],
)  # fmt: skip
def test_a_validation_counts_if_it_is_on_the_times_or_speaks_of_them(tmp_path, rule, counts):  # bug 2747
    with pytest.raises(Refused, match="minutes") if counts else nullcontext():
        assert floats(validated(tmp_path, **rule).times_s) == [0, 2]


@pytest.mark.parametrize("text", ["t in minutes", "Column A is in minutes", "time in min: 0, max 30"])
def test_a_prompt_may_name_the_times_in_other_ways(tmp_path, text):  # bug 3025
    with pytest.raises(Refused, match="in the prompt of D1"):
        validated(tmp_path, prompt=text, sqref="D1")


def test_a_minimum_beside_a_maximum_is_no_minute(tmp_path):  # bug 3025
    assert floats(validated(tmp_path, error="Min 0, max 1800", sqref="A2:A9").times_s) == [0, 2]
