"""How long the inputs of a loop's groups may wait to share a frame, without slowing the loop.

A frame costs its two ends more than ten steps in it do. A loop's pace is set by its slowest cycles, so a
supplier that is nearer than those has time to spare. See journal/convoys.md.
"""

from bisect import bisect_left
from collections.abc import Sequence
from functools import lru_cache, partial

from convoy.master.exact.marks import Stage
from convoy.scenario.model.schedule import Schedule

_LEAST_TRIP_S = 0.01  # on shorter links, no timer is fine enough to wait for frames
_TRIP_SHARE = 0.03  # any group may wait this much of its round trip, and so slows its loop by less
_SLACK_SHARE = 0.5  # the rest is for jitter, which would otherwise make every cycle the slowest at times
_LONGEST_S = 0.04
_STEPS = 24  # a longer delay counts as none, which only understates the slack
_MOST_WIRES = 500
_GRAIN_S = 0.005
# A wave moves at the pace of its slowest member, so trips and steps may differ by this much at most.
_LEVEL_S = 0.002

_Wires = tuple[tuple[tuple[int, Schedule], ...], ...]  # for each group: whom it reads, and how
_Reads = list[tuple[int, tuple[tuple[int, int], ...]]]  # each group's steps in turn: the groups and rows read


def wires_of(stage: Stage) -> _Wires:
    places = {marks: index for index, marks in enumerate(stage.groups)}
    return tuple(tuple((places[producer], how) for producer, how in marks.inner) for marks in stage.groups)


def patience_s(trips_s: Sequence[float], free_s: float) -> list[float]:
    """For each group, from the round trip to each. `free_s` may be from when those were longer."""
    free_s = min(free_s, max(trips_s))
    waits_s = (_TRIP_SHARE * trip_s + _SLACK_SHARE * max(free_s - trip_s, 0.0) for trip_s in trips_s)
    return [min(each, _LONGEST_S) for each in waits_s]


def suits_waves(trips_s: Sequence[float], steps_s: Sequence[float]) -> bool:
    """Whether a loop could step together with others like it; see broker/departures.py."""
    return max(trips_s) <= min(_LEAST_TRIP_S, min(trips_s) + _LEVEL_S) and max(steps_s) <= _LEVEL_S


def free_trip_s(stage: Stage, trips_s: Sequence[float]) -> float:
    """The longest of the round trips to which all shorter ones could be raised, at no cost in pace."""
    if max(trips_s) < _LEAST_TRIP_S or sum(len(marks.inner) for marks in stage.groups) > _MOST_WIRES:
        return 0.0
    return _free_trip_s(wires_of(stage), tuple(round(each / _GRAIN_S) * _GRAIN_S for each in trips_s))


@lru_cache(maxsize=256)  # a batch's runs have few shapes
def _free_trip_s(wires: _Wires, trips_s: tuple[float, ...]) -> float:
    time_s, rising = partial(_time_s, _reads(wires), trips_s), sorted(set(trips_s))
    limit_s = 1.01 * time_s(0.0)
    return rising[bisect_left(rising, True, 1, key=lambda least_s: time_s(least_s) > limit_s) - 1]


@lru_cache(maxsize=32)
def _reads(wires: _Wires) -> _Reads:
    return [
        (index, tuple({(producer, how.rows(step)[-1]) for producer, how in own}))
        for step in range(1, _STEPS + 1)
        for index, own in enumerate(wires)
    ]


def _time_s(reads: _Reads, trips_s: Sequence[float], least_trip_s: float) -> float:
    """That the later half of those steps takes, if only round trips count."""
    known_s = [[0.0] for _ in trips_s]
    for index, rows in reads:
        fed_s = max([known_s[producer][row] for producer, row in rows])
        known_s[index].append(fed_s + max(trips_s[index], least_trip_s))
    return max(each[-1] for each in known_s) - max(each[_STEPS // 2] for each in known_s)
