"""What brokers say to each other, apart from the replica protocol of `convoy.log`."""

from typing import Literal

from msgspec import Raw, Struct

from convoy.wire.messages.saved_inputs import AskInputs
from convoy.wire.messages.seating import SeatNews
from convoy.wire.messages.verdicts import Case

State = Literal["up", "starting", "stopping", "cut off", "disk failed", "data lost"]
# In no doubt; in doubt after a start with a witness, a pause or a cut; or after a start without a witness.
StartupState = Literal["sure", "absent", "unproven"]


class Part(Struct, tag=True, array_like=True):
    """The base of all messages and questions."""


class Beat(Part):
    """A broker's heartbeat, with what others need in order to place and spread runs.

    It is the first message on every link, so that no other is taken from a broker of another founding.
    """

    founding: str  # the directory's first members, the replicas and the sites, as its file gives them
    state: State
    masters: int
    logs: int
    reach: tuple[int, int]  # the suppliers that it hears, and the hosts that have a link to it
    free_bytes: int
    promised_bytes: int  # of that, what the runs that it holds will still write
    counted_batches: int  # how many of the directory's batches that figure includes
    settled_version: int  # the newest list of brokers that all its logs' members agree with
    lag_s: float  # how long its runs' steps wait for it
    heard_hosts: frozenset[str]  # those with a link that are not silent
    heard_suppliers: frozenset[str]  # those that it has heard just now
    unix_s: float  # by its own clock
    moves_wait_for: frozenset[str] = frozenset()  # the brokers without which some of its logs cannot move
    removal_delay: str = ""  # from the directory's master: why the leaving brokers are not forgotten yet
    brokers: dict[str, str] = {}  # the addresses of those in its directory
    lacks_room: bool = False  # its disk is full, as opposed to hanging or giving errors
    spare_memory_bytes: int = 0  # of its budget for runs under way
    origin: bytes = b""  # of its store: an encoded `log.model.Origin`
    code_digest: bytes = b""  # of its `machine_code`, which any broker takes
    code_folder: str = ""  # where it keeps that
    brokers_rank: tuple[int, int] = (0, 0)  # the position of that list's last change
    missed_suppliers: frozenset[str] = frozenset()  # those of its runs that it has not heard just now
    wants_hosts: bool = True  # False: `heard_hosts` are of no use to it, and may be left out
    slow: bool = False  # see `upkeep.slowness`
    has_archive: bool = False
    archive_trouble: str = ""  # with one of the batches that fall to it
    trips_ms: dict[str, int] = {}  # its round trip to each supplier, if it has a site
    archive_reach: tuple[int, int, bool] = (0, 0, True)  # see `Stores.reach`
    directory_master: str | None = None
    heard_counts: dict[str, int] = {}  # of each supplier's hosts
    commit_s: float = 0.0  # the longest of its latest commits, roughly
    heard_brokers: int = 0
    lacks_memory: bool = False  # for a run under way


class BriefBeat(Part):
    """A Beat whose other fields are as in the last on its link."""

    masters: int
    logs: int
    free_bytes: int
    promised_bytes: int
    counted_batches: int
    lag_s: float
    unix_s: float
    spare_memory_bytes: int
    origin: bytes = b""
    trips_ms: dict[str, int] = {}


class NewRun(Struct, array_like=True):
    """A run whose log is to be made."""

    id: str
    members: tuple[str, ...]
    job: bytes | None  # None: only make the log, as another member is expected to lead it


class Store(Part):
    """Make these runs' logs, and save each job as the first record. Answer: the ids that are saved."""

    runs: list[NewRun]


class Propose(Part):
    """To the directory's master: save this entry, or with None, just prove to be the master.

    Answer: the directory's version after that, or None from a broker that is not its master.
    """

    entry: bytes | None


class Survey(Part):
    """Answer: Findings, for those of the runs that the broker holds."""

    version: int  # of the directory, as the asker has it
    runs: list[str]
    cancel: bool
    brief: bool = False  # the asker needs no units, loops or moves


class Findings(Struct, array_like=True):
    """What one broker can say of the runs in a Survey."""

    statuses: dict[str, bytes]  # an encoded RunStatus: final, or from a master that has proven itself
    unsure: dict[str, tuple[tuple[str, ...], list[str]]]  # the log's members, and whom it waits for
    more: bool = False  # it had no room for some runs, so ask again


class ReadJob(Part):
    """Answer: the encoded Job, or None."""

    run: str
    has_rows: bool = False  # as in `requests.GetJob`


class ReadEnded(Part):
    """Answer: some of the log's records from this index on; none from a broker that lacks its end."""

    log: str
    first_index: int


LAST_SPAN = 1 << 40
"""The place of a coupled run's last ACCEPTED record. If a step failed, only that has its banded inputs."""


class ReadExchange(Part):
    """Of a run with rows. Answer: a record's data, which is empty if the run has no exchange; or None."""

    run: str
    place: int  # 0 for the EXCHANGE record, LAST_SPAN, or else one more than an EXCHANGE_PART's mark


class ReadInputs(Part):
    """Answer: SavedInputs, or None."""

    run: str
    supplier: str
    question: AskInputs


class ReadTable(Part):
    """Answer: the encoded Numbers; none at all from a broker that is sure to have no copy; or None.

    False says that its log was ended empty, as its brokers were given up.
    """

    log: str


class ReadRows(Part):
    """Answer: `requests.Rows`, or None from a broker that cannot tell."""

    run: str
    first_step: int
    limit_bytes: int
    digest_steps: int = 0


class Judge(Part):
    """Answer: Judgement."""

    case: Case


class Recall(Part):
    """Answer: for each case, the Judgement if the broker's judge has it at hand, or None."""

    cases: list[Case]


class Census(Part):
    """Answer: a `logs.Copy` for each of the logs, or None if the directory has not reached this version."""

    version: int
    logs: list[str]


class FindExposure(Part):
    """Answer: Exposure, or None if the directory has not reached this version."""

    version: int
    up: frozenset[str]  # the brokers that count as replicas


class Exposure(Struct, array_like=True):
    """Which losses would cost one of a broker's logs its majority."""

    spare_machines: int  # any so many would not
    vital_sites: set[str]
    logs_to_move: dict[str, int]  # how many, by their members


class GetDoubt(Part):
    """Answer: the broker's StartupState. See `broker.restore.startup_check`."""


class TakeVouching(Part):
    """An operator has said that the broker's disk is current. Answer: True."""


class Rebuild(Part):
    """Has the broker begin these logs anew from its own copies. See `upkeep.lost_logs`. Answer: True."""

    version: int  # of the directory's entry that has chosen it for them
    logs: list[str]


class ReadStopwatch(Part):
    """Answer: Stopwatch."""


class Stopwatch(Struct, array_like=True):
    """How long a broker has run since it started, on its monotonic clock, without pauses."""

    start: int  # differs at every start
    running_s: float


class GetDelays(Part):
    """Answer: a Delay for each supplier that the broker hears."""

    watch: bool = False  # the asker seems slow, and will ask again


class Delay(Struct, array_like=True):
    """The round trips of late between a broker and a supplier's hosts, with all that either end adds."""

    least_s: float
    usual_s: float


class AwaitEnds(Part):
    """Answer: whether all these runs have ended there, as soon as they have or the time is up."""

    runs: list[str]
    wait_s: float


class Glance(Part):
    """Answer: an `admitter.Sight` of these runs, and of all that the broker leads."""

    unopened: list[str]
    opened: list[str]


class ReadBack(Part):
    """Answer: why this broker does not get an archived file intact from every archive; empty if it does."""

    batch: str
    file: str


class ReadArchived(Part):
    """From a broker that has no archive. Answer: the file's contents, or None."""

    batch: str
    file: str


class AskSeats(Part):
    """To the directory's master. Answer: SeatLine, or None from a broker that is not that."""

    broker: str
    news: SeatNews


Question = (
    AskSeats
    | GetDoubt
    | TakeVouching
    | Rebuild
    | Glance
    | AwaitEnds
    | ReadStopwatch
    | Store
    | Propose
    | Survey
    | ReadJob
    | ReadEnded
    | ReadExchange
    | ReadInputs
    | ReadTable
    | ReadRows
    | Judge
    | Recall
    | Census
    | FindExposure
    | GetDelays
    | ReadBack
    | ReadArchived
)


class Ask(Part):
    """A question, with a number for its answer."""

    id: int
    question: Question


class Answer(Part):
    """The reply to the Ask with this number."""

    id: int
    value: Raw  # its type depends on the question


PeerMessage = Beat | Ask | Answer
