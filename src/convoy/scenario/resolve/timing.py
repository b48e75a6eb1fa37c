"""A run's step and start against what its models declare about time."""

import math
from collections.abc import Sequence
from fractions import Fraction

from convoy.errors import Refused
from convoy.scenario.model.interface import Interface, Timing

_TOLERANCE = 1e-7  # what an exporter loses by writing a step as a Float32
_MOST_PARTS = 10_000  # into which one clock may divide another's interval, in the step that is suggested


def check(step_s: float, stride: int, model: Interface, any_step: bool) -> None:
    """Refuses a unit's step, of `stride` of the scenario's, that its model does not say it can take."""
    taken_s, own_s, fixed_s = stride * step_s, model.timing.internal_step_s, model.timing.suggested_step_s
    if own_s and not _is_multiple(taken_s, own_s) and not _is_multiple(own_s, taken_s):
        below = math.floor(taken_s / own_s) * own_s
        fitting = " or ".join(f"{each:.12g}" for each in (below, below + own_s) if each)
        raise Refused(
            f"{model.model} advances in fixed steps of {own_s:.12g} s, so it cannot end each step of "
            f"{taken_s:.12g} s on time; use a whole multiple, such as step = {fitting}"
        )
    is_allowed = any_step or (own_s and _is_multiple(taken_s, own_s))
    if fixed_s and not is_allowed and not math.isclose(taken_s, fixed_s, rel_tol=_TOLERANCE):
        advice = f"give this unit step = {fixed_s:.12g}, and the scenario a step that divides it"
        if _is_multiple(fixed_s, step_s):
            advice = f"give this unit step = {round(fixed_s / step_s) * step_s:.12g}"
        raise Refused(
            f"{model.model} declares one fixed step, of {fixed_s:.12g} s, and not {taken_s:.12g} s; "
            f"{advice}, or add any_step = true if its supplier says that it takes others"
        )
    clock_steps(model.timing, taken_s)


def clock_steps(timing: Timing, step_s: float) -> list[tuple[int, int]]:
    """Each input clock's interval and shift, in a unit's own steps. Refuses a tick between two of those."""
    for clock in timing.clocks:
        if not all(_is_multiple(each, step_s) for each in (clock.interval_s, clock.shift_s) if each):
            raise Refused(
                f"its model has an input clock that ticks every {clock.interval_s:.12g} s from "
                f"{clock.shift_s:.12g} s on, and so between steps of {step_s:.12g} s; use a step that "
                f"divides {clocks_step_s(timing):.12g} s"
            )
    return [(round(each.interval_s / step_s), round(each.shift_s / step_s)) for each in timing.clocks]


def clocks_step_s(timing: Timing) -> float:
    """The longest step at whose starts all the ticks fall."""
    first_s = timing.clocks[0].interval_s
    times_s = (time_s for clock in timing.clocks for time_s in (clock.interval_s, clock.shift_s))
    shares = (Fraction(time_s) / Fraction(first_s) for time_s in times_s)
    parts = math.lcm(*(share.limit_denominator(_MOST_PARTS).denominator for share in shares))
    return float(Fraction(first_s) / parts)


def remarks(step_s: float, name: str, model: Interface, start_s: float) -> Sequence[str]:
    """`step_s` is the unit's own."""
    said = []
    own_s, suggested_s = model.timing.internal_step_s, model.timing.start_s
    if own_s and not _is_multiple(step_s, own_s):
        said.append(f"{name} advances only every {own_s:.12g} s, its fixed internal step")
    if suggested_s and not start_s:
        said.append(
            f"{name} starts at time 0, though its model suggests {suggested_s:.12g} s; "
            f"to follow that, give the unit start = {suggested_s:.12g}"
        )
    return said


def _is_multiple(long_s: float, short_s: float) -> bool:
    ratio = long_s / short_s
    return math.isfinite(ratio) and ratio > 0.5 and math.isclose(ratio, round(ratio), rel_tol=_TOLERANCE)
