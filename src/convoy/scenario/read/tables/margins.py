"""The notes that people write beside a sheet's values. Like its titles, they may name a column's unit."""

import re
from collections.abc import Collection, Iterator, Sequence

from convoy.scenario.model import measures
from convoy.scenario.read.tables import titles
from convoy.scenario.read.tables.spreadsheet import Row, Sheet, split_unit
from convoy.scenario.read.tables.workbook import Note
from convoy.scenario.resolve import headings, unit_words

_TEXTS_A_COLUMN = 200  # different ones that are read; a column with more holds data
_PHRASE = 40  # characters, enough for the word before another
_OF_UNITS = re.compile(r"(?i)(?<![a-z])(units?|uom)(?![a-z])|einheit")
_ANNOUNCES = re.compile(r"(?i)\bin\b|[\[(]")
_LEADS_TO_A_UNIT = ("unit", "units", "all", "given", "measured", "is", "are", "angaben", "werte")
_WORDY = re.compile(r"[^\W\d_].|.[^\W\d_]|%")
_ROUND_FIGURE = re.compile(r"(?<!\w)(\w+)( in | ?\()(10+) ?(?=[^\d.,])(?=(\w*))")
_LONE_WORD = re.compile(r"(?im)^[ \t]*+([a-z]++)(?=\.?[ \t\r]*+(?:$|[,(]|(?:since|from|after|elapsed)\b))")
_LONG_TIME_UNIT = re.compile(
    r"(?i)(?<![\w.])(?:([\w.]++)[ \t-]++)?(minutes|mins|hours|days|minuten|stunden|(?<=elapsed )min)\b"
)
_COUNTS = re.compile(r"(?i)in|[\d.]+|two|three|four|five|six|ten|few|several|some|many|zwei|drei|einige")
_DESIGNATION = re.compile(r"[A-Z](-[A-Z]{2}|[ -]\d)")  # such as F-EDU or C 200, under "drive unit"


def notes(header: Row, rows: Sequence[Row], used: Collection[int]) -> tuple[Row, list[Row]]:
    """The header without the cells that are notes, and the notes in the unused columns, a row for each."""
    cells = list(header.cells)
    found: list[Row] = []
    for place in range(max(len(row.cells) for row in (header, *rows))):
        if place in used:
            continue
        heading = "".join(header.cells[place : place + 1])
        texts, filled = _texts(rows, place)
        if not texts and _is_note(heading):
            cells[place], texts = "", {heading: header.line}
        # In a column that describes each row, a word such as the rpm of "High rpm" says nothing of a unit.
        is_remark = len(texts) == 1 or 2 * filled < len(rows)
        noted = _noted(texts, is_remark, bool(_OF_UNITS.search(heading)))
        found += (with_plain_figures(row, header) for row in noted)
    return header._replace(cells=cells), found


def cell_notes(sheet: Sheet, time_place: int | None = None) -> list[Note]:
    """A workbook's own notes, whose figures are read like those of a remark.

    On a heading, "min" or "hours since start" is a unit, though in running text it would need an "in".
    On the time's, so is "hours" or "minutes" anywhere, unless they are counted.
    """
    found = []
    for line, place, text in sheet.notes:
        said = _LONE_WORD.sub(_announced, text) if line == sheet.header.line else text
        if line == sheet.header.line and place == time_place:
            said = _LONG_TIME_UNIT.sub(_uncounted, said)
        found.append(Note(line, place, with_plain_figures(Row(line, [said]), sheet.header).cells[0]))
    return found


def _announced(word: re.Match[str]) -> str:
    return word[0] if unit_words.quantity(word[1]) is None else f"in {word[1]}"


def _uncounted(found: re.Match[str]) -> str:
    return found[0] if _COUNTS.fullmatch(found[1] or "") else f"{found[1] or ''}; in {found[2]}"


def with_plain_figures(remark: Row, header: Row) -> Row:
    """So that the 10 of "ramp up in 10 s" or "town (10 mph)" is a figure.

    It stays a part of the unit in "time in 10 s", before a fraction of a second, and between "in" and a unit
    that is no time's.
    """

    def plainly(found: re.Match[str]) -> str:
        word, time_unit = found[1].casefold(), measures.spelled_as(found[4], headings.SECONDS)
        if time_unit:
            earlier = found.string[max(0, found.start() - _PHRASE) : found.start()].casefold().split()
            may_scale = measures.COMMON[time_unit].factor < 1 or any(map(headings.is_time, earlier[-1:]))
        else:
            may_scale = found[2] == " in " or (len(word) == 1 and word.isalpha())
        is_subject = word in _LEADS_TO_A_UNIT or any(
            headings.is_time(each)
            or headings.is_shared_quantity(each)
            or any(each in re.findall(r"[^\W_]+", split_unit(cell)[0].casefold()) for cell in header.cells)
            for each in (word.rpartition("_")[2], word.removesuffix("s"))
        )
        return found[0] if may_scale or is_subject else f"{found[1]} {found[3]} "

    return remark._replace(cells=[_ROUND_FIGURE.sub(plainly, cell) for cell in remark.cells])


def _is_note(heading: str) -> bool:
    """Of a heading with nothing under it. `wind [km/h]` and `wind_kmh` head columns that were left empty."""
    if unit_words.quantity(measures.bare(heading)) is not None:
        return True
    return (
        " " in heading
        and not (split_unit(heading)[1] and heading[-1] in "])")
        and titles.names_a_unit(heading)
    )


def _texts(rows: Sequence[Row], place: int) -> tuple[dict[str, int], int]:
    """The first line of each text in the column, and how many rows have one."""
    texts: dict[str, int] = {}
    filled = 0
    for line, cells in rows:
        if place < len(cells) and cells[place]:
            filled += 1
            texts.setdefault(cells[place], line)
            if len(texts) == _TEXTS_A_COLUMN:
                return texts, len(rows)
    return texts, filled


def _noted(texts: dict[str, int], is_remark: bool, holds_units: bool) -> Iterator[Row]:
    """A letter alone is a unit only in a column of units. Elsewhere it is a class or a gear."""
    for text, line in texts.items():
        is_unit = unit_words.quantity(measures.bare(text)) is not None
        if holds_units:
            if not _DESIGNATION.match(text):
                yield Row(line, [f"in {text}"])
        elif _WORDY.search(text) and (is_remark or is_unit or _ANNOUNCES.search(text)):
            yield Row(line, [text])
