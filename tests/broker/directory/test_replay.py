"""What a broker's start costs."""

import pytest
from support.front import Cluster, batch_of, ring

from convoy.broker.directory.state import Directory
from convoy.wire.messages import requests as rq


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 4621: the directory has no snapshot")
def test_a_start_does_not_replay_every_batch_that_ever_was(monkeypatch):
    cluster, applied, apply = Cluster(), [], Directory.apply
    for _ in range(20):
        cluster.finish(runs := cluster.submit([ring(1)]))
        cluster.demand(rq.Delete(batch_of(runs)))
    cluster["b1"].kill()
    monkeypatch.setattr(Directory, "apply", lambda *each: applied.append(each) or apply(*each))
    cluster["b1"].boot()
    cluster.until(lambda: cluster["b1"].broker.state == "up")
    assert len(applied) < 20
