"""The master's side of a group's copies."""

from __future__ import annotations

from collections import Counter
from dataclasses import dataclass, field

from convoy.master.copies.ageing import AGE_S, Ageing
from convoy.master.copies.samples import Purity
from convoy.master.copies.table import Role
from convoy.master.exact.marks import Marks
from convoy.master.exact.sheet import Past
from convoy.master.placement.host import Host
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import Group
from convoy.wire.messages.stepping import Outlook


@dataclass(slots=True)
class Stream:
    """The blocks to and from a copy in one turn, which is one attachment of a master to it."""

    session: int  # the host's connection that carries it
    turn: int
    past: Past
    attached: bool = False  # the turn has begun, so the copy can be fed
    sent: int = 0  # the last step whose inputs have gone
    done: int = 0  # the last step whose outputs have come back
    taken: int = 0  # the last step that it took in earlier turns. Those rows come unasked.
    resumed: bool = False  # the turn began before row 0, and with no new worker
    bulk: bool = False  # its blocks wait behind all other traffic


@dataclass(slots=True, eq=False)
class Copy:
    """One worker's instance of a group."""

    name: str
    run: str
    slot: Slot
    host: Host
    role: Role  # only the Roster changes it
    placed_s: float
    stream: Stream
    outlook: Outlook | None = None  # its host's latest word on its cost
    may_restore: bool = False
    restored_step: int | None = None  # None until it has been created
    from_image: bool = False
    is_pure: bool = False  # nothing but its inputs has reached it since step 0, through any image
    repeats: bool = False  # what it gives counts as a second computation: other copies gave those rows first
    has_caught_up: bool = False  # of a copy that `trails`: it has come near the steps that are too young
    is_awaited: bool = False  # of a second copy: it was started to audit a restore
    earlier_step: int = 0  # the last whose outputs came back in an earlier turn
    worked_step: int = 0  # of a second copy: the last that it took as the working one
    stood_in_step: int = 0  # of a working copy: how far it had come as the second one
    is_sample: bool = False  # of a second copy: it takes only its group's stretch
    memory_sum: int | None = None  # of such a copy, at that stretch's end
    is_queued: bool = False  # of a second copy: its host has not granted its place yet
    moved: Group | None = None  # of a second copy on other platforms than its run's: its group on those

    @property
    def from_snapshot(self) -> bool:
        """Whether its state comes from a snapshot, or may."""
        return self.may_restore if self.restored_step is None else self.restored_step > 0

    @property
    def needs_confirming(self) -> bool:
        """Whether its new rows may be wrong. Of a restored copy, only purity rules that out."""
        return self.from_snapshot and not self.is_pure

    @property
    def trails(self) -> bool:
        """Whether it is an audit that also serves as the second computation of a restored copy's steps."""
        working = self.slot.working
        return self.role is Role.AUDIT and self.repeats and working is not None and working.from_snapshot

    @property
    def yields_to_audit(self) -> bool:
        """Whether it is a restored copy that leaves the next step to a replay which is nearly level.

        Its loop would wait for that anyway, and then a second more, until the replay might repeat the step.
        """
        slot = self.slot
        if self.role is not Role.WORKING or not (self.needs_confirming and slot.marks.readers):
            return False
        if slot.successor and not slot.successor.trails:
            return False  # it follows this copy, and keeps the second one from becoming the audit
        replay = slot.successor or slot.second
        if not (replay and replay.stream.attached):
            return bool(replay and replay.trails)  # its new turn will tell how far it is
        return (slot.marks.real - max(replay.stream.done, replay.stream.taken)) * slot.step_cost_s < AGE_S

    @property
    def is_level(self) -> bool:
        """Whether it has taken every step that its group has given, or that the working copy is to take."""
        slot = self.slot
        return self.stream.done >= max(slot.marks.real, slot.working.stream.sent if slot.working else 0)

    @property
    def is_connected(self) -> bool:
        """Whether its host is still on the connection of its turn."""
        return self.stream.session == self.host.session

    @property
    def is_resending(self) -> bool:
        """Whether rows of an earlier turn may still be on their way."""
        stream = self.stream
        return (
            self.is_connected and self.host.reachable and (not stream.attached or stream.done < stream.taken)
        )


@dataclass(slots=True)
class Suspicion:
    """A restored copy failed at this step. Its snapshot is blamed if a copy from step 0 gets past."""

    step: int
    # A copy from step 0 has met trouble since, which may have been the same; or it passed earlier.
    excused: bool = False


@dataclass(slots=True)
class History:
    """What has befallen a group under this master."""

    lost_at: float | None = None  # the Unix time since which it is being rebuilt
    retry_s: float = 0.0  # it gets no new working copy before this...
    next_standby_s: float = 0.0  # ...and no standby before this
    refused_since_s: float | None = None  # until a copy begins a turn
    losses: int = 0  # since a copy last caught up
    lost_on: Counter[Host] = field(default_factory=Counter)  # likewise, successors included
    futile: int = 0  # losses since the group last got any further...
    futile_step: int = 0  # ...than this
    futile_host: str = ""  # of the last of those
    last_reference: str = ""
    last_kind: str = ""  # of mishap
    shunned: dict[str, float] = field(default_factory=dict)  # host: until when
    crashes: Counter[tuple[int, int]] = field(default_factory=Counter)  # by unit and step
    crashed_by_step: int = 0  # its worker last crashed between calls, having come so far
    restored_until_step: int = 0  # rows up to here may stem from a restored copy that is gone
    image_failed_step: int = 0  # a copy from an image has failed there, and was given another try
    replays: bool = False  # its next copy must begin at step 0, until one has caught up
    is_open: bool = False  # it has tried to reach outside its runner, so its copies get none
    suspicion: Suspicion | None = None
    trouble: str | None = None  # why its last replay could not be done, until one has caught up


@dataclass(slots=True)
class Repeating:
    """What has befallen a group's second copies under this master."""

    retry_s: float = 0.0  # it gets no other before this
    level_s: float = float("-inf")  # when one was last sent steps that brought it as far as it may go
    queued_s: float = 0.0  # since when they have waited for a place, or 0
    # A second copy goes on from the images of earlier ones, until one of those has differed or stood in for
    # the working copy. Then this number grows.
    line: int = 0
    losses: int = 0
    lost_on: Counter[Host] = field(default_factory=Counter)
    lost_at_step: int = 0  # the furthest that one of those came
    trouble: str | None = None  # why they keep being lost, until one gets further
    unlike: list[Group] = field(default_factory=list)  # the group on platforms that gave other rows


@dataclass(slots=True, eq=False)
class Slot:
    """A group's working copy, at most one successor that catches up with it, and at most one second copy."""

    marks: Marks
    working: Copy | None = None
    successor: Copy | None = None
    second: Copy | None = None
    last_host: str | None = None  # of its working copy
    outlook: Outlook | None = None  # the last of any working copy
    history: History = field(default_factory=History)
    needs: tuple[tuple[int, ...], ...] | None = None  # of its first working copy; see Attached
    repeating: Repeating = field(default_factory=Repeating)
    ageing: Ageing = field(default_factory=Ageing)  # of its real rows
    cpu_s: float = 0.0
    timed_steps: int = 0
    purity: Purity = field(default_factory=Purity)
    step_bytes: int = field(init=False)  # of an input row and an output row

    def __post_init__(self) -> None:
        spec = self.marks.group.spec
        self.step_bytes = max(spec.input_cells + spec.output_cells, 1) * CELL_BYTES

    @property
    def step_cost_s(self) -> float:
        """Of its real units, or 0 until they have been timed."""
        return self.cpu_s / max(self.timed_steps, 1)
