"""Dataflow stepping: each group is fed the rows that it may step through, as soon as they are exact.

A group in no loop waits for a block that is worth a message. At a *flush*, all get whatever waits. A run of
many such groups flushes rarely, and its largest blocks travel down its chains at once, a hop a round trip.
"""

from collections.abc import Callable
from math import ceil

from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.feeder import Feeder
from convoy.master.exact.marks import Marks, Stage
from convoy.master.exact.run import ExactRun
from convoy.master.scouts.scouting import Scouting

_BATCH_STEPS = 1024  # a group in no loop is fed once so many rows wait for it, or else at the next flush
_THRIFTY_TICKS = 5  # where CPU is short, flushes are at least so far apart
_JOINED_SHARE = 16  # a loop's block waits for an answer if it is so many times smaller than what is under way
_FLUSHED_GROUPS = 32  # for each tick between two flushes


class Dataflow:
    """Decides when each working copy is fed. A loop whose scouts are out decides that for itself."""

    def __init__(self, exact: ExactRun, slots: list[Slot], feeder: Feeder) -> None:
        self.loops: dict[Stage, Scouting] = {}
        self.is_rationed: Callable[[Marks], bool] = lambda marks: False  # a coupled run's rounds feed it
        self._exact = exact
        self._slots = slots
        self._feeder = feeder
        self._ticks = 0
        self._unlooped = [marks for marks in exact.groups if not marks.inner]
        self._flush_ticks = len(self._unlooped) // _FLUSHED_GROUPS + 1
        self._block_steps = _BATCH_STEPS
        self._is_open = False

    def note_patience(self, calm_gap_s: float, is_open: bool) -> None:
        """As in `Reviews`. Both copies of an open model would see the same gaps, so no rows are gathered."""
        self._is_open = is_open
        for loop in self.loops.values():
            loop.real_steps.calm_gap_s, loop.real_steps.is_open = calm_gap_s, is_open

    def scouting(self, stage: Stage) -> Scouting | None:
        """The stage's scouts, if they are out."""
        loop = self.loops.get(stage)
        return loop if loop and loop.active else None

    def tick(self, reviews: bool) -> None:
        """Only if it `reviews` may a loop in lockstep send its scouts out again."""
        self._ticks += 1
        if self._exact.stored_step >= self._exact.end_step:
            self._attempt_failed_step()
        if self._flush_ticks > 1 and self._ticks % self._flush_ticks == 0:
            largest = max(map(self._waiting_steps, self._unlooped))
            self._block_steps = min(max(largest // 2, 2), _BATCH_STEPS)
        for stage in self._exact.stages:
            if loop := self.loops.get(stage):
                if reviews or loop.active:
                    loop.tick()
                for marks in stage.groups:
                    self._check(marks)
            elif not self._is_open and self._can_wait(stage.groups[0]):
                continue
            self.advance(stage)

    def _attempt_failed_step(self) -> None:
        for slot in self._slots:
            if slot.working and (step := self._exact.due_step(slot.marks)) > self._exact.end_step:
                self._feeder.feed(slot.working, min(step, slot.marks.limit()))

    def advance(self, stage: Stage) -> None:
        if loop := self.scouting(stage):
            loop.advance()
            if loop.active:
                return
        for marks in stage.groups:
            self._feed(marks)

    def note_rows(self, marks: Marks) -> None:
        """Pass on what a group's real rows allow."""
        if loop := self.scouting(marks.stage):
            self._check(marks)
            loop.note_real(marks)
        else:
            for reader in marks.readers:
                self._feed(reader)
            if marks.inner or self._has_block(marks):
                self._feed(marks)
            else:
                self._check(marks)

    def note_turn_end(self, slot: Slot) -> None:
        if loop := self.loops.get(slot.marks.stage):
            loop.forget(slot.marks)

    def _feed(self, marks: Marks) -> None:
        copy, limit = self._slots[marks.index].working, marks.limit()
        if copy is not None and copy.stream.sent < limit and not self.is_rationed(marks):
            stream, limit = copy.stream, min(limit, self._feeder.ceiling)
            # Blocks that go round a long delay get split, and nothing else would join them again.
            if not marks.inner or _JOINED_SHARE * (limit - stream.sent) >= stream.sent - stream.done:
                self._feeder.feed(copy, limit)
        self._check(marks)

    def _check(self, marks: Marks) -> None:
        if marks.stage.released < marks.real and self._exact.check(marks):
            for reader in marks.stage.readers:
                self._offer(reader)

    def _offer(self, marks: Marks) -> None:
        """Feed a group whose upstream has moved on, unless a larger block is worth waiting for."""
        if loop := self.scouting(marks.stage):
            loop.advance()
        elif marks.inner or self._has_block(marks):
            self._feed(marks)

    def _has_block(self, marks: Marks) -> bool:
        copy = self._slots[marks.index].working
        return copy is not None and marks.outer_limit >= min(self._block_end(copy), self._feeder.ceiling)

    def _block_end(self, copy: Copy) -> int:
        """The step worth waiting for. Neither a replay nor a new master's first save must wait for any."""
        sent = copy.stream.sent
        is_urgent = sent <= self._exact.adopted_step or sent < copy.slot.marks.real
        return sent + (1 if is_urgent else self._block_steps)

    def _waiting_steps(self, marks: Marks) -> int:
        copy = self._slots[marks.index].working
        return min(marks.outer_limit, self._feeder.ceiling) - copy.stream.sent if copy else 0

    def _can_wait(self, marks: Marks) -> bool:
        """Whether only a few rows wait for a group in no loop, and this tick is no flush for it."""
        if (copy := self._slots[marks.index].working) is None or marks.inner or marks.unchecked:
            return False
        period = self._flush_ticks
        if copy.host.short_of_cpu:
            period *= ceil(_THRIFTY_TICKS / period)
        limit = min(marks.outer_limit, self._feeder.ceiling)
        return self._ticks % period > 0 and limit < min(self._block_end(copy), self._exact.end_step)
