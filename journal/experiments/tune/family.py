# Runs at commit e58d9716, as src/convoy/client/tuning/family.py.
"""Scenarios that can share one tuning, and the few of them that stand for the rest."""

import zlib
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from convoy.errors import Refused
from convoy.scenario.model.definition import Scenario

_MODEL_WEIGHT = 10.0  # another model counts as much as so many parameters at opposite ends of their spread
_COSTLY, _COSTLY_S = 0.4, 1e-4  # of the CPU of a step, and at least


def require_one(scenarios: Sequence[Scenario]) -> None:
    first = scenarios[0]
    for other in scenarios:
        for what, is_alike in (
            ("step", other.step_s == first.step_s),
            ("set of units", _own_steps(other) == _own_steps(first)),
            ("wiring", set(other.connections) == set(first.connections)),
            ("[resolutions]", other.resolutions == first.resolutions),
        ):
            if not is_alike:
                raise Refused(
                    f"{other.origin}: has another {what} than {first.origin}, so one tuning cannot serve "
                    "both; tune each by itself"
                )


def _own_steps(scenario: Scenario) -> dict[str, float | None]:
    return {name: unit.step_s for name, unit in scenario.units.items()}


def kinds(scenarios: Sequence[Scenario]) -> list[Scenario]:
    """One of each that could refuse a unit's step which the others take."""
    return list(
        {
            (each.stop_s, repr(each.events), *((u.model, u.version) for u in each.units.values())): each
            for each in scenarios
        }.values()
    )


def step_costs_s(scenario: Scenario, probed_s: Mapping[str, float]) -> dict[str, float]:
    """By unit, for each of the scenario's steps. `probed_s` is by model."""
    return {
        name: probed_s.get(each.model, 0.0) * scenario.step_s / (each.step_s or scenario.step_s)
        for name, each in scenario.units.items()
    }


def costly(scenarios: Sequence[Scenario], probed_s: Mapping[str, float]) -> list[str]:
    """The units that take much of some run's CPU."""
    found = set()
    for costs_s in (step_costs_s(each, probed_s) for each in kinds(scenarios)):
        least_s = max(_COSTLY * sum(costs_s.values()), _COSTLY_S)
        found |= {name for name, each in costs_s.items() if each > least_s}
    return sorted(found)


def varied(scenarios: Sequence[Scenario], count: int, probed_s: Mapping[str, float]) -> list[Scenario]:
    """The first of the cheapest, the one least like it, and then those that differ most for their CPU."""
    costs_s = np.array([sum(step_costs_s(each, probed_s).values()) for each in scenarios]).clip(_COSTLY_S)
    traits = [dict(_traits(each)) for each in scenarios]
    names = list({name: None for each in traits for name in each})
    values = np.nan_to_num(np.array([[each.get(name, 0.0) for name in names] for each in traits]))
    is_label = np.array([kind != "number" for kind, _ in names])
    weights = np.array([_MODEL_WEIGHT if kind == "model" else 1.0 for kind, _ in names])
    values /= np.maximum(np.abs(values).max(axis=0), np.finfo(float).tiny)
    spreads = np.maximum(np.ptp(values, axis=0), np.finfo(float).tiny)
    chosen, distances = [int(costs_s.argmin())], np.full(len(scenarios), np.inf)
    while len(chosen) < min(count, len(scenarios)):
        apart = np.abs(values - values[chosen[-1]]) / spreads
        distances = np.minimum(distances, np.where(is_label, apart > 0, apart) @ weights)
        distances[chosen] = -1
        chosen.append(int((distances / (costs_s if len(chosen) > 1 else 1)).argmax()))
    return [scenarios[place] for place in chosen]


def _traits(scenario: Scenario) -> Iterator[tuple[tuple[str, str], float]]:
    """By kind and name. What is no number is only equal or not."""
    yield ("number", "stop"), scenario.stop_s
    for name, unit in scenario.units.items():
        yield ("model", name), _checksum((unit.model, unit.version))
        for key, value in unit.parameters.items():
            is_number = isinstance(value, int | float)
            yield (
                ("number" if is_number else "text", f"{name}.{key}"),
                value if is_number else _checksum(value),
            )
    for name, table in scenario.tables.items():
        cells = np.frombuffer(table.values)
        yield ("number", f"{name} mean"), float(cells.mean())
        yield ("number", f"{name} deviation"), float(cells.std())


def _checksum(value: object) -> float:
    return zlib.crc32(ascii(value).encode())
