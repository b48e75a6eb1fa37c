"""Carries out the table's actions, which may replace copies, rewind a stage or fail the run."""

from collections import Counter
from collections.abc import Callable

from convoy.master.copies import failure
from convoy.master.copies.copy import Copy, Slot, Suspicion
from convoy.master.copies.crew import Crew
from convoy.master.copies.mishaps import Mishap
from convoy.master.copies.roster import Roster
from convoy.master.copies.table import ACTIONS, Action, Event
from convoy.master.exact.marks import Stage
from convoy.master.exact.run import ExactRun, Inconsistent

_MOST_REWINDS = 3
_STRIKES = {"crashed": 3, "hung": 3, "killed": 1}  # anyone can kill a process
_MOST_STRIKES = 6  # at one step


class Deadlocked(Exception):
    """The run must give up all its places, and queue for them again."""


class Blame:
    """Decides whose fault it is when a copy goes wrong: its host's, its snapshot's or its model's."""

    def __init__(self, exact: ExactRun, roster: Roster, crew: Crew, fail_now: Callable[[str], None]) -> None:
        self._exact = exact
        self._roster = roster
        self._crew = crew
        self._fail_now = fail_now
        self._rewinds: Counter[Stage] = Counter()

    def note_repeated(self, copy: Copy, steps_per_s: float) -> None:
        """The copy has begun a turn, or has given more of its group's rows again."""
        crew, slot = self._crew, copy.slot
        slot.history.refused_since_s = None
        self.note_progress(copy)
        match ACTIONS[copy.role, Event.REPEATED]:
            case Action.LIST:
                crew.list_if_rebuilt(copy)
            case Action.TAKE_OVER:
                crew.take_over(copy, steps_per_s)
            case Action.FOLLOW:
                crew.follow(copy)

    def note_progress(self, copy: Copy) -> None:
        """A copy from step 0 that gets past a step where another went wrong shows whose fault that was."""
        if copy.from_snapshot:
            return
        history, done = copy.slot.history, copy.stream.done
        if history.suspicion and done >= history.suspicion.step:
            if not history.suspicion.excused:
                self._crew.distrust_snapshots(copy.slot, history.suspicion.unit)
            history.suspicion = None
        if history.differed_step is not None and done >= history.differed_step:
            history.differed_step = None

    def note_mishap(self, copy: Copy, mishap: Mishap) -> None:
        """Raises Inconsistent or Deadlocked if the run must act as a whole."""
        crew, slot = self._crew, copy.slot
        match ACTIONS[copy.role, mishap.event]:
            case Action.DROP:
                crew.drop(copy)
            case Action.QUEUE if crew.is_deadlocked(slot):
                raise Deadlocked
            case Action.SHUN | Action.QUEUE:
                crew.shun(copy)
            case Action.RETRY:
                slot.history.trouble = failure.trouble(slot.marks, copy.host.name, mishap)
                if slot.history.suspicion and slot.history.suspicion.unit is None:
                    slot.history.suspicion.excused = True
                crew.shun(copy)
            case Action.POSTPONE:
                crew.postpone(copy)
            case Action.REPLAY:
                wrong_unit = mishap.unit if mishap.kind == "differs" else None
                slot.history.suspicion = Suspicion(mishap.step, wrong_unit)
                crew.drop(copy)
            case Action.RECHECK:
                self._recheck(copy, mishap)
            case Action.REWIND:
                raise Inconsistent(slot.marks.stage)
            case Action.FAIL:
                self._fail(slot, mishap)
            case Action.STRIKE:
                self._strike(copy, mishap)

    def _recheck(self, copy: Copy, mishap: Mishap) -> None:
        slot, marks = copy.slot, copy.slot.marks
        if slot.history.differed_step is None:  # the first may be its host's fault
            slot.history.differed_step = mishap.step
            self._crew.drop(copy)
        elif mishap.step > marks.confirmed:
            self._exact.confirm(marks, mishap.step - 1 if mishap.kind == "differs" else copy.stream.done)
            self._exact.fail(failure.describe(marks, mishap._replace(kind="restored", digest=None)))
            self._crew.distrust_snapshots(slot, failure.culprit(marks, mishap))
            self._crew.drop(copy)
        else:
            self._fail_now(failure.describe(marks, mishap._replace(kind="differs")).sentence)

    def _fail(self, slot: Slot, mishap: Mishap) -> None:
        described = failure.describe(slot.marks, mishap)
        if mishap.step > self._exact.plan.steps:  # no such step will ever be due
            self._fail_now(described.sentence)
        else:
            self._exact.fail(described)

    def _strike(self, copy: Copy, mishap: Mishap) -> None:
        slot, between_calls = copy.slot, mishap.unit < 0
        place = (-1, slot.marks.real) if between_calls else (mishap.unit, mishap.step)
        slot.history.crashes[place] += 1 if between_calls else _STRIKES[mishap.kind]
        if slot.history.crashes[place] >= _MOST_STRIKES:
            if between_calls:
                units = ", ".join(slot.marks.units)
                self._fail_now(f"One of {units} keeps crashing its worker, near step {mishap.step}.")
                return
            self._fail(slot, mishap)  # the next copy is fed only the steps before it
        self._crew.drop(copy)

    def rewind(self, stage: Stage) -> None:
        """Rebuild a stage whose unreleased rows contradict each other."""
        self._rewinds[stage] += 1
        if self._rewinds[stage] > _MOST_REWINDS:
            self._fail_now(
                f"One of {', '.join(stage.units)} does not repeat itself after step {stage.released}."
            )
            return
        for marks in stage.groups:
            slot = self._roster.slots[marks.index]
            if slot.working and slot.working.from_snapshot:
                self._crew.distrust_snapshots(slot)
        self.rebuild(stage)

    def rebuild(self, stage: Stage) -> None:
        self._exact.rewind(stage)
        for marks in stage.groups:
            slot = self._roster.slots[marks.index]
            for copy in filter(None, (slot.successor, slot.working)):
                self._crew.drop(copy)
