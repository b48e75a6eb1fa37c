"""The units that a batch implies for variables that declare none, by what they meet."""

from collections.abc import Hashable, Iterable, Mapping
from contextlib import suppress

from msgspec import Struct

from convoy.errors import Refused
from convoy.scenario.model.definition import Scenario
from convoy.scenario.model.plan import Plan
from convoy.scenario.model.rules import Check, Figure, Rules
from convoy.scenario.quantities import connectors
from convoy.scenario.quantities.table_columns import table_columns
from convoy.scenario.resolve.checks import column_name
from convoy.scenario.resolve.inputs.wiring import Coupling
from convoy.text import quoted

Ends = tuple[str, str]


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


def passed_units(scenario: Scenario, couplings: Mapping[str, Coupling]) -> dict[str, Ends]:
    """See `Stated.passed_units`. A rerun on other builds must keep its original's."""
    found = {
        key: (each.output.unit or "", each.input.unit or "")
        for key, each in couplings.items()
        if (each.wire.has_factor and (each.output.unit or each.input.unit))
        or (each.output.unit and not (each.input.unit or each.wire.to_unit))
    }
    for key, first in scenario.passed_units.items():
        require_alike(
            key, found.get(key, first), first, "in the original; submit its file with a factor to suit"
        )
    return found


def require_alike(key: str, ends: Ends, first: Ends, where: str) -> None:
    changed = [bool(a and b and a != b and connectors.differ(a, b)) for a, b in zip(ends, first, strict=True)]
    if changed == [True, False]:
        what = "has the same factor" if ends[1] else "declares no unit"
        raise Refused(f"{key} {what}, and gets {quoted(ends[0])} here but {quoted(first[0])} {where}")
    if changed == [False, True]:
        raise Refused(
            f"{key} has the same factor, and is in {quoted(ends[1])} here but {quoted(first[1])} {where}"
        )
    if all(changed) and not _change_together(ends, first):
        here, there = (" to ".join(map(quoted, each)) for each in (ends, first))
        raise Refused(f"{key} has the same factor, and goes from {here} here but from {there} {where}")


def _change_together(ends: Ends, first: Ends) -> bool:
    """As kW to W and MW to kW do, or kW to kg and W to g."""
    for pairs in (ends, first), zip(ends, first, strict=True):
        with suppress(Refused):
            one, other = (connectors.between(*map(connectors.measure, pair)) for pair in pairs)
            return connectors.is_same([one], other or connectors.IDENTITY)
    return False


def means_the_same(number: float, unit: str, other: str | None, is_difference: bool) -> bool:
    """Whether a plain number does in both units. The other may be unknown."""
    others = (other,) if other else ("K", "degC")
    if not number and (is_difference or all(_keeps_zero(unit, each) for each in others)):
        return True
    return other is not None and (unit == other or not connectors.differ(unit, other))


def _keeps_zero(unit: str, other: str) -> bool:
    """Only units of one quantity can be known to have other zeros."""
    with suppress(Refused):
        return not (connectors.between(*map(connectors.measure, (unit, other))) or connectors.IDENTITY)[1]
    return True


class ImpliedUnits:
    """Nothing is converted for such an output, so what it is compared with can be in only one unit."""

    def __init__(self) -> None:
        self._seen: dict[tuple[str, str, str], str] = {}  # by build, output, and what that is compared with
        self._passed: dict[Hashable, Ends] = {}
        self._limited: dict[Hashable, str] = {}

    def require_passed_alike(self, plan: Plan) -> None:
        """Nor is anything converted for such an input, and a factor suits only one pair of units.

        For such an input, `factor = 1` says that it takes whatever unit it gets. In a sum it is only a sign.
        """
        builds = {unit.name: unit.sha256 for _, unit in plan.unit_specs()}
        where = "elsewhere in the batch; give each the factor that suits it, or use a batch for each"
        for each in plan.connections:
            ends = plan.stated.passed_units.get(each.key)
            if ends and (ends[1] or each.term or each.conversion != connectors.IDENTITY):
                use = each.key, each.conversion, each.source if ends[1] else builds[each.units[1]]
                require_alike(each.key, ends, self._passed.setdefault(use, ends), where)

    def require_limited_alike(self, plan: Plan) -> None:
        """A plain limit on an output suits only one unit, though another model may have another."""
        sections: dict[str, Mapping[str, Check | Figure]]
        sections = {"checks": plan.rules.checks, "figures": plan.rules.figures, "stops": plan.stated.stops}
        if not any(sections.values()):
            return
        units = {column.name: column.variable.unit for column in plan.columns}
        for section, rules in sections.items():
            for name, rule in rules.items():
                if unit := units.get(column_name(rule.signal, units)):
                    self._require_one_limit(f"{section}.{name}", rule, unit)

    def _require_one_limit(self, place: str, rule: Check | Figure, unit: str) -> None:
        for key, level in ((key, each) for key, each in rule.levels() if not isinstance(each, str)):
            first = self._limited.setdefault((place, rule.signal, key, level), unit)
            if unit != first and not means_the_same(level, unit, first, bool(rule.minus)):
                raise Refused(
                    f"{place}: {key} = {quoted(level)} states no unit, but {rule.signal} is in "
                    f"{quoted(unit)} here and in {quoted(first)} elsewhere in the batch; give the limit with "
                    "its unit, or use a batch for each"
                )

    def require_one(self, implied: Iterable[Implied]) -> None:
        """Of these and those before them."""
        for each in implied:
            first = self._seen.setdefault((each.build, each.output, each.other), each.unit)
            if each.unit != first and connectors.differ(each.unit, first):
                raise Refused(
                    f"{each.other} is in {quoted(each.unit)} here and in {quoted(first)} elsewhere, but is "
                    f"compared with {each.output}, which declares no unit; use one unit, or a batch for each"
                )
