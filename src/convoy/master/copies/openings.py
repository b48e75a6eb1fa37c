"""Decides whether a unit turns open, and so which clock all its rows are on.

The run first goes on to that step as if the unit had failed there. If it ends sooner, the unit keeps the
run's clock. Otherwise the unit replays on its host's, and no earlier copy's word for an unsaved row counts.
Until that is known, rows go to the log only as drafts. See journal/a-units-clock-is-recorded.md.
"""

from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.mishaps import Mishap
from convoy.master.copies.roster import Roster
from convoy.master.copies.supervisor import CopySupervisor
from convoy.master.copies.table import Role
from convoy.master.exact.run import ExactRun, Failure
from convoy.master.runlog import PlacesRecord


class Openings:
    """Those of one run. A new master knows only how far rows are held, and meets each opening again."""

    def __init__(
        self, exact: ExactRun, roster: Roster, supervisor: CopySupervisor, record: PlacesRecord
    ) -> None:
        self._exact = exact
        self._roster = roster
        self._supervisor = supervisor
        self._record = record
        self._pending: dict[int, tuple[Copy, int]] = {}  # by group: who met it, and in which unit

    def note(self, copy: Copy, mishap: Mishap) -> None:
        """A step that the run has taken before, or never will, leaves nothing to decide."""
        slot, record = copy.slot, self._record
        if copy.role is Role.WORKING and slot.marks.real < mishap.step <= self._exact.plan.steps:
            self._exact.fail(Failure(mishap.step, slot.marks.index, "", is_opening=True))
            self._pending[slot.marks.index] = copy, mishap.unit
            record.held_step = max(record.held_step, mishap.step)
        else:
            slot.note_open(copy, mishap.unit)
        self._supervisor.drop(copy)

    def holds_rows(self) -> bool:
        """Until the run has passed the last opening, or two copies of every group have met a stop."""
        exact, held_step = self._exact, self._record.held_step
        if held_step and (
            exact.storable_step() >= held_step or (exact.is_stopped and self.reached_step >= exact.end_step)
        ):
            self.release_rows()
        return self._record.held_step > 0

    @property
    def reached_step(self) -> int:
        """Of a run whose rows are held. A stop or a failure may come of one host's wrong row."""
        exact, ending = self._exact, self._exact.failure()
        return (
            exact.stored_step if ending and ending.is_opening else min(exact.stored_step, exact.agreed_step)
        )

    def release_rows(self) -> None:
        """No unit will lose its clock at any step that is known."""
        if self._record.held_step:
            self._record.held_step = 0
            self._supervisor.note_change()

    def _upstream(self, group: int) -> list[Slot]:
        """The groups whose rows reach that one."""
        slots, found, due = self._roster.slots, set[int](), [group]
        while due:
            producers = {each.producer for each in slots[due.pop()].marks.group.sources}
            due += (news := {index for index in producers - found if index < len(slots)})
            found |= news
        return [slots[index] for index in found]

    def count(self, opening: Failure) -> None:
        """Once the run has reached it, and no wrong row can be its cause. A lone group's has no check."""
        upstream = (slot.marks for slot in self._upstream(opening.group) if not slot.is_alone)
        if any(marks.agreed < self._exact.read_step(marks) for marks in upstream):
            return
        slot = self._roster.slots[opening.group]
        others = (each.marks for each in self._roster.slots if each is not slot and not each.is_alone)
        if self._exact.plan.endings and any(marks.agreed < opening.step - 1 for marks in others):
            return  # a wrong row may hide a stop
        slot.note_open(*self._pending.pop(opening.group))
        self._exact.retract(opening)
        self._exact.withdraw_votes(slot.marks)
        self._record.unvoted_steps[opening.group] = slot.marks.real
        for copy in filter(None, (slot.successor, slot.interim, slot.second)):
            self._roster.release(copy, spent_lines=slot.lines)
        slot.working_line, slot.second_line = slot.new_line, slot.new_line + 1
        self._supervisor.replay(slot, witnesses=lambda copy: False)
        self._supervisor.note_change()
