"""Reads a cluster's archives whole, with no directory, so that a new cluster can be founded from them.

Every call blocks. An archive that does not answer in full raises OSError: it never counts as empty.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from msgspec import Raw, msgpack

from convoy.broker.archive import files
from convoy.broker.archive.files import Index, Key, Part
from convoy.broker.archive.shelf import Shelf, clusters_in
from convoy.broker.directory import batches, keep_marks
from convoy.broker.directory.batches import Batch, Details, Slot, rows_tombstone
from convoy.broker.directory.entries import Archived
from convoy.wire.messages.status import RunStatus


@dataclass
class Found:
    """One batch that is not deleted, by the fullest of its indexes."""

    batch: Batch  # as the directory recorded it: its customer, submitter, key and runs' names
    seal: Archived  # to record once `copy` has put its files in the new cluster's archives
    index: Index
    statuses: dict[int, RunStatus]  # by the number in the id, of the readable runs that nobody deleted
    lost: set[str]  # the files that no archive lists
    has_expired: (
        bool  # the archives show that. An index without rows does not, as a `keep` may have come first
    )

    @property
    def rank(self) -> float:
        return self.index.rank or self.batch.submitted_at


@dataclass
class Contents:
    """All that the archives know."""

    batches: dict[str, Found] = field(default_factory=dict)  # oldest first
    tombstones: set[str] = field(default_factory=set)  # also of batches that never reached the archive
    kept: set[str] = field(default_factory=set)  # batches whose newest mark begins a `keep`
    unreadable: list[str] = field(default_factory=list)  # batches with a folder, but no intact index
    unclaimed: set[str] = field(default_factory=set)  # of `batches`: the archives do not say whose they are

    def is_deleted(self, name: str) -> bool:
        """Of a run's id, or a batch's."""
        return name in self.tombstones or name.partition("-")[0] in self.tombstones


def read(shelves: Sequence[Shelf], directories: Sequence[set[str]] = ()) -> Contents:
    """Of one cluster's archives. It reads indexes and statuses, and only lists the other files.

    `directories` are as in `keep_marks.kept_too_late`.
    """
    contents = Contents()
    own: dict[str, set[str]] = {}
    old: dict[str, set[str]] = {}
    heirs: set[str] = set()
    marks: set[str] = set()
    for shelf in shelves:
        inventory, own_marks = dict[str, set[str]](), set[str]()
        if not (old_batches := shelf.old_batches()) or shelf.cluster in clusters_in(shelf.store):
            shelf.require_init()
            inventory, own_marks = shelf.inventory()
        marks |= own_marks
        heirs |= shelf.heirs()
        for batch, listing in inventory.items():
            own.setdefault(batch, set()).update(listing)
        for batch in old_batches:
            old.setdefault(batch, set()).update(shelf.old_listing(batch))
    listings = {batch: own.get(batch, set()) | old.get(batch, set()) for batch in own.keys() | old.keys()}
    contents.kept, contents.tombstones = (
        keep_marks.kept(marks),
        _valid_tombstones(marks, listings, directories),
    )
    found = []
    for batch in sorted(listings.keys() - contents.tombstones):
        listing = listings[batch]
        if not (indexes := _indexes(shelves, batch, listing)):
            contents.unreadable.append(batch)
        elif batch in own or any(_is_ours(each, shelves[0].cluster, heirs) for each in indexes.values()):
            contents.tombstones.update(f"{batch}-{n}" for each in indexes.values() for n in each.deleted)
            # Up to 0.6.0 an expiry left no tombstone, and a later `keep` makes one void.
            may_be_pruned = batch not in own or rows_tombstone(batch) in marks
            has_expired = rows_tombstone(batch) in contents.tombstones or (
                may_be_pruned and not _lists_rows(listing)
            )
            found.append(_fullest(shelves, indexes, listing, contents, has_expired))
            if not (batch in own or heirs or any(each.cluster for each in indexes.values())):
                contents.unclaimed.add(batch)
    found.sort(key=lambda each: each.rank)
    contents.batches = {each.batch.id: each for each in found if not _has_only_deleted_runs(each, contents)}
    return contents


def fetch(shelves: Sequence[Shelf], batch: str, file: str) -> bytes | None:
    """From the first archive that has it intact. None only if all have answered, twice."""
    failure = None
    for shelf in [*shelves] * 2:
        try:
            if data := shelf.get(batch, file):
                return data
        except OSError as error:
            failure = error
    if failure:
        raise failure
    return None


def members(shelves: Sequence[Shelf], index: Index, part: Part) -> Iterator[tuple[Key, bytes]]:
    """In order, without those whose file is intact nowhere."""
    for piece in index.pieces.get(part, ()):
        if data := fetch(shelves, index.batch, piece.file):
            yield from files.unpack_members(data).items()


def copy(found: Found, sources: Sequence[Shelf], targets: Sequence[Shelf]) -> list[str]:
    """Into another cluster's archives, reading each file back. Gives the files that are intact nowhere."""
    batch, lost = found.batch.id, []
    for file in [*sorted(found.index.files()), found.seal.index]:
        if (data := fetch(sources, batch, file)) is None:
            if file == found.seal.index:
                raise unsteady(batch)
            lost.append(file)
            continue
        for target in targets:
            target.put(batch, file, data)
            if not target.has_own(batch, file):
                raise OSError(f"{batch}/{file} was not given back as it was written")
    return lost


def unsteady(batch: str) -> OSError:
    return OSError(f"the archives gave a file of {batch} intact at one time, and not at another")


def _lists_rows(listing: set[str]) -> bool:
    return "rows" in map(files.kind_of, listing)


def _valid_tombstones(
    marks: set[str], listings: dict[str, set[str]], directories: Sequence[set[str]]
) -> set[str]:
    """Without those that brokers may have written only because they had been put back in time."""
    kept = keep_marks.kept(marks)
    in_time = kept - keep_marks.kept_too_late(marks, directories)
    void = kept | set(map(rows_tombstone, in_time))  # brokers end a keep before they delete its batch
    for tombstone in keep_marks.outdated_expiries(marks, directories):
        batch, _, part = tombstone.partition(".")
        if (part or "index") in map(files.kind_of, listings.get(batch, ())):  # no prune has confirmed it
            void.add(tombstone)
    return {mark for mark in marks - void if not keep_marks.is_one(mark)}


def _indexes(shelves: Sequence[Shelf], batch: str, listing: set[str]) -> dict[str, Index]:
    named = sorted(file for file in listing if files.kind_of(file) == "index")
    intact = {file: files.unpack_index(data) for file in named if (data := fetch(shelves, batch, file))}
    return {file: index for file, index in intact.items() if index.batch == batch}


def _is_ours(index: Index, cluster: str, heirs: set[str]) -> bool:
    """Of a batch outside any cluster's folder. The earliest indexes name no cluster."""
    return cluster == index.cluster or cluster in heirs or not (heirs or (index.cluster and cluster))


def _has_only_deleted_runs(found: Found, contents: Contents) -> bool:
    return all(map(contents.is_deleted, found.batch.run_ids()))


def _fullest(
    shelves: Sequence[Shelf],
    indexes: dict[str, Index],
    listing: set[str],
    contents: Contents,
    has_expired: bool,
) -> Found:
    """A batch has several indexes if its rows have expired, or if two brokers have archived it at once."""

    def version(file: str, index: Index) -> Found:
        statuses = {
            number: msgpack.decode(data, type=RunStatus)
            for (number, _), data in members(shelves, index, "status")
            if number not in index.without and not contents.is_deleted(f"{index.batch}-{number}")
        }
        batch = msgpack.decode(index.record, type=Batch) if index.record else _rebuilt(index, statuses)
        seal = Archived(index.batch, file, index.ended_at, index.has_rows, None)
        return Found(batch, seal, index, statuses, index.files() - listing, has_expired)

    def worth(found: Found) -> tuple[bool, int, int, bool, int]:
        index, statuses = found.index, found.statuses
        is_due = not index.has_rows if has_expired else index.has_rows and _lists_rows(listing)
        broken = {n for piece in index.all_pieces() if piece.file in found.lost for n in piece.numbers}
        whole = [status for number, status in statuses.items() if number not in broken]
        finished = sum(status.state == "finished" for status in whole)
        steps = sum(status.served_step or 0 for status in whole)
        return is_due, finished, steps, index.has_rows, -len(found.lost)

    return max((version(file, index) for file, index in indexes.items()), key=worth)


def _rebuilt(index: Index, statuses: dict[int, RunStatus]) -> Batch:
    """For the earliest indexes, which have no record. The batch's key and its submitter are not known."""
    runs = max([*index.without, *(piece.last[0] for piece in index.pieces.get("status", ()))])
    tables = max([runs, *(piece.last[0] for piece in index.pieces.get("table", ()))]) - runs
    slots = [Slot("", 0, 0, (), Raw(msgpack.encode({})), has_rules=True)] * (runs + tables)
    submitted_at, priority = index.ended_at, 0
    for number, status in statuses.items():
        submitted_at, priority = status.submitted_at or submitted_at, status.priority
        units = Raw(msgpack.encode({name: unit.model for name, unit in status.units.items()}))
        slots[number - 1] = Slot(status.name, status.steps, 0, (), units, has_rules=True)
    packed = batches.pack(Details(tuple(slots), []))
    return Batch(
        index.batch, index.customer, index.batch, b"", submitted_at, priority, runs, packed, tables=tables
    )
