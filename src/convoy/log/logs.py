"""What a broker does with its logs. docs/log.md describes the protocol."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import islice
from typing import NamedTuple

from convoy.errors import Refused, Unavailable
from convoy.log.engine import Engine
from convoy.log.model import (
    DIRECTORY,
    ERA_EPOCHS,
    FIRST_USER_KIND,
    MAX_RECORD_BYTES,
    START,
    Head,
    Members,
    Past,
    Position,
    Record,
    Shelf,
    family,
)
from convoy.log.peers import REST_S
from convoy.log.replica import Replica
from convoy.log.state import Events
from convoy.wire.formats.records import Kind

__all__ = ["Copy", "Events", "Logs"]

_WISH_S = 1.0  # a wish for other members lapses unless it is repeated
_FOLDS = 2000  # at a time


class Copy(NamedTuple):
    """What one broker has of a log."""

    members: tuple[str, ...] = ()  # old and new, during a change
    has_records: bool = False  # its job or its end
    sound: bool = False  # it is a member, no change is under way, and it is not known to lack anything
    deleted: bool = False
    sets: tuple[tuple[str, ...], ...] = ()  # as `Logs.member_sets`
    position: Position = START  # of its last record
    saved: Position = START  # of the last that it knows to be saved
    owed: Position = START  # it gives no sure vote to a copy that has less
    has_job: bool = False  # these two are among its records, saved or not
    has_end: bool = False
    has_forgotten: bool = False  # its disk was empty or old, and it has no vote in this log yet


class Logs(Engine):
    """One broker's share of every log. No call fires an event before it returns."""

    def create(self, log: str, members: Sequence[str]) -> None:
        """Founds a log, whose first member is its preferred master.

        Any broker may repeat this at any time, but always with the same members.
        """
        founders = _checked(members)
        if not self._state.is_deleted(log) and (self._state.name in founders or log == DIRECTORY):
            replica = self._state.replica(log)
            replica.found(Members(founders))
            self._elections.found(replica)

    def append(self, log: str, kind: int, mark: int, data: bytes) -> int:
        """Returns the record's index, or 0 if this broker is no longer the master and nothing was stored."""
        if kind < FIRST_USER_KIND:
            raise ValueError(f"record kinds below {FIRST_USER_KIND} belong to the log itself")
        if len(data) > MAX_RECORD_BYTES:
            raise Refused(f"{log}: a record of {len(data):,} bytes is over the limit of {MAX_RECORD_BYTES:,}")
        if not self.leads(log):
            return 0
        replica = self._state.replicas[log]
        index = self._replication.append(replica, kind, mark, data)
        self._elections.review(replica)
        return index

    def read(self, log: str, kind: int, from_mark: int, limit_bytes: int) -> list[Record]:
        """Saved records of a kind, from a mark on: at least one if any, but none past a damaged one."""
        indexes = self._state.reader.find(log, kind, from_mark, self.saved_index(log))
        return self._read(log, indexes, limit_bytes)

    def read_from(self, log: str, first_index: int, limit_bytes: int) -> list[Record]:
        """As `read`, but by index, and of all kinds other than the log's own."""
        return self._read(log, range(max(first_index, 1), self.saved_index(log) + 1), limit_bytes)

    def last(self, log: str, kind: int) -> Record | None:
        """The last saved record of a kind."""
        found = self._state.reader.find_last(log, kind, self.saved_index(log))
        if found is None:
            return None
        index = found[0]
        if record := self._repairs.read(self._state.replicas[log], index):
            return record
        raise Unavailable(f"record {index} of {log} is damaged on {self._state.name}, and is being repaired")

    def end(self, log: str) -> Record | None:
        """Its saved END record, unless that is being repaired. It searches no index."""
        if not self.ended(log):
            return None
        return self._repairs.read(replica := self._state.replicas[log], replica.head.end)

    def last_mark(self, log: str, kind: int) -> int:
        """The mark of the last saved record of a kind, or -1. It reads no record."""
        found = self._state.reader.find_last(log, kind, self.saved_index(log))
        return found[1] if found else -1

    def last_index(self, log: str, kind: int) -> int:
        """The index of the last saved record of a kind, or 0. It reads no record."""
        found = self._state.reader.find_last(log, kind, self.saved_index(log))
        return found[0] if found else 0

    def saved_index(self, log: str) -> int:
        """How far this broker can read."""
        replica = self._held(log)
        return replica.readable if replica else 0

    def stored_bytes(self, log: str) -> int:
        """About what an unended log takes on the disk."""
        replica = self._held(log)
        return replica.head.stored_bytes if replica else 0

    def ended(self, log: str) -> bool:
        """Whether the END record is saved and can be read here."""
        replica = self._held(log)
        return replica is not None and 0 < replica.head.end <= replica.readable

    def holds(self, log: str) -> bool:
        return self._held(log) is not None

    def awake(self) -> list[str]:
        """The logs held here that are on no shelf."""
        return [log for log, each in self._state.replicas.awake.items() if each.head.successors is None]

    def names(self, is_wanted: Callable[[Shelf], bool] = lambda shelf: True) -> list[str]:
        """The logs held here. Shelved ones may be millions, so only those on wanted shelves are listed."""
        shelves = (each for each in self._state.replicas.shelves() if each.members and is_wanted(each))
        return [*self.awake(), *(log for shelf in shelves for log in shelf.logs())]

    def is_shelved(self, log: str) -> bool:
        """Such a log has ended, or has left this broker. Asking reads nothing from the store."""
        return self._state.replicas.shelf_of(log) is not None

    def unshelved(self, family: str, numbers: range, counts: Callable[[Shelf], bool]) -> Iterator[int]:
        """Those of the numbers whose logs are on no shelf that counts."""
        return self._state.replicas.unshelved(family, numbers, counts)

    def shelved_counts(self) -> Counter[tuple[str, ...]]:
        """How many of the logs held here are on shelves, by their members."""
        counts = Counter[tuple[str, ...]]()
        for shelf in (each for each in self._state.replicas.shelves() if each.members):
            counts[shelf.members] += shelf.bits.bit_count()
        return counts

    def leads(self, log: str) -> bool:
        replica = self._held(log)
        return bool(replica and replica.lead and replica.lead.announced)

    def master(self, log: str) -> str | None:
        """The master as far as this broker knows. Only `confirm` proves anything."""
        replica = self._held(log)
        return replica.master if replica else None

    def members(self, log: str) -> tuple[str, ...]:
        replica = self._held(log)
        return replica.members.now if replica and replica.members else ()

    def member_sets(self, log: str) -> tuple[tuple[str, ...], ...]:
        """Each set of which the log may need a majority, the newest last. Only a change makes several."""
        if (replica := self._held(log)) is None:
            return ()
        sets: list[tuple[str, ...]] = []
        for index, members in reversed(replica.head.members):
            sets += members.sets
            if index <= replica.head.saved:
                break
        return tuple(reversed(dict.fromkeys(sets)))

    def founders(self, log: str) -> tuple[str, ...]:
        """The members that it was created with, if this broker knows."""
        replica = self._held(log)
        return next((each.now for index, each in replica.head.members if not index), ()) if replica else ()

    def changing(self, log: str) -> bool:
        """Whether `members` are not yet saved as the only ones, so that their predecessors may be needed."""
        replica = self._held(log)
        return bool(replica and replica.members and replica.settled_members is None)

    def waiting_for(self, log: str) -> list[str]:
        """The brokers that a log without a working master lacks."""
        state, replica = self._state, self._state.active.get(log)
        if replica is None:
            return []
        present = state.present(replica)
        if state.name not in present:
            return [state.name]
        if replica.lead and replica.members:
            counted = {state.name} | {peer for peer, p in replica.lead.progress.items() if p.counts}
            if not replica.lead.open or state.majority(replica.members, counted & present):
                return []
        elif replica.master is not None or self._elections.is_hopeful(replica):
            return []
        if log == DIRECTORY and not replica.head.length and not replica.behind:  # it is yet to be founded
            return sorted(state.all_peers(replica.head.involved) - present)
        names = replica.members.everyone if replica.members else replica.head.involved
        return sorted(name for name in names if name not in present)

    def alive(self) -> set[str]:
        """The brokers that can serve, with this one unless its disk fails."""
        return set(self._state.peers.alive)

    @property
    def rest_s(self) -> float:
        """How much later it may notice the silence of a broker with which it shares no log as a member."""
        return REST_S * self._state.peers.may_rest

    def is_full(self) -> bool:
        return self._state.peers.full

    def caught_up(self) -> bool:
        """Whether this broker has merged from every peer, and holds again all that it may have lost."""
        state = self._state
        merged = self._merge.covers(set(state.peers.names) & state.all_peers())
        return merged and not self._repairs.damaged and not any(r.behind for r in state.active.values())

    def confirm(self, logs: Iterable[str], done: Callable[[set[str]], None]) -> None:
        """Gives `done` the logs of which no other broker had become the master when this was called."""
        self._confirmations.begin(logs, done)

    def hand_over(self, log: str, to: str) -> bool:
        """Resigns in favour of another member, once that has every record. False if it cannot take over."""
        replica = self._held(log)
        if not (replica and replica.lead and to in self.members(log) and to in self._state.present(replica)):
            return False
        progress = replica.lead.progress.get(to)
        if progress is None or not progress.counts:
            return False
        replica.lead.successor = to
        self._advance(replica)
        return True

    def resign(self, log: str) -> None:
        """In nobody's favour, so this broker may be elected again."""
        if replica := self._held(log):
            self._replication.step_down(replica)
            self._elections.review(replica)

    def change_members(self, log: str, members: Sequence[str]) -> bool:
        """Moves towards these members. Repeat it on every broker that holds the log, until it is True.

        Nothing changes while there are `obstacles`.
        """
        wished, replica = _checked(members), self._held(log)
        if replica is None or replica.settled_members == Members(wished):
            return True
        replica.wished_members, replica.wished_until_s = wished, self._state.now_s + _WISH_S
        if replica.lead:
            self._advance(replica)
        elif not (replica.settled_members and self.obstacles(log, wished)):
            replica.wanted = True
            self._elections.review(replica)
        return False

    def obstacles(self, log: str, members: Sequence[str]) -> list[str]:
        """The brokers for which a change to these members must wait, to begin or to end."""
        state, replica = self._state, self._held(log)
        if replica is None or replica.members is None:
            return []
        if replica.settled_members:
            return sorted(self._replication.obstacles(replica, tuple(members)))
        newcomers = set(replica.members.newcomers).intersection(members)
        return sorted(newcomers - state.present(replica))

    def could_begin(self, members: Sequence[str]) -> bool:
        """Whether most of these brokers are known to have a vote in a new log of theirs. It asks them."""
        return self._state.majority(
            Members(tuple(members)), self.alive() - self._merge.unready(tuple(members))
        )

    def copy_of(self, log: str) -> Copy:
        state, replica = self._state, self._held(log)
        if state.is_deleted(log) or replica is None:
            return Copy(deleted=state.is_deleted(log), has_forgotten=state.ledger.forgetful)
        members = replica.members.everyone if replica.members else ()
        settled = state.name in members and replica.settled_members is not None
        has_job = bool(state.reader.find_last(log, Kind.JOB, replica.head.length))
        has_records = has_job or self.ended(log)
        has_vote = not state.ledger.forgetful or (replica.members and self._merge.recovered(replica.members))
        return Copy(
            members,
            has_records,
            sound=has_records and settled and not replica.behind,
            sets=self.member_sets(log),
            position=replica.position,
            saved=self.saved_position(log),
            owed=max(replica.head.floor, replica.head.known),
            has_job=has_job,
            has_end=bool(replica.head.end),
            has_forgotten=not has_vote,
        )

    def fold_deletions(self, is_gone: Callable[[str], bool]) -> None:
        """Keeps one mark in place of many, for each family that has been deleted as a whole."""
        state = self._state
        gone = (log for log in state.deleted if family(log) and is_gone(family(log)))
        for log in list(islice(gone, _FOLDS)):
            involved = tuple(sorted({*state.deleted.pop(log), *state.deleted.get(family(log), ())}))
            state.deleted[family(log)] = involved
            state.outbox.store(family(log), Head(involved=involved, deleted=True))
            state.outbox.store(log, None)

    def rebuild(self, log: str, number: int, is_cut_short: bool = False) -> None:
        """Makes this broker the only member of a run's log, with all the records that it holds.

        Clients may have seen even those that it does not know to be saved, as a follower hears that last.
        If it `is_cut_short`, it does not keep an end that it has got since that was decided.

        Call it on one broker alone, once the log's lost members are shut out for good. `number` must be
        higher than at any earlier rebuilding of the log. Repeating a call does nothing.
        The broker is told that it is the master only once `change_members` has given the log others.
        """
        state = self._state
        epoch = (state.ledger.past.overrides + number) * ERA_EPOCHS
        if log == DIRECTORY or state.is_deleted(log) or state.replica(log).head.promised >= epoch:
            return
        replica = state.replicas[log]
        self._elections.promise(replica, epoch)
        if is_cut_short and replica.head.end > replica.head.saved:
            replica.cut(replica.head.end)
        replica.head.floor = replica.head.known = START
        self._replication.take_over(replica, epoch, Members((state.name,)))
        self._elections.review(replica)

    @property
    def lives(self) -> dict[str, int]:
        """These change whenever any broker starts with a disk that may be old or empty."""
        return self._state.ledger.lives

    def was_rebuilt(self, log: str) -> bool:
        """Of a log that this broker leads."""
        return self._state.was_rebuilt(self._state.replicas[log])

    def unended(self) -> list[str]:
        """The logs held here that do not rest."""
        return list(self._state.active)

    @property
    def past(self) -> Past:
        return self._state.ledger.past

    @property
    def losses(self) -> tuple[str, ...]:
        """What shows that saved records may be gone, if that has halted this broker or the directory."""
        state = self._state
        if own := state.ledger.losses or state.peers.forgotten or state.peers.unfound:
            return own
        members = self.members(DIRECTORY)
        halted = [evidence for name in members if (evidence := state.peers.suspected_by(name))]
        return halted[0] if 2 * len(halted) > len(members) else ()

    @property
    def is_loss_proven(self) -> bool:
        """Whether the halt is for good. Any other ends when the brokers' real disks are back."""
        return bool(self._state.ledger.losses)

    def vouch(self) -> None:
        """Takes an operator's word that this disk is current, so that no log waits for a dead member's."""
        self._merge.vouch()
        self._review_all()

    @property
    def is_unvouched(self) -> bool:
        """Whether this broker has started without a witness since `note_vouched`."""
        return self._state.ledger.unvouched

    def note_vouched(self) -> None:
        if self._state.ledger.unvouched:
            self._state.ledger.unvouched = False
            self._state.outbox.store_ledger(self._state.ledger)

    def note_loss(self, evidence: str, members: Sequence[str] = ()) -> None:
        """Halts every broker for good, unless the loss is among `members` that are not the directory's."""
        if self._state.shares_directorys_fate(members):
            self._state.note_loss(evidence)

    def saved_position(self, log: str) -> Position:
        """Of the last record that can be read here."""
        return self._state.replicas[log].position_at(self.saved_index(log))

    def lacks(self, log: str, position: Position) -> bool:
        """Whether this broker holds the log, but not that record."""
        replica = self._held(log)
        return replica is not None and not replica.has(position)

    def is_behind(self, log: str) -> bool:
        """Whether a record is known to be saved that cannot be read here yet."""
        replica = self._held(log)
        return replica is not None and replica.position_at(replica.readable) < replica.head.known

    def was_saved(self, log: str, position: Position) -> None:
        """Takes proof, from outside the brokers, that a record was saved."""
        if replica := self._held(log):
            self._losses.was_saved(replica, position)

    def was_replaced(self, log: str, position: Position) -> None:
        """Takes proof that another record was once saved at a position that is saved here."""
        self._state.note_missing(log, position)

    def saved_record(self, log: str, position: Position) -> Record | None:
        """Of any kind. None unless it can be read here."""
        if self.lacks(log, position) or not 0 < position[1] <= self.saved_index(log):
            return None
        return self._repairs.read(self._state.replicas[log], position[1])

    def scrub_counts(self) -> tuple[int, int]:
        """The passes over all records since the start, and the records that are waiting for repair."""
        return self._scrub.passes, len(self._repairs.damaged)

    def _held(self, log: str) -> Replica | None:
        replica = self._state.replicas.get(log)
        return replica if replica and replica.head.successors is None else None

    def _read(self, log: str, indexes: Iterable[int], limit_bytes: int) -> list[Record]:
        records: list[Record] = []
        for index in indexes:
            record = self._repairs.read(self._state.replicas[log], index)
            if record is None or (records and len(record.data) > limit_bytes):
                break
            if record.kind >= FIRST_USER_KIND:
                records.append(record)
                limit_bytes -= len(record.data)
        return records


def _checked(members: Sequence[str]) -> tuple[str, ...]:
    if not members or len(set(members)) < len(members):
        raise Refused(f"a log needs one or more different brokers as members, not {list(members)}")
    return tuple(members)
