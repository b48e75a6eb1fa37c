"""What customers ask of a broker, and what it replies. Operators may ask all this too, and what `admin` has.

Any broker answers any request. Each request gets exactly one reply with the same `id`: the one that
its docstring names, or a `Failure`. Replies may come in any order. Every request may be sent again,
to the same broker or another. For a `Change`, its ticket makes that safe: see `broker.cluster.idempotency`.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from convoy.capabilities import Needs
from convoy.scenario.model.interface import Interface
from convoy.scenario.model.rules import Rules
from convoy.wire.formats.records import Job
from convoy.wire.formats.shared_tables import Numbers
from convoy.wire.messages.receipts import Receipt, Receipts
from convoy.wire.messages.status import HostStatus, RunStatus, State
from convoy.wire.messages.survival import Survival
from convoy.wire.messages.verdicts import Judgement
from convoy.wire.trust.tokens import LABEL_CHARACTERS, Scope, Token

MAX_PAGE_BYTES = 8 << 20
PAGE_RUNS = 5000  # the most statuses in one reply
AWAITED_RUNS = 64
MAX_DIGEST_BYTES = 32 << 20  # of the rows in one digest
MAX_JUDGED_RUNS = 50  # in one request
MAX_RECALLED_RUNS = 500
MAX_OPEN_REQUESTS = 64  # on one connection


class Request(Struct, tag=True, kw_only=True):
    """The base of all requests."""

    id: int = 0  # chosen by the client
    needs: Needs = ()  # the session fills it in
    has_choice: bool = False  # the client can ask another broker, and asks this one again if that fails


class Reply(Struct, tag=True, kw_only=True):
    """The base of all replies. It has the id of its request."""

    id: int = 0


class Failure(Reply):
    """`refused`: nothing changed, and asking again will not help. Otherwise, try again or elsewhere."""

    text: str
    refused: bool


class Done(Reply):
    """A request was carried out."""

    text: str = ""  # what happened, for people


class Shown(Request):
    """Client to broker: first on a connection. It has no reply, but asks for a `Given` before the others'."""

    receipts: Receipts


class Given(Reply):
    """Broker to client: a receipt for the directory, whenever that has grown."""

    receipt: Receipt


# Changing anything


class Ticket(Struct, frozen=True):
    """Marks all copies of one request for a change, so that it is decided once."""

    nonce: Annotated[str, Meta(max_length=32)]
    version: int  # of the directory


class GetTicket(Request):
    """Reply: Issued. It changes nothing."""

    may_be_stale: bool = False  # for a Vouch, which brokers without a majority take too


class Issued(Reply):
    """A new ticket."""

    ticket: Ticket
    code_folders: list[str] = []  # for an operator: where the brokers keep their codes; see `machine_code`


class Change(Request, kw_only=True):
    """All copies with one ticket get the same outcome, and take effect at most once between them."""

    ticket: Ticket | None = None  # the session fills it in


class Void(Reply):
    """To any Change: no copy with this ticket has taken effect or ever will. Begin again with a new one."""


# Submitting


class Submit(Change):
    """Accept all the scenarios or none. Reply: Submitted.

    A `key` that was accepted gets the same batch back, for the same scenarios and options.
    """

    key: str
    scenarios: bytes  # from `packing.pack_scenarios`
    priority: int = 0
    scouts: bool = True
    cold: bool = False
    name: str | None = None  # of the batch


class Check(Request):
    """All that Submit checks, with nothing stored. Reply: Checked."""

    scenarios: bytes
    scouts: bool = True
    jobs: bool = False  # also send the resolved scenarios


class Accepted(Struct):
    """One run of a submitted batch."""

    id: str
    name: str


class Submitted(Reply):
    """A batch was accepted."""

    batch: str
    runs: list[Accepted]  # in the order of the scenarios
    notes: list[str]  # each different note once


class Checked(Reply):
    """A batch would be accepted."""

    notes: list[str]
    result_bytes: int  # of all the saved rows, before compression
    packed_jobs: list[bytes] = []  # from `packing.JobPacker`
    jobs: list[Job] = []  # the client unpacks them into this; their ids are empty


# Looking


class GetStatus(Request):
    """Reply: Statuses. `targets` are ids of runs or batches; none means the newest batches."""

    targets: list[str] = []
    brief: bool = False  # of several runs, leave out the units, loops and moves, which are most of the work
    current: bool = False  # fail rather than give a stale answer
    rest_of: Literal["status", "cancel"] | None = None  # the targets are the `rest` of the reply to that
    summary: bool = False  # of a large batch, only count the runs that wait or have ended: see `Unlisted`
    named: str | None = None  # in place of targets: the reply need only have the newest runs of this name
    wait_s: float = 0.0  # it may first wait so long for all of a few runs to end: up to AWAITED_RUNS


class Unlisted(Struct):
    """Those of a batch's runs that a summary leaves out. It lists all under way, and some others."""

    batch: str
    counts: dict[State, int]
    warned: int  # of the finished, those with warnings
    waits_for: str  # what the queued wait for, in a sentence


class Statuses(Reply):
    """The status of each run that was asked about."""

    runs: list[RunStatus]  # in the order of submission
    older_runs: int = 0  # left out of an answer without targets
    stale: bool = False  # the broker has no majority: all runs show as stalled, and the list may be old
    asker: str = ""  # the name that `submitted_by` has for the asker's own runs
    rest: list[str] = []  # the ids of later runs, for which this page had no room
    unlisted: list[Unlisted] = []


class GetRunIds(Request):
    """A batch's runs, for those who ask for their statuses a few at a time. Reply: RunIds."""

    target: str


class RunIds(Reply):
    """The runs that a target stands for."""

    ids: list[str]


class GetBatches(Request):
    """Reply: Batches."""

    deleted: bool = False  # also list those that are


class Act(Struct, frozen=True):
    """Who did something, and when. The directory stores these."""

    by: str
    at: float  # a Unix time


class BatchStatus(Struct):
    """A batch, and who did what to it."""

    id: str
    customer: str
    runs: int
    submitted_at: float
    priority: int
    submitted_by: str | None = None  # None: before names were recorded
    cancelled: Act | None = None  # the first cancellation of any of its runs
    deleted: Act | None = None  # the latest deletion of any
    kept: Act | None = None  # so that the retention spares it
    is_archived: bool = False
    has_rows: bool = True  # False: the retention has left only its statuses and its report
    name: str | None = None


class Batches(Reply):
    """The batches that the asker may see."""

    batches: list[BatchStatus]  # oldest first


class GetModels(Request):
    """Reply: Models."""

    first: str = ""  # the `next` of the page before


class Models(Reply):
    """The models that the asker may run."""

    models: list[Interface]  # the current version of each, by name
    hosts: dict[str, int]  # SUPPLIER/MODEL: how many connected hosts offer that version
    older: list[Interface] = []  # versions that a scenario can still pin
    step_costs_s: dict[str, float] = {}  # SUPPLIER/MODEL: the median of what its hosts measured
    next: str | None = None  # the first model for which this page had no room


class GetHosts(Request):
    """Reply: Hosts. A customer sees the hosts of the suppliers that share a model with it."""


class Hosts(Reply):
    """The hosts that the asker may see."""

    hosts: list[HostStatus]


class GetBrokers(Request):
    """Reply: BrokerList."""

    current: bool = False  # fail rather than give a stale answer
    survival: bool = False  # also find out which losses the cluster survives, by a look at every log


class BrokerStatus(Struct):
    """A broker, as `convoy broker list` shows it."""

    name: str
    address: str  # where hosts and customers reach it
    machine: str
    state: Literal["up", "down", "starting", "stopping", "cut off", "disk failed", "data lost"]
    leaving: bool = False  # its logs are moving to other brokers
    masters: int | None = None  # runs that it leads; None while it is down
    logs: int | None = None
    free_bytes: int | None = None
    waits_because: str | None = None  # why it is still leaving
    site: str | None = None
    version: str | None = None  # of Convoy; None while it is down
    slow: bool = False  # so it leads no runs
    archive_trouble: str | None = None  # for operators only


class BrokerList(Reply):
    """All the brokers, as the one that answers sees them."""

    brokers: list[BrokerStatus]
    stale: bool = False  # the broker has no majority, so its list may be old
    retention_days: float | None = None
    doubt: str | None = None  # why it serves no customer, though it has not halted
    suspended_retention_days: float | None = None  # the setting, if a vouching has put it out of force
    removed: list[str] = []
    survives: Survival | None = None  # if it was asked for, and the brokers can tell
    shares: dict[str, float] = {}  # of the companies that were given one
    rows_retention_days: float | None = None
    is_whole: bool = (
        True  # only an operator gets `shares`, and a broker's `waits_because` and `archive_trouble`
    )


class GetJob(Request):
    """Reply: RunJob."""

    run: str
    has_rows: bool = False  # then no replica answers that lacks them, as it may have earlier platforms too


class RunJob(Reply):
    """What a run was submitted to do."""

    job: Job  # without the numbers of its shared tables


class GetTable(Request):
    """One of the `shared` tables of a run's job. Reply: SharedTable."""

    run: str
    number: int


class SharedTable(Reply):
    """The numbers of a table that runs share."""

    numbers: Numbers


class GetRows(Request):
    """A page of saved rows. Reply: Rows. Ask for the next page when there is room for it."""

    run: str
    first_step: int = 0
    limit_bytes: int = 2 << 20  # packed; at most MAX_PAGE_BYTES, but a page holds at least one block
    digest_steps: int = 0  # instead of a page, the digest of this many rows, if it is to be had


class Rows(Reply):
    """Consecutive blocks for `blocks.unpack`. The first holds `first_step`, and may begin before it.

    No blocks means that `first_step` is not saved: not yet, or, if the run has `ended`, never. Every row
    up to a `saved_step` that status has shown can be had.
    """

    blocks: list[bytes]
    next_step: int
    ended: bool  # the run is over, and has no row from `next_step` on
    sha256: bytes = b""  # in place of blocks: of the unpacked rows that `digest_steps` asked for


class GetVerdicts(Request):
    """Judge the rows of each run up to a step that status has shown. Reply: Verdicts."""

    last_steps: dict[str, int]  # by run
    rules: Rules | None = None  # instead of each run's own
    plots: bool = False
    brief: bool = False  # a run with no rules needs no settings either, and so no judge
    at_hand: bool = False  # read no rows, and give None where that would take any. It is quick for many runs


class Verdicts(Reply):
    """What some runs' checks and figures came to."""

    judgements: list[Judgement | None]  # in the order of the runs


# Ending


class Cancel(Change):
    """Cancel a run or a batch. Reply: Statuses, once each has ended or is seen to lack its brokers.

    One that lacks them is cancelled when they return.
    """

    target: str
    not_mine: bool = False  # even if a colleague submitted it


class Pause(Change):
    """Start no more of a batch's runs, or go on with it. Reply: Done."""

    target: str
    not_mine: bool = False
    resumes: bool = False


class Keep(Change):
    """Exempt a batch from the retention, or no longer. Reply: Done."""

    target: str
    not_mine: bool = False
    off: bool = False


class Delete(Change):
    """Delete an ended run or a batch of ended runs, for good. Reply: Done."""

    target: str
    not_mine: bool = False  # even if a colleague submitted it


# Tokens for plain HTTP


class MakeToken(Change):
    """Let a bearer token act as the caller under /v1. Reply: Done."""

    token_sha256: str
    scope: Scope
    days: float
    label: Annotated[str, Meta(max_length=LABEL_CHARACTERS)]


class RevokeToken(Change):
    """Reply: Done."""

    token: str  # its id


class GetTokens(Request):
    """Reply: TokenList."""


class TokenList(Reply):
    """Those that the caller may revoke, oldest first."""

    tokens: list[Token]


CustomerRequest = (
    Submit | Check | GetStatus | GetBatches | GetModels | GetHosts | GetBrokers | GetJob | GetRows
    | GetRunIds | GetTable | GetVerdicts | GetTicket | Cancel | Delete | Pause | Keep
    | MakeToken | RevokeToken | GetTokens
)  # fmt: skip
CustomerReply = (
    Failure | Done | Submitted | Checked | Statuses | Batches | Models | Hosts | BrokerList | RunJob | Rows
    | RunIds | SharedTable | Verdicts | Issued | Void | TokenList
)  # fmt: skip
