"""A sheet's times. Plain ones are seconds, unless a text or another clock of the sheet leaves a doubt."""

import itertools
import math
import operator
import re
from collections.abc import Collection, Iterator, Sequence

from convoy.errors import Refused
from convoy.scenario.model import limits, measures
from convoy.scenario.read.sheets.spreadsheet import LETTER, Sheet
from convoy.scenario.read.sheets.workbook import Clock, Prompt, Unclear
from convoy.scenario.read.tables import numerals, other_columns, stated_units
from convoy.scenario.read.tables.entry import Mark
from convoy.text import quoted

NAMES = ("time", "time_s", "zeit", "t")
ADVICE = 'add time_unit = "s", "ms", "min" or "h"'

_CLOCK = re.compile(r"(?:(\d{1,5}) ?d(?:ays?)?,? +)?(\d{1,6}):([0-5]\d):([0-5]?\d(?:[.,]\d+)?)", re.ASCII)
_CLOCK_FIELDS = re.compile(r"(?i)(?<![a-z])(d+|h+|m+|min|s+)(?::[a-z]{1,3})+(?![a-z])")  # as in mm:ss
_PLAIN = re.compile(r"(?i)t|(.*[ _])?(time|zeit)")
_LIKE_TIME = re.compile(r"((?i:time|zeit)|t)(?![a-z])")
_HAS_TIME = re.compile(r"(?i)time|zeit|elapsed")
_NAMES_TIMES = re.compile(rf"{_HAS_TIME.pattern}|(?<!\S)t\b|column|spalte")
_UNITS = "|".join(name for name in measures.COMMON if len(name) > 2 and measures.of_time(name))
_SCALES = {unit.factor for name, unit in measures.COMMON.items() if measures.of_time(name)}
_UNIT_WORD = re.compile(
    r"(?<![^\W\d_])(?P<per>(?:[^\W\d_]{1,20}|1)(?: ?/ ?| per ))?"
    rf"(?P<unit>[sh]|[nuµμ]s|(?i:ms|hr|{_UNITS}|(?:mill?i|mi[ck]ro)se[a-z]+|minut[oi]s?|heures|horas|ore)"
    r"|mm?:ss|(?i:time|zeit)[\w ]{0,20} in [\d.,/]{1,9} ?s)(?![^\W\d_])"
)
_DURATION = re.compile(
    r"(?i)[# ]*(?:total |test |gesamt|mess)?(?:duration|dauer)[:=, ]+(\d{1,9}(?:[.,]\d{1,2})?) ?([^\W\d_]+)"
    r"[., ]*"
)
_STAMP = re.compile(r"\d:\d\d|\d[-./]\w{1,3}[-./]\d\d")  # a time of day, or a date
_TIME_OF_DAY = re.compile(r"(?<![\d:])\d\d?:\d\d:\d\d(?:[.,]\d+)?")
_EPOCH_S = 1e9  # a count of seconds from here to five times as much is a date
_HALF_DAY_S = 43_200


def clock_s(text: str) -> float | None:
    """Of `h:mm:ss`, which days may precede."""
    if not (clock := _CLOCK.fullmatch(text)):
        return None
    hours = int(clock[1] or 0) * 24 + int(clock[2])
    return hours * 3600 + int(clock[3]) * 60 + float(clock[4].replace(",", "."))


def is_unit(unit: str | None) -> bool:
    return bool(unit and (measures.of_time(unit) or _CLOCK_FIELDS.search(unit)))


def stated_unit(heading: str, stated: str | None, chosen: str | None) -> str | None:
    """Of a column of times, by its sheet and by the scenario's `time_unit`. None for a plain `time`."""
    if chosen and not measures.of_time(chosen):
        raise Refused(f"time_unit: {quoted(chosen)} is no unit of time; use s, ms, min or h")
    name, _, own = heading.rpartition("/")  # as in t/ms, or a heading that is nothing but a unit
    if not stated and (_PLAIN.fullmatch(name) if name else len(own) > 1):
        stated = "s" if own.lower() == "time_s" else measures.of_time(own)
    shown = measures.of_time(stated or "")
    unit = stated_units.one(heading, chosen and measures.of_time(chosen), shown)
    if not unit and (stated or not _PLAIN.fullmatch(heading)):
        doubt = f"{quoted(stated)} is no unit of time" if stated else "the heading states no unit of time"
        raise Refused(f"column {quoted(heading)}: {doubt}; {ADVICE}")
    if unit and not re.search(r"\d", heading):
        stated_units.one(heading, unit, *map(measures.of_time, _units_in(stated_units.split(heading)[0])))
    return unit


def other_unit_named(
    sheet: Sheet, used: Collection[int], time: int | None = None, span_s: float = 0.0
) -> str | None:
    """Where a text of the sheet names a unit of time other than the second, in words.

    The `used` columns speak of themselves, and so does the heading of any other column of numbers.
    `span_s` is how long the table lasts if it is in seconds. A title that gives that duration confirms them.
    """
    width = range(len(sheet.header.cells))
    own = {*used, *(p for p in width if any(numerals.starts_number(row.cells[p]) for row in sheet.rows))}
    texts = itertools.chain(
        ((row.line, _without_duration(" , ".join(row.cells), span_s)) for row in sheet.above),
        ((sheet.header.line, sheet.header.cells[p]) for p in width if p not in own or p == time),
        (
            (line, " , ".join(_remarks(cells, used)))
            for line, cells in sheet.rows
            if LETTER.search("".join(cells))
        ),
        (note for note in sheet.notes if _may_concern(note[1], used if time is None else [time])),
    )
    for place, text in texts:
        for word in _units_in(text):
            if not measures.same(measures.of_time(word) or word, "s"):
                return f"{quoted(word)} in {f'line {place}' if isinstance(place, int) else place}"
    return None


def _without_duration(title: str, span_s: float) -> str:
    if not ((found := _DURATION.fullmatch(title)) and (unit := measures.of_time(found[2])) and span_s):
        return title
    stated_s = float(found[1].replace(",", ".")) * measures.COMMON[unit].factor
    return "" if abs(stated_s - span_s) <= span_s / 10 else title


def _may_concern(note: str, places: Collection[int]) -> bool:
    """Whether it may speak of these columns of times. A prompt speaks of its own cells, unless it says so."""
    if not isinstance(note, Prompt) or _NAMES_TIMES.search(note):
        return True
    return any(place in columns for columns in note.columns for place in places)


def _remarks(cells: list[str], used: Collection[int]) -> Iterator[str]:
    return (cell for place, cell in enumerate(cells) if place not in used or not numerals.starts_number(cell))


def _units_in(text: str) -> Iterator[str]:
    """The words that are units of time, except below the line of a rate such as `km/h`."""
    for found in _UNIT_WORD.finditer(text):
        if not found["per"] or _HAS_TIME.search(found["per"]) or _LIKE_TIME.match(found["per"]):
            yield found["unit"]


def are_other_times(numbers: Sequence[float], times: Sequence[float]) -> bool:
    """Whether they rise in every row, except for jumps of two rows, and are not the same as the times."""
    return (
        len(numbers) > 1
        and numbers[0] < numbers[-1]
        and _keep_rising(numbers)
        and not all(map(math.isclose, numbers, times))
    )


def _keep_rising(numbers: Sequence[float]) -> bool:
    return all(map(operator.le, numbers, numbers[1:])) and all(map(operator.lt, numbers, numbers[2:]))


def may_start_table(
    sheet: Sheet,
    place: int,
    unit: str | None,
    mark: Mark,
    times_s: Sequence[float],
    is_shorter: bool,
    is_between: bool,
) -> bool:
    """Whether an unused column may hold a second table's times: it rises as times do, or is another clock.

    A clock that is headed like `time` must start alike. So must any column that `is_shorter` than the table,
    together with a used one. If it `is_between` other values and used ones, and starts as the times do,
    only a unit rules times out, and no name. Nor does the name of its neighbour, as in `X_grade, grade`.
    """
    heading = sheet.header.cells[place]
    start = _number(sheet.rows[0].cells[place], mark)
    name_counts = not (is_between and any(math.isclose(start * each, times_s[0]) for each in _SCALES))
    if other_columns.is_cost(heading) and name_counts:
        return is_shorter
    has_unit = measures.usual(unit or "") or other_columns.has_unit(heading, unit)
    own = other_columns.without(heading, sheet.header.cells[place + 1]) if is_between else heading
    if other_columns.is_no_time(own, unit) and (name_counts or has_unit):  # its cells may say otherwise
        return runs_apart(sheet, place, unit, mark, times_s, is_shorter)
    scale = measures.COMMON[measures.of_time(unit or "") or "s"].factor
    numbers, beside_s = [], []
    for row, own_s in zip(sheet.rows, times_s, strict=True):
        if cell := row.cells[place].removesuffix(f" {unit}"):
            numbers.append(_number(cell, mark) * scale if (clock := clock_s(cell)) is None else clock)
            beside_s.append(own_s)
            if not _keep_rising(numbers[-3:]):
                break  # a wide log has many such columns
    if are_other_times(numbers, beside_s):
        return True
    is_namesake = is_shorter or bool(_LIKE_TIME.match(heading))
    return runs_apart(sheet, place, unit, mark, times_s, is_namesake)


def runs_apart(
    sheet: Sheet,
    place: int,
    unit: str | None,
    mark: Mark,
    times_s: Sequence[float],
    is_namesake: bool = False,
) -> bool:
    """Whether an unused column is a clock, by its cells or its heading, and parts from the table's times."""
    heading = sheet.header.cells[place]
    if unit and measures.usual(unit) and not (is_unit(unit) or is_namesake):
        return False
    filled = [
        (row.cells[place], own_s)
        for row, own_s in zip(sheet.rows, times_s, strict=True)
        if row.cells[place] and not isinstance(row.cells[place], Unclear)
    ]
    if not filled or filled[0][0] == filled[-1][0]:
        return False
    (first, start_s), (last, end_s) = filled[0], filled[-1]
    if _STAMP.search(first) and _STAMP.search(last):
        return not _lie_apart(first, last, end_s - start_s)
    named = unit or next(_units_in(heading if len(heading) > 1 else ""), "")
    start = _number(first, mark)
    epoch = [each for each in (1, 1e-3, 1e-6, 1e-9) if _EPOCH_S <= start * each < 5 * _EPOCH_S]
    if not (epoch or is_namesake or is_unit(named) or _HAS_TIME.search(heading)):
        return False
    counts = [_number(cell, mark) for cell, _ in filled]
    if not all(a <= b for a, b in itertools.pairwise(counts)):
        return False
    scale = epoch[0] if epoch else measures.COMMON[measures.of_time(named) or "s"].factor
    if other_columns.is_cost(heading):  # it has a pace of its own, which tells only if it is another unit's
        span_s, own = (counts[-1] - start) * scale, end_s - start_s
        return any(own * each / 2 <= span_s <= own * each * 2 for each in (1e-9, 1e-6, 1e-3, 60, 3600))
    offset_s = 0 if is_namesake and not epoch else start_s - start * scale
    slack_s = max((end_s - start_s) / (len(counts) - 1) / 2, bool(epoch))  # half a row, or a whole second
    return any(
        abs(n * scale + offset_s - own_s) > slack_s for n, (_, own_s) in zip(counts, filled, strict=True)
    )


def _number(cell: str, mark: Mark) -> float:
    number = numerals.number(cell, mark)
    return number if number is not None and abs(number) < limits.TABLE_MAGNITUDE else math.nan


def _lie_apart(first: str, last: str, span_s: float) -> bool:
    """Whether two stamps show that span, to a second. Their dates and any AM or PM are not read."""
    clocks = (_TIME_OF_DAY.search(stamp) for stamp in (first, last))
    start_s, end_s = (clock_s(found[0]) if found else None for found in clocks)
    return (
        start_s is not None
        and end_s is not None
        and abs(math.remainder(end_s - start_s - span_s, _HALF_DAY_S)) <= 1
    )


def check_clocks(clocks: list[str], heading: str, units: list[str]) -> None:
    """A spreadsheet takes a typed 2:30 for hours and minutes, whatever the column is said to hold."""
    hours_first = [each for each in clocks if not isinstance(each, Clock) or each.shows_hours]
    if not hours_first:
        return
    whole_minutes = not any(each.rpartition(":")[2].strip("0.,") for each in hours_first)
    hides_seconds = any(isinstance(each, Clock) and not each.shows_seconds for each in hours_first)
    for unit in units:
        if fields := _CLOCK_FIELDS.search(unit):
            disagrees = fields[1][0] not in "hH" and (whole_minutes or fields[0].count(":") > 1)
        else:
            name = measures.of_time(unit)
            disagrees = hides_seconds and name is not None and not measures.same(name, "h")
        if disagrees:
            raise Refused(
                f"column {quoted(heading)} is said to be in {quoted(fields[0] if fields else unit)}, but its "
                "cells hold hours and minutes; write the times as h:mm:ss and say so, or as plain numbers"
            )
