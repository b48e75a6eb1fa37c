"""Takes each batch from the sources into a new cluster's stores or archives, and reports on it."""

import secrets
from bisect import bisect_right
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace

import msgspec
from msgspec import Raw, Struct, msgpack, structs

from convoy.broker.archive import contents, files
from convoy.broker.archive.contents import Found
from convoy.broker.archive.shelf import Shelf
from convoy.broker.directory import batches
from convoy.broker.directory.backlog import Moves
from convoy.broker.directory.batches import Batch, Details, Slot
from convoy.broker.directory.entries import Admitted, Cancelled, Deleted, Effect, Kept, Paused
from convoy.broker.recover.archived_run import ArchivedBatch, ArchivedRun
from convoy.broker.recover.new_stores import NewStores
from convoy.broker.recover.old_directory import Known
from convoy.broker.recover.replicas import Replicas
from convoy.broker.recover.sources import Sources
from convoy.broker.runs.log_copy import Content, LogCopy
from convoy.broker.runs.status import outline_of
from convoy.broker.submit.resolving import facts_of
from convoy.errors import Refused
from convoy.master.placement import needs
from convoy.wire.formats.records import Job, Kind
from convoy.wire.formats.shared_tables import Numbers
from convoy.wire.messages.requests import Act
from convoy.wire.messages.status import RunStatus

Version = LogCopy | ArchivedRun

NO_COPY = "no source has a copy"
NO_ARCHIVE = "archived, and no archive that was given has it"
DAMAGED = "in an archive's file that is damaged or missing"
NO_ROWS = "a batch's rows, which had not expired; its figures are left"
NO_EXCHANGE = "initial values, without which `convoy host replay` cannot replay the batch's runs"
NO_TABLE = "a shared table, without which its runs can neither go on nor be exported"
HIDDEN = "parts of a damaged store, which may have been batches or deletions"
DOUBTED: dict[type, str] = {
    Deleted: "whether these were deleted; their batches are paused, so delete them again or resume those",
    Cancelled: "whether these were cancelled; their batches are paused, so cancel them again or resume those",
}
UNCLAIMED = "archived before 0.6.0, by a cluster that nothing names; add --mix if it was this one"
_LOST_ERROR = "the run was lost with the old cluster's brokers; submit it again"
_UNKNOWN_SLOT = Slot("", 0, 0, (), Raw(msgpack.encode({})))


class Report(Struct):
    """What was found, and what was not."""

    notes: list[str]
    batches: int = 0
    runs: dict[str, int] = {}  # by state. One that has not ended is "unfinished"
    deleted_batches: int = 0
    deleted_runs: int = 0  # of other batches
    cut_short: list[str] = []  # runs that damage has cost rows, which they compute again
    lost: dict[str, list[str]] = {}  # by reason: runs, tables, whole batches or stores
    customers: list[str] = []
    suppliers: list[str] = []  # that the unfinished runs wait for


def _worth(version: Version) -> tuple[bool, bool, int, bool]:
    """The greater is the fuller. One that failed as its rows were wrong beats any that has not noticed."""
    end = version.end
    is_disputed = bool(end and end.state == "failed" and end.confirmed_step is not None)
    return bool(end and end.state == "finished"), is_disputed, version.served_step, end is not None


class Recovery:
    """One recovery. It holds a few records at a time, however many rows there are."""

    def __init__(self, sources: Sources, stores: NewStores, archives: Sequence[Shelf], unix_s: float) -> None:
        """`archives` are the new cluster's."""
        self._sources = sources
        self._stores = stores
        self._archives = archives
        self._unix_s = unix_s
        self._report = Report(sources.notes)
        self._states = Counter[str]()
        self._suppliers = set[str]()
        self._keys = set[tuple[str, str]]()
        self._continued = {each.record.predecessor for each in sources.known.values() if each.record}
        self._found = set[str]()  # of those runs: the ones that have a log in the new cluster

    def run(self, on_progress: Callable[[int, int], None] = lambda done, batches: None) -> Report:
        sources, report = self._sources, self._report
        if sources.archived and not self._archives:
            raise Refused("archived batches are copied into the new cluster's archive; give it an `archive`")
        known, entries, customers = dict(sources.known), list[Effect](sources.closings), set[str]()
        for name in sorted(sources.logs.keys() | sources.unreadable):
            known.setdefault(name, Known())
        for name, each in known.items():
            batch = None if each.record or each.is_deleted else self._pieced_together(name)
            if batch and not replace(each, record=batch).is_deleted:  # as it may have had further runs
                each.record, each.rank = batch, batch.submitted_at
        for done, (name, each) in enumerate(sorted(known.items(), key=_age)):
            on_progress(done, len(known))
            if each.is_deleted:
                entries += self._deleted(name, each)
            elif batch := each.record:
                entries += self._batch(batch, each)
                customers.add(batch.customer)
                for kind, index in each.doubts:
                    self._lose(DOUBTED[kind], name if index is None else batches.run_id(name, index))
            elif name in sources.unreadable:
                self._lose(DAMAGED, name)
            elif each.kept or each.deletions or each.begun:  # so it had been accepted
                self._lose(NO_COPY, name)
        self._stores.finish(entries)
        for name in sorted(sources.unclaimed - known.keys()):
            self._lose(UNCLAIMED, name)
        for store in sources.stores:
            if store.is_damaged or store in sources.doubtful:
                self._lose(HIDDEN, store.name)
        report.runs = dict(self._states)
        report.customers, report.suppliers = sorted(customers), sorted(self._suppliers)
        return report

    def _lose(self, reason: str, name: str) -> None:
        self._report.lost.setdefault(reason, []).append(name)

    def _entry(self, batch: Batch, details: Details, continues: str = "") -> Batch:
        """A submission that was tried again, in a history that had lost it, has the first one's key."""
        key = batch.id if (batch.customer, batch.key) in self._keys else batch.key
        self._keys.add((batch.customer, key))
        packed, secret = batches.pack(details), secrets.token_bytes(16)
        # A run that was taking over another's rows computes the rest, as its log may hold part of them.
        batch = structs.replace(batch, disk_use=None, continues=continues, is_recovered=True)
        return structs.replace(batch, key=key, packed=packed, secret=secret)

    def _deleted(self, name: str, known: Known) -> list[Effect]:
        """It stays on record, or a later recovery could take it from an older backup."""
        self._report.deleted_batches += 1
        self._add_tombstones([name])
        batch = known.record or Batch(name, "", name, b"", 0.0, 0, 1, b"")
        bare = self._entry(structs.replace(batch, later=0, parts=0, tables=0), Details((), []))
        last = max(filter(None, known.deletions.values()), key=lambda act: act.at, default=None)
        cancelled = (Cancelled(name, index, act) for index, act in known.cancellations.items())
        return [bare, *cancelled, Deleted(name, None, known.deletions.get(None) or last)]

    def _add_tombstones(self, names: list[str]) -> None:
        for shelf in self._archives if names else ():
            shelf.add_marks(names)

    def _batch(self, batch: Batch, known: Known) -> list[Effect]:
        deleted = sorted(index for index in known.deletions if index is not None and index < batch.runs)
        self._report.batches += 1
        self._report.deleted_runs += len(deleted)
        self._add_tombstones([batches.run_id(batch.id, index) for index in deleted])
        indexes = [index for index in range(batch.runs) if index not in known.deletions]
        archived = [
            ArchivedBatch(self._sources.shelves, each) for each in self._sources.archived.get(batch.id, ())
        ]
        figures = [each.found for each in archived if not each.found.index.has_rows]
        archived = [each for each in archived if each.found.index.has_rows]
        expired = (each for each in figures if each.has_expired or known.has_expired)
        if found := next(expired, None) or self._unrivalled(batch, indexes, archived):
            entries = self._copy_files(batch, indexes, known, found)
        elif figures and not (archived or self._has_logs(batch, indexes)):
            self._lose(NO_ROWS, batch.id)
            seal = structs.replace(figures[0].seal, was_found=True)
            entries = self._copy_files(batch, indexes, known, replace(figures[0], seal=seal))
        else:
            entries = self._write_logs(batch, indexes, known, archived)
        entries += (Cancelled(batch.id, index, act) for index, act in known.cancellations.items())
        entries += (Deleted(batch.id, index, known.deletions[index]) for index in deleted)
        entries += [Kept(batch.id, known.kept)] if known.kept else []
        return entries

    def _versions(self, batch: Batch, index: int, archived: Iterable[ArchivedBatch]) -> list[Version]:
        """The archived ones first, so that they win a tie."""
        runs = (ArchivedRun(each, index + 1) for each in archived if index + 1 in each.found.statuses)
        return [*(run for run in runs if run.job is not None), *self._copies(batch.id, index)]

    def _copies(self, batch: str, index: int) -> Iterator[LogCopy]:
        if index in self._sources.logs.get(batch, ()):
            yield from Replicas(batches.run_id(batch, index), self._sources.stores).copies()

    def _has_logs(self, batch: Batch, indexes: list[int]) -> bool:
        return any(next(self._copies(batch.id, index), None) for index in indexes)

    # An archived batch

    def _unrivalled(self, batch: Batch, indexes: list[int], archived: list[ArchivedBatch]) -> Found | None:
        """An index of whose runs no source has a fuller version."""
        logged = self._sources.logs.get(batch.id, set())
        for own in archived:
            others = [each for each in archived if each.found.seal.index != own.found.seal.index]
            contested = indexes if others else filter(logged.__contains__, indexes)
            if not any(self._is_beaten(batch, index, own, others) for index in contested):
                return own.found
        return None

    def _is_beaten(self, batch: Batch, index: int, own: ArchivedBatch, others: list[ArchivedBatch]) -> bool:
        if not (rivals := self._versions(batch, index, others)):
            return False
        run = ArchivedRun(own, index + 1) if index + 1 in own.found.statuses else None
        return run is None or run.job is None or max(map(_worth, rivals)) > _worth(run)

    def _copy_files(self, batch: Batch, indexes: list[int], known: Known, found: Found) -> list[Effect]:
        lost = set(contents.copy(found, self._sources.shelves, self._archives))
        pieces = (
            p for p in found.index.all_pieces() if p.file in lost and files.kind_of(p.file) != "exchange"
        )
        broken = {number for piece in pieces for number in piece.numbers}
        if "exchange" in map(files.kind_of, lost):
            self._lose(NO_EXCHANGE, batch.id)
        listed = {number for piece in found.index.pieces.get("status", ()) for number in piece.numbers}
        listed.difference_update(found.index.without)
        details = batch.details
        slots = tuple(structs.replace(slot, members=self._stores.place(batch.id)) for slot in details.slots)
        entries: list[Effect] = [self._entry(batch, structs.replace(details, slots=slots)), found.seal]
        for index in indexes:
            if index + 1 not in listed:
                self._lose(NO_COPY, batches.run_id(batch.id, index))
                entries.append(Deleted(batch.id, index, is_inferred=True))
            elif index + 1 in broken:
                self._lose(DAMAGED, batches.run_id(batch.id, index))
            elif status := found.statuses.get(index + 1):
                self._states[status.state] += 1
                self._note_cancellation(index, status, known)
            else:
                raise contents.unsteady(batch.id)
        for number in sorted(number for number in broken if number > batch.runs):
            self._lose(DAMAGED, batches.run_id(batch.id, number - 1))
        return entries

    # A batch of logs

    def _write_logs(
        self, batch: Batch, indexes: list[int], known: Known, archived: list[ArchivedBatch]
    ) -> list[Effect]:
        details, first_later = batch.details, batch.runs - batch.later
        members: dict[int, tuple[str, ...]] = {}

        def write(index: int, records: Iterable[Content]) -> None:
            members[index] = self._stores.place(log := batches.run_id(batch.id, index))
            self._stores.write(log, members[index], records)

        held = set[int]()
        has_logs = archived or self._has_logs(batch, indexes)
        for index in range(batch.runs, batch.runs + batch.tables + batch.parts):
            if data := self._shared(batch, index, archived):
                held.add(index)
            elif index < batch.runs + batch.tables and (has_logs or not known.was_archived):
                self._lose(NO_TABLE, batches.run_id(batch.id, index))
            write(index, [*([(Kind.JOB, 0, data)] if data else []), (Kind.END, 0, b"")])
        for index in indexes:
            part = batch.runs + batch.tables + bisect_right(details.later.part_ends, index - first_later)
            has_begun = index < first_later or index in known.begun or batch.id in self._sources.archived
            if versions := self._versions(batch, index, archived):
                write(index, self._choose(batch, index, versions, known).contents(self._unix_s))
                self._found |= self._continued & {batches.run_id(batch.id, index)}
            elif not has_begun and (part in held or self._can_succeed(batch, known)):  # it gets its job later
                self._count_unfinished(batch, index, known)
            else:
                write(index, [self._end_of_lost(batch, index, known)])
        slotted = [*range(first_later), *range(batch.runs, batch.runs + batch.tables + batch.parts)]
        slots = tuple(
            structs.replace(slot, members=members.get(index) or self._stores.place(batch.id))
            for index, slot in zip(slotted, details.slots, strict=True)
        )
        continues = "" if 0 in members else batch.predecessor
        entries: list[Effect] = [self._entry(batch, structs.replace(details, slots=slots), continues)]
        if admitted := {
            index: names for index, names in members.items() if first_later <= index < batch.runs
        }:
            entries.append(Admitted({batch.id: Moves(admitted, list(admitted))}, 0))
        return [*entries, Paused(batch.id, known.paused)] if known.paused else entries

    def _can_succeed(self, batch: Batch, known: Known) -> bool:
        """A successor's job is its predecessor's, which is older. One that was cancelled can do without."""
        if not (old := batch.predecessor) or old in self._found:
            return bool(old)
        name, index = batches.split(old)
        deleted = self._sources.known.get(name, Known()).deletions
        return bool(known.cancellations) and (None in deleted or index in deleted)

    def _shared(self, batch: Batch, index: int, archived: list[ArchivedBatch]) -> bytes | None:
        """A table, or a part with waiting runs' jobs."""
        copies = (copy.job for copy in self._copies(batch.id, index) if self._are_tables_in_place(batch))
        tables = (each.only("table", index + 1) for each in archived)
        return next(copies, None) or next(filter(None, tables), None)

    def _are_tables_in_place(self, batch: Batch) -> bool:
        """A record that was pieced together may lack the last runs, and tables are numbered after those."""
        if not batch.digest:
            try:
                msgpack.decode(next(self._copies(batch.id, batch.runs)).job or b"", type=Numbers)
            except (StopIteration, msgspec.DecodeError):
                return False
        return True

    def _choose(self, batch: Batch, index: int, versions: list[Version], known: Known) -> Version:
        best, run = max(versions, key=_worth), batches.run_id(batch.id, index)
        if end := best.end:
            if best.is_cut_short:
                self._lose(DAMAGED, run)
            else:
                self._states[end.state] += 1
            return best
        for other in filter(None, (each.end for each in versions)):
            self._note_cancellation(index, other, known)
        if known.was_archived and batch.id not in self._sources.archived:
            self._lose(NO_ARCHIVE, run)  # its end, that is. It goes on from an older store's rows
        self._report.cut_short += [run] * best.is_cut_short
        self._count_unfinished(batch, index, known)
        return best

    def _note_cancellation(self, index: int, end: RunStatus, known: Known) -> None:
        if end.state == "cancelled" and None not in known.cancellations:
            act = Act(end.cancelled_by or "somebody", end.cancelled_at or end.ended_at or self._unix_s)
            known.cancellations.setdefault(index, act)

    def _count_unfinished(self, batch: Batch, index: int, known: Known) -> None:
        if index in known.cancellations or None in known.cancellations:
            self._states["cancelled"] += 1
        else:
            self._states["unfinished"] += 1
            self._suppliers.update(needs.suppliers(batch.kind(index).models.values()))

    def _end_of_lost(self, batch: Batch, index: int, known: Known) -> Content:
        run = batches.run_id(batch.id, index)
        is_damaged = batch.id in self._sources.archived or batch.id in self._sources.unreadable
        self._lose(DAMAGED if is_damaged else NO_ARCHIVE if known.was_archived else NO_COPY, run)
        end = outline_of(run, batch, batch.slot(index, ()))
        end.state, end.error, end.ended_at = "failed", _LOST_ERROR, self._unix_s
        return Kind.END, 0, msgpack.encode(end)

    def _pieced_together(self, name: str) -> Batch | None:
        """For logs that no directory knows. None unless a run has begun, which shows that it was accepted."""
        slots, tables, begun = dict[int, Slot](), 0, None
        for index in sorted(self._sources.logs.get(name, ())):
            for copy in self._copies(name, index):
                try:
                    job = msgpack.decode(data := copy.job or b"", type=Job)
                except msgspec.DecodeError:  # it is a table or a part
                    continue
                slots[index] = facts_of(job.plan, len(data), job.shared).run.slot(())
                tables = max([tables, *(number + 1 for number in job.shared.values())])
                begun = job if copy.end or copy.last(Kind.ROWS) else begun
        if begun is None:
            return None
        self._report.notes.append(f"No directory knows batch {name}, so it has lost its key and submitter.")
        runs = max(slots) + 1
        packed = batches.pack(Details(tuple(slots.get(i, _UNKNOWN_SLOT) for i in range(runs + tables)), []))
        return Batch(
            name, begun.customer, name, b"", begun.submitted_at, begun.priority, runs, packed,
            scouts=begun.scouts, tables=tables,
        )  # fmt: skip


def _age(item: tuple[str, Known]) -> tuple[float, str]:
    name, known = item
    return known.rank or 0.0, name
