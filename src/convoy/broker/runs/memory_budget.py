"""Which of the runs that a broker is the master of it has the memory for. The others stay in their logs.

Runs get room by shares, and then by rank. One that only waits for hosts or seats gives up its room to a batch
that has less, so no batch can keep the others out while it does nothing. One that could use no room rests.
Smaller runs may pass one that does not fit, but only so many that it will fit beside them.
"""

from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from heapq import heappop, heappush
from math import inf
from typing import NamedTuple

from convoy.shares import Owner, RecentUse

BUDGET_BYTES = 1536 << 20
_LARGEST_SHARE = 0.75  # a larger run counts as this much, so that it can run, and small ones beside it
_UNDER_WAY_SHARE = 1.5  # a dead broker's runs need not wait for this one's to end
_PATIENCE_S = 5.0  # for so long a run keeps its room while it seeks places
_MOST_VAIN_SEARCHES = 64  # in one review, for runs to oust


class Claim(NamedTuple):
    """What a run needs. Claims sort by rank."""

    is_new: bool  # or else its log names copies, which hold their places while it waits
    negated_priority: int
    submitted_at: float
    batch: str
    place: int  # in its batch
    run: str
    size_bytes: int
    owner: Owner = "", ""


class Rest(NamedTuple):
    """Why a run that waits does not ask for room yet."""

    suppliers: frozenset[str]  # that it waits for
    until_s: float | None = None  # None: until one of them is heard
    notes: Sequence[str] = ()  # of its last status
    is_paused: bool = False  # then only `resume` ends the rest


class MemoryBudget:
    """One broker's budget for runs."""

    def __init__(self) -> None:
        self.waiting: dict[str, Claim] = {}
        self.rests: dict[str, Rest] = {}  # of some of those, which are in no queue
        self._queues: dict[str, list[Claim]] = {}  # a heap for each batch, with some that have left
        self._held: dict[str, tuple[Claim, float]] = {}  # and since when
        self._kept_out_by: dict[str, list[str]] = {}  # by waiting run: those held when it first did not fit
        self._batch_bytes: Counter[str] = Counter()
        self.shares: Mapping[str, float] = {}  # by company
        self.held_bytes = 0
        self.released_bytes = 0  # ever

    def ask(self, claim: Claim, now_s: float) -> bool:
        """Whether the run has room. If not, it waits for `review`."""
        if claim.run not in self._held and claim.run not in self.waiting:
            claim = claim._replace(size_bytes=min(claim.size_bytes, int(_LARGEST_SHARE * BUDGET_BYTES)))
            if self._lacking_bytes(claim) <= 0 and not (self.waiting and claim.is_new):
                self._hold(claim, now_s)
            else:
                self._queue(claim)
        return claim.run in self._held

    @property
    def is_short(self) -> bool:
        """Whether any run asks for room."""
        return len(self.waiting) > len(self.rests)

    @property
    def spare_bytes(self) -> int:
        """For runs under way that another broker would hand over."""
        return int(_UNDER_WAY_SHARE * BUDGET_BYTES) - self.held_bytes

    def claim(self, run: str) -> Claim:
        return self.waiting.get(run) or self._held[run][0]

    def crowded_out(self) -> list[str]:
        """The runs under way that lack nothing but room."""
        return [run for run, claim in self.waiting.items() if not claim.is_new and run not in self.rests]

    def rest(self, run: str, is_new: bool, rest: Rest) -> None:
        claim = self.claim(run)._replace(is_new=is_new)
        self.leave(run)
        self.waiting[run], self.rests[run] = claim, rest

    def wake(self, is_absent: Callable[[str], bool], now_s: float) -> None:
        """Queues the runs whose rest is over. `is_absent` is asked of suppliers."""
        for run, rest in list(self.rests.items()):
            if rest.is_paused:
                continue
            if not all(map(is_absent, rest.suppliers)) if rest.until_s is None else now_s >= rest.until_s:
                del self.rests[run]
                self._queue(self.waiting[run])

    def resume(self, is_paused: Callable[[str], bool]) -> None:
        """`is_paused` is asked of runs."""
        for run, rest in list(self.rests.items()):
            if rest.is_paused and not is_paused(run):
                del self.rests[run]
                self._queue(self.waiting[run])

    def leave(self, run: str) -> None:
        self.waiting.pop(run, None)
        self.rests.pop(run, None)
        self._kept_out_by.pop(run, None)
        if run in self._held:
            claim, _ = self._held.pop(run)
            self.held_bytes -= claim.size_bytes
            self.released_bytes += claim.size_bytes
            self._batch_bytes[claim.batch] -= claim.size_bytes
            if not self._batch_bytes[claim.batch]:
                del self._batch_bytes[claim.batch]

    def review(self, is_idle: Callable[[str], bool], now_s: float) -> tuple[list[str], list[str]]:
        """The runs that must give up their room, and those that now have some."""
        ousted, granted = list[Claim](), list[str]()
        heads = self._in_turn(sorted(filter(None, map(self._head, list(self._queues)))))
        idle = [claim for claim, since_s in self._held.values() if heads and now_s - since_s >= _PATIENCE_S]
        idle = sorted((claim for claim in idle if is_idle(claim.run)), reverse=True)
        vain_searches, passing_bytes = 0, inf
        for head in heads:
            while claim := self._head(head.batch):
                victims = self._victims(claim, idle if vain_searches < _MOST_VAIN_SEARCHES else [])
                if victims is None:
                    if not vain_searches:
                        passing_bytes = self._room_to_pass(claim)
                    vain_searches += 1
                    break
                if claim.is_new and not victims:
                    if claim.size_bytes > passing_bytes:
                        break
                    passing_bytes -= claim.size_bytes
                for victim in victims:
                    self.leave(victim.run)
                    idle.remove(victim)
                ousted += victims
                self.leave(claim.run)
                self._hold(claim, now_s)
                granted.append(claim.run)
        for claim in ousted:
            self._queue(claim)
        return [claim.run for claim in ousted], granted

    def _room_to_pass(self, claim: Claim) -> int:
        """The bytes that would be spare beside it, once the runs have ended that first kept it out."""
        older = self._kept_out_by.setdefault(claim.run, list(self._held))
        older_bytes = sum(self._held[run][0].size_bytes for run in older if run in self._held)
        return older_bytes - self._lacking_bytes(claim)

    def _in_turn(self, claims: list[Claim]) -> list[Claim]:
        use = RecentUse(inf)
        for held, _ in self._held.values() if len(claims) > 1 else ():
            use.add(held.owner, held.size_bytes)

        def turn(claim: Claim) -> tuple[float, ...]:
            share = self.shares.get(claim.owner[0], 1.0)
            return claim.is_new, *use.turn(claim.owner, share, -claim.negated_priority)

        return sorted(claims, key=turn)

    def _victims(self, claim: Claim, idle: list[Claim]) -> list[Claim] | None:
        """Those that would make room for it, or None if there are too few."""
        lacking_bytes, victims = self._lacking_bytes(claim), list[Claim]()
        own_bytes, taken_bytes = self._batch_bytes[claim.batch], Counter[str]()
        for other in idle:
            if lacking_bytes <= 0:
                break
            left_bytes = self._batch_bytes[other.batch] - taken_bytes[other.batch] - other.size_bytes
            owed = not claim.is_new or not own_bytes or left_bytes >= own_bytes + claim.size_bytes
            if owed:
                victims.append(other)
                lacking_bytes -= other.size_bytes
                taken_bytes[other.batch] += other.size_bytes
        return victims if lacking_bytes <= 0 else None

    def _lacking_bytes(self, claim: Claim) -> int:
        budget_bytes = BUDGET_BYTES if claim.is_new else int(_UNDER_WAY_SHARE * BUDGET_BYTES)
        return self.held_bytes + claim.size_bytes - budget_bytes

    def _head(self, batch: str) -> Claim | None:
        queue = self._queues[batch]
        while queue and self.waiting.get(queue[0].run) is not queue[0]:
            heappop(queue)
        if not queue:
            del self._queues[batch]
        return queue[0] if queue else None

    def _queue(self, claim: Claim) -> None:
        self.waiting[claim.run] = claim
        heappush(self._queues.setdefault(claim.batch, []), claim)

    def _hold(self, claim: Claim, now_s: float) -> None:
        self._held[claim.run] = claim, now_s
        self.held_bytes += claim.size_bytes
        self._batch_bytes[claim.batch] += claim.size_bytes
