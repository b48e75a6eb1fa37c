"""What can only be seen on a node's own machine: its disk, its sockets and its log."""

import contextlib
import io
import os
import re
import shutil
import sqlite3
import struct
import tempfile
import time
import zipfile
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
import zstandard

from convoy.checker.events import Inspection

_WINDOW_BYTES = 48  # any copy of twice this length is found, wherever it lies
_FEWEST_BYTE_VALUES = 24  # duller windows, such as padding, say nothing about where they came from
_SECRET_BYTES = 1 << 16  # of each; a copy of the rest without its beginning is missed
_WEIGHTS = np.random.default_rng(0).integers(1 << 63, size=_WINDOW_BYTES // 8, dtype=np.uint64) | np.uint64(1)
# A snapshot begins with the size and checksum of its header, which repeats what its broker sent.
_SNAPSHOT = re.compile(rb"convoy-state-.{3}(.{8}).{8}", re.DOTALL)
# A vault's object ends with its writer's certificate, a signature, and the sizes of those.
_SIGNED = struct.Struct("<HH")
_CERTIFICATE = re.compile(rb"\x30\x82..\x30\x82", re.DOTALL)  # how its DER begins
_Term = Literal["customers", "parameters", "outputs", "paths", "binaries", "scouts"]
_Terms = list[dict[_Term, list[str] | bool]]
_ZSTD_MAGIC = re.compile(rb"\x28\xb5\x2f\xfd")
_FEED_BYTES = 1 << 14
_TROUBLE = re.compile(r"Traceback \(most recent call last\)|internal error")


class Secrets:
    """The bytes that must never reach a broker."""

    def __init__(self, models: Path) -> None:
        """Each archive and all in it, but for the description, whose published parts brokers do hold."""
        self._sources: dict[bytes, str] = {}
        for path in sorted(models.rglob("*.fmu")):
            self._add(path.read_bytes(), path.name)
            with zipfile.ZipFile(path) as archive:
                for name in set(archive.namelist()) - {"modelDescription.xml"}:
                    self._add(archive.read(name), f"{path.name}:{name}")
        self._of_models = set(self._sources)
        self._public: set[bytes] = set()  # the parts of vaults' objects that brokers rightly hold

    def add_snapshots(self, vault: Path) -> None:
        """Call it while runs go on, as their snapshots are deleted when they end."""
        for folder, _, names in os.walk(vault):
            for path in (Path(folder, name) for name in names):
                with contextlib.suppress(OSError):
                    data = path.read_bytes()
                    terms = _terms(data)  # a fault may damage the object, so that it is not known again
                    self._public |= {_certificate(data), terms}
                    for form in () if terms else (data, *_decompressed(data)):
                        self._add(form, str(path))
                        if found := _SNAPSHOT.match(form):
                            self._public.add(form[: found.end() + int.from_bytes(found[1], "little")])

    def snapshots(self) -> Inspection:
        """How many of the vaults' objects are looked for."""
        sources = {source for data, source in self._sources.items() if data not in self._of_models}
        return Inspection(of="vaults", amount=len(sources))

    def _add(self, data: bytes, source: str) -> None:
        self._sources.setdefault(data[:_SECRET_BYTES], source)

    def search(self, folders: Iterable[Path]) -> Inspection:
        """Looks in every file, in every cell of an SQLite database, and in every zstd frame in either."""
        hashes = [_hashes(data, shift) for data in self._sources for shift in range(_WINDOW_BYTES)]
        known = np.unique(np.concatenate([np.zeros(1, np.uint64), *hashes]))
        size_bytes, findings = 0, set()
        for path in (path for folder in folders for path in sorted(folder.rglob("*")) if path.is_file()):
            for stored in _contents(path):
                for data in (stored, *_decompressed(stored)):
                    size_bytes += len(data)
                    found = _hashes(data, 0)
                    matches = (known[np.searchsorted(known, found) % len(known)] == found) & (found != 0)
                    windows = {
                        data[at : at + _WINDOW_BYTES] for at in np.flatnonzero(matches) * _WINDOW_BYTES
                    }
                    findings |= {f"{path} holds bytes of {s}" for s in map(self._source, windows) if s}
        return Inspection(of="disks", amount=size_bytes, findings=sorted(findings))

    def _source(self, window: bytes) -> str | None:
        if len(set(window)) < _FEWEST_BYTE_VALUES:
            return None
        halves = (
            window[: _WINDOW_BYTES // 2],
            window[_WINDOW_BYTES // 2 :],
        )  # it may lie across a part's end
        is_public = any(half in part for half in halves for part in self._public)
        secrets = self._of_models if is_public else self._sources
        return min((self._sources[secret] for secret in secrets if window in secret), default=None)


def _certificate(data: bytes) -> bytes:
    """Empty unless the object is signed."""
    if (end := len(data) - _SIGNED.size) < 0:
        return b""
    certificate_bytes, signature_bytes = _SIGNED.unpack_from(data, end)
    certificate = data[: max(end - signature_bytes, 0)][-certificate_bytes:]
    return certificate if len(certificate) == certificate_bytes and _CERTIFICATE.match(certificate) else b""


def _terms(data: bytes) -> bytes:
    """Empty unless it is a build's signed terms, which hosts tell the brokers too, and nothing else."""
    if not (certificate := _certificate(data)):
        return b""
    terms = data[: data.rindex(certificate)]
    try:
        msgspec.msgpack.decode(terms, type=_Terms)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return b""
    return terms


def _hashes(data: bytes, shift: int) -> np.typing.NDArray[np.uint64]:
    """Of the windows that follow each other from `shift` on."""
    count = max(len(data) - shift, 0) // _WINDOW_BYTES
    words = np.frombuffer(data[shift : shift + count * _WINDOW_BYTES], np.uint64)
    return np.asarray(words.reshape(count, len(_WEIGHTS)) @ _WEIGHTS)


def _contents(path: Path) -> Iterator[bytes]:
    data = path.read_bytes()
    yield data
    if not data.startswith(b"SQLite format 3\0"):
        return
    with tempfile.TemporaryDirectory() as scratch:  # opening a database may change it
        for part in path.parent.glob(f"{path.name}*"):
            shutil.copy(part, scratch)
        with (
            contextlib.closing(sqlite3.connect(Path(scratch, path.name))) as database,
            contextlib.suppress(sqlite3.DatabaseError, UnicodeDecodeError),  # it was damaged on purpose
        ):
            for (table,) in database.execute(
                "SELECT name FROM sqlite_master WHERE type = 'table'"
            ).fetchall():
                for row in database.execute(f'SELECT * FROM "{table}"'):
                    yield from (cell for cell in row if isinstance(cell, bytes))


def _decompressed(data: bytes) -> Iterator[bytes]:
    """As much as can be had of each zstd frame, and of the frames within those."""
    decompressor = zstandard.ZstdDecompressor()
    for magic in _ZSTD_MAGIC.finditer(data):
        frame, plain = decompressor.decompressobj(), io.BytesIO()
        with contextlib.suppress(zstandard.ZstdError):
            for at in range(magic.start(), len(data), _FEED_BYTES):
                plain.write(frame.decompress(data[at : at + _FEED_BYTES]))
                if frame.eof:
                    break
        yield plain.getvalue()
        yield from _decompressed(plain.getvalue())


def listening(find: Callable[[], Iterable[int]]) -> Inspection:
    """Listening TCP and Unix sockets, and unconnected UDP ones, of processes in our network namespace.

    A process that began after `find` did waits for the next look: its pid may have passed to a stranger.
    """
    now_ticks = time.clock_gettime(time.CLOCK_BOOTTIME) * os.sysconf("SC_CLK_TCK")
    pids = list(find())
    open_to_all: dict[str, str] = {}
    for table, state in ("tcp", "0A"), ("tcp6", "0A"), ("udp", "07"), ("udp6", "07"):
        open_to_all |= {row[9]: f"{table} {row[1]}" for row in _socket_table(table) if row[3] == state}
    open_to_all |= {row[6]: f"unix {row[-1]}" for row in _socket_table("unix") if row[3] == "00010000"}
    looked_at, findings = 0, []
    for pid in pids:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for descriptor in Path(f"/proc/{pid}/fd").iterdir():
                with contextlib.suppress(FileNotFoundError):
                    socket = re.fullmatch(r"socket:\[(\d+)\]", os.readlink(descriptor))
                    if socket and socket[1] in open_to_all:
                        head, _, rest = Path(f"/proc/{pid}/stat").read_text(errors="replace").rpartition(")")
                        if int(rest.split()[19]) <= now_ticks:
                            findings.append(f"process {head}) listens on {open_to_all[socket[1]]}")
            looked_at += 1
    return Inspection(of="sockets", amount=looked_at, findings=findings)


def _socket_table(name: str) -> list[list[str]]:
    path = Path("/proc/net", name)  # absent without IPv6
    lines = path.read_text(errors="replace").splitlines() if path.exists() else []
    # A Unix socket's name may hold line breaks.
    return [line.split() for line in lines if re.match(r" *[0-9a-f]+:( +[0-9A-F:]+){5} ", line)]


def logged_bugs(logs: Iterable[Path]) -> Inspection:
    count, findings = 0, []
    for path in logs:
        lines = path.read_text(errors="replace").splitlines()
        count += len(lines)
        findings += [f"{path}:{n}: {line[:120]}" for n, line in enumerate(lines, 1) if _TROUBLE.search(line)]
    return Inspection(of="logs", amount=count, findings=findings)
