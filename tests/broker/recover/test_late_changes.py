"""A recovery from all stores soon after a `give-up` or a `keep`."""

import pytest
from broker.restore.test_successors import with_a_waiting_successor
from sim.archive.world import ArchivingCluster
from support.archives import DAY_S, archived, batches, judge_by_the_files
from support.front import OPERATOR, batch_of, ring
from support.recovery import Recovered, backups

from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq

VOIDED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5375: a keep voids the tombstone")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5374: it has no part of its own")
def test_a_successor_that_waits_is_not_lost(monkeypatch):
    with monkeypatch.context() as patch:
        cluster, _, successor = with_a_waiting_successor(patch, kind=ArchivingCluster, archives=0)
        stores = backups(cluster, cluster.live())
    (status,) = Recovered(cluster, stores).status([successor])
    assert status.error is None


@pytest.mark.parametrize("is_kept", [False, pytest.param(True, marks=VOIDED)])
def test_rows_that_had_expired_stay_gone(is_kept):
    old = ArchivingCluster()
    batch = batch_of(archived(old, [ring(1)]))
    judge_by_the_files(old)
    old.demand(admin.SetRetention(1, 1 / DAY_S), who=OPERATOR)
    old.until(lambda: not batches(old)[batch].has_rows)
    if is_kept:
        old.demand(rq.Keep(batch))
    old.run(5)
    assert not batches(Recovered(old, backups(old)))[batch].has_rows
