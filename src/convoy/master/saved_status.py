"""What a run's log says of it, for every status that no `Run` gives."""

from msgspec import msgpack

from convoy.master.copies.keeps import saved_states
from convoy.master.drafts import StoredRows
from convoy.master.report import COMPUTED_ONCE
from convoy.master.runlog import RunLog, saved_places
from convoy.master.warning_count import saved_warnings
from convoy.wire.messages.status import RunStatus, State


def fill_from_log(status: RunStatus, log: RunLog, saved_step: int, unix_s: float) -> None:
    """Raises Unreadable."""
    record = saved_places(log)
    status.saved_step, status.computed_step = saved_step, max(StoredRows(log).found_step, saved_step)
    status.confirmed_step = record.withholds_after(saved_step)
    status.note_warnings(saved_warnings(log, saved_step).units)
    status.started_at, status.paused_s = record.started_at, record.paused_s(unix_s)
    status.recoveries, status.moves = record.recoveries, record.moves
    status.notes += record.notes
    status.kept = saved_states(log)
    status.start_from = record.inherited.branch if record.inherited else None


def has_drafts_to_confirm(log: RunLog) -> bool:
    """Whether a run that is cancelled needs its copies before it can end. Raises Unreadable."""
    if not saved_places(log).confirms_if_cancelled:
        return False
    rows = StoredRows(log)
    return rows.found_step > rows.saved_step


def end_record(status: RunStatus, state: State, error: str | None, unix_s: float) -> bytes:
    """The last record of a run that ends with no `Run`. `status` has all that its log says of it."""
    status.state, status.error, status.ended_at = state, error, unix_s
    if status.computed_step != status.saved_step:
        status.notes.append(COMPUTED_ONCE)
    return msgpack.encode(status)
