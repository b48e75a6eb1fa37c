"""Carries out the table's actions, which may replace copies, take rows back or fail the run."""

from collections import Counter
from collections.abc import Callable

from convoy.master.copies import failure, losses, mishaps
from convoy.master.copies.copy import Copy, Slot, Suspicion
from convoy.master.copies.differences import Differences
from convoy.master.copies.mishaps import Mishap
from convoy.master.copies.openings import Openings
from convoy.master.copies.roster import Roster
from convoy.master.copies.seconds import Seconds, is_ahead
from convoy.master.copies.supervisor import CopySupervisor
from convoy.master.copies.table import ACTIONS, Action, Event, Role
from convoy.master.exact.marks import Stage
from convoy.master.exact.run import ExactRun, Failure, Inconsistent
from convoy.master.runlog import Difference, PlacesRecord
from convoy.master.surroundings import Clock
from convoy.wire.formats.records import Job

_MOST_REWINDS = 3
# What a model may report for a trouble of its host's, such as a full disk or a flipped bit.
_PASSING = ("error", "discard", "nan", "terminate", "undefined", "inaccurate", "chatter", "too_large")


class Deadlocked(Exception):
    """The run must give up all its places, and queue for them again."""


class Outvoted(Exception):
    """Two copies or a new clock speak against a released row, so all unsaved rows must be taken back."""


class Blame:
    """Decides whose fault it is when a copy goes wrong: its host's, its snapshot's or its model's."""

    def __init__(
        self, exact: ExactRun, roster: Roster, supervisor: CopySupervisor, differences: Differences,
        seconds: Seconds, openings: Openings, clock: Clock, fail_now: Callable[[str], None],
        written_step: Callable[[], int], job: Job, record: PlacesRecord,
    ) -> None:  # fmt: skip
        self._record = record
        self._openings = openings
        self._differences = differences
        self._exact = exact
        self._roster = roster
        self._supervisor = supervisor
        self._seconds = seconds
        self._clock = clock
        self._fail_now = fail_now
        self._written_step = written_step
        self._other_cause = failure.other_cause(job)
        self._reports: dict[Failure, Mishap] = {}  # the failures that another copy has yet to confirm
        self._elders: dict[tuple[Slot, int], set[str]] = {}  # the other copies at a step's first failure
        self._rewinds: Counter[Stage] = Counter()
        for each in differences.condemning():
            self._condemn(each)

    def note_repeated(self, copy: Copy, steps_per_s: float) -> None:
        """The copy has begun a turn, or has given more of its group's rows again."""
        supervisor, slot = self._supervisor, copy.slot
        slot.history.refused_since_s = None
        if slot.history.last_kind == "closed" and copy.role is Role.WORKING:  # it is open again
            slot.history.trouble, slot.history.last_kind, slot.history.futile = None, "", 0
        self.note_progress(copy)
        match ACTIONS[copy.role, Event.REPEATED]:
            case Action.LIST:
                supervisor.list_if_rebuilt(copy)
            case Action.TAKE_OVER:
                supervisor.take_over(copy, steps_per_s)
            case Action.REPEAT:
                self._seconds.note_repeated(copy)

    def note_progress(self, copy: Copy) -> None:
        """A copy that gets past a step where another went wrong shows whose fault that was."""
        slot, suspicion = copy.slot, copy.slot.history.suspicion
        is_judge = suspicion and not copy.from_snapshot and copy.placed_s >= suspicion.since_s
        if suspicion and is_judge and copy.stream.done >= suspicion.step:
            if not suspicion.excused:
                self._supervisor.distrust_snapshots(slot)
            slot.history.suspicion = None
        barrier_step = slot.history.barrier_step
        if barrier_step is not None and not copy.from_snapshot and copy.stream.done >= barrier_step:
            slot.history.barrier_step = None
        for each in self._differences.judge(slot):
            if each.verdict == "snapshot":
                self._supervisor.distrust_snapshots(slot, each.unit)

    def note_mishap(self, copy: Copy, mishap: Mishap) -> None:
        """Raises Inconsistent, Outvoted or Deadlocked if the run must act as a whole."""
        supervisor, slot = self._supervisor, copy.slot
        slot.history.last_reference, slot.history.last_kind = mishap.reference, mishap.kind
        if mishaps.disputes(copy, mishap):
            self._give_up_unvoted_rows(slot, mishap)
        is_witness = self._note_witness(copy, mishap)
        if mishap.event is Event.TROUBLE and slot.history.suspicion:
            slot.history.suspicion.excused = True
        if mishap.kind in failure.HOSTS_LIMITS and copy.role is Role.WORKING:
            slot.history.crashed_by_step = mishap.step  # its earlier rows are lost too, and may hold a stop
        if mishap.kind == "closed" and copy.role is Role.WORKING:
            slot.history.trouble = failure.trouble(slot.marks, copy.host.name, mishap)
        match ACTIONS[copy.role, mishap.event]:
            case Action.DROP:
                supervisor.drop(copy)
            case Action.REPLACE:
                self._seconds.note_mishap(copy, mishap)
            case Action.QUEUE if supervisor.is_deadlocked(slot):
                raise Deadlocked
            case Action.SHUN | Action.QUEUE:
                supervisor.shun(copy)
            case Action.RETRY:
                slot.history.trouble = failure.trouble(slot.marks, copy.host.name, mishap)
                supervisor.shun(copy)
            case Action.REPLAY:
                self._doubt_snapshot(copy, mishap)
            case Action.FROM_0:
                self._replay_past(copy, mishap.step)
            case Action.OPEN:
                self._openings.note(copy, mishap)
            case Action.VOTE | Action.REWIND if copy.is_trial:
                self._seconds.note_unlike(copy)
            case Action.VOTE:
                self._vote(copy, mishap)
            case Action.REWIND:
                raise Inconsistent(slot.marks.stage)
            case Action.FAIL:
                self._fail(slot, mishap, is_witness)
            case Action.STRIKE:
                self._strike(copy, mishap, is_witness)

    def _replay_past(self, copy: Copy, step: int) -> None:
        slot = copy.slot
        if copy.role is Role.SECOND:
            slot.renew_line(copy)
            self._roster.release(copy, spent_lines=(copy.line,))
        else:
            slot.history.barrier_step = max(step, slot.marks.real)
            self._supervisor.drop(copy)

    def _give_up_unvoted_rows(self, slot: Slot, mishap: Mishap) -> None:
        """Raises Outvoted if that row is an earlier run's, or is unsaved and on a clock that was lost."""
        inherited = self._record.inherited
        if inherited and inherited.step > 0 and mishap.step <= inherited.step:
            unit = slot.marks.units[failure.culprit(slot.marks, mishap)]
            inherited.why = f"{unit} did not give the same at step {mishap.step:,}"
            raise Outvoted
        if self._written_step() < mishap.step <= self._record.unvoted_steps.get(slot.marks.index, -1):
            raise Outvoted

    def _doubt_snapshot(self, copy: Copy, mishap: Mishap) -> None:
        slot, history = copy.slot, copy.slot.history
        if mishap.kind == "load" and copy.source:  # as when another build of Convoy has kept it
            self._roster.keeps.forget(copy)
        elif mishap.kind == "load" and self._roster.image_step(slot):
            # That host could not use it, which says nothing of later images.
            history.replays |= copy.role is Role.WORKING
            if copy.role is Role.SECOND:
                slot.renew_line(copy)
        elif copy.from_image and mishap.step > history.image_failed_step:
            history.image_failed_step = mishap.step  # it may only have been paused, or killed
        else:
            history.suspicion = Suspicion(mishap.step, self._clock.now_s)
        if copy.role is Role.WORKING and mishap.kind in _PASSING and mishap.step > slot.marks.real:
            self._supervisor.note_second_try(slot)
        self._supervisor.drop(copy)

    def _note_witness(self, copy: Copy, mishap: Mishap) -> bool:
        """False if it was there when another copy failed in this step, as it may have met the same outage."""
        slot = copy.slot
        if mishap.unit < 0 or not slot.is_impure:
            return True
        others = {each.name for each in (slot.working, slot.successor, slot.second) if each} - {copy.name}
        return copy.name not in self._elders.setdefault((slot, mishap.step), others)

    def _vote(self, copy: Copy, mishap: Mishap) -> None:
        slot, marks = copy.slot, copy.slot.marks
        difference = self._differences.note(
            copy, mishap, failure.culprit(marks, mishap), self._written_step()
        )
        self._exact.discount_twin(marks)
        if slot.interim and slot.interim is not copy:
            self._roster.release(slot.interim)
        if difference.verdict and self._supervisor.has_trusted_an_image(slot, difference.step):
            self._supervisor.distrust_snapshots(slot, difference.unit)
        if difference.verdict == "upheld":
            raise Outvoted
        if difference.verdict == "model":
            self._condemn(difference)
        slot.renew_line(copy)
        slot.started_s = self._clock.now_s  # lest the next copy draw this one's seed
        if copy.role is Role.WORKING:
            slot.history.replays = True
        if copy.role is Role.SECOND:  # this is no loss: a working copy's host must not come to judge itself
            self._roster.release(copy, spent_lines=(copy.line,))
        else:
            self._supervisor.drop(copy)
        self.note_progress(copy)

    def _condemn(self, difference: Difference) -> None:
        marks, step = self._roster.slots[difference.group].marks, difference.step
        kind = "warns" if difference.in_warning else "disputed" if difference.is_between_hosts else "differs"
        sentence = failure.describe(marks, Mishap(Event.DIFFERED, kind, difference.unit or 0, step)).sentence
        sentence += (
            failure.VARYING_WARNINGS if difference.in_warning else self._other_cause or failure.MODEL_OR_HOST
        )
        if step > max(self._written_step(), 0):  # a stop may yet come before it
            self._exact.fail(Failure(step, marks.index, sentence))
        else:
            self._fail_now(sentence + failure.SAVED_IN_DOUBT * (step <= self._written_step()))

    def _fail(self, slot: Slot, mishap: Mishap, is_witness: bool = True) -> None:
        described = failure.describe(slot.marks, mishap)
        if mishap.step > self._exact.plan.steps:  # no such step will ever be due
            self._fail_now(described.sentence)
        else:
            self._exact.fail(described)
            suspicion = slot.history.suspicion  # then a restored copy has failed there already
            if mishap.kind in _PASSING and not (is_witness and suspicion and suspicion.step == mishap.step):
                self._reports[described] = mishap

    def doubts(self, outcome: Failure) -> bool:
        """Has another copy try the step, unless one has. Only now, as a stop might have made it moot."""
        mishap, slot = self._reports.pop(outcome, None), self._roster.slots[outcome.group]
        if mishap is None or losses.strike(slot, mishap, mishap.step):
            return False
        self._exact.retract(outcome)
        elders = self._elders.get((slot, mishap.step), ())
        self._supervisor.replay(slot, witnesses=lambda copy: copy.name not in elders)
        return True

    def _strike(self, copy: Copy, mishap: Mishap, is_witness: bool) -> None:
        """Once the run is to fail, the next copy is fed only the steps before that one."""
        slot, next_step = copy.slot, copy.slot.marks.real + 1
        if mishap.unit >= 0:
            if is_witness and losses.strike(slot, mishap, mishap.step):
                self._fail(slot, mishap)
        else:  # between calls, so any step since its last row may have done the harm
            slot.history.crashed_by_step = mishap.step
            if mishap.step <= next_step and losses.strike(slot, mishap, next_step):
                self._exact.fail(failure.crash_between_calls(slot.marks, next_step))
        self._supervisor.drop(copy)

    def rewind(self, stage: Stage) -> None:
        """Rebuild a stage whose unreleased rows contradict each other."""
        self._rewinds[stage] += 1
        if self._rewinds[stage] > _MOST_REWINDS:
            self._fail_now(
                f"One of {', '.join(stage.units)} does not repeat itself after step {stage.released}."
                + self._other_cause
            )
        else:
            self._rebuild(stage)

    def ask_again(self, stage: Stage) -> None:
        """Takes its unreleased rows anew, as a new master would, but in blocks that end at the failure."""
        slots = [self._roster.slots[marks.index] for marks in stage.groups]
        failed_step = self._exact.end_step + 1
        self._exact.rewind(stage)
        self._supervisor.note_change()
        for slot in slots:
            self._roster.input_sums.rewind(slot.marks.index)
            self._roster.keeps.rewind(slot)
            if slot.successor:
                self._supervisor.drop(slot.successor)
            if slot.working and slot.working.is_connected:  # any other is attached when its host is back
                self._roster.attach(slot.working, failed_step)

    def _rebuild(self, stage: Stage) -> None:
        self._exact.rewind(stage)
        self._supervisor.note_change()
        for marks in stage.groups:
            slot = self._roster.slots[marks.index]
            self._roster.input_sums.rewind(marks.index)
            self._roster.keeps.rewind(slot)
            slot.history.crashes.clear()  # they may have come of wrong inputs
            slot.history.crashed_by_step = 0
            spoilt = slot.second if slot.second and is_ahead(slot.second) else None
            for copy in filter(None, (spoilt, slot.successor, slot.working)):
                self._supervisor.drop(copy)
