"""One archive may show brokers that they were restored, while the other still names them as its owner."""

import pytest
from sim.archive.world import ArchivingCluster
from support.archives import DAY_S, archived, batches, trouble
from support.front import OPERATOR, batch_of, ring
from support.restores import back_up, cut

from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq


@pytest.mark.parametrize("is_one_stale", [False, True])  # bug 2540
def test_a_restore_that_some_archive_shows_does_not_undo_a_keep(is_one_stale):
    cluster = ArchivingCluster(archives=2)
    batch = batch_of(archived(cluster, [ring()]))
    cluster.demand(admin.SetRetention(30 / DAY_S), who=OPERATOR)
    cluster.run(1)
    backups, local = back_up(cluster), dict(cluster.stores[0].objects)
    cluster.demand(rq.Keep(batch))
    cluster.run(0.5)
    cut(cluster, cluster.hosts)
    cluster.restore(backups)
    if is_one_stale:
        cluster.stores[0].objects = local
    cluster.run(60)
    assert "claim-archive" in trouble(cluster)
    cluster.demand(admin.ClaimArchive(), who=OPERATOR)
    cluster.run(20)
    assert cluster.stores[1].files() and batch in batches(cluster)
