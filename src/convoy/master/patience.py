"""Says when a cancelled run gives up drafts that wait for a host to confirm them."""

from convoy.master.copies import voters
from convoy.master.copies.copy import Slot
from convoy.master.exact.run import ExactRun
from convoy.master.surroundings import Surroundings

_LONGEST_STALL_S = 60.0  # a stall before the cancellation counts too


class Patience:
    """One run's."""

    def __init__(self, exact: ExactRun, around: Surroundings) -> None:
        self._exact = exact
        self._hosts, self._clock = around.hosts, around.clock
        self._unstalled_s = around.clock.now_s

    def is_over(self, lacking: list[Slot]) -> bool:
        """Call it at each tick, with the groups that lack a host."""
        if not any(slot.marks.agreed < self._exact.end_step for slot in lacking):
            self._unstalled_s = self._clock.now_s
        return self._clock.now_s - self._unstalled_s >= _LONGEST_STALL_S

    def give_up(self, lacking: list[Slot], written_step: int) -> None:
        """The run ends at the last step that these have confirmed."""
        for slot in lacking:
            if len(names := voters.enrolled(slot, self._hosts)) == 1:  # a new master may never have heard it
                self._exact.note_only_host(slot.marks, *names)
        self._exact.halt(max(min(slot.marks.agreed for slot in lacking), written_step))
        self._unstalled_s = self._clock.now_s
