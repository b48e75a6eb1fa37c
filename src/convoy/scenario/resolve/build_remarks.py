"""What a run must say about its models' builds, so that nobody takes old results for a new build's."""

from collections.abc import Collection, Iterator, Sequence

from msgspec.structs import replace

from convoy.scenario.model.interface import Interface
from convoy.scenario.model.plan import Plan


def added(plan: Plan, offered: Sequence[Interface], outdated: Collection[str]) -> Plan:
    """A model's first interface is its current one, unless its hosts have said that it is `outdated`."""
    said = tuple(dict.fromkeys(_remarks(plan, offered, outdated)))
    return replace(plan, stated=replace(plan.stated, builds=said)) if said else plan


def _remarks(plan: Plan, offered: Sequence[Interface], outdated: Collection[str]) -> Iterator[str]:
    current = {each.model: each.sha256 for each in reversed(offered)}
    dead = {(each.model, each.sha256) for each in offered if each.fails_at_once}
    for supplier, unit in plan.unit_specs():
        model = f"{supplier}/{unit.model}"
        build = f"build {unit.sha256[:12]} of {model}"
        if unit.sha256 != current[model]:
            yield f"{build} is pinned, and is not the current one"
        elif model in outdated:
            yield (
                f"{build} was not current at submission: {supplier} had changed or removed its file. "
                f"Submit again once `convoy models {model}` shows a newer build"
            )
        if (model, unit.sha256) in dead:
            yield (
                f"{build} failed before its first step ended when its host tried it with its default "
                f"parameters; `convoy host check` tells {supplier} why"
            )
