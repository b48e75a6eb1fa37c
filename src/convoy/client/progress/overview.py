"""Many runs at a glance."""

import heapq
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from itertools import accumulate
from math import inf
from typing import NamedTuple, get_args

from msgspec import Struct

from convoy.client.progress.crowd import Crowded, ends_s
from convoy.wire.messages.requests import Unlisted
from convoy.wire.messages.status import ENDED, RunStatus, State

_YOUNG_SHARE = 0.1
_AHEAD_S = 5.0  # runs that started so much earlier stand in for one that is only starting
_REFILL_S = 2.0  # a place that has been empty for less is about to be taken


class Overview(Struct):
    """The states and the progress of some runs, added up."""

    states: dict[State, int]  # only those that occur
    done: float  # the share of all steps that is saved or will never run
    waiting_for: dict[str, int]  # supplier or broker: the runs that are stalled on it
    recoveries: int
    remaining_s: float | None  # None while that cannot be told
    reached: float  # like `done`, without the steps of failed and cancelled runs that never ran


class _Forerunners(NamedTuple):
    """Finished runs, whose pace stands in for that of later ones."""

    first_ended_at: float
    steps_per_s: float


def _forerunners(runs: Sequence[RunStatus]) -> dict[str, _Forerunners]:
    """By batch, its finished runs. They stand in for a young run that started after the first of them."""
    found: dict[str, list[tuple[float, float, int]]] = defaultdict(list)
    for run in runs:
        if run.state == "finished" and run.steps and run.ended_at and (took_s := run.took_s()):
            found[run.batch].append((run.ended_at, took_s, run.steps))
    return {
        batch: _Forerunners(min(ends), sum(steps) / sum(times_s))
        for batch, rows in found.items()
        for ends, times_s, steps in [zip(*rows, strict=True)]
    }


def _elders(runs: Sequence[RunStatus]) -> dict[str, tuple[float, float]]:
    """By batch: when the first of its running runs that have a pace started, and their mean pace."""
    found = defaultdict(list)
    for run in runs:
        if run.state == "running" and not run.is_starting and run.started_at and run.expected_steps_per_s:
            found[run.batch].append((run.started_at, run.expected_steps_per_s))
    return {batch: (min(own)[0], sum(pace for _, pace in own) / len(own)) for batch, own in found.items()}


def times_left_s(runs: Sequence[RunStatus]) -> list[float | None]:
    """What each run still needs, if it is running and has a pace. Give whole batches where possible."""
    times_s: list[float | None] = [None] * len(runs)
    crowded: dict[int, Crowded] = {}
    forerunners, elders = _forerunners(runs), _elders(runs)
    for index, run in enumerate(runs):
        pace = run.expected_steps_per_s or run.steps_per_s
        if run.is_starting:
            first_at, mean = elders.get(run.batch, (inf, None))
            pace = mean if (run.started_at or 0) > first_at + _AHEAD_S else None
        if (earlier := forerunners.get(run.batch)) and is_young(run):
            pace = earlier.steps_per_s if (run.started_at or 0) > earlier.first_ended_at else pace
        if run.state == "running" and run.reached_step is not None and pace:
            times_s[index] = (run.steps - run.reached_step) / pace
            if run.uncrowded_steps_per_s:
                left, done = run.steps - run.reached_step, max(run.reached_step, 0) / max(run.steps, 1)
                crowded[index] = Crowded(left, pace, max(pace, run.uncrowded_steps_per_s), done)
    if not any(run.state == "queued" for run in runs):  # or they would take the room of those that end
        for index, end_s in zip(crowded, ends_s(list(crowded.values())), strict=True):
            times_s[index] = end_s
    return [s if s is None else s + run.repeating_s for run, s in zip(runs, times_s, strict=True)]


def is_young(run: RunStatus) -> bool:
    """Whether like runs that have finished say more about it than its own pace does."""
    return run.state not in ENDED and (run.reached_step or 0) < _YOUNG_SHARE * run.steps


def queue_remaining_s(runs: Sequence[RunStatus], now_s: float) -> float | None:
    """What batches with queued runs still need, if each takes the place of a run that ends.

    A step of theirs is taken to cost what one does in the runs before them. `now_s` is a Unix time.
    """
    queueing = {run.batch for run in runs if run.state == "queued"}
    own = [run for run in runs if run.batch in queueing]
    lefts_s = [0.0 if run.state == "finished" else s for run, s in zip(own, times_left_s(own), strict=True)]
    timed = [
        (run, so_far_s + left_s)
        for run, left_s in zip(own, lefts_s, strict=True)
        if (so_far_s := run.took_s(now_s)) is not None and left_s is not None
    ]
    if not (timed := [each for each in timed if not is_young(each[0])] or timed):
        return None
    step_s = sum(took_s for _, took_s in timed) / max(sum(run.steps for run, _ in timed), 1)
    frees_s = sorted(
        step_s * _steps_left([run]) if left_s is None or is_young(run) else left_s
        for run, left_s in zip(own, lefts_s, strict=True)
        if run.state == "running"
    )
    frees_s[:0] = [0.0] * (_places(own, now_s) - len(frees_s))
    for run in own if frees_s else ():
        if run.state == "queued":
            heapq.heapreplace(frees_s, frees_s[0] + step_s * _steps_left([run]))
    return max(frees_s, default=None)


def _places(runs: Sequence[RunStatus], now_s: float) -> int:
    """The most runs that went on at once just before the latest ends."""
    lately = [run for run in runs if run.started_at and (run.ended_at or now_s) > now_s - _REFILL_S]
    starts = [(run.started_at, 1) for run in lately if run.state == "running" or run.ended_at]
    ends = [(run.ended_at, -1) for run in lately if run.ended_at]
    return max(accumulate(change for _, change in sorted(starts + ends)), default=0)


def _steps_left(runs: Sequence[RunStatus]) -> int:
    return sum(run.steps - max(run.reached_step or 0, 0) for run in runs if run.state not in ENDED)


def overview(
    runs: Sequence[RunStatus], now_s: float | None = None, unlisted: Unlisted | None = None
) -> Overview:
    """Each of the `unlisted` runs is taken to be as long as the mean of the others."""
    counts, others = Counter(run.state for run in runs), Counter(unlisted.counts if unlisted else {})
    counts += others
    done = 1 - _steps_left(runs) / max(sum(run.steps for run in runs), 1)
    reached = sum(max(run.reached_step or 0, 0) for run in runs) / max(sum(run.steps for run in runs), 1)
    if others:
        done = (done * len(runs) + others.total() - others["queued"]) / counts.total()
        reached = (reached * len(runs) + others["finished"]) / counts.total()
    open_runs = [run for run in runs if run.state not in ENDED]
    queue_s = queue_remaining_s(runs, time.time() if now_s is None else now_s)
    timed = list(zip(runs, times_left_s(runs), strict=True))
    left_s = [s for run, s in timed if s is not None and (queue_s is None or not is_young(run))]
    too_early = queue_s is None and any(run.is_starting and seconds is None for run, seconds in timed)
    if queue_s is not None:
        left_s.append(queue_s)
    return Overview(
        states={state: counts[state] for state in get_args(State) if counts[state]},
        done=done,
        reached=reached,
        waiting_for=dict(Counter(name for run in open_runs for name in run.waiting_for).most_common()),
        recoveries=sum(len(run.recoveries) for run in runs),
        remaining_s=max(left_s)
        if left_s and not (counts["stalled"] or too_early or others["queued"])
        else None,
    )
