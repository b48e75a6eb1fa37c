"""What a master needs of its run's log, and the records that only masters read."""

from typing import Literal, Protocol

import zstandard
from msgspec import Struct, msgpack

from convoy.wire.formats.records import Kind
from convoy.wire.messages.status import Recovery, RunStatus
from convoy.wire.messages.stepping import Beginning

_PART_BYTES = 4 << 20


class SavedLog(Protocol):
    """What can be read of a run's log, also once it is archived."""

    def read(self, kind: int, from_mark: int, limit_bytes: int) -> list[tuple[int, bytes]]:
        """Saved records from this mark on, or none while the first is being repaired."""


class RunLog(SavedLog, Protocol):
    """A run's log, as its master sees it."""

    def append(self, kind: int, mark: int, data: bytes) -> int:
        """Returns the record's index. It is not saved yet."""

    def last(self, kind: int) -> tuple[int, bytes] | None:
        """The mark and data of the last saved record of this kind."""


class Unreadable(Exception):
    """A saved record is being repaired from a peer. Try again later."""


class ExchangeRecord(Struct):
    """The exchange of initial values, which every new copy repeats."""

    beginnings: list[Beginning]  # one for each group
    settled: bool
    parts: tuple[int, int] | None = None  # the first and the last mark of the records that hold it instead


def write_exchange(log: RunLog, exchange: ExchangeRecord) -> None:
    """It has a row for each round, and a ring takes a round for each unit, so no one record may hold it."""
    data = msgpack.encode(exchange)
    if len(data) > _PART_BYTES:
        packed = zstandard.compress(data, level=1)
        earlier = log.last(Kind.EXCHANGE_PART)  # of a master that died before it had written them all
        starts = range(0, len(packed), _PART_BYTES)
        first = earlier[0] + 1 if earlier else 0
        for mark, start in enumerate(starts, first):
            log.append(Kind.EXCHANGE_PART, mark, packed[start : start + _PART_BYTES])
        data = msgpack.encode(ExchangeRecord([], exchange.settled, (first, first + len(starts) - 1)))
    log.append(Kind.EXCHANGE, 0, data)


def read_exchange(log: SavedLog, data: bytes) -> ExchangeRecord:
    """From the data of the EXCHANGE record. Raises Unreadable."""
    exchange = msgpack.decode(data, type=ExchangeRecord)
    if exchange.parts is None:
        return exchange
    parts = []
    for mark in range(exchange.parts[0], exchange.parts[1] + 1):
        if not (records := log.read(Kind.EXCHANGE_PART, mark, 1)):
            raise Unreadable
        parts.append(records[0][1])
    return msgpack.decode(zstandard.decompress(b"".join(parts)), type=ExchangeRecord)


class Place(Struct):
    """The host on which a group's working copy, audit or second copy lies."""

    copy: str
    host: str
    lost_at: float | None  # Unix time since which the group is being rebuilt


class Rivals(Struct):
    """The fingerprints of two rows for one step, of which neither was saved."""

    earlier: bytes
    replayed: bytes
    restored: bool  # the earlier one rests on a snapshot
    final_inputs: bool  # the rows that led to them are released, so a third copy gets the same inputs


# Who was wrong: the replay, the copy before it, a snapshot, the model itself, or there is no telling.
Verdict = Literal["outvoted", "upheld", "snapshot", "model", "moot"]


class Difference(Struct):
    """A copy gave other rows than its group had given, somewhere in these steps."""

    group: int
    unit: int | None  # its place in the group
    first_step: int
    last_step: int
    copy: str
    host: str
    restored: bool  # that copy came from a snapshot
    against: str | None  # the working copy, which is no judge of its own rows
    rivals: Rivals | None = None  # if the rows were dropped, to be computed afresh
    verdict: Verdict | None = None

    @property
    def is_dispute(self) -> bool:
        """Whether a copy from step 0 contradicts a row that the run has kept, and has not been outvoted."""
        return (
            self.unit is not None and not (self.restored or self.rivals) and self.verdict in (None, "model")
        )


class PlacesRecord(Struct):
    """What a new master must know about the groups' copies."""

    places: list[Place | None] = []  # one for each group
    recoveries: list[Recovery] = []
    moves: list[Recovery] = []
    started_at: float | None = None
    drained_groups: list[int] = []  # that gave up their copy after their last step
    unfaithful_groups: list[int] = []  # whose snapshots did not repeat the saved rows
    unfaithful_stages: list[int] = []  # whose scouts did not agree with the real units
    audits: dict[int, Place] = {}  # by group
    differences: list[Difference] = []
    seconds: dict[int, Place] = {}  # by group
    repeated_groups: list[int] = []  # that have given all the run's rows twice
    second_lines: dict[int, int] = {}  # by group: see `Repeating.line`
    pure: dict[int, tuple[int, str, int]] = {}  # by group that lacks only its sample: see `samples.Purity`
    needs: dict[int, tuple[tuple[int, ...], ...]] = {}  # by group: see `Slot.needs`
    # By group: the step after which its saved rows rest on a snapshot. Only releases up to 0.4.0 saved such.
    unconfirmed: dict[int, int] = {}
    # Unix time since which all those copies are given up: it is paused, or has made way for other runs.
    paused_at: float | None = None
    earlier_paused_s: float = 0.0
    notes: list[str] = []  # those of its status that hold for good

    def paused_s(self, unix_s: float) -> float:
        """In all, since the run's start."""
        if self.paused_at is None or self.started_at is None:
            return self.earlier_paused_s
        return self.earlier_paused_s + max(unix_s - self.paused_at, 0.0)

    @property
    def confirmed_step(self) -> int | None:
        """The last row that may be served, if a later one may be wrong."""
        return min([*self.unconfirmed.values(), *self.undisputed_steps], default=None)

    @property
    def undisputed_steps(self) -> list[int]:
        """The last row before each dispute."""
        return [each.first_step - 1 for each in self.differences if each.is_dispute]


def saved_places(log: RunLog) -> PlacesRecord:
    """Raises Unreadable."""
    places = log.last(Kind.PLACES)
    return msgpack.decode(places[1], type=PlacesRecord) if places else PlacesRecord()


def confirmed_step(log: RunLog) -> int | None:
    """The last row that may be served, if a later one may be wrong."""
    if end := log.last(Kind.END):
        return msgpack.decode(end[1], type=RunStatus).confirmed_step
    return saved_places(log).confirmed_step
