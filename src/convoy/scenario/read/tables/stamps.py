"""How long a sheet's column of clocks, dates or epoch stamps lasts. That can show the unit of its times."""

import math
import re
from collections.abc import Iterator
from contextlib import suppress
from datetime import datetime
from typing import NamedTuple

from convoy.scenario.read.tables import numerals
from convoy.scenario.read.tables.numerals import Mark
from convoy.scenario.read.tables.spreadsheet import Row, split_unit
from convoy.scenario.resolve import headings

CLOCK = re.compile(r"(\d{1,6}):([0-5]\d):([0-5]\d(?:[.,]\d+)?)", re.ASCII)
STAMP_S = 1e9  # a time from here on is a date

_DAY_S = 86_400
_CHARACTERS = 80  # of a stamp
_SHORT_CLOCK = re.compile(r"\d{1,6}:[0-5]\d([.,]\d+)?", re.ASCII)  # h:mm or mm:ss
_CLOCK_IN_A_STAMP = re.compile(r"(?i)(?<![\d:])(\d\d?:\d\d)(:\d\d(?:[.,]\d+)?)?(?: ?([ap])m\b)?")
_DATE = re.compile(r"\d{4}([-./])\d\d?\1\d\d?|\d\d?([-./ ])(\d\d?|[A-Za-z]{3,9})\2\d{4}")
_NAMES_A_CLOCK = re.compile(r"(?i)uhrzeit|(local|clock|wall)[ _]?time|time[ _]?(of[ _]day|stamp)")


class Span(NamedTuple):
    """The time between two readings of a clock."""

    length_s: float
    tick_s: float  # to which the readings may be rounded

    def fits(self, other_s: float) -> bool:
        """A single tick may have taken no time at all, so it gives no slack."""
        slack_s = max(each for each in (0, min(1, self.tick_s), self.tick_s) if each < self.length_s)
        return math.isclose(other_s, self.length_s, rel_tol=1e-3, abs_tol=slack_s)


def clock_s(text: str) -> float | None:
    if clock := CLOCK.fullmatch(text):
        return int(clock[1]) * 3600 + int(clock[2]) * 60 + float(clock[3].replace(",", "."))
    return None


def spans(heading: str, first: Row, last: Row, place: int, mark: Mark) -> list[Span]:
    """From one row to the other, in each way that the stamps can be read. Empty if they are no stamps."""
    return [each for each in _spans(heading, first, last, place, mark) if each.length_s > 0]


def _spans(heading: str, first: Row, last: Row, place: int, mark: Mark) -> Iterator[Span]:
    texts = [first.cells[place], last.cells[place]]
    start, end = (numerals.number(text, mark) for text in texts)
    if start is not None and end is not None:
        for per_second in 1, 1e3, 1e6, 1e9:
            if all(STAMP_S * per_second <= each < 5 * STAMP_S * per_second for each in (start, end)):
                yield Span((end - start) / per_second, 1)
        return
    is_short, name = all(map(_SHORT_CLOCK.fullmatch, texts)), split_unit(heading)[0]
    may_be_other = is_short or (
        ":" in texts[0] and len(re.findall(r"\d+", texts[0])) < 3
    )  # such as a lap's time, or a ratio
    if may_be_other and not (headings.is_time(name) or _NAMES_A_CLOCK.fullmatch(name)):
        return
    if is_short:
        yield Span(_minutes_and_seconds_s(texts[1]) - _minutes_and_seconds_s(texts[0]), 1)
    start, end = map(_time_of_day_s, texts)
    if start is None or end is None:
        yield from _dated(texts, _DAY_S) if all(map(_DATE.fullmatch, texts)) else ()
        return
    tick_s = 1 if start % 60 or end % 60 else 60
    yield Span(end - start + _DAY_S * (end < start), tick_s)
    yield from _dated(texts, tick_s)
    for beside in place - 1, place + 1:  # the date may have a column of its own
        dates = ["".join(row.cells[beside : beside + 1]) for row in (first, last)]
        if all(map(_DATE.fullmatch, dates)):
            yield from _dated([f"{date} {text}" for date, text in zip(dates, texts, strict=True)], tick_s)


def _minutes_and_seconds_s(text: str) -> float:
    minutes, seconds = text.replace(",", ".").split(":")
    return int(minutes) * 60 + float(seconds)


def _time_of_day_s(stamp: str) -> float | None:
    if (time_s := clock_s(stamp)) is not None or not (found := _CLOCK_IN_A_STAMP.search(stamp)):
        return time_s
    if (time_s := clock_s(found[1] + (found[2] or ":00"))) is None or not found[3]:
        return time_s
    return time_s % (_DAY_S / 2) + _DAY_S / 2 * (found[3] in "pP")


def _dated(texts: list[str], tick_s: float) -> Iterator[Span]:
    """The order of a local date's fields cannot be known, so each is tried."""
    with suppress(ValueError, TypeError):
        start, end = map(datetime.fromisoformat, texts)
        yield Span((end - start).total_seconds(), tick_s)
        return
    import dateutil.parser  # slow to import, and seldom needed

    for is_day_first, is_year_first in (True, False), (False, False), (False, True):
        with suppress(ValueError, ArithmeticError):
            start, end = (
                dateutil.parser.parse(
                    text[:_CHARACTERS], default=datetime(2000, 1, 1), dayfirst=is_day_first,
                    yearfirst=is_year_first, fuzzy=True, ignoretz=True,
                )
                for text in texts
            )  # fmt: skip
            yield Span((end - start).total_seconds(), tick_s)
