"""How far each group of a run has come, and how far each may go. Only this package changes a mark."""

from __future__ import annotations

from array import array
from collections import deque
from dataclasses import dataclass, field

from convoy.master.exact.votes import Votes
from convoy.scenario.model.plan import Group, Plan
from convoy.scenario.model.schedule import Schedule

UNLIMITED = 1 << 60
TWIN = -1
"""Stands for the line of a copy that began at an image of the first copy. See `ExactRun.note_given`."""


@dataclass(slots=True, eq=False)
class Stage:
    """A feedback loop's groups, or one group that is in no loop with another."""

    index: int
    released: int  # rows up to here are checked in all its groups, and may leave it
    groups: list[Marks] = field(default_factory=list)
    readers: list[Marks] = field(default_factory=list)  # in later stages

    @property
    def units(self) -> list[str]:
        return [name for marks in self.groups for name in marks.units]


@dataclass(slots=True, eq=False)
class Marks:
    """One group's progress. Always: stage.released <= checked <= real <= proven."""

    index: int
    group: Group
    stage: Stage
    checked: int  # the last step that it is known to have taken on the right inputs
    real: int  # the last row that its real units have sent
    proven: int  # the last row known to be exact, from real units or from scouts
    given: dict[int, int] = field(default_factory=dict)  # by line: the last row that it has given
    votes: Votes = field(default_factory=Votes)
    agreed: int = -1  # two copies have given its rows up to here, so they may be saved
    repeated: int = -1  # two lines and enough hosts have, so its run may finish there
    unchecked: deque[tuple[int, int, int]] = field(default_factory=deque)  # first step, count, digest
    inner: list[tuple[Marks, Schedule]] = field(default_factory=list)  # how it reads its stage's producers
    outer: list[tuple[Stage, Schedule]] = field(default_factory=list)
    outer_limit: int = UNLIMITED  # the last step whose inputs from earlier stages are exact
    readers: list[Marks] = field(default_factory=list)  # in its own stage
    signal_cells: bytes = b""  # as Int32s: those that they read, which are all that a scout's rows have

    @property
    def units(self) -> list[str]:
        return [unit.name for unit in self.group.spec.units]

    def limit(self) -> int:
        """The last step whose inputs are all exact."""
        limit = self.outer_limit
        for producer, schedule in self.inner:
            fed = schedule.last_fed_step(producer.proven)
            if fed < limit:
                limit = fed
        return limit

    def update_outer_limit(self) -> None:
        fed = (schedule.last_fed_step(stage.released) for stage, schedule in self.outer)
        self.outer_limit = min(fed, default=UNLIMITED)


def build(plan: Plan, step: int) -> tuple[list[Marks], list[Stage]]:
    """The marks of a run whose groups have all finished `step`."""
    stages = {group.stage: Stage(group.stage, step) for group in plan.groups}
    groups = [
        Marks(index, group, stages[group.stage], step, step, step) for index, group in enumerate(plan.groups)
    ]
    for marks in groups:
        marks.stage.groups.append(marks)
        reads = {(s.producer, s.schedule) for s in marks.group.sources}
        for index, schedule in sorted(reads):
            if index >= len(groups):
                continue  # a table has all its rows from the start
            producer = groups[index]
            if producer.stage is marks.stage:
                marks.inner.append((producer, schedule))
                readers = producer.readers
            else:
                marks.outer.append((producer.stage, schedule))
                readers = producer.stage.readers
            if marks not in readers[-1:]:
                readers.append(marks)
        marks.update_outer_limit()
    for marks in groups:
        cells = {
            s.cell for reader in marks.readers for s in reader.group.sources if s.producer == marks.index
        }
        marks.signal_cells = array("i", sorted(cells)).tobytes()
    return groups, list(stages.values())
