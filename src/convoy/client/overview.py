"""Many runs at a glance."""

import math
import time
from collections import Counter
from collections.abc import Sequence
from typing import get_args

from msgspec import Struct

from convoy.wire.status import ENDED, RunStatus, State

_DEEPEST_DIP = 2.0  # a run that has slowed down more than this is taken to stay slow
_YOUNG_SHARE = 0.1
_GROWING_TRIPS = 600  # a window has found its size by about this many round trips


class Overview(Struct):
    states: dict[State, int]  # only those that occur
    done: float  # the share of all steps that is saved or will never run
    waiting_for: dict[str, int]  # supplier or broker: the runs that are stalled on it
    recoveries: int
    remaining_s: float | None  # None while that cannot be told


def steps_per_s(run: RunStatus, now_s: float) -> float | None:
    """The pace to expect of a run: the faster of its latest and its mean. `now_s` is a Unix time.

    The mean holds the slow start, while scouts find their window, and any outage. The latest has its dips.
    """
    latest = run.steps_per_s or None
    elapsed_s = (run.ended_at or now_s) - (run.started_at or math.inf)
    if elapsed_s <= 0 or not run.saved_step or run.saved_step < 0:
        return latest
    mean = run.saved_step / elapsed_s
    if run.state in ENDED:
        return mean
    if not latest:
        return None
    pace = min(max(latest, mean), latest * _DEEPEST_DIP)
    costliest_s = max((unit.step_cost_s or 0.0 for unit in run.units.values()), default=0.0)
    return max(pace, min(_growing_pace(run, pace, elapsed_s), 1 / costliest_s if costliest_s else math.inf))


def _growing_pace(run: RunStatus, pace: float, elapsed_s: float) -> float:
    """The mean pace of the rest of a run whose scouts' window is still growing.

    A loop's pace follows its window. One that is p times its mean so far has grown like time to the power
    p - 1. That is taken to go on for as long again as it has lasted, unless the window is of age sooner.
    """
    scouting = [loop for loop in run.loops if loop.window_steps and loop.mean_window_steps]
    steps = run.steps - (run.saved_step or 0)
    if not scouting or steps <= 0 or any(loop.scouts_off for loop in run.loops):
        return pace
    loop = min(scouting, key=lambda each: each.held_share)
    trip_s = max(loop.round_trips_s.values(), default=0.0)
    ageing = min(max(_GROWING_TRIPS * trip_s / elapsed_s, 1.0), 2.0)  # its age then, over its age now
    if trip_s:  # the loop's own pace is the more recent
        pace = min(max(pace, loop.steps_per_round_trip / trip_s), 2 * pace)
    power = min(max(loop.window_steps / loop.mean_window_steps, 1.0), 2.0)
    while_growing = pace * elapsed_s * (math.pow(ageing, power) - 1) / power
    if steps < while_growing:
        return steps / (elapsed_s * (math.pow(1 + power * steps / (pace * elapsed_s), 1 / power) - 1))
    final_pace = pace * math.pow(ageing, power - 1)
    return steps / (elapsed_s * (ageing - 1) + (steps - while_growing) / final_pace)


def remaining_s(run: RunStatus) -> float | None:
    if run.state != "running" or run.saved_step is None or not (pace := steps_per_s(run, time.time())):
        return None
    return (run.steps - run.saved_step) / pace


def is_young(run: RunStatus) -> bool:
    """Whether like runs that have finished say more about it than its own pace does."""
    return run.state not in ENDED and (run.saved_step or 0) < _YOUNG_SHARE * run.steps


def queue_remaining_s(runs: Sequence[RunStatus], now_s: float) -> float | None:
    """What batches with queued runs still need at their throughput so far, once some runs have finished."""
    queueing = {run.batch for run in runs if run.state == "queued"}
    own = [run for run in runs if run.batch in queueing]
    elapsed_s = now_s - min((run.started_at for run in own if run.started_at), default=math.inf)
    if elapsed_s <= 0 or not any(run.state == "finished" for run in own):
        return None
    return elapsed_s * _steps_left(own) / max(sum(max(run.saved_step or 0, 0) for run in own), 1)


def _steps_left(runs: Sequence[RunStatus]) -> int:
    return sum(run.steps - max(run.saved_step or 0, 0) for run in runs if run.state not in ENDED)


def overview(runs: Sequence[RunStatus]) -> Overview:
    counts = Counter(run.state for run in runs)
    open_runs = [run for run in runs if run.state not in ENDED]
    steps_left = _steps_left(runs)
    queue_s = queue_remaining_s(runs, time.time())
    telling = [run for run in open_runs if queue_s is None or not is_young(run)]
    left_s = [seconds for run in telling if (seconds := remaining_s(run)) is not None]
    if queue_s is not None:
        left_s.append(queue_s)
    elif left_s and counts["queued"]:
        left_s.append(steps_left / sum(run.steps_per_s or 0 for run in open_runs))
    return Overview(
        states={state: counts[state] for state in get_args(State) if counts[state]},
        done=1 - steps_left / max(sum(run.steps for run in runs), 1),
        waiting_for=dict(Counter(name for run in open_runs for name in run.waiting_for).most_common()),
        recoveries=sum(len(run.recoveries) for run in runs),
        remaining_s=max(left_s) if left_s and not counts["stalled"] else None,
    )
