"""When a broker has room for more runs.

More runs than it can serve would only make all of them slower. The load of a run shows a second or two after
its start, so runs are let in a few at a time, and the rest stay queued.
"""

from collections.abc import Collection
from heapq import nsmallest
from typing import Protocol

Rank = tuple[int, float, str]  # a run's negated priority, submission time and id; the lowest goes first

_FULL_S = 0.25  # a broker takes no more runs while steps wait this long for it
_BURST_RUNS = 192
_RUNS_A_TICK = 8
_MOST_INITIALISING = 192
_FEWEST_ADMITTED = 8  # whatever delays a broker, it makes progress


class Applicant(Protocol):
    """A run that does not step yet."""

    @property
    def phase(self) -> str: ...

    @property
    def wants_admission(self) -> bool: ...

    def reserve(self) -> None: ...


class Admission:
    """Lets one broker's runs in."""

    def __init__(self) -> None:
        self._wait_s = 0.0
        self._credit = _BURST_RUNS

    def tick(
        self, openings: Collection[tuple[Rank, Applicant]], running: int, wait_s: float
    ) -> list[Applicant]:
        """The waiting runs that may now ask the hosts for places. `wait_s` is what a step waits now."""
        self._wait_s += (wait_s - self._wait_s) / 8
        self._credit = 0 if self._wait_s > _FULL_S else min(self._credit + _RUNS_A_TICK, _BURST_RUNS)
        ready = [(rank, opening) for rank, opening in openings if opening.wants_admission]
        if not ready:
            return []
        initialising = sum(opening.phase == "exchanging" for _, opening in openings)
        asking = sum(opening.phase == "reserving" for _, opening in openings)
        admitted = running + initialising + asking
        room = max(min(self._credit, _MOST_INITIALISING - initialising), _FEWEST_ADMITTED - admitted)
        chosen = [opening for _, opening in nsmallest(room, ready, key=lambda pair: pair[0])]
        self._credit = max(self._credit - len(chosen), 0)
        return chosen
