"""Threads for work that may hang. Nobody waits for them, and some stand by for when no more can be started.

An executor would join its threads at exit, and `threading.Thread.start` waits for the scheduler.
"""

import _thread
import os
from collections.abc import Callable
from queue import SimpleQueue

_MOST_IDLE = 8


class _Pool:
    """Gives each job a thread at once, as far as the system allows."""

    def __init__(self) -> None:
        self._jobs: SimpleQueue[Callable[[], None]] = SimpleQueue()
        self._lock = _thread.allocate_lock()
        self._spare = 0  # idle threads, less the jobs that wait

    def submit(self, job: Callable[[], None]) -> bool:
        with self._lock:
            self._spare -= 1
        self._jobs.put(job)
        return self.grow()

    def grow(self) -> bool:
        with self._lock:
            while self._spare < 0:
                try:
                    _thread.start_new_thread(self._serve, ())
                except RuntimeError:  # a limit on processes or memory
                    return False
                self._spare += 1
        return True

    def _serve(self) -> None:
        while True:
            self._jobs.get()()
            with self._lock:
                if self._spare >= _MOST_IDLE:
                    return
                self._spare += 1


_pool = _Pool()
os.register_at_fork(after_in_child=_pool.__init__)  # type: ignore[misc]  # a child has none of the threads

submit = _pool.submit
"""Has a job done, which must not raise. False if it has to wait for another to end, or for `grow`."""

grow = _pool.grow
"""Starts threads for the jobs that wait. False if some still do."""
