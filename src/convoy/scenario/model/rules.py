"""Checks and figures as the engineer stated them. Plans store them, so a field may only be added."""

from collections.abc import Iterator
from contextlib import suppress
from typing import Literal

from msgspec import Struct, field

from convoy.errors import Refused
from convoy.scenario.model import expressions

Level = bool | int | float | str
"""A value of a signal: a plain one in its own unit, one such as "45 degC", or an enumeration's item."""

Time = float | str
"""Seconds, or a time such as "5 min"."""

Take = Literal["min", "max", "final", "mean", "rms", "integral", "crossing"]


class Rule(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What to look at: a signal, its difference from another, or an expression, over a span of time."""

    signal: str = ""
    minus: str | None = None
    start: Time | None = field(name="from", default=None)
    stop: Time | None = field(name="to", default=None)
    expression: str | None = None  # in place of a signal

    @property
    def subject(self) -> str:
        """For people."""
        return self.expression or (f"{self.signal} - {self.minus}" if self.minus else self.signal)

    def signals(self) -> Iterator[str]:
        yield from filter(None, (self.signal, self.minus))
        with suppress(Refused):  # it is refused when it is resolved, with its place
            nodes = expressions.parsed(self.expression).walk() if self.expression else ()
            yield from (node.name for node in nodes if node.kind == "signal")


class Check(Rule, frozen=True, kw_only=True, omit_defaults=True):
    """One `[checks.NAME]` entry."""

    min: Level | None = None
    max: Level | None = None
    longer_than: Time | None = None  # a shorter stay outside the limits does not count

    def levels(self) -> list[tuple[str, Level]]:
        """The keys whose meaning depends on the unit of what it looks at, with their values."""
        return _given(self, "min", "max")


class Figure(Rule, frozen=True, kw_only=True, omit_defaults=True):
    """One `[figures.NAME]` entry."""

    take: Take
    above: Level | None = None  # a crossing has one of these two
    below: Level | None = None
    unit: str | None = None  # to give it in
    min: Level | None = None  # limits of the figure itself
    max: Level | None = None

    def levels(self) -> list[tuple[str, Level]]:
        """As a check's. A figure that names its unit has its plain limits in that."""
        limits = () if self.take == "crossing" else _given(self, "min", "max")
        stated = (each for each in limits if not self.unit or isinstance(each[1], str))
        return [*_given(self, "above", "below", "unit"), *stated]


def _given(rule: Rule, *keys: str) -> list[tuple[str, Level]]:
    return [(key, value) for key in keys if (value := getattr(rule, key)) is not None]


class Rules(Struct, frozen=True, omit_defaults=True):
    """A scenario's checks and figures, by name."""

    checks: dict[str, Check] = {}
    figures: dict[str, Figure] = {}

    def __bool__(self) -> bool:
        return bool(self.checks or self.figures)

    def signals(self) -> Iterator[str]:
        for rule in (*self.checks.values(), *self.figures.values()):
            yield from rule.signals()
