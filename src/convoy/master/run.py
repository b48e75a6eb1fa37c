"""The master of one run: passes its hosts' messages to the part that they concern, and ends it."""

from functools import partial

import msgspec

from convoy.master.copies import mishaps
from convoy.master.copies.blame import Blame, Deadlocked, Recalled
from convoy.master.copies.copy import Copy
from convoy.master.copies.differences import Differences
from convoy.master.copies.failure import unit_of_cell
from convoy.master.copies.feeder import Feeder, RowsWanted
from convoy.master.copies.repeats import Repeats
from convoy.master.copies.roster import Roster
from convoy.master.copies.supervisor import CopySupervisor
from convoy.master.copies.table import Role
from convoy.master.dataflow import Dataflow
from convoy.master.exact.marks import Stage
from convoy.master.exact.run import Diverged, ExactRun, Failure, Inconsistent
from convoy.master.forecast import Forecast
from convoy.master.leadership import Leadership
from convoy.master.opening import Opening
from convoy.master.report import Report
from convoy.master.runlog import ExchangeRecord, PlacesRecord, Unreadable, read_exchange, write_exchange
from convoy.master.saver import Saver
from convoy.master.scouts.layout import too_wide
from convoy.master.scouts.precedent import Precedent
from convoy.master.scouts.scouting import Scouting
from convoy.master.scouts.standings import Standings
from convoy.master.surroundings import Surroundings
from convoy.wire.formats.records import Kind
from convoy.wire.messages import seat_times
from convoy.wire.messages.status import RunStatus, State
from convoy.wire.messages.stepping import (
    Attached,
    Declined,
    Failed,
    FromCopy,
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
        rows, exchange, places = (log.last(kind) for kind in (Kind.ROWS, Kind.EXCHANGE, Kind.PLACES))
        self._record = PlacesRecord()
        if places and exchange:
            self._record = msgspec.msgpack.decode(places[1], type=PlacesRecord)
        saved_step = rows[0] if rows else -1
        self.exact = ExactRun(job.plan, log, saved_step, self._record.unconfirmed, *leadership.take_loaded())
        self._differences = Differences(job.id, self.exact, self._record)
        self.roster = Roster(job, leadership.epoch, log, self.exact, around, routes, leadership.numbers)
        self._feeder = Feeder(self.exact, around.send, around.clock)
        self._dataflow = Dataflow(self.exact, self.roster.slots, self._feeder)
        self.roster.on_turn_end = self._dataflow.note_turn_end
        self._saver = Saver(self.exact, log, around.clock, self._record)
        self._report = Report(
            job, self.exact, self.roster.slots, self._dataflow, self._saver, self._record, around
        )
        self._paused = False  # for an unreachable supplier. Rows that others can still compute wait here.
        self._end_index: int | None = None
        self._review_s = 0.0  # when its copies, and its loops in lockstep, are next looked at
        self._in_nobodys_way_s = (
            around.clock.now_s
        )  # when it last was not stalled on seats that others wait for
        self.speaker: str | None = None  # the host whose earlier message it is taking just now
        self.has_begun = False  # its row 0 is settled
        self.opening: Opening | None = Opening(job, self.exact, self.roster, around, under_way=False)
        if exchange:
            self._begin(read_exchange(log, exchange[1]))
        elif places:
            self.opening.adopt(msgspec.msgpack.decode(places[1], type=PlacesRecord))
        if self._record.paused_at is not None:
            self._give_up_places()

    def precedents(self) -> list[Precedent]:
        loops = self._dataflow.loops.values()
        return [loop.precedent for loop in loops if loop.window.steps and not loop.precedent.is_read]

    def status(self, brief: bool = False) -> RunStatus:
        return self._report.summary(self.opening) if brief else self._report.status(self.opening)

    @property
    def is_idle(self) -> bool:
        """Whether it has not begun and waits for places, or has been stalled for a while."""
        if self.opening and self.opening.is_queued and self.exact.saved_step < 0:
            return True
        is_still = self._around.clock.now_s - self._saver.saved_s >= _IDLE_S
        return is_still and self._lacks_places

    @property
    def _lacks_places(self) -> bool:
        is_queued_again = self.has_begun and self.opening is not None
        return is_queued_again or bool((self.opening or self._supervisor).lacking())

    def review_seats(self) -> None:
        """Call it every second. A stalled run makes way once others have waited long for its seats."""
        seats, now_s = self._around.seats, self._around.clock.now_s
        if self._end_index is not None:
            seats.forget(self.job.id)
            return
        if not (self.opening and self.opening.is_queued):
            seats.hold(self.job)
        if not (seats.is_awaited(self.job.id) and self._lacks_places):
            self._in_nobodys_way_s = now_s
        elif now_s - max(self._in_nobodys_way_s, self._saver.saved_s) >= _SEATS_KEPT_S[self.has_begun]:
            self._give_up_places()
            seats.give_back(self.job.id, until_s=now_s + _SEATS_KEPT_S[self.has_begun])

    def pause(self) -> None:
        """Its last act. Its copies are ended only once this is saved, as strays."""
        if self.has_begun or not self._log.is_saved or self._log.last(Kind.PLACES):  # or it has never had any
            self._record_pause()
        self.roster.detach_all()

    def _record_pause(self) -> None:
        if not self.opening:
            self._write_places()
        if (record := self._record).paused_at is None:
            record.paused_at = self._around.clock.unix_s
            record.notes = self._report.summary(self.opening, "cancelled").notes
            self._saver.write_places(record)

    def _give_up_places(self) -> None:
        if self.opening:
            self.opening.start_over()
        else:
            self._record_pause()
            self.roster.release_all()
            self.opening = Opening(self.job, self.exact, self.roster, self._around, under_way=True)

    def _begin(self, exchange: ExchangeRecord) -> None:
        """Go on from the saved step, with every group initialised."""
        exact, slots, around = self.exact, self.roster.slots, self._around
        if exact.saved_step < 0:
            for marks, beginning in zip(exact.groups, exchange.beginnings, strict=True):
                exact.take_first_row(marks, beginning.row)
        for stage in exact.stages:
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
        self._repeats = repeats = Repeats(
            exact, self._log, roster, feeder, around, exchange, differences, self.job
        )
        self._supervisor = CopySupervisor(
            exact, roster, feeder, around, exchange, self._record, differences, repeats
        )
        self._blame = Blame(
            exact, roster, self._supervisor, differences, repeats, partial(self.end, "failed"), self.job
        )
        now_unix_s = around.clock.unix_s
        started_at = (self._record.started_at or now_unix_s) + self._record.paused_s(now_unix_s)
        self._forecast = Forecast(exact, slots, self._dataflow.loops, around.clock, started_at)
        self._report.note_begun(self._supervisor, repeats, self._forecast)

    def _scouts_off(self, stage: Stage) -> str | None:
        if not self.job.scouts:
            return "the run was submitted with --no-scouts"
        if stage.index in self._record.unfaithful_stages:
            return _DISAGREED
        if reason := self._log.scouts_off or too_wide(stage):
            return reason
        unwilling = sorted({marks.group.supplier for marks in stage.groups if not marks.group.scouts})
        return f"not switched on by {', '.join(unwilling)}" if unwilling else None

    def tick(self) -> None:
        if self._end_index is not None:
            return
        if self.opening:
            self.opening.tick()
            self._follow(self.opening)
            return
        clock = self._around.clock
        reviews = clock.now_s >= self._review_s or not self._supervisor.is_untroubled
        if reviews:
            self._review_s = clock.now_s + clock.review_gap_s
            self._supervisor.tick()
        lacking = self._supervisor.lacking()
        self._paused = any(not self._around.hosts.reachable(slot.marks.group.supplier) for slot in lacking)
        if not lacking:
            self._forecast.tick()
        resending = any(slot.working and slot.working.is_resending for slot in self.roster.slots)
        for stage in self.exact.stages:
            if not resending and self.exact.overshoots(stage):
                self._recall_scouts(stage)
                self._blame.ask_again(stage)
        try:
            self._dataflow.tick(reviews)
            if reviews or self._saver.due:
                self._write(self._saver.due)
        except Inconsistent as error:
            self._rewind(error)

    def _follow(self, opening: Opening) -> None:
        if isinstance(opening.outcome, Failure):
            self.end("failed", opening.outcome.sentence)
        elif isinstance(opening.outcome, ExchangeRecord):
            self._record.started_at = self._around.clock.unix_s
            self._begin(opening.outcome)
            self._write_places()  # first, so that a master that finds the exchange also finds the copies
            write_exchange(self._log, opening.outcome)
            for copy, outputs in opening.first_steps:
                self.speaker = copy.host.name
                self.receive(copy, outputs)
            self.speaker = None
            self.tick()
        elif opening.outcome == "placed":
            self.opening = None
            self._record.earlier_paused_s = self._record.paused_s(self._around.clock.unix_s)
            self._record.paused_at = None
            self._supervisor.relaunch()
            self._write_places()
        elif record := opening.take_record():
            self.roster.note_places_written(self._saver.write_places(record))

    def receive(self, copy: Copy, message: FromCopy) -> None:
        if self._end_index is not None or copy.role is Role.RETIRED:
            return
        if type(message) is Lost and message.cause == "open":
            copy.slot.history.is_open = True
        elif type(message) is Reading and self.opening:
            copy.slot.needs = message.needs
        if opening := self.opening:
            opening.receive(copy, message)
            self._follow(opening)
            return
        try:
            if type(message) is Outputs:
                self._take_outputs(copy, message)
            else:
                self._take_other(copy, message)
        except Inconsistent as error:
            self._rewind(error)
        except Recalled as recalled:
            for stage in recalled.stages:
                self._recall_scouts(stage)
                self._blame.rebuild(stage)
        except Deadlocked:
            self._give_up_places()
        except Unreadable:  # it then sends these rows again
            self.roster.attach(copy)

    def _take_outputs(self, copy: Copy, outputs: Outputs) -> None:
        if not copy.stream.attached or outputs.turn != copy.stream.turn:
            return
        marks, saver = copy.slot.marks, self._saver
        repeated = outputs.first_step <= marks.real
        try:
            self._feeder.take(copy, outputs)
        except Diverged as error:
            if not copy.needs_confirming:  # it may yet confirm the rows before that one
                saver.warnings.take(marks.index, outputs, error.step - outputs.first_step)
            unit = unit_of_cell(self.job.plan, marks, error.cell)
            self._blame.note_mishap(copy, mishaps.of_difference(copy, unit, error.step, error.row))
            return
        except RowsWanted:
            if copy.moved:
                self._repeats.note_unlike(copy)
                return
            self._differences.note(copy, outputs.first_step, outputs.first_step + outputs.count - 1)
            self.roster.attach(copy)  # it then sends the rows themselves
            return
        if not copy.needs_confirming:
            saver.warnings.take(marks.index, outputs, outputs.count)
        if repeated:
            self._blame.note_repeated(copy, saver.steps_per_s)
        else:
            if outputs.input_sum is not None:
                self.roster.input_sums.note(marks.index, (marks.real, outputs.input_sum))
            self._blame.note_progress(copy)
            if copy.restored_step and not outputs.is_pure:
                self._supervisor.note_impure_rows(copy)
        self._dataflow.note_rows(marks)
        if marks.stage.released >= saver.awaited_step:
            self._write(saver.due)

    def _take_other(self, copy: Copy, message: FromCopy) -> None:
        marks, stream = copy.slot.marks, copy.stream
        loop = self._dataflow.loops.get(marks.stage)
        match message:
            case Scouted() if loop and copy.role is Role.WORKING and message.turn == stream.turn:
                loop.take(marks, message)
                self._dataflow.advance(marks.stage)
            case Attached() if any(map(set(message.grants).isdisjoint, copy.slot.needs or ())):
                self._blame.note_mishap(copy, mishaps.WITHDRAWN)
            case Attached() if message.turn == stream.turn and not stream.attached:
                if copy.role is Role.WORKING and copy.slot.needs is None:
                    copy.slot.needs = message.needs
                if not self._feeder.fits_log(copy, message):
                    self._supervisor.drop(copy)
                    return
                if copy.role is Role.SECOND and message.step > marks.stage.released:
                    self.roster.park(copy, message)
                    return
                self._feeder.begin_turn(copy, message)
                if (
                    copy.role is Role.AUDIT and message.step > marks.real
                ):  # it has rows that this master lacks
                    self._supervisor.promote(copy)
                    self.roster.attach(copy)
                    return
                if loop:
                    loop.resume(message.window_steps)
                self._blame.note_repeated(copy, self._saver.steps_per_s)
                self._dataflow.advance(marks.stage)
            case Failed() | Lost() | Declined():
                self._blame.note_mishap(copy, mishaps.of_message(copy, message))
            case Reserved(granted=True):
                self._repeats.note_granted(copy)
                if self.roster.wants_record:
                    self._write_places()
            case Outlook():
                self._supervisor.note_outlook(copy, message, self._saver.steps_per_s)

    def _recall_scouts(self, stage: Stage) -> None:
        if loop := self._dataflow.loops.get(stage):
            loop.recall()  # its guesses lie beyond the step that the stage goes back to

    def _rewind(self, error: Inconsistent) -> None:
        stage = error.stage
        loop = self._dataflow.loops.get(stage)
        if loop:
            loop.recall()  # its guesses lie beyond the step that the stage goes back to
        if not self._blame.rewind(stage) and loop and self._scouts_off(stage) is None:
            loop.forbid(_DISAGREED)
            self._record.unfaithful_stages.append(stage.index)
            if error.scouted:
                self._around.hosts.distrust_scouts(error.scouted.group)

    def _write_places(self) -> None:
        if record := self._supervisor.take_record():
            record.notes = self._report.summary(self.opening, "cancelled").notes
            self.roster.note_places_written(self._saver.write_places(record))

    def _write(self, due: bool) -> None:
        """Append new places, then rows, and the end once it has been reached."""
        if self._end_index is not None:
            return
        self._write_places()
        if self._paused:
            return
        self._saver.write_rows(due, self._repeats.compared_step())
        self.roster.input_sums.write(self._saver.written_step)
        if any(map(self._differences.open, self.roster.slots)):
            return
        outcome = self.exact.outcome(self._saver.written_step)
        if isinstance(outcome, Failure):
            if not self._blame.doubts(outcome):
                self.end("failed", outcome.sentence)
        elif outcome and (comparison := self._log.comparison):
            if comparison.fails:
                self.end("failed", comparison.sentence)
            else:
                self.end(outcome, note=comparison.sentence)

    def end(self, state: State, error: str | None = None, note: str | None = None) -> None:
        if self._end_index is None:
            status = self._report.final_status(self.opening, state, error)
            status.notes += [note] if note else []
            self._end_index = self._log.append(Kind.END, 0, msgspec.msgpack.encode(status))

    def note_saved(self, index: int) -> None:
        for copy in self.roster.note_saved(index):
            if self._end_index is None:
                self._supervisor.note_released(copy.slot)
        if self.roster.wants_record and not self.opening and self._end_index is None:
            self._write_places()
        if self._saver.note_saved(index):
            for slot in self.roster.slots:
                if slot.working and slot.marks.group.exact_state:
                    self._feeder.tell_saved(slot.working)
            if self.exact.is_complete and not self.opening and self._end_index is None:
                self._repeats.tick()
        if self._end_index is not None and index >= self._end_index:
            self.roster.release_all(run_over=True)
