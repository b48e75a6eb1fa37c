"""Files that are refused, as others with the same form mean something else."""

import pytest
from scenario.read.tables.test_blocks_and_times import read

from convoy.errors import Refused


def test_a_row_with_the_sum_of_three_times_and_a_minimum_is_not_fed(tmp_path):
    with pytest.raises(Refused):
        read(tmp_path, "time,v\n0,10\n10,90\n25,20\n35,10")


def test_a_second_tables_times_under_a_quantitys_name_are_not_ignored(tmp_path):
    with pytest.raises(Refused):
        read(tmp_path, "time,w,Slope X,v\n0,5,0,1\n1,4,10,7\n2,6,25,3")


@pytest.mark.parametrize("last", [10, 90, 20], ids=["least", "greatest", "median"])
def test_the_refusal_of_such_a_row_names_ranges_that_work(tmp_path, last):  # bug 1662
    values = [20, 90, 10] if last == 20 else [10, 90, 20]
    csv = "time,v\n0,{}\n10,{}\n25,{}\n35,{}".format(*values, last)
    with pytest.raises(Refused, match=r'"A1:B4" if it is a summary.*"A1:B5" if it is a sample'):
        read(tmp_path, csv)
    assert read(tmp_path, csv, range="A1:B5")[1] == [*values, last]


@pytest.mark.parametrize(
    "rows",
    ["0,10 10,90 20,20 30,90", "0,0 5,50 55,50 60,0", "0,0 1,1 2,2 3,3"],
    ids=["even", "trapezoid", "ramp"],
)
def test_four_rows_are_no_exception(tmp_path, rows):  # bug 1662
    csv = "\n".join(["time,v", *rows.split()])
    with pytest.raises(Refused, match=r'c\.csv: line 5: .* range = "A1:B5" if it is a sample'):
        read(tmp_path, csv)
    assert len(read(tmp_path, csv, range="A1:B5")[1]) == 4


@pytest.mark.parametrize("heading", ["Slope X", "wall_time", "Load step", "cpu_time [s]"])
def test_no_name_excuses_what_stands_and_starts_as_second_times_do(tmp_path, heading):  # bug 1930
    csv = f"time [s],w,{heading},v\n0,5,0,1\n1,4,10,7\n2,6,25,3"
    with pytest.raises(Refused, match="may hold the times"):
        read(tmp_path, csv)
    assert read(tmp_path, csv, time="time [s]") == ([0, 1, 2], [1, 7, 3])


@pytest.mark.parametrize(("heading", "start"), [("distance [m]", 0), ("distance_m", 0), ("coolant", 7)])
def test_a_unit_or_another_start_does(tmp_path, heading, start):  # bug 1930
    assert read(tmp_path, f"time,w,{heading},v\n0,5,{start},1\n1,4,10,7\n2,6,25,3")[1] == [1, 7, 3]
