"""Keeps an open model's two computations of a step apart in time.

Such a model reads its host's clock and disk. If both copies took a step at once, they could draw the same
seed or meet the same brief trouble, and agree on a wrong row.
"""

from collections import deque

APART_S = 1.05  # on hosts that have nothing in common
FURTHER_APART_S = 2.0  # on one machine, scratch disk or shared path


class Ageing:
    """When a group's latest rows were first given."""

    def __init__(self) -> None:
        self._old_step = 0  # the last that is older than any copy must wait
        self._younger: deque[tuple[float, int]] = deque()

    def note(self, step: int, now_s: float) -> None:
        """A lower step than before means that the later ones are to be computed anew."""
        while self._younger and self._younger[-1][1] > step:
            self._younger.pop()
        self._old_step = min(self._old_step, step)
        if step > (self._younger[-1][1] if self._younger else self._old_step):
            self._younger.append((now_s, step))
        while self._younger and self._younger[0][0] <= now_s - FURTHER_APART_S:
            self._old_step = self._younger.popleft()[1]

    def step_at(self, time_s: float) -> int:
        """The last that had been given by then."""
        return next((step for at_s, step in reversed(self._younger) if at_s <= time_s), self._old_step)
