"""A ditto mark that was typed into a CSV file opens a quote, and the next one closes it."""

import csv
import io
import random
from contextlib import suppress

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
    assert names(tmp_path, f"name,a.p,note\r\na,1,dry\r\nb,2,{note}\r\nc,3,{note}") == ["a", "b", "c"]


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


@pytest.mark.parametrize("note", ['""""', '"dry, warm"', '"dry, warm, calm, flat"', '"dry,\nwarm"'])
def test_a_short_row_may_have_a_quoted_note(tmp_path, note):
    assert names(tmp_path, f"name,a.p,note,who\r\na,1,{note}\r\nb,2,{note}\r\n") == ["a", "b"]


@pytest.mark.parametrize("separator", [",", ";", "\t", ", "])
@pytest.mark.parametrize(
    "text",
    [
        'name,a.p,note\na,1,x\nb,2,"cold\nc,3,ok\nd,4,wheel 17"\ne,5,x',
        'name,a.p,note\na,1 K,x\nb,2 K,"cold\nc,3 K,wheel 17"',
        'name,a.p,note\na,eco,x\nb,sport,"cold\nc,eco,wheel 17"',
        'name,a.p,note,who\na,1,x,Ann\nb,2,"cold\nc,3,wheel 17",Bob',
        'name,phase,a.p,rim,w\na,x,1,x,10\nb,"cold,2,x,20\nc,x,3,17",30\nd,x,4,x,40',
        'name,a.p\na,1\n# phase 2, "urban\nb,2\n# end of urban"\nc,3',
        'name,a.p\na,eco\n# phase 2, "urban\nb\n# end of urban"',
        'name,a.p\na,1\n"urban\nb,2\nend of urban"\nc,3',
        'note,name,a.p\nx,a,1\n"cold,b,2\n",c,3\nx,d,4',
        'name,phase,rim,a.p,w\na,x,x,1,10\nb,"cold,17",2,20\nc,x,x,3,30',
        'name,phase,a.p,rim\na,x,1,x\nb,"cold,2,17"\nc,x,3,x',
    ],
)
def test_stray_quotes_that_touch_their_text(tmp_path, text, separator):  # bug 3550
    with pytest.raises(Refused, match=r"line 3: .*stray quote"):
        names(tmp_path, text.replace(",", separator))


@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
@pytest.mark.parametrize("place", range(4))
@pytest.mark.parametrize(
    "note",
    ["cold\nstart", "cold, wet\nslow, 20 degC", "steps:\n1. start\n2. stop", '17" rim,\n\n2021', "1, 2"],
)
def test_a_saved_note_is_read_in_any_column(tmp_path, note, place, quoting):
    rows = [["name", "a.p", "a.q"], ["a", "1", ""], ["b", "2", "20"], ["c", "3", "30"]]
    for row, cell in zip(rows, ["the\nnote", "", note, note], strict=True):
        row.insert(place, cell)
    csv.writer(text := io.StringIO(), quoting=quoting).writerows(rows)
    assert names(tmp_path, text.getvalue()) == ["a", "b", "c"]


@pytest.mark.parametrize("row", ['b,"dry, warm",2', 'b,dry,"2,5",3'])
def test_a_row_that_fits_with_its_quotes_and_without_needs_all_its_cells(tmp_path, row):  # bug 3550
    text = f"name,note,a.p,a.q,a.r\na,x,1,1,1\n{row}"
    with pytest.raises(Refused, match=r"line 3: .*all its 5 cells"):
        names(tmp_path, text)
    assert names(tmp_path, text + "," * (5 - len(next(csv.reader([row]))))) == ["a", "b"]


@pytest.mark.parametrize("newline", ["\n", "\r\n"])
def test_a_heading_may_wrap_but_hides_no_row(tmp_path, newline):  # bug 3550
    assert names(tmp_path, 'name,a.p,"the\nnote"\na,1,x'.replace("\n", newline)) == ["a"]
    with pytest.raises(Refused, match=r"line 1: .*stray quote"):
        names(tmp_path, 'name,a.p,"note\na,1,17"\nb,2,x'.replace("\n", newline))


@pytest.mark.parametrize("newline", ["\n", "\r\n", "\r"])
def test_stray_quotes_in_any_ragged_sheet_lose_no_row_and_move_no_value(tmp_path, newline):  # bug 3550
    rng, read, notes = random.Random(1), 0, ['"cold', '17"', '"', "dry", "dry", "dry", ""]
    for _ in range(1500):
        rows = [[name, rng.choice(notes), rng.choice(["1", ""]), rng.choice(notes)] for name in "abcd"]
        lines = ["name,note,a.p,who", *(",".join(row[: rng.randint(1, 4)]) for row in rows)]
        (path := tmp_path / "cases.csv").write_bytes(newline.join(lines).encode())
        with suppress(Refused):
            sheet = spreadsheet.read(path, lambda cell: cell in ("name", "a.p"))
            plain = [[*line.split(","), "", ""] for line in lines[1:]]
            assert [row.cells[0:3:2] for row in sheet.rows] == [row[0:3:2] for row in plain], lines
            read += 1
    assert read > 100
