"""A run's date, at which its contained models' clocks begin. Their licences must still expire."""

from collections.abc import Iterable
from datetime import UTC, datetime

from msgspec.structs import replace

from convoy.scenario.model.interface import DAY_S, Interface
from convoy.scenario.model.plan import Plan

_LONGEST_RUN_DAYS = 30  # what a host allows for a run's queue, work and stalls, beyond its `date_days`


def as_text(date: int) -> str:
    """As manifests have it, and as `convoy reference --date` takes it."""
    return f"{datetime.fromtimestamp(date, UTC):%Y-%m-%dT%H:%M:%SZ}"


def dated(plan: Plan, models: Iterable[Interface], today: int) -> Plan:
    """A plan that is submitted now. A rerun keeps its date if the owner of each of its models allows that."""
    if plan.date is None:
        return replace(plan, date=today)
    builds = {(supplier, unit.model, unit.sha256) for supplier, unit in plan.unit_specs()}
    used = [each for each in models if (each.supplier, each.name, each.sha256) in builds]
    # A broker whose clock is a little behind another's must not take the other's date for a future one.
    if not (strict := [each for each in used if not -DAY_S <= today - plan.date <= each.date_days * DAY_S]):
        return plan
    remark = (
        f"its models' clocks show today's date, as the owner of {strict[0].model} allows only the last "
        f"{strict[0].date_days} days; a model that uses the date may give other rows than before"
    )
    return replace(plan, date=today, stated=replace(plan.stated, remarks=(*plan.stated.remarks, remark)))


def is_believable(date: int, date_days: int, now_s: float) -> bool:
    """For a host, which trusts no broker to have applied its owner's limit."""
    return abs(now_s - date) <= (date_days + _LONGEST_RUN_DAYS) * DAY_S
