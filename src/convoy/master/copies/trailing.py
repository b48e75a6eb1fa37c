"""How closely early second copies follow the first ones, and how long saving waits for them.

See journal/comparing-before-saving.md.
"""

from collections.abc import Iterator

from convoy.master.copies.ageing import Ageing
from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.differences import Differences
from convoy.master.exact.marks import UNLIMITED
from convoy.master.exact.run import ExactRun
from convoy.master.placement.host import SUSPECT_S
from convoy.master.surroundings import Clock

_TRAIL_STEPS = 64  # so that no pause finds both copies at the same step
_PATIENCE_S = 2.5  # rows are saved without a second copy that lags more


class Trailing:
    """Of one run."""

    def __init__(self, exact: ExactRun, slots: list[Slot], differences: Differences, clock: Clock) -> None:
        self.overdue = Ageing(_PATIENCE_S)  # of the rows that are ready
        self._exact = exact
        self._slots = slots
        self._differences = differences
        self._clock = clock

    def compared_step(self) -> int:
        """The last that every second copy which keeps up has given. Saving waits for no other."""
        self.overdue.note(self._exact.ready_step, self._clock.now_s)
        return min((step for slot in self._slots for step in self._holds(slot)), default=UNLIMITED)

    def _holds(self, slot: Slot) -> Iterator[int]:
        for copy in slot.second, slot.successor:
            if copy and copy.host.quiet_s < SUSPECT_S:
                step = max(copy.stream.done, copy.earlier_step)
                if step > 0 and self._last_step(slot) > self._exact.end_step:
                    step -= 1  # a step that failed has read the row after the last
                if copy is slot.second and step >= self.overdue.step:
                    yield step
                for each in self._differences.open(slot):  # a wrong fingerprint, whose rows are coming
                    if each.copy == copy.name and each.last_step > self._exact.final_step:
                        yield each.first_step - 1

    def _last_step(self, slot: Slot) -> int:
        """Of those that a second copy may be given by now."""
        return min(slot.marks.stage.released, self._exact.read_step(slot.marks))

    def limit(self, copy: Copy, is_early: bool) -> int:
        """Only a pure group, which reads no clock, may take a step twice in the same moment."""
        slot, limit = copy.slot, self._last_step(copy.slot)
        if not is_early or (slot.purity.holds and limit <= slot.purity.step):
            return limit
        restored = slot.successor or slot.working
        is_urgent = restored and restored.needs_confirming  # as it is about to audit that one
        slot.ageing.note(slot.marks.real, self._clock.now_s)
        stride = max(unit.stride for unit in slot.marks.group.spec.units)
        trail_steps = min(max(slot.ageing.recent_steps, stride), _TRAIL_STEPS)  # a slow group's last second
        trails = limit < self._exact.end_step and not is_urgent
        return min(limit - trail_steps * trails, slot.ageing.step)
