"""Rounds of scouts in one feedback loop, and the proof that their rows are exact.

Past a group's proven step, the sheet holds its scout's latest rows, which are the other scouts' guesses.
A scouted row is proven when all the inputs that led to it equal proven rows. Every step reads only
earlier rows, so by induction over steps a proven row is the row that lockstep gives.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from convoy.master.flow import Flow
from convoy.master.graph import Node, Stage, last_fed_step
from convoy.master.window import Sample, Window
from convoy.scenario.interface import CELL_BYTES
from convoy.wire.stepping import Guess, Scouted

_WINDOW_BYTES = 1 << 20  # the most that one group's guesses and answers may take in a round


class Trial(NamedTuple):
    """The inputs that a scout was given."""

    first_step: int
    steps: int
    inputs: bytes


@dataclass(slots=True, eq=False)
class Member:
    node: Node
    asked: Trial | None = None  # not answered yet
    asked_s: float = 0.0
    answered: Trial | None = None  # what its rows in the sheet came from
    matched: int = 0  # the last step up to which those inputs are still what the sheet gives
    work_s: float = 0.0  # its answers' time beyond the round trip, in this sample


class Scouting:
    def __init__(self, stage: Stage, flow: Flow, clock: Callable[[], float], off: str | None) -> None:
        self._stage = stage
        self._flow = flow
        self._clock = clock
        self._members = {node: Member(node) for node in stage.nodes}
        most_steps = _WINDOW_BYTES // max(node.step_bytes for node in stage.nodes)
        self.window = Window(most_steps, off)
        self.active = False
        self._pace_s = 0.0
        self._waiting = 0  # members that have been asked
        self._sample_s, self._sample_step, self._sample_answers = clock(), stage.released, 0
        self.first_step = stage.released  # the totals below count from here
        self.scouted_steps = 0  # summed over its groups
        self.cpu_s = 0.0
        self.size_bytes = 0
        self.steps_per_round_trip = 0.0

    def take(self, node: Node, scouted: Scouted) -> None:
        member = self._members[node]
        trial = member.asked
        if trial is None:
            return
        if not 0 <= scouted.count <= trial.steps:
            raise ValueError("a scout sent more rows than it was asked for")
        first, count = trial.first_step, scouted.count
        self._flow.sheet.rows[node.index].put(first, count, scouted.rows, max(node.proven + 1 - first, 0))
        member.asked = None
        self._waiting -= 1
        if count:
            consumed = trial.inputs[: count * node.group.spec.input_cells * CELL_BYTES]
            member.answered = Trial(first, count, consumed)
        assert node.copy
        member.work_s += self._clock() - member.asked_s - node.copy.host.round_trip_s
        self._sample_answers += 1
        self.scouted_steps += count
        self.cpu_s += scouted.cpu_s
        self.size_bytes += len(trial.inputs) + len(scouted.rows)
        if scouted.off:
            self.window.back_off(f"{node.group.supplier}: {scouted.off}")
            self.active = False

    def expects(self, node: Node) -> bool:
        """Whether an answer from this group's scout is on its way."""
        return self._members[node].asked is not None

    def forget(self, node: Node) -> None:
        """The group's turn is over, so its scout will not answer."""
        member = self._members[node]
        self._waiting -= member.asked is not None
        member.asked = member.answered = None
        self._sample_answers, self._sample_s = 0, float("inf")  # the pause says nothing about the window

    def forbid(self, reason: str) -> None:
        self.window.forbid(reason)
        self.active = False

    def advance(self) -> None:
        """Prove what can be proven, and set off each group that is free and has news."""
        now_s, flow = self._clock(), self._flow
        ready = [
            member
            for member in self._members.values()
            if member.asked is None and (not self._waiting or now_s - member.asked_s >= self._pace_s)
        ]
        if not ready:
            return
        self._prove()
        horizon = min(self._front() + self.window.steps, flow.ceiling)
        for member in ready:
            node = member.node
            flow.feed(node)
            copy, last = node.copy, min(horizon, node.outer_limit)
            if copy and copy.attached and node.limit() <= copy.sent < last and member.matched < last:
                first, count = copy.sent + 1, last - copy.sent
                inputs = flow.sheet.inputs(node.index, first, count)
                member.asked, member.asked_s = Trial(first, count, inputs), now_s
                self._waiting += 1
                flow.send(copy.host.name, Guess(copy.name, copy.turn, first, count, inputs))

    def _front(self) -> int:
        return min([node.proven for node in self._stage.nodes])

    def _prove(self) -> None:
        sheet = self._flow.sheet
        reach: dict[Node, int] = {}
        for node, member in self._members.items():
            trial = member.answered
            member.matched = 0
            if trial and trial.first_step > sheet.floor_step:
                member.matched = trial.first_step - 1 + sheet.wirings[node.index].matching(*trial)
            reach[node] = max(member.matched, node.proven)
        # A group's matching rows are proven only as far as the rows that they read are.
        falling = True
        while falling:
            falling = False
            for node, step in reach.items():
                for producer, delay_steps, sample_steps in node.inner:
                    if step > reach[producer] + delay_steps and step > node.proven:
                        fed = max(last_fed_step(reach[producer], delay_steps, sample_steps), node.proven)
                        if fed < step:
                            reach[node] = step = fed
                            falling = True
        for node, step in reach.items():
            node.proven = step

    def tick(self) -> None:
        """Measure the loop's pace, and let the window follow it."""
        now_s, members = self._clock(), self._members.values()
        trips_s = [node.copy.host.round_trip_s for node in self._stage.nodes if node.copy]
        if len(trips_s) < len(members):
            return
        self._pace_s = sum(trips_s) / len(trips_s)
        elapsed_s, steps = now_s - self._sample_s, self._front() - self._sample_step
        if 0 <= elapsed_s < self.window.sample_s(max(trips_s)):
            return
        if elapsed_s > 0 and steps > 0:
            rounds = self._sample_answers / len(members)
            work_s = max(member.work_s for member in members) / max(rounds, 1)
            self.steps_per_round_trip = steps * max(trips_s) / elapsed_s
            self.window.observe(Sample(elapsed_s, steps, rounds, max(trips_s), work_s))
            self.active = self.window.steps > 0
        self._sample_s, self._sample_step, self._sample_answers = now_s, self._front(), 0
        for member in members:
            member.work_s = 0.0
