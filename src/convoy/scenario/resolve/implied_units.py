"""The units that a batch's checks and figures imply for outputs that declare none."""

from collections.abc import Iterable

from msgspec import Struct

from convoy.errors import Refused
from convoy.scenario.model.plan import Plan
from convoy.scenario.model.rules import Rules
from convoy.scenario.quantities import connectors
from convoy.scenario.quantities.table_columns import table_columns
from convoy.scenario.resolve.checks import column_name
from convoy.text import quoted


class Implied(Struct, frozen=True, array_like=True):
    """An output with no unit, and the unit of the signal that it is compared with."""

    build: str
    output: str
    other: str
    unit: str


def implied_by(plan: Plan, rules: Rules) -> list[Implied]:
    """Signals that the plan lacks imply nothing."""
    every = [*rules.checks.values(), *rules.figures.values()]
    pairs = [pair for r in every if r.minus for pair in ((r.signal, r.minus), (r.minus, r.signal))]
    if not pairs:
        return []
    units = {column.name: column.variable.unit for column in (*plan.columns, *table_columns(plan))}
    builds = {unit.name: unit.sha256 for _, unit in plan.unit_specs()}
    found = []
    for output, other in dict.fromkeys(pairs):
        name, unit = column_name(output, units), units.get(column_name(other, units))
        if unit and name in units and not units[name] and (build := builds.get(output.partition(".")[0])):
            found.append(Implied(build, output, other, unit))
    return found


class ImpliedUnits:
    """Nothing is converted for such an output, so what it is compared with can be in only one unit."""

    def __init__(self) -> None:
        self._seen: dict[tuple[str, str, str], str] = {}  # by build, output, and what that is compared with

    def require_one(self, implied: Iterable[Implied]) -> None:
        """Of these and those before them."""
        for each in implied:
            first = self._seen.setdefault((each.build, each.output, each.other), each.unit)
            if each.unit != first and connectors.differ(each.unit, first):
                raise Refused(
                    f"{each.other} is in {quoted(each.unit)} here and in {quoted(first)} elsewhere, but is "
                    f"compared with {each.output}, which declares no unit; use one unit, or a batch for each"
                )
