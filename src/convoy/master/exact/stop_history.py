"""What a new master must know of the saved rows, to end a run at the row that its first master would have."""

from convoy.master.runlog import SavedLog, Unreadable
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import Plan
from convoy.scenario.semantics.stop_watch import StopWatcher
from convoy.wire.formats import blocks
from convoy.wire.formats.records import Kind

_FIRST_BYTES = 1 << 20  # it looks back so far, and four times further while a stay began before that
_SLICE_BYTES = 16 << 20  # between two heartbeats
_RECORD_BYTES = 32 << 10  # a record takes at least as long as so many bytes of rows


class StopHistory:
    """An earlier master may have saved the last row and no more, or a part of a stay outside a limit."""

    def __init__(self, plan: Plan, saved_step: int) -> None:
        self._plan = plan
        self._saved_step = saved_step
        self._row_bytes = max(plan.row_cells * CELL_BYTES, 1)
        self._earliest = max(saved_step - max((each.allowed_steps for each in plan.endings), default=0), 0)
        self._go_back(_FIRST_BYTES // self._row_bytes + 1)

    def _go_back(self, steps: int) -> None:
        self._first = max(self._saved_step - steps, self._earliest)
        self.stop_watcher = StopWatcher(self._plan, self._first)

    def advance(self, log: SavedLog) -> bool:
        """Reads a slice. True once `stop_watcher` has seen all that matters. Raises Unreadable."""
        left_bytes = _SLICE_BYTES
        while self._plan.endings and not self.stop_watcher.stop:
            if (step := self.stop_watcher.next_step) > self._saved_step:
                if self._first == self._earliest or self.stop_watcher.is_certain:
                    break
                self._go_back(4 * (self._saved_step - self._first))
            elif left_bytes <= 0:
                return False
            elif records := log.read(Kind.ROWS, step, 1):
                first, _, _, rows = blocks.unpack(records[0][1])
                start, end = step - first, self._saved_step + 1 - first
                self.stop_watcher.take(rows[start * self._row_bytes : end * self._row_bytes])
                left_bytes -= max(len(rows), _RECORD_BYTES)
            else:
                raise Unreadable
        return True
