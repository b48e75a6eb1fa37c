"""Whether the tables that a file's checks and figures read are those of a run.

A run's tables are part of it, so a report cannot put others in their place.
"""

from collections.abc import Sequence
from pathlib import Path

import numpy as np

from convoy.scenario.model.definition import CONSTANTS, Scenario, Series
from convoy.scenario.model.plan import Heading, Plan, Table
from convoy.scenario.model.rules import Rules
from convoy.scenario.quantities import connectors
from convoy.scenario.quantities.table_columns import heading_of, headings_of
from convoy.scenario.read.file import load, whole_file


class RuleTables:
    """The columns and constants that the rules of a scenario, or of each case of a sweep, read."""

    def __init__(self, path: Path, rules: Rules) -> None:
        self._signals = list(dict.fromkeys(rules.signals()))
        cases = load(path) if _may_define(path, self._signals) else []
        self._cases = cases if any(self._columns(case) for case in cases[:1]) else []
        self._by_ending = {case.name.removeprefix(path.stem): case for case in self._cases}

    def __bool__(self) -> bool:
        return bool(self._cases)

    def difference(self, plan: Plan) -> str | None:
        """Why the file cannot judge this run."""
        for case in self._cases_for(plan.name):
            for signal in self._columns(case):
                if not _is_same(case.tables[signal.partition(".")[0]], plan, signal):
                    return (
                        f"{signal} is not as it was submitted with {plan.name}, and a report cannot replace "
                        "a table or a constant; submit the file, or give the limit as min or max"
                    )
        return None

    def _columns(self, case: Scenario) -> list[str]:
        return [signal for signal in self._signals if signal.partition(".")[0] in case.tables]

    def _cases_for(self, run: str) -> Sequence[Scenario]:
        """The case that the run is named after, whatever its file was called. If none is, all must fit."""
        named = (self._by_ending.get(run[start:]) for start in range(len(run) + 1))
        return [case] if (case := next(filter(None, named), None)) else self._cases


def _may_define(path: Path, signals: list[str]) -> bool:
    """So that rules which read only outputs need none of the files that their scenario names."""
    if not (file := whole_file(path)):
        return False
    names = {*file.tables, *[CONSTANTS] * bool(file.constants)}
    return any(signal.partition(".")[0] in names for signal in signals)


def _is_same(series: Series, plan: Plan, signal: str) -> bool:
    name, _, column = signal.partition(".")
    table = next((each for each in plan.tables if each.name == name), None)
    if table is None or column not in table.columns or column not in series.columns:
        return False
    if table.interpolation != series.interpolation or _points(table, column) != _points(series, column):
        return False
    stated, saved = headings_of(series)[column].unit, heading_of(plan, signal).unit
    if not stated and plan.edition == 1:  # which may have read a unit from the column's name
        return not plan.stated.headings.get(signal, Heading()).unit
    return stated == saved or bool(stated and saved and not connectors.differ(stated, saved))


def _points(table: Table | Series, column: str) -> tuple[bytes, bytes]:
    """The column's times and values."""
    index, values = table.columns.index(column), np.frombuffer(table.values, "<f8")
    times_s = np.frombuffer(table.times_s, "<f8")
    if not table.lengths:
        return times_s.tobytes(), values[index :: len(table.columns)].tobytes()
    own = slice(sum(table.lengths[:index]), sum(table.lengths[: index + 1]))
    return times_s[own].tobytes(), values[own].tobytes()
