"""Which reservations a host grants.

Every host serves its queue by rank, and takes a granted place back for a run that ranks earlier
until the run has started. Shares change that order only among those who have copies here, and otherwise only
add grants. So the first run in the order always gets all its places in the end.
"""

from bisect import insort
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping
from math import inf
from typing import NamedTuple

from convoy.host.admission.excess_memory import ExcessCount, ExcessMemory
from convoy.host.admission.shares import Account, account_of, fractions, share_of
from convoy.host.admission.starts import Starts
from convoy.shares import RecentUse
from convoy.wire.messages.stepping import Reserve, Reserved

Refusal = Callable[[Reserve, Counter[str], Counter[str]], str | None]
"""Why the owner's quotas forbid a group, given the instances in all and the customer's."""

_BACKLOG_TURNS = 3  # fewer times what keeps a host busy end soonest if they all start at once
_NEARLY = 0.9  # of its share of the CPU counts as all of it, as the measure wavers
_MEASURED_TIMES = 1.5  # a host's meter misses the agent's frames, the workers' chores and snapshots
_LEAST_PART = 1 / 8  # of its size, that a place counts as: a step in each round trip of 80 ms


class _Taken(NamedTuple):
    """By one account."""

    groups: int
    cores: float
    memory_bytes: int


_NOTHING = _Taken(0, 0.0, 0)


def _priority(place: Reserve) -> int:
    return -place.rank[0]


class Usage:
    """What some places take together."""

    def __init__(self) -> None:
        self.cores = 0.0
        self.memory_bytes = 0
        self.groups = 0
        self.places: dict[str, Reserve] = {}  # by copy
        self.instances: Counter[str] = Counter()
        self.by_customer: defaultdict[str, Counter[str]] = defaultdict(Counter)
        self.by_account: dict[Account, _Taken] = {}
        self.priorities: defaultdict[str, Counter[int]] = defaultdict(Counter)  # by customer

    def add(self, place: Reserve, times: int = 1) -> None:
        self.groups += times
        if times > 0:
            self.places[place.copy] = place
        else:
            self.places.pop(place.copy, None)
        self.cores = max(self.cores + times * place.cores, 0.0) if self.groups else 0.0
        self.memory_bytes += times * place.memory_bytes
        self.priorities[place.customer][_priority(place)] += times
        groups, cores, memory_bytes = self.by_account.pop(account := account_of(place), _NOTHING)
        if groups + times:
            taken = _Taken(
                groups + times, cores + times * place.cores, memory_bytes + times * place.memory_bytes
            )
            self.by_account[account] = taken
        for unit in place.spec.units:
            self.instances[unit.model] += times
            self.by_customer[place.customer][unit.model] += times


class Places:
    """A host's queue of reservations, and the room that it has for them."""

    def __init__(self, cores: float, memory_bytes: int, refusal: Refusal) -> None:
        self._cores = cores
        self._memory_bytes = memory_bytes
        self._refusal = refusal
        self.started = Usage()
        self.excess = ExcessMemory()
        self.leaving = Usage()  # evicted, but their instances have yet to end
        self.idle: dict[str, Reserve] = {}  # the started copies that leave their cores to others
        self._unused_cores = 0.0  # of the other started copies' places
        self.starts = Starts(cores)
        self.cpu_use = RecentUse(inf)  # whoever measures it puts its own here
        self.has_quotas = True  # or else only a change of policy forbids a place, and that dequeues it
        self._queue: list[Reserve] = []
        self._waiting: dict[str, Reserve] = {}  # the same, by copy
        self._queued: Counter[Account] = Counter()
        self._queued_priorities: defaultdict[str, Counter[int]] = defaultdict(Counter)  # by customer
        self._latest: dict[str, Reserve] = {}  # by customer, for its share
        self._told: dict[str, Reserved] = {}  # by copy, unless it just waits its turn
        self.queued_cores = 0.0
        self._of_many = self._short = 0  # of the queue, those of large batches and of short runs

    def forbids(self, place: Reserve, awaited: Counter[str] | None = None) -> str | None:
        running, own = self.started.instances, self.started.by_customer[place.customer]
        running = running + awaited if awaited else running
        if self.leaving.groups:
            running, own = running + self.leaving.instances, own + self.leaving.by_customer[place.customer]
        return self._refusal(place, running, own)

    def waits_for_leavers(self, place: Reserve) -> bool:
        """Whether the end of some instances here might let it in."""
        return any(self.leaving.instances[unit.model] for unit in place.spec.units)

    def has_memory(self, place: Reserve, freed_bytes: int = 0) -> bool:
        taken_bytes = self.started.memory_bytes - freed_bytes
        return not self.started.groups or taken_bytes + place.memory_bytes <= self._memory_bytes

    @property
    def seatless(self) -> set[str]:
        """The models of the places that wait for this host's own seats."""
        places = (self._waiting[copy] for copy, state in self._told.items() if state.seatless)
        return {unit.model for place in places for unit in place.spec.units}

    def note_idle(self, places: list[Reserve]) -> bool:
        """True if they have changed."""
        before, self.idle = self.idle, {place.copy: place for place in places}
        return before.keys() != self.idle.keys()

    def note_steady(self, places: list[Reserve], used_cores: float) -> None:
        """These copies' pace shows in the cores that the host uses. What they leave of their places is free.

        A place is sized before its run's pace is known, and a run in lockstep with far hosts is much slower.
        """
        cores = sum(place.cores for place in places)
        self._unused_cores = max(cores - max(_MEASURED_TIMES * used_cores, _LEAST_PART * cores), 0.0)

    def tick(self, elapsed_s: float, is_short_of_cpu: bool) -> bool:
        """True if a `review` is due."""
        self.starts.tick(elapsed_s, is_short_of_cpu, self._at_work().total())
        return bool(self._queue)

    def _at_work(self) -> Counter[Account]:
        """Early second copies come unpaced. If they counted, each run's end would let two others in."""
        places = self.started.places.values()
        return Counter(account_of(each) for each in places if not (each.is_early or each.copy in self.idle))

    def enqueue(self, place: Reserve) -> None:
        insort(self._queue, place, key=lambda queued: queued.rank)
        self._waiting[place.copy] = self._latest[place.customer] = place
        self.queued_cores += place.cores
        self._of_many += place.one_of_many
        self._short += place.is_short
        self._queued[account_of(place)] += 1
        self._queued_priorities[place.customer][_priority(place)] += 1

    def dequeue(self, place: Reserve) -> None:
        if self._waiting.pop(place.copy, None):
            self._queue.remove(place)
            self._of_many -= place.one_of_many
            self._short -= place.is_short
            self._told.pop(place.copy, None)
            self._queued -= Counter([account_of(place)])
            self._queued_priorities[place.customer][_priority(place)] -= 1
            self.starts.drop(place.copy)
            self.queued_cores = max(self.queued_cores - place.cores, 0.0) if self._queue else 0.0

    def review(
        self, has_seats: Callable[[Reserve], bool], weights: Mapping[str, float] | None = None
    ) -> Iterator[Reserved]:
        """The places whose state has changed. `weights` are the owner's shares for its customers."""
        shares = {customer: share_of(place, weights or {}) for customer, place in self._latest.items()}
        before, self._told = self._told, self._grants(has_seats, shares)
        for copy in before:
            if copy not in self._told or not self._told[copy].granted:
                self.starts.drop(copy)
        yield from (Reserved(copy, False) for copy in before if copy not in self._told)
        yield from (state for copy, state in self._told.items() if state != before.get(copy))

    def _in_turn(self, parts: Mapping[Account, float]) -> list[Reserve]:
        """By rank, but those who have their share already come last, as memory cannot be overcommitted."""
        if len(parts) < 2:
            return self._queue
        over = {
            account  # half a place more would be too much, so that its share is rounded to the nearest
            for account, (groups, cores, memory_bytes) in self.started.by_account.items()
            if max(cores / self._cores, memory_bytes / self._memory_bytes) * (1 + 0.5 / groups)
            > parts[account]
        }
        first: dict[str, int] = {}  # by customer: its highest priority, negated

        def is_late(place: Reserve) -> bool:
            if place.second:
                return False
            return (
                first.setdefault(place.customer, place.rank[0]) < place.rank[0] or account_of(place) in over
            )

        return sorted(self._queue, key=is_late)

    def _has_backlog(self, cores: float) -> bool:
        """Whether some runs must wait anyway, or so many short ones have come that waiting loses nothing."""
        overflows = bool(self._queue) and self.started.cores + self.queued_cores > cores
        return overflows or self._of_many > 0 or self._short > _BACKLOG_TURNS * self.starts.enough_copies

    def _goes_first(self, place: Reserve, part: float) -> bool:
        """Whether it has a better claim than some other run here, by its share or by its priority."""
        levels = self.started.priorities[place.customer] + self._queued_priorities[place.customer]
        return _priority(place) > min(levels) or self.cpu_use.is_below(account_of(place), _NEARLY * part)

    def _grants(
        self, has_seats: Callable[[Reserve], bool], weights: Mapping[str, float]
    ) -> dict[str, Reserved]:
        """One that waits for seats keeps others only from those."""
        usage, counted, told = self.started, [], dict[str, Reserved]()
        parts = fractions(self._queued.keys() | usage.by_account.keys(), weights)
        is_empty, idle_cores = not usage.groups, sum(each.cores for each in self.idle.values())
        cores = self._cores + min(idle_cores + self._unused_cores, usage.cores)
        copies = Counter({account: own.groups for account, own in usage.by_account.items()})
        idle = Counter(map(account_of, self.idle.values()))
        answered = [self._waiting[copy] for copy in self._told]
        held, let_in = Counter(map(account_of, answered)), {p.run for p in answered if self._is_granted(p)}
        self.starts.has_backlog = self._has_backlog(cores)
        at_work = self._at_work()
        first_runs: dict[Account | None, str] = {}  # by account, and of all
        waiting: dict[Account, int] = {}  # those whose later places must wait, with that one's priority
        paced: set[Account] = set()
        is_one = len(self._queued - held) < 2  # of the accounts, that has places yet to be answered
        at_quota: set[str] = set()  # such a customer waits for its own runs, and holds up nobody else
        awaited: Counter[str] = Counter()  # the seats that earlier places lack, which no later one may get
        excess = ExcessCount(self.excess, usage.places.values()) if self._queue and self.excess else None
        is_full = False
        for place in self._in_turn(parts):
            account = account_of(place)
            if account in paced and not held[account]:
                waiting.setdefault(account, place.rank[0])
            held[account] -= place.copy in self._told
            if len(waiting) == len(self._queued):
                break
            if account in waiting or place.customer in at_quota:
                continue
            if any(
                place.customer == customer and rank < place.rank[0] for (customer, _), rank in waiting.items()
            ):
                continue  # priority counts within a company
            if not has_seats(place):
                continue
            is_first = place.run == first_runs.setdefault(None, place.run)
            is_own_first = place.run == first_runs.setdefault(account, place.run)
            forbidden = (self.has_quotas or not self._is_granted(place)) and self.forbids(place, awaited)
            if forbidden and self._refusal(place, Counter(), Counter()):
                continue  # no run's end would let it in
            if forbidden and self._refusal(place, Counter(), usage.by_customer[place.customer]):
                at_quota.add(place.customer)
                continue
            if forbidden:
                told[place.copy] = Reserved(place.copy, False, seatless=True)
                awaited.update(unit.model for unit in place.spec.units)
                continue
            if not (self.has_memory(place) or (is_empty and is_first)):
                break
            # Only new runs wait for memory beyond the estimates, as one under way may be what holds it.
            if excess and not (place.second or place.run in excess.started_runs or (is_empty and is_first)):
                is_full = is_full or not self.has_memory(place, -excess.bytes_with(place))
                if is_full:
                    continue
            # Cores are overcommitted for an account's share, and for its first run whatever that asks for.
            has_share = (
                usage.by_account.get(account, _NOTHING).cores + place.cores <= parts[account] * self._cores
            )
            is_due = place.second or has_share or (is_own_first and copies[account] <= idle[account])
            if not (is_due or usage.cores + place.cores <= cores):
                waiting[account] = place.rank[0]
                continue
            usage.add(place)
            counted.append(place)
            if excess:
                excess.add(place)
            if not (place.second or place.run in let_in):
                part, own = parts[account], at_work[account]
                has_enough = self.starts.has_enough(account, part, own, at_work.total() - own)
                if (
                    account in paced
                    or not self.starts.allow(account, part, is_one)
                    or (has_enough and not self._goes_first(place, part))
                ):
                    paced.add(account)  # it keeps its room, and its turn
                    continue
                let_in.add(place.run)
            if not (place.second or self._is_granted(place)):
                self.starts.note_granted(place)
            told[place.copy] = Reserved(place.copy, True)
        for place in counted:
            usage.add(place, -1)
        return told

    def _is_granted(self, place: Reserve) -> bool:
        return place.copy in self._told and self._told[place.copy].granted
