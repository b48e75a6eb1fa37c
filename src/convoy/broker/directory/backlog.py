"""How far each run of a batch has come, if the batch was too large to get all its logs when it was accepted.

    WAITING -> ADMITTED -> OPEN -> FINISHED, FAILED or CANCELLED
       `-> DROPPED

A run's members are fixed before any log is made, so it never has two. It starts only once it is OPEN, which
says that its job is saved there. So an empty log is a loss from then on, and before that it is merely new.
"""

from collections import Counter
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
    FINISHED = 4  # these three only repeat its log's last record
    FAILED = 5
    CANCELLED = 6
    DELETED = 7


ENDS: dict[State, Stage] = {"finished": Stage.FINISHED, "failed": Stage.FAILED, "cancelled": Stage.CANCELLED}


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
        self.steps: Counter[int] = Counter()  # of all the runs at each stage
        self.size_bytes: Counter[int] = Counter()
        self._shared: dict[tuple[str, ...], tuple[str, ...]] = {}
        for slot in batch.details.slots[:first]:
            self.steps[Stage.OPEN] += slot.steps
        later = batch.details.later
        for kind, count in Counter(later.kind_of).items():
            self.steps[Stage.WAITING] += count * later.kinds[kind].steps
            self.size_bytes[Stage.WAITING] += count * later.kinds[kind].size_bytes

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
        """An override may have undone any."""
        for end in ENDS.values():
            for index in self.at(end):
                self.move(index, Stage.OPEN)

    def move(self, index: int, stage: Stage) -> None:
        before, kind = self.stages[index], self._batch.kind(index)
        self.stages[index] = stage
        self.waiting -= before == Stage.WAITING
        self.steps[before] -= kind.steps
        self.steps[stage] += kind.steps
        self.size_bytes[before] -= kind.size_bytes
        self.size_bytes[stage] += kind.size_bytes
        if stage in (Stage.ADMITTED, Stage.OPEN):
            self.live[index] = None
        else:
            self.live.pop(index, None)
