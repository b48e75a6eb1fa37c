"""What a broker stores of its logs. These structs are on disk: add fields, but never change or remove one."""

from collections.abc import Iterator
from enum import IntEnum
from typing import Protocol

from msgspec import Struct

DIRECTORY = "directory"
"""The one log that every broker follows, member or not."""

MAX_RECORD_BYTES = 65 << 20

Position = tuple[int, int]
"""A record's epoch and index. Of two logs, the one whose last position is greater is the better."""

START: Position = (0, 0)

Counts = dict[str, dict[int, int]]
"""By broker and life, the most commits that were claimed."""

ERA_EPOCHS = 1 << 32
"""Each override begins an era of epochs. Only a master of a later era may undo a saved record."""


def family(log: str) -> str:
    """A name that stands for all the logs NAME-N once they are deleted. Empty for any other log."""
    return log.rpartition("-")[0]


def era(epoch: int) -> int:
    return epoch // ERA_EPOCHS


class OwnKind(IntEnum):
    """The kinds of record that the log writes for itself."""

    MEMBERS = 1  # a `Members`; it opens every epoch, and marks both halves of a change of members
    REST = 2  # every member holds the ended log, so it needs no master


FIRST_USER_KIND = 16


class Record(Struct, frozen=True, array_like=True, gc=False):
    """One entry of a log. Indexes start at 1."""

    index: int
    epoch: int
    kind: int
    mark: int
    data: bytes


class Members(Struct, frozen=True, array_like=True, gc=False):
    """Who holds a log. During a change, every decision needs a majority of both sets."""

    now: tuple[str, ...]
    before: tuple[str, ...] = ()

    @property
    def sets(self) -> tuple[tuple[str, ...], ...]:
        return (self.now, self.before) if self.before else (self.now,)

    @property
    def everyone(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys(self.now + self.before)) if self.before else self.now

    @property
    def newcomers(self) -> tuple[str, ...]:
        return tuple(name for name in self.now if name not in self.before) if self.before else ()


class Head(Struct, omit_defaults=True, gc=False):
    """All that a replica keeps in memory about its records. It grows with elections, not with length."""

    promised: int = 0  # no master of a lower epoch is followed, and no vote is given up to this epoch
    length: int = 0
    saved: int = 0
    epochs: tuple[Position, ...] = ()  # the first record of each epoch
    members: tuple[tuple[int, Members], ...] = ()  # by the index that set them; the founders have index 0
    involved: tuple[str, ...] = ()  # every broker that was ever named as a member
    floor: Position = START  # this broker may once have acknowledged this much
    known: Position = START  # this much is saved, though perhaps not here
    waived: bool = False  # an operator has accepted that no broker may hold `known`
    successors: Members | None = None  # set while this broker is removed and holds no records
    end: int = 0  # the index of the END record
    rest: int = 0  # the index of the last REST record
    deleted: bool = False
    in_doubt: int = 0  # the first record that was appended since the ledger has been `unvouched`


class Spared(Struct, frozen=True):
    """Unended logs that an override put at no risk. It says nothing once there has been another override."""

    written_off: tuple[str, ...]  # these two are as the override left the ledger
    accepted: int
    waivers: dict[str, int]  # by log: how many there had been after the last that did put it at risk


class Generation(Struct, frozen=True, array_like=True, order=True):
    """One stretch of a cluster's history. See `generations`."""

    number: int = 0  # above that of any earlier one that was known of, in whichever history
    nonce: bytes = b""  # random, so that no two histories share a generation


class Lineage(Struct, frozen=True, array_like=True):
    """The generations that a store has been through, after the first."""

    generations: tuple[Generation, ...] = ()
    closed: int = 0  # the first so many take in no more stores
    highest: int = 0  # the next must have a higher number

    @property
    def current(self) -> Generation:
        return self.generations[-1] if self.generations else Generation()


class Origin(Struct, frozen=True, array_like=True):
    """What a broker says of its store before anything else that it says is heeded."""

    lineage: Lineage = Lineage()
    is_blank: bool = False  # it began empty, and has heard only from others that did
    is_serving: bool = False  # it was vouched for, and hears most of its directory's members
    is_stored: bool = False  # that lineage is on its disk
    is_vouched: bool = False  # since it last started without a witness
    founding: int = 0  # the epoch of the directory's first record, once that is saved
    entries: int = 0  # the directory's saved records
    keeps: str = ""  # an operator has just chosen this broker's history over those that have parted from it
    is_unused: bool = False  # it holds nothing that came from a client or a host, saved or not


class Ledger(Struct):
    """What a broker stores about itself and its peers."""

    lives: dict[str, int] = {}  # the newest incarnation known of each broker
    circles: list[frozenset[str]] = []  # this life has merged for every member set inside one of these
    quorums: list[frozenset[str]] = []  # and for exactly these
    written_off: tuple[str, ...] = ()
    forgetful: bool = False  # its disk was found empty or old, and it has not yet merged for every log
    homes: dict[str, tuple[str, float]] = {}  # where each broker was last heard, and since what Unix time
    veterans: dict[str, int] = {}  # the last life in which each broker is known to have kept what it was sent
    losses: tuple[str, ...] = ()  # what shows that saved records are gone, in words for an operator
    accepted: int = 0  # how often an operator has accepted such losses
    unvouched: bool = False  # it started without a witness, and nobody has vouched for its cluster since
    hears_all: bool = False  # it was halted, and takes part in no log until it has merged from every broker
    dispensable: tuple[str, ...] = ()  # those of `written_off` whose going put no log at risk
    spared: Spared | None = None
    harmless_eras: tuple[int, ...] = ()  # known to have been begun by writing off dispensable brokers
    sparing_eras: tuple[int, ...] = ()  # or by a write-off that put the directory at no risk
    settled: int = 0  # these two are from 0.5.0, and only `generations.migrate` reads them
    predates_override: bool = False
    lineage: Lineage = Lineage()
    is_new: bool = False  # it began empty, and has heard only from blank stores
    implied: tuple[str, ...] = ()  # those of `written_off` that no operator named, as they had been removed
    claims: Counts = {}  # what it has heard of the others' commits
    # Its lives since a disk was last in question, with the commits of each that ended without a witness.
    own_lives: dict[int, int | None] = {}


class Put(Struct, frozen=True):
    """Store a record, in place of any with its index."""

    log: str
    record: Record


class Cut(Struct, frozen=True):
    """The records from an index on will not be read again, unless they are put anew."""

    log: str
    first_index: int


class Batch(Struct, frozen=True):
    """Changes to many logs, to be made durable all together or not at all."""

    changes: list[Put | Cut]
    heads: dict[str, bytes]  # an empty one is to be removed
    ledger: bytes | None


class Stored(Struct, frozen=True):
    """What a store holds at start, apart from the records."""

    heads: dict[str, bytes] = {}
    ledger: bytes | None = None
    current: bool = False  # a witness proves that nothing was acknowledged which this store lacks
    outdated: bool = False  # this is proven not to be the store that the broker last wrote
    commits: int = 0  # no fewer than the batches that were ever written to it
    highest_generation: int = 0  # that the broker has heard of, with whichever store


class Reader(Protocol):
    """Reads the records of batches that have been written."""

    def record(self, log: str, index: int) -> Record | None:
        """The record, or None if it is missing or damaged."""

    def find(self, log: str, kind: int, from_mark: int, up_to_index: int) -> Iterator[int]:
        """The indexes of the records of a kind with at least that mark, in order."""

    def find_last(self, log: str, kind: int, up_to_index: int) -> tuple[int, int] | None:
        """The index and mark of the last record of a kind."""
