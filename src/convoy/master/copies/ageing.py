"""Keeps an early second copy over a second behind, lest both draw one seed from the clock in some step."""

from collections import deque

_AGE_S = 1.05


class Ageing:
    """When a run's latest steps were saved."""

    def __init__(self) -> None:
        self.step = 0  # the last that was saved over a second ago
        self._younger: deque[tuple[float, int]] = deque()

    def note(self, saved_step: int, now_s: float) -> None:
        if saved_step > (self._younger[-1][1] if self._younger else self.step):
            self._younger.append((now_s, saved_step))
        while self._younger and self._younger[0][0] <= now_s - _AGE_S:
            self.step = self._younger.popleft()[1]
