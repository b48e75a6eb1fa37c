"""Decides when a sample of a group's steps may stand for its second computation. See journal/pure.md.

Nothing but its inputs has reached a pure group, so from the same memory it cannot but repeat itself. Another
host initialises it, and must come to the same memory. It then takes one stretch again from an image, and must
come to the same rows and memory. Anything less leaves the group to be computed twice.
"""

from dataclasses import dataclass

from convoy.master.placement.host import Host
from convoy.master.placement.moves import lot
from convoy.scenario.model.plan import Group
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
    host: Host | None = None  # ...on this host
    memory_sum: int | None = None  # at step 0 and at the end of the stretch
    has_fallen: bool = False  # or its sample has not passed
    is_tried: bool = False  # by this master

    def note(self, outputs: Outputs, host: Host) -> None:
        self.has_fallen |= not outputs.is_pure
        self.step, self.host = outputs.first_step + outputs.count - 1, host
        self.memory_sum = outputs.memory_sum

    @property
    def holds(self) -> bool:
        return self.step > 0 and not self.has_fallen

    def takers(self, candidates: list[Host], group: Group) -> list[Host]:
        """Those that could take its sample."""
        return [each for each in candidates if self.holds and self.host and each.is_like(self.host, group)]

    def is_known(self, end_step: int) -> bool:
        """Whether only its sample is lacking."""
        return self.holds and self.memory_sum is not None and end_step <= self.step
