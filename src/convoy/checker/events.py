"""The lines of a record. Times are Unix times."""

from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

NEVER_S = 1e12  # when a fault ends that outlasts the record
ENDED = ("finished", "failed", "cancelled")
Effect = Literal[
    "outage",  # the nodes reach no other node, though a client may reach them
    "partial",  # some of the nodes' links fail, or fail one way
    "guest",  # a further broker, from its joining until it is forgotten
    "removal",  # a broker of the profile leaves for good, from the command until it is forgotten
    "worker",
    "drain",
    "harmless",
]


class Event(Struct, tag=str.lower, tag_field="event", kw_only=True, omit_defaults=True):
    """One line of a record."""


class Setup(Event, kw_only=True):
    """The cluster on which the record was made."""

    tag: str  # begins the name of every run of this record
    brokers: list[str]
    hosts: dict[str, str]  # each host's supplier
    replicas: int
    all_faults_recorded: bool  # false where they come from outside
    marks_its_end: bool = False  # older records end with their final status
    notes_priorities: bool = False
    began_empty: bool = False  # no host held a unit, so nobody else seems to use the cluster
    seats: int | None = None  # of each model
    all_pure: bool = False  # every model has pure images, so saving goes on while a lost copy is replayed
    start_s: dict[str, float] = {}  # how long the models that are built to start slowly take
    sites: dict[str, str] = {}  # each broker's
    logs_follow_sites: bool = False  # none had yet to move, so none should have a majority in one of three


class End(Event, kw_only=True):
    """The recorder has finished, so the record is whole."""

    at_s: float


class UnitOnHost(Struct, omit_defaults=True):
    """A unit, as a status showed it."""

    model: str
    host: str | None
    step_cost_s: float | None = None


class Rebuild(Struct):
    """A recovery or a move, as a status listed it."""

    unit: str
    from_step: int
    to_step: int
    number: int = 0
    from_image: bool = False
    is_pure: bool = False
    stood_in: bool = False

    @property
    def is_restore(self) -> bool:
        return self.from_step > 0 and not self.stood_in


class Loop(Struct, omit_defaults=True):
    """A loop's scouts, as a status showed them."""

    window_steps: int = 0
    scout_steps_per_step: float = 0.0
    scouts_off: str | None = None


class Run(Struct, omit_defaults=True):
    """A run, as `convoy status --json` shows it."""

    id: str
    name: str
    batch: str
    state: str
    saved_step: int | None
    steps: int
    master: str | None = None
    units: dict[str, UnitOnHost] = {}
    waiting_for: list[str] = []
    error: str | None = None
    recoveries: list[Rebuild] = []
    moves: list[Rebuild] = []
    loops: list[Loop] = []
    computed_step: int | None = None
    repeated_step: int | None = None
    confirmed_step: int | None = None
    stopped_by: str | None = None
    submitted_by: str | None = None
    cancelled_by: str | None = None
    notes: list[str] = []

    @property
    def has_begun(self) -> bool:
        """Whether its units have given row 0, which may not be saved yet."""
        return any(step is not None and step >= 0 for step in (self.saved_step, self.computed_step))

    @property
    def is_computed(self) -> bool:
        """Whether it has taken its last step, so that only second copies are still at work."""
        return max(self.saved_step or 0, self.computed_step or 0) >= self.steps

    @property
    def is_under_way(self) -> bool:
        """A run without a majority may have ended."""
        return self.state not in ENDED and self.saved_step is not None


class Call(Event, kw_only=True):
    """A client's request, with when it was asked and answered."""

    asked_s: float
    answered_s: float
    broker: str | None = None  # None: the client could use any
    error: str | None = None
    refused: bool = False  # otherwise an error leaves the outcome open


class Submit(Call, kw_only=True):
    """A submission, and the ids that it got."""

    key: str
    scenarios: dict[str, str]  # each run's name, and its file
    valid: bool = True
    scouts: bool = True
    priority: int = 0
    batch: str | None = None
    ids: dict[str, str] = {}  # by name


class Status(Call, kw_only=True):
    """A request for status, and the runs that it showed."""

    targets: list[str]
    runs: list[Run] = []
    final: bool = False  # of every batch that the cluster lists, after healing
    alone: bool = False  # the same, from one broker


class Cancel(Call, kw_only=True):
    """A cancellation, and the runs that it showed."""

    target: str
    runs: list[Run] = []


class Delete(Call, kw_only=True):
    """A request to delete a batch."""

    target: str  # a batch


class Late(Call, kw_only=True):
    """A copy of a refused deletion, with the same ticket, that reaches a broker long after the refusal."""

    target: str


class Hosts(Call, kw_only=True):
    """After the last run has ended."""

    units: dict[str, int] = {}  # of each connected host


class Manifest(Struct):
    """The parts of a result's manifest that can be checked."""

    rows: int
    partial: bool
    digest: str
    builds: dict[str, str]  # each unit's SHA-256


class Rows(Call, kw_only=True):
    """A fetch of a run's result."""

    run: str
    whole: bool = False  # asked for without --partial
    manifest: Manifest | None = None
    count: int = 0
    pieces: list[str] = []
    final: bool = False


class Fault(Event, kw_only=True):
    """It may have held from `began_s` to `ended_s`, and surely did from `held_s` to `lifted_s`."""

    effect: Effect
    what: str
    nodes: list[str]
    began_s: float
    held_s: float
    lifted_s: float
    ended_s: float
    shared: bool = False  # of a worker's fault: it hit a driver, the workers' parent or the preparer
    copies: int | None = None  # the most that a driver had then

    @property
    def most_runs(self) -> int | None:
        """How many had a copy in what it hit. None if all on its hosts may have."""
        return self.copies if self.shared or self.effect != "worker" else 1


class Inspection(Event, kw_only=True):
    """A look at nodes from their own machine."""

    of: Literal["disks", "vaults", "sockets", "logs", "processes", "members"]
    amount: int  # bytes, objects, processes or lines that were looked at
    findings: list[str] = []


class Watched(Event, tag="start", kw_only=True):
    """From here on the node is watched."""

    node: str
    at_s: float


class Exit(Event, kw_only=True):
    """A node's process ended."""

    node: str
    at_s: float
    status: int


decoder = msgspec.json.Decoder(
    Setup
    | End
    | Submit
    | Status
    | Cancel
    | Delete
    | Late
    | Hosts
    | Rows
    | Fault
    | Inspection
    | Watched
    | Exit
)


def append(path: Path, event: Event) -> None:
    with path.open("ab") as file:
        file.write(msgspec.json.encode(event) + b"\n")


def told(call: Call) -> str:
    """Who said it and when, so that it can be found in the record and in the nodes' logs."""
    return f"{call.broker or 'a broker'} at {call.asked_s:.2f} (+{call.answered_s - call.asked_s:.2f} s)"
