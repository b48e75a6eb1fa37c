"""Tells a copy that got no snapshot, and replays from step 0, when to start again from one.

A vault that fails for a moment would otherwise cost the whole replay.
"""

from convoy.host.base.io_interface import Shell
from convoy.wire.messages.stepping import Reserve

_START_S = 0.5  # for the master to place and start another copy
_MARGIN = 2.0  # times what starting again should take, since that is only an estimate


class LateRestore:
    """Watches the vault on behalf of one replaying copy."""

    def __init__(self, place: Reserve, series: str, at_most_step: int, shell: Shell) -> None:
        self._place, self._series = place, series
        self._shell = shell
        self._began_s = shell.now_s()
        self._snapshot_step = at_most_step  # until the vault has said
        self._asking = self._answered = False

    def is_due(self, step: int, initialising_s: float) -> bool:
        """Call it at each tick, with the step that the replay has reached."""
        now_s, place = self._shell.now_s(), self._place
        if step <= 0:
            self._began_s = now_s
            return False
        ahead_s = (self._snapshot_step - step) * (now_s - self._began_s) / step
        if ahead_s < _MARGIN * (_START_S + initialising_s + self._shell.transfer_s(place.memory_bytes)):
            return False
        if not self._answered and not self._asking:
            self._asking = True
            self._shell.find(self._series, place.group, self._snapshot_step, self._note_answer)
        return self._answered

    def _note_answer(self, step: int | None) -> None:
        self._asking = False
        if step is not None:
            self._snapshot_step, self._answered = step, True
