"""Whose waiting runs are admitted next.

Hosts get a short queue. It is filled by the company that has lately used least for its share, within that by
priority, and then by the person who has used least. Others who need the same suppliers get what that leaves.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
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
    asking: Mapping[str, int]  # by supplier, those that wait for a place there
    unstarted: int = 0  # those that are admitted, and hold none
    coming: int = 0  # of those, the ones that have no master yet to ask for them
    waiting: int = 0  # those that could be admitted
    suppliers: frozenset[str] = frozenset()  # that those need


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
    ) -> Iterator[tuple[str, int]]:
        """How many runs each batch may have admitted now. Among equals, the earlier claim goes first."""

        def rank(claim: Claim) -> tuple[float, int, float]:
            share = shares.get(claim.company, 1.0)
            return self._use.turn((claim.company, claim.person), share, claim.priority)

        ahead: Counter[str] = Counter()
        for claim in sorted(claims, key=rank):
            room = queue_runs - claim.unstarted - max((ahead[each] for each in claim.suppliers), default=0)
            if 4 * room < queue_runs:
                room = 0  # so that the directory gets few entries
            if count := min(max(room, LEAST_RUNS - claim.started - claim.unstarted), claim.waiting):
                yield claim.batch, count
            ahead.update(claim.asking)
            ahead.update(dict.fromkeys(claim.suppliers, claim.coming + count))
