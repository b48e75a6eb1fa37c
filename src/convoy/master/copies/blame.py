"""Carries out the table's actions, which may replace copies, rewind a stage or fail the run."""

from collections import Counter
from collections.abc import Callable

from convoy.master.copies import failure, losses
from convoy.master.copies.copy import Copy, Slot, Suspicion
from convoy.master.copies.differences import Differences
from convoy.master.copies.mishaps import Mishap
from convoy.master.copies.repeats import Repeats
from convoy.master.copies.roster import Roster
from convoy.master.copies.supervisor import CopySupervisor
from convoy.master.copies.table import ACTIONS, Action, Event
from convoy.master.exact.marks import Stage
from convoy.master.exact.run import ExactRun, Failure, Inconsistent
from convoy.master.runlog import Difference, Rivals
from convoy.wire.formats.records import Job
from convoy.wire.messages.stepping import fingerprint

_MOST_REWINDS = 3
_PASSING = ("error", "discard")  # what a model may report for a trouble of its host's, such as a full disk


class Deadlocked(Exception):
    """The run must give up all its places, and queue for them again."""


class Recalled(Exception):
    """These stages must be rebuilt, as rows that they had released were taken back."""

    def __init__(self, stages: list[Stage]) -> None:
        self.stages = stages


class Blame:
    """Decides whose fault it is when a copy goes wrong: its host's, its snapshot's or its model's."""

    def __init__(
        self, exact: ExactRun, roster: Roster, supervisor: CopySupervisor, differences: Differences,
        repeats: Repeats, fail_now: Callable[[str], None], job: Job,
    ) -> None:  # fmt: skip
        self._differences = differences
        self._exact = exact
        self._roster = roster
        self._supervisor = supervisor
        self._repeats = repeats
        self._fail_now = fail_now
        self._other_cause = failure.other_cause(job)
        self._reports: dict[Failure, Mishap] = {}  # the failures that a second copy has yet to confirm
        self._elders: dict[tuple[Slot, int], set[str]] = {}  # the other copies at a step's first failure
        self._rewinds: Counter[Stage] = Counter()
        self._recalled: dict[Slot, int] = {}  # the last step from which its rows were
        for each in differences.condemning():
            self._condemn_for(each)

    def note_repeated(self, copy: Copy, steps_per_s: float) -> None:
        """The copy has begun a turn, or has given more of its group's rows again."""
        supervisor, slot = self._supervisor, copy.slot
        slot.history.refused_since_s = None
        self.note_progress(copy)
        match ACTIONS[copy.role, Event.REPEATED]:
            case Action.LIST:
                supervisor.list_if_rebuilt(copy)
            case Action.TAKE_OVER:
                supervisor.take_over(copy, steps_per_s)
            case Action.FOLLOW:
                supervisor.follow(copy)
            case Action.REPEAT:
                self._repeats.note_repeated(copy)

    def note_progress(self, copy: Copy) -> None:
        """A copy from step 0 that gets past a step where another went wrong shows whose fault that was."""
        if copy.from_snapshot:
            return
        slot, history = copy.slot, copy.slot.history
        if history.suspicion and copy.stream.done >= history.suspicion.step:
            if not history.suspicion.excused:
                self._supervisor.distrust_snapshots(slot)
            history.suspicion = None
        for each in self._differences.judge(copy):
            if each.verdict == "snapshot":
                self._supervisor.distrust_snapshots(slot, each.unit)
            elif each.verdict == "model":
                self._condemn_for(each)

    def _condemn_for(self, difference: Difference) -> None:
        mishap = Mishap(Event.DIFFERED, unit=difference.unit or 0, step=difference.first_step)
        self._condemn(self._roster.slots[difference.group], mishap)

    def note_mishap(self, copy: Copy, mishap: Mishap) -> None:
        """Raises Inconsistent or Deadlocked if the run must act as a whole."""
        supervisor, slot = self._supervisor, copy.slot
        slot.history.last_reference, slot.history.last_kind = mishap.reference, mishap.kind
        is_witness = self._note_witness(copy, mishap)
        match ACTIONS[copy.role, mishap.event]:
            case Action.DROP:
                supervisor.drop(copy)
            case Action.REPLACE:
                self._repeats.note_mishap(copy, mishap)
            case Action.QUEUE if supervisor.is_deadlocked(slot):
                raise Deadlocked
            case Action.SHUN | Action.QUEUE:
                supervisor.shun(copy)
            case Action.RETRY:
                slot.history.trouble = failure.trouble(slot.marks, copy.host.name, mishap)
                if slot.history.suspicion:
                    slot.history.suspicion.excused = True
                self._repeats.give_way(slot)
                supervisor.shun(copy)
            case Action.REPLAY if mishap.kind == "load" and self._roster.image_step(slot):
                slot.history.replays = True  # that host could not use it, which says nothing of later images
                supervisor.drop(copy)
            case Action.REPLAY if copy.from_image and mishap.step > slot.history.image_failed_step:
                slot.history.image_failed_step = mishap.step  # it may only have been paused, or killed
                supervisor.drop(copy)
            case Action.REPLAY:
                is_excused = slot.second is not None and mishap.kind != "load"  # then the file was refused
                slot.history.suspicion = Suspicion(mishap.step, is_excused)
                supervisor.drop(copy)
            case Action.RECHECK | Action.REWIND if copy.moved:
                self._repeats.note_unlike(copy)
            case Action.RECHECK if self._may_recall(slot, mishap):
                raise Recalled(self._recall(copy, mishap))
            case Action.RECHECK:
                self._recheck(copy, mishap)
            case Action.REWIND:
                self._note_contradiction(copy, mishap)
                raise Inconsistent(slot.marks.stage)
            case Action.FAIL:
                self._fail(slot, mishap, is_witness)
            case Action.STRIKE:
                self._strike(copy, mishap, is_witness)

    def _note_witness(self, copy: Copy, mishap: Mishap) -> bool:
        """False if it was there when another copy failed in this step, as it may have met the same outage."""
        slot = copy.slot
        if mishap.unit < 0 or slot.purity.holds:
            return True
        others = {each.name for each in (slot.working, slot.successor, slot.second) if each} - {copy.name}
        return copy.name not in self._elders.setdefault((slot, mishap.step), others)

    def _may_recall(self, slot: Slot, mishap: Mishap) -> bool:
        """Only once for a step, or a model that draws its rows by chance would get try after try."""
        is_unsaved = max(self._exact.final_step, 0) < mishap.step <= self._exact.read_step(slot.marks)
        is_first = slot.marks.repeated >= self._recalled.get(slot, -1)
        return mishap.event is Event.DIFFERED and bool(mishap.row) and is_unsaved and is_first

    def _recall(self, copy: Copy, mishap: Mishap) -> list[Stage]:
        stage = copy.slot.marks.stage
        self._recalled[copy.slot] = mishap.step
        self._repeats.delay_rebuild(copy.slot)
        stages = stage.reach
        for slot in self._roster.slots:
            if slot.marks.stage in stages:
                self._differences.forget_from(slot, mishap.step)
        self._note_contradiction(copy, mishap)
        self._exact.recall(stage, mishap.step)
        return stages

    def _recheck(self, copy: Copy, mishap: Mishap) -> None:
        slot, marks, differences = copy.slot, copy.slot.marks, self._differences
        latest = differences.note(copy, mishap.step, mishap.step, failure.culprit(marks, mishap))
        replays = [each for each in differences.open(slot) if not (each.restored or each.rivals)]
        if latest.restored or len(replays) < 2:  # the first may be its host's fault
            self._supervisor.drop(copy)
            return
        for each in replays:
            differences.close(each, "snapshot" if mishap.step > marks.confirmed else "model")
        if mishap.step > marks.confirmed:  # an earlier release saved these rows, so they cannot be mended
            self._exact.confirm(marks, mishap.step - 1 if mishap.kind == "differs" else copy.stream.done)
            wrong = failure.describe(marks, mishap._replace(kind="restored", digest=None))
            self._exact.fail(wrong._replace(sentence=wrong.sentence + self._other_cause))
            self._supervisor.distrust_snapshots(slot, failure.culprit(marks, mishap))
            self._supervisor.drop(copy)
        else:
            self._condemn(slot, mishap)

    def _condemn(self, slot: Slot, mishap: Mishap) -> None:
        sentence = failure.describe(slot.marks, mishap._replace(kind="differs")).sentence
        sentence += self._other_cause or failure.MODEL_OR_HOST
        if self._supervisor.has_trusted_an_image(slot, mishap.step):
            self._supervisor.distrust_snapshots(slot, failure.culprit(slot.marks, mishap))
            sentence += " It had been restored from an image, so its build gets no more of those."
        if mishap.step > max(self._exact.final_step, 0):  # a stop may yet come before it
            self._exact.fail(Failure(mishap.step, slot.marks.index, sentence))
        else:
            self._fail_now(sentence)

    def _note_contradiction(self, copy: Copy, mishap: Mishap) -> None:
        """Keeps both rows, if they came from the same inputs. The rebuilt group then gives a third."""
        exact, marks, step = self._exact, copy.slot.marks, mishap.step
        if mishap.row and step <= marks.checked:
            restored = step > marks.confirmed
            exact.confirm(marks, step - 1)
            exact.check(marks)
            rows = fingerprint(exact.sheet.rows[marks.index].get(step, 1)), fingerprint(mishap.row)
            difference = self._differences.note(copy, step, step, mishap.unit)
            difference.rivals = Rivals(*rows, restored, final_inputs=marks.stage.released >= step - 1)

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
        if self._repeats.compared_step() < self._exact.end_step:
            return True  # its inputs may yet prove wrong
        mishap, slot = self._reports.pop(outcome, None), self._roster.slots[outcome.group]
        if mishap is None or losses.strike(slot, mishap, mishap.step):
            return False
        self._exact.retract(outcome)
        self._repeats.give_way(slot)
        self._supervisor.replay(slot)
        return True

    def _strike(self, copy: Copy, mishap: Mishap, is_witness: bool) -> None:
        """Once the run is to fail, the next copy is fed only the steps before that one."""
        slot, next_step = copy.slot, copy.slot.marks.real + 1
        self._repeats.give_way(slot)
        if mishap.unit >= 0:
            if is_witness and losses.strike(slot, mishap, mishap.step):
                self._fail(slot, mishap)
        else:  # between calls, so any step since its last row may have done the harm
            slot.history.crashed_by_step = mishap.step
            if mishap.step <= next_step and losses.strike(slot, mishap, next_step):
                self._exact.fail(failure.crash_between_calls(slot.marks, next_step))
        self._supervisor.drop(copy)

    def rewind(self, stage: Stage) -> bool:
        """Rebuild a stage whose unreleased rows contradict each other. True if a snapshot explains that."""
        slots = [self._roster.slots[marks.index] for marks in stage.groups]
        judged = any(map(self._awaits_verdict_on_snapshot, slots))
        # However wrong a snapshot is, a copy that came from it agrees with itself. Its successor may not.
        replaced = [slot for slot in slots if slot.history.restored_until_step > stage.released]
        restored = [slot for slot in slots if slot.working and slot.working.from_snapshot]
        explained = judged or bool(replaced)
        self._rewinds[stage] += not explained
        if self._rewinds[stage] > _MOST_REWINDS:
            self._fail_now(
                f"One of {', '.join(stage.units)} does not repeat itself after step {stage.released}."
                + self._other_cause
            )
            return explained
        for slot in [] if judged else replaced + restored:
            self._supervisor.distrust_snapshots(slot)
        self.rebuild(stage)
        return explained

    def _awaits_verdict_on_snapshot(self, slot: Slot) -> bool:
        """Whether a replay has just contradicted a restored copy."""
        names = {copy.name for copy in (slot.working, slot.successor) if copy}
        return any(d.copy in names and d.rivals and d.rivals.restored for d in self._differences.open(slot))

    def ask_again(self, stage: Stage) -> None:
        """Takes its unreleased rows anew, as a new master would, but in blocks that end at the failure."""
        slots = [self._roster.slots[marks.index] for marks in stage.groups]
        if any(map(self._differences.open, slots)):  # its copies are in doubt
            self.rebuild(stage)
            return
        failed_step = self._exact.end_step + 1
        self._exact.rewind(stage)
        for slot in slots:
            self._roster.input_sums.rewind(slot.marks.index)
            if slot.successor:
                self._supervisor.drop(slot.successor)
            if slot.working and slot.working.is_connected:  # any other is attached when its host is back
                self._roster.attach(slot.working, failed_step)

    def rebuild(self, stage: Stage) -> None:
        self._exact.rewind(stage)
        for marks in stage.groups:
            slot = self._roster.slots[marks.index]
            self._differences.forget_blocks(slot)
            self._roster.input_sums.rewind(marks.index)
            slot.history.crashes.clear()  # they may have come of wrong inputs
            slot.history.replays = True  # or the loop would go on from snapshots that are in doubt
            spoilt = slot.second if slot.second and slot.second.stream.sent > stage.released else None
            for copy in filter(None, (spoilt, slot.successor, slot.working)):
                self._supervisor.drop(copy)
            slot.history.restored_until_step = slot.history.crashed_by_step = 0
