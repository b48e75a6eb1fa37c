"""Appends a run's places and rows to its log, and follows them until a majority has them.

Rows that two copies have given are saved. Others go to the log as drafts if their second copy is not at hand.
"""

from collections import deque

import msgspec

from convoy.master.drafts import StoredRows
from convoy.master.exact.run import ExactRun
from convoy.master.runlog import PlacesRecord, RunLog
from convoy.master.surroundings import Clock
from convoy.master.warning_count import WarningCount
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import Plan
from convoy.wire.formats import blocks
from convoy.wire.formats.records import Kind
from convoy.wire.messages.status import Warnings

_SAVE_S = 0.5  # rows are saved this often, or as soon as they fill a record
_RECORDS_PER_S = 400  # for all a broker's runs, apart from full records. Each costs as much as several steps.
_RECORD_BYTES = 1 << 20
_RECORD_STEPS = 8192
# A draft is written twice in the end. So rows first wait for their second copy, but less if that holds up
# the first. Neither time decides what is saved.
_DRAFT_AFTER_S, _CRAMPED_DRAFT_AFTER_S = 5.0, 1.0
_UNSAVED_DRAFTS = 8  # records at a time, when drafts are appended again as saved rows


def gap_s(running: int) -> float:
    """How often each run saves, on a broker with so many under way."""
    return max(_SAVE_S, running / _RECORDS_PER_S)


def record_steps(plan: Plan) -> int:
    """The rows of a full record."""
    return min(_RECORD_BYTES // max(plan.row_cells * CELL_BYTES, 1) + 1, _RECORD_STEPS)


class Saver:
    """Knows what one run has written, and what of that a majority has."""

    def __init__(self, exact: ExactRun, log: RunLog, rows: StoredRows, clock: Clock) -> None:
        self._exact = exact
        self._log = log
        self._rows = rows
        self._clock = clock
        self.record_steps = record_steps(exact.plan)
        self.written_step = exact.saved_step  # the last that it has appended as a saved row...
        self.logged_step = exact.stored_step  # ...and in either way
        self.warnings = WarningCount(exact.plan, log, exact.saved_step, exact.stored_step)
        self.saved_warnings = self.warnings.written
        self.saved_s = self.stored_s = clock.now_s  # when rows last were, or this master began
        self._written_s = self._drafted_s = float("-inf")
        self._waiting: tuple[int, float] | None = None  # a row that is not in the log, and since when
        self._unsaved_rows: deque[tuple[int, int, dict[str, Warnings]]] = deque()  # record index, last step
        self._unsaved_drafts: deque[tuple[int, int]] = deque()  # likewise
        self._paces: deque[tuple[float, int]] = deque(maxlen=20)  # time, stored step

    @property
    def due(self) -> bool:
        return self._clock.now_s - self._written_s >= self._clock.save_gap_s

    @property
    def awaited_step(self) -> int:
        """Rows up to here are written as soon as they are agreed. A master's first wait for no others."""
        steps = self.record_steps if self._written_s > float("-inf") else 1
        return min(self.written_step + steps, self._exact.end_step)

    @property
    def has_agreed_drafts(self) -> bool:
        """Whether rows in the log wait only to be appended again."""
        exact = self._exact
        return self.written_step < exact.stored_step and self.written_step < exact.agreed_step

    @property
    def steps_per_s(self) -> float:
        if len(self._paces) < 2:
            return 0.0
        (then_s, then_step), now_s = self._paces[0], self._clock.now_s
        return (self._exact.stored_step - then_step) / max(now_s - then_s, _SAVE_S)

    def write_places(self, record: PlacesRecord) -> int:
        self.warnings.write_found(self.logged_step)
        return self._log.append(Kind.PLACES, 0, msgspec.msgpack.encode(record))

    def write_rows(self, due: bool, ceiling: int, lacks_second: bool, is_held: bool) -> None:
        """Append the rows that fill a record, or all of them if that is due or they are the last.

        No group is fed past the `ceiling` until more rows are stored. While it `is_held`, all are drafts.
        """
        exact, ready = self._exact, self._exact.storable_step()
        if due:
            self.warnings.write_found(self.logged_step)
        agreed = self.written_step if is_held else min(ready, exact.agreed_step)
        least = 1 if due or agreed == exact.end_step else self.record_steps
        while agreed - self.written_step >= least and (data := self._pack(self.written_step + 1, agreed)):
            self.written_step, self._written_s = blocks.steps(data)[-1], self._clock.now_s
            self.logged_step = max(self.logged_step, self.written_step)
            self.warnings.write(self.written_step)
            index = self._log.append(Kind.ROWS, self.written_step, data)
            self._unsaved_rows.append((index, self.written_step, self.warnings.written))
        if self._waiting is None or self._waiting[0] <= self.logged_step:
            self._waiting = (ready, self._clock.now_s) if ready > self.logged_step else None
        if self._waiting and ready > agreed:
            patience_s = _CRAMPED_DRAFT_AFTER_S if ceiling <= ready < exact.end_step else _DRAFT_AFTER_S
            is_full = ready >= min(self.logged_step + self.record_steps, exact.end_step)
            is_due = is_full or self._clock.now_s - self._drafted_s >= self._clock.save_gap_s
            if ((lacks_second or is_held) and is_due) or self._clock.now_s - self._waiting[1] >= patience_s:
                self.write_drafts()

    def _pack(self, first_step: int, last_step: int) -> bytes | None:
        """The first of these rows. None if they must be read from the log, and that has to wait."""
        if first_step > self._exact.stored_step:
            return self._exact.sheet.pack(first_step, min(last_step + 1 - first_step, self.record_steps))
        return self._rows.draft(first_step, last_step) if len(self._unsaved_rows) < _UNSAVED_DRAFTS else None

    def write_drafts(self) -> None:
        """Append all the released rows that the log lacks."""
        ready = self._exact.storable_step()
        if ready > self.logged_step:
            self._drafted_s = self._clock.now_s
            self.warnings.write_drafts(ready)
        while (count := min(ready - self.logged_step, self.record_steps)) > 0:
            data = self._exact.sheet.pack(self.logged_step + 1, count)
            self.logged_step += count
            self._unsaved_drafts.append((self._rows.append_draft(self.logged_step, data), self.logged_step))

    def note_saved(self, index: int) -> bool:
        """True if more rows are saved or stored."""
        exact, now_s = self._exact, self._clock.now_s
        before = exact.saved_step, exact.stored_step
        self.warnings.note_saved(index)
        while self._unsaved_drafts and self._unsaved_drafts[0][0] <= index:
            exact.note_stored(self._unsaved_drafts.popleft()[1])
        while self._unsaved_rows and self._unsaved_rows[0][0] <= index:
            _, step, self.saved_warnings = self._unsaved_rows.popleft()
            exact.note_saved(step)
            self._rows.saved_step, self.saved_s = step, now_s
        if exact.stored_step > before[1]:
            self.stored_s = now_s
            self._paces.append((now_s, exact.stored_step))
        return (exact.saved_step, exact.stored_step) != before
