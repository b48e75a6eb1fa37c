"""The part of its owner's policy that is built into an instance, and so holds for as long as that lives."""

import os
from collections.abc import Iterable, Iterator
from pathlib import PurePath

from msgspec.structs import replace
from xxhash import xxh32_intdigest

from convoy.fmi.package.model import Access, Model
from convoy.scenario.model.plan import UnitSpec
from convoy.scenario.model.sized_variables import inlets

_real_paths: dict[str, str] = {}


def guarded_inputs(unit: UnitSpec, model: Model) -> list[str]:
    """Those of its connected ones that may name no path. This is all of the policy that an image holds."""
    return sorted({feed.variable for feed in unit.feeds}.intersection(model.guarded_text))


def of(unit: UnitSpec, model: Model) -> tuple[list[str], Access | None]:
    """If this changes, it must be rebuilt. A model that may share a process can reach nothing in any case."""
    reach = replace(model.access, images=True, date_days=0, locals=()) if model.own_process else None
    return guarded_inputs(unit, model), reach


def resolve(shared_path: str) -> str:
    """Follows its links, and remembers where they led, so that placing a copy waits for no disk."""
    _real_paths[shared_path] = os.path.realpath(shared_path)
    return _real_paths[shared_path]


def _ways(run: str, model: Model) -> Iterator[tuple[int, ...]]:
    """For each entry of its policy, a digest of that entry, and then of every other that would cover it."""
    entries: list[list[object]] = [[server, "host"] for server in model.access.forward]
    if model.access.network == "host":
        entries.append(["host"])
    for path in model.access.shared_paths:
        listed, real = PurePath(path), PurePath(_real_paths.get(path, path))
        entries += [[listed, *listed.parents], [real, listed, *real.parents]]  # a link, and its target
    for ways in entries:
        yield tuple(xxh32_intdigest(f"{run} {model.name} {each}".encode()) for each in ways)


def path_inputs(run: str, units: Iterable[UnitSpec], models: Iterable[Model]) -> tuple[int, ...]:
    """A digest for each of their connected inputs that may name a path. Each is a grant, and a need."""
    return tuple(
        xxh32_intdigest(f"{run} {unit.name} {variable.name}".encode())
        for unit, model in zip(units, models, strict=True)
        for variable in inlets(model)
        if variable.type == "String"
        and variable.name not in model.guarded_text
        and any(feed.variable == variable.name for feed in unit.feeds)
    )


def grants(run: str, models: Iterable[Model]) -> tuple[int, ...]:
    """A digest for each path, server and network that they may reach. Two runs' cannot be compared."""
    return tuple(sorted({ways[0] for model in models for ways in _ways(run, model)}))


def needs(run: str, models: Iterable[Model]) -> tuple[tuple[int, ...], ...]:
    """Another copy can reach all that theirs can if it has one grant from each of these."""
    return tuple(sorted({ways for model in models if model.own_process for ways in _ways(run, model)}))


def runner_obstacle(model: Model) -> str | None:
    """Why its policy keeps it out of a runner."""
    if not model.access.images:
        return "its policy says `images = false`"
    if model.own_process and model.access.shared_paths:
        # It may write there only as it is terminated, when it is too late to start it again.
        return "its policy has `shared_paths`"
    return None
