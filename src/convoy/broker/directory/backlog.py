"""How far each run of a batch has come, if the batch was too large to get all its logs when it was accepted.

    WAITING -> ADMITTED -> OPEN -> FINISHED, WARNED, FAILED or CANCELLED
       `-> DROPPED

A run's members are fixed before any log is made, so it never has two. It starts only once it is OPEN, which
says that its job is saved there. So an empty log is a loss from then on, and before that it is merely new.
"""

from collections.abc import Iterator
from enum import IntEnum

from msgspec import Struct

from convoy.broker.directory.batches import Batch
from convoy.wire.messages.status import State


class Stage(IntEnum):
    """They are stored by number."""

    WAITING = 0
    DROPPED = 1  # it was cancelled while it waited, and never gets a log
    ADMITTED = 2
    OPEN = 3  # as is every run of a batch that has no backlog
    FINISHED = 4  # these four only repeat its log's last record
    WARNED = 5  # finished, with warnings of a model
    FAILED = 6
    CANCELLED = 7
    DELETED = 8


STATES: dict[Stage, State] = {
    Stage.WAITING: "queued",
    Stage.DROPPED: "cancelled",
    Stage.FINISHED: "finished",
    Stage.WARNED: "finished",
    Stage.FAILED: "failed",
    Stage.CANCELLED: "cancelled",
}
"""Where the stage alone tells."""


class Moves(Struct, array_like=True):
    """Some of a batch's runs, by index, that go on to their next stage."""

    admitted: dict[int, tuple[str, ...]] = {}  # with the first members of each one's log
    opened: list[int] = []
    ended: dict[int, Stage] = {}


class Backlog:
    """A byte for each run, and a pointer for each that has been admitted."""

    def __init__(self, batch: Batch) -> None:
        first = batch.runs - batch.later
        self._batch = batch
        self.stages = bytearray([Stage.OPEN]) * first + bytearray(batch.later)
        self.members: list[tuple[str, ...]] = [()] * batch.runs
        self.live = dict.fromkeys(range(first))  # those that are ADMITTED or OPEN
        self.waiting = batch.later
        later = batch.details.later
        self.waiting_bytes = sum(later.kinds[kind].size_bytes for kind in later.kind_of)  # of their logs
        self._shared: dict[tuple[str, ...], tuple[str, ...]] = {}

    @property
    def is_over(self) -> bool:
        return not (self.waiting or self.live)

    def at(self, stage: Stage) -> Iterator[int]:
        index = -1
        while (index := self.stages.find(stage, index + 1)) >= 0:
            yield index

    def take(self, moves: Moves, may_admit: set[str]) -> None:
        """A move that does not follow from the run's stage is late or repeated, and does nothing."""
        for index, members in moves.admitted.items():
            if self.stages[index] == Stage.WAITING and may_admit.issuperset(members):
                self.members[index] = self._shared.setdefault(members, members)
                self.move(index, Stage.ADMITTED)
        for index in moves.opened:
            if self.stages[index] == Stage.ADMITTED:
                self.move(index, Stage.OPEN)
        for index, end in moves.ended.items():
            if self.stages[index] == Stage.OPEN:
                self.move(index, end)

    def cancel(self, index: int | None) -> None:
        for each in self.at(Stage.WAITING) if index is None else [index]:
            if self.stages[each] == Stage.WAITING:
                self.move(each, Stage.DROPPED)

    def forget_ends(self) -> None:
        """See `overridden`."""
        for end in Stage.FINISHED, Stage.WARNED, Stage.FAILED, Stage.CANCELLED:
            for index in self.at(end):
                self.move(index, Stage.OPEN)

    def move(self, index: int, stage: Stage) -> None:
        if self.stages[index] == Stage.WAITING:
            self.waiting -= 1
            self.waiting_bytes -= self._batch.kind(index).size_bytes
        self.stages[index] = stage
        if stage in (Stage.ADMITTED, Stage.OPEN):
            self.live[index] = None
        else:
            self.live.pop(index, None)
