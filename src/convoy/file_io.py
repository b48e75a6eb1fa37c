"""Writes files so that readers see all of one or none of it, and makes them outlast a loss of power."""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path


@contextmanager
def replacing(path: Path, draft: Path, durable: bool = True) -> Iterator[None]:
    """The draft takes the place of `path` if all goes well, and otherwise disappears."""
    try:
        yield
        if durable:
            sync_file(draft)
        draft.replace(path)
    except BaseException:
        draft.unlink(missing_ok=True)
        raise


def write_whole(path: Path, data: bytes, durable: bool = True) -> None:
    """For a file with one writer. Its draft always has the same name, so that crashes leave at most one."""
    with replacing(path, draft := path.with_name(f".{path.name}.draft"), durable):
        draft.write_bytes(data)


@contextmanager
def locked(path: Path) -> Iterator[None]:
    """Waits for any other holder of that file, if its file system has locks."""
    with path.open("ab") as file:
        with suppress(OSError):
            if sys.platform == "win32":
                import msvcrt

                msvcrt.locking(file.fileno(), msvcrt.LK_LOCK, 1)
            else:
                import fcntl

                fcntl.flock(file, fcntl.LOCK_EX)
        yield


def sync_file(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY if os.name == "posix" else os.O_RDWR)  # as Windows demands
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_folder(folder: Path) -> None:
    """Makes the renames so far durable. Windows has no such call."""
    if os.name == "posix":
        sync_file(folder)
