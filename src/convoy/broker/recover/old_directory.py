"""What the old stores' directories say of batches, where they are of different ages and may disagree.

A batch counts if any of them has it, even among records that it does not know to be saved. A deletion or a
cancellation counts only once it is known to be saved, since it takes something away. It then counts from any
store, with one exception: in a cluster that 0.6.0 overrode, the later history decides for its own batches.
In the same way a supplier's closing counts if any of them has it, unless that one has saved its lifting.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field

from msgspec import msgpack

from convoy.broker.directory.batches import Batch, rows_tombstone
from convoy.broker.directory.entries import (
    Admitted,
    AnyEntry,
    BrokerLeaving,
    BrokersLost,
    Cancelled,
    Decided,
    Deleted,
    Inherited,
    Location,
    TakenIn,
)
from convoy.broker.directory.state import Directory
from convoy.broker.recover.replicas import Replica, Replicas, Store
from convoy.log.model import DIRECTORY, FIRST_USER_KIND
from convoy.wire.messages.access_policy import Shared
from convoy.wire.messages.requests import Act

_OVERRIDE_EPOCHS = 1 << 32  # each override up to 0.6.0 raised the epochs to a further multiple of this
_NOWHERE = Location("", "")
_decode = msgpack.Decoder(AnyEntry).decode


@dataclass
class Known:
    """What is known of one batch. Its runs go by index, and None stands for all of them."""

    record: Batch | None = None
    deletions: dict[int | None, Act | None] = field(default_factory=dict)
    cancellations: dict[int | None, Act] = field(default_factory=dict)
    kept: Act | None = None
    paused: Act | None = None
    doubts: dict[tuple[type, int | None], Act] = field(default_factory=dict)  # see `_replay`
    was_archived: bool = False
    has_expired: bool = False  # its rows
    begun: set[int] = field(default_factory=set)  # of the runs that had to wait: those that got their logs
    rank: float | None = None  # see `Directory.ranks`

    @property
    def is_deleted(self) -> bool:
        runs = range(self.record.runs) if self.record else [None]
        return None in self.deletions or all(index in self.deletions for index in runs)

    def offer(self, record: Batch) -> None:
        """A record without a digest was pieced together from the runs that were left, and yields to any."""
        held = self.record
        if held is None or (bool(record.digest), record.runs) > (bool(held.digest), held.runs):
            self.record = record


@dataclass
class History:
    """One branch of one cluster's directory."""

    stores: list[Store]  # that hold it, or its start
    founding: int  # the epoch of its first record, which is random
    overrides: int
    batches: dict[str, Known] = field(default_factory=dict)
    closings: dict[str, dict[Shared, None]] = field(default_factory=dict)  # by supplier
    marks: set[str] = field(default_factory=set)  # see `keep_marks`. With its tombstones
    addresses: dict[str, str] = field(default_factory=dict)  # of the brokers that were added or moved
    has_gaps: bool = False  # records that are intact in no store


def read(stores: Sequence[Store]) -> list[History]:
    """The longest first."""
    replicas = Replicas(DIRECTORY, stores)
    return [_replay(replicas, branch) for branch in replicas.branches()]


def _replay(replicas: Replicas, branch: Replica) -> History:
    head, directory = branch.head, Directory({"": _NOWHERE})
    alike = [each for each in replicas.all if branch.begins_with(each, each.head.length)]
    saved = max(each.head.saved for each in alike)
    history = History(
        [each.store for each in alike], head.epochs[0][0], head.epochs[-1][0] // _OVERRIDE_EPOCHS
    )

    def known(batch: str) -> Known:
        return history.batches.setdefault(batch, Known())

    def note_closings() -> None:
        for supplier, closings in directory.suppliers.closings.items():
            history.closings.setdefault(supplier, {}).update(dict.fromkeys(closings.shared()))

    for index in range(1, head.length + 1):
        if index > saved:
            note_closings()
        if (record := replicas.record(branch, index)) is None:
            history.has_gaps = True
        elif record.kind >= FIRST_USER_KIND:
            directory.epoch = record.epoch
            _meet_founders(directory, proposed := _decode(record.data))
            match directory.apply(index, proposed):
                case (Batch() as batch) | TakenIn(batch=batch) if batch.id in directory.batches:
                    known(batch.id).offer(batch)
                case Deleted(is_inferred=False) as entry if index <= saved:
                    known(entry.batch).deletions.setdefault(entry.index, entry.act)
                case Admitted() as entry:
                    for name, moves in entry.moves.items():
                        known(name).begun.update(moves.opened)
                case Cancelled() as entry if index <= saved:
                    known(entry.batch).cancellations.setdefault(entry.index, entry.act)
                case (Deleted() | Cancelled()) as entry if entry.act and not head.saved:
                    # Only a lost head knew whether it was saved.
                    known(entry.batch).doubts[type(entry), entry.index] = entry.act
    note_closings()
    history.addresses = {name: each.address for name, each in directory.brokers.items() if each.address}
    ranks, history.marks = directory.ranks(), directory.keep_marks.all | directory.tombstones
    for name, each in history.batches.items():
        each.kept, each.paused = directory.kept.get(name), directory.pauses.get(name)
        each.paused = each.paused or next(iter(each.doubts.values()), None)
        each.was_archived, each.rank = name in directory.seals, ranks.get(name)
        each.has_expired = rows_tombstone(name) in directory.tombstones
    return history


def _meet_founders(directory: Directory, entry: AnyEntry) -> None:
    """No entry lists them, yet an entry has no effect on a broker that the directory does not know."""
    match effect := entry.effect if isinstance(entry, Decided) else entry:
        case Admitted():
            names = {
                name for moves in effect.moves.values() for each in moves.admitted.values() for name in each
            }
        case BrokerLeaving():
            names = {effect.name, *effect.others}
        case BrokersLost():
            names = {*effect.names}
        case _:
            return
    directory.brokers |= dict.fromkeys(names - directory.brokers.keys() - directory.removed, _NOWHERE)


def closings(histories: Sequence[History]) -> list[Inherited]:
    return [Inherited(name, tuple(each)) for history in histories for name, each in history.closings.items()]


def merge(histories: Sequence[History]) -> dict[str, Known]:
    """By batch. A `keep` or a pause in any history stands, as neither loses anything."""
    merged: dict[str, Known] = {}
    for history in histories:
        later = [h for h in histories if h.founding == history.founding and h.overrides > history.overrides]
        for name, own in history.batches.items():
            known = merged.setdefault(name, Known())
            if own.record:
                known.offer(own.record)
            known.rank = known.rank or own.rank
            known.begun |= own.begun
            if not any(name in each.batches for each in later):
                known.deletions = own.deletions | known.deletions
                known.cancellations = own.cancellations | known.cancellations
                known.kept, known.paused = known.kept or own.kept, known.paused or own.paused
                known.doubts |= own.doubts
                known.was_archived |= own.was_archived
                known.has_expired |= own.has_expired
    return merged
