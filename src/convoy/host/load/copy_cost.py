"""What one copy costs its host.

The CPU that its real steps use says little: it is low just because the host is full, or because the run is
slow for a while, and the steps must still be taken. So they count as at its supplier's usual pace.
"""

from convoy.wire.messages.hosting import PLACE_STEPS_PER_S

NEW_S = 10.0  # so long a copy is measured before its run's pace has settled
_SPAN_S = 8.0  # of the mean
_TOLD_S = 2.0  # the weight of what an earlier copy cost
_PAUSE_S = 2.0  # between two ticks: the host was stopped
# A run whose pace differs from the usual one by more than these factors is of another kind, and will keep it.
_MOST_SLOWER, _MOST_FASTER = 8.0, 2.0


class Gauge:
    """A replay says nothing about that, so a rebuilt copy goes by its predecessor's cost until it is live."""

    def __init__(self, told_cores: float, reserved_cores: float = 0.0) -> None:
        self.cores = told_cores
        self.steps_per_s = 0.0
        self.measured_s = 0.0
        self._probed_step_s = 0.0 if told_cores else reserved_cores / PLACE_STEPS_PER_S
        self._step_cores = self._other_cores = 0.0
        self._told_cores, self._told_share = told_cores, 1.0 if told_cores else 0.0
        self._steps, self._step_cpu_s, self._cpu_s = 0, 0.0, 0.0  # since the last tick
        self._live = self._whole = False  # at its latest block; and ever since the last tick

    def note_block(self, steps: int, cpu_s: float, replay: bool) -> None:
        self._steps += steps
        self._step_cpu_s += cpu_s
        self._live = not replay
        self._whole &= self._live

    def note_answer(self, cpu_s: float) -> None:
        """All that it took: blocks, scouts and the exchange itself."""
        self._cpu_s += cpu_s

    def tick(self, elapsed_s: float, usual_steps_per_s: float = 0.0) -> None:
        if self._whole and elapsed_s < _PAUSE_S:
            self.measured_s += elapsed_s
            self._told_share *= 1 - elapsed_s / min(_TOLD_S + self.measured_s, _SPAN_S)
            weight = elapsed_s / min(self.measured_s, _SPAN_S)
            self.steps_per_s += (self._steps / elapsed_s - self.steps_per_s) * weight
            self._step_cores += (self._step_cpu_s / elapsed_s - self._step_cores) * weight
            self._other_cores += ((self._cpu_s - self._step_cpu_s) / elapsed_s - self._other_cores) * weight
        self._steps, self._step_cpu_s, self._cpu_s, self._whole = 0, 0.0, 0.0, self._live
        slower = usual_steps_per_s / self.steps_per_s if usual_steps_per_s and self.steps_per_s else 1.0
        self.cores = self._other_cores + self._step_cores * min(max(slower, 1 / _MOST_FASTER), _MOST_SLOWER)
        self.cores += (self._told_cores - self.cores) * self._told_share
        if self.measured_s < NEW_S:  # or a host whose runs start late would look empty
            self.cores = max(self.cores, self._probed_step_s * usual_steps_per_s)
