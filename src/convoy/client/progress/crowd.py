"""When runs that are short of CPU will end. Each that ends leaves its share to the others."""

from collections.abc import Sequence
from typing import NamedTuple

_TELLING_SHARE = 0.1  # of its steps: once it has made these, a starved run's own pace counts for half
_HEADROOM = 1.5  # times what its master expects, as a starved loop also proves fewer steps a round
_STAGES = 24


class Crowded(NamedTuple):
    """A run that shares scarce CPU with others."""

    steps: int  # that it has left
    steps_per_s: float
    uncrowded_steps_per_s: float
    done: float = 0.0  # the share of its steps


def ends_s(runs: Sequence[Crowded]) -> list[float]:
    """The time that each run still needs.

    Their paces draw together, as the quick give way to the slow: the more so, the younger a run is and the
    more of its time it waits for CPU. Then they rise in inverse proportion to the number of runs that are
    left, each up to its pace without a crowd.
    """
    mean = sum(run.steps_per_s for run in runs) / max(len(runs), 1)
    paces, limits = [], []
    for _, pace, uncrowded, done in runs:
        pull = (mean / pace) ** (max(1 - pace / uncrowded, 0.0) * _TELLING_SHARE / (_TELLING_SHARE + done))
        paces.append(pace * pull)
        limits.append((pace + _HEADROOM * (uncrowded - pace)) * max(pull, 1.0))
    left = {index: float(run.steps) for index, run in enumerate(runs)}
    ends, now_s = [0.0] * len(runs), 0.0
    while left:
        room = len(runs) / len(left)
        speeds = {index: min(paces[index] * room, limits[index]) for index in left}
        needs = sorted((steps / speeds[index], index) for index, steps in left.items())
        leaving = needs[: 1 + len(runs) // _STAGES]  # several at a time, so that a large batch is quick
        for need_s, index in leaving:
            ends[index] = now_s + need_s
            del left[index]
        now_s += (stage_s := leaving[-1][0])
        left = {index: steps - speeds[index] * stage_s for index, steps in left.items()}
    return ends
