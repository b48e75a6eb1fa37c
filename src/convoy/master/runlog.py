"""What a master needs of its run's log, and the records that only masters read."""

from typing import Literal, Protocol

import zstandard
from msgspec import Struct, field, msgpack

from convoy.wire.formats.records import Branch, Kind
from convoy.wire.formats.trails import Trail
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


def write_exchange(log: RunLog, exchange: ExchangeRecord, attempt: int) -> None:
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
    log.append(Kind.EXCHANGE, attempt, data)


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
    return joined_exchange(parts)


def joined_exchange(parts: list[bytes]) -> ExchangeRecord:
    return msgpack.decode(zstandard.decompress(b"".join(parts)), type=ExchangeRecord)


class Place(Struct):
    """The host on which a group's working copy or second copy lies."""

    copy: str
    host: str
    lost_at: float | None  # Unix time since which the group is being rebuilt
    line: int | None = None  # the copy's, unless it is that of its role, as before 0.8.0


# Who was wrong: the copy that differed, the one that first gave the row, a snapshot, or the model itself.
Verdict = Literal["outvoted", "upheld", "snapshot", "model", "lost", "moot"]  # only 0.6.0 stored the last


class Difference(Struct):
    """A copy has given another row than its group had."""

    group: int
    unit: int | None  # its place in the group. Only 0.6.0 stored None
    step: int = field(name="first_step")
    host: str = ""
    restored: bool = False  # that copy came from a snapshot
    verdict: Verdict | None = None
    row: bytes = b""  # a fingerprint of what it gave
    in_warning: bool = False  # only its warning differs
    first_host: str = ""  # that gave the row first
    is_between_hosts: bool = False  # of one that fails its run: each host has repeated its own rows
    is_majority: bool = False  # another host has given the same row, and neither is the first


class Tally(Struct):
    """The votes for a group's rows, as they stood at a record."""

    given: dict[int, int] = {}  # as in `Marks`
    vouched: int = -1  # as in `Votes`...
    cast: list[tuple[Trail, int]] = []  # ...and so are these
    trail: Trail = ()  # of the copy that gives all later rows, until the next record
    is_provisional: bool = True  # or else two hosts give every row that is saved until then


class Contradiction(Struct):
    """Two computations of a coupled run's row differed, so its span was taken back."""

    step: int  # the last that was beyond doubt
    group: int | None  # whose scout gave one of the two, if any did...
    host: str | None  # ...and where


class Inherited(Struct):
    """What a run has of an earlier one's rows: see `inheritance`."""

    branch: Branch
    step: int  # the last of them, or 0 if it has none
    why: str = ""  # if that is less than the branch says
    warners: list[int] = []  # the groups that warned in those steps
    restored_steps: dict[int, int] = {}  # by group that has caught up: where its first copy began


class PlacesRecord(Struct):
    """What a new master must know about the groups' copies."""

    places: list[Place | None] = []  # one for each group
    recoveries: list[Recovery] = []
    moves: list[Recovery] = []
    started_at: float | None = None
    drained_groups: list[int] = []  # that gave up their copy after their last step
    unfaithful_groups: list[int] = []  # whose snapshots did not repeat the saved rows
    unfaithful_stages: list[int] = []  # whose scouts did not agree with the real units
    differences: list[Difference] = []
    seconds: dict[int, Place] = {}  # by group
    lines: dict[int, tuple[int, int]] = {}  # by group: of its working and its second copy, unless 0 and 1
    tallies: dict[int, Tally] = {}  # by group
    outvoted: dict[int, list[str]] = {}  # by group: `Votes.barred`
    impure_groups: list[int] = []
    attempt: int = 0  # how often unsaved rows have been taken back. Drafts of an earlier attempt are void...
    first_attempt: int = 0  # ...and so is an exchange from before this one
    needs: dict[int, tuple[tuple[int, ...], ...]] = {}  # by group: see `Slot.needs`
    # Unix time since which all those copies are given up: it is paused, or has made way for other runs.
    paused_at: float | None = None
    earlier_paused_s: float = 0.0
    notes: list[str] = []  # those of its status that hold for good
    contradictions: list[Contradiction] = []
    inherited: Inherited | None = None
    clocks: dict[int, dict[str, bool]] = {}  # by group: see `Slot.clocks`
    confirmed_step: int | None = None  # as in `RunStatus`. It holds unless the run finishes
    homes: dict[int, dict[int, str]] = {}  # by group: see `Slot.homes`
    lone_groups: list[int] = []  # see `Slot.is_alone`
    held_step: int = 0  # a unit may turn open there, so no row is saved until the run has passed it, or ends
    unvoted_steps: dict[
        int, int
    ] = {}  # by group: its rows up to here were first given on a clock that it lost

    @property
    def confirms_if_cancelled(self) -> bool:
        """All its work may lie in drafts. But held ones may be on a clock that a unit would have lost."""
        return bool(self.lone_groups) and not self.held_step

    def withholds_after(self, saved_step: int) -> int | None:
        return (
            self.confirmed_step
            if self.confirmed_step is not None and self.confirmed_step < saved_step
            else None
        )

    def paused_s(self, unix_s: float) -> float:
        """In all, since the run's start."""
        if self.paused_at is None or self.started_at is None:
            return self.earlier_paused_s
        return self.earlier_paused_s + max(unix_s - self.paused_at, 0.0)


class _OldDifference(Struct):
    """As much of a `Difference` as shows that 0.6.0 stored it, of a row that it had saved."""

    first_step: int
    unit: int | None
    restored: bool = False
    verdict: str | None = None
    copy: str = ""
    rivals: object = None

    @property
    def is_dispute(self) -> bool:
        is_of_saved_row = self.copy and self.unit is not None and not (self.restored or self.rivals)
        return bool(is_of_saved_row) and self.verdict in (None, "model")


class _Doubts(Struct):
    """As much of a `PlacesRecord` as says which rows are withheld."""

    confirmed_step: int | None = None
    differences: list[_OldDifference] = []


def _last_undoubted(places: bytes) -> int | None:
    doubts = msgpack.decode(places, type=_Doubts)
    steps = (each.first_step - 1 for each in doubts.differences if each.is_dispute)
    return min(steps, default=doubts.confirmed_step)


def saved_places(log: RunLog) -> PlacesRecord:
    """Raises Unreadable."""
    if not (places := log.last(Kind.PLACES)):
        return PlacesRecord()
    record = msgpack.decode(places[1], type=PlacesRecord)
    if record.differences:
        record.confirmed_step = _last_undoubted(places[1])
    return record


def confirmed_step(log: RunLog) -> int | None:
    """Of a run that began before 0.7.0, which could save wrong rows: its last one that may be served."""
    if end := log.last(Kind.END):
        return msgpack.decode(end[1], type=RunStatus).confirmed_step
    return _last_undoubted(places[1]) if (places := log.last(Kind.PLACES)) else None
