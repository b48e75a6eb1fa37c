"""When runs that are short of CPU will end. Each that ends leaves its share to the others."""

from collections.abc import Sequence
from typing import NamedTuple

_LEVELLING, _MOST_LEVELLING = 0.4, 2.0  # the power, and the bound, of a pace's pull towards the mean
_STAGES = 24


class Crowded(NamedTuple):
    """A run that shares scarce CPU with others."""

    steps: int  # that it has left
    steps_per_s: float
    uncrowded_steps_per_s: float


def ends_s(runs: Sequence[Crowded]) -> list[float]:
    """The time that each run still needs.

    Their paces draw together, as the quick give way to the slow. Then they rise in inverse proportion to the
    number of runs that are left, each up to its pace without a crowd.
    """
    mean = sum(run.steps_per_s for run in runs) / max(len(runs), 1)
    pulls = ((mean / run.steps_per_s) ** _LEVELLING for run in runs)
    paces = [
        run.steps_per_s * min(max(pull, 1 / _MOST_LEVELLING), _MOST_LEVELLING)
        for run, pull in zip(runs, pulls, strict=True)
    ]
    left = {index: float(run.steps) for index, run in enumerate(runs)}
    ends, now_s = [0.0] * len(runs), 0.0
    while left:
        room = len(runs) / len(left)
        speeds = {index: min(paces[index] * room, runs[index].uncrowded_steps_per_s) for index in left}
        needs = sorted((steps / speeds[index], index) for index, steps in left.items())
        leaving = needs[: 1 + len(runs) // _STAGES]  # several at a time, so that a large batch is quick
        for need_s, index in leaving:
            ends[index] = now_s + need_s
            del left[index]
        now_s += (stage_s := leaving[-1][0])
        left = {index: steps - speeds[index] * stage_s for index, steps in left.items()}
    return ends
