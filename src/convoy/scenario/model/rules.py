"""Checks and figures as the engineer stated them. Plans store them, so a field may only be added."""

from collections.abc import Iterator
from typing import Literal

from msgspec import Struct, field

Level = bool | int | float | str
"""A value of a signal: a plain one in its own unit, one such as "45 degC", or an enumeration's item."""

Time = float | str
"""Seconds, or a time such as "5 min"."""

Take = Literal["min", "max", "final", "mean", "rms", "integral", "crossing"]


class Rule(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What to look at: a signal, or its difference from another, over a span of time."""

    signal: str
    minus: str | None = None
    start: Time | None = field(name="from", default=None)
    stop: Time | None = field(name="to", default=None)


class Check(Rule, frozen=True, kw_only=True, omit_defaults=True):
    """One `[checks.NAME]` entry."""

    min: Level | None = None
    max: Level | None = None
    longer_than: Time | None = None  # a shorter stay outside the limits does not count


class Figure(Rule, frozen=True, kw_only=True, omit_defaults=True):
    """One `[figures.NAME]` entry."""

    take: Take
    above: Level | None = None  # a crossing has one of these two
    below: Level | None = None
    unit: str | None = None  # to give it in


class Rules(Struct, frozen=True, omit_defaults=True):
    """A scenario's checks and figures, by name."""

    checks: dict[str, Check] = {}
    figures: dict[str, Figure] = {}

    def __bool__(self) -> bool:
        return bool(self.checks or self.figures)

    def signals(self) -> Iterator[str]:
        for rule in (*self.checks.values(), *self.figures.values()):
            yield from filter(None, (rule.signal, rule.minus))
