"""Times a worker that makes no progress. Its wait for a core does not count, as a busy host is no hang."""

from convoy.host.shell import Worker


class Stall:
    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self._before_s: dict[str, float] | None = None  # what each thread had waited when it began

    def exceeds(self, stalled_s: float, limit_s: float) -> bool:
        """Call it at each tick, with 0 if the worker has made progress."""
        if not stalled_s:
            self._before_s = None
        elif self._before_s is None:
            self._before_s = self._worker.waits_s()
        elif stalled_s >= limit_s:
            waits_s = (s - self._before_s.get(thread, 0.0) for thread, s in self._worker.waits_s().items())
            return stalled_s - max(waits_s, default=0.0) >= limit_s
        return False
