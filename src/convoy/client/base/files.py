"""Results' formats, and files that appear whole."""

import secrets
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Literal, get_args

from msgspec import Struct

from convoy.errors import ConvoyError, Refused
from convoy.file_io import replacing
from convoy.wire.messages.status import State, Warnings

Format = Literal["parquet", "csv", "mf4", "mat"]
FORMATS: tuple[Format, ...] = get_args(Format)
FORMULA = r"^('*[=+\-@\t\r])"  # text that a spreadsheet would run, or that would read as such text escaped

stopping = threading.Event()
"""A signal reaches only the main thread. Once it sets this, the others give up their results and tidy up."""


class Written(Struct):
    """What became of one of several results: a file, or an error."""

    name: str
    run: str | None
    file: str | None = None
    rows: int = 0
    partial: bool = False
    digest: str | None = None
    error: str | None = None
    state: State | None = None  # of the run whose rows the file has
    warnings: dict[str, Warnings] = {}


def format_of(path: Path) -> Format | None:
    return next((name for name in FORMATS if path.suffix.lower() == f".{name}"), None)


def is_one_table(output: Path, runs: int, format: Format | None) -> bool:
    """Whether `output` names one file that can hold several runs."""
    named = None if output.is_dir() else format_of(output)
    return runs > 1 and named in ("parquet", "csv") and format in (None, named)


def manifest_beside(csv: Path) -> Path:
    return csv.with_name(f"{csv.name}.manifest.json")


@contextmanager
def atomic(path: Path) -> Iterator[Path]:
    """A scratch file that takes the place of `path` if all goes well, and otherwise disappears."""
    scratch = path.parent / f".convoy-{secrets.token_hex(6)}{path.suffix.lower()}"
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        scratch.touch(exist_ok=False)
    except OSError as error:
        raise Refused(f"{path}: cannot write there: {error.strerror}") from error
    try:
        with replacing(path, scratch):
            yield scratch
    except OSError as error:
        raise ConvoyError(f"{path}: could not be written: {error.strerror or error}") from error
