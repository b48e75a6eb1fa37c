"""A broker's logs on disk: one SQLite database, with our own checksum on every row.

    records  log, index, epoch, kind, mark, and data of up to 65 MiB
    heads    a log's length, epochs and members (`model.Head` in MessagePack), or that it is deleted.
             A shelved log's is not in memory, so it has a second row, `spare LOG`, with the same checksum
    broker   the broker's name, its counts and stamps, what it knows of its peers (`model.Ledger`), and the
             index that spares a start most of the heads (`head_index`)
    litter   the index from which a log's rows are still to be removed

A commit's thread waits up to 5 ms for the GIL after each call that lets go of it, whenever the event loop is
busy. So a commit makes a few large statements, and never one for each row.
"""

import fcntl
import json
import logging
import os
import sqlite3
import stat
import struct
import zlib
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import suppress
from itertools import chain
from pathlib import Path
from typing import Any

from convoy.broker.storage import head_index
from convoy.broker.storage.commit_count import CommitCount
from convoy.broker.storage.damage import lasting_flaw, set_aside
from convoy.broker.storage.head_index import HeadIndex
from convoy.broker.storage.witness import Witness
from convoy.errors import ConvoyError, Refused
from convoy.log.model import Batch, Put, Record, Stored

FORMAT_VERSION = 1
STAMP_BYTES = 16
SWEEP_BYTES = 4 << 20  # wiping writes as much again
IS_NO_SPARE = "name NOT GLOB 'spare *'"  # of a row of `heads`
_SPARE = "spare "
_CHECK_HEADS = "pragma_quick_check('heads')"
_WAL = "logs.sqlite-wal"
_CLOSED_NOTE = "logs.closed"  # the store was closed, and left no write-ahead log
_SWEEP_ROWS = 512
_SWEEP_LOGS = 8
_STATEMENT_ROWS = 1024
_CRC_BYTES = 5 * 1024  # zlib keeps the GIL for a piece of this size
_FIND_ROWS = 256
_LOCK_MS = 5000  # a write waits so long for SQLite's lock, which no reader holds
_OWN_READ_MS = 100  # enough for a read by this broker's other thread to end
_DAMAGE_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)

_SCHEMA = f"""
PRAGMA page_size = 16384;
PRAGMA journal_mode = WAL;
BEGIN;
CREATE TABLE records (log TEXT, idx INT, epoch INT, kind INT, mark INT, crc INT, data BLOB);
CREATE UNIQUE INDEX by_index ON records (log, idx);
CREATE INDEX by_mark ON records (log, kind, mark, idx);
CREATE INDEX by_mark_again ON records (log, kind, mark, idx);
CREATE TABLE heads (name TEXT PRIMARY KEY, crc INTEGER, data BLOB) WITHOUT ROWID;
CREATE TABLE litter (name TEXT PRIMARY KEY, crc INTEGER, data BLOB) WITHOUT ROWID;
CREATE TABLE broker (name TEXT PRIMARY KEY, crc INTEGER, data BLOB) WITHOUT ROWID;
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""

logger = logging.getLogger(__name__)


class Damaged(ConvoyError):
    """The database itself failed, and not just a record in it. `Disk.open` finds out whether that lasts."""


class Disk:
    """The store. `commit` may run in one other thread while this one reads."""

    def __init__(
        self,
        name: str,
        folder: Path,
        witness: Witness | None,
        count: CommitCount | None = None,
        cluster: str = "",
        is_recovered: bool = False,
    ) -> None:
        """It refuses another cluster's store, and if `is_recovered`, one from 0.6.0, which names none."""
        _make_private(folder)
        self._name = name
        self._cluster, self._is_recovered = cluster.encode(), is_recovered
        self._path = folder / "logs.sqlite"
        self._damage_note = folder / "logs.damaged"
        self._wal, self._closed_note = folder / _WAL, folder / _CLOSED_NOTE
        self._witness = witness
        self._count = count
        self._commits = 0
        self._stamp = bytes(STAMP_BYTES)
        self._index = HeadIndex()
        self._reads_all_heads = False  # as it opens, since one of them may be damaged
        self._to_mend: set[str] = set()  # shelved logs of whose heads only the spare could be read
        self._has_bad_page = False  # among the heads
        self._put_since_failing: dict[tuple[str, int], bool] = {}  # records that could not be read
        self.litter: dict[str, int] = {}  # for each log, the index from which its rows are yet to be removed
        self.damage: Damaged | None = None
        self._wiping = True  # off from a failed commit until the litter is gone, since wiping takes room
        self._swept = False  # rows were removed since the last try at emptying the write-ahead log
        self._wal_has_litter = False  # that try failed, so the log may still have copies of them
        self._store_fd: int | None = None
        self._folder_fd = os.open(folder, os.O_RDONLY)
        try:
            fcntl.flock(self._folder_fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(self._folder_fd)
            raise Refused(f"{folder} is in use by another broker; give each its own data folder") from None

    def open(self) -> Stored:
        """Reads no record, nor a shelved log's head. A damaged database is set aside, and counts as empty.

        Raises Damaged, and changes nothing, while the disk cannot be read.
        """
        try:
            refuse_mixed_files(self._path.parent)
            self._closed_note.unlink(missing_ok=True)
            os.fsync(self._folder_fd)  # or a power cut could bring the note back, beside the store's own log
            if not self._damage_note.exists():
                with suppress(Damaged):
                    return self._load()
                self._disconnect()
            self._reads_all_heads = True
            if flaw := lasting_flaw(self._path, self._flaw):
                logger.error(
                    "%s is damaged (%s); it is set aside as %s, and will be filled again from the peers",
                    self._path, flaw, set_aside(self._path, "damaged").name,
                )  # fmt: skip
        except OSError as error:
            raise Damaged(
                f"{self._path} cannot be read ({error}); if that lasts, give this broker another disk"
            ) from None
        self._damage_note.unlink(missing_ok=True)
        return self._load()

    def _flaw(self) -> str | None:
        """The first that a check of the whole database finds."""
        try:
            self._load()
            return _first_flaw(self._reader, "pragma_integrity_check(1)")
        except (Damaged, sqlite3.DatabaseError) as error:
            return str(error)
        finally:
            self._disconnect()

    def _disconnect(self) -> None:
        for connection in ("_reader", "_writer"):
            if hasattr(self, connection):
                getattr(self, connection).close()
        if self._store_fd is not None:  # last, since closing it drops SQLite's locks too
            os.close(self._store_fd)
            self._store_fd = None

    def close(self) -> None:
        was_open = self._store_fd is not None
        self._disconnect()
        with suppress(OSError):  # a store without the note opens as well
            if was_open and not self._wal.exists():
                os.fsync(self._folder_fd)  # or a power cut could bring the log back, beside the note
                self._closed_note.touch(0o600)
        os.close(self._folder_fd)

    def commit(self, batch: Batch) -> None:
        """Makes a batch durable with one fsync. After an OSError the same batch may be tried again."""
        if self.damage:
            raise self.damage  # a failed read may have cut short the work that this batch is of
        stamp, litter = os.urandom(STAMP_BYTES), dict(self.litter)
        mended = self._heads_to_mend()
        try:
            with self._writer:
                self._copy_heads(mended, _SPARE, "")
                self._write(batch, stamp, litter)
        except sqlite3.DatabaseError as error:
            self._wiping = False
            raise self._failure(error) from error
        self.litter = litter
        self._to_mend -= mended
        self._index.committed(batch)
        for change in batch.changes if self._put_since_failing else ():
            if isinstance(change, Put) and (change.log, change.record.index) in self._put_since_failing:
                self._put_since_failing[change.log, change.record.index] = True
        if self._witness and not batch.is_provisional:
            self._witness.write(stamp)
        self._stamp, self._commits = stamp, self._commits + 1
        if self._count and not batch.is_provisional:
            self._count.write(self._commits)
        if not litter:
            self._wiping = True
            if self._swept or self._wal_has_litter:
                self._wal_has_litter = not self._empty_wal(_OWN_READ_MS if self._swept else 0)
                self._swept = False

    def _heads_to_mend(self) -> set[str]:
        """None beside a bad page. Writing to it would cost the store, which a peer may need just now."""
        if self._to_mend and not self._has_bad_page:
            try:
                flaw = _first_flaw(self._writer, _CHECK_HEADS)
            except sqlite3.DatabaseError as error:
                flaw = str(error)
            if flaw:
                self._has_bad_page = True
                logger.error(
                    "%s has a bad page (%s); restart this broker while all others are up, to refill it",
                    self._path, flaw,
                )  # fmt: skip
        return set() if self._has_bad_page else self._to_mend.copy()

    def _empty_wal(self, patience_ms: int) -> bool:
        """False while a reader is in the way. Another program may read for hours."""
        self._writer.execute(f"PRAGMA busy_timeout = {patience_ms}")
        try:
            return not self._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()[0]
        except sqlite3.DatabaseError:
            return False
        finally:
            self._writer.execute(f"PRAGMA busy_timeout = {_LOCK_MS}")

    def unused_bytes(self) -> int:
        """Room for more records in the pages that deleted logs have left."""
        unused = self._query("SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size")
        return int(unused[0][0]) if unused else 0

    def head(self, log: str) -> bytes:
        for row in (log, _SPARE + log):
            with suppress(sqlite3.DatabaseError):
                if head := read_head(
                    lambda sql, name: self._reader.execute(sql, (name,)).fetchall(), log, row
                ):
                    if row != log and log not in self._to_mend:
                        logger.warning("the head of %s is damaged, so its spare is read", log)
                        self._to_mend.add(log)
                    return head
        raise self._note_damage(f"the head of {log} cannot be read")

    def record(self, log: str, index: int) -> Record | None:
        if record := read_record(self._query, log, index):
            self._put_since_failing.pop((log, index), None)
            return record
        if self._put_since_failing.setdefault((log, index), False):
            raise self._note_damage(f"record {index} of {log} cannot be read even after its repair")
        return None

    def find(self, log: str, kind: int, from_mark: int, up_to_index: int) -> Iterator[int]:
        rest = f"AND (mark, idx) > (?, ?) ORDER BY mark, idx LIMIT {_FIND_ROWS}"
        rows = [(from_mark, 0)]
        while rows := self._look_up(rest, log, kind, up_to_index, *rows[-1]):
            yield from (index for _, index in rows)

    def find_last(self, log: str, kind: int, up_to_index: int) -> tuple[int, int] | None:
        rows = self._look_up("ORDER BY mark DESC, idx DESC LIMIT 1", log, kind, up_to_index)
        return (rows[0][1], rows[0][0]) if rows else None

    def _look_up(self, rest: str, *parameters: object) -> list[tuple[int, int]]:
        """SQLite has no checksums, and a damaged index would skip records silently. So two must agree."""
        sql = (
            "SELECT DISTINCT mark, idx FROM records INDEXED BY {} WHERE log = ? AND kind = ? AND idx <= ? {}"
        )
        self._query("BEGIN")  # or a commit could come between the two
        with self._reader:
            rows = self._query(sql.format("by_mark", rest), *parameters)
            again = self._query(sql.format("by_mark_again", rest), *parameters)
        if rows != again:
            raise self._note_damage("its indexes disagree")
        return rows

    def _load(self) -> Stored:
        try:
            return self._connect()
        except UnicodeDecodeError:  # SQLite's complaint quoted it
            raise Damaged("its schema is damaged") from None
        except sqlite3.DatabaseError as error:
            if _code(error) in (*_DAMAGE_CODES, sqlite3.SQLITE_ERROR) or _is_failed_read(error):
                raise Damaged(str(error)) from None  # SQLITE_ERROR: no such table
            raise ConvoyError(f"{self._path} cannot be opened: {error}") from error

    def _connect(self) -> Stored:
        self._writer = writer = sqlite3.connect(self._path, timeout=_LOCK_MS / 1000, check_same_thread=False)
        writer.execute("PRAGMA temp_store = MEMORY")  # or a large statement needs room in /tmp as well
        writer.execute("PRAGMA synchronous = FULL")
        version = writer.execute("PRAGMA user_version").fetchone()[0]
        if version == 0:
            writer.executescript(_SCHEMA)
            os.fsync(self._folder_fd)
        elif version != FORMAT_VERSION:
            raise Refused(
                f"{self._path} has format {version}, and this broker reads format {FORMAT_VERSION}; "
                "run the version of Convoy that wrote it"
            )
        tables = writer.execute("SELECT CAST(sql || ';' AS BLOB) FROM sqlite_master")
        if {sql for (sql,) in tables} != {
            line for line in _SCHEMA.encode().splitlines() if b"CREATE" in line
        }:
            raise Damaged("its schema is damaged")
        writer.execute("PRAGMA secure_delete = ON")
        writer.execute(f"PRAGMA journal_size_limit = {64 << 20}")
        own = self._intact_rows("broker")
        heads = self._load_heads(own)
        if own.get("name", self._name.encode()) != self._name.encode():
            raise Refused(
                f"{self._path} belongs to {own['name'].decode()}, not to {self._name}; check `data`"
            )
        unnamed = b"" if heads and self._is_recovered else self._cluster
        if self._cluster and own.get("cluster", unnamed) != self._cluster:
            raise Refused(
                f"{self._path} is of another cluster than this broker's credentials. Nothing was changed. "
                "Move it out of `data`; `convoy broker recover` can take its results into a new cluster"
            )
        self.litter = {log: int(index) for log, index in self._intact_rows("litter").items()}
        self._reader = sqlite3.connect(self._path)
        self._store_fd = os.open(self._path, os.O_RDONLY)
        whole = self._index.is_complete(own) and "ledger" in own
        # A crash between a commit and its witness leaves the witness one behind, with nothing acknowledged.
        stamps = [own[key] for key in ("stamp", "stamp before") if key in own]
        seen = self._witness.stamp() if self._witness else None
        commits, counted = int(own.get("commits", 0)), self._count.read() if self._count else 0
        self._commits = max(commits, counted)  # or the store that this one replaced could come back unnoticed
        current = whole and seen in stamps and commits >= counted
        if current and self._witness:
            self._stamp = stamps[0]
            self._witness.write(self._stamp)
        outdated = commits < counted or (seen is not None and not current)
        return Stored(heads, own.get("ledger"), current, outdated, commits, self._index.shelves)

    def _load_heads(self, own: dict[str, bytes]) -> dict[str, bytes]:
        """Only those of the logs that are on no shelf, if the index accounts for every other.

        A write to a bad page costs the whole store, so that must show before this broker counts as sound.
        """
        if flaw := _first_flaw(self._writer, _CHECK_HEADS):
            raise Damaged(flaw)
        if not self._reads_all_heads and (index := HeadIndex.read(own)):
            named = "WHERE name IN (SELECT value FROM json_each(?))"
            heads = self._intact_rows(f"heads {named}", json.dumps(list(index.awake)))
            if heads.keys() == index.awake:
                self._index = index
                return heads
        heads = self._intact_rows(f"heads WHERE {IS_NO_SPARE}")
        self._index = HeadIndex(heads)
        return heads

    def _intact_rows(self, table: str, *parameters: object) -> dict[str, bytes]:
        sql = f"SELECT CAST(name AS BLOB), crc, CAST(data AS BLOB) FROM {table}"
        rows = self._writer.execute(sql, parameters)
        return {name.decode(): data for name, crc, data in rows if name and data and crc == _crc(name, data)}

    def _write(self, batch: Batch, stamp: bytes, litter: dict[str, int]) -> None:
        rows = []
        for change in batch.changes:
            log = change.log
            if isinstance(change, Put):
                r = change.record
                rows.append((log, r.index, r.epoch, int(r.kind), r.mark, _record_crc(log, r), r.data))
                if log in litter:
                    litter[log] = max(litter[log], r.index + 1)
            else:
                litter[log] = min(litter.get(log, change.first_index), change.first_index)
        self._insert("records", rows)
        self._put_rows("litter", {log: b"%d" % i for log, i in litter.items() if i != self.litter.get(log)})
        self._sweep(litter)
        heads = {log: head for log, head in batch.heads.items() if head}
        self._delete_rows("heads", batch.heads.keys() - heads.keys())
        if batch.shelves:  # some logs may have left theirs
            self._delete_rows("heads", [_SPARE + log for log in batch.heads if log not in self._index.awake])
        if not self._index.is_stored:
            self._writer.execute("DELETE FROM broker WHERE name GLOB ?", (head_index.ROWS,))
            self._writer.execute("DELETE FROM heads WHERE name GLOB ?", (f"{_SPARE}*",))
        own, dropped = self._index.changes(batch, stamp)
        self._delete_rows("broker", dropped)
        own["name"] = self._name.encode()
        own |= {"stamp": stamp, "stamp before": self._stamp, "commits": b"%d" % (self._commits + 1)}
        if self._cluster:
            own["cluster"] = self._cluster
        if batch.ledger is not None:
            own["ledger"] = batch.ledger
        self._put_rows("heads", heads)
        self._copy_heads(batch.shelved, "", _SPARE)
        self._put_rows("broker", own)

    def _copy_heads(self, logs: Collection[str], from_prefix: str, to_prefix: str) -> None:
        if logs:
            rows = "SELECT ? || value, crc, data FROM json_each(?) CROSS JOIN heads ON name = ? || value"
            self._writer.execute(f"REPLACE INTO heads {rows}", (to_prefix, json.dumps([*logs]), from_prefix))

    def _sweep(self, litter: dict[str, int]) -> None:
        """Removes some dropped records. All at once, a deleted night would hold up every commit for long."""
        execute, budget_bytes = self._writer.execute, SWEEP_BYTES
        if litter:
            execute(f"PRAGMA secure_delete = {'ON' if self._wiping else 'FAST'}")
            self._swept = True
        for log, first_index in list(litter.items())[:_SWEEP_LOGS]:
            dropped = f"SELECT rowid, data FROM records WHERE log = ? AND idx >= ? LIMIT {_SWEEP_ROWS}"
            sql = f"SELECT json_group_array(json_array(rowid, length(data))) FROM ({dropped})"
            rowids = []
            for rowid, size_bytes in json.loads(execute(sql, (log, first_index)).fetchone()[0]):
                if budget_bytes > 0:
                    rowids.append(rowid)
                    budget_bytes -= max(size_bytes or 0, SWEEP_BYTES // _SWEEP_ROWS)
            execute(f"DELETE FROM records WHERE rowid IN ({', '.join('?' * len(rowids))})", rowids)
            if budget_bytes <= 0:
                return
            execute("DELETE FROM litter WHERE name = ?", (log,))
            del litter[log]

    def _put_rows(self, table: str, rows: dict[str, bytes]) -> None:
        self._insert(table, [(name, _crc(name.encode(), data), data) for name, data in rows.items()])

    def _delete_rows(self, table: str, names: Collection[str]) -> None:
        if names:
            sql = f"DELETE FROM {table} WHERE name IN (SELECT value FROM json_each(?))"
            self._writer.execute(sql, (json.dumps(list(names)),))

    def _insert(self, table: str, rows: Sequence[tuple[object, ...]]) -> None:
        if not rows:
            return
        most_rows = self._writer.getlimit(sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER) // len(rows[0])
        count = min(most_rows, _STATEMENT_ROWS)
        for at in range(0, len(rows), count):
            some = rows[at : at + count]
            places = ", ".join([f"({', '.join('?' * len(some[0]))})"] * len(some))
            self._writer.execute(f"INSERT OR REPLACE INTO {table} VALUES {places}", [*chain(*some)])

    def _query(self, sql: str, *parameters: object) -> list[Any]:
        try:
            return self._reader.execute(sql, parameters).fetchall()
        except sqlite3.DatabaseError as error:
            raise self._failure(error) from error

    def _failure(self, error: sqlite3.DatabaseError) -> Exception:
        if _code(error) in _DAMAGE_CODES or _is_failed_read(error):
            return self._note_damage(str(error))
        return OSError(f"{self._path}: {error}")

    def _note_damage(self, error: str) -> Damaged:
        """The note has the next `open` check the whole store. That takes long, so a disk that plainly fails
        its reads gets none: if the store is damaged as well, that shows again.
        """
        with suppress(OSError):
            assert self._store_fd is not None
            os.pread(self._store_fd, 1, 0)
            self._damage_note.write_text(f"{error}\n")
        self.damage = Damaged(f"{self._path} is damaged, or its disk fails ({error})")
        return self.damage


def read_record(query: Callable[..., list[Any]], log: str, index: int) -> Record | None:
    """None if it is missing or damaged. `query` takes a statement and its parameters."""
    sql = "SELECT crc, epoch, kind, mark, CAST(data AS BLOB) FROM records WHERE log = ? AND idx = ?"
    with suppress(OSError, TypeError, struct.error):  # damage can change a column's type
        for crc, *fields in query(sql, log, index):
            record = Record(index, *fields)
            if crc == _record_crc(log, record):
                return record
    return None


def read_head(query: Callable[..., list[Any]], log: str, row: str = "") -> bytes | None:
    rows = query("SELECT crc, CAST(data AS BLOB) FROM heads WHERE name = ?", row or log)
    return next((data for crc, data in rows if data and crc == _crc(log.encode(), data)), None)


def read_litter(query: Callable[..., list[Any]], log: str) -> int | None:
    """The index from which a log's rows are no longer its records, if any such rows are left."""
    rows = query("SELECT crc, CAST(data AS BLOB) FROM litter WHERE name = ?", log)
    return next((int(data) for crc, data in rows if data and crc == _crc(log.encode(), data)), None)


def read_cluster(query: Callable[..., list[Any]]) -> str:
    """The id of the store's cluster. Empty if no release after 0.6.0 has written to it."""
    rows = query("SELECT crc, CAST(data AS BLOB) FROM broker WHERE name = 'cluster'")
    return next((data.decode() for crc, data in rows if data and crc == _crc(b"cluster", data)), "")


def refuse_mixed_files(folder: Path) -> None:
    """SQLite replays any write-ahead log that lies beside a database, and one of another time ruins it.

    A reader of a closed store can leave an empty one, which does no harm.
    """
    if (folder / _CLOSED_NOTE).exists() and (folder / _WAL).exists() and (folder / _WAL).stat().st_size:
        raise Refused(
            f"{folder} has files of two different times, as when a backup is copied over other data: a store "
            f"with {_CLOSED_NOTE} has no {_WAL}. Nothing was changed. Move the folder aside, and put the "
            "backup into an empty one"
        )


def _make_private(folder: Path) -> None:
    folder.mkdir(0o700, parents=True, exist_ok=True)
    if (mode := stat.S_IMODE(folder.stat().st_mode)) & 0o077:
        try:
            folder.chmod(mode & ~0o077)
        except OSError as error:
            raise Refused(
                f"{folder} is open to other users, and cannot be closed: {error.strerror}; "
                "make the broker's user its owner"
            ) from None


def _first_flaw(store: sqlite3.Connection, check: str) -> str | None:
    sql = f"WITH found(line) AS (SELECT * FROM {check}) SELECT CAST(line AS BLOB) FROM found LIMIT 1"
    [(verdict,)] = store.execute(sql)
    return None if verdict == b"ok" else " ".join(verdict.decode(errors="replace").split())


def _code(error: sqlite3.DatabaseError) -> int:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF


def _is_failed_read(error: sqlite3.DatabaseError) -> bool:
    codes = (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_CORRUPTFS)
    return getattr(error, "sqlite_errorcode", 0) in codes


def _crc(key: bytes, data: bytes) -> int:
    crc, view = zlib.crc32(key), memoryview(data)
    for at in range(0, len(view), _CRC_BYTES):
        crc = zlib.crc32(view[at : at + _CRC_BYTES], crc)
    return crc


def _record_crc(log: str, record: Record) -> int:
    return _crc(
        log.encode() + struct.pack("<4q", record.index, record.epoch, record.kind, record.mark), record.data
    )
