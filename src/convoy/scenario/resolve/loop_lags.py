"""How long a change takes to come back around each feedback loop. A lag can make a stable loop diverge."""

import heapq
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import NamedTuple

from convoy.scenario.model.plan import Plan
from convoy.scenario.model.schedule import Schedule, steps_per_lap

_MOST_CYCLES = 200  # of one scenario, the slowest

_Readers = dict[str, dict[str, Schedule]]  # by producer and consumer: the quickest connection


class LoopLag(NamedTuple):
    """A cycle of units, each of which feeds the next."""

    units: tuple[str, ...]
    lag_s: float


class _Way(NamedTuple):
    steps: int
    before: str  # the unit that it comes from last


def loop_lags(plans: Iterable[Plan]) -> list[LoopLag]:
    """The quickest cycle through each connection, as all cycles can be countless. The slowest is first."""
    systems = {
        (plan.step_s, plan.connections, *((unit.name, unit.stride) for _, unit in plan.unit_specs())): plan
        for plan in plans
    }
    found = dict.fromkeys(lag for plan in systems.values() for lag in _lags(plan))
    return sorted(found, key=lambda each: -each.lag_s)


def _lags(plan: Plan) -> Iterator[LoopLag]:
    stages = {unit.name: group.stage for group in plan.groups for unit in group.spec.units}
    wires = dict.fromkeys(
        (*connection.units, schedule)
        for connection, schedule in plan.schedules().items()
        if stages.get(connection.units[0]) == stages[connection.units[1]]
    )
    readers: _Readers = defaultdict(dict)
    for producer, consumer, schedule in sorted(wires, key=lambda wire: wire[2].longest_lag_steps):
        readers[producer].setdefault(consumer, schedule)
    ways = {unit: _quickest_ways(unit, readers) for unit in list(readers)}
    places = {unit: place for place, unit in enumerate(plan.units)}
    for producer, consumer, schedule in heapq.nlargest(
        _MOST_CYCLES, wires, key=lambda wire: wire[2].longest_lag_steps + ways[wire[1]][wire[0]].steps
    ):
        back = [producer]
        while back[-1] != consumer:
            back.append(ways[consumer][back[-1]].before)
        names = back[::-1]
        hops = [*(readers[a][b] for a, b in pairwise(names)), schedule]
        first = names.index(min(names, key=places.__getitem__))
        steps = steps_per_lap(hops) + sum(_mean_age_steps(hop) for hop in hops if hop.average)
        yield LoopLag((*names[first:], *names[:first]), float(f"{steps * plan.step_s:.6g}"))


def _mean_age_steps(schedule: Schedule) -> float:
    """How much older the rows of a mean are than the newest of them, once the run is under way."""
    rows = schedule.rows(schedule.history_steps * schedule.stride * schedule.producer_stride)
    return sum(rows[-1] - row for row in rows) / len(rows)


def _quickest_ways(unit: str, readers: _Readers) -> dict[str, _Way]:
    """To each unit of its loop, by Dijkstra's algorithm."""
    ways: dict[str, _Way] = {}
    pending = [(0, unit, unit)]
    while pending:
        steps, reached, before = heapq.heappop(pending)
        if reached not in ways:
            ways[reached] = _Way(steps, before)
            for reader, schedule in readers[reached].items():
                if reader not in ways:
                    heapq.heappush(pending, (steps + schedule.longest_lag_steps, reader, reached))
    return ways
