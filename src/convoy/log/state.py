"""The state that the parts of the protocol share on one broker, and the rules for counting a majority."""

from collections import deque
from collections.abc import Callable, Container
from dataclasses import dataclass, field
from functools import partial
from random import Random
from typing import Protocol

from convoy.log.messages import Fetch, Message, Seek
from convoy.log.model import DIRECTORY, ERA_EPOCHS, Head, Ledger, Members, Position, Reader, era, family
from convoy.log.outbox import Outbox
from convoy.log.peers import Peers
from convoy.log.replica import Replica, require

_MOST_LOSSES = 128  # an override excuses only those that were kept, and each set of brokers may show its own


class Events(Protocol):
    """What the logs tell their broker. These fire only from `Logs.flush`, and may call back freely."""

    def became_master(self, log: str, epoch: int) -> None:
        """The opening record is saved, and all before it can be read."""

    def deposed(self, log: str) -> None:
        """The mastership that `became_master` announced is over."""

    def saved(self, log: str, index: int) -> None:
        """Records up to this index can be read here. It fires again when a damaged record is repaired."""


@dataclass(slots=True)
class LogState:
    """All that one broker knows of its logs and its peers."""

    name: str
    ledger: Ledger
    reader: Reader
    outbox: Outbox
    peers: Peers
    events: Events
    random: Random
    now_s: float = 0.0  # stands still while the process is paused or too busy to listen
    replicas: dict[str, Replica] = field(default_factory=dict)
    active: dict[str, Replica] = field(default_factory=dict)  # those that do not rest
    deleted: dict[str, tuple[str, ...]] = field(default_factory=dict)  # with whom each one involved
    reported: frozenset[str] = frozenset()  # brokers that peers' directories list, as this one's may be old
    removed: frozenset[str] = frozenset()  # by this broker's directory, or by a peer's
    notices: deque[Callable[[], None]] = field(default_factory=deque)

    def replica(self, log: str) -> Replica:
        if log not in self.replicas:
            self.replicas[log] = Replica(log, Head(), self.reader, self.outbox)
        return self.replicas[log]

    def is_deleted(self, log: str) -> bool:
        return log in self.deleted or family(log) in self.deleted

    def present(self, replica: Replica) -> set[str]:
        """The brokers that can serve this log just now."""
        if self.ledger.losses:
            return set()
        return self.peers.alive if replica.log == DIRECTORY else self.peers.roomy

    @property
    def overrides(self) -> int:
        """How often an operator has given up saved records, or a broker that may have held some."""
        return self.ledger.accepted + len(self.ledger.written_off)

    def given_up_before(self, log: str, epoch: int) -> Position:
        """A master of this epoch may rightly lack a saved record only if it lies before this position.

        That is the start of the last era that may have put the log at risk.
        """
        ledger, spared = self.ledger, self.ledger.spared
        eras = set(range(era(epoch) + 1)).difference(ledger.harmless_eras)
        if log == DIRECTORY:
            eras.difference_update(ledger.sparing_eras)
        if spared and (waivers := spared.waivers.get(log)) is not None:
            last_risk = waivers + len(ledger.dispensable) if waivers else 0  # its era, at the latest
            eras.difference_update(range(last_risk + 1, spared.accepted + len(spared.written_off) + 1))
        return ERA_EPOCHS * max(eras), 0

    def note_loss(self, evidence: str) -> None:
        ledger = self.ledger
        if evidence not in ledger.losses and len(ledger.losses) < _MOST_LOSSES:
            ledger.losses += (evidence,)
            self.outbox.store_ledger(ledger)

    def note_missing(self, log: str, position: Position) -> None:
        what = "the directory" if log == DIRECTORY else f"run {log}"
        self.note_loss(f"record {position[1]:,} of {what} was saved, and the brokers have lost it")

    def check_kept(self, replica: Replica, position: Position) -> None:
        """Of a record that was once saved, before the last that this replica has saved."""
        if not replica.has(position) and era(replica.head.promised) <= era(position[0]):
            self.note_missing(replica.log, position)

    def notify(self, notice: Callable[[], None]) -> None:
        self.notices.append(notice)
        self.outbox.wake()

    def tell_involved(self, replica: Replica, message: Message, but: Container[str] = ()) -> None:
        """A question goes only to the living. News goes to all: one that seems dead may still rely on us."""
        question = isinstance(message, Seek | Fetch)
        for peer in self.peers.names if replica.log == DIRECTORY else replica.head.involved:
            if peer != self.name and peer not in but and (peer in self.present(replica) or not question):
                self.outbox.send(peer, message)

    def survivors(self, names: tuple[str, ...]) -> tuple[str, ...]:
        written_off = self.ledger.written_off
        return tuple(name for name in names if name not in written_off) if written_off else names

    def needed(self, names: tuple[str, ...]) -> int:
        """A majority, or all the survivors if an operator has written off too many for that."""
        return max(1, min(len(names) // 2 + 1, len(self.survivors(names))))

    def majority(self, members: Members, present: Container[str]) -> bool:
        return all(sum(map(present.__contains__, names)) >= self.needed(names) for names in members.sets)

    def overridden(self, members: Members) -> bool:
        """Whether an operator has accepted that saved records of a log with these members may be lost."""
        return any(name in self.ledger.written_off for name in members.everyone)

    def all_peers(self, also: tuple[str, ...] = ()) -> set[str]:
        """Every other broker that may hold a copy of any log, as far as this one knows."""
        gone = self.removed.difference(self.peers.alive).union(self.ledger.written_off, [self.name])
        return {*self.peers.names, *self.reported, *also} - gone

    def needs_rescue(self, replica: Replica) -> bool:
        """Whether an override may have cost this log records, and no master is known to have led it since.

        Its members, as this copy names them, may then be out of date, and the best copy may be anywhere.
        """
        head, position = replica.head, replica.position
        if era(max(position, head.known)[0]) >= self.overrides:
            return False
        members = replica.members
        if members is None or position < head.known:
            members = Members(head.involved)
        return replica.orphaned or self.overridden(members)

    def rescuers(self, replica: Replica) -> set[str]:
        """Those that must all have voted before a log goes on with less than a majority behind it."""
        return self.all_peers(replica.head.involved) | {self.name}

    def mark_saved(self, replica: Replica, index: int) -> None:
        head = replica.head
        if index > head.saved:
            # Otherwise `saved` reaches the disk with the next record, since a master can always restore it.
            if head.end or replica.log == DIRECTORY or head.saved < head.members[-1][0]:
                replica.store()
            require(index <= head.length, replica, f"record {index} is called saved, but is not here")
            passes_known = replica.position_at(head.saved) < head.known <= replica.position_at(index)
            head.saved = index
            if passes_known:
                self.check_kept(replica, head.known)
        readable = min(head.saved, replica.written)
        if readable > replica.readable:
            replica.readable = readable
            self.announce_saved(replica)

    def announce_saved(self, replica: Replica) -> None:
        self.notify(partial(self._announce_saved, replica))

    def _announce_saved(self, replica: Replica) -> None:
        if replica.readable:
            self.events.saved(replica.log, replica.readable)
