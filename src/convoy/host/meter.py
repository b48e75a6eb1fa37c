"""How hard a host works, and how much of each window its scouts may afford."""

_NOTICEABLE_S = 0.002  # a delay far below this, in each answer, slows no run


class Meter:
    def __init__(self, scout_cores: float | None) -> None:
        self._scout_cores = scout_cores
        self.step_cpu_s = 0.0
        self.scout_cpu_s = 0.0
        self.busy_cores = 0.0
        self.slowdown = 1.0
        self.scout_share = 0.0 if scout_cores == 0 else 1.0  # of each window
        self._taken_s = self._needed_s = 0.0
        self._before = 0.0, 0.0

    def note_answer(self, taken_s: float, cpu_s: float) -> None:
        self._taken_s += taken_s + _NOTICEABLE_S
        self._needed_s += cpu_s + _NOTICEABLE_S

    def tick(self, elapsed_s: float) -> None:
        step_cores = (self.step_cpu_s - self._before[0]) / elapsed_s
        scout_cores = (self.scout_cpu_s - self._before[1]) / elapsed_s
        self._before = self.step_cpu_s, self.scout_cpu_s
        self.busy_cores += (step_cores + scout_cores - self.busy_cores) / 2
        if self._needed_s:
            self.slowdown += (max(self._taken_s / self._needed_s, 1.0) - self.slowdown) / 4
        else:
            self.slowdown += (1.0 - self.slowdown) / 100  # an idle host earns another try
        self._taken_s = self._needed_s = 0.0
        if self._scout_cores:
            affordable = self._scout_cores / scout_cores if scout_cores else 2.0
            self.scout_share = min(self.scout_share * min(affordable, 1.25), 1.0)
