"""Whose waiting runs are admitted next.

Hosts get a short queue. It is filled by the company that has lately used least for its share, within that by
priority, and then by the person who has used least. Others who need the same suppliers get what that leaves.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

LEAST_RUNS = 8  # that any batch may have under way, whatever others have used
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
    """Keeps each company's and person's recent use: the mean number of their runs that held places."""

    def __init__(self) -> None:
        self._use: dict[tuple[str, ...], float] = {}

    def note(self, claims: Iterable[Claim], elapsed_s: float) -> None:
        kept = 0.5 ** (elapsed_s / _HALF_LIFE_S)
        use = {who: before * kept for who, before in self._use.items() if before * kept > 1e-3}
        for claim in claims:
            for who in (claim.company,), (claim.company, claim.person):
                use[who] = use.get(who, 0.0) + (1 - kept) * claim.started
        self._use = use

    def deal(
        self, claims: Iterable[Claim], shares: Mapping[str, float], queue_runs: int
    ) -> Iterator[tuple[str, int]]:
        """How many runs each batch may have admitted now. Among equals, the earlier claim goes first."""

        def rank(claim: Claim) -> tuple[float, int, float]:
            company_use = self._use.get((claim.company,), 0.0) / shares.get(claim.company, 1.0)
            return company_use, -claim.priority, self._use.get((claim.company, claim.person), 0.0)

        ahead: Counter[str] = Counter()
        for claim in sorted(claims, key=rank):
            room = queue_runs - claim.unstarted - max((ahead[each] for each in claim.suppliers), default=0)
            if 4 * room < queue_runs:
                room = 0  # so that the directory gets few entries
            if count := min(max(room, LEAST_RUNS - claim.started - claim.unstarted), claim.waiting):
                yield claim.batch, count
            ahead.update(claim.asking)
            ahead.update(dict.fromkeys(claim.suppliers, claim.coming + count))
