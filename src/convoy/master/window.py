"""How many steps ahead a loop's scouts run, and whether they run at all."""

from typing import NamedTuple

_FIRST_STEPS = 64
_LEAST_STEPS = 8
_WORK = 32  # scout steps for each real step; past this a longer window gains little
_WORTH = 1.2  # scouts stay on only while the loop is this much faster than without
_PATIENCE = 5  # samples; a new window needs some dozens of rounds to converge
_FIRST_REST = 64  # samples without scouts before the next try, doubled each time


class Sample(NamedTuple):
    elapsed_s: float
    steps: int
    rounds: float
    round_trip_s: float  # the longest in the loop
    work_s: float  # what the slowest group adds to a round


class Window:
    def __init__(self, most_steps: int, off: str | None) -> None:
        self._most_steps = max(most_steps, _LEAST_STEPS)
        self.steps = 0
        self.off = off
        self._rest: float = 1 if off is None else float("inf")  # the first sample gives the pace to beat
        self._next_rest = _FIRST_REST
        self._plain_steps_per_s = 0.0
        self._poor_samples = 0

    def sample_s(self, round_trip_s: float) -> float:
        """How long a sample should be."""
        return max((12 if self.steps else 6) * round_trip_s, 0.1)

    def forbid(self, reason: str) -> None:
        self.steps, self.off, self._rest = 0, reason, float("inf")

    def back_off(self, reason: str) -> None:
        if self.steps:
            self.steps, self.off, self._rest = 0, reason, self._next_rest
            self._next_rest *= 2

    def observe(self, sample: Sample) -> None:
        steps_per_s = sample.steps / sample.elapsed_s
        if not self.steps:
            self._plain_steps_per_s = steps_per_s
            self._rest -= 1
            if self._rest <= 0:
                plain_gain = int(steps_per_s * sample.round_trip_s)
                self.steps = min(max(_FIRST_STEPS, 8 * plain_gain), self._most_steps)
                self.off, self._poor_samples = None, 0
            return
        self._poor_samples = self._poor_samples + 1 if steps_per_s < _WORTH * self._plain_steps_per_s else 0
        if self._poor_samples >= _PATIENCE:
            self.back_off("they gained nothing when last tried")
            return
        wanted = _WORK * sample.steps / max(sample.rounds, 1)
        if sample.work_s > 0:
            wanted = min(wanted, self.steps * sample.round_trip_s / sample.work_s)
        # Halfway there, on a scale of ratios.
        self.steps = min(max(round((self.steps * wanted) ** 0.5), _LEAST_STEPS), self._most_steps)
