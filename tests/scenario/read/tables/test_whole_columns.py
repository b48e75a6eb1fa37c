"""Reading a column at once gives the bits and the refusals that reading it cell by cell gives."""

from random import Random

import pytest
from msgspec import msgpack

from convoy.errors import Refused
from convoy.scenario.read.sheets import spreadsheet
from convoy.scenario.read.tables import sheet_table, table_block
from convoy.scenario.read.tables.entry import TableEntry

NAMES = ("a", "b")
CLEAN = ["0", "1", "-0", "-0.0", "+0", "0.0", "12.5", "-3.25", "1e3", "1E-400", "007", ".5", "5.", "1.234"]
MESSY = [
    *("", "", "1,5", "1,234", "1.234,5", "1,234.5", "1 234", "1'234", "1\u00a0234", "\u22125", "\u22120"),
    *("nan", "inf", "1_0", "\u0661", "0x10", "1e999", "1e300", "9" * 300, "9" * 400, "9007199254740993"),
    *("true", "FALSE", "5%", "3 m", "-", "#N/A", "# note", "0:00:30", "1e", "--1", "total", "1\n2", '7"'),
]


class Marked(str):
    """Like a workbook's cells it is no plain text, so it is read by itself."""


def messy_csv(random):
    separator, mess = random.choice(",;\t"), random.choice([0, 0.02, 0.1, 0.3])
    mark, unit = random.choice("..,"), random.choice([""] * 9 + [" m"])

    def cell(clean):
        text = random.choice(MESSY) if random.random() < mess else clean.replace(".", mark)
        return f'"{text}"' if separator in text or "\n" in text or random.random() < 0.05 else text

    headings = ["note", random.choice(["time", "time [s]", "time [ms]"]), *NAMES][random.randint(0, 1) :]
    rows = [headings]
    for time in range(random.randint(1, 8)):
        row = [cell("x"), cell(f"{time}.5"), cell(random.choice(CLEAN)), cell(random.choice(CLEAN) + unit)]
        length = len(headings) + (random.choice([-1, 1]) if random.random() < mess else 0)
        rows.append([*row[-len(headings) :], ""][:length])
    ending = random.choice(["\n", "\r\n"])
    return ending.join(map(separator.join, rows)) + random.choice(["", ending])


def outcome(entry, kind):
    try:
        sheet = spreadsheet.read(entry.file, table_block.heading_test(entry, NAMES))
        for row in sheet.rows:
            row.cells[:] = map(kind, row.cells)
        return msgpack.encode(sheet_table.read(sheet, entry, NAMES, 0.5))
    except Refused as error:
        return str(error)


@pytest.mark.parametrize("seed", range(3))
def test_whole_columns_are_read_as_their_cells_are(seed, tmp_path):
    random, file, kinds = Random(seed), tmp_path / "t.csv", []
    for _ in range(300):
        file.write_bytes(messy_csv(random).encode())
        entry = TableEntry(file, decimal=random.choice([None, None, ".", ","]), max_gap=9.0)
        whole = outcome(entry, str)
        assert whole == outcome(entry, Marked), file.read_text()
        kinds.append(type(whole))
    assert min(kinds.count(bytes), kinds.count(str)) > 60
