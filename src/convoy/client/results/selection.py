"""Which signals and rows of a result are wanted."""

import math

from msgspec import Struct

from convoy.errors import Refused
from convoy.scenario.model import patterns
from convoy.scenario.model.definition import at
from convoy.scenario.model.plan import STEP_TOLERANCE, Column, Plan


class Selection(Struct, frozen=True, omit_defaults=True):
    """Signals by name or pattern (`pack.*`), a time range with both ends, and every n-th step.

    `every` keeps the steps that it divides, so that pieces of one result line up.
    """

    signals: tuple[str, ...] = ()
    start_s: float | None = None
    stop_s: float | None = None
    every: int = 1
    inputs: bool = False  # the connected inputs are signals too

    def __post_init__(self) -> None:
        if self.every < 1:
            raise Refused(f"every is {self.every}; it must be 1 or more")
        if any(time_s is not None and not math.isfinite(time_s) for time_s in (self.start_s, self.stop_s)):
            raise Refused("the time range must be given in finite seconds")
        if self.start_s is not None and self.stop_s is not None and self.start_s > self.stop_s:
            raise Refused(f"the time range starts at {self.start_s:g} s, after its end at {self.stop_s:g} s")

    def columns(self, plan: Plan, inputs: tuple[Column, ...] = ()) -> tuple[Column, ...]:
        """The wanted columns, in the result's order."""
        known = plan.columns + inputs
        if not self.signals:
            return known
        with at(plan.name):
            wanted = patterns.select(self.signals, ["time", *(column.name for column in known)])
        return tuple(column for column in known if column.name in wanted)

    def steps(self, plan: Plan, last_step: int) -> range:
        """The wanted steps, of those up to `last_step`."""
        stop_s = plan.steps * plan.step_s
        first = (self.start_s or 0.0) / plan.step_s - STEP_TOLERANCE
        last = (stop_s if self.stop_s is None else self.stop_s) / plan.step_s + STEP_TOLERANCE
        if first > plan.steps or last < 0:
            raise Refused(f"{plan.name} runs from 0 to {stop_s:g} s, and the time range lies outside that")
        first_step = -(-math.ceil(max(first, 0)) // self.every) * self.every
        return range(first_step, math.floor(min(last, last_step)) + 1, self.every)
