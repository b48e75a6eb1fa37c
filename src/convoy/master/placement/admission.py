"""When a broker has room for more runs.

More runs than it can serve would only make all of them slower. The load of a run shows a second or two after
its start, so runs are let in a few at a time, and the rest stay queued. The company with the fewest runs
here for its share goes first, and within it the priority and then the person with the fewest.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from typing import Protocol

from convoy.shares import Owner

Rank = tuple[int, float, str]  # a run's negated priority, submission time and id; the lowest goes first

_FULL_S = 0.25  # a broker takes no more runs while steps wait this long for it
_BURST_RUNS = 192
_RUNS_A_TICK = 8
_MOST_INITIALISING = 192
_FEWEST_ADMITTED = 8  # whatever delays a broker, each person makes progress


class Applicant(Protocol):
    """A run that does not step yet."""

    @property
    def phase(self) -> str: ...

    @property
    def wants_admission(self) -> bool: ...

    def reserve(self) -> None: ...


class Admission:
    """Lets one broker's runs in."""

    def __init__(self, shares: Mapping[str, float]) -> None:
        self._shares = shares
        self._wait_s = 0.0
        self._credit = _BURST_RUNS
        self._spare = 0  # the room that the last tick has left

    def lets_in(self, opening: Applicant) -> bool:
        """Whether a run that has just come need not wait for the next tick."""
        if is_due := opening.wants_admission and self._spare > 0:
            self._spare, self._credit = self._spare - 1, self._credit - 1
        return is_due

    def tick(
        self, openings: Collection[tuple[Rank, Owner, Applicant]], running: Iterable[Owner], wait_s: float
    ) -> list[Applicant]:
        """The waiting runs that may now ask the hosts for places. `wait_s` is what a step waits now."""
        self._wait_s += (wait_s - self._wait_s) / 8
        self._credit = 0 if self._wait_s > _FULL_S else min(self._credit + _RUNS_A_TICK, _BURST_RUNS)
        queues: dict[Owner, list[tuple[Rank, Applicant]]] = {}  # the first in rank last
        ready = (each for each in openings if each[2].wants_admission)
        for rank, owner, opening in sorted(ready, key=lambda each: each[0], reverse=True):
            queues.setdefault(owner, []).append((rank, opening))
        initialising = sum(opening.phase == "exchanging" for _, _, opening in openings)
        room, chosen = min(self._credit, _MOST_INITIALISING - initialising), list[Applicant]()
        self._spare = room - sum(map(len, queues.values()))
        if not queues:
            return []
        admitted = Counter(running)
        admitted.update(owner for _, owner, each in openings if each.phase in ("exchanging", "reserving"))
        companies = Counter(company for company, _ in admitted.elements())

        def turn(owner: Owner) -> tuple[float, int, int, Rank]:
            rank = queues[owner][-1][0]
            return companies[owner[0]] / self._shares.get(owner[0], 1.0), rank[0], admitted[owner], rank

        while owners := [
            o for o in queues if queues[o] and (len(chosen) < room or admitted[o] < _FEWEST_ADMITTED)
        ]:
            owner = min(owners, key=turn)
            chosen.append(queues[owner].pop()[1])
            admitted[owner] += 1
            companies[owner[0]] += 1
        self._credit = max(self._credit - len(chosen), 0)
        return chosen
