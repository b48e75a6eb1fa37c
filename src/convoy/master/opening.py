"""A run's way to row 0: all its places or none, then the initialisation exchange.

Nothing is saved before row 0, so any mishap on the way just starts it over.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Literal

from convoy.master.copies import failure, mishaps
from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.mishaps import Mishap
from convoy.master.copies.roster import Roster
from convoy.master.copies.table import Role
from convoy.master.exact.run import ExactRun, Failure
from convoy.master.placement.host import Host
from convoy.master.runlog import ExchangeRecord
from convoy.master.surroundings import Surroundings
from convoy.scenario.initialisation import CURABLE, Gaps, Moment, Rounds, Treatments
from convoy.scenario.plan import Group
from convoy.scenario.wording import printable
from convoy.wire.records import Job
from convoy.wire.stepping import (
    Beginning,
    Declined,
    Exchange,
    Failed,
    FromCopy,
    Lost,
    Reading,
    Reserved,
    Start,
)

_REPLACE_S = 5.0  # a place that is not granted within this time is sought afresh
_DEALT_S = 60.0  # after its submission, the hosts that a run was dealt are no better than any others
_RETRY_S = 0.5
_LOAD_RETRY_S = 2.0  # after a model could not be instantiated, as when its licence server is busy...
_LOAD_PATIENCE_S = 600.0  # ...and for so long at most
_SLOW_START_S = 8.0


class Opening:
    """A run's state until it steps."""

    def __init__(
        self, job: Job, exact: ExactRun, roster: Roster, around: Surroundings, under_way: bool
    ) -> None:
        """A run that is `under_way` has its row 0, and needs only places."""
        self._under_way = under_way
        self._exact = exact
        self._roster = roster
        self._slots = roster.slots
        self._around = around
        self._dealt = {} if under_way else dict(zip(roster.slots, job.first_hosts, strict=False))
        self._dealt_until = job.submitted_at + _DEALT_S
        self._started_s = 0.0
        self._troubled_s: float | None = None  # since when a model has failed to load
        self.phase: Literal["waiting", "reserving", "exchanging", "leaving"] = "waiting"
        self.wants_admission = False  # only its broker's room holds it back
        self._retry_s = 0.0
        self._cramped = False  # the best hosts left a group no room, so other packings are tried by chance
        self._pending = set(roster.slots)
        self._treatments = Treatments()
        self._rounds = Rounds(exact.plan, self._treatments)
        self._sent: list[list[tuple[bytes, Gaps]]] = []  # to each group, in each round
        self._readings: dict[int, Reading] = {}  # these two are of this round, by group
        self._failures: dict[int, tuple[Mishap, Moment]] = {}
        self._refusals: dict[Slot, dict[str, str]] = {slot: {} for slot in roster.slots}  # host: reason
        self._lost_on = {slot: Counter[Host]() for slot in roster.slots}
        self._crashes: Counter[tuple[Slot, int]] = Counter()
        self.outcome: ExchangeRecord | Literal["placed"] | Failure | None = None

    @property
    def is_queued(self) -> bool:
        return self.phase in ("waiting", "reserving")

    def lacking(self) -> list[Slot]:
        """The groups that no host would take or could load. A run under way lacks any that it waits for."""
        return self._homeless() or [
            slot
            for slot in self._slots
            if slot.history.trouble or (self._under_way and slot in self._pending)
        ]

    def waits(self, stalled: bool) -> Iterator[str]:
        """What holds it back, in sentences."""
        for slot in self._slots:
            units, supplier = ", ".join(slot.marks.units), slot.marks.group.supplier
            if self.is_queued:
                if slot.working and self._around.seating.lacks_seats(supplier, slot.working.name):
                    yield f"{units}: waiting for seats, as {supplier} limits how many instances run at once."
            elif slot in self._pending and self._around.clock.now_s - self._started_s >= _SLOW_START_S:
                yield f"It waits for {units} ({supplier}) to initialise."
        if self._cramped and self.phase == "waiting":
            yield (
                "No way has been found to fit its groups into the hosts' seats and memory, even with no other"
                " run there. A feedback loop's units of one supplier must share a host."
            )
        if self.wants_admission and not stalled:
            yield f"It is queued on {self._around.broker}, which starts runs as it has room."

    def _homeless(self) -> list[Slot]:
        return [slot for slot in self._slots if not self._around.hosts.would_take(slot.marks.group)]

    def tick(self) -> None:
        now_s = self._around.clock.now_s
        copies = [slot.working for slot in self._slots if slot.working]
        if any(not copy.is_connected or not copy.host.reachable for copy in copies):
            self._start_over()
        elif self.phase == "waiting" and now_s >= self._retry_s and not self.wants_admission:
            self.wants_admission = not self._homeless()
            if self.wants_admission and self._under_way:
                self.reserve()  # it was admitted long ago
        elif self.phase == "reserving":
            for copy in copies:
                if self._around.seating.lacks_seats(copy.host.supplier, copy.name):
                    copy.placed_s = now_s
                elif copy.slot in self._pending and now_s - copy.placed_s > _REPLACE_S:
                    self._lost_on[copy.slot].clear()  # the host that failed it may be free, and well again
                    self._place(copy.slot)

    def reserve(self) -> None:
        """Ask the hosts for all its places."""
        self.wants_admission = False
        self.phase, self._pending = "reserving", set(self._slots)
        for slot in sorted(self._slots, key=lambda slot: -len(slot.marks.group.spec.units)):
            self._place(slot)

    def _place(self, slot: Slot) -> None:
        hosts, refusals = self._around.hosts, self._refusals[slot]
        if self.phase != "reserving":
            return
        if candidates := hosts.candidates(slot.marks.group, refusals):
            host = self._choose(slot, candidates)
            if host is None:
                self._cramped = True
                self._start_over()
                return
            if slot.working and slot.working.host is host:
                slot.working.placed_s = self._around.clock.now_s
                return
            if slot.working:
                self._roster.release(slot.working)
            self._roster.reserve(slot, host, Role.WORKING, urgent=False)
        elif refusals and hosts.candidates(slot.marks.group) and not self._under_way:
            reason = printable(next(iter(refusals.values()))[:500]).rstrip(".")
            self.outcome = Failure(
                0, slot.marks.index, f"{slot.marks.group.supplier} refused the run: {reason}."
            )
        else:
            refusals.clear()
            self._start_over()

    def _choose(self, slot: Slot, candidates: list[Host]) -> Host | None:
        """A host on which the group fits beside those of this run that are there."""
        hosts, beside = self._around.hosts, defaultdict[Host, list[Group]](list)
        for other in self._slots:
            if other.working and other is not slot:
                beside[other.working.host].append(other.marks.group)
        roomy = [h for h in candidates if not beside[h] or h.could_hold(slot.marks.group, *beside[h])]
        if not roomy:
            return None
        if self._cramped:
            return hosts.random.choice(roomy)
        clock = self._around.clock
        dealt = self._dealt.pop(slot, "") if clock.unix_s < self._dealt_until else ""
        return hosts.choose(slot.marks.group, roomy, self._lost_on[slot], clock.now_s, dealt=dealt)

    def _start_over(self, wait_s: float = _RETRY_S) -> None:
        self._roster.release_all()
        self.phase, self._retry_s = "waiting", self._around.clock.now_s + wait_s

    def receive(self, copy: Copy, message: FromCopy) -> None:
        slot = copy.slot
        match message:
            case Reserved(granted=True) if self.phase == "reserving":
                self._pending.discard(slot)
                if not self._pending:
                    self._start()
            case Reserved() if self.phase == "reserving":
                self._pending.add(slot)
            case Declined() if self.phase == "reserving":
                self._refusals[slot][copy.host.name] = message.reason
                self._place(slot)
            case Reading() if self.phase != "reserving" and slot in self._pending:
                self._exact.take_first_row(slot.marks, message.row)
                slot.history.trouble = None
                self._readings[slot.marks.index] = message
                self._pending.remove(slot)
                if not self._pending:
                    self._next_round()
            case Failed(kind="load") if self._may_load_again():
                self._note_trouble(copy, message)
            case Lost(cause="disk_full"):
                self._note_trouble(copy, message)
            case Failed():
                self._fail(copy, message)
            case Lost(cause="crashed" | "hung") if message.unit >= 0 and self._crashes[slot, message.unit]:
                self._fail(copy, message)
            case Lost() | Declined():
                self._lost_on[slot][copy.host] += 1
                if isinstance(message, Lost) and message.cause in ("crashed", "hung"):
                    self._crashes[slot, message.unit] += 1
                self._start_over()

    def _note_trouble(self, copy: Copy, message: Failed | Lost) -> None:
        slot = copy.slot
        slot.history.trouble = failure.trouble(slot.marks, copy.host.name, mishaps.of_message(copy, message))
        self._lost_on[slot][copy.host] += 1
        self._start_over(_LOAD_RETRY_S)

    def _may_load_again(self) -> bool:
        """Loading takes nothing from the scenario, and has worked on that host before."""
        now_s = self._around.clock.now_s
        self._troubled_s = now_s if self._troubled_s is None else self._troubled_s
        return now_s - self._troubled_s < _LOAD_PATIENCE_S

    def _fail(self, copy: Copy, message: Failed | Lost) -> None:
        """In a later round one unit's cure may spare another, so all answer, and the first group's counts."""
        mishap, slot = mishaps.of_message(copy, message)._replace(step=0), copy.slot
        if mishap.kind not in CURABLE or self.phase == "reserving":
            self.outcome = failure.describe(slot.marks, mishap)
            return
        in_setup = isinstance(message, Failed) and message.in_setup
        moment: Moment = "setup" if in_setup else "leaving" if self.phase == "leaving" else "reading"
        self._failures[slot.marks.index] = mishap, moment
        self._pending.discard(slot)
        if not self._pending or not self._sent[0]:
            self._next_round()

    def _start(self) -> None:
        if self._under_way:
            self.outcome = "placed"
            return
        plan = self._exact.plan
        self._started_s = self._around.clock.now_s
        self.phase, self._pending = "exchanging", set(self._slots)
        self._sent, self._readings, self._failures = [[] for _ in self._slots], {}, {}
        self._rounds, self._treatments.unsound = Rounds(plan, self._treatments), []
        for slot in self._slots:
            assert slot.working
            start = Start(slot.working.name, slot.working.stream.turn, slot.marks.group.exact_state)
            start.care = self._treatments.care(plan, slot.marks.index)
            self._roster.send(slot.working, start)

    def _next_round(self) -> None:
        if self._failures:
            self._treat(min(self._failures))
        elif self.phase != "leaving":
            self._exchange([self._readings[slot.marks.index] for slot in self._slots])
        elif self._treatments.note_success():
            self._finish()
        else:
            self._try_again()

    def _treat(self, group: int) -> None:
        (mishap, moment), marks = self._failures[group], self._exact.groups[group]
        unit = marks.units[failure.culprit(marks, mishap)]
        if self._treatments.note_failure(self._exact.plan, unit, mishap.kind, moment):
            self._try_again()
        else:
            self.outcome = failure.describe(marks, mishap)

    def _try_again(self) -> None:
        self._roster.release_all()
        self.reserve()

    def _exchange(self, readings: list[Reading]) -> None:
        for slot, reading in zip(self._slots, readings, strict=True):
            self._treatments.unsound += [u for at, u in enumerate(slot.marks.units) if at in reading.unsound]
        if not self._rounds.go_on(any(reading.changed for reading in readings)):
            self.phase = "leaving"
        self._pending, unread = set(self._slots), [set(reading.unread) for reading in readings]
        for slot in self._slots:
            assert slot.working
            exchange, index = Exchange(slot.working.name, None), slot.marks.index
            if self.phase == "exchanging":
                exchange.inputs = self._exact.sheet.inputs(index, 0, 1)
                exchange.gaps = self._rounds.gaps(index, unread)
                self._sent[index].append((exchange.inputs, exchange.gaps))
            self._roster.send(slot.working, exchange)

    def _finish(self) -> None:
        beginnings = []
        for slot, sent, rows in zip(self._slots, self._sent, self._exact.sheet.rows, strict=True):
            assert slot.working
            slot.working.stream.attached, slot.working.restored_step = True, 0
            care = self._treatments.care(self._exact.plan, slot.marks.index)
            gaps = [gaps for _, gaps in sent] if self._treatments.late else []
            beginnings.append(Beginning([inputs for inputs, _ in sent], rows.get(0, 1), care, gaps))
        self.outcome = ExchangeRecord(beginnings, self._rounds.settled)
