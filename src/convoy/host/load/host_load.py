"""How hard a host works, and how much of each window its scouts may afford."""

ANSWER_CPU_S = 0.0002  # about what the agent and a worker spend on one exchange, apart from its steps
PASSED_CPU_S = 0.00002  # the same for the agent alone, if the exchange passes through a mailbox
_SHORT_LAG_S = 0.02  # a wait for a core that is no longer small beside a round trip
# On a sound machine the probe takes up to twice its best, with cold caches or two threads on a core.
_THROTTLED = 3.0


class Meter:
    """Adds up the CPU that a host's steps and scouts take."""

    def __init__(self, scout_cores: float | None) -> None:
        self._scout_cores: float | None = None
        self.step_cpu_s = 0.0
        self.scout_cpu_s = 0.0
        self.busy_cores = 0.0
        self.wanted_cores = 0.0  # more than `busy_cores` while groups that have work wait for a core
        self.starved_s = 0.0  # since the last tick
        self.slowdown = 1.0  # of a throttled processor: its work takes so many times the CPU time
        self.lag_s = 0.0
        self.is_short_now = False  # by the last tick alone. The means take seconds to follow a queue's end
        self.scout_share = 1.0  # of each window
        self._answers, self._lags_s, self._exchanges_cpu_s = 0, 0.0, 0.0
        self._probe_s = self._best_probe_s = 0.0
        self._before = 0.0, 0.0
        self.limit_scouts(scout_cores)

    def limit_scouts(self, cores: float | None) -> None:
        if cores != self._scout_cores:
            self._scout_cores, self.scout_share = cores, 0.0 if cores == 0 else 1.0

    def is_short(self, cores: float) -> bool:
        """Whether more work would only queue for the CPU."""
        return self.lag_s > _SHORT_LAG_S or self.wanted_cores > 2 * cores

    @property
    def has_room(self) -> bool:
        """Whether it is far from that. Its figures miss some CPU, and copies of several accounts would
        have to take turns, which costs more still.
        """
        return self.lag_s < _SHORT_LAG_S / 2

    def note_answer(self, taken_s: float, cpu_s: float, passed: int = 0) -> None:
        """Of one exchange, or of so many that have `passed` through a mailbox."""
        self._answers += passed or 1
        self._exchanges_cpu_s += passed * PASSED_CPU_S or ANSWER_CPU_S
        self._lags_s += max(taken_s - cpu_s / self.slowdown, 0.0)

    def note_probe(self, cpu_s: float) -> None:
        """What a fixed piece of work has just cost. It shows a throttled processor.

        The extra CPU time then counts as lag. If that of a sound one did, any host with a costly model would
        seem to lag, and hand it to the next. See journal/one-scheduler.md.
        """
        self._probe_s += (cpu_s - self._probe_s) / 4 if self._probe_s else cpu_s
        self._best_probe_s = min(self._best_probe_s or self._probe_s, self._probe_s)
        times = self._probe_s / self._best_probe_s if self._best_probe_s else 1.0
        self.slowdown = times if times >= _THROTTLED else 1.0

    def tick(self, elapsed_s: float) -> None:
        step_cores = (self.step_cpu_s - self._before[0]) / elapsed_s
        scout_cores = (self.scout_cpu_s - self._before[1]) / elapsed_s
        self._before = self.step_cpu_s, self.scout_cpu_s
        cores = step_cores + scout_cores + self._exchanges_cpu_s / elapsed_s
        self.busy_cores += (cores - self.busy_cores) / 6
        self.wanted_cores += (cores + self.starved_s / elapsed_s - self.wanted_cores) / 6
        self.is_short_now = self._lags_s > _SHORT_LAG_S * self._answers or self.starved_s > elapsed_s
        self.starved_s = 0.0
        self.lag_s += (self._lags_s / max(self._answers, 1) - self.lag_s) / 6
        self._answers, self._lags_s, self._exchanges_cpu_s = 0, 0.0, 0.0
        if self._scout_cores:
            affordable = self._scout_cores / scout_cores if scout_cores else 2.0
            self.scout_share = min(self.scout_share * min(affordable, 1.25), 1.0)
