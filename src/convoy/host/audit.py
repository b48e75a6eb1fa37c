"""The owner's record of who ran what, and of the details that customers' errors leave out."""

import logging
import secrets
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import msgspec

from convoy.host.config import HostConfig

logger = logging.getLogger(__name__)

MAX_TEXT_CHARACTERS = 16_000  # of one field; the end is kept, where a log says what went wrong
_PATIENCE_S = 0.1  # a slower disk gets its entries later, as it must not hold up heartbeats


def _folder(config: HostConfig) -> Path:
    return config.audit or config.data / "audit"


class Audit:
    """One JSON object a line, in one file for each host and day. Convoy never deletes them."""

    def __init__(self, config: HostConfig) -> None:
        self._host = config.name
        self._folder = _folder(config)
        self._writer = ThreadPoolExecutor(1, "audit")
        self._last: Future[None] | None = None

    def record(self, event: str, **fields: object) -> str:
        """Returns a reference that says nothing by itself, for `convoy host audit REFERENCE`."""
        now = datetime.now(UTC)
        reference = f"{self._host}-{secrets.token_hex(5)}"
        entry: dict[str, object] = {
            "time": now.isoformat(timespec="milliseconds"),
            "reference": reference,
            "event": event,
        }
        for name, value in fields.items():
            if isinstance(value, str):
                value = value[-MAX_TEXT_CHARACTERS:].encode(errors="backslashreplace").decode()
            entry.setdefault(name, value)
        line = msgspec.json.encode(entry, enc_hook=str)
        keeps_up = self._last is None or self._last.done()
        self._last = self._writer.submit(self._write, f"{now:%Y-%m-%d}-{self._host}.jsonl", line)
        if keeps_up:
            wait([self._last], _PATIENCE_S)
        return reference

    def close(self) -> None:
        """Returns once every entry is written."""
        self._writer.shutdown()

    def _write(self, name: str, line: bytes) -> None:
        try:
            self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            with (self._folder / name).open("ab") as file:
                file.write(line + b"\n")
        except OSError as error:
            logger.error("cannot write the audit log (%s): %s", error, line.decode())


def entries(config: HostConfig) -> Iterator[dict[str, Any]]:
    """Day by day. A line that a crash tore is given as it is, as the event "unreadable"."""
    for path in sorted(_folder(config).glob("*.jsonl")):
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
