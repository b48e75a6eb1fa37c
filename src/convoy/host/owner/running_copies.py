"""The CPU that running copies have used so far, in one small file beside the access log.

The file is replaced as they go on, so the log does not grow with time. After a kill, it gives each copy
the `ended` entry that the log lacks.
"""

import logging
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from convoy.file_io import write_whole

logger = logging.getLogger(__name__)

SUFFIX = ".running.json"

Entry = dict[str, Any]


class RunningCopies(Struct):
    """If one of these copies has ended since, the log says so in this file, after so many bytes."""

    file_name: str = ""
    size_bytes: int = 0
    copies: dict[str, Entry] = {}  # by name


def write(path: Path, file_name: str, copies: dict[str, Entry]) -> None:
    if not copies:
        path.unlink(missing_ok=True)
        return
    log = path.with_name(file_name)
    running = RunningCopies(file_name, log.stat().st_size if log.exists() else 0, copies)
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    write_whole(path, msgspec.json.encode(running))


def read(path: Path) -> RunningCopies:
    """Only the copies whose end the log does not have."""
    try:
        running = msgspec.json.decode(path.read_bytes(), type=RunningCopies)
        log = path.with_name(running.file_name)
    except FileNotFoundError:
        return RunningCopies()
    except ValueError as error:
        logger.error("%s is damaged, so the CPU of the copies in it is not known: %s", path, error)
        return RunningCopies()
    for entry in lines(log, running.size_bytes) if log.exists() else ():
        if entry.get("event") == "ended":
            running.copies.pop(entry.get("copy", ""), None)
    return running


def lines(log: Path, from_byte: int = 0) -> Iterator[Entry]:
    """A line that a crash tore is given as it is, as the event "unreadable"."""
    with log.open("rb") as file:
        file.seek(from_byte)
        for line in file:
            try:
                yield msgspec.json.decode(line, type=Entry)
            except (msgspec.DecodeError, UnicodeDecodeError):
                yield {"event": "unreadable", "line": line.decode(errors="replace")}
