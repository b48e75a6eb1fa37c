"""Which solver integrates a unit: its model's own, or Convoy's, which fmi/native/solver.h describes."""

from collections.abc import Iterable
from typing import Literal

from convoy.errors import Refused
from convoy.scenario.model.interface import Interface

Solver = Literal["own", "convoy"]

OWN = 0
VERSION = 3
"""Of Convoy's solver: its method, default tolerance and rounding. A plan pins it, as it decides the bits."""

_LEAST_TOLERANCE = 1e-12  # below it, the error test would measure rounding


def chosen(model: Interface, of_unit: Solver | None, of_scenario: Solver) -> int:
    """OWN or VERSION. Only a unit that asks for Convoy's solver itself is refused if it cannot have it."""
    wants_convoys = of_unit == "convoy" or (not of_unit and of_scenario == "convoy" and model.model_exchange)
    return VERSION if wants_convoys or not model.own_solver else OWN


def why_retired(versions: Iterable[int]) -> str | None:
    """The error of a run whose units have these, if it cannot go on in this release."""
    if other := set(versions) - {OWN, VERSION}:
        return (
            f"It was submitted for version {min(other)} of Convoy's solver, and this release has only "
            f"version {VERSION}, which gives other values. Its rows so far are kept. Submit its file again."
        )
    return None


def check(version: int, model: Interface, tolerance: float | None) -> None:
    """Refuses unless the model can run so, in this release."""
    if version == OWN:
        if not model.own_solver:
            raise Refused(f"{model.model} has no solver of its own")
    elif version != VERSION:
        raise Refused(
            f"it ran with version {version} of Convoy's solver, and this release has version {VERSION}, "
            "which gives other values; submit its file again"
        )
    elif not model.model_exchange:
        raise Refused(
            f"{model.model} is not offered for model exchange, so Convoy's solver cannot integrate it; "
            f'use solver = "own", or ask {model.supplier} for that'
        )
    elif tolerance is not None and tolerance < _LEAST_TOLERANCE:
        raise Refused(f"tolerance: Convoy's solver needs at least {_LEAST_TOLERANCE:g}, not {tolerance:g}")
