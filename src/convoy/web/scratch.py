"""Temporary folders for customers' data. Each is locked while in use, so one left behind can be told."""

import fcntl
import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

_PREFIX = "convoy-scratch-"


@contextmanager
def folder() -> Iterator[Path]:
    """It gets its name only once it is locked, or another broker's sweep could take it."""
    draft = Path(tempfile.mkdtemp())
    with _locked(draft):
        path = draft.rename(draft.with_name(_PREFIX + draft.name))
        try:
            yield path
        finally:
            shutil.rmtree(path, ignore_errors=True)


def sweep() -> None:
    """Removes the folders of this user's processes that have died."""
    with suppress(OSError):  # a full disk has no usable temporary folder
        for path in Path(tempfile.gettempdir()).glob(f"{_PREFIX}*"):
            with suppress(OSError), _locked(path):
                if path.lstat().st_uid == os.geteuid():
                    shutil.rmtree(path)


@contextmanager
def _locked(path: Path) -> Iterator[None]:
    with ExitStack() as stack:
        stack.callback(os.close, descriptor := os.open(path, os.O_DIRECTORY | os.O_NOFOLLOW))
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
