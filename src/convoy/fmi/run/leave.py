"""The part of its owner's policy that is built into an instance, and so holds for as long as that lives."""

from collections.abc import Iterable

from msgspec.structs import replace
from xxhash import xxh32_intdigest

from convoy.fmi.package.model import Access, Model
from convoy.scenario.model.plan import UnitSpec


def guarded_inputs(unit: UnitSpec, model: Model) -> list[str]:
    """Those of its connected ones that may name no path. This is all of the policy that an image holds."""
    return sorted({feed.variable for feed in unit.feeds}.intersection(model.guarded_text))


def of(unit: UnitSpec, model: Model) -> tuple[list[str], Access | None]:
    """If this changes, it must be rebuilt. A model that may share a process can reach nothing in any case."""
    reach = replace(model.access, images=True, compute_once=False) if model.own_process else None
    return guarded_inputs(unit, model), reach


def grants(run: str, models: Iterable[Model]) -> tuple[int, ...]:
    """A digest for each thing that they may reach. Those of two runs cannot be compared."""
    named = {
        repr((run, model.name, each))
        for model in models
        for each in (*model.access.shared_paths, *model.access.forward, model.access.network)
        if each and model.own_process
    }
    return tuple(sorted(xxh32_intdigest(each.encode()) for each in named))


def runner_obstacle(model: Model) -> str | None:
    """Why its policy keeps it out of a runner."""
    if not model.access.images:
        return "its policy says `images = false`"
    if model.own_process and model.access.shared_paths:
        # It may write there only as it is terminated, when it is too late to start it again.
        return "its policy has `shared_paths`"
    return None
