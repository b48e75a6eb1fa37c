"""A recovery from all stores soon after a `give-up` or a `keep`."""

import pytest
from broker.restore.test_successors import with_a_waiting_successor
from sim.archive.world import ArchivingCluster
from support.archives import DAY_S, archived, batches, judge_by_the_files
from support.front import OPERATOR, batch_of, ring
from support.recovery import Recovered, backups

from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_successor_that_waits_is_not_lost(monkeypatch, is_cancelled):  # bug 5374
    with monkeypatch.context() as patch:
        cluster, _, successor = with_a_waiting_successor(patch, kind=ArchivingCluster, archives=0)
        if is_cancelled:
            cluster.demand(rq.Cancel(successor), cluster.live()[0])
            cluster.run(2)
        once = Recovered(cluster, backups(cluster, cluster.live()))
        twice = Recovered(once, backups(once))
    for new in once, twice:
        assert not new.report.lost
        (status,) = new.move_suppliers().finish([successor])
        assert (status.state, status.error) == ("cancelled" if is_cancelled else "finished", None)


@pytest.mark.parametrize("is_kept", [False, True])
def test_rows_that_had_expired_stay_gone(is_kept):  # bug 5375
    old = ArchivingCluster()
    batch = batch_of(archived(old, [ring(1)]))
    judge_by_the_files(old)
    old.demand(admin.SetRetention(1, 1 / DAY_S), who=OPERATOR)
    old.until(lambda: not batches(old)[batch].has_rows)
    if is_kept:
        old.demand(rq.Keep(batch))
    old.run(5)
    assert not batches(Recovered(old, backups(old)))[batch].has_rows
