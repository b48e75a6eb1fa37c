"""The units that a batch's checks and figures imply for outputs that declare none."""

from convoy.errors import Refused
from convoy.scenario.model.plan import Plan
from convoy.scenario.quantities import connectors
from convoy.scenario.quantities.table_columns import table_columns
from convoy.scenario.resolve.checks import column_name
from convoy.text import quoted


class ImpliedUnits:
    """Nothing is converted for such an output, so what it is compared with can be in only one unit."""

    def __init__(self) -> None:
        self._seen: dict[tuple[str, str, str], str] = {}  # by build, output, and what that is compared with

    def require_one(self, plan: Plan) -> None:
        """Of this plan and those before it."""
        rules = [*plan.rules.checks.values(), *plan.rules.figures.values()] if plan.rules else []
        pairs = [pair for r in rules if r.minus for pair in ((r.signal, r.minus), (r.minus, r.signal))]
        if not pairs:
            return
        columns = {column.name: column for column in (*plan.columns, *table_columns(plan))}
        builds = {unit.name: unit.sha256 for _, unit in plan.unit_specs()}
        for output, other in pairs:
            declared, unit = (columns[column_name(each, columns)].variable.unit for each in (output, other))
            if unit and not declared and (build := builds.get(output.partition(".")[0])):
                first = self._seen.setdefault((build, output, other), unit)
                if unit != first and connectors.differ(unit, first):
                    raise Refused(
                        f"{other} is in {quoted(unit)} here and in {quoted(first)} elsewhere, but is "
                        f"compared with {output}, which declares no unit; use one unit, or a batch for each"
                    )
