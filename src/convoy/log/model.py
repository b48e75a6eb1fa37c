"""What a broker stores of its logs. These structs are on disk: never change what a field means."""

from collections.abc import Iterator
from enum import IntEnum
from typing import Protocol

from msgspec import Struct, structs

DIRECTORY = "directory"
"""The one log that every broker follows, member or not."""

MAX_RECORD_BYTES = 65 << 20

Position = tuple[int, int]
"""A record's epoch and index. Of two logs, the one whose last position is greater is the better."""

START: Position = (0, 0)

Counts = dict[str, dict[int, int]]
"""By broker and life, the most commits that were claimed."""

ERA_EPOCHS = 1 << 32
"""A log that is rebuilt without its majority begins a later era of epochs, and may lack earlier records."""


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
    successors: Members | None = None  # set while this broker is removed and holds no records
    end: int = 0  # the index of the END record
    rest: int = 0  # the index of the last REST record
    deleted: bool = False
    stored_bytes: int = 0  # of a run that has not ended: what its records take, with any that were cut off


SHELF_LOGS = 1024

Section = tuple[str, int]
"""A family, and a multiple of SHELF_LOGS: the logs that have the numbers from there up to the next."""


class Shelf(Struct, frozen=True, array_like=True, gc=False):
    """The resting logs of one section that have the same brokers. No head of theirs is kept in memory."""

    family: str  # these two are its section
    first: int
    involved: tuple[str, ...]  # these two are sorted
    members: tuple[str, ...]  # none, if the logs have left this broker
    bitmap: bytes  # bit N stands for the log with the number `first` + N
    digest: int  # of all their heads. It is equal on two brokers that would learn nothing from each other's

    @property
    def bits(self) -> int:
        return int.from_bytes(self.bitmap, "little")

    def logs(self) -> Iterator[str]:
        bits = self.bits
        return (f"{self.family}-{self.first + n}" for n in range(bits.bit_length()) if bits >> n & 1)

    def toggled(self, other: "Shelf") -> "Shelf":
        """With the other's logs if it lacks them, and without if it has them."""
        bitmap = (self.bits ^ other.bits).to_bytes(len(self.bitmap), "little")
        return structs.replace(self, bitmap=bitmap, digest=self.digest ^ other.digest)


class Past(Struct, frozen=True, array_like=True, order=True):
    """The overrides that a cluster had under releases up to 0.6.0. There can be no more."""

    overrides: int = 0
    waivers: int = 0  # how many of those gave up data
    generation: tuple[int, bytes] = (0, b"")  # a store with another is from a time that they undid
    written_off: tuple[str, ...] = ()


class Origin(Struct, frozen=True, array_like=True):
    """Which cluster's history a store holds. A broker says this before anything else is heeded."""

    founding: int = 0  # the epoch of the directory's first record, once that is saved
    past: Past = Past()

    def is_foreign(self, other: "Origin") -> bool:
        """Whether the two stores must never be merged. One without a directory fits any."""
        is_same = (self.founding, self.past.generation) == (other.founding, other.past.generation)
        return bool(self.founding and other.founding) and not is_same


class Ledger(Struct):
    """What a broker stores about itself and its peers."""

    lives: dict[str, int] = {}  # the newest incarnation known of each broker
    circles: list[frozenset[str]] = []  # this life has merged for every member set inside one of these
    quorums: list[frozenset[str]] = []  # and for exactly these
    forgetful: bool = False  # its disk was found empty or old, and it has not yet merged for every log
    is_refilling: bool = False  # it has forgotten records, and does not hold them all again yet
    veterans: dict[str, int] = {}  # the last life in which each broker is known to have kept what it was sent
    losses: tuple[str, ...] = ()  # what proves that saved records are gone, in words for an operator
    unvouched: bool = False  # it started without a witness, and nobody has vouched for its cluster since
    past: Past = Past()
    claims: Counts = {}  # what it has heard of the others' commits
    # Its lives since a disk was last in question, with the commits of each that ended without a witness.
    own_lives: dict[int, int | None] = {}
    scrubbed: str = ""  # the log that the scrub had lately reached, where it goes on after a restart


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
    # The store may be empty or old, and nothing was acknowledged from it yet. So this commit must not count
    # against a store that it has replaced, which may still come back.
    is_provisional: bool = False
    shelves: dict[Section, tuple[Shelf, ...]] = {}  # all those of each section that has changed
    shelved: frozenset[str] = frozenset()  # the logs that were put on them. Those in `heads` are on none


class Stored(Struct, frozen=True):
    """What a store holds at start, apart from the records."""

    heads: dict[str, bytes] = {}  # of the logs that are on no shelf
    ledger: bytes | None = None
    current: bool = False  # a witness proves that nothing was acknowledged which this store lacks
    outdated: bool = False  # this is proven not to be the store that the broker last wrote
    commits: int = 0  # no fewer than the batches that were ever written to it
    shelves: dict[Section, tuple[Shelf, ...]] = {}


class Reader(Protocol):
    """Reads the records of batches that have been written."""

    def head(self, log: str) -> bytes:
        """Of a shelved log. If that is missing or damaged it raises, and the store must be opened again."""

    def record(self, log: str, index: int) -> Record | None:
        """The record, or None if it is missing or damaged."""

    def find(self, log: str, kind: int, from_mark: int, up_to_index: int) -> Iterator[int]:
        """The indexes of the records of a kind with at least that mark, in order."""

    def find_last(self, log: str, kind: int, up_to_index: int) -> tuple[int, int] | None:
        """The index and mark of the last record of a kind."""
