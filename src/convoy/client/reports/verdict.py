"""The verdict on a run: whether it finished within its limits, with its parameters and figures."""

import math
from collections import Counter
from collections.abc import Sequence
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from convoy.client.base.wording import count, unfinished, warned
from convoy.scenario.model.within import Within
from convoy.scenario.resolve.settings import Setting
from convoy.text import listed
from convoy.wire.messages.status import RunStatus, State, Warnings
from convoy.wire.messages.verdicts import CheckResult, FigureResult, Judgement

Verdict = Literal["passed", "broke a limit", "did not finish", "not judged"]


class RunReport(Struct):
    """`not judged`: it cannot be read now, its start did not settle, or its checks do not fit its rows."""

    name: str
    id: str
    state: State
    passed: bool
    verdict: Verdict
    reason: str | None  # why it did not pass, as a sentence
    parameters: dict[str, Setting]  # those in which the reported runs differ; of one run, all its settings
    checks: list[CheckResult]
    figures: list[FigureResult]
    step_s: float
    stopped_by: str | None  # why it finished early
    warnings: dict[str, Warnings] = {}  # by unit
    parameter_units: dict[str, str] = {}  # of those that have one, and do not name it
    coupling: Within | None = None  # if it is not exact

    @property
    def is_unchecked(self) -> bool:
        """It passed only because it finished."""
        return self.passed and not self.checks

    @property
    def label(self) -> str:
        """The verdict for people, who take "passed" to mean that something was checked."""
        return "finished with no checks" if self.is_unchecked else self.verdict

    @property
    def remarks(self) -> list[str]:
        return list(filter(None, (self.reason, self.stopped_by, warned(self.warnings), self.inexactness)))

    @property
    def inexactness(self) -> str | None:
        return self.coupling.label if self.coupling else None


def run_report(run: RunStatus, judgement: Judgement, shown: Sequence[str]) -> RunReport:
    whole = run.state == "finished" and run.served_step == run.saved_step
    if limits := [each.limit for each in judgement.figures if each.limit]:
        # More rows may yet bring a figure back within its limits.
        limits = [each if whole else replace(each, passed=None, first_step=None) for each in limits]
        figures = [replace(each, limit=None) for each in judgement.figures]
        judgement = replace(judgement, checks=[*judgement.checks, *limits], figures=figures)
    for check in judgement.checks:
        if check.passed and (check.worst is None or not whole):
            check.passed = None
    reasons = [breach(check, judgement.step_s) for check in judgement.checks if check.passed is False]
    verdict: Verdict = "broke a limit" if reasons else "passed" if whole else "did not finish"
    if run.is_out_of_reach:
        verdict = "broke a limit" if reasons else "not judged"
        reasons.append(f"it cannot be read now, as it waits for {listed(run.waiting_for) or 'its brokers'}")
    elif not whole:
        reasons.append(f"it {unfinished(run.state, run.error)}" if reasons or not run.error else run.error)
    elif not reasons:
        empty = (check.name for check in judgement.checks if check.worst is None)
        reasons = [f"{name}: the run ended before its span began" for name in empty]
        if run.began_unsettled and judgement.checks:
            reasons.append("its initial values did not settle, so its checks prove nothing")
        if reasons or judgement.error:
            verdict = "not judged"
    reason = "; ".join(filter(None, [*reasons, judgement.error])) or None
    parameters = {name: judgement.settings[name] for name in shown if name in judgement.settings}
    measured = judgement.basis.units
    units = {name: unit for name in parameters if name in measured and (unit := measured[name].unit)}
    return RunReport(
        run.name, run.id, run.state, verdict == "passed", verdict, reason, parameters,
        judgement.checks, judgement.figures, judgement.step_s, run.stopped_by, run.warnings, units,
        run.coupling,
    )  # fmt: skip


def counts(runs: Sequence[RunReport]) -> dict[Verdict, int]:
    """The commonest first."""
    return dict(Counter(run.verdict for run in runs).most_common())


def headline(runs: Sequence[RunReport]) -> str:
    labels = Counter(run.label for run in runs).most_common()
    text = f"{count(len(runs), 'run')}: " + ", ".join(f"{number:,} {label}" for label, number in labels)
    with_warnings = sum(bool(run.warnings) for run in runs)
    remarks = {"with warnings": with_warnings, "not exact": sum(bool(run.coupling) for run in runs)}
    return "; ".join([text, *(f"{number:,} {what}" for what, number in remarks.items() if number)])


def as_written(check: CheckResult) -> CheckResult:
    """For people: in the unit in which its limits were written."""
    if not (to := check.display):
        return check

    def converted(value: float) -> float:
        return float(f"{to.factor * value + to.offset:.15g}") + 0.0

    changes: dict[str, object] = {"unit": to.unit, "display": None}
    changes |= {k: converted(v) for k in ("worst", "min", "max") if (v := getattr(check, k)) is not None}
    if plot := check.plot:
        changes["plot"] = replace(plot, low=[*map(converted, plot.low)], high=[*map(converted, plot.high)])
    return replace(check, **changes)


def subject(check: CheckResult) -> str:
    return f"the {check.take} of {check.signal}" if check.take else check.signal


def breach(check: CheckResult, step_s: float) -> str:
    """How a check failed."""
    check = as_written(check)
    assert check.first_step is not None and check.worst is not None
    if math.isnan(check.worst):
        where = "" if check.take else f" at {(check.worst_step or 0) * step_s:.12g} s"
        return f"{check.name}: {subject(check)} has no value{where}, as it takes 0 / 0 or the like"
    above = check.max is not None and check.worst > check.max
    limit = check.max if above else check.min
    unit = f" {check.unit}" if check.unit and check.unit != "1" else ""
    worst = number(check.worst) if number(check.worst) != number(limit) else repr(check.worst)
    found = f"is outside from {check.first_step * step_s:.12g} s, and reaches {worst}{unit}"
    if check.take:
        found = (
            "never comes," if check.take == "crossing" and check.worst == math.inf else f"is {worst}{unit}"
        )
    return f"{check.name}: {subject(check)} {found} against a {'max' if above else 'min'} of {number(limit)}"


def number(value: Setting | None) -> str:
    """A value for people."""
    if isinstance(value, bool):
        return str(value).lower()
    return "" if value is None else f"{value:.6g}" if isinstance(value, float) else str(value)
