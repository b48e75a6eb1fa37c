"""Keeps rows in a run's log that only one copy has given so far.

A draft is replicated like a saved row, so hosts and masters can forget it, and it survives them. But no
client is ever shown one: once a second copy agrees, the row is appended again, as a saved row. To take drafts
back, a master begins a new attempt. A draft's mark holds its attempt, so the older ones are never read again.
"""

from convoy.master.runlog import RunLog, saved_places
from convoy.wire.formats import blocks
from convoy.wire.formats.records import Kind

ATTEMPT_MARKS = 1 << 32  # more than a run may have steps


class StoredRows:
    """A run's saved rows, and the drafts that follow them. It reads like a log that has saved them all."""

    def __init__(self, log: RunLog) -> None:
        """Raises Unreadable."""
        self._log = log
        self._base = saved_places(log).attempt * ATTEMPT_MARKS
        rows, drafts = log.last(Kind.ROWS), log.last(Kind.DRAFT_ROWS)
        self.saved_step = rows[0] if rows else -1  # its owner keeps this up to date
        self.found_step = max(self.saved_step, drafts[0] - self._base if drafts else -1)  # stored at first

    def read(self, kind: int, from_mark: int, limit_bytes: int) -> list[tuple[int, bytes]]:
        if kind != Kind.ROWS or from_mark <= self.saved_step:
            return self._log.read(kind, from_mark, limit_bytes)
        records = self._log.read(Kind.DRAFT_ROWS, self._base + from_mark, limit_bytes)
        return [(mark - self._base, data) for mark, data in records]

    def append_draft(self, last_step: int, data: bytes) -> int:
        return self._log.append(Kind.DRAFT_ROWS, self._base + last_step, data)

    def draft(self, first_step: int, last_step: int) -> bytes | None:
        """The first of these rows, up to the end of their record. None while that is being repaired."""
        records = self._log.read(Kind.DRAFT_ROWS, self._base + first_step, 1)
        return blocks.cut(records[0][1], last_step, first_step) if records else None
