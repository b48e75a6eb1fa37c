"""A whole page of ended logs' heads is lost, though their spares are sound."""

import sqlite3
from contextlib import closing

import pytest
from log.test_shelves import Lone

LOGS = [f"night-{number}" for number in range(1000, 1400)]
PARTS = {"page": range(16384), "last sector": range(12288, 16384)}
LEAVES = "SELECT pgoffset, pgsize FROM dbstat WHERE name = 'heads' AND pagetype = 'leaf'"


def zero(path, part):
    with closing(sqlite3.connect(path)) as store:
        store.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        leaves = store.execute(LEAVES).fetchall()
    raw = path.read_bytes()
    pages = [(at, raw[at : at + size]) for at, size in leaves]
    at = [at for at, page in pages if b"night-" in page and b"spare " not in page][-1]
    with path.open("r+b") as file:
        file.seek(at + part.start)
        file.write(bytes(len(part)))


@pytest.fixture
def lone(tmp_path):
    broker = Lone(tmp_path)
    broker.end(LOGS)
    broker.run(10)
    yield broker
    broker.disk.close()


@pytest.mark.parametrize("part", PARTS)
def test_a_bad_page_of_heads_is_seen_at_a_start(lone, tmp_path, part):  # bug 5450
    lone.disk.close()
    zero(tmp_path / "data" / "logs.sqlite", PARTS[part])
    lone.open()
    assert lone.stored.outdated and (tmp_path / "data" / "damaged.sqlite").exists()


@pytest.mark.parametrize("part", PARTS)
def test_under_a_running_broker_it_costs_no_head_and_stops_no_commit(lone, tmp_path, part, caplog):
    heads = {log: lone.disk.head(log) for log in LOGS}
    zero(tmp_path / "data" / "logs.sqlite", PARTS[part])
    assert {log: lone.disk.head(log) for log in LOGS} == heads
    lone.disk.commit(lone.logs.own_batch())
    assert not lone.disk.damage and "has a bad page" in caplog.text
