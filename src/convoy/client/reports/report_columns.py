"""A report's columns. Runs of different scenarios need not have the same ones."""

from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from convoy.client.reports.verdict import RunReport, as_written
from convoy.scenario.resolve.settings import Setting

_Cells = Iterable[tuple[str, str | None, Setting | None]]


class Column(NamedTuple):
    """One column of a report's table."""

    name: str
    unit: str | None
    values: list[Setting | None]  # one a run

    @property
    def heading(self) -> str:
        return f"{self.name} [{self.unit}]" if self.unit else self.name


def parameters(runs: Sequence[RunReport], with_units: bool = True) -> list[Column]:
    def cells(run: RunReport) -> _Cells:
        for name, value in run.parameters.items():
            yield name, run.parameter_units.get(name) if with_units else None, value

    return _columns(runs, cells)


def figures(runs: Sequence[RunReport]) -> list[Column]:
    return _columns(runs, lambda run: ((each.name, each.unit, each.value) for each in run.figures))


def checks(runs: Sequence[RunReport]) -> list[Column]:
    def cells(run: RunReport) -> _Cells:
        for check in run.checks:
            yield f"{check.name}.passed", None, check.passed
            yield f"{check.name}.worst", check.unit, check.worst
            yield f"{check.name}.first_step", None, check.first_step

    return _columns(runs, cells)


def worst(runs: Sequence[RunReport]) -> list[Column]:
    """For people, so in the units of the limits."""

    def cells(run: RunReport) -> _Cells:
        for check in map(as_written, (each for each in run.checks if not each.take)):
            yield f"{check.name}.worst", check.unit, check.worst

    return _columns(runs, cells)


def warnings(runs: Sequence[RunReport]) -> list[Column]:
    def cells(run: RunReport) -> _Cells:
        for unit, each in run.warnings.items():
            yield f"{unit}.warnings", None, each.steps
            yield f"{unit}.first_warning_step", None, each.first_step

    return _columns(runs, cells)


def _columns(runs: Sequence[RunReport], cells: Callable[[RunReport], _Cells]) -> list[Column]:
    found: dict[tuple[str, str | None], Column] = {}
    for index, run in enumerate(runs):
        for name, unit, value in cells(run):
            if (name, unit) not in found:
                found[name, unit] = Column(name, unit, [None] * len(runs))
            found[name, unit].values[index] = value
    return list(found.values())
