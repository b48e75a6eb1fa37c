"""Makes, attaches and releases the copies of one run's groups, and gives them their roles."""

import zlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from convoy.master.copies.ageing import APART_S, FURTHER_APART_S
from convoy.master.copies.copy import Copy, Slot, Stream
from convoy.master.copies.input_sums import InputSums
from convoy.master.copies.keeps import Keeps
from convoy.master.copies.table import Role
from convoy.master.drafts import StoredRows
from convoy.master.exact.run import ExactRun
from convoy.master.exact.sheet import Past
from convoy.master.placement.admission import Rank
from convoy.master.placement.dealing import DEALT_S
from convoy.master.placement.host import Host
from convoy.master.runlog import Place, RunLog
from convoy.master.surroundings import Surroundings
from convoy.scenario.model.plan import GroupSpec
from convoy.scenario.semantics.initialisation import Care
from convoy.wire.formats.records import Job
from convoy.wire.messages.hosting import Message
from convoy.wire.messages.stepping import (
    SNAPSHOT_MARGIN_STEPS,
    Attach,
    Detach,
    Release,
    Reserve,
    Resume,
    Start,
    in_parts,
)

_SHORT_STEPS = 5000
_TURNS = 1 << 63  # hosts hold a turn in 64 bits, and only ask whether it is the present one
_ID_WIDTH = 20  # ids end in the run's number within its batch, and run 9 ranks before run 10
_NO_SESSION = -1
_AHEAD = -(1 << 62)  # of every run's priority: a second copy gets the place that its own run gives up


def run_of(copy: str) -> str:
    """From the name that `Roster.reserve` gave it."""
    return copy.rpartition(".")[0]


@dataclass(slots=True)
class _Held:
    """A copy's Start, and any messages after it."""

    messages: list[Message] = field(default_factory=list)
    index: int | None = None  # of the record that names the copy, once written


class Roster:
    """All the copies of one run."""

    def __init__(
        self,
        job: Job,
        epoch: int,
        log: RunLog,
        rows: StoredRows,
        exact: ExactRun,
        around: Surroundings,
        routes: dict[str, Copy],
        numbers: Iterator[int],
    ) -> None:
        """`routes` has the copies of all the broker's runs by name, and is kept up to date."""
        self.slots = [Slot(marks) for marks in exact.groups]
        self.input_sums = InputSums(log)
        self.keeps = Keeps(job, log, self.slots, around)
        self.rank: Rank = -job.priority, job.submitted_at, job.id.zfill(_ID_WIDTH)
        self.on_turn_end: Callable[[Slot], None] = lambda slot: None  # of a working copy
        self._job = job
        self._exact = exact
        self._epoch = epoch
        self._rows = rows
        self._around = around
        self._routes = routes
        self._numbers = numbers
        self._copies: dict[str, Copy] = {}
        self._retired: dict[Copy, int | None] = {}  # and the record that names its successor, once written
        self._planned: set[Copy] = set()  # that queued for their places, which are thus kept for them
        self._held: dict[Copy, _Held] = {}

    @property
    def wants_record(self) -> bool:
        """Whether copies wait for their places to be written. All that come during a save share the next."""
        return bool(self._held) and all(held.index is None for held in self._held.values())

    def send(self, copy: Copy, message: Message) -> None:
        """A planned copy starts only once its place is saved, or the next master would start another."""
        if isinstance(message, Start):
            if copy in self._planned and not copy.moved:  # no record names those
                self._held[copy] = _Held()
            slot, message.line, message.host = copy.slot, copy.line, copy.host.name
            # Until row 0, a unit that has not been open may still follow a new policy.
            copy.clocks = {name: has for name, has in slot.clocks.items() if message.beginning or not has}
            message.clocks, message.is_unwatched = copy.clocks, slot.is_unwatched
            message.needs_origin = not copy.slot.outlook or copy.slot.outlook.needs_origin
            if not (copy.is_twin or copy.moved):
                message.save_steps, message.unasked_steps = self._job.save_steps, self._job.unasked_steps
            message.source = copy.source
            if message.snapshot_step:
                message.input_sum = self.input_sums.written.get(copy.slot.marks.index)
        if held := self._held.get(copy):
            held.messages.append(message)
        else:
            self._send_now(copy, message)

    def _send_now(self, copy: Copy, message: Message) -> None:
        for part in in_parts(message) if isinstance(message, Start) else [message]:
            self._around.send(copy.host.name, part)

    def _stream(self, slot: Slot, session: int, turn: int) -> Stream:
        return Stream(session, turn % _TURNS, Past(self._job.plan, self._rows, slot.marks.index))

    def adopt(self, name: str, slot: Slot, host: Host, role: Role = Role.WORKING) -> Copy:
        """Take on a copy that an earlier master made. It has no session yet, so it will be attached."""
        line = slot.second_line if role is Role.SECOND else slot.working_line
        stream = self._stream(slot, _NO_SESSION, 0)
        copy = Copy(name, self._job.id, slot, host, role, self._around.clock.now_s, stream, line)
        copy.is_twin = role is Role.INTERIM
        self._copies[name] = self._routes[name] = copy
        self._cast(copy, role)
        return copy

    def _cast(self, copy: Copy, role: Role) -> None:
        slot, copy.role = copy.slot, role
        if role is Role.WORKING:
            slot.working, slot.last_host = copy, copy.host.name
        elif role is Role.SECOND:
            slot.second = copy
        elif role is Role.INTERIM:
            slot.interim = copy
        elif role is Role.MOVING:
            slot.successor = copy

    def adopt_place(self, slot: Slot, place: Place, role: Role = Role.WORKING) -> Copy | None:
        supplier = slot.marks.group.supplier
        host = self._around.hosts.get(place.host, supplier)
        if host.supplier != supplier:  # a revoked host's name is free
            return None
        copy = self.adopt(place.copy, slot, host, role)
        copy.line = copy.line if place.line is None else place.line
        return copy

    def reserve(
        self, slot: Slot, host: Host, role: Role, urgent: bool, spec: GroupSpec | None = None
    ) -> Copy:
        """A `spec` stands in for the group's own."""
        job, number, marks = self._job, next(self._numbers), slot.marks
        copy = self.adopt(f"{job.id}.{number:x}", slot, host, role)
        copy.stream.session, copy.stream.turn = host.session, number % _TURNS
        cores, memory_bytes = host.demand(marks.group)
        host.promised_cores += cores
        place = job.id, marks.index, self._epoch, job.customer, spec or marks.group.spec
        second = role in (Role.SECOND, Role.INTERIM)
        rank = _AHEAD if second else self.rank[0], *self.rank[1:]
        flags = urgent, second, urgent and host.load.draining
        person, share = zlib.crc32(job.submitted_by.encode()), self._around.shares.get(job.customer, 1.0)
        reserve = Reserve(copy.name, *place, rank, cores, memory_bytes, *flags, person, share)
        reserve.one_of_many, reserve.is_short = job.is_one_of_many, job.plan.steps <= _SHORT_STEPS
        reserve.is_early = second and not self._exact.is_computed
        reserve.is_spare = second and host.load.draining and self._around.hosts.would_take(marks.group)
        self.send(copy, reserve)
        if not urgent:
            self._planned.add(copy)
        return copy

    def attach(self, copy: Copy, failed_step: int = 0) -> None:
        forgettable = max(min(self._exact.stored_step, copy.stream.done, copy.slot.warnings_step), 0)
        self._end_turn(copy)
        copy.stream = self._stream(copy.slot, copy.host.session, next(self._numbers))
        turn, held_step = copy.stream.turn, copy.slot.marks.real
        second = copy.role in (Role.SECOND, Role.INTERIM)
        self.send(copy, Attach(copy.name, self._epoch, turn, held_step, second, forgettable, failed_step))

    def resume(self, copy: Copy, spec: GroupSpec, care: Care) -> None:
        copy.stream = self._stream(copy.slot, copy.host.session, next(self._numbers))
        copy.stream.resumed = True
        self.send(copy, Resume(copy.name, self._epoch, copy.stream.turn, spec, care))

    def promote(self, copy: Copy) -> None:
        """Make a successor the working copy."""
        slot = copy.slot
        if slot.working:
            self.retire(slot.working)
        slot.successor = None
        self._cast(copy, Role.WORKING)

    def enlist(self, second: Copy) -> None:
        """Make a second copy take its lost working copy's place. Its new turn tells its host."""
        slot = second.slot
        for other in filter(None, (slot.successor, slot.interim)):
            self.release(other)
        self._vacate(second)
        slot.swap_lines()
        self._cast(second, Role.WORKING)
        self.attach(second)

    def swap_roles(self, slot: Slot) -> None:
        """Of its working and its second copy."""
        working, second = slot.working, slot.second
        assert working and second
        self._vacate(working)
        self.enlist(second)
        self._cast(working, Role.SECOND)
        self.attach(working)

    def make_interim(self, second: Copy) -> None:
        """It goes on as before, and leaves its role to another copy of its line."""
        second.slot.second, second.placed_s = None, self._around.clock.now_s
        self._cast(second, Role.INTERIM)

    def retire(self, copy: Copy) -> None:
        """Release it once its successor's place is saved. Until then, another master would look for it."""
        self._vacate(copy)
        self._retired[copy] = None

    @property
    def has_newly_retired(self) -> bool:
        """Whether a retired copy waits for a record that is not written yet."""
        return None in self._retired.values()

    def has_retired(self, slot: Slot) -> bool:
        """Whether a copy of the group is retired, and not yet released."""
        return any(copy.slot is slot for copy in self._retired)

    def release(self, copy: Copy, hands_over: bool = False, spent_lines: tuple[int, ...] = ()) -> None:
        """See Release."""
        self._drop(copy)
        self.send(copy, Release(copy.name, self._epoch, False, hands_over, spent_lines))

    def note_places_written(self, index: int) -> None:
        self._retired = {copy: written or index for copy, written in self._retired.items()}
        for held in self._held.values():
            held.index = held.index or index

    def note_saved(self, index: int) -> list[Copy]:
        """Starts the copies that waited for this. Releases the retired ones that did, and gives those."""
        for copy in [copy for copy, held in self._held.items() if held.index and held.index <= index]:
            for message in self._held.pop(copy).messages:
                self._send_now(copy, message)
        due = [copy for copy, written in self._retired.items() if written and written <= index]
        for copy in due:
            is_done = self._exact.is_complete and copy.slot.marks.repeated >= self._exact.end_step
            self.release(copy, spent_lines=copy.slot.lines * is_done)
        return due

    def image_step(self, slot: Slot) -> int:
        """The latest step whose image may be restored, or 0 if the group has taken none."""
        step, _ = self.input_sums.written.get(slot.marks.index, (0, 0))
        return 0 if slot.is_open else max(min(step, self._exact.stored_step - SNAPSHOT_MARGIN_STEPS), 0)

    def last_host(self, slot: Slot) -> Host | None:
        """Of the group's working copy, even if that is gone."""
        return self._around.hosts.get(slot.last_host, slot.marks.group.supplier) if slot.last_host else None

    def wished_host(self, slot: Slot, role: Role, is_first_try: bool = True) -> str:
        """Its line's last, or the one that alone has its kept state, or the one that was dealt, if any."""
        job, is_second = self._job, role is Role.SECOND
        dealt = job.second_hosts if is_second else job.first_hosts
        is_dealt = dealt and is_first_try and self._around.clock.unix_s < job.submitted_at + DEALT_S
        line = slot.second_line if is_second else slot.working_line
        has_a_use = (
            is_second or slot.second_line in slot.homes or (self.image_step(slot) and not slot.is_impure)
        )
        home = (has_a_use and slot.homes.get(line)) or self.keeps.home(slot, line)
        return home or (dealt[slot.marks.index] if is_dealt else "")

    def apart_s(self, copy: Copy) -> float:
        """How long after a step was first taken the copy may take it again: see `ageing`."""
        slot, group = copy.slot, copy.slot.marks.group
        has_own_clock = self._job.plan.date is not None or copy.is_pure  # older runs have no date
        if copy.host.contains(group) and has_own_clock and not slot.is_open:
            return 0.0
        others = {each.host for each in (slot.working, slot.second) if each and each is not copy}
        first = [self.last_host(slot)] if copy.role is not Role.WORKING else []
        is_near = any(host and copy.host.is_beside(host) for host in (*others, *first))
        return FURTHER_APART_S if is_near or copy.host.reaches_out(group) else APART_S

    def release_stray(self, name: str, host: Host) -> None:
        if name not in self._copies:
            self._around.send(host.name, Release(name, self._epoch, False))

    def release_all(self, forgets_snapshots: bool = False, run_over: bool = False) -> None:
        for copy in list(self._copies.values()):
            self._drop(copy)
            spent_lines = copy.slot.lines * (forgets_snapshots or run_over)
            self.send(copy, Release(copy.name, self._epoch, run_over, False, spent_lines))

    def detach_all(self) -> None:
        for copy in list(self._copies.values()):
            self._drop(copy)
            self.send(copy, Detach(copy.name))

    def _end_turn(self, copy: Copy) -> None:
        if copy.stream.attached and copy.role is Role.WORKING:
            self.on_turn_end(copy.slot)
        copy.stream.attached = False

    def _vacate(self, copy: Copy) -> None:
        self._end_turn(copy)
        if copy.role is Role.WORKING:
            copy.slot.working = None
        elif copy.role is Role.SECOND:
            copy.slot.second = None
        elif copy.role is Role.INTERIM:
            copy.slot.interim = None
        elif copy.role is Role.MOVING:
            copy.slot.successor = None
        copy.role = Role.RETIRED

    def _drop(self, copy: Copy) -> None:
        self._vacate(copy)
        self._retired.pop(copy, None)
        self._held.pop(copy, None)
        self._planned.discard(copy)
        del self._copies[copy.name], self._routes[copy.name]
