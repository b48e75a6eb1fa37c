"""The archives' work falls to the brokers that can do it."""

import pytest
from sim.archive.world import ArchivingCluster, FakeStore
from support.archives import archived, await_archiving, batches, trouble
from support.front import batch_of, ring
from support.restores import reboot

from convoy.wire.messages import requests as rq


def spoil_mount(cluster, name, flaw):
    """Of the first archive, on one broker's machine."""
    mount = FakeStore()
    mount.fault = {"missing": "down", "read-only": "full", "hanging": "hanging", "empty": None}[flaw]
    if flaw == "read-only":
        mount.objects = cluster.stores[0].objects
    cluster[name].broker.cluster.archive.stores.all = cluster.archives | {"archive-1": mount}


@pytest.mark.parametrize("flaw", ["missing", "hanging", "empty", "read-only"])
def test_a_deletion_gets_its_tombstone_though_the_first_broker_cannot_write_it(flaw):  # bug 2583
    cluster = ArchivingCluster()
    runs = archived(cluster, [ring()])
    spoil_mount(cluster, "b1", flaw)
    cluster.demand(rq.Delete(batch_of(runs)))
    cluster.until(cluster.shelves()[0].tombstones, 15)


@pytest.mark.parametrize("flaw", ["full disk", "missing", "read-only"])
def test_no_batch_waits_for_a_broker_that_cannot_archive_it(flaw):  # bug 2582
    cluster = ArchivingCluster(archives=2)
    runs = [cluster.submit([ring(100)])[0] for _ in range(9)]
    if flaw == "full disk":
        cluster["b3"].disk.full = True
    else:
        spoil_mount(cluster, "b3", flaw)
    seals = cluster["b1"].broker.cluster.directory.seals
    cluster.until(lambda: seals.keys() == {batch_of([run]) for run in runs})


@pytest.mark.parametrize("archives", [1, 2])
def test_the_first_broker_writes_nothing_to_its_empty_mount_point(archives):  # bug 3190
    cluster = ArchivingCluster(archives=archives)
    cluster.run(15)
    spoil_mount(cluster, "b1", "empty")
    cluster.run(15)
    assert not cluster["b1"].broker.cluster.archive.stores.all["archive-1"].objects
    assert "archive-1" in trouble(cluster)
    for _ in range(6):
        archived(cluster, [ring(1)])


def test_no_broker_writes_to_its_empty_mount_point_while_the_archive_is_down_for_the_others():  # bug 3501
    cluster = ArchivingCluster(archives=2)
    archived(cluster, [ring(1)])
    cluster.stores[0].fault = "down"
    cluster.run(15)
    reboot(cluster, ["b3"])
    spoil_mount(cluster, "b3", "empty")
    cluster.run(15)
    assert not cluster["b3"].broker.cluster.archive.stores.all["archive-1"].objects
    cluster.stores[0].fault = None
    for _ in range(6):
        archived(cluster, [ring(1)])


def test_nothing_is_copied_to_mount_points_that_are_empty_on_every_machine():  # bug 3408
    cluster = ArchivingCluster(archives=2)
    archived(cluster, [ring(1)])
    for name in cluster.live():
        spoil_mount(cluster, name, "empty")
    cluster.finish(cluster.submit([ring(1)]))
    cluster.run(30)
    mounts = [cluster[name].broker.cluster.archive.stores for name in cluster.live()]
    assert not any(each.all["archive-1"].files() for each in mounts)
    assert "archive-1: it has no folder" in trouble(cluster)
    for each in mounts:
        each.all = cluster.archives
    await_archiving(cluster)


@pytest.mark.parametrize("fault", [None, "down"])
def test_a_broker_whose_file_lists_fewer_archives_leaves_the_work_to_the_others(fault):  # bug 3403
    cluster = ArchivingCluster(archives=2)
    cluster["b3"].kill()
    cluster["b3"].boot()
    cluster["b3"].broker.cluster.archive.stores.all = {"archive-1": cluster.stores[0]}
    cluster.stores[1].fault = fault
    cluster.run(15)
    cluster.finish(runs := [cluster.submit([ring(1)])[0] for _ in range(9)])
    cluster.run(20)
    moved = [run for run in runs if batches(cluster)[batch_of([run])].is_archived]
    assert moved == ([] if fault else runs)
    assert cluster.stores[0].files().keys() == cluster.stores[1].files().keys()
