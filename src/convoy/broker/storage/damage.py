"""Telling a damaged store from a disk that failed to read it, and keeping such a store until it is replaced.

SQLite reports both as corruption. So a store counts as damaged only if it keeps failing its check while
every byte of it can be read.
"""

import itertools
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

_PAGE_BYTES = 16 << 10
_LEAST_PASSES = 2
_LEAST_READS = 500  # or a small store could be read whole by luck, on a disk that fails now and then


def lasting_flaw(store: Path, check: Callable[[], str | None]) -> str | None:
    """What `check` finds before and after each of several whole readings. Raises OSError if one fails.

    No connection to the store may be open, as closing a file drops all of a process's locks on it.
    """
    passes = reads = 0
    while (flaw := check()) and (passes < _LEAST_PASSES or reads < _LEAST_READS):
        passes += 1
        reads += _read_whole(store) + _read_whole(Path(f"{store}-wal"))
    return flaw


def _read_whole(path: Path) -> int:
    """The number of reads that it took."""
    reads = 1
    with suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
        while os.pread(file.fileno(), _PAGE_BYTES, (reads - 1) * _PAGE_BYTES):
            reads += 1
    return reads


def set_aside(store: Path, why: str) -> Path:
    """Gives the store a name that no earlier one has."""
    names = (f"{why}-{number}.sqlite" if number > 1 else f"{why}.sqlite" for number in itertools.count(1))
    aside = next(path for path in map(store.with_name, names) if not path.exists())
    for suffix in ("-shm", "-wal", ""):
        with suppress(FileNotFoundError):
            os.replace(f"{store}{suffix}", f"{aside}{suffix}")
    return aside


def crowding_files(folder: Path, free_bytes: int) -> list[Path]:
    """The files of the stores that were set aside, if they take more room than is left."""
    files = sorted(folder.glob("damaged*.sqlite*"))
    return files if sum(file.stat().st_size for file in files) > free_bytes else []
