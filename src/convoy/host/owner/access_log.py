"""The owner's record of who ran what, and of the details that customers' errors leave out."""

import asyncio
import logging
import os
import secrets
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

import msgspec

from convoy.file_io import sync_folder, write_whole
from convoy.host.owner import running_copies
from convoy.host.owner.config import HostConfig
from convoy.host.owner.running_copies import Entry

logger = logging.getLogger(__name__)

MAX_TEXT_CHARACTERS = 16_000  # of one field; the end is kept, where a log says what went wrong
USAGE_GAP_S = 2.0  # a kill loses what copies have used in so long, and each note costs a synced file
_STUCK_S = 10.0
_STUCK_ENTRIES = 10_000
_RETRY_S = 1.0
_CLOSING_S = 5.0
_NO_ANSWER = "the disk does not answer"


def folder(config: HostConfig) -> Path:
    return config.audit or config.credentials / "audit"


def _files(config: HostConfig, pattern: str) -> list[Path]:
    """By name. Those that an earlier release kept in `data` count until a start has moved them."""
    folders = [config.audit] if config.audit else [config.data / "audit", folder(config)]
    by_name = {path.name: path for each in folders for path in each.glob(pattern)}
    return [by_name[name] for name in sorted(by_name)]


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


class AccessLog:
    """One JSON object a line, in one file for each host and day. Convoy never deletes them.

    A thread writes them, as a disk must not hold up heartbeats. The host starts no model before `written`,
    and takes no work while there is a `problem`. So only refusals could queue without end, and those are
    then counted.
    """

    def __init__(self, config: HostConfig) -> None:
        self._host = config.name
        self._config, self._folder = config, folder(config)
        self._queue: deque[_Entry] = deque()  # an entry leaves it once it is on the disk
        self._usage: list[Entry] = []  # the latest note of running copies, until the writer takes it
        self._running_file = self._folder / f"{self._host}{running_copies.SUFFIX}"
        self._running: dict[str, Entry] = {}  # the writer's: what that file holds of copies with no end yet
        self._file_name = ""  # and the file of the log that it names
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
        entry = self._stamped(event, fields)
        with self._changed:
            if event == "refused" and len(self._queue) >= _STUCK_ENTRIES:
                self._refusals_left_out += 1
            else:
                self._queue.append(_Entry(self._file_of(entry), entry, time.monotonic(), Future()))
                self._changed.notify()
        return str(entry["reference"])

    def running(self, fields: Entry) -> Entry:
        """What a copy's `ended` entry would say now."""
        return self._stamped("running", fields)

    def note_running(self, usage: list[Entry]) -> None:
        """Each copy gets its entry, should this host be killed."""
        with self._changed:
            self._usage = usage
            self._changed.notify()

    def _stamped(self, event: str, fields: Entry) -> Entry:
        now = datetime.now(UTC).isoformat(timespec="milliseconds")
        stamp = {"time": now, "reference": f"{self._host}-{secrets.token_hex(5)}", "event": event}
        return stamp | fields | stamp

    def _file_of(self, entry: Entry) -> str:
        return f"{entry['time'].partition('T')[0]}-{self._host}.jsonl"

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
        self._persist(self._move_in)
        self._persist(self._end_killed_copies)
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._queue or self._usage or self._closing)
                waiting, usage, self._usage = list(self._queue), self._usage, []
            if not (waiting or usage):
                return
            if usage:  # first, as some of its copies may have ended since
                self._persist(partial(self._write_usage, usage))
            for _, day in groupby(waiting, lambda entry: entry.file_name):
                self._persist(partial(self._write_entries, list(day)))

    def _persist(self, write: Callable[[], None]) -> None:
        while True:
            try:
                write()
                self._error = _NO_ANSWER
                return
            except OSError as error:
                self._error = error.strerror or str(error)
                time.sleep(_RETRY_S)

    def _move_in(self) -> None:
        for path in _files(self._config, "*.json*"):
            if path.parent != self._folder:
                self._folder.mkdir(mode=0o700, exist_ok=True)
                write_whole(self._folder / path.name, path.read_bytes())
                sync_folder(self._folder)
                path.unlink()

    def _end_killed_copies(self) -> None:
        """Their ends go where `read` looks for them, so a further kill counts none of them twice."""
        killed = running_copies.read(self._running_file)
        ends = (entry | {"event": "ended", "host_killed": True} for entry in killed.copies.values())
        if lines := msgspec.json.Encoder().encode_lines(ends):
            self._append(killed.file_name, lines)
        self._running_file.unlink(missing_ok=True)

    def _write_usage(self, usage: list[Entry]) -> None:
        known_s = {copy: entry["cpu_s"] for copy, entry in self._running.items()}
        if changed := {each["copy"]: each for each in usage if each["cpu_s"] != known_s.get(each["copy"])}:
            self._write_running(self._file_of(usage[0]), self._running | changed)

    def _write_running(self, file_name: str, copies: dict[str, Entry]) -> None:
        running_copies.write(self._running_file, file_name, copies)
        if file_name != self._file_name and self._folder.exists():
            sync_folder(self._folder)  # or a power cut could bring back one that names the day before
        self._file_name, self._running = file_name, copies

    def _write_entries(self, batch: list[_Entry]) -> None:
        """They are of one day."""
        if batch[0].file_name != self._file_name:
            self._write_running(batch[0].file_name, self._running)
        self._append(self._file_name, b"".join(entry.line() + b"\n" for entry in batch))
        ended = [str(entry.fields.get("copy")) for entry in batch if entry.fields["event"] == "ended"]
        if [copy for copy in ended if self._running.pop(copy, None)] and not self._running:
            with suppress(OSError):  # or they would seem to run again once the owner has moved the log away
                self._running_file.unlink()
        with self._changed:
            for _ in batch:
                self._queue.popleft().written.set_result(None)
            if count := self._refusals_left_out:
                self._refusals_left_out = 0
                self.record("refusals left out", count=count)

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
                    sync_folder(self._folder)
            except OSError:
                file.truncate(size_bytes)  # or the next try would repeat some
                raise


def entries(config: HostConfig) -> Iterator[Entry]:
    """Day by day, and then a `running` entry for each copy that has no end yet."""
    for path in _files(config, "*.jsonl"):
        yield from running_copies.lines(path)
    for path in _files(config, f"*{running_copies.SUFFIX}"):
        yield from running_copies.read(path).copies.values()


def concerns(entry: Entry, text: str | None) -> bool:
    """Whether one of the entry's fields is that text, or lists it. Every entry concerns None."""
    return text is None or any(
        text in value if isinstance(value, list | dict) else text == value for value in entry.values()
    )
