"""How quickly a host lets new runs in. See journal/starts-and-shares.md.

A place is sized for a run that steps, but its start takes a core for some tens of milliseconds, and a short
run is little else. So a host has only a few starts under way, and the rest wait as rows in its queue.
"""

from collections import Counter
from math import inf

from convoy.host.admission.shares import Account, account_of
from convoy.wire.messages.stepping import Reserve

_STARTS_A_CORE = 8  # a start mostly waits for round trips, so fewer would leave the core idle
_GRANT_S = 1.0  # a grant counts as a start for so long; then its run evidently waits for another host
_START_S = 5.0  # a start counts for so long; then it evidently waits for a licence or for another unit
_TURNOVER_S = 2.0  # after a copy's end, others are taken to end soon


class Starts:
    """The starts that are under way on one host."""

    def __init__(self, cores: float) -> None:
        self._most = _STARTS_A_CORE * max(cores, 1.0)
        self._now_s = 0.0
        self._ended_s = -inf
        self._is_short = False
        self._counts: Counter[Account] = Counter()
        self.under_way: dict[str, tuple[Account, float]] = {}  # by copy, with the time until which it counts

    def allow(self, account: Account, fraction: float, copies: int, waits_alone: bool) -> bool:
        """Whether one more run may be granted to an account with this part of the host and so many copies.

        A host that lacks CPU takes none while others keep ending, as it would only slow them all. Long runs
        are still all let in: one that waited for another's end would finish far later.
        """
        most = self._most * fraction
        is_full = self._is_short and copies >= most and self._now_s < self._ended_s + _TURNOVER_S
        has_spare = waits_alone and len(self.under_way) < self._most
        return (self._counts[account] < most or has_spare) and not is_full

    def note_granted(self, place: Reserve) -> None:
        self._add(place, _GRANT_S)

    def note_started(self, place: Reserve) -> None:
        self._add(place, _START_S)

    def note_ended(self, place: Reserve) -> None:
        self._ended_s = self._now_s
        self.drop(place.copy)

    def _add(self, place: Reserve, for_s: float) -> None:
        self.drop(place.copy)
        self.under_way[place.copy] = account_of(place), self._now_s + for_s
        self._counts[account_of(place)] += 1

    def drop(self, copy: str) -> None:
        """It has been given inputs, or has no place any more."""
        if found := self.under_way.pop(copy, None):
            self._counts -= Counter([found[0]])

    def tick(self, elapsed_s: float, is_short_of_cpu: bool) -> None:
        self._now_s += elapsed_s
        self._is_short = is_short_of_cpu
        for copy in [copy for copy, (_, until_s) in self.under_way.items() if until_s <= self._now_s]:
            self.drop(copy)
