"""The log of a broker or a host, on standard error.

A thread writes it. A write can block for as long as the disk does, and would stop the heartbeats with it.
"""

import atexit
import datetime
import logging
from collections.abc import Callable
from logging.handlers import QueueHandler, QueueListener
from queue import SimpleQueue

import msgspec

_STANDARD_FIELDS = frozenset(vars(logging.makeLogRecord({}))) | {"message"}
_MOST_WAITING_LINES = 100_000


def start_logging(*, plain: bool = False) -> Callable[[], None]:
    """Gives a call that waits until all lines are written. An exit makes it too, but an exec does not."""
    lines: SimpleQueue[logging.LogRecord] = SimpleQueue()
    writer, handler = QueueListener(lines, logging.StreamHandler()), QueueHandler(lines)
    writer.start()
    atexit.register(writer.stop)
    handler.addFilter(lambda _: lines.qsize() < _MOST_WAITING_LINES)
    handler.setFormatter(
        logging.Formatter("%(asctime)s %(levelname)s %(message)s") if plain else _JsonLines()
    )
    logging.basicConfig(level=logging.INFO, handlers=[handler])

    def flush() -> None:
        writer.stop()
        writer.start()

    return flush


class _JsonLines(logging.Formatter):
    """One JSON object a line, with whatever was passed as `extra`."""

    def format(self, record: logging.LogRecord) -> str:
        when = datetime.datetime.fromtimestamp(record.created, datetime.UTC).isoformat(
            timespec="milliseconds"
        )
        line = {"time": when, "level": record.levelname.lower(), "event": record.getMessage()}
        line |= {key: value for key, value in vars(record).items() if key not in _STANDARD_FIELDS}
        if record.exc_info:
            line["traceback"] = self.formatException(record.exc_info)
        return msgspec.json.encode(line, enc_hook=str).decode()
