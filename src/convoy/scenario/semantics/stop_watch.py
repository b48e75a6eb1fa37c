"""Finds the row that ends a run early."""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from convoy.scenario.model.plan import Ending, Plan


class Stop(NamedTuple):
    """Where a run ends early, and why."""

    step: int  # the run's last row
    reason: str


class StopWatcher:
    """Takes a run's rows in order, in blocks of any size."""

    def __init__(self, plan: Plan, first_step: int = 0) -> None:
        self.next_step = first_step
        self.stop: Stop | None = None
        self._plan = plan
        self._inside_steps = [first_step - 1] * len(plan.endings)  # the last row within each one's limits
        self._first_step = first_step

    @property
    def is_certain(self) -> bool:
        """Whether it has seen a row within each ending's limits, so that none before its first matters."""
        return min(self._inside_steps) >= self._first_step

    def take(self, rows: bytes) -> None:
        """Whole saved rows, from `next_step` on."""
        assert self.stop is None
        cells = np.frombuffer(rows, np.uint64).reshape(-1, self._plan.row_cells)
        steps = np.arange(self.next_step, self.next_step + len(cells))
        self.next_step += len(cells)
        for index, ending in enumerate(self._plan.endings):
            outside = _outside(ending, cells) & (steps >= ending.first_step) & (steps <= ending.last_step)
            inside_steps = np.maximum.accumulate(np.where(outside, self._inside_steps[index], steps))
            self._inside_steps[index] = int(inside_steps[-1])
            found = steps[steps - inside_steps > ending.allowed_steps]
            if len(found) and (self.stop is None or found[0] < self.stop.step):
                self.stop = Stop(int(found[0]), ending.reason)


def ends_at_once(plan: Plan, row_0: bytes) -> bool:
    """Whether a run that begins so takes no step."""
    stop_watcher = StopWatcher(plan)
    if plan.endings:
        stop_watcher.take(row_0)
    return stop_watcher.stop is not None or plan.steps == 0


def _outside(ending: Ending, rows: NDArray[np.uint64]) -> NDArray[np.bool_]:
    values: NDArray[Any] = rows[:, ending.cell : ending.cell + ending.cells]
    low = -math.inf if ending.low is None else ending.low
    high = math.inf if ending.high is None else ending.high
    if ending.type == "Float32":
        values = values.astype(np.uint32).view(np.float32).astype(np.float64)
    elif ending.type == "Float64":
        values = values.view(np.float64)
    else:  # numpy would compare them with floats as doubles
        values = values if ending.type == "UInt64" else values.view(np.int64)
        low, high = math.ceil(max(low, -(2**64))), math.floor(min(high, 2**64))
    return np.asarray(((values < low) | (values > high)).any(axis=1))
