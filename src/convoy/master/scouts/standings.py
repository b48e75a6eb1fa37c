"""Which of a broker's runs will finish their batch last, which have time to spare, and which may try scouts.

Masters are spread evenly, so the runs of a batch that one broker leads are a fair sample of it, and
brokers need not tell each other anything.
"""

from collections import defaultdict
from dataclasses import dataclass, field

from convoy.master.scouts.tries import Tries, Unproven
from convoy.wire.formats.records import Job

_PERIOD_S = 1.0
_KEPT_BATCHES = 1024
_LAST_SHARE = 0.25  # at most these of a batch's runs count as its last...
_LAST_MARGIN = 1.05  # ...and only if they need so much longer than all the rest


@dataclass(slots=True)
class _Period:
    remaining_s: defaultdict[str, dict[str, float]] = field(default_factory=lambda: defaultdict(dict))
    longest_s: dict[str, float] = field(default_factory=dict)  # by batch, as is the above, then by run
    lowest_priority: float = float("inf")


class Standings:
    """Loops report again and again, and a report is forgotten after two periods."""

    def __init__(self) -> None:
        self._last, self._this, self._began_s = _Period(), _Period(), 0.0
        self._last_runs: set[str] = set()
        self._turns = Unproven()
        self._tries: dict[tuple[str, bool], Tries] = {}  # the last used come last

    def tries(self, job: Job, is_doubted: bool) -> Tries:
        """Of the loops of this run's batch that are doubted alike."""
        key = job.batch, is_doubted
        self._tries[key] = tries = self._tries.pop(key, None) or Tries(is_doubted, self._turns)
        if len(self._tries) > _KEPT_BATCHES:
            del self._tries[next(iter(self._tries))]
        return tries

    def report(self, job: Job, remaining_s: float, scouting: bool, now_s: float) -> None:
        """Others give way only to a loop that is `scouting`, as that helps no other kind."""
        if now_s - self._began_s >= _PERIOD_S:
            self._last, self._this, self._began_s = self._this, _Period(), now_s
            self._last_runs = {run for runs in self._last.remaining_s.values() for run in _last_of(runs)}
        this = self._this
        runs = this.remaining_s[job.batch]
        runs[job.id] = max(runs.get(job.id, 0.0), remaining_s)
        if scouting:
            this.longest_s[job.batch] = max(this.longest_s.get(job.batch, 0.0), remaining_s)
            this.lowest_priority = min(this.lowest_priority, job.priority)

    def longest_s(self, job: Job) -> float:
        """How long the last run of this one's batch still needs."""
        return self._last.longest_s.get(job.batch, 0.0)

    def keeps_its_cpu(self, job: Job) -> bool:
        """Whether it outranks other runs by priority, or is among the last of its batch."""
        return job.priority > self._last.lowest_priority or job.id in self._last_runs


def _last_of(remaining_s: dict[str, float]) -> list[str]:
    """Runs that are level are none of them last: if all kept their CPU, all would be slower."""
    if len(remaining_s) < 2:
        return []
    rest_s = sorted(remaining_s.values(), reverse=True)[max(int(len(remaining_s) * _LAST_SHARE), 1)]
    return [run for run, seconds in remaining_s.items() if seconds > _LAST_MARGIN * rest_s]
