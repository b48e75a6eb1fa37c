"""Which of a batch's coupled runs are behind the others. See journal/laggards-first.md.

A batch ends with its last run. The kernel gives every scout the same CPU, so on full hosts a run that needs
many rounds falls far behind. So only the hindmost runs' scouts keep their priority, and the others give way.
Masters are spread evenly, so the runs that one broker leads are a fair sample of their batch.
"""

from collections import defaultdict

from convoy.wire.formats.records import Job

_PERIOD_S = 2.0
_KEEPING_SHARE = 0.25  # of a batch's runs


class Hindmost:
    """A run reports its step for as long as it gets further, and is forgotten two periods later."""

    def __init__(self) -> None:
        self._before: dict[str, dict[str, int]] = {}  # by batch, and then by run
        self._steps: defaultdict[str, dict[str, int]] = defaultdict(dict)  # likewise, in this period
        self._began_s = 0.0

    def note_step(self, job: Job, step: int, now_s: float) -> None:
        if now_s - self._began_s >= _PERIOD_S:
            self._before = self._steps if now_s - self._began_s < 2 * _PERIOD_S else {}
            self._steps, self._began_s = defaultdict(dict), now_s
        self._steps[job.batch][job.id] = step

    def gives_way(self, job: Job, step: int, has_given_way: bool) -> bool:
        """Whether enough of its batch is behind this step. If it `has_given_way`, one is enough."""
        others = self._before.get(job.batch, {}) | self._steps.get(job.batch, {})
        behind = sum(each < step for run, each in others.items() if run != job.id)
        return behind >= (1 if has_given_way else max(int(_KEEPING_SHARE * len(others)), 1))
