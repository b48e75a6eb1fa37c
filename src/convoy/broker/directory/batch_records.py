"""Which batches there are, and on which brokers their logs belong. It is part of the directory."""

import heapq
import math
from collections.abc import Iterable, Mapping
from itertools import chain, islice
from typing import Literal

from msgspec import structs

from convoy.broker.directory import batches
from convoy.broker.directory.backlog import Backlog, Stage
from convoy.broker.directory.batches import Batch, Slot
from convoy.broker.directory.entries import (
    Admitted,
    Archived,
    BrokerAdded,
    BrokerLeaving,
    BrokerRemoved,
    BrokersLost,
    Deleted,
    Location,
    LogsFound,
    LogsLost,
    Paused,
    SitesSet,
    TakenIn,
)
from convoy.broker.directory.keep_marks import KeepMarks
from convoy.broker.directory.running_time import RunningTime
from convoy.wire.messages.requests import Act

Fate = Literal["committed", "gone", "undecided"]


def _first_act(acts: dict[str, dict[int | None, Act]], target: str) -> Act | None:
    batch, index = batches.split(target)
    of_batch = acts.get(batch, {})
    return min(filter(None, [of_batch.get(index), of_batch.get(None)]), key=lambda act: act.at, default=None)


class BatchRecords:
    """The base of `Directory`, which passes it the entries about batches and brokers."""

    def _clear_batches(self, founders: Mapping[str, Location]) -> None:
        self.brokers = dict(founders)
        self.brokers_version = 0
        self.leaving: set[str] = set()
        self.removed: set[str] = set()
        self.lost: set[str] = set()  # brokers that an operator has given up. They are leaving, or removed
        self.is_giving_up = False  # the logs that those took with them are still being sought
        self.lost_version = 0  # of the entry that last added to them
        self.keepers: dict[str, str] = {}  # these two are as in `LogsLost`
        self.cut_short: set[str] = set()
        self.successors: dict[str, str] = {}  # by such a run: the run that goes on from its rows
        self.settled_overrides = self.retention_overrides = 0  # see `overridden`
        self.counted_out: set[str] = set()  # removed brokers on which no later batch may have been placed
        self.batches: dict[str, Batch] = {}  # oldest first; a deleted one stays, without its details
        # Frees the disks of old batches, a gain that was not measured. Off, as a deletion cannot be undone.
        # Set it once results are kept elsewhere. See journal/bugs/004-wrong-clock-deletes-results.md.
        self.retention_days: float | None = None
        self.rows_days: float | None = None
        self.kept: dict[str, Act] = {}  # by batch
        self.keep_marks = KeepMarks()
        self.seals: dict[str, Archived] = {}  # of the archived batches
        self.tombstones: set[str] = set()  # what is deleted or expired, as the archives name it
        self.is_retention_suspended = False
        self.running_time = RunningTime()
        self.cancellations: dict[str, dict[int | None, Act]] = {}  # by batch and run; None for all its runs
        self.deletions: dict[str, dict[int | None, Act]] = {}
        self.backlogs: dict[str, Backlog] = {}  # of the batches in which runs had to wait
        self.pauses: dict[str, Act] = {}  # by batch
        self._by_key: dict[tuple[str, str], str] = {}
        self._abandoned: set[str] = set()
        self._taken_in: set[str] = set()
        self._deleted: dict[str, set[int]] = {}  # of batches that still have other runs
        self._inferred: dict[str, tuple[Batch, set[int]]] = {}  # with the runs that only seem deleted

    # Batches

    @property
    def retention_in_force(self) -> float | None:
        """None if an operator has vouched since it was set, as a later setting may have been lost."""
        return None if self.is_retention_suspended else self.retention_days

    def batch_of_key(self, customer: str, key: str) -> Batch | None:
        return self.batches.get(self._by_key.get((customer, key), ""))

    def by_age(self) -> list[Batch]:
        """Oldest first. One that was taken in may be older than those before it, and so is a successor."""
        own = (batch for batch in self.batches.values() if batch.id not in self._taken_in)
        found = sorted((self.batches[each] for each in self._taken_in), key=lambda b: (b.submitted_at, b.id))
        merged = list(heapq.merge(found, own, key=lambda batch: batch.submitted_at))
        if all(batch.digest for batch in merged):
            return merged
        numbers = {batch.id: number for number, batch in enumerate(merged)}

        def place(batch: Batch) -> tuple[int, ...]:
            old = self.batches.get(batches.split(batch.predecessor)[0])
            return *(place(old) if old else ()), numbers[batch.id]

        return sorted(merged, key=place)

    def ranks(self) -> dict[str, float]:
        """Each batch's time of submission, raised as far as it takes for these to keep the batches' order."""
        ranks, last = {}, 0.0
        for batch in self.by_age():
            own = 0.0 if batch.predecessor else batch.submitted_at
            ranks[batch.id] = last = max(own, math.nextafter(last, math.inf))
        return ranks

    def fate(self, run: str) -> Fate:
        batch_id, index = batches.split(run)
        batch = self.batches.get(batch_id)
        if batch is None:
            return "gone" if batch_id in self._abandoned else "undecided"
        return "committed" if batch.packed and index not in self._deleted.get(batch_id, ()) else "gone"

    def seal_of(self, log: str) -> Archived | None:
        return self.seals.get(log.partition("-")[0])

    def log_fate(self, log: str) -> Fate:
        """Like `fate`, but an archived run's log is gone."""
        return "gone" if self.seal_of(log) else self.fate(log)

    def deleted_runs(self, batch: str) -> set[int]:
        """Their indexes, in a batch that has others left."""
        return self._deleted.get(batch, set())

    def _seemingly_deleted(self, batch: str) -> set[int]:
        """Runs whose logs an override of 0.6.0 found dropped. They may be archived, so are not pruned."""
        return self._inferred[batch][1] if batch in self._inferred else set()

    def stage(self, log: str) -> Stage:
        batch_id, index = batches.split(log)
        backlog = self.backlogs.get(batch_id)
        if backlog is None or index is None or index >= len(backlog.stages):
            return Stage.OPEN
        return Stage(backlog.stages[index])

    def is_lost_end(self, run: str, stage: Stage) -> bool:
        """Whether it can only have been seen before the run's brokers were given up."""
        return run in self.cut_short and stage in (Stage.FINISHED, Stage.WARNED)

    def has_waiting_successor(self, batch: str) -> bool:
        """Whether a run may still have to copy from the logs of this batch, which must then stay."""
        return any(self.is_continued(old) for old in self.successors if old.startswith(batch))

    def is_continued(self, run: str) -> bool:
        """Of one that has a successor: whether that has yet to end."""
        new, under_way = self.successors[run], (Stage.WAITING, Stage.ADMITTED, Stage.OPEN)
        return self.log_fate(new) == "committed" and self.stage(new) in under_way

    def cancellation(self, run: str) -> Act | None:
        return _first_act(self.cancellations, run)

    def deletion(self, target: str) -> Act | None:
        """Of a deleted run or batch. None if that was before names were recorded."""
        return _first_act(self.deletions, target) or self.last_deletion(target)

    def last_deletion(self, batch: str) -> Act | None:
        return next(reversed(self.deletions.get(batch, {}).values()), None)

    def runs_of(self, batch: Batch) -> list[str]:
        """Those that are not deleted."""
        deleted = self._deleted.get(batch.id, ())
        return (
            [run for index, run in enumerate(batch.run_ids()) if index not in deleted] if batch.packed else []
        )

    def logs_of(self, batch: Batch, indexes: Iterable[int] | None = None) -> list[str]:
        """Those of its tables, parts and runs that are not deleted. By default, whatever their indexes."""
        if batch.id in self.seals or not batch.packed:
            return []
        if indexes is None:
            indexes = chain(range(batch.runs, batch.logs), range(batch.runs))
        if backlog := self.backlogs.get(batch.id):
            stages, first, end = backlog.stages, Stage.ADMITTED, Stage.DELETED
            indexes = (index for index in indexes if index >= batch.runs or first <= stages[index] < end)
        deleted = self.deleted_runs(batch.id)
        return [batches.run_id(batch.id, index) for index in indexes if index not in deleted]

    def is_table(self, log: str) -> bool:
        """Of a committed log."""
        batch_id, index = batches.split(log)
        return index is not None and index >= self.batches[batch_id].runs

    def count_runs(self, batch: Batch) -> int:
        return batch.runs - len(self._deleted.get(batch.id, ())) if batch.packed else 0

    def slot(self, run: str) -> tuple[Batch, Slot]:
        """Of a committed run."""
        batch_id, index = batches.split(run)
        assert index is not None
        batch, backlog = self.batches[batch_id], self.backlogs.get(batch_id)
        return batch, batch.slot(index, backlog.members[index] if backlog and index < batch.runs else ())

    def _admit(self, entry: Admitted | LogsFound | Paused) -> None:
        if isinstance(entry, Paused):
            if entry.act and self.fate(entry.batch) == "committed":
                self.pauses.setdefault(entry.batch, entry.act)
            else:
                self.pauses.pop(entry.batch, None)
        elif isinstance(entry, LogsFound):
            for run in entry.runs:
                if self.stage(run) < Stage.ADMITTED:
                    batch, index = batches.split(run)
                    self.backlogs[batch].move(index or 0, Stage.ADMITTED)
        elif entry.overrides is None or entry.overrides >= self.settled_overrides:
            for batch, moves in entry.moves.items():
                if backlog := self.backlogs.get(batch):
                    # A broker's removal counts only the logs that were admitted before it began to leave.
                    backlog.take(moves, set() if batch in self.pauses else set(self.staying()))
                    for index in moves.ended if self.cut_short else ():
                        if self.is_lost_end(run := batches.run_id(batch, index), self.stage(run)):
                            backlog.move(index, Stage.OPEN)

    def _commit(self, batch: Batch) -> None:
        if batch.id in self.batches or batch.id in self._abandoned:
            return
        if self.counted_out and any(self.counted_out.intersection(s.members) for s in batch.details.slots):
            self._abandoned.add(batch.id)  # it was stored before a removal, which has not counted it
        elif self._has_lost_its_room(batch):
            self._abandoned.add(batch.id)  # its client tries again, and the disks are then looked at afresh
        elif self._by_key.setdefault((batch.customer, batch.key), batch.id) == batch.id:
            self.batches[batch.id] = batch
            if batch.continues:
                self.successors[batch.continues] = batches.run_id(batch.id, 0)
                if act := self.kept.get(batches.split(batch.continues)[0]):
                    self._keep(batch.id, act)
            if batch.later:
                self.backlogs[batch.id] = Backlog(batch)
        else:
            self._abandoned.add(batch.id)  # a retry through another broker got there first

    def _has_lost_its_room(self, batch: Batch) -> bool:
        """Whether batches that its broker had not counted may have taken it."""
        if (use := batch.disk_use) is None:
            return False
        uncounted = islice(reversed(self.batches.values()), max(len(self.batches) - use.counted_batches, 0))
        return sum(each.disk_use.most_bytes for each in uncounted if each.disk_use) > use.spare_bytes

    def _seal(self, entry: Archived) -> None:
        batch, last = entry.batch, self.seals.get(entry.batch)
        if entry.replaces != (last and last.index):
            return
        if entry.was_found and self._seemingly_deleted(batch):
            whole, found = self._inferred.pop(batch)
            self._deleted[batch] = self._deleted.get(batch, set(range(whole.runs))) - found
            self.batches[batch] = whole
            self.backlogs.pop(batch, None)
        if self.fate(batch) == "committed" and not self._spares(entry, entry.rows_days, self.rows_days):
            self.seals[batch] = entry
            if entry.has_rows or entry.was_found:
                self.tombstones.discard(batches.rows_tombstone(batch))
            else:
                self.tombstones.add(batches.rows_tombstone(batch))
                if entry.rows_days is not None:
                    self.keep_marks.add_expiry(batches.rows_tombstone(batch))
            if entry.was_found:  # its runs may have come further than the directory has seen
                self.backlogs.pop(batch, None)
                self.pauses.pop(batch, None)
            elif batch in self.backlogs and not self.backlogs[batch].is_over:  # an override undid its end
                del self.backlogs[batch]

    def _take_in(self, entry: TakenIn) -> None:
        """Even a batch that was abandoned, as its files show that it had been committed."""
        if (batch := entry.batch).id not in self.batches:
            self.batches[batch.id] = structs.replace(batch, disk_use=None)
            self.seals[batch.id] = entry.seal
            self._by_key.setdefault((batch.customer, batch.key), batch.id)
            self._taken_in.add(batch.id)
            if entry.kept:
                self._keep(batch.id, entry.kept)

    def _delete(self, entry: Deleted) -> None:
        if (batch := self.batches.get(entry.batch)) is None:
            return
        self._drop_runs(batch, entry)
        if entry.is_inferred:
            return
        if not (self.batches[batch.id].packed or self._seemingly_deleted(batch.id)):
            if entry.retention_days is not None and batch.id not in self.tombstones:
                self.keep_marks.add_expiry(batch.id)
            self.tombstones.add(batch.id)
        elif entry.index is not None:
            self.tombstones.add(batches.run_id(batch.id, entry.index))

    def _drop_runs(self, batch: Batch, entry: Deleted) -> None:
        named = set(range(batch.runs)) if entry.index is None else {entry.index}
        if entry.act and (batch.packed or named & self._seemingly_deleted(batch.id)):
            self.deletions.setdefault(batch.id, {}).setdefault(entry.index, entry.act)
        if not entry.is_inferred:
            self._seemingly_deleted(batch.id).difference_update(named)
        if not batch.packed:
            return
        if entry.is_inferred:
            self._inferred.setdefault(batch.id, (batch, set()))[1].update(named - self.deleted_runs(batch.id))
        deleted = self._deleted.setdefault(batch.id, set())
        if entry.index is not None:
            deleted.add(entry.index)
            if backlog := self.backlogs.get(batch.id):
                backlog.move(entry.index, Stage.DELETED)
        if entry.index is None or len(deleted) == batch.runs:
            self.batches[batch.id] = structs.replace(batch, packed=b"")
            del self._deleted[batch.id]
            self.backlogs.pop(batch.id, None)
            self.pauses.pop(batch.id, None)
            if not self._seemingly_deleted(batch.id):
                self._keep(batch.id, None)
            self.seals.pop(batch.id, None)
            self.running_time.forget(batch.id)

    def _keep(self, batch: str, act: Act | None) -> None:
        """Begins a batch's keep, or with None ends it. A repeat changes nothing."""
        if (act is not None) == (batch in self.kept):
            return
        if act:
            self.kept[batch] = act
        else:
            del self.kept[batch]
        self.keep_marks.add_keep(batch)

    def _spares(self, entry: Archived | Deleted, days: float | None, setting: float | None) -> bool:
        """Whether the entry is void. A retention of so many `days` may have brought it about."""
        if entry.spares_successors and self.has_waiting_successor(entry.batch):
            return True
        return days is not None and (days != setting or entry.batch in self.kept)

    # Brokers

    def staying(self) -> dict[str, Location]:
        """The brokers that are to hold logs."""
        return {name: each for name, each in self.brokers.items() if name not in self.leaving}

    def sites(self) -> dict[str, list[str]]:
        """The brokers of each, with those that are leaving."""
        sites: dict[str, list[str]] = {}
        for name, each in sorted(self.brokers.items()):
            if each.site:
                sites.setdefault(each.site, []).append(name)
        return sites

    def machines(self) -> dict[str, str]:
        """The machine of each broker that is to hold logs."""
        return {name: each.machine for name, each in self.staying().items()}

    def _lose_logs(self, entry: LogsLost) -> None:
        """The first choice stands, so that no log is rebuilt on two brokers."""
        for log, keeper in entry.keepers.items():
            self.keepers.setdefault(log, keeper)
        self.cut_short.update(entry.cut_short)
        for run in entry.cut_short:  # each gets a new end
            batch, index = batches.split(run)
            if self.log_fate(run) == "committed":
                self.running_time.forget(batch)
                if self.stage(run) > Stage.OPEN:
                    self.backlogs[batch].move(index or 0, Stage.OPEN)
        self.is_giving_up &= bool(entry.keepers)

    def _change_brokers(
        self, entry: BrokerAdded | BrokerLeaving | BrokerRemoved | BrokersLost | SitesSet
    ) -> None:
        if isinstance(entry, BrokersLost):
            if self.staying().keys() - entry.names:
                self.lost |= self.brokers.keys() & entry.names
                self.leaving |= self.brokers.keys() & entry.names
                self.is_giving_up, self.lost_version = True, self.brokers_version
                self.keepers = {}  # logs that were rebuilt before may have moved on, and be lost anew
        elif isinstance(entry, BrokerAdded):
            if entry.name not in self.removed | self.leaving:
                self.brokers[entry.name] = entry.location
        elif isinstance(entry, BrokerLeaving):
            for name in entry.name, *entry.others:
                if name in self.brokers and len(self.staying()) > 1:
                    self.leaving.add(name)
        elif isinstance(entry, SitesSet):
            for name, each in self.brokers.items():
                self.brokers[name] = structs.replace(each, site=entry.sites.get(each.machine, each.site))
        elif entry.name in self.leaving and entry.counted_batches in (None, len(self.batches)):
            if entry.counted_batches is not None:
                self.counted_out.add(entry.name)
            self.leaving.remove(entry.name)
            self.removed.add(entry.name)
            del self.brokers[entry.name]
