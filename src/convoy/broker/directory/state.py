"""The directory: what every broker knows, as the sum of its log's entries.

Any broker may propose an entry, twice even, so whether it takes effect is decided here, the same way on
every broker.
"""

from collections import deque
from collections.abc import Mapping

from convoy.broker.directory import overridden
from convoy.broker.directory.answers import outcome_of
from convoy.broker.directory.batch_records import BatchRecords
from convoy.broker.directory.batches import Batch
from convoy.broker.directory.entries import (
    Abandoned,
    Admitted,
    Adopted,
    AnyEntry,
    Archived,
    BrokerAdded,
    BrokerLeaving,
    BrokerRemoved,
    BrokersLost,
    Cancelled,
    Counted,
    Decided,
    Deleted,
    Effect,
    Enrolled,
    GenerationBegun,
    HostLeft,
    Inherited,
    Invited,
    Kept,
    Location,
    LogsFound,
    LogsLost,
    LossesSettled,
    Met,
    MetricsToken,
    ModelKnown,
    Paused,
    Retention,
    Revoked,
    RevokedAgain,
    Seated,
    Seconded,
    ShareSet,
    SignedOut,
    SitesSet,
    Stated,
    TakenIn,
    TokenMade,
    TokenRevoked,
    Vouched,
    Withdrawn,
)
from convoy.broker.directory.identities import Identities
from convoy.broker.directory.keys import KeyRecords
from convoy.broker.directory.outcomes import Decisions
from convoy.broker.directory.supplier_records import SupplierRecords
from convoy.log.model import Past
from convoy.wire.messages.seating import RunSeats
from convoy.wire.trust.identity import Identity
from convoy.wire.trust.revocation import Revocation

_SIGN_OUTS = 1000  # far more than a user makes in the day that a cookie lasts


class Directory(BatchRecords):
    """The batches, brokers, models, members and settings, after the entries applied so far."""

    def __init__(self, founders: Mapping[str, Location]) -> None:
        self.founders = founders  # as this broker's file has them
        self.seats: dict[str, RunSeats] = {}  # by the run that owns them. Masters hold this very object
        self.past = Past()  # as the logs have it
        self.version = 0  # the index of the last entry applied
        self.epoch = 0  # of that entry
        self._clear_batches(self.founders)
        self._vouched_version = 0
        self.identities = Identities()
        self.suppliers = SupplierRecords(self.identities, lambda: (self.epoch, self.version))
        self.keys = KeyRecords()
        self.tokens: dict[str, TokenMade] = {}  # by hash
        self.versions: dict[tuple[str, str], str] = {}  # of Convoy, by company and name
        self.adopted: set[str] = set()  # capabilities
        self.metrics_token: MetricsToken | None = None
        self.signed_out: dict[Identity, deque[str]] = {}  # each user's latest dashboard sessions to end
        self.decisions = Decisions()
        self.shares: dict[str, float] = {}  # by company

    def apply(self, index: int, entry: AnyEntry) -> Effect | None:
        """Returns what took effect, for the broker to act on."""
        self.version = index
        effect = self._decide(entry) if isinstance(entry, Decided) else entry
        if isinstance(effect, Deleted) and self._spares(effect, effect.retention_days, self.retention_days):
            return None
        if effect is not None:
            self.keep_marks.cause = entry.claim.id if isinstance(entry, Decided) else str(index)
            retention = self.retention_in_force, self.rows_days
            self._take_effect(effect)
            if retention != (self.retention_in_force, self.rows_days):
                self.keep_marks.add_retention()
        return effect

    def _decide(self, entry: Decided) -> Effect | None:
        outcome = outcome_of(entry, self, self.tokens)
        if not self._is_too_late(entry) and self.decisions.decide(self.version, entry.claim, outcome):
            return None if outcome.refused else entry.effect
        return Abandoned(entry.effect.id) if isinstance(entry.effect, Batch) else None

    def _is_too_late(self, entry: Decided) -> bool:
        who, revoked = entry.by, self.identities.revoked_since(entry.revocations)
        return any(who and each.names(who.role, who.company, who.name) for each in revoked)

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
            case Kept():
                self._keep(entry.batch, entry.act if self.fate(entry.batch) == "committed" else None)
            case Archived():
                self._seal(entry)
            case TakenIn():
                self._take_in(entry)
            case Seated():
                entry.change.apply(self.seats)
            case Retention():
                self.retention_days, self.rows_days = entry.days, entry.rows_days
                self.is_retention_suspended, self.retention_overrides = False, entry.overrides
            case Vouched() if entry.version >= self._vouched_version:
                self._vouched_version, self.is_retention_suspended = self.version, True
                for token in self.identities.invitations:
                    self.identities.withdraw(token)
            case Counted():
                self.running_time.count(self.version, entry, lambda batch: self.fate(batch) == "committed")
            case BrokerAdded() | BrokerLeaving() | BrokerRemoved() | BrokersLost() | SitesSet():
                self.brokers_version = self.version
                self._change_brokers(entry)
            case LogsLost() if self.is_giving_up and entry.brokers_version == self.brokers_version:
                self._lose_logs(entry)
            case GenerationBegun():
                self.suppliers.begin_generation(entry)
            case LossesSettled() if entry.overrides > self.settled_overrides:
                overridden.settle(self, entry)
                if entry.overrides == self.past.overrides:  # the last
                    secrets = self.identities, self.tokens, self.metrics_token
                    self.metrics_token = overridden.end_secrets(self.past.waivers, *secrets)
            case ModelKnown():
                self.suppliers.add_model(entry)
            case Seconded():
                self.suppliers.note_seconded(entry)
            case Stated():
                self.suppliers.take_statement(entry)
            case Inherited():
                self.suppliers.inherit(entry)
            case Invited():
                self.identities.invite(entry)
            case Withdrawn():
                self.identities.withdraw(entry.token_sha256)
            case TokenMade():
                self.tokens.setdefault(entry.token_sha256, entry)
            case TokenRevoked():
                self.tokens.pop(entry.token_sha256, None)
            case Enrolled():
                self.identities.enrol(entry)
            case Met():
                for holder in entry.holders:
                    self.identities.meet(holder)
                for held in entry.keys + entry.replaced:
                    self.keys.add(held)
                self.versions.update({(company, name): each for company, name, each in entry.versions})
            case HostLeft():
                self.identities.leave(entry.supplier, entry.host)
                self.versions.pop((entry.supplier, entry.host), None)
                self.suppliers.forget_host(entry.supplier, entry.host)
            case Adopted():
                self.adopted.update(entry.capabilities)
            case Revoked():
                self._revoke(self.identities.scope(entry), entry.keeps_closings)
            case RevokedAgain() if entry.revocation.id not in self.identities.revocation_ids:
                self._revoke(entry.revocation, entry.keeps_closings)
            case SignedOut():
                self.signed_out.setdefault(entry.user, deque(maxlen=_SIGN_OUTS)).append(entry.session)
            case MetricsToken():
                self.metrics_token = entry

    def _revoke(self, revocation: Revocation, keeps_closings: bool) -> None:
        self.suppliers.revoke(revocation, self.identities.revoke(revocation), keeps_closings)
        for made in list(self.tokens.values()):
            if revocation.names(made.token.owner.role, made.token.owner.company, made.token.owner.name):
                del self.tokens[made.token_sha256]
