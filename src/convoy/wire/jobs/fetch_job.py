"""Asking the brokers for a run's job, from blocking code."""

import os
from typing import Any, Protocol, TypeVar

from convoy import capabilities
from convoy.wire.formats.records import Job
from convoy.wire.formats.shared_tables import TableCache
from convoy.wire.messages.requests import GetJob, GetTable, Reply, RunJob, SharedTable

R = TypeVar("R", bound=Reply)

_tables = TableCache()  # users may share it: only a job that a broker has given out leads to a table
if hasattr(os, "register_at_fork"):  # a child lacks the thread that may hold its locks
    os.register_at_fork(after_in_child=_tables.__init__)  # type: ignore[misc]


class Asking(Protocol):
    """Anything that can put a request to the brokers."""

    def ask(self, request: Any, expected: type[R]) -> R: ...


def fetch_job(session: Asking, run: str, has_rows: bool = False) -> Job:
    """With the numbers of all its tables."""
    return completed(session, run, session.ask(GetJob(run, has_rows), RunJob).job)


def completed(session: Asking, run: str, job: Job) -> Job:
    """A job as it is stored, with the numbers of its shared tables put in."""
    capabilities.require(job.plan.needs, f"run {run}")
    return _tables.complete(job, lambda number: session.ask(GetTable(run, number), SharedTable).numbers)
