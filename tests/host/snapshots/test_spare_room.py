"""Snapshots leave a reserve on their disk (bug 5339)."""

import os
from types import SimpleNamespace

import pytest

from convoy import spare_room
from convoy.host.snapshots.open_vault import open_store
from convoy.vault import series

MIB = 1 << 20


@pytest.fixture
def used_bytes(tmp_path, monkeypatch):
    """The folder is a disk of 8 MiB. Gives what it held at each look."""
    seen = []

    def statvfs(_):
        seen.append(sum(file.stat().st_size for file in tmp_path.rglob("*") if file.is_file()))
        return SimpleNamespace(f_frsize=1, f_blocks=8 * MIB, f_bavail=8 * MIB - seen[-1])

    monkeypatch.setattr(os, "statvfs", statvfs)
    return seen


def test_a_file_that_does_not_fit_stops_short_of_the_reserve_and_is_deleted(tmp_path, used_bytes):
    with pytest.raises(OSError, match="less than 1 MiB"), spare_room.new_file(tmp_path / "image") as file:
        for _ in range(2000):
            file.write(bytes(5000))
    assert 6 * MIB < max(used_bytes) <= 7 * MIB and not any(tmp_path.iterdir())


def test_a_fetch_leaves_it_too(tmp_path, used_bytes):
    (file := tmp_path / "fetched").touch()
    with pytest.raises(OSError):
        series._write_at(file, range(0, 9 * MIB, MIB), bytes(MIB))
    assert max(used_bytes) == 7 * MIB


def test_so_does_a_vault_which_still_takes_marks(tmp_path, used_bytes):
    store = open_store(SimpleNamespace(vault_is_s3=False, vault=tmp_path, supplier="ash"))
    store.put("snapshots/a", bytes(7 * MIB))
    with pytest.raises(OSError):
        store.put("snapshots/b", bytes(MIB // 2))
    store.put("snapshots/done", b"done")
