"""One broker's copy of one log, and what it currently does for that log."""

from bisect import bisect_right
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from operator import itemgetter

from msgspec import msgpack

from convoy.log.messages import Retire, Summary, Trust
from convoy.log.model import (
    DIRECTORY,
    START,
    Cut,
    Head,
    Members,
    OwnKind,
    Position,
    Put,
    Reader,
    Record,
)
from convoy.log.outbox import Outbox
from convoy.wire.formats.records import RECORD_COST_BYTES, Kind


@dataclass(slots=True)
class Progress:
    """What a master knows of another replica. At most one Append with records is on its way to it."""

    next: int
    match: int = 0
    saved: int = 0
    counts: bool = False  # its present life has answered under the present members
    awaited: int = 0  # an Ack with at least this serial is due
    flight_bytes: int = 0


@dataclass(slots=True)
class Lead:
    """The state of a master."""

    epoch: int
    opening: int  # the index of the epoch's first record
    progress: dict[str, Progress] = field(default_factory=dict)
    open: bool = False  # the opening record is saved
    announced: bool = False  # and the broker has been told
    successor: str | None = None
    retired_for: Members | None = None  # the members whose predecessors have been told to retire


@dataclass(slots=True)
class Ballot:
    """The state of a candidate: who has voted for it, and how."""

    epoch: int
    trial: bool
    members: Members
    votes: dict[str, Trust]


@dataclass(slots=True, eq=False, weakref_slot=True)
class Replica:
    """The stored records of a log. Changes take effect here at once, and reach the disk by the outbox."""

    log: str
    head: Head
    reader: Reader
    outbox: Outbox
    readable: int = 0  # records up to here are both saved and on this disk
    unwritten: dict[int, Record] = field(default_factory=dict)
    master: str | None = None
    lead: Lead | None = None
    ballot: Ballot | None = None
    tries: int = 0
    yields_until_s: float = 0.0  # until then, it leaves the election to a chosen successor
    wanted: bool = False  # it rests, but somebody needs a master
    sought: bool = False  # it has saved records that the members lack, so it may stand for them
    wished_members: tuple[str, ...] | None = None
    wished_until_s: float = 0.0
    unshelve: "Callable[[Replica], None] | None" = None  # set while its log is on a shelf

    @property
    def position(self) -> Position:
        return self.position_at(self.head.length)

    @property
    def known(self) -> Position:
        return max(self.head.known, self.position_at(self.head.saved))

    @property
    def written(self) -> int:
        return min(self.unwritten) - 1 if self.unwritten else self.head.length

    @property
    def members(self) -> Members | None:
        """The newest members, saved or not."""
        return self.head.members[-1][1] if self.head.members else None

    @property
    def settled_members(self) -> Members | None:
        """The members, if no change is under way."""
        if not self.head.members:
            return None
        index, members = self.head.members[-1]
        return members if index <= self.head.saved and not members.before else None

    @property
    def behind(self) -> bool:
        """Whether it lacks records that this broker may once have held."""
        return self.head.successors is None and self.position < max(self.head.floor, self.head.known)

    @property
    def resting(self) -> bool:
        head = self.head
        return head.successors is not None or (0 < head.rest == head.length == head.saved and not self.behind)

    def trust(self, candidate: Position) -> Trust:
        if candidate < self.position:
            return Trust.REFUSED
        if candidate < self.head.known:
            return Trust.LOSSY
        return Trust.UNSURE if candidate < self.head.floor else Trust.SURE

    def summary(self) -> Summary:
        head, floor = self.head, max(self.position, self.head.floor)
        return Summary(
            self.log, head.promised, floor, self.known, head.involved, self.members, head.length,
            position=self.position,
        )  # fmt: skip

    def retirement(self) -> Retire | None:
        """What to tell a broker that is not a member. Nobody retires from the directory."""
        if self.head.successors:
            return Retire(self.log, self.head.known, self.head.successors)
        if self.log != DIRECTORY and (members := self.settled_members):
            # Not `known`: that may come from a merge, and lie beyond a change that we have not seen.
            return Retire(self.log, self.position_at(self.head.saved), members)
        return None

    def position_at(self, index: int) -> Position:
        return (self.epoch_start(index)[0], index) if index else START

    def epoch_start(self, index: int) -> Position:
        """The first record of the epoch that wrote this index."""
        return self.head.epochs[bisect_right(self.head.epochs, index, key=itemgetter(1)) - 1]

    def has(self, position: Position) -> bool:
        return position[1] <= self.head.length and self.position_at(position[1]) == position

    def record(self, index: int) -> Record | None:
        """A record up to the log's length, or None if it is damaged."""
        record = self.unwritten.get(index) or self.reader.record(self.log, index)
        return record if record and self.has((record.epoch, index)) else None

    def store(self, change: Put | Cut | None = None) -> None:
        if unshelve := self.unshelve:
            self.unshelve = None
            unshelve(self)
        self.outbox.store(self.log, self.head, change)

    def involve(self, names: Iterable[str]) -> None:
        if new := tuple(name for name in names if name not in self.head.involved):
            self.head.involved += new
            self.store()

    def found(self, members: Members) -> None:
        if not self.head.members and self.head.successors is None:
            self.head.members = ((0, members),)
            self.involve(members.now)
            self.store()

    def append(self, record: Record) -> None:
        head = self.head
        in_order = record.index == head.length + 1 and self.position[0] <= record.epoch <= head.promised
        require(in_order, self, f"record {record.index} of epoch {record.epoch} is out of order")
        if record.epoch != self.position[0]:
            head.epochs += ((record.epoch, record.index),)
        head.length, head.successors = record.index, None
        if record.kind == OwnKind.MEMBERS:
            members = msgpack.decode(record.data, type=Members)
            if members != self.members:
                head.members += ((record.index, members),)
                self.involve(members.everyone)
        elif record.kind == OwnKind.REST:
            head.rest = record.index
        elif record.kind == Kind.END:
            head.end = record.index
        is_counted = not head.end and self.log != DIRECTORY
        head.stored_bytes = (head.stored_bytes + RECORD_COST_BYTES + len(record.data)) * is_counted
        self.put(record)

    def put(self, record: Record) -> None:
        self.unwritten[record.index] = record
        self.store(Put(self.log, record))

    def wrote(self, record: Record) -> None:
        if self.unwritten.get(record.index) is record:
            del self.unwritten[record.index]

    def cut(self, first_index: int) -> None:
        """Drops the unsaved records from this index on."""
        require(first_index > self.head.saved, self, f"saved record {first_index} would be cut off")
        self.give_up(first_index)

    def give_up(self, first_index: int) -> None:
        """Drops saved records too: of a log that is deleted, has moved away, or was rebuilt without them."""
        head = self.head
        head.length = first_index - 1
        head.stored_bytes *= bool(head.length)
        head.saved, self.readable = min(head.saved, head.length), min(self.readable, head.length)
        head.epochs = tuple(start for start in head.epochs if start[1] < first_index)
        head.members = tuple(entry for entry in head.members if entry[0] < first_index)
        head.end, head.rest = (index if index < first_index else 0 for index in (head.end, head.rest))
        self.unwritten = {index: record for index, record in self.unwritten.items() if index < first_index}
        self.store(Cut(self.log, first_index))


def require(holds: bool, replica: Replica, breach: str) -> None:
    """Checks an invariant, before the change that would break it. Unlike `assert`, it is never left out."""
    if not holds:
        raise AssertionError(f"{replica.log}: {breach}; its head is {replica.head}")
