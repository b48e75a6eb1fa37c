"""Verdicts on runs: whether each finished within its limits, with its parameters and figures."""

from collections import Counter
from collections.abc import Callable, Sequence
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Literal

from msgspec import Struct

from convoy.client.wording import count
from convoy.scenario.settings import Setting, varied
from convoy.wire.status import RunStatus, State
from convoy.wire.verdicts import CheckResult, FigureResult, Judgement

if TYPE_CHECKING:
    import pyarrow as pa

Verdict = Literal["passed", "broke a limit", "did not finish", "not judged"]


class RunReport(Struct):
    """`not judged`: it finished, but its checks do not fit it, or one's span holds none of its rows."""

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


class Report(Struct):
    runs: list[RunReport]

    @property
    def passed(self) -> bool:
        return all(run.passed for run in self.runs)

    def headline(self) -> str:
        verdicts = Counter(run.verdict for run in self.runs)
        return f"{count(len(self.runs), 'run')}: " + ", ".join(
            f"{n:,} {v}" for v, n in verdicts.most_common()
        )

    def table(self) -> "pa.Table":
        """A row for each run. A field's metadata has its unit."""
        from convoy.client.report_files import table

        return table(self)

    def write(self, path: str | PathLike[str]) -> None:
        """Write `.xml` (JUnit), `.html`, `.csv`, `.parquet` or `.json`, whole or not at all."""
        from convoy.client.report_files import write

        write(self, Path(path))


def assemble(runs: Sequence[RunStatus], judgement_of: Callable[[str], Judgement | None]) -> Report:
    judgements = [judgement_of(run.id) or Judgement() for run in runs]
    known = [each.settings for each in judgements if each.settings]
    shown = varied(known) if len(runs) > 1 else [name for each in known for name in each]
    return Report([_run_report(*pair, shown) for pair in zip(runs, judgements, strict=True)])


def _run_report(run: RunStatus, judgement: Judgement, shown: Sequence[str]) -> RunReport:
    whole = run.state == "finished" and run.served_step == run.saved_step
    for check in judgement.checks:
        if check.passed and (check.worst is None or not whole):
            check.passed = None
    reasons = [breach(check, judgement.step_s) for check in judgement.checks if check.passed is False]
    verdict: Verdict = "broke a limit" if reasons else "passed" if whole else "did not finish"
    if not whole:
        reasons.append(run.error or f"it {'was' if run.state == 'cancelled' else 'is'} {run.state}")
    elif not reasons:
        empty = (check.name for check in judgement.checks if check.passed is None)
        reasons = [f"{name}: the run ended before its span began" for name in empty]
        if reasons or judgement.error:
            verdict = "not judged"
    reason = "; ".join(filter(None, [*reasons, judgement.error])) or None
    parameters = {name: judgement.settings[name] for name in shown if name in judgement.settings}
    return RunReport(
        run.name, run.id, run.state, verdict == "passed", verdict, reason, parameters,
        judgement.checks, judgement.figures, judgement.step_s,
    )  # fmt: skip


def breach(check: CheckResult, step_s: float) -> str:
    """How a check failed."""
    assert check.first_step is not None and check.worst is not None
    above = check.max is not None and check.worst > check.max
    limit, unit = check.max if above else check.min, f" {check.unit}" if check.unit else ""
    worst = number(check.worst) if number(check.worst) != number(limit) else repr(check.worst)
    return (
        f"{check.name}: {check.signal} is outside from {check.first_step * step_s:.12g} s, and reaches "
        f"{worst}{unit} against a {'max' if above else 'min'} of {number(limit)}"
    )


def number(value: Setting | None) -> str:
    """A value for people."""
    if isinstance(value, bool):
        return str(value).lower()
    return "" if value is None else f"{value:.6g}" if isinstance(value, float) else str(value)
