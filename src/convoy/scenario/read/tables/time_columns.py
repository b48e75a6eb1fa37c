"""Which of a sheet's columns may hold times, so that a second table does not run on those of the first."""

import itertools
import re
from collections.abc import Sequence
from contextlib import suppress

from convoy.errors import Refused
from convoy.scenario.model import measures
from convoy.scenario.read.tables import numerals, spreadsheet, stamps
from convoy.scenario.read.tables.numerals import Mark
from convoy.scenario.read.tables.spreadsheet import Row, Sheet
from convoy.scenario.read.tables.stamps import CLOCK, STAMP_S, Span, clock_s
from convoy.scenario.resolve import headings, unit_words
from convoy.text import quoted

CLOCK_FIELDS = re.compile(r"(?i)(?<![a-z])(d+|h+|m+|min|s+)(?::[a-z]{1,3})+(?![a-z])")  # as in mm:ss

_LIKE_TIME = re.compile(r"((?i:time(stamp)?|zeit)|t)(?![a-z])")
_HAS_TIME = re.compile(r"(?i)time|zeit|elapsed")
_TEMPERATURE = re.compile(
    r"(?i)t[ _.]?(oil|öl|oel|cool(ant)?|water|wasser|air|luft|amb(ient)?|exh(aust)?|cell|batt?|battery)"
    r"(?![a-z])"
)
_SYMBOL = re.compile(r"t[ _.]?([^\W\d_]{3,})[\d_]*")  # with a word that says whose it is
_COST = re.compile(r"(?i)cpu|wall|comput|exec|solver|rechen")  # what a simulator spent on its rows


def unit_of(heading: str, below: str = "") -> str | None:
    """The unit of time that a column states, or that is all its heading. A clock's counts as seconds."""
    unit = _stated(heading, below) or heading
    return "s" if CLOCK_FIELDS.search(unit) else measures.spelled_as(unit, headings.SECONDS)


def _stated(heading: str, below: str) -> str:
    return spreadsheet.split_unit(heading)[1] or measures.bare(below)


def may_hold_times(heading: str, below: str, starts_table: bool) -> bool:
    """`below` is the column's cell in a row of units. A table starts at the edge or after a spacer."""
    if unit_of(heading, below):
        return starts_table or bool(_LIKE_TIME.match(heading))
    ending = heading.rpartition("_")[2]
    unit = _stated(heading, below) or (ending if len(ending) > 1 and not unit_of(ending) else "")
    if any(unit_words.quantity(unit) or ()) or _TEMPERATURE.match(heading):
        return False
    is_a_time = _HAS_TIME.search(heading) or headings.is_time(heading)
    return bool(_LIKE_TIME.match(heading) or (starts_table and is_a_time))


class _Column:
    """A column that is not connected, read as times beside the table's own."""

    def __init__(self, sheet: Sheet, place: int, below: str, mark: Mark, own_s: Sequence[float]) -> None:
        self._heading, self._below, self._own_s = sheet.header.cells[place], below, own_s
        self._cells = [row.cells[place] for row in sheet.rows]
        unit = unit_of(self._heading, below)
        with suppress(Refused):
            unit = unit or headings.time_unit(self._heading)
        self._scale = measures.COMMON[unit or "s"].factor
        self._times_s = [each for cell in self._cells if (each := self._instant_s(cell, mark)) is not None]

    def _instant_s(self, text: str, mark: Mark) -> float | None:
        if (time_s := clock_s(text)) is not None:
            return time_s
        number = numerals.number(text, mark)
        return None if number is None else number * self._scale

    def spans(self) -> list[Span]:
        times_s = self._times_s
        is_rounded = self._scale == 1 and all(each == round(each, 0) for each in times_s)
        return [Span(times_s[-1] - times_s[0], is_rounded)] if times_s and times_s[-1] > times_s[0] else []

    def _keeps_pace(self, slack_s: float = 0.0) -> bool:
        """Whether it stays within half a row of the table's times, but for where it starts."""
        own, other = self._own_s, self._times_s
        if len(own) != len(other):
            return False
        apart_s = max(abs(b - other[0] - (a - own[0])) for a, b in zip(own, other, strict=True))
        return apart_s <= slack_s or apart_s * 2 * (len(own) - 1) <= own[-1] - own[0]

    def runs_another_clock(self) -> bool:
        """Whether it starts with the table's times and rises in every row, but parts from them.

        A duration among a logger's signals starts elsewhere, pauses, or keeps pace.
        """
        other = self._times_s
        rises = len(other) == len(self._own_s) and all(a < b for a, b in itertools.pairwise(other))
        return rises and other[0] == self._own_s[0] and not self._keeps_pace()

    def is_rival(self, is_apart: bool) -> bool:
        """Of a column that may hold times. `is_apart`: a spacer lies between it and the table's own."""
        other = self._times_s
        if not other:  # such as dates, or minutes and seconds
            return is_apart and len({cell for cell in self._cells if ":" in cell}) > 1
        if other[0] == other[-1] or other != sorted(other) or other == list(self._own_s):
            return False
        if is_apart:
            return True
        is_stamp = other[0] >= STAMP_S or bool(CLOCK.fullmatch(self._cells[0]))
        if other[0] == self._own_s[0] or is_stamp:
            if self._keeps_pace(slack_s=1.0 * is_stamp):  # a stamp may show only whole seconds
                return False
        elif (symbol := _SYMBOL.fullmatch(self._heading)) and headings.is_qualifier(symbol[1]):
            return bool(unit_of(self._heading, self._below))
        unit = spreadsheet.split_unit(self._heading)[1]
        return not unit or bool(unit_of(unit))


def require_seconds(sheet: Sheet, places: list[int], mark: Mark, times_s: Sequence[float]) -> None:
    """Of times that state no unit. Refused if another column gives the same times, and shows their unit."""
    for place, heading in enumerate(sheet.header.cells):
        indices = range(len(sheet.rows))
        first = next((each for each in indices if sheet.rows[each].cells[place]), None)
        if place in places or first is None:
            continue
        last = next(each for each in reversed(indices) if sheet.rows[each].cells[place])
        ends, own_s = (
            sheet._replace(rows=[sheet.rows[first], sheet.rows[last]]),
            (times_s[first], times_s[last]),
        )
        spans = stamps.spans(heading, sheet.rows[first], sheet.rows[last], place, mark)
        if not spans and shows_unit(heading) and may_hold_times(heading, "", starts_table=True):
            spans = _Column(ends, place, "", mark, own_s).spans()
        for unit in "s", "ms", "us", "ns", "min", "h":
            if any(span.fits((own_s[1] - own_s[0]) * measures.COMMON[unit].factor) for span in spans):
                if unit == "s":
                    break
                raise Refused(
                    f"column {quoted(sheet.header.cells[places[0]])}: going by {quoted(heading)}, "
                    f'it may be in {unit}; add time_unit = "{unit}" or "s"'
                )


def counts_stamped_seconds(sheet: Sheet, place: int, other: int, mark: Mark) -> bool:
    """Whether a column counts from 0 the seconds that pass in another column's time stamps."""
    filled = [row for row in sheet.rows if numerals.number(row.cells[place], mark) is not None]
    if not filled:
        return False
    first, last = (numerals.number(filled[end].cells[place], mark) or 0 for end in (0, -1))
    spans = stamps.spans(sheet.header.cells[other], filled[0], filled[-1], other, mark)
    return first == 0 and abs(last) < STAMP_S and any(Span(span.length_s, 1).fits(last) for span in spans)


def shows_unit(heading: str) -> bool:
    """Whether a time's heading has its unit, set apart or in its name."""
    with suppress(Refused):
        return bool(unit_of(heading) or headings.unit(heading, headings.SECONDS))
    return False


def refuse_others(
    sheet: Sheet,
    places: list[int],
    mark: Mark,
    unit_row: Row | None,
    times_s: Sequence[float],
    is_named: bool,
) -> None:
    """A second table beside the first has times of its own. `places` starts with the time column."""
    cells, chosen = sheet.header.cells, places[0]
    below = unit_row.cells if unit_row else [""] * len(cells)
    starts = [not (place and cells[place - 1]) for place in range(len(cells))]

    def column(place: int) -> _Column:
        return _Column(sheet, place, below[place], mark, times_s)

    def is_timed(place: int) -> bool:
        heading = cells[place]
        if may_hold_times(heading, below[place], starts[place]):
            return True
        if _COST.match(heading) or (len(heading) == 1 and not below[place]):  # s is also a distance
            return False
        shows_time = unit_of(heading, below[place]) or (
            _HAS_TIME.search(heading) and not _stated(heading, below[place])
        )
        return bool(shows_time) and place < max(places) and column(place).runs_another_clock()

    timed = {place for place in range(len(cells)) if place not in places and is_timed(place)} | {chosen}
    # A time column that the scenario names is beyond doubt as far as the nearest spacers.
    parts = list(itertools.accumulate(not cell for cell in cells))
    doubtful = [place for place in places[1:] if not is_named or parts[place] != parts[chosen]]
    rivals = {max((p for p in timed if p < place), default=chosen) for place in doubtful}
    rivals = {p for p in rivals if not is_named or parts[p] != parts[chosen]}
    # Times that stand together, such as a clock's beside the elapsed ones, belong to one table.
    for rival in sorted(p for p in rivals if not timed.issuperset(range(min(p, chosen), max(p, chosen)))):
        is_apart = parts[rival] != parts[chosen]
        # The same cells under the same heading are the same times, whatever `time_unit` says.
        units = {spreadsheet.split_unit(cells[p])[1] or cells[p].casefold() for p in (chosen, rival)}
        is_copy = len(units) == 1 and all(row.cells[chosen] == row.cells[rival] for row in sheet.rows)
        if not is_copy and column(rival).is_rival(is_apart):
            raise Refused(
                f"line {sheet.header.line}: both {quoted(cells[chosen])} and {quoted(cells[rival])} may hold "
                'the times; name one with time = "HEADING", in a [tables] entry for each table of the sheet'
                + is_named
                * "; if it is one table, remove its empty columns"
            )
