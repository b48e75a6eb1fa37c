"""Rounds of scouts in one feedback loop.

Nothing here can change a result. That rests on the package `exact` alone.
"""

from collections import deque
from dataclasses import dataclass, field

from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.feeder import Feeder
from convoy.master.exact.marks import Marks, Stage
from convoy.master.exact.proof import Proof, Trial
from convoy.master.exact.run import ExactRun
from convoy.master.placement.moves import lot
from convoy.master.scouts.bounds import Bounds
from convoy.master.scouts.standings import Standings
from convoy.master.scouts.turns import Turns
from convoy.master.scouts.window import Conditions, Link, Sample, Window
from convoy.master.surroundings import Clock
from convoy.scenario.interface import CELL_BYTES
from convoy.scenario.plan import last_fed_step
from convoy.wire.changes import Changes
from convoy.wire.records import Job
from convoy.wire.status import LoopStatus
from convoy.wire.stepping import Guess, Scouted

_WINDOW_BYTES = 1 << 20  # the most that one group's guesses and answers may take in a round, unpacked
_FIRST_BYTES = 4 << 10  # the same in the first, before anything is known of its link
_GATHER_S = 2.0  # a loop that is short of inputs waits this long at most for half a window of them
_FEED_S = 1.0  # real steps go with a guess, or alone after this long
_FAILED_PRICE = 4  # times the CPU of a window that was cut short, so that hanging scouts are stopped soon
_PACE_S = 5.0  # the time over which the pace is averaged
_SETTLE_S = 2.0  # until then, a new loop's pace says little of when it will end
_LINK_ANSWERS = 3  # a link's wait is the least of so many in a row, which leaves out jitter and pauses
_BROKER_WAITS = 3  # an exchange waits for a busy broker as it leaves and returns; one more is a margin
_HOST_WAITS = 4  # a machine whose workers wait for a core is late in carrying their messages too
_WAIT_PATIENCE = 4  # a scout also gets this many times what it last waited for a core


@dataclass(slots=True, eq=False)
class _Member:
    slot: Slot
    guessed: Changes
    scouted: Changes
    bounds: Bounds
    asked: int = 0  # the steps of the window that it has not answered yet
    surveyed: bool = False  # in that round
    follows: bool = False  # its worker holds the last round's rows
    fed_s: float = 0.0  # when its real units were last sent steps
    cpu_s: float = 0.0  # what it is charged in this sample
    answers: int = 0  # in this sample
    total_cpu_s: float = 0.0
    total_steps: int = 0  # the rows of its answers
    taken_steps: int = 0  # those that its scout had to compute
    total_bytes: int = 0
    asked_s: float = 0.0
    core_wait_s: float = 0.0  # in its last round
    link_waits_s: deque[float] = field(default_factory=lambda: deque(maxlen=_LINK_ANSWERS))

    @property
    def link_wait_s(self) -> float:
        return min(self.link_waits_s, default=0.0)

    @property
    def step_cost_s(self) -> float:
        """Both measures include overheads: that of short blocks, or that of a fork."""
        real_s = self.slot.step_cost_s
        return min(real_s, self.total_cpu_s / self.total_steps) if self.total_steps else real_s


def _plain_steps(groups: list[Marks], rounds: int = 64) -> float:
    """The steps a round that the loop's delays and sampling give it without scouts."""
    steps = dict.fromkeys(groups, 0)
    for _ in range(rounds):
        steps = {
            marks: min(last_fed_step(steps[p], *timing) for p, *timing in marks.inner) for marks in groups
        }
    return min(steps.values()) / rounds


class Scouting:
    def __init__(
        self, stage: Stage, exact: ExactRun, slots: list[Slot], feeder: Feeder, clock: Clock,
        standings: Standings, job: Job, off: str | None,
    ) -> None:  # fmt: skip
        self._stage = stage
        self._exact = exact
        self._slots = slots
        self._feeder = feeder
        self._clock = clock
        self._standings = standings
        self._job = job
        self._proof = Proof(stage.groups, exact.sheet)
        self._members = {
            marks: _Member(
                slots[marks.index],
                Changes(spec.input_cells),
                Changes(spec.output_cells),
                Bounds(spec.output_cells),
            )
            for marks in stage.groups
            for spec in [marks.group.spec]
        }
        self._turns = Turns(stage.groups)
        step_bytes = max(slots[marks.index].step_bytes for marks in stage.groups)
        self.window = Window(
            _FIRST_BYTES // step_bytes, _WINDOW_BYTES // step_bytes, _plain_steps(stage.groups), off
        )
        if stage.released > 0:
            self.window.inherit(lot(job.id))
        self.active = False
        self._horizon, self._horizon_s, self._starved = 0, 0.0, False
        self._horizon_stale = True  # it may move even if no more is proven
        self._sample = clock.now_s, stage.released, 0  # its start: time, step and scouted steps
        self._steps_per_s = self._longest_trip_s = self._held_s = self.mean_window_steps = 0.0
        self._first_s, self.first_step = clock.now_s, stage.released  # the totals below count from here

    @property
    def size_bytes(self) -> int:
        return sum(member.total_bytes for member in self._members.values())

    @property
    def scouted_steps(self) -> int:
        """Summed over its groups."""
        return sum(member.taken_steps for member in self._members.values())

    @property
    def _scouted_rows(self) -> int:
        return sum(member.total_steps for member in self._members.values())

    @property
    def cpu_s(self) -> float:
        return sum(member.total_cpu_s for member in self._members.values())

    @property
    def held_share(self) -> float:
        """Of its time, that in which an earlier stage, the log or the run's end has cut its window short."""
        return min(self._held_s / max(self._clock.now_s - self._first_s, 1e-3), 1.0)

    def steps_per_round_trip(self, lately: bool) -> float:
        return (self._steps_per_s if lately else self._mean_steps_per_s()) * self._longest_trip_s

    def _mean_steps_per_s(self) -> float:
        return (self._front() - self.first_step) / max(self._clock.now_s - self._first_s, 1e-3)

    def take(self, marks: Marks, scouted: Scouted) -> None:
        member, count = self._members[marks], scouted.count
        if not member.asked:
            return
        if not 0 <= count <= member.asked:
            raise ValueError("a scout sent more rows than it was asked for")
        first = member.guessed.first_step
        rows = member.scouted.unpack(first, count, scouted.changes)
        if count and self.active:
            spec = marks.group.spec
            tame = member.bounds.tame_steps(rows, count, self._exact.sheet.rows[marks.index], marks.proven)
            consumed = member.guessed.rows[: tame * spec.input_cells * CELL_BYTES]
            self._proof.take(
                marks, Trial(first, tame, consumed), rows[: tame * spec.output_cells * CELL_BYTES]
            )
        cut_short = count < member.asked
        member.cpu_s += scouted.cpu_s * (_FAILED_PRICE if cut_short else 1)
        member.asked, member.follows = 0, scouted.off is None
        self._turns.note_answer(marks, self._clock.now_s)
        self._turns.newton.note_response(marks, member.guessed.rows, scouted.response)
        if member.surveyed:
            self._turns.note_gains(marks, scouted.gains)
        member.total_cpu_s += scouted.cpu_s
        member.total_steps += count
        member.taken_steps += scouted.steps
        member.answers += 1
        member.total_bytes += len(scouted.changes)
        member.core_wait_s = max(scouted.held_s - scouted.cpu_s, 0.0)
        if copy := member.slot.working:
            away_s = self._clock.now_s - member.asked_s
            member.link_waits_s.append(away_s - scouted.held_s - copy.host.least_trip_s)
        if scouted.off:
            self.window.back_off(f"{marks.group.supplier}: {scouted.off}")
        elif cut_short:
            self.window.note_cut_short(scouted.cpu_s)
        self._follow_window()

    def note_real(self, marks: Marks) -> None:
        """The group's real units have sent rows. If its scout's come next, those set off the next round."""
        self._proof.note_rows(marks)
        if not self._members[marks].asked:
            self.advance()

    def forget(self, marks: Marks) -> None:
        """The group's turn is over, so its scout will not answer."""
        member = self._members[marks]
        member.asked, member.follows = 0, False
        self._turns.forget(marks)
        self._proof.forget(marks)

    def forbid(self, reason: str) -> None:
        self.window.forbid(reason)
        self._follow_window()

    def _follow_window(self) -> None:
        was_active, self.active = self.active, self.window.steps > 0
        if was_active and not self.active:
            for marks, member in self._members.items():
                member.follows = False
                member.link_waits_s.clear()
                self._proof.forget(marks)
                if (copy := member.slot.working) and copy.stream.attached:
                    self._feeder.send(copy.host.name, Guess(copy.name, copy.stream.turn, 0, 0, b""))

    def resume(self, window_steps: int) -> None:
        self.window.resume(window_steps)

    def status(self, lately: bool) -> LoopStatus:
        stage, copies = self._stage, [member.slot.working for member in self._members.values()]
        return LoopStatus(
            stage.units,
            {copy.host.supplier: round(copy.host.round_trip_s, 4) for copy in copies if copy},
            round(self.steps_per_round_trip(lately), 2),
            self.window.steps,
            round(self.scouted_steps / len(stage.groups) / max(stage.released - self.first_step, 1), 2),
            round(self.cpu_s, 3),
            self.size_bytes,
            self.window.off,
            round(self.held_share, 2),
            round(self.mean_window_steps),
        )

    def _front(self) -> int:
        return min([marks.proven for marks in self._stage.groups])

    def advance(self) -> None:
        """Set off each group whose turn it is, if it has news."""
        self._turns.offer(self._clock.now_s, self.window.gap_s, self._go)

    def _go(self, marks: Marks) -> bool:
        if not (copy := self._slots[marks.index].working):
            return False
        if self._proof.extend() or self._horizon_stale:
            self._move_horizon()
        last, limit = min(self._horizon, marks.outer_limit), marks.limit()
        news = self._proof.matched[marks] < last
        # Without news, its real steps can wait, unless they are its last.
        if news or limit >= last or copy.stream.done < marks.real:
            self._feed(copy, min(limit, self._horizon))
        overtakes = copy.stream.bulk and copy.stream.done < copy.stream.sent
        return (
            news
            and copy.stream.attached
            and limit <= copy.stream.sent < last
            and not overtakes
            and self._ask(copy, last)
        )

    def _move_horizon(self) -> None:
        now_s, steps = self._clock.now_s, self.window.steps
        wanted = self._front() + steps
        supply = min([self._feeder.ceiling, *[marks.outer_limit for marks in self._stage.groups]])
        self._horizon_stale = wanted > supply
        if wanted > supply:
            self._starved = True
            # A block of inputs takes about as many rounds as a trickle does.
            trickle = self._horizon <= supply < min(self._horizon + steps // 2, self._exact.end_step)
            if trickle and now_s < self._horizon_s + _GATHER_S:
                return
        self._horizon, self._horizon_s = min(wanted, supply), now_s

    def _feed(self, copy: Copy, limit: int) -> None:
        if copy.stream.sent < limit:
            self._members[copy.slot.marks].fed_s = self._clock.now_s
            self._feeder.feed(copy, limit)

    def _ask(self, copy: Copy, last: int) -> bool:
        marks, member = copy.slot.marks, self._members[copy.slot.marks]
        first, count, guessed = copy.stream.sent + 1, last - copy.stream.sent, member.guessed
        inputs = self._exact.sheet.inputs(marks.index, first, count, guessed=True)
        if not member.follows:
            guessed.forget()
            member.scouted.forget()
        elif first == guessed.first_step and inputs == guessed.rows:
            return False
        changes = guessed.pack(first, self._turns.newton.improve(marks, first, inputs))
        survey = self._turns.note_asked(marks, count, copy.host.round_trip_s, self._clock.now_s)
        member.asked, member.surveyed = count, survey is not None
        member.asked_s = self._clock.now_s
        member.total_bytes += len(changes)
        guess = Guess(copy.name, copy.stream.turn, first, count, changes, member.follows, survey)
        guess.patience_s = self.window.patience_s(member.step_cost_s) + _WAIT_PATIENCE * member.core_wait_s
        guess.trace = self._turns.newton.wanted(marks, count)
        self._feeder.send(copy.host.name, guess)
        return True

    def tick(self) -> None:
        """Measure the loop, let the window follow, and send the real steps that have waited."""
        copies = [member.slot.working for member in self._members.values() if member.slot.working]
        now_s, front = self._clock.now_s, self._front()
        (began_s, began_step, began_scouted), members = self._sample, self._members.values()
        elapsed_s, steps = now_s - began_s, max(front - began_step, 0)
        # After a change of master, a group that is ahead takes no step until the others have caught up.
        timed = all(
            self._slots[marks.index].timed_steps or marks.real > front for marks in self._stage.groups
        )
        if elapsed_s > 0 and len(copies) == len(members) and timed:
            span_s = min(now_s - self._first_s, _PACE_S)
            self._steps_per_s += (steps / elapsed_s - self._steps_per_s) * min(elapsed_s / span_s, 1.0)
            self._held_s += elapsed_s * self._starved
            self.mean_window_steps += (
                (self.window.steps - self.mean_window_steps)
                * elapsed_s
                / max(now_s - self._first_s, elapsed_s)
            )
            now = self._conditions(copies, front)
            exchanges = sum(member.answers for member in members) / len(members)
            # While one group's answer is held up, the others' rounds are not what the loop waits for.
            overdue_s = max([now_s - member.asked_s for member in members if member.asked], default=0.0)
            round_s = now.round_trip_s + max(now.link.wait_s, overdue_s - 2 * self._longest_trip_s)
            rounds = min(exchanges * now.ring_size, elapsed_s / round_s)
            scouted = (self._scouted_rows - began_scouted) / len(members)
            cpus_s = [member.cpu_s for member in members]
            self.window.observe(
                Sample(elapsed_s, steps, rounds, exchanges, scouted, cpus_s, self._starved), now
            )
            self._follow_window()
            self._turns.tick(now_s, self.window.paying)
            self._horizon_stale = True
            self._sample, self._starved = (now_s, front, self._scouted_rows), False
            for member in members:
                member.cpu_s, member.answers = 0.0, 0
        if self.active:
            for marks in self._stage.groups:  # one that has taken its last step may have rows but no copy
                copy, member, limit = self._slots[marks.index].working, self._members[marks], marks.limit()
                waited = marks.proven >= limit and now_s > member.fed_s + _FEED_S + self.window.gap_s
                if copy and not member.asked and (waited or copy.stream.sent < marks.real):
                    self._feed(copy, min(limit, self._feeder.ceiling))

    def _conditions(self, copies: list[Copy], front: int) -> Conditions:
        forecasts, job = self._standings, self._job
        remaining_steps = self._exact.end_step - front
        remaining_s = remaining_steps / max(self._steps_per_s, 1.0)
        if self._clock.now_s - self._first_s > _SETTLE_S:
            # Others give way only to what even a hopeful forecast says: the worst of many paces is noise.
            hopeful_s = remaining_steps / max(self._steps_per_s, self._mean_steps_per_s(), 1.0)
            forecasts.report(job, hopeful_s, self.window.at_own_pace and not self._starved, self._clock.now_s)
        trips_s = [copy.host.least_trip_s for copy in copies]
        self._longest_trip_s = max(copy.host.round_trip_s for copy in copies)
        shared = [copy.host for copy in copies if copy.host.load.units > len(job.plan.units)]
        lag_s = max([host.load.lag_s for host in shared]) + self._clock.lag_s if shared else 0.0
        return Conditions(
            max(sum(trips_s) / len(trips_s), 1e-4),
            self._turns.ring_size,
            [member.step_cost_s for member in self._members.values()],
            0.0 if forecasts.keeps_its_cpu(job) else lag_s,
            remaining_s / max(forecasts.longest_s(job), remaining_s, 1e-3),
            remaining_steps,
            self._shortest_link(),
        )

    def _shortest_link(self) -> Link:
        member = max(self._members.values(), key=lambda member: member.link_wait_s)
        slot = member.slot
        host_lag_s = slot.working.host.load.lag_s if slot.working else 0.0
        wait_s = max(member.link_wait_s - _BROKER_WAITS * self._clock.lag_s - _HOST_WAITS * host_lag_s, 0.0)
        scout_step_bytes = member.total_bytes / max(member.total_steps, 1)
        return Link(slot.marks.group.supplier, wait_s, slot.step_bytes, scout_step_bytes, member.answers)
