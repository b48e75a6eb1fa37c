"""A majority that was written off while it was only cut off. See journal/losses-nobody-can-see.md."""

import pytest
from support.front import OPERATOR, ring
from support.restores import with_known_hosts

from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2348: nothing tells it of the override")
def test_a_written_off_majority_that_meets_nobody_who_knows_swallows_no_batch():
    cluster, _ = with_known_hosts()
    cluster.network.cut(["b1", "b2"], ["b3"])
    for host in cluster.hosts.values():
        host.blocked.add("b3")
        host.hang_up(["b3"])
    cluster.run(5)
    cluster.demand(admin.Override(["b1", "b2"], accept_loss=True), "b3", OPERATOR)
    reply = cluster.ask(cluster.submission([ring(2)]), "b1")
    cluster.network.heal()
    for host in cluster.hosts.values():
        host.blocked.clear()
    cluster.run(20)
    kept = [batch.id for batch in cluster.demand(rq.GetBatches(), "b3").batches]
    assert isinstance(reply, rq.Failure) or reply.batch in kept
