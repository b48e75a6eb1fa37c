"""Rounds of scouts in one feedback loop.

In a round the master proves what it can, solves for new guesses, and sends them to every group that is not
at work or at rest. The next begins once the quick groups have answered. A slow one joins a later round, and
its model stands in for it meanwhile. Nothing here can change a result: only the package `exact` can.
"""

from convoy.master._native import Solver
from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.feeder import Feeder
from convoy.master.exact.marks import UNLIMITED, Marks, Stage
from convoy.master.exact.proof import Proof
from convoy.master.exact.run import ExactRun
from convoy.master.placement.host import SHORT_LAG_S
from convoy.master.placement.moves import lot
from convoy.master.scouts import layout
from convoy.master.scouts.cadence import Cadence
from convoy.master.scouts.diagnosis import Diagnosis
from convoy.master.scouts.member import Member, slowest_timing, usual_answer_s
from convoy.master.scouts.precedent import Precedent
from convoy.master.scouts.progress import Progress
from convoy.master.scouts.real_steps import RealSteps
from convoy.master.scouts.standings import Standings
from convoy.master.scouts.thrift import TOO_DEAR, Thrift
from convoy.master.scouts.tries import GUESS_S, PLAIN_EXCHANGE_S, UNPAID, WAITS, Try
from convoy.master.scouts.window import Round, Window
from convoy.master.surroundings import Clock
from convoy.wire.formats.records import Job
from convoy.wire.messages.status import LoopStatus
from convoy.wire.messages.stepping import Guess, Scouted

_WINDOW_BYTES = 16 << 20  # the most that a loop's rows may take over a window
_FIRST_BYTES = 64 << 10  # the same at first, before anything is known of its links
_GATHER_S = 2.0  # a loop that is short of inputs waits this long at most for half a window of them
_TRY_STEPS = 256  # the longest window of a loop that tries scouts for its batch
_REVIEW_ROUNDS, _PAID_REVIEW_ROUNDS = 16, 128  # between two estimates of lockstep's pace, which are costly
_STUCK_S = 3.0
_PATIENCE_S = 0.5  # while an answer takes longer than this and a round trip, the loop takes plain steps too
_CROWD_GAP_S = 0.4  # but only this often if it is queued as usual, since they would lengthen that queue
_KEPT_STEPS = 64  # and the answer can still be proven after so many of those
_OVERDUE = 3.0  # a round waits no longer than so many times what an answer should take
_ECHO_STRENGTH = 0.1  # a group gets echoes from this strength, or if it is costly
_STRENGTH_KEPT = 0.7  # from one look to the next, as a vehicle that stands has no strong cycle
_NUDGE, _NUDGE_WITH_RESOLUTIONS = 1e-3, 1e-2  # of a pin's range
_RARE_PROBE_BLOCKS = 4  # one block in so many is probed where models matter less, or cost more
_ROUNDED_PROBE_BLOCKS = 2  # and in any other rounded loop


class Scouting:
    """A loop's scouts, as the rest of the master sees them."""

    def __init__(
        self, stage: Stage, exact: ExactRun, slots: list[Slot], feeder: Feeder, clock: Clock,
        standings: Standings, job: Job, off: str | None,
    ) -> None:  # fmt: skip
        self._stage = stage
        self._exact = exact
        self._feeder = feeder
        self._clock = clock
        self._progress = Progress(standings, job, stage.released, clock.now_s)
        self._job = job
        self._proof = Proof(stage.groups, exact.sheet)
        self._solver: Solver | None = None  # while the scouts are out
        self._members = {marks: Member(index, slots[marks.index]) for index, marks in enumerate(stage.groups)}
        self._all = list(self._members.values())
        self._diagnosis = Diagnosis(stage, self._all, exact.plan)
        self.precedent = Precedent(stage, exact.plan, exact.sheet)
        step_bytes = sum(member.slot.step_bytes for member in self._all)
        self._thrift = Thrift(self._all, _WINDOW_BYTES // step_bytes)
        self._plain_steps = layout.plain_steps(stage)
        rounded_share = layout.rounded_share(stage)
        first_steps, most_steps = _FIRST_BYTES // step_bytes, _WINDOW_BYTES // step_bytes
        self.window = Window(first_steps, most_steps, self._plain_steps, off, is_rounded=rounded_share > 0.5)
        # Tools' exports mostly have adaptive solvers, which scouts help only behind resolutions.
        is_doubted = not (self.window.is_rounded or set(stage.units).isdisjoint(exact.plan.stated.integrable))
        self._tries = standings.tries(job, is_doubted)
        self._plain_cpu_s = self._plain_round_cpu_s([member.step_cost_s for member in self._all])
        self._tries.add_loop(self._plain_cpu_s * (exact.plan.steps - stage.released) / self._plain_steps)
        self._try: Try | None = None  # while a loop of a batch has scouts
        self._waits_to_try, self._round_cpu_s = False, 0.0
        if stage.released > (job.branch.step if job.branch else 0):  # so it has been taken over
            self.window.inherit(lot(job.id))
        self._nudge = _NUDGE_WITH_RESOLUTIONS if rounded_share else _NUDGE
        self._news = self._starved = self._failed = False  # since the last round
        self._was_strong = False
        self.real_steps = RealSteps()
        self._rounds, self._end_step, self._most_end = 0, 0, exact.plan.steps
        self._round_s, self._round_front = clock.now_s, stage.released  # of the last round
        self._extended_s = float("-inf")  # when its window's end last moved on
        self._round_scout_steps, self._failed_windows = 0.0, 0
        self._last_trips_s: dict[str, float] = {}

    @property
    def active(self) -> bool:
        return self._solver is not None

    @property
    def held_share(self) -> float:
        """Of its time, that in which an earlier stage, the log or the run's end has cut its window short."""
        held_s = self._progress.held_s + (self._clock.now_s - self._round_s) * (self._starved and self.active)
        return min(held_s / self._progress.age_s(self._clock.now_s), 1.0)

    @property
    def _is_weak(self) -> bool:
        """Whether each group's strength has been looked at twice, and none has been high."""
        return not self._was_strong and self._rounds > 4 * len(self._all)

    def _front(self) -> int:
        return min([marks.proven for marks in self._stage.groups])

    def _copies(self) -> list[Copy]:
        return [member.slot.working for member in self._all if member.slot.working]

    # Events

    def take(self, marks: Marks, scouted: Scouted) -> None:
        member = self._members[marks]
        copy = member.slot.working
        if not (member.asked and copy and scouted.number == member.number):
            return
        beyond_trip_s = max(self._clock.now_s - member.asked_s - copy.host.round_trip_s, 0.0)
        member.note_cost(scouted, beyond_trip_s, self._clock.lag_s)
        if not self._solver or scouted.off:
            member.forget()
            self._stop(scouted.off and f"{marks.group.supplier}: {scouted.off}")
            return
        last_step = member.take(scouted, self._solver, self._proof)
        self._news = True
        if scouted.failed or last_step < member.first_step - 1 + scouted.count:  # or has run wild
            self._failed, self._most_end = True, min(self._most_end, (self._front() + last_step) // 2 + 1)
            self._failed_windows += 1
            self.window.note_failure(scouted.cpu_s)

    def note_real(self, marks: Marks) -> None:
        """The group's real units have sent rows."""
        if marks.real == marks.proven:
            self._proof.note_rows(marks)
            self._news = True
        self.advance()

    def forget(self, marks: Marks) -> None:
        """The group's turn is over, so its scout will not answer."""
        self._members[marks].forget()
        self._proof.forget(marks)
        self._news = True

    def resume(self, window_steps: int) -> None:
        self.window.resume(window_steps)
        self._news = True

    def forbid(self, reason: str) -> None:
        self.window.forbid(reason)
        self._stop()

    def _stop(self, reason: str | None = None) -> None:
        if reason:
            self.window.back_off(reason)
        if not self.window.steps:
            self.recall()
            if self._try:
                self._tries.end(self._try, self._clock.now_s)
                self._try = None

    def recall(self) -> None:
        """End the scouts and forget the guesses. The next tick sends out new ones, if the window allows."""
        if self._solver:
            self._solver = None
            for member in self._all:
                member.forget()
                self._proof.forget(member.marks)
                if (copy := member.slot.working) and copy.stream.attached:
                    self._feeder.send(copy.host.name, Guess(copy.name, copy.stream.turn, 0, 0, b""))

    # Rounds

    def advance(self) -> None:
        """Begin a round if one is due, and feed the real units that must not wait."""
        now_s, waits, late, crowded = self._clock.now_s, False, self.window.is_wary, False
        is_thrifty = self._thrift.window_steps > 0
        for member in self._all:
            if member.asked:
                waited_s = now_s - member.asked_s
                in_time = waited_s < _OVERDUE * member.answer_s + _STUCK_S * is_thrifty
                waits = waits or (member.awaited and in_time)
                if waited_s > _PATIENCE_S + member.round_trip_s:
                    if in_time and (is_thrifty or member.waits_for_a_core):
                        crowded = True
                    else:
                        late = True
        if waits and not (late or crowded):
            return
        if self._solver and not waits and now_s >= self._round_s + self.window.gap_s:
            self._proof.extend()
            self._round(self._solver)
        self._feed(late, crowded)

    def _round(self, solver: Solver) -> None:
        exact, now_s, front = self._exact, self._clock.now_s, self._front()
        supply = min([self._feeder.ceiling, *[marks.outer_limit for marks in self._stage.groups]])
        earlier = self._earlier_rows(front)
        window_steps = self._thrift.window_steps or self.window.steps
        if self._try and self._tries.has_turn(self._try) and not earlier:
            window_steps = min(window_steps, _TRY_STEPS)
        wanted = min(front + window_steps, self.precedent.usable_step if earlier else UNLIMITED)
        self._starved |= wanted > supply
        # A block of inputs takes about as many rounds as a trickle does.
        trickle = self._end_step < supply < min(wanted, self._end_step + window_steps // 2, exact.end_step)
        if trickle and now_s < self._extended_s + _GATHER_S and not self.real_steps.is_open:
            supply = self._end_step
        if supply <= front or (not self._news and min(wanted, supply) <= self._end_step):
            return
        proven = [marks.proven for marks in self._stage.groups]
        newton = self.window.tuning.setting.newton
        end = solver.solve(
            proven,
            wanted,
            min(supply, max(self._most_end, front + 1), front + 2 * window_steps),
            window_steps
            if earlier or self._thrift.window_steps
            else self.window.reach(max([m.strength for m in self._all])),
            newton,
            earlier,
        )
        for member in self._all if end < self._end_step else ():
            member.note_end(end)
        self._renew_echoes(solver, newton)
        usual_s, steps = usual_answer_s(self._all), range(front + 1, end + 1)
        pace, is_urgent = self.window.steps_a_round, self._progress.is_urgent
        lag_s = self._clock.lag_s
        is_queued = lag_s > usual_s / 2 or any(member.waits_for_a_core for member in self._all)
        is_queued |= self.window.gap_s > 0  # it gives way, and so has rounds to spare
        self.real_steps.note_round(self._rounds, is_queued)
        is_weak, depth = self._is_weak, self.window.depth
        quiet = () if is_weak or self.window.is_rounded or not newton else self._diagnosis.quiet
        cadence = Cadence(
            solver, exact.sheet, steps, pace, usual_s, lag_s, is_weak, is_urgent, is_queued, quiet, depth
        )
        if self._thrift.window_steps:
            resting = self._thrift.resting(lambda member: not member.has_answered(solver, exact.sheet, end))
        else:
            resting = [member for member in self._all if cadence.rests(member)]
        asked = [m for m in self._all if m not in resting and self._ask(m, solver, end, usual_s)]
        if not any(member.awaited for member in asked):  # then a rest would gain them nothing
            asked += [member for member in resting if self._ask(member, solver, end, usual_s)]
        if asked:
            self._diagnosis.note_round(solver, self.window.steps_a_round, newton, self.window.gap_s)
            self.window.tuning.advise(self._diagnosis.is_noisy, self.window.steps_a_pass)
            self.window.rounded_bits = self._diagnosis.rounded_bits
            self._note_round(front, 0.0 if is_weak else len(resting) / len(self._all))
        if end > self._end_step:
            self._extended_s = now_s
        self._news, self._end_step, self._most_end = False, end, exact.plan.steps
        self._starved |= wanted > supply
        self._stop()

    def _earlier_rows(self, front: int) -> bytes:
        """An earlier run's rows after the front. Once they end, the window starts afresh."""
        was_in_use, earlier = self.precedent.is_in_use, self.precedent.after(front, self.window.steps)
        if was_in_use and not earlier:
            self.window.forget_pace()
            self._most_end = front + self.window.steps
        return earlier

    def _ask(self, member: Member, solver: Solver, end: int, usual_s: float) -> bool:
        copy, marks = member.slot.working, member.marks
        if member.asked or not copy or not copy.stream.attached:
            return False
        if copy.stream.bulk and copy.stream.done < copy.stream.sent:
            return False  # a guess would overtake those blocks
        if not marks.real <= copy.stream.sent < end or marks.proven >= end:
            return False
        if not (guess := member.ask(copy, solver, self._exact.sheet, end, self._clock.now_s)):
            return False
        # Rounds without a queued group would prove nothing, and lengthen the queues.
        member.awaited = member.is_prompt(usual_s) or member.is_queued or bool(self._thrift.window_steps)
        guess.nudge = 0.0 if self._failed else self._nudge
        is_rare = member.is_costly or self._is_weak or not self.window.tuning.setting.newton
        guess.probe_blocks = (
            _RARE_PROBE_BLOCKS if is_rare else _ROUNDED_PROBE_BLOCKS if self.window.is_rounded else 1
        )
        self._feeder.send(copy.host.name, guess)
        return True

    def _renew_echoes(self, solver: Solver, newton: bool) -> None:
        """Every other round. The rounds between each look at one group's strength."""
        if not newton:
            for member in self._all:
                member.echoes = b""
        elif self._rounds % 2:
            for member in self._all:
                loud = member.strength > _ECHO_STRENGTH or member.is_costly
                member.echoes = solver.echoes(member.index, member.allowed_echoes) if loud else b""
        else:
            member = self._all[self._rounds // 2 % len(self._all)]
            member.strength = max(solver.strength(member.index), member.strength * _STRENGTH_KEPT)
            self._was_strong |= member.strength > _ECHO_STRENGTH

    def _note_round(self, front: int, rested: float) -> None:
        now_s, scout_steps = self._clock.now_s, sum([member.steps for member in self._all]) / len(self._all)
        if self._rounds:
            awaited = [member for member in self._all if member.awaited] or self._all
            since = front - self._round_front, now_s - self._round_s, scout_steps - self._round_scout_steps
            cut_to = self._window_steps() if self._starved or self.precedent.is_in_use else None
            last = Round(*since, slowest_timing(awaited), slowest_timing(self._all), cut_to, rested)
            self.window.note_round(last)
            self._judge_try(last)
            self._progress.rounds += 1
            self._progress.scouted_steps += front - self._round_front
        self._round_scout_steps = scout_steps
        self._progress.held_s += (now_s - self._round_s) * self._starved
        self._rounds, self._round_s, self._round_front = self._rounds + 1, now_s, front
        self._starved = self._failed = False

    def _feed(self, is_late: bool, is_crowded: bool) -> None:
        """Real steps cost an exchange too, and nothing in the loop waits for them unless a scout fails it."""
        now_s, ceiling, front, due = self._clock.now_s, self._feeder.ceiling, self._front(), self.real_steps
        due.follow(front, now_s)
        is_stuck = (
            now_s > self._round_s + self.window.gap_s + _STUCK_S
        )  # no round begins, whatever the reason
        for member in self._all:
            if not (copy := member.slot.working):
                continue
            marks, sent = member.marks, copy.stream.sent
            if (
                is_late
                or member.lame
                or sent < marks.real
                or not self._solver
                or (is_crowded and now_s > member.fed_s + _CROWD_GAP_S)
                or (is_stuck and marks.proven == front)
                or (member.asked and now_s > member.asked_s + _OVERDUE * member.answer_s)
            ):
                limit = min(marks.limit(), ceiling)
            elif member.asked and member.asked_s < now_s:
                continue  # its steps go with its next guess
            else:
                limit = marks.proven if marks.proven < ceiling else ceiling
                if 4 * (limit - sent) < ceiling - sent and limit < self._exact.end_step:
                    if sent >= due.step or (not member.asked and now_s < due.alone_s):
                        continue
                    limit = min(limit, due.step)
            if sent < limit:
                member.fed_s = now_s
                self._feeder.feed(copy, limit)

    # Measuring

    def tick(self) -> None:
        if self._try:
            self._tries.note_tick(self._try, self._clock.now_s)
        for member in self._all:
            member.note_trip()
        now_s, front, copies, progress = self._clock.now_s, self._front(), self._copies(), self._progress
        self._last_trips_s |= {copy.host.supplier: copy.host.round_trip_s for copy in copies}
        if now_s <= progress.tick_s or len(copies) < len(self._all):
            return
        steps, elapsed_s = progress.tick(front, self._window_steps(), now_s)
        remaining_steps = self._exact.end_step - front
        trip_s = sum(copy.host.round_trip_s for copy in copies) / len(copies)
        step_costs_s = [member.step_cost_s for member in self._all]
        self._plain_cpu_s = self._plain_round_cpu_s(step_costs_s)
        self.window.tick(steps, remaining_steps, trip_s, max(step_costs_s), self._may_try)
        urgency = progress.urgency(remaining_steps, self.window.at_own_pace and not self._starved)
        is_crowded = self._is_crowded(copies)
        if not self._job.is_one_of_many:
            self.window.give_way(elapsed_s, urgency, is_crowded)
        elif self._thrift.tick(is_crowded, self.active * steps / self._plain_steps, self._clock.lag_s):
            self.window.back_off(TOO_DEAR)  # this also ends a new try before it has cost anything
        # After a change of master, scouts would only hold up the first save of each run it took over.
        waits = 0 < progress.first_step == self._stage.released
        if self.window.steps and not self._solver and not waits:
            self._solver = layout.new_solver(self._stage, self._exact.sheet)
            self._exact.kept_steps = _KEPT_STEPS
            self._rounds, self._end_step, self._news = 0, front, True
        self._stop()

    def _may_try(self, is_resumed: bool) -> bool:
        if self._job.batch_runs > 1:
            now_s, is_overloaded = self._clock.now_s, self._clock.is_overloaded
            self._try = Try(now_s) if is_resumed else self._tries.begin(now_s, is_overloaded)
            self._waits_to_try = not self._try
        return not self._waits_to_try

    def _plain_round_cpu_s(self, step_costs_s: list[float]) -> float:
        """With both copies' steps."""
        return PLAIN_EXCHANGE_S * len(step_costs_s) + 2 * self._plain_steps * sum(step_costs_s)

    def _judge_try(self, last: Round) -> None:
        cpu_s = sum([member.cpu_s + GUESS_S * member.number for member in self._all])
        spent_s, self._round_cpu_s = cpu_s - self._round_cpu_s, cpu_s
        if not (one := self._try):
            return
        had_paid, passes = one.has_paid, min(last.seconds / last.slowest.seconds, 1.0)
        if last.cut_to is not None:  # then it could not have proven more than that
            passes *= min(last.cut_to / self.window.steps, 1.0) if self.window.steps else 0.0
        if self._rounds % (_PAID_REVIEW_ROUNDS if had_paid else _REVIEW_ROUNDS) == 0:
            steps = layout.plain_steps(self._stage, [member.answer_s for member in self._all])
            one.plain_rounds = max(steps / self._plain_steps, 1.0)
        one.note_round(last.steps / self._plain_steps, passes, spent_s, self._plain_cpu_s)
        one.round_s = self._clock.now_s
        if one.has_paid and not had_paid:
            self._tries.note_success()
        if one.is_spent:
            self.window.back_off(UNPAID)

    def _window_steps(self) -> int:
        return max(self._end_step - self._round_front, 1) if self._solver else 0

    def _is_crowded(self, copies: list[Copy]) -> bool:
        """Whether CPU is short where it would serve other runs too."""
        own_units = len(self._job.plan.units)
        shared = [copy.host for copy in copies if copy.host.load.units > own_units]
        return bool(shared) and (
            self._clock.lag_s >= SHORT_LAG_S or any(host.short_of_cpu for host in shared)
        )

    def _trips_s(self) -> dict[str, float]:
        """By supplier. Those last known stay, as working copies end before a run's second computation."""
        return self._last_trips_s | {copy.host.supplier: copy.host.round_trip_s for copy in self._copies()}

    def status(self, lately: bool) -> LoopStatus:
        stage, members, progress = self._stage, self._all, self._progress
        steps = max(stage.released - progress.first_step, 1)
        pace = progress.steps_per_s if lately else progress.mean_steps_per_s(self._front(), self._clock.now_s)
        trips_s = self._trips_s()
        return LoopStatus(
            stage.units,
            {supplier: round(trip_s, 4) for supplier, trip_s in trips_s.items()},
            round(pace * max(trips_s.values(), default=0.0), 2),
            self._window_steps(),
            round(sum(member.steps for member in members) / len(members) / steps, 2),
            round(sum(member.cpu_s for member in members), 3),
            sum(member.size_bytes for member in members),
            self.window.off or (WAITS if self._waits_to_try else None),
            round(self.held_share, 2),
            round(progress.mean_window_steps),
            self._failed_windows,
            "newton" if self.window.tuning.setting.newton else "plain",
            self._diagnosis.limit(lately),
            self._diagnosis.exponents(),
            self._diagnosis.stops(),
            self.precedent.reused_steps,
            round(progress.mean_steps_per_round(self._front(), self._plain_steps), 2),
        )
