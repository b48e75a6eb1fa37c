"""Answers that are files. The analyst writes each, and the broker sends and deletes it."""

import os
import tempfile
import threading
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar
from urllib.parse import quote

from convoy.client.base.files import Written
from convoy.client.batches.folder import stem_of
from convoy.errors import Refused, Unavailable
from convoy.scenario.model.interface import CELL_BYTES
from convoy.wire.link.http import Response

if TYPE_CHECKING:
    from convoy.client.results.result import Result

T = TypeVar("T")

_SMALL_BYTES = 16 << 20  # of values
_TURN_S = 60.0  # half of the time that a request has
_writing_small, _writing_large = threading.Lock(), threading.Lock()  # one result of each kind at a time


def of_file(format: str, write: Callable[[Path], T], stem: Callable[[T], str]) -> tuple[Response, T]:
    with tempfile.TemporaryDirectory(prefix="convoy-") as folder:
        draft = Path(folder, f"draft.{format}")
        written = write(draft)
        descriptor, path = tempfile.mkstemp(prefix="convoy-download-")
        os.close(descriptor)
        draft.chmod(0o600)
        draft.replace(path)
    name = quote(f"{stem(written)}.{format}", safe="")
    headers = {"Content-Disposition": f"attachment; filename*=UTF-8''{name}"}
    return Response(200, b"", "application/octet-stream", headers, file=path), written


def of_result(
    result: "Result", format: str, most_bytes: int, units: bool = False
) -> tuple[Response, Written]:
    """`most_bytes` counts the values, before they are formatted."""
    cells = 1 + sum(column.variable.cells for column in result.columns)
    if len(result.steps) > (most_rows := most_bytes // (cells * CELL_BYTES)):
        raise Refused(
            f"a download holds up to {most_bytes >> 20} MiB of values, or {most_rows:,} of these "
            f"{len(result.steps):,} rows; fetch them in ranges of time, or use `convoy results {result.run}`"
        )
    turn = _writing_small if len(result.steps) * cells * CELL_BYTES <= _SMALL_BYTES else _writing_large
    if not turn.acquire(timeout=_TURN_S):
        raise Unavailable("this broker is busy with other downloads; try again, or ask another")
    try:
        write = partial(result.write, units=units)
        return of_file(format, write, lambda each: stem_of(each.name) + ".partial" * each.partial)
    finally:
        turn.release()
