"""What each address under /v1 takes and gives. The OpenAPI description is made from this."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from convoy.wire.messages.requests import Accepted, BatchStatus
from convoy.wire.messages.status import RunStatus, State

UPLOAD_BYTES = 80 << 20
RESULT_BYTES = 512 << 20  # of values, before they are formatted


class NoQuery(Struct, forbid_unknown_fields=True):
    """A misspelt key is refused."""


class SubmitQuery(NoQuery):
    """Submit scenarios as one batch: all are accepted, or none."""

    priority: int = 0
    scouts: bool = True
    cold: bool = False
    name: Annotated[str, Meta(description="Stands for your company's newest batch so named.")] | None = None


class StatusQuery(NoQuery):
    """How a run or a batch's runs are doing."""

    brief: Annotated[bool, Meta(description="Leaves out units, which is quicker for a large batch.")] = False
    summary: Annotated[bool, Meta(description="Only counts most of a large batch. Poll with this.")] = False


class ReportQuery(NoQuery):
    """Each run's verdict, checks and figures."""

    format: Annotated[Literal["json", "xml", "html", "csv", "parquet"], Meta(description="xml is JUnit.")] = (
        "json"
    )


class ResultQuery(NoQuery):
    """A run's rows, with the headers Convoy-Rows, Convoy-Digest, Convoy-State and Convoy-Warnings."""

    format: Literal["csv", "parquet", "mf4", "mat"] = "csv"
    signals: Annotated[str, Meta(description="A name or pattern, or a JSON list of them.")] = "[]"
    start: Annotated[float, Meta(description="In seconds.")] | None = None
    stop: Annotated[float, Meta(description="In seconds.")] | None = None
    every: Annotated[int, Meta(ge=1)] = 1
    partial: Annotated[bool, Meta(description="Gives the saved rows of a run that has not finished.")] = False
    inputs: Annotated[bool, Meta(description="Adds what each connected input was given.")] = False
    units: Annotated[bool, Meta(description="Ends a CSV file's headings in their units.")] = False


class CompareQuery(NoQuery):
    """What changed since an earlier run: models, interfaces, settings, verdict, figures and signals."""

    before: Annotated[str, Meta(description="A run, or previous for its namesake in the batch before.")] = (
        "previous"
    )
    abs_tol: Annotated[str, Meta(description="A distance that is allowed, as in 0.01 or 5 mV.")] | None = None
    rel_tol: Annotated[str, Meta(description="And a share of the earlier value, as in 1e-4.")] | None = None


class Batch(Struct):
    """A batch that was accepted."""

    batch: str
    runs: list[Accepted]
    notes: list[str]


class Batches(Struct):
    """Your company's batches, oldest first."""

    batches: list[BatchStatus]


class Status(Struct):
    """`ended` is true once every run has finished, failed or been cancelled."""

    ended: bool
    runs: list[RunStatus]
    unlisted: Annotated[dict[State, int], Meta(description="The runs that a summary leaves out, by state.")]
    stale: Annotated[bool, Meta(description="The broker has no majority, so every run shows as stalled.")]


class Error(Struct):
    """400: refused. 401, 403: the token will not do. 413: too large. 429, 503: repeat it, on any broker."""

    error: str
