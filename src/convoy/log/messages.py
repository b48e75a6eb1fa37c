"""What brokers say to each other about their logs. Any message may be lost or late."""

from enum import IntEnum

from msgspec import Struct

from convoy.log.model import START, Counts, Members, Origin, Position, Record


class _Message(Struct, frozen=True, array_like=True, tag=True):
    """The base of all the log's messages."""


class AboutLog(_Message, frozen=True):
    """A message that concerns one log."""

    log: str


class Canvass(AboutLog, frozen=True):
    """Asks for a vote. A trial binds nobody, so a replica that cannot win disturbs no master."""

    epoch: int
    trial: bool
    position: Position
    members: Members


class Trust(IntEnum):
    """How far a voter stands behind a candidate's log."""

    REFUSED = 0
    LOSSY = 1  # it is as good as the voter's, but lacks records that are known to be saved
    UNSURE = 2  # it lacks only records that the voter may once have acknowledged
    SURE = 3


class Vote(AboutLog, frozen=True):
    """Answers a Canvass."""

    epoch: int
    trial: bool
    trust: Trust
    promised: int
    involved: tuple[str, ...]


class Append(AboutLog, frozen=True):
    """Records that follow the one at `after`. With none, it asks whether the replica has that one."""

    epoch: int
    serial: int
    members: Members
    after: Position
    records: list[Record]
    saved: int


class Ack(AboutLog, frozen=True):
    """The replica has the master's log up to `index` on disk, or if not `matched`, at most that much."""

    epoch: int
    serial: int
    matched: bool
    index: int
    saved: int


class Resign(AboutLog, frozen=True):
    """The sender is no longer the master."""

    epoch: int
    successor: str | None


class Seek(AboutLog, frozen=True):
    """The sender knows of no master, and wants one."""


class Retire(AboutLog, frozen=True):
    """The log is saved up to `position`, where its members do not include the receiver."""

    position: Position
    members: Members


class Gone(AboutLog, frozen=True):
    """The log was deleted."""


class Fetch(AboutLog, frozen=True):
    """Asks for a record whose copy is damaged."""

    position: Position


class Mend(AboutLog, frozen=True):
    """Answers a Fetch."""

    record: Record


class Search(AboutLog, frozen=True):
    """Asks whether the receiver, too, lacks a record that is known to have been saved."""

    serial: int
    position: Position


class NotFound(AboutLog, frozen=True):
    """Answers a Search that it does, and names other brokers to ask."""

    serial: int
    others: list[str]


class Ask(_Message, frozen=True):
    """Asks to merge. If `again`, answer only when recovered for one of the `wanted` member sets."""

    wanted: list[frozenset[str]]
    again: bool
    digests: frozenset[int] = frozenset()  # of the sender's shelves, whose logs the answer may leave out


class Summary(Struct, frozen=True, array_like=True):
    """What a merge tells of one log."""

    log: str
    promised: int
    floor: Position
    known: Position
    involved: tuple[str, ...]
    members: Members | None
    length: int = 0
    deleted: bool = False
    position: Position = START


class Answer(_Message, frozen=True):
    """Every log that the asker was ever named in, as of when the sender knew of these `lives`."""

    lives: dict[str, int]
    recovered_for: list[frozenset[str]]
    summaries: list[Summary]
    veterans: dict[str, int]
    remembered: list[frozenset[str]] | None  # from a forgetful sender: the only sets that it has merged for
    brokers: frozenset[str]  # these two are as in the sender's directory
    removed: frozenset[str]
    serial: int = 0
    pages: int = 0  # that came before it, with further summaries


class Page(_Message, frozen=True):
    """Some summaries of the Answer with this serial."""

    serial: int
    number: int
    summaries: list[Summary]


class Inquire(_Message, frozen=True):
    """Asks whether the receiver could serve a log that had these members."""

    names: frozenset[str]


class Ready(_Message, frozen=True):
    """Answers an Inquire that it could."""

    names: frozenset[str]


class Confirm(_Message, frozen=True):
    """Asks whether these are still the logs' highest epochs."""

    serial: int
    epochs: dict[str, int]


class Confirmed(_Message, frozen=True):
    """Answers a Confirm with the logs for which they are."""

    serial: int
    logs: list[str]


Message = (
    Canvass | Vote | Append | Ack | Resign | Seek | Retire | Gone | Fetch | Mend
    | Search | NotFound | Ask | Answer | Page | Inquire | Ready | Confirm | Confirmed
)  # fmt: skip


class Envelope(Struct, frozen=True, array_like=True, tag="log"):
    """All that one broker has to tell another at one moment. An empty one is the heartbeat."""

    boot: int  # changes with every start of the process
    serial: int  # counts this boot's envelopes to this peer, so that a loss shows
    hears: bool  # the sender hears the receiver, and is able to serve
    lives: dict[str, int]
    messages: list[Message]
    full: bool = False  # the sender serves the directory only
    forgetful: bool = False  # these two are as in the sender's ledger
    losses: tuple[str, ...] = ()
    commits: int = 0  # the sender's store has had at least so many
    your_commits: int = 0  # the most that the receiver has claimed, in the life that `lives` gives it
    slow: bool = False  # the sender's disk has lately been slow
    claims: Counts = {}  # what the sender has heard of all brokers' commits
    origin: Origin = Origin()
    suspected: tuple[str, ...] = ()  # losses that better disks may yet undo. The receiver does not keep them
    needs: bool = True  # the sender must learn quickly of the receiver's death
    rests: bool = False  # the receiver has said that it need not, so the next heartbeat is far off


class BriefEnvelope(Struct, frozen=True, array_like=True, tag="l"):
    """An Envelope whose other fields are as in the last on its link."""

    serial: int
    commits: int
    your_commits: int
    messages: list[Message]


def payload_bytes(message: Message) -> int:
    """The size of the records in a message."""
    if isinstance(message, Append):
        return sum(len(record.data) for record in message.records)
    return len(message.record.data) if isinstance(message, Mend) else 0
