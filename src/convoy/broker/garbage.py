"""When a broker collects its cyclic garbage.

A full collection walks every run that the broker leads, and holds up its steps and heartbeats meanwhile.
Python would start one whenever the heap had grown by a quarter, as in the middle of a submission. But
nearly all such garbage is runs that were let go, so their count says when one is worth its pause.
"""

import gc
import time

_YOUNG_OBJECTS = 20_000
_NEVER = 1 << 30
_PAUSE_SHARE = 0.01  # of the time, at most
_LONGEST_GAP_S = 600.0


class Collector:
    """Decides when Python's garbage collector is worth its pause."""

    def __init__(self) -> None:
        gc.freeze()
        gc.set_threshold(_YOUNG_OBJECTS, 5, _NEVER)
        self._released = 0
        self._collected_s = self._allowed_s = time.monotonic()

    def consider(self, led: int, released: int) -> None:
        """`released` counts all the runs that this broker has ever stopped leading."""
        now_s = time.monotonic()
        worthwhile = released - self._released > led // 8 or now_s - self._collected_s > _LONGEST_GAP_S
        if worthwhile and now_s >= self._allowed_s:
            gc.collect()
            self._released, self._collected_s = released, time.monotonic()
            self._allowed_s = now_s + (self._collected_s - now_s) / _PAUSE_SHARE
