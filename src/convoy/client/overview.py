"""Many runs at a glance."""

from collections import Counter
from collections.abc import Sequence
from typing import get_args

from msgspec import Struct

from convoy.wire.status import ENDED, RunStatus, State


class Overview(Struct):
    states: dict[State, int]  # only those that occur
    done: float  # the share of all steps that is saved or will never run
    waiting_for: dict[str, int]  # supplier or broker: the runs that are stalled on it
    recoveries: int
    remaining_s: float | None  # at the latest pace; None while that cannot be told


def remaining_s(run: RunStatus) -> float | None:
    """How long a running run needs at its latest pace."""
    if run.state != "running" or run.saved_step is None or not run.steps_per_s:
        return None
    return (run.steps - run.saved_step) / run.steps_per_s


def overview(runs: Sequence[RunStatus]) -> Overview:
    counts = Counter(run.state for run in runs)
    open_runs = [run for run in runs if run.state not in ENDED]
    steps_left = sum(run.steps - max(run.saved_step or 0, 0) for run in open_runs)
    left_s = [seconds for run in open_runs if (seconds := remaining_s(run)) is not None]
    if left_s and counts["queued"]:
        left_s.append(steps_left / sum(run.steps_per_s or 0 for run in open_runs))
    return Overview(
        states={state: counts[state] for state in get_args(State) if counts[state]},
        done=1 - steps_left / max(sum(run.steps for run in runs), 1),
        waiting_for=dict(Counter(name for run in open_runs for name in run.waiting_for).most_common()),
        recoveries=sum(len(run.recoveries) for run in runs),
        remaining_s=max(left_s) if left_s and not counts["stalled"] else None,
    )
