"""What one copy costs its host at its run's pace."""

_SPAN_S = 8.0  # of the mean
_TOLD_S = 2.0  # the weight of what an earlier copy cost
_PAUSE_S = 2.0  # between two ticks: the host was stopped

# A copy that has work for this share of the time takes whatever CPU is left, so its use says nothing. As a
# whole core, it would drive all its neighbours away, only for them to return once it has caught up.
_HUNGRY, _HUNGRY_CORES = 0.8, 0.5
# On full hosts all are hungry, so a cheap one counts only as what it would take at this pace.
_HUNGRY_STEPS_PER_S = 500


class Gauge:
    """A replay says nothing about that, so a rebuilt copy goes by its predecessor's cost until it is live."""

    def __init__(self, told_cores: float) -> None:
        self.cores = told_cores
        self.measured_s = 0.0
        self._told_s = _TOLD_S if told_cores else 0.0
        self._cpu_s = self._starved_s = 0.0  # since the last tick
        self._hungry_cores = _HUNGRY_CORES
        self._live = self._whole = False  # at its latest block; and ever since the last tick

    def note_block(self, replay: bool) -> None:
        self._live = not replay
        self._whole &= self._live

    def note_step_cost(self, step_cost_s: float) -> None:
        self._hungry_cores = step_cost_s * _HUNGRY_STEPS_PER_S

    def note_answer(self, cpu_s: float, starved_s: float) -> None:
        self._cpu_s += cpu_s
        self._starved_s += starved_s

    def tick(self, elapsed_s: float) -> None:
        wanted_s = self._cpu_s + self._starved_s
        if self._whole and elapsed_s < _PAUSE_S:
            self.measured_s += elapsed_s
            weight = elapsed_s / min(self._told_s + self.measured_s, _SPAN_S)
            hungry = wanted_s > _HUNGRY * elapsed_s
            cores = self._cpu_s / elapsed_s
            if hungry:
                cores = min(max(cores, self._hungry_cores), _HUNGRY_CORES)
            self.cores += (cores - self.cores) * weight
        # On a crowded core an answer spans several ticks, which must not count as idle.
        self._starved_s = min(max(wanted_s - elapsed_s, 0.0), _SPAN_S) if self._whole else 0.0
        self._cpu_s, self._whole = 0.0, self._live
