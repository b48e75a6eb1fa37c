"""Whether a loop's scouts are worth keeping, and if not, how long it rests before it tries them again.

Giving up scouts that could gain costs a run ten to forty times its time. Keeping those that cannot costs it a
few percent. So the account is patient, and a rest is no longer than what the try lost calls for.

Everything is counted in plain rounds: what plain stepping would have done in the same time, with the same
waits. No earlier pace is used, so a pause, a recovery or a change of load says nothing about scouts.
"""

from typing import NamedTuple

from convoy.master.scouts.tuning import STAKE

WORTH = 1.4  # scouts must make the loop this much faster
_MOST_CREDIT = 512  # by which they may fall short of that, however well they did before
_FAILURE_ROUNDS = 8  # that a loop may wait for scouts that hang or crash, before it gives them up
_LEAST_REST = 128  # four times as long after each try


class Timing(NamedTuple):
    """What a group's answers take."""

    seconds: float
    window_s: float  # the part of it that grows with the window
    cpu_s: float  # the part of that in which its scout works, and waits for no core or link


class Account:
    """What one loop's scouts have gained and lost, in plain rounds."""

    def __init__(self) -> None:
        self.rest = 0.0  # until the next try
        self._next_rest = float(_LEAST_REST)
        self._credit = self._stake = 0.0  # the latter: what failures may cost
        self._filling_passes = 0.0  # until a first window has been through once

    @property
    def is_spent(self) -> bool:
        return self._credit < 0 or self._stake < 0

    @property
    def is_wary(self) -> bool:
        """Whether its run cannot afford to wait for a scout that fails."""
        return self._stake < _FAILURE_ROUNDS

    def rest_by_lot(self, lot: float) -> None:
        self.rest = lot * 2 * _LEAST_REST

    def is_worth_a_retry(self, remaining_rounds: float) -> bool:
        return remaining_rounds > 4 * _LEAST_REST

    def open(self, remaining_rounds: float, depth: float) -> None:
        share = STAKE * _LEAST_REST / self._next_rest  # so all tries lose little more than the first
        self._stake = min(share * remaining_rounds, _MOST_CREDIT)
        self._credit, self._filling_passes = max(self._stake, WORTH * depth), depth

    def close(self) -> None:
        self.rest, self._next_rest = self._next_rest, 4 * self._next_rest

    def note_round(self, gain: float, seconds: float, slowest: Timing, plain_s: float, least: bool) -> None:
        """`plain_s` is a plain round without waits. `least` says that the window can shrink no more."""
        passes = min(seconds / slowest.seconds, 1.0)  # of the slowest group over the window
        plain_s = max(slowest.seconds - slowest.window_s, plain_s)
        whole_cost = passes * (1 + slowest.window_s / plain_s)
        # Waits for a core or a link may be other runs' doing, may soon end, and shrink with the window.
        own_cost = whole_cost if least else passes * (1 + slowest.cpu_s / plain_s)
        self._note_loss(own_cost - gain)
        self._filling_passes -= passes
        profit = gain - WORTH * (own_cost if self._filling_passes > 0 else whole_cost)
        self._credit = min(self._credit + profit, _MOST_CREDIT)
        self._stake = min(self._stake + max(profit, 0.0), _MOST_CREDIT)

    def note_failure(self, rounds: float) -> None:
        self._stake -= rounds
        self._note_loss(rounds)

    def _note_loss(self, rounds: float) -> None:
        """A rest is so long that the try before it lost no more than the stake. Gains make up for losses."""
        self._next_rest = max(self._next_rest + rounds / STAKE, _LEAST_REST)
