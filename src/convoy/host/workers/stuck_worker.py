"""Tells a worker that its machine holds up from one whose model is merely slow."""

from convoy.host.base.io_interface import Worker
from convoy.wire.messages.hosting import Stuck

_STILL_S = 3.0
_HELD_UP_S = 6.0  # on a crowded host, the kernel's locks can keep a worker for some seconds


class StuckWatch:
    """`why` is None while the worker gets on, or nothing is known against its machine."""

    def __init__(self, worker: Worker) -> None:
        self.why: Stuck | None = None
        self._worker = worker
        self._still_s = self._held_up_s = 0.0

    def tick(self, elapsed_s: float, is_still: bool, disk_hangs: bool) -> None:
        """It `is_still` if it has work, wants no core, and has entered no model since the last tick."""
        self._still_s = self._still_s + elapsed_s if is_still else 0.0
        self._held_up_s = self._held_up_s + elapsed_s if is_still and self._worker.is_held_up() else 0.0
        if self._still_s < _STILL_S:
            self.why = None
        elif self._worker.is_stopped():
            self.why = "stopped"
        else:
            self.why = "disk" if disk_hangs or self._held_up_s >= _HELD_UP_S else None
