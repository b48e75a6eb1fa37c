"""Files that are misread or refused, as others with the same form mean something else."""

import pytest
from scenario.read.tables.test_blocks_and_times import read

from convoy.errors import Refused


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="bug 1662: an ordinary table has these bytes too"
)
def test_a_row_with_the_sum_of_three_times_and_a_minimum_is_not_fed(tmp_path):
    with pytest.raises(Refused):
        read(tmp_path, "time,v\n0,10\n10,90\n25,20\n35,10")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="bug 1930: an ordinary log has these bytes too"
)
def test_a_second_tables_times_under_a_quantitys_name_are_not_ignored(tmp_path):
    with pytest.raises(Refused):
        read(tmp_path, "time,w,Slope X,v\n0,5,0,1\n1,4,10,7\n2,6,25,3")
