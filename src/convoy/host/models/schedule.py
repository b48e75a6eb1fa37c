"""When work that a host repeats is next due."""

import time
from collections.abc import Hashable

FIRST_RETRY_S = 5.0
_REMEMBERED_S = 3600.0


class Schedule:
    """Work is due until it has been tried. Each failure in a row doubles the wait."""

    def __init__(self) -> None:
        self._next: dict[Hashable, tuple[float, float]] = {}  # when it is due, and the wait that failure set
        self._tidied_s = time.monotonic()

    def is_due(self, work: Hashable) -> bool:
        return work not in self._next or time.monotonic() >= self._next[work][0]

    def done(self, work: Hashable, again_in_s: float = 0.0) -> None:
        self._set(work, again_in_s, 0.0)

    def failed(self, work: Hashable, longest_wait_s: float) -> None:
        _, waited_s = self._next.get(work, (0.0, 0.0))
        wait_s = min(max(2 * waited_s, FIRST_RETRY_S), longest_wait_s)
        self._set(work, wait_s, wait_s)

    def _set(self, work: Hashable, wait_s: float, failure_wait_s: float) -> None:
        now_s = time.monotonic()
        if now_s > self._tidied_s + _REMEMBERED_S:
            self._next = {each: due for each, due in self._next.items() if due[0] > self._tidied_s}
            self._tidied_s = now_s
        self._next[work] = now_s + wait_s, failure_wait_s
