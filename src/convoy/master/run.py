"""The master of one run: takes its hosts' messages, answers their failures, and ends it."""

from collections import Counter

import msgspec

from convoy.master import moves, report
from convoy.master.context import Context
from convoy.master.copy import Copy
from convoy.master.crew import Crew
from convoy.master.failure import Failure, describe, unit_of_cell
from convoy.master.flow import Diverged, Flow, Inconsistent
from convoy.master.graph import Node, Stage
from convoy.master.opening import Opening
from convoy.master.prospect import Prospect
from convoy.master.roster import Roster
from convoy.master.runlog import ExchangeRecord, PlacesRecord, RunLog, Unreadable
from convoy.master.saver import Saver
from convoy.master.scouting import Scouting
from convoy.wire.records import Job, Kind
from convoy.wire.status import RunStatus, State
from convoy.wire.stepping import Attached, Declined, Failed, FromCopy, Lost, Outlook, Outputs, Scouted, digest

_THRIFTY_TICKS = 5  # where CPU is short, a group in no loop is fed this rarely
_MOST_REWINDS = 3
_STRIKES = {"crashed": 3, "hung": 3, "killed": 1, "unknown": 0}  # anyone can kill a process
_MOST_STRIKES = 6  # at one step
_DISAGREED = "a scout once disagreed with its real unit, so the loop was rebuilt and goes on without"


class Run:
    def __init__(self, job: Job, epoch: int, log: RunLog, context: Context) -> None:
        """Raises Unreadable, having done nothing, if the log cannot be read yet."""
        self.job = job
        self._log = log
        self._context = context
        rows, exchange, places = (log.last(kind) for kind in (Kind.ROWS, Kind.EXCHANGE, Kind.PLACES))
        self.flow = Flow(job.plan, log, rows[0] if rows else -1, context.send)
        self.roster = Roster(self, epoch, context)
        self.record = PlacesRecord()
        if places and exchange:
            self.record = msgspec.msgpack.decode(places[1], type=PlacesRecord)
        self.saver = Saver(self.flow, log, context, job.plan.row_cells)
        self.prospect: Prospect | None = None  # once it has begun
        self._failures: dict[Node, Failure] = {}
        self._rewinds: Counter[Stage] = Counter()
        self._ticks = 0
        self._paused = False  # for an unreachable supplier. Rows that others can still compute wait here.
        self._end_index: int | None = None
        self.over = False  # its end is saved
        self.phase: Opening | Crew = Opening(self.flow, self.roster, context, len(job.plan.units))
        if exchange:
            self._begin(msgspec.msgpack.decode(exchange[1], type=ExchangeRecord))

    def status(self, state: State | None = None, error: str | None = None) -> RunStatus:
        return report.status(self, self._context, state, error)

    def _begin(self, exchange: ExchangeRecord) -> None:
        """Go on from the saved step, with every group initialised."""
        if self.flow.saved_step < 0:
            for rows, beginning in zip(self.flow.sheet.rows, exchange.beginnings, strict=True):
                rows.put(0, 1, beginning.row)
        for stage in self.flow.stages:
            if len(stage.nodes) > 1:
                stage.scouting = Scouting(stage, self.flow, self._context, self.job, self._scouts_off(stage))
        self.phase = Crew(self.flow, self.roster, self._context, exchange, self.record)
        self.prospect = Prospect(self.flow, self._context, self.record.started_at or self._context.unix_s)

    def _scouts_off(self, stage: Stage) -> str | None:
        if not self.job.scouts:
            return "the run was submitted with --no-scouts"
        if stage.index in self.record.unfaithful_stages:
            return _DISAGREED
        unwilling = sorted({node.group.supplier for node in stage.nodes if not node.group.scouts})
        return f"not switched on by {', '.join(unwilling)}" if unwilling else None

    def tick(self) -> None:
        if self._end_index is not None:
            return
        self.phase.tick()
        if isinstance(self.phase, Opening):
            self._follow(self.phase)
            return
        self._ticks += 1
        lacking = self.phase.lacking()
        self._paused = any(not self._context.hosts.reachable(node.group.supplier) for node in lacking)
        if self.prospect and not lacking:
            self.prospect.tick()
        try:
            for stage in self.flow.stages:
                if self._failures and self.flow.overshoots(stage):
                    self._rebuild(self.phase, stage)
                if stage.scouting:
                    stage.scouting.tick()
                elif self._ticks % _THRIFTY_TICKS and self.flow.can_wait(stage.nodes[0]):
                    continue
                self._advance(stage)
            self._write(self.saver.due)
        except Inconsistent as error:
            self._rewind(self.phase, error.stage)

    def _advance(self, stage: Stage) -> None:
        if scouting := stage.active_scouting:
            scouting.advance()
        else:
            for node in stage.nodes:
                self.flow.feed(node)

    def _follow(self, opening: Opening) -> None:
        if isinstance(opening.outcome, Failure):
            self.end("failed", opening.outcome.sentence)
        elif isinstance(opening.outcome, Crew):
            self.phase = opening.outcome
            self.phase.relaunch()
        elif opening.outcome:
            self.record.started_at = self._context.unix_s
            for node in self.flow.nodes:
                assert node.copy
                node.copy.attached, node.copy.restored_step = True, 0
            self._begin(opening.outcome)
            self._write_places()  # first, so that a master that finds the exchange also finds the copies
            self._log.append(Kind.EXCHANGE, 0, msgspec.msgpack.encode(opening.outcome))
            self.tick()

    def receive(self, copy: Copy, message: FromCopy) -> None:
        phase = self.phase
        if self._end_index is not None:
            return
        if isinstance(phase, Opening):
            phase.receive(copy, message)
            self._follow(phase)
            return
        try:
            if type(message) is Outputs:
                if copy.attached and message.turn == copy.turn:
                    self._take_outputs(phase, copy, message)
            else:
                self._take_other(phase, copy, message)
        except Inconsistent as error:
            self._rewind(phase, error.stage)
        except Diverged as error:
            unit = unit_of_cell(self.job.plan, copy.node, error.cell)
            self._replay_failed(phase, copy, describe(copy.node, unit, error.step, "differs"))
        except Unreadable:
            self.roster.attach(copy)  # it then sends these rows again

    def _take_outputs(self, crew: Crew, copy: Copy, outputs: Outputs) -> None:
        node, flow = copy.node, self.flow
        stage, replayed = node.stage, outputs.first_step <= node.real
        flow.take(copy, outputs)
        if replayed:
            crew.note_progress(copy, self.saver.steps_per_s)
        if scouting := stage.active_scouting:
            flow.check(node, node.limit())
            scouting.note_real(node)
        else:
            flow.advance(node)
        if stage.released >= min(self.saver.written_step + self.saver.record_steps, flow.end_step):
            self._write(due=False)

    def _take_other(self, crew: Crew, copy: Copy, message: FromCopy) -> None:
        node = copy.node
        match message:
            case Scouted() if copy is node.copy and message.turn == copy.turn and node.stage.scouting:
                node.stage.scouting.take(node, message)
                self._advance(node.stage)
            case Attached() if message.turn == copy.turn and not copy.attached:
                copy.restored_step = message.restored_step
                if (
                    not 0 <= message.kept_step <= min(node.real, message.step)
                    or message.step > self.flow.reach
                ):
                    crew.replace(copy)  # it is ahead of a log that an operator's override has cut short
                    return
                self.flow.begin_turn(copy, message)
                if node.stage.scouting:
                    node.stage.scouting.window.resume(message.window_steps)
                crew.note_progress(copy, self.saver.steps_per_s)
                self._advance(node.stage)
            case Failed() | Lost() | Declined() if copy.standby:
                crew.replace(copy)  # nothing is lost yet, so nothing is blamed
            case Failed() if message.step <= node.real or copy.from_snapshot:
                self._replay_failed(crew, copy, describe(node, message.unit, message.step, "differs"))
            case Failed():
                failure = describe(node, message.unit, message.step, message.kind, message.reference)
                self._fail_at(node, failure._replace(digest=message.digest))
            case Lost():
                self._take_loss(crew, copy, message)
            case Declined() if crew.is_deadlocked(copy):
                self.roster.release_all()
                self.phase = Opening(self.flow, self.roster, self._context, 0, crew)
            case Declined():
                crew.shun(copy)
                crew.replace(copy)
            case Outlook():
                moves.note_outlook(copy, message, self.flow.end_step - node.real, self.saver.steps_per_s)

    def _take_loss(self, crew: Crew, copy: Copy, lost: Lost) -> None:
        node = copy.node
        crashes, place = crew.histories[node].crashes, (lost.unit, lost.step)
        if lost.cause == "saving" or (copy.from_snapshot and lost.cause in ("crashed", "hung")):
            crew.distrust_snapshots(node)
        elif lost.unit >= 0:
            crashes[place] += _STRIKES[lost.cause]
            if crashes[place] >= _MOST_STRIKES:
                failure = describe(node, lost.unit, lost.step, lost.cause, lost.reference)
                if lost.step <= node.real:
                    self.end("failed", failure.sentence)
                    return
                self._fail_at(node, failure)  # the next copy is fed only the steps before it
        elif lost.cause == "crashed" and lost.step > 0:  # between calls, as on spoilt memory
            crashes[-1, node.real] += 1
            if crashes[-1, node.real] >= _MOST_STRIKES:
                units = ", ".join(node.units)
                self.end("failed", f"One of {units} keeps crashing its worker, near step {lost.step}.")
                return
        crew.replace(copy)

    def _replay_failed(self, crew: Crew, copy: Copy, failure: Failure) -> None:
        if copy.standby:
            crew.replace(copy)
        elif copy.from_snapshot:
            crew.distrust_snapshots(copy.node)
            crew.replace(copy)
        elif failure.step > copy.node.stage.released:
            self._rewind(crew, copy.node.stage)
        else:
            self.end("failed", failure.sentence)

    def _fail_at(self, node: Node, failure: Failure) -> None:
        """The run fails once all earlier steps are saved, so that its rows do not depend on timing."""
        if failure.step > self.job.plan.steps:  # no such step will ever be due
            self.end("failed", failure.sentence)
            return
        self._failures[node] = failure
        self.flow.end_step = min(self.flow.end_step, failure.step - 1)

    def _rewind(self, crew: Crew, stage: Stage) -> None:
        """Rebuild a stage whose unconfirmed rows contradict each other."""
        self._rewinds[stage] += 1
        if self._rewinds[stage] > _MOST_REWINDS:
            units = ", ".join(stage.units)
            self.end("failed", f"One of {units} does not repeat itself after step {stage.released}.")
            return
        if stage.scouting and self._scouts_off(stage) is None:
            stage.scouting.forbid(_DISAGREED)
            self.record.unfaithful_stages.append(stage.index)
        for node in stage.nodes:
            if node.copy and node.copy.from_snapshot:
                crew.distrust_snapshots(node)
        self._rebuild(crew, stage)

    def _rebuild(self, crew: Crew, stage: Stage) -> None:
        self.flow.rewind(stage)
        for node in stage.nodes:
            self._failures.pop(node, None)
        self.flow.end_step = min([self.job.plan.steps, *(f.step - 1 for f in self._failures.values())])
        for node in stage.nodes:
            for copy in filter(None, (node.successor, node.copy)):
                crew.replace(copy)

    def _write_places(self) -> None:
        if isinstance(self.phase, Crew) and self.phase.changed:
            places = msgspec.msgpack.encode(self.phase.take_record())
            self.roster.note_places_written(self._log.append(Kind.PLACES, 0, places))

    def _write(self, due: bool) -> None:
        """Append new places, then rows, and the end once it has been reached."""
        flow = self.flow
        self._write_places()
        if self._paused:
            return
        self.saver.write(due)
        if self.saver.written_step < flow.end_step:
            return
        if not self._failures:
            self.end("finished")
            return
        failure = min(self._failures.values())
        inputs = flow.sheet.inputs(failure.group, failure.step, 1)
        if failure.digest not in (None, digest(failure.step, inputs)):
            raise Inconsistent(flow.nodes[failure.group].stage)
        self.end("failed", failure.sentence)

    def end(self, state: State, error: str | None = None) -> None:
        if self._end_index is None:
            status = self.status(state, error)
            status.saved_step, status.ended_at = self.saver.written_step, self._context.unix_s
            self._end_index = self._log.append(Kind.END, 0, msgspec.msgpack.encode(status))

    def note_saved(self, index: int) -> None:
        self.roster.note_saved(index)
        self.saver.note_saved(index)
        if self._end_index is not None and index >= self._end_index:
            self.roster.release_all(run_over=True)
            self.over = True
