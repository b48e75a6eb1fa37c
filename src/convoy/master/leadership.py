"""One broker's time as the master of a run, which outlasts a bug in that run.

An exception leaves a `Run` half changed, so it is dropped. Once all that it wrote is saved, a new one is
built from the log, as after a change of master. If that keeps happening the run fails.
"""

import traceback
from collections.abc import Iterator
from itertools import count
from typing import NamedTuple

from msgspec.structs import replace

from convoy.master import report
from convoy.master.drafts import StoredRows
from convoy.master.exact.sheet import Sheet
from convoy.master.exact.stop_history import StopHistory
from convoy.master.runlog import RunLog
from convoy.master.saved_status import end_record, fill_from_log
from convoy.master.surroundings import Surroundings
from convoy.wire.formats.records import Job, Kind
from convoy.wire.messages.status import RunStatus, State

_MOST_FAULTS = 10
_MOST_FAULTS_IN_PLACE = 3  # with no rows written between them


class Comparison(NamedTuple):
    """What came of comparing a rerun's rows with its original's."""

    sentence: str | None = None  # None if they have the same bits
    fails: bool = False


class Leadership:
    """It is the log that its `Run` sees, so it knows what that has written."""

    def __init__(self, job: Job, epoch: int, log: RunLog, around: Surroundings) -> None:
        self.job = job
        self.epoch = epoch
        # Of copies and turns. No two masters of a run share one.
        self.numbers: Iterator[int] = count((epoch << 24) + 1)
        self.scouts_off: str | None = None
        self.comparison = None if job.original else Comparison()  # None until its broker has made it
        self.cancelled = False
        self.is_pausing = False  # it has no `Run`, and waits only until all is saved
        self.has_end = False  # which may not be saved yet
        self.is_loading = False
        self.taken_back: RunStatus | None = None  # the last of a `Run` that voided its rows, until the next
        self._loaded: tuple[StoredRows, Sheet, StopHistory] | None = None
        self._log = log
        self._around = around
        self._written_index = self._saved_index = 0
        self._faults = self._faults_in_place = 0
        self._last_fault = ""

    def append(self, kind: int, mark: int, data: bytes) -> int:
        index = self._log.append(kind, mark, data)
        self._written_index = max(index, self._written_index)
        self.has_end |= kind == Kind.END
        if kind in (Kind.ROWS, Kind.DRAFT_ROWS):
            self._faults_in_place = 0
        return index

    def last(self, kind: int) -> tuple[int, bytes] | None:
        return self._log.last(kind)

    def read(self, kind: int, from_mark: int, limit_bytes: int) -> list[tuple[int, bytes]]:
        return self._log.read(kind, from_mark, limit_bytes)

    def prefill(self) -> bool:
        """Loads a slice of the stored rows that delays and stops need. True once a `Run` may be built."""
        self.is_loading = False  # should the log be unreadable
        if self._loaded is None:
            rows, plan = StoredRows(self), self.job.plan
            self._loaded = rows, Sheet(plan, max(rows.found_step, 0)), StopHistory(plan, rows.found_step)
        rows, sheet, stop_history = self._loaded
        self.is_loading = not (stop_history.advance(rows) and sheet.prefill(rows))
        return not self.is_loading

    def take_loaded(self) -> tuple[StoredRows, Sheet, StopHistory]:
        """Once `prefill` is done."""
        assert self._loaded
        loaded, self._loaded, self.taken_back = self._loaded, None, None
        return loaded

    def note_saved(self, index: int) -> None:
        self._saved_index = index

    @property
    def is_saved(self) -> bool:
        return self._saved_index >= self._written_index

    def note_fault(self, error: Exception, host: str | None) -> None:
        """`host` sent the message that was in hand."""
        self._loaded = None
        self._faults, self._faults_in_place = self._faults + 1, self._faults_in_place + 1
        self._last_fault = type(error).__name__ + (f", on a message from {host}" if host else "")
        modules = (frame.f_globals["__name__"] for frame, _ in traceback.walk_tb(error.__traceback__))
        if self._faults > 1 or any(name.startswith("convoy.master.scouts.") for name in modules):
            self.scouts_off = "its master met an internal error, and goes on without"

    @property
    def is_hopeless(self) -> bool:
        return self._faults >= _MOST_FAULTS or self._faults_in_place >= _MOST_FAULTS_IN_PLACE

    def status(self) -> RunStatus:
        """While it has no `Run`."""
        if self.taken_back:
            return replace(self.taken_back, notes=[*self.taken_back.notes])
        status = report.outline(self.job, self._around.broker)
        status.waiting_for = [self._around.broker]
        if self._faults:
            status.notes.append(
                f"Its master met an internal error ({self._last_fault}), and is rebuilding it."
            )
        return status

    def end(self) -> None:
        """Cancels or fails it, by its saved log alone. Raises Unreadable."""
        self.is_loading, self._loaded = False, None
        broker, rows = self._around.broker, self.last(Kind.ROWS)
        status, unix_s = report.outline(self.job, broker), self._around.clock.unix_s
        fill_from_log(status, self._log, rows[0] if rows else -1, unix_s)
        error = (
            f"its master met an internal error {self._faults} times (the last: {self._last_fault}); "
            f"the log of {broker} has the details"
        )
        state: State = "cancelled" if self.cancelled else "failed"
        self.append(Kind.END, 0, end_record(status, state, None if self.cancelled else error, unix_s))
