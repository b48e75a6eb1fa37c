"""Tells that two runs have the same rows without fetching any."""

from convoy.client.link.session import Session
from convoy.client.results.result import Result
from convoy.wire.messages import requests

_FIRST_DIGEST_STEPS = 4096


def have_same_rows(session: Session, old: Result, new: Result) -> bool:
    """Whether the brokers' digests are equal for all the steps that both have."""
    if (old.columns, old.plan.row_cells) != (new.columns, new.plan.row_cells):
        return False
    if old.has_table_columns and old.plan.tables != new.plan.tables:
        return False

    def sha256(result: Result, first_step: int, count: int) -> bytes:
        assert result.run
        return session.ask(requests.GetRows(result.run, first_step, 1, count), requests.Rows).sha256

    # The first range is short, since runs that differ mostly do so from the start.
    steps, step, count = min(len(old.steps), len(new.steps)), 0, min(_FIRST_DIGEST_STEPS, old.batch_rows)
    while count := min(count, steps - step):
        if not (digest := sha256(old, step, count)) or digest != sha256(new, step, count):
            return False
        step, count = step + count, old.batch_rows
    return True
