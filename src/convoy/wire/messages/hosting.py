"""Messages between a host and a broker that concern the host as a whole."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from convoy.scenario.model.interface import Interface, ProbedStart
from convoy.wire.messages.access_policy import Position, Shared, Statement
from convoy.wire.trust.revocation import Revocation

PLACE_STEPS_PER_S = 100  # a place is sized for a run of this pace

MOST_STUCK = 2000

Stuck = Literal["stopped", "disk"]  # why a worker does not get on, through no fault of a model's

# Hosts are other companies' machines, and masters compute with their figures. The decoder enforces these
# bounds, which also keep NaN out, and a figure beyond them closes the link.
Amount = Annotated[float, Meta(ge=0, le=1e12)]
Count = Annotated[int, Meta(ge=0, le=1 << 52)]
RestSeconds = Annotated[float, Meta(ge=0, le=60)]
Remark = Annotated[str, Meta(max_length=1000)]
# The hashes of a supplier's builds whose snapshots (`unfaithful`) or scouts have given wrong rows.
Builds = Annotated[list[Annotated[str, Meta(max_length=64)]], Meta(max_length=10_000)]


CompanyShare = Annotated[float, Meta(ge=0.001, le=1000)]


class Message(Struct, tag=True, array_like=True, gc=False):
    """The base of all that hosts and brokers send each other."""


class Limits(Struct, frozen=True, array_like=True):
    """Its owner's, on the instances of a model."""

    seats: Count | None = None
    instances: Count | None = None
    host_seats: Count | None = None


class Offered(Struct):
    """A model version that a host can run, with its cost there."""

    interface: Interface
    step_cost_s: Amount
    memory_bytes: Count
    current: bool = True  # False: its owner has replaced it, and only runs that pin it may use it
    seats: Count | None = None  # the most instances that this host will run for one customer
    shared_seats: Count | None = None  # likewise, on all the supplier's hosts together
    start: ProbedStart = ""
    probed_stop_s: Amount = 0.0  # the stop time that its probe told it, if any
    limits: Limits = Limits()  # from which `seats` and `shared_seats` follow
    is_contained: bool = False  # it keeps to its own memory and folders
    reaches_out: bool = False  # it has a server, the host's network or a shared path
    keeps_pure_states: bool = False  # so a later run can go on from a step with no replay
    sent_ahead: bool = False  # `interface` only names the build. The whole is the last that this link carried


Build = tuple[str, str]  # a model's name, and a hash


class Interfaces(Message):
    """Host to broker: encoded interfaces for its next Offer, which drops all that it does not name."""

    encoded: Annotated[list[bytes], Meta(max_length=20_000)]


class OfferHeard(Message):
    """Broker to host: once it has taken in each Interfaces and Offer."""

    lacking: list[Build] = []  # what it has left out of that Offer
    room_bytes: Count = 0  # for more offers of the supplier


class Offer(Message):
    """Host to broker: first on every connection, and again when its models or terms change."""

    models: list[Offered]
    cores: Annotated[float, Meta(ge=1e-6, le=1e12)]
    memory_bytes: int
    statement: Statement | None = None  # None: what it stated last still stands
    unfaithful: Builds = []
    unlike_scouts: Builds = []
    unready: list[str] = []  # models whose files it has yet to prepare. A predecessor may stand in as current
    coming: list[
        tuple[str, str]
    ] = []  # builds that it has yet to prepare again or to fetch, by model and hash
    unoffered: dict[str, int] = {}  # of `unready`, those that it has taken up, with a reason of `unoffered`
    # Opaque ids. A supplier's hosts that have one in common may share a machine or a scratch disk.
    surroundings: Annotated[tuple[Annotated[str, Meta(max_length=64)], ...], Meta(max_length=4)] = ()
    looks: bool = False  # its models come from a folder, so it answers a `Look`
    shares_vault: bool = False  # its supplier's other hosts can restore its snapshots


class Look(Message):
    """Broker to host, as a batch is submitted: which builds are these models' files right now?"""

    number: int
    models: list[str]


class Looked(Message):
    """Host to broker, once it has read its folder after that `Look`."""

    number: int
    builds: Annotated[dict[str, str], Meta(max_length=10_000)]  # none for a file that is new or gone


class Elsewhere(Message):
    """Broker to host: first on every connection, and again on a change. Its supplier's closings."""

    shared: list[Shared]  # as in the broker's directory, which may lag
    own: Statement | None  # the newest that the broker knows of this host
    position: Position = (0, 0)  # of the directory's entry that last changed the supplier's terms
    unsaved: list[Shared] = []  # what the broker has heard, and its directory lacks
    saved_revision: int = 0  # of this host's statement in that directory
    files: list[str] = []  # the builds that are any host's file there. They need no closing of their own
    hosts: list[str] = []  # the supplier's lasting ones in that directory


class Load(Message):
    """Host to broker: its heartbeat."""

    echo_s: Amount  # the last Pulse's `sent_s`, plus the time that the host has held it
    reserved_cores: Amount = 0.0
    reserved_bytes: Count = 0
    busy_cores: Amount = 0.0
    wanted_cores: Amount = 0.0  # what it would use if it had cores enough
    slowdown: Amount = 1.0  # if its processor is throttled: its work takes so many times the CPU time
    lag_s: Amount = 0.0  # how much longer a worker takes to answer than it would on this host at its best
    units: Count = 0
    draining: bool = False
    step_cpu_s: Amount = 0.0
    scout_cpu_s: Amount = 0.0
    disk_failed: bool = False  # it is draining because its audit log cannot be written
    stuck: Annotated[dict[str, Stuck], Meta(max_length=MOST_STUCK)] = {}  # by copy
    overtakes: bool = False  # earlier messages were waiting for the link
    seated: Annotated[dict[str, Count], Meta(max_length=20_000)] = {}  # the instances of models with seats
    rest_s: RestSeconds = 0.0  # as in the last Pulse. If not 0, it speaks only when asked, or when it drains


class Pulse(Message):
    """Broker to host: its heartbeat."""

    sent_s: float
    heir_cores: Amount = 0.0  # of the supplier's other hosts, which would take this one's groups
    unfaithful: Builds = []
    unlike_scouts: Builds = []
    rest_s: RestSeconds = 0.0  # if not 0, no run here needs the supplier, and the next may be so far off
    shares: dict[str, CompanyShare] = {}  # of those that have one, and have had a run with the supplier here


class Brokers(Message):
    """Broker to host: whom to dial. Of the proven lists, the one with the highest `version` counts."""

    version: tuple[int, int, int]  # `log.model.Past.overrides`, and its entry's epoch and index
    addresses: dict[str, str]  # name: "host:port"
    proven: bool  # the broker had caught up. Any other list may be old, and only adds brokers


class Pin(Struct, array_like=True, frozen=True, order=True):
    """A build that an unfinished run needs."""

    model: str
    sha256: Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]  # it becomes part of paths


class Pins(Message):
    """Broker to host: on every connection, and again on a change. Of its supplier, in this broker's logs."""

    builds: list[Pin]
    complete: bool  # False while the broker catches up, or has a log that it cannot speak for
    revoked: list[Revocation] = []  # hosts whose signatures in the vault no longer count
