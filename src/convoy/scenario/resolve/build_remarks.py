"""What a run must say about its models' builds, so that nobody takes old results for a new build's."""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from convoy.scenario.model import own_models
from convoy.scenario.model.interface import Interface
from convoy.scenario.model.plan import Plan


def replaced(model: str, sha256: str, when: str) -> str:
    return (
        f"build {sha256[:12]} of {model} was not current {when}: {model.partition('/')[0]} had changed or "
        f"removed its file. Submit again once `convoy models {model}` shows a newer build"
    )


def unconfirmed(model: str, sha256: str) -> str:
    return f"no host said whether build {sha256[:12]} of {model} was current; see `convoy models {model}`"


def added(plan: Plan, offered: Sequence[Interface], outdated: Collection[str]) -> Plan:
    """A model's first interface is its current one, unless its hosts have said that it is `outdated`."""
    builds = dict.fromkeys((f"{supplier}/{unit.model}", unit.sha256) for supplier, unit in plan.unit_specs())
    current = {each.model: each.sha256 for each in reversed(offered)}
    dead = {(each.model, each.sha256) for each in offered if each.fails_at_once}
    not_current, remarks = [], [*plan.stated.remarks]
    for model, sha256 in builds:
        build, supplier = f"build {sha256[:12]} of {model}", model.partition("/")[0]
        if sha256 != current[model]:
            not_current.append(f"{build} is pinned, and is not the current one")
        elif model in outdated:
            not_current.append(replaced(model, sha256, "at submission"))
        if (model, sha256) in dead and not own_models.is_own(model):  # a run shows that one's log
            remarks.append(
                f"{build} failed before its first step ended when its host tried it with its default "
                f"parameters; `convoy host check` tells {supplier} why"
            )
    return replace(plan, stated=replace(plan.stated, builds=(*not_current,), remarks=(*remarks,)))
