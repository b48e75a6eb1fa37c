"""A run's step and start against what its models declare about time."""

import math
from collections.abc import Sequence

from convoy.errors import Refused
from convoy.scenario.model.interface import Interface


def check(step_s: float, model: Interface) -> None:
    """Refuses a step that would end between two of the model's own, by another amount each time."""
    own_s = model.timing.internal_step_s
    if own_s and not _is_multiple(step_s, own_s) and not _is_multiple(own_s, step_s):
        below = math.floor(step_s / own_s) * own_s
        fitting = " or ".join(f"{each:.12g}" for each in (below, below + own_s) if each)
        raise Refused(
            f"{model.model} advances in fixed steps of {own_s:.12g} s, so it cannot end each step of "
            f"{step_s:.12g} s on time; use a whole multiple, such as step = {fitting}"
        )


def remarks(step_s: float, name: str, model: Interface, start_s: float) -> Sequence[str]:
    said = []
    own_s, suggested_s = model.timing.internal_step_s, model.timing.start_s
    if own_s and not _is_multiple(step_s, own_s):
        said.append(f"{name} advances only every {own_s:.12g} s, its fixed internal step")
    elif not own_s and (equal_s := model.timing.suggested_step_s) and not _is_multiple(step_s, equal_s):
        said.append(
            f"{name} was exported for steps of {equal_s:.12g} s, and the run's is no multiple of that"
        )
    if suggested_s and not start_s:
        said.append(
            f"{name} starts at time 0, though its model suggests {suggested_s:.12g} s; "
            f"to follow that, give the unit start = {suggested_s:.12g}"
        )
    return said


def _is_multiple(long_s: float, short_s: float) -> bool:
    """Within what an exporter loses by writing a step as a Float32."""
    ratio = long_s / short_s
    return math.isfinite(ratio) and ratio > 0.5 and math.isclose(ratio, round(ratio), rel_tol=1e-7)
