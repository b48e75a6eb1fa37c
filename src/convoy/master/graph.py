"""A run's groups as the master sees them: how far each has come, and how far each may go."""

from __future__ import annotations

from collections import deque
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from convoy.scenario.interface import CELL_BYTES
from convoy.scenario.plan import Group, Plan, last_fed_step

if TYPE_CHECKING:
    from convoy.master.copy import Copy
    from convoy.master.scouting import Scouting

UNLIMITED = 1 << 60


@dataclass(slots=True, eq=False)
class Stage:
    """A feedback loop's groups, or one group that is in no loop with another."""

    index: int
    released: int  # rows up to here are confirmed by all its real units, and may leave it
    nodes: list[Node] = field(default_factory=list)
    readers: list[Node] = field(default_factory=list)  # in later stages
    scouting: Scouting | None = None

    @property
    def active_scouting(self) -> Scouting | None:
        return self.scouting if self.scouting and self.scouting.active else None

    @property
    def units(self) -> list[str]:
        return [name for node in self.nodes for name in node.units]


@dataclass(slots=True, eq=False)
class Node:
    """A group. Always: stage.released <= checked <= real <= proven."""

    index: int
    group: Group
    stage: Stage
    checked: int  # the last step whose input digest has been checked
    real: int  # the last row that its real units have sent
    proven: int  # the last row known to be exact, from real units or from scouts
    step_bytes: int  # of an input row and an output row
    unchecked: deque[tuple[int, int, int]] = field(default_factory=deque)  # first step, count, digest
    inner: list[tuple[Node, int, int]] = field(default_factory=list)  # producer, delay, sample
    outer: list[tuple[Stage, int, int]] = field(default_factory=list)
    outer_limit: int = UNLIMITED
    readers: list[Node] = field(default_factory=list)  # in its own stage
    copy: Copy | None = None
    successor: Copy | None = None  # a copy that catches up, to take over from `copy`
    cpu_s: float = 0.0
    timed_steps: int = 0

    @property
    def step_cost_s(self) -> float:
        """Of its real units, or 0 until they have been timed."""
        return self.cpu_s / max(self.timed_steps, 1)

    @property
    def units(self) -> list[str]:
        return [unit.name for unit in self.group.spec.units]

    def limit(self) -> int:
        """The last step whose inputs are all exact."""
        limit = self.outer_limit
        for producer, delay_steps, sample_steps in self.inner:
            fed = last_fed_step(producer.proven, delay_steps, sample_steps)
            if fed < limit:
                limit = fed
        return limit

    def update_outer_limit(self) -> None:
        fed = (last_fed_step(stage.released, delay, sample) for stage, delay, sample in self.outer)
        self.outer_limit = min(fed, default=UNLIMITED)


def build(plan: Plan, step: int) -> tuple[list[Node], list[Stage]]:
    """The graph of a run whose groups have all finished `step`."""
    stages = {group.stage: Stage(group.stage, step) for group in plan.groups}
    nodes = []
    for index, group in enumerate(plan.groups):
        step_bytes = max(group.spec.input_cells + group.spec.output_cells, 1) * CELL_BYTES
        nodes.append(Node(index, group, stages[group.stage], step, step, step, step_bytes))
    for node in nodes:
        node.stage.nodes.append(node)
        reads = {(s.producer, s.delay_steps, s.sample_steps) for s in node.group.sources}
        for index, delay_steps, sample_steps in sorted(reads):
            if index >= len(nodes):
                continue  # a table has all its rows from the start
            producer = nodes[index]
            if producer.stage is node.stage:
                node.inner.append((producer, delay_steps, sample_steps))
                readers = producer.readers
            else:
                node.outer.append((producer.stage, delay_steps, sample_steps))
                readers = producer.stage.readers
            if node not in readers[-1:]:
                readers.append(node)
        node.update_outer_limit()
    return nodes, list(stages.values())
