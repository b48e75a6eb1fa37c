"""A broker's replicas, of which only those that may change are in memory. See journal/years.md.

A log that rests is put on a *shelf*, which has a bit for it. Its head stays in the store, and is read when
somebody asks for the log. Any change takes the log off its shelf, in the commit that holds the change.
So shelves are only an index. A store that cannot vouch for them gives every head, and they are made anew.
"""

import heapq
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import groupby, islice
from weakref import WeakValueDictionary

import xxhash
from msgspec import msgpack

from convoy.log.model import SHELF_LOGS, Head, Reader, Section, Shelf
from convoy.log.outbox import Outbox
from convoy.log.replica import Replica

_AT_ONCE = 2000  # logs that are shelved in one call
_RECENT = 2000  # shelved replicas that stay in memory, as a reader asks for a log many times in a row
_decode_head = msgpack.Decoder(Head).decode


def _place(log: str) -> tuple[Section, int] | None:
    """The section of a log NAME-N, and its bit there. Other logs are never shelved."""
    name, _, digits = log.rpartition("-")
    if not (name and digits.isdecimal() and str(number := int(digits)) == digits):
        return None
    return (name, number - number % SHELF_LOGS), 1 << number % SHELF_LOGS


def _alone(replica: Replica, section: Section, bit: int) -> Shelf:
    """A shelf with only this log. The digest covers all that a merge could learn of it."""
    head, summary = replica.head, replica.summary()
    involved = tuple(sorted(head.involved))
    members = tuple(sorted(summary.members.now)) if summary.members else ()
    facts = replica.log, summary.promised, summary.floor, summary.known, summary.position, involved, members
    digest = xxhash.xxh3_64_intdigest(msgpack.encode(facts))
    return Shelf(*section, involved, members, bit.to_bytes(SHELF_LOGS // 8, "little"), digest)


def _in_order(shelves: Iterable[Shelf]) -> Iterator[str]:
    for _, of_family in groupby(sorted(shelves, key=lambda shelf: shelf.family), lambda shelf: shelf.family):
        yield from sorted(log for shelf in of_family for log in shelf.logs())


class Replicas:
    """Finds the replica of any log that this broker has not deleted."""

    def __init__(self, shelves: dict[Section, tuple[Shelf, ...]], reader: Reader, outbox: Outbox) -> None:
        self.awake: dict[str, Replica] = {}  # those that are on no shelf
        self._sections = shelves
        self._reader = reader
        self._outbox = outbox
        self._resting: dict[str, None] = {}  # awake logs that may be ready for a shelf
        # A log never has two replicas at once, as one is dropped only when nothing refers to it.
        self._loaded: WeakValueDictionary[str, Replica] = WeakValueDictionary()
        self._recent: deque[Replica] = deque(maxlen=_RECENT)

    def get(self, log: str) -> Replica | None:
        if replica := self.awake.get(log):
            return replica
        if self.shelf_of(log) is None:
            return None
        if (replica := self._loaded.get(log)) is None:
            replica = self._replica(log, _decode_head(self._reader.head(log)))
            self._lend(replica)
        return replica

    def __getitem__(self, log: str) -> Replica:
        if (replica := self.get(log)) is None:
            raise KeyError(log)
        return replica

    def add(self, log: str, head: Head) -> Replica:
        replica = self.awake[log] = self._replica(log, head)
        return replica

    def _replica(self, log: str, head: Head) -> Replica:
        return Replica(log, head, self._reader, self._outbox, readable=head.saved)

    def shelves(self) -> list[Shelf]:
        return [shelf for section in self._sections.values() for shelf in section]

    def shelf_of(self, log: str) -> Shelf | None:
        if place := _place(log):
            for shelf in self._sections.get(place[0], ()):
                if shelf.bits & place[1]:
                    return shelf
        return None

    def unshelved(self, family: str, numbers: range, counts: Callable[[Shelf], bool]) -> Iterator[int]:
        """Those of the numbers whose logs are on no shelf that counts. A full section takes no time."""
        for first in range(numbers.start - numbers.start % SHELF_LOGS, numbers.stop, SHELF_LOGS):
            bits = sum(shelf.bits for shelf in self._sections.get((family, first), ()) if counts(shelf))
            some = range(max(first, numbers.start), min(first + SHELF_LOGS, numbers.stop))
            if ~bits >> (some.start - first) & (1 << len(some)) - 1:
                yield from (number for number in some if not bits >> (number - first) & 1)

    def names(self, is_wanted: Callable[[Shelf], bool] = lambda shelf: True) -> Iterator[str]:
        """In order, the logs that are now awake or on such shelves."""
        return heapq.merge(sorted(self.awake), _in_order(list(filter(is_wanted, self.shelves()))))

    def note_resting(self, replica: Replica) -> None:
        if replica.log in self.awake:
            self._resting[replica.log] = None

    def shelve(self, is_active: Callable[[str], bool]) -> None:
        """Shelves some of the logs that have come to rest, once their heads are on disk."""
        for log in list(islice(self._resting, _AT_ONCE)):
            if self._outbox.has_head(log):
                continue
            del self._resting[log]
            replica = self.awake.get(log)
            if replica and replica.resting and not is_active(log) and _place(log):
                self._toggle(self._lend(self.awake.pop(log)))
                self._outbox.shelve(log)

    def _lend(self, replica: Replica) -> Shelf:
        """Of a shelved log. Gives its part of its shelf, which it takes away before its head is stored."""
        place = _place(replica.log)
        assert place
        part = _alone(replica, *place)
        replica.unshelve = partial(self._unshelve, part)
        self._loaded[replica.log] = replica
        self._recent.append(replica)
        return part

    def _unshelve(self, part: Shelf, replica: Replica) -> None:
        self._toggle(part)
        self.awake[replica.log] = self._loaded.pop(replica.log)
        self._resting[replica.log] = None

    def _toggle(self, part: Shelf) -> None:
        """Puts a log on its shelf, or takes it off."""
        section, others = (part.family, part.first), []
        for shelf in self._sections.pop(section, ()):
            if (shelf.involved, shelf.members) == (part.involved, part.members):
                part = shelf.toggled(part)
            else:
                others.append(shelf)
        if shelves := (*others, part) if part.bits else tuple(others):
            self._sections[section] = shelves
        self._outbox.store_shelves(section, shelves)
