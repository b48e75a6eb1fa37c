"""Messages between a run's master and the copies of its groups.

A copy is one worker's instance of a group. Its name is never used twice, so a host that wakes from a
pause cannot disturb its successor. A turn is one attachment of a master to a copy: within a turn nothing
is lost or reordered, and blocks of any other turn are ignored.
"""

from collections.abc import Iterable, Iterator
from itertools import zip_longest
from typing import Annotated, Literal

from msgspec import Meta, Struct, field, structs
from xxhash import xxh3_128_digest

from convoy.scenario.model import limits
from convoy.scenario.model.plan import GroupSpec
from convoy.scenario.semantics.initialisation import Care, Gaps
from convoy.wire.formats.trails import Trail
from convoy.wire.formats.warned_steps import Warned
from convoy.wire.messages.hosting import (
    Amount,
    Brokers,
    CompanyShare,
    Count,
    Elsewhere,
    Interfaces,
    Load,
    Look,
    Looked,
    Message,
    Offer,
    OfferHeard,
    Pins,
    Pulse,
    Remark,
)
from convoy.wire.messages.leaving import Farewell, Leave
from convoy.wire.messages.receipts import Receipt, Receipts
from convoy.wire.messages.saved_inputs import AskInputs, SavedInputs
from convoy.wire.messages.seating import Ledger, Tally

PART_BYTES = 1 << 20
SNAPSHOT_MARGIN_STEPS = 64
"""So many saved steps are replayed after a snapshot at least, so that a wrongly restored state shows."""


def fingerprint(rows: bytes) -> bytes:
    """Stands for output rows that the master has already."""
    return xxh3_128_digest(rows)


def readings_sum(fingerprints: Iterable[bytes]) -> bytes:
    """Of a group's readings in the initial exchange. Others got those, so every copy must repeat them."""
    return fingerprint(b"".join(fingerprints))


Clocks = Annotated[dict[str, bool], Meta(max_length=limits.UNITS)]
"""By unit: whether it has its run's clock, or is open and has its host's. One that reads none is left out."""

InputSum = tuple[int, int]
"""A step, and the CRC-32 of all a group's inputs up to it, from the first of its initial exchange."""


class Beginning(Struct, array_like=True):
    """How a group was initialised: its input row in each round of the exchange, and its row 0."""

    inputs: list[bytes]
    row: bytes
    care: Care = Care()
    gaps: list[Gaps] = []  # for each round, if any unit of the run was late
    warned: tuple[int, ...] = ()  # as in the Reading of that row
    may_use_runner: bool = False  # 0.5.0 had none, and its runs go on from the snapshots that it took
    readings: bytes = b""  # see `readings_sum`. Before 0.7.0 there was none


class FromKept(Struct, array_like=True):
    """A state that a copy of the same customer's has kept, perhaps in another run."""

    copy: str
    step: Count
    is_asked_for: bool
    patience_s: Annotated[float, Meta(ge=0, le=600)]  # for so long it may still be on its way to the vault


_Steps = Annotated[tuple[Count, ...], Meta(max_length=2 * limits.SAVES)]


class ForCopy(Message):
    """The base of the messages that concern one copy."""

    copy: str


# From a master.


class Reserve(ForCopy):
    """Ask for a place. Hosts grant places in the order of `rank`, and urgent ones at once."""

    run: str
    group: int
    epoch: int
    customer: str
    spec: GroupSpec
    rank: tuple[int, float, str]
    cores: Amount
    memory_bytes: int
    urgent: bool
    second: bool = False  # it computes rows again, so a host that is draining or busy takes it too
    last_resort: bool = False  # its master knows that the host drains, and has no other for it
    person: int = 0  # tells its submitter from the customer's other people, for their shares
    share: CompanyShare = 1.0  # the customer's, as the operator has set it
    one_of_many: bool = False  # of a large batch, of which the host's queue holds only a few
    is_short: bool = False  # its run has few steps
    is_early: bool = False  # a second copy beside the working one, and not after it
    is_spare: bool = False  # a second copy that its run can do without, so no drain waits for it


class Start(ForCopy):
    """Create the units. A new run's copy answers with a Reading, and a rebuilt one with Attached."""

    turn: int
    snapshots: bool  # whether it may take and restore them
    beginning: Beginning | None = None
    snapshot_step: int = 0  # the latest step whose snapshot may be restored
    held_step: int = 0  # its run waits for it to catch up to here
    second_chance: bool = False  # if it gets no snapshot, it may answer with Lost once the vault has one
    moving: bool = False  # that one is at work, or its run has only just begun, so this is no recovery
    care: Care = Care()  # of a new run's copy
    input_sum: InputSum | None = None  # the log's, at or after `snapshot_step`. No image is restored without
    line: Count = 0  # it restores and takes only the snapshots of this line
    needs_origin: bool = True  # as in the group's last Outlook
    save_steps: _Steps = ()  # as in a Job, and so are the...
    unasked_steps: _Steps = ()
    source: FromKept | None = None  # to restore, if its line has no later snapshot
    host: str = ""  # its name in the trails of the copy's snapshots
    clocks: Clocks = field(default_factory=dict)  # for its units. A host that cannot answers with Failed
    is_unwatched: bool = False  # the watch on its purity may have ended an earlier copy


class StartPart(ForCopy):
    """The next rounds of a Beginning that is too large for one message. Its Start follows, with the last."""

    inputs: list[bytes]
    gaps: list[Gaps]


def round_bytes(inputs: bytes, gaps: Gaps | None) -> int:
    """At most what one round of a Beginning takes in a message."""
    return 8 + len(inputs) + (20 + 5 * (len(gaps.asleep) + len(gaps.unread)) if gaps else 0)


def in_parts(start: Start) -> Iterator[StartPart | Start]:
    if not (whole := start.beginning):
        yield start
        return
    first = size_bytes = 0
    for at, (inputs, gaps) in enumerate(zip_longest(whole.inputs, whole.gaps)):
        if size_bytes > PART_BYTES:
            yield StartPart(start.copy, whole.inputs[first:at], whole.gaps[first:at])
            first, size_bytes = at, 0
        size_bytes += round_bytes(inputs, gaps)
    rest = structs.replace(whole, inputs=whole.inputs[first:], gaps=whole.gaps[first:])
    yield structs.replace(start, beginning=rest)


class Exchange(ForCopy):
    """Set these inputs in initialisation mode or, with None, leave it. Answered with a Reading."""

    inputs: bytes | None
    gaps: Gaps = Gaps()
    steps: bool = False  # take step 1 with them instead. Its row comes first as Outputs, too.


class Resume(ForCopy):
    """Begin a turn before row 0. Answered with Resumed, and then as if it were Start.

    A copy that was made otherwise, or is now given other inputs than before, answers with Lost.
    """

    epoch: int
    turn: int
    spec: GroupSpec
    care: Care


class Attach(ForCopy):
    """Begin a turn. The master holds the group's rows up to `held_step`."""

    epoch: int
    turn: int
    held_step: int
    second: bool = False  # it only computes rows again
    stored_step: int = 0  # as in Inputs, so that a long replay need not send its compared rows again
    failed_step: int = 0  # the run is to fail there, so the row of that step comes in a block of its own


class Inputs(ForCopy):
    """Exact input rows for the real units. With none, it only brings the last two steps."""

    turn: int
    first_step: int
    count: int
    rows: bytes  # see `pack_rows` in row_deltas.py
    stored_step: int  # the log has the rows up to here, so the copy may forget them
    bulk: bool  # part of a long replay, which waits behind other traffic
    snapshot_step: int = -1  # it may send snapshots up to here to the vault


class Guess(ForCopy):
    """Guessed input rows for a scout, from the step after the last Inputs. With none, the scout ends."""

    turn: int
    first_step: int
    count: int
    changes: bytes  # see `formats.row_deltas`
    exact_count: int = 0  # so many of the first steps are proven, and the answer leaves them out
    layout: tuple[bytes, bytes] | None = None  # its signals' and pins' cells; changes then start afresh
    nudge: Annotated[float, Meta(ge=0, le=1)] = 0.0  # a share of a pin's range; with 0, no model is fitted
    probe_blocks: Annotated[int, Meta(ge=1, le=64)] = 1  # one block in so many is probed
    echoes: bytes | None = None  # see native/linear.h; None: as before
    expected: bytes = b""  # with echoes: its own signals as the master expects them, as changes
    share: float = 1.0  # of the steps, which the host can afford; its agent sets this
    number: int = 0  # its answer repeats it, as one to an earlier guess may still be on its way
    patience_s: Amount = (
        0.0  # a late scout may finish its step within this; its agent cuts it to the hang limit
    )
    gives_way: bool = False  # with a layout: from now on, its scouts take only cores that nothing else wants


class Detach(ForCopy):
    """The sender is no longer the master."""


class Release(ForCopy):
    """End the copy, and free its place."""

    epoch: int
    run_over: bool
    hands_over: bool = False  # its seats go to its group's second copy
    spent_lines: Annotated[tuple[Count, ...], Meta(max_length=2)] = ()  # whose snapshots are of no more use


class Forget(Message):
    """Delete a group's snapshots. Its run is over, and had no copies to release."""

    run: str
    group: int


# From a host.


class Reserved(ForCopy):
    """The place is granted or, until Start, taken back for a run that ranks first."""

    granted: bool
    seatless: bool = False  # it waits for one of the instances that this host allows


class Declined(ForCopy):
    """The host will not have the copy."""

    reason: str
    closed: tuple[str, ...] = ()  # the models that this host's terms close on all its supplier's hosts


class Reading(ForCopy):
    """The group's outputs during initialisation."""

    row: bytes
    changed: bool
    unread: tuple[int, ...] = ()  # cells that hold no value, as their units sleep
    unsound: tuple[int, ...] = ()  # units that gave a NaN or an infinity
    warned: Annotated[tuple[int, ...], Meta(max_length=limits.UNITS)] = ()  # with row 0: units that have
    needs: tuple[tuple[int, ...], ...] = ()  # as in Attached
    clocks: Clocks = field(default_factory=dict)


class Resumed(ForCopy):
    """What follows belongs to this turn."""

    turn: int


class Attached(ForCopy):
    """A turn begins. Outputs for the steps after `kept_step`, up to `step`, follow unasked."""

    turn: int
    kept_step: int
    step: int
    restored_step: Count
    window_steps: Count = 0  # of its last Guess, from which a new master goes on
    from_image: bool = False
    is_pure: bool = False  # as in Outputs. Any image that it came through was shown to hold the same memory
    warned: Annotated[tuple[int, ...], Meta(max_length=limits.UNITS)] | None = None  # as it began, if it did
    grants: tuple[int, ...] = ()  # a digest for each path, server and network that a unit may reach
    needs: tuple[tuple[int, ...], ...] = ()  # with one grant from each, another copy reaches as much
    trail: Trail = ()  # of the snapshot that it has restored
    clocks: Clocks = field(default_factory=dict)


class Outputs(ForCopy):
    """A block of rows from the real units, with the digest of the inputs that they took."""

    turn: int
    first_step: int
    count: int
    rows: bytes  # see `pack_rows` in row_deltas.py
    digest: int
    cpu_s: Amount
    brief: bool  # its Inputs were bulk, so the agent sends the rows' fingerprint in their place
    warned: Warned | None = None
    input_sum: int | None = None  # at its last step, from a copy that has taken or restored an image
    is_pure: bool = False  # nothing but its inputs has reached it, since step 0


class Kept(ForCopy):
    """Its state at one of its `save_steps` goes to the vault. That step's row follows."""

    step: int
    is_pure: bool


class Scouted(ForCopy):
    """A scout's signals for the unproven steps of a Guess. There are fewer if it stopped on the way."""

    turn: int
    count: int
    changes: bytes
    cpu_s: Amount
    off: Remark | None = None  # why this copy has no scouts
    models: Annotated[bytes, Meta(max_length=64 << 10)] = b""  # see native/linear.h
    consumed: bytes = b""  # with echoes: its input rows as it made them, as changes
    held_s: Amount = 0.0  # from the Guess's arrival to this answer; its agent sets this
    steps: Count = 0  # that it took: none for rows that it kept, and two where it probed
    # True: a model failed or crashed in the next step. "hung": that step outlasted the Guess's patience.
    # "lost": the scout was ended there for any other reason.
    failed: bool | Literal["lost", "hung"] = False
    number: int = 0  # of the Guess


class Failed(ForCopy):
    """A unit could not take a step. The model's own words stay on its host, under `reference`."""

    unit: int  # its place in the group
    step: int
    kind: str
    reference: str
    digest: int  # of that step's input row
    restored: bool = False  # the copy had been given a snapshot
    in_setup: bool = False  # before any input was set, or any output read
    nan_outputs: tuple[str, ...] | None = None  # its agent leaves out those that the owner does not publish


# "open": a runner could not go on, as when its model was about to reach outside it.
LossCause = Literal[
    "unknown", "killed", "crashed", "hung", "saving", "disk_full", "unbound", "open",
    "open_files", "file_size", "memory",  # a limit of its host's
]  # fmt: skip


class Lost(ForCopy):
    """The copy is gone. If it ended inside a model's code, `unit` and `step` say where."""

    cause: LossCause = "unknown"
    unit: int = -1
    step: int = -1
    reference: str = ""
    is_from_outside: bool = False  # of a kill: neither a model nor its use of memory can have caused it
    # These two are for "open". With either, it shows nothing about the model.
    is_restored: bool = False  # the copy had been given a snapshot
    is_of_the_watch: bool = False  # a runner whose purity is not watched might have gone on


class Outlook(ForCopy):
    """How long rebuilding this copy would take now."""

    recovery_s: Amount
    crowded_s: Amount = 0.0  # how much longer, if all its host's copies were rebuilt at once
    move_s: Amount = 0.0  # how long a copy from step 0 would take to catch up
    needs_origin: bool = True  # initialising a new copy takes less than fetching what that would give it


class Strays(Message):
    """Copies that have no master, by run. Their master answers with Attach or Release."""

    runs: Annotated[dict[str, str], Meta(max_length=20_000)]  # copy: run


ToHost = (
    Pulse
    | Brokers
    | Pins
    | Receipt
    | Elsewhere
    | Tally
    | Farewell
    | SavedInputs
    | Forget
    | Reserve
    | Start
    | StartPart
    | Exchange
    | Resume
    | Attach
    | Inputs
    | Guess
    | Detach
    | Release
    | OfferHeard
    | Look
)
FromCopy = (
    Reserved | Declined | Reading | Resumed | Attached | Outputs | Scouted | Failed | Lost | Outlook | Kept
)
FromHost = Offer | Interfaces | Looked | Load | Receipts | Ledger | Strays | Leave | AskInputs | FromCopy
