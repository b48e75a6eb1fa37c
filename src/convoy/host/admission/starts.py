"""How quickly a host lets new runs in. See journal/starts-and-shares.md.

A place is sized for a run that steps, but its start takes a core for some tens of milliseconds, and a short
run is little else. So a host has only a few starts under way, and the rest wait as rows in its queue.
A start counts until its models are loaded. A grant counts too, but it uses no CPU on its round trip. So as
many are free as the host has loaded in its last tick: a far host would otherwise idle between them.
Where some runs must wait anyway, it also keeps only as many copies as make its cores busy.
"""

from collections import Counter
from math import inf

from convoy.host.admission.shares import Account, account_of
from convoy.wire.messages.stepping import Reserve

_STARTS_A_CORE = 8
_GRANT_S = 1.0  # a grant counts as a start for so long; then its run evidently waits for another host
_START_S = 5.0  # a start counts for so long; then it evidently waits for a licence
_TURNOVER_S = 2.0  # after a copy's end, others are taken to end soon
_FEWER = 0.95  # of its copies are enough while CPU is short
_MORE, _WARY_MORE, _WARY_S = 1.1, 1.02, 10.0  # at any other tick; the second for so long after it was short


class Starts:
    """The starts that are under way on one host."""

    def __init__(self, cores: float) -> None:
        self._most = _STARTS_A_CORE * max(cores, 1.0)
        self._now_s = 0.0
        self._ended_s = self._short_s = -inf
        self.enough_copies = self._most
        self.has_backlog = False  # more runs are coming than it could start at once
        self._counts: Counter[Account] = Counter()
        self._grants: Counter[Account] = Counter()  # of those, the ones that have no copy yet
        self._loaded = self._free_grants = 0  # first copies that were loaded in this tick, and in the last
        self._ends = 0  # of first copies, in this tick
        self._under_way: dict[str, tuple[Account, float, bool]] = {}  # by copy; until when, and if a grant

    @property
    def _was_short(self) -> bool:
        return self._now_s < self._short_s + _WARY_S

    def allow(self, account: Account, fraction: float, waits_alone: bool) -> bool:
        """Whether an account with this part of the host may have one more start under way."""
        own = self._counts[account] - min(self._grants[account], self._free_grants * fraction)
        of_all = len(self._under_way) - min(self._grants.total(), self._free_grants)
        return own < self._most * fraction or (waits_alone and of_all < self._most)

    def has_enough(self, account: Account, fraction: float, copies: int, others: int) -> bool:
        """Whether an account with `copies` beside `others` has its part of those that keep the host busy.

        More than enough would only slow them all. Long runs are still all let in if they fit: one that waited
        for another's end would finish far later.
        """
        is_paced = self.has_backlog or (self._was_short and self._now_s < self._ended_s + _TURNOVER_S)
        enough = max(self.enough_copies * fraction, self.enough_copies - others)
        return is_paced and copies + self._grants[account] >= enough

    def note_granted(self, place: Reserve) -> None:
        self._add(place, is_grant=True)

    def note_started(self, place: Reserve) -> None:
        self._add(place, is_grant=False)

    def note_loaded(self, place: Reserve) -> None:
        self._loaded += not place.second
        self.drop(place.copy)

    def note_ended(self, place: Reserve) -> None:
        self._ended_s = self._now_s
        self._ends += not place.second
        self.drop(place.copy)

    def _add(self, place: Reserve, is_grant: bool) -> None:
        self.drop(place.copy)
        account, for_s = account_of(place), _GRANT_S if is_grant else _START_S
        self._under_way[place.copy] = account, self._now_s + for_s, is_grant
        self._counts[account] += 1
        self._grants[account] += is_grant

    def drop(self, copy: str) -> None:
        """It counts no longer."""
        if found := self._under_way.pop(copy, None):
            self._counts -= Counter([found[0]])
            self._grants -= Counter({found[0]: found[2]})

    def tick(self, elapsed_s: float, is_short_of_cpu: bool, copies: int) -> None:
        self._now_s += elapsed_s
        self._free_grants, self._loaded = 0 if is_short_of_cpu else self._loaded, 0
        ends, self._ends, let_in = self._ends, 0, copies + self._grants.total()
        if is_short_of_cpu:
            self._short_s = self._now_s
            self.enough_copies = max(int(_FEWER * let_in), self._most)
        else:
            more, ends = (_WARY_MORE, 0) if self._was_short else (_MORE, ends)
            # Too many cost little where they soon end, so each end makes room for one more.
            wanted = more * max(self.enough_copies, copies) + 0.5
            self.enough_copies = min(wanted, let_in + self._most) + ends
        for copy in [copy for copy, (_, until_s, _) in self._under_way.items() if until_s <= self._now_s]:
            self.drop(copy)
