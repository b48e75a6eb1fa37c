"""The text that Excel shows when a cell is selected."""

import openpyxl
import pytest
from openpyxl.worksheet.datavalidation import DataValidation

from convoy.errors import Refused
from convoy.scenario.read import table_file
from convoy.scenario.read.tables.entry import TableEntry


def test_a_unit_in_the_prompt_of_the_times_heading_is_not_ignored(tmp_path):
    book = openpyxl.Workbook()
    for row in ["time", "v"], [0, 1], [2, 3]:
        book.active.append(row)
    book.active.add_data_validation(DataValidation(prompt="in minutes", showInputMessage=True, sqref="A1"))
    book.save(tmp_path / "c.xlsx")
    with pytest.raises(Refused, match="minutes"):
        table_file.read(TableEntry(tmp_path / "c.xlsx"), ("v",))
