"""Cancelling a run that must first compute its steps again."""

import pytest
from support import toys
from support.front import Cluster

from convoy.host.owner.config import Policy
from convoy.wire.messages import requests as rq


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5347: only an end counts as an answer")
def test_its_reply_blames_no_broker(monkeypatch):
    def advance(group, inputs, count, budget_s, advance=toys.ToyGroup.advance):
        return advance(group, inputs, min(count, 1), budget_s)

    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    cluster = Cluster()
    cluster.start_host("cedar-1", toys.interface("cedar"), defaults=Policy(seats=1))
    cluster.hosts["cedar-1"].slice_s = 0.2  # for each step
    cluster.run(2)
    (run,) = cluster.submit([toys.ring(["cedar"], 100_000)])
    cluster.run(30)
    (status,) = cluster.demand(rq.Cancel(run)).runs
    assert not cluster.machines.keys() & set(status.waiting_for or ())
