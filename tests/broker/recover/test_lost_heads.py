"""A log whose head is damaged in every store is recovered from its records (bug 5352)."""

import sqlite3
from contextlib import ExitStack, closing

import pytest
from msgspec import msgpack
from sim.archive.world import ArchivingCluster
from support import toys
from support.front import ring
from support.recovery import Recovered, backups

from convoy.broker.directory.entries import Cancelled, Deleted
from convoy.broker.recover import recovery
from convoy.broker.recover.lost_head import head_of
from convoy.broker.recover.old_store import OldStore
from convoy.broker.storage.sqlite_store import Disk
from convoy.log.model import DIRECTORY, Batch, Cut, Head, OwnKind, Put, Record
from convoy.wire.formats.records import Kind
from convoy.wire.messages import requests


def real_store(folder, records, heads):
    with closing(Disk("a", folder, None)) as disk:
        disk.open()
        disk.commit(Batch([Put(log, each) for log, own in records.items() for each in own], heads, None))
    return folder / "logs.sqlite"


def store_of(machine, tmp_path):
    image = machine.disk.platter
    records = {log: [record for record, _ in own.values()] for log, own in image.records.items()}
    return real_store(tmp_path / "data", records, dict(image.heads))


def change(path, sql, *parameters):
    with closing(sqlite3.connect(path)) as database, database:
        database.execute(sql, parameters)


@pytest.mark.parametrize("damage", ["data = x'00'", "name = 'garbled'"])
@pytest.mark.parametrize("whose", ["the run's", "the directory's"])
def test_a_finished_run_keeps_its_rows_and_its_batch(tmp_path, whose, damage):
    old = ArchivingCluster(archives=0)
    (run,) = old.submit([ring(200)])
    old.until(lambda: old["b1"].logs.last_mark(run, Kind.ROWS) > 20)
    (master := old[old["b1"].logs.master(run)]).kill()
    old.finish([run])
    old.run(1)
    path = store_of(next(each for each in old.machines.values() if each is not master), tmp_path)
    change(path, f"UPDATE heads SET {damage} WHERE name = ?", run if whose == "the run's" else DIRECTORY)
    with ExitStack() as held:
        new = Recovered(old, [OldStore(path, tmp_path, held)])
    assert new.report.runs == {"finished": 1} and new.report.lost == {recovery.HIDDEN: [str(path)]}
    assert new.rows(run) == toys.lockstep(ring(200))
    assert not any("lost its key" in note for note in new.report.notes)


@pytest.mark.parametrize("request_of", [requests.Cancel, requests.Delete])
@pytest.mark.parametrize("is_whole", [True, False])
def test_what_may_have_been_ended_comes_back_paused_and_is_named(tmp_path, request_of, is_whole):  # bug 5920
    old = ArchivingCluster(archives=0)
    backup, (ended,), _ = [], old.submit([ring(200)]), old.submit([ring(300)])
    target = ended.rpartition("-")[0] if is_whole else ended
    if request_of is requests.Delete:
        backup = backups(old, ["b1"])  # which has the run under way
        old.finish([ended])
    old.demand(request_of(target))
    old.run(3)
    path = store_of(old["b1"], tmp_path)
    change(path, "UPDATE heads SET data = x'00' WHERE name = ?", DIRECTORY)
    with ExitStack() as held:
        new = Recovered(old, [OldStore(path, tmp_path, held), *backup])
    assert new.report.lost[recovery.DOUBTED[Deleted if backup else Cancelled]] == [target]
    (status,) = new.status([ended])
    assert status.pause if backup else status.state == "cancelled"


def records_of(story):
    """A capital opens an epoch, a small letter is one more record of it, and a dash is damage."""
    kinds = Kind.ROWS, OwnKind.MEMBERS
    return [
        None if each == "-" else Record(index, ord(each.lower()), kinds[each.isupper()], 0, b"")
        for index, each in enumerate(story, 1)
    ]


@pytest.mark.parametrize(
    ("story", "length"),
    [("AaaBb", 5), ("Aa-aAa", 6), ("AaBbaa", 4), ("AaCcBb", 4), ("Aaabb", 3), ("Aa-Bb", 2), ("-aa", 0)],
)
def test_it_ends_where_records_may_be_of_another_history(story, length):
    assert head_of(records_of(story)).length == length


@pytest.mark.parametrize("first_dropped", [1, 4])
def test_records_that_a_store_had_yet_to_remove_do_not_come_back(tmp_path, monkeypatch, first_dropped):
    path = real_store(tmp_path / "data", {"b-1": records_of("Aaaaa")}, {})
    monkeypatch.setattr(Disk, "_sweep", lambda *_: None)
    with closing(Disk("a", path.parent, None)) as disk:
        disk.open()
        disk.commit(Batch([Cut("b-1", first_dropped)], {}, None))
    with ExitStack() as held:
        head = OldStore(path, tmp_path, held).head("b-1")
    assert (msgpack.decode(head, type=Head).length if head else 0) == first_dropped - 1
