"""The master's side of a group's copies."""

from __future__ import annotations

from collections import Counter, deque
from dataclasses import dataclass, field

from convoy.master.copies.ageing import Ageing, Waits
from convoy.master.copies.table import Role
from convoy.master.exact.marks import TWIN, UNLIMITED, Marks
from convoy.master.exact.sheet import Past
from convoy.master.placement.host import Host
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import Group
from convoy.wire.formats.trails import Trail
from convoy.wire.messages.stepping import FromKept, Outlook, Outputs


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
    early: deque[Outputs] = field(default_factory=deque)  # a second copy's, which cannot be compared yet
    told_step: int = -1  # the last `snapshot_step` that it was sent...
    told_s: float = 0.0  # ...and when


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
    line: int  # whose snapshots it may restore, and adds to
    outlook: Outlook | None = None  # its host's latest word on its cost
    is_worth_moving: bool = False  # by that
    may_restore: bool = False
    source: FromKept | None = None  # that it was offered
    clocks: dict[str, bool] = field(default_factory=dict)  # likewise
    restored_step: int | None = None  # None until it has been created
    trail: Trail = ()  # likewise empty
    from_image: bool = False
    is_pure: bool = False  # nothing but its inputs has reached it since step 0, through any image
    is_twin: bool = False  # of an interim copy: it began at an image of the working copy
    apart_s: float = 0.0  # it takes no step again sooner after the first time: see `ageing`
    waits: Waits = field(default_factory=Waits)  # likewise, in the rows that it has repeated
    has_shared_a_wait: bool = False  # so it has no more votes
    level_s: float = float("-inf")  # of a second copy: when it was last sent all that it may take
    hurried_step: int = 0  # as a second copy, it goes before other work on its host up to here
    stood_in_step: int = 0  # of a working copy: how far it had come as the second one
    is_queued: bool = False  # of a second copy: its host has not granted its place yet...
    is_waiting: bool = False  # ...or it has, and the copy must not start so soon after the last
    moved: Group | None = None  # of a second copy on other platforms than its run's: its group on those
    is_trial: bool = False  # of such a one: other rows count only against those platforms

    @property
    def from_snapshot(self) -> bool:
        """Whether its state comes from a snapshot, or may."""
        return self.may_restore if self.restored_step is None else self.restored_step > 0

    @property
    def is_unbroken(self) -> bool:
        """Whether it is as good as a copy from step 0. Of a restored one, only purity shows that."""
        return self.is_pure or not self.from_snapshot

    @property
    def vote(self) -> int:
        """The line for which its rows count."""
        return TWIN if self.is_twin else self.line

    def likely_trail(self, step: int) -> Trail:
        """Until it has said where it began, the steps before this one pass for those of a host of its own."""
        return self.trail or ((self.name, 0),) * bool(step) + ((self.host.name, step),)

    def nearness(self, host: Host) -> int:
        """How much a partner on that host would have in common with it: 2 on its own, and 0 if nothing.

        Only an open model can feel a machine or a scratch disk that two hosts share.
        """
        is_beside = host.is_beside(self.host) and not host.contains(self.slot.marks.group)
        return 2 if host is self.host else is_beside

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
    since_s: float  # an older copy may have passed before a licence server went down
    excused: bool = False  # a copy from step 0 has met trouble since, which may have been the same


@dataclass(slots=True)
class History:
    """What has befallen a group under this master."""

    lost_at: float | None = None  # the Unix time since which it is being rebuilt
    retry_s: float = 0.0  # it gets no new working copy before this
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
    crashed_by_step: int = 0  # its worker last crashed between calls, or met a limit, having come so far
    image_failed_step: int = 0  # a copy from an image has failed there, and was given another try
    replays: bool = False  # its next copy must begin at step 0, until one has caught up
    # A restored copy could not lead at this step, so none does until a copy from step 0 has taken it.
    barrier_step: int | None = None
    suspicion: Suspicion | None = None
    trouble: str | None = None  # why its last replay could not be done, until one has caught up


@dataclass(slots=True)
class Seconding:
    """What has befallen a group's second copies under this master."""

    retry_s: float = 0.0  # it gets no other before this
    resting_s: float = 0.0  # nor before this or the last row, after it gave up a seat or shared a wait
    again_s: float = 0.0  # what `resting_s` becomes after the next shared wait
    twin_s: float = 0.0  # and no twin before this
    parting_s: float = 0.0  # and no host is sought before this to part it from the working copy
    queued_s: float = 0.0  # since when they have waited for a place, or 0
    losses: int = 0
    lost_on: Counter[Host] = field(default_factory=Counter)
    # By host and session: how many it has lost since one got further there. See `voters`.
    failed_on: Counter[tuple[Host, int]] = field(default_factory=Counter)
    lost_at_step: int = 0  # the furthest that one of those came
    trouble: str | None = None  # why they keep being lost, until one gets further
    unlike: list[Group] = field(default_factory=list)  # the group on platforms that gave other rows


@dataclass(slots=True, eq=False)
class Slot:
    """A group's copies: at most one in each role."""

    marks: Marks
    working: Copy | None = None
    successor: Copy | None = None  # that is moving
    second: Copy | None = None
    interim: Copy | None = None
    working_line: int = 0
    second_line: int = 1
    is_alone: bool = False  # there is no room for a second copy beside the working one
    gave_room: bool = False  # its working copy was ended for the second's sake, and has no heir yet
    is_impure: bool = False  # something other than its inputs has reached it, so no image is unbroken
    started_s: float = 0.0  # the latest time at which a copy that a new one must be kept apart from began
    last_host: str | None = None  # of its working copy
    # By line: the host that last had a copy of it. It has its snapshots, and took no step of the other line.
    homes: dict[int, str] = field(default_factory=dict)
    outlook: Outlook | None = None  # the last of any working copy
    history: History = field(default_factory=History)
    needs: tuple[tuple[int, ...], ...] | None = None  # of its first working copy; see Attached
    # By unit, as in its first copy. Only turning open changes one. See Clocks
    clocks: dict[str, bool] = field(default_factory=dict)
    is_unwatched: bool = False  # as in Start
    seconding: Seconding = field(default_factory=Seconding)
    ageing: Ageing = field(default_factory=Ageing)  # of its real rows
    waits: Waits = field(default_factory=Waits)  # likewise
    warnings_step: int = UNLIMITED  # in a branch, only its copies know which later steps have warned
    cpu_s: float = 0.0
    timed_steps: int = 0
    step_bytes: int = field(init=False)  # of an input row and an output row

    def __post_init__(self) -> None:
        spec = self.marks.group.spec
        self.step_bytes = max(spec.input_cells + spec.output_cells, 1) * CELL_BYTES

    @property
    def step_cost_s(self) -> float:
        """Of its real units, or 0 until they have been timed."""
        return self.cpu_s / max(self.timed_steps, 1)

    @property
    def is_open(self) -> bool:
        """Whether a unit is known to have its host's clock."""
        return not all(self.clocks.values())

    def note_clocks(self, clocks: dict[str, bool]) -> None:
        self.clocks = self.clocks | {name: clocks[name] for name in self.marks.units if name in clocks}

    def note_open(self, copy: Copy, unit: int) -> None:
        """If that unit is unknown, or was to have no runner, then all are open."""
        units = self.marks.group.spec.units
        if 0 <= unit < len(units) and copy.clocks.get(units[unit].name) is not False:
            units = (units[unit],)
        if any(self.clocks.get(each.name) is not False for each in units):
            self.history.losses = self.history.futile = 0  # it is progress, and other units may follow
        self.note_clocks({each.name: False for each in units})

    def trusts_twin_on(self, host: Host, step: int) -> bool:
        """A twin may confirm its own host's row only where no other host could have had its image."""
        votes = self.marks.votes
        is_own = host.name == self.last_host or host.name in votes.givers(step)
        return not (is_own and host.offer.shares_vault) or host.name == votes.only

    @property
    def lines(self) -> tuple[int, int]:
        return self.working_line, self.second_line

    def note_home(self, copy: Copy) -> None:
        self.homes[copy.line] = copy.host.name
        for line in self.homes.keys() - {*self.lines}:
            del self.homes[line]

    def swap_lines(self) -> None:
        self.working_line, self.second_line = self.second_line, self.working_line

    def renew_line(self, copy: Copy) -> None:
        """Whatever replaces this copy begins at step 0, and never sees a snapshot of its line."""
        if copy.line == self.second_line:
            self.second_line = self.new_line
        elif copy.role is Role.WORKING:
            self.working_line = self.new_line

    @property
    def new_line(self) -> int:
        return max(self.working_line, self.second_line) + 1
