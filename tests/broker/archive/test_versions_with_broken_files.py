"""After a restore, the archive has another version of a batch, and one of its files cannot be read."""

import pytest
from broker.archive.test_restored_brokers import ROWS, restored_under_way, states
from broker.archive.test_saved_inputs import ask
from broker.submit.test_shared_tables import case, table
from sim.archive.story import has_traces
from sim.archive.world import ArchivingCluster
from support.archives import await_archiving, damage, trouble
from support.front import OPERATOR
from support.restores import cut, reboot

from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq

UNLISTED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3423: they pass for leftovers")


@pytest.mark.parametrize("copied", ["nothing", "half", pytest.param("not even its name", marks=UNLISTED)])
def test_a_deletion_spares_the_files_of_an_index_that_is_being_copied_in(copied):  # bug 3423
    runs = restored_under_way(cluster := ArchivingCluster())
    [store] = cluster.stores
    earlier, store.objects = store.files(), {}
    cluster.accept_loss()
    cluster.demand(admin.ClaimArchive(accept_loss=True), who=OPERATOR)
    cluster.demand(rq.Cancel(runs[0]))  # which only the earlier version has finished
    cut(cluster, cluster.hosts, False)
    await_archiving(cluster)
    cluster.run(10)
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
    assert key in told and not trouble(cluster) and not has_traces(store, runs[1])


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3425: the archived version wins the tie")
def test_damaged_replay_data_does_not_replace_that_of_a_log():
    runs = restored_under_way(cluster := ArchivingCluster())
    damage(store := cluster.stores[0], "exchange")
    store.fault = "down"
    cluster.accept_loss()
    cluster.demand(rq.Cancel(runs[-1]))
    cut(cluster, cluster.hosts, False)
    cluster.finish(runs[:-1])
    before, store.fault = ask(cluster, runs[0]).problem, None
    await_archiving(cluster)
    assert (before, ask(cluster, runs[0]).problem) == ("", "")
