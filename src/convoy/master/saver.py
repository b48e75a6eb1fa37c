"""Appends a run's places and released rows to its log, and follows them until they are saved."""

from collections import deque

import msgspec

from convoy.master.exact.run import ExactRun
from convoy.master.runlog import PlacesRecord, RunLog
from convoy.master.surroundings import Clock
from convoy.master.warning_count import WarningCount
from convoy.scenario.model.interface import CELL_BYTES
from convoy.wire.formats.records import Kind
from convoy.wire.messages.status import Warnings

_SAVE_S = 0.5  # rows are saved this often, or as soon as they fill a record
_RECORDS_PER_S = 400  # for all a broker's runs, apart from full records. Each costs as much as several steps.
_RECORD_BYTES = 1 << 20
_RECORD_STEPS = 8192


def gap_s(running: int) -> float:
    """How often each run saves, on a broker with so many under way."""
    return max(_SAVE_S, running / _RECORDS_PER_S)


class Saver:
    """Knows what one run has written, and what of that is saved."""

    def __init__(self, exact: ExactRun, log: RunLog, clock: Clock, places: PlacesRecord) -> None:
        self._exact = exact
        self._log = log
        self._clock = clock
        self.record_steps = min(_RECORD_BYTES // max(exact.plan.row_cells * CELL_BYTES, 1) + 1, _RECORD_STEPS)
        self.written_step = exact.saved_step
        self.confirmed_step = places.confirmed_step  # as the saved places have it
        self.warnings = WarningCount(exact.plan, log, exact.saved_step)
        self.saved_warnings = self.warnings.written
        self.saved_s = clock.now_s  # when rows were last saved, or this master began
        self._written_s = float("-inf")
        self._unsaved_rows: deque[tuple[int, int, dict[str, Warnings]]] = deque()  # record index, last step
        self._unsaved_places: deque[tuple[int, int | None]] = deque()  # record index, confirmed step
        self._paces: deque[tuple[float, int]] = deque(maxlen=20)  # time, saved step

    @property
    def due(self) -> bool:
        return self._clock.now_s - self._written_s >= self._clock.save_gap_s

    @property
    def awaited_step(self) -> int:
        """Rows up to here are written as soon as they are released. A master's first wait for no others."""
        steps = self.record_steps if self._written_s > float("-inf") else 1
        return min(self.written_step + steps, self._exact.end_step)

    @property
    def steps_per_s(self) -> float:
        if len(self._paces) < 2:
            return 0.0
        (then_s, then_step), now_s = self._paces[0], self._clock.now_s
        return (self._exact.saved_step - then_step) / max(now_s - then_s, _SAVE_S)

    def write_places(self, record: PlacesRecord) -> int:
        index = self._log.append(Kind.PLACES, 0, msgspec.msgpack.encode(record))
        self._unsaved_places.append((index, record.confirmed_step))
        return index

    def write_rows(self, due: bool, limit: int) -> None:
        """Append the released rows that fill a record, or all of them if that is due or they are the last."""
        exact, released = self._exact, self._exact.released(limit)
        least = 1 if due or released == exact.end_step else self.record_steps
        while (count := min(released - self.written_step, self.record_steps)) >= least:
            data = exact.sheet.pack(self.written_step + 1, count)
            self.written_step += count
            self._written_s = self._clock.now_s
            self.warnings.write(self.written_step)
            index = self._log.append(Kind.ROWS, self.written_step, data)
            self._unsaved_rows.append((index, self.written_step, self.warnings.written))

    def note_saved(self, index: int) -> bool:
        """True if more rows are saved."""
        while self._unsaved_places and self._unsaved_places[0][0] <= index:
            self.confirmed_step = self._unsaved_places.popleft()[1]
        before = self._exact.saved_step
        while self._unsaved_rows and self._unsaved_rows[0][0] <= index:
            _, step, self.saved_warnings = self._unsaved_rows.popleft()
            self._exact.note_saved(step)
            self.saved_s = self._clock.now_s
            self._paces.append((self.saved_s, self._exact.saved_step))
        return self._exact.saved_step > before
