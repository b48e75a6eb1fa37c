"""What a run's log says of it, for every status that no `Run` gives."""

from convoy.master.drafts import StoredRows
from convoy.master.runlog import RunLog, saved_places
from convoy.master.warning_count import saved_warnings
from convoy.wire.messages.status import RunStatus


def fill_from_log(status: RunStatus, log: RunLog, saved_step: int, unix_s: float) -> None:
    """Raises Unreadable."""
    record = saved_places(log)
    status.saved_step, status.computed_step = saved_step, max(StoredRows(log).found_step, saved_step)
    status.note_warnings(saved_warnings(log, saved_step).units)
    status.started_at, status.paused_s = record.started_at, record.paused_s(unix_s)
    status.recoveries, status.moves = record.recoveries, record.moves
    status.notes += record.notes
