"""What a run's checks and figures came to."""

from typing import Any

from msgspec import Struct, field

from convoy.scenario.model.rules import Rules, Take
from convoy.scenario.resolve.checks import Display
from convoy.scenario.resolve.implied_units import Implied
from convoy.scenario.resolve.settings import Basis

JUDGE_VERSION = 1
"""Raise it when a stored run's checks or figures would come out otherwise. Earlier verdicts are then void."""


class Case(Struct):
    """What a judge is asked."""

    run: str
    last_step: int  # of the rows that count
    rules: Rules | None = None  # None: those that were submitted with it
    plots: bool = False  # of the checks that fail
    survey: bool = False  # take notes on every signal, for checks that may come later


class Plot(Struct):
    """Point i holds the least and the greatest value of the `stride` steps from `i * stride`."""

    stride: int
    last_step: int
    low: list[float]
    high: list[float]


class CheckResult(Struct, omit_defaults=True, gc=False):
    """Values are in the signal's own unit."""

    name: str
    passed: bool | None  # None in a report: no limit is broken, but rows are missing
    worst: int | float | None  # the value furthest out, or nearest a limit
    first_step: int | None  # the first row outside, of the first stay that is too long
    worst_step: int | None
    signal: str
    unit: str | None
    min: int | float | None
    max: int | float | None
    plot: Plot | None = None
    display: Display | None = None  # if its limits were written in another unit
    take: Take | None = None  # if it is a figure's limit. Its steps are then the last that the figure covers


class FigureResult(Struct, omit_defaults=True, gc=False):
    """One figure's value."""

    name: str
    value: int | float | None  # None: it has no row, or never crosses
    unit: str | None
    limit: CheckResult | None = None  # as if no more rows were to come. A report has it among its checks


class Judgement(Struct):
    """The results of all a run's checks and figures."""

    step_s: float = 0.0
    settings: dict[str, Any] = {}  # see `scenario.resolve.settings`
    checks: list[CheckResult] = []
    figures: list[FigureResult] = []
    error: str | None = None  # why some or all are missing
    refused: bool = False  # so that asking again will not help
    basis: Basis = field(default_factory=Basis)  # of the settings
    judge: int = 0  # its JUDGE_VERSION, or 0 if it did not say
    implied: list[Implied] = []  # by rules that were not submitted, so that no broker has compared them
