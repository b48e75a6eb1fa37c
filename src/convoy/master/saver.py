"""Appends a run's released rows to its log, and follows them until they are saved."""

from collections import deque

from convoy.master.context import Context
from convoy.master.flow import Flow
from convoy.master.runlog import RunLog
from convoy.scenario.interface import CELL_BYTES
from convoy.wire.records import Kind

_SAVE_S = 0.5  # rows are saved this often, or as soon as they fill a record
_RECORDS_PER_S = 400  # for all a broker's runs, apart from full records. Each costs as much as several steps.
_RECORD_BYTES = 1 << 20
_RECORD_STEPS = 8192


def gap_s(running: int) -> float:
    """How often each run saves, on a broker with so many under way."""
    return max(_SAVE_S, running / _RECORDS_PER_S)


class Saver:
    def __init__(self, flow: Flow, log: RunLog, context: Context, row_cells: int) -> None:
        self._flow = flow
        self._log = log
        self._context = context
        self.record_steps = min(_RECORD_BYTES // max(row_cells * CELL_BYTES, 1) + 1, _RECORD_STEPS)
        self.written_step = flow.saved_step
        self._written_s = float("-inf")
        self._unsaved: deque[tuple[int, int]] = deque()  # record index, last step
        self._paces: deque[tuple[float, int]] = deque(maxlen=20)  # time, saved step

    @property
    def due(self) -> bool:
        return self._context.now_s - self._written_s >= self._context.save_gap_s

    @property
    def steps_per_s(self) -> float:
        if len(self._paces) < 2:
            return 0.0
        (then_s, then_step), now_s = self._paces[0], self._context.now_s
        return (self._flow.saved_step - then_step) / max(now_s - then_s, _SAVE_S)

    def write(self, due: bool) -> None:
        """Append the released rows that fill a record, or all of them if that is due or they are the last."""
        flow, released = self._flow, self._flow.released()
        least = 1 if due or released == flow.end_step else self.record_steps
        while (count := min(released - self.written_step, self.record_steps)) >= least:
            data = flow.sheet.pack(self.written_step + 1, count)
            self.written_step += count
            self._written_s = self._context.now_s
            self._unsaved.append((self._log.append(Kind.ROWS, self.written_step, data), self.written_step))

    def note_saved(self, index: int) -> None:
        while self._unsaved and self._unsaved[0][0] <= index:
            self._flow.note_saved(self._unsaved.popleft()[1])
            self._paces.append((self._context.now_s, self._flow.saved_step))
