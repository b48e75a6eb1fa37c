"""Gives one of a broker's logs the interface that a master asks for."""

from convoy.errors import Unavailable
from convoy.log.logs import Logs
from convoy.master.runlog import Unreadable


class OneLog:
    """One log, as a master sees it."""

    def __init__(self, logs: Logs, run: str) -> None:
        self._logs = logs
        self._run = run

    def append(self, kind: int, mark: int, data: bytes) -> int:
        return self._logs.append(self._run, kind, mark, data)

    def last(self, kind: int) -> tuple[int, bytes] | None:
        try:
            record = self._logs.last(self._run, kind)
        except Unavailable as error:
            raise Unreadable from error
        return None if record is None else (record.mark, record.data)

    def read(self, kind: int, from_mark: int, limit_bytes: int) -> list[tuple[int, bytes]]:
        return [
            (record.mark, record.data) for record in self._logs.read(self._run, kind, from_mark, limit_bytes)
        ]
