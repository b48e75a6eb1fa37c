"""A whole page of ended logs' heads is lost, though their spares are sound."""

import sqlite3
from contextlib import closing

import pytest
from log.test_shelves import Lone

from convoy.broker.storage.sqlite_store import Damaged

LOGS = [f"night-{number}" for number in range(1000, 1400)]
LEAVES = "SELECT pgoffset, pgsize FROM dbstat WHERE name = 'heads' AND pagetype = 'leaf'"


def zero_a_page(path):
    with closing(sqlite3.connect(path)) as store:
        leaves = store.execute(LEAVES).fetchall()
    raw = bytearray(path.read_bytes())
    pages = [(at, raw[at : at + size]) for at, size in leaves]
    at, page = [(at, page) for at, page in pages if b"night-" in page and b"spare " not in page][-1]
    raw[at : at + len(page)] = bytes(len(page))
    path.write_bytes(raw)


@pytest.mark.xfail(strict=False, raises=Damaged, reason="bug 5450: the damage shows only later")
def test_a_zeroed_page_of_heads_is_seen_at_a_start_or_costs_nothing(tmp_path):
    lone = Lone(tmp_path)
    lone.end(LOGS)
    lone.run(10)
    lone.disk.close()
    zero_a_page(tmp_path / "data" / "logs.sqlite")
    lone.open()
    with closing(lone.disk):
        assert lone.stored.outdated or all(lone.disk.head(log) for log in LOGS)
