"""Reads a broker's store, or a backup of one, and changes none of its files."""

import fcntl
import os
import sqlite3
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, closing
from pathlib import Path
from shutil import copyfile
from typing import Any

from msgspec import msgpack

from convoy.broker.recover import lost_head
from convoy.broker.storage import sqlite_store
from convoy.errors import Refused
from convoy.log.model import Record

# A broker's own, and those that it has set aside. 0.6.0 did that with one that an override had undone.
_NAMES = "logs.sqlite", "damaged*.sqlite", "undone*.sqlite"


def find(source: Path) -> list[Path]:
    """The stores in a folder, at any depth, or the one that is named."""
    if source.is_file():
        if source.suffix != ".sqlite":
            raise Refused(f"{source}: is not a broker's store, such as {_NAMES[0]}; unpack a packed backup")
        return [source]
    if not source.is_dir():
        raise Refused(f"{source}: there is no such folder or file")

    if not (found := sorted(file for file in _files(source, set()) if any(map(file.match, _NAMES)))):
        raise Refused(f"{source}: holds no {_NAMES[0]}. If it is an archive, give it with --archive")
    return found


def _files(folder: Path, seen: set[Path]) -> Iterator[Path]:
    """It follows links, and raises where it cannot look, or a backup could be left out unnoticed."""
    seen.add(folder.resolve())
    for path in folder.iterdir():
        if not path.is_dir():
            yield path
        elif path.resolve() not in seen and path.name != "lost+found":  # which only root may open
            yield from _files(path, seen)


class OldStore:
    """Whatever is damaged in it counts as missing, but for a head that its records can replace."""

    def __init__(self, path: Path, scratch: Path | None, held: ExitStack) -> None:
        """It stays open until `held` is closed, and no broker can start on it meanwhile.

        Only the store's own broker gives no `scratch`, as SQLite may then write its index beside the store.
        """
        self.name = str(path)
        self.is_damaged = False  # as far as it has been read
        folder = os.open(path.parent, os.O_RDONLY)
        held.callback(os.close, folder)
        try:
            fcntl.flock(folder, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            raise Refused(f"{path}: a broker runs on it; stop that, or give a backup of it") from None
        path.open("rb").close()  # SQLite would not say why it cannot
        address, wal = f"{path.absolute().as_uri()}?immutable=1", Path(f"{path}-wal")
        if wal.exists() and wal.stat().st_size:
            if path.name == _NAMES[0]:
                sqlite_store.refuse_mixed_files(path.parent)
            # Its broker did not stop cleanly. To read the newest commits, SQLite has to write beside them.
            address = f"{path.absolute().as_uri()}?mode=ro"
            if scratch:
                copy = Path(held.enter_context(tempfile.TemporaryDirectory(dir=scratch)), path.name)
                copyfile(wal, f"{copy}-wal")
                address = copyfile(path, copy).absolute().as_uri()
        self._database = held.enter_context(closing(sqlite3.connect(address, uri=True)))
        self._query("PRAGMA writable_schema = ON")  # or SQLite reads nothing of a file that is cut short
        for (version,) in self._query("PRAGMA user_version"):
            if version > sqlite_store.FORMAT_VERSION:
                raise Refused(f"{path}: has format {version}, which needs a newer Convoy")
        self.cluster = sqlite_store.read_cluster(self._query)

    def logs(self) -> list[str]:
        names = self._names(f"SELECT CAST(name AS BLOB) FROM heads WHERE {sqlite_store.IS_NO_SPARE}")
        self.is_damaged |= not all(sqlite_store.read_head(self._query, name) for name in names)
        if self.is_damaged:  # which may hide a head's very name
            names += self._names("SELECT DISTINCT CAST(log AS BLOB) FROM records")
        return list(dict.fromkeys(names))

    def _names(self, sql: str) -> list[str]:
        return [(name or b"").decode(errors="replace") for (name,) in self._query(sql)]

    def head(self, log: str) -> bytes | None:
        return sqlite_store.read_head(self._query, log) or self._head_from_records(log)

    def _head_from_records(self, log: str) -> bytes | None:
        indexes = self._query("SELECT idx FROM records WHERE log = ? ORDER BY idx", log)
        end = sqlite_store.read_litter(self._query, log) if indexes else None
        kept = (index for (index,) in indexes if isinstance(index, int) and (end is None or index < end))
        if not (head := lost_head.head_of(self.record(log, index) for index in kept)).length:
            return None
        self.is_damaged = True
        return msgpack.encode(head)

    def record(self, log: str, index: int) -> Record | None:
        return sqlite_store.read_record(self._query, log, index)

    def _query(self, sql: str, *parameters: object) -> list[Any]:
        """The rows before any damage."""
        rows: list[Any] = []
        try:
            rows.extend(self._database.execute(sql, parameters))
        except (sqlite3.DatabaseError, UnicodeDecodeError):  # the latter if SQLite quotes a damaged schema
            self.is_damaged = True
        return rows
