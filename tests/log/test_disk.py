"""The real store, its witness, and the driver that runs the log on it."""

import asyncio
import errno
import os
import resource
import shutil
import sqlite3
import subprocess
import sys
import threading
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from random import Random
from unittest.mock import Mock

import pytest

from convoy.broker.storage.disk_driver import DiskDriver
from convoy.broker.storage.sqlite_store import SWEEP_BYTES, Damaged, Disk
from convoy.broker.storage.witness import Witness
from convoy.errors import ConvoyError, Refused
from convoy.log.model import DIRECTORY, Batch, Cut, Put, Record
from convoy.wire.formats.records import Kind

NOTHING = Batch([], {}, None)


@contextmanager
def opened(folder, name="a"):
    with closing(Disk(name, folder / "data", Witness(folder / "witness", name))) as disk:
        yield disk, disk.open()


def record(index, data=b"rows", epoch=1):
    return Record(index, epoch, Kind.ROWS, 10 * index, data)


def batch(*records, log="run"):
    return Batch([Put(log, one) for one in records], {log: b"head %d" % records[-1].index}, b"ledger")


def spoil(folder, text):
    path = folder / "data" / "logs.sqlite"
    content = path.read_bytes()
    assert text in content
    path.write_bytes(content.replace(text, text.swapcase()))


def test_a_store_that_has_forgotten_a_log_is_still_whole(tmp_path):
    with opened(tmp_path) as (disk, _):
        disk.commit(Batch([], {"gone": b"head", "kept": b"head"}, b"ledger"))
        disk.commit(Batch([], {"gone": b"", "never there": b""}, None))
    with opened(tmp_path) as (_, stored):
        assert (stored.heads, stored.current) == ({"kept": b"head"}, True)


def test_what_is_committed_is_found_after_a_restart(tmp_path):
    records = [record(index) for index in range(1, 1001)]
    with opened(tmp_path) as (disk, stored):
        assert not stored.current
        disk.commit(batch(*records))
    with opened(tmp_path) as (disk, stored):
        assert (stored.heads, stored.ledger, stored.current) == ({"run": b"head 1000"}, b"ledger", True)
        assert [disk.record("run", index) for index in (1, 1000, 1001)] == [records[0], records[-1], None]
        assert list(disk.find("run", Kind.ROWS, 15, 900)) == list(range(2, 901))
        assert disk.find_last("run", Kind.ROWS, 7) == (7, 70)
        assert disk.find_last("run", Kind.END, 1000) is None


def test_the_witness_fails_a_disk_copied_earlier_and_a_machine_that_lost_power(tmp_path):
    with opened(tmp_path) as (disk, _):
        disk.commit(batch(record(1)))
        shutil.copytree(tmp_path / "data", tmp_path / "other" / "data")
        disk.commit(batch(record(2)))
    shutil.move(tmp_path / "witness", tmp_path / "other" / "witness")
    for folder, head in ((tmp_path / "other", b"head 1"), (tmp_path, b"head 2")):
        with opened(folder) as (_, stored):
            assert (stored.heads["run"], stored.current) == (head, False)


def test_a_crash_between_a_commit_and_its_witness_leaves_the_disk_current(tmp_path):
    witness = tmp_path / "witness" / "a.witness"
    with opened(tmp_path) as (disk, _):
        disk.commit(batch(record(1)))
        earlier = witness.read_bytes()
        disk.commit(batch(record(2)))
    latest = witness.read_bytes()
    witness.write_bytes(earlier)
    with opened(tmp_path) as (_, stored):
        assert stored.current
    assert witness.read_bytes() == latest


def test_a_torn_commit_is_undone_whole_and_the_witness_notices(tmp_path):
    with opened(tmp_path) as (disk, _):
        disk.commit(batch(record(1)))
        disk.commit(batch(record(2), record(3, bytes(100_000))))
        shutil.copytree(tmp_path, tmp_path / "torn", ignore=shutil.ignore_patterns("torn", "*-shm"))
    journal = tmp_path / "torn" / "data" / "logs.sqlite-wal"
    journal.write_bytes(journal.read_bytes()[:-5000])
    with opened(tmp_path / "torn") as (disk, stored):
        assert (stored.heads, stored.current) == ({"run": b"head 1"}, False)
        assert (disk.record("run", 1), disk.record("run", 2)) == (record(1), None)


def contents(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def test_a_backup_copied_over_a_crashed_store_is_refused_untouched(tmp_path):
    data, crashed = tmp_path / "data", tmp_path / "crashed"
    with opened(tmp_path) as (disk, _):
        disk.commit(batch(record(1)))
    shutil.copytree(data, tmp_path / "backup" / "data")
    with opened(tmp_path) as (disk, _):
        disk.commit(batch(record(2, bytes(100_000))))
    with opened(tmp_path) as (disk, _):
        disk.commit(batch(record(3)))
        shutil.copytree(data, crashed / "data")
    shutil.copytree(tmp_path / "backup", crashed, dirs_exist_ok=True)
    before = contents(crashed / "data")
    for _ in range(2):
        with pytest.raises(Refused, match="put the backup into an empty one"), opened(crashed):
            pass
        assert contents(crashed / "data") == before
    with opened(tmp_path / "backup") as (_, stored):
        assert stored.heads == {"run": b"head 1"}


def test_no_power_cut_leaves_the_note_of_a_clean_stop_beside_a_write_ahead_log(tmp_path, monkeypatch):
    """Names reach the disk in any order, so a sync that sees neither must part the one from the other."""
    data, fsync, synced = tmp_path / "data", os.fsync, []

    def watch(descriptor):
        synced.append({path.name for path in data.iterdir()})
        fsync(descriptor)

    with opened(tmp_path) as (disk, _):
        disk.commit(batch(record(1)))
        monkeypatch.setattr(os, "fsync", watch)
    assert (data / "logs.closed").exists()
    with opened(tmp_path) as (disk, _):
        assert synced == [{"logs.sqlite"}] * 2
        disk.commit(batch(record(2)))
        shutil.copytree(data, tmp_path / "crashed" / "data")
    with opened(tmp_path / "crashed") as (_, stored):
        assert stored.heads == {"run": b"head 2"}


def test_a_store_opens_after_a_reader_has_left_or_kept_its_write_ahead_log(tmp_path):
    with opened(tmp_path) as (disk, _):
        disk.commit(batch(record(1)))
    uri = f"file:{tmp_path}/data/logs.sqlite?mode=ro"
    with closing(sqlite3.connect(uri, uri=True)) as reader:
        reader.execute("SELECT * FROM heads").fetchall()
        with opened(tmp_path) as (disk, _):
            disk.commit(batch(record(2)))
    with opened(tmp_path) as (_, stored):
        assert stored.heads == {"run": b"head 2"}


def test_a_damaged_record_reads_as_missing_until_it_is_put_again(tmp_path):
    with opened(tmp_path) as (disk, _):
        disk.commit(batch(record(1), record(2, b"precious")))
    spoil(tmp_path, b"precious")
    with opened(tmp_path) as (disk, _):
        assert (disk.record("run", 1), disk.record("run", 2)) == (record(1), None)
        disk.commit(batch(record(2, b"precious")))
        assert disk.record("run", 2) == record(2, b"precious")


def test_a_damaged_head_costs_one_log_and_the_witness(tmp_path):
    with opened(tmp_path) as (disk, _):
        disk.commit(batch(record(1)))
        disk.commit(batch(record(1), record(2), log="other"))
    spoil(tmp_path, b"head 2")
    with opened(tmp_path) as (_, stored):
        assert (stored.heads, stored.current) == ({"run": b"head 1"}, False)


def test_a_wholly_damaged_store_is_set_aside_and_counts_as_empty(tmp_path):
    with opened(tmp_path) as (disk, _):
        disk.commit(batch(record(1)))
    (tmp_path / "data" / "logs.sqlite").write_bytes(b"garbage" * 10_000)
    with opened(tmp_path) as (disk, stored):
        assert (stored.heads, stored.current) == ({}, False)
        disk.commit(batch(record(1)))
    assert (tmp_path / "data" / "damaged.sqlite").read_bytes().startswith(b"garbage")


def test_damage_anywhere_never_gives_a_wrong_or_skipped_record(tmp_path):
    random = Random(1)
    records = [record(index, random.randbytes(random.choice([20, 9000]))) for index in range(1, 41)]
    with opened(tmp_path / "good") as (disk, _):
        disk.commit(batch(*records))
    content = (tmp_path / "good" / "data" / "logs.sqlite").read_bytes()
    used = [offset for offset, byte in enumerate(content[: 8 * 16384]) if byte]
    for trial in range(150):
        folder = shutil.copytree(tmp_path / "good", tmp_path / str(trial))
        spoilt = bytearray(content)
        for offset in random.sample(used, random.choice([1, 20])):
            spoilt[offset] ^= 1 << random.randrange(8)
        (folder / "data" / "logs.sqlite").write_bytes(spoilt)
        try:
            with opened(folder) as (disk, stored):
                assert stored.heads == {"run": b"head 40"} or (stored.heads, stored.current) == ({}, False)
                if stored.heads:
                    assert all(disk.record("run", one.index) in (one, None) for one in records)
                    assert list(disk.find("run", Kind.ROWS, 0, 40)) == list(range(1, 41))
                    assert disk.find_last("run", Kind.ROWS, 40) == (40, 400)
        except Damaged:
            with opened(folder) as (_, stored):
                assert (stored.heads, stored.current) == ({}, False)
        shutil.rmtree(folder)


def test_a_second_damaged_store_does_not_replace_the_first(tmp_path):
    for garbage in b"first", b"second":
        with opened(tmp_path) as (disk, _):
            disk.commit(batch(record(1)))
        (tmp_path / "data" / "logs.sqlite").write_bytes(garbage * 10_000)
    with opened(tmp_path):
        kept = {path.name: path.read_bytes()[:5] for path in (tmp_path / "data").glob("damaged*.sqlite")}
    assert kept == {"damaged.sqlite": b"first", "damaged-2.sqlite": b"secon"}


def test_a_sound_store_is_kept_whatever_its_note_says(tmp_path):
    with opened(tmp_path) as (disk, _):
        disk.commit(batch(record(1)))
    (note := tmp_path / "data" / "logs.damaged").write_text("database disk image is malformed\n")
    with opened(tmp_path) as (disk, stored):
        assert stored.current and disk.record("run", 1) == record(1)
    assert not note.exists()


@pytest.mark.parametrize("failing_share", [1.0, 0.05])
def test_a_store_that_fails_its_check_is_kept_while_the_disk_fails_reads(
    tmp_path, monkeypatch, failing_share
):
    random, pread = Random(1), os.pread

    def failing(*arguments):
        if random.random() < failing_share:
            raise OSError(errno.EIO, "Input/output error")
        return pread(*arguments)

    (tmp_path / "data").mkdir()
    (tmp_path / "data" / "logs.sqlite").write_bytes(b"garbage" * 1000)
    monkeypatch.setattr(os, "pread", failing)
    for _ in range(20):
        with pytest.raises(Damaged, match="cannot be read"), opened(tmp_path):
            pass
    assert not list((tmp_path / "data").glob("damaged*"))


def test_a_commit_between_the_readings_of_the_two_indexes_is_no_damage(tmp_path):
    def commit_before_the_second(statement):
        if "by_mark_again" in statement and not committed:
            committed.append(disk.commit(Batch([Cut("run", 1)], {}, None)))

    with opened(tmp_path) as (disk, _):
        disk.commit(batch(record(1), record(2)))
        committed = []
        disk._reader.set_trace_callback(commit_before_the_second)
        assert disk.find_last("run", Kind.ROWS, 2) == (2, 20)
        assert committed and disk.find_last("run", Kind.ROWS, 2) is None


def test_the_folder_is_closed_to_other_users_also_if_it_exists(tmp_path):
    (tmp_path / "old" / "data").mkdir(parents=True)
    (tmp_path / "old" / "data").chmod(0o755)
    for folder in tmp_path / "new", tmp_path / "old":
        with opened(folder):
            assert (folder / "data").stat().st_mode & 0o777 == 0o700


@pytest.mark.parametrize("size", [3, 300, 30_000])
def test_no_file_keeps_the_bytes_of_a_deleted_log(tmp_path, size):
    with opened(tmp_path) as (disk, _):
        for index in range(1, 200):
            disk.commit(batch(record(index, b"secret" * size)))
            disk.commit(batch(record(index, b"public" * size), log="other"))
        disk.commit(Batch([Cut("run", 1)], {}, None))
        while disk.litter:
            disk.commit(NOTHING)
        stored = b"".join(path.read_bytes() for path in (tmp_path / "data").iterdir())
    assert b"public" in stored and not stored.count(b"secret")


def test_dropped_records_are_removed_bit_by_bit_even_over_a_restart(tmp_path):
    size_bytes = SWEEP_BYTES // 2
    with opened(tmp_path) as (disk, _):
        disk.commit(batch(*(record(index, bytes(size_bytes)) for index in range(1, 9))))
        disk.commit(Batch([Cut("run", 2), Put("run", record(2, epoch=2))], {}, None))
        assert disk.litter == {"run": 3}
    with opened(tmp_path) as (disk, _):
        disk.commit(batch(record(3, epoch=2)))
        while disk.litter:
            disk.commit(NOTHING)
        assert [disk.record("run", index).epoch for index in disk.find("run", Kind.ROWS, 0, 99)] == [1, 2, 2]


def test_a_store_of_another_format_broker_or_process_is_refused(tmp_path):
    with opened(tmp_path) as (disk, _):
        disk.commit(batch(record(1)))
        with pytest.raises(Refused, match="in use by another broker"), opened(tmp_path):
            pass
    with pytest.raises(Refused, match="belongs to a, not to b"), opened(tmp_path, "b"):
        pass
    with closing(sqlite3.connect(tmp_path / "data" / "logs.sqlite")) as database:
        database.execute("PRAGMA user_version = 2")
    with pytest.raises(ConvoyError, match="has format 2"), opened(tmp_path):
        pass


class Deaf:
    def __getattr__(self, event):
        return lambda *_: None


async def until(condition):
    async with asyncio.timeout(120):
        while not condition():
            await asyncio.sleep(0.01)


def test_three_drivers_save_and_refill_an_emptied_disk(tmp_path):
    drivers, tasks = {}, {}

    def start(name):
        def send(peer, envelope):
            asyncio.get_running_loop().call_soon(lambda: drivers[peer].logs.receive(name, envelope))

        drivers[name] = DiskDriver(name, tmp_path / name, tmp_path / "witness", send, Deaf())
        drivers[name].logs.set_peers("abc")
        tasks[name] = asyncio.create_task(drivers[name].run())

    async def stop(name):
        tasks[name].cancel()
        await asyncio.wait([tasks[name]])
        drivers[name].close()

    def end():
        return any(driver.logs.append("run", Kind.END, 0, b"the end") for driver in drivers.values())

    async def story():
        for name in "abc":
            start(name)
            drivers[name].logs.create("run", "abc")
        await until(end)
        await until(lambda: all(driver.logs.ended("run") for driver in drivers.values()))
        await stop("b")
        shutil.rmtree(tmp_path / "b")
        start("b")
        await until(lambda: drivers["b"].logs.ended("run"))
        assert drivers["b"].logs.last("run", Kind.END).data == b"the end"
        for name in "abc":
            await stop(name)

    asyncio.run(story())


def test_a_disk_that_hangs_or_cannot_be_read_shows_as_trouble(tmp_path, monkeypatch):
    monkeypatch.setattr("convoy.log.engine.HUNG_DISK_S", 0.1)
    freed, commit = threading.Event(), Disk.commit
    monkeypatch.setattr(Disk, "commit", lambda *arguments: freed.wait() and commit(*arguments))
    monkeypatch.setattr(Disk, "unused_bytes", Mock(side_effect=OSError("Input/output error")))

    async def story():
        with closing(DiskDriver("a", tmp_path, None, lambda *_: None, Deaf())) as driver:
            running = asyncio.create_task(driver.run())
            try:
                await until(lambda: driver.trouble == "the disk hangs")
                assert driver.free_bytes() == 0
            finally:
                freed.set()
            await until(lambda: not driver.trouble)
            running.cancel()

    asyncio.run(story())


async def fill_the_disk(folder):
    """A limit on file size stands in for a full disk. It holds for a whole process, so this needs its own."""
    driver = DiskDriver("a", folder, None, lambda *_: None, Deaf())
    running = asyncio.create_task(driver.run())
    driver.logs.create("run", "a")
    await until(lambda: driver.logs.leads("run"))
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (2 << 20, limits[1]))
    index = driver.logs.append("run", Kind.ROWS, 1, bytes(4 << 20))
    await until(lambda: "logs.sqlite" in str(driver.trouble))
    assert driver.logs.saved_index("run") < index
    assert driver.logs.waiting_for("run") == ["a"]
    resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    await until(lambda: driver.logs.leads("run"))
    assert driver.trouble is None
    assert driver.logs.last("run", Kind.ROWS).data == bytes(4 << 20)
    running.cancel()


def test_a_full_disk_stops_the_replica_until_there_is_room(tmp_path):
    child = subprocess.run([sys.executable, __file__, tmp_path], capture_output=True, text=True)
    assert child.returncode == 0, child.stderr
    assert "the disk takes no writes" in child.stderr


async def make_room(folder, filled_by):
    driver = DiskDriver("a", folder / "data", None, lambda *_: None, Deaf())
    logs, running = driver.logs, asyncio.create_task(driver.run())

    async def save(log, size_bytes):
        index = logs.append(log, Kind.ROWS, 1, bytes(size_bytes))
        await until(lambda: logs.saved_index(log) >= index or (driver.trouble and log == "new"))

    for log in (DIRECTORY, "old", "new"):
        logs.create(log, "a")
        await until(lambda log=log: logs.leads(log))
    for _ in range(50):
        await save("old", 1 << 20)
    if filled_by == "others":
        with suppress(OSError), (folder / "film").open("wb", buffering=0) as film:
            while film.write(bytes(1 << 20)):
                pass
    while not driver.trouble:
        await save("new", 1 << 20)
    assert logs.waiting_for("new") == ["a"] and not driver.free_bytes()
    await until(lambda: logs.leads(DIRECTORY))
    await save(DIRECTORY, 100)
    logs.delete("old")
    await until(lambda: logs.leads("new"))
    for _ in range(10):
        await save("new", 1 << 20)
    assert driver.trouble is None, driver.trouble
    running.cancel()


@pytest.mark.parametrize("filled_by", ["runs", "others"])
def test_a_full_disk_takes_a_deletion_and_then_goes_on(tmp_path, filled_by):
    on_a_small_disk = [
        "unshare",
        "-rm",
        "sh",
        "-c",
        'mount -t tmpfs -o size=256m small "$0" && "$@"',
        tmp_path,
    ]
    if not shutil.which("unshare") or subprocess.run([*on_a_small_disk, "true"]).returncode:
        pytest.skip("no file system can be mounted here")
    command = [*on_a_small_disk, sys.executable, __file__, tmp_path, filled_by]
    child = subprocess.run(command, capture_output=True, text=True)
    assert child.returncode == 0, child.stderr
    assert "the disk is full" in child.stderr


if __name__ == "__main__":
    folder = Path(sys.argv[1])
    asyncio.run(make_room(folder, sys.argv[2]) if sys.argv[2:] else fill_the_disk(folder))


def test_a_large_commit_is_a_few_statements(tmp_path):
    """After each statement its thread waits for the GIL, which a busy event loop keeps for 5 ms."""
    logs = [f"run-{number}" for number in range(3000)]
    with opened(tmp_path) as (disk, _):
        disk.commit(batch(*(record(index) for index in range(1, 400))))
        statements = []
        disk._writer.set_trace_callback(statements.append)
        changes = [Cut("run", 1), *(Put(log, record(1, bytes(6000))) for log in logs)]
        disk.commit(Batch(changes, dict.fromkeys(logs, b"head"), None))
        assert len(statements) < 20
        assert disk.record(logs[-1], 1) == record(1, bytes(6000))
        assert disk.record("run", 399) is None


def test_a_commit_keeps_within_an_old_sqlites_limit_on_variables(tmp_path):
    logs = [f"run-{number}" for number in range(1000)]
    with opened(tmp_path) as (disk, _):
        disk._writer.setlimit(sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER, 999)
        disk.commit(batch(*(record(index) for index in range(1, 2000))))
        changes = [Cut("run", 1), *(Put(log, record(1)) for log in logs)]
        disk.commit(Batch(changes, dict.fromkeys(logs, b"head"), None))
        assert all(disk.record(log, 1) == record(1) for log in logs)


def test_a_large_commit_opens_no_file_in_the_temporary_folder(tmp_path):
    """SQLite unlinks such a file at once, and closes it with the transaction."""

    def look(_):
        for descriptor in Path("/proc/self/fd").iterdir():
            with suppress(OSError):
                open_files.add(descriptor.readlink().name)

    open_files, runs = set(), [f"run-{number}" for number in range(400)]
    with opened(tmp_path) as (disk, _):
        disk._writer.set_trace_callback(look)
        for index in range(1, 6):
            puts = [Put(run, record(index, bytes(3000))) for run in runs]
            disk.commit(Batch(puts, {run: os.urandom(200) for run in runs}, b"ledger"))
    assert "logs.sqlite" in open_files and not any(name.startswith("etilqs") for name in open_files)


def test_a_deletion_does_not_wait_for_another_programs_read_and_is_wiped_after_it(tmp_path, monkeypatch):
    monkeypatch.setattr("convoy.broker.storage.sqlite_store._LOCK_MS", 1 << 30)  # a wait would never end
    with opened(tmp_path) as (disk, _):
        disk.commit(batch(record(1, b"secret rows")))
        with closing(sqlite3.connect(tmp_path / "data/logs.sqlite")) as other:
            other.execute("BEGIN")
            other.execute("SELECT count(*) FROM heads").fetchall()
            disk.commit(Batch([Cut("run", 1)], {}, None))
        disk.commit(NOTHING)
        assert not any(b"secret rows" in file.read_bytes() for file in (tmp_path / "data").iterdir())
