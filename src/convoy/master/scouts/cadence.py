"""Which groups sit a round out, because their next pass over the window will be of more use a round later."""

from collections.abc import Container
from typing import NamedTuple

from convoy.master._native import Solver
from convoy.master.exact.sheet import Sheet
from convoy.master.scouts.member import Member

# A slow group rests for about these shares of the time that its answers compute, and wait for a core.
_REST_SHARE, _QUEUE_REST_SHARE, _MOST_REST_ROUNDS = 0.1, 0.5, 4
# In a weak loop a group goes every other round, unless an input has changed within so many rounds' steps of
# the proof.
_NEAR_ROUNDS = 2.0
# So does any whose CPU is dear, as it or its broker waits for a core for this share of a round.
_DEAR_SHARE, _DEAR_NEAR_ROUNDS = 0.25, 1.0
# If such a group is also quiet, and in no cycle of this strength, it goes over a row about so many times.
# The proof then waits for it, but the others' guesses go on settling meanwhile.
_QUIET_STRENGTH, _QUIET_PASSES = 0.1, 9


class Cadence(NamedTuple):
    """What one round knows of its loop, to decide who rests."""

    solver: Solver
    sheet: Sheet
    steps: range  # of the window
    steps_a_round: float
    round_s: float
    lag_s: float  # the broker's
    is_weak: bool  # the loop has never had a strong cycle
    is_urgent: bool  # its run needs pace more than the others need its CPU
    is_queued: bool = False  # cores set its pace, so only a group that holds up the proof goes twice running
    quiet: Container[Member] = ()  # see `Diagnosis`
    depth: float = 0.0  # the window, in rounds' worth of steps

    def rests(self, member: Member) -> bool:
        """Call this once a round."""
        if member.asked:
            return False
        member.idle_rounds += 1
        queue_s = max(member.lately.queue_s, 0.0)
        if member.is_costly and not member.is_prompt(self.round_s):
            # Only the others' true answers to its last pass give it exact inputs for the next.
            rest_s = _REST_SHARE * member.lately.cpu_s + _QUEUE_REST_SHARE * queue_s
            if member.idle_rounds <= _MOST_REST_ROUNDS and (member.idle_rounds - 1) * self.round_s < rest_s:
                return True
        dear = max(queue_s, self.lag_s) > _DEAR_SHARE * self.round_s
        if self.is_urgent or not (dear or self.is_weak or self.is_queued):
            return False
        if member in self.quiet and member.strength < _QUIET_STRENGTH:
            return (member.idle_rounds + 1) * _QUIET_PASSES <= self.depth
        if member.idle_rounds > 1:
            return False
        near_rounds = 0.0 if self.is_queued else _DEAR_NEAR_ROUNDS if dear else _NEAR_ROUNDS
        last_step = min(self.steps.start + round(near_rounds * self.steps_a_round), self.steps.stop - 1)
        return member.has_answered(self.solver, self.sheet, last_step)
