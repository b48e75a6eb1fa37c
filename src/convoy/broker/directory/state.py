"""The directory: what every broker knows, as the sum of its log's entries.

Any broker may propose an entry, twice even, so whether it takes effect is decided here, the same way on
every broker.
"""

from collections import deque
from collections.abc import Mapping
from itertools import islice
from typing import Literal

from msgspec import structs

from convoy.broker.directory import batches, catalogue_limit, early_closings
from convoy.broker.directory.backlog import Backlog, Stage
from convoy.broker.directory.batches import Batch, Slot
from convoy.broker.directory.closings import Closings
from convoy.broker.directory.entries import (
    Abandoned,
    Admitted,
    Adopted,
    AnyEntry,
    Archived,
    BrokerAdded,
    BrokerLeaving,
    BrokerRemoved,
    Cancelled,
    Counted,
    Decided,
    Deleted,
    Effect,
    Enrolled,
    GenerationBegun,
    HostLeft,
    Invited,
    Kept,
    Location,
    LogsFound,
    LossesSettled,
    Met,
    MetricsToken,
    ModelKnown,
    Paused,
    Retention,
    Revoked,
    RevokedAgain,
    Seated,
    ShareSet,
    SignedOut,
    SitesSet,
    Stated,
    TokenMade,
    TokenRevoked,
    Vouched,
    Withdrawn,
)
from convoy.broker.directory.identities import Register
from convoy.broker.directory.keys import KeyRecords
from convoy.broker.directory.lost_closings import LostClosings
from convoy.broker.directory.outcomes import Decisions
from convoy.broker.directory.running_time import RunningTime
from convoy.wire.messages.access_policy import FIRST_GENERATION, GenerationId, Statement
from convoy.wire.messages.requests import Act
from convoy.wire.messages.seating import RunSeats
from convoy.wire.trust.identity import Identity
from convoy.wire.trust.revocation import Revocation

_REVOKED_REVISIONS = 1 << 20  # more than a host's statements can be ahead of the directory
_SIGN_OUTS = 1000  # far more than a user makes in the day that a cookie lasts

Fate = Literal["committed", "gone", "undecided"]


def _first_act(acts: dict[str, dict[int | None, Act]], target: str) -> Act | None:
    batch, index = batches.split(target)
    of_batch = acts.get(batch, {})
    return min(filter(None, [of_batch.get(index), of_batch.get(None)]), key=lambda act: act.at, default=None)


class Directory:
    """The batches, brokers, models, members and settings, after the entries applied so far."""

    def __init__(self, founders: Mapping[str, Location]) -> None:
        self.founders = founders  # as this broker's file has them
        self.seats: dict[str, RunSeats] = {}  # by the run that owns them. Masters hold this very object
        self.clear()

    def clear(self) -> None:
        """Go back to before the first entry."""
        self.version = 0  # the index of the last entry applied
        self.epoch = 0  # of that entry
        self.brokers = dict(self.founders)
        self.brokers_version = 0
        self.leaving: set[str] = set()
        self.removed: set[str] = set()
        self.settled_overrides = 0
        self.counted_out: set[str] = set()  # removed brokers on which no later batch may have been placed
        self._remembered = catalogue_limit.Remembered()
        self.models = self._remembered.models
        self.closings: dict[str, Closings] = {}  # by supplier
        self.lost_closings: dict[str, LostClosings] = {}  # likewise
        self.generation = FIRST_GENERATION
        self.statements: dict[str, dict[str, Statement]] = {}  # of those, by supplier and host
        self.lasting_hosts: dict[str, list[str]] = {}  # likewise, those that are not short-lived
        self.statements_version = 0
        self.early_hosts: set[str] = set()  # whose terms were last saved before 0.5.0
        self.batches: dict[str, Batch] = {}  # oldest first; a deleted one stays, without its details
        # Frees the disks of old batches, a gain that was not measured. Off, as a deletion cannot be undone.
        # Set it once results are kept elsewhere. See journal/bugs/004-wrong-clock-deletes-results.md.
        self.retention_days: float | None = None
        self.rows_days: float | None = None
        self.kept: dict[str, Act] = {}  # by batch
        self.seals: dict[str, Archived] = {}  # of the archived batches
        self._retention_overrides = 0
        self._vouched_version = 0
        self.running_time = RunningTime()
        self.register = Register()
        self.keys = KeyRecords()
        self.tokens: dict[str, TokenMade] = {}  # by hash
        self.versions: dict[tuple[str, str], str] = {}  # of Convoy, by company and name
        self.adopted: set[str] = set()  # capabilities
        self.metrics_token_sha256: str | None = None
        self.signed_out: dict[Identity, deque[str]] = {}  # each user's latest dashboard sessions to end
        self.decisions = Decisions()
        self.seats.clear()
        self.cancellations: dict[str, dict[int | None, Act]] = {}  # by batch and run; None for all its runs
        self.deletions: dict[str, dict[int | None, Act]] = {}
        self.backlogs: dict[str, Backlog] = {}  # of the batches in which runs had to wait
        self.pauses: dict[str, Act] = {}  # by batch
        self.shares: dict[str, float] = {}  # by company
        self._by_key: dict[tuple[str, str], str] = {}
        self._abandoned: set[str] = set()
        self._deleted: dict[str, set[int]] = {}  # of batches that still have other runs
        self._inferred: dict[str, tuple[Batch, set[int]]] = {}  # with the runs that only seem deleted
        # Before 0.5.0 a revocation forgot no model, so one that another host offered was not recorded again.
        self._set_aside: dict[str, catalogue_limit.Versions] = {}
        self._lifted: dict[tuple[str, str], int] = {}  # by supplier and revoked host: its last revision

    def apply(self, index: int, entry: AnyEntry) -> Effect | None:
        """Returns what took effect, for the broker to act on."""
        self.version = index
        effect: Effect | None
        if not isinstance(entry, Decided):
            effect = entry
        elif not self._is_too_late(entry) and self.decisions.decide(index, entry.claim, entry.outcome):
            effect = entry.effect
        else:
            effect = Abandoned(entry.effect.id) if isinstance(entry.effect, Batch) else None
        if isinstance(effect, Deleted) and self._spares(
            effect.batch, effect.retention_days, self.retention_days
        ):
            return None
        if effect is not None:
            self._take_effect(effect)
        return effect

    def _spares(self, batch: str, days: float | None, setting: float | None) -> bool:
        """Whether an entry is void that a retention of so many days has brought about."""
        return days is not None and (days != setting or batch in self.kept)

    def _is_too_late(self, entry: Decided) -> bool:
        who = entry.by
        return any(who and each.names(who.role, who.company, who.name) for each in self._revoked_since(entry))

    def _take_effect(self, entry: Effect) -> None:
        match entry:
            case Batch():
                self._commit(entry)
            case Abandoned() if entry.batch not in self.batches:
                self._abandoned.add(entry.batch)
            case Cancelled():
                self.cancellations.setdefault(entry.batch, {}).setdefault(entry.index, entry.act)
                if backlog := self.backlogs.get(entry.batch):
                    backlog.cancel(entry.index)
            case Admitted() | LogsFound() | Paused():
                self._admit(entry)
            case ShareSet():
                self.shares[entry.company] = entry.share
            case Deleted():
                self._delete(entry)
            case Kept() if entry.act and self.fate(entry.batch) == "committed":
                self.kept.setdefault(entry.batch, entry.act)
            case Kept():
                self.kept.pop(entry.batch, None)
            case Archived():
                self._seal(entry)
            case Seated():
                entry.change.apply(self.seats)
            case Retention():
                self.retention_days, self.rows_days = entry.days, entry.rows_days
                self._retention_overrides = max(entry.overrides, self.settled_overrides)
            case Vouched() if entry.version >= self._vouched_version:
                self._vouched_version, self._retention_overrides = self.version, -1
                for token in self.register.invitations:
                    self.register.withdraw(token)
            case Counted():
                self.running_time.count(self.version, entry, lambda batch: self.fate(batch) == "committed")
            case BrokerAdded() | BrokerLeaving() | BrokerRemoved() | SitesSet():
                self._change_brokers(entry)
            case GenerationBegun() if entry.generation != self.generation:
                self._begin(entry.generation)
            case LossesSettled() if entry.overrides > self.settled_overrides:
                self.settled_overrides = entry.overrides
                for batch in self.backlogs.keys() - self.seals.keys():
                    self.backlogs[batch].forget_ends()
            case ModelKnown():
                self._know(entry)
            case Stated():
                self._state(entry)
            case Invited():
                self.register.invite(entry)
                if entry.lapse_s:
                    self._closings_to_change(entry.company).may_have_short_lived = True
            case Withdrawn():
                self.register.withdraw(entry.token_sha256)
            case TokenMade():
                self.tokens.setdefault(entry.token_sha256, entry)
            case TokenRevoked():
                self.tokens.pop(entry.token_sha256, None)
            case Enrolled():
                self.register.enrol(entry)
            case Met():
                for holder in entry.holders:
                    self.register.meet(holder)
                for held in entry.keys:
                    self.keys.add(held)
                self.versions.update({(company, name): each for company, name, each in entry.versions})
            case HostLeft():
                self._leave(entry.supplier, entry.host)
            case Adopted():
                self.adopted.update(entry.capabilities)
            case Revoked():
                self._revoke(self.register.scope(entry), entry.keeps_closings)
            case RevokedAgain() if entry.revocation.id not in self.register.revocation_ids:
                self._revoke(entry.revocation, entry.keeps_closings)
            case SignedOut():
                self.signed_out.setdefault(entry.user, deque(maxlen=_SIGN_OUTS)).append(entry.session)
            case MetricsToken():
                self.metrics_token_sha256 = entry.token_sha256

    # Batches

    def retention_in_force(self, overrides: int) -> float | None:
        """None if an override has come since it was set, as that may have undone a later setting."""
        return self.retention_days if overrides <= self._retention_overrides else None

    def batch_of_key(self, customer: str, key: str) -> Batch | None:
        return self.batches.get(self._by_key.get((customer, key), ""))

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

    def seemingly_deleted(self, batch: str) -> set[int]:
        """The indexes of runs whose logs were dropped for a reason that a restore has erased."""
        return self._inferred[batch][1] if batch in self._inferred else set()

    def stage(self, log: str) -> Stage:
        batch_id, index = batches.split(log)
        backlog = self.backlogs.get(batch_id)
        if backlog is None or index is None or index >= len(backlog.stages):
            return Stage.OPEN
        return Stage(backlog.stages[index])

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

    def logs_of(self, batch: Batch, waiting: bool = False) -> list[str]:
        """Those of its runs, tables and parts that are not deleted. `waiting` adds runs that have none."""
        if batch.id in self.seals:
            return []
        if (backlog := self.backlogs.get(batch.id)) and not waiting:
            indexes = (i for i, stage in enumerate(backlog.stages) if Stage.ADMITTED <= stage < Stage.DELETED)
            return [*batch.table_ids(), *(batches.run_id(batch.id, index) for index in indexes)]
        return [*batch.table_ids(), *self.runs_of(batch)] if batch.packed else []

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
        elif entry.overrides >= self.settled_overrides:
            for batch, moves in entry.moves.items():
                if backlog := self.backlogs.get(batch):
                    # A broker's removal counts only the logs that were admitted before it began to leave.
                    backlog.take(moves, set() if batch in self.pauses else set(self.staying()))

    def _commit(self, batch: Batch) -> None:
        if batch.id in self.batches or batch.id in self._abandoned:
            return
        if self.counted_out and any(self.counted_out.intersection(s.members) for s in batch.details.slots):
            self._abandoned.add(batch.id)  # it was stored before a removal, which has not counted it
        elif self._has_lost_its_room(batch):
            self._abandoned.add(batch.id)  # its client tries again, and the disks are then looked at afresh
        elif self._by_key.setdefault((batch.customer, batch.key), batch.id) == batch.id:
            self.batches[batch.id] = batch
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
        if entry.was_found and self.seemingly_deleted(batch):
            whole, found = self._inferred.pop(batch)
            self._deleted[batch] = self._deleted.get(batch, set(range(whole.runs))) - found
            self.batches[batch] = whole
            self.backlogs.pop(batch, None)
        if self.fate(batch) == "committed" and not self._spares(batch, entry.rows_days, self.rows_days):
            self.seals[batch] = entry
            if batch in self.backlogs and not self.backlogs[batch].is_over:  # an override has undone its end
                del self.backlogs[batch]

    def _delete(self, entry: Deleted) -> None:
        batch = self.batches.get(entry.batch)
        if batch is None:
            return
        named = set(range(batch.runs)) if entry.index is None else {entry.index}
        if not entry.is_inferred:
            self.seemingly_deleted(batch.id).difference_update(named)
        if not batch.packed:
            return
        if entry.is_inferred:
            self._inferred.setdefault(batch.id, (batch, set()))[1].update(named - self.deleted_runs(batch.id))
        if entry.act:
            self.deletions.setdefault(batch.id, {}).setdefault(entry.index, entry.act)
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
            if not self.seemingly_deleted(batch.id):
                self.kept.pop(batch.id, None)
            self.seals.pop(batch.id, None)
            self.running_time.forget(batch.id)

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

    def _change_brokers(self, entry: BrokerAdded | BrokerLeaving | BrokerRemoved | SitesSet) -> None:
        self.brokers_version = self.version
        if isinstance(entry, BrokerAdded):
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

    # What hosts have sent

    def _revoked_since(self, entry: ModelKnown | Stated | Decided) -> list[Revocation]:
        return [] if entry.revocations is None else self.register.revocations[entry.revocations :]

    def _know(self, entry: ModelKnown) -> None:
        supplier = catalogue_limit.supplier_of(entry.model)
        if not any(each.company == supplier for each in self._revoked_since(entry)):
            self._set_aside.pop(entry.model, None)
            self._remembered.add(entry.model, entry.versions)
        if entry.revocations is None and entry.versions:
            early_closings.take_published(self._closings_to_change(supplier), entry.versions[0])

    def _closings_to_change(self, supplier: str) -> Closings:
        closings = self.closings.setdefault(supplier, Closings())
        self.lost_closings.setdefault(supplier, LostClosings(closings))
        self.statements[supplier] = closings.statements
        self.statements_version, closings.position = self.version, (self.epoch, self.version)
        return closings

    def _begin(self, generation: GenerationId) -> None:
        ended, self.generation, self.statements_version = self.generation, generation, self.version
        for supplier, closings in self.closings.items():
            last = closings.position
            self._closings_to_change(supplier)
            self.lost_closings[supplier].begin(ended, last)

    def _state(self, entry: Stated) -> None:
        supplier, host, revision = entry.supplier, entry.host, entry.statement.revision
        if any(each.names("host", supplier, host) for each in self._revoked_since(entry)):
            return
        if self.register.has_left(supplier, host):
            return
        lifted = self._lifted.get((supplier, host))
        if entry.revocations is None and lifted is not None and revision <= lifted + _REVOKED_REVISIONS:
            return  # before 0.5.0, only this told a late entry from one of the name's next holder
        (self.early_hosts.add if entry.revocations is None else self.early_hosts.discard)(host)
        hosts = self.statements.get(supplier, {})
        if host not in hosts or revision > hosts[host].revision:
            take = early_closings.take if entry.statement.files is None else Closings.take
            closings = self._closings_to_change(supplier)
            if entry.statement.generation == self.generation:
                self.lost_closings[supplier].take(host, entry.statement)
            take(closings, host, entry.statement)
            if self.register.is_short_lived(supplier, host):
                closings.short_lived.add(host)
            self.lasting_hosts[supplier] = closings.lasting
        if entry.revocations is None:
            self._bring_back(supplier, entry.statement)

    def _leave(self, supplier: str, host: str) -> None:
        self.register.leave(supplier, host)
        self.versions.pop((supplier, host), None)
        if host in self.statements.get(supplier, {}):
            closings = self._closings_to_change(supplier)
            self.lost_closings[supplier].retire(host)
            closings.retire(host)
            self.lasting_hosts[supplier] = closings.lasting
        if not self.statements.get(supplier):  # then no statement tells which of them are still held
            for model in self._remembered.of(supplier):
                self._remembered.discard(model)

    def _bring_back(self, supplier: str, statement: Statement) -> None:
        for name in sorted(statement.held):
            if (versions := self._set_aside.pop(f"{supplier}/{name}", None)) is not None:
                self._remembered.add(f"{supplier}/{name}", versions)

    def _revoke(self, revocation: Revocation, keeps_closings: bool) -> None:
        """A model stays only if no revoked host had it and another has. Hosts that are up offer anew."""
        supplier, ended = revocation.company, self.register.revoke(revocation)
        for made in list(self.tokens.values()):
            if revocation.names(made.token.owner.role, made.token.owner.company, made.token.owner.name):
                del self.tokens[made.token_sha256]
        hosts, theirs = self.statements.get(supplier, {}), set[str]()
        named = [host for host in hosts if revocation.names("host", supplier, host)]
        gone = [host for host in named if not self.register.holders_of(supplier, host)]
        if (
            supplier in self.closings
        ):  # also if none is gone: hosts may know closings that a restore has undone
            closings = self._closings_to_change(supplier)
            for host in gone:
                theirs.update(hosts[host].terms)
                self._lifted[supplier, host] = hosts[host].revision
                self.lost_closings[supplier].retire(host)
                (Closings.retire if keeps_closings else early_closings.retire)(closings, host)
            self.lasting_hosts[supplier] = closings.lasting
        if gone or revocation.name is None or any(each.role == "host" for each in ended):
            kept = {model for statement in hosts.values() for model in statement.terms} - theirs
            for model in self._remembered.of(supplier):
                if model.partition("/")[2] not in kept:
                    if not revocation.nonce:
                        self._set_aside[model] = self.models[model]
                    self._remembered.discard(model)
        for statement in () if revocation.nonce else hosts.values():
            self._bring_back(supplier, statement)
