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
_MOST_GARBAGE_BYTES = 512 << 20  # of runs that were let go. Then the pause is taken, whatever its share.


class Collector:
    """Decides when Python's garbage collector is worth its pause."""

    def __init__(self) -> None:
        gc.freeze()
        gc.set_threshold(_YOUNG_OBJECTS, 5, _NEVER)
        self._released = self._released_bytes = 0
        self._collected_s = self._allowed_s = time.monotonic()

    def consider(self, led: int, released: int, released_bytes: int) -> None:
        """`released` counts all the runs that this broker has ever stopped leading, as bytes too."""
        now_s = time.monotonic()
        worthwhile = released - self._released > led // 8 or now_s - self._collected_s > _LONGEST_GAP_S
        urgent = released_bytes - self._released_bytes > _MOST_GARBAGE_BYTES
        if urgent or (worthwhile and now_s >= self._allowed_s):
            gc.collect()
            self._released_bytes = released_bytes
            self._released, self._collected_s = released, time.monotonic()
            self._allowed_s = now_s + (self._collected_s - now_s) / _PAUSE_SHARE
