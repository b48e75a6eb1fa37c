"""The units that a batch implies for variables that declare none, by what they meet."""

from collections.abc import Iterable, Mapping

from msgspec import Struct

from convoy.errors import Refused
from convoy.scenario.model.definition import Scenario
from convoy.scenario.model.plan import Plan
from convoy.scenario.model.rules import Rules
from convoy.scenario.quantities import connectors
from convoy.scenario.quantities.table_columns import table_columns
from convoy.scenario.resolve.checks import column_name
from convoy.scenario.resolve.inputs.wiring import Coupling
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


def passed_units(scenario: Scenario, couplings: Mapping[str, Coupling]) -> dict[str, str]:
    """See `Stated.passed_units`. A rerun on other builds must keep its original's."""
    found = {
        key: each.output.unit
        for key, each in couplings.items()
        if each.output.unit and not (each.input.unit or each.wire.has_factor or each.wire.to_unit)
    }
    for key, first in scenario.passed_units.items():
        _require_passed(key, found.get(key, first), first, "in the original", "submit its file with a factor")
    return found


def _require_passed(key: str, unit: str, first: str, where: str, remedy: str) -> None:
    if unit != first and connectors.differ(unit, first):
        raise Refused(
            f"{key} declares no unit, and gets {quoted(unit)} here but {quoted(first)} {where}; {remedy}"
        )


class ImpliedUnits:
    """Nothing is converted for such an output, so what it is compared with can be in only one unit."""

    def __init__(self) -> None:
        self._seen: dict[tuple[str, str, str], str] = {}  # by build, output, and what that is compared with

    def require_passed_alike(self, plan: Plan) -> None:
        """Nor is anything converted for such an input, so it can be fed in only one."""
        builds = {unit.name: unit.sha256 for _, unit in plan.unit_specs()}
        for key, unit in plan.stated.passed_units.items():
            first = self._seen.setdefault((builds[key.partition(".")[0]], key, ""), unit)
            remedy = "give its connection a factor, which may be 1, or use a batch for each"
            _require_passed(key, unit, first, "elsewhere in the batch", remedy)

    def require_one(self, implied: Iterable[Implied]) -> None:
        """Of these and those before them."""
        for each in implied:
            first = self._seen.setdefault((each.build, each.output, each.other), each.unit)
            if each.unit != first and connectors.differ(each.unit, first):
                raise Refused(
                    f"{each.other} is in {quoted(each.unit)} here and in {quoted(first)} elsewhere, but is "
                    f"compared with {each.output}, which declares no unit; use one unit, or a batch for each"
                )
