"""The master of one run: passes its hosts' messages to the part that they concern, and ends it."""

from functools import partial
from itertools import chain

import msgspec
from msgspec.structs import replace

from convoy.master import inheritance
from convoy.master.copies import mishaps
from convoy.master.copies.blame import Blame, Deadlocked, Outvoted
from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.differences import Differences
from convoy.master.copies.feeder import Differs, Feeder, RowsWanted
from convoy.master.copies.openings import Openings
from convoy.master.copies.roster import Roster
from convoy.master.copies.seconds import Seconds
from convoy.master.copies.supervisor import CopySupervisor
from convoy.master.copies.table import Event, Role
from convoy.master.dataflow import Dataflow
from convoy.master.exact.marks import Stage
from convoy.master.exact.run import ExactRun, Failure, Inconsistent
from convoy.master.forecast import Forecast
from convoy.master.leadership import Leadership
from convoy.master.lockstep import Lockstep
from convoy.master.opening import Opening
from convoy.master.patience import Patience
from convoy.master.report import Report
from convoy.master.reviews import Reviews
from convoy.master.runlog import (
    ExchangeRecord,
    Unreadable,
    read_exchange,
    saved_places,
    write_exchange,
)
from convoy.master.saver import Saver
from convoy.master.scouts.layout import too_wide
from convoy.master.scouts.precedent import Precedent
from convoy.master.scouts.scouting import Scouting
from convoy.master.scouts.standings import Standings
from convoy.master.surroundings import Surroundings
from convoy.master.within.rounds import Rounds
from convoy.scenario.model import own_models, solvers
from convoy.wire.formats.records import Kind
from convoy.wire.formats.trails import went_on
from convoy.wire.messages import seat_times
from convoy.wire.messages.status import RunStatus, State
from convoy.wire.messages.stepping import (
    Attached,
    Declined,
    Failed,
    FromCopy,
    Kept,
    Lost,
    Outlook,
    Outputs,
    Reading,
    Reserved,
    Scouted,
)

_IDLE_S = 8.0  # a run that has saved nothing for so long, and lacks a host, is in no passing recovery
_SEATS_KEPT_S = {False: seat_times.STALLED_AT_START_S, True: seat_times.STALLED_S}  # by whether it has begun
_DISAGREED = "a scout once disagreed with its real unit, so the loop was rebuilt and goes on without"


class TakenBack(Exception):
    """The run has voided its unsaved rows. Once that is saved, it must be built anew from its log."""

    def __init__(self, status: RunStatus) -> None:
        self.status = status  # to show until then


class Run:
    """It is opening (seeking places, and initialising), or it steps."""

    def __init__(
        self,
        leadership: Leadership,
        around: Surroundings,
        routes: dict[str, Copy],
        standings: Standings,
    ) -> None:
        """Raises Unreadable, having done nothing, if the log cannot be read yet."""
        self.job = job = leadership.job
        self._log = log = leadership
        self._around = around
        self._standings = standings
        rows, sheet, stop_history = leadership.take_loaded()
        exchange, self._record = log.last(Kind.EXCHANGE), saved_places(log)
        if exchange and exchange[0] < self._record.first_attempt:
            exchange = None
        warners = inheritance.warners(self._record.inherited, rows.saved_step, rows.found_step)
        self.exact = ExactRun(job.plan, rows, rows.saved_step, rows.found_step, sheet, stop_history)
        self._differences = Differences(job.id, self._record, around.hosts, self.exact.stored_step)
        self.roster = Roster(job, leadership.epoch, log, rows, self.exact, around, routes, leadership.numbers)
        for index, lines in self._record.lines.items():
            self.roster.slots[index].working_line, self.roster.slots[index].second_line = lines
        for index, clocks in self._record.clocks.items():  # even if row 0 has been taken back
            self.roster.slots[index].clocks = clocks
        for slot in self.roster.slots:
            slot.homes = self._record.homes.setdefault(slot.marks.index, {})
        for index, names in self._record.outvoted.items():
            self.exact.groups[index].votes.barred.update(names)
        self._saver = Saver(self.exact, log, rows, around.clock)
        self._saver.warnings.expect_unknown(warners)
        self._hold_warnings()
        self._feeder = Feeder(self.exact, self._saver.warnings, around.send, around.clock)
        self._dataflow = Dataflow(self.exact, self.roster.slots, self._feeder)
        self._lockstep = Lockstep(job, self.exact, self.roster.slots, self._feeder, around.switchboard)
        self.roster.on_turn_end = self._note_turn_end
        slots, record = self.roster.slots, self._record
        self._rounds = None
        if self.exact.bands:
            self._rounds = Rounds(job, self.exact, slots, self._feeder, log, record, around)
            self._dataflow.is_rationed = self._rounds.is_rationed
        self._report = Report(
            job, self.exact, self.roster, self._dataflow, self._saver, record, around, self._rounds
        )
        self._paused = False  # for an unreachable supplier. Rows that others can still compute wait here.
        self._end_index: int | None = None
        self._has_early_blocks = False  # see `Feeder.puts_aside`
        self._is_cancelled = False  # and waits only for the second computation of its drafts
        self._patience = Patience(self.exact, around)
        self.reviews = Reviews(slots, job.batch_runs, around)
        self._in_nobodys_way_s = around.clock.now_s  # when it last was not stalled on awaited seats
        self.speaker: str | None = None  # the host whose earlier message it is taking just now
        self._retired = solvers.why_retired(u.solver for group in job.plan.groups for u in group.spec.units)
        self.has_begun = False  # its row 0 is settled
        self.opening: Opening | None = Opening(job, self.exact, self.roster, around, under_way=False)
        if exchange:
            self._begin(read_exchange(log, exchange[1]))
        else:
            self.opening.adopt(self._record)
            self._record.places, self._record.paused_at = [], None  # a pause before row 0 leaves no trace
        if self._record.paused_at is not None:
            self._give_up_places()

    def _hold_warnings(self) -> None:
        for index, step in self._saver.warnings.secure_steps.items():
            self.roster.slots[index].warnings_step = step

    def _note_turn_end(self, slot: Slot) -> None:
        self._lockstep.recall(self._around.clock.now_s)
        self._dataflow.note_turn_end(slot)

    def precedents(self) -> list[Precedent]:
        loops = self._dataflow.loops.values()
        return [loop.precedent for loop in loops if loop.window.steps and not loop.precedent.is_read]

    def status(self, brief: bool = False) -> RunStatus:
        return self._report.summary(self.opening) if brief else self._report.status(self.opening)

    @property
    def is_idle(self) -> bool:
        """Whether it has not begun and waits for places, or has been stalled for a while."""
        if self.opening and self.opening.is_queued and self.exact.stored_step < 0:
            return True
        is_still = self._around.clock.now_s - self._saver.stored_s >= _IDLE_S
        return is_still and self._lacks_places

    @property
    def _lacks_places(self) -> bool:
        is_queued_again = self.has_begun and self.opening is not None
        return is_queued_again or bool((self.opening or self._supervisor).lacking())

    @property
    def is_deep_in_span(self) -> bool:
        return bool(self._rounds and self._rounds.is_deep_in_span)

    def review_seats(self) -> None:
        """Call it every second. A stalled run makes way once others have waited long for its seats."""
        seats, now_s = self._around.seats, self._around.clock.now_s
        if self._end_index is not None:
            seats.forget(self.job.id)
            return
        if not (self.opening and self.opening.is_queued):
            seats.hold(self.job)
        kept_s = _SEATS_KEPT_S[self.has_begun and not self._is_cancelled]
        if not (seats.is_awaited(self.job.id) and self._lacks_places):
            self._in_nobodys_way_s = now_s
        elif now_s - max(self._in_nobodys_way_s, self._saver.stored_s) >= kept_s:
            self._give_up_places()
            seats.give_back(self.job.id, until_s=now_s + kept_s)

    def pause(self) -> None:
        """Its last act. Its copies are ended only once this is saved, as strays."""
        if self.has_begun or not self._log.is_saved or self._log.last(Kind.PLACES):  # or it has never had any
            self._record_pause()
        self.roster.detach_all()

    def _record_pause(self) -> None:
        if not self.opening:
            self._supervisor.note_change()  # for the latest votes
            self._write_places()
        if (record := self._record).paused_at is None:
            record.paused_at = self._around.clock.unix_s
            record.notes = self._report.summary(self.opening, "cancelled").notes
            self._saver.write_places(record)

    def _give_up_places(self) -> None:
        if self.opening:
            self.opening.start_over()
        elif self._is_cancelled:
            self.end("cancelled")
        else:
            self._record_pause()
            self.roster.release_all()
            self.opening = Opening(self.job, self.exact, self.roster, self._around, under_way=True)

    def _begin(self, exchange: ExchangeRecord) -> None:
        """Go on from the stored step, with every group initialised."""
        exact, slots, around = self.exact, self.roster.slots, self._around
        if exact.stored_step < 0:
            for marks, beginning in zip(exact.groups, exchange.beginnings, strict=True):
                exact.take_first_row(marks, beginning.row)
        for stage in exact.stages[bool(self._rounds) :]:
            # A loop that only an empty array closes has no cycle of values, and needs no scouts.
            if len(stage.groups) > 1 and all(marks.inner and marks.readers for marks in stage.groups):
                self._dataflow.loops[stage] = Scouting(
                    stage,
                    exact,
                    slots,
                    self._feeder,
                    around.clock,
                    self._standings,
                    self.job,
                    self._scouts_off(stage),
                )
        self.opening, self.has_begun = None, True
        self._saver.warnings.note_beginnings(exchange.beginnings)
        roster, feeder, differences = self.roster, self._feeder, self._differences
        self._seconds = seconds = Seconds(exact, roster, feeder, around, exchange, differences, self.job)
        self._supervisor = supervisor = CopySupervisor(
            exact, roster, feeder, around, exchange, self._record, differences, seconds
        )
        self._openings = Openings(exact, roster, supervisor, self._record)
        self._blame = Blame(
            exact, roster, supervisor, differences, seconds, self._openings, around.clock,
            partial(self.end, "failed"), lambda: self._saver.written_step, self.job, self._record,
        )  # fmt: skip
        now_unix_s = around.clock.unix_s
        started_at = (self._record.started_at or now_unix_s) + self._record.paused_s(now_unix_s)
        self._forecast = Forecast(exact, slots, self._dataflow.loops, around.clock, started_at, self._rounds)
        self._report.note_begun(supervisor, seconds, self._forecast)

    def _scouts_off(self, stage: Stage) -> str | None:
        if not self.job.scouts:
            return "the run was submitted with --no-scouts"
        if stage.index in self._record.unfaithful_stages:
            return _DISAGREED
        if reason := self._log.scouts_off or too_wide(stage):
            return reason
        unwilling = sorted({marks.group.supplier for marks in stage.groups if not marks.group.scouts})
        if any(map(own_models.is_own, unwilling)):
            return own_models.NO_SCOUTS
        return f"not switched on by {', '.join(unwilling)}" if unwilling else None

    def tick(self) -> None:
        if self._retired:
            self.end("failed", self._retired)
        if self._end_index is not None:
            return
        if self.opening:
            self.opening.tick()
            self._follow(self.opening)
            if self.has_begun and self.opening:
                self._review_patience(self.opening.lacking())
            return
        reviews = self.reviews.begin_tick(self._supervisor, self.is_lent)
        if reviews or not self.is_lent:
            self._catch_up()
            if self._end_index is None and not self.opening:
                self._tend(reviews)
                self._lend()
            if reviews or self.is_lent:
                self.reviews.plan_next(self.is_lent)
                self._dataflow.note_patience(self.reviews.calm_gap_s, self.reviews.is_open)
        elif self.reviews.is_confirmation_due:
            self._confirm()
        else:
            self.reviews.note_idle_tick()

    def _confirm(self) -> None:
        """Saves the rows that second copies have given since the review. That needs no recall."""
        for copy, outputs, came_s in self._lockstep.take_repeated():
            self.speaker = copy.host.name
            self._hear(copy, outputs, came_s)
        self.speaker = None
        self.reviews.note_confirmed()
        try:
            if not self.opening:
                self._write(self._saver.due)
        except Inconsistent as error:
            self._rewind(error)

    @property
    def is_lent(self) -> bool:
        return bool(self._lockstep.lent)

    def _tend(self, reviews: bool) -> None:
        if reviews:
            self._supervisor.tick()
        lacking = self._supervisor.lacking()
        self._review_patience(lacking)
        is_paused = any(not self._around.hosts.reachable(slot.marks.group.supplier) for slot in lacking)
        if is_paused and not self._paused:
            self._supervisor.note_change()  # a new master could not ask for that supplier's votes again
        self._paused = is_paused
        if not lacking:
            self._forecast.tick(self.reviews.gap_s)
        if self._has_early_blocks:
            for stage in self.exact.stages:
                self._take_early_blocks(stage)
            self._has_early_blocks = any(
                slot.second and slot.second.stream.early for slot in self.roster.slots
            )
        resending = any(slot.working and slot.working.is_resending for slot in self.roster.slots)
        for stage in self.exact.stages:
            if not resending and self.exact.overshoots(stage):
                self._recall_scouts(stage)
                self._blame.ask_again(stage)
        try:
            self._dataflow.tick(reviews)
            if self._rounds:
                for copy in self._rounds.useless_copies():
                    self._supervisor.pass_over(copy)
                self._rounds.advance()
            if reviews or (self._saver.due and self.exact.ready_step > self._saver.written_step):
                self._write(self._saver.due, has_reviewed=reviews)
        except Inconsistent as error:
            self._rewind(error)

    def _review_patience(self, lacking: list[Slot]) -> None:
        if not (self._patience.is_over(lacking) and self._is_cancelled):
            return
        self._patience.give_up(lacking, self._saver.written_step)
        if self.opening:
            self._place_those_owed()

    def _place_those_owed(self) -> None:
        """A cancelled run needs no place for a group whose rows are all confirmed."""
        self.roster.release_all()
        owed = [slot for slot in self.roster.slots if slot.marks.agreed < self.exact.end_step]
        self.opening = Opening(self.job, self.exact, self.roster, self._around, True, owed) if owed else None

    def _follow(self, opening: Opening) -> None:
        if isinstance(opening.outcome, Failure):
            self.end("failed", opening.outcome.sentence)
        elif isinstance(opening.outcome, ExchangeRecord):
            self._record.started_at = self._around.clock.unix_s
            self._begin(opening.outcome)
            self._write_places()  # first, so that a master that finds the exchange also finds the copies
            write_exchange(self._log, opening.outcome, self._record.attempt)
            for copy, outputs in opening.first_steps:
                self.speaker = copy.host.name
                self.receive(copy, outputs)
            self.speaker = None
            self.tick()
        elif opening.outcome == "placed":
            self.opening = None
            self._record.earlier_paused_s = self._record.paused_s(self._around.clock.unix_s)
            self._record.paused_at = None
            self._record.started_at = self._record.started_at or self._around.clock.unix_s
            self._supervisor.relaunch()
            self._write_places()
        elif (places := opening.take_places()) is not None:
            self.roster.note_places_written(self._saver.write_places(replace(self._record, places=places)))

    def receive(self, copy: Copy, message: FromCopy) -> None:
        lockstep, now_s = self._lockstep, self._around.clock.now_s
        if not (lockstep.lent or lockstep.waiting):
            self._hear(copy, message, now_s)
        elif not (lockstep.lent and lockstep.puts_off(copy, message, now_s)):
            lockstep.waiting.append((copy, message, now_s))
            self.renew_circuits()

    def renew_circuits(self) -> None:
        """Hears what its lent loops have done, and lends them again."""
        self.reviews.note_news()
        self._catch_up()
        self._lend()

    def _catch_up(self) -> None:
        self._lockstep.recall(self._around.clock.now_s)
        while self._lockstep.waiting:
            copy, message, came_s = self._lockstep.waiting.popleft()
            self.speaker = copy.host.name
            self._hear(copy, message, came_s)
        self.speaker = None

    def _lend(self) -> None:
        """Not beside scouts, each of whose answers would cost a recall."""
        has_scouts = any(loop.active for loop in self._dataflow.loops.values())
        if self._end_index is None and not (self.opening or self._lockstep.waiting or has_scouts):
            for stage in self._dataflow.loops:
                self._lockstep.lend(stage, self._around.clock.now_s)

    def _hear(self, copy: Copy, message: FromCopy, came_s: float) -> None:
        if self._end_index is not None or copy.role is Role.RETIRED:
            return
        if type(message) is Lost and message.cause == "open":
            copy.slot.is_unwatched |= message.is_of_the_watch
            if self.opening and not message.is_of_the_watch:
                copy.slot.note_open(copy, message.unit)
        elif type(message) is Reading and self.opening:
            copy.slot.needs = message.needs
            copy.slot.note_clocks(message.clocks)
        elif type(message) is Kept:
            self.roster.keeps.note(copy, message)
            return
        if opening := self.opening:
            opening.receive(copy, message)
            self._follow(opening)
            return
        self._guard(copy, message, came_s)
        if self._has_early_blocks and copy.role is Role.WORKING:
            self._take_early_blocks(copy.slot.marks.stage)

    def _take_early_blocks(self, stage: Stage) -> None:
        for marks in stage.groups:
            while (copy := self.roster.slots[marks.index].second) and (early := copy.stream.early):
                if self._end_index is not None or early[0].first_step + early[0].count - 1 > marks.checked:
                    break
                self._guard(copy, early.popleft(), self._around.clock.now_s, is_due=True)

    def _guard(self, copy: Copy, message: FromCopy, came_s: float, is_due: bool = False) -> None:
        """Takes a message, and does what that may demand of the whole run."""
        try:
            if type(message) is Scouted:
                self._take_scouted(copy, message)
            elif type(message) is not Outputs:
                self._take_other(copy, message)
            elif copy.stream.attached and message.turn == copy.stream.turn:
                if not is_due and self._feeder.puts_aside(copy, message):
                    self._has_early_blocks = True
                else:
                    self._take_outputs(copy, message, came_s)
        except Inconsistent as error:
            self._rewind(error)
        except Outvoted:
            self._take_back()
        except Deadlocked:
            self._give_up_places()
        except Unreadable:  # it then sends these rows again
            self.roster.attach(copy)

    def _take_back(self) -> None:
        """Any group may have read the wrong row by now, so all begin again, in new lines."""
        status = self.status()
        self.roster.release_all(forgets_snapshots=True)
        self.roster.input_sums.void()
        self._differences.forget_unsaved(self.roster.slots, written_step := self._saver.written_step)
        for slot in self.roster.slots:
            slot.working_line = max(slot.working_line, slot.second_line) + 1
            slot.second_line = slot.working_line + 1
        record = self._supervisor.take_record()
        assert record
        record.attempt += 1  # whoever builds the run anew counts no vote for a row that is not stored
        if (inherited := record.inherited) and inherited.step > written_step:
            inherited.step, inherited.why = max(written_step, 0), inherited.why or "rows were taken back"
        record.unvoted_steps = {}
        if written_step < 0:  # row 0 may be the wrong one
            record.first_attempt, record.tallies, record.started_at = record.attempt, {}, None
        self._saver.write_places(record)
        status.computed_step = status.saved_step
        raise TakenBack(status)

    def _take_outputs(self, copy: Copy, outputs: Outputs, came_s: float) -> None:
        marks, saver = copy.slot.marks, self._saver
        repeated = outputs.first_step <= marks.real
        if not outputs.is_pure and self._note_impure(copy, outputs.first_step + outputs.count - 1):
            return
        try:
            self._feeder.take(copy, outputs, came_s)
        except Differs as error:
            self._note_difference(copy, error)
            return
        except RowsWanted:
            if copy.is_trial:
                self._seconds.note_unlike(copy)
            else:
                self.roster.attach(copy)  # it then sends the rows themselves
            return
        if repeated:
            self._blame.note_repeated(copy, saver.steps_per_s)
        else:
            if outputs.input_sum is not None:
                self.roster.input_sums.note(marks.index, (marks.real, outputs.input_sum))
            self._blame.note_progress(copy)
        if copy.role is Role.WORKING:
            self._dataflow.note_rows(marks)
            self._seconds.note_released(marks.stage)
        self._write_if_awaited(copy.slot)

    def _write_if_awaited(self, speaker: Slot) -> None:
        """Writing looks at every group, so it is left until the last has come far enough."""
        step = self._saver.awaited_step
        slots = chain([speaker], reversed(self.roster.slots))  # those that are likeliest to be behind first
        if all((slot.marks.real if slot.is_alone else slot.marks.agreed) >= step for slot in slots):
            self._write(self._saver.due)

    def _note_impure(self, copy: Copy, step: int) -> bool:
        """It is so by that step. True if that has ended the copy."""
        copy.is_pure = False
        if not copy.from_snapshot:
            if not copy.slot.is_impure:
                copy.slot.is_impure = True
                self._supervisor.note_change()
        elif copy.is_twin or copy.role in (Role.WORKING, Role.MOVING):
            self._blame.note_mishap(copy, mishaps.Mishap(Event.IMPURE, step=step))
        return copy.role is Role.RETIRED

    def _note_difference(self, copy: Copy, error: Differs) -> None:
        self._lockstep.recall(self._around.clock.now_s)
        self._blame.note_mishap(
            copy, mishaps.of_difference(copy, error.step, error.unit, error.row, error.in_warning)
        )

    def _begin_turn(self, copy: Copy, attached: Attached) -> None:
        slot, stage = copy.slot, copy.slot.marks.stage
        if copy.role is Role.WORKING and slot.needs is None:
            slot.needs = attached.needs
        if copy.role is Role.WORKING:  # a run of 0.7.0 has none on record
            slot.note_clocks(attached.clocks | slot.clocks)
        copy.restored_step, copy.from_image = attached.restored_step, attached.from_image
        copy.trail = went_on(attached.trail, attached.restored_step, copy.host.name)
        copy.is_pure, copy.apart_s = attached.is_pure, self.roster.apart_s(copy)
        if not self._feeder.fits_log(copy, attached) or (copy.is_twin and not copy.restored_step):
            self._supervisor.drop(copy)
            return
        if copy.role in (Role.WORKING, Role.SECOND) and not copy.moved:
            slot.note_home(copy)
        if not attached.is_pure and self._note_impure(copy, attached.step):
            return
        try:
            self._feeder.begin_turn(copy, attached)
        except Differs as error:
            self._note_difference(copy, error)
            return
        if (loop := self._dataflow.loops.get(stage)) and copy.role is Role.WORKING:
            loop.resume(attached.window_steps)
        self._blame.note_repeated(copy, self._saver.steps_per_s)
        self._dataflow.advance(stage)
        self._write_if_awaited(slot)

    def _take_scouted(self, copy: Copy, scouted: Scouted) -> None:
        if copy.role is not Role.WORKING:
            return
        marks = copy.slot.marks
        if self._rounds:
            self._rounds.take(marks, scouted)
        elif scouted.turn == copy.stream.turn and (loop := self._dataflow.loops.get(marks.stage)):
            loop.take(marks, scouted)
            self._dataflow.advance(marks.stage)

    def _take_other(self, copy: Copy, message: FromCopy) -> None:
        stream = copy.stream
        match message:
            case Attached() if any(map(set(message.grants).isdisjoint, copy.slot.needs or ())):
                self._blame.note_mishap(copy, mishaps.WITHDRAWN)
            case Attached() if message.turn == stream.turn and not stream.attached:
                self._begin_turn(copy, message)
            case Failed() | Lost() | Declined():
                self._blame.note_mishap(copy, mishaps.of_message(copy, message))
            case Reserved(granted=True):
                self._seconds.note_granted(copy)
                if self.roster.wants_record:
                    self._write_places()
            case Outlook():
                self._supervisor.note_outlook(copy, message, self._saver.steps_per_s)

    def _recall_scouts(self, stage: Stage) -> None:
        if loop := self._dataflow.loops.get(stage):
            loop.recall()  # its guesses lie beyond the step that the stage goes back to

    def _rewind(self, error: Inconsistent) -> None:
        self._lockstep.recall(self._around.clock.now_s)
        stage = error.stage
        if self._rounds and stage is self._rounds.stage:  # its accepted inputs may rest on a wrong row
            if not (sentence := self._rounds.note_contradiction(error.scouted)):
                self._take_back()
            self.end("failed", sentence)
            return
        loop = self._dataflow.loops.get(stage)
        if loop:
            loop.recall()  # its guesses lie beyond the step that the stage goes back to
        self._blame.rewind(stage)
        if loop and self._scouts_off(stage) is None:
            loop.forbid(_DISAGREED)
            self._record.unfaithful_stages.append(stage.index)
            if error.scouted:
                self._around.hosts.distrust_scouts(error.scouted.group)

    def _write_places(self) -> None:
        if record := self._supervisor.take_record():
            record.notes = self._report.summary(self.opening, "cancelled").notes
            self.roster.note_places_written(self._saver.write_places(record))

    def _write(self, due: bool, has_reviewed: bool = False) -> None:
        """Append new places, then rows, and the end once it has been reached."""
        if self._end_index is not None:
            return
        if not has_reviewed:
            self._seconds.review_lone_hosts()
        is_held = self._openings.holds_rows()
        if is_held and self._is_cancelled:
            self.end("cancelled")
            return
        self._write_places()
        if self._paused and not self._is_cancelled:
            return
        lacks_second = any(slot.is_alone for slot in self.roster.slots)
        self._saver.write_rows(due, self._feeder.ceiling, lacks_second, is_held)
        self.roster.input_sums.write(self._saver.logged_step)
        self.roster.keeps.write(self._saver.logged_step)
        if self._is_cancelled:
            if self._saver.written_step >= self.exact.end_step:
                self.end("cancelled")
            return
        outcome = self.exact.outcome(self._openings.reached_step if is_held else self._saver.written_step)
        if isinstance(outcome, Failure):
            if outcome.is_opening:
                self._openings.count(outcome)
            elif not self._blame.doubts(outcome):
                self._openings.release_rows()
                if not is_held:
                    self.end("failed", outcome.sentence)
        elif outcome and (comparison := self._log.comparison):
            if comparison.fails:
                self.end("failed", comparison.sentence)
            else:
                self.end(outcome, note=comparison.sentence)

    def cancel(self) -> None:
        """A run with a group that is alone could not save its rows, so it first has them confirmed."""
        self._catch_up()
        if self._is_cancelled or self._end_index is not None:
            return
        if not self.opening:
            self._write_places()
            if self._record.confirms_if_cancelled:
                self._saver.write_drafts()
        if self._record.confirms_if_cancelled and self._saver.logged_step > self._saver.written_step:
            self._is_cancelled = self._report.is_cancelled = True
            self.exact.halt(self._saver.logged_step)
            if self.opening:
                self._place_those_owed()
        else:
            self.end("cancelled")

    def end(self, state: State, error: str | None = None, note: str | None = None) -> None:
        if self._end_index is None:
            status = self._report.final_status(self.opening, state, error)
            status.notes += [note] if note else []
            self._end_index = self._log.append(Kind.END, 0, msgspec.msgpack.encode(status))

    def note_saved(self, index: int) -> None:
        if self._rounds:
            self._rounds.note_saved(index)
        for copy in self.roster.note_saved(index):
            if self._end_index is None:
                self._supervisor.note_released(copy.slot)
        if self.roster.wants_record and not self.opening and self._end_index is None:
            self._write_places()
        if self._saver.note_saved(index) and not self.opening and self._end_index is None:
            if self.exact.is_computed:
                self._seconds.tick()
            if self._saver.has_agreed_drafts:
                self._write(due=False)
        self._hold_warnings()
        if self._end_index is not None and index >= self._end_index:
            self.roster.release_all(run_over=True)
