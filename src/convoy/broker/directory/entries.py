"""The entries of the directory's log.

They are stored under their classes' names, so none may be renamed. A field may be added, but never changed
or removed.
"""

from collections.abc import Mapping

from msgspec import Struct, field

from convoy.broker.base.topology import Topology
from convoy.broker.directory.backlog import Moves
from convoy.broker.directory.batches import Batch
from convoy.broker.directory.outcomes import Claim, Outcome
from convoy.wire.messages.access_policy import Shared, Statement
from convoy.wire.messages.requests import Act
from convoy.wire.messages.seating import SeatChange
from convoy.wire.trust.identity import Identity, InvitedRole
from convoy.wire.trust.revocation import Holder, Key, Replaced, Revocation
from convoy.wire.trust.tokens import Token


class Location(Struct, frozen=True):
    """Where a broker is."""

    address: str
    machine: str
    public_address: str | None = None  # for hosts and customers, where it differs
    site: str | None = None  # machines that can be lost together, such as those of a data centre


def topology_of(brokers: Mapping[str, Location], replicas: int) -> Topology:
    machines = {name: each.machine for name, each in brokers.items()}
    return Topology(machines, {name: each.site for name, each in brokers.items()}, replicas)


class Entry(Struct, frozen=True, tag=True):
    """A record of the directory's log."""


class BrokerAdded(Entry, frozen=True):
    """A broker joins, or has a new address."""

    name: str
    location: Location = field(name="site")  # as it was stored before there were sites


class SitesSet(Entry, frozen=True):
    """The brokers on these machines are in these sites."""

    sites: dict[str, str]  # by machine


class BrokerLeaving(Entry, frozen=True):
    """A broker's logs are to move to the others."""

    name: str
    others: tuple[str, ...] = ()  # that leave with it, as their site is retired


class BrokerRemoved(Entry, frozen=True):
    """No log names this broker any longer."""

    name: str
    counted_batches: int | None = None  # those that this was shown for; the entry is void if there are more


class BrokersLost(Entry, frozen=True):
    """These brokers leave, and are refused from now on. See `upkeep.lost_logs`."""

    names: tuple[str, ...]


class LogsLost(Entry, frozen=True):
    """These logs have no majority any more. Each begins anew on one broker, from that one's copy.

    An entry that names none ends the search for such logs.
    """

    keepers: dict[str, str]  # by log: that broker
    cut_short: list[str]  # the runs whose end that copy lacks. They can only be ended
    brokers_version: int  # for which they were chosen; the entry is void for another


class GenerationBegun(Entry, frozen=True):
    """Only up to 0.6.0: an override may have undone entries before this one. See `overridden`."""

    generation: tuple[int, bytes]


class LossesSettled(Entry, frozen=True):
    """Only up to 0.6.0: the brokers have dealt with so many overrides. See `overridden`."""

    overrides: int


class ModelKnown(Entry, frozen=True):
    """The versions of a model that hosts offer."""

    model: str
    versions: tuple[bytes, ...]  # encoded Interfaces, the current one first
    revocations: int | None = None  # as in `Stated`


class Seconded(Entry, frozen=True):
    """The platforms of a model whose probe's rows two hosts have given, so that they are no host's error."""

    model: str
    platforms: tuple[tuple[str, str], ...]  # each after its build's hash


class Stated(Entry, frozen=True):
    """A host's terms and builds, and what its owner has reopened. See `closings`."""

    supplier: str
    host: str
    statement: Statement
    revocations: int | None = None  # how many its proposer knew of; a later one of the sender voids it


class Inherited(Entry, frozen=True):
    """A supplier's closings in the cluster from which this one was recovered."""

    supplier: str
    closings: tuple[Shared, ...]


class Abandoned(Entry, frozen=True):
    """This batch can no longer be committed, so its logs can go. Too late if it has been."""

    batch: str


class Deleted(Entry, frozen=True):
    """A batch or one of its runs is deleted."""

    batch: str
    index: int | None  # None: all its runs
    act: Act | None = None
    retention_days: float | None = None  # if that is why: the entry is void under another setting
    is_inferred: bool = False  # nobody asked: no copy was found, so none is pruned. A found seal undoes it.
    spares_successors: bool = False  # the entry is void while one may need the batch's logs


class Kept(Entry, frozen=True):
    """The retention spares a batch."""

    batch: str
    act: Act | None  # None: no longer


class Archived(Entry, frozen=True):
    """A batch's seal: all of it is in the archives, and was read back, so its logs are dropped."""

    batch: str
    index: str  # the file that names all the others
    ended_at: float
    has_rows: bool
    replaces: str | None  # the index of its last seal; the entry is void after any other
    rows_days: float | None = None  # if that is why rows are gone: the entry is void under another setting
    was_found: bool = False  # in the archive, after a loss. That is no reason to remove rows.
    spares_successors: bool = False  # as in `Deleted`


class TakenIn(Entry, frozen=True):
    """Up to 0.6.0: an archived batch that the directory lacked, as it was restored from an older backup."""

    batch: Batch
    seal: Archived
    kept: Act | None = None


class ArchiveRead(Entry, frozen=True):
    """Written up to 0.6.0. It has no effect."""


class Booted(Entry, frozen=True):
    """Written up to 0.6.0. It has no effect."""


class Cancelled(Entry, frozen=True):
    """Whichever broker leads these runs, now or later, ends them."""

    batch: str
    index: int | None  # None: all its runs
    act: Act


class Admitted(Entry, frozen=True):
    """Runs of large batches get their logs, may start, or have ended. See `backlog`."""

    moves: dict[str, Moves]  # by batch
    overrides: int | None = None  # only up to 0.6.0: it is void once a later one is settled


class LogsFound(Entry, frozen=True):
    """Only up to 0.6.0: these runs have logs, though an override has undone their admission."""

    runs: list[str]


class Paused(Entry, frozen=True):
    """No more of a batch's runs start."""

    batch: str
    act: Act | None  # None: they do again


class ShareSet(Entry, frozen=True):
    """A company's weight in admission. Those that have none count as 1."""

    company: str
    share: float


class Seated(Entry, frozen=True):
    """Runs get seats, or give them back. See `master.placement.seat_owners`."""

    change: SeatChange


class Retention(Entry, frozen=True):
    """How long ended batches are kept."""

    days: float | None
    overrides: int = 0  # only up to 0.6.0: how many there had been; one more suspended the setting
    rows_days: float | None = None  # after which an archived batch keeps only its figures


class Vouched(Entry, frozen=True):
    """An operator ends a doubt. It suspends the retention and voids invitations, as they may be old."""

    version: int  # of the directory at the time, so that a repeated entry does nothing


class Counted(Entry, frozen=True):
    """The cluster's running time, as most machines have measured it. See `upkeep.retention`."""

    total_s: float
    ended: tuple[str, ...]  # batches whose runs had all ended by then, and that no earlier entry names
    follows: int | None = None  # the entry that it adds to; it is void after any other. None before 0.6.0


class Invited(Entry, frozen=True):
    """An invitation was made."""

    token_sha256: str
    role: InvitedRole
    company: str
    expires_unix_s: float
    uses: int
    by: Identity | None = None  # whose revocation withdraws it
    waivers: int = 0  # only up to 0.6.0: see `overridden`
    lapse_s: float | None = None  # of short-lived hosts


class Withdrawn(Entry, frozen=True):
    """Nobody more may enrol with this invitation."""

    token_sha256: str


class Enrolled(Entry, frozen=True):
    """An invitation was used."""

    token_sha256: str
    name: str
    key_sha256: str
    unix_s: float
    # The ids of the name's revocations when the request was begun; one more voids it. None before 0.5.0.
    ticket: tuple[str, ...] | None = None


class Met(Entry, frozen=True):
    """These credentials exist, though no `Enrolled` says so."""

    holders: tuple[Holder, ...]
    versions: tuple[tuple[str, str, str], ...] = ()  # a company, a name, and the release that it now runs
    keys: tuple[Key, ...] = ()
    replaced: tuple[Replaced, ...] = ()


class HostLeft(Entry, frozen=True):
    """Nobody waits for this host any more, and its name is free. What it has closed stays closed."""

    supplier: str
    host: str


class Adopted(Entry, frozen=True):
    """Every broker has these capabilities, so all may use them, and none may go back. See `adoption`."""

    capabilities: tuple[str, ...]


class Revoked(Entry, frozen=True):
    """The keys and invitations that the party has at this entry are void. See `Revocation`."""

    company: str
    name: str | None  # None: all but its operators
    unix_s: float
    nonce: str = ""
    keeps_closings: bool = False  # before 0.6.0 it lifted its hosts' terms


class RevokedAgain(Entry, frozen=True):
    """A revocation that a broker had kept, and that a restore took out of the directory."""

    revocation: Revocation
    keeps_closings: bool = False  # as in `Revoked`


class MetricsToken(Entry, frozen=True):
    """The token for /metrics, which replaces the last."""

    token_sha256: str
    waivers: int | None = None  # as in Invited


class TokenMade(Entry, frozen=True):
    """A token for /v1."""

    token_sha256: str
    token: Token
    waivers: int = 0  # as in Invited


class TokenRevoked(Entry, frozen=True):
    """That token opens nothing any more."""

    token_sha256: str


class SignedOut(Entry, frozen=True):
    """A dashboard cookie is void, and with it every copy."""

    user: Identity
    session: str


Effect = (
    Batch | Abandoned | Cancelled | Deleted | Retention | BrokerAdded | BrokerLeaving | BrokerRemoved
    | ModelKnown | Invited | Withdrawn | Enrolled | Revoked | MetricsToken | Stated | LossesSettled
    | SignedOut | Met | RevokedAgain | Counted | Vouched | SitesSet | Adopted | HostLeft | GenerationBegun
    | Admitted | LogsFound | Paused | ShareSet | Seated | Kept | Archived | TokenMade | TokenRevoked
    | BrokersLost | LogsLost | Inherited
    | TakenIn | ArchiveRead | Booted | Seconded
)  # fmt: skip


class Decided(Entry, frozen=True):
    """What one broker made of a client's request. See `tickets`."""

    claim: Claim
    outcome: Outcome
    effect: Effect | None
    by: Identity | None = None
    revocations: int | None = None  # as in `Stated`


AnyEntry = Effect | Decided
