"""The archives' work falls to the brokers that can do it."""

import pytest
from sim.archive.world import ArchivingCluster, FakeStore
from support import toys
from support.archives import DAY_S, archived, await_archiving, batches, trouble
from support.front import OPERATOR, batch_of, ring
from support.restores import back_up, cut, reboot

from convoy.broker.upkeep.ownership import is_settled
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq

ROWS = toys.lockstep(ring())


def spoil_mount(cluster, name, flaw):
    """Of the first archive, on one broker's machine."""
    mount = FakeStore()
    mount.fault = {"missing": "down", "read-only": "full", "hanging": "hanging", "empty": None}[flaw]
    if flaw == "read-only":
        mount.objects, mount.delete = cluster.stores[0].objects, lambda keys: None
    cluster[name].broker.cluster.archive.stores.all = cluster.archives | {"archive-1": mount}


@pytest.mark.parametrize("flaw", ["missing", "hanging", "empty", "read-only"])
def test_a_restore_undoes_no_keep_though_the_first_broker_could_not_mark_it(flaw):  # bug 2583
    cluster = ArchivingCluster()
    runs = archived(cluster, [ring()])
    cluster.demand(admin.SetRetention(40 / DAY_S), who=OPERATOR)
    cluster.run(1)
    backups, before = back_up(cluster), cluster.stores[0].files()
    spoil_mount(cluster, "b1", flaw)
    cluster.demand(rq.Keep(batch_of(runs)))
    cluster.run(8)
    cut(cluster, cluster.hosts)
    cluster.restore(backups)
    cluster.run(70)
    assert cluster.stores[0].files() == before and cluster.rows(runs[0]) == ROWS


@pytest.mark.parametrize("flaw", ["missing", "hanging", "empty"])
def test_newer_batches_come_back_though_the_first_broker_cannot_read_them(flaw):  # bug 2584
    cluster = ArchivingCluster()
    archived(cluster, [ring()])
    backups = back_up(cluster)
    runs = archived(cluster, [ring()])
    cluster.restore(backups)
    spoil_mount(cluster, "b1", flaw)
    cluster.accept_loss()
    cluster.until(lambda: batch_of(runs) in batches(cluster))
    assert cluster.rows(runs[0], "b2") == ROWS


def test_a_claim_marks_no_empty_mount_point():  # bug 2962
    cluster = ArchivingCluster()
    archived(cluster, [ring()])
    cluster.restore(back_up(cluster))
    spoil_mount(cluster, "b1", "empty")
    cluster.accept_loss()
    cluster.run(10)
    reply = cluster.ask(admin.ClaimArchive(), "b1", OPERATOR)
    assert isinstance(reply, rq.Failure) and not reply.refused
    assert "may now change" in cluster.demand(admin.ClaimArchive(), "b2", OPERATOR).text


@pytest.mark.parametrize("flaw", ["full disk", "missing"])
def test_no_batch_waits_for_a_broker_that_cannot_archive_it(flaw):  # bug 2582
    cluster = ArchivingCluster(archives=2)
    runs = [cluster.submit([ring(100)])[0] for _ in range(9)]
    if flaw == "full disk":
        cluster["b3"].disk.full = True
    else:
        spoil_mount(cluster, "b3", flaw)
    seals = cluster["b1"].broker.cluster.directory.seals
    cluster.until(lambda: seals.keys() == {batch_of([run]) for run in runs})


def past_a_seal(cluster, is_deleted=False):
    """Restores the brokers to before a run was archived, but for one's memory of having dropped its log."""
    runs = cluster.submit([ring()])
    cluster.run(0.3)
    backups = back_up(cluster)
    cluster.finish(runs)
    await_archiving(cluster)
    if is_deleted:
        cluster.demand(rq.Delete(batch_of(runs)))
        cluster.until(lambda: not any(store.files() for store in cluster.stores))
    cluster.run(3)  # for the hosts' receipts
    cluster.restore(backups)
    cluster["b1"].logs.delete(runs[0])
    return runs[0]


@pytest.mark.parametrize("able", ["b1", "b2", "b3"])
def test_an_override_settles_while_any_broker_reaches_the_archives(able):  # bug 2781
    run = past_a_seal(cluster := ArchivingCluster())
    for name in cluster.machines.keys() - {able}:
        spoil_mount(cluster, name, "missing")
    cluster.accept_loss()
    cluster.until(lambda: is_settled(cluster[able].broker.cluster))
    assert cluster.rows(run, able) == ROWS


@pytest.mark.xfail(strict=True, reason="bug 2782: only the dead archive can say that it lacks the batch too")
def test_an_override_settles_beside_a_dead_archive():
    past_a_seal(cluster := ArchivingCluster(archives=2), is_deleted=True)
    cluster.stores[1].fault = "down"
    cluster.accept_loss()
    cluster.until(lambda: is_settled(cluster["b1"].broker.cluster))


def test_an_override_settles_once_the_dead_archive_is_taken_out():
    past_a_seal(cluster := ArchivingCluster(archives=2), is_deleted=True)
    cluster.stores[1].fault = "down"
    cluster.accept_loss()
    assert "archive-2" in trouble(cluster) and "broker.toml" in trouble(cluster)
    cluster.use({"archive-1": cluster.stores[0]})
    for name in cluster.live():
        reboot(cluster, [name])
        cluster.run(5)
    cluster.until(lambda: is_settled(cluster["b1"].broker.cluster))
    cluster.until(lambda: "archive-2" not in trouble(cluster))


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
    assert "archive-1 has no mark" in trouble(cluster)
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


@pytest.mark.parametrize("older_nights", [0, 1])
def test_a_claim_gives_up_an_archive_that_all_find_empty_only_if_told_to(older_nights):  # bug 3402
    cluster = ArchivingCluster()
    for _ in range(older_nights):
        archived(cluster, [ring(1)])
    backups, [store] = back_up(cluster), cluster.stores
    archived(cluster, [ring(1)])
    cluster.run(3)  # for the hosts' receipts
    cluster.restore(backups)
    store.objects = {}
    cluster.accept_loss()
    reply = cluster.ask(admin.ClaimArchive(), who=OPERATOR)
    cluster.run(10)
    by_name = rq.GetStatus([], named="ring") if older_nights else rq.GetStatus(["ring"])
    for answer in map(cluster.ask, [rq.GetStatus(["last"]), by_name]):
        assert isinstance(answer, rq.Failure) and not answer.refused
    assert reply.refused and "--accept-loss" in reply.text and not store.objects
    cluster.demand(admin.ClaimArchive(accept_loss=True), who=OPERATOR)
    cluster.run(10)
    assert "there is no run" in cluster.refusal(rq.GetStatus(["b0000000000"]))
    archived(cluster, [ring(1)])
