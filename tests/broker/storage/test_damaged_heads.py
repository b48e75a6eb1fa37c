"""Damage to one log's head should cost no other."""

import sqlite3
from contextlib import closing, suppress

import pytest

from convoy.broker.storage.sqlite_store import Damaged, Disk
from convoy.log.model import Batch


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5286: the whole store counts as damaged")
def test_a_damaged_head_of_an_ended_log_spoils_no_other(tmp_path):
    with closing(Disk("b1", tmp_path, None)) as disk:
        disk.open()
        disk.commit(Batch([], {"one": b"\x80", "other": b"\x80"}, None))
        with closing(sqlite3.connect(tmp_path / "logs.sqlite")) as store, store:
            store.execute("UPDATE heads SET crc = crc + 1 WHERE name = 'one'")
        with suppress(Damaged):
            disk.head("one")
        assert disk.head("other") == b"\x80" and disk.damage is None
