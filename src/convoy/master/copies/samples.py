"""Decides when a sample of a group's steps may stand for its second computation. See journal/pure.md.

Nothing but its inputs has reached a pure group, so it cannot but repeat itself. To check that, another host
takes one stretch again from an image, and must come to the same rows and memory. Anything less, or a new
master that has not heard all this, leaves the group to be computed twice.
"""

from dataclasses import dataclass

from convoy.master.placement.moves import lot
from convoy.wire.formats.records import Job
from convoy.wire.messages.stepping import Outputs

SHARE = 16  # a stretch has one in so many of a run's steps


def stretch(job: Job, group: int) -> tuple[int, int] | None:
    """The steps after which it begins and ends. They are drawn by lot, and the same on every broker."""
    steps = job.plan.steps
    if not (span := steps // SHARE):
        return None
    first = 1 + int(lot(f"{job.id}/{group}") * (steps - span))
    return first, first + span


@dataclass(slots=True)
class Purity:
    """What a group's blocks have told this master. A copy's class covers all its steps from step 0."""

    step: int = 0  # a pure copy has given the rows up to here...
    host: str = ""  # ...on this host
    memory_sum: int | None = None  # at the end of the stretch
    has_fallen: bool = False  # or its one sample has been tried

    def note(self, outputs: Outputs, host: str) -> None:
        self.has_fallen |= not outputs.is_pure
        self.step = outputs.first_step + outputs.count - 1
        if outputs.memory_sum is not None:
            self.memory_sum, self.host = outputs.memory_sum, host

    @property
    def holds(self) -> bool:
        return self.step > 0 and not self.has_fallen

    def allows_sample(self, host: str, stretch_end: int, end_step: int) -> bool:
        is_known = self.memory_sum is not None and stretch_end <= end_step <= self.step
        return self.holds and is_known and host != self.host
