"""Reads a store that was set aside because it had missed a generation. Only an operator removes one."""

import logging
import sqlite3
from contextlib import closing
from pathlib import Path
from typing import Any

from convoy.broker.storage.sqlite_store import UNDONE, read_head, read_record
from convoy.log.model import Record

logger = logging.getLogger(__name__)


class UndoneStore:
    """It is open only during a read, so that removing the file frees its room."""

    def __init__(self, path: Path) -> None:
        self._path = path

    @classmethod
    def all_in(cls, folder: Path) -> list["UndoneStore"]:
        return [cls(path) for path in sorted(folder.absolute().glob(f"{UNDONE}*.sqlite"))]

    def head(self, log: str) -> bytes | None:
        return read_head(self._query, log)

    def record(self, log: str, index: int) -> Record | None:
        return read_record(self._query, log, index)

    def _query(self, sql: str, *parameters: object) -> list[Any]:
        try:
            with closing(sqlite3.connect(f"{self._path.as_uri()}?mode=ro", uri=True)) as store:
                return store.execute(sql, parameters).fetchall()
        except sqlite3.DatabaseError as error:
            logger.error("%s cannot be read: %s", self._path, error)
            return []
