"""The directory: what every broker knows, as the sum of its log's entries.

Any broker may propose an entry, twice even, so whether it takes effect is decided here, the same way on
every broker.
"""

from collections import deque
from collections.abc import Iterator, Mapping
from typing import Literal

from msgspec import structs

from convoy.broker import batches
from convoy.broker.batches import Batch, Slot
from convoy.broker.decisions import Decisions
from convoy.broker.entries import (
    Abandoned,
    AnyEntry,
    BrokerAdded,
    BrokerLeaving,
    BrokerRemoved,
    Cancelled,
    Decided,
    Deleted,
    Effect,
    Enrolled,
    Invited,
    LossesSettled,
    MetricsToken,
    ModelKnown,
    Retention,
    Revoked,
    SignedOut,
    Site,
    Stated,
    Withdrawn,
)
from convoy.wire.identity import Identity
from convoy.wire.requests import Act
from convoy.wire.terms import Statement

_REVOKED_REVISIONS = 1 << 20  # more than a host's statements can be ahead of the directory
_SIGN_OUTS = 1000  # far more than a user makes in the day that a cookie lasts

Fate = Literal["committed", "gone", "undecided"]


def _first_act(acts: dict[str, dict[int | None, Act]], target: str) -> Act | None:
    batch, index = batches.split(target)
    of_batch = acts.get(batch, {})
    return min(filter(None, [of_batch.get(index), of_batch.get(None)]), key=lambda act: act.at, default=None)


class Directory:
    """The batches, brokers, models, members and settings, after the entries applied so far."""

    def __init__(self, founders: Mapping[str, Site]) -> None:
        self._founders = founders
        self.clear()

    def clear(self) -> None:
        """Go back to before the first entry."""
        self.version = 0  # the index of the last entry applied
        self.brokers = dict(self._founders)
        self.brokers_version = 0
        self.leaving: set[str] = set()
        self.removed: set[str] = set()
        self.settled_overrides = 0
        self.counted_out: set[str] = set()  # removed brokers on which no later batch may have been placed
        self.models: dict[str, tuple[bytes, ...]] = {}
        self.statements: dict[str, dict[str, Statement]] = {}  # by supplier and host
        self.statements_version = 0
        self.batches: dict[str, Batch] = {}  # oldest first; a deleted one stays, without its details
        self.retention_days: float | None = None
        self.invitations: dict[str, Invited] = {}
        self.revocations: list[Revoked] = []
        self.metrics_token_sha256: str | None = None
        self.signed_out: dict[Identity, deque[str]] = {}  # each user's latest dashboard sessions to end
        self.decisions = Decisions()
        self.cancellations: dict[str, dict[int | None, Act]] = {}  # by batch and run; None for all its runs
        self.deletions: dict[str, dict[int | None, Act]] = {}
        self._by_key: dict[tuple[str, str], str] = {}
        self._abandoned: set[str] = set()
        self._deleted: dict[str, set[int]] = {}  # of batches that still have other runs
        self._enrolled: dict[str, list[Enrolled]] = {}  # by token
        self._host_keys: dict[str, tuple[str, str]] = {}  # by host: its supplier and key
        self._void: set[Enrolled | str] = set()  # enrolments and tokens that a revocation has ended

    def apply(self, index: int, entry: AnyEntry) -> Effect | None:
        """Returns what took effect, for the broker to act on."""
        self.version = index
        effect: Effect | None
        if not isinstance(entry, Decided):
            effect = entry
        elif self.decisions.decide(index, entry.claim, entry.outcome):
            effect = entry.effect
        else:
            effect = Abandoned(entry.effect.id) if isinstance(entry.effect, Batch) else None
        if isinstance(effect, Deleted) and effect.retention_days not in (None, self.retention_days):
            return None
        if effect is not None:
            self._take_effect(effect)
        return effect

    def _take_effect(self, entry: Effect) -> None:
        match entry:
            case Batch():
                self._commit(entry)
            case Abandoned() if entry.batch not in self.batches:
                self._abandoned.add(entry.batch)
            case Cancelled():
                self.cancellations.setdefault(entry.batch, {}).setdefault(entry.index, entry.act)
            case Deleted():
                self._delete(entry)
            case Retention():
                self.retention_days = entry.days
            case BrokerAdded() | BrokerLeaving() | BrokerRemoved():
                self._change_brokers(entry)
            case LossesSettled():
                self.settled_overrides = max(self.settled_overrides, entry.overrides)
            case ModelKnown():
                self.models[entry.model] = entry.versions
            case Stated():
                self._state(entry.supplier, entry.host, entry.statement)
            case Invited():
                self.invitations.setdefault(entry.token_sha256, entry)
            case Withdrawn():
                self._void.add(entry.token_sha256)
            case Enrolled():
                self._enrol(entry)
            case Revoked():
                self._revoke(entry)
            case SignedOut():
                self.signed_out.setdefault(entry.user, deque(maxlen=_SIGN_OUTS)).append(entry.session)
            case MetricsToken():
                self.metrics_token_sha256 = entry.token_sha256

    # Batches

    def batch_of_key(self, customer: str, key: str) -> Batch | None:
        return self.batches.get(self._by_key.get((customer, key), ""))

    def fate(self, run: str) -> Fate:
        batch_id, index = batches.split(run)
        batch = self.batches.get(batch_id)
        if batch is None:
            return "gone" if batch_id in self._abandoned else "undecided"
        return "committed" if batch.packed and index not in self._deleted.get(batch_id, ()) else "gone"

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

    def logs_of(self, batch: Batch) -> list[str]:
        """Those of its runs and shared tables that are not deleted."""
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
        return self.batches[batch_id], self.batches[batch_id].details.slots[index]

    def _commit(self, batch: Batch) -> None:
        if batch.id in self.batches or batch.id in self._abandoned:
            return
        if self.counted_out and any(self.counted_out.intersection(s.members) for s in batch.details.slots):
            self._abandoned.add(batch.id)  # it was stored before a removal, which has not counted it
        elif self._by_key.setdefault((batch.customer, batch.key), batch.id) == batch.id:
            self.batches[batch.id] = batch
        else:
            self._abandoned.add(batch.id)  # a retry through another broker got there first

    def _delete(self, entry: Deleted) -> None:
        batch = self.batches.get(entry.batch)
        if batch is None or not batch.packed:
            return
        if entry.act:
            self.deletions.setdefault(batch.id, {}).setdefault(entry.index, entry.act)
        deleted = self._deleted.setdefault(batch.id, set())
        if entry.index is not None:
            deleted.add(entry.index)
        if entry.index is None or len(deleted) == batch.runs:
            self.batches[batch.id] = structs.replace(batch, packed=b"")
            del self._deleted[batch.id]

    # Brokers

    def machines(self) -> dict[str, str]:
        """The machine of each broker that is to hold logs."""
        return {name: site.machine for name, site in self.brokers.items() if name not in self.leaving}

    def _change_brokers(self, entry: BrokerAdded | BrokerLeaving | BrokerRemoved) -> None:
        self.brokers_version = self.version
        if isinstance(entry, BrokerAdded):
            if entry.name not in self.removed | self.leaving:
                self.brokers[entry.name] = entry.site
        elif isinstance(entry, BrokerLeaving):
            if entry.name in self.brokers and len(self.machines()) > 1:
                self.leaving.add(entry.name)
        elif entry.name in self.leaving and entry.counted_batches in (None, len(self.batches)):
            if entry.counted_batches is not None:
                self.counted_out.add(entry.name)
            self.leaving.remove(entry.name)
            self.removed.add(entry.name)
            del self.brokers[entry.name]

    # Terms

    def _state(self, supplier: str, host: str, statement: Statement) -> None:
        hosts = self.statements.setdefault(supplier, {})
        if host not in hosts or statement.revision > hosts[host].revision:
            hosts[host], self.statements_version = statement, self.version

    def _lift_terms(self, entry: Revoked) -> None:
        """An empty statement far ahead, so that an entry that was on its way cannot bring them back."""
        hosts = self.statements.get(entry.company, {})
        for host in list(hosts) if entry.name is None else [entry.name]:
            revision = hosts[host].revision if host in hosts else 0
            self._state(entry.company, host, Statement(min(revision + _REVOKED_REVISIONS, 1 << 52), {}))

    # Enrolment

    def parties(self) -> set[tuple[str, str | None]]:
        """Each company that the directory names, alone and with each name that it has enrolled."""
        companies = {batch.customer for batch in self.batches.values()}
        companies.update(invitation.company for invitation in self.invitations.values())
        enrolled = [entry for entries in self._enrolled.values() for entry in entries]
        named = [(self.invitations[entry.token_sha256].company, entry.name) for entry in enrolled]
        named += [(supplier, host) for supplier, hosts in self.statements.items() for host in hosts]
        return {*named, *((company, None) for company in companies)}

    def enrolments(self) -> Iterator[tuple[Invited, Enrolled]]:
        """Those that have not been revoked."""
        for token, enrolled in self._enrolled.items():
            yield from ((self.invitations[token], entry) for entry in enrolled if entry not in self._void)

    def uses_left(self, token_sha256: str) -> int:
        """Of an invitation, whether or not it has expired."""
        used = len(self._enrolled.get(token_sha256, ()))
        return 0 if token_sha256 in self._void else self.invitations[token_sha256].uses - used

    def is_enrolled(self, entry: Enrolled) -> bool:
        """Whether this token has been spent on this name and key."""
        return any(
            (earlier.name, earlier.key_sha256) == (entry.name, entry.key_sha256) and earlier not in self._void
            for earlier in self._enrolled.get(entry.token_sha256, ())
        )

    def has_revoked(self, company: str, name: str) -> bool:
        return any(entry.company == company and entry.name in (None, name) for entry in self.revocations)

    def objection(self, entry: Enrolled) -> str | None:
        """Why this enrolment cannot be granted."""
        invitation = self.invitations.get(entry.token_sha256)
        if invitation is None:
            return "this cluster knows no such invitation; ask the operator for a new one"
        if entry.token_sha256 in self._void:
            return "the invitation was revoked; ask the operator for a new one"
        if entry.unix_s > invitation.expires_unix_s:
            return "the invitation has expired; ask the operator for a new one"
        if len(self._enrolled.get(entry.token_sha256, ())) >= invitation.uses:
            return "the invitation has been used; ask the operator for a new one"
        holder = (invitation.company, entry.key_sha256)
        if invitation.role == "host" and self._host_keys.get(entry.name, holder) != holder:
            return f"a host named {entry.name} is enrolled; choose another name, or have that one revoked"
        return None

    def _enrol(self, entry: Enrolled) -> None:
        if self.is_enrolled(entry) or self.objection(entry):
            return
        self._enrolled.setdefault(entry.token_sha256, []).append(entry)
        invitation = self.invitations[entry.token_sha256]
        if invitation.role == "host":
            self._host_keys[entry.name] = (invitation.company, entry.key_sha256)

    def _revoke(self, entry: Revoked) -> None:
        """Also voids the invitations that the revoked party holds, or it could simply enrol again."""
        self.revocations.append(entry)
        self._lift_terms(entry)
        for token, invitation in self.invitations.items():
            if invitation.company != entry.company or (entry.name is None and invitation.role == "operator"):
                continue
            covered = [e for e in self._enrolled.get(token, ()) if entry.name in (None, e.name)]
            if covered or entry.name is None:
                self._void.update([token, *covered])
        for name, (supplier, _) in list(self._host_keys.items()):
            if supplier == entry.company and entry.name in (None, name):
                del self._host_keys[name]
