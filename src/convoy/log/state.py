"""The state that the parts of the protocol share on one broker, and the rules for counting a majority."""

from collections import deque
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass, field
from functools import partial
from random import Random
from typing import Protocol

from convoy.log.messages import Fetch, Message, Seek
from convoy.log.model import DIRECTORY, Head, Ledger, Members, Position, Reader, era, family
from convoy.log.outbox import Outbox
from convoy.log.peers import Peers
from convoy.log.replica import Replica, require
from convoy.log.shelves import Replicas

MOST_LOSSES = 8  # that are kept, to show to an operator


def missing(log: str, position: Position) -> str:
    what = "the directory" if log == DIRECTORY else f"run {log}"
    return f"record {position[1]:,} of {what} was saved, and the brokers have lost it"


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
    replicas: Replicas
    now_s: float = 0.0  # stands still while the process is paused or too busy to listen
    active: dict[str, Replica] = field(default_factory=dict)  # those that do not rest
    deleted: dict[str, tuple[str, ...]] = field(default_factory=dict)  # with whom each one involved
    reported: frozenset[str] = frozenset()  # brokers that peers' directories list, as this one's may be old
    removed: frozenset[str] = frozenset()  # by this broker's directory, or by a peer's
    notices: deque[Callable[[], None]] = field(default_factory=deque)

    def replica(self, log: str) -> Replica:
        return self.replicas.get(log) or self.replicas.add(log, Head())

    def is_deleted(self, log: str) -> bool:
        return log in self.deleted or family(log) in self.deleted

    @property
    def is_halted(self) -> bool:
        return bool(self.ledger.losses or self.peers.forgotten)

    def present(self, replica: Replica) -> set[str]:
        """The brokers that can serve this log just now."""
        if self.is_halted:
            return set()
        return self.peers.alive if replica.log == DIRECTORY else self.peers.roomy

    def note_loss(self, evidence: str) -> None:
        ledger = self.ledger
        if evidence not in ledger.losses and len(ledger.losses) < MOST_LOSSES:
            ledger.losses += (evidence,)
            self.outbox.store_ledger(ledger)

    def note_missing(self, log: str, position: Position) -> None:
        """Of a log that has gone on without that saved record."""
        self.note_loss(missing(log, position))

    def was_rebuilt(self, replica: Replica) -> bool:
        return era(replica.head.promised) > self.ledger.past.overrides

    def rests_on_its_keeper(self, replica: Replica) -> bool:
        """Whether a rebuilt log has only one member, or may again if the change under way is undone.

        A record would then count as saved on one disk. So none is taken, unless the directory has one too.
        """
        members, directory = replica.members, self.replicas.get(DIRECTORY)
        if not (members and directory and directory.members and self.was_rebuilt(replica)):
            return False
        return min(map(len, members.sets)) == 1 < len(directory.members.now)

    def shares_directorys_fate(self, members: Iterable[str]) -> bool:
        """Whether a loss among these brokers is a loss among the directory's members."""
        directory = self.replicas.get(DIRECTORY)
        return not (directory and directory.members) or {*members} <= {*directory.members.everyone}

    def check_kept(self, replica: Replica, position: Position) -> None:
        """Of a record that was once saved, before the last that this replica has saved."""
        is_empty = replica.head.length == len(replica.head.epochs)  # so its broker's master will miss its job
        if is_empty and replica.log != DIRECTORY:
            return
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

    def majority(self, members: Members, present: Container[str]) -> bool:
        return all(sum(map(present.__contains__, names)) > len(names) // 2 for names in members.sets)

    def all_peers(self, also: tuple[str, ...] = ()) -> set[str]:
        """Every other broker that may hold a copy of any log, as far as this one knows."""
        gone = self.removed.difference(self.peers.alive) | {self.name}
        return {*self.peers.names, *self.reported, *also} - gone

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
