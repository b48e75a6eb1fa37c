"""A store that is not the last one written is noticed, whatever else was restored with it."""

import shutil
from contextlib import closing

import pytest
from sim.cluster import Cluster

from convoy.broker.storage.commit_count import CommitCount
from convoy.broker.storage.sqlite_store import Disk
from convoy.broker.storage.witness import Witness
from convoy.log.model import Batch

LOG = "run"


def start(folder, commits=0, witness=None):
    """Opens the store, commits so often, and gives what it had found."""
    with closing(Disk("a", folder / "data", witness, CommitCount(folder))) as disk:
        stored = disk.open()
        for _ in range(commits):
            disk.commit(Batch([], {}, b"ledger"))
    return stored


def swap(folder, kept_as, put_in):
    (folder / "data").rename(folder / kept_as)
    (folder / put_in).rename(folder / "data")


def test_a_restored_store_is_outdated_even_after_a_reboot(tmp_path):
    assert not start(tmp_path, 3).outdated
    shutil.copytree(tmp_path / "data", tmp_path / "backup")
    assert not start(tmp_path, 50).outdated
    swap(tmp_path, "newer", "backup")
    assert start(tmp_path, 2).outdated
    assert not start(tmp_path, 1).outdated
    swap(tmp_path, "restored", "newer")  # it has more commits, but lacks the last three
    assert start(tmp_path).outdated


@pytest.mark.parametrize("left", [b"", bytes(20), b"%020d" % 1])
def test_a_count_that_a_power_cut_has_left_behind_raises_no_alarm(tmp_path, left):
    start(tmp_path, 3)
    (tmp_path / "commits").write_bytes(left)
    assert not start(tmp_path).outdated


def test_a_count_that_cannot_be_written_is_reported_once_and_stops_no_commit(tmp_path, caplog):
    count = CommitCount(tmp_path / "missing")
    count.write(1)
    count.write(2)
    assert len(caplog.records) == 1 and "cannot write" in caplog.text


def test_a_witness_folder_that_was_cleaned_away_is_made_again(tmp_path):
    witness = Witness(tmp_path / "shm/witness", "a")
    shutil.rmtree(tmp_path / "shm")
    start(tmp_path, 1, witness)
    assert start(tmp_path, 0, witness).current


@pytest.mark.parametrize("seed", range(8))
def test_a_machine_restored_with_its_memory_does_not_vote_for_a_lagging_peer(seed):
    """Its witness vouches for the old disk. The lagging peer has heard it claim more commits than it has."""
    cluster = Cluster(seed=seed, witness=True)
    cluster.create(LOG, "abc")
    cluster.clock.run(1)
    cluster.save(LOG)
    cluster.expect_everything(LOG, "abc")
    master = cluster.master(LOG)
    restored, lagging = (name for name in "abc" if name != master)
    image = cluster.copy_disk(restored)
    cluster.brokers[master].lets_out = lambda target, message: target != lagging
    for _ in range(5):
        cluster.save(LOG)
    cluster.clock.run(0.5)
    cluster.kill([master, restored])
    cluster.brokers[restored].disk.swap_with_memory(image)
    cluster.start([restored])
    cluster.clock.run(10)
    assert cluster.leaders(LOG) == []
    cluster.brokers[master].lets_out = None
    cluster.start([master])
    cluster.save(LOG)
    cluster.expect_everything(LOG, "abc")
