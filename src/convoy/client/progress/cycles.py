"""The slowest cycle of a feedback loop: the one with the most seconds for each step that it lets through."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from convoy.scenario.model.schedule import Schedule

_MARGIN = 1e-9


class Edge(NamedTuple):
    """One group reading another."""

    producer: int
    consumer: int
    schedule: Schedule

    @property
    def steps(self) -> int:
        return self.schedule.longest_lag_steps


def slowest_cycle(edges: Sequence[Edge], seconds: Mapping[int, float]) -> list[Edge]:
    """`seconds` is the time from a group's inputs leaving the master to its outputs arriving there.

    This is the maximum cycle ratio: look for a cycle that is slower than the slowest so far, until there is
    none.
    """
    best: list[Edge] = []
    step_s = -1.0
    while cycle := _gaining_cycle(edges, [seconds[e.consumer] - step_s * e.steps for e in edges]):
        found_s = sum(seconds[e.consumer] for e in cycle) / sum(e.steps for e in cycle)
        if found_s <= step_s:
            break
        best, step_s = cycle, found_s
    first = min(range(len(best)), key=lambda index: best[index].producer, default=0)
    return best[first:] + best[:first]


def _gaining_cycle(edges: Sequence[Edge], gains: Sequence[float]) -> list[Edge]:
    """A cycle whose gains add up to more than nothing, by Bellman and Ford's relaxation."""
    totals: dict[int, float] = {node: 0.0 for edge in edges for node in edge[:2]}
    came_by: dict[int, Edge] = {}
    for _ in range(len(totals) + 1):
        last = None
        for edge, gain in zip(edges, gains, strict=True):
            total = totals[edge.producer] + gain
            if total > totals[edge.consumer] + _MARGIN:
                totals[edge.consumer], came_by[edge.consumer], last = total, edge, edge.consumer
        if last is None:
            break
        trail: dict[int, Edge] = {}
        while last in came_by and last not in trail:
            trail[last] = came_by[last]
            last = trail[last].producer
        if last in trail:
            return list(trail.values())[list(trail).index(last) :][::-1]
    return []
