"""After a restore, the archive has another version of a batch, and one of its files cannot be read."""

import pytest
from broker.archive.test_failing_archives import judge_by_the_files
from broker.archive.test_files_that_come_back import take_away
from broker.archive.test_restored_brokers import ROWS, restored_under_way, states
from broker.archive.test_saved_inputs import ask
from broker.submit.test_shared_tables import case, table
from sim.archive.story import has_traces
from sim.archive.world import ArchivingCluster
from support.archives import archived, await_archiving, damage, trouble
from support.front import OPERATOR, ring
from support.restores import back_up, cut, reboot

from convoy.broker.upkeep import sealing
from convoy.wire.formats import blocks
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq

SHARED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3423: both versions had this file")


def archived_anew(cluster):
    """Gives the runs, and the files of their earlier version, which the archive now lacks."""
    runs = restored_under_way(cluster)
    [store] = cluster.stores
    earlier, store.objects = store.files(), {}
    cluster.accept_loss()
    cluster.demand(admin.ClaimArchive(accept_loss=True), who=OPERATOR)
    cluster.demand(rq.Cancel(runs[0]))  # which only the earlier version has finished
    cut(cluster, cluster.hosts, False)
    await_archiving(cluster)
    cluster.run(10)
    return runs, earlier


@pytest.mark.parametrize("copied", ["nothing", "half", "not even its name"])
def test_a_deletion_spares_the_files_of_an_index_that_is_being_copied_in(copied):  # bug 3423
    runs, earlier = archived_anew(cluster := ArchivingCluster())
    [store] = cluster.stores
    [key] = (key for key in earlier if "/index-" in key)
    index = earlier.pop(key)
    store.objects |= earlier | {"nothing": {key: b""}, "half": {key: index[: len(index) // 2]}}.get(
        copied, {}
    )
    cluster.demand(rq.Delete(runs[1]))
    cluster.run(30)
    told = trouble(cluster)
    store.objects[key] = index
    reboot(cluster, cluster.live())
    cluster.run(60)
    assert states(cluster, runs[:1]) == ["finished"]
    assert cluster.rows(runs[0]) == cluster.rows(runs[2]) == ROWS
    assert (min(earlier) if copied == "not even its name" else key) in told
    assert not trouble(cluster) and not has_traces(store, runs[1])


@pytest.mark.parametrize("part", ["index", "status", "rows", "exchange", pytest.param("job", marks=SHARED)])
def test_a_deletion_spares_the_first_file_to_arrive(part):  # bug 3423
    runs, earlier = archived_anew(cluster := ArchivingCluster())
    [store] = cluster.stores
    store.objects |= {key: earlier.pop(key) for key in list(earlier) if f"/{part}-" in key}
    cluster.demand(rq.Delete(runs[1]))
    cluster.run(30)
    store.objects |= earlier
    cluster.run(30)
    assert states(cluster, runs[:1]) == ["finished"]
    assert cluster.rows(runs[0]) == ROWS and not ask(cluster, runs[0]).problem
    assert not trouble(cluster) and not has_traces(store, runs[1])


@pytest.mark.parametrize("part", ["job", "status"])
def test_a_deletion_spares_a_fuller_version_that_still_lacks_a_file(part):  # bug 3423
    runs, earlier = archived_anew(cluster := ArchivingCluster())
    [store] = cluster.stores
    cluster.demand(rq.Delete(runs[1]))
    cluster.until(lambda: not has_traces(store, runs[1]))
    late = {key: earlier.pop(key) for key in list(earlier) if f"/{part}-" in key}
    store.objects |= earlier
    reboot(cluster, cluster.live())
    cluster.run(30)
    told = trouble(cluster)
    store.objects |= late
    cluster.run(30)
    assert states(cluster, runs[:1]) == ["finished"] and cluster.rows(runs[0]) == ROWS
    assert "fuller version" in told and not trouble(cluster) and not has_traces(store, runs[1])


def test_what_an_interrupted_deletion_left_is_still_removed():
    runs, _ = archived_anew(cluster := ArchivingCluster())
    [store] = cluster.stores
    left = {key: data for key, data in store.files().items() if "/index-" not in key}
    cluster.demand(rq.Delete(runs[1]))
    cluster.until(lambda: not has_traces(store, runs[1]))
    store.objects |= left
    reboot(cluster, cluster.live())
    cluster.until(lambda: not has_traces(store, runs[1]))


def test_a_damaged_table_is_written_anew_before_its_log_is_dropped():  # bug 3424
    runs = restored_under_way(cluster := ArchivingCluster(), scenario=case(0))
    damage(cluster.stores[0], "table")
    cluster.accept_loss()
    await_archiving(cluster)
    cluster.run(30)
    reboot(cluster, cluster.live())
    cluster.run(15)
    assert cluster.demand(rq.GetTable(runs[0], 0)).numbers.values == table().values
    assert states(cluster, runs) == ["finished", "finished", "cancelled"]


def finished_again(cluster, spoil, count=2):
    """Gives a run whose archived exchange is spoilt, once the archive has taken the place of its new log."""
    runs = restored_under_way(cluster)
    spoil(store := cluster.stores[0], "exchange")
    store.fault = "down"
    cluster.accept_loss()
    for run in runs[count:]:
        cluster.demand(rq.Cancel(run))
    cut(cluster, cluster.hosts, False)
    cluster.finish(runs[:count])
    assert not ask(cluster, runs[0]).problem
    store.fault = None
    await_archiving(cluster)
    return runs[0]


@pytest.mark.parametrize(("spoil", "count"), [(damage, 2), (damage, 1), (take_away, 2)])
def test_damaged_replay_data_does_not_replace_that_of_a_log(spoil, count):  # bug 3425
    run = finished_again(cluster := ArchivingCluster(), spoil, count)
    assert not ask(cluster, run).problem and cluster.rows(run) == ROWS


def test_the_replay_data_of_a_log_is_not_paired_with_other_rows(monkeypatch):
    async def add_zeros(writer, part, key, data):
        if part == "rows":
            first_step, count, cells, rows = blocks.unpack(data)
            data = blocks.pack(first_step, count, cells, bytes(len(rows)))
        await add(writer, part, key, data)

    add = sealing._Writer.add
    monkeypatch.setattr(sealing._Writer, "add", add_zeros)
    run = finished_again(cluster := ArchivingCluster(), damage)
    assert "lacks the run's initial values" in ask(cluster, run).problem


@pytest.mark.parametrize("part", ["rows", "status", "index", ""])
def test_files_that_arrive_after_a_batch_was_sealed_again_are_taken_in(part):  # bug 3571
    runs, earlier = archived_anew(cluster := ArchivingCluster())
    [store] = cluster.stores
    store.objects |= {key: data for key, data in earlier.items() if f"/{part}" not in key}
    reboot(cluster, cluster.live())
    cluster.run(20)
    told = trouble(cluster)
    store.objects |= earlier
    cluster.run(60)
    assert states(cluster, runs[:1]) == ["finished"] and cluster.rows(runs[0]) == ROWS
    assert ("fuller version" in told) == bool(part) and not trouble(cluster)


@pytest.mark.parametrize("expires", [False, True])
def test_a_version_whose_rows_are_half_copied_is_spared(expires):  # bug 3572
    runs, earlier = archived_anew(cluster := ArchivingCluster())
    [store] = cluster.stores
    late = {key: earlier.pop(key) for key in list(earlier) if "/rows-" in key or "/status-" in key}
    store.objects |= earlier | {key: data[: len(data) // 2] for key, data in late.items() if "/rows-" in key}
    if expires:
        judge_by_the_files(cluster)
        cluster.demand(admin.SetRetention(365, 5 / 86400), who=OPERATOR)
    else:
        cluster.demand(rq.Delete(runs[1]))
    cluster.run(60)
    told = trouble(cluster)
    store.objects |= late
    cluster.run(60)
    assert states(cluster, runs[:1]) == ["finished"]
    assert "fuller version" in told and not trouble(cluster)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="bug 3571: folders are drawn at random")
def test_a_whole_folder_that_arrives_late_is_soon_found_among_many():
    runs, earlier = archived_anew(cluster := ArchivingCluster())
    cluster.finish([run for _ in range(24) for run in cluster.submit([ring(1)])])
    await_archiving(cluster)
    cluster.stores[0].objects |= earlier
    cluster.run(35)
    assert states(cluster, runs[:1]) == ["finished"]


WAITS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3570: all archives must be listed")


@pytest.mark.parametrize("fault", [None, pytest.param("down", marks=WAITS)])
def test_a_restore_finds_the_later_index_in_one_archive_of_two(fault):
    cluster = ArchivingCluster(archives=2)
    runs = archived(cluster, [ring()] * 2)
    backups = back_up(cluster)
    cluster.demand(rq.Delete(runs[1]))
    cluster.run(30)
    cluster.stores[1].fault = fault
    cluster.restore(backups)
    cluster.until(lambda: cluster["b1"].logs.losses)
    cluster.accept_loss()
    cluster.run(75)
    assert states(cluster, runs[:1]) == ["finished"]
