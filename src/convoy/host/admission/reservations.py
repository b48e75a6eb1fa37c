"""Which reservations a host grants.

Every host serves its queue strictly by rank, and takes a granted place back for a run that ranks earlier
until the run has started. So the first run in the order always gets all its places in the end.
"""

from bisect import insort
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from convoy.wire.messages.stepping import Reserve, Reserved

Refusal = Callable[[Reserve, Counter[str], Counter[str]], str | None]
"""Why the owner's quotas forbid a group, given the instances in all and the customer's."""


class Usage:
    """What some places take together."""

    def __init__(self) -> None:
        self.cores = 0.0
        self.memory_bytes = 0
        self.groups = 0
        self.places: dict[str, Reserve] = {}  # by copy
        self.instances: Counter[str] = Counter()
        self.by_customer: defaultdict[str, Counter[str]] = defaultdict(Counter)

    def add(self, place: Reserve, times: int = 1) -> None:
        self.groups += times
        if times > 0:
            self.places[place.copy] = place
        else:
            self.places.pop(place.copy, None)
        self.cores = max(self.cores + times * place.cores, 0.0) if self.groups else 0.0
        self.memory_bytes += times * place.memory_bytes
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
        self.leaving = Usage()  # evicted, but their instances have yet to end
        self.idle: dict[str, float] = {}  # the started copies that leave their cores to others, with those
        self._queue: list[Reserve] = []
        self._told: dict[str, Reserved] = {}  # by copy, unless it just waits its turn
        self.queued_cores = 0.0

    def forbids(self, place: Reserve, awaited: Counter[str] | None = None) -> str | None:
        running, own = self.started.instances, self.started.by_customer[place.customer]
        running = running + awaited if awaited else running
        if self.leaving.groups:
            running, own = running + self.leaving.instances, own + self.leaving.by_customer[place.customer]
        return self._refusal(place, running, own)

    def waits_for_leavers(self, place: Reserve) -> bool:
        """Whether the end of some instances here might let it in."""
        return any(self.leaving.instances[unit.model] for unit in place.spec.units)

    def has_memory(self, place: Reserve) -> bool:
        return not self.started.groups or self.started.memory_bytes + place.memory_bytes <= self._memory_bytes

    def note_idle(self, places: list[Reserve]) -> bool:
        """True if they have changed."""
        before, self.idle = self.idle, {place.copy: place.cores for place in places}
        return before != self.idle

    def enqueue(self, place: Reserve) -> None:
        insort(self._queue, place, key=lambda queued: queued.rank)
        self.queued_cores += place.cores

    def dequeue(self, place: Reserve) -> None:
        for index, queued in enumerate(self._queue):
            if queued is place:
                del self._queue[index]
                self._told.pop(place.copy, None)
                self.queued_cores = max(self.queued_cores - place.cores, 0.0) if self._queue else 0.0
                return

    def review(self, has_seats: Callable[[Reserve], bool]) -> Iterator[Reserved]:
        """The places whose state has changed. One that waits for seats keeps others only from those."""
        usage, granted = self.started, []
        queue = filter(has_seats, self._queue)
        is_empty, cores = not usage.groups, self._cores + sum(self.idle.values())
        first = None if usage.groups > len(self.idle) else next(filter(has_seats, self._queue), None)
        at_quota: set[str] = set()  # such a customer waits for its own runs, and holds up nobody else
        seatless: list[Reserve] = []  # they count in `awaited`, so that no later place gets their seats
        awaited: Counter[str] = Counter()
        for place in queue:
            if place.customer in at_quota:
                continue
            forbidden = self.forbids(place, awaited)
            if forbidden and self._refusal(place, Counter(), Counter()):
                continue  # no run's end would let it in
            if forbidden and self._refusal(place, Counter(), usage.by_customer[place.customer]):
                at_quota.add(place.customer)
                continue
            if forbidden:
                seatless.append(place)
                awaited.update(unit.model for unit in place.spec.units)
                continue
            roomy = (place.second or usage.cores + place.cores <= cores) and self.has_memory(place)
            # An idle host takes the first run even if that asks for more CPU than there is.
            if not (roomy or (first and place.run == first.run and (is_empty or self.has_memory(place)))):
                break
            usage.add(place)
            granted.append(place)
        for place in granted:
            usage.add(place, -1)
        before, self._told = self._told, {place.copy: Reserved(place.copy, True) for place in granted}
        self._told |= {place.copy: Reserved(place.copy, False, seatless=True) for place in seatless}
        yield from (Reserved(copy, False) for copy in before if copy not in self._told)
        yield from (state for copy, state in self._told.items() if state != before.get(copy))
