"""Which groups sit a round out, because their next pass over the window will be of more use a round later."""

import math

from convoy.master._native import Solver
from convoy.master.exact.sheet import Sheet
from convoy.master.scouts.member import Member

# A slow group rests for about these shares of the time that its answers compute, and wait for a core.
_REST_SHARE, _QUEUE_REST_SHARE, _MOST_REST_ROUNDS = 0.1, 0.5, 4
# Where a group or its broker waits for a core for this share of a round, it goes only every other round...
_DEAR_SHARE = 0.25
_NEAR_ROUNDS = 1.0  # ...unless an input has changed within so many rounds' steps of the proof


class Cadence:
    """One round's."""

    def __init__(
        self, solver: Solver, sheet: Sheet, steps: range, steps_a_round: float, round_s: float, lag_s: float
    ) -> None:
        """`steps` are those of the window, and `lag_s` is the broker's."""
        self._solver, self._sheet = solver, sheet
        self._steps, self._steps_a_round = steps, steps_a_round
        self._round_s, self._lag_s = max(round_s, 1e-3), lag_s

    def rests(self, member: Member) -> bool:
        """Call this once a round."""
        if member.asked:
            return False
        member.idle_rounds += 1
        queue_s = max(member.lately.held_s - member.lately.cpu_s, 0.0)
        if member.is_costly and not member.is_prompt(self._round_s):
            # Only the others' true answers to its last pass give it exact inputs for the next.
            rest_s = _REST_SHARE * member.lately.cpu_s + _QUEUE_REST_SHARE * queue_s
            if member.idle_rounds <= min(math.ceil(rest_s / self._round_s), _MOST_REST_ROUNDS):
                return True
        if member.idle_rounds > 1 or max(queue_s, self._lag_s) < _DEAR_SHARE * self._round_s:
            return False
        near_steps = round(_NEAR_ROUNDS * self._steps_a_round)
        last_step = min(self._steps.start + near_steps, self._steps.stop - 1)
        return member.has_answered(self._solver, self._sheet, last_step)
