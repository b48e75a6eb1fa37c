"""A # with no space after it, in a sheet of cases."""

import pytest
from support.scenario import plans, refusal, vehicle


def swept(folder, csv):
    (folder / "cases.csv").write_text(csv)
    return vehicle('[sweep]\ncases = "cases.csv"')


@pytest.mark.parametrize(
    "csv", ["name;stop\n#cold, then hot\na;1", "name,comment,stop\n#cold, then hot\na,,1"]
)
def test_it_is_not_taken_for_a_case(tmp_path, csv):  # bug 2661
    said = refusal(tmp_path, swept(tmp_path, csv))
    assert "line 2" in said and "may be a case or a comment" in said


def test_it_may_number_cases(tmp_path):
    assert len(plans(tmp_path, swept(tmp_path, "name,stop\n#1 cold,1\n#2,2"))) == 2
