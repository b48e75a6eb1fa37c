# Runs at commit 572dd92, where it is bench/log_store.py.
"""The log's store beside a plain append-only file, and the cost of holding many ended logs.

python bench/log_store.py FOLDER    (on the disk to be measured)
"""

import os
import sys
import tempfile
import time
import zlib
from contextlib import closing
from pathlib import Path
from statistics import median

import psutil
from convoy.broker.storage.sqlite_store import Disk
from convoy.log.logs import Logs
from convoy.log.model import Batch, Head, Members, Put, Record
from convoy.wire.formats.records import Kind
from msgspec import msgpack

LOGS = 400
ENDED_LOGS = 100_000
SHAPES = [(40, 1_000), (40, 10_000), (40, 64_000), (8, 1_000_000)]  # records a commit, bytes a record


class PlainFile:
    """The least that any store must do. It has no index, and cannot read, cut or delete."""

    def __init__(self, folder):
        self._descriptor = os.open(folder / "plain", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def commit(self, batch):
        parts = [put.record.data for put in batch.changes] + list(batch.heads.values())
        os.writev(self._descriptor, [p for part in parts for p in (zlib.crc32(part).to_bytes(4), part)])
        os.fdatasync(self._descriptor)

    def close(self):
        os.close(self._descriptor)


def sqlite(folder):
    disk = Disk("bench", folder, None)
    disk.open()
    return disk


def measure_commits(store, count, size_bytes):
    data, times_s, number = os.urandom(size_bytes), [], 0
    written_bytes = psutil.Process().io_counters().write_chars
    while sum(times_s) < 3 and number * size_bytes < 1e9:
        puts = [
            Put(f"run-{n % LOGS}", Record(n // LOGS + 1, 1, Kind.ROWS, n, data))
            for n in range(number, number + count)
        ]
        number += count
        began_s = time.perf_counter()
        store.commit(Batch(puts, {put.log: bytes(120) for put in puts}, None))
        times_s.append(time.perf_counter() - began_s)
    written_bytes = psutil.Process().io_counters().write_chars - written_bytes
    return (
        f"{number * size_bytes / sum(times_s) / 1e6:6.1f} MB/s, {number / sum(times_s):6.0f} records/s, "
        f"median {median(times_s) * 1e3:5.1f} ms, worst {max(times_s) * 1e3:4.0f} ms, "
        f"{written_bytes / number / size_bytes:4.1f} bytes written a byte"
    )


def measure_start(folder):
    names = ("broker-1", "broker-2", "broker-3")
    members = ((0, Members(names)),)
    head = Head(1, 4000, 4000, ((1, 1),), members, names, end=3999, rest=4000)
    with closing(sqlite(folder)) as disk:
        disk.commit(Batch([], {f"b1a2b3c4d5e-{n}": msgpack.encode(head) for n in range(ENDED_LOGS)}, None))
    before_bytes, began_s = psutil.Process().memory_info().rss, time.perf_counter()
    with closing(Disk("bench", folder, None)) as disk:
        logs = Logs(names[0], disk.open(), disk, lambda *_: None, None, lambda: None, seed=1)
        took_s, grown_bytes = time.perf_counter() - began_s, psutil.Process().memory_info().rss - before_bytes
        print(f"start with {len(logs.names())} ended logs: {took_s:.2f} s, {grown_bytes / 1e6:.0f} MB")


def main(parent):
    with tempfile.TemporaryDirectory(dir=parent) as folder:
        measure_start(Path(folder))
    for count, size_bytes in SHAPES:
        for make in (PlainFile, sqlite):
            with tempfile.TemporaryDirectory(dir=parent) as folder, closing(make(Path(folder))) as store:
                result = measure_commits(store, count, size_bytes)
            print(f"{count:2} x {size_bytes:7} B {make.__name__:9} {result}")


if __name__ == "__main__":
    main(sys.argv[1])
