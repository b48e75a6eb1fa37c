"""Where results go: formats, safe file names, and files that appear whole."""

import os
import re
import secrets
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Literal, get_args

from msgspec import Struct

from convoy.errors import ConvoyError, Refused

Format = Literal["parquet", "csv", "mf4"]
FORMATS: tuple[Format, ...] = get_args(Format)
FORMULA = r"^('*[=+\-@\t\r])"  # text that a spreadsheet would run, or that would read as such text escaped
_MAX_STEM_BYTES = 180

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


def format_of(path: Path) -> Format | None:
    return next((name for name in FORMATS if path.suffix.lower() == f".{name}"), None)


def is_one_table(output: Path, runs: int, format: Format | None) -> bool:
    """Whether `output` names one file that can hold several runs."""
    named = None if output.is_dir() else format_of(output)
    return runs > 1 and named in ("parquet", "csv") and format in (None, named)


def destinations(output: Path, names: Sequence[str], format: Format | None) -> list[Path]:
    """A file for each name: `output` itself if it names a result file, and otherwise files in that folder."""
    if str(output) == "-":
        raise Refused("results cannot go to standard output; give a file or a folder")
    named = None if output.is_dir() else format_of(output)
    if named and len(names) > 1:
        raise Refused(
            f"{output}: there are {len(names)} results, and each gets a file; "
            f"give a folder, as in -o {output.with_suffix('')} --format {named}"
        )
    if named and format not in (None, named):
        raise Refused(f"{output}: the name says {named}, but the format asked for is {format}")
    if named:
        return [output]
    if output.is_file() or (output.suffix[1:2].isalpha() and not output.is_dir()):
        raise Refused(f"{output}: give a folder, or a file that ends in .parquet, .csv or .mf4")
    return [output / f"{stem}.{format or 'parquet'}" for stem in _stems(names)]


def _stems(names: Sequence[str]) -> Iterator[str]:
    """Names that stay in their folder and differ, even on a file system that ignores case."""
    taken: set[str] = set()
    for name in names:
        safe = re.sub(r"[^\w.,=+@()\[\] -]|^[.\s-]", "_", name) or "_"
        stem = safe = safe.encode()[:_MAX_STEM_BYTES].decode(errors="ignore")
        copy = 1
        while stem.casefold() in taken:
            copy += 1
            stem = f"{safe}~{copy}"
        taken.add(stem.casefold())
        yield stem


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
        yield scratch
        with scratch.open("rb") as file:
            os.fsync(file.fileno())
        scratch.replace(path)
    except OSError as error:
        raise ConvoyError(f"{path}: could not be written: {error.strerror or error}") from error
    finally:
        scratch.unlink(missing_ok=True)
