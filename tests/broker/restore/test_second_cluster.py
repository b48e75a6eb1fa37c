"""A majority that was written off while it was only cut off. See journal/losses-nobody-can-see.md."""

import pytest
from broker.upkeep.test_sites import with_a_rebuilt_site_that_is_cut_off
from support.front import OPERATOR, ring
from support.restores import with_known_hosts

from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq

UNTOLD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2348: nothing tells it of that")


@pytest.mark.parametrize("out_of_reach", [["b3"], pytest.param(["b1", "b2"], marks=UNTOLD)], ids=str)
def test_a_majority_that_is_only_cut_off_swallows_no_batch(out_of_reach):
    cluster, _ = with_known_hosts()
    cluster.network.cut(["b1", "b2"], ["b3"])
    for host in cluster.hosts.values():
        host.blocked.update(out_of_reach)
        host.hang_up(out_of_reach)
    cluster.run(5)
    answer = cluster.ask(admin.Override(["b1", "b2"], accept_loss=True), "b3", OPERATOR)
    assert ("--without-hosts" if out_of_reach == ["b3"] else "Done") in answer.text
    cluster.run(5)
    reply = cluster.ask(cluster.submission([ring(2)]), "b1")
    cluster.network.heal()
    for host in cluster.hosts.values():
        host.blocked.clear()
    cluster.run(20)
    kept = [batch.id for batch in cluster.demand(rq.GetBatches(), "b3").batches]
    assert isinstance(reply, rq.Failure) or reply.batch in kept


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 760: it looks like their first start")
def test_rebuilt_founders_that_are_cut_off_call_no_run_unknown():
    cluster, runs = with_a_rebuilt_site_that_is_cut_off(3)
    answer = cluster.ask(rq.GetJob(runs[0]), "b1")
    assert not answer.refused, answer
