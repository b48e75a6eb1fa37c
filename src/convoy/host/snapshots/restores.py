"""Restores images a few at a time. See journal/crowded-death.md.

A restore is some milliseconds of a driver's Python. A hundred at once would fight for the interpreters and
the CPU's caches, so that together they took longer, and none was done early.
"""

from collections.abc import Callable
from math import ceil

from convoy.host.base.ranking import Ranking

_AT_ONCE = 3  # for each core
_LEAST_A_TICK = 8  # likewise, in case those wait for a disk, or other processes outweigh so few


class Restores:
    """Those of one host, by the copies' names."""

    def __init__(self, cores: float) -> None:
        self._cores = ceil(cores)
        self._waiting: dict[str, Callable[[], None]] = {}
        self._order = Ranking[str]()
        self._under_way: set[str] = set()
        self._begun = 0  # since the last tick

    @property
    def have_backlog(self) -> bool:
        return bool(self._waiting)

    def add(self, copy: str, unsaved_steps: int, begin: Callable[[], None]) -> None:
        """Those with the fewest `unsaved_steps` go first, as they have least to replay."""
        self._waiting[copy] = begin
        self._order.put(copy, unsaved_steps)
        self._fill()

    def end(self, copy: str) -> None:
        """It is restored, or is no longer wanted."""
        self._waiting.pop(copy, None)
        self._order.discard(copy)
        self._under_way.discard(copy)
        self._fill()

    def tick(self) -> None:
        while self._waiting and self._begun < _LEAST_A_TICK * self._cores:
            self._begin_next()
        self._begun = 0

    def _fill(self) -> None:
        while self._waiting and len(self._under_way) < _AT_ONCE * self._cores:
            self._begin_next()

    def _begin_next(self) -> None:
        copy, _ = self._order.first()
        self._order.discard(copy)
        self._under_way.add(copy)
        self._begun += 1
        self._waiting.pop(copy)()
