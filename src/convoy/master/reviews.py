"""Says when a run's copies are next looked at. A *review* recalls the loops that it has lent."""

from math import inf

from convoy.master.copies.copy import Slot
from convoy.master.copies.supervisor import CopySupervisor
from convoy.master.placement.host import SHORT_LAG_S
from convoy.master.surroundings import Surroundings

_CONFIRM_S = 0.5  # after a review, second copies have usually answered it
_TROUBLED_GAP_S = 1.0


class Reviews:
    """The timing of one run's."""

    def __init__(self, slots: list[Slot], batch_runs: int, around: Surroundings) -> None:
        self.gap_s = 0.0  # from the last until the next
        self.calm_gap_s = 0.0  # as in `Clock`
        self.is_open = False  # a model of the run could notice for how long its inputs are held back
        self._slots = slots
        self._batch_runs = batch_runs
        self._clock, self._hosts = around.clock, around.hosts
        self._review_s = 0.0
        self._confirm_s = inf  # when second copies will have answered the last
        self._troubled_s = around.clock.now_s  # when a copy last did not simply step
        self._is_troubled = False  # at this tick
        self._calm_upsets = -1  # `Hosts.upsets` at the last tick, if that had nothing to do

    @property
    def needs_tick(self) -> bool:
        """For a run whose loops are lent."""
        is_due = self._clock.now_s >= min(self._review_s, self._confirm_s)
        return is_due or self._calm_upsets != self._hosts.upsets

    @property
    def is_confirmation_due(self) -> bool:
        return self._clock.now_s >= self._confirm_s

    def begin_tick(self, supervisor: CopySupervisor, is_lent: bool) -> bool:
        """True if it is to be a review."""
        clock = self._clock
        self._calm_upsets, self._is_troubled = -1, not supervisor.is_untroubled
        if self._is_troubled:
            self._troubled_s = clock.now_s
            # Reviews at every tick for all that start or move a copy would keep a busy broker so.
            if not (is_lent and clock.lag_s >= SHORT_LAG_S and supervisor.steps_on):
                return True
            self._review_s = min(self._review_s, clock.now_s + _TROUBLED_GAP_S)
        return clock.now_s >= self._review_s

    def plan_next(self, is_lent: bool) -> None:
        clock, slots = self._clock, self._slots
        self.is_open = any(slot.working and slot.working.apart_s for slot in slots)
        calm_s = (clock.now_s - self._troubled_s) * (not any(slot.is_impure for slot in slots))
        has_readers = any(slot.marks.stage.readers for slot in slots)
        self.gap_s = clock.review_gap_s(is_lent, calm_s, self.is_open, self._batch_runs, has_readers)
        self.calm_gap_s = clock.calm_gap_s(calm_s, self._batch_runs)
        self._review_s = clock.now_s + self.gap_s
        self._confirm_s = clock.now_s + _CONFIRM_S if self.gap_s > 2 * _CONFIRM_S else inf

    def note_confirmed(self) -> None:
        """The rows that second copies have given since the review have been taken."""
        streams = (slot.second.stream for slot in self._slots if slot.second)
        is_owed = any(stream.done < stream.sent for stream in streams)
        self._confirm_s = self._clock.now_s + _CONFIRM_S if is_owed else inf

    def note_idle_tick(self) -> None:
        if not self._is_troubled:
            self._calm_upsets = self._hosts.upsets

    def note_news(self) -> None:
        self._calm_upsets = -1
