"""How long a change takes to come back around each feedback loop. A lag can make a stable loop diverge."""

import heapq
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from convoy.scenario.model.plan import Plan
from convoy.scenario.model.schedule import Schedule, steps_per_lap

_Readers = dict[str, dict[str, Schedule]]  # by producer and consumer: the quickest connection


class LoopLag(NamedTuple):
    """A cycle of units, each of which feeds the next."""

    units: tuple[str, ...]
    lag_s: float


def loop_lags(plans: Iterable[Plan]) -> list[LoopLag]:
    """The quickest cycle through each unit, as all cycles can be countless. The longest lag comes first."""
    systems = {
        (plan.step_s, plan.connections, *((unit.name, unit.stride) for _, unit in plan.unit_specs())): plan
        for plan in plans
    }
    found = dict.fromkeys(lag for plan in systems.values() for lag in _lags(plan))
    return sorted(found, key=lambda each: -each.lag_s)


def _lags(plan: Plan) -> Iterator[LoopLag]:
    units, stages = plan.units, {unit.name: group.stage for group in plan.groups for unit in group.spec.units}
    readers: _Readers = defaultdict(dict)
    for connection, schedule in sorted(plan.schedules().items(), key=lambda pair: pair[1].longest_lag_steps):
        producer, consumer = connection.units
        if producer != consumer and stages.get(producer) == stages[consumer]:
            readers[producer].setdefault(consumer, schedule)
    places, cycles = {unit: place for place, unit in enumerate(units)}, dict[tuple[str, ...], None]()
    for unit in units:
        if cycle := _quickest_cycle(unit, readers):
            first = cycle.index(min(cycle, key=places.__getitem__))
            cycles[(*cycle[first:], *cycle[:first])] = None
    for names in cycles:
        hops = [readers[a][b] for a, b in zip(names, (*names[1:], names[0]), strict=True)]
        means_steps = sum(_mean_age_steps(hop) for hop in hops if hop.average)
        yield LoopLag(names, float(f"{(steps_per_lap(hops) + means_steps) * plan.step_s:.6g}"))


def _mean_age_steps(schedule: Schedule) -> float:
    """How much older the rows of a mean are than the newest of them, once the run is under way."""
    rows = schedule.rows(schedule.history_steps * schedule.stride * schedule.producer_stride)
    return sum(rows[-1] - row for row in rows) / len(rows)


def _quickest_cycle(unit: str, readers: _Readers) -> list[str]:
    """By Dijkstra's algorithm. Empty if the unit is in no loop."""
    came_from: dict[str, str] = {}
    pending = sorted((schedule.longest_lag_steps, reader, unit) for reader, schedule in readers[unit].items())
    while pending and unit not in came_from:
        steps, reached, before = heapq.heappop(pending)
        if reached not in came_from:
            came_from[reached] = before
            for reader, schedule in readers[reached].items():
                if reader not in came_from:
                    heapq.heappush(pending, (steps + schedule.longest_lag_steps, reader, reached))
    cycle = [unit] if unit in came_from else []
    while cycle and came_from[cycle[-1]] != unit:
        cycle.append(came_from[cycle[-1]])
    return cycle[::-1]
