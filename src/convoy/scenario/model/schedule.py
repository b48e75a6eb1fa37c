"""Which rows of its producer an input reads at each step. wire/native/schedule.h is the same in C.

The reference and the checker each state the rule for themselves, so that they can judge this one.
"""

from collections.abc import Sequence
from typing import NamedTuple

_LAPS = 64


class Schedule(NamedTuple):
    """All in the scenario's steps. A unit's stride is the number of those in one of its own."""

    delay_steps: int = 1  # 0 is the same step
    sample_steps: int = 1
    stride: int = 1  # the consumer's
    producer_stride: int = 1  # it changes no value, as the rows between repeat: it spares waiting for them
    average: bool = False  # over `stride` rows

    @property
    def lag_steps(self) -> int:
        """From the row that is read, before sampling, to the row that the consumer's step gives."""
        return self.delay_steps and self.delay_steps + self.stride - 1

    @property
    def longest_lag_steps(self) -> int:
        """The same, with the wait for the next sample."""
        return self.lag_steps + self.sample_steps - 1

    @property
    def history_steps(self) -> int:
        """No step reads so far back, even one in which the consumer only waits with its last inputs."""
        rounding = self.sample_steps - 1 + self.producer_stride - 1
        return self.lag_steps + (self.stride - 1) * (1 + self.average) + rounding + 1

    def rows(self, step: int) -> list[int]:
        """Those of the consumer's last own step up to this one, oldest first. Step 0 is initialisation."""
        step -= step % self.stride
        last = max(step - self.lag_steps, 0) // self.sample_steps * self.sample_steps
        first = last + 1 - self.stride if self.average and step else last
        return [max(row, 0) // self.producer_stride * self.producer_stride for row in range(first, last + 1)]

    def last_fed_step(self, row: int) -> int:
        """The last step that reads nothing after this row."""
        delay_steps, sample_steps, stride, producer_stride, _ = self
        row += producer_stride - 1 - row % producer_stride
        step = row - row % sample_steps + sample_steps - 1 + (delay_steps and delay_steps + stride - 1)
        return step - step % stride + stride - 1


def steps_per_lap(cycle: Sequence[Schedule]) -> float:
    """The mean of the steps that a change takes to travel once around, after the first laps have settled."""
    rows = [0]
    for _ in range(2 * _LAPS):
        row = rows[-1]
        for schedule in cycle:
            row = schedule.last_fed_step(row)
        rows.append(row)
    return (rows[-1] - rows[_LAPS]) / _LAPS
