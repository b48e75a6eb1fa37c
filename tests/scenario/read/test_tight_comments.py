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


@pytest.mark.parametrize(
    "text",
    ["#20 degC cases", "#2027-01-05", "#1 and 2, old rig", "#TODO!", "#N/A for now", "// cold", "% cold"],
)
def test_nor_is_any_marked_row_that_sets_nothing(tmp_path, text):  # bug 2745
    said = refusal(tmp_path, swept(tmp_path, f"name,comment,stop\na,,1\n{text}\nb,,2"))
    assert "line 3" in said and "may be a case or a comment" in said


@pytest.mark.parametrize(
    "csv", ["name,stop\n#1,\n#2,2", "name,stop\n#1a,\n% load,2", "ticket,name,stop\n#A12,x,1\n#13,y,2",
            "ticket,name,stop\n#A12,x,\n#A13,y,2"]
)  # fmt: skip
def test_a_mark_may_belong_to_a_name_or_to_every_label(tmp_path, csv):  # bug 2745
    assert len(plans(tmp_path, swept(tmp_path, csv))) == 2


def test_one_marked_label_may_switch_its_case_off(tmp_path):
    assert "may be a case or a comment" in refusal(tmp_path, swept(tmp_path, "rig,name,stop\nA,x,1\n#A,y,2"))


@pytest.mark.parametrize("text", ["#cold cases, from the old rig", "#TODO, Monday", "#off #3,z,9"])
def test_a_comment_among_marked_labels_is_no_label(tmp_path, text):  # bug 3024
    said = refusal(tmp_path, swept(tmp_path, f"ticket,name,stop\n#1,x,2\n{text}\n#2,y,3"))
    assert "line 3" in said and "may be a case or a comment" in said
