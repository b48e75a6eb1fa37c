"""Whose waiting runs are admitted next.

Hosts get a short queue. It is filled by the company that has lately used least for its share, within that by
priority, and then by the person who has used least. Others who have the same needs get what that leaves.
Each need has a queue of its own (see `placement.needs`). A full one holds back only the runs with that need.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Set
from typing import NamedTuple

from convoy.shares import RecentUse

LEAST_RUNS = 1  # that any batch may have under way, whatever others have used
_HALF_LIFE_S = 30.0


class Claim(NamedTuple):
    """A batch that has runs under way, or waiting."""

    batch: str
    company: str
    person: str
    priority: int
    started: int  # of its runs, those that hold places
    asking: Mapping[str, int]  # by need, those that are in line for it
    unstarted: int = 0  # those that are admitted, and hold no places
    coming: int = 0  # of those, the ones that have no master yet to ask for them
    held_back: int = 0  # of those too, the ones that wait for more than a short turn on hosts
    lacking: Mapping[str, int] = {}  # by need, how many of these lack it
    needs: frozenset[str] = frozenset()  # of any of the runs that had to wait for admission
    first_waiting: Callable[[int, Set[str]], list[int]] = lambda count, without: []  # see `Waiting.first`


class Shares:
    """Keeps each company's and person's recent use: the seconds for which their runs held places."""

    def __init__(self) -> None:
        self._use = RecentUse(_HALF_LIFE_S)

    def note(self, claims: Iterable[Claim], elapsed_s: float) -> None:
        self._use.fade(elapsed_s)
        for claim in claims:
            self._use.add((claim.company, claim.person), min(elapsed_s, 1.0) * claim.started)

    def deal(
        self, claims: Iterable[Claim], shares: Mapping[str, float], queue_runs: int
    ) -> Iterator[tuple[str, list[int]]]:
        """Which runs each batch may have admitted now. Among equals, the earlier claim goes first."""

        def rank(claim: Claim) -> tuple[float, int, float]:
            share = shares.get(claim.company, 1.0)
            return self._use.turn((claim.company, claim.person), share, claim.priority)

        ahead: Counter[str] = Counter()
        for claim in sorted(claims, key=rank):
            room = queue_runs - max(claim.unstarted - claim.held_back, 0)
            rooms = {need: room - claim.lacking.get(need, 0) - ahead[need] for need in claim.needs}
            # A little room counts as none, so that the directory gets few entries.
            rooms = {need: left for need, left in rooms.items() if 4 * left >= max(queue_runs, 1)}
            runs = claim.first_waiting(min(rooms.values(), default=0), claim.needs - rooms.keys())
            if len(runs) < (least := LEAST_RUNS - claim.started - claim.unstarted):
                runs = claim.first_waiting(least, frozenset())
            if runs:
                yield claim.batch, runs
            ahead.update(claim.asking)
            ahead.update(dict.fromkeys(claim.needs, claim.coming + len(runs)))
