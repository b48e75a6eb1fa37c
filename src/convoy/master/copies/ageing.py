"""Keeps a step's two computations over a second apart, lest both draw one seed from the clock."""

from collections import deque

AGE_S = 1.05


class Ageing:
    """When a run's latest steps were released, or a group's were first given."""

    def __init__(self, age_s: float = AGE_S) -> None:
        self.step = 0  # the last that was noted so long ago
        self.recent_steps = 0  # those that were younger as the latest came
        self._age_s = age_s
        self._younger: deque[tuple[float, int]] = deque()

    def note(self, step: int, now_s: float) -> None:
        """A lower step than before means that the later ones are to be computed anew."""
        while self._younger and self._younger[-1][1] > step:
            self._younger.pop()
        self.step = min(self.step, step)
        if is_new := step > (self._younger[-1][1] if self._younger else self.step):
            self._younger.append((now_s, step))
        while self._younger and self._younger[0][0] <= now_s - self._age_s:
            self.step = self._younger.popleft()[1]
        if is_new:
            self.recent_steps = step - self.step
