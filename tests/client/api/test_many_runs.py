"""How many requests a command makes for each run of a batch."""

import pytest
from support.front import Cluster, batch_of, ring
from support.simulated_client import SimulatedClient

from convoy.wire.messages import requests as rq


def paused_batch(cluster):
    batch = batch_of(cluster.submit([ring(1000)] * 20))
    cluster.demand(rq.Pause(batch))
    cluster.until(lambda: {run.state for run in cluster.status([batch])} == {"queued"})
    return batch


def test_an_export_asks_nothing_about_each_run_that_is_queued(tmp_path):  # bug 4842
    client, batch = SimulatedClient(cluster := Cluster()), paused_batch(cluster)
    errors = [each.error for each in client.export(batch, tmp_path / "out")]
    assert len(errors) == 20 and all("is queued" in each for each in errors)
    assert client.requests == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 4843: it asks for each run's plan")
def test_a_comparison_takes_its_runs_in_bulk():
    client = SimulatedClient(cluster := Cluster())
    client.compare(paused_batch(cluster), paused_batch(cluster))
    assert client.requests < 20
