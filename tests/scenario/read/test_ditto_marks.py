"""A ditto mark that was typed into a CSV file opens a quote, and the next one closes it."""

import pytest

from convoy.errors import Refused
from convoy.scenario.read.sheets import spreadsheet


def names(tmp_path, text):
    (path := tmp_path / "cases.csv").write_bytes(text.encode())
    sheet = spreadsheet.read(path, lambda cell: cell in ("name", "a.p"))
    return [row.cells[sheet.header.cells.index("name")] for row in sheet.rows]


@pytest.mark.parametrize(("separator", "newline"), [(",", "\n"), (";", "\r\n"), ("\t", "\r"), (", ", " \n")])
@pytest.mark.parametrize(
    "text",
    [
        'name,a.p,note\na,1,dry\nb,2,"\nc,3,"\n',
        'name,note,a.p\na,dry,1\nb,",2\nc,",3\n',
        'note,name,a.p\ndry,a,1\n",b,2\n",c,3\n',
        'name,a.p,note\na,1,dry\nb,2,"\nc,3,wet\nd,4,rim 17"\n',
    ],
)
def test_ditto_marks_swallow_no_row(tmp_path, text, separator, newline):  # bug 3342
    with pytest.raises(Refused, match=r"line 3: .*quote"):
        names(tmp_path, text.replace(",", separator).replace("\n", newline))


@pytest.mark.parametrize("note", ['""""', '"dry,\nwarm, calm, flat"', '"\ndry, warm\n"', '", , ,"'])
def test_notes_that_a_spreadsheet_has_quoted_are_read(tmp_path, note):
    assert names(tmp_path, f"name,a.p,note\na,1,dry\nb,2,{note}\nc,3,{note}\n") == ["a", "b", "c"]


@pytest.mark.parametrize("separator", [",", ";", "\t", ", "])
@pytest.mark.parametrize(
    "rows",
    [
        'b,",",2',
        'b,",2,"',
        'b," but cold,",2',
        'b,",rim 17",2',
        'b,2," but cold,\nc,3,",',
        'b,2,"\nc,3,",Bob',
        'b,2,wet,"\nc,3,"',
        'b,2,"\nc,3,rim 17",Bob',
        '" again,2\n",3',
    ],
)
def test_ditto_marks_in_short_rows_or_beside_words(tmp_path, rows, separator):  # bugs 3460 and 3461
    with pytest.raises(Refused, match=r"line 3: .*ditto"):
        names(tmp_path, f"name,a.p,note,who\na,1,dry,Ann\n{rows}\n".replace(",", separator))


@pytest.mark.parametrize("note", ['""""', '"dry, warm"', '"dry, warm, calm\n"', '"dry,\nwarm, calm, flat"'])
def test_a_short_row_may_have_a_quoted_note(tmp_path, note):
    assert names(tmp_path, f"name,a.p,note,who\na,1,{note}\nb,2,{note}\n") == ["a", "b"]
