"""Which of a broker's runs have time to spare.

Masters are spread evenly, so the runs of a batch that one broker leads are a fair sample of it, and
brokers need not tell each other anything.
"""

from dataclasses import dataclass, field

from convoy.wire.records import Job

_PERIOD_S = 1.0


@dataclass(slots=True)
class _Period:
    longest_s: dict[str, float] = field(default_factory=dict)  # by batch
    lowest_priority: float = float("inf")


class Forecasts:
    """Loops report again and again, and a report is forgotten after two periods."""

    def __init__(self) -> None:
        self._last, self._this, self._began_s = _Period(), _Period(), 0.0

    def report(self, job: Job, remaining_s: float, now_s: float) -> None:
        if now_s - self._began_s >= _PERIOD_S:
            self._last, self._this, self._began_s = self._this, _Period(), now_s
        this = self._this
        this.longest_s[job.batch] = max(this.longest_s.get(job.batch, 0.0), remaining_s)
        this.lowest_priority = min(this.lowest_priority, job.priority)

    def longest_s(self, job: Job) -> float:
        """How long the last run of this one's batch still needs."""
        return self._last.longest_s.get(job.batch, 0.0)

    def outranks_others(self, job: Job) -> bool:
        return job.priority > self._last.lowest_priority
