"""The owner's record of who ran what, and of the details that customers' errors leave out."""

import asyncio
import logging
import os
import secrets
import threading
import time
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future
from datetime import UTC, datetime
from itertools import groupby
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from convoy.host.owner.config import HostConfig

logger = logging.getLogger(__name__)

MAX_TEXT_CHARACTERS = 16_000  # of one field; the end is kept, where a log says what went wrong
_STUCK_S = 10.0
_STUCK_ENTRIES = 10_000
_RETRY_S = 1.0
_CLOSING_S = 5.0
_NO_ANSWER = "the disk does not answer"


def folder(config: HostConfig) -> Path:
    return config.audit or config.data / "audit"


class _Entry(NamedTuple):
    """A line that waits to be written."""

    file_name: str
    fields: dict[str, object]
    made_s: float
    written: Future[None]

    def line(self, reading: bool = True) -> bytes:
        fields = {}
        for name, value in self.fields.items():
            if callable(value):
                value = value() if reading else ""
            if isinstance(value, str):
                value = value[-MAX_TEXT_CHARACTERS:].encode(errors="backslashreplace").decode()
            fields[name] = value
        return msgspec.json.encode(fields, enc_hook=str)


class Audit:
    """One JSON object a line, in one file for each host and day. Convoy never deletes them.

    A thread writes them, as a disk must not hold up heartbeats. The host starts no model before `written`,
    and takes no work while there is a `problem`. So only refusals could queue without end, and those are
    then counted.
    """

    def __init__(self, config: HostConfig) -> None:
        self._host = config.name
        self._folder = folder(config)
        self._queue: deque[_Entry] = deque()  # an entry leaves it once it is on the disk
        self._changed = threading.Condition()
        self._refusals_left_out = 0
        self._error = _NO_ANSWER
        self._closing = False
        self._writer = threading.Thread(target=self._keep_writing, name="audit", daemon=True)
        self._writer.start()

    def record(self, event: str, **fields: object) -> str:
        """Returns a reference that says nothing by itself, for `convoy host audit REFERENCE`.

        A field that must be read from a disk is given as a function, which the writing thread calls.
        """
        now = datetime.now(UTC)
        reference = f"{self._host}-{secrets.token_hex(5)}"
        entry: dict[str, object] = {
            "time": now.isoformat(timespec="milliseconds"),
            "reference": reference,
            "event": event,
        }
        for name, value in fields.items():
            entry.setdefault(name, value)
        with self._changed:
            if event == "refused" and len(self._queue) >= _STUCK_ENTRIES:
                self._refusals_left_out += 1
            else:
                name = f"{now:%Y-%m-%d}-{self._host}.jsonl"
                self._queue.append(_Entry(name, entry, time.monotonic(), Future()))
                self._changed.notify()
        return reference

    async def written(self) -> bool:
        """True once every entry so far is on the disk, or False once there is a `problem`."""
        with self._changed:
            last = self._queue[-1] if self._queue else None
        if last:
            await asyncio.wait([asyncio.wrap_future(last.written)], timeout=_STUCK_S)
        return not last or last.written.done()

    @property
    def problem(self) -> str | None:
        with self._changed:
            waiting = len(self._queue)
            if waiting >= _STUCK_ENTRIES or (waiting and time.monotonic() > self._queue[0].made_s + _STUCK_S):
                return f"{waiting:,} entries of the audit log wait for {self._folder}: {self._error}"
            return None

    def close(self) -> None:
        """What the disk does not take soon goes to the agent's log."""
        with self._changed:
            self._closing = True
            self._changed.notify()
        self._writer.join(_CLOSING_S)
        with self._changed:
            left = [entry.line(reading=False).decode() for entry in self._queue]
        for line in left:
            logger.error("not in the audit log: %s", line)

    def _keep_writing(self) -> None:
        while batch := self._next_batch():
            try:
                self._append(batch[0].file_name, b"".join(entry.line() + b"\n" for entry in batch))
            except OSError as error:
                self._error = error.strerror or str(error)
                time.sleep(_RETRY_S)
                continue
            with self._changed:
                self._error = _NO_ANSWER
                for _ in batch:
                    self._queue.popleft().written.set_result(None)
                if count := self._refusals_left_out:
                    self._refusals_left_out = 0
                    self.record("refusals left out", count=count)

    def _next_batch(self) -> list[_Entry]:
        """The waiting entries of one day. There are none only after `close`."""
        with self._changed:
            self._changed.wait_for(lambda: self._queue or self._closing)
            return next((list(day) for _, day in groupby(self._queue, lambda entry: entry.file_name)), [])

    def _append(self, file_name: str, lines: bytes) -> None:
        self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        with (self._folder / file_name).open("a+b", buffering=0) as file:
            size_bytes = file.seek(0, os.SEEK_END)
            if size_bytes and os.pread(file.fileno(), 1, size_bytes - 1) != b"\n":
                lines = b"\n" + lines  # a power cut tore the last one
            try:
                while lines:
                    lines = lines[file.write(lines) :]
                os.fsync(file.fileno())
                if not size_bytes:
                    _sync_folder(self._folder)
            except OSError:
                file.truncate(size_bytes)  # or the next try would repeat some
                raise


def _sync_folder(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def entries(config: HostConfig) -> Iterator[dict[str, Any]]:
    """Day by day. A line that a crash tore is given as it is, as the event "unreadable"."""
    for path in sorted(folder(config).glob("*.jsonl")):
        with path.open("rb") as file:
            for line in file:
                try:
                    yield msgspec.json.decode(line, type=dict[str, Any])
                except (msgspec.DecodeError, UnicodeDecodeError):
                    yield {"event": "unreadable", "line": line.decode(errors="replace")}


def concerns(entry: dict[str, Any], text: str | None) -> bool:
    """Whether one of the entry's fields is that text, or lists it. Every entry concerns None."""
    return text is None or any(
        text in value if isinstance(value, list | dict) else text == value for value in entry.values()
    )
