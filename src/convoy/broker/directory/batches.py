"""What the directory keeps of a batch, and how runs are named."""

import functools
import re

import msgspec
import zstandard
from msgspec import Raw, Struct, field, structs

from convoy.scenario.model.within import Within

SUCCESSOR_KEY = "the successor of "  # and the id of that run. It is stored
_ID = re.compile(r"(b[0-9a-f]{10})(?:-([1-9][0-9]{0,5}))?")


class Slot(Struct, frozen=True, array_like=True):
    """What every broker knows of a run, so that it can speak of one whose replicas are out of reach."""

    name: str
    steps: int
    size_bytes: int  # the room for its log: see `master.disk_room`
    members: tuple[str, ...]  # its log's first members
    units: Raw  # an encoded dict of each unit's model
    has_rules: bool = False  # checks or figures
    memory_bytes: int = 0  # that it takes on its master
    loops: tuple[tuple[str, int], ...] = ()  # see `distances.Loops`
    coupling: Within | None = None

    @property
    def models(self) -> dict[str, str]:
        return msgspec.msgpack.decode(self.units, type=dict[str, str])


class Later(Struct):
    """The runs of a batch that get their logs only when they are admitted. They follow all its others."""

    names: list[str] = []
    kind_of: list[int] = []
    kinds: list[Slot] = []  # each different one once, with no name or members
    part_ends: list[int] = []  # for each part, how many of these runs it and those before it hold
    builds: list[tuple[str, str, str]] = []  # the supplier, model and hash of all that they use


class Details(Struct, frozen=True):
    """The part of a batch that is stored packed."""

    slots: tuple[Slot, ...]  # of the runs that got their logs at once, then of the tables and the parts
    notes: list[str]
    later: Later = field(default_factory=Later)
    readers: int = 2  # the edition of the code that read its files. Earlier ones stored none.


class DiskUse(Struct, frozen=True, array_like=True):
    """How a batch fitted on the disks, by what its broker knew."""

    counted_batches: int  # the directory's first so many had their room set aside
    most_bytes: int  # that it takes on any one machine
    spare_bytes: int  # the least that it leaves on one that it uses


class Batch(Struct, frozen=True, tag=True, gc=False):
    """The directory entry that commits a batch. Its runs' jobs are saved before it, and start after it."""

    id: str
    customer: str
    key: str
    digest: bytes  # of the scenarios, without the paths of their files
    submitted_at: float
    priority: int
    runs: int
    packed: bytes  # Details. They stay packed in memory too, where a night takes a few kB.
    submitted_by: str | None = None
    scouts: bool = True
    tables: int = 0  # that its runs share. Their logs are named like further runs.
    disk_use: DiskUse | None = None
    secret: bytes = b""  # that only brokers know. It keys the masks of its runs on receipts.
    later: int = 0  # how many of its runs had to wait for admission
    parts: int = 0  # that hold those runs' jobs. Their logs follow the tables', and are treated like them.
    cold: bool = False  # no earlier run's rows serve its runs as guesses
    is_recovered: bool = False  # from an earlier cluster, so its submitter may have no key in this one
    continues: str = ""  # a run that lost its brokers. This batch's only run goes on from that one's rows
    name: str | None = None  # it stands for the company's newest batch that has it

    @property
    def details(self) -> Details:
        return _unpack(self.packed)

    @property
    def predecessor(self) -> str:
        """As `continues`, but it outlasts a recovery. A customer's batch has a digest, whatever its key."""
        is_successor = not self.digest and self.key.startswith(SUCCESSOR_KEY)
        return self.key.removeprefix(SUCCESSOR_KEY) if is_successor else ""

    @property
    def logs(self) -> int:
        """How many it may have."""
        return self.runs + self.tables + self.parts

    @property
    def has_older_digest(self) -> bool:
        """Earlier releases read or hashed scenarios otherwise. Only their details lack "readers"."""
        keys = msgspec.msgpack.decode(zstandard.decompress(self.packed), type=dict[str, Raw])
        return "readers" not in keys

    def kind(self, index: int) -> Slot:
        """Like `slot`, but the name and members may be missing."""
        details, place = self.details, index - (self.runs - self.later)
        if 0 <= place < self.later:
            return details.later.kinds[details.later.kind_of[place]]
        return details.slots[index if place < 0 else index - self.later]

    def slot(self, index: int, members: tuple[str, ...]) -> Slot:
        """`members` are those that it was admitted with, if it had to wait."""
        if not 0 <= (place := index - (self.runs - self.later)) < self.later:
            return self.kind(index)
        return structs.replace(self.kind(index), name=self.details.later.names[place], members=members)

    def run_names(self) -> list[str]:
        details = self.details
        return [slot.name for slot in details.slots[: self.runs - self.later]] + details.later.names

    def run_ids(self) -> list[str]:
        return [run_id(self.id, index) for index in range(self.runs)]

    def table_ids(self) -> list[str]:
        return [run_id(self.id, self.runs + number) for number in range(self.tables + self.parts)]


def pack(details: Details) -> bytes:
    return zstandard.compress(msgspec.msgpack.encode(details))


@functools.lru_cache(maxsize=32)
def _unpack(packed: bytes) -> Details:
    return msgspec.msgpack.decode(zstandard.decompress(packed), type=Details)


def batch_id(random_bits: int) -> str:
    return f"b{random_bits & (1 << 40) - 1:010x}"


def run_id(batch: str, index: int) -> str:
    return f"{batch}-{index + 1}"


def rows_tombstone(batch: str) -> str:
    """Names a batch's expired rows in an archive. The tombstone of a deleted run or batch is its id."""
    return f"{batch}.rows"


def split(name: str) -> tuple[str, int | None]:
    """The batch and the run's index in it, from the id of either. The batch is "" if this is no id."""
    found = _ID.fullmatch(name)
    if not found:
        return "", None
    return found[1], int(found[2]) - 1 if found[2] else None
